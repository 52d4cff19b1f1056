//! The cache of verified blocks: one budget for all of a server's replicas and threads.
//!
//! Each segment has a slot for each of its blocks, so a hit hashes nothing, allocates nothing and
//! locks only that slot. The slots cost under 1% of the segment's size. Eviction is CLOCK, and
//! only a miss touches its ring.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::{Record, RecordHandle};

/// Bounds the work of one eviction when every block is in use.
const MAX_SECOND_CHANCES: usize = 64;
/// What a block costs beyond its bytes: its place in the ring, and the allocator's share.
const OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
struct Slot {
    payload: Mutex<Option<Box<[u8]>>>,
    /// Whether there has been a hit since the clock's hand last passed.
    used: AtomicBool,
}

/// One segment's share of the cache. It is freed with the segment.
pub(crate) struct CachedBlocks(Box<[Slot]>);

impl CachedBlocks {
    pub fn new(blocks: usize) -> Self {
        Self(std::iter::repeat_with(Slot::default).take(blocks).collect())
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

struct Entry {
    blocks: Weak<CachedBlocks>,
    block: u32,
    cost_bytes: u32,
}

#[derive(Default)]
struct Clock {
    ring: VecDeque<Entry>,
    used_bytes: usize,
    budget_bytes: usize,
}

impl Clock {
    /// Drops one entry, and hands over its memory unless its segment has already freed it.
    fn evict(&mut self) -> Option<Box<[u8]>> {
        let mut second_chances = 0;
        loop {
            let entry = self.ring.pop_front()?;
            let blocks = entry.blocks.upgrade();
            let slot = blocks.as_ref().map(|blocks| &blocks.0[entry.block as usize]);
            if second_chances < MAX_SECOND_CHANCES
                && slot.is_some_and(|slot| slot.used.swap(false, Ordering::Relaxed))
            {
                second_chances += 1;
                self.ring.push_back(entry);
                continue;
            }
            self.used_bytes -= entry.cost_bytes as usize;
            return slot?.payload.lock().take();
        }
    }
}

pub struct BlockCache {
    clock: Mutex<Clock>,
}

impl BlockCache {
    /// Memory is allocated only as blocks arrive.
    pub fn new(budget_bytes: usize) -> Self {
        Self { clock: Mutex::new(Clock { budget_bytes, ..Clock::default() }) }
    }

    /// Evicts down to a smaller budget before it returns.
    pub fn set_budget(&self, budget_bytes: usize) {
        loop {
            // Locked for each block, so that searches that miss are not held up.
            let mut clock = self.clock.lock();
            clock.budget_bytes = budget_bytes;
            if clock.used_bytes <= budget_bytes {
                return;
            }
            clock.evict();
        }
    }

    /// An upper bound: blocks of segments that are gone count until the clock's hand meets them.
    pub fn used_bytes(&self) -> usize {
        self.clock.lock().used_bytes
    }

    /// Shows the record to `visit` if its block is cached. The block is locked meanwhile, so
    /// `visit` should be brief and must not use the cache.
    pub fn with<T>(&self, handle: &RecordHandle, visit: impl FnOnce(Record<'_>) -> T) -> Option<T> {
        let slot = &handle.segment.cached.0[handle.block as usize];
        let payload = slot.payload.lock();
        let record = handle.record_in(payload.as_ref()?);
        slot.used.store(true, Ordering::Relaxed);
        Some(visit(record))
    }

    pub(crate) fn insert(&self, handle: &RecordHandle, payload: &[u8]) {
        let cost_bytes = payload.len() + OVERHEAD_BYTES;
        let blocks = &handle.segment.cached;
        let slot = &blocks.0[handle.block as usize];
        let mut clock = self.clock.lock();
        if cost_bytes > clock.budget_bytes || slot.payload.lock().is_some() {
            return;
        }
        // The ring shrinks by up to two, so a cut in the budget never falls on one search.
        let mut spare = None;
        for _ in 0..2 {
            if clock.used_bytes + cost_bytes > clock.budget_bytes {
                spare = clock.evict().or(spare);
            }
        }
        if clock.used_bytes + cost_bytes > clock.budget_bytes {
            return;
        }
        let copy = match spare.filter(|spare| spare.len() == payload.len()) {
            Some(mut spare) => {
                spare.copy_from_slice(payload);
                spare
            }
            None => payload.into(),
        };
        *slot.payload.lock() = Some(copy);
        clock.used_bytes += cost_bytes;
        clock.ring.push_back(Entry {
            blocks: Arc::downgrade(blocks),
            block: handle.block,
            cost_bytes: cost_bytes as u32,
        });
    }
}
