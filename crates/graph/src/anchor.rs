//! When a growing cell opens another slab, and where that slab's main anchor goes. A code's error
//! is a tenth of the point's distance from the anchor, so the anchor should lie amid the points
//! that will be inserted.

use trellis_vector::median_point;

use crate::slab::{SLAB_SLOTS, Slab};

/// How many slots a cell's first slab takes before it is closed. That slab may be anchored at its
/// first point, which may be an outlier, so it takes only enough points to place the next slab's
/// anchor well.
const TRIAL_SLOTS: usize = 64;

/// Whether the slab takes no new slots.
pub(crate) fn is_closed(slab: &Slab) -> bool {
    slab.slots() == SLAB_SLOTS || (slab.id().number == 0 && slab.slots() == TRIAL_SLOTS)
}

/// The main anchor for the slab that follows a closed one: the component-wise median of a sample of
/// the closed slab's points.
pub(crate) fn after(slab: &Slab) -> Vec<f32> {
    let sample = (0..slab.slots()).step_by(slab.slots() / TRIAL_SLOTS);
    let points: Vec<Vec<f32>> = sample.map(|index| slab.point(index)).collect();
    median_point(&points)
}
