//! When a growing cell opens another slab, and where that slab's main anchor goes. A code's error
//! is a tenth of the point's distance from the anchor, so that should lie amid the points to come.

use crate::slab::{SLAB_SLOTS, Slab};

/// The first slab of an empty cell is anchored at its first point, which may be any outlier, so
/// it takes only enough points to learn where the rest are.
const TRIAL_SLOTS: usize = 64;

/// Whether the slab takes no new slots.
pub(crate) fn is_closed(slab: &Slab) -> bool {
    slab.slots() == SLAB_SLOTS || (slab.id().number == 0 && slab.slots() == TRIAL_SLOTS)
}

/// The centre of a closed slab's points.
pub(crate) fn after(slab: &Slab) -> Vec<f32> {
    let sample = (0..slab.slots()).step_by(slab.slots() / TRIAL_SLOTS);
    let points: Vec<Vec<f32>> = sample.map(|index| slab.point(index)).collect();
    (0..slab.dim()).map(|i| median(points.iter().map(|point| point[i]))).collect()
}

fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values: Vec<f32> = values.collect();
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f32::total_cmp).1
}
