//! Reading a blob. No byte is returned before its block's checksum has passed.

use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::Xxh3;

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
        let len = len.min(self.id.len.saturating_sub(offset) as usize);
        let mut contents = Vec::with_capacity(len);
        self.stream(offset..offset + len as u64).append(len, &mut contents)?;
        Ok(contents)
    }

    /// Starts reading a range of the contents. No block outside the range is read.
    pub(crate) fn stream(&self, unread: Range<u64>) -> BlobStream {
        BlobStream { blob: self.clone(), unread, chunk: Pages::default(), blocks: 0..0 }
    }

    /// Reads the whole blob, and checks every block and the hash.
    pub fn verify(&self) -> Result<()> {
        Verification::new(self.id).advance(self, u64::MAX).map(drop)
    }

    /// Verifies the whole blob if its blocks cannot be trusted alone. Older builds took the salt
    /// from `label` and the first chunk only, so a block of another blob that begins alike passes.
    ///
    /// A block that fails its checksum is no error here. It fails whatever reads it, and the rest
    /// of the blob may be the only copy.
    pub(crate) fn verify_if_salt_is_weak(&self, label: u32) -> Result<()> {
        let (id, mut chunk) = (&self.id, Pages::default());
        let is_short = id.blocks() <= CHUNK_BYTES.div_ceil(id.block_bytes()) as u64;
        if is_short || self.read_chunk(0..id.blocks(), &mut chunk).is_err() {
            return Ok(());
        }
        chunk.chunks_mut(id.block_bytes()).for_each(|block| block[id.payload_bytes()..].fill(0));
        // Under a weak salt, whatever passes as the first chunk is the first chunk.
        if id.salt_of(label, &chunk) != id.salt {
            return Ok(());
        }
        let mut verification = Verification::new(*id);
        match verification.advance(self, u64::MAX) {
            Err(error) if verification.unread_bytes() == 0 => Err(error),
            _ => Ok(()),
        }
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

/// How far a check of a whole blob has got. It keeps no file open between its steps.
pub struct Verification {
    id: BlobId,
    next_block: u64,
    hasher: Box<Xxh3>,
}

impl Verification {
    pub fn new(id: BlobId) -> Self {
        Self { id, next_block: 0, hasher: Box::default() }
    }

    pub fn id(&self) -> &BlobId {
        &self.id
    }

    /// The bytes of the file that have yet to be read.
    pub fn unread_bytes(&self) -> u64 {
        (self.id.blocks() - self.next_block) * self.id.block_bytes() as u64
    }

    /// Checks about `most_bytes` more of `blob`, and its hash if that is the end. Returns whether
    /// it was.
    pub fn advance(&mut self, blob: &Blob, most_bytes: u64) -> Result<bool> {
        let blocks = most_bytes.min(self.unread_bytes()).div_ceil(self.id.block_bytes() as u64);
        let (end, mut chunk) = (self.next_block + blocks, Pages::default());
        while self.next_block < end {
            self.next_block = blob.read_chunk(self.next_block..end, &mut chunk)?.end;
            self.hasher.update(&chunk);
        }
        let has_ended = self.unread_bytes() == 0;
        if has_ended && self.id.finish_hash(&mut self.hasher.clone()) != self.id.hash {
            return Err(Error::bad_blob(&self.id, "it does not match its hash"));
        }
        Ok(has_ended)
    }
}

/// Reads a blob from front to back, through one buffer.
pub(crate) struct BlobStream {
    blob: Blob,
    unread: Range<u64>,
    chunk: Pages,
    /// The blocks that `chunk` holds.
    blocks: Range<u64>,
}

impl BlobStream {
    /// Appends the next `len` bytes of the contents.
    pub fn append(&mut self, len: usize, into: &mut Vec<u8>) -> Result<()> {
        let Self { blob, unread, chunk, blocks } = self;
        let (id, end) = (blob.id, unread.start + len as u64);
        if end > unread.end {
            return Err(Error::bad_blob(&id, "it is cut short"));
        }
        let payload_bytes = id.payload_bytes() as u64;
        while unread.start < end {
            let block = unread.start / payload_bytes;
            if !blocks.contains(&block) {
                *blocks = blob.read_chunk(block..unread.end.div_ceil(payload_bytes), chunk)?;
            }
            let payload = &chunk[(block - blocks.start) as usize * id.block_bytes()..];
            let from = unread.start % payload_bytes;
            let count = (payload_bytes - from).min(end - unread.start);
            into.extend_from_slice(&payload[from as usize..][..count as usize]);
            unread.start += count;
        }
        Ok(())
    }
}
