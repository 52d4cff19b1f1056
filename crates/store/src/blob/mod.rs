//! Immutable files named by their contents. A checkpoint is a list of them, so a peer that needs a
//! checkpoint copies only the blobs that it lacks.
//!
//! A blob is a stream of bytes cut into blocks that each end in a checksum, so that any part of it
//! can be read and trusted alone.

mod correct;
mod identify;
mod read;
mod write;

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_types::PartitionId;
use trellis_types::format::Unreadable;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

pub(crate) use self::identify::Identified;
pub(crate) use self::read::BlobStream;
pub use self::read::{Blob, Verification};
pub use self::write::BlobWriter;
use crate::{Disk, Error, PAGE_BYTES, Result};

const FORMAT: u8 = 2;
pub(crate) const CHECKSUM_BYTES: usize = 4;
/// How many of a blob's bytes a block of the usual size holds. Reading an aligned range of this
/// length takes one page.
pub const BLOCK_PAYLOAD_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;
/// Long reads and writes go in pieces of this size, one at a time, so that a search's read or a
/// log sync never queues behind much.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

/// Names a blob, and holds all that is needed to verify a copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId {
    /// The partition whose checkpoints list it. Partitions never share a file.
    pub owner: PartitionId,
    hash: u128,
    /// The length of the contents, without checksums and padding.
    pub len: u64,
    /// Seeds the blocks' checksums, so that a block of another file does not pass.
    salt: u32,
    block_pages: u8,
    format: u8,
}

impl BlobId {
    pub fn file_name(&self) -> String {
        format!("{}{:032x}", prefix(self.owner), self.hash)
    }

    pub(crate) fn block_bytes(&self) -> usize {
        usize::from(self.block_pages) * PAGE_BYTES
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        self.block_bytes() - CHECKSUM_BYTES
    }

    pub(crate) fn blocks(&self) -> u64 {
        self.len.div_ceil(self.payload_bytes() as u64)
    }

    /// Checks that the id's fields are in range. An id may come from the network, so this must
    /// precede any arithmetic on them.
    fn check_format(&self) -> Result<()> {
        if self.format != FORMAT || self.block_pages == 0 || self.len > 1 << 48 {
            return Err(Unreadable::new("blob", format!("{self} is in an unknown format")).into());
        }
        Ok(())
    }

    /// The salt that follows from a label and the first chunk, whose checksums are still zero.
    fn salt_of(&self, label: u32, first_chunk: &[u8]) -> u32 {
        xxh3_64_with_seed(first_chunk, u64::from(self.owner.0) << 32 | u64::from(label)) as u32
    }

    /// The hash of a blob of this length, all of whose blocks have been given to `hasher`.
    fn finish_hash(&self, hasher: &mut Xxh3) -> u128 {
        hasher.update(&self.len.to_le_bytes());
        hasher.digest128()
    }

    /// A block's checksum. It is seeded with the blob's salt and the block's number, which catches
    /// misdirected reads and writes.
    fn checksum(&self, block: u64, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt.wrapping_add(block as u32));
        hasher.update(payload);
        hasher.finalize().to_le_bytes()
    }

    /// Returns the payload of a block as it was read from the file, if its checksum matches.
    pub(crate) fn verify<'a>(&self, block: u64, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let (payload, checksum) = bytes.split_at(self.payload_bytes());
        if checksum != self.checksum(block, payload) {
            return Err(Error::bad_blob(self, format!("wrong checksum in block {block}")));
        }
        Ok(payload)
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.file_name())
    }
}

fn prefix(owner: PartitionId) -> String {
    format!("blob-{owner}-")
}

/// The owner of the blob in the file of this name. Other programs' files may have similar names.
fn owner_of(name: &str) -> Option<PartitionId> {
    let (owner, hash) = name.strip_prefix("blob-")?.split_once('-')?;
    let is_hash = hash.len() == 32 && u128::from_str_radix(hash, 16).is_ok();
    owner.parse().ok().filter(|_| is_hash).map(PartitionId)
}

/// One partition's blobs on one disk. Every method blocks, so call them only from background jobs.
#[derive(Clone)]
pub struct Blobs {
    disk: Arc<dyn Disk>,
    owner: PartitionId,
    floor_bytes: u64,
}

