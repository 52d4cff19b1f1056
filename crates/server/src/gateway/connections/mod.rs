//! Bounds what clients' connections can hold: descriptors, memory and time.
//!
//! Every accepted socket holds a [`ConnectionPermit`] until it closes, or turns out to be from
//! another server. A new connection is never refused: if all permits are taken, a slow or idle
//! connection is evicted instead. So no number of slow or idle sockets keeps a working client out,
//! and they never take the descriptors that files and peers need. See journal/hostile-requests.md.
//!
//! On a server with TLS, a connection begins among the [`strangers`], and gets a client's place
//! only when it has shown a key or a server's certificate.

mod backlog;
mod budget;
mod connection;
mod framing;
mod handshakes;
mod intake;
mod open_writes;
mod strangers;
mod turnstile;
mod watched;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trellis_types::Moment;

pub use self::budget::{Budget, Charge, Side};
use self::connection::Activity;
pub use self::connection::{CallGuard, ClientTransfer, Connection, Direction, WorkGuard};
pub use self::framing::HEAD_BYTES;
use self::handshakes::Handshakes;
pub use self::handshakes::Line;
pub use self::intake::Intake;
pub use self::open_writes::{OpenWrite, OpenWrites};
pub use self::strangers::Stage;
use self::strangers::{Pace, Stranger, Strangers};
pub use self::turnstile::Turnstiles;
pub use self::watched::{MAX_CALLS, WINDOW_BYTES, Watched};
use crate::host::clock::now;

const DEFAULT_MAX_CONNECTIONS: u32 = 10_000;
/// How long a client may keep the server waiting for a request, or with a reply unread. A transfer
/// gets another second for every [`SLOWEST_BYTES_PER_S`] bytes that have moved.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_PER_S: u64 = 32 << 10;
/// The stricter time-out and rate for a connection that holds memory from a pool that has run
/// short.
const URGENT_TIMEOUT: Duration = Duration::from_secs(1);
const URGENT_BYTES_PER_S: u64 = 1 << 20;
/// How long a connection may be idle before it is closed. A client whose host has vanished never
/// closes its end.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const SWEEP_EVERY: Duration = Duration::from_millis(250);
/// How many evicted connections may still be open before the listener stops accepting and waits for
/// them to close.
const CLOSING_PERMITS: usize = 16;
/// A server has at most one permit for this much of its memory budget. A connection's buffers and
/// allowance come to about a quarter of this at most.
const MEMORY_PER_PERMIT: u64 = 512 << 10;
/// Strangers have a place of their own for this many permits, within the two limits. Half of
/// those places may go to strangers that are known to have no key.
const PERMITS_PER_STRANGER: usize = 4;
const MIN_STRANGER_PLACES: usize = 16;
const MAX_STRANGER_PLACES: usize = 512;
/// Strangers may briefly borrow places that no client uses, up to this many times their own, so
/// that a client can open many connections at once.
const STRANGER_LOAN: usize = 4;

/// All connections that have a permit.
pub struct Connections {
    permits: usize,
    /// Zero on a server that has no TLS, where nobody is a stranger.
    stranger_places: usize,
    pace: Pace,
    pub handshakes: Handshakes,
    pub open_writes: OpenWrites,
    descriptors: Arc<Semaphore>,
    budget: Arc<Budget>,
    table: Mutex<ConnectionTable>,
}

/// An address, and the number of a key. Clients behind one NAT or load balancer differ only in the key.
type Caller = (IpAddr, Option<usize>);

#[derive(Default)]
struct ConnectionTable {
    by_caller: FxHashMap<Caller, BTreeMap<u64, Arc<Connection>>>,
    count: usize,
    strangers: Strangers,
    next_number: u64,
}

/// The right to keep one socket open. Drop it with the socket.
pub struct ConnectionPermit {
    pub connection: Arc<Connection>,
    pub connections: Arc<Connections>,
    line: Line,
    _descriptor: OwnedSemaphorePermit,
}

/// How many permits a server has. Half of its descriptors are left for files and peers.
pub fn permits(max_connections: Option<u32>, memory_bytes: u64) -> usize {
    let most = u64::from(max_connections.unwrap_or(DEFAULT_MAX_CONNECTIONS));
    most.min(crate::descriptors() / 2).min(memory_bytes / MEMORY_PER_PERMIT).max(1) as usize
}

