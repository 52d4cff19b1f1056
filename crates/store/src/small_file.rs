//! Small files that are replaced as a whole, such as a server's identity.

use std::sync::Arc;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::disk::{whole_pages, write_file};
use crate::{Disk, Error, Pages, Result};

/// Names the format and its version.
const MAGIC: [u8; 8] = *b"TRLSFIL1";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, PartialEq)]
#[repr(C)]
struct SmallFileHeader {
    magic: [u8; 8],
    len: U64,
    checksum: U64,
}

impl SmallFileHeader {
    fn of(name: &str, contents: &[u8]) -> Self {
        let checksum = xxh3_64_with_seed(contents, xxh3_64(name.as_bytes()));
        Self { magic: MAGIC, len: U64::new(contents.len() as u64), checksum: checksum.into() }
    }
}

/// Durably replaces a file. A crash leaves either the old contents or the new.
pub fn write_small_file(disk: &Arc<dyn Disk>, name: &str, contents: &[u8]) -> Result<()> {
    write_file(disk, name, &[SmallFileHeader::of(name, contents).as_bytes(), contents].concat())
}

/// Reads what [`write_small_file`] wrote, or `None` if there is no such file.
pub fn read_small_file(disk: &Arc<dyn Disk>, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match disk.open(name) {
        Err(Error::Missing(_)) => return Ok(None),
        file => file?,
    };
    let mut pages = Pages::zeroed(whole_pages(&*file)?);
    file.read_at(&mut pages, 0)?;
    let verified = SmallFileHeader::ref_from_prefix(&pages).ok().and_then(|(header, body)| {
        let contents = body.get(..header.len.get() as usize)?;
        (*header == SmallFileHeader::of(name, contents)).then(|| contents.to_vec())
    });
    verified.map(Some).ok_or_else(|| Error::damaged(name, "wrong checksum or unknown format"))
}
