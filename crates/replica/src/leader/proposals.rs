//! The commands that a leader has decided on, batched into as few log entries as possible.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use trellis_consensus::{Groups, Urgency};
use trellis_types::{Moment, PartitionId};

use crate::context::WriteContext;
use crate::message::ItemTicket;
use crate::state::{BackEdge, OutboxBatch, OutboxMessage, PartitionCommand, PartitionState};

/// How long a command that no client waits for is held, in the hope of sharing an entry with
/// others.
const LINGER: Duration = Duration::from_millis(50);
/// No entry is proposed while this many have yet to be applied. Commands accumulate meanwhile, so
/// entries grow with the load.
const MAX_UNAPPLIED_ENTRIES: usize = 2;
/// An entry is applied in one go, so its size bounds a pause of the control thread.
const MAX_ENTRY_BYTES: usize = 256 << 10;
/// So do the keys that it takes out of the columns. A message of a few bytes can remove thousands.
const MAX_ENTRY_KEYS: usize = 16 << 10;
const BACKED_UP_COMMANDS: usize = 1024;
/// Walks wait while one command's back-edges are added.
const BACK_EDGES_PER_COMMAND: usize = 64;
const BACK_EDGE_COMMANDS_PER_ENTRY: usize = 64;
/// Further back-edges are dropped while this many wait, which takes a log that has stopped.
const MAX_BACK_EDGES: usize = 1 << 15;
/// The pause before proposing an entry again, after the Raft group has refused it.
const BUSY_PAUSE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Proposals {
    /// The commands that have not been proposed, each with how many keys it takes out of the columns. This
    /// needs no bound of its own, since each source of commands limits how many it has outstanding.
    commands: VecDeque<(PartitionCommand, usize)>,
    /// Back-edges that have yet to be put in commands.
    back_edges: Vec<BackEdge>,
    /// When the commands must be proposed. `None` if there are none.
    due: Option<Moment>,
    unapplied: VecDeque<u64>,
    paused_until: Moment,
    has_begun_epoch: bool,
    /// The last entry had no room for all commands. The rest do not wait for a beat.
    has_overflowed: bool,
    /// One of the commands is a step of a write that has begun, and has just missed a beat.
    is_late: bool,
    /// When to propose them at the latest, if one is a step of a write that has several more.
    short_beat: Option<Moment>,
}

impl Proposals {
    /// Adds a command that a client is waiting for.
    pub fn push(&mut self, command: PartitionCommand) {
        self.commands.push_back((command, 0));
        self.hurry();
    }

    /// Adds a command that can wait a little.
    pub fn push_lazily(&mut self, command: PartitionCommand, now: Moment) {
        self.commands.push_back((command, 0));
        self.due.get_or_insert(now + LINGER);
    }

    /// Adds a sweep, which begins its entry so that replicas can prepare it.
    pub fn push_sweep(&mut self, slabs: u32, now: Moment) {
        self.push_lazily(PartitionCommand::Sweep { slabs }, now);
        self.commands.rotate_right(1);
    }

    pub fn push_back_edge(&mut self, back_edge: BackEdge, now: Moment) {
        if self.back_edges.len() < MAX_BACK_EDGES {
            self.back_edges.push(back_edge);
            self.due.get_or_insert(now + LINGER);
        }
    }

    pub fn has_waiting(&self) -> bool {
        !self.commands.is_empty() || !self.back_edges.is_empty()
    }

    #[cfg(test)]
    pub fn pop(&mut self) -> Option<PartitionCommand> {
        self.commands.pop_front().map(|(command, _)| command)
    }

    pub fn hurry(&mut self) {
        self.due = self.has_waiting().then_some(Moment::ZERO);
    }

    /// Adds a further step of a write that has begun.
    pub fn push_step(&mut self, command: PartitionCommand, cx: &WriteContext) {
        self.push(command);
        self.is_late |= cx.entry_pace.is_just_past(cx.now);
    }

