//! The beam: the best vertices that a walk has scored, in order.
//!
//! The first `width` of them are expanded. The beam keeps more than that in order, because the
//! stopping rule looks further down. All other scored vertices wait in an unsorted pool, so that
//! the beam can widen at any time. Tombstones are expanded too but take up none of the width, so
//! deletes cannot crowd live vertices out of a search.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;
use trellis_graph::SLAB_SLOTS;
use trellis_vector::{Ranked, likely_cut, positions_below};

use crate::effort::MAX_BEAM;
use crate::local_graph::WalkVertex;

/// The pool is thinned when it has more vertices than this. With one more slab it fits a megabyte.
const MAX_POOL: usize = (1 << 17) - 2 * SLAB_SLOTS;
/// About how many of the pool's best vertices are kept when it is full: as many as the widest beam
/// could need.
const KEPT_IN_POOL: usize = 2 * MAX_BEAM;
/// The scores that a large pool keeps are judged from one in this many. It is a prime, since rows
/// may repeat with a period.
const POOL_SAMPLING: usize = 13;
/// The pool starts with room for nearly every search.
const USUAL_POOL: usize = 1 << 14;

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

pub(crate) struct Beam {
    width: usize,
    /// How many live vertices are kept in order. It is never less than the width.
    depth: usize,
    live: Vec<Candidate>,
    /// Live vertices that have yet to be merged into `live`.
    arrivals: Vec<Ranked>,
    /// Every live vertex before this position has been expanded.
    cursor: usize,
    /// The tombstones that have yet to be expanded. Their number is not limited.
    tombstones: BinaryHeap<Reverse<Ranked>>,
    /// The pool: the score of each vertex in `pool_vertices`. A vertex that has moved into the beam
    /// keeps its entry, with an infinite score.
    pool_scores: Vec<f32>,
    /// The vertices that were pushed out of the beam after they had been expanded. The pool lacks them.
    pub spent: Vec<(WalkVertex, f32)>,
    pool_vertices: Vec<WalkVertex>,
    /// The cut at which the pool was last thinned. A scan adds nothing that is worse.
    thinned_at: f32,
    /// How much of the pool [`Self::admit`] has looked through.
    considered: usize,
    /// A scratch buffer for [`Self::admit`].
    positions: Vec<u32>,
    /// For each vertex that has been in the beam, how many edges have led to it since.
    sightings: FxHashMap<WalkVertex, u32>,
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
            pool_scores: Vec::with_capacity(USUAL_POOL),
            spent: Vec::new(),
            pool_vertices: Vec::with_capacity(USUAL_POOL),
            thinned_at: f32::INFINITY,
            considered: 0,
            positions: Vec::with_capacity(256),
            sightings: FxHashMap::with_capacity_and_hasher(400, Default::default()),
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

    /// The score above which the pool would drop its vertices if it were full. It is infinite for a
    /// small pool.
    pub fn pool_cut(&self) -> f32 {
        let sample = Vec::from_iter(self.pool_scores.iter().step_by(POOL_SAMPLING).copied());
        likely_cut(&sample, KEPT_IN_POOL.div_ceil(POOL_SAMPLING)).min(self.thinned_at)
    }

    /// The score from which on the pool has dropped vertices. It is infinite if it has dropped none.
    pub fn thinned_at(&self) -> f32 {
        self.thinned_at
    }

    /// Adds newly scored vertices to the pool. Call [`Self::admit`] next.
    #[inline]
    pub fn offer(&mut self, vertices: impl Iterator<Item = WalkVertex>, scores: &[f32]) {
        self.pool_vertices.extend(vertices);
        self.pool_scores.extend_from_slice(scores);
        debug_assert_eq!(self.pool_vertices.len(), self.pool_scores.len());
    }

