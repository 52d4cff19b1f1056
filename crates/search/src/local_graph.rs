//! The part of the graph that a walk can see from one server: the slabs of every replica that holds
//! a lease. A replica is locked, and a slab gets its scorer, only when the walk first reaches it.
//!
//! The walk gives a *slab number* to every slab that it meets, on this server or another, and keeps
//! its state in arrays by that number. The state includes the visited set, as one bit for each
//! slot.

use std::cell::OnceCell;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use rustc_hash::FxHashMap;
use trellis_graph::{SLAB_SLOTS, Slab, SlabId, SlotState};
use trellis_routing::RoutingLayout;
use trellis_store::{Located, SharedIndex, VectorIndex};
use trellis_types::{Address, CellId, Moment, PartitionId};
use trellis_vector::{Scorer, Scoring, dot, prefetch};

use crate::numbering::SlabNumbering;
use crate::read_positions::ReplicaRead;
use crate::view::CollectionView;

/// The replicas that may be searched, each locked from its first use until this is dropped.
pub(crate) struct LockedReplicas<'a>(Vec<LockedReplica<'a>>);

struct LockedReplica<'a> {
    partition: PartitionId,
    shared: &'a SharedIndex,
    guard: OnceCell<(ReplicaRead, RwLockReadGuard<'a, VectorIndex>)>,
}

impl<'a> LockedReplicas<'a> {
    /// The replicas whose leases hold at `now`, which must have been read after the search reached
    /// this server. Such a replica has applied every write that was acknowledged before the search
    /// began.
    pub fn leased(collection: &'a CollectionView, now: Moment) -> Self {
        let leased = collection.local.iter().filter(|(_, shared)| shared.is_searchable(now));
        let replica = |(&partition, shared): (_, &'a Arc<SharedIndex>)| LockedReplica {
            partition,
            shared,
            guard: OnceCell::new(),
        };
        Self(leased.map(replica).collect())
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.0.iter().map(|replica| replica.partition)
    }

    pub fn get(&self, partition: PartitionId) -> Option<&VectorIndex> {
        let replica = self.0.iter().find(|replica| replica.partition == partition)?;
        let lock = || (ReplicaRead::begin(partition, replica.shared), replica.shared.read());
        Some(&replica.guard.get_or_init(lock).1)
    }

    /// Unlocks the replicas, and returns those that were read.
    pub fn into_reads(self) -> impl Iterator<Item = ReplicaRead> {
        self.0.into_iter().filter_map(|replica| Some(replica.guard.into_inner()?.0))
    }
}

/// A vertex as one walk refers to it: a slab number and an index on that slab, packed together. The
/// slab may be on this server or on another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct WalkVertex(pub u32);

impl WalkVertex {
    #[inline]
    pub fn new(slab_number: usize, index: usize) -> Self {
        Self((slab_number * SLAB_SLOTS + index) as u32)
    }

    #[inline]
    pub fn slab_number(self) -> usize {
        self.0 as usize / SLAB_SLOTS
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize % SLAB_SLOTS
    }
}

/// A slab that is on this server.
#[derive(Clone, Copy)]
pub(crate) struct LocalSlab<'a> {
    pub slab: &'a Slab,
    pub index: &'a VectorIndex,
    pub partition: PartitionId,
}

/// Where a slab's bits lie in the visited set, `Scratch::seen`.
#[derive(Clone, Copy)]
struct SeenBits {
    first: u32,
    slots: u32,
}

/// The span of every slab that is not on this server. Its vertices all map to bit 0, which is
/// always set, so that they count as seen and none is scored.
const ELSEWHERE: SeenBits = SeenBits { first: 0, slots: 0 };

impl SeenBits {
    #[inline]
    fn is_here(self) -> bool {
        self.first != ELSEWHERE.first
    }

    /// Copies the bits to the end of `seen`, with room for `slots`.
    fn grow(self, slots: usize, seen: &mut Vec<u64>) -> Self {
        let (old, new) = (self.first as usize / 64, seen.len());
        seen.extend_from_within(old..old + self.slots.div_ceil(64) as usize);
        seen.resize(new + slots.div_ceil(64), 0);
        Self { first: 64 * new as u32, slots: slots as u32 }
    }

