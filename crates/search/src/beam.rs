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

    /// Notes how precise a score is, if it is among the best and that matters.
    pub fn note_precision(&mut self, score: f32, sigma: impl FnOnce() -> f32) {
        if let Some(unfamiliar) = &mut self.width.unfamiliar
            && self
                .live
                .get(9)
                .is_some_and(|tenth| unfamiliar.beyond < tenth.score && score < tenth.score)
        {
            unfamiliar.sigma = sigma();
        }
    }

    pub fn insert(&mut self, candidate: Candidate) {
        let rank = self.live.partition_point(|other| other.score <= candidate.score);
        self.live.insert(rank, candidate);
        self.cursor = self.cursor.min(rank);
        if self.is_full() {
            let Width { least, mut most, slack, .. } = self.width;
            let kth = self.live[self.k - 1].score;
            self.bound = (kth + slack * kth.abs()).max(self.live[least - 1].score);
            if let Some(Unfamiliar { slack, sigma, .. }) = self.unfamiliar() {
                let kth = self.live.get(9).map_or(kth, |tenth| tenth.score.max(kth));
                self.bound = self.bound.max(kth + (slack * kth.abs()).max(DOUBT_SIGMAS * sigma));
                most = self.width.widest();
            }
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