    /// As [`Self::offer`], for all slots of a slab. It leaves out those that the pool would drop.
    pub fn offer_slab(&mut self, slab_number: usize, scores: &[f32]) {
        let vertex = |index| WalkVertex::new(slab_number, index);
        if self.thinned_at == f32::INFINITY {
            return self.offer((0..scores.len()).map(vertex), scores);
        }
        positions_below(scores, self.thinned_at.next_up().max(self.bound()), &mut self.positions);
        self.pool_vertices.extend(self.positions.iter().map(|&at| vertex(at as usize)));
        self.pool_scores.extend(self.positions.iter().map(|&at| scores[at as usize]));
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
    pub fn admit(&mut self, mut examine: impl FnMut(WalkVertex, f32) -> Entrant) {
        let new = self.considered..self.pool_scores.len();
        positions_below(&self.pool_scores[new.clone()], self.bound(), &mut self.positions);
        // If very many are good enough, admit the best of them first. Those tighten the bound, so
        // that most of the rest need not be examined.
        if self.positions.len() > 2 * self.depth {
            let cut = likely_cut(&self.pool_scores[new.clone()], self.depth).min(self.bound());
            positions_below(&self.pool_scores[new.clone()], cut, &mut self.positions);
            self.admit_positions(new.start, &mut examine);
            self.positions.clear();
            if cut < self.bound() {
                positions_below(&self.pool_scores[new.clone()], self.bound(), &mut self.positions);
            }
        }
        self.admit_positions(new.start, &mut examine);
        if self.pool_scores.len() > MAX_POOL {
            self.thin_pool();
        }
        self.considered = self.pool_scores.len();
    }

    /// Shrinks the pool to its best vertices.
    fn thin_pool(&mut self) {
        self.thinned_at = self.pool_cut();
        positions_below(&self.pool_scores, self.thinned_at, &mut self.positions);
        for (to, &from) in self.positions.iter().enumerate() {
            self.pool_scores[to] = self.pool_scores[from as usize];
            self.pool_vertices[to] = self.pool_vertices[from as usize];
        }
        self.pool_scores.truncate(self.positions.len());
        self.pool_vertices.truncate(self.positions.len());
    }

    /// Admits the vertices at `self.positions`, which count from `first` in the pool.
    fn admit_positions(
        &mut self,
        first: usize,
        mut examine: impl FnMut(WalkVertex, f32) -> Entrant,
    ) {
        let (scores, vertices) = (&mut self.pool_scores[first..], &self.pool_vertices[first..]);
        for at in self.positions.iter().map(|&at| at as usize) {
            let (vertex, score) = (vertices[at], std::mem::replace(&mut scores[at], f32::INFINITY));
            match examine(vertex, score) {
                Entrant::Live => self.arrivals.push(Ranked::new(score, vertex.0)),
                Entrant::Tombstone => self.tombstones.push(Reverse(Ranked::new(score, vertex.0))),
                Entrant::Ignored => {}
            }
        }
        self.merge_arrivals();
    }

    /// Merges `arrivals` into `live`, and returns the overflow to the pool. One merge of many
    /// vertices costs far less than inserting each in turn.
    fn merge_arrivals(&mut self) {
        self.arrivals.sort_unstable();
        let arrival = |key: Ranked| {
            let origin = Origin::Here(WalkVertex(key.number()));
            Candidate { score: key.score(), origin, expanded: false }
        };
        // Merge in place from the back, where the free space is.
        let mut older = self.live.len();
        self.live.resize(older + self.arrivals.len(), arrival(Ranked::new(0.0, 0)));
        let live = &mut self.live[..];
        for (ahead, &key) in self.arrivals.iter().enumerate().rev() {
            let arrival = arrival(key);
            while older > 0 && live[older - 1].score > arrival.score {
                older -= 1;
                live[older + ahead + 1] = live[older];
            }
            live[older + ahead] = arrival;
            if older + ahead < self.depth {
                self.sightings.insert(WalkVertex(key.number()), 0);
            }
        }
        self.arrivals.clear();
        self.cursor = self.cursor.min(older);

        for candidate in self.live.drain(self.depth.min(self.live.len())..) {
            if let Some(vertex) = candidate.here().filter(|_| !candidate.expanded) {
                self.pool_vertices.push(vertex);
                self.pool_scores.push(candidate.score);
            } else {
                self.spent.extend(candidate.here().map(|vertex| (vertex, candidate.score)));
            }
        }
    }

    /// Counts an edge that led to a vertex which had been scored already.
    #[inline]
    pub fn count_sighting(&mut self, vertex: WalkVertex) {
        if let Some(sightings) = self.sightings.get_mut(&vertex) {
            *sightings += 1;
        }
    }

    pub fn repeated_sightings(&self, vertex: WalkVertex) -> u32 {
        self.sightings.get(&vertex).copied().unwrap_or(0)
    }

    /// Takes the best vertex that has yet to be expanded, with its score, if it is within both the
    /// width and the first `most`.
    pub fn take_next(&mut self, most: usize) -> Option<(WalkVertex, f32)> {
        let width = self.width.min(most);
        while self.live.get(self.cursor).is_some_and(|candidate| candidate.expanded) {
            self.cursor += 1;
        }
        let to_beat = self.score_at(width.min(self.cursor + 1));
        if self.tombstones.peek().is_some_and(|best| best.0.score() < to_beat) {
            return self.tombstones.pop().map(|best| (WalkVertex(best.0.number()), best.0.score()));
        }
        let next = self.live.get_mut(self.cursor).filter(|_| self.cursor < width)?;
        next.expanded = true;
        Some((next.here()?, next.score))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(beam: &mut Beam, scores: &[f32]) {
        beam.offer(scores.iter().map(|_| WalkVertex(0)), scores);
        beam.admit(|_, _| Entrant::Live);
    }

    fn expand_all(beam: &mut Beam) -> Vec<f32> {
        std::iter::from_fn(|| Some(beam.take_next(MAX_BEAM)?.1)).collect()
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
    fn a_long_scan_fills_the_pool_only_once_and_keeps_its_best() {
        let (mut beam, mut thinnings) = (Beam::new(10, 10, std::iter::empty()), 0);
        let score = |at: usize| (at * 387_911 % (1 << 19)) as f32;
        for number in 0..(1 << 19) / SLAB_SLOTS {
            let scores = Vec::from_iter((number * SLAB_SLOTS..).take(SLAB_SLOTS).map(score));
            let before = beam.pool_scores.len();
            beam.offer_slab(number, &scores);
            beam.admit(|_, _| Entrant::Live);
            thinnings += usize::from(beam.pool_scores.len() < before);
        }
        let best = Vec::from_iter(beam.pool().filter(|&(_, score)| score < KEPT_IN_POOL as f32));
        assert!(best.iter().all(|&(vertex, its)| score(vertex.0 as usize) == its));
        assert_eq!((thinnings, best.len(), beam.bound()), (1, KEPT_IN_POOL - 10, 9.0));
    }

    #[test]
    fn a_beam_that_widens_gets_back_what_it_had_no_room_for() {
        let mut beam = Beam::new(1, 2, std::iter::empty());
        offer(&mut beam, &[4.0, 6.0, 3.0]);
        offer(&mut beam, &[1.0, 5.0, 2.0]);
        assert_eq!(expand_all(&mut beam), [1.0]);
        beam.widen(5);
        beam.admit(|_, _| Entrant::Live);
        assert_eq!(expand_all(&mut beam), [2.0, 3.0, 4.0, 5.0]);
    }
}
