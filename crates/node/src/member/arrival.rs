//! How a replica's state comes from another server: its blobs are fetched and read, and only then
//! is it asked whether the state is still wanted.

use std::sync::Arc;

use bytes::Bytes;
use trellis_cluster::{Origin, REPLICAS};
use trellis_consensus::Snapshot;
use trellis_replica::Stored;
use trellis_store::Error;
use trellis_types::{PartitionId, ServerId};

use super::Member;
use super::repair::Damage;
use super::replicas::{Chore, blobs_of};
use super::transfer::{Failure, Purpose};

/// How many replicas may be fetched at once.
const MAX_ARRIVALS: usize = 3;

pub enum Arrival {
    /// What the partition's group begins with.
    First(Arc<Origin>),
    /// A leader's checkpoint, for a replica that its log can no longer help.
    Snapshot(Snapshot),
    /// A peer's checkpoint, for a replica that cannot read its own. Raft is not involved.
    Loan { index: u64, manifest: Bytes },
}

impl Arrival {
    /// The index of the last entry that it covers, and its manifest.
    fn checkpoint(&self) -> (u64, Bytes) {
        match self {
            Self::First(origin) => (1, origin.manifest.clone()),
            Self::Snapshot(Snapshot { checkpoint, .. }) => {
                (checkpoint.index, checkpoint.manifest.clone())
            }
            Self::Loan { index, manifest } => (*index, manifest.clone()),
        }
    }
}

impl Member {
    /// Does nothing if it cannot begin now. Every kind of arrival is offered again.
    pub(super) fn receive(&mut self, id: PartitionId, from: ServerId, arrival: Arrival) {
        let placement = self.cx.metadata.placement(id);
        let purpose = match arrival {
            Arrival::First(_) => Purpose::Start,
            _ if self.cx.servers_serving(id).count() >= REPLICAS && placement.len() > REPLICAS => {
                Purpose::Move
            }
            _ => Purpose::Repair,
        };
        // A voter that the placement has given up may still be needed for a majority. So may a
        // founder that was away when an empty partition began.
        let is_needed = match &arrival {
            Arrival::First(origin) => {
                origin.manifest.is_empty() && self.cx.groups.leader(id).is_none()
            }
            Arrival::Snapshot(_) | Arrival::Loan { .. } => true,
        };
        let can_begin = (placement.contains(&self.cx.me) || is_needed)
            && self.layout_of(id).is_some()
            && !self.cx.roster.is_own_disk_full()
            && self.replicas.doing(Chore::Arrive) < MAX_ARRIVALS;
        if !(can_begin && self.replicas.begin(id, Chore::Arrive)) {
            return;
        }
        let others = placement.iter().copied().filter(|&server| self.cx.roster.is_up(server));
        let sources = std::iter::once(from).chain(others).collect();
        let mut wanted = blobs_of(&arrival.checkpoint().1);
        // A replica that has only fallen behind shares its largest blobs with its peers. They need
        // no more reading through than at any restart.
        if let Some(replica) = self.replicas.all.get(&id).filter(|r| !r.damage.is_known()) {
            let own = replica.blobs();
            wanted.retain(|blob| !own.contains(blob));
        }
        let then = move |member: &mut Self, fetched| member.handle_fetched(id, arrival, fetched);
        self.transfers.fetch(&mut self.cx, id, wanted, sources, purpose, then);
    }

    fn handle_fetched(&mut self, id: PartitionId, arrival: Arrival, fetched: Result<(), Failure>) {
        if let Err(failure) = fetched {
            if let Failure::Disk(error @ Error::Unreadable(_)) = &failure {
                self.handle_damage(id, error);
            }
            return self.try_again_later(id, &failure);
        }
        self.read_checkpoint(id, arrival.checkpoint().1, move |member, stored| match stored {
            Ok(stored) => member.handle_arrived(id, arrival, stored),
            Err(error) => {
                member.try_again_later(id, &error);
                member.handle_damage(id, &error);
            }
        });
    }

    fn handle_arrived(&mut self, id: PartitionId, arrival: Arrival, stored: Stored) {
        // What Raft has yet to say of the old state must not reach the new.
        self.drain_groups();
        let (index, manifest) = arrival.checkpoint();
        let is_loan = matches!(arrival, Arrival::Loan { .. });
        if !self.accept(id, arrival) {
            return;
        }
        // A loan's blobs are needed until the log names a checkpoint that is taken after now.
        let kept_until =
            self.cx.groups.status(id).map_or(index, |status| status.applied.max(index));
        let replica = self.replicas.all.entry(id).or_default();
        replica.checkpoints.push((kept_until, manifest));
        replica.damage = Damage::default();
        replica.is_checkpoint_wanted = is_loan;
        self.start_replica(id, index, stored);
    }

    fn accept(&mut self, id: PartitionId, arrival: Arrival) -> bool {
        match arrival {
            Arrival::First(origin) => {
                self.replicas.founded.insert(id);
                self.cx.groups.create(id, &origin.founders, origin.manifest.clone())
            }
            Arrival::Snapshot(snapshot) => {
                let index = snapshot.checkpoint.index;
                tracing::info!(partition = %id, index, "installing a snapshot");
                self.cx.groups.install(snapshot)
            }
            Arrival::Loan { index, .. } => {
                tracing::info!(partition = %id, index, "starting again from a peer's checkpoint");
                self.can_take_loan(id, index)
            }
        }
    }
}
