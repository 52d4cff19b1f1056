//! How far a collection has got in changing from one generation to the next.

use serde::{Deserialize, Serialize};

/// A collection passes through every phase of every generation, in order. It goes on to the next
/// layout version only when each of its partitions has finished the present one, so two generations
/// at most are ever in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayoutVersion {
    pub generation: u32,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Servers load the new router and create the new partitions. Nothing uses either yet.
    Preparing,
    /// Partitions learn of the new cells, and from then on make searches look in both the query's
    /// former home cell and its new one.
    Announced,
    /// New writes go to the new home cells, and writes that are already on their way to the former
    /// ones finish. The directories hand over to the new partitions their shares of the ids.
    Switched,
    /// Partitions reassign the vectors whose homes have changed.
    Reassigning,
    /// Every vector is in its home, and the former router is forgotten.
    #[default]
    Stable,
}

impl LayoutVersion {
    pub fn next(self) -> Self {
        let phase = match self.phase {
            Phase::Preparing => Phase::Announced,
            Phase::Announced => Phase::Switched,
            Phase::Switched => Phase::Reassigning,
            Phase::Reassigning => Phase::Stable,
            Phase::Stable => Phase::Preparing,
        };
        Self { generation: self.generation + u32::from(phase == Phase::Preparing), phase }
    }

    pub fn is_stable(self) -> bool {
        self.phase == Phase::Stable
    }

    /// The newest generation whose router searches use to find a query's home cell.
    pub fn searched_generation(self) -> u32 {
        self.generation - u32::from(self.phase < Phase::Announced)
    }

    /// The generation whose router writes use to find a vector's home cell.
    pub fn written_generation(self) -> u32 {
        self.generation - u32::from(self.phase < Phase::Switched)
    }
}
