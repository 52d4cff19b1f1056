//! One memory budget for the whole process. The block cache gets whatever the rest leaves.
//!
//! The rest is measured, not added up: the resident size counts the allocator's waste, threads'
//! stacks and clients' buffers, which no sum of our own structures would.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use trellis_allocator::release_free_pages;
use trellis_store::BlockCache;

const MEASURE_EVERY: Duration = Duration::from_millis(100);
/// How often to look for free pages when the cache is empty and the budget is still exceeded.
const OVER_BUDGET_PAUSE: Duration = Duration::from_secs(5);
/// The cache leaves this share of the budget free, or [`MIN_SLACK_BYTES`].
const SLACK_DIVISOR: u64 = 6;
const MIN_SLACK_BYTES: u64 = 32 << 20;

pub struct Memory {
    /// The cache grows until the process is this large.
    target_bytes: u64,
    /// Above this, the process is brought back to the target. The gap has room for what a
    /// checkpoint copies, which makes that rare, since it
    /// locks the allocator's arenas in turn. The rest of the slack is for what is allocated between
    /// two measurements.
    limit_bytes: u64,
    cache: Arc<BlockCache>,
    lent_bytes: AtomicU64,
}

/// Memory that is kept from the block cache for as long as this lives.
pub struct MemoryLoan {
    memory: Arc<Memory>,
    bytes: u64,
}

impl Memory {
    pub fn new(budget_bytes: u64) -> Self {
        let slack_bytes = (budget_bytes / SLACK_DIVISOR).max(MIN_SLACK_BYTES);
        Self {
            target_bytes: budget_bytes - slack_bytes,
            limit_bytes: budget_bytes - slack_bytes / 4,
            cache: Arc::new(BlockCache::new(0)),
            lent_bytes: AtomicU64::new(0),
        }
    }

    pub fn cache(&self) -> &Arc<BlockCache> {
        &self.cache
    }

    /// What the cache holds or could grow to.
    pub fn spare_bytes(&self) -> u64 {
        let others = resident_bytes().saturating_sub(self.cache.used_bytes() as u64);
        self.target_bytes.saturating_sub(others + self.lent_bytes.load(Ordering::Relaxed))
    }

    pub fn lend(self: &Arc<Self>, bytes: u64) -> MemoryLoan {
        self.lent_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.cache.set_budget(self.spare_bytes() as usize);
        release_free_pages();
        MemoryLoan { memory: self.clone(), bytes }
    }

    pub async fn keep_budget(self: Arc<Self>) {
        loop {
            let pause = if resident_bytes() > self.limit_bytes {
                self.shrink()
            } else {
                // An evicted block stays resident until free pages are released. Evicting more on
                // account of it, at every measurement, would empty the cache to no purpose.
                self.cache.set_budget(self.cache.used_bytes().max(self.spare_bytes() as usize));
                MEASURE_EVERY
            };
            tokio::time::sleep(pause).await;
        }
    }

    /// Returns how long to wait before measuring again.
    fn shrink(&self) -> Duration {
        release_free_pages();
        let (cached_bytes, spare_bytes) = (self.cache.used_bytes(), self.spare_bytes() as usize);
        self.cache.set_budget(spare_bytes);
        if spare_bytes < cached_bytes {
            release_free_pages();
        }
        tracing::debug!(cached_bytes, spare_bytes, "gave memory back");
        let is_hopeless = cached_bytes == 0 && resident_bytes() > self.limit_bytes;
        if is_hopeless { OVER_BUDGET_PAUSE } else { MEASURE_EVERY }
    }
}

impl Drop for MemoryLoan {
    fn drop(&mut self) {
        self.memory.lent_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
        release_free_pages();
    }
}

/// Half of the machine, or of the container.
pub fn default_budget_bytes() -> anyhow::Result<u64> {
    let machine_kib = number_in("/proc/meminfo", 1)
        .context("cannot tell how much memory there is; give --memory")?;
    let limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    Ok(limits.into_iter().filter_map(|path| number_in(path, 0)).fold(machine_kib << 10, u64::min)
        / 2)
}

fn resident_bytes() -> u64 {
    number_in("/proc/self/statm", 1).unwrap_or(0) * rustix::param::page_size() as u64
}

fn number_in(path: &str, word: usize) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.split_whitespace().nth(word)?.parse().ok()
}
