//! The life cycle of the local replicas: how each starts, is loaded, follows its Raft group, and
//! ends.
//!
//! A replica votes as soon as its log is read, but answers only once its state is in memory and
//! has caught up. Its files are worked on by one [`FileTask`] at a time.

mod arrival;
mod checkpoints;
mod last_room;
mod loading;
mod repair;
mod replica;
mod rescue;
mod room;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::{METADATA_GROUP, PartitionOrigin};
use trellis_consensus::{GroupEvent, Groups};
use trellis_replica::{Stored, WriteLayout};
use trellis_store::{BlobId, Error, Manifest};
use trellis_types::format::Unreadable;
use trellis_types::{Moment, PartitionId};

use self::arrival::{Arrival, Arrived, WaitingOffer};
pub(super) use self::checkpoints::blobs_of;
pub use self::last_room::LastRoom;
use self::repair::DamagedBlob;
pub use self::replica::LocalReplica;
use self::replica::Presence;
use super::transfer::{FailedFetch, TransferFailure};
use super::{MemberContext, unreadable};
use crate::Lane;
use crate::job::JobResult;

/// How much of a backlog one turn applies, so that heartbeats go on meanwhile.
const REPLAY_BYTES_PER_TURN: usize = 256 << 10;
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Replicas {
    all: BTreeMap<PartitionId, LocalReplica>,
    file_tasks: BTreeMap<PartitionId, FileTask>,
    waiting_offers: BTreeMap<PartitionId, WaitingOffer>,
    /// When to try again to create or load each replica that has failed to start.
    retry_at: BTreeMap<PartitionId, Moment>,
    /// The partitions that this server has had a replica of, each with its count of losses at the
    /// time. It must not create their Raft groups a second time from the same origin.
    founded: BTreeMap<PartitionId, u32>,
    /// The blobs that failed arrivals have copied. The next attempt may need some of them.
    abandoned: BTreeMap<PartitionId, Vec<BlobId>>,
    /// The room that each arrival under way needed when it began.
    arriving_bytes: BTreeMap<PartitionId, u64>,
    /// The partitions whose files have been removed, to make room for an arrival that has yet to end.
    emptied: BTreeSet<PartitionId>,
    rescued: BTreeMap<PartitionId, rescue::Rescued>,
    /// The replica that is to save its backlog before another is loaded.
    saves_first: Option<PartitionId>,
    /// Replicas take turns to checkpoint, starting after this one.
    last_checkpointed: PartitionId,
    /// Whether the disk was full when the next checkpoint was last chosen.
    was_disk_full: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FileTask {
    /// Fetching and reading a checkpoint from another server.
    Arrive,
    /// Reading the replica's own checkpoint into memory.
    Load,
    Checkpoint,
    /// Removing the blobs that no checkpoint needs.
    Collect,
    /// Replacing damaged blobs.
    Refetch,
    /// Saving the sound records of a replica that has been given up.
    Rescue,
}

/// The steps of file tasks, each of which is a job or a fetch.
pub enum Done {
    Fetched(Arrival, Result<(), FailedFetch>),
    /// The state is `None` if the collection was gone before it could be read.
    Read(Source, Option<Result<Box<Stored>, Error>>),
    Checkpointed(checkpoints::WrittenCheckpoint),
    Collected(Result<(), Error>),
    Examined(Vec<DamagedBlob>),
    Refetched(Vec<DamagedBlob>),
    /// Whether every file is now sound.
    Patched(bool),
    Rescued(Result<Option<Manifest>, Error>),
}

/// Whose checkpoint is being read.
pub enum Source {
    Own { index: u64 },
    Peer(Arrival),
}

impl Replicas {
    pub fn recover(groups: &Groups) -> Self {
        let found = groups.checkpoints().filter(|&(id, _)| id != METADATA_GROUP);
        let all: BTreeMap<_, _> =
            found.map(|(id, at)| (id, LocalReplica::on_disk(id, at))).collect();
        Self { founded: all.keys().map(|&id| (id, 0)).collect(), all, ..Self::default() }
    }

    pub fn all(&self) -> &BTreeMap<PartitionId, LocalReplica> {
        &self.all
    }

    pub fn those(&self, is_wanted: impl Fn(&LocalReplica) -> bool) -> Vec<PartitionId> {
        self.all.iter().filter(|(_, replica)| is_wanted(replica)).map(|(&id, _)| id).collect()
    }

    /// About how much memory the graphs that have yet to be loaded will take.
    pub fn unloaded_bytes(&self) -> u64 {
        let graph_bytes = |replica: &LocalReplica| {
            let manifest = Manifest::decode(&replica.checkpoints.newest()?.1).ok()?;
            manifest.layers.iter().map(|layer| layer.len).max()
        };
        let unloaded = self.all.values().filter(|replica| replica.presence() == Presence::OnDisk);
        unloaded.filter_map(graph_bytes).sum()
    }

    pub fn is_replaying(&self) -> bool {
        self.all.values().any(|replica| replica.presence() == Presence::Replaying)
    }

    /// Handles an event from a partition's Raft group.
    pub fn handle_event(&mut self, cx: &mut MemberContext, id: PartitionId, event: GroupEvent) {
        match (event, self.all.get_mut(&id)) {
            (GroupEvent::Fetch { from, snapshot }, _) => {
                self.handle_offer(cx, id, from, Arrival::Snapshot(snapshot))
            }
            (GroupEvent::Removed { why }, Some(_)) => {
                tracing::info!(partition = %id, ?why, "replica removed");
                self.all.remove(&id);
                self.waiting_offers.remove(&id);
                cx.partitions.remove(id);
                cx.unreadables.forget_halt(id);
                cx.is_stale = true;
            }
            (event, Some(replica)) => replica.handle_event(cx, event),
            (_, None) => {}
        }
    }

    /// Handles the end of a step of a file task. If the step has read a peer's state, returns that
    /// for [`install`](Self::install).
    pub fn handle_done(
        &mut self,
        cx: &mut MemberContext,
        id: PartitionId,
        done: Done,
    ) -> Option<Arrived> {
        // Every step but these is the last of its file task.
        if !matches!(done, Done::Fetched(_, Ok(())) | Done::Examined(_) | Done::Refetched(_)) {
            self.file_tasks.remove(&id);
            self.arriving_bytes.remove(&id);
        }
        match done {
            Done::Fetched(arrival, Ok(())) => {
                read_checkpoint(cx, id, arrival.checkpoint().1, Source::Peer(arrival))
            }
            Done::Fetched(_, Err(FailedFetch { why: failure, copied })) => {
                self.abandoned.entry(id).or_default().extend(copied);
                if let TransferFailure::Disk(error @ Error::Unreadable(_)) = &failure {
                    self.handle_damage(cx, id, error);
                }
                self.try_again_later(cx, id, &failure);
            }
            Done::Read(source, stored) => {
                cx.is_stale = true;
                match (source, stored.filter(|_| !cx.metadata.is_dropped(id))?) {
                    (Source::Own { .. }, _) if !self.all.contains_key(&id) => {}
                    (Source::Own { index }, Ok(stored)) => self.start(cx, id, index, *stored),
                    (Source::Peer(arrival), Ok(stored)) => {
                        return Some((arrival, *stored));
                    }
                    (source, Err(error)) => {
                        if let (Source::Own { .. }, Some(own)) = (source, self.all.get_mut(&id)) {
                            own.damage.has_failed_a_load =
                                matches!(error, Error::BadBlob { .. } | Error::Damaged { .. });
                        }
                        self.try_again_later(cx, id, &error);
                        self.handle_damage(cx, id, &error);
                    }
                }
            }
            Done::Checkpointed(written) => self.handle_written(cx, written),
            Done::Collected(Ok(())) => {}
            Done::Collected(Err(error)) => {
                tracing::warn!(owner = %id, "cannot remove old blobs: {error}")
            }
            Done::Examined(damaged_blobs) => repair::refetch(cx, id, damaged_blobs),
            Done::Refetched(damaged_blobs) => repair::patch_open_files(cx, id, damaged_blobs),
            Done::Rescued(outcome) => self.handle_rescued(cx, id, outcome),
            Done::Patched(is_sound) => self.all.get_mut(&id)?.handle_refetched(cx, is_sound),
        }
        self.take_waiting_offer(cx, id);
        None
    }

    /// Halts a group's replica, which has met something that it cannot decode.
    pub fn halt(
        &mut self,
        cx: &mut MemberContext,
        id: PartitionId,
        at: impl Display,
        why: &Unreadable,
    ) {
        match self.all.get_mut(&id) {
            Some(replica) => replica.halt(cx, at, why),
            None => _ = unreadable::halt(cx, id, at, why),
        }
    }

    pub fn retire_dropped(&mut self, cx: &mut MemberContext) {
        let is_kept = |id: &PartitionId| !cx.metadata.is_dropped(*id);
        self.all.keys().filter(|id| !is_kept(id)).for_each(|&id| cx.groups.delete(id));
        self.founded.retain(|id, _| is_kept(id));
        self.emptied.retain(is_kept);
        self.retry_at.retain(|id, _| is_kept(id));
    }

    /// Loads the replicas that are on disk, and creates those of which this server is an initial
    /// member.
    pub fn start_missing(&mut self, cx: &mut MemberContext) {
        self.load_next(cx);
        for (&id, partition) in &cx.metadata.clone().partitions {
            match (self.all.get(&id), &partition.origin) {
                _ if self.retry_at.get(&id).is_some_and(|&at| cx.now < at) => {}
                (None, Some(origin)) if self.is_to_found(cx, id, origin) => {
                    let has_begun = self.begin_without_files(cx, id, origin);
                    if !has_begun {
                        self.receive(cx, id, origin.builder, Arrival::First(origin.clone()))
                    }
                }
                _ => {}
            }
        }
    }

    /// Whether a replica is arriving or being rescued, or is yet to be created here.
    pub fn may_start(&self, cx: &MemberContext, id: PartitionId) -> bool {
        let origin = cx.metadata.partitions.get(&id).and_then(|p| p.origin.as_ref());
        matches!(self.file_tasks.get(&id), Some(FileTask::Arrive | FileTask::Rescue))
            || origin.is_some_and(|origin| self.is_to_found(cx, id, origin))
    }

    fn is_to_found(&self, cx: &MemberContext, id: PartitionId, origin: &PartitionOrigin) -> bool {
        origin.initial_members.contains(&(cx.me, cx.groups.incarnation()))
            && self.founded.get(&id).is_none_or(|&losses| losses < origin.losses)
    }

    /// Applies one turn's share of the entries that replaying replicas have queued.
    pub fn replay(&mut self, cx: &mut MemberContext) {
        let mut budget_bytes = REPLAY_BYTES_PER_TURN;
        let mut replaying = self.all.values_mut().filter(|r| r.presence() == Presence::Replaying);
        replaying.try_for_each(|replica| replica.replay(cx, &mut budget_bytes));
    }

    /// Tells Raft which replicas want leases. A starting server wants none until it has loaded and
    /// replayed every replica. It answers slowly until then, and writes wait for every holder of a
    /// lease, so they would be slowed throughout the cluster.
    pub fn ask_for_leases(&self, cx: &mut MemberContext, was_ever_ready: bool) {
        let is_starting = !was_ever_ready && self.is_loading(cx);
        for (&id, replica) in &self.all {
            cx.groups.set_wants_lease(id, replica.is_current() && !is_starting);
        }
    }

    /// Switches a replica to a state that covers the log up to `index`.
    fn start(&mut self, cx: &mut MemberContext, id: PartitionId, index: u64, stored: Stored) {
        if let (Some(layout), Some(replica)) = (layout_of(cx, id), self.all.get_mut(&id))
            && replica.presence() != Presence::Halted
        {
            replica.begin_replay_after(index);
            cx.partitions.start(layout.collection, id, index, stored);
            cx.follow_placement(id);
            self.founded.entry(id).or_default();
        }
    }

    fn try_again_later(&mut self, cx: &MemberContext, id: PartitionId, why: &dyn Display) {
        tracing::warn!(partition = %id, "cannot start the replica yet: {why}");
        self.retry_at.insert(id, cx.now + RETRY_AFTER);
    }

    /// Reserves a partition's files for a task. Returns `false` if another task has them.
    fn begin(&mut self, id: PartitionId, file_task: FileTask) -> bool {
        let is_free = !self.file_tasks.contains_key(&id);
        self.file_tasks.entry(id).or_insert(file_task);
        is_free
    }

    fn doing(&self, file_task: FileTask) -> usize {
        self.file_tasks.values().filter(|&&other| other == file_task).count()
    }
}

fn read_checkpoint(cx: &mut MemberContext, id: PartitionId, manifest: Bytes, source: Source) {
    let (blobs, layout) = (cx.blobs(id), layout_of(cx, id));
    let lane = if manifest.is_empty() { Lane::Quick } else { Lane::Slow };
    let room = cx.partitions.column_room().clone();
    let read = move |layout: Arc<WriteLayout>| {
        let manifest = (!manifest.is_empty()).then(|| Manifest::decode(&manifest)).transpose()?;
        Stored::load(&blobs, &layout, manifest.as_ref(), &room).map(Box::new)
    };
    cx.spawn(lane, move || JobResult::Replica(id, Done::Read(source, layout.map(read))));
}

fn layout_of(cx: &MemberContext, id: PartitionId) -> Option<Arc<WriteLayout>> {
    Some(cx.collections.get(&cx.metadata.partitions.get(&id)?.collection)?.layout.clone())
}
