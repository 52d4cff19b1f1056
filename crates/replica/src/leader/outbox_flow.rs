//! How much of an outbox may be on its way to its destination, and how soon it is sent again.
//!
//! An ack that is late usually means a busy link or a busy destination, and sending everything again
//! would make that worse. So, as in TCP, a time-out shrinks the window to a small probe, each ack
//! widens it again, and repeated time-outs come further and further apart.

use std::time::Duration;

use trellis_types::ServerId;

use crate::state::{Outbox, OutboxMessage};
use crate::window::{Charge, ServerWindows};

const WINDOW_BYTES: usize = 256 << 10;
/// The window after a time-out. This much may be sent however full the server's window is, so that
/// no outbox starves.
const PROBE_BYTES: usize = 8 << 10;
/// The wait for an ack grows to this many times its first length, and by `WAIT_PER_BYTE` of the
/// probe. So a small probe is repeated often enough for writes to resume within the grace period.
const MAX_BACKOFF: u32 = 4;
const WAIT_PER_BYTE: Duration = Duration::from_micros(50);
const MAX_TIMEOUTS: u32 = 5;

pub(super) struct OutboxFlow {
    window_bytes: usize,
    charge: Option<Charge>,
    /// The recent time-outs. An ack forgives only one, since the next may be as slow.
    timeouts: u32,
    /// How far the messages had been sent before the last time-out.
    sent_before: u64,
}

impl Default for OutboxFlow {
    fn default() -> Self {
        Self { window_bytes: WINDOW_BYTES, charge: None, timeouts: 0, sent_before: 0 }
    }
}

impl OutboxFlow {
    /// How long to wait for an ack. `least` applies if there has been no time-out.
    pub fn patience(&self, least: Duration) -> Duration {
        let bytes = self.charge.as_ref().map_or(0, Charge::bytes).min(WINDOW_BYTES);
        (least * (1 << self.timeouts)).min(least * MAX_BACKOFF + WAIT_PER_BYTE * bytes as u32)
    }

    /// The messages before `sent` have had no ack in time, and are about to be sent again.
    pub fn handle_timeout(&mut self, sent: u64) {
        self.timeouts = (self.timeouts + 1).min(MAX_TIMEOUTS);
        self.sent_before = self.sent_before.max(sent);
        self.window_bytes = PROBE_BYTES;
    }

    /// The destination has a new leader, or is thought to, so what is unacked is probably lost.
    pub fn handle_moved(&mut self, has_unacked: bool) {
        (self.timeouts, self.sent_before) = (0, 0);
        if has_unacked {
            self.window_bytes = PROBE_BYTES;
        }
    }

    /// Handles an ack of the messages before `next`, and returns the number to send next.
    pub fn handle_ack(&mut self, next: u64, sent: u64) -> u64 {
        self.charge = None;
        self.timeouts = self.timeouts.saturating_sub(1);
        self.window_bytes = (2 * self.window_bytes).min(WINDOW_BYTES);
        // An ack for more than was sent again shows that the first copies were only late.
        if next > sent { self.sent_before.max(next) } else { sent }
    }

    /// Returns how far the outbox may be sent, up to `end`, and charges all that is then on its way.
    pub fn admit(
        &mut self,
        windows: &mut ServerWindows,
        server: ServerId,
        outbox: &Outbox,
        [acked, sent, end]: [u64; 3],
    ) -> u64 {
        self.charge = None;
        let limit = self.window_bytes.min(windows.room(server).max(PROBE_BYTES));
        let (mut next, mut bytes) = (acked, 0);
        for message_bytes in outbox.messages_from(acked).map(OutboxMessage::bytes) {
            if next >= sent && (next >= end || bytes >= limit) {
                break;
            }
            (next, bytes) = (next + 1, bytes + message_bytes);
        }
        self.charge = Some(windows.charge(server, bytes));
        next
    }
}
