//! The whole write path of one server: its replicas, its gateway, and the checks that it runs.

mod messages;
mod replicas;
mod requests;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trellis_consensus::{GroupEvent, Groups};
use trellis_graph::LongVectors;
use trellis_store::{Gate, SharedIndex};
use trellis_types::format::{FormatVersion, Unreadable};
use trellis_types::{CollectionId, Grantors, LayoutVersion, Moment, PartitionId, ServerId, misfit};
use trellis_vector::LateFrame;

use self::replicas::{Backlog, Replicas};
use crate::check::Check;
use crate::context::WriteContext;
use crate::erasure::{EraseWithin, ErasureReason};
use crate::gateway::Gateway;
use crate::job::Product;
use crate::leader::LeaderEvent;
use crate::linker::Linker;
use crate::long_vectors::PartitionSummary;
use crate::replica::Replica;
use crate::salvage::Salvage;
use crate::upkeep::UpkeepBudget;
use crate::{
    Beat, Done, Error, GrowthProgress, Output, ReplicaCapture, ReplicaCheckpoint, ReplicaFigures,
    ReplicaPacket, Stored, Topology, WriteLayout,
};

/// A server still counts as saving for this long after a checkpoint, since the next begins only at
/// a tick.
const SAVING_GAP: Duration = Duration::from_millis(300);

/// A state machine with no I/O of its own. Give it a turn's events, and then [`poll`](Self::poll).
pub struct Partitions {
    cx: WriteContext,
    replicas: Replicas,
    gateway: Gateway,
    linker: Linker,
    checks: Vec<Check>,
    /// This turn's requests to locate ids.
    locating: Vec<(crate::RequestId, crate::IdsByDirectory)>,
    /// How much may be unsaved before the disk lacks the room to save it.
    savable_bytes: u64,
    saving_until: Moment,
}

/// The server's collections, replicas, checkpoints and view of the cluster.
impl Partitions {
    /// `seed` must differ from boot to boot, so that a response to an earlier boot is not mistaken
    /// for one to this boot.
    ///
    /// Any call that changes an index closes `gate`. The host must open it again, and may do so
    /// once after many calls.
    pub fn new(me: ServerId, seed: u64, gate: Arc<dyn Gate>) -> Self {
        Self {
            cx: WriteContext::new(me, seed, gate),
            replicas: Replicas::default(),
            gateway: Gateway::default(),
            linker: Linker::default(),
            checks: Vec::new(),
            locating: Vec::new(),
            savable_bytes: u64::MAX,
            saving_until: Moment::ZERO,
        }
    }

    /// Allows commands, messages and checkpoints up to this format version.
    pub fn set_format(&mut self, format: FormatVersion) {
        self.cx.format = format;
    }

    pub fn set_declared_fields(&mut self, fields: crate::DeclaredFields) {
        self.cx.declared_fields = fields;
    }

    /// Limits linking and reassigning to what a server with this much memory can hold.
    pub fn with_memory(mut self, memory_bytes: u64) -> Self {
        self.cx.work_bytes = (memory_bytes / 32).max(4 << 20) as usize;
        self
    }

    /// The leaders here that have only stand-ins and keep the choice of a frame, each with its count of rows.
    pub fn unframed(&self) -> impl Iterator<Item = (PartitionId, u64)> {
        self.replicas.iter().filter_map(|(&id, replica)| Some((id, replica.unframed_rows()?)))
    }

    /// Has such a leader leave the choice to the metadata, so that its collection can grow.
    pub fn give_up_frame(&mut self, partition: PartitionId) {
        if let Some(leader) = self.replicas.get_mut(&partition).and_then(|it| it.leader.as_mut()) {
            leader.give_up_frame();
        }
    }

    /// The steps in choosing late frames that this server's leaders and waiting upserts need the metadata to take.
    pub fn wanted_late_frames(&self) -> impl Iterator<Item = (CollectionId, LateFrame)> {
        let led = self.replicas.values().filter(|replica| replica.leader.is_some());
        let left = led.map(|replica| &replica.state).filter(|state| state.must_open_late_frame());
        let open = self.cx.layouts.values().filter(|it| it.late_frame == Some(LateFrame::Open));
        left.map(|state| (state.layout.collection, LateFrame::Open)).chain(open.filter_map(|of| {
            Some((of.collection, LateFrame::Chosen(self.gateway.frame_for_held_upserts(of)?)))
        }))
    }

