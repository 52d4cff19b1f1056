//! Takes the replicas' checkpoints, and removes the blobs that no checkpoint needs.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use trellis_consensus::Mark;
use trellis_replica::ReplicaCheckpoint;
use trellis_store::{BlobId, Error, Manifest};
use trellis_types::{Moment, PartitionId};

use super::{Done, FileTask, LastRoom, LocalReplica, Replicas};
use crate::Lane;
use crate::job::JobResult;
use crate::member::MemberContext;
use crate::member::transfer::Transfers;

const RETRY_AFTER: Duration = Duration::from_secs(3);
/// The replicas together may leave the log's size divided by this unsaved. The oldest unsaved entry
/// is then about half a log back, so only an idle replica is ever forced to checkpoint by a full
/// log.
const UNSAVED_DIVISOR: u64 = 4;
/// Those whose checkpoints fail may leave the log's size divided by this.
const UNSAVABLE_DIVISOR: u64 = 2;

/// One replica's checkpoints.
#[derive(Default)]
pub struct Checkpoints {
    /// The index and manifest of every checkpoint that a restart might find in the log.
    kept: Vec<(u64, Bytes)>,
    /// Whether a checkpoint has been taken to erase deleted points, which the first one may hold.
    has_erased: bool,
    is_wanted: bool,
    /// When to try again a merge for which the disk had no room.
    merge_at: Option<Moment>,
    /// Whether another member of the group is waiting to be sent the next checkpoint.
    is_awaited: bool,
    /// It is zero unless the last checkpoint failed.
    retry_at: Moment,
    has_garbage: bool,
    /// What peers had pinned when garbage was last collected.
    spared: BTreeSet<BlobId>,
}

impl Checkpoints {
    pub(super) fn found(first: &trellis_consensus::Checkpoint) -> Self {
        let kept = vec![(first.index, first.manifest.clone())];
        Self { kept, has_garbage: true, ..Self::default() }
    }

    pub(super) fn newest(&self) -> Option<&(u64, Bytes)> {
        self.kept.last()
    }

    /// The blobs of the newest checkpoint.
    pub fn blobs(&self) -> Vec<BlobId> {
        self.newest().map(|(_, manifest)| blobs_of(manifest)).unwrap_or_default()
    }

    /// The blobs of every checkpoint that a restart might find in the log.
    pub fn kept_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.kept.iter().flat_map(|(_, manifest)| blobs_of(manifest))
    }

    /// Adds a checkpoint that came from another server. One that was borrowed for a repair
    /// (`is_peer_checkpoint`) is not in the log, so the replica must soon take its own.
    pub(super) fn add(&mut self, kept_until: u64, manifest: Bytes, is_peer_checkpoint: bool) {
        self.kept.push((kept_until, manifest));
        self.is_wanted = is_peer_checkpoint;
    }

    pub(super) fn want(&mut self) {
        self.is_wanted = true;
    }

    pub(super) fn handle_wanted(&mut self, is_awaited: bool) {
        (self.is_wanted, self.is_awaited) = (true, is_awaited);
    }

    /// The log names this checkpoint, so no restart will need an earlier one, even of the same index.
    pub(super) fn handle_saved(&mut self, index: u64, manifest: &Bytes) {
        self.kept.retain(|&(of, _)| of >= index);
        let earlier = self.kept.iter().position(|(_, own)| own == manifest);
        self.kept.drain(..earlier.unwrap_or(0));
        self.has_garbage = true;
    }
}

/// What the job that writes a checkpoint gives back.
pub struct WrittenCheckpoint {
    mark: Mark,
    started: Moment,
    checkpoint: Result<Box<ReplicaCheckpoint>, Error>,
}

pub fn blobs_of(manifest: &[u8]) -> Vec<BlobId> {
    Manifest::decode(manifest).map(|manifest| manifest.blobs().collect()).unwrap_or_default()
}

/// The blobs that an imported partition began with, if one of its initial members may not have
/// started yet. They are kept until an erasure, since a group with no leader cannot send that member a
/// snapshot. Without them it votes, but serves only after a repair.
fn blobs_for_late_initial_members(cx: &MemberContext, id: PartitionId) -> Option<Vec<BlobId>> {
    let partition = cx.metadata.partitions.get(&id)?;
    let origin = partition.origin.as_ref()?;
    let is_late = |&(member, _): &(_, _)| {
        partition.placement.contains(&member) && cx.servers_serving(id).all(|s| s != member)
    };
    origin.initial_members.iter().any(is_late).then(|| blobs_of(&origin.manifest))
}

