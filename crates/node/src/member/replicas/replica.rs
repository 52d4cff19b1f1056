//! One local replica, between its Raft group and its state in memory. It passes Raft's events on to
//! the state, and holds them back while the state is not loaded or has not caught up.

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use trellis_consensus::{Checkpoint, GroupEvent};
use trellis_types::format::Unreadable;
use trellis_types::{Grantors, Moment, PartitionId};

use super::checkpoints::Checkpoints;
use super::repair::Damage;
use crate::member::{MemberContext, unreadable};

#[derive(Default)]
pub struct LocalReplica {
    pub id: PartitionId,
    pub checkpoints: Checkpoints,
    pub damage: Damage,
    presence: Presence,
    /// Committed entries for a state that is not in memory yet: the replica's own, or a peer's that
    /// is to replace it. In the first case they cost little, since Raft keeps them anyway until the
    /// next checkpoint.
    backlog: VecDeque<(u64, Bytes)>,
    /// Set while the backlog has every entry after this index.
    backlog_after: Option<u64>,
    leads: bool,
    settled: u64,
    lease_until: Moment,
    grantors: Arc<Grantors>,
}

/// How far a replica's state has got into memory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Presence {
    #[default]
    OnDisk,
    Replaying,
    Current,
    /// The replica met something that it cannot decode, and stays out of memory until the server
    /// restarts.
    Halted,
}

impl LocalReplica {
    pub(super) fn new(id: PartitionId) -> Self {
        Self { id, ..Self::default() }
    }

    /// A replica whose log was found to begin at `checkpoint`.
    pub(super) fn on_disk(id: PartitionId, checkpoint: &Checkpoint) -> Self {
        let checkpoints = Checkpoints::found(checkpoint);
        Self { checkpoints, backlog_after: Some(checkpoint.index), ..Self::new(id) }
    }

    pub(super) fn presence(&self) -> Presence {
        self.presence
    }

    pub fn is_current(&self) -> bool {
        self.presence == Presence::Current
    }

    pub(super) fn handle_event(&mut self, cx: &mut MemberContext, event: GroupEvent) {
        let (id, is_current) = (self.id, self.is_current());
        cx.partitions.handle_event(id, &event);
        match event {
            GroupEvent::Apply { index, data } => {
                let is_halted = is_current && self.apply(cx, index, &data).is_none();
                if !is_halted && (!is_current || self.backlog_after.is_some()) {
                    self.backlog.push_back((index, data));
                }
            }
            GroupEvent::Leading { .. } => {
                self.leads = true;
                if is_current {
                    cx.partitions.handle_leading(id, cx.groups.revivals(id), cx.now);
                }
            }
            GroupEvent::Deposed => (self.leads, self.settled) = (false, 0),
            GroupEvent::Settled { index } => self.settled = index,
            GroupEvent::Lease { until, grantors } => {
                (self.lease_until, self.grantors) = (until, grantors);
                if is_current {
                    self.pass_on_lease(cx);
                }
            }
            GroupEvent::CheckpointWanted { is_awaited } => {
                self.checkpoints.handle_wanted(is_awaited)
            }
            GroupEvent::CheckpointSaved { index, manifest } => {
                self.checkpoints.handle_saved(index, &manifest)
            }
            _ => {}
        }
    }

    fn pass_on_lease(&self, cx: &mut MemberContext) {
        if let Some((index, fence)) = cx.partitions.index(self.id).zip(cx.groups.fence(self.id)) {
            index.set_fence(fence);
        }
        if let Some((index, (applied, last))) =
            cx.partitions.index(self.id).zip(cx.groups.log_span(self.id))
        {
            let votes = cx.groups.keeps_vote(self.id);
            // A lone voter acts on no entry before it has applied it, and its lease is never renewed.
            let last = if self.grantors.are_confirmed_by(&[]) { applied } else { last };
            index.directory_writes.set_log(trellis_store::LogSpan { applied, last, votes });
        }
        let revivals = cx.groups.revivals(self.id);
        cx.partitions.handle_lease(self.id, self.lease_until, self.grantors.clone(), revivals);
    }