    /// Marks a slot as seen, and returns whether it was unseen. A slot beyond the span counts as
    /// seen: a replica that lags may not yet have the slot to which another replica's newest edge
    /// leads.
    #[inline]
    fn see(self, index: usize, seen: &mut [u64]) -> bool {
        let index = index as u32;
        let at = select_unpredictable(index < self.slots, self.first + index, ELSEWHERE.first);
        let (word, bit) = (&mut seen[at as usize / 64], 1 << (at % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }
}

/// Buffers that a thread reuses from one walk to the next. The vectors other than `seen` are
/// indexed by slab number.
#[derive(Default)]
pub(crate) struct Scratch {
    numbering: SlabNumbering,
    /// The scorer for each slab's main anchor.
    scorers: Vec<Scorer>,
    is_scanned: Vec<bool>,
    spans: Vec<SeenBits>,
    seen: Vec<u64>,
}

impl Scratch {
    /// Forgets the last walk.
    pub fn clear(&mut self) {
        self.numbering.clear();
        self.spans.clear();
        self.is_scanned.clear();
        self.seen.clear();
        self.seen.push(1);
    }
}

/// [`LockedReplicas::get`] as a closure, which hides the lifetime of the locks.
type IndexOf<'a> = &'a dyn Fn(PartitionId) -> Option<&'a VectorIndex>;

pub(crate) struct LocalGraph<'a> {
    layout: &'a RoutingLayout,
    index_of: IndexOf<'a>,
    scoring: Scoring,
    point: &'a [f32],
    blur: f64,
    /// By slab number, each slab that has been looked up, or `None` if it is not on this server.
    local_slabs: Vec<Option<LocalSlab<'a>>>,
    /// The local slabs that have no scorer yet, with their numbers.
    unprepared: Vec<(usize, &'a Slab)>,
    /// Whether any local slab has clumps, and the scorers for the clumps that the walk has reached.
    has_clumps: bool,
    clump_scorers: FxHashMap<(usize, u8), Scorer>,
    /// A scratch buffer for [`Self::score_each`].
    codes: Vec<(usize, &'a [u8])>,
    /// A scratch buffer for [`Self::find_slabs`].
    unfound: Vec<(usize, PartitionId, &'a VectorIndex)>,
    /// A cache of `index_of`, by the partition's position in the layout.
    indexes: Vec<Option<Option<&'a VectorIndex>>>,
    /// The partitions of which any of `indexes` has revoked edges.
    revoked_sources: Vec<PartitionId>,
    scratch: &'a mut Scratch,
}

impl<'a> LocalGraph<'a> {
    /// Looks up again the slabs that the walk's earlier slices, if it had any, have left in
    /// `scratch`. Returns `None` if one of them has gone or shrunk, since the walk may still refer
    /// to its vertices.
    pub fn new(
        layout: &'a RoutingLayout,
        index_of: IndexOf<'a>,
        scoring: Scoring,
        point: &'a [f32],
        scratch: &'a mut Scratch,
    ) -> Option<Self> {
        let mut local_graph = Self {
            layout,
            index_of,
            scoring,
            point,
            blur: layout.space.blur(point),
            local_slabs: Vec::with_capacity(512),
            unprepared: Vec::with_capacity(64),
            has_clumps: false,
            clump_scorers: FxHashMap::default(),
            codes: Vec::with_capacity(512),
            unfound: Vec::with_capacity(40),
            indexes: vec![None; layout.partitions.len()],
            revoked_sources: Vec::new(),
            scratch,
        };
        local_graph.find_slabs(0..local_graph.scratch.spans.len());
        let Scratch { spans, seen, .. } = &mut *local_graph.scratch;
        for (number, (span, local_slab)) in
            spans.iter_mut().zip(&local_graph.local_slabs).enumerate()
        {
            let Some(LocalSlab { slab, .. }) = *local_slab else {
                if span.is_here() {
                    return None;
                }
                continue;
            };
            local_graph.has_clumps |= slab.has_clumps();
            let new_slots = slab.slots().checked_sub(span.slots as usize)?;
            if !span.is_here() {
                local_graph.unprepared.push((number, slab));
            }
            if !span.is_here() || new_slots > 0 {
                *span = span.grow(slab.slots(), seen);
            }
        }
        Some(local_graph)
    }

    /// The partition of a cell, if it is here.
    pub fn partition_here(&self, cell: CellId) -> Option<PartitionId> {
        self.layout.partition_of(cell).filter(|&partition| (self.index_of)(partition).is_some())
    }

    /// The generation that a cell's partition has reached, if it is here.
    pub fn generation_of(&self, cell: CellId) -> Option<u32> {
        Some((self.index_of)(self.layout.partition_of(cell)?)?.generation)
    }

    /// The slabs of a cell, or none if the cell is not on this server.
    pub fn slabs(&self, cell: CellId) -> &'a [Arc<Slab>] {
        let index = self.layout.partition_of(cell).and_then(|partition| (self.index_of)(partition));
        index.map_or(&[], |index| index.graph.slabs(cell))
    }

    /// Turns an address into a [`WalkVertex`], and numbers its slab if that is new. The vertex
    /// cannot be used until the next [`Self::look_up`].
    #[inline]
    pub fn mention(&mut self, address: Address) -> WalkVertex {
        let (id, index) = SlabId::of(address);
        WalkVertex::new(self.scratch.numbering.number(id), index)
    }

    /// Calls [`Self::mention`] on the far end of each of a vertex's edges, and adds the result to
    /// `edges` with `score`.
    #[inline]
    pub fn mention_neighbours(
        &mut self,
        vertex: WalkVertex,
        score: f32,
        edges: &mut Vec<(WalkVertex, f32)>,
    ) {
        let slab = self.local_slab(vertex).slab;
        let (own, known) = (slab.edges(vertex.index()), edges.len());
        edges.resize(known + own.len(), (vertex, score));
        let (numbering, dictionary) = (&mut self.scratch.numbering, slab.dictionary());
        for (edge, (target, _)) in own.iter().zip(&mut edges[known..]) {
            *target = WalkVertex::new(numbering.number(dictionary[edge.entry()]), edge.index());
        }
    }

    /// Looks up all slabs that have been numbered since the last call. Each lookup is a chain of
    /// cache misses, and in a loop that does nothing else the chains overlap.
    pub fn look_up(&mut self) {
        let first = self.local_slabs.len();
        self.find_slabs(first..self.scratch.numbering.slabs().len());
        let Scratch { spans, seen, .. } = &mut *self.scratch;
        let mut words = seen.len();
        for (number, local_slab) in self.local_slabs.iter().enumerate().skip(first) {
            spans.push(local_slab.map_or(ELSEWHERE, |LocalSlab { slab, .. }| {
                prefetch(slab.main_anchor());
                self.has_clumps |= slab.has_clumps();
                self.unprepared.push((number, slab));
                let first = 64 * words as u32;
                words += slab.slots().div_ceil(64);
                SeenBits { first, slots: slab.slots() as u32 }
            }));
        }
        seen.resize(words, 0);
        self.scratch.is_scanned.resize(self.local_slabs.len(), false);
    }

    /// Extends `local_slabs` by the slabs with these numbers. Whether a slab is on this server is
    /// too random for the branch predictor, so that is decided in a pass of its own. The cache
    /// misses of the second pass then overlap.
    fn find_slabs(&mut self, numbers: Range<usize>) {
        self.local_slabs.resize(numbers.end, None);
        let ids = &self.scratch.numbering.slabs()[numbers.clone()];
        for (number, id) in numbers.zip(ids) {
            let Some(&position) = self.layout.cells.get(id.cell.0 as usize) else { continue };
            let Some(partition) = self.layout.partitions.get(position as usize) else { continue };
            let look_up = || {
                let index = (self.index_of)(partition.id)?;
                self.revoked_sources.extend(index.revoked.sources());
                Some(index)
            };
            if let Some(index) = *self.indexes[position as usize].get_or_insert_with(look_up) {
                self.unfound.push((number, partition.id, index));
            }
        }
        for (number, partition, index) in self.unfound.drain(..) {
            let slab = index.graph.slab(self.scratch.numbering.slabs()[number]);
            slab.inspect(|slab| slab.prefetch_header());
            self.local_slabs[number] = slab.map(|slab| LocalSlab { slab, index, partition });
        }
    }

    /// Whether a replica that has been looked up has revoked any of a partition's edges.
    #[inline]
    pub fn has_revoked(&self, from: PartitionId) -> bool {
        self.revoked_sources.contains(&from)
    }

    /// Whether a partition's edges to a vertex, which must have been looked up, are revoked. For a
    /// vertex on another server, only a holder there can tell.
    pub fn is_revoked(&self, from: PartitionId, to: WalkVertex) -> bool {
        let local_slab = self.local_slabs[to.slab_number()];
        local_slab.is_some_and(|local| local.index.revoked.contains(from, self.address(to)))
    }

    /// Whether a vertex's slab is on this server. The slot need not exist.
    #[inline]
    pub fn is_here(&self, vertex: WalkVertex) -> bool {
        self.scratch.spans[vertex.slab_number()].is_here()
    }

    /// Numbers and looks up a single address. Returns its vertex if its slab is on this server.
    pub fn find(&mut self, address: Address) -> Option<WalkVertex> {
        let vertex = self.mention(address);
        self.look_up();
        self.is_here(vertex).then_some(vertex)
    }

    /// Gives a scorer to each local slab that has none yet.
    pub fn prepare(&mut self) {
        let scorers = &mut self.scratch.scorers;
        scorers.resize_with(scorers.len().max(self.local_slabs.len()), Scorer::default);
        for (number, slab) in self.unprepared.drain(..) {
            scorers[number].prepare(self.scoring, self.point, slab.main_anchor());
        }
    }

    /// The number of a slab that is known to be on this server.
    pub fn number_of(&mut self, slab: &Slab) -> usize {
        self.find(slab.id().address(0)).expect("the slab is here").slab_number()
    }

    #[inline]
    pub fn local_slab(&self, vertex: WalkVertex) -> LocalSlab<'a> {
        self.local_slabs[vertex.slab_number()].expect("the vertex is here")
    }

    pub fn layout(&self) -> &'a RoutingLayout {
        self.layout
    }

    pub fn point(&self) -> &'a [f32] {
        self.point
    }