impl Connections {
    pub fn new(permits: usize, has_tls: bool, budget: Budget) -> Arc<Self> {
        let places =
            (permits / PERMITS_PER_STRANGER).clamp(MIN_STRANGER_PLACES, MAX_STRANGER_PLACES);
        let stranger_places = if has_tls { places } else { 0 };
        let descriptors = Arc::new(Semaphore::new(permits + stranger_places + CLOSING_PERMITS));
        let (budget, pace, table) = (Arc::new(budget), Pace::default(), Mutex::default());
        Arc::new(Self {
            permits,
            stranger_places,
            pace,
            handshakes: Handshakes::default(),
            open_writes: OpenWrites::default(),
            descriptors,
            budget,
            table,
        })
    }

    /// Admits a connection that has just been accepted, and closes another if there are too many.
    pub async fn permit(self: &Arc<Self>, client: SocketAddr, line: Line) -> ConnectionPermit {
        let descriptor =
            self.descriptors.clone().acquire_owned().await.expect("it is never closed");
        let mut table = self.table.lock();
        table.next_number += 1;
        let connection = Arc::new(Connection::new(table.next_number, client, self.budget.clone()));
        if self.stranger_places == 0 {
            table.seat(connection.clone(), self.permits);
        } else {
            let unused = self.stranger_places + self.permits - table.count;
            if table.strangers.0.len() >= unused.min(STRANGER_LOAN * self.stranger_places) {
                table.strangers.evict();
            }
            connection.is_stranger.store(true, Relaxed);
            let stranger = Stranger {
                connection: connection.clone(),
                line,
                stage: Stage::Connected,
                since: now(),
            };
            table.strangers.0.insert(connection.number, stranger);
        }
        let connections = self.clone();
        ConnectionPermit { connection, connections, line, _descriptor: descriptor }
    }

    /// Records how far a stranger has got.
    pub fn note_stage(&self, connection: &Connection, stage: Stage) {
        if stage == Stage::Peer {
            self.handshakes.note_familiar(connection.client.ip(), None);
        }
        if let Some(stranger) = self.table.lock().strangers.0.get_mut(&connection.number) {
            stranger.stage = stage;
        }
    }

    /// Records that a stranger has passed up its chance to show a key, and from now on takes turns.
    /// Returns whether that was known.
    pub fn note_keyless(&self, connection: &Connection) -> bool {
        let was_known = connection.is_keyless.swap(true, Relaxed);
        if !was_known {
            self.note_stage(connection, Stage::Keyless);
            self.table.lock().strangers.limit(Stage::Keyless, self.stranger_places / 2);
        }
        was_known
    }

    /// Waits for a stranger's turn.
    pub async fn take_turn(&self) {
        let wait = self.pace.book();
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
    }

    /// Makes a client of a stranger that has shown a key or a server's certificate. `key` is the
    /// key's number.
    pub fn recognize(&self, connection: &Connection, key: Option<usize>) {
        if connection.is_stranger() {
            _ = key.map(|key| connection.key.set(key));
            connection.is_stranger.store(false, Relaxed);
            self.handshakes.note_familiar(connection.client.ip(), key);
            let mut table = self.table.lock();
            if let Some(stranger) = table.strangers.0.remove(&connection.number) {
                table.seat(stranger.connection, self.permits);
            }
        }
    }

    /// Evicts a connection when `accept` fails, as it does if the process runs out of descriptors
    /// despite the permits.
    pub fn free_a_descriptor(&self) {
        let mut table = self.table.lock();
        if table.strangers.0.is_empty() { table.evict(now()) } else { table.strangers.evict() }
    }

