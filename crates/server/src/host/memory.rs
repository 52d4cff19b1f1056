//! One memory budget for the whole process. The block cache gets whatever the rest leaves.
//!
//! The rest is measured as the process's resident size, and not added up from Trellis's own
//! structures. Such a sum would miss the allocator's waste, threads' stacks and clients' buffers.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use trellis_allocator::{grow_ahead, release_free_pages, release_holes};
use trellis_cluster::memory::LEAST_KEPT_BYTES;
use trellis_store::BlockCache;

const MEASURE_EVERY: Duration = Duration::from_millis(50);
/// How much of each measuring period may be spent preloading the block cache, which keeps one long
/// read in flight.
const PRELOAD_FOR: Duration = Duration::from_millis(40);
/// Releasing the allocator's free pages locks its arenas in turn, so it is done seldom, and only
/// while memory is short.
const RELEASE_EVERY: Duration = Duration::from_secs(5);
/// The same, once the process has used up half of its slack.
const RELEASE_URGENTLY_EVERY: Duration = Duration::from_millis(100);
/// Below this budget, what the allocator keeps for speed would be too large a share.
const FRUGAL_BELOW_BYTES: u64 = 384 << 20;
/// Such a budget still gives each search thread an arena of its own, but only one more for each of
/// these that it has beyond [`LEAST_KEPT_BYTES`], since a busy arena holds some MiB that are free.
const BYTES_PER_ARENA: u64 = 12 << 20;
/// The allocator's arena on huge pages takes the budget divided by this. Below 2 GiB there is none.
const ARENA_DIVISOR: u64 = 64;
/// It must fit in what a full server leaves beside its replicas, with the rest of the process.
const MAX_ARENA_BYTES: u64 = 96 << 20;
/// The slack that is left unused below the budget: the budget divided by this, within the two
/// limits. The cache can shrink at once, so the slack need only cover what is allocated between two
/// measurements.
const SLACK_DIVISOR: u64 = 40;
const MIN_SLACK_BYTES: u64 = 16 << 20;
const MAX_SLACK_BYTES: u64 = 64 << 20;
/// The cache also leaves this much free, or half of what is spare. A busy host may put a measurement off
/// for several periods, and a full cache would then leave only the slack for all that is allocated meanwhile.
const CACHE_LEAVES_BYTES: u64 = 32 << 20;
/// Free holes between slabs stay resident, because releasing one would split its huge page. They
/// may take the budget divided by this, which is about what growing slabs leave behind. But they
/// may take no more than [`HOLES_PER_SPARE_BYTE`] times the memory that is left for the cache.
const HOLES_DIVISOR: u64 = 24;
const HOLES_PER_SPARE_BYTE: u64 = 4;

pub struct Memory {
    /// The cache grows until the process is this large.
    pub target_bytes: u64,
    slack_bytes: u64,
    pub cache: Arc<BlockCache>,
    /// What imports have borrowed, and what requests in flight have been charged.
    lent_bytes: AtomicU64,
    /// The part of that which is in [`Claim`]s.
    claimed_bytes: AtomicU64,
    /// Whether a claim has failed since free pages were last released.
    is_wanted: AtomicBool,
}

/// Memory that the process was seen to have to spare, and that a large request is about to allocate.
pub struct Claim {
    memory: Arc<Memory>,
    bytes: u64,
}

/// Memory that is kept from the block cache for as long as this lives.
pub struct MemoryLoan {
    memory: Arc<Memory>,
    bytes: u64,
}

impl Memory {
    pub fn new(budget_bytes: u64) -> Self {
        let slack_bytes = (budget_bytes / SLACK_DIVISOR).clamp(MIN_SLACK_BYTES, MAX_SLACK_BYTES);
        let target_bytes = budget_bytes - slack_bytes;
        let cache = Arc::new(BlockCache::new(target_bytes as usize));
        let (lent_bytes, claimed_bytes, is_wanted) = Default::default();
        Self { target_bytes, slack_bytes, cache, lent_bytes, claimed_bytes, is_wanted }
    }

