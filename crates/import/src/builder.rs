//! One server's part in an import: the state that it keeps, and the requests that other builders
//! can make of it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use trellis_store::{Disk, directory_share};
use trellis_types::{CellId, PointKey, Schema, ServerId};
use trellis_vector::Space;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, LE, U32, U128, Unaligned};

use crate::codes::code_bytes;
use crate::error::{Error, Result, expect};
use crate::link::{
    Backlog, EDGES_OFFERED, Edges, PackedNumber, VertexNumbering, useful_bytes_per_row,
};
use crate::payloads;
use crate::peers::{BuilderPeers, Delivery, Payload, Pending, Wanted};
use crate::plan::{Plan, ROWS_PER_CELL};
use crate::spool::Spool;

/// The size at which messages between builders are split. A message is much larger only if a single
/// cell is. The allocator maps each buffer of 1 MiB afresh, and its page faults would cost more than
/// sending it.
pub(crate) const MESSAGE_BYTES: usize = 256 << 10;
const ROUTED_AT_ONCE: usize = 256;
pub(crate) const KEY_BYTES: usize = size_of::<u128>();

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct DirectoryRow {
    pub key: U128<LE>,
    pub cell: U32<LE>,
    pub slot: U32<LE>,
}

/// Offers the vertex in `slot` a back-edge to vertex number `from`, which has an edge to it at
/// position `rank` of its list.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct BackEdgeOffer {
    pub slot_and_rank: U32<LE>,
    pub from: PackedNumber,
}

impl BackEdgeOffer {
    pub const MOST_SLOTS: usize = (u32::MAX / EDGES_OFFERED) as usize;

    pub fn new(slot: u32, rank: u32, from: u64) -> Self {
        Self { slot_and_rank: (slot.wrapping_mul(EDGES_OFFERED) + rank).into(), from: from.into() }
    }

    pub fn slot(&self) -> u32 {
        self.slot_and_rank.get() / EDGES_OFFERED
    }
}

/// A partition that is being built. Each spool but the directory has a bucket for each cell.
pub(crate) struct PartitionBuild {
    pub cells: Vec<CellId>,
    /// The rows, in the order in which they arrived.
    pub rows: Spool,
    pub payloads: Spool,
    pub slots: Spool,
    pub edges: Spool,
    pub offers: Spool,
    pub directory: Spool,
}

impl PartitionBuild {
    /// Whether its records need extended headers.
    pub fn is_extended(&self) -> bool {
        !self.payloads.is_empty()
    }
}

/// A cell whose rows have all arrived.
#[derive(Clone, Copy)]
pub(crate) struct CellBuild<'a> {
    pub build: &'a PartitionBuild,
    pub cell: CellId,
    /// The cell's position in `build.cells`, which is also its bucket in each spool.
    pub position: usize,
    /// The row number of the cell's first record, in the partition's segment.
    pub first_row: usize,
    pub rows: usize,
}

/// Builds the partitions that a plan gives to one server. Dropping it removes its temporary files.
///
/// Its stages use the current `rayon` pool. [`Self::accept`], [`Self::codes`] and [`Self::run_errand`] never do,
/// so two builders whose pools are waiting for each other cannot deadlock.
pub struct Builder {
    pub(crate) me: ServerId,
    pub(crate) plan: Arc<Plan>,
    pub(crate) space: Space,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) memory_bytes: usize,
    /// Each cell's position among those of its partition.
    pub(crate) positions: Vec<u32>,
    pub(crate) builds: Mutex<BTreeMap<u32, Arc<PartitionBuild>>>,
    /// The codes of this builder's cells, in a spool with a bucket for every cell of the
    /// collection. It is dropped when assembling begins.
    pub(crate) codes: Mutex<Option<Arc<Spool>>>,
    pub(crate) numbering: OnceLock<VertexNumbering>,
    pub(crate) backlog: Mutex<Backlog>,
    /// How many bytes each cell's bucket may buffer before it writes to disk.
    pub(crate) buffer_bytes: usize,
    /// The digest of the sealing by which the spooled edges are numbered.
    pub(crate) edges_digest: Mutex<Option<u64>>,
    /// For each partition, whether its builder has all of its rows already.
    is_filled: Vec<bool>,
    work_done: AtomicU64,
    cancelled: AtomicBool,
    pause: Arc<dyn Fn() + Send + Sync>,
}

