//! Checkpoints and snapshots. A checkpoint lets the log on disk be truncated. A snapshot is a
//! checkpoint that is offered to a member that needs entries older than the leader's tail, which is
//! the part of the log that it keeps in RAM.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::StateRole;

use super::{Group, start_raft};
use crate::GroupId;
use crate::effects::Effects;
use crate::log::{HardState, LogRecord, RecoveredGroup};
use crate::membership::MemberId;
use crate::output::{Checkpoint, GroupEvent, Mark, Snapshot};
use crate::wire::GroupMessage;
use crate::witness::BootId;

/// A replica keeps `tail_bytes` divided by this even if no member needs those entries, in case one
/// turns out to need them after a change of leader.
const SPARE_TAIL_DIVISOR: u64 = 16;
/// How many times `tail_bytes` the tail may grow to for a member that is running and catching up.
/// If the tail were trimmed past the snapshot that the member is fetching, the member would have to
/// fetch another, and might never catch up.
const CATCH_UP_TAIL_FACTOR: u64 = 8;

/// The latest checkpoint, from which a restart would begin.
pub(super) struct SavedCheckpoint {
    checkpoint: Checkpoint,
    /// The group's `applied_bytes` at the checkpoint.
    applied_bytes: u64,
    /// The oldest batch that may hold an entry after the checkpoint.
    pub needs_batch: Option<u64>,
    /// A restart would apply the entries after the checkpoint at least this far.
    pub logged_commit: u64,
    /// The applied index at the last [`Group::log_commit_if_idle`].
    applied_at_turn: u64,
    /// The index and manifest of each checkpoint whose log record is not synced yet, and the batch
    /// that holds the record.
    unsynced: VecDeque<(u64, Bytes, u64)>,
}

impl SavedCheckpoint {
    pub fn new(durable: &RecoveredGroup) -> Self {
        Self {
            checkpoint: durable.checkpoint.clone(),
            applied_bytes: 0,
            logged_commit: durable.state.commit,
            applied_at_turn: 0,
            needs_batch: durable.entries.front().map(|&(_, batch)| batch),
            unsynced: VecDeque::new(),
        }
    }
}

fn with_empty_log(member: MemberId, checkpoint: Checkpoint, vote: (u64, u64)) -> RecoveredGroup {
    let (term, vote) = if vote.0 >= checkpoint.term { vote } else { (checkpoint.term, 0) };
    let state = HardState { term, vote, commit: checkpoint.index };
    RecoveredGroup { member, checkpoint, state, entries: VecDeque::new() }
}

impl Group {
    /// Starts a member that has never run, from the group's first checkpoint or a snapshot.
    pub fn create(from: Snapshot, boot_id: BootId, tail_bytes: u64, effects: &mut Effects) -> Self {
        let Snapshot { group, to, checkpoint } = from;
        let durable = with_empty_log(to.id, checkpoint, (0, 0));
        let mut group = Self::new(group, durable, boot_id, tail_bytes);
        group.paused_until_batch = Some(group.save_checkpoint(effects));
        group.expect_first_leader();
        group
    }

    pub fn id(&self) -> GroupId {
        self.id
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.saved.checkpoint
    }

    pub fn needs_batch(&self) -> Option<u64> {
        self.saved.needs_batch
    }

    pub(super) fn bytes_since_checkpoint(&self) -> u64 {
        self.applied_bytes - self.saved.applied_bytes
    }

    /// Logs this replica's checkpoint and hard state, which is all of its durable state except its
    /// entries. Returns the batch that holds them.
    pub fn restate(&mut self, effects: &mut Effects) -> u64 {
        let checkpoint = self.checkpoint().clone();
        effects.log.push(LogRecord::Base { group: self.id, member: self.me, checkpoint });
        self.log_state(effects)
    }

    /// Logs the commit index, if no entry has done so since the last call. Otherwise a replica that
    /// restarts with no majority could not apply its last deletes, and so not erase their points.
    pub fn log_commit_if_idle(&mut self, is_disk_full: bool, effects: &mut Effects) {
        let applied = self.applied();
        let earlier = std::mem::replace(&mut self.saved.applied_at_turn, applied);
        if self.saved.logged_commit < earlier && !is_disk_full {
            self.log_state(effects);
        }
    }

    fn log_state(&mut self, effects: &mut Effects) -> u64 {
        // Raft may have committed entries that it has yet to hand over for the log, and in a replica
        // that has halted it never will.
        let mut record = self.state_record();
        if let LogRecord::State { state, .. } = &mut record {
            state.commit = state.commit.min(self.node.raft.raft_log.unstable.offset - 1);
            self.saved.logged_commit = state.commit;
        }
        effects.log.push(record)
    }

    fn save_checkpoint(&mut self, effects: &mut Effects) -> u64 {
        let batch = self.restate(effects);
        let Checkpoint { index, manifest, .. } = &self.saved.checkpoint;
        self.saved.unsynced.push_back((*index, manifest.clone(), batch));
        batch
    }

    pub(super) fn announce_saved_checkpoints(&mut self, effects: &mut Effects) {
        let unsynced = &mut self.saved.unsynced;
        while let Some((index, manifest, _)) =
            unsynced.pop_front_if(|(.., b)| effects.log.is_synced(*b))
        {
            effects.tell(self.id, GroupEvent::CheckpointSaved { index, manifest });
        }
    }