    /// What the process would have left if the cache were emptied.
    pub fn unused_bytes(&self) -> u64 {
        self.target_bytes.saturating_sub(self.uncached_bytes())
    }

    fn uncached_bytes(&self) -> u64 {
        resident_bytes().saturating_sub(self.cache.used_bytes() as u64)
    }

    /// The size beyond which memory is urgently short.
    fn ceiling_bytes(&self) -> u64 {
        self.target_bytes + self.slack_bytes / 2
    }

    /// What the cache holds or could grow to.
    pub fn spare_bytes(&self) -> u64 {
        self.unused_bytes().saturating_sub(self.lent_bytes.load(Ordering::Relaxed))
    }

    /// Withholds memory from the cache for requests in flight or an import, which can allocate
    /// faster than the resident size is measured. What they have already allocated is then counted
    /// twice, which errs on the safe side.
    pub fn add_lent(&self, bytes: u64) {
        self.lent_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn remove_lent(&self, bytes: u64) {
        self.lent_bytes.fetch_sub(bytes, Ordering::Relaxed);
    }

    /// Shrinks the cache now, if it holds more than is spare.
    pub fn fit_cache(&self) {
        self.cache.set_budget(cache_bytes(self.spare_bytes()));
    }

    /// Withholds `bytes` from the cache during short `work`, which must not panic.
    pub fn withholding<T>(&self, bytes: u64, work: impl FnOnce() -> T) -> T {
        self.add_lent(bytes);
        self.fit_cache();
        let outcome = work();
        self.remove_lent(bytes);
        outcome
    }

    pub fn lend(self: &Arc<Self>, bytes: u64) -> MemoryLoan {
        self.add_lent(bytes);
        release_holes(0);
        release_free_pages();
        self.fit_cache();
        MemoryLoan { memory: self.clone(), bytes }
    }

    /// Takes `bytes` from the cache, or returns how few there are to spare.
    pub fn claim(self: &Arc<Self>, bytes: u64) -> Result<Claim, u64> {
        let mut claim = self.empty_claim();
        claim.grow_to(bytes).map(|()| claim)
    }

    pub fn empty_claim(self: &Arc<Self>) -> Claim {
        Claim { memory: self.clone(), bytes: 0 }
    }

    /// The memory thread's loop. It resizes, ages and preloads the block cache, and returns free
    /// memory to the kernel.
    pub fn keep_budget(&self) {
        let mut released = Instant::now();
        loop {
            let (began, spare_bytes) = (Instant::now(), self.spare_bytes());
            self.cache.set_budget(cache_bytes(spare_bytes));
            let hole_bytes = self.target_bytes / HOLES_DIVISOR;
            release_holes(hole_bytes.min(HOLES_PER_SPARE_BYTE * spare_bytes) as usize);
            if spare_bytes > 0 {
                grow_ahead();
            }
            let is_short = self.cache.tend() || spare_bytes == 0;
            let is_urgent = self.is_wanted.load(Ordering::Relaxed)
                || spare_bytes == 0 && resident_bytes() > self.ceiling_bytes();
            let period = if is_urgent { RELEASE_URGENTLY_EVERY } else { RELEASE_EVERY };
            if (is_short || is_urgent) && released.elapsed() >= period {
                self.is_wanted.store(false, Ordering::Relaxed);
                release_free_pages();
                released = Instant::now();
            }
            while began.elapsed() < PRELOAD_FOR && self.cache.preload() {}
            std::thread::sleep(MEASURE_EVERY.saturating_sub(began.elapsed()));
        }
    }
}

impl Claim {
    /// Takes from the cache until this has `bytes`, or returns how few it could have.
    pub fn grow_to(&mut self, bytes: u64) -> Result<(), u64> {
        let (memory, more @ 1..) = (&self.memory, bytes.saturating_sub(self.bytes)) else {
            return Ok(());
        };
        let room_bytes = memory.ceiling_bytes().saturating_sub(memory.uncached_bytes());
        let fitting = |claimed| Some(claimed + more).filter(|&all| all <= room_bytes);
        let taken =
            memory.claimed_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, fitting);
        if let Err(claimed_bytes) = taken {
            memory.is_wanted.store(true, Ordering::Relaxed);
            return Err(room_bytes.saturating_sub(claimed_bytes - self.bytes));
        }
        memory.add_lent(more);
        memory.fit_cache();
        self.bytes = bytes;
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.memory.claimed_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
        self.memory.remove_lent(self.bytes);
    }
}

