//! The checksums of an import's messages. What they carry is saved without further checks, and
//! TCP's checksum of 16 bits is too weak for so many bytes.

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::proto::{BuildMessage, RowBatch};
use crate::{Error, Result};

impl RowBatch {
    pub fn new(ids: Vec<u64>, vectors: Bytes) -> Self {
        let batch = Self { ids, vectors, checksum: None };
        Self { checksum: Some(batch.hash()), ..batch }
    }

    /// Passes a batch that has no checksum, since older importers send none.
    pub fn verify(&self) -> Result<()> {
        self.checksum.is_none_or(|sent| sent == self.hash()).then_some(()).ok_or_else(damaged)
    }

    fn hash(&self) -> u64 {
        let ids: Vec<u8> = self.ids.iter().flat_map(|id| id.to_le_bytes()).collect();
        xxh3_64_with_seed(&self.vectors, xxh3_64(&ids))
    }
}

impl BuildMessage {
    pub fn new(import: u32, header: Bytes, body: Bytes) -> Self {
        let message = Self { import, header, body, checksum: None };
        Self { checksum: Some(message.hash()), ..message }
    }

    pub fn verify(&self) -> Result<()> {
        (self.checksum == Some(self.hash())).then_some(()).ok_or_else(damaged)
    }

    fn hash(&self) -> u64 {
        xxh3_64_with_seed(&self.body, xxh3_64_with_seed(&self.header, self.import.into()))
    }
}

fn damaged() -> Error {
    Error::unavailable("a message of the import was damaged on its way; run the import again")
}
