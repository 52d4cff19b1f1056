//! Keeps the disk in order: takes checkpoints, removes the blobs that none needs, and watches the
//! free space and memory.

use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::planner::Health;
use trellis_cluster::readers::Usage;
use trellis_consensus::Mark;
use trellis_replica::Checkpoint;
use trellis_store::{BlobId, Blobs, Error, Log};
use trellis_types::{Moment, PartitionId};

use super::Member;
use super::replicas::{Chore, Presence, blobs_of};
use crate::Lane;

const RETRY_CHECKPOINT_AFTER: Duration = Duration::from_secs(3);
/// The replicas together may leave this share of the log's size unsaved. The oldest unsaved entry is
/// then about half a log back, so only an idle replica has a checkpoint forced on it by the log.
const UNSAVED_DIVISOR: u64 = 4;
/// Replicas leave this share of the memory to the rest of the process. That hardly grows with them,
/// so on a large server it is a fixed amount.
const HEADROOM_DIVISOR: u64 = 10;
const MAX_HEADROOM_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub struct Upkeep {
    pub is_short_of_room: bool,
    pub is_short_of_memory: bool,
    is_measuring: bool,
    is_inspecting: bool,
    /// Replicas take turns, starting after this one.
    last_checkpointed: PartitionId,
}

impl Member {
    /// Those that have a reason of their own take turns, and one that another server waits for goes
    /// first. Otherwise, when too much is unsaved, it is the one with the most. That spreads the
    /// checkpoints of replicas that change alike.
    fn next_to_checkpoint(&self) -> Option<PartitionId> {
        let ready = self.replicas.all.iter().filter(|&(id, replica)| {
            replica.presence == Presence::Current
                && self.cx.now >= replica.checkpoint_at
                && !self.replicas.chores.contains_key(id)
        });
        let due = ready.clone().filter(|&(&id, replica)| {
            replica.is_checkpoint_wanted || self.cx.partitions.checkpoint_due(id)
        });
        let in_turn = |&id: &PartitionId| {
            (!self.replicas.all[&id].is_checkpoint_awaited, id <= self.upkeep.last_checkpointed, id)
        };
        due.map(|(&id, _)| id).min_by_key(in_turn).or_else(|| {
            let unsaved = ready.map(|(&id, _)| (self.cx.partitions.unsaved_bytes(id), id));
            let total_bytes: u64 = unsaved.clone().map(|(bytes, _)| bytes).sum();
            let is_too_much = total_bytes > self.cx.config.log_bytes / UNSAVED_DIVISOR;
            unsaved.max().filter(|_| is_too_much).map(|(_, id)| id)
        })
    }

    /// One at a time, which bounds both the RAM that they take and the disk's queue.
    pub(super) fn checkpoint_next(&mut self) {
        if self.replicas.doing(Chore::Checkpoint) > 0 {
            return;
        }
        let next = self.next_to_checkpoint();
        let Some((id, mark)) = next.and_then(|id| Some((id, self.cx.groups.mark(id)?))) else {
            return;
        };
        let afresh = self.replicas.all[&id].damage.is_known();
        let Some(capture) = self.cx.partitions.capture(id, afresh) else { return };

        self.replicas.begin(id, Chore::Checkpoint);
        self.upkeep.last_checkpointed = id;
        let (blobs, started) = (self.cx.blobs(id), self.cx.now);
        let then = move |member: &mut Self, written| {
            member.handle_checkpoint_written(id, mark, started, written);
        };
        self.cx.spawn_then(Lane::Slow, move || capture.write(&blobs), then);
    }

    fn handle_checkpoint_written(
        &mut self,
        id: PartitionId,
        mark: Mark,
        started: Moment,
        written: Result<Checkpoint, Error>,
    ) {
        self.replicas.chores.remove(&id);
        let Some(replica) = self.replicas.all.get_mut(&id) else { return };
        replica.is_checkpoint_wanted = written.is_err();
        replica.is_checkpoint_awaited = false;
        replica.has_garbage = true;
        match written {
            Ok(checkpoint) => {
                tracing::debug!(partition = %id, took = ?(self.cx.now - started), "checkpointed");
                let manifest = Bytes::from(checkpoint.manifest().encode());
                replica.checkpoints.push((mark.index, manifest.clone()));
                self.cx.groups.checkpointed(mark, manifest);
                self.cx.partitions.finish_checkpoint(id, Some(checkpoint));
            }
            Err(error) => {
                tracing::warn!(partition = %id, "a checkpoint failed: {error}");
                replica.checkpoint_at = self.cx.now + RETRY_CHECKPOINT_AFTER;
                self.cx.partitions.finish_checkpoint(id, None);
                self.handle_damage(id, &error);
            }
        }
    }

