//! Keeps near duplicates from crowding the beam.
//!
//! A hundred copies of one photo all score alike and all lead to the same places. In the beam they
//! would leave no room for anything else, and would make the walk look finished. So only the first
//! to arrive, the *original*, goes into the beam. Its copies are listed here, and can still be results.

use rustc_hash::FxHashMap;
use trellis_types::MAX_K;
use trellis_vector::{code_signs, squared_distance, squared_offset};

use crate::local_graph::{LocalGraph, WalkVertex};

/// Two vertices are copies if their squared distance is under this share of both their cell's scale
/// and their squared distance from the query. The error of two codes alone makes up 0.02 of a
/// cell's scale.
const COPY_SHARE: f32 = 0.05;
/// The signs of two copies' codes differ in at most this many of 32 components.
const DIFFERING_SIGNS: u32 = 5;
/// The fewest buckets in the hash table of originals.
const BUCKETS: usize = 512;
/// How many of the best copies are always kept. That is enough for the largest `k`, with room for
/// the errors of their codes.
const COPIES_KEPT: usize = 4 * MAX_K;
const VACANT: (WalkVertex, u32) = (WalkVertex(u32::MAX), 0);

pub(crate) struct Copies {
    /// A hash table of the originals, with the signs of their codes. Each is entered twice, once
    /// under each half of its signs. Copies nearly always agree on one half, and other vertices
    /// seldom do. A collision evicts an original, which at worst lets a copy into the beam.
    originals: Vec<[(WalkVertex, u32); 2]>,
    counts: FxHashMap<WalkVertex, u32>,
    /// The best of the copies, with their scores.
    pub all: Vec<(WalkVertex, f32)>,
    /// The squared distance between neighbouring centroids.
    spacing: f32,
}

impl Copies {
    /// `depth` is that of the beam.
    pub fn new(depth: usize, spacing: f32) -> Self {
        let originals = vec![[VACANT; 2]; (8 * depth).next_power_of_two().max(BUCKETS)];
        Self { originals, counts: FxHashMap::default(), all: Vec::new(), spacing }
    }

    /// How many vertices an original stands for: itself and its copies.
    pub fn count(&self, original: WalkVertex) -> usize {
        1 + self.counts.get(&original).map_or(0, |&copies| copies as usize)
    }

    /// Returns whether a vertex is a copy of an earlier one, and lists it if so. `distance` is its
    /// squared distance from the query. When the query lies among near duplicates their differences
    /// matter, so they do not count as copies.
    #[inline]
    pub fn take(
        &mut self,
        local_graph: &LocalGraph,
        vertex: WalkVertex,
        score: f32,
        distance: f32,
    ) -> bool {
        let slab = local_graph.local_slab(vertex).slab;
        let (code, anchor) = (slab.code(vertex.index()), slab.anchor_number(vertex.index()));
        let offset = squared_offset(code);
        let scale = match anchor {
            0 => self.spacing.max(offset),
            clump => self.spacing.max(squared_distance(slab.anchor(clump), slab.main_anchor())),
        };
        let reach = COPY_SHARE * scale.min(distance);
        // Vertices that are very close to one anchor are all copies of each other, though their
        // signs differ. So they all get the same key.
        let signs = if 4.0 * offset < reach { 0 } else { code_signs(code) };

        let group = (vertex.slab_number() as u32) << 8 | u32::from(anchor);
        let mask = self.originals.len() - 1;
        let bucket = |half: u32| {
            ((u64::from(group) << 16 | u64::from(half)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40)
                as usize
                & mask
        };
        let buckets = [bucket(signs & 0xffff), bucket(signs >> 16)];
        for (half, bucket) in buckets.into_iter().enumerate() {
            let (original, its_signs) = self.originals[bucket][half];
            // Decoding is dear, and two vertices that are very close to one anchor need none.
            let are_at_one_anchor = || {
                slab.anchor_number(original.index()) == anchor
                    && 4.0 * offset.max(squared_offset(slab.code(original.index()))) < reach
            };
            if original.slab_number() == vertex.slab_number()
                && (signs ^ its_signs).count_ones() <= DIFFERING_SIGNS
                && (are_at_one_anchor()
                    || squared_distance(&slab.point(vertex.index()), &slab.point(original.index()))
                        <= reach)
            {
                // An original can meet itself here, if it was pushed out of the beam and returns
                // when the beam widens.
                if original != vertex {
                    *self.counts.entry(original).or_default() += 1;
                    self.list(vertex, score);
                }
                return original != vertex;
            }
        }
        for (half, bucket) in buckets.into_iter().enumerate() {
            self.originals[bucket][half] = (vertex, signs);
        }
        false
    }

    fn list(&mut self, copy: WalkVertex, score: f32) {
        if self.all.len() == 2 * COPIES_KEPT {
            self.all.select_nth_unstable_by(COPIES_KEPT, |a, b| a.1.total_cmp(&b.1));
            self.all.truncate(COPIES_KEPT);
        }
        self.all.push((copy, score));
    }
}
