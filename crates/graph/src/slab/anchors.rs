//! The anchors that a slab's codes are offsets from.
//!
//! A code's error is a tenth of its point's distance from the anchor. That ranks ordinary neighbours
//! well, but not those of a *clump*: points that are much closer to each other than to the anchor,
//! such as near duplicates or a new region of the space. So besides its main anchor a slab has one
//! inside each clump, and a point is encoded against whichever anchor is nearest.

use trellis_vector::{Scoring, prefetch, squared_distance};

use super::{Slab, SlotState};

pub(super) const MAX_ANCHORS: usize = 1 << u8::BITS;
/// A neighbour is in a point's clump if their squared distance is under this share of the point's
/// squared distance to its anchor. At that share the codes' error is about half of the spread of
/// the distances within the clump.
const CLUMP_SHARE: f32 = 0.1;
/// A clump gets an anchor when it has this many vertices. These first vertices keep their coarse
/// codes, so a search in the clump reads all of their records. An anchor costs the memory of a few
/// vertices, so a clump also needs two vertices for each anchor that its slab has. That limits a
/// slab to some 60 anchors.
const CLUMP_VERTICES: usize = 12;
/// An insert looks for a clump among this many slots before its own, and scans the whole slab only
/// if it finds a member there.
const RECENT_SLOTS: usize = 128;

impl Slab {
    /// The anchor of every code that is not in a clump.
    #[inline]
    pub fn main_anchor(&self) -> &[f32] {
        self.anchor(0)
    }

    #[inline]
    pub fn anchor(&self, number: u8) -> &[f32] {
        &self.anchors[usize::from(number) * self.dim()..][..self.dim()]
    }

    /// Which anchor the vertex's code is an offset from. The main anchor is number 0.
    #[inline]
    pub fn anchor_number(&self, index: usize) -> u8 {
        self.row(index).anchor_number()
    }

    /// Whether there is any anchor but the main one.
    #[inline]
    pub fn has_clumps(&self) -> bool {
        self.anchors.len() > self.dim()
    }

    pub fn anchors(&self) -> impl ExactSizeIterator<Item = &[f32]> {
        self.anchors.chunks_exact(self.dim())
    }

    pub(super) fn nearest_anchor(&self, point: &[f32]) -> (u8, f32) {
        nearest_of(&self.anchors, point)
    }

    /// Chooses the anchor for a point that is about to be inserted. If the point is in a clump that
    /// has no anchor, the point becomes a new anchor. Returns the anchor's number, and whether it
    /// is new.
    pub(super) fn anchor_for(&mut self, point: &[f32]) -> (u8, bool) {
        let (nearest, distance) = self.nearest_anchor(point);
        if self.is_in_clump(point, nearest, CLUMP_SHARE * distance)
            && let Some(number) = self.unused_anchor()
        {
            self.set_anchor(number, point);
            return (number, true);
        }
        (nearest, false)
    }

    pub(crate) fn prefetch_for_insert(&self) {
        let next = self.next_slot();
        prefetch(self.main_anchor());
        let recent = next.saturating_sub(RECENT_SLOTS)..self.slots().min(next + 1);
        recent.for_each(|index| self.prefetch_row(index));
    }

    /// Replaces an anchor, or adds one with the next number.
    pub(super) fn set_anchor(&mut self, number: u8, point: &[f32]) {
        let start = usize::from(number) * self.dim();
        if start == self.anchors.len() {
            self.anchors.reserve_exact(point.len());
            self.anchors.extend_from_slice(point);
        } else {
            self.anchors[start..][..point.len()].copy_from_slice(point);
        }
    }

    /// Whether enough of an anchor's vertices lie within `squared_radius` of a point to make a
    /// clump. Vertices of other anchors do not count, because a coarser code's error can put it
    /// within any radius.
    fn is_in_clump(&self, point: &[f32], anchor: u8, squared_radius: f32) -> bool {
        let counts = |index| self.anchor_number(index) == anchor && self.state(index).is_live();
        let members = |slots: std::ops::Range<usize>| {
            let scores = slots.clone().zip(self.scan(Scoring::L2, point, slots));
            scores.filter(|&(index, score)| score < squared_radius && counts(index)).count()
        };
        // A slab with few slots needs fewer members, because its main anchor may be its first
        // point, which may be an outlier.
        let needed = (self.slots() / 8).clamp(1, CLUMP_VERTICES.max(2 * self.anchors().len()));
        let next = self.next_slot();
        squared_radius > 0.0
            && members(next.saturating_sub(RECENT_SLOTS)..next) > 0
            && members(0..self.slots()) >= needed
    }

    /// A number for a new anchor: that of a clump whose vertices have all been freed, or else the
    /// next number.
    fn unused_anchor(&self) -> Option<u8> {
        let mut is_used = [false; MAX_ANCHORS];
        for index in (0..self.slots()).filter(|&index| self.state(index) != SlotState::Free) {
            is_used[usize::from(self.anchor_number(index))] = true;
        }
        (1..=u8::MAX).find(|&number| !is_used[usize::from(number)])
    }
}

/// The number of the best anchor for `point`, and its squared distance. A clump's anchor is
/// chosen only if it is much nearer than the main one, so that it falls out of use when its
/// clump has been deleted.
pub(super) fn nearest_of(anchors: &[f32], point: &[f32]) -> (u8, f32) {
    let distances = anchors.chunks_exact(point.len()).map(|at| squared_distance(point, at));
    let cost =
        |&(number, distance): &(u8, f32)| if number == 0 { distance / 2.0 } else { distance };
    (0..=u8::MAX)
        .zip(distances)
        .min_by(|a, b| cost(a).total_cmp(&cost(b)))
        .expect("the main anchor")
}
