//! Listing a directory's ids in order, a page at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_store::Result;

use super::{Directory, ROWS_PER_BLOCK, Table};

const PAGE_BLOCKS: usize = 8;
const MAX_PAGE_IDS: usize = PAGE_BLOCKS * ROWS_PER_BLOCK;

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
    from: u64,
    table: Option<Arc<Table>>,
    /// Oldest first: an id, and whether it is listed.
    changes: Vec<(u64, bool)>,
    /// The first id of the patch that is left out of `changes`.
    next: Option<u64>,
}

impl Directory {
    /// `writing` are listed too: a write is saved a moment before the directory records it.
    pub fn page(&self, from: u64, writing: impl Iterator<Item = u64>) -> UnreadPage {
        let patch = &self.patch[self.patch.partition_point(|&(id, _)| id < from)..];
        let patched = patch.iter().take(MAX_PAGE_IDS).map(|(id, new)| (*id, new.is_some()));
        let recent = self.recent.iter().map(|(&id, new)| (id, new.is_some()));
        let changes = patched.chain(recent).chain(writing.map(|id| (id, true)));
        UnreadPage {
            from,
            table: self.table.clone(),
            changes: changes.filter(|&(id, _)| id >= from).collect(),
            next: patch.get(MAX_PAGE_IDS).map(|&(id, _)| id),
        }
    }
}

impl UnreadPage {
    /// Blocks on a read.
    pub fn read(self) -> Result<IdPage> {
        let mut page = IdPage { ids: BTreeSet::new(), next: self.next };
        if let Some(table) = self.table.filter(|table| self.from <= table.fences.last_id) {
            let first = table.block_of(self.from).unwrap_or(0);
            let ids = table.read(first, PAGE_BLOCKS)?.into_iter().map(|(id, _)| id);
            page.ids.extend(ids.filter(|&id| id >= self.from));
            page.end_before(table.fences.first_ids.get(first + PAGE_BLOCKS).copied());
        }
        for (id, is_listed) in self.changes {
            if is_listed {
                page.ids.insert(id)
            } else {
                page.ids.remove(&id)
            };
        }
        page.end_before(page.ids.iter().nth(MAX_PAGE_IDS).copied());
        Ok(page)
    }
}
