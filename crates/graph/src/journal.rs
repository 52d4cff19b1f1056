//! What has changed in a graph, shelf by shelf, so that a checkpoint need save nothing else.

use rustc_hash::FxHashMap;
use trellis_types::Address;

use crate::graph::Graph;
use crate::shelf::{Changes, ShelfId};

/// Every change but those of places, which the store itself makes and saves.
#[derive(Clone, Debug, Default)]
pub struct Journal {
    shelves: FxHashMap<ShelfId, Changes>,
    pub(crate) inserted: Vec<Address>,
    bytes: usize,
}

impl Journal {
    /// A shelf's changes, as [`Shelf::replay`](crate::Shelf::replay) takes them.
    pub fn changes(&self, shelf: ShelfId) -> &[u8] {
        self.shelves.get(&shelf).map_or(&[], |changes| &changes.0)
    }

    /// Where vertices were inserted. They may have gone since.
    pub fn inserted(&self) -> &[Address] {
        &self.inserted
    }

    /// The size of all shelves' changes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn note(&mut self, shelf: ShelfId, write: impl FnOnce(&mut Changes)) {
        let changes = self.shelves.entry(shelf).or_default();
        let before = changes.0.len();
        write(changes);
        self.bytes += changes.0.len() - before;
    }
}

impl Graph {
    /// Begins a new journal, and returns the last. A graph keeps none until this is first called.
    pub fn turn_journal(&mut self) -> Journal {
        self.journal.replace(Journal::default()).unwrap_or_default()
    }

    pub fn journal_bytes(&self) -> usize {
        self.journal.as_ref().map_or(0, Journal::bytes)
    }
}
