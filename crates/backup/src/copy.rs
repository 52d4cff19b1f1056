//! Writes one partition's part of a backup: it reads all of a cut, and packs the records that an earlier
//! part lacks.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;
use trellis_store::Cut;
use trellis_types::{PointKey, format};

use crate::pack::{Deletes, Digest, Key, Keys, Pack, Part, Remains};
use crate::{Name, ObjectId, Repository};

const PACK_BYTES: usize = 4 << 20;
const UPLOADS_AT_ONCE: usize = 2;
/// Each backup adds a pack that is not full. Once a part has this many, their records are packed anew.
const MAX_SMALL_PACKS: usize = 16;
/// Work is paid for in slices of about this much CPU time, which is estimated from the three below.
const SLICE: Duration = Duration::from_micros(500);
const ROW_COST: Duration = Duration::from_nanos(100);
const READ_COST_PER_KIB: Duration = Duration::from_nanos(600);
const WRITE_COST_PER_KIB: Duration = Duration::from_nanos(1500);
/// What the table of an earlier part takes for a row, if it has just grown.
const TABLE_BYTES_PER_ROW: u64 = 40;

/// The server that a copy runs on.
pub trait Host {
    /// Waits until the server can afford a slice of work, in which `rows` were read.
    fn pay(&mut self, cost: Duration, rows: u64) -> impl Future<Output = Result<()>>;

    /// Whether the copy may take this much more memory.
    fn reserve(&mut self, bytes: u64) -> bool;
}

pub struct Copied {
    pub part: ObjectId,
    pub new_bytes: u64,
}

/// A partition's records, the versions of its deletes, and the remains of those.
type Contents = (Cut, Vec<(PointKey, u64)>, Vec<(PointKey, Vec<u8>)>);

/// Any `earlier` part gives a whole backup. It only decides how much has to be written.
///
/// This blocks on the disk, so it needs a thread of its own.
pub async fn copy(
    repository: &Repository,
    backup: Name,
    (cut, deletes, remains): Contents,
    earlier: Option<ObjectId>,
    host: &mut impl Host,
) -> Result<Copied> {
    let mut earlier = match earlier {
        Some(part) => Earlier::load(repository, part, host).await?,
        None => Earlier::default(),
    };
    let mut packer = Packer::new(repository.clone(), backup);
    let (mut reader, mut cost, mut rows) = (cut.reader(), Duration::ZERO, 0);
    while let Some(record) = reader.read()? {
        let key = Key::of(record);
        (cost, rows) = (cost + ROW_COST + READ_COST_PER_KIB * key.body_len / 1024, rows + 1);
        if !earlier.keep(&key.digest) {
            cost += WRITE_COST_PER_KIB * key.body_len / 1024;
            packer.push(key, record.body).await?;
        }
        if cost >= SLICE {
            host.pay(std::mem::take(&mut cost), std::mem::take(&mut rows)).await?;
        }
    }
    host.pay(cost, rows).await?;
    let mut packs = packer.finish().await?;
    let pack_bytes: u64 = packs.iter().map(|pack| pack.keys.len + pack.bodies.len).sum();
    packs.extend(earlier.into_kept());
    let mut part = format::encode(&Part(packs));
    if !deletes.is_empty() {
        format::append(&Deletes(deletes), &mut part);
    }
    if !remains.is_empty() {
        format::append(&Remains(remains.into_iter().collect()), &mut part);
    }
    let part = repository.put(backup, part).await?;
    Ok(Copied { part, new_bytes: pack_bytes + part.len })
}

/// The packs that may be used again. Their rows are numbered through all of them.
#[derive(Default)]
struct Earlier {
    packs: Vec<Pack>,
    rows: FxHashMap<Digest, u32>,
    is_kept: Vec<bool>,
}

