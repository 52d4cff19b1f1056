//! The life of a local replica: how it starts, is loaded, follows its Raft group, and ends.
//!
//! A replica votes as soon as its log is read, but answers only once its state is in memory and
//! has caught up. Its files are worked on by one [`Chore`] at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::METADATA_GROUP;
use trellis_consensus::{Groups, Output as Event};
use trellis_replica::{Layout, Stored};
use trellis_store::{BlobId, Error, Manifest};
use trellis_types::format::Unreadable;
use trellis_types::{Moment, PartitionId};

use super::Member;
use super::arrival::Arrival;
use super::repair::Damage;
use crate::Lane;

/// How much of a backlog one turn applies, so that heartbeats go on meanwhile.
const REPLAY_BYTES_PER_TURN: usize = 256 << 10;
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Chore {
    /// Fetching and reading a checkpoint from another server.
    Arrive,
    /// Reading its own checkpoint into memory.
    Load,
    Checkpoint,
    /// Removing the blobs that no checkpoint needs.
    Collect,
    /// Replacing damaged blobs.
    Mend,
}

#[derive(Default)]
pub struct Replicas {
    pub all: BTreeMap<PartitionId, Replica>,
    pub chores: BTreeMap<PartitionId, Chore>,
    /// When to try again to found or load a replica.
    retry_at: BTreeMap<PartitionId, Moment>,
    /// The partitions that it is too late to found, because this server has been in them.
    pub founded: BTreeSet<PartitionId>,
}

#[derive(Default)]
pub struct Replica {
    pub presence: Presence,
    /// The index and manifest of every checkpoint that a restart might find in the log.
    pub checkpoints: Vec<(u64, Bytes)>,
    /// Entries for a state that is not in memory yet: the replica's own, or a peer's that is to
    /// replace it. Raft holds the former in any case, since there can be no checkpoint meanwhile.
    pub backlog: VecDeque<(u64, Bytes)>,
    /// Set while the backlog has every entry after this index.
    pub backlog_after: Option<u64>,
    pub leads: bool,
    settled: u64,
    lease_until: Moment,
    /// The latest that any of its leases was to last.
    pub last_leased: Moment,
    pub is_checkpoint_wanted: bool,
    /// Another member of its group is waiting to be sent that checkpoint.
    pub is_checkpoint_awaited: bool,
    pub checkpoint_at: Moment,
    pub has_garbage: bool,
    pub damage: Damage,
}

/// How far a replica's state has got into memory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Presence {
    #[default]
    OnDisk,
    Replaying,
    Current,
    /// It met something that it cannot decode, and stays out of memory until the server restarts.
    Halted,
}

impl Replicas {
    pub fn recover(groups: &Groups) -> Self {
        let mut replicas = Self::default();
        for (id, checkpoint) in groups.checkpoints().filter(|&(id, _)| id != METADATA_GROUP) {
            let replica = Replica {
                checkpoints: vec![(checkpoint.index, checkpoint.manifest.clone())],
                backlog_after: Some(checkpoint.index),
                has_garbage: true,
                ..Replica::default()
            };
            replicas.all.insert(id, replica);
            replicas.founded.insert(id);
        }
        replicas
    }

    pub fn those(&self, is_wanted: impl Fn(&Replica) -> bool) -> Vec<PartitionId> {
        self.all.iter().filter(|(_, replica)| is_wanted(replica)).map(|(&id, _)| id).collect()
    }

    pub fn is_replaying(&self) -> bool {
        self.all.values().any(|replica| replica.presence == Presence::Replaying)
    }

    pub fn doing(&self, chore: Chore) -> usize {
        self.chores.values().filter(|&&other| other == chore).count()
    }

    /// Takes a partition's files for a chore, unless another has them.
    pub fn begin(&mut self, id: PartitionId, chore: Chore) -> bool {
        let is_free = !self.chores.contains_key(&id);
        self.chores.entry(id).or_insert(chore);
        is_free
    }

    pub fn disk_bytes(&self, id: PartitionId) -> u64 {
        self.all.get(&id).map_or(0, |replica| replica.blobs().iter().map(|blob| blob.len).sum())
    }
}

impl Replica {
    /// The blobs of the newest checkpoint.
    pub fn blobs(&self) -> Vec<BlobId> {
        self.checkpoints.last().map(|(_, manifest)| blobs_of(manifest)).unwrap_or_default()
    }
}

pub fn blobs_of(manifest: &[u8]) -> Vec<BlobId> {
    Manifest::decode(manifest).map(|manifest| manifest.blobs().collect()).unwrap_or_default()
}

