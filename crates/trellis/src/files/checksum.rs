//! A checksum of a whole file that is stored inside that file, as text near its end.
//!
//! The writer puts a placeholder where the checksum will go, hashes every byte, and then overwrites
//! the placeholder. The reader hashes the file with the placeholder put back. So no byte is left
//! uncovered, and the file needs no trailer that other Parquet readers would reject.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use xxhash_rust::xxh3::Xxh3;

/// Stands in for the checksum while the file is hashed. It has the checksum's length: an XXH3-128
/// hash in hexadecimal.
pub const PLACEHOLDER: &str = "00000000000000000000000000000000";
/// The checksum must lie within this many bytes of the file's end.
const TAIL_BYTES: u64 = 4096;
const READ_BYTES: usize = 1 << 20;

/// Hashes bytes on their way to a file, and not by reading them back, so that the checksum also
/// detects damage during the write.
pub struct ChecksumWriter {
    file: File,
    hasher: Xxh3,
}

impl ChecksumWriter {
    pub fn new(file: File) -> Self {
        Self { file, hasher: Xxh3::new() }
    }

    /// Overwrites the placeholder with the checksum, and syncs the file.
    pub fn finish(self) -> Result<()> {
        let offset =
            find_in_tail(&self.file, PLACEHOLDER)?.context("the placeholder is missing")?;
        self.file.write_all_at(text_of(&self.hasher).as_bytes(), offset)?;
        Ok(self.file.sync_all()?)
    }
}

impl Write for ChecksumWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&written| self.hasher.update(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Reads the whole file, and says whether it holds `checksum` and matches it.
pub fn matches(file: &File, checksum: &str) -> io::Result<bool> {
    let Some(offset) = find_in_tail(file, checksum)? else { return Ok(false) };
    let (mut hasher, mut reader) = (Xxh3::new(), BufReader::with_capacity(READ_BYTES, file));
    reader.rewind()?;
    io::copy(&mut reader.by_ref().take(offset), &mut hasher)?;
    reader.seek_relative(PLACEHOLDER.len() as i64)?;
    io::copy(&mut PLACEHOLDER.as_bytes().chain(reader), &mut hasher)?;
    Ok(text_of(&hasher) == checksum)
}

fn text_of(hasher: &Xxh3) -> String {
    format!("{:032x}", hasher.digest128())
}

/// The offset of the last occurrence of a checksum or of the placeholder.
fn find_in_tail(file: &File, text: &str) -> io::Result<Option<u64>> {
    let length = file.metadata()?.len();
    let start = length.saturating_sub(TAIL_BYTES);
    let mut tail = vec![0; (length - start) as usize];
    file.read_exact_at(&mut tail, start)?;
    let found = tail.windows(PLACEHOLDER.len()).rposition(|bytes| bytes == text.as_bytes());
    Ok(found.map(|position| start + position as u64))
}
