//! What every part of the write path shares during a turn: the time, what this server believes
//! about the cluster, and the means to ask for things to be done.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trellis_search::LinkingRequest;
use trellis_store::{Gate, NoGate};
use trellis_types::format::FormatVersion;
use trellis_types::{Moment, PartitionId, ServerId};

use crate::job::JobWork;
use crate::leader::MoveBatch;
use crate::message::{ItemResponse, ItemTicket, ReplicaMessage};
use crate::topology::TopologyCache;
use crate::{LinkingTicket, ReplicaJob, ReplicaPacket, RequestId, WritePathReply};

/// Messages for one server are packed into packets of about this size.
const PACKET_BYTES: usize = 256 << 10;

/// How often leaders see to what no client waits for.
pub(crate) const ROUND: Duration = Duration::from_millis(100);

/// What the write path asks of the server around it.
pub enum Output {
    /// Never to this server itself.
    Send {
        to: ServerId,
        message: ReplicaPacket,
    },
    /// Run it on any thread, and give the result to [`Partitions::handle_done`](crate::Partitions).
    Job(ReplicaJob),
    /// Answer with [`Partitions::handle_neighbours`](crate::Partitions).
    Link(LinkingTicket, LinkingRequest),
    Reply(RequestId, WritePathReply),
    /// The replica's files could not be read, and must be repaired or rebuilt.
    Damaged {
        partition: PartitionId,
        error: trellis_store::Error,
    },
}

pub(crate) struct WriteContext {
    pub me: ServerId,
    pub now: Moment,
    /// The cluster's format version. No command or message may use anything newer. Applying a
    /// command must never depend on it, since replicas learn of a new version at different times.
    pub format: FormatVersion,
    pub topology_cache: TopologyCache,
    pub gate: Arc<dyn Gate>,
    /// Messages from this server to itself, which are handled within the turn.
    pub loopback: VecDeque<ReplicaMessage>,
    /// How many vertices this server's leaders have to link.
    pub linking_backlog: usize,
    /// What leaders have for the gateway to move.
    pub move_batches: Vec<MoveBatch>,
    /// The pace of all of this server's movers together, and when it next allows a move.
    pub move_interval: Duration,
    next_move: Moment,
    next_round: Moment,
    messages: BTreeMap<ServerId, Vec<ReplicaMessage>>,
    outputs: Vec<Output>,
    next_number: u64,
    wake: Moment,
}

impl WriteContext {
    pub fn new(me: ServerId, seed: u64) -> Self {
        Self {
            me,
            now: Moment::ZERO,
            format: FormatVersion::OLDEST,
            topology_cache: TopologyCache::default(),
            gate: Arc::new(NoGate),
            loopback: VecDeque::new(),
            linking_backlog: 0,
            move_batches: Vec::new(),
            move_interval: Duration::ZERO,
            next_move: Moment::ZERO,
            next_round: Moment::ZERO,
            messages: BTreeMap::new(),
            outputs: Vec::new(),
            next_number: seed >> 1,
            wake: Moment::NEVER,
        }
    }

    /// A number that has not been used in this boot, nor, very nearly surely, in an earlier one.
    pub fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    pub fn output(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn spawn(&mut self, partition: PartitionId, work: JobWork) {
        self.output(Output::Job(ReplicaJob::new(partition, work)));
    }

    pub fn reply(&mut self, request: RequestId, reply: WritePathReply) {
        self.output(Output::Reply(request, reply));
    }

    pub fn send(&mut self, to: ServerId, message: ReplicaMessage) {
        if to == self.me {
            self.loopback.push_back(message);
        } else {
            self.messages.entry(to).or_default().push(message);
        }
    }

    pub fn respond(&mut self, ticket: ItemTicket, response: ItemResponse) {
        self.send(ticket.gateway, ReplicaMessage::Response { number: ticket.number, response });
    }

    /// Makes sure of a turn at `moment`, if that is still to come.
    pub fn wake_at(&mut self, moment: Moment) {
        if moment > self.now {
            self.wake = self.wake.min(moment);
        }
    }

    /// Whether `moment` has come. If not, there will be a turn when it does.
    pub fn due(&mut self, moment: Moment) -> bool {
        self.wake_at(moment);
        moment <= self.now
    }

    /// Whether a round has begun since `seen` was last given to this. All of a server's leaders
    /// make theirs together, so it wakes once for them, and their outbox messages share packets.
    pub fn is_new_round(&mut self, seen: &mut Moment) -> bool {
        if self.now >= self.next_round {
            self.next_round = self.now + ROUND;
        }
        self.wake_at(self.next_round);
        std::mem::replace(seen, self.next_round) != self.next_round
    }

    /// Whether the pace allows a move. If not, there will be a turn when it does.
    pub fn may_move(&mut self) -> bool {
        self.due(self.next_move)
    }

    pub fn spend_moves(&mut self, count: usize) {
        self.next_move = self.now + self.move_interval * count as u32;
    }

    /// Asks for another turn at once, to go on with work that was too long for one.
    pub fn resume_soon(&mut self) {
        self.wake = self.now;
    }

    /// Something has happened, which the next poll may have to follow up.
    pub fn note_event(&mut self, now: Moment) {
        self.now = now;
        self.resume_soon();
    }

    pub fn begin_poll(&mut self, now: Moment) {
        self.now = now;
        self.wake = Moment::NEVER;
        self.topology_cache.watch_elections(now);
    }

    pub fn wake(&self) -> Moment {
        self.wake
    }

    /// Packs the turn's messages into packets, and returns all that is to be done.
    pub fn end_poll(&mut self) -> Vec<Output> {
        for (to, messages) in std::mem::take(&mut self.messages) {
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
        std::mem::take(&mut self.outputs)
    }
}