    /// Runs for ever. It periodically recomputes the pools' limits, and closes the connections that
    /// have timed out.
    pub async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SWEEP_EVERY).await;
            self.budget.revise();
            self.sweep(now());
        }
    }

    fn sweep(&self, now: Moment) {
        self.handshakes.sweep();
        let shortages = self.budget.take_shortages();
        let mut table = self.table.lock();
        table.strangers.end_loans(self.stranger_places, now);
        let strangers = table.strangers.0.values().map(|stranger| &stranger.connection);
        for connection in table.by_caller.values().flat_map(BTreeMap::values).chain(strangers) {
            match connection.activity(now, SLOWEST_BYTES_PER_S) {
                (Activity::Transferring, lag) if lag > TRANSFER_TIMEOUT => {
                    connection.close("it was too slow to send a request, or to read a reply");
                }
                (Activity::Idle, span) if span > IDLE_TIMEOUT => connection.close_quietly(),
                (Activity::Working, _) => continue,
                _ => {}
            }
            let mut held = connection.pools_used.iter().zip(shortages);
            if held.any(|(bytes, is_short)| is_short && bytes.load(Relaxed) > 0)
                && let (Activity::Transferring | Activity::Idle, lag) =
                    connection.activity(now, URGENT_BYTES_PER_S)
                && lag > URGENT_TIMEOUT
            {
                connection.close("it was slow, and held memory that other requests needed");
            }
        }
    }
}

impl ConnectionTable {
    /// Gives a connection a client's place, and takes it from another if there is none.
    fn seat(&mut self, connection: Arc<Connection>, permits: usize) {
        if self.count >= permits {
            self.evict(now());
        }
        self.count += 1;
        let crowd = self.by_caller.entry(connection.caller()).or_default();
        crowd.insert(connection.number, connection);
    }

    /// Evicts a connection from the [`Caller`] that has the most, so that a flooding client
    /// displaces only its own. It prefers a connection in the middle of a transfer, then an idle
    /// one, and last one with a request in progress. Within each class it takes the one that has
    /// been in that state longest.
    ///
    /// The exception is that transfers come last while they are at most about a quarter of the
    /// caller's connections. Every new connection begins as a transfer, so in a table full of idle
    /// connections each new one would otherwise evict the one before it.
    fn evict(&mut self, now: Moment) {
        let Some(crowd) = self.largest_crowd() else { return };
        let activity = |connection: &Connection| connection.activity(now, SLOWEST_BYTES_PER_S);
        let activities: Vec<_> = crowd.iter().map(|(&number, c)| (number, activity(c))).collect();
        let transfers =
            activities.iter().filter(|(_, (doing, _))| *doing == Activity::Transferring);
        let spares_transfers = transfers.count() <= crowd.len().div_ceil(4);
        let victim = activities.iter().min_by_key(|&&(_, (doing, span))| {
            (spares_transfers && doing == Activity::Transferring, doing, Reverse(span))
        });
        if let Some(&(number, _)) = victim {
            let connection = crowd[&number].clone();
            connection.close("a newer connection needed its place; see --max-connections");
            self.remove(connection.caller(), number);
        }
    }

    /// The connections of the caller that has the most. A key with under half of an equal share is
    /// left out, because a flood with another key may have an address for each connection.
    fn largest_crowd(&self) -> Option<&BTreeMap<u64, Arc<Connection>>> {
        let mut by_key = FxHashMap::<_, usize>::default();
        for ((_, key), crowd) in &self.by_caller {
            *by_key.entry(key).or_default() += crowd.len();
        }
        let is_spared = |key| 2 * by_key[&key] * by_key.len() < self.count;
        let crowds = self.by_caller.iter().filter(|((_, key), _)| !is_spared(key));
        crowds.map(|(_, crowd)| crowd).max_by_key(|crowd| crowd.len())
    }

    fn remove(&mut self, caller: Caller, number: u64) {
        let Some(crowd) = self.by_caller.get_mut(&caller) else { return };
        self.count -= usize::from(crowd.remove(&number).is_some());
        if crowd.is_empty() {
            self.by_caller.remove(&caller);
        }
    }
}

impl ConnectionPermit {
    pub fn note_stage(&self, stage: Stage) {
        self.connections.note_stage(&self.connection, stage);
    }

    /// Whether another connection has lately begun its handshake with the same random bytes.
    pub fn is_replay(&self, random: &[u8]) -> bool {
        self.connections.handshakes.is_replay(random)
    }

    /// Waits until the first message of this connection's handshake may be answered.
    pub async fn await_handshake(&self) {
        self.note_stage(Stage::Queued);
        self.connections.handshakes.take_turn(self.line).await;
        self.note_stage(Stage::Handshaking);
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.connection.abandon();
        let (mut table, number) = (self.connections.table.lock(), self.connection.number);
        table.strangers.0.remove(&number);
        table.remove(self.connection.caller(), number);
    }
}

#[cfg(test)]
mod tests;
