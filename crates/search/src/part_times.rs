//! Where a search's time on a server went. The engine has no clock, so its host measures this.

use std::ops::{Index, IndexMut};
use std::time::Duration;

/// What a search is doing, or waiting for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    Queue,
    Gate,
    Walk,
    Disk,
    HandOff,
    Lease,
}

/// A time for each [`Part`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PartTimes([Duration; 6]);

impl PartTimes {
    pub fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|part| self.0[part] + other.0[part]))
    }

    pub fn total(&self) -> Duration {
        self.0.iter().sum()
    }
}

impl Index<Part> for PartTimes {
    type Output = Duration;

    fn index(&self, part: Part) -> &Duration {
        &self.0[part as usize]
    }
}

impl IndexMut<Part> for PartTimes {
    fn index_mut(&mut self, part: Part) -> &mut Duration {
        &mut self.0[part as usize]
    }
}
