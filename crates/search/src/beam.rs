//! The beam: the best vertices that a walk has scored, in order.
//!
//! The first `width` of them are expanded. The beam keeps more than that in order, because the
//! stopping rule looks further down. All other scored vertices wait in an unsorted pool, so that
//! the beam can widen at any time. Tombstones are expanded too but take up none of the width, so
//! deletes cannot crowd live vertices out of a search.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;

use crate::effort::MAX_BEAM;
use crate::local_graph::WalkVertex;

/// The most vertices in the pool, which then takes a megabyte.
const MAX_POOL: usize = 1 << 17;

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub score: f32,
    pub origin: Origin,
    pub expanded: bool,
}

impl Candidate {
    /// The vertex, unless an earlier holder found it.
    #[inline]
    pub fn here(&self) -> Option<WalkVertex> {
        let Origin::Here(vertex) = self.origin else { return None };
        Some(vertex)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Origin {
    Here(WalkVertex),
    /// From an earlier holder, at this position in the baton's beam.
    Carried(u32),
}

/// How the beam should treat a vertex that scores well enough to enter it.
pub(crate) enum Entrant {
    Live,
    Tombstone,
    Ignored,
}

/// When and how a walk found a vertex.
#[derive(Clone, Copy, Default)]
pub(crate) struct Discovery {
    /// The work that the walk had done by then, in steps.
    pub work: f32,
    /// Whether a scan found the vertex after the walk had begun to follow edges, which had missed
    /// it.
    pub is_late_scan: bool,
}

/// What the stopping rule needs to know about a vertex that has been in the beam.
#[derive(Clone, Copy, Default)]
pub(crate) struct VertexHistory {
    pub discovery: Discovery,
    /// How many more edges have led to the vertex since it was found.
    pub sightings: u8,
}

pub(crate) struct Beam {
    width: usize,
    /// How many live vertices are kept in order. It is never less than the width.
    depth: usize,
    live: Vec<Candidate>,
    /// Live vertices that have yet to be merged into `live`, as [`sort_key`] packs them.
    arrivals: Vec<u64>,
    /// Every live vertex before this position has been expanded.
    cursor: usize,
    /// The tombstones that have yet to be expanded, as [`sort_key`] packs them. Their number is not
    /// limited.
    tombstones: BinaryHeap<Reverse<u64>>,
    /// The pool: the score of each vertex in `pool_vertices`. A vertex that has moved into the beam
    /// keeps its entry, with an infinite score.
    pool_scores: Vec<f32>,
    pool_vertices: Vec<WalkVertex>,
    /// How much of the pool [`Self::admit`] has looked through.
    considered: usize,
    histories: FxHashMap<WalkVertex, VertexHistory>,
    /// How the vertices that are now being admitted were found.
    discovery: Discovery,
}

impl Beam {
    /// `carried` holds the scores of the vertices that earlier holders found, in order.
    pub fn new(width: usize, depth: usize, carried: impl Iterator<Item = f32>) -> Self {
        assert!(width >= 1);
        let depth = depth.max(width);
        let candidate = |(position, score)| Candidate {
            score,
            origin: Origin::Carried(position),
            expanded: true,
        };
        let mut live = Vec::with_capacity(4 * depth);
        live.extend((0..).zip(carried).map(candidate).take(depth));
        Self {
            width,
            depth,
            live,
            arrivals: Vec::with_capacity(256),
            cursor: 0,
            tombstones: BinaryHeap::new(),
            pool_scores: Vec::with_capacity(8192),
            pool_vertices: Vec::with_capacity(8192),
            considered: 0,
            histories: FxHashMap::with_capacity_and_hasher(400, Default::default()),
            discovery: Discovery::default(),
        }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn depth(&self) -> usize {
        self.depth
    }

    pub fn live(&self) -> &[Candidate] {
        &self.live
    }

    /// The score at a rank that counts from 1, or infinity if there are fewer vertices.
    #[inline]
    pub fn score_at(&self, rank: usize) -> f32 {
        self.live.get(rank - 1).map_or(f32::INFINITY, |candidate| candidate.score)
    }

    /// The score that a vertex must beat to get in.
    #[inline]
    pub fn bound(&self) -> f32 {
        self.score_at(self.depth)
    }

    /// The vertices that have been scored and are not in the beam, in no order.
    pub fn pool(&self) -> impl Iterator<Item = (WalkVertex, f32)> {
        let all = self.pool_vertices.iter().copied().zip(self.pool_scores.iter().copied());
        all.filter(|(_, score)| score.is_finite())
    }

    /// Adds newly scored vertices to the pool. Call [`Self::admit`] next.
    #[inline]
    pub fn offer(&mut self, vertices: impl Iterator<Item = WalkVertex>, scores: &[f32]) {
        self.pool_vertices.extend(vertices);
        self.pool_scores.extend_from_slice(scores);
        debug_assert_eq!(self.pool_vertices.len(), self.pool_scores.len());
    }

    /// Lets more vertices be expanded. Call [`Self::admit`] next.
    pub fn widen(&mut self, width: usize) {
        self.width = width;
        if width > self.depth {
            self.depth = 2 * width;
            self.considered = 0;
        }
    }

    /// Moves the vertices that are good enough from the pool into the beam.
    pub fn admit(
        &mut self,
        discovery: Discovery,
        mut examine: impl FnMut(WalkVertex, f32) -> Entrant,
    ) {
        self.discovery = discovery;
        let new = self.considered..self.pool_scores.len();
        // If there are very many new vertices, admit the best of them first. Those tighten the
        // bound, so that most of the rest need not be examined.
        if self.bound() == f32::INFINITY || new.len() > 16 * self.depth {
            let cut = likely_cut(&self.pool_scores[new.clone()], self.depth);
            self.admit_below(cut.min(self.bound()), new.clone(), &mut examine);
            if cut < self.bound() {
                self.admit_below(self.bound(), new, &mut examine);
            }
        } else {
            self.admit_below(self.bound(), new, &mut examine);
        }
        if self.pool_scores.len() > MAX_POOL {
            self.thin_pool();
        }
        self.considered = self.pool_scores.len();
    }

    /// Shrinks the pool to its best vertices, keeping as many as the widest beam could need.
    fn thin_pool(&mut self) {
        let cut = likely_cut(&self.pool_scores, 2 * MAX_BEAM);
        (self.pool_vertices, self.pool_scores) =
            self.pool().filter(|&(_, score)| score < cut).unzip();
    }

    fn admit_below(
        &mut self,
        cut: f32,
        positions: std::ops::Range<usize>,
        examine: &mut impl FnMut(WalkVertex, f32) -> Entrant,
    ) {
        let vertices = &self.pool_vertices[positions.clone()];
        for (run, vertices) in self.pool_scores[positions].chunks_mut(32).zip(vertices.chunks(32)) {
            let mut below = 0u32;
            for (at, &score) in run.iter().enumerate() {
                below |= u32::from(score < cut) << at;
            }
            while below != 0 {
                let at = below.trailing_zeros() as usize;
                below &= below - 1;
                let (vertex, score) =
                    (vertices[at], std::mem::replace(&mut run[at], f32::INFINITY));
                match examine(vertex, score) {
                    Entrant::Live => self.arrivals.push(sort_key(vertex, score)),
                    Entrant::Tombstone => self.tombstones.push(Reverse(sort_key(vertex, score))),
                    Entrant::Ignored => {}
                }
            }
        }
        self.merge_arrivals();
    }

    /// Merges `arrivals` into `live`, and returns the overflow to the pool. One merge of many
    /// vertices costs far less than inserting each in turn.
    fn merge_arrivals(&mut self) {
        self.arrivals.sort_unstable();
        let arrival = |key| {
            let (vertex, score) = from_sort_key(key);
            Candidate { score, origin: Origin::Here(vertex), expanded: false }
        };
        // Merge in place from the back, where the free space is.
        let mut older = self.live.len();
        self.live.resize(older + self.arrivals.len(), arrival(0));
        let live = &mut self.live[..];
        for (ahead, &key) in self.arrivals.iter().enumerate().rev() {
            let arrival = arrival(key);
            while older > 0 && live[older - 1].score > arrival.score {
                older -= 1;
                live[older + ahead + 1] = live[older];
            }
            live[older + ahead] = arrival;
            if older + ahead < self.depth {
                let history = VertexHistory { discovery: self.discovery, sightings: 0 };
                self.histories.insert(from_sort_key(key).0, history);
            }
        }
        self.arrivals.clear();
        self.cursor = self.cursor.min(older);

        for candidate in self.live.drain(self.depth.min(self.live.len())..) {
            if let Some(vertex) = candidate.here().filter(|_| !candidate.expanded) {
                self.pool_vertices.push(vertex);
                self.pool_scores.push(candidate.score);
            }
        }
    }

    /// Counts an edge that led to a vertex which had been scored already.
    #[inline]
    pub fn count_sighting(&mut self, vertex: WalkVertex) {
        if let Some(VertexHistory { sightings, .. }) = self.histories.get_mut(&vertex) {
            *sightings = sightings.saturating_add(1);
        }
    }

    pub fn history(&self, vertex: WalkVertex) -> VertexHistory {
        self.histories.get(&vertex).copied().unwrap_or_default()
    }

    /// Takes the best vertex within the width that has yet to be expanded, with its score.
    pub fn take_next(&mut self) -> Option<(WalkVertex, f32)> {
        while self.live.get(self.cursor).is_some_and(|candidate| candidate.expanded) {
            self.cursor += 1;
        }
        let to_beat = self.score_at(self.width.min(self.cursor + 1));
        if self.tombstones.peek().is_some_and(|best| from_sort_key(best.0).1 < to_beat) {
            return self.tombstones.pop().map(|best| from_sort_key(best.0));
        }
        let next = self.live.get_mut(self.cursor).filter(|_| self.cursor < self.width)?;
        next.expanded = true;
        Some((next.here()?, next.score))
    }
}

/// A score that at least `count` of `scores` are below, ties apart, and not many more.
///
/// The scores are split into `2 * count` groups, and the selection runs on only the lowest of each.
fn likely_cut(scores: &[f32], count: usize) -> f32 {
    let Some((first, rest)) = scores.split_at_checked(2 * count) else { return f32::INFINITY };
    let mut lowest = first.to_vec();
    for run in rest.chunks(lowest.len()) {
        for (lowest, &score) in lowest.iter_mut().zip(run) {
            *lowest = if score < *lowest { score } else { *lowest };
        }
    }
    *lowest.select_nth_unstable_by(count, f32::total_cmp).1
}

/// Packs a score and a vertex into an integer that sorts as the score does. Integers sort several
/// times as fast as floats.
#[inline]
fn sort_key(vertex: WalkVertex, score: f32) -> u64 {
    let bits = score.to_bits();
    let ordered = if score.is_sign_negative() { !bits } else { bits | SIGN };
    u64::from(ordered) << 32 | u64::from(vertex.0)
}

#[inline]
fn from_sort_key(key: u64) -> (WalkVertex, f32) {
    let ordered = (key >> 32) as u32;
    let bits = if ordered & SIGN == 0 { !ordered } else { ordered ^ SIGN };
    (WalkVertex(key as u32), f32::from_bits(bits))
}

const SIGN: u32 = 1 << 31;

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(beam: &mut Beam, scores: &[f32]) {
        beam.offer(scores.iter().map(|_| WalkVertex(0)), scores);
        beam.admit(Discovery::default(), |_, _| Entrant::Live);
    }

    fn expand_all(beam: &mut Beam) -> Vec<f32> {
        std::iter::from_fn(|| Some(beam.take_next()?.1)).collect()
    }

    #[test]
    fn batches_are_merged_in_order_of_score_whatever_its_sign() {
        let mut beam = Beam::new(6, 6, [-1.0, 4.0].into_iter());
        offer(&mut beam, &[3.0, -2.5, 9.0]);
        offer(&mut beam, &[0.0, 7.0, -0.5, 8.0]);
        let scores: Vec<f32> = beam.live().iter().map(|candidate| candidate.score).collect();
        assert_eq!((&scores[..], beam.bound()), (&[-2.5, -1.0, -0.5, 0.0, 3.0, 4.0][..], 4.0));
        assert_eq!(expand_all(&mut beam), [-2.5, -0.5, 0.0, 3.0]);
    }

    #[test]
    fn a_beam_that_widens_gets_back_what_it_had_no_room_for() {
        let mut beam = Beam::new(1, 2, std::iter::empty());
        offer(&mut beam, &[4.0, 6.0, 3.0]);
        offer(&mut beam, &[1.0, 5.0, 2.0]);
        assert_eq!(expand_all(&mut beam), [1.0]);
        beam.widen(5);
        beam.admit(Discovery::default(), |_, _| Entrant::Live);
        assert_eq!(expand_all(&mut beam), [2.0, 3.0, 4.0, 5.0]);
    }
}