    pub(super) fn begin_replay_after(&mut self, index: u64) {
        self.backlog.retain(|&(entry, _)| entry > index);
        self.presence = Presence::Replaying;
        self.backlog_after = None;
    }

    /// Applies entries from the backlog, within the budget. The state is given its lease and its
    /// leadership only after the last one, since until then it is behind what Raft has reported as
    /// applied. Returns `None` if the replica has halted.
    pub(super) fn replay(&mut self, cx: &mut MemberContext, bytes_left: &mut usize) -> Option<()> {
        while let Some((index, data)) = self.backlog.pop_front_if(|_| *bytes_left > 0) {
            self.apply(cx, index, &data)?;
            *bytes_left = bytes_left.saturating_sub(data.len());
        }
        if self.backlog.is_empty() {
            self.presence = Presence::Current;
            self.forget_backlog();
            cx.is_stale = true;
            self.pass_on_lease(cx);
            if self.leads {
                cx.partitions.handle_leading(self.id, cx.groups.revivals(self.id), cx.now);
                cx.partitions.handle_event(self.id, &GroupEvent::Settled { index: self.settled });
            }
        }
        Some(())
    }

    /// Gives up the state, whose files are about to be removed.
    pub(super) fn unload(&mut self, cx: &mut MemberContext) {
        self.presence = Presence::OnDisk;
        self.damage = Damage::of_removed_files();
        cx.partitions.remove(self.id);
        cx.is_stale = true;
    }

    pub(super) fn halt(&mut self, cx: &mut MemberContext, at: impl Display, error: &Unreadable) {
        if unreadable::halt(cx, self.id, at, error) {
            self.presence = Presence::Halted;
            self.damage = Damage::default();
            self.forget_backlog();
        }
    }

    /// Starts to keep applied entries in the backlog, and returns the lowest index at which a
    /// peer's checkpoint could then be used. Returns `None` while the replica is replaying.
    pub(super) fn prepare_for_peer_checkpoint(&mut self, applied: u64) -> Option<u64> {
        (self.presence != Presence::Replaying).then(|| *self.backlog_after.get_or_insert(applied))
    }

    /// Stops keeping entries for a peer checkpoint. A replica that is not loaded keeps its backlog,
    /// which it needs anyway.
    pub(super) fn forget_peer_checkpoint(&mut self) {
        if self.is_current() {
            self.forget_backlog();
        }
    }

    /// Whether a damaged replica can switch to a peer's checkpoint at `index`. The backlog must
    /// hold every entry from there to Raft's applied index. A leader may not switch, since its
    /// pending proposals depend on its present state.
    pub(super) fn can_take_peer_checkpoint(&self, cx: &MemberContext, index: u64) -> bool {
        let covered = self.backlog_after.zip(cx.groups.status(self.id));
        covered.is_some_and(|(after, status)| (after..=status.applied).contains(&index))
            && self.damage.is_known()
            && !(self.leads && self.is_current())
    }

    pub(super) fn backlog_entries(&self) -> Vec<Bytes> {
        self.backlog.iter().map(|(_, entry)| entry.clone()).collect()
    }

    pub(super) fn backlog_bytes(&self) -> u64 {
        self.backlog.iter().map(|(_, entry)| entry.len() as u64).sum()
    }

    fn apply(&mut self, cx: &mut MemberContext, index: u64, entry: &Bytes) -> Option<()> {
        let applied = cx.partitions.apply(self.id, index, entry, cx.now);
        applied.map_err(|error| self.halt(cx, format_args!("log entry {index}"), &error)).ok()
    }

    fn forget_backlog(&mut self) {
        (self.backlog, self.backlog_after) = (VecDeque::new(), None);
    }
}
