//! When a growing cell opens another shelf, and where that shelf's main anchor goes. A code's error
//! is a tenth of the point's distance from the anchor, so that should lie amid the points to come.

use crate::shelf::{SHELF_SLOTS, Shelf};

/// The first shelf of an empty cell is anchored at its first point, which may be any outlier, so
/// it takes only enough points to learn where the rest are.
const TRIAL_SLOTS: usize = 64;

/// Whether the shelf takes no new slots.
pub(crate) fn is_closed(shelf: &Shelf) -> bool {
    shelf.slots() == SHELF_SLOTS || (shelf.id().number == 0 && shelf.slots() == TRIAL_SLOTS)
}

/// The centre of a closed shelf's points.
pub(crate) fn after(shelf: &Shelf) -> Vec<f32> {
    let sample = (0..shelf.slots()).step_by(shelf.slots() / TRIAL_SLOTS);
    let points: Vec<Vec<f32>> = sample.map(|index| shelf.point(index)).collect();
    (0..shelf.dim()).map(|i| median(points.iter().map(|point| point[i]))).collect()
}

fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values: Vec<f32> = values.collect();
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f32::total_cmp).1
}
