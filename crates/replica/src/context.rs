//! What every part of the write path shares during a turn: the time, this server's view of the
//! cluster, and the queues of outgoing messages, jobs and replies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trellis_store::{BlockCache, ColumnRoom, Gate};
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, Moment, PartitionId, ServerId};

use crate::beat::EntryPace;
use crate::erasure::EraseWithin;
use crate::job::{Lane, Product};
use crate::leader::ReassignBatch;
use crate::linker::LinkSearch;
use crate::message::{ItemResponse, ItemTicket, ReplicaMessage};
use crate::topology::TopologyCache;
use crate::upkeep::{Booking, Chore, UpkeepBudget};
use crate::window::ServerWindows;
use crate::{
    DeclaredFields, Error, Operation, ReplicaJob, ReplicaPacket, RequestId, WriteLayout,
    WritePathReply,
};

/// Messages for one server are packed into packets of about this size.
const PACKET_BYTES: usize = 64 << 10;

/// Reads are made in jobs of this many, so that several threads can wait on the disk.
const READS_PER_JOB: usize = 8;

/// How often leaders do the background work that no client waits for.
pub(crate) const ROUND: Duration = Duration::from_millis(100);

/// What the write path asks of the server around it.
pub enum Output {
    /// A packet for another server. `to` is never this server.
    Send { to: ServerId, message: ReplicaPacket },
    /// A job to run on any thread. Give its result to
    /// [`Partitions::handle_done`](crate::Partitions).
    Job(ReplicaJob),
    /// Every request gets exactly one. A request that fails has changed nothing.
    Reply(RequestId, Result<WritePathReply, Error>),
    /// The replica's files could not be read, and must be repaired or rebuilt.
    Damaged { partition: PartitionId, error: trellis_store::Error },
}

/// A request that a leader makes of another collection.
pub(crate) struct OwnRequest {
    pub id: RequestId,
    pub collection: CollectionId,
    pub operation: Operation,
}

pub(crate) struct WriteContext {
    pub me: ServerId,
    pub now: Moment,
    /// The cluster's format version. No command or message may use anything newer. Applying a
    /// command must never depend on it, since replicas learn of a new version at different times.
    pub format: FormatVersion,
    pub declared_fields: DeclaredFields,
    pub topology: TopologyCache,
    pub layouts: BTreeMap<CollectionId, Arc<WriteLayout>>,
    pub gate: Arc<dyn Gate>,
    /// Messages from this server to itself, which are handled within the turn.
    pub loopback: VecDeque<ReplicaMessage>,
    /// What the outboxes of this server's leaders have on its way.
    pub outbox_windows: ServerWindows,
    /// How many vertices this server's leaders have to link.
    pub linking_backlog: usize,
    /// The memory that the results of their linking searches may take, and again the vectors that
    /// they have read to reassign.
    pub work_bytes: usize,
    /// How far the replicas may still grow.
    pub spare_bytes: u64,
    pub column_room: ColumnRoom,
    /// The host's, if it has one.
    pub cache: Option<Arc<BlockCache>>,
    /// Whether upserts and reassignments must wait for this server's checkpoints.
    pub is_behind_with_saving: bool,
    /// The replicas whose checkpoints fail, and that can hold no more unsaved entries.
    pub unsavable: Vec<PartitionId>,
    /// The reassignments that this server's leaders have prepared, which the gateway sends at the
    /// next poll.
    pub reassign_batches: Vec<ReassignBatch>,
    /// The linking searches that this server's leaders have made, which the linker begins.
    pub new_searches: Vec<LinkSearch>,
    /// Leaders' requests that have yet to be begun, the partition that each unanswered one is from, and their replies.
    pub own_requests: Vec<OwnRequest>,
    pub askers: BTreeMap<RequestId, PartitionId>,
    pub own_replies: Vec<(PartitionId, RequestId, Result<WritePathReply, Error>)>,
    pub upkeep: UpkeepBudget,
    pub erase_within: EraseWithin,
    next_round: Moment,
    pub entry_pace: EntryPace,
    pub writes_seen: u64,
    /// Where leaders encode their entries.
    pub entry_buffer: Vec<u8>,
    /// Whether a replica has gone, begun to lead, or found other far groups.
    pub has_summary_news: bool,
    /// The messages for each server, and when they must leave.
    messages: BTreeMap<ServerId, (Moment, Vec<ReplicaMessage>)>,
    reads: Vec<ReplicaJob>,
    outputs: Vec<Output>,
    next_number: u64,
    wake: Moment,
}

