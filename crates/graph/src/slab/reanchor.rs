//! Replacing a slab's anchors, so that none gives a deleted point away.
//!
//! An anchor may begin as a point, or as an exact mean, from which the other points can be subtracted. It
//! is *harmless* while it is a live point, or if it is a *coarse centre* of many live ones. The slab
//! alone shows that, so anchors that older builds stored need no history.
//! See journal/bug-704-hints-and-anchors.md.

use serde::{Deserialize, Serialize};
use trellis_vector::{CROWD, code_bytes, encode, fingerprint, is_coarse, squared_offset};

use super::anchors::nearest_of;
use super::{ANCHOR_AT, Aligned, LINE_BYTES, Slab, SlotState};

/// A new anchor is chosen from at most this many points.
const SAMPLE: usize = 4 * CROWD;

/// The number of a vertex's anchor, followed by its code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AnchoredCode(Vec<u8>);

impl AnchoredCode {
    pub fn new(point: &[f32], anchors: &[f32]) -> Self {
        let dim = point.len();
        let (number, _) = nearest_of(anchors, point);
        let mut bytes = vec![number; 1 + code_bytes(dim)];
        encode(point, &anchors[usize::from(number) * dim..][..dim], &mut bytes[1..]);
        Self(bytes)
    }
}

/// Where one of a slab's next anchors comes from.
#[derive(Debug, PartialEq)]
pub enum NextAnchor {
    Kept(Vec<f32>),
    /// It is to be chosen from the points of the vertices with these indexes.
    Amid(Vec<usize>),
}

impl Slab {
    /// What is to become of each anchor that a live vertex uses, or `None` if all anchors are harmless.
    pub fn next_anchors(&self) -> Option<Vec<NextAnchor>> {
        let mut users = vec![Vec::new(); self.anchors().len()];
        self.live().for_each(|index| users[usize::from(self.anchor_number(index))].push(index));
        let used = self.anchors().zip(&users).filter(|(_, users)| !users.is_empty());
        let next =
            Vec::from_iter(used.map(|(anchor, users)| match self.is_harmless(anchor, users) {
                true => NextAnchor::Kept(anchor.to_vec()),
                false => NextAnchor::amid(users),
            }));
        let kept = next.iter().filter(|anchor| matches!(anchor, NextAnchor::Kept(_))).count();
        (kept < users.len()).then_some(next)
    }

    /// The indexes of the live vertices.
    pub fn live(&self) -> impl Iterator<Item = usize> {
        (0..self.slots()).filter(|&index| self.state(index).is_live())
    }

    fn is_harmless(&self, anchor: &[f32], users: &[usize]) -> bool {
        let offset = |index: usize| squared_offset(self.code(index));
        self.with_fingerprint(fingerprint(anchor)).any(|index| self.point(index) == anchor)
            || is_coarse(anchor, users.iter().map(|&index| offset(index)))
    }

    /// The indexes of the slots that are not free.
    pub(super) fn taken(&self) -> Vec<usize> {
        (0..self.slots()).filter(|&index| self.state(index) != SlotState::Free).collect()
    }

    /// Replaces all anchors and codes. Free slots must have been erased by packing.
    pub(crate) fn reanchor(
        &mut self,
        anchors: &[f32],
        mut live: impl FnMut(usize) -> AnchoredCode,
    ) {
        for index in self.taken() {
            // A tombstone has no record, and its code only guides walks.
            let AnchoredCode(code) = match self.state(index).is_live() {
                true => live(index),
                false => AnchoredCode::new(&self.point(index), anchors),
            };
            self.row_mut(index)[ANCHOR_AT..].copy_from_slice(&code);
        }
        self.set_anchors(anchors);
    }

    pub(super) fn set_anchors(&mut self, anchors: &[f32]) {
        self.anchors = Aligned::from_slice(LINE_BYTES, anchors);
    }
}

impl NextAnchor {
    /// An anchor amid these vertices, of which there is at least one.
    pub fn amid(indexes: &[usize]) -> Self {
        Self::Amid(indexes.iter().copied().step_by(indexes.len().div_ceil(SAMPLE)).collect())
    }
}
