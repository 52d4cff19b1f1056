//! What has changed in a graph, slab by slab, so that a checkpoint needs to save only the changes.

use rustc_hash::FxHashMap;
use trellis_types::Address;

use crate::graph::Graph;
use crate::slab::{SlabChanges, SlabId};

/// Every change to a graph's slabs, except changes to the places of records, which the store itself
/// makes and saves.
#[derive(Clone, Debug, Default)]
pub struct Journal {
    slabs: FxHashMap<SlabId, SlabChanges>,
    pub(crate) inserted: Vec<Address>,
    bytes: usize,
}

impl Journal {
    /// A slab's changes, as [`Slab::replay`](crate::Slab::replay) takes them.
    pub fn changes(&self, slab: SlabId) -> &[u8] {
        self.slabs.get(&slab).map_or(&[], |changes| &changes.0)
    }

    /// The addresses at which vertices were inserted. Some of those vertices may have been deleted
    /// since.
    pub fn inserted(&self) -> &[Address] {
        &self.inserted
    }

    /// The size of all slabs' changes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn note(&mut self, slab: SlabId, write: impl FnOnce(&mut SlabChanges)) {
        let changes = self.slabs.entry(slab).or_default();
        let before = changes.0.len();
        write(changes);
        self.bytes += changes.0.len() - before;
    }
}

impl Graph {
    /// Begins a new journal, and returns the previous one. A graph keeps no journal until this is
    /// first called.
    pub fn rotate_journal(&mut self) -> Journal {
        self.journal.replace(Journal::default()).unwrap_or_default()
    }

    pub fn journal_bytes(&self) -> usize {
        self.journal.as_ref().map_or(0, Journal::bytes)
    }
}