impl WriteContext {
    pub fn new(me: ServerId, seed: u64, gate: Arc<dyn Gate>) -> Self {
        Self {
            me,
            now: Moment::ZERO,
            format: FormatVersion::FLOOR,
            declared_fields: DeclaredFields::default(),
            topology: TopologyCache::default(),
            layouts: BTreeMap::new(),
            gate,
            loopback: VecDeque::new(),
            outbox_windows: ServerWindows::default(),
            linking_backlog: 0,
            work_bytes: usize::MAX,
            spare_bytes: u64::MAX,
            column_room: ColumnRoom::default(),
            cache: None,
            is_behind_with_saving: false,
            unsavable: Vec::new(),
            reassign_batches: Vec::new(),
            new_searches: Vec::new(),
            own_requests: Vec::new(),
            askers: BTreeMap::new(),
            own_replies: Vec::new(),
            reads: Vec::new(),
            upkeep: UpkeepBudget::new(1),
            erase_within: EraseWithin::default(),
            next_round: Moment::ZERO,
            entry_pace: EntryPace::default(),
            writes_seen: 0,
            entry_buffer: Vec::new(),
            has_summary_news: false,
            messages: BTreeMap::new(),
            outputs: Vec::new(),
            next_number: seed >> 1,
            wake: Moment::NEVER,
        }
    }

    /// Returns a number that is unique within this boot. The sequence starts at random, so an
    /// earlier boot is very unlikely to have used it either.
    pub fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    pub fn skip_numbers(&mut self, count: u64) {
        self.next_number += count;
    }