    /// The memory that the replicas' columns share. The host sets its limit.
    pub fn column_room(&self) -> &trellis_store::ColumnRoom {
        &self.cx.column_room
    }

    /// Has records that are in this cache fetched from it, and not from the disk.
    pub fn use_cache(&mut self, cache: &Arc<trellis_store::BlockCache>) {
        self.cx.cache.get_or_insert_with(|| cache.clone());
    }

    pub fn erasing(mut self, within: EraseWithin) -> Self {
        self.cx.erase_within = within;
        self
    }

    /// Says how far the replicas are from filling the server's memory.
    pub fn set_spare_memory(&mut self, bytes: u64) {
        self.cx.spare_bytes = bytes;
    }

    /// How much memory a piece of background work may take: its usual share, or half of what is spare.
    pub fn affordable_work_bytes(&self) -> u64 {
        (self.cx.spare_bytes / 2).max(self.cx.work_bytes as u64)
    }

    /// Says how many bytes of unsaved entries the disk has room to checkpoint.
    pub fn set_savable_bytes(&mut self, bytes: u64) {
        self.savable_bytes = bytes;
    }

    /// Names the replicas that cannot take checkpoints, whose leaders hold upserts back.
    pub fn set_unsavable(&mut self, partitions: Vec<PartitionId>) {
        self.cx.unsavable = partitions;
    }

    pub fn unsaved_entry_bytes_of(&self, partition: PartitionId) -> u64 {
        self.replicas.get(&partition).map_or(0, |r| r.saver.unsaved_entry_bytes(&r.state))
    }

    /// The size of all replicas' entries that checkpoints have yet to write again.
    pub fn unsaved_entry_bytes(&self) -> u64 {
        self.replicas.values().map(|r| r.saver.unsaved_entry_bytes(&r.state)).sum()
    }

    /// The budget that the write path shares with the rest of the server's upkeep.
    pub fn upkeep(&mut self) -> &mut UpkeepBudget {
        &mut self.cx.upkeep
    }

    /// Makes this server's leaders propose their entries on a beat, or without one at once.
    pub fn set_beat(&mut self, beat: Option<Beat>) {
        let former = std::mem::replace(&mut self.cx.entry_pace.beat, beat);
        if former.map(|beat| beat.period) != beat.map(|beat| beat.period) {
            self.replicas.poll_all_soon();
        }
        self.cx.resume_soon();
    }

    /// Says which period the servers that are paced probably keep, whether or not this one is.
    pub fn set_likely_period(&mut self, period: Duration) {
        self.cx.entry_pace.likely_period = period;
    }

    /// When the entries that have just been proposed are best synced.
    pub fn time_for_sync(&self) -> Moment {
        self.cx.entry_pace.time_for_sync()
    }

    /// How many writes this server's replicas have seen begin, as directories, since it started.
    pub fn writes_seen(&self) -> u64 {
        self.cx.writes_seen
    }

    /// Adds a collection, or takes it to a later layout version. Every server needs every
    /// collection, whether or not it holds a replica.
    pub fn add_collection(&mut self, layout: Arc<WriteLayout>) {
        let is_same = |other: &WriteLayout| other.collection == layout.collection;
        for replica in self.replicas.values_mut().filter(|replica| is_same(&replica.state.layout)) {
            replica.set_layout(layout.clone());
        }
        for check in self.checks.iter_mut().filter(|check| is_same(&check.layout)) {
            check.set_layout(&mut self.cx, layout.clone());
        }
        self.linker.set_layout(&layout);
        self.gateway.set_layout(&mut self.cx, &layout);
        self.cx.resume_soon();
        self.cx.layouts.insert(layout.collection, layout);
    }