impl Replicas {
    /// Starts the next checkpoint, if one is due. They are taken one at a time, which bounds both
    /// their RAM and the disk's queue.
    pub fn checkpoint_next(&mut self, cx: &mut MemberContext) {
        self.retry_if_room_is_back(cx);
        if self.doing(FileTask::Checkpoint) == 0
            && let Some(id) = self.next_to_checkpoint(cx)
            && let Some(mark) = cx.groups.mark(id)
            && let Some(capture) = cx.partitions.capture(id, self.all[&id].damage.is_known())
        {
            self.begin(id, FileTask::Checkpoint);
            self.last_checkpointed = id;
            let is_merge_due = self.all[&id].checkpoints.merge_at.is_some();
            let blobs = cx.blobs(id).leaving(LastRoom::floor_for(cx, id, is_merge_due));
            let started = cx.now;
            cx.spawn(Lane::Slow, move || {
                let checkpoint = capture.write(&blobs).map(Box::new);
                let written = WrittenCheckpoint { mark, started, checkpoint };
                JobResult::Replica(id, Done::Checkpointed(written))
            });
        }
    }

    /// Ends the pause after failed checkpoints when a full disk has room again. Their replicas count as
    /// unsavable from then on, and would stop taking entries before the pause was over.
    fn retry_if_room_is_back(&mut self, cx: &MemberContext) {
        let is_disk_full = cx.liveness.is_own_disk_full();
        if self.was_disk_full && !is_disk_full {
            for LocalReplica { checkpoints, .. } in self.all.values_mut() {
                checkpoints.retry_at = checkpoints.retry_at.min(cx.now);
            }
        }
        self.was_disk_full = is_disk_full;
    }

    /// Chooses the replica to checkpoint. Replicas that are due a checkpoint take turns, and one that
    /// this server's start or another server waits for goes first. If none is due but too much is unsaved in all, the
    /// replica with the most is chosen. That staggers the checkpoints of replicas that change at
    /// the same rate.
    fn next_to_checkpoint(&self, cx: &MemberContext) -> Option<PartitionId> {
        let free = self.all.values().filter(|r| !self.file_tasks.contains_key(&r.id));
        let ready = free.filter(|r| r.is_current() && cx.now >= r.checkpoints.retry_at);
        let is_due = |r: &&LocalReplica| {
            r.checkpoints.is_wanted
                || self.saves_first == Some(r.id)
                || r.checkpoints.merge_at.is_some_and(|at| cx.now >= at)
                || cx.partitions.checkpoint_due(r.id)
        };
        let order = |r: &&LocalReplica| {
            let is_awaited = r.checkpoints.is_awaited || self.saves_first == Some(r.id);
            (!is_awaited, r.id <= self.last_checkpointed, r.id)
        };
        ready.clone().filter(is_due).min_by_key(order).map(|r| r.id).or_else(|| {
            let unsaved = ready.map(|r| (cx.partitions.unsaved_bytes(r.id), r.id));
            let total_bytes: u64 = unsaved.clone().map(|(bytes, _)| bytes).sum();
            let is_too_much = total_bytes > cx.config.log_bytes / UNSAVED_DIVISOR;
            unsaved.max().filter(|_| is_too_much).map(|(_, id)| id)
        })
    }

    /// Whether nothing is known that would keep a replica from taking its next checkpoint.
    pub fn takes_checkpoints(&self, cx: &MemberContext, id: PartitionId) -> bool {
        self.all.get(&id).is_some_and(|replica| {
            (replica.is_current() || self.will_be_current(cx, replica))
                && !replica.damage.is_known()
                && replica.checkpoints.retry_at == Moment::ZERO
        })
    }

    /// The replicas whose checkpoints fail, once they have together left too much unsaved. Each further
    /// entry would stay in the log and in memory. A full disk has its own limits, which let deletes through.
    pub fn unsavable(&self, cx: &MemberContext) -> Vec<PartitionId> {
        let failing = self.those(|replica| replica.checkpoints.retry_at != Moment::ZERO);
        let bytes: u64 = failing.iter().map(|&id| cx.partitions.unsaved_entry_bytes_of(id)).sum();
        let is_too_much = bytes > cx.config.log_bytes / UNSAVABLE_DIVISOR;
        if is_too_much && !cx.liveness.is_own_disk_full() { failing } else { Vec::new() }
    }