impl Blobs {
    pub fn new(disk: Arc<dyn Disk>, owner: PartitionId) -> Self {
        Self { disk, owner, floor_bytes: 0 }
    }

    /// Makes any write that would leave less than this free fail with [`Error::Full`].
    pub fn leaving(self, floor_bytes: u64) -> Self {
        Self { floor_bytes, ..self }
    }

    /// How large a file a checkpoint may write by choice. It leaves some room for the log.
    pub(crate) fn room_bytes(&self) -> u64 {
        self.disk.free_bytes().unwrap_or(u64::MAX).saturating_sub(self.floor_bytes) / 4 * 3
    }

    pub fn is_file_name(name: &str) -> bool {
        owner_of(name).is_some()
    }

    /// The partitions that have blobs on a disk, in order.
    pub fn owners(disk: &dyn Disk) -> Result<Vec<PartitionId>> {
        let mut owners: Vec<_> = disk.list()?.iter().filter_map(|name| owner_of(name)).collect();
        owners.sort_unstable();
        owners.dedup();
        Ok(owners)
    }

    /// Durably stores a blob that fits in memory.
    pub fn write(&self, contents: &[u8]) -> Result<BlobId> {
        let mut writer = self.writer()?;
        writer.write(contents)?;
        writer.finish()
    }

    /// Starts a blob that is written piece by piece.
    pub fn writer(&self) -> Result<BlobWriter> {
        self.writer_with(1, 0)
    }

    /// Starts a blob with blocks of `block_pages`. `label` is mixed into the salt, so that blobs
    /// that begin with the same bytes get different checksums.
    pub(crate) fn writer_with(&self, block_pages: u8, label: u32) -> Result<BlobWriter> {
        let id =
            BlobId { owner: self.owner, hash: 0, len: 0, salt: label, block_pages, format: FORMAT };
        BlobWriter::new(self, id, None)
    }

    /// Starts a copy of a peer's blob. Write to it, in order, the bytes that [`Blob::read_range`]
    /// returns on the peer. When finished, it replaces any damaged file of the same name.
    pub fn receiver(&self, id: &BlobId) -> Result<BlobWriter> {
        id.check_format()?;
        BlobWriter::new(self, BlobId { len: 0, ..*id }, Some(*id))
    }

    /// Hard-links the blob from another server's data directory on this host, instead of copying
    /// it.
    pub fn link_from(&self, directory: &Path, id: &BlobId) -> Result<()> {
        self.disk.link_from(directory, &id.file_name())?;
        self.disk.sync_names()
    }

    /// Checks that the file has the right size. [`Blob::verify`] checks its contents.
    pub fn open(&self, id: &BlobId) -> Result<Blob> {
        let blob = self.open_of_any_size(id)?;
        if blob.file().size_bytes()? != id.blocks() * id.block_bytes() as u64 {
            return Err(Error::bad_blob(id, "the file has the wrong size"));
        }
        Ok(blob)
    }

    /// Opens even a file that has been cut short. The blocks that it lacks are bad.
    pub fn open_of_any_size(&self, id: &BlobId) -> Result<Blob> {
        Blob::open(&*self.disk, id)
    }

    pub fn read(&self, id: &BlobId) -> Result<Vec<u8>> {
        let blob = self.open(id)?;
        blob.verify_if_salt_is_weak(0)?;
        blob.read_range(0, id.len as usize)
    }

    pub fn remove(&self, id: &BlobId) -> Result<()> {
        self.disk.remove(&id.file_name())
    }

    /// Removes all of this partition's blobs except those in `keep`. Blobs that are open stay
    /// readable.
    ///
    /// It must not overlap with a job that writes or receives a blob for the same partition.
    pub fn retain(&self, keep: impl IntoIterator<Item = BlobId>) -> Result<()> {
        let keep: Vec<_> = keep.into_iter().map(|id| id.file_name()).collect();
        for name in self.disk.list()? {
            if owner_of(&name) == Some(self.owner) && !keep.contains(&name) {
                self.disk.remove(&name)?;
            }
        }
        Ok(())
    }
}
