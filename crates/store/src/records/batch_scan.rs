//! Exact search for a batch of queries, in one pass over a replica's codes.
//!
//! Each query comes with a distance that its results are known to be within, so few codes pass. Each
//! of those is decided by its record. The replica is locked only to look slabs and records up, so
//! writes go on meanwhile, and the scan may or may not see them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_filter::Filter;
use trellis_graph::{SLAB_SLOTS, Slab, SlabId};
use trellis_types::PointKey;
use trellis_vector::{BatchQuery, BatchScorer, Space};

use super::{Located, PayloadWish, Record};
use crate::{BlockCache, Result, SharedIndex, SlotMask, Verdict};

/// A query is given up once its codes have left so many records in doubt. A read from disk counts as
/// [`READ_COST`] of them.
const MOST_RECORDS: usize = 1 << 17;
const READ_COST: usize = 16;
/// How many rows ahead a scan prefetches.
const AHEAD: usize = 32;

/// A code's least score, the query for which it has passed, and its slot.
type Passed = (f32, u16, u16);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanQuery {
    /// As a client gives it.
    pub vector: Vec<f32>,
    pub k: usize,
    /// No vector that is farther than this is wanted. It may be infinite.
    pub within: f32,
    pub filter: Option<Arc<Filter>>,
    /// A point to leave out.
    pub except: Option<PointKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    pub id: PointKey,
    pub distance: f32,
    /// Whether it was written after its replica's last checkpoint.
    pub is_recent: bool,
}

/// Puts a neighbour among the `k` nearest, which are in order and have distinct ids.
pub fn keep_nearest(nearest: &mut Vec<Neighbour>, k: usize, new: Neighbour) {
    if nearest.iter().all(|known| known.id != new.id) {
        nearest.insert(nearest.partition_point(|known| known.distance <= new.distance), new);
        nearest.truncate(k);
    }
}

pub struct BatchScan<'a> {
    space: &'a Space,
    cache: &'a BlockCache,
    queries: &'a [ScanQuery],
    lanes: Vec<BatchQuery>,
    scorer: BatchScorer,
    buffer: Vec<u8>,
    costs: Vec<usize>,
    /// Each query's nearest so far, or `None` if it has been given up.
    pub nearest: Vec<Option<Vec<Neighbour>>>,
    /// How many live vectors have been scanned, and how many records have been read from disk.
    pub rows: u64,
    pub reads: u32,
}

impl<'a> BatchScan<'a> {
    /// The queries must have been [checked](Space::check_query), and each must want a result.
    pub fn new(space: &'a Space, cache: &'a BlockCache, queries: &'a [ScanQuery]) -> Self {
        let lane = |query: &ScanQuery| {
            let point = space.query_point(&query.vector);
            BatchQuery { blur: space.blur(&point), point, bound: space.to_score(query.within) }
        };
        Self {
            lanes: queries.iter().map(lane).collect(),
            scorer: BatchScorer::default(),
            buffer: Vec::new(),
            costs: vec![0; queries.len()],
            nearest: vec![Some(Vec::new()); queries.len()],
            rows: 0,
            reads: 0,
            space,
            cache,
            queries,
        }
    }

    /// About the most memory that a scan takes, which it does where a slab's codes all tie.
    pub fn most_bytes(queries: usize) -> usize {
        2 * queries * SLAB_SLOTS * size_of::<Passed>()
    }

    /// Scans one slab of a replica. It blocks on the disk.
    pub fn scan(&mut self, replica: &SharedIndex, id: SlabId) -> Result<()> {
        let is_it = |slab: &&Arc<Slab>| slab.id() == id;
        let index = replica.read();
        let Some(slab) = index.graph.slabs(id.cell).iter().find(is_it).cloned() else {
            return Ok(());
        };
        let select = |filter: &Arc<Filter>| index.columns.matcher(filter).select(id, slab.slots());
        let matches = Vec::from_iter(self.queries.iter().map(|it| it.filter.as_ref().map(select)));
        drop(index);
        let passed = self.sieve(&slab, &matches);
        // A writer copies a slab that is still shared.
        drop(slab);
        for (least, query, slot) in passed {
            let (query, slot) = (usize::from(query), usize::from(slot));
            if least <= self.lanes[query].bound && self.nearest[query].is_some() {
                self.measure(replica, (id, slot), query)?;
            }
        }
        Ok(())
    }

    /// The codes that pass, best first.
    fn sieve(&mut self, slab: &Slab, matches: &[Option<SlotMask>]) -> Vec<Passed> {
        let mut slots = vec![Vec::new(); slab.anchors().len()];
        for slot in (0..slab.slots()).filter(|&slot| slab.state(slot).is_live()) {
            slab.prefetch_row((slot + AHEAD).min(slab.slots() - 1));
            slots[usize::from(slab.anchor_number(slot))].push(slot);
        }
        let (batch, mut passed) = ((self.space.scoring(), &self.lanes[..]), Vec::new());
        for (anchor, slots) in slab.anchors().zip(slots) {
            let codes = Vec::from_iter(slots.iter().map(|&slot| slab.code(slot)));
            let pass =
                |query, at: usize, least| passed.push((least, query as u16, slots[at] as u16));
            let is_wanted = |query: usize, at: usize| {
                self.nearest[query].is_some()
                    && matches[query].as_ref().is_none_or(|mask| mask.contains(slots[at]))
            };
            self.scorer.sieve(batch, (anchor, &codes), is_wanted, pass);
            self.rows += slots.len() as u64;
        }
        passed.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        passed
    }

    fn measure(
        &mut self,
        replica: &SharedIndex,
        (slab, slot): (SlabId, usize),
        number: usize,
    ) -> Result<()> {
        let (query, vertex, index) = (&self.queries[number], slab.address(slot), replica.read());
        let verdict = query.filter.as_ref().map(|filter| index.columns.verdict(filter, vertex));
        let Some(located) = index.locate(vertex).filter(|_| verdict != Some(Verdict::No)) else {
            return Ok(());
        };
        let in_doubt = query.filter.as_ref().filter(|_| verdict == Some(Verdict::Maybe));
        let judge = |record: Record, is_recent| {
            let (id, distance) = (record.id, self.space.distance(&query.vector, record.vector));
            let is_wanted = distance <= query.within
                && query.except != Some(id)
                && in_doubt.is_none_or(|it| it.matches(id, record.payload().unwrap_or_default()));
            is_wanted.then_some(Neighbour { id, distance, is_recent })
        };
        self.costs[number] += 1;
        let found = match located {
            Located::Memory(record) => judge(record, true),
            Located::Disk(handle) => {
                drop(index);
                let wish = in_doubt.map_or(PayloadWish::None, |_| PayloadWish::ANY_SIZE);
                let handle = handle.with_payload(wish);
                match self.cache.get(&handle, &mut self.buffer) {
                    Some(record) => judge(record, false),
                    None => {
                        self.reads += 1;
                        self.costs[number] += READ_COST;
                        judge(handle.read_into(&mut self.buffer)?, false)
                    }
                }
            }
        };
        if let Some((nearest, found)) = self.nearest[number].as_mut().zip(found) {
            keep_nearest(nearest, query.k, found);
            if let Some(last) = nearest.get(query.k - 1) {
                self.lanes[number].bound = self.space.to_score(last.distance);
            }
        }
        if self.costs[number] > MOST_RECORDS {
            self.nearest[number] = None;
        }
        Ok(())
    }
}
