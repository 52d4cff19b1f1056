//! The time within which a deleted point leaves a server's files, and how that is shared out.
//!
//! Its code is needed until a round of reclaiming frees its slot. At worst it waits for the end of one
//! round, for the start of the next, and for the end of that. Then its replica's files and the log are
//! rewritten without it. Over a third of the time is left for the work itself. See journal/erasure.md.

use std::time::Duration;

/// Why a replica's files are to be rewritten without their garbage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ErasureReason {
    Due,
    /// Deletes are how an operator makes room, so they must not wait for their time.
    FullDisk,
}

#[derive(Clone, Copy, Debug)]
pub struct EraseWithin(pub Duration);

impl EraseWithin {
    /// The longest that tombstones wait for a round to begin, and that a round goes on before it is overdue.
    pub fn round_period(self) -> Duration {
        self.0 / 10
    }

    /// How often files that may hold a deleted point are replaced.
    pub fn rewrite_period(self) -> Duration {
        self.0 / 3
    }
}

impl Default for EraseWithin {
    fn default() -> Self {
        Self(Duration::from_secs(24 * 3600))
    }
}
