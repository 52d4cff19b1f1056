//! Finds room on the disk for a state that is to arrive from another server.
//!
//! A replica's files are usually replaced only once the new ones are whole. If the disk cannot hold both,
//! arrivals take turns. If that is not enough either, the old files go first. The replica keeps its log and
//! its vote meanwhile, like any other that is damaged.

use trellis_cluster::planner::ClusterHealth;
use trellis_store::BlobId;
use trellis_types::PartitionId;

use super::arrival::Arrival;
use super::checkpoints::blobs_of;
use super::repair::sound_peers;
use super::replica::Presence;
use super::{Done, FileTask, Replicas};
use crate::Lane;
use crate::job::JobResult;
use crate::member::MemberContext;

impl Replicas {
    /// How much of the disk an arrival has yet to take.
    pub(super) fn lacking_bytes(&self, id: PartitionId, arrival: &Arrival) -> u64 {
        let mut present = self.own_blobs(id);
        present.extend(self.abandoned.get(&id).into_iter().flatten());
        bytes_only_in(&blobs_of(&arrival.checkpoint().1), &present)
    }

    /// Returns whether an arrival may begin now. Otherwise it may have begun to make room.
    pub(super) fn find_room(
        &mut self,
        cx: &mut MemberContext,
        id: PartitionId,
        arrival: &Arrival,
    ) -> bool {
        let (own, new) = (self.own_blobs(id), blobs_of(&arrival.checkpoint().1));
        let (lacking_bytes, outdated_bytes) =
            (self.lacking_bytes(id, arrival), bytes_only_in(&own, &new));
        let (free_bytes, is_full) = (cx.free_disk_bytes, cx.liveness.is_own_disk_full());
        let wanted_bytes = lacking_bytes.saturating_add(cx.config.reserved_disk_bytes);
        let promised_bytes = self.arriving_bytes.values().copied().fold(0, u64::saturating_add);
        let fits = lacking_bytes == 0 || wanted_bytes <= free_bytes.saturating_sub(promised_bytes);
        if fits && !is_full {
            return true;
        }
        if self.doing(FileTask::Arrive) > 0 {
            return false;
        }
        // The reserve may be lent to a state that is smaller than the one it replaces.
        if lacking_bytes < outdated_bytes.min(free_bytes / 4 * 3) {
            return true;
        }
        let would_help = match self.all.get(&id) {
            Some(replica) => {
                replica.presence() != Presence::Halted
                    && (free_bytes + 1..=free_bytes + outdated_bytes).contains(&wanted_bytes)
            }
            // A replica that has been removed leaves its files.
            None => matches!(arrival, Arrival::Snapshot(_)),
        };
        if would_help && is_dispensable(cx, id) && !self.emptied.contains(&id) {
            self.remove_all_but(cx, id, new);
            return false;
        }
        // Files that were set aside take their room a little longer, and linked ones need none.
        let awaits_room = self.emptied.contains(&id) && cx.config.shared_dir.is_none();
        let for_the_log_bytes = free_bytes.min(cx.config.reserved_disk_bytes) / 4;
        if awaits_room && lacking_bytes >= free_bytes - for_the_log_bytes {
            if self.retry_at.get(&id).is_none_or(|&at| cx.now >= at) {
                self.try_again_later(cx, id, &"the disk has no room for it");
            }
            return false;
        }
        !is_full
    }

    fn own_blobs(&self, id: PartitionId) -> Vec<BlobId> {
        let own = self.all.get(&id).filter(|_| !self.emptied.contains(&id));
        own.map(|own| own.checkpoints.blobs()).unwrap_or_default()
    }

    fn remove_all_but(&mut self, cx: &mut MemberContext, id: PartitionId, keep: Vec<BlobId>) {
        if !self.begin(id, FileTask::Collect) {
            return;
        }
        tracing::warn!(partition = %id, "removing outdated files, to make room for a peer's");
        self.emptied.insert(id);
        if let Some(replica) = self.all.get_mut(&id) {
            replica.unload(cx);
        }
        let blobs = cx.blobs(id);
        cx.spawn(Lane::Transfer, move || {
            JobResult::Replica(id, Done::Collected(blobs.retain(keep)))
        });
    }
}

/// Whether another server leads the partition, and a majority serves it from sound files without this one.
fn is_dispensable(cx: &MemberContext, id: PartitionId) -> bool {
    let voters = cx.metadata.voters(id);
    let sound = sound_peers(cx, id).filter(|&peer| voters.contains(&peer) && cx.votes(peer, id));
    !cx.leads(id) && 2 * sound.count() > voters.len().max(2)
}

fn bytes_only_in(these: &[BlobId], those: &[BlobId]) -> u64 {
    let only = these.iter().filter(|blob| !those.contains(blob));
    only.map(|blob| blob.len).fold(0, u64::saturating_add)
}
