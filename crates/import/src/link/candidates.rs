//! The candidates from which the vertices of one cell choose their edges.
//!
//! Most candidates are a vertex's nearest neighbours. But all of those may be in its own tight
//! clump, which would then have no edges out. So each vertex also keeps its nearest *landmarks*,
//! which are a sparse sample of the vertices and so reach much farther. A jump in the landmarks'
//! distances marks the clump's boundary, and edges to landmarks beyond it are called *bridges*.

use crate::dense::{Lists, Party, Targets};

const NEAREST: usize = 64;
const LANDMARK_STEP: u32 = 64;
/// How many landmarks a vertex keeps. They span about one cell, which is enough because the router
/// itself separates larger clumps.
const LANDMARKS: usize = 32;
/// The rise in squared distance from one landmark to the next that counts as a jump.
const JUMP: f32 = 1.25;

/// A cell that vertices are compared with: all of its codes, their blocks' guides, and its landmarks.
pub struct Visited<'a> {
    all: Targets<'a>,
    guides: Targets<'a>,
    landmarks: Targets<'a>,
}

impl<'a> Visited<'a> {
    pub fn new(codes: &[u8], centroid: &'a [f32], first: u64) -> Self {
        let landmarks = Targets::one_in(LANDMARK_STEP, codes, centroid, first);
        let all = Targets::new(codes, centroid, first);
        Self { guides: all.guides(codes), all, landmarks }
    }

    pub fn centroid(&self) -> &[f32] {
        self.all.centroid
    }
}

pub struct Candidates {
    nearest: Lists,
    landmarks: Lists,
}

impl Candidates {
    pub const BYTES_PER_VERTEX: usize = Lists::row_bytes(NEAREST) + Lists::row_bytes(LANDMARKS);

    pub fn new(slots: usize) -> Self {
        Self { nearest: Lists::new(slots, NEAREST), landmarks: Lists::new(slots, LANDMARKS) }
    }

    /// Compares some vertices with a cell's landmarks, and with the blocks that they can reach.
    pub fn visit(&mut self, cell: &Visited, party: &mut Party, reaches: &[f32]) {
        party.compare_within(reaches, &cell.guides, &cell.all, &mut self.nearest);
        party.compare(&cell.landmarks, &mut self.landmarks);
    }

    /// The lists of the nearest, and of the landmarks.
    pub fn lists(&self) -> [&Lists; 2] {
        [&self.nearest, &self.landmarks]
    }

    pub fn lists_mut(&mut self) -> [&mut Lists; 2] {
        [&mut self.nearest, &mut self.landmarks]
    }

    /// The vertex's nearest candidates, nearest first. The list usually begins with the vertex
    /// itself.
    pub fn near(&self, slot: usize) -> impl Iterator<Item = u64> {
        self.nearest.numbered(slot).map(|(number, _)| number)
    }

    /// The landmarks beyond the first jump, nearest first. In evenly spread data there are none.
    pub fn far(&self, slot: usize) -> impl Iterator<Item = u64> {
        let mut reach = self.nearest.limit(slot);
        let is_within_clump = move |&(_, distance): &(u64, f32)| {
            let before = reach;
            reach = reach.max(distance);
            distance <= JUMP * before
        };
        self.landmarks.numbered(slot).skip_while(is_within_clump).map(|(number, _)| number)
    }
}
