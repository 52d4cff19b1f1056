//! The codes of a few points of one partition, as a list carries them.

use serde::{Deserialize, Serialize};
use trellis_types::CellId;
use trellis_vector::{Scorer, Scoring, code_bytes, encode};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use super::Far;
use crate::router::Router;
use crate::slab::SlabId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Codes {
    pub cells: Vec<CellId>,
    pub anchor: Vec<f32>,
    #[serde(with = "serde_bytes")]
    pub codes: Vec<u8>,
}

impl Codes {
    fn new(found: &[&Far], router: &Router) -> Self {
        if found.is_empty() {
            return Self::default();
        }
        let (dim, cells) = (router.dim(), Vec::from_iter(found.iter().map(|far| far.1.cell)));
        // A code is coarser the farther it is from its anchor, which one huge vector must not move.
        let median = |axis: usize| {
            let mut values = Vec::from_iter(cells.iter().map(|&cell| router.centroid(cell)[axis]));
            *values.select_nth_unstable_by(found.len() / 2, f32::total_cmp).1
        };
        let anchor = Vec::from_iter((0..dim).map(median));
        let mut codes = vec![0; found.len() * code_bytes(dim)];
        for ((.., point), code) in found.iter().zip(codes.chunks_mut(code_bytes(dim))) {
            encode(point, &anchor, code);
        }
        Self { cells, anchor, codes }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.cells[..]) + size_of_val(&self.anchor[..]) + self.codes.len()
    }

    pub fn add_to(&self, hasher: &mut Xxh3) {
        self.cells.iter().for_each(|cell| hasher.update(cell.0.as_bytes()));
        hasher.update(self.anchor.as_bytes());
        hasher.update(&self.codes);
    }

    pub fn better_than(
        &self,
        scoring: Scoring,
        query: &[f32],
        bound: (f32, f32),
    ) -> Vec<(CellId, f32)> {
        if self.anchor.len() != query.len() {
            return Vec::new();
        }
        let better = Scorer::new(scoring, query, &self.anchor).better_than(&self.codes, bound);
        better.into_iter().filter_map(|(at, best)| Some((*self.cells.get(at)?, best))).collect()
    }
}

/// The last codes that were made, and the weight and slab of each point in them.
#[derive(Default)]
pub(super) struct CachedCodes(Codes, Vec<(f32, SlabId)>);

impl CachedCodes {
    pub fn of(&mut self, found: &[&Far], router: &Router) -> Codes {
        let names = Vec::from_iter(found.iter().map(|far| (far.0, far.1)));
        if names != self.1 {
            *self = Self(Codes::new(found, router), names);
        }
        self.0.clone()
    }
}