impl Drop for MemoryLoan {
    fn drop(&mut self) {
        self.memory.remove_lent(self.bytes);
        release_free_pages();
    }
}

/// How much of the spare memory the cache may fill.
fn cache_bytes(spare_bytes: u64) -> usize {
    (spare_bytes - (spare_bytes / 2).min(CACHE_LEAVES_BYTES)) as usize
}

/// Suits the allocator to a budget. Call this before starting threads.
pub fn tune_for(budget_bytes: u64, search_threads: u32) {
    if budget_bytes < FRUGAL_BELOW_BYTES {
        trellis_allocator::be_frugal(frugal_arenas(budget_bytes, search_threads));
    }
    trellis_allocator::reserve_arena((budget_bytes / ARENA_DIVISOR).min(MAX_ARENA_BYTES) as usize);
}

fn frugal_arenas(budget_bytes: u64, search_threads: u32) -> u16 {
    let affordable = 1 + budget_bytes.saturating_sub(LEAST_KEPT_BYTES) / BYTES_PER_ARENA;
    affordable.min(search_threads.into()) as u16
}

/// Half of the machine's memory, or of the cgroup's limit if that is lower.
pub fn default_budget_bytes() -> anyhow::Result<u64> {
    let machine_kib = number_in("/proc/meminfo", 1)
        .context("cannot tell how much memory there is; give --memory")?;
    let own = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    Ok(cgroup_limit_bytes(Path::new("/sys/fs/cgroup"), &own).min(machine_kib << 10) / 2)
}

/// The lowest memory limit of the cgroups that `own` lists as `/proc/self/cgroup` does, and of those above
/// them. A container may have its own mounted as the root, whatever the list calls it.
fn cgroup_limit_bytes(mount: &Path, own: &str) -> u64 {
    let limit_of = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            _ => (mount.join(controllers), "memory.limit_in_bytes"),
        };
        Path::new(path)
            .ancestors()
            .filter_map(|group| number_in(root.join(group).join(file), 0))
            .min()
    };
    own.lines().filter_map(limit_of).min().unwrap_or(u64::MAX)
}

pub fn resident_bytes() -> u64 {
    number_in("/proc/self/statm", 1).unwrap_or(0) * rustix::param::page_size() as u64
}

fn number_in(path: impl AsRef<Path>, word: usize) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.split_whitespace().nth(word)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_limit_is_the_lowest_of_its_own_cgroup_and_those_above_it() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("slice/memory.max", "800\n"),
            ("slice/small/memory.max", "300\n"),
            ("slice/unlimited/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "600\n"),
            ("memory/small/memory.limit_in_bytes", "200\n"),
        ] {
            let path = mount.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        let limit = |own| cgroup_limit_bytes(mount.path(), own);
        assert_eq!(
            ["0::/slice/small", "0::/slice/unlimited", "0::/"].map(limit),
            [300, 800, u64::MAX]
        );
        assert_eq!(["4:memory:/small\n0::/", "4:memory:/docker/unmounted"].map(limit), [200, 600]);
    }

    #[test]
    fn the_cache_leaves_room_for_what_is_allocated_before_the_next_measurement() {
        assert_eq!([0, 20, 64, 1000].map(|mib| cache_bytes(mib << 20) >> 20), [0, 10, 32, 968]);
    }

    #[test]
    fn search_threads_share_an_arena_only_if_there_is_no_memory_for_more() {
        let arenas = |mib: u64, threads| frugal_arenas(mib << 20, threads);
        assert_eq!([arenas(256, 10), arenas(256, 2), arenas(128, 10)], [10, 2, 1]);
    }
}
