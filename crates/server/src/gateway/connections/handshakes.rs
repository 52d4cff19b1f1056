//! Keeps handshakes, which cost far more to answer than to ask for, from holding up the accepting of
//! connections. A flood would then fill the kernel's queue, where a client cannot be told from it.
//!
//! So hellos wait in the server, in [`Line`]s that take turns, and a flood displaces only those of
//! its own line. A flood from a client's address would displace that client. So such an address is a
//! *crowd*, whose connections wait in [a queue of the kernel's](crate::net::listener::Listener).

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::mem::take;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OwnedMutexGuard;
use tokio::task::yield_now;

/// How many connections may be accepted before each handshake.
const ACCEPTS_PER_HANDSHAKE: usize = 32;
const MAX_FAMILIAR: usize = 4096;
const REMEMBERED_HELLOS: u64 = 1 << 14;
/// A familiar address that opens this many connections between two sweeps is a crowd for so many more.
const CROWD_ARRIVALS: usize = 64;
const CROWD_SWEEPS: u32 = 40;
const MAX_CROWDS: usize = 64;

/// Where a connection waits for its handshake. A hello shows no key, so this goes by its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Line {
    Unfamiliar,
    /// The keys that have been shown from its address, as bits. The last is for a server's certificate.
    Familiar(u64),
    /// It came through the kernel's queue for crowds.
    Crowds,
}

#[derive(Default)]
pub struct Handshakes {
    addresses: Mutex<Addresses>,
    /// The hashes of recent hellos' random bytes, each in the place that it names.
    hellos: Mutex<FxHashMap<u64, u64>>,
    hasher: RandomState,
    /// The first of each line holds its lock, and queues for `turn`.
    lines: Mutex<BTreeMap<Line, Arc<tokio::sync::Mutex<()>>>>,
    turn: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Addresses {
    /// Those from which a key or a server's certificate has been shown, with their lines' bits.
    familiar: BTreeMap<IpAddr, u64>,
    /// Their connections since the last sweep.
    arrivals: BTreeMap<IpAddr, usize>,
    all_arrivals: u64,
    /// The crowds, each with the sweeps for which it still is one.
    crowds: BTreeMap<IpAddr, u32>,
    have_crowds_changed: bool,
}

impl Handshakes {
    /// Records that `address` has shown the key with this number, or else a server's certificate.
    pub(super) fn note_familiar(&self, address: IpAddr, key: Option<usize>) {
        let familiar = &mut self.addresses.lock().familiar;
        if familiar.len() >= MAX_FAMILIAR {
            let longest = commonest(familiar.values().copied());
            familiar.retain(|_, &mut keys| Some(keys) != longest);
        }
        *familiar.entry(address).or_default() |= 1 << key.map_or(63, |key| key % 63);
    }

    pub fn line_of(&self, address: IpAddr) -> Line {
        let keys = self.addresses.lock().familiar.get(&address).copied();
        keys.map_or(Line::Unfamiliar, Line::Familiar)
    }

    /// Counts a new connection. Returns all the crowds, if they have changed since the last.
    pub fn note_arrival(&self, address: IpAddr) -> Option<Vec<IpAddr>> {
        let Addresses { familiar, arrivals, all_arrivals, crowds, have_crowds_changed } =
            &mut *self.addresses.lock();
        *all_arrivals += 1;
        if familiar.contains_key(&address) {
            let count = arrivals.entry(address).or_default();
            *count += 1;
            let has_place = crowds.len() < MAX_CROWDS || crowds.contains_key(&address);
            if *count >= CROWD_ARRIVALS && has_place {
                *have_crowds_changed |= crowds.insert(address, CROWD_SWEEPS).is_none();
            }
        }
        take(have_crowds_changed).then(|| crowds.keys().copied().collect())
    }

    pub(super) fn sweep(&self) {
        self.lines.lock().retain(|_, line| Arc::strong_count(line) > 1);
        let addresses = &mut *self.addresses.lock();
        addresses.arrivals.clear();
        addresses.crowds.values_mut().for_each(|sweeps| *sweeps -= 1);
        let ended = addresses.crowds.extract_if(.., |_, sweeps| *sweeps == 0).count();
        addresses.have_crowds_changed |= ended > 0;
    }

    /// Remembers a hello's random bytes, and returns whether they were known. No client sends the
    /// same twice, so a flood of copies can be told from the clients at its own address.
    pub(super) fn is_replay(&self, random: &[u8]) -> bool {
        let hash = self.hasher.hash_one(random);
        self.hellos.lock().insert(hash % REMEMBERED_HELLOS, hash) == Some(hash)
    }

    /// Waits to be the first of `line`, and stays so until the result is dropped.
    pub async fn head_of(&self, line: Line) -> OwnedMutexGuard<()> {
        let queue = self.lines.lock().entry(line).or_default().clone();
        queue.lock_owned().await
    }

    /// Waits until a handshake in `line` may be answered.
    pub(super) async fn take_turn(&self, line: Line) {
        let _first = (self.head_of(line).await, self.turn.lock().await);
        let arrivals = || self.addresses.lock().all_arrivals;
        // Tasks that yield resume in no fixed order, so it takes two rounds to be sure of an accept.
        for _ in 0..ACCEPTS_PER_HANDSHAKE / 2 {
            let before = arrivals();
            yield_now().await;
            yield_now().await;
            if arrivals() == before {
                break;
            }
        }
    }
}

pub(super) fn commonest<T: Ord>(items: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(item, _)| item)
}
