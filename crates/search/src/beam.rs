//! The beam: the best vertices that a walk has scored, in order.
//!
//! Tombstones are walked through but take up none of its width, so deletes cannot crowd the living
//! out of a search.

use crate::terrain::Vertex;

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub score: f32,
    pub origin: Origin,
    pub live: bool,
    pub expanded: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Origin {
    Here(Vertex),
    /// From an earlier holder, at this position in the baton's beam.
    Carried(u32),
}

pub(crate) struct Beam {
    candidates: Vec<Candidate>,
    width: usize,
    live: usize,
    /// Everything before this position has been expanded.
    cursor: usize,
    bound: f32,
}

impl Beam {
    pub fn new(width: usize) -> Self {
        let candidates = Vec::with_capacity(width + 8);
        Self { candidates, width, live: 0, cursor: 0, bound: f32::INFINITY }
    }

    /// The score that a vertex must beat to get in.
    #[inline]
    pub fn bound(&self) -> f32 {
        self.bound
    }

    pub fn is_full(&self) -> bool {
        self.live == self.width
    }

    pub fn live(&self) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().filter(|candidate| candidate.live)
    }

    /// Adds a candidate that beats the bound.
    pub fn insert(&mut self, candidate: Candidate) {
        let rank = self.candidates.partition_point(|other| other.score <= candidate.score);
        self.candidates.insert(rank, candidate);
        self.cursor = self.cursor.min(rank);
        self.live += usize::from(candidate.live);
        if self.live >= self.width {
            while let Some(&last) = self.candidates.last() {
                if last.live && self.live == self.width {
                    self.bound = last.score;
                    break;
                }
                self.live -= usize::from(last.live);
                self.candidates.pop();
            }
        }
    }

    /// Marks the best unexpanded vertex as expanded, and returns it with its score.
    pub fn take_next(&mut self) -> Option<(Vertex, f32)> {
        while let Some(candidate) = self.candidates.get_mut(self.cursor) {
            self.cursor += 1;
            if let (Origin::Here(vertex), false) = (candidate.origin, candidate.expanded) {
                candidate.expanded = true;
                return Some((vertex, candidate.score));
            }
        }
        None
    }
}
