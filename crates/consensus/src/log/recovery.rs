//! Rebuilds a server's durable state from the batches of its log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trellis_types::ServerId;
use trellis_types::format::{self, Unreadable};

use super::digests::Digests;
use super::{BatchOpening, Doubt, HardState, LogBatcher, LogRecord, RecordBatch};
use crate::GroupId;
use crate::membership::{MemberId, Membership};
use crate::notaries::Committees;
use crate::output::Checkpoint;
use crate::wire::{LogEntry, MAX_COUNTER};
use crate::witness::{Incarnation, Witness};

/// Why a server cannot start from its log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLog {
    /// The log cannot be trusted. The server must start again with an empty one.
    #[error("the log is damaged: {0}")]
    Damaged(&'static str),
    /// Another build may have written the log, so it must be kept.
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
}

/// The state that has been recovered from the log so far. The default is that of an empty disk.
#[derive(Debug, Default)]
pub struct Recovery {
    /// `None` on an empty disk.
    pub(crate) incarnation: Option<Incarnation>,
    pub(crate) directory: Option<u64>,
    /// What that identity is by now, if the log has yet to say so.
    pub(crate) renamed_directory: Option<u64>,
    first_batch: u64,
    batch_bytes: Vec<u32>,
    position: u64,
    digests: Digests,
    pub(crate) groups: BTreeMap<GroupId, Fragments>,
    pub(crate) retired: BTreeMap<GroupId, u32>,
    pub(crate) witness: Witness,
    pub(crate) committees: Option<Committees>,
    pub(crate) doubt: Option<Doubt>,
}

/// The records that have been read for one group. Its entries may come before its `Base` record, if
/// the batch with the previous `Base` has been dropped.
#[derive(Debug, Default)]
pub(crate) struct Fragments {
    base: Option<(MemberId, Checkpoint)>,
    state: HardState,
    first_index: u64,
    entries: VecDeque<(LogEntry, u64)>,
}

/// A replica's durable state.
pub(crate) struct RecoveredGroup {
    pub member: MemberId,
    pub checkpoint: Checkpoint,
    pub state: HardState,
    /// The entries after the checkpoint, each with the batch that holds it.
    pub entries: VecDeque<(LogEntry, u64)>,
}

impl RecoveredGroup {
    /// The servers of the last membership that is known to be committed, and of any after it.
    pub fn servers(&self) -> BTreeSet<ServerId> {
        let mut servers = self.checkpoint.membership.servers();
        let entries = self.entries.iter().zip(self.checkpoint.index + 1..);
        for ((entry, _), index) in entries.filter(|((entry, _), _)| entry.is_membership) {
            // An entry that cannot be decoded halts the replica when it is applied.
            let Ok(membership) = Membership::decode(&entry.data) else { break };
            if index <= self.state.commit {
                servers.clear();
            }
            servers.extend(membership.servers());
        }
        servers
    }
}

impl Recovery {
    /// The incarnation that wrote a record of the log. Clients are never told it.
    pub fn signature(mut record: &[u8]) -> Option<u64> {
        format::take::<BatchOpening>(&mut record).ok().map(|opening| opening.incarnation.0)
    }

    /// Takes in the log's next record, which must be durable, and returns its batch number.
    pub fn replay(&mut self, record: &[u8]) -> Result<u64, BadLog> {
        let batch: RecordBatch = format::decode(record)?;
        if self.batch_bytes.is_empty() {
            self.first_batch = batch.number.min(MAX_COUNTER);
        }
        if batch.number != self.first_batch + self.batch_bytes.len() as u64 {
            return Err(BadLog::Damaged("a batch is missing"));
        }
        self.batch_bytes.push(u32::try_from(record.len()).unwrap_or(u32::MAX));
        self.position = batch.position;
        self.digests.note(batch.number, batch.position, record);
        if self.incarnation.replace(batch.incarnation) != Some(batch.incarnation) {
            self.groups.clear();
            self.retired.clear();
            (self.committees, self.doubt) = (None, None);
        }
        for record in batch.records {
            self.replay_record(record, batch.number)?;
        }
        Ok(batch.number)
    }

    fn replay_record(&mut self, record: LogRecord, batch: u64) -> Result<(), BadLog> {
        match record {
            LogRecord::Base { group, member, checkpoint } => {
                let group = self.groups.entry(group).or_default();
                while group.first_index <= checkpoint.index && group.entries.pop_front().is_some() {
                    group.first_index += 1;
                }
                group.base = Some((member, checkpoint));
            }
            LogRecord::State { group, state } => {
                self.groups.entry(group).or_default().state = state
            }
            LogRecord::Entries { group, first_index, entries } => {
                let group = self.groups.entry(group).or_default();
                let kept = first_index.saturating_sub(group.first_index) as usize;
                if first_index >= MAX_COUNTER {
                    return Err(BadLog::Damaged("an index is absurd"));
                } else if group.entries.is_empty() || kept == 0 {
                    group.first_index = first_index;
                } else if kept > group.entries.len() {
                    return Err(BadLog::Damaged("entries are missing"));
                }
                group.entries.truncate(kept);
                group.entries.extend(entries.into_iter().map(|entry| (entry, batch)));
            }
            LogRecord::Cleared { group } => self.groups.entry(group).or_default().entries.clear(),
            LogRecord::Dropped { group } => _ = self.groups.remove(&group),
            LogRecord::Retired { group, serial } => _ = self.retired.insert(group, serial),
            LogRecord::Directory(identity) => self.directory = Some(identity),
            LogRecord::Witnesses(list) => self.committees = Some(list.into_committees()),
            LogRecord::Notaries(committees) => self.committees = Some(committees),
            LogRecord::Digest { server, digest } => self.witness.restore_digest(server, digest),
            LogRecord::Doubt(doubt) => self.doubt = doubt,
            LogRecord::Witnessed { server, incarnations } => {
                self.witness.restore(server, incarnations)
            }
        }
        Ok(())
    }

    /// Notes that the directory which had the identity `former` now has the identity `present`.
    pub fn rename_directory(&mut self, former: u64, present: u64) {
        self.renamed_directory = (self.directory == Some(former)).then_some(present);
    }

    /// Forgets all other groups, to save memory when only these are wanted.
    pub fn retain(&mut self, groups: &[GroupId]) {
        self.groups.retain(|group, _| groups.contains(group));
    }

    /// A batcher that carries on where the replayed log ends.
    pub(crate) fn resume_log(&self, log_bytes: u64) -> LogBatcher {
        let mut log =
            LogBatcher::resume(self.first_batch, &self.batch_bytes, self.position, log_bytes);
        log.digests = self.digests.clone();
        log
    }
}

impl Fragments {
    pub fn finish(self) -> Result<RecoveredGroup, BadLog> {
        let Self { base, mut state, first_index, entries } = self;
        let (member, checkpoint) = base.ok_or(BadLog::Damaged("a group has no checkpoint"))?;
        if !checkpoint.is_valid() || member.serial == 0 || state.term >= MAX_COUNTER {
            return Err(BadLog::Damaged("a group's state is absurd"));
        }
        let follows_checkpoint = entries.is_empty() || first_index == checkpoint.index + 1;
        if !follows_checkpoint || state.commit > checkpoint.index + entries.len() as u64 {
            return Err(BadLog::Damaged("entries are missing"));
        }
        state.commit = state.commit.max(checkpoint.index);
        Ok(RecoveredGroup { member, checkpoint, state, entries })
    }
}
