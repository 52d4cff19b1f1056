//! For each of some rows, the nearest targets that it has been offered.

use trellis_vector::prefetch;

use super::kernel::{self, Line};

/// An entry has the target's number in so many low bits, and above it the distance, so entries sort
/// by distance as integers. That leaves a distance 16 significant bits, and its codes had 8.
pub const NUMBER_BITS: usize = 40;
const NUMBER_MASK: u64 = (1 << NUMBER_BITS) - 1;
/// The top bit stays clear, because [`kernel::insert`] may compare entries as floats.
const DISTANCE_SHIFT: u32 = 32;
const VACANT: u64 = (f32::INFINITY.to_bits() as u64) << DISTANCE_SHIFT;
const _: () = assert!(VACANT < f64::INFINITY.to_bits());
const PER_LINE: usize = size_of::<Line>() / size_of::<u64>();

pub struct Lists {
    capacity: usize,
    /// Each row's entries, in ascending order, in whole lines.
    lines: Vec<Line>,
    /// Each row's last distance again, so that a row with no hit leaves its list out of the cache.
    limits: Vec<f32>,
}

impl Lists {
    pub const fn row_bytes(capacity: usize) -> usize {
        capacity.div_ceil(PER_LINE) * size_of::<Line>() + size_of::<f32>()
    }

    pub fn new(rows: usize, capacity: usize) -> Self {
        let lines = vec![Line([VACANT; PER_LINE]); rows * capacity.div_ceil(PER_LINE)];
        Self { capacity, lines, limits: vec![f32::INFINITY; rows] }
    }

    /// A row's targets, nearest first.
    pub fn of(&self, row: usize) -> impl Iterator<Item = u32> {
        self.with_distances(row).map(|(target, _)| target)
    }

    pub fn with_distances(&self, row: usize) -> impl Iterator<Item = (u32, f32)> {
        self.numbered(row).map(|(target, distance)| (target as u32, distance))
    }

    /// As [`Self::with_distances`], for targets that are not numbered from zero.
    pub fn numbered(&self, row: usize) -> impl Iterator<Item = (u64, f32)> {
        let entries: &[u64] = zerocopy::transmute_ref!(self.list(row));
        let taken = entries[..self.capacity].iter().take_while(|&&entry| entry < VACANT);
        taken.map(|&entry| (entry & NUMBER_MASK, distance_of(entry)))
    }

    /// The squared distance that a target must beat to join a row's list.
    #[inline]
    pub fn limit(&self, row: usize) -> f32 {
        self.limits[row]
    }

    #[inline]
    pub fn prefetch(&self, row: usize) {
        self.list(row).iter().for_each(prefetch);
    }

    /// Call [`Self::lower_limit`] afterwards.
    #[inline]
    pub(super) fn offer(&mut self, row: usize, target: u64, distance: f32) {
        let lines = self.capacity.div_ceil(PER_LINE);
        let list = &mut self.lines[row * lines..][..lines];
        // Rounding can take the distance to a very near target below zero. It is rounded up here,
        // so that a list's limit lets in every target that ties with its last, in any order.
        let high =
            (u64::from(distance.abs().to_bits()) << DISTANCE_SHIFT).min(VACANT) + NUMBER_MASK;
        kernel::insert(list, high & !NUMBER_MASK | target);
    }

    /// Brings a row's limit up to date, and returns it. Just after an offer, this waits for its store.
    #[inline]
    pub(super) fn lower_limit(&mut self, row: usize) -> f32 {
        let last = self.capacity - 1;
        let distance = distance_of(self.list(row)[last / PER_LINE].0[last % PER_LINE]);
        self.bound(row, distance)
    }

    /// Lowers a row's limit to at most `distance`, and returns it.
    #[inline]
    pub fn bound(&mut self, row: usize, distance: f32) -> f32 {
        self.limits[row] = self.limits[row].min(distance);
        self.limits[row]
    }

    /// Adds a target that was scored elsewhere.
    pub fn add(&mut self, row: usize, target: u64, distance: f32) {
        self.offer(row, target, distance);
        self.lower_limit(row);
    }

    #[inline]
    fn list(&self, row: usize) -> &[Line] {
        let lines = self.capacity.div_ceil(PER_LINE);
        &self.lines[row * lines..][..lines]
    }
}

fn distance_of(entry: u64) -> f32 {
    f32::from_bits(((entry & !NUMBER_MASK) >> DISTANCE_SHIFT) as u32)
}