    pub fn mark(&self, next_batch: u64) -> Mark {
        let index = self.applied();
        Mark {
            group: self.id,
            index,
            member: self.me,
            term: self.node.raft.raft_log.term(index).expect("the tail keeps the applied term"),
            membership: self.membership.clone(),
            terms: self.terms.clone(),
            batch: self.node.store().batch_of(index + 1).unwrap_or(next_batch),
            applied_bytes: self.applied_bytes,
        }
    }

    pub fn checkpointed(&mut self, mark: Mark, manifest: Bytes, effects: &mut Effects) -> bool {
        let Mark { index, member, term, membership, terms, batch, applied_bytes, .. } = mark;
        if member != self.me || index < self.checkpoint().index {
            return false;
        }
        self.saved.checkpoint = Checkpoint { index, term, membership, manifest, terms };
        self.saved.applied_bytes = applied_bytes;
        // The entries may have been relogged.
        let batch = batch.max(self.saved.needs_batch.unwrap_or(0));
        self.saved.needs_batch = (self.last_index() > index).then_some(batch);
        self.save_checkpoint(effects);
        true
    }

    pub(super) fn trim_tail(&mut self) {
        let applied = self.applied();
        let (mut on_every_disk, mut on_running_disks) = (applied, applied);
        if let Some(leadership) = &self.leadership {
            for id in self.others() {
                on_every_disk = on_every_disk.min(self.matched(id));
                if leadership.absent.contains(&id) || leadership.is_responsive(id) {
                    on_running_disks = on_running_disks.min(self.matched(id));
                }
            }
        } else {
            // A follower keeps the entries that other members have yet to apply, so that it need
            // not send them a snapshot if it becomes the leader.
            on_every_disk =
                self.others().map(|id| self.leases.applied_by(id)).fold(applied, u64::min);
        }
        let tail = self.node.mut_store();
        tail.trim(on_every_disk, self.tail_bytes / SPARE_TAIL_DIVISOR);
        tail.trim(on_running_disks, self.tail_bytes);
        tail.trim(applied, self.tail_bytes * CATCH_UP_TAIL_FACTOR);
    }

    /// Offers a snapshot to each member that needs one. Asks the host for a checkpoint if the last
    /// is too old to offer, or if the log has grown too long.
    pub fn tend_checkpoint(&mut self, is_disk_full: bool, effects: &mut Effects) {
        let overdue = self.is_overdue(&effects.log, is_disk_full);
        let behind: Vec<_> = self.others().filter(|&id| self.needs_snapshot(id)).collect();
        // The tail must still reach back to the snapshot when the member has fetched it.
        let reachable = self.checkpoint().index + 1 >= self.node.raft.raft_log.first_index();
        let recent = reachable && self.bytes_since_checkpoint() < self.tail_bytes / 2;
        let is_awaited = !behind.is_empty() && !recent;
        if (overdue || is_awaited) && self.applied() > self.checkpoint().index {
            effects.tell(self.id, GroupEvent::CheckpointWanted { is_awaited });
        }
        for to in behind.into_iter().filter(|_| reachable).flat_map(|id| self.membership.get(id)) {
            let snapshot = Snapshot { group: self.id, to, checkpoint: self.checkpoint().clone() };
            self.send(to.id, GroupMessage::Offer(Box::new(snapshot)), effects);
            effects.tell(self.id, GroupEvent::Offered);
        }
    }

    fn needs_snapshot(&self, id: MemberId) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let raft = &self.node.raft;
        let beyond_tail = |peer: &raft::Progress| peer.next_idx < raft.raft_log.first_index();
        leadership.absent.contains(&id)
            || leadership.is_responsive(id) && raft.prs().get(id.to_raft()).is_some_and(beyond_tail)
    }

    /// Whether this replica must install a checkpoint, because its log lacks the checkpoint's last
    /// entry. If the log has that entry, this only commits up to it. The log must then be kept,
    /// since the replica may have acknowledged later entries.
    pub(super) fn needs(&mut self, checkpoint: &Checkpoint) -> bool {
        if self.node.raft.state == StateRole::Leader {
            return false;
        }
        let log = &mut self.node.raft.raft_log;
        log.maybe_commit(checkpoint.index, checkpoint.term);
        self.needs_advance = true;
        log.committed < checkpoint.index
    }

    /// Restarts Raft from a snapshot. No term is checked, because a checkpoint holds only committed
    /// entries, whoever sent it and however long ago. The grants that this replica has given and
    /// holds stay valid.
    pub fn install(&mut self, checkpoint: Checkpoint, effects: &mut Effects) -> bool {
        if self.is_halted || !self.needs(&checkpoint) {
            return false;
        }
        let commit = self.commit();
        if checkpoint.terms.at(commit.index) != Some(commit.term) {
            self.announce_discarding(effects);
        }
        self.leases.log_cut_after(checkpoint.index);
        self.leases.set_applied(checkpoint.index);
        self.membership = checkpoint.membership.clone();
        self.is_lease_steady = false;
        self.revival.unlogged = None;
        self.terms = checkpoint.terms_so_far();
        self.saved.checkpoint = checkpoint.clone();
        self.saved.applied_bytes = self.applied_bytes;
        self.saved.needs_batch = None;
        let vote = (self.node.raft.term, self.node.raft.vote);
        self.node = start_raft(with_empty_log(self.me, checkpoint, vote));
        self.unsynced.clear();
        self.held.clear();
        effects.log.push(LogRecord::Cleared { group: self.id });
        self.paused_until_batch = Some(self.save_checkpoint(effects));
        true
    }
}