impl Member {
    pub(super) fn halt_at_entry(&mut self, group: PartitionId, index: u64, error: &Unreadable) {
        self.halt_replica(group, format_args!("log entry {index}"), error);
    }

    pub(super) fn halt_replica(&mut self, id: PartitionId, at: impl Display, error: &Unreadable) {
        if super::unreadable::halt(&mut self.cx, id, at, error)
            && let Some(replica) = self.replicas.all.get_mut(&id)
        {
            replica.presence = Presence::Halted;
            replica.backlog = VecDeque::new();
            replica.backlog_after = None;
            replica.damage = Damage::default();
        }
    }

    pub(super) fn handle_replica_event(&mut self, id: PartitionId, event: Event) {
        if let Event::Fetch { from, snapshot } = event {
            return self.receive(id, from, Arrival::Snapshot(snapshot));
        }
        let Some(replica) = self.replicas.all.get_mut(&id) else { return };
        let is_current = replica.presence == Presence::Current;
        let now = self.cx.now;
        match event {
            Event::Apply { index, data, .. } => {
                if is_current && let Err(error) = self.cx.partitions.apply(id, index, &data, now) {
                    return self.halt_at_entry(id, index, &error);
                }
                if !is_current || replica.backlog_after.is_some() {
                    replica.backlog.push_back((index, data));
                }
            }
            Event::Leading { .. } => {
                replica.leads = true;
                if is_current {
                    self.cx.partitions.handle_leading(id, now);
                }
            }
            Event::Deposed { .. } => {
                replica.leads = false;
                replica.settled = 0;
                self.cx.partitions.handle_deposed(id);
            }
            Event::Overruled { from, .. } => self.cx.partitions.handle_overruled(id, from),
            Event::Settled { index, .. } => {
                replica.settled = index;
                self.cx.partitions.handle_settled(id, index);
            }
            Event::SeenSettled { index, .. } => self.cx.partitions.handle_settled(id, index),
            Event::Readable { read, .. } => self.cx.partitions.handle_readable(id, read),
            Event::Lease { until, .. } => {
                replica.lease_until = until;
                replica.last_leased = replica.last_leased.max(until);
                if let Some(index) = self.cx.partitions.index(id).filter(|_| is_current) {
                    index.set_lease_until(until);
                }
            }
            Event::CheckpointWanted { is_awaited, .. } => {
                replica.is_checkpoint_wanted = true;
                replica.is_checkpoint_awaited = is_awaited;
            }
            Event::CheckpointSaved { index, .. } => {
                replica.checkpoints.retain(|&(of, _)| of >= index);
                replica.has_garbage = true;
            }
            Event::Removed { why, .. } => {
                tracing::info!(partition = %id, ?why, "replica removed");
                self.replicas.all.remove(&id);
                self.cx.partitions.remove(id);
                self.cx.unreadables.forget_halt(id);
                self.cx.is_stale = true;
            }
            Event::Send { .. }
            | Event::Write { .. }
            | Event::Obsolete { .. }
            | Event::Halted { .. }
            | Event::Fetch { .. } => {}
        }
    }

    pub(super) fn retire_dropped_replicas(&mut self) {
        let is_kept = |id: &PartitionId| !self.cx.metadata.is_dropped(*id);
        self.replicas
            .all
            .keys()
            .filter(|id| !is_kept(id))
            .for_each(|&id| self.cx.groups.retire(id));
        self.replicas.founded.retain(is_kept);
        self.replicas.retry_at.retain(|id, _| is_kept(id));
    }

    /// Loads the replicas that are on disk, and founds those that this server should.
    pub(super) fn start_replicas(&mut self) {
        let founder = (self.cx.me, self.cx.groups.life());
        for (&id, partition) in &self.cx.metadata.clone().partitions {
            if self.replicas.retry_at.get(&id).is_some_and(|&at| self.cx.now < at) {
                continue;
            }
            match (self.replicas.all.get(&id), &partition.origin) {
                (Some(replica), _)
                    if replica.presence == Presence::OnDisk && !replica.damage.is_known() =>
                {
                    self.load(id)
                }
                (None, Some(origin))
                    if origin.founders.contains(&founder)
                        && !self.replicas.founded.contains(&id) =>
                {
                    self.receive(id, origin.builder, Arrival::First(origin.clone()))
                }
                _ => {}
            }
        }
    }

