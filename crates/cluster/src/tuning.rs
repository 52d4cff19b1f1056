//! What a collection's tuning was fitted to, and so whether it can still be trusted.

use serde::{Deserialize, Serialize};
use trellis_types::Tuning;

use crate::Collection;

/// Calibration is repeated when there has been a write for one in this many rows.
const ROWS_PER_WRITE: u64 = 4;
/// A tuning says nothing about a collection that has grown by this factor, or lost one row in this
/// many. Deletes may have emptied whole regions, where searches then become much harder.
const OUTGROWN_BY: u64 = 2;
const ROWS_PER_LOSS: u64 = 3;

/// What searches add while cells or replicas are not where calibration found them. More of a
/// query's neighbours may be on other servers now, so the baton is passed more readily, and much
/// more while vectors are between cells.
const RESHAPED_EFFORT: f32 = 1.15;
const RESHAPED_MIN_GAIN: f32 = 0.2;
const UNSETTLED_MIN_GAIN: f32 = 0.08;

/// The state of a collection when a calibration began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    pub rows: u64,
    /// The writes that clients had ever made to it.
    pub writes: u64,
    /// Its [`Collection::reshapings`].
    pub reshapings: u64,
}

impl Basis {
    pub fn is_outgrown_at(&self, rows: u64) -> bool {
        rows > self.rows.saturating_mul(OUTGROWN_BY) || rows < self.rows - self.rows / ROWS_PER_LOSS
    }
}

impl Collection {
    /// Whether its tuning was fitted to it as it is laid out now.
    pub fn is_calibrated(&self) -> bool {
        self.tuning.is_calibrated() && self.basis.reshapings == self.reshapings && self.is_settled()
    }

    pub fn is_settled(&self) -> bool {
        self.layout.as_ref().is_some_and(|layout| layout.stage.is_settled())
    }

    /// The settings that its searches should use now.
    pub fn tuning_in_force(&self) -> Tuning {
        if self.is_calibrated() || !self.tuning.is_calibrated() {
            return self.tuning;
        }
        let tuning = self.tuning.scaled(RESHAPED_EFFORT);
        let most = if self.is_settled() { RESHAPED_MIN_GAIN } else { UNSETTLED_MIN_GAIN };
        Tuning { min_gain: tuning.min_gain.min(most), ..tuning }
    }

    /// Whether it has changed enough since its calibration, if it had one, to be worth another.
    pub fn needs_calibration(&self, now: Basis, min_writes: u64) -> bool {
        let writes = now.writes.saturating_sub(self.basis.writes);
        self.basis == Basis::default()
            || now.reshapings != self.basis.reshapings
            || writes >= min_writes.max(now.rows / ROWS_PER_WRITE)
    }
}
