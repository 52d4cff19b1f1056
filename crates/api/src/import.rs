//! An import's messages and their checksums. What they carry is saved without further checks, and
//! TCP's checksum of 16 bits is too weak for so many bytes.

use bytes::Bytes;
use trellis_types::stamps::Form;
use trellis_types::{IdType, PointKey, PointSchema};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::proto::{BuildMessage, RowBatch};
use crate::{Error, Id, Result, payload};

impl RowBatch {
    pub fn new(ids: Vec<u64>, vectors: Bytes) -> Self {
        Self::with_texts(ids, vectors, &[])
    }

    /// `texts` is empty, or has each row's string id, payload and version.
    pub fn with_texts(ids: Vec<u64>, vectors: Bytes, texts: &[[&str; 3]]) -> Self {
        let per_row = if texts.iter().all(|[.., version]| version.is_empty()) { 2 } else { 3 };
        let lengths = texts.iter().flat_map(|row| &row[..per_row]).map(|text| text.len() as u32);
        let (text_lengths, texts) = (lengths.collect(), texts.as_flattened().concat().into());
        let batch = Self { ids, vectors, checksum: None, texts, text_lengths };
        Self { checksum: Some(batch.hash()), ..batch }
    }

    pub fn has_versions(&self) -> bool {
        self.text_lengths.len() > 2 * self.ids.len()
    }

    /// Whether any row's stamps need format 10.
    pub fn has_hashed_stamps(&self) -> bool {
        let mut start = 0;
        self.has_versions()
            && self.text_lengths.iter().enumerate().any(|(at, &len)| {
                let text = self.texts.get(start..start + len as usize).filter(|_| at % 3 == 2);
                start += len as usize;
                text.is_some_and(|it| Form::of(str::from_utf8(it).unwrap_or("")) == Form::Hashed)
            })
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
        let per_row = 2 + usize::from(self.has_versions());
        let point = |(&number, lengths): (&u64, &[u32])| {
            let [id, json, version] = [0, 1, 2].map(|at| {
                let text;
                let len = lengths.get(at).map_or(0, |&len| len as usize);
                (text, rest) = rest.split_at_checked(len).ok_or_else(malformed)?;
                Ok::<_, Error>(Some(text).filter(|text| !text.is_empty()))
            });
            let (id, version) = (Id::of(number, id?.map(str::to_owned)), version?.unwrap_or(""));
            let stamped = |(key, stored)| Ok((key, payload::with_stamps(stored, version)?));
            payload::to_import(&id, json?, schema).and_then(stamped).map_err(|bad| {
                Error::invalid(format!("the row with id {id:.80} is bad: {}", bad.message))
            })
        };
        let points =
            ids.iter().zip(text_lengths.chunks(per_row)).map(point).collect::<Result<_>>()?;
        let is_whole = rest.is_empty() && text_lengths.len() == per_row * ids.len();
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
