//! The state of one client's connection: whether the server is working for it, waiting for it, or
//! neither, and how much memory it holds.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use trellis_types::Moment;

use super::backlog::Backlog;
use super::{Budget, Caller};
use crate::host::clock::now;
use crate::net::refusals;

pub struct Connection {
    pub(super) number: u64,
    pub(super) client: SocketAddr,
    pub(super) budget: Arc<Budget>,
    pub(super) allowance_used: AtomicUsize,
    /// Whether it has ever been given its allowance. It then keeps it, whatever others abandon.
    pub(super) has_allowance: AtomicBool,
    /// How much of the allowance was in use when the socket closed.
    abandoned_bytes: AtomicUsize,
    /// The bytes that this connection holds of each pool, indexed by [`Side`](super::Side).
    pub(super) pools_used: [AtomicUsize; 2],
    state: Mutex<ConnectionState>,
    pub backlog: Mutex<Backlog>,
    /// Whether it has yet to show a key, on a server that asks for one.
    pub(super) is_stranger: AtomicBool,
    /// Whether it has reached [`Stage::Keyless`](super::Stage::Keyless).
    pub(super) is_keyless: AtomicBool,
    /// The number of the first API key that it showed.
    pub(super) key: OnceLock<usize>,
    calls: AtomicUsize,
    is_closing: AtomicBool,
    closing: Notify,
}

#[derive(Default)]
struct ConnectionState {
    /// When the connection was opened, until its first request has arrived.
    first_due_since: Option<Moment>,
    /// When the headers began of a request that is still arriving.
    head_due_since: Option<Moment>,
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
    pub(super) fn new(number: u64, client: SocketAddr, budget: Arc<Budget>) -> Self {
        let (first_due_since, idle_since) = (Some(now()), now());
        let state = ConnectionState { first_due_since, idle_since, ..Default::default() };
        Self {
            number,
            client,
            budget,
            allowance_used: AtomicUsize::default(),
            has_allowance: AtomicBool::default(),
            abandoned_bytes: AtomicUsize::default(),
            pools_used: Default::default(),
            state: Mutex::new(state),
            backlog: Mutex::default(),
            is_stranger: AtomicBool::default(),
            is_keyless: AtomicBool::default(),
            key: OnceLock::new(),
            calls: AtomicUsize::default(),
            is_closing: AtomicBool::default(),
            closing: Notify::new(),
        }
    }

    /// Records that bytes were waiting when the connection was accepted, `age` after it was made.
    pub fn note_early_bytes(&self, age: Duration) {
        self.backlog.lock().note_waiting(Moment::ZERO + (now() - (Moment::ZERO + age)));
    }

    /// Records bytes read from the client. Returns since when it has left a reply unread, if it has.
    pub fn note_read(&self, bytes: usize) -> Option<Moment> {
        let mut state = self.state.lock();
        state.moved_bytes += bytes as u64;
        let replies = state.transfers.iter().filter(|each| each.direction == Direction::Reply);
        replies.map(|reply| reply.began).min()
    }

    /// Records whether a read has ended some request's headers, and left one's unfinished.
    pub fn note_head(&self, has_ended: bool, is_unfinished: bool) {
        let mut state = self.state.lock();
        let since = state.head_due_since.filter(|_| !has_ended);
        state.head_due_since = is_unfinished.then(|| since.unwrap_or_else(now));
    }

    pub fn note_written(&self, bytes: usize) {
        self.state.lock().moved_bytes += bytes as u64;
    }

    /// Records that all of a request's headers have arrived.
    pub fn note_request(&self, is_http2: bool) {
        let mut state = self.state.lock();
        (state.first_due_since, state.is_http2) = (None, is_http2);
    }

    /// For the log: the client's address, and the number of its key.
    pub fn who(&self) -> (SocketAddr, Option<usize>) {
        (self.client, self.key())
    }

    pub(super) fn caller(&self) -> Caller {
        (self.client.ip(), self.key())
    }

    pub(super) fn key(&self) -> Option<usize> {
        self.key.get().copied()
    }

    pub fn is_stranger(&self) -> bool {
        self.is_stranger.load(Relaxed)
    }

    pub(super) fn is_keyless(&self) -> bool {
        self.is_keyless.load(Relaxed)
    }

    pub fn begin_call(self: &Arc<Self>) -> CallGuard {
        self.calls.fetch_add(1, Relaxed);
        CallGuard(self.clone())
    }

    pub(super) fn calls(&self) -> usize {
        self.calls.load(Relaxed)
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
        let head_due_since = match state.head_due_since {
            since if state.is_http2 => since,
            // HTTP/1 reads no more of a request while the one before it is being answered.
            since => since.filter(|_| state.work == 0).map(|since| since.max(state.idle_since)),
        };
        let head_due_since = state.first_due_since.or(head_due_since);
        match lags.chain(head_due_since.map(|since| now - since)).max() {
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

    /// Records that the socket has closed. Work for the connection may go on.
    pub(super) fn abandon(&self) {
        let bytes = self.allowance_used.load(Relaxed);
        self.abandoned_bytes.store(bytes, Relaxed);
        *self.budget.abandoned_bytes.lock().entry(self.key()).or_default() += bytes;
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

impl Drop for Connection {
    fn drop(&mut self) {
        let bytes = *self.abandoned_bytes.get_mut();
        self.budget.abandoned_bytes.lock().entry(self.key()).and_modify(|held| *held -= bytes);
    }
}

/// Counts a call on a connection, until this is dropped.
pub struct CallGuard(Arc<Connection>);

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.0.calls.fetch_sub(1, Relaxed);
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
