//! Heaps on huge pages, for the slabs.
//!
//! A walk touches some 1,500 cache lines that lie all over the graph. On small pages each also
//! misses the TLB, which doubles its cost. See journal/walk-speed.md.
//!
//! Slabs that grow or are copied leave holes, which can come to a seventh of the heap. Releasing a
//! hole breaks up the huge pages around it, so the caller of [`release_holes`] decides how much
//! free memory stays resident.
//!
//! The first touch of a huge page can take 10 ms in a virtual machine, and every search waits while
//! a slab grows. So another thread [touches](grow_ahead) a heap's next pages first.

use std::alloc::Layout;
use std::ops::Range;
use std::ptr::{null_mut, with_exposed_provenance_mut};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::CACHE_LINE_BYTES;
use crate::holes::Holes;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;
const SEGMENT_BYTES: usize = 32 << 20;
/// A smaller heap is not grown ahead, since that would add too much to it.
const GROWN_AHEAD_FROM_BYTES: usize = 32 << 20;
/// A heap is grown ahead by its live bytes divided by this. The slabs that change while a checkpoint
/// lists them are copied within milliseconds, and the larger a partition is, the longer that goes on.
const AHEAD_DIVISOR: usize = 64;
const MAX_AHEAD_BYTES: usize = SEGMENT_BYTES / 2;
/// However much memory there is to spare, resident holes are limited to a heap's live bytes divided
/// by this.
const IDLE_DIVISOR: usize = 8;
/// Objects up to this size have a heap to themselves. They are slabs' headers, anchors and
/// dictionaries. Every search reads a hundred of them, and packed together they take few pages. If
/// they lay between the slabs' columns, they would also keep the columns' holes from merging.
const MAX_HEADER_BYTES: usize = 8 << 10;

// This is the standard mutex, because `parking_lot`'s makes cache-aligned allocations when it has
// to wait, and those would re-enter this heap.
static HEAPS: [Mutex<Heap>; 2] =
    [const { Mutex::new(Heap { holes: Holes::new(), live_bytes: 0, unused: 0..0 }) }; 2];

struct Heap {
    /// `Holes` itself allocates, but not with the alignment of a cache line, so it does not
    /// re-enter this heap.
    holes: Holes,
    live_bytes: usize,
    /// The rest of the last segment, which is not among the holes yet.
    unused: Range<usize>,
}

impl Heap {
    /// Takes untouched huge pages with room for `bytes`.
    fn take_unused(&mut self, bytes: usize) -> Option<Range<usize>> {
        let bytes = bytes.next_multiple_of(HUGE_PAGE_BYTES);
        if self.unused.len() < bytes {
            let segment = map(bytes.next_multiple_of(SEGMENT_BYTES), HUGE_PAGE_BYTES)?;
            let rest = std::mem::replace(&mut self.unused, segment);
            if !rest.is_empty() {
                self.holes.add(rest.start, rest.len(), 0);
            }
        }
        self.unused.start += bytes;
        Some(self.unused.start - bytes..self.unused.start)
    }
}