    /// Drops the collection's replicas, and ends the requests that wait for it.
    pub fn remove_collection(&mut self, collection: CollectionId) {
        let Some(layout) = self.cx.layouts.remove(&collection) else { return };
        let own = self.replicas.iter().filter(|(_, r)| r.state.layout.collection == collection);
        for partition in own.map(|(&partition, _)| partition).collect::<Vec<_>>() {
            self.remove(partition);
        }
        self.linker.forget(collection);
        self.gateway.forget(&mut self.cx, &layout);
        for check in self.checks.extract_if(.., |check| check.layout.collection == collection) {
            self.cx.reply(check.request, Err(Error::not_served()));
        }
    }

    pub fn set_topology(&mut self, topology: Topology) {
        for partition in self.cx.topology.elected_in(&topology) {
            let leaders = self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut());
            leaders.for_each(|leader| leader.handle_elected(partition));
            self.gateway.handle_elected(partition);
        }
        let failed = self.cx.topology.failed_in(&topology);
        self.cx.topology.set_topology(topology, self.cx.now);
        self.gateway.abandon(&mut self.cx, &failed);
        self.replicas.poll_all_soon();
        self.cx.resume_soon();
    }

    /// Call this if the server may have gone back to a snapshot of its memory. Since then it may have sent the
    /// writes that it holds, and used the numbers that come next.
    pub fn begin_boot(&mut self, seed: u64) {
        self.gateway.disown_writes(&mut self.cx);
        self.cx.skip_numbers(seed >> 24);
    }

    /// Starts or replaces a replica, from a checkpoint of the log up to `index`.
    pub fn start(&mut self, of: CollectionId, partition: PartitionId, index: u64, stored: Stored) {
        self.remove(partition);
        if let Some(layout) = self.cx.layouts.get(&of).cloned() {
            let replica = Replica::new(&mut self.cx, partition, layout, index, stored);
            self.replicas.insert(partition, replica);
        }
    }

    pub fn remove(&mut self, partition: PartitionId) {
        if let Some(mut replica) = self.replicas.remove(&partition) {
            // Search threads may hold on to the index, which no write will reach any more.
            replica.state.index.set_lease_until(Moment::ZERO);
            replica.step_down(&mut self.cx);
            self.cx.has_summary_news = true;
        }
    }

    /// The replica's index, which searches read. Each [`start`](Self::start) makes a new one.
    pub fn index(&self, partition: PartitionId) -> Option<&Arc<SharedIndex>> {
        self.replicas.get(&partition).map(|replica| &replica.state.index)
    }

    /// The layout version that a replica has applied.
    pub fn layout_version(&self, partition: PartitionId) -> Option<LayoutVersion> {
        Some(self.replicas.get(&partition)?.state.layout_version())
    }

    /// How far this server's oldest check of the partition has got.
    pub fn check_step(&self, partition: PartitionId) -> Option<crate::CheckStep> {
        self.checks.iter().find_map(|check| check.step(partition))
    }

    pub fn figures(&self, partition: PartitionId) -> Option<ReplicaFigures> {
        let replica = self.replicas.get(&partition)?;
        let counts_ids = !replica.state.is_sealed();
        let columns = replica.state.index.read().columns.clone();
        let counts_fields = self.cx.format >= FormatVersion::EVIDENCE
            && columns.are_for(&replica.state.layout.fields);
        Some(ReplicaFigures {
            field_counts: if counts_fields { columns.field_counts() } else { Vec::new() },
            ids: counts_ids.then(|| replica.state.count_ids()),
            ..replica.figures()
        })
    }

    /// The part of a replica's state that its index does not hold, for comparing replicas.
    pub fn state_beside_index(&self, partition: PartitionId) -> Option<Vec<u8>> {
        self.replicas.get(&partition).map(|replica| replica.state.beside_index()())
    }

    /// The partition's progress with its collection's growth. `None` unless the replica leads.
    pub fn progress(&self, partition: PartitionId) -> Option<GrowthProgress> {
        self.replicas.get(&partition)?.progress()
    }

    /// The list in each replica's summary, once it has one, with the end of its read lease.
    pub fn long_vectors(&self) -> impl Iterator<Item = (PartitionId, &Arc<LongVectors>, Moment)> {
        self.replicas.iter().filter_map(|(&id, replica)| {
            Some((id, replica.long_vectors.list()?, replica.state.index.lease_until()))
        })
    }

    /// Whether, since the last call, a replica has gone, begun to lead, or found other far groups.
    pub fn take_summary_news(&mut self) -> bool {
        std::mem::take(&mut self.cx.has_summary_news)
    }

    pub fn has_summary(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|replica| replica.long_vectors.list().is_some())
    }

    pub fn summary(&self, partition: PartitionId) -> Option<PartitionSummary> {
        let replica = self.replicas.get(&partition)?;
        replica.long_vectors.summary(&replica.state)
    }

    /// The same, if the replica leads.
    pub fn led_summary(&self, partition: PartitionId) -> Option<PartitionSummary> {
        self.leader_epoch(partition).and_then(|_| self.summary(partition))
    }

    /// A number that is new for each time that the replica leads.
    pub fn leader_epoch(&self, partition: PartitionId) -> Option<u64> {
        Some(self.replicas.get(&partition)?.leader.as_ref()?.epoch)
    }

    /// The leaders here, each with its epoch, its last settled index, and whether it ranks by dot product.
    pub fn leaders(&self) -> impl Iterator<Item = (PartitionId, u64, u64, bool)> {
        self.replicas.iter().filter_map(|(&id, r)| {
            Some((
                id,
                r.leader.as_ref()?.epoch,
                r.state.index.settled(),
                r.long_vectors.is_by_dot(),
            ))
        })
    }

    /// Every replica that has a [held entry](Self::last_held), and perhaps a few others.
    pub fn may_hold_acks(&self) -> impl Iterator<Item = PartitionId> {
        self.replicas.may_hold_acks()
    }

    /// The last entry that the summary covers, and whose ack waits until no older summary is in use.
    pub fn last_held(&self, partition: PartitionId) -> Option<u64> {
        let replica = self.replicas.get(&partition)?;
        replica.long_vectors.last_held(&replica.state)
    }

    /// Says that no server uses a summary whose version is below `index`.
    pub fn release_acks(&mut self, partition: PartitionId, index: u64) {
        if self.replicas.get_mut(&partition).is_some_and(|r| r.long_vectors.release(index)) {
            self.cx.resume_soon();
        }
    }

    /// Begins to replace what a damaged replica's bad blocks held, from these other replicas, unless
    /// it has begun already. When that is done, a checkpoint is due.
    pub fn salvage(&mut self, partition: PartitionId, peers: Vec<ServerId>) {
        let Some(Replica { state, salvage: None, .. }) = self.replicas.get(&partition) else {
            return;
        };
        // A sealed collection's records need not match its directories.
        let is_only_survivor =
            peers.is_empty() && state.protocol.revivals.harmless > 0 && !state.is_sealed();
        let index_of = |id| Some(self.replicas.get(id)?.state.index.read().clone());
        let collection =
            is_only_survivor.then(|| state.layout.partitions.iter().map(index_of).collect());
        let salvage = Salvage::begin(&mut self.cx, state, peers, collection.flatten());
        self.replicas.get_mut(&partition).expect("it was just found").salvage = Some(salvage);
        self.cx.resume_soon();
    }

    /// Whether enough has changed for a checkpoint to be worth its cost.
    pub fn checkpoint_due(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|replica| replica.saver.is_due(&replica.state))
    }

    /// Makes a checkpoint due that erases what has been deleted. Returns `false` if it must be asked again.
    pub fn begin_erasure(&mut self, partition: PartitionId, why: ErasureReason) -> bool {
        let replica = self.replicas.get_mut(&partition);
        replica.is_some_and(|replica| replica.saver.begin_erasure(&replica.state, why))
    }

    /// Whether that checkpoint has yet to be written.
    pub fn is_erasing(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|replica| replica.saver.is_erasing())
    }

    /// Whether a replica's next checkpoint may take less room than its last.
    pub fn may_shrink(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|it| it.saver.may_shrink(&it.state))
    }

    /// A measure of the RAM that a checkpoint would free, and of the replaying that it would save.
    pub fn unsaved_bytes(&self, partition: PartitionId) -> u64 {
        let replica = self.replicas.get(&partition);
        replica.map_or(0, |replica| replica.saver.unsaved_bytes(&replica.state))
    }

    /// Begins a checkpoint, unless one is under way. With `afresh` it saves the whole graph, and so
    /// depends on no earlier layer.
    pub fn capture(&mut self, partition: PartitionId, afresh: bool) -> Option<ReplicaCapture> {
        let replica = self.replicas.get_mut(&partition)?;
        replica.saver.capture(&replica.state, afresh)
    }

    /// Begins to switch to a checkpoint's files, and to free the RAM of what it saved. Pass `None`
    /// if writing the checkpoint failed.
    pub fn finish_checkpoint(&mut self, partition: PartitionId, saved: Option<ReplicaCheckpoint>) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.saver.finish(&mut replica.state, saved);
        }
    }
}

