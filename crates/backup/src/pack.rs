//! Packs of records, and the parts that list them.
//!
//! A pack is two objects. Its *bodies* are the records' vectors and payloads, end to end. Its *keys* are
//! a twentieth of that, and are all that the next backup compares.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trellis_store::CutRecord;
use trellis_types::PointKey;
use trellis_types::format::{self, Format, FormatVersion};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Manifest, ObjectId, Repository};

const READS_AT_ONCE: usize = 8;

/// A hash of all of a record. Its revision alone would not do, since a revival may give one twice.
pub type Digest = [u8; 12];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Key {
    pub id: PointKey,
    pub revision: u64,
    pub body_len: u32,
    pub digest: Digest,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Keys(pub Vec<Key>);

#[derive(Serialize, Deserialize)]
pub struct Pack<Id = ObjectId> {
    pub keys: Id,
    pub bodies: Id,
    pub rows: u32,
    /// A bit for each row, set if the backup does not have it. Trailing zeros are left off.
    gone: Vec<u8>,
}

/// One partition's records.
#[derive(Serialize, Deserialize)]
pub struct Part<Id = ObjectId>(pub Vec<Pack<Id>>);

/// The ids that a partition knows to have been deleted, with their versions. Any follow its [`Part`] in one file.
#[derive(Default, Serialize, Deserialize)]
pub struct Deletes(pub Vec<(PointKey, u64)>);

impl Format for Deletes {
    const NAME: &'static str = "backup deletes";
    const READ_FROM: FormatVersion = FormatVersion::EVIDENCE;
    const WRITTEN_FROM: FormatVersion = FormatVersion::EVIDENCE;
}

/// What was written to some of those ids after their deletes. Any follow the [`Deletes`], where an older reader refuses them.
#[derive(Default, Serialize, Deserialize)]
pub struct Remains(pub BTreeMap<PointKey, Vec<u8>>);

impl Format for Remains {
    const NAME: &'static str = "backup remains";
    const READ_FROM: FormatVersion = FormatVersion::WHOLE_WRITES;
    const WRITTEN_FROM: FormatVersion = FormatVersion::WHOLE_WRITES;
}

impl Format for Keys {
    const NAME: &'static str = "backup keys";
    const READ_FROM: FormatVersion = FormatVersion(7);
}

impl<Id: Serialize + DeserializeOwned> Format for Part<Id> {
    const NAME: &'static str = "backup part";
    const READ_FROM: FormatVersion = FormatVersion(7);
}

impl Key {
    pub fn of(CutRecord { id, revision, body }: CutRecord) -> Self {
        let words = [id.bits(), revision.into(), xxh3_128(body)].map(u128::to_le_bytes);
        let hash = xxh3_128(words.as_flattened()).to_le_bytes();
        let digest = *hash.first_chunk().expect("a digest is shorter than the hash");
        Self { id, revision, body_len: body.len() as u32, digest }
    }
}

impl Pack {
    pub fn new(keys: ObjectId, bodies: ObjectId, rows: u32) -> Self {
        Self { keys, bodies, rows, gone: Vec::new() }
    }

    pub fn has(&self, row: usize) -> bool {
        self.gone.get(row / 8).is_none_or(|byte| byte >> (row % 8) & 1 == 0)
    }

    pub fn remove(&mut self, row: usize) {
        self.gone.resize(self.gone.len().max(row / 8 + 1), 0);
        self.gone[row / 8] |= 1 << (row % 8);
    }

    pub fn live_rows(&self) -> u32 {
        self.rows.saturating_sub(self.gone.iter().map(|byte| byte.count_ones()).sum())
    }
}

impl Repository {
    pub(crate) async fn packs_of(&self, part: ObjectId) -> Result<Vec<Pack>> {
        Ok(self.read_part(part).await?.0.0)
    }

    async fn read_part(&self, part: ObjectId) -> Result<(Part, Deletes, Remains)> {
        let mut rest = &self.get(part).await?[..];
        let part = format::take(&mut rest)?;
        let deletes = if rest.is_empty() { Deletes::default() } else { format::take(&mut rest)? };
        Ok((
            part,
            deletes,
            if rest.is_empty() { Remains::default() } else { format::decode(rest)? },
        ))
    }

    /// Those of all partitions, each with its version and its remains. An id may come more than once, and may have been written again.
    pub fn deletes(
        &self,
        manifest: &Manifest,
    ) -> impl Stream<Item = Result<Vec<(PointKey, u64, Vec<u8>)>>> {
        stream::iter(manifest.parts.values().copied()).then(async |part| {
            let (_, Deletes(deletes), Remains(mut remains)) = self.read_part(part).await?;
            let whole = |(id, version)| (id, version, remains.remove(&id).unwrap_or_default());
            Ok(deletes.into_iter().map(whole).collect())
        })
    }

    pub(crate) fn packs(&self, manifest: &Manifest) -> impl Stream<Item = Result<Vec<Pack>>> {
        let parts = stream::iter(manifest.parts.values().copied());
        parts.map(|part| self.packs_of(part)).buffered(READS_AT_ONCE)
    }

    pub(crate) async fn keys_of(&self, pack: &Pack) -> Result<Vec<Key>> {
        let Keys(keys) = format::decode(&self.get(pack.keys).await?)?;
        let bytes: u64 = keys.iter().map(|key| u64::from(key.body_len)).sum();
        let fits = keys.len() == pack.rows as usize && bytes == pack.bodies.len;
        ensure!(fits, "{} does not fit its pack", pack.keys);
        Ok(keys)
    }

    /// The keys of each pack in turn.
    pub(crate) fn keys<'a>(&'a self, packs: &'a [Pack]) -> impl Stream<Item = Result<Vec<Key>>> {
        stream::iter(0..packs.len()).map(|at| self.keys_of(&packs[at])).buffered(READS_AT_ONCE)
    }

    /// Reads and verifies all of a part's packs.
    pub async fn verify_part(&self, part: ObjectId) -> Result<()> {
        for pack in self.packs_of(part).await? {
            tokio::try_join!(self.keys_of(&pack), self.get(pack.bodies))?;
        }
        Ok(())
    }

    /// Every object that a backup needs.
    pub(crate) async fn needed_by(&self, manifest: &Manifest) -> Result<BTreeSet<ObjectId>> {
        let (mut needed, mut parts) =
            (BTreeSet::from_iter(manifest.parts.values().copied()), self.packs(manifest));
        while let Some(packs) = parts.try_next().await? {
            needed.extend(packs.iter().flat_map(|pack| [pack.keys, pack.bodies]));
        }
        Ok(needed)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<super::Keys>();
        trellis_golden::check::<super::Deletes>();
        trellis_golden::check::<super::Remains>();
        // An id is stored as text, but a sample's text names no object.
        trellis_golden::check::<super::Part<String>>();
    }
}