    fn load(&mut self, id: PartitionId) {
        let checkpoint = self.replicas.all[&id].checkpoints.last().cloned();
        let Some((index, manifest)) = checkpoint.filter(|_| self.layout_of(id).is_some()) else {
            return;
        };
        if !self.replicas.begin(id, Chore::Load) {
            return;
        }
        self.read_checkpoint(id, manifest, move |member, stored| match stored {
            _ if !member.replicas.all.contains_key(&id) => {}
            Ok(stored) => member.start_replica(id, index, stored),
            Err(error) => {
                member.try_again_later(id, &error);
                member.handle_damage(id, &error);
            }
        });
    }

    /// Ends the partition's chore. `then` is not called if the collection is deleted meanwhile.
    pub(super) fn read_checkpoint(
        &mut self,
        id: PartitionId,
        manifest: Bytes,
        then: impl FnOnce(&mut Self, Result<Stored, Error>) + Send + 'static,
    ) {
        let (blobs, layout) = (self.cx.blobs(id), self.layout_of(id));
        let lane = if manifest.is_empty() { Lane::Quick } else { Lane::Slow };
        let read = move |layout: Arc<Layout>| {
            let manifest =
                (!manifest.is_empty()).then(|| Manifest::decode(&manifest)).transpose()?;
            Stored::load(&blobs, &layout, manifest.as_ref())
        };
        self.cx.spawn_then(
            lane,
            move || layout.map(read),
            move |member, stored| {
                member.replicas.chores.remove(&id);
                member.cx.is_stale = true;
                if let Some(stored) = stored.filter(|_| !member.cx.metadata.is_dropped(id)) {
                    then(member, stored);
                }
            },
        );
    }

    pub(super) fn try_again_later(&mut self, id: PartitionId, why: &dyn std::error::Error) {
        tracing::warn!(partition = %id, "cannot start the replica yet: {why}");
        self.replicas.chores.remove(&id);
        self.replicas.retry_at.insert(id, self.cx.now + RETRY_AFTER);
    }

    /// Switches to a state that covers the log up to `index`.
    pub(super) fn start_replica(&mut self, id: PartitionId, index: u64, stored: Stored) {
        let (Some(layout), Some(replica)) = (self.layout_of(id), self.replicas.all.get_mut(&id))
        else {
            return;
        };
        if replica.presence == Presence::Halted {
            return;
        }
        replica.backlog.retain(|&(entry, _)| entry > index);
        replica.presence = Presence::Replaying;
        replica.backlog_after = None;
        self.cx.partitions.start(layout.collection, id, index, stored);
        self.cx.follow_placement(id);
        self.replicas.founded.insert(id);
    }

    /// Applies a share of the backlogs. A replica gets its lease and its lead only after the last
    /// entry, since until then it knows less than Raft has vouched for.
    pub(super) fn replay_backlogs(&mut self) {
        let (mut budget_bytes, now) = (REPLAY_BYTES_PER_TURN, self.cx.now);
        let replicas = self.replicas.all.iter_mut();
        for (&id, replica) in replicas.filter(|(_, r)| r.presence == Presence::Replaying) {
            while let Some((index, data)) = replica.backlog.pop_front_if(|_| budget_bytes > 0) {
                if let Err(error) = self.cx.partitions.apply(id, index, &data, now) {
                    return self.halt_at_entry(id, index, &error);
                }
                budget_bytes = budget_bytes.saturating_sub(data.len());
            }
            if !replica.backlog.is_empty() {
                continue;
            }
            replica.presence = Presence::Current;
            replica.backlog = VecDeque::new();
            self.cx.is_stale = true;
            if let Some(index) = self.cx.partitions.index(id) {
                index.set_lease_until(replica.lease_until);
            }
            if replica.leads {
                self.cx.partitions.handle_leading(id, now);
                self.cx.partitions.handle_settled(id, replica.settled);
            }
        }
    }

    /// A server that is starting answers slowly until it has replayed everything. Were its first
    /// replicas to take leases meanwhile, writes throughout the cluster would go at that pace.
    pub(super) fn ask_for_leases(&mut self) {
        let is_busy = self.replicas.is_replaying() || self.replicas.doing(Chore::Load) > 0;
        let is_starting = is_busy && !self.published.was_ever_ready;
        for (&id, replica) in &self.replicas.all {
            self.cx
                .groups
                .set_wants_lease(id, replica.presence == Presence::Current && !is_starting);
        }
    }

    pub(super) fn layout_of(&self, id: PartitionId) -> Option<Arc<Layout>> {
        let collection = self.cx.metadata.partitions.get(&id)?.collection;
        Some(self.collections.open.get(&collection)?.layout.clone())
    }
}