/// Events from the partitions' Raft groups, which must be passed on in order.
impl Partitions {
    /// Does what it can for an entry that is about to be applied, without keeping searches out.
    pub fn prepare(&mut self, partition: PartitionId, entry: &Bytes) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.state.prepare(entry);
        }
    }

    /// Applies a committed entry. Searches see it on return. If the entry cannot be decoded or does
    /// not fit the state, the host must at once
    /// [`remove`](Self::remove) the replica and halt it in its Raft group.
    pub fn apply(
        &mut self,
        partition: PartitionId,
        index: u64,
        entry: &[u8],
        now: Moment,
    ) -> Result<(), Unreadable> {
        self.cx.note_event(now);
        let replica = self.replicas.get_mut(&partition);
        let apply = || replica.map_or(Ok(()), |replica| replica.apply(&mut self.cx, index, entry));
        misfit::contain("entry", apply)?
    }

    /// Lets searches read the replica until then. `revivals` is how often its group has been revived.
    pub fn handle_lease(
        &mut self,
        partition: PartitionId,
        until: Moment,
        grantors: Arc<Grantors>,
        revivals: u32,
    ) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.set_revivals(revivals);
            replica.state.index.set_grantors(grantors);
            replica.state.index.set_lease_until(until);
        }
    }

    /// The replica leads, and has applied all that earlier leaders committed. `revivals` is how often
    /// its group has been revived.
    pub fn handle_leading(&mut self, partition: PartitionId, revivals: u32, now: Moment) {
        self.cx.note_event(now);
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.lead(&mut self.cx, revivals);
            self.cx.topology.learn_leader(partition, self.cx.me);
        }
    }

    /// Takes in the events that need nothing of the host: a deposition, overruled or settled
    /// entries, and confirmed reads. Others are ignored.
    pub fn handle_event(&mut self, partition: PartitionId, event: &GroupEvent) {
        let Some(replica) = self.replicas.get_mut(&partition) else { return };
        match *event {
            GroupEvent::Deposed => replica.step_down(&mut self.cx),
            GroupEvent::Overruled { from } => replica.hand_back(&mut self.cx, from..),
            GroupEvent::SeenSettled { index } => replica.state.index.raise_settled(index),
            GroupEvent::Settled { index } => {
                replica.state.index.raise_settled(index);
                let Some(leader) = &mut replica.leader else { return };
                leader.handle_settled(index);
            }
            GroupEvent::Readable { read } => {
                _ = self.tell_leader(partition, LeaderEvent::Readable(read))
            }
            _ => return,
        }
        self.cx.resume_soon();
    }
}

