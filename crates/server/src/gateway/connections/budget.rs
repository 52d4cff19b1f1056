//! The memory that requests in flight may use.
//!
//! Reads and writes each have a [`MemoryPool`], so that neither can starve the other. A request
//! holds a [`Charge`] for what it has allocated or is about to. Small charges come first from an
//! allowance of their own connection, so an ordinary request needs nothing from a pool, and no
//! other client can lock it out. If one key fills a pool, the other keys still share a reserve. If
//! many fill it, those that hold least do. Whatever they do, each key has a *floor*, which is kept free for it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};
use trellis_api::{Error, ErrorCode, Result};

use super::Connection;
use crate::gateway::key_ring::KeyCount;
use crate::host::memory::{Claim, Memory};

/// What a connection may hold without drawing on a pool. A charge that grows by more than this at
/// once counts as large, and may fill only three quarters of a pool.
pub(super) const ALLOWANCE_BYTES: usize = 64 << 10;
/// Once a connection holds this much of a pool, even its small charges count as large.
const FAIR_SHARE_BYTES: usize = 4 << 20;
/// Each pool's limit is the memory budget divided by this, or less if the data leaves little free.
const POOL_DIVISOR: u64 = 6;
/// New connections get allowances only while their key's abandoned ones take less than the memory
/// budget divided by this. Otherwise a client could have any number of them, by hanging up and
/// connecting again.
const ABANDONED_DIVISOR: u64 = 32;
/// All keys together get this many such shares. One key can reach five, since the allowances of
/// open connections come to four.
const ABANDONED_SHARES: u64 = 6;
/// Whatever one key holds of a pool, all the others together may hold its limit divided by this.
const RESERVE_DIVISOR: usize = 8;
/// The keys' floors are equal parts of this many eighths of a pool, as if there were at least so many keys.
const FLOOR_EIGHTHS: usize = 3;
const FEWEST_FLOORS: usize = 48;
const MIN_POOL_BYTES: u64 = 8 << 20;
/// A charge this large shrinks the block cache at once, and not at the next measurement.
const URGENT_BYTES: usize = 2 << 20;
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// Which pool a request draws on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Reads,
    Writes,
}

pub struct Budget {
    memory: Arc<Memory>,
    keys: KeyCount,
    pools: [MemoryPool; 2],
    /// The allowances that closed connections still hold, for work that has outlived them, by key.
    pub(super) abandoned_bytes: Mutex<FxHashMap<Option<usize>, usize>>,
}

#[derive(Default)]
struct MemoryPool {
    /// The bytes in use, by key.
    used_bytes: Mutex<FxHashMap<Option<usize>, usize>>,
    limit_bytes: AtomicUsize,
    /// Whether a charge has been refused since the last call of [`Budget::take_shortages`].
    is_short: AtomicBool,
}

/// How much of a pool may be in use after a charge, in quarters of its limit.
#[derive(Clone, Copy)]
enum Ceiling {
    Large = 3,
    Small = 4,
    /// Exceeds the limit by a quarter. It is for memory that is already allocated, such as a
    /// reply's.
    Overdraft = 5,
}

impl Budget {
    pub fn new(memory: Arc<Memory>, keys: impl Into<KeyCount>) -> Self {
        let keys = keys.into();
        let budget =
            Self { memory, keys, pools: Default::default(), abandoned_bytes: Mutex::default() };
        budget.revise();
        budget
    }

    /// Recomputes the pools' limits from the memory that would be free without the block cache.
    pub(super) fn revise(&self) {
        let most = self.memory.target_bytes / POOL_DIVISOR;
        let limit = (self.memory.unused_bytes() / 2).min(most).max(MIN_POOL_BYTES);
        self.pools.iter().for_each(|pool| pool.limit_bytes.store(limit as usize, Relaxed));
    }

    /// For each [`Side`], whether a charge has been refused since the last call.
    pub(super) fn take_shortages(&self) -> [bool; 2] {
        self.pools.each_ref().map(|pool| pool.is_short.swap(false, Relaxed))
    }