impl Builder {
    /// `memory_bytes` is how much memory the builder may use, not counting the graphs that it
    /// assembles.
    pub fn new(
        me: ServerId,
        schema: Schema,
        plan: Arc<Plan>,
        disk: &Arc<dyn Disk>,
        memory_bytes: usize,
    ) -> Result<Self> {
        expect(plan.is_well_formed() && plan.router.dim() == schema.dim, "the plan")?;
        let mut cells = vec![Vec::new(); plan.placement.len()];
        let mut positions = Vec::new();
        for (cell, &owner) in (0..).zip(&plan.owners) {
            positions.push(cells[owner as usize].len() as u32);
            cells[owner as usize].push(CellId(cell));
        }
        let mut builds = BTreeMap::new();
        let own = (0..).zip(cells).filter(|&(partition, _)| plan.builder(partition) == me);
        for (partition, cells) in own {
            let spool = || Spool::new(disk, cells.len());
            let build = PartitionBuild {
                rows: spool()?,
                payloads: spool()?,
                slots: spool()?,
                edges: spool()?,
                offers: spool()?,
                directory: Spool::new(disk, 1)?,
                cells,
            };
            builds.insert(partition, Arc::new(build));
        }
        let own_cells: usize = builds.values().map(|build| build.cells.len()).sum();
        Ok(Self {
            me,
            backlog: Mutex::default(),
            space: plan.router.space(schema),
            disk: disk.clone(),
            memory_bytes,
            positions,
            builds: Mutex::new(builds),
            codes: Mutex::new(Some(Arc::new(Spool::new(disk, plan.owners.len())?))),
            numbering: OnceLock::new(),
            buffer_bytes: (memory_bytes / 16 / own_cells.max(1)).clamp(8 << 10, 256 << 10),
            edges_digest: Mutex::default(),
            is_filled: vec![false; plan.placement.len()],
            work_done: AtomicU64::new(0),
            cancelled: AtomicBool::new(false),
            pause: Arc::new(|| ()),
            plan,
        })
    }

    /// Has each thread of a stage call `pause` after each slice of its work, which is a cell at most.
    pub fn pausing(self, pause: impl Fn() + Send + Sync + 'static) -> Self {
        Self { pause: Arc::new(pause), ..self }
    }

    /// Cancels this builder, and returns one that goes through the stages again, under a plan in which
    /// some partitions have other builders. A partition that `is_filled` keeps its rows and its edges,
    /// and rows that are routed to it again are dropped.
    pub fn resume(&self, me: ServerId, plan: Arc<Plan>, is_filled: Vec<bool>) -> Result<Self> {
        self.cancel();
        self.codes.lock().take();
        let is_same = plan.owners == self.plan.owners && plan.placement.len() == is_filled.len();
        expect(is_same, "the plan's cells have changed")?;
        let next = Self::new(me, self.space.schema(), plan, &self.disk, self.memory_bytes)?;
        // A stage may still be running. The lock keeps it from changing what the edges mean.
        let digest = self.edges_digest.lock();
        for (&partition, build) in next.builds.lock().iter_mut() {
            if is_filled[partition as usize] {
                let old = self.partition_build(partition)?;
                let build = Arc::get_mut(build).expect("no stage has begun");
                [build.rows, build.payloads, build.edges] =
                    [&old.rows, &old.payloads, &old.edges].map(Spool::fork);
            }
        }
        Ok(Self { edges_digest: Mutex::new(*digest), is_filled, pause: self.pause.clone(), ..next })
    }

    /// How many threads can work within `memory_bytes`. Each thread holds one cell in memory, in
    /// several forms.
    pub fn most_threads(dim: usize, memory_bytes: usize) -> usize {
        (memory_bytes / bytes_per_thread(dim)).max(1)
    }

    /// About the most memory that makes a builder with so many threads any faster.
    pub fn useful_bytes(me: ServerId, plan: &Plan, threads: usize) -> usize {
        let (dim, cells) = (plan.router.dim(), plan.owners.len());
        let own = plan.owners.iter().filter(|&&owner| plan.builder(owner) == me).count();
        let for_linking = ROWS_PER_CELL as usize * useful_bytes_per_row(dim, cells) * own;
        for_linking.max(threads.min(own) * bytes_per_thread(dim))
    }

    /// The partitions that this builder has yet to assemble, as positions in the plan.
    pub fn partitions(&self) -> Vec<u32> {
        self.builds.lock().keys().copied().collect()
    }

    /// A progress counter. It rises by about one per row in each of sealing, linking and
    /// assembling.
    pub fn work_done(&self) -> u64 {
        self.work_done.load(Ordering::Relaxed)
    }

    /// Makes a stage that is running end soon, with an error.
    pub fn cancel(&self) {
        self.cancelled.store(true, Ordering::Relaxed);
    }

    /// Checks rows, and sends each to the builder of its home cell. Any builder can take any rows.
    pub fn route(&self, ids: &[u64], vectors: &[f32], peers: &dyn BuilderPeers) -> Result<()> {
        self.route_points(ids, vectors, &[], peers)
    }

