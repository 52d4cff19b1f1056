//! Scores many points against the whole of a cell, and keeps the nearest targets of each point.
//!
//! Brute force at under a nanosecond a pair beats a graph search that misses the cache at every
//! step, and needs no graph to exist yet, on this server or any other.

mod kernel;

use std::array::from_fn;

use trellis_vector::prefetch;

use self::kernel::{Factors, LANES, PackedQueries, PackedTargets, QUERIES, QUERY_OFFSET, Quads};
use crate::codes::{self, code_bytes};

/// A cell's codes, arranged for the kernel.
pub struct Targets<'a> {
    centroid: &'a [f32],
    /// The vertex number of the first target, as [`Lists`] records it, and the step from each
    /// target's number to the next.
    first: u32,
    step: u32,
    packed: PackedTargets,
}

impl<'a> Targets<'a> {
    pub fn new(codes: &[u8], centroid: &'a [f32], first: u32) -> Self {
        Self::one_in(1, codes, centroid, first)
    }

    /// Takes every `step`th code as a target. Each keeps the number that it has among all of the
    /// codes.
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
            let squares = levels().map(|level| i32::from(level.wrapping_mul(level)));
            let squares = squares.fold(0, i32::wrapping_add);
            let sum = levels().map(i32::from).fold(0, i32::wrapping_add);
            factors[group].bias[lane] = -QUERY_OFFSET * sum;
            factors[group].scale[lane] = scale;
            factors[group].norm[lane] = squares as f32 * scale * scale;
        }
        Self { centroid, first, step, packed: PackedTargets { quads, factors } }
    }
}

/// A cell's codes, as the points to be compared with targets.
#[derive(Clone, Copy)]
pub struct Points<'a> {
    pub codes: &'a [u8],
    pub centroid: &'a [f32],
}

impl Points<'_> {
    /// Scores the points in `rows` against each set of targets, and keeps the nearest in that set's
    /// lists. `rows` indexes both the points and the lists. All of the sets must come from one
    /// cell.
    pub fn compare(self, rows: &[u32], sets: &mut [(&Targets, &mut Lists)]) {
        let (dim, size) = (self.centroid.len(), code_bytes(self.centroid.len()));
        let code = |row: u32| &self.codes[row as usize * size..][..size];
        let shift: Vec<f32> =
            self.centroid.iter().zip(sets[0].0.centroid).map(|(own, other)| own - other).collect();
        let mut queries = PackedQueries::new(dim);
        let mut ahead = rows.chunks(QUERIES).skip(1);
        for rows in rows.chunks(QUERIES) {
            for &row in ahead.next().unwrap_or_default() {
                prefetch(code(row));
                sets.iter().for_each(|(_, lists)| prefetch(lists.last(row as usize)));
            }
            let mut norms = [0.0; QUERIES];
            for (query, &row) in rows.iter().enumerate() {
                norms[query] = queries.set(query, code(row), &shift);
            }
            for (targets, lists) in &mut *sets {
                let limit =
                    |lists: &Lists, query: usize| lists.limit(rows[query] as usize) - norms[query];
                queries.limit = from_fn(|query| {
                    if query < rows.len() { limit(lists, query) } else { f32::NEG_INFINITY }
                });
                kernel::scan(&mut queries, &targets.packed, |query, at, score| {
                    let number = targets.first + targets.step * at as u32;
                    lists.offer(rows[query] as usize, number, score + norms[query]);
                    limit(lists, query)
                });
            }
        }
    }
}

/// For each of some rows, the nearest targets offered so far.
pub struct Lists {
    capacity: usize,
    /// Each row's entries, in ascending order. An entry has the distance's bits in its high half
    /// and the target's number in its low half, so entries sort by distance as integers.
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
        f32::from_bits((self.last(row) >> 32) as u32)
    }

    #[inline]
    fn last(&self, row: usize) -> &u64 {
        &self.entries[(row + 1) * self.capacity - 1]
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