    /// About how far rounding has moved the query's point.
    pub fn blur(&self) -> f64 {
        self.blur
    }

    /// The longest anchor of any slab that the walk has met, with that slab.
    pub fn longest_anchor(&self) -> Option<(&'a Slab, &'a [f32])> {
        let slabs = self.local_slabs.iter().flatten().map(|local| local.slab);
        let anchors =
            slabs.flat_map(|slab| slab.anchors().map(move |at| (dot(at, at), (slab, at))));
        anchors.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, longest)| longest)
    }

    pub fn scoring(&self) -> Scoring {
        self.scoring
    }

    /// How many slabs the walk has looked up, on this server or on others.
    pub fn slab_count(&self) -> usize {
        self.local_slabs.len()
    }

    pub fn slots(&self, slab_number: usize) -> usize {
        self.scratch.spans[slab_number].slots as usize
    }

    #[inline]
    pub fn is_scanned(&self, slab_number: usize) -> bool {
        self.scratch.is_scanned[slab_number]
    }

    /// The number of a slab that the walk has looked up.
    pub fn number_if_met(&self, id: SlabId) -> Option<usize> {
        self.scratch.numbering.get(id).filter(|&number| number < self.local_slabs.len())
    }

    /// Whether the walk has scored a vertex.
    pub fn has_seen(&self, address: Address) -> bool {
        let (id, index) = SlabId::of(address);
        self.number_if_met(id).map(|number| self.scratch.spans[number]).is_some_and(|span| {
            let at = span.first as usize + index;
            index < span.slots as usize && self.scratch.seen[at / 64] >> (at % 64) & 1 == 1
        })
    }

    pub fn address(&self, vertex: WalkVertex) -> Address {
        self.scratch.numbering.slabs()[vertex.slab_number()].address(vertex.index())
    }

    #[inline]
    pub fn state(&self, vertex: WalkVertex) -> SlotState {
        self.local_slab(vertex).slab.state(vertex.index())
    }

    /// The partition and the record of a live vertex.
    pub fn record(&self, vertex: WalkVertex) -> (PartitionId, Located<'a>) {
        let LocalSlab { slab, index, partition } = self.local_slab(vertex);
        // A tombstone's place may by now be that of any other record, even a deleted one.
        assert!(self.state(vertex).is_live(), "only a live vertex may be a result");
        let record = index.records.locate(slab.place(vertex.index()));
        (partition, record.expect("a live vertex has a record"))
    }

    /// The scorer for a vertex's code.
    #[inline]
    pub fn scorer(&mut self, vertex: WalkVertex) -> &Scorer {
        if !self.unprepared.is_empty() {
            self.prepare();
        }
        let slab = self.local_slab(vertex).slab;
        match slab.anchor_number(vertex.index()) {
            0 => &self.scratch.scorers[vertex.slab_number()],
            clump => (self.clump_scorers.entry((vertex.slab_number(), clump)))
                .or_insert_with(|| Scorer::new(self.scoring, self.point, slab.anchor(clump))),
        }
    }

    /// One standard deviation of the error in a vertex's score.
    pub fn sigma(&mut self, vertex: WalkVertex, score: f32) -> f32 {
        let code = self.local_slab(vertex).slab.code(vertex.index());
        let blur = self.blur;
        self.scorer(vertex).blurred_sigma(code, score, blur)
    }

    /// Sets `scores` to the estimates for the far ends of `edges`, which must be on this server.
    /// All of their codes are prefetched before the first is scored.
    pub fn score_each(&mut self, edges: &[(WalkVertex, f32)], scores: &mut Vec<f32>) {
        let mut codes = std::mem::take(&mut self.codes);
        codes.clear();
        codes.extend(edges.iter().map(|&(vertex, _)| {
            let code = self.local_slab(vertex).slab.code(vertex.index());
            prefetch(code);
            (vertex.slab_number(), code)
        }));
        self.prepare();
        Scorer::score_each(&self.scratch.scorers, &codes, scores);
        if self.has_clumps {
            for ((&(vertex, _), &(_, code)), score) in edges.iter().zip(&codes).zip(scores) {
                if self.local_slab(vertex).slab.anchor_number(vertex.index()) != 0 {
                    *score = self.scorer(vertex).score(code);
                }
            }
        }
        self.codes = codes;
    }

    /// Scores all slots of a local slab, and marks them as seen. Slots that had been seen before
    /// get an infinite score, once `inspect` has had their real ones.
    pub fn scan(&mut self, slab_number: usize, inspect: impl FnOnce(&[f32])) -> Vec<f32> {
        let SeenBits { first, slots } = self.scratch.spans[slab_number];
        let slab = self.local_slab(WalkVertex::new(slab_number, 0)).slab;
        let mut scores = slab.scan(self.scoring, self.point, 0..slots as usize);
        inspect(&scores);
        let words = &mut self.scratch.seen[first as usize / 64..];
        for (word, scores) in words.iter_mut().zip(scores.chunks_mut(64)) {
            let mut seen = std::mem::replace(word, u64::MAX >> (64 - scores.len()));
            while seen != 0 {
                scores[seen.trailing_zeros() as usize] = f32::INFINITY;
                seen &= seen - 1;
            }
        }
        self.scratch.is_scanned[slab_number] = true;
        scores
    }

    /// Splits `edges` three ways. Those whose far ends are on this server and unseen stay, and are
    /// marked as seen. Those that end on other servers are added to `remote_candidates`. The far
    /// ends that had been seen before replace `repeats`. The loop is branchless, because the
    /// outcomes are too random for the branch predictor.
    pub fn classify_edges(
        &mut self,
        edges: &mut Vec<(WalkVertex, f32)>,
        remote_candidates: &mut Vec<(WalkVertex, f32)>,
        repeats: &mut Vec<WalkVertex>,
    ) {
        let (spans, seen) = (&self.scratch.spans[..], &mut self.scratch.seen[..]);
        let known = remote_candidates.len();
        remote_candidates.extend(&*edges);
        repeats.resize(edges.len(), WalkVertex(0));
        let (all, elsewhere, again) =
            (&mut edges[..], &mut remote_candidates[known..], &mut repeats[..]);
        let (mut kept, mut remote) = (0, 0);
        for position in 0..all.len() {
            let edge @ (vertex, _) = all[position];
            let span = spans[vertex.slab_number()];
            (all[kept], elsewhere[remote], again[position - kept - remote]) = (edge, edge, vertex);
            kept += usize::from(span.see(vertex.index(), seen));
            remote += usize::from(!span.is_here());
        }
        repeats.truncate(edges.len() - kept - remote);
        edges.truncate(kept);
        remote_candidates.truncate(known + remote);
    }
}
