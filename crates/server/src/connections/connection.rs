//! The state of one client's connection: whether the server is working for it, waiting for it, or
//! neither, and how much memory it holds.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use trellis_types::Moment;

use super::Budget;
use crate::clock::now;
use crate::refusals;

pub struct Connection {
    pub(super) client: SocketAddr,
    pub(super) budget: Arc<Budget>,
    pub(super) allowance_used: AtomicUsize,
    /// The bytes that this connection holds of each pool, indexed by [`Side`](super::Side).
    pub(super) pools_used: [AtomicUsize; 2],
    state: Mutex<ConnectionState>,
    is_closing: AtomicBool,
    closing: Notify,
}

#[derive(Default)]
struct ConnectionState {
    /// When the server began to wait for a request's headers. For a new connection the wait starts
    /// at once.
    head_due_since: Option<Moment>,
    /// HTTP/2 has traffic between requests, so its bytes do not show that a request has begun.
    is_http2: bool,
    /// How many [`WorkGuard`]s exist. `idle_since` is when the last one was dropped.
    work: usize,
    idle_since: Moment,
    transfers: Vec<TransferState>,
    next_transfer: u64,
    /// The bytes read and written so far.
    moved_bytes: u64,
}

struct TransferState {
    number: u64,
    direction: Direction,
    began: Moment,
    bytes: u64,
    moved_before: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Request,
    Reply,
}

/// What a connection is doing. The variants are in the order in which connections are evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Activity {
    /// The server is waiting for the client to finish a request, or to read a reply.
    Transferring,
    Idle,
    Working,
}

impl Connection {
    pub(super) fn new(client: SocketAddr, budget: Arc<Budget>) -> Self {
        let (head_due_since, idle_since) = (Some(now()), now());
        let state =
            Mutex::new(ConnectionState { head_due_since, idle_since, ..Default::default() });
        let (allowance_used, pools_used, is_closing, closing) = Default::default();
        Self { client, budget, allowance_used, pools_used, state, is_closing, closing }
    }

    /// Records bytes read from the client. Returns whether the client has yet to read a reply.
    pub fn note_read(&self, bytes: usize) -> bool {
        let mut state = self.state.lock();
        state.moved_bytes += bytes as u64;
        if !state.is_http2 && state.work == 0 {
            state.head_due_since.get_or_insert_with(now);
        }
        state.transfers.iter().any(|transfer| transfer.direction == Direction::Reply)
    }

    pub fn note_written(&self, bytes: usize) {
        self.state.lock().moved_bytes += bytes as u64;
    }

    /// Records that all of a request's headers have arrived.
    pub fn note_request(&self, is_http2: bool) {
        let mut state = self.state.lock();
        (state.head_due_since, state.is_http2) = (None, is_http2);
    }

    pub fn begin_work(self: &Arc<Self>) -> WorkGuard {
        self.state.lock().work += 1;
        WorkGuard(self.clone())
    }

    /// Starts timing a transfer of up to `bytes`, which the client has to send or to read.
    pub fn begin_transfer(self: &Arc<Self>, direction: Direction, bytes: usize) -> ClientTransfer {
        let mut state = self.state.lock();
        state.next_transfer += 1;
        let (number, moved_before) = (state.next_transfer, state.moved_bytes);
        let (began, bytes) = (now(), bytes as u64);
        state.transfers.push(TransferState { number, direction, began, bytes, moved_before });
        ClientTransfer { connection: self.clone(), number }
    }

    /// What the connection is doing, and for how long it has kept the server waiting. One second is
    /// deducted from a transfer's time for every `bytes_per_s` bytes that have moved.
    pub(super) fn activity(&self, now: Moment, bytes_per_s: u64) -> (Activity, Duration) {
        let state = self.state.lock();
        let lags = state.transfers.iter().map(|transfer| {
            let moved = transfer.bytes.min(state.moved_bytes - transfer.moved_before);
            (now - transfer.began).saturating_sub(Duration::from_millis(1000 * moved / bytes_per_s))
        });
        match lags.chain(state.head_due_since.map(|since| now - since)).max() {
            Some(lag) => (Activity::Transferring, lag),
            None if state.work == 0 => (Activity::Idle, now - state.idle_since),
            None => (Activity::Working, now - state.idle_since),
        }
    }

    /// Signals the task that serves the connection to drop it, and reports the reason.
    pub fn close(&self, why: &str) {
        if !self.is_closing() {
            refusals::report(Some(self.client), why);
            self.close_quietly();
        }
    }

    pub(super) fn close_quietly(&self) {
        self.is_closing.store(true, Relaxed);
        self.closing.notify_one();
    }

    pub(super) fn is_closing(&self) -> bool {
        self.is_closing.load(Relaxed)
    }

    /// Runs `serve` until it ends, or until the connection is to be closed.
    pub async fn unless_closed<T>(&self, serve: impl Future<Output = T>) -> Option<T> {
        // Check the flag first, because the notification may have been consumed before the
        // connection moved to this thread.
        if self.is_closing() {
            return None;
        }
        tokio::select! {
            biased;
            () = self.closing.notified() => None,
            served = serve => Some(served),
        }
    }
}

/// Marks a connection as having a request in progress, and so not idle, until this is dropped.
pub struct WorkGuard(Arc<Connection>);

impl Drop for WorkGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.work -= 1;
        if state.work == 0 {
            state.idle_since = now();
        }
    }
}

/// Marks the server as waiting for a client to send or to read, until this is dropped.
pub struct ClientTransfer {
    connection: Arc<Connection>,
    number: u64,
}

impl Drop for ClientTransfer {
    fn drop(&mut self) {
        let transfers = &mut self.connection.state.lock().transfers;
        let position = transfers.iter().position(|transfer| transfer.number == self.number);
        transfers.swap_remove(position.expect("a transfer ends once"));
    }
}
