//! What the batches of a damaged log still say about each replica. Unlike `recovery`, it goes on past a gap.

use std::collections::BTreeMap;

use bytes::Bytes;
use trellis_types::format::{self, Unreadable};

use super::{LogRecord, RecordBatch};
use crate::GroupId;
use crate::output::Checkpoint;
use crate::wire::LogEntry;

#[derive(Default)]
pub struct LoggedReplica {
    checkpoint: Option<Checkpoint>,
    entries: BTreeMap<u64, LogEntry>,
    commit: u64,
}

impl LoggedReplica {
    /// The replicas that these batches leave, in each incarnation. They must be in order.
    pub fn all_in<'a>(
        batches: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Vec<(GroupId, Self)>, Unreadable> {
        let mut all = BTreeMap::<_, Self>::new();
        for batch in batches {
            let RecordBatch { incarnation, records, .. } = format::decode(batch)?;
            for record in records {
                match record {
                    LogRecord::Base { group, checkpoint, .. } => {
                        all.entry((group, incarnation)).or_default().checkpoint = Some(checkpoint)
                    }
                    LogRecord::State { group, state } => {
                        all.entry((group, incarnation)).or_default().commit = state.commit
                    }
                    LogRecord::Entries { group, first_index, entries } => {
                        let logged = &mut all.entry((group, incarnation)).or_default().entries;
                        logged.split_off(&first_index);
                        logged.extend((first_index..=u64::MAX).zip(entries));
                    }
                    LogRecord::Cleared { group } => {
                        all.entry((group, incarnation)).or_default().entries.clear()
                    }
                    LogRecord::Dropped { group } => _ = all.remove(&(group, incarnation)),
                    _ => {}
                }
            }
        }
        Ok(all.into_iter().map(|((group, _), replica)| (group, replica)).collect())
    }

    pub fn manifest(&self) -> Option<Bytes> {
        self.checkpoint.as_ref().map(|checkpoint| checkpoint.manifest.clone())
    }

    /// The host's entries after the checkpoint, each with whether it is known to be committed.
    pub fn entries(&self) -> impl Iterator<Item = (Bytes, bool)> {
        let entries = self.unapplied().filter(|(_, entry)| !entry.is_membership);
        entries.map(|(&index, entry)| (entry.data.clone(), index <= self.commit))
    }

    /// The term and index of the last entry. Of two replicas, the one with the later end is newer.
    pub fn end(&self) -> (u64, u64) {
        let last = self.unapplied().last().map(|(&index, entry)| (entry.term, index));
        last.or(self.checkpoint.as_ref().map(|it| (it.term, it.index))).unwrap_or_default()
    }

    /// Whether it has a checkpoint, and lacks none of the entries that are known to follow it.
    pub fn is_whole(&self) -> bool {
        let last = self.end().1.max(self.commit);
        (self.checkpoint.as_ref())
            .is_some_and(|it| it.index.saturating_add(self.unapplied().count() as u64) >= last)
    }

    fn unapplied(&self) -> impl Iterator<Item = (&u64, &LogEntry)> {
        let first = self.checkpoint.as_ref().map_or(0, |it| it.index.saturating_add(1));
        self.entries.range(first..)
    }
}