    fn take(&self, side: Side, key: Option<usize>, bytes: usize, ceiling: Ceiling) -> bool {
        let pool = &self.pools[side as usize];
        let limit = pool.limit_bytes.load(Relaxed);
        let mut used = pool.used_bytes.lock();
        let all = used.values().sum::<usize>() + bytes;
        let others = used.iter().filter(|&(&other, _)| other != key);
        let hoard = others.clone().map(|(_, &held)| held).max().unwrap_or(0);
        let (own, reserve) = (used.get(&key).unwrap_or(&0) + bytes, limit / RESERVE_DIVISOR);
        // Keys that flood together each stop at half of what is left, and so leave some for another.
        let holds_little = all + 2 * own <= limit + reserve;
        let keys = self.keys.get();
        let floor = limit / 8 * FLOOR_EIGHTHS / keys.max(FEWEST_FLOORS);
        let holdings = others.map(|(&other, &held)| (other, held)).chain([(key, own)]);
        let spent: usize = holdings.filter_map(|(key, held)| key.and(Some(held.min(floor)))).sum();
        let unspent = (keys * floor).saturating_sub(spent);
        let leaves_floors =
            all + unspent <= limit / 4 * (ceiling as usize).max(Ceiling::Small as usize);
        let fits = leaves_floors && (all <= limit / 4 * ceiling as usize || holds_little);
        if !(fits || all - hoard <= reserve || key.is_some() && own <= floor) {
            pool.is_short.store(true, Relaxed);
            return false;
        }
        *used.entry(key).or_default() += bytes;
        drop(used);
        self.memory.add_lent(bytes as u64);
        if bytes >= URGENT_BYTES {
            self.memory.fit_cache();
        }
        true
    }

    fn gives_allowance(&self, to: &Connection) -> bool {
        if !to.has_allowance.load(Relaxed) {
            let abandoned = self.abandoned_bytes.lock();
            let own = abandoned.get(&to.key()).copied().unwrap_or(0) as u64;
            let all = abandoned.values().sum::<usize>() as u64;
            let share = self.memory.target_bytes / ABANDONED_DIVISOR;
            to.has_allowance.fetch_or(own < share && all < ABANDONED_SHARES * share, Relaxed);
        }
        to.has_allowance.load(Relaxed)
    }

    fn give_back(&self, side: Side, key: Option<usize>, bytes: usize) {
        self.pools[side as usize].used_bytes.lock().entry(key).and_modify(|own| *own -= bytes);
        self.memory.remove_lent(bytes as u64);
    }

    /// The cap on one charge. A larger request is counted as this size, so that even a server with
    /// little memory can serve the largest requests that the API allows, one at a time. Those also
    /// have to [claim](Memory::claim) what they really take.
    fn largest_charge(&self, side: Side) -> usize {
        self.pools[side as usize].limit_bytes.load(Relaxed) / 2
    }
}

/// Memory that is counted against the budget until this is dropped.
pub struct Charge {
    pub connection: Arc<Connection>,
    side: Side,
    may_use_allowance: bool,
    from_allowance: usize,
    from_pool: usize,
}

impl Charge {
    pub fn new(connection: Arc<Connection>, side: Side) -> Self {
        Self { connection, side, may_use_allowance: true, from_allowance: 0, from_pool: 0 }
    }

    /// A charge that lasts as long as the connection, and so leaves the allowance to its requests.
    pub fn lasting(connection: Arc<Connection>, side: Side) -> Self {
        Self { connection, side, may_use_allowance: false, from_allowance: 0, from_pool: 0 }
    }

    /// An empty charge on the same connection and pool.
    pub fn sibling(&self) -> Self {
        Self::new(self.connection.clone(), self.side)
    }

    pub fn memory(&self) -> &Arc<Memory> {
        &self.connection.budget.memory
    }

    pub fn bytes(&self) -> usize {
        self.from_allowance + self.from_pool
    }

