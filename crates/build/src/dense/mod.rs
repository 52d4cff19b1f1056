//! Scores many points against the whole of a cell, and keeps each one's nearest.
//!
//! Brute force at under a nanosecond a pair beats a graph search that misses the cache at every
//! step, and needs no graph to exist yet, on this server or any other.

mod kernel;

use trellis_vector::dot;

use self::kernel::{Factors, LANES, QUERIES, QUERY_MAX, QUERY_OFFSET, Quads, Queries};
use crate::codes::{self, code_bytes};

/// A cell's codes, arranged for the kernel.
pub struct Targets<'a> {
    centroid: &'a [f32],
    /// The number by which lists know the first target, and the step from each to the next.
    first: u32,
    step: u32,
    quads: Vec<Quads>,
    factors: Vec<Factors>,
}

impl<'a> Targets<'a> {
    pub fn new(codes: &[u8], centroid: &'a [f32], first: u32) -> Self {
        Self::one_in(1, codes, centroid, first)
    }

    /// Takes every `step`th code, under the number that it would have among all of them.
    pub fn one_in(step: u32, codes: &[u8], centroid: &'a [f32], first: u32) -> Self {
        let depth = centroid.len().div_ceil(4);
        let codes = codes.chunks_exact(code_bytes(centroid.len())).step_by(step as usize);
        let groups = codes.len().div_ceil(LANES);
        let mut quads = vec![Quads([[0; 4]; LANES]); groups * depth];
        let absent =
            Factors { bias: [0; LANES], scale: [0.0; LANES], norm: [f32::INFINITY; LANES] };
        let mut factors = vec![absent; groups];
        for (target, code) in codes.enumerate() {
            let (group, lane) = (target / LANES, target % LANES);
            let (scale, levels) = codes::split(code);
            let quads = &mut quads[group * depth..][..depth];
            let (whole, rest) = levels.as_chunks::<4>();
            for (quads, levels) in quads.iter_mut().zip(whole) {
                quads.0[lane] = zerocopy::transmute!(*levels);
            }
            for (at, &level) in rest.iter().enumerate() {
                quads[depth - 1].0[lane][at] = level as i8;
            }
            let levels = || levels.iter().map(|&level| i16::from(level as i8));
            let squares: i32 = levels()
                .map(|level| i32::from(level.wrapping_mul(level)))
                .fold(0, i32::wrapping_add);
            factors[group].bias[lane] =
                -QUERY_OFFSET * levels().map(i32::from).fold(0, i32::wrapping_add);
            factors[group].scale[lane] = scale;
            factors[group].norm[lane] = squares as f32 * scale * scale;
        }
        Self { centroid, first, step, quads, factors }
    }

    /// Offers every target to the lists of `rows`, which index both `points` and `lists`.
    pub fn scan(&self, points: &[f32], rows: &[u32], lists: &mut Lists) {
        let dim = self.centroid.len();
        let mut queries = Queries {
            quads: vec![[[0; 4]; QUERIES]; dim.div_ceil(4)],
            weight: [0.0; QUERIES],
            limit: [0.0; QUERIES],
        };
        let mut offset = vec![0.0; dim];
        let mut levels = vec![[0; 4]; dim.div_ceil(4)];
        for rows in rows.chunks(QUERIES) {
            let mut norms = [0.0; QUERIES];
            queries.limit = [f32::NEG_INFINITY; QUERIES];
            for (query, &row) in rows.iter().enumerate() {
                let point = &points[row as usize * dim..][..dim];
                for ((offset, x), c) in offset.iter_mut().zip(point).zip(self.centroid) {
                    *offset = x - c;
                }
                let scale = codes::scale_for(offset.iter().copied(), QUERY_MAX);
                let inverse = scale.recip();
                for (level, offset) in levels.as_flattened_mut().iter_mut().zip(&offset) {
                    *level = codes::round(offset * inverse + QUERY_OFFSET as f32);
                }
                for (quads, &levels) in queries.quads.iter_mut().zip(&levels) {
                    quads[query] = levels;
                }
                norms[query] = dot(&offset, &offset);
                queries.weight[query] = -2.0 * scale;
                queries.limit[query] = lists.limit(row as usize) - norms[query];
            }
            kernel::scan(&mut queries, &self.quads, &self.factors, |query, target, score| {
                let row = rows[query] as usize;
                lists.offer(row, self.first + self.step * target as u32, score + norms[query]);
                lists.limit(row) - norms[query]
            });
        }
    }
}

/// For each of some rows, the nearest targets offered so far.
pub struct Lists {
    capacity: usize,
    /// Ascending within a row: the distance's bits above the target's number, so they sort as one.
    entries: Vec<u64>,
}

const VACANT: u64 = (f32::INFINITY.to_bits() as u64) << 32;

impl Lists {
    pub fn new(rows: usize, capacity: usize) -> Self {
        Self { capacity, entries: vec![VACANT; rows * capacity] }
    }

    /// A row's targets, nearest first.
    pub fn of(&self, row: usize) -> impl Iterator<Item = u32> {
        self.with_distances(row).map(|(target, _)| target)
    }

    pub fn with_distances(&self, row: usize) -> impl Iterator<Item = (u32, f32)> {
        let entries = &self.entries[row * self.capacity..][..self.capacity];
        let taken = entries.iter().take_while(|&&entry| entry < VACANT);
        taken.map(|&entry| (entry as u32, f32::from_bits((entry >> 32) as u32)))
    }

    /// The squared distance that a target must beat to join a row's list.
    #[inline]
    pub fn limit(&self, row: usize) -> f32 {
        f32::from_bits((self.entries[(row + 1) * self.capacity - 1] >> 32) as u32)
    }

    #[inline]
    fn offer(&mut self, row: usize, target: u32, distance: f32) {
        let entries = &mut self.entries[row * self.capacity..][..self.capacity];
        // Rounding can take the distance to a very near target below zero.
        let entry = u64::from(distance.abs().to_bits()) << 32 | u64::from(target);
        let at = entries.partition_point(|&other| other < entry);
        if at < self.capacity {
            entries.copy_within(at..self.capacity - 1, at + 1);
            entries[at] = entry;
        }
    }
}
