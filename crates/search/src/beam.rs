//! The beam: the best vertices that a walk has scored, in order.
//!
//! Tombstones are walked through but take up none of its width, so deletes cannot crowd the living
//! out of a search.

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
}

impl Width {
    pub fn fixed(width: usize) -> Self {
        Self { least: width, most: width, slack: 0.0 }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub score: f32,
    pub origin: Origin,
    pub expanded: bool,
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
    /// Every live vertex before this position has been expanded.
    cursor: usize,
    /// Those that have yet to be expanded, the best last.
    tombstones: Vec<(Vertex, f32)>,
    bound: f32,
}

impl Beam {
    pub fn new(k: usize, width: Width) -> Self {
        assert!(1 <= k && k <= width.least && width.least <= width.most);
        let live = Vec::with_capacity(width.most + 1);
        Self { k, width, live, cursor: 0, tombstones: Vec::new(), bound: f32::INFINITY }
    }

    /// The score that a vertex must beat to get in. It only ever falls.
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

    pub fn insert(&mut self, candidate: Candidate) {
        let rank = self.live.partition_point(|other| other.score <= candidate.score);
        self.live.insert(rank, candidate);
        self.cursor = self.cursor.min(rank);
        if self.is_full() {
            let Width { least, most, slack } = self.width;
            let kth = self.live[self.k - 1].score;
            self.bound = (kth + slack * kth.abs()).max(self.live[least - 1].score);
            self.live.truncate(most);
            while self.live.pop_if(|last| last.score > self.bound).is_some() {}
            if self.live.len() == most {
                self.bound = self.live[most - 1].score;
            }
        }
    }

    pub fn insert_tombstone(&mut self, vertex: Vertex, score: f32) {
        let position = self.tombstones.partition_point(|other| other.1 > score);
        self.tombstones.insert(position, (vertex, score));
    }

    /// Takes the best vertex that has yet to be expanded, with its score.
    pub fn take_next(&mut self) -> Option<(Vertex, f32)> {
        while self.live.get(self.cursor).is_some_and(|candidate| candidate.expanded) {
            self.cursor += 1;
        }
        let next = self.live.get_mut(self.cursor);
        let to_beat = next.as_ref().map_or(self.bound, |candidate| candidate.score);
        self.tombstones.pop_if(|tombstone| tombstone.1 < to_beat).or_else(|| {
            let next = next?;
            next.expanded = true;
            let Origin::Here(vertex) = next.origin else { unreachable!("carried, so expanded") };
            Some((vertex, next.score))
        })
    }
}
