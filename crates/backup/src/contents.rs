//! The points of a backup, each exactly once.
//!
//! A point that was written while the backup began may have several records, in any partitions. An id's
//! revisions only rise, so the highest is the one that counts.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trellis_types::PointKey;
use xxhash_rust::xxh3::xxh3_64;

use crate::pack::{Key, Pack};
use crate::{Manifest, Repository};

pub const PACKS_AT_ONCE: usize = 8;

pub struct Contents {
    repository: Repository,
    vector_bytes: usize,
    packs: Vec<Pack>,
}

/// A point, with its vector and its payload in their stored forms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub id: PointKey,
    pub vector: Bytes,
    pub payload: Bytes,
}

impl Contents {
    /// Reads and verifies all but the packs' bodies. It takes 8 bytes of memory for each point.
    pub async fn open(repository: Repository, manifest: &Manifest) -> Result<Self> {
        let mut packs: Vec<Pack> = repository.packs(manifest).try_concat().await?;
        // This mixes the partitions, so that a restore keeps all of its servers busy.
        packs.sort_by_key(|pack| pack.keys);
        let vector_bytes = manifest.settings.schema().vector_bytes();
        let mut contents = Self { repository, vector_bytes, packs };
        let rows: u64 = contents.pack_rows().sum();
        ensure!(rows == manifest.rows, "it has {rows} records, and should have {}", manifest.rows);
        for (pack, row) in contents.superseded(rows as usize).await? {
            contents.packs[pack].remove(row);
        }
        Ok(contents)
    }

    /// How many points each pack gives.
    pub fn pack_rows(&self) -> impl Iterator<Item = u64> {
        self.packs.iter().map(|pack| pack.live_rows().into())
    }

    /// Reads and verifies the points of one pack.
    pub async fn read(&self, pack: usize) -> Result<Vec<Row>> {
        let (repository, pack) = (&self.repository, &self.packs[pack]);
        let (keys, mut bodies) =
            tokio::try_join!(repository.keys_of(pack), repository.get(pack.bodies))?;
        let mut rows = Vec::with_capacity(pack.live_rows() as usize);
        for (row, Key { id, body_len, .. }) in keys.into_iter().enumerate() {
            let mut payload = bodies.split_to(body_len as usize);
            ensure!(payload.len() >= self.vector_bytes, "{} has other vectors", pack.bodies);
            if pack.has(row) {
                rows.push(Row { id, vector: payload.split_to(self.vector_bytes), payload });
            }
        }
        Ok(rows)
    }

    /// Reads and verifies every pack, and tells `progress` how many points each has.
    pub async fn verify(&self, progress: impl Fn(u64)) -> Result<()> {
        let packs = stream::iter(0..self.packs.len()).map(|pack| self.read(pack));
        let mut packs = packs.buffer_unordered(PACKS_AT_ONCE);
        while let Some(rows) = packs.try_next().await? {
            progress(rows.len() as u64);
        }
        Ok(())
    }

    /// The pack and row of each record whose id has a newer one.
    async fn superseded(&self, rows: usize) -> Result<Vec<(usize, usize)>> {
        let hash = |key: Key| xxh3_64(&key.id.bits().to_le_bytes());
        let mut hashes = Vec::with_capacity(rows);
        self.for_each_key(|key, _| hashes.push(hash(key))).await?;
        hashes.sort_unstable();
        let runs = hashes.chunk_by(u64::eq).filter(|run| run.len() > 1);
        let repeated = Vec::from_iter(runs.map(|run| run[0]));
        drop(hashes);
        let (mut newest, mut superseded) = (BTreeMap::new(), Vec::new());
        if !repeated.is_empty() {
            let judge = |key: Key, at| {
                if repeated.binary_search(&hash(key)).is_ok()
                    && let this = (key.revision, at)
                    && let Some(other) = newest.insert(key.id, this)
                {
                    newest.insert(key.id, this.max(other));
                    superseded.push(this.min(other).1);
                }
            };
            self.for_each_key(judge).await?;
        }
        Ok(superseded)
    }

    async fn for_each_key(&self, mut visit: impl FnMut(Key, (usize, usize))) -> Result<()> {
        let mut all = pin!(self.repository.keys(&self.packs).enumerate());
        while let Some((pack, keys)) = all.next().await {
            let live = keys?.into_iter().enumerate().filter(|&(row, _)| self.packs[pack].has(row));
            live.for_each(|(row, key)| visit(key, (pack, row)));
        }
        Ok(())
    }
}
