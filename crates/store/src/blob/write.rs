//! Writing a blob as a stream, in a bounded buffer.

use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::{BlobId, Blobs, CHUNK_BYTES};
use crate::disk::TemporaryFile;
use crate::{Error, Pages, Result};

/// A blob that is being written. If the writer is dropped unfinished, nothing is left on disk. It
/// must not be used again after an error.
pub struct BlobWriter {
    blobs: Blobs,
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
    pub(super) fn new(blobs: &Blobs, id: BlobId, expected: Option<BlobId>) -> Result<Self> {
        Ok(Self {
            blobs: blobs.clone(),
            draft: TemporaryFile::new(&blobs.disk)?,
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
                    self.flush(false)?;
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
        self.flush(true)?;
        self.id.hash = self.id.finish_hash(&mut self.hasher);
        if let Some(expected) = self.expected.filter(|expected| *expected != self.id) {
            return Err(Error::bad_blob(&expected, "the copy does not match its hash"));
        }
        self.draft.publish(&self.id.file_name())?;
        Ok(self.id)
    }

    fn flush(&mut self, is_last: bool) -> Result<()> {
        // The room is measured each time, since another program may be taking it too.
        let Blobs { disk, floor_bytes, .. } = &self.blobs;
        let needed_bytes = floor_bytes + self.chunk.len() as u64;
        if *floor_bytes > 0 && disk.free_bytes().is_ok_and(|bytes| bytes < needed_bytes) {
            return Err(Error::Full);
        }
        if self.flushed_blocks == 0 && self.expected.is_none() {
            self.id.salt = self.id.salt_of(self.id.salt, &self.chunk);
            // Blobs that differ must differ in their salts, or a lost write could leave a block of
            // one in the other. Successive versions often begin alike, and the rest is not known
            // yet, so a longer blob gets a salt of its own.
            if !is_last {
                let unique = self.draft.unique_number()?;
                self.id.salt = xxh3_64_with_seed(&self.id.salt.to_le_bytes(), unique) as u32;
            }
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use trellis_types::{Datatype, Metric, PartitionId, Schema};

    use super::*;
    use crate::{BLOCK_PAYLOAD_BYTES, Disk, Manifest, MemoryDisk, PAGE_BYTES, VectorIndex};

    const STALE_BLOCK: usize = 70;

    /// Writes two versions of a blob that differ in one block, and loses the second's write of it.
    fn with_stale_block(write: impl Fn(&Blobs, &[u8]) -> BlobId) -> (Blobs, BlobId) {
        let disk = MemoryDisk::new();
        let blobs = Blobs::new(Arc::new(disk.clone()), PartitionId(1));
        let mut contents = vec![7; 100 * BLOCK_PAYLOAD_BYTES];
        write(&blobs, &contents);
        contents[STALE_BLOCK * BLOCK_PAYLOAD_BYTES] = 8;
        let new = write(&blobs, &contents);
        blobs.retain([new]).unwrap();
        assert!(blobs.read(&new).unwrap() == contents);
        disk.lose_write(&new.file_name(), STALE_BLOCK as u64);
        assert_eq!(disk.files()[&new.file_name()][STALE_BLOCK * PAGE_BYTES], 7);
        (blobs, new)
    }

    /// Writes a blob as builds before format version 4 did.
    fn write_with_weak_salt(blobs: &Blobs, contents: &[u8]) -> BlobId {
        let mut writer = blobs.writer().unwrap();
        let (first, rest) = contents.split_at(CHUNK_BYTES / PAGE_BYTES * BLOCK_PAYLOAD_BYTES);
        writer.write(first).unwrap();
        writer.flush(true).unwrap();
        writer.write(rest).unwrap();
        writer.finish().unwrap()
    }

    fn read_stale_block(blobs: &Blobs, id: &BlobId) -> Result<Vec<u8>> {
        blobs.open(id)?.read_range((STALE_BLOCK * BLOCK_PAYLOAD_BYTES) as u64, 1)
    }

    #[test]
    fn a_blob_that_would_take_the_last_room_fails_before_it_has() {
        const MIB: u64 = 1 << 20;
        let disk = MemoryDisk::new();
        disk.set_capacity(4 * MIB);
        let blobs = Blobs::new(Arc::new(disk.clone()), PartitionId(1)).leaving(MIB);
        let mut writer = blobs.writer().unwrap();
        assert_eq!(writer.write(&vec![7; 4 * MIB as usize]), Err(Error::Full));
        assert_eq!(disk.free_bytes(), Ok(MIB));
    }

    #[test]
    fn a_block_of_an_earlier_blob_that_began_alike_fails_its_checksum() {
        let (blobs, id) = with_stale_block(|blobs, contents| blobs.write(contents).unwrap());
        assert!(matches!(read_stale_block(&blobs, &id), Err(Error::BadBlob { .. })));
    }

    #[test]
    fn a_stale_block_that_an_older_build_left_is_found_before_the_blob_is_used() {
        let (blobs, id) = with_stale_block(write_with_weak_salt);
        assert_eq!(read_stale_block(&blobs, &id), Ok(vec![7]));

        let schema = Schema { dim: 4, metric: Metric::L2, datatype: Datatype::F32 };
        let manifest = Manifest::new(vec![id], vec![]);
        let loaded = VectorIndex::load(&blobs, schema, &manifest).map(drop);
        for result in [loaded, blobs.read(&id).map(drop), blobs.open(&id).unwrap().verify()] {
            assert!(matches!(result, Err(Error::BadBlob { blob, .. }) if blob == id));
        }
    }
}
