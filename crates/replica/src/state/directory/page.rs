//! Listing a directory's ids in order, a page at a time.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trellis_store::Result;

use super::excerpt::STRETCH_ROWS;
use super::{Directory, Excerpt};

/// All the ids from some first one up to `next`, or to the end if there is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdPage {
    pub ids: BTreeSet<u64>,
    pub next: Option<u64>,
}

impl IdPage {
    /// Takes in another directory's page from the same first id, as far as both reach.
    pub(crate) fn merge(&mut self, other: Self) {
        self.ids.extend(other.ids);
        self.end_before(other.next);
    }

    fn end_before(&mut self, id: Option<u64>) {
        self.next = self.next.into_iter().chain(id).min();
        if let Some(next) = &self.next {
            self.ids.split_off(next);
        }
    }
}

/// A page whose part in RAM has been gathered, and whose part on disk is yet to be read.
pub(crate) struct UnreadPage {
    excerpt: Excerpt,
    page: IdPage,
}

impl Directory {
    /// `writing` are listed too: a write is saved a moment before the directory records it.
    pub fn page(&self, from: u64, writing: impl Iterator<Item = u64>) -> UnreadPage {
        let stretch = self.stretch_from(from);
        let ids = writing.filter(|id| stretch.contains(id)).collect();
        let page = IdPage { ids, next: stretch.end().checked_add(1) };
        UnreadPage { excerpt: self.excerpt(stretch), page }
    }
}

impl UnreadPage {
    /// Blocks on a read.
    pub fn read(self) -> Result<IdPage> {
        let Self { excerpt, mut page } = self;
        page.ids.extend(excerpt.read()?.into_iter().map(|(id, _)| id));
        page.end_before(page.ids.iter().nth(STRETCH_ROWS).copied());
        Ok(page)
    }
}
