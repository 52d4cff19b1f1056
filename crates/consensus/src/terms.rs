//! The terms of a group's recent history, which a checkpoint keeps after the entries have gone.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// How many terms are remembered.
const MAX_TERMS: usize = 1024;

/// Each of the latest terms, oldest first, with the first index that is known to be of that term.
/// A replica compares them with its own log before it takes a snapshot, to notice a fork.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms(VecDeque<(u64, u64)>);

impl Terms {
    /// Notes the term of a committed entry. No entry may be skipped after the first.
    pub fn note(&mut self, index: u64, term: u64) {
        if self.0.back().is_none_or(|&(last, _)| last != term) {
            self.0.push_back((term, index));
            self.0.drain(..self.0.len().saturating_sub(MAX_TERMS));
        }
    }

    /// The first term after `term` in which an entry was committed.
    pub fn after(&self, term: u64) -> Option<u64> {
        self.0.iter().map(|&(later, _)| later).find(|&later| later > term)
    }

    /// The term of an entry no later than the last that was noted, unless it is too old.
    pub fn at(&self, index: u64) -> Option<u64> {
        self.0.iter().rfind(|&&(_, first)| first <= index).map(|&(term, _)| term)
    }
}
