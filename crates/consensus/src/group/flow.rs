//! Flow control for the entries that a leader sends.
//!
//! Raft counts messages, not bytes, and after a rejection it answers every heartbeat by sending the
//! same entries again. A follower whose disk has hung then answers thousands of heartbeats at once,
//! one for each read meanwhile. So every entry that is sent is charged here, as often as it is
//! sent, until the follower acknowledges it. Raft cannot read the log for a follower whose window
//! is full.

use raft::eraftpb::{Message, MessageType};

use super::Group;
use super::tail::entry_bytes;
use crate::membership::MemberId;

/// The entries on their way to one server, shared among the groups that are sending.
const SERVER_WINDOW_BYTES: u64 = 4 << 20;
pub(super) const MAX_WINDOW_BYTES: u64 = SERVER_WINDOW_BYTES / 2;
/// How long a full window waits for an ack at first, and at most.
const FIRST_PATIENCE_TICKS: u32 = 2;
const MAX_PATIENCE_TICKS: u32 = 32;
/// How many messages may then exceed it: one to provoke a rejection, and one to answer that.
const PROBES: u32 = 2;

/// The unacknowledged appends to one follower.
#[derive(Default)]
pub(super) struct AppendWindow {
    /// The last index and the size of each.
    appends: Vec<(u64, u64)>,
    bytes: u64,
    waited_ticks: u32,
    timeouts: u32,
    probes: u32,
}

impl AppendWindow {
    fn acknowledge(&mut self, index: u64) {
        let freed = self.appends.extract_if(.., |&mut (last, _)| last <= index);
        let freed: u64 = freed.map(|(_, bytes)| bytes).sum();
        if freed > 0 {
            self.bytes -= freed;
            (self.waited_ticks, self.timeouts, self.probes) = (0, 0, 0);
        }
    }

    fn charge(&mut self, append: &Message) {
        let Some(last) = append.entries.last() else { return };
        let bytes = append.entries.iter().map(|entry| entry_bytes(&entry.data)).sum();
        self.appends.push((last.index, bytes));
        self.bytes += bytes;
        self.probes = self.probes.saturating_sub(1);
    }

    /// Allows probes if what fills the window may have been lost. They are spent only in answer to
    /// the follower, so the patience does not grow while it is cut off.
    fn tick(&mut self, limit_bytes: u64) {
        if self.bytes >= limit_bytes && self.probes == 0 {
            self.waited_ticks += 1;
        }
        let patience = (FIRST_PATIENCE_TICKS << self.timeouts.min(16)).min(MAX_PATIENCE_TICKS);
        if self.waited_ticks > patience {
            (self.waited_ticks, self.probes) = (0, PROBES);
            self.timeouts += 1;
        }
    }
}

impl Group {
    /// Whether this replica leads, and has entries on their way to a follower.
    pub fn is_sending(&self) -> bool {
        let mut windows = self.leadership.iter().flat_map(|own| own.windows.values());
        windows.any(|window| window.bytes > 0)
    }

    /// `senders` is how many of this server's groups [are sending](Self::is_sending).
    pub fn tick_windows(&mut self, senders: usize) {
        self.window_bytes = (SERVER_WINDOW_BYTES / senders.max(1) as u64).min(MAX_WINDOW_BYTES);
        let Some(leadership) = &mut self.leadership else { return };
        leadership.windows.retain(|&id, _| self.membership.get(id).is_some());
        leadership.windows.values_mut().for_each(|window| window.tick(self.window_bytes));
    }

    /// Gives Raft a message, and lets it send the sender as much as the window has room for.
    pub(super) fn step_within_window(&mut self, message: Message) {
        let from = MemberId::from_raft(message.from);
        let is_ack = message.msg_type == MessageType::MsgAppendResponse
            && !message.reject
            && message.term == self.node.raft.term;
        let mut probes = 0;
        if let Some(window) = self.leadership.as_mut().and_then(|own| own.windows.get_mut(&from)) {
            if is_ack {
                window.acknowledge(message.index);
            }
            probes = window.probes;
        }
        let room_bytes = self.room_for(from).max(u64::from(probes > 0));
        // The only error is an answer from a former member, which is rightly ignored.
        self.send_within(room_bytes, |group| drop(group.node.step(message)));
    }

    pub(super) fn send_append_within_window(&mut self, to: MemberId) {
        let room_bytes = self.room_for(to);
        if room_bytes > 0 {
            self.send_within(room_bytes, |group| group.node.raft.send_append(to.to_raft()));
        }
    }

    fn room_for(&self, follower: MemberId) -> u64 {
        let window = self.leadership.as_ref().and_then(|own| own.windows.get(&follower));
        self.window_bytes.saturating_sub(window.map_or(0, |window| window.bytes))
    }

    fn send_within(&mut self, room_bytes: u64, act: impl FnOnce(&mut Self)) {
        let earlier = self.node.raft.msgs.len();
        self.node.store().sendable_bytes.set(room_bytes);
        act(self);
        self.node.store().sendable_bytes.set(u64::MAX);
        let Some(leadership) = &mut self.leadership else { return };
        for append in self.node.raft.msgs[earlier..].iter().filter(|sent| !sent.entries.is_empty())
        {
            leadership.windows.entry(MemberId::from_raft(append.to)).or_default().charge(append);
        }
    }
}
