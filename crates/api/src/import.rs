//! An import's messages and their checksums. What they carry is saved without further checks, and
//! TCP's checksum of 16 bits is too weak for so many bytes.

use bytes::Bytes;
use trellis_types::{IdType, PointKey, PointSchema};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::proto::{BuildMessage, RowBatch};
use crate::{Error, Id, Result, payload};

impl RowBatch {
    pub fn new(ids: Vec<u64>, vectors: Bytes) -> Self {
        Self::with_texts(ids, vectors, &[])
    }

    /// `texts` is empty, or has each row's string id and payload.
    pub fn with_texts(ids: Vec<u64>, vectors: Bytes, texts: &[[&str; 2]]) -> Self {
        let text_lengths = texts.as_flattened().iter().map(|text| text.len() as u32).collect();
        let texts = texts.as_flattened().concat().into();
        let batch = Self { ids, vectors, checksum: None, texts, text_lengths };
        Self { checksum: Some(batch.hash()), ..batch }
    }

    /// Each row's key and stored payload, once they are found valid. Plain rows give none.
    pub fn points(&self, schema: &PointSchema) -> Result<Vec<(PointKey, Bytes)>> {
        let Self { ids, texts, text_lengths, .. } = self;
        if texts.is_empty() && text_lengths.is_empty() && schema.id_type == IdType::Integer {
            return Ok(Vec::new());
        }
        let malformed =
            || Error::invalid("send two texts in UTF-8, with their lengths, for each id");
        let mut rest = str::from_utf8(texts).map_err(|_| malformed())?;
        let point = |(&number, lengths): (&u64, &[u32; 2])| {
            let [id, json] = lengths.map(|len| {
                let text;
                (text, rest) = rest.split_at_checked(len as usize).ok_or_else(malformed)?;
                Ok::<_, Error>(Some(text).filter(|text| !text.is_empty()))
            });
            let id = Id::of(number, id?.map(str::to_owned));
            payload::to_import(&id, json?, schema).map_err(|bad| {
                Error::invalid(format!("the row with id {id:.80} is bad: {}", bad.message))
            })
        };
        let points =
            ids.iter().zip(text_lengths.as_chunks().0).map(point).collect::<Result<_>>()?;
        let is_whole = rest.is_empty() && text_lengths.len() == 2 * ids.len();
        is_whole.then_some(points).ok_or_else(malformed)
    }

    /// Passes a batch that has no checksum, since older importers send none.
    pub fn verify(&self) -> Result<()> {
        self.checksum.is_none_or(|sent| sent == self.hash()).then_some(()).ok_or_else(damaged)
    }

    fn hash(&self) -> u64 {
        let mut rest: Vec<u8> = self.ids.iter().flat_map(|id| id.to_le_bytes()).collect();
        rest.extend(self.text_lengths.iter().flat_map(|len| len.to_le_bytes()));
        rest.extend_from_slice(&self.texts);
        xxh3_64_with_seed(&self.vectors, xxh3_64(&rest))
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
