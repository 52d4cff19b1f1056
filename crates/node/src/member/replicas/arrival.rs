//! How a replica gets its state from another server, which is called an *arrival*. The blobs are
//! fetched and read first. Only then does the replica check that it still wants the state, and
//! install it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::{PartitionOrigin, REPLICAS};
use trellis_consensus::{Refounded, Snapshot};
use trellis_replica::Stored;
use trellis_types::{Moment, PartitionId, ServerId};

use super::checkpoints::blobs_of;
use super::repair::Damage;
use super::{Done, FileTask, LocalReplica, Replicas, layout_of};
use crate::Lane;
use crate::job::JobResult;
use crate::member::MemberContext;
use crate::member::transfer::{self, TransferPurpose};

/// How many replicas may be fetched at once.
const MAX_ARRIVALS: usize = 3;
/// An offer that has not been repeated for this long may no longer be needed.
const OFFER_LAPSES: Duration = Duration::from_secs(1);

pub enum Arrival {
    /// The first checkpoint of a new partition.
    First(Arc<PartitionOrigin>),
    /// A leader's checkpoint, for a replica that is too far behind to catch up from the log.
    Snapshot(Snapshot),
    /// A peer's checkpoint, for a replica that cannot read its own. Raft is not involved.
    PeerCheckpoint { index: u64, manifest: Bytes },
}

/// A state from another server that has been fetched and read, and how it came.
pub type Arrived = (Arrival, Stored);

/// An offer that came while another task had the replica's files.
pub(super) struct WaitingOffer {
    from: ServerId,
    arrival: Arrival,
    until: Moment,
}

impl Arrival {
    /// The checkpoint's manifest, after the index of the last entry that it covers.
    pub(super) fn checkpoint(&self) -> (u64, Bytes) {
        match self {
            Self::First(origin) => (1, origin.manifest.clone()),
            Self::Snapshot(Snapshot { checkpoint: at, .. }) => (at.index, at.manifest.clone()),
            Self::PeerCheckpoint { index, manifest } => (*index, manifest.clone()),
        }
    }
}

impl Replicas {
    /// Takes a peer's offer, or keeps it until the replica's files are free. Offers are repeated once a
    /// second, and routine work on the files could otherwise be in the way of every one.
    pub(super) fn handle_offer(
        &mut self,
        cx: &mut MemberContext,
        id: PartitionId,
        from: ServerId,
        arrival: Arrival,
    ) {
        match self.file_tasks.get(&id) {
            Some(FileTask::Checkpoint | FileTask::Collect) => {
                let until = cx.now + OFFER_LAPSES;
                self.waiting_offers.insert(id, WaitingOffer { from, arrival, until });
            }
            _ => self.receive(cx, id, from, arrival),
        }
    }

    pub(super) fn take_waiting_offer(&mut self, cx: &mut MemberContext, id: PartitionId) {
        if let Some(offer) = self.waiting_offers.remove(&id).filter(|offer| cx.now < offer.until) {
            self.receive(cx, id, offer.from, offer.arrival);
        }
    }

    /// Starts to fetch a state, or does nothing if that cannot begin now. No retry is needed here,
    /// since every kind of arrival is offered again.
    pub(super) fn receive(
        &mut self,
        cx: &mut MemberContext,
        id: PartitionId,
        from: ServerId,
        arrival: Arrival,
    ) {
        if self.remove_abandoned(cx, id, &arrival) {
            return;
        }
        let placement = cx.metadata.placement(id).to_vec();
        let is_move = cx.servers_serving(id).count() >= REPLICAS && placement.len() > REPLICAS;
        let purpose = match arrival {
            Arrival::First(_) => TransferPurpose::Start,
            _ if is_move => TransferPurpose::Move,
            _ => TransferPurpose::Repair,
        };
        // A voter that the placement has given up may still be needed for a majority. So may an
        // initial member that was away when an empty partition began.
        let is_needed = match &arrival {
            Arrival::First(origin) => origin.manifest.is_empty() && cx.groups.leader(id).is_none(),
            _ => true,
        };
        let can_begin = (placement.contains(&cx.me) || is_needed)
            && layout_of(cx, id).is_some()
            && self.doing(FileTask::Arrive) < MAX_ARRIVALS
            && self.find_room(cx, id, &arrival);
        if !(can_begin && self.begin(id, FileTask::Arrive)) {
            return;
        }
        self.arriving_bytes.insert(id, self.lacking_bytes(id, &arrival));
        let others = placement.iter().copied().filter(|&server| cx.liveness.is_up(server));
        let sources = std::iter::once(from).chain(others).collect();
        let mut wanted = blobs_of(&arrival.checkpoint().1);
        // A replica that has only fallen behind shares its largest blobs with its peers. Those are
        // neither fetched nor verified, just as they would not be at a restart.
        if let Some(replica) = self.all.get(&id).filter(|replica| !replica.damage.is_known()) {
            let own = replica.checkpoints.blobs();
            wanted.retain(|blob| !own.contains(blob));
        }
        let then = move |fetched| JobResult::Replica(id, Done::Fetched(arrival, fetched));
        transfer::fetch(cx, id, wanted, sources, purpose, then);
    }