    pub fn output(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn spawn(
        &mut self,
        partition: PartitionId,
        lane: Lane,
        work: impl FnOnce() -> Product + Send + 'static,
    ) {
        self.output(Output::Job(ReplicaJob { partition, lane, work: Box::new(work) }));
    }

    /// Like [`Self::spawn`], for one read. Waking a thread costs more than that, so all of a poll's reads
    /// share their jobs.
    pub fn read(
        &mut self,
        partition: PartitionId,
        work: impl FnOnce() -> Product + Send + 'static,
    ) {
        self.reads.push(ReplicaJob { partition, lane: Lane::Quick, work: Box::new(work) });
    }

    pub fn reply(&mut self, request: RequestId, reply: Result<WritePathReply, Error>) {
        let Some(asker) = self.askers.remove(&request) else {
            return self.output(Output::Reply(request, reply));
        };
        self.own_replies.push((asker, request, reply));
        self.resume_soon();
    }

    pub fn send(&mut self, to: ServerId, message: ReplicaMessage) {
        self.send_by(to, message, Moment::ZERO);
    }

    /// As [`Self::send`], but the message may wait for part of a beat to share a packet.
    pub fn send_lazily(&mut self, to: ServerId, message: ReplicaMessage) {
        self.send_by(to, message, self.entry_pace.time_for_messages(self.now));
    }

    /// As [`Self::send`], for a batch or an ack of an outbox. In a long beat it waits for the exchange, or only
    /// a few turns if it `keeps_short_beat`.
    pub fn send_step(&mut self, to: ServerId, message: ReplicaMessage, keeps_short_beat: bool) {
        let by = match keeps_short_beat {
            true => self.entry_pace.time_for_hurried_steps(self.now),
            false => self.entry_pace.time_for_plain_steps(self.now),
        };
        self.send_by(to, message, by);
    }

    fn send_by(&mut self, to: ServerId, message: ReplicaMessage, by: Moment) {
        if to == self.me {
            return self.loopback.push_back(message);
        }
        let (due, messages) = self.messages.entry(to).or_insert((by, Vec::new()));
        *due = by.min(*due);
        messages.push(message);
    }

    pub fn respond(&mut self, ticket: ItemTicket, response: ItemResponse) {
        self.send(ticket.gateway, ReplicaMessage::Response { number: ticket.number, response });
    }

    /// Responds that a write is saved in `owner`, when its last step has been acked.
    pub fn respond_to_acked(&mut self, ticket: ItemTicket, owner: PartitionId, is_hurried: bool) {
        let (number, response) = (ticket.number, ItemResponse::Saved(owner));
        let by = if is_hurried { self.now } else { self.entry_pace.time_for_answers(self.now) };
        self.send_by(ticket.gateway, ReplicaMessage::Response { number, response }, by);
    }

    /// Schedules a turn at `moment`, if that is in the future.
    pub fn wake_at(&mut self, moment: Moment) {
        if moment > self.now {
            self.wake = self.wake.min(moment);
        }
    }

    /// Does `work`, and returns the first turn that it has scheduled.
    pub fn wake_asked_by(&mut self, work: impl FnOnce(&mut Self)) -> Moment {
        let others = std::mem::replace(&mut self.wake, Moment::NEVER);
        work(self);
        let own = self.wake;
        self.wake = own.min(others);
        own
    }

    /// Returns whether `moment` has come. If it has not, schedules a turn for then.
    pub fn due(&mut self, moment: Moment) -> bool {
        self.wake_at(moment);
        moment <= self.now
    }

    /// Returns whether a new [`ROUND`] has begun since the caller last passed `seen`, and updates
    /// `seen`. All of a server's leaders share the same rounds, so the server wakes once for all of
    /// them, and their outbox messages share packets.
    pub fn is_new_round(&mut self, seen: &mut Moment) -> bool {
        if self.now >= self.next_round {
            self.next_round = self.entry_pace.time_for_background_within(ROUND, self.now);
        }
        self.wake_at(self.next_round);
        std::mem::replace(seen, self.next_round) != self.next_round
    }

    /// Returns whether a leader that has an entry to propose may do so now. If not, schedules a turn
    /// for when it may.
    pub fn may_propose(&mut self, is_late: bool) -> bool {
        self.entry_pace.admit(self.now, is_late).inspect_err(|&later| self.wake_at(later)).is_ok()
    }

    /// Returns whether the budget lets a slice of upkeep run now. If not, schedules a turn for when
    /// it will.
    pub fn may_do(&mut self, booking: &mut Booking, chore: Chore, cost: Duration) -> bool {
        let admitted = self.upkeep.admit(booking, chore, cost, self.now);
        admitted.inspect_err(|&later| self.wake_at(later)).is_ok()
    }

    /// Asks for another turn at once, to go on with work that was too long for one.
    pub fn resume_soon(&mut self) {
        self.wake = self.now;
    }

    /// Records the time of an event, and asks for a poll at once to follow the event up.
    pub fn note_event(&mut self, now: Moment) {
        self.now = now;
        self.resume_soon();
    }

    pub fn begin_poll(&mut self, now: Moment) {
        self.now = now;
        self.wake = Moment::NEVER;
        self.topology.watch_elections(now);
    }

    pub fn wake(&self) -> Moment {
        self.wake
    }

    /// Packs the turn's messages into packets, and returns all of the turn's outputs.
    pub fn end_poll(&mut self) -> Vec<Output> {
        while let Some(partition) = self.reads.last().map(|read| read.partition) {
            let reads = self.reads.split_off(self.reads.len().saturating_sub(READS_PER_JOB));
            let run = || Product::Several(reads.into_iter().map(ReplicaJob::run).collect());
            self.spawn(partition, Lane::Quick, run);
        }
        for (to, (_, messages)) in self.messages.extract_if(.., |_, (due, _)| *due <= self.now) {
            let (mut packed, mut bytes) = (Vec::new(), 0);
            let mut messages = messages.into_iter().peekable();
            while let Some(message) = messages.next() {
                bytes += message.bytes();
                packed.push(message);
                if bytes >= PACKET_BYTES || messages.peek().is_none() {
                    let packet = ReplicaPacket(std::mem::take(&mut packed));
                    self.outputs.push(Output::Send { to, message: packet });
                    bytes = 0;
                }
            }
        }
        self.wake = self.messages.values().map(|&(due, _)| due).fold(self.wake, Moment::min);
        std::mem::take(&mut self.outputs)
    }
}