    /// Makes the charge `bytes` in all, or fails and leaves it as it was.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        self.resize_within(bytes, None)
    }

    /// Like [`Self::resize`], but waits for room. There is no queue, so smaller requests may
    /// overtake this one.
    pub async fn resize_waiting(&mut self, bytes: usize, patience: Duration) -> Result<()> {
        let (mut give_up_at, mut pause) = (None, FIRST_PAUSE);
        while let Err(error) = self.resize(bytes) {
            let now = Instant::now();
            if now + pause > *give_up_at.get_or_insert(now + patience) {
                return Err(error);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
        Ok(())
    }

    /// Like [`Self::resize_waiting`], but it waits [outside the pool](Self::leave_pool), or else not at
    /// all. If it fails, the charge may have shrunk.
    pub async fn resize_yielding(&mut self, bytes: usize, patience: Duration) -> Result<()> {
        let Err(refusal) = self.resize(bytes) else { return Ok(()) };
        let _outside = self.leave_pool().ok_or(refusal)?;
        self.resize_waiting(bytes, patience).await
    }

    /// Trades its part of the pool for a claim, if the process has that to spare. Requests that waited
    /// for the pool while each held a part of it would wait for each other.
    ///
    /// What they have allocated is in the resident size already. The claim, of half as much, only
    /// stops them well before they have taken all the rest.
    pub fn leave_pool(&mut self) -> Option<Claim> {
        let claim = self.memory().claim(self.from_pool as u64 / 2).ok()?;
        self.shrink_to(self.from_allowance);
        Some(claim)
    }

    /// Like [`Self::resize`], for memory that refusing a request would not save. It may overdraw
    /// the pool. If even the overdraft is used up, it closes the connection, which does free the
    /// memory.
    pub fn resize_or_close(&mut self, bytes: usize) -> Result<()> {
        let resized = self.resize_within(bytes, Some(Ceiling::Overdraft));
        resized.inspect_err(|_| self.connection.close("requests in flight have used all memory"))
    }

    fn resize_within(&mut self, bytes: usize, ceiling: Option<Ceiling>) -> Result<()> {
        // The pools are for clients. What a stranger holds is bounded by how little is read from it.
        if self.connection.is_stranger() {
            return Ok(());
        }
        let Connection { budget, allowance_used, pools_used, .. } = &*self.connection;
        let bytes = bytes.min(budget.largest_charge(self.side).max(self.bytes()));
        let Some(more) = bytes.checked_sub(self.bytes()) else {
            self.shrink_to(bytes);
            return Ok(());
        };
        let within_allowance = |used: usize| Some(used + more).filter(|&n| n <= ALLOWANCE_BYTES);
        if more == 0 {
            return Ok(());
        }
        if self.may_use_allowance
            && budget.gives_allowance(&self.connection)
            && allowance_used.fetch_update(Relaxed, Relaxed, within_allowance).is_ok()
        {
            self.from_allowance += more;
            return Ok(());
        }
        let held = &pools_used[self.side as usize];
        let is_large = more > ALLOWANCE_BYTES || held.load(Relaxed) > FAIR_SHARE_BYTES;
        let usual = if is_large { Ceiling::Large } else { Ceiling::Small };
        if !budget.take(self.side, self.connection.key(), more, ceiling.unwrap_or(usual)) {
            let message = "requests in flight have used the memory that this server has for them; \
                           try again, send fewer or smaller ones, or raise --memory";
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        held.fetch_add(more, Relaxed);
        self.from_pool += more;
        Ok(())
    }

    fn shrink_to(&mut self, bytes: usize) {
        let Connection { budget, allowance_used, pools_used, .. } = &*self.connection;
        let from_allowance = self.from_allowance.min(bytes);
        allowance_used.fetch_sub(self.from_allowance - from_allowance, Relaxed);
        let freed = self.from_pool - (bytes - from_allowance);
        if freed > 0 {
            pools_used[self.side as usize].fetch_sub(freed, Relaxed);
            budget.give_back(self.side, self.connection.key(), freed);
        }
        (self.from_allowance, self.from_pool) = (from_allowance, bytes - from_allowance);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
