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
    /// A voter has two grantors, and a read replica three.
    pub ends: SmallVec<[ClockReading; 3]>,
}

impl InlineGrantors {
    /// Has each grant end no later than its grantor's reading in `limits`, which are in the order of their servers.
    pub fn end_by(&mut self, limits: &[ClockReading]) {
        for end in self.0.iter_mut().flat_map(|quorum| &mut quorum.ends) {
            if let Ok(at) = limits.binary_search_by_key(&end.server, |limit| limit.server)
                && limits[at].is_before(end)
            {
                *end = limits[at];
            }
        }
    }
}

impl From<&Grantors> for InlineGrantors {
    fn from(grantors: &Grantors) -> Self {
        let inline = |it: &Quorum| InlineQuorum { needed: it.needed, ends: it.ends[..].into() };
        Self(grantors.0.iter().map(inline).collect())
    }
}
