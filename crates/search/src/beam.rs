//! The beam: the best vertices that a walk has scored, in order.
//!
//! Tombstones are walked through but take up none of its width, so deletes cannot crowd the living
//! out of a search.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use serde::{Deserialize, Serialize};

use crate::terrain::Vertex;

/// How wide a beam is. Between its limits it keeps what is nearly as good as the `k`-th best, so a
/// query whose neighbours stand out stops early, and one among many near equals looks further.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Width {
    pub least: usize,
    pub most: usize,
    /// The share by which a score may exceed the `k`-th.
    pub slack: f32,
    /// How it widens for a query that calibration says nothing about, unless its width was chosen.
    pub unfamiliar: Option<Unfamiliar>,
}

/// A search is hard if many vertices score nearly as well as the results, or if their codes are too
/// coarse to tell. Both show during the walk, so a beam that holds all of those needs no tuning.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Unfamiliar {
    /// It applies while the tenth best score is above this.
    pub beyond: f32,
    pub most: usize,
    pub slack: f32,
    /// The standard deviation of the best scores, as far as the walk has seen.
    pub sigma: f32,
}

/// Among a thousand equals the tenth best estimate is over two deviations too low, and the worst is
/// three too high.
const DOUBT_SIGMAS: f32 = 5.0;

impl Width {
    pub fn fixed(width: usize) -> Self {
        Self { least: width, most: width, slack: 0.0, unfamiliar: None }
    }