    /// Starts an initial member of an imported partition without the first checkpoint's blobs, if
    /// the group may need its vote and it cannot count on getting them. Returns whether it did.
    ///
    /// The member was away when the partition began, so the others may have deleted those blobs, and
    /// with no leader they cannot send a snapshot. Like any damaged replica it votes and keeps the
    /// log, and gets its state by a repair.
    pub(super) fn begin_without_files(
        &mut self,
        cx: &mut MemberContext,
        id: PartitionId,
        origin: &PartitionOrigin,
    ) -> bool {
        let collection = cx.metadata.partitions[&id].collection;
        let has_failed = self.retry_at.contains_key(&id);
        if origin.manifest.is_empty()
            || cx.metadata.placement(id).contains(&cx.me) && !has_failed
            || cx.metadata.collections.get(&collection).is_none_or(|c| c.importer.is_some())
            || !cx.groups.is_admitted()
            || cx.groups.leader(id).is_some()
            || self.file_tasks.contains_key(&id)
        {
            return false;
        }
        self.founded.insert(id, origin.losses);
        if create_group(cx, id, origin) {
            tracing::info!(partition = %id, "starting the replica without its files, to vote");
            let first = cx.groups.checkpoints().filter(|&(group, _)| group == id);
            self.all.extend(first.map(|(_, at)| (id, LocalReplica::on_disk(id, at))));
            self.abandoned.remove(&id);
            cx.follow_placement(id);
            cx.is_stale = true;
        }
        true
    }

    /// Starts to remove what failed arrivals have left, and returns whether there is any. The blobs
    /// that `next` has too are kept, unless the disk is too full for it to begin.
    fn remove_abandoned(
        &mut self,
        cx: &mut MemberContext,
        id: PartitionId,
        next: &Arrival,
    ) -> bool {
        let is_free = !self.file_tasks.contains_key(&id);
        let Some(abandoned) = self.abandoned.get_mut(&id).filter(|_| is_free) else { return false };
        let own = self.all.get(&id).into_iter().flat_map(|own| own.checkpoints.kept_blobs());
        let mut keep: Vec<_> = own.collect();
        if !cx.liveness.is_own_disk_full() {
            keep.extend(blobs_of(&next.checkpoint().1));
        }
        let useless: Vec<_> = abandoned.extract_if(.., |blob| !keep.contains(blob)).collect();
        if useless.is_empty() {
            return false;
        }
        self.begin(id, FileTask::Collect);
        let blobs = cx.blobs(id);
        cx.spawn(Lane::Transfer, move || {
            let removed = useless.iter().try_for_each(|blob| blobs.remove(blob));
            JobResult::Replica(id, Done::Collected(removed))
        });
        true
    }

    /// Switches to a peer's state, if it is still wanted. Raft's events must be drained first.
    pub fn install(&mut self, cx: &mut MemberContext, id: PartitionId, (arrival, stored): Arrived) {
        let (index, manifest) = arrival.checkpoint();
        let is_peer_checkpoint = matches!(arrival, Arrival::PeerCheckpoint { .. });
        if !self.accept(cx, id, arrival) {
            return;
        }
        // The log does not name a peer checkpoint, so its blobs must be kept until the log names
        // one of this replica's own that is taken after now.
        let kept_until = cx.groups.status(id).map_or(index, |status| status.applied.max(index));
        let replica = self.all.entry(id).or_insert_with(|| LocalReplica::new(id));
        replica.checkpoints.add(kept_until, manifest, is_peer_checkpoint);
        replica.damage = Damage::default();
        self.emptied.remove(&id);
        self.start(cx, id, index, stored);
    }

    fn accept(&mut self, cx: &mut MemberContext, id: PartitionId, arrival: Arrival) -> bool {
        match arrival {
            Arrival::First(origin) => {
                self.founded.insert(id, origin.losses);
                create_group(cx, id, &origin)
            }
            Arrival::Snapshot(snapshot) => {
                let index = snapshot.checkpoint.index;
                tracing::info!(partition = %id, index, "installing a snapshot");
                cx.groups.install(snapshot)
            }
            Arrival::PeerCheckpoint { index, .. } => {
                tracing::info!(partition = %id, index, "starting again from a peer's checkpoint");
                self.all.get(&id).is_some_and(|replica| replica.can_take_peer_checkpoint(cx, index))
            }
        }
    }
}

fn create_group(cx: &mut MemberContext, id: PartitionId, origin: &PartitionOrigin) -> bool {
    let revivals = if origin.losses > 0 { Refounded::FROM_NOTHING } else { 0 };
    let after = Refounded { number: origin.losses, revivals };
    cx.groups.create_again(id, &origin.initial_members, origin.manifest.clone(), after)
}