    /// As [`Self::route`]. Unless `points` is empty, it has each row's key and stored payload, and
    /// `ids` only name the rows in errors.
    pub fn route_points(
        &self,
        ids: &[u64],
        vectors: &[f32],
        points: &[(PointKey, Bytes)],
        peers: &dyn BuilderPeers,
    ) -> Result<()> {
        let dim = self.space.schema().dim;
        expect(points.is_empty() || points.len() == ids.len(), "the number of payloads")?;
        expect(vectors.len() == ids.len() * dim, "the rows' length")?;
        let home = |(row, (&id, vector)): (usize, (&u64, &[f32]))| {
            let stored =
                self.space.restore(vector).map_err(|reason| Error::BadRow { id, reason })?;
            let cell = self.plan.router.home(&self.space.point_of_stored(&stored));
            let key = points.get(row).map_or(id.into(), |&(key, _)| key);
            Ok((cell.0, [&key.bits().to_le_bytes(), &stored[..]].concat(), row))
        };
        let paced = |row: &(usize, _)| row.0.is_multiple_of(ROUTED_AT_ONCE).then(&*self.pause);
        let rows = ids.par_iter().zip(vectors.par_chunks_exact(dim)).enumerate();
        let rows = rows.with_min_len(ROUTED_AT_ONCE).inspect(|row| _ = paced(row));
        let mut rows: Vec<_> = rows.map(home).collect::<Result<_>>()?;
        rows.retain(|&(cell, ..)| !self.is_filled[self.plan.owners[cell as usize] as usize]);
        rows.sort_by_key(|&(cell, ..)| cell);
        self.send(Payload::Rows, rows.iter().map(|(cell, row, _)| (*cell, &row[..])), peers)
            .wait()?;

        let framed = Vec::from_iter(rows.iter().filter_map(|&(cell, _, row)| {
            let (key, payload) = points.get(row)?;
            let is_plain = key.is_integer() && payload.is_empty();
            (!is_plain).then(|| (cell, payloads::framed(*key, payload)))
        }));
        let framed = framed.iter().map(|(cell, bytes)| (*cell, &bytes[..]));
        self.send(Payload::PointPayloads, framed, peers).wait()
    }

    /// Spools the records that another builder has sent.
    pub fn accept(&self, delivery: &Delivery) -> Result<()> {
        let Delivery { payload, runs, bytes } = delivery;
        let mut rest = &bytes[..];
        for &(key, len) in runs {
            let run;
            (run, rest) = rest.split_at_checked(len as usize).ok_or(Error::Malformed("a run"))?;
            expect(run.len().is_multiple_of(self.record_bytes(*payload)), "a run's length")?;
            if *payload == Payload::DirEntries {
                self.partition_build(key)?.directory.append(0, run, 256 << 10)?;
                continue;
            }
            let owner = self.plan.owners.get(key as usize).ok_or(Error::Malformed("a cell"))?;
            let build = self.partition_build(*owner)?;
            let spool = match payload {
                Payload::Rows => &build.rows,
                Payload::Edges => Edges::check(run, self.numbering()?).map(|()| &build.edges)?,
                Payload::PointPayloads => {
                    payloads::for_each(run, |_, _| ()).map(|()| &build.payloads)?
                }
                _ => &build.offers,
            };
            let buffer_bytes = if *payload == Payload::Edges { 0 } else { self.buffer_bytes };
            spool.append(self.positions[key as usize] as usize, run, buffer_bytes)?;
        }
        Ok(())
    }

    /// The codes that another builder has asked for, concatenated.
    pub fn codes(&self, wanted: &[Wanted]) -> Result<Vec<u8>> {
        let spool = self.code_spool()?;
        let size = code_bytes(self.space.schema().dim);
        let mut codes = Vec::new();
        for Wanted { cell, slots } in wanted {
            expect((cell.0 as usize) < self.positions.len(), "a cell")?;
            spool.with(cell.0 as usize, |all| {
                let Some(slots) = slots else {
                    codes.extend_from_slice(all);
                    return Ok(());
                };
                for &slot in slots {
                    let code = all.chunks_exact(size).nth(slot as usize);
                    codes.extend_from_slice(code.ok_or(Error::Malformed("a slot"))?);
                }
                Ok::<_, Error>(())
            })??;
        }
        Ok(codes)
    }