    /// Has every replica's blobs checked against the files that are really there, whatever left them behind.
    pub fn suspect_garbage(&mut self) {
        self.all.values_mut().for_each(|replica| replica.checkpoints.has_garbage = true);
    }

    pub fn collect_garbage(&mut self, cx: &mut MemberContext, transfers: &Transfers) {
        let has_garbage = |LocalReplica { id, checkpoints, .. }: &LocalReplica| {
            checkpoints.has_garbage || !checkpoints.spared.is_subset(&transfers.pinned(*id))
        };
        for id in self.those(|replica| has_garbage(replica) && replica.is_current()) {
            self.collect(cx, transfers, id);
        }
    }

    /// Removes the blobs that the owner's replica does not need, or all of them if it has none.
    pub fn collect(&mut self, cx: &mut MemberContext, transfers: &Transfers, owner: PartitionId) {
        let pinned = transfers.pinned(owner);
        // A replica that is gone writes no more blobs, so all of them can wait for a receiver.
        let must_wait = !pinned.is_empty() && !self.all.contains_key(&owner);
        if !must_wait && self.begin(owner, FileTask::Collect) {
            let (blobs, mut keep) = (cx.blobs(owner), Vec::from_iter(pinned.iter().copied()));
            self.abandoned.remove(&owner);
            if let Some(LocalReplica { checkpoints, .. }) = self.all.get_mut(&owner) {
                (checkpoints.has_garbage, checkpoints.spared) = (false, pinned);
                keep.extend(checkpoints.kept_blobs());
                if !checkpoints.has_erased {
                    keep.extend(blobs_for_late_initial_members(cx, owner).unwrap_or_default());
                }
            } else if cx.metadata.losses(owner) > 0 {
                keep.extend(blobs_for_late_initial_members(cx, owner).unwrap_or_default());
            }
            keep.extend(self.rescued(owner).iter().flat_map(|manifest| blobs_of(manifest)));
            let remove = move || JobResult::Replica(owner, Done::Collected(blobs.retain(keep)));
            cx.spawn(Lane::Transfer, remove);
        }
    }

    pub(super) fn handle_written(&mut self, cx: &mut MemberContext, written: WrittenCheckpoint) {
        let WrittenCheckpoint { mark, started, checkpoint } = written;
        let id = mark.group;
        self.saves_first.take_if(|first| *first == id);
        let Some(LocalReplica { checkpoints, .. }) = self.all.get_mut(&id) else { return };
        checkpoints.is_wanted = checkpoint.is_err();
        checkpoints.is_awaited = false;
        checkpoints.has_garbage = true;
        match checkpoint {
            Ok(checkpoint) => {
                tracing::debug!(partition = %id, took = ?(cx.now - started), "checkpointed");
                checkpoints.retry_at = Moment::ZERO;
                checkpoints.has_erased |= checkpoint.has_erased();
                checkpoints.merge_at = checkpoint.is_cramped().then(|| cx.now + RETRY_AFTER);
                let manifest = Bytes::from(checkpoint.manifest().encode());
                checkpoints.kept.push((mark.index, manifest.clone()));
                cx.groups.checkpointed(mark, manifest);
                cx.partitions.finish_checkpoint(id, Some(*checkpoint));
            }
            Err(error) => {
                tracing::warn!(partition = %id, "a checkpoint failed: {error}");
                checkpoints.retry_at = cx.now + RETRY_AFTER;
                cx.partitions.finish_checkpoint(id, None);
                self.handle_damage(cx, id, &error);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checkpoint_that_a_start_found_is_replaced_by_one_of_the_same_index() {
        let [found, erased, unsaved] =
            ["found", "erased", "unsaved"].map(|text| (7, Bytes::from(text)));
        let kept = vec![found, erased.clone(), unsaved.clone()];
        let mut checkpoints = Checkpoints { kept, ..Checkpoints::default() };
        checkpoints.handle_saved(7, &erased.1);
        assert_eq!(checkpoints.kept, [erased, unsaved]);
    }
}
