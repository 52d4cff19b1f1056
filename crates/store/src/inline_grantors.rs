//! A lease's [`Grantors`], as a value that is usually copied without an allocation.
//!
//! Every visit takes those of several replicas. If it shared them, each count of references would move
//! between the cores of all search threads.

use smallvec::SmallVec;
use trellis_types::{ClockReading, Grantors, Quorum};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct InlineGrantors(pub SmallVec<[InlineQuorum; 1]>);

/// See [`Quorum`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InlineQuorum {
    pub needed: usize,
    pub ends: SmallVec<[ClockReading; 2]>,
}

impl From<&Grantors> for InlineGrantors {
    fn from(grantors: &Grantors) -> Self {
        let inline = |it: &Quorum| InlineQuorum { needed: it.needed, ends: it.ends[..].into() };
        Self(grantors.0.iter().map(inline).collect())
    }
}