    /// Adds the delivery of a batch, in parts that each fit an entry.
    pub fn push_delivery(
        &mut self,
        cx: &WriteContext,
        state: &PartitionState,
        from: PartitionId,
        batch: OutboxBatch,
    ) {
        let columns = &state.index.read().columns;
        let mut rest = Some(batch).filter(|batch| !batch.messages.is_empty());
        while let Some(mut batch) = rest {
            let (mut count, mut keys) = (0, 0);
            while let Some(message) = batch.messages.get(count).filter(|_| keys < MAX_ENTRY_KEYS) {
                keys += message.replaced_vertex().map_or(0, |vertex| columns.key_count(vertex));
                count += 1;
            }
            rest = batch.split_off(count);
            match batch.messages.iter().any(OutboxMessage::is_urgent) {
                true => self.push_step(PartitionCommand::Deliver { from, batch }, cx),
                false => self.push_lazily(PartitionCommand::Deliver { from, batch }, cx.now),
            }
            self.commands.back_mut().expect("it has just been added").1 = keys;
        }
    }

    /// Proposes the waiting commands on the next short beat. An overwrite takes six entries in a row, and
    /// only the two that all writes take wait for a long one.
    pub fn keep_short_beat(&mut self, cx: &WriteContext) {
        self.short_beat = self.short_beat.or(cx.entry_pace.next_short_beat(cx.now));
    }

    pub fn is_idle(&self) -> bool {
        !self.has_waiting() && self.unapplied.is_empty()
    }

    /// Whether such a command has yet to be proposed.
    pub fn has(&self, is_such: impl Fn(&PartitionCommand) -> bool) -> bool {
        self.commands.iter().any(|(command, _)| is_such(command))
    }

    /// Whether so many commands are waiting that background work should be put off.
    pub fn is_backed_up(&self) -> bool {
        self.commands.len() >= BACKED_UP_COMMANDS
    }

    pub fn handle_applied(&mut self, index: u64) {
        self.unapplied.retain(|&proposed| proposed > index);
    }

    /// The writes that have not been proposed.
    pub fn tickets(&self) -> impl Iterator<Item = ItemTicket> {
        self.commands.iter().flat_map(|(command, _)| command.tickets())
    }

    /// Proposes an entry if one is due, and returns its index and the writes that it begins.
    pub fn flush(
        &mut self,
        cx: &mut WriteContext,
        groups: &mut Groups,
        partition: PartitionId,
    ) -> Option<(u64, Vec<ItemTicket>)> {
        let due = self.due?.max(self.paused_until);
        if self.unapplied.len() >= MAX_UNAPPLIED_ENTRIES
            || !cx.due(due)
            || !(self.has_overflowed
                || cx.may_propose(self.is_late)
                || self.short_beat.is_some_and(|at| cx.due(at)))
        {
            return None;
        }
        let (mut entry, mut count, mut urgency) =
            (std::mem::take(&mut cx.entry_buffer), 0, Urgency::Lazy);
        let begins_epoch = !self.has_begun_epoch;
        if begins_epoch {
            PartitionCommand::BeginEpoch(cx.number()).encode(&mut entry);
        }
        if let Some((sweep @ PartitionCommand::Sweep { .. }, _)) = self.commands.front() {
            sweep.encode(&mut entry);
            count = 1;
        }
        let mut back_edges = 0;
        for some in
            self.back_edges.chunks(BACK_EDGES_PER_COMMAND).take(BACK_EDGE_COMMANDS_PER_ENTRY)
        {
            PartitionCommand::AddBackEdges(some.to_vec()).encode(&mut entry);
            back_edges += some.len();
        }
        let mut keys = 0;
        while let Some((command, own_keys)) = self.commands.get(count)
            && entry.len() < MAX_ENTRY_BYTES
            && keys < MAX_ENTRY_KEYS
        {
            keys += own_keys;
            command.encode(&mut entry);
            if command.must_settle_promptly() {
                urgency = Urgency::Prompt;
            }
            count += 1;
        }
        let data = Bytes::copy_from_slice(&entry);
        entry.clear();
        cx.entry_buffer = entry;
        let Ok(index) = groups.propose(partition, data, urgency) else {
            self.paused_until = cx.now + BUSY_PAUSE;
            cx.wake_at(self.paused_until);
            return None;
        };
        self.has_begun_epoch |= begins_epoch;
        self.unapplied.push_back(index);
        let tickets =
            self.commands.iter().take(count).flat_map(|(command, _)| command.tickets()).collect();
        self.commands.drain(..count);
        self.back_edges.drain(..back_edges);
        self.has_overflowed = self.has_waiting();
        if !self.has_overflowed {
            (self.due, self.is_late, self.short_beat) = (None, false, None);
        }
        Some((index, tickets))
    }
}
