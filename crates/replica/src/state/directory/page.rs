//! Listing a directory's ids in order, a page at a time.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trellis_store::Result;
use trellis_types::PointKey;

use super::range_scan::ID_RANGE_ROWS;
use super::{Directory, RangeScan};

/// A page of ids: all those from the requested first id up to, but not including, `next`. If `next`
/// is `None`, this is the last page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdPage {
    pub ids: BTreeSet<PointKey>,
    pub next: Option<PointKey>,
    /// A partition of the collection is lost, and its vectors' ids are missing from every page.
    pub is_partial: bool,
}

impl IdPage {
    /// Merges in another directory's page from the same first id. The result ends where the shorter
    /// page does.
    pub(crate) fn merge(&mut self, other: Self) {
        self.is_partial |= other.is_partial;
        self.ids.extend(other.ids);
        self.end_before(other.next);
    }

    fn end_before(&mut self, id: Option<PointKey>) {
        self.next = self.next.into_iter().chain(id).min();
        if let Some(next) = &self.next {
            self.ids.split_off(next);
        }
    }
}

/// A page whose part in RAM has been gathered, and whose part on disk is yet to be read.
pub(crate) struct UnreadPage {
    range_scan: RangeScan,
    writing: Vec<(PointKey, bool)>,
    next: Option<PointKey>,
}

impl Directory {
    /// Prepares the page that starts at `from`. `writing` has the ids with a write under way, and
    /// whether each exists after it. Such a write is certain to finish and may already have been
    /// acknowledged, so it overrides the directory's entry.
    pub fn page(
        &self,
        from: PointKey,
        writing: impl Iterator<Item = (PointKey, bool)>,
    ) -> UnreadPage {
        let id_range = self.id_range_from(from);
        let writing = writing.filter(|(id, _)| id_range.contains(id)).collect();
        let next = id_range.end().next();
        UnreadPage { range_scan: self.range_scan(id_range), writing, next }
    }
}

impl UnreadPage {
    /// Completes the page, blocking on a read of the table.
    pub fn read(self) -> Result<IdPage> {
        let Self { range_scan, writing, next } = self;
        let ids = range_scan.read()?.into_iter().map(|(id, _)| id).collect();
        let mut page = IdPage { ids, next, is_partial: false };
        for (id, exists) in writing {
            if exists {
                page.ids.insert(id);
            } else {
                page.ids.remove(&id);
            }
        }
        page.end_before(page.ids.iter().nth(ID_RANGE_ROWS).copied());
        Ok(page)
    }
}
