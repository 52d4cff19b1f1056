//! Scoring a large coordinate apart from the codes.
//!
//! If a query is far from an anchor along one axis, a code's error on that axis is multiplied by that
//! distance, and hides all the other axes. But large numbers are widely spaced in f32. So on an axis
//! that is not rotated, a point that is near enough to its anchor has exactly the anchor's value.

use crate::code::squared_offset;
use crate::distance::precise_squared_distance;
use crate::space::Space;

/// A query is far from an anchor along an axis that makes up this share of their squared distance.
const FAR_SHARE: f64 = 0.01;

/// A query's score in two parts, for the points that have an anchor's values on its far axes.
pub struct Apart {
    /// What those axes add to the score.
    pub shared: f64,
    /// The query with the anchor's values on them. Its score is the rest.
    pub moved: Vec<f32>,
    axes: Vec<usize>,
    /// The least step from the anchor to another value on one of them.
    spacing: f32,
}

impl Apart {
    /// `None` if the query is far from the anchor along no axis that is exact.
    pub fn new(space: &Space, query: &[f32], anchor: &[f32]) -> Option<Self> {
        let square = |at: usize| (f64::from(query[at]) - f64::from(anchor[at])).powi(2);
        let is_far = |&at: &usize| square(at) > FAR_SHARE * precise_squared_distance(query, anchor);
        let axes = Vec::from_iter(space.exact_axes().filter(is_far));
        let steps = axes.iter().map(|&at| anchor[at].abs() - anchor[at].abs().next_down());
        let (spacing, mut moved) = (steps.reduce(f32::min)?, query.to_vec());
        axes.iter().for_each(|&at| moved[at] = anchor[at]);
        Some(Self { shared: axes.iter().map(|&at| square(at)).sum(), moved, axes, spacing })
    }

    /// Whether the point of a code, which may be relative to another anchor, surely has those values.
    #[inline]
    pub fn covers(&self, anchor: &[f32], code: &[u8]) -> bool {
        squared_offset(code) < self.spacing * self.spacing
            && self.axes.iter().all(|&at| anchor[at] == self.moved[at])
    }
}
