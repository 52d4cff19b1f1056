//! Choosing the anchor of a shelf that opens while a cell grows. A code's error is a tenth of the
//! point's distance from the anchor, so that should lie amid the points that are yet to come.

use trellis_vector::squared_distance;

use crate::shelf::{SHELF_SLOTS, Shelf};

/// The first shelf of an empty cell is anchored at its first point, which may be any outlier, so
/// it takes only enough points to learn where the rest are.
const TRIAL_SLOTS: usize = 64;

/// A shelf whose anchor is this many times farther from its points, in squared distance, than they
/// are from their centre has codes that say little about where they really are.
const ADRIFT_RATIO: f32 = 25.0;

/// Whether the shelf takes no new slots.
pub(crate) fn is_closed(shelf: &Shelf) -> bool {
    shelf.slots() == SHELF_SLOTS || (shelf.id().number == 0 && shelf.slots() == TRIAL_SLOTS)
}

/// Whether one of a cell's first shelves, while still small, shows that its anchor is an outlier:
/// `point` is much nearer to most of the shelf's later points than to the anchor.
pub(crate) fn is_adrift(shelf: &Shelf, point: &[f32]) -> bool {
    const CHANCES: u32 = 4;
    if shelf.id().number >= CHANCES || !(2..TRIAL_SLOTS).contains(&shelf.slots()) {
        return false;
    }
    let gaps = (1..shelf.slots()).map(|index| squared_distance(point, &shelf.point(index)));
    squared_distance(point, shelf.anchor()) > ADRIFT_RATIO * median(gaps)
}

/// The centre of a closed shelf's points, unless its codes are too coarse to tell.
pub(crate) fn after(shelf: &Shelf) -> Option<Vec<f32>> {
    let sample = (0..shelf.slots()).step_by(shelf.slots() / TRIAL_SLOTS);
    let points: Vec<Vec<f32>> = sample.map(|index| shelf.point(index)).collect();
    let components = 0..shelf.anchor().len();
    let centre: Vec<f32> =
        components.map(|i| median(points.iter().map(|point| point[i]))).collect();
    let spread = median(points.iter().map(|point| squared_distance(point, &centre)));
    (squared_distance(shelf.anchor(), &centre) <= ADRIFT_RATIO * spread).then_some(centre)
}

fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values: Vec<f32> = values.collect();
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f32::total_cmp).1
}