fn lock(heap: &'static Mutex<Heap>) -> MutexGuard<'static, Heap> {
    heap.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Locks the heap for an object. Also returns the object's size, rounded up to whole cache lines.
fn heap_for(layout: Layout) -> (MutexGuard<'static, Heap>, usize) {
    let bytes = layout.size().next_multiple_of(CACHE_LINE_BYTES);
    (lock(&HEAPS[usize::from(bytes > MAX_HEADER_BYTES)]), bytes)
}

pub(super) fn alloc(layout: Layout) -> *mut u8 {
    let (mut heap, bytes) = heap_for(layout);
    let taken = heap.holes.take(bytes).or_else(|| {
        let pages = heap.take_unused(bytes)?;
        heap.holes.add(pages.start, pages.len(), 0);
        heap.holes.take(bytes)
    });
    let Some((start, was_released)) = taken else { return null_mut() };
    heap.live_bytes += bytes;
    if was_released {
        // Allows huge pages again wherever no released hole remains. The kernel reassembles them in
        // the background.
        for page in huge_pages_at_ends(start..start + bytes) {
            if !heap.holes.has_released_within(page.clone()) {
                advise(page, libc::MADV_HUGEPAGE);
            }
        }
    }
    with_exposed_provenance_mut(start)
}

/// # Safety
/// `object` must have come from [`alloc`] with this `layout`, and not be used again.
pub(super) unsafe fn dealloc(object: *mut u8, layout: Layout) {
    let (mut heap, bytes) = heap_for(layout);
    heap.live_bytes -= bytes;
    heap.holes.add(object.addr(), bytes, bytes);
}

/// Gives each large heap that is nearly full another huge page, which the calling thread faults in.
/// The arena gets one too, until it has as many as the slabs.
pub fn grow_ahead() {
    crate::arena::fault_in(HEAPS.iter().map(|heap| lock(heap).live_bytes).sum());
    let next_page = |heap: &mut Heap| {
        let ahead_bytes = (heap.live_bytes / AHEAD_DIVISOR).clamp(HUGE_PAGE_BYTES, MAX_AHEAD_BYTES);
        let is_due =
            heap.live_bytes >= GROWN_AHEAD_FROM_BYTES && heap.holes.largest() < ahead_bytes;
        is_due.then(|| heap.take_unused(HUGE_PAGE_BYTES))?
    };
    for heap in &HEAPS {
        let Some(page) = next_page(&mut lock(heap)) else { continue };
        for address in page.clone().step_by(page_bytes()) {
            // SAFETY: the page is mapped, and nobody can take it until it is among the holes.
            unsafe { with_exposed_provenance_mut::<u8>(address).write_volatile(0) };
        }
        // It does not count as resident, or it would be the first hole to be released.
        lock(heap).holes.add(page.start, page.len(), 0);
    }
}

/// Returns the largest holes to the system, until about `kept_bytes` of them are resident.
pub fn release_holes(kept_bytes: usize) {
    // The lock is taken anew for each hole, so that a slab that is growing waits for the release of
    // one hole at most.
    for heap in &HEAPS {
        while release_hole(&mut lock(heap), kept_bytes).is_some() {}
    }
}

fn release_hole(heap: &mut Heap, kept_bytes: usize) -> Option<()> {
    let kept_bytes = kept_bytes.min(heap.live_bytes / IDLE_DIVISOR) + HUGE_PAGE_BYTES;
    let hole = heap.holes.release_beyond(kept_bytes)?;
    for page in huge_pages_at_ends(hole.clone()) {
        // A huge page that the hole covers only in part must be disallowed, or the kernel would
        // reassemble it and make the hole resident again.
        if page.start < hole.start || hole.end < page.end {
            advise(page, libc::MADV_NOHUGEPAGE);
        }
    }
    let start = hole.start.next_multiple_of(page_bytes());
    let bytes = (hole.end / page_bytes() * page_bytes()).saturating_sub(start);
    // SAFETY: these pages lie within a hole, which nobody can take while the heap is locked.
    unsafe {
        match cfg!(miri) {
            // Miri has no `madvise`. Zeroing has the same effect on the contents.
            true => with_exposed_provenance_mut::<u8>(start).write_bytes(0, bytes),
            false => {
                _ = libc::madvise(with_exposed_provenance_mut(start), bytes, libc::MADV_DONTNEED)
            }
        }
    }
    Some(())
}

fn huge_pages_at_ends(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let [first, last] = [range.start, range.end - 1].map(|at| at - at % HUGE_PAGE_BYTES);
    let starts = std::iter::once(first).chain((last != first).then_some(last));
    starts.map(|start| start..start + HUGE_PAGE_BYTES)
}

/// Maps huge pages, which are never unmapped. Both arguments are multiples of their size.
pub(super) fn map(bytes: usize, align: usize) -> Option<Range<usize>> {
    let (access, kind) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new anonymous mapping overlaps nothing.
    let mapped = unsafe { libc::mmap(null_mut(), bytes + align, access, kind, -1, 0) };
    (mapped != libc::MAP_FAILED).then(|| {
        let start = mapped.expose_provenance().next_multiple_of(align);
        advise(start..start + bytes, libc::MADV_HUGEPAGE);
        start..start + bytes
    })
}

/// Asks the kernel to back an object with huge pages. The object may come from any allocator.
pub(super) fn prefer_huge_pages(object: *mut u8, bytes: usize) {
    let start = object.addr() - object.addr() % page_bytes();
    advise(start..object.addr() + bytes, libc::MADV_HUGEPAGE);
}

fn advise(pages: Range<usize>, advice: i32) {
    assert!(advice == libc::MADV_HUGEPAGE || advice == libc::MADV_NOHUGEPAGE);
    if cfg!(miri) {
        return;
    }
    // SAFETY: advice about the size of pages changes no contents, and may fail with no harm.
    unsafe { libc::madvise(with_exposed_provenance_mut(pages.start), pages.len(), advice) };
}

fn page_bytes() -> usize {
    // SAFETY: `sysconf` takes no pointer, and does not allocate.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}