    /// Delivers records to the builders of their cells or partitions. Records with equal keys
    /// should be adjacent, so that they form one run.
    pub(crate) fn send<'a>(
        &self,
        payload: Payload,
        records: impl IntoIterator<Item = (u32, &'a [u8])>,
        peers: &dyn BuilderPeers,
    ) -> Pending<()> {
        let mut open = BTreeMap::<ServerId, (Vec<(u32, u32)>, Vec<u8>)>::new();
        let mut full = Vec::new();
        for (key, record) in records {
            let server = match payload {
                Payload::DirEntries => self.plan.builder(key),
                _ => self.plan.builder_of_cell(CellId(key)),
            };
            let (runs, bytes) = open.entry(server).or_default();
            match runs.last_mut() {
                Some((last, len)) if *last == key => *len += record.len() as u32,
                _ => runs.push((key, record.len() as u32)),
            }
            bytes.extend_from_slice(record);
            if bytes.len() >= MESSAGE_BYTES {
                full.extend(open.remove_entry(&server));
            }
        }
        full.extend(open);
        let sent = full.into_par_iter().map(|(server, (runs, bytes))| {
            peers.deliver(server, Delivery { payload, runs, bytes: bytes.into() })
        });
        Pending::from_iter(sent.collect::<Vec<_>>())
    }

    pub(crate) fn send_dir_entries(
        &self,
        entries: &[DirectoryRow],
        peers: &dyn BuilderPeers,
    ) -> Pending<()> {
        let share = |key: U128<LE>| {
            directory_share(PointKey::from_bits(key.get()), self.plan.placement.len()) as u32
        };
        let mut keyed: Vec<_> =
            entries.iter().map(|one| (share(one.key), one.as_bytes())).collect();
        keyed.sort_unstable_by_key(|&(partition, _)| partition);
        self.send(Payload::DirEntries, keyed, peers)
    }

    pub(crate) fn partition_build(&self, partition: u32) -> Result<Arc<PartitionBuild>> {
        let build = self.builds.lock().get(&partition).cloned();
        build.ok_or(Error::Malformed("that partition is not being built here"))
    }

    /// A partition's cells, in the order in which their records are written.
    pub(crate) fn cells_of<'a>(&self, build: &'a PartitionBuild) -> Vec<CellBuild<'a>> {
        let mut cells = Vec::new();
        let mut first_row = 0;
        for (position, &cell) in build.cells.iter().enumerate() {
            let rows = build.rows.len(position) / self.record_bytes(Payload::Rows);
            cells.push(CellBuild { build, cell, position, first_row, rows });
            first_row += rows;
        }
        cells
    }

    pub(crate) fn position(&self, cell: CellId) -> usize {
        self.positions[cell.0 as usize] as usize
    }

    pub(crate) fn numbering(&self) -> Result<&VertexNumbering> {
        self.numbering.get().ok_or(Error::Malformed("linking has not begun"))
    }

    pub(crate) fn code_spool(&self) -> Result<Arc<Spool>> {
        self.codes.lock().clone().ok_or(Error::Malformed("linking is over"))
    }

    pub(crate) fn record_bytes(&self, payload: Payload) -> usize {
        match payload {
            Payload::Rows => KEY_BYTES + self.space.schema().vector_bytes(),
            Payload::DirEntries => size_of::<DirectoryRow>(),
            Payload::Offers => size_of::<BackEdgeOffer>(),
            Payload::PointPayloads => 1,
            Payload::Edges => size_of::<Edges>(),
        }
    }

    /// Adds to the progress counter, and fails if the build has been cancelled.
    pub(crate) fn advance(&self, rows: usize) -> Result<()> {
        self.work_done.fetch_add(rows as u64, Ordering::Relaxed);
        self.carry_on()
    }

    /// Ends a slice of work, and fails if the build has been cancelled.
    pub(crate) fn carry_on(&self) -> Result<()> {
        (self.pause)();
        if self.cancelled.load(Ordering::Relaxed) { Err(Error::Cancelled) } else { Ok(()) }
    }
}

/// Threads get a third of the memory.
fn bytes_per_thread(dim: usize) -> usize {
    3 * 2 * ROWS_PER_CELL as usize * (12 * dim + 500)
}

/// Splits a spooled row into its key and its stored vector.
pub(crate) fn split_row(row: &[u8]) -> (PointKey, &[u8]) {
    let (key, stored) = row.split_first_chunk::<KEY_BYTES>().expect("a row begins with its key");
    (PointKey::from_bits(u128::from_le_bytes(*key)), stored)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        let entry = DirectoryRow { key: 1.into(), cell: 2.into(), slot: 3.into() };
        let offer = BackEdgeOffer::new(4, 6, 5);
        let [point, centroid] =
            [1, 2].map(|seed| Vec::from_iter(trellis_golden::floats(seed).take(9)));
        let mut code = Vec::new();
        crate::codes::encode(&point, &centroid, &mut code);
        crate::codes::set_block(&mut code, 7);
        let (code, block) = code.split_at(code.len() - 2);
        let samples = [entry.as_bytes(), offer.as_bytes(), code, block].map(<[u8]>::to_vec);
        trellis_golden::pin(
            "import-records",
            ["directory", "edge", "code", "block"].into_iter().zip(samples),
        );
    }
}
