//! A starting server waits for its host to fill the cache of records, since searches that have to read
//! the disk would be late. Meanwhile it is not ready, and tells others that all of its replicas are cold.

use std::time::Duration;

use trellis_types::Moment;

/// A server goes on with a cold cache after this long, so that a slow disk cannot stop a rolling restart.
const LONGEST: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Warming {
    /// The replicas come first, since the cache gets only the memory that they leave.
    Awaited,
    Until(Moment),
    /// Or the host has no cache.
    #[default]
    Over,
}

impl Warming {
    pub fn revise(&mut self, has_replicas_up: bool, was_ever_ready: bool, now: Moment) {
        *self = match *self {
            _ if was_ever_ready => Self::Over,
            Self::Awaited if has_replicas_up => Self::Until(now + LONGEST),
            Self::Until(end) if now >= end => Self::Over,
            unchanged => unchanged,
        }
    }

    pub fn is_under_way(self) -> bool {
        matches!(self, Self::Until(_))
    }
}