/// The other events, and the end of a turn.
impl Partitions {
    pub fn handle_packet(&mut self, from: ServerId, packet: ReplicaPacket, now: Moment) {
        self.cx.note_event(now);
        for message in packet.0 {
            self.handle_message(from, message);
        }
    }

    pub fn handle_done(&mut self, done: Done, now: Moment) {
        self.cx.note_event(now);
        if let Product::Visited(searches, scratch) = done.product {
            self.linker.handle_visited(&mut self.cx, searches, scratch);
        } else if let Product::Reported(attempt, report) = done.product {
            if let Some(check) = self.checks.iter_mut().find(|check| check.attempt == attempt) {
                check.handle_report(report);
            }
        } else if let Product::Several(all) = done.product {
            all.into_iter().for_each(|done| self.handle_done(done, now));
        } else if let Some(replica) = self.replicas.get_mut(&done.partition) {
            replica.handle_done(&mut self.cx, done.product);
        }
    }

    /// Proposes and sends what the turn's events call for. Drain `groups` afterwards.
    pub fn poll(&mut self, groups: &mut Groups, now: Moment) -> Vec<Output> {
        self.cx.begin_poll(now);
        for reassign_batch in std::mem::take(&mut self.cx.reassign_batches) {
            self.gateway.reassign(&mut self.cx, reassign_batch);
        }
        self.locate(groups);
        self.begin_own_requests();
        self.gateway.poll(&mut self.cx);
        self.checks.retain_mut(|check| {
            let reply = check.poll(&mut self.cx);
            reply.map(|reply| self.cx.reply(check.request, reply)).is_none()
        });
        self.handle_loopback();
        for (asker, request, reply) in std::mem::take(&mut self.cx.own_replies) {
            self.tell_leader(asker, LeaderEvent::Replied(request, reply));
        }
        for (request, unsaved) in self.gateway.take_ended_reassignments() {
            let leaders = self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut());
            leaders.for_each(|leader| leader.handle_batch_ended(&self.cx, request, &unsaved));
        }
        let backlog = self.replicas.backlog(&self.cx);
        self.cx.linking_backlog = backlog.unlinked;
        self.watch_saving(backlog);
        self.replicas.poll(&mut self.cx, groups);
        self.handle_loopback();
        // A leader has a turn in every round, so this needs no timer of its own.
        while let Some(ticket) = self.linker.next_overdue(now) {
            self.tell_leader(ticket.partition, LeaderEvent::Neighbours(ticket, None));
        }
        for search in std::mem::take(&mut self.cx.new_searches) {
            self.linker.begin(&mut self.cx, search);
        }
        self.linker.poll(&mut self.cx, &self.replicas);
        self.cx.end_poll()
    }

    /// How often a replica has been polled, since it started.
    pub fn polls_of(&self, partition: PartitionId) -> u64 {
        self.replicas.polls_of(partition)
    }

    /// When to poll again if nothing happens first.
    pub fn next_timeout(&self) -> Moment {
        self.cx.wake()
    }

    /// New vectors stay in memory until a checkpoint has saved them, so writers must not outrun the
    /// checkpoints by more than memory and the disk have room for. They wait only while checkpoints
    /// are being taken, or one that keeps failing would stop them for good.
    fn watch_saving(&mut self, backlog: Backlog) {
        if backlog.is_saving {
            self.saving_until = self.cx.now + SAVING_GAP;
        }
        let most_bytes =
            (self.cx.spare_bytes / 2).max((self.cx.work_bytes as u64).saturating_mul(2));
        let is_behind = self.cx.now < self.saving_until
            && backlog.unsaved_bytes > most_bytes.min(self.savable_bytes);
        if std::mem::replace(&mut self.cx.is_behind_with_saving, is_behind) != is_behind {
            self.replicas.poll_all_soon();
        }
    }

    /// Passes an event to a partition's leader. Returns `false` if that is not on this server.
    fn tell_leader(&mut self, partition: PartitionId, event: LeaderEvent) -> bool {
        let Some(Replica { leader, custodian, state, .. }) = self.replicas.get_mut(&partition)
        else {
            return false;
        };
        match (leader, custodian, event) {
            (Some(leader), _, event) => leader.handle(&mut self.cx, state, event),
            (_, Some(custodian), LeaderEvent::Request(request, _)) => {
                custodian.handle_request(&mut self.cx, state, request)
            }
            (_, Some(custodian), LeaderEvent::Readable(read)) => {
                custodian.handle_readable(&mut self.cx, read)
            }
            (None, custodian, _) => return custodian.is_some(),
        }
        true
    }
}