    pub(super) fn collect_garbage(&mut self) {
        for id in self.replicas.those(|r| r.has_garbage && r.presence == Presence::Current) {
            let checkpoints = self.replicas.all[&id].checkpoints.iter();
            let keep = checkpoints.flat_map(|(_, manifest)| blobs_of(manifest));
            if self.remove_blobs_but(id, keep.collect()) {
                self.replicas.all.entry(id).and_modify(|replica| replica.has_garbage = false);
            }
        }
    }

    /// Done at every tick, because the groups then need a lease's time to do without a full server.
    pub(super) fn measure_room(&mut self) {
        if std::mem::replace(&mut self.upkeep.is_measuring, true) {
            return;
        }
        let disk = self.cx.disk.clone();
        self.cx.spawn_then(
            Lane::Quick,
            move || disk.free_bytes(),
            |member, measured| {
                member.upkeep.is_measuring = false;
                if let Ok(free_bytes) = measured {
                    member.upkeep.is_short_of_room =
                        free_bytes < member.cx.config.reserved_disk_bytes;
                }
            },
        );
    }

    /// Sets room aside for the log, and looks for blobs that belong to no replica.
    pub(super) fn inspect_disk(&mut self) {
        if std::mem::replace(&mut self.upkeep.is_inspecting, true) {
            return;
        }
        let disk = self.cx.disk.clone();
        let reserve_bytes = self.cx.config.log_file_bytes / 4;
        let wants_reserve = !self.replicas.all.is_empty() && !self.upkeep.is_short_of_room;
        let inspect = move || {
            if wants_reserve && let Err(error) = Log::lay_reserve(&disk, reserve_bytes) {
                tracing::warn!("cannot set room aside for the log: {error}");
            }
            Blobs::owners(&*disk)
        };
        self.cx.spawn_then(Lane::Quick, inspect, |member, found| {
            member.upkeep.is_inspecting = false;
            for owner in found.unwrap_or_default() {
                if !member.replicas.all.contains_key(&owner) && member.is_unneeded_here(owner) {
                    member.remove_blobs_but(owner, Vec::new());
                }
            }
        });
        // A group that replaced this server while it was dead may have forgotten to tell it. One
        // that still has a leader is being let go in good order: writes wait for its grants.
        for id in self.replicas.those(|_| true) {
            let is_forsaken = self.cx.groups.status(id).is_some_and(|group| group.is_leaderless);
            if is_forsaken && self.is_unneeded_here(id) {
                self.cx.groups.retire(id);
            }
        }
    }

    /// The block cache gives way to the replicas. Once they need nearly the whole budget, only
    /// refusing new vectors keeps the server within it.
    pub(super) fn inspect_memory(&mut self, usage: &Usage) {
        let budget_bytes = self.cx.config.server.memory_bytes;
        let headroom_bytes = (budget_bytes / HEADROOM_DIVISOR).min(MAX_HEADROOM_BYTES);
        self.upkeep.is_short_of_memory = usage.memory_bytes() > budget_bytes - headroom_bytes;
    }

    /// What is left of a replica may be the last copy, until all the others are known to be well.
    fn is_unneeded_here(&self, owner: PartitionId) -> bool {
        let voters = self.cx.metadata.voters(owner);
        let is_well_elsewhere = |&server: &_| server != self.cx.me && self.cx.votes(server, owner);
        let is_current = self.gossip.is_current(&self.cx);
        let is_reader = self.cx.metadata.non_voters(owner).contains(&self.cx.me);
        self.cx.metadata.is_dropped(owner)
            || (is_current
                && !is_reader
                && !voters.is_empty()
                && voters.iter().all(is_well_elsewhere))
    }

    /// Returns whether it could begin.
    fn remove_blobs_but(&mut self, owner: PartitionId, keep: Vec<BlobId>) -> bool {
        if self.transfers.is_wanted(owner, self.cx.now)
            || !self.replicas.begin(owner, Chore::Collect)
        {
            return false;
        }
        let blobs = self.cx.blobs(owner);
        self.cx.spawn_then(
            Lane::Transfer,
            move || blobs.retain(keep),
            move |member, result| {
                member.replicas.chores.remove(&owner);
                if let Err(error) = result {
                    tracing::warn!(%owner, "cannot remove old blobs: {error}");
                }
            },
        );
        true
    }
}
