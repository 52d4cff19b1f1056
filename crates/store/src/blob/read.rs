//! Reading a blob. No byte is returned before its block's checksum has passed.

use std::ops::Range;
use std::sync::Arc;

use super::{BlobId, CHUNK_BYTES};
use crate::{Disk, Error, File, Pages, Result};

/// An open blob. It stays readable after it has been removed.
#[derive(Clone)]
pub struct Blob {
    id: BlobId,
    file: Arc<dyn File>,
}

impl Blob {
    pub(super) fn open(disk: &dyn Disk, id: &BlobId) -> Result<Self> {
        id.check_format()?;
        let file = disk.open(&id.file_name()).map_err(|error| match error {
            Error::Missing(_) => Error::bad_blob(id, "the file is missing"),
            other => other,
        })?;
        if file.size_bytes()? != id.blocks() * id.block_bytes() as u64 {
            return Err(Error::bad_blob(id, "the file has the wrong size"));
        }
        Ok(Self { id: *id, file })
    }

    pub fn id(&self) -> &BlobId {
        &self.id
    }

    pub(crate) fn file(&self) -> &Arc<dyn File> {
        &self.file
    }

    /// Reads `len` bytes of the contents, or fewer if they end first.
    pub fn read_range(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let end = offset.saturating_add(len as u64).min(self.id.len);
        if offset >= end {
            return Ok(Vec::new());
        }
        let payload_bytes = self.id.payload_bytes() as u64;
        let mut contents = Vec::with_capacity((end - offset) as usize);
        self.visit(offset / payload_bytes..end.div_ceil(payload_bytes), |block, payload| {
            let start = block * payload_bytes;
            let wanted = offset.saturating_sub(start)..(end - start).min(payload_bytes);
            contents.extend_from_slice(&payload[wanted.start as usize..wanted.end as usize]);
        })?;
        Ok(contents)
    }

    pub(crate) fn stream(self) -> BlobStream {
        BlobStream { blob: self, offset: 0, chunk: Pages::default(), blocks: 0..0 }
    }

    /// Reads the whole blob and checks every block.
    pub fn verify(&self) -> Result<()> {
        self.visit(0..self.id.blocks(), |_, _| {})
    }

    /// Calls `each` with the number and payload of each block. It stops with an error at a chunk
    /// that has a damaged block.
    pub(crate) fn visit(
        &self,
        mut blocks: Range<u64>,
        mut each: impl FnMut(u64, &[u8]),
    ) -> Result<()> {
        let mut chunk = Pages::default();
        while !blocks.is_empty() {
            let read = self.read_chunk(blocks.clone(), &mut chunk)?;
            blocks.start = read.end;
            for (block, bytes) in read.zip(chunk.chunks(self.id.block_bytes())) {
                each(block, &bytes[..self.id.payload_bytes()]);
            }
        }
        Ok(())
    }

    /// Reads and verifies the first of these blocks, as many as fit in a chunk, and returns their
    /// range.
    fn read_chunk(&self, blocks: Range<u64>, chunk: &mut Pages) -> Result<Range<u64>> {
        let block_bytes = self.id.block_bytes();
        let count = CHUNK_BYTES.div_ceil(block_bytes).min((blocks.end - blocks.start) as usize);
        chunk.resize(count * block_bytes);
        let read = self.file.read_at(chunk, blocks.start * block_bytes as u64);
        read.map_err(|error| Error::bad_blob(&self.id, error))?;
        for (block, bytes) in blocks.clone().zip(chunk.chunks(block_bytes)) {
            self.id.verify(block, bytes)?;
        }
        Ok(blocks.start..blocks.start + count as u64)
    }
}

/// Reads a blob from front to back, through one buffer.
pub(crate) struct BlobStream {
    blob: Blob,
    offset: u64,
    chunk: Pages,
    /// The blocks that `chunk` holds.
    blocks: Range<u64>,
}

impl BlobStream {
    /// Appends the next `len` bytes of the contents.
    pub fn append(&mut self, len: usize, into: &mut Vec<u8>) -> Result<()> {
        let (id, end) = (self.blob.id, self.offset + len as u64);
        if end > id.len {
            return Err(Error::bad_blob(&id, "it is cut short"));
        }
        while self.offset < end {
            let block = self.offset / id.payload_bytes() as u64;
            if !self.blocks.contains(&block) {
                self.blocks = self.blob.read_chunk(block..id.blocks(), &mut self.chunk)?;
            }
            let start = (block - self.blocks.start) as usize * id.block_bytes();
            let payload = &self.chunk[start..][..id.payload_bytes()];
            let unread = &payload[(self.offset % id.payload_bytes() as u64) as usize..];
            let piece = &unread[..unread.len().min((end - self.offset) as usize)];
            into.extend_from_slice(piece);
            self.offset += piece.len() as u64;
        }
        Ok(())
    }
}
