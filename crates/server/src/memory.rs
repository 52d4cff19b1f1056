//! One memory budget for the whole process. The block cache gets whatever the rest leaves.
//!
//! The rest is measured, not added up: the resident size counts the allocator's waste, threads'
//! stacks and clients' buffers, which no sum of our own structures would.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use trellis_store::BlockCache;

const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// Giving pages back locks the allocator's arenas in turn, which searches feel.
const TRIM_EVERY: Duration = Duration::from_secs(2);
/// Kept free for what may be allocated between two measurements: this share, or [`MIN_SLACK_BYTES`].
const SLACK_DIVISOR: u64 = 12;
const MIN_SLACK_BYTES: u64 = 24 << 20;

pub struct Memory {
    /// The budget less the slack.
    target_bytes: u64,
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
        Self {
            target_bytes: budget_bytes - (budget_bytes / SLACK_DIVISOR).max(MIN_SLACK_BYTES),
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
        MemoryLoan { memory: self.clone(), bytes }
    }

    pub async fn keep_budget(self: Arc<Self>) {
        let mut trimmed = Instant::now();
        loop {
            // Memory that is free but still resident should go before any cached block does.
            if resident_bytes() > self.target_bytes && trimmed.elapsed() >= TRIM_EVERY {
                release_free_pages();
                trimmed = Instant::now();
            }
            self.cache.set_budget(self.spare_bytes() as usize);
            tokio::time::sleep(MEASURE_EVERY).await;
        }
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

/// Left alone, glibc learns to keep freed buffers of up to 32 MiB in each thread's arena.
#[allow(unsafe_code)]
pub fn tune_allocator() {
    // SAFETY: `mallopt` takes no pointer, and locks what it changes.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
    }
}

#[allow(unsafe_code)]
fn release_free_pages() {
    // SAFETY: `malloc_trim` takes no pointer, and touches only memory that is free.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