    pub fn widest(&self) -> usize {
        self.unfamiliar.map_or(self.most, |unfamiliar| unfamiliar.most.max(self.most))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub score: f32,
    pub origin: Origin,
    pub expanded: bool,
}

impl Candidate {
    fn here(&self) -> Option<(Vertex, f32)> {
        let Origin::Here(vertex) = self.origin else { return None };
        Some((vertex, self.score))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Origin {
    Here(Vertex),
    /// From an earlier holder, at this position in the baton's beam.
    Carried(u32),
}

pub(crate) struct Beam {
    k: usize,
    width: Width,
    live: Vec<Candidate>,
    /// Live vertices that have yet to be merged into the others, as [`sort_key`] packs them.
    arrivals: Vec<u64>,
    /// Every live vertex before this position has been expanded.
    cursor: usize,
    /// Those that have yet to be expanded, as [`sort_key`] packs them. There is no limit to how many.
    tombstones: BinaryHeap<Reverse<u64>>,
    bound: f32,
}

impl Beam {
    /// `carried` holds the scores of the vertices that earlier holders expanded, in order.
    pub fn new(k: usize, width: Width, carried: impl Iterator<Item = f32>) -> Self {
        assert!(1 <= k && k <= width.least && width.least <= width.most);
        let candidate = |(position, score)| Candidate {
            score,
            origin: Origin::Carried(position),
            expanded: true,
        };
        let mut live = Vec::with_capacity(2 * width.most);
        live.extend((0..).zip(carried).map(candidate));
        let (arrivals, tombstones) = (Vec::with_capacity(256), BinaryHeap::new());
        let mut beam =
            Self { k, width, live, arrivals, cursor: 0, tombstones, bound: f32::INFINITY };
        beam.trim();
        beam
    }

    /// The score that a vertex must beat to get in.
    #[inline]
    pub fn bound(&self) -> f32 {
        self.bound
    }

    pub fn is_full(&self) -> bool {
        self.live.len() >= self.width.least
    }

    pub fn live(&self) -> &[Candidate] {
        &self.live
    }

    pub fn width(&self) -> Width {
        self.width
    }

    /// The rule for an unfamiliar query, if it applies.
    #[inline]
    pub fn unfamiliar(&self) -> Option<Unfamiliar> {
        let tenth = self.live.get(9).map_or(f32::INFINITY, |tenth| tenth.score);
        self.width.unfamiliar.filter(|unfamiliar| tenth > unfamiliar.beyond)
    }

    /// Adds a live vertex, from the next [`Self::settle`] on.
    #[inline]
    pub fn insert(&mut self, vertex: Vertex, score: f32) {
        self.arrivals.push(sort_key(vertex, score));
    }

    /// Takes in the vertices that have been inserted, which costs far less for all at once than for
    /// each in turn. `sigma` gives the standard deviation of a vertex's score.
    pub fn settle(&mut self, sigma: impl FnOnce(Vertex, f32) -> f32) {
        self.arrivals.sort_unstable();
        if self.arrivals.is_empty() {
            return;
        }
        let arrival = |key| {
            let (vertex, score) = from_sort_key(key);
            Candidate { score, origin: Origin::Here(vertex), expanded: false }
        };
        // A merge from the back, where the room is.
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
        }
        self.arrivals.clear();
        self.cursor = self.cursor.min(older);

        if let Some(rule) = self.unfamiliar()
            && let Some((vertex, score)) = self.live.iter().take(10).rev().find_map(Candidate::here)
        {
            self.width.unfamiliar = Some(Unfamiliar { sigma: sigma(vertex, score), ..rule });
        }
        self.trim();
    }

    /// Works out the bound, and drops what is beyond it.
    fn trim(&mut self) {
        if !self.is_full() {
            return;
        }
        let Width { least, mut most, slack, .. } = self.width;
        let kth = self.live[self.k - 1].score;
        self.bound = (kth + slack * kth.abs()).max(self.live[least - 1].score);
        if let Some(Unfamiliar { slack, sigma, .. }) = self.unfamiliar() {
            let kth = self.live.get(9).map_or(kth, |tenth| tenth.score.max(kth));
            self.bound = self.bound.max(kth + (slack * kth.abs()).max(DOUBT_SIGMAS * sigma));
            most = self.width.widest();
        }
        let within = self.live.partition_point(|candidate| candidate.score <= self.bound);
        self.live.truncate(within.min(most));
        if self.live.len() == most {
            self.bound = self.live[most - 1].score;
        }
    }

    pub fn insert_tombstone(&mut self, vertex: Vertex, score: f32) {
        self.tombstones.push(Reverse(sort_key(vertex, score)));
    }

    /// Takes the best vertex that has yet to be expanded, with its score.
    pub fn take_next(&mut self) -> Option<(Vertex, f32)> {
        while self.live.get(self.cursor).is_some_and(|candidate| candidate.expanded) {
            self.cursor += 1;
        }
        let next = self.live.get_mut(self.cursor);
        let to_beat = next.as_ref().map_or(self.bound, |candidate| candidate.score);
        if self.tombstones.peek().is_some_and(|best| from_sort_key(best.0).1 < to_beat) {
            return self.tombstones.pop().map(|best| from_sort_key(best.0));
        }
        let next = next?;
        next.expanded = true;
        next.here()
    }
}

/// An integer that sorts as the score does, since integers sort several times as fast.
#[inline]
fn sort_key(vertex: Vertex, score: f32) -> u64 {
    let bits = score.to_bits();
    let ordered = if score.is_sign_negative() { !bits } else { bits | SIGN };
    u64::from(ordered) << 32 | u64::from(vertex.0)
}

#[inline]
fn from_sort_key(key: u64) -> (Vertex, f32) {
    let ordered = (key >> 32) as u32;
    let bits = if ordered & SIGN == 0 { !ordered } else { ordered ^ SIGN };
    (Vertex(key as u32), f32::from_bits(bits))
}

const SIGN: u32 = 1 << 31;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_are_merged_in_order_of_score_whatever_its_sign() {
        let mut beam = Beam::new(2, Width::fixed(6), [-1.0, 4.0].into_iter());
        for batch in [&[3.0, -2.5, 9.0][..], &[0.0, 7.0, -0.5, 8.0]] {
            batch.iter().for_each(|&score| beam.insert(Vertex(0), score));
            beam.settle(|_, _| 0.0);
        }
        let scores: Vec<f32> = beam.live().iter().map(|candidate| candidate.score).collect();
        assert_eq!((&scores[..], beam.bound()), (&[-2.5, -1.0, -0.5, 0.0, 3.0, 4.0][..], 4.0));
        let unexpanded = std::iter::from_fn(|| Some(beam.take_next()?.1));
        assert_eq!(unexpanded.collect::<Vec<_>>(), [-2.5, -0.5, 0.0, 3.0]);
    }
}
