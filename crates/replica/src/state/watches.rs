//! What a partition notes during a check, so that partitions can be compared although each is audited
//! at another moment.
//!
//! The directory's last version at the start is its *mark*. Entries and records up to the mark can
//! only disappear afterwards, and the watch lists those that may have.
//!
//! Since format 10 a watch is part of the replicated state, so it outlives any replica.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trellis_types::{Address, PointKey};

use super::{DirectoryEntry, DirectorySummary, PartitionState, StateEvent};
use crate::job::Asker;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum WatchStep {
    Begin,
    Align,
    End,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Watch {
    mark: u64,
    /// The writes that were under way at the start, and still are.
    unfinished: BTreeSet<PointKey>,
    changes: Changes,
    pub is_aligned: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// The checksum of the directory's entries up to the mark, without those in `removed`.
    pub checksum: u64,
    /// Entries up to the mark whose records a census may or may not have seen, with their checksums.
    pub removed: Vec<(Address, u64)>,
    /// The partition's slots that have been given a vertex.
    pub filled: Vec<Address>,
}

impl PartitionState {
    pub(super) fn step_watch(&mut self, asker: Asker, step: WatchStep) {
        match (step, self.protocol.watches.get_mut(&asker)) {
            (WatchStep::Begin, None) => _ = self.protocol.watches.insert(asker, Watch::new(self)),
            (WatchStep::Align, Some(watch)) => watch.align(),
            (WatchStep::End, _) => _ = self.protocol.watches.remove(&asker),
            (WatchStep::Begin, Some(_)) | (WatchStep::Align, None) => {}
        }
    }

    /// Shows the watches the events from this one on.
    pub(super) fn feed_watches(&mut self, first: usize) {
        for watch in self.protocol.watches.values_mut() {
            self.events[first..].iter().for_each(|event| watch.handle(event));
        }
    }
}

impl Watch {
    pub fn new(state: &PartitionState) -> Self {
        Self {
            mark: state.protocol.last_version,
            unfinished: state.protocol.intents.keys().copied().collect(),
            changes: Changes {
                checksum: state.directory.summary().checksum(),
                ..Changes::default()
            },
            is_aligned: false,
        }
    }

    /// The mark, once every version up to it has been stored.
    pub fn mark(&self) -> Option<u64> {
        self.unfinished.is_empty().then_some(self.mark)
    }

    /// Forgets the entries removed so far, which no census will see. Their slots may have been filled again
    /// within the mark of a watch that began later, and would then pass for theirs.
    pub fn align(&mut self) {
        if !std::mem::replace(&mut self.is_aligned, true) {
            self.changes.removed.clear();
        }
    }

    pub fn handle(&mut self, event: &StateEvent) {
        match *event {
            StateEvent::Inserted(address) => self.changes.filled.push(address),
            StateEvent::Relisted { id, old, new } => {
                let [old, new] = [old, new].map(|entry| self.marked(id, entry));
                old.iter().chain(&new).for_each(|(_, checksum)| self.changes.checksum ^= checksum);
                if !self.unfinished.remove(&id) {
                    self.changes.removed.extend(old);
                }
            }
            _ => {}
        }
    }

    pub fn changes(&self, state: &PartitionState) -> Changes {
        let mut changes = self.changes.clone();
        for (&id, intent) in &state.protocol.intents {
            if let Some((address, checksum)) = self.marked(id, intent.old) {
                changes.checksum ^= checksum;
                changes.removed.push((address, checksum));
            }
        }
        changes
    }

    fn marked(&self, id: PointKey, entry: Option<DirectoryEntry>) -> Option<(Address, u64)> {
        let entry = entry.filter(|entry| entry.version <= self.mark)?;
        Some((entry.address, DirectorySummary::checksum_of(id, entry)))
    }
}
