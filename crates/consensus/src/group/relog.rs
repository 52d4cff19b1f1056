//! Keeps one replica from pinning the log that all of a server's groups share.
//!
//! A checkpoint covers only applied entries. A group with no majority cannot commit its last ones,
//! and a replica that has halted or is damaged takes no checkpoint at all. So when such entries get
//! old they are *relogged*: written again at the end of the log, where recovery takes them in place
//! of the old copies. Those that have left the tail are first read back from the disk.

use super::Group;
use super::tail::entry_bytes;
use crate::effects::Effects;
use crate::log::{LogBatcher, LogRecord, RecoveredGroup};
use crate::wire::LogEntry;

/// This much may be relogged however short the log is. It is more than a leader leaves uncommitted.
const ALWAYS_RELOGGED_BYTES: u64 = 16 << 20;

impl Group {
    /// Whether the replica needs more of the log than it should. On a full disk, that is anything
    /// from before the last restatement.
    pub(super) fn is_overdue(&self, log: &LogBatcher, is_disk_full: bool) -> bool {
        let is_old =
            |batch| log.is_overdue(batch) || is_disk_full && log.restatements_since(batch) > 0;
        self.needs_batch().is_some_and(is_old)
    }

    fn is_relog_due(&self, log: &LogBatcher, is_disk_full: bool) -> bool {
        let Some(batch) = self.needs_batch() else { return false };
        let may_checkpoint = !self.is_halted && self.applied() > self.checkpoint().index;
        let is_stuck = self.is_overdue(log, is_disk_full) && !may_checkpoint;
        // Relogging takes room before it frees any.
        let most_bytes = match log.is_overdue(batch) {
            true => log.target_bytes().max(ALWAYS_RELOGGED_BYTES),
            false => log.step_bytes(),
        };
        let unapplied = self.node.store().after(self.applied()).map(|e| entry_bytes(&e.data));
        (is_stuck || log.is_long_overdue(batch)) && {
            let bytes = self.bytes_since_checkpoint() + unapplied.sum::<u64>();
            bytes <= most_bytes && log.has_room_to_repeat(bytes)
        }
    }

    fn is_all_in_tail(&self) -> bool {
        self.node.store().before().0 <= self.checkpoint().index
    }

    pub fn relog_if_due(&mut self, is_disk_full: bool, effects: &mut Effects) {
        if self.is_all_in_tail() && self.is_relog_due(&effects.log, is_disk_full) {
            self.relog(Vec::new(), effects);
        }
    }

    pub fn wants_read_back(&self, log: &LogBatcher, is_disk_full: bool) -> bool {
        !self.is_all_in_tail() && self.is_relog_due(log, is_disk_full)
    }

    /// Relogs with the help of what the disk held a while ago, if that still meets the tail.
    pub fn relog_from(&mut self, disk: RecoveredGroup, effects: &mut Effects) {
        let (own, (last, last_term)) = (self.checkpoint().index, self.node.store().before());
        let entries = (disk.checkpoint.index + 1..).zip(disk.entries);
        let wanted = entries.filter(|&(index, _)| own < index && index <= last);
        let trimmed = Vec::from_iter(wanted.map(|(_, (entry, _))| entry));
        // Two logs that agree on the term of an entry agree on all entries up to it.
        if disk.member == self.me
            && own + trimmed.len() as u64 == last
            && trimmed.last().is_some_and(|entry| entry.term == last_term)
        {
            self.relog(trimmed, effects);
        }
    }

    /// `entries` are those between the checkpoint and the tail.
    fn relog(&mut self, mut entries: Vec<LogEntry>, effects: &mut Effects) {
        let index = self.checkpoint().index;
        entries.extend(self.node.store().after(index).cloned());
        let bytes = entries.iter().map(|entry| entry_bytes(&entry.data)).sum();
        if !effects.log.has_room_to_repeat(bytes) {
            return;
        }
        effects.log.relogging_room =
            effects.log.relogging_room.map(|room| room.saturating_sub(bytes));
        let record = LogRecord::Entries { group: self.id, first_index: index + 1, entries };
        self.saved.needs_batch = Some(effects.log.push_again(record));
    }
}