impl Earlier {
    /// Reads every pack back. What is damaged or missing is left out, and so is written again.
    async fn load(repository: &Repository, part: ObjectId, host: &mut impl Host) -> Result<Self> {
        let warn = |error: &anyhow::Error| tracing::warn!("a backup writes again: {error:#}");
        let mut packs = repository.packs_of(part).await.inspect_err(warn).unwrap_or_default();
        packs.retain(|pack| 2 * pack.live_rows() >= pack.rows);
        let is_small = |pack: &Pack| pack.bodies.len + pack.keys.len < PACK_BYTES as u64 / 8;
        if packs.iter().filter(|pack| is_small(pack)).count() >= MAX_SMALL_PACKS {
            packs.retain(|pack| !is_small(pack));
        }
        let live: u32 = packs.iter().map(Pack::live_rows).sum();
        if !host.reserve(u64::from(live) * TABLE_BYTES_PER_ROW) {
            warn(&anyhow::anyhow!("there is no memory to compare a partition with the last one"));
            return Ok(Self::default());
        }
        let mut rows = FxHashMap::with_capacity_and_hasher(live as usize, Default::default());
        let mut first = 0;
        {
            let mut all = pin!(repository.keys(&packs).zip(futures::stream::iter(&packs)));
            while let Some((keys, pack)) = all.next().await {
                let keys = keys.inspect_err(warn).unwrap_or_default();
                if repository.get(pack.bodies).await.inspect_err(warn).is_ok() {
                    let live = (0..).zip(keys).filter(|&(row, _)| pack.has(row as usize));
                    rows.extend(live.map(|(row, key): (u32, _)| (key.digest, first + row)));
                }
                first += pack.rows;
                let kib = (pack.bodies.len / 1024) as u32;
                host.pay(ROW_COST * pack.rows + READ_COST_PER_KIB * kib, 0).await?;
            }
        }
        Ok(Self { packs, rows, is_kept: vec![false; first as usize] })
    }

    /// Whether there is such a record, which the new part then has too.
    fn keep(&mut self, digest: &Digest) -> bool {
        self.rows.get(digest).map(|&row| self.is_kept[row as usize] = true).is_some()
    }

    fn into_kept(self) -> impl Iterator<Item = Pack> {
        let mut is_kept = self.is_kept.into_iter();
        self.packs.into_iter().filter_map(move |mut pack| {
            let rows = is_kept.by_ref().take(pack.rows as usize).enumerate();
            rows.filter(|&(_, is_kept)| !is_kept).for_each(|(row, _)| pack.remove(row));
            (pack.live_rows() > 0).then_some(pack)
        })
    }
}

/// Fills one pack while those before it are uploaded.
struct Packer {
    repository: Repository,
    backup: Name,
    keys: Keys,
    bodies: Vec<u8>,
    uploads: JoinSet<Result<Pack>>,
    packs: Vec<Pack>,
}

impl Packer {
    fn new(repository: Repository, backup: Name) -> Self {
        let (keys, bodies, uploads, packs) = Default::default();
        Self { repository, backup, keys, bodies, uploads, packs }
    }

    async fn push(&mut self, key: Key, body: &[u8]) -> Result<()> {
        if self.bodies.len() + size_of_val(&self.keys.0[..]) + body.len() > PACK_BYTES {
            self.wait_for_all_but(UPLOADS_AT_ONCE - 1).await?;
            self.upload();
            self.bodies.reserve_exact(PACK_BYTES);
        }
        self.keys.0.push(key);
        self.bodies.extend(body);
        Ok(())
    }

    fn upload(&mut self) {
        let (keys, bodies) = (std::mem::take(&mut self.keys), std::mem::take(&mut self.bodies));
        let (repository, backup) = (self.repository.clone(), self.backup);
        self.uploads.spawn(async move {
            let put = |bytes| repository.put(backup, bytes);
            let (keys_id, bodies_id) = tokio::try_join!(put(format::encode(&keys)), put(bodies))?;
            Ok(Pack::new(keys_id, bodies_id, keys.0.len() as u32))
        });
    }

    async fn wait_for_all_but(&mut self, left: usize) -> Result<()> {
        while self.uploads.len() > left {
            self.packs.push(self.uploads.join_next().await.expect("there is one")??);
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<Vec<Pack>> {
        if !self.keys.0.is_empty() {
            self.upload();
        }
        self.wait_for_all_but(0).await.map(|()| self.packs)
    }
}
