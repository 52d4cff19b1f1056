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

    /// Reads the whole blob and checks every block.
    pub fn verify(&self) -> Result<()> {
        self.visit(0..self.id.blocks(), |_, _| {})
    }

    fn visit(&self, blocks: Range<u64>, mut each: impl FnMut(u64, &[u8])) -> Result<()> {
        let block_bytes = self.id.block_bytes();
        let chunk_blocks = CHUNK_BYTES.div_ceil(block_bytes);
        let mut chunk = Pages::default();
        for first in blocks.clone().step_by(chunk_blocks) {
            chunk.resize(chunk_blocks.min((blocks.end - first) as usize) * block_bytes);
            let read = self.file.read_at(&mut chunk, first * block_bytes as u64);
            read.map_err(|error| Error::bad_blob(&self.id, error))?;
            for (block, bytes) in (first..).zip(chunk.chunks(block_bytes)) {
                each(block, self.id.verify(block, bytes)?);
            }
        }
        Ok(())
    }
}
