//! Writing a blob as a stream, in a bounded buffer.

use std::sync::Arc;

use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::{BlobId, CHUNK_BYTES};
use crate::disk::TemporaryFile;
use crate::{Disk, Error, Pages, Result};

/// A blob that is being written. If the writer is dropped unfinished, nothing is left on disk. It
/// must not be used again after an error.
pub struct BlobWriter {
    draft: TemporaryFile,
    /// The id of what has been written so far. Its hash is filled in only at the end.
    id: BlobId,
    /// When a peer's blob is being copied, the id that the finished copy must have.
    expected: Option<BlobId>,
    hasher: Box<Xxh3>,
    /// The blocks that are not on disk yet. The last may be partly filled.
    chunk: Pages,
    flushed_blocks: u64,
}

impl BlobWriter {
    pub(super) fn new(disk: &Arc<dyn Disk>, id: BlobId, expected: Option<BlobId>) -> Result<Self> {
        Ok(Self {
            draft: TemporaryFile::new(disk)?,
            id,
            expected,
            hasher: Box::default(),
            chunk: Pages::default(),
            flushed_blocks: 0,
        })
    }

    /// How many bytes have been written.
    pub fn position(&self) -> u64 {
        self.id.len
    }

    pub fn write(&mut self, mut bytes: &[u8]) -> Result<()> {
        let (block_bytes, payload_bytes) = (self.id.block_bytes(), self.id.payload_bytes());
        while !bytes.is_empty() {
            let filled = (self.id.len % payload_bytes as u64) as usize;
            if filled == 0 {
                if self.chunk.len() >= CHUNK_BYTES {
                    self.flush()?;
                }
                self.chunk.resize(self.chunk.len() + block_bytes);
            }
            let (piece, rest) = bytes.split_at(bytes.len().min(payload_bytes - filled));
            let start = self.chunk.len() - block_bytes + filled;
            self.chunk[start..][..piece.len()].copy_from_slice(piece);
            self.id.len += piece.len() as u64;
            bytes = rest;
        }
        Ok(())
    }

    /// Pads with zeroes, so that the next byte begins a block.
    pub fn end_block(&mut self) {
        self.id.len = self.id.len.next_multiple_of(self.id.payload_bytes() as u64);
    }

    /// Makes the blob durable under its name.
    pub fn finish(mut self) -> Result<BlobId> {
        self.flush()?;
        self.hasher.update(&self.id.len.to_le_bytes());
        self.id.hash = self.hasher.digest128();
        if let Some(expected) = self.expected.filter(|expected| *expected != self.id) {
            return Err(Error::bad_blob(&expected, "the copy does not match its hash"));
        }
        self.draft.publish(&self.id.file_name())?;
        Ok(self.id)
    }

    fn flush(&mut self) -> Result<()> {
        if self.flushed_blocks == 0 && self.expected.is_none() {
            // The salt is a hash of the first chunk. A hash of the whole blob would be better, but
            // is not known until the end.
            let label = u64::from(self.id.owner.0) << 32 | u64::from(self.id.salt);
            self.id.salt = xxh3_64_with_seed(&self.chunk, label) as u32;
        }
        let offset = self.flushed_blocks * self.id.block_bytes() as u64;
        for block in self.chunk.chunks_mut(self.id.block_bytes()) {
            let (payload, checksum) = block.split_at_mut(self.id.payload_bytes());
            checksum.copy_from_slice(&self.id.checksum(self.flushed_blocks, payload));
            self.flushed_blocks += 1;
        }
        self.hasher.update(&self.chunk);
        self.draft.file.write_at(&self.chunk, offset)?;
        self.chunk.resize(0);
        Ok(())
    }
}
