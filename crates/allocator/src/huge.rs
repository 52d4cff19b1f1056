//! Heaps on huge pages, for the shelves.
//!
//! A walk touches some 1,500 cache lines that lie all over the graph. On small pages each also
//! misses the TLB, which doubles its cost. See journal/walk-speed.md.

use std::alloc::Layout;
use std::ptr::null_mut;
use std::sync::{Mutex, MutexGuard, PoisonError};

use dlmalloc::Dlmalloc;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;
const SEGMENT_BYTES: usize = 32 << 20;
/// Freed bytes stay resident, ready for the next shelf that grows, up to this share of the heap.
const IDLE_DIVISOR: usize = 8;

/// Shelves' headers and anchors have a heap to themselves. Every search reads a hundred of them, and
/// packed together they take few pages, where between the columns each would have its own.
// The standard mutex, because `parking_lot`'s allocates when it has to wait.
static HEAPS: [Mutex<Heap>; 2] = [const {
    Mutex::new(Heap {
        blocks: Dlmalloc::new_with_allocator(Segments),
        live_bytes: 0,
        idle_bytes: 0,
    })
}; 2];

struct Heap {
    blocks: Dlmalloc<Segments>,
    live_bytes: usize,
    /// About how much is free but still resident.
    idle_bytes: usize,
}

fn heap_for(layout: Layout) -> MutexGuard<'static, Heap> {
    HEAPS[usize::from(layout.size() > super::MAX_SMALL_BYTES)]
        .lock()
        .unwrap_or_else(PoisonError::into_inner)
}

pub(super) fn alloc(layout: Layout) -> *mut u8 {
    let mut heap = heap_for(layout);
    heap.live_bytes += layout.size();
    heap.idle_bytes = heap.idle_bytes.saturating_sub(layout.size());
    // SAFETY: a layout's alignment is a power of two.
    unsafe { heap.blocks.malloc(layout.size(), layout.align()) }
}

/// # Safety
/// `object` must have come from [`alloc`] with this `layout`, and not be used again.
pub(super) unsafe fn dealloc(object: *mut u8, layout: Layout) {
    let mut heap = heap_for(layout);
    heap.live_bytes -= layout.size();
    if heap.idle_bytes < heap.live_bytes / IDLE_DIVISOR + HUGE_PAGE_BYTES {
        heap.idle_bytes += layout.size();
    } else {
        // SAFETY: the object's contents are no longer wanted.
        unsafe { give_back(object, layout.size()) };
    }
    // SAFETY: the caller's promise.
    unsafe { heap.blocks.free(object, layout.size(), layout.align()) };
}

/// Returns an object's whole pages to the system, as when replicas leave the server. That breaks up
/// the huge pages around it, which the kernel is told not to fill in again.
///
/// # Safety
/// The object's contents are lost.
unsafe fn give_back(object: *mut u8, bytes: usize) {
    let page = page_bytes();
    let (start, end) =
        (object.addr().next_multiple_of(page), (object.addr() + bytes) / page * page);
    if start < end {
        advise_around(object, bytes, libc::MADV_NOHUGEPAGE);
        // SAFETY: these pages lie within the object.
        unsafe { libc::madvise(object.with_addr(start).cast(), end - start, libc::MADV_DONTNEED) };
    }
}

/// Asks for huge pages under an object of any allocator.
pub(super) fn prefer_huge_pages(object: *mut u8, bytes: usize) {
    let page = page_bytes();
    let start = object.addr() / page * page;
    advise(object.with_addr(start), object.addr() + bytes - start, libc::MADV_HUGEPAGE);
}

/// Whole huge pages, so that the process's map is not cut into thousands of pieces.
fn advise_around(object: *mut u8, bytes: usize, advice: i32) {
    let start = object.addr() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    let end = (object.addr() + bytes).next_multiple_of(HUGE_PAGE_BYTES);
    advise(object.with_addr(start), end - start, advice);
}

fn advise(start: *mut u8, bytes: usize, advice: i32) {
    assert!(advice == libc::MADV_HUGEPAGE || advice == libc::MADV_NOHUGEPAGE);
    // SAFETY: advice about the size of pages changes no contents, and may fail with no harm.
    unsafe { libc::madvise(start.cast(), bytes, advice) };
}

fn page_bytes() -> usize {
    // SAFETY: `sysconf` takes no pointer, and does not allocate.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// Where the heap gets its memory.
struct Segments;

// SAFETY: `alloc` returns fresh zeroed mappings, and only those that the heap gives up are unmapped.
unsafe impl dlmalloc::Allocator for Segments {
    fn alloc(&self, bytes: usize) -> (*mut u8, usize, u32) {
        let bytes = bytes.next_multiple_of(SEGMENT_BYTES);
        let (access, kind) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: a new anonymous mapping overlaps nothing.
        let segment = unsafe { libc::mmap(null_mut(), bytes, access, kind, -1, 0) };
        if segment == libc::MAP_FAILED {
            return (null_mut(), 0, 0);
        }
        prefer_huge_pages(segment.cast(), bytes);
        (segment.cast(), bytes, 0)
    }

    fn free(&self, segment: *mut u8, bytes: usize) -> bool {
        // SAFETY: the heap passes only segments that it has finished with.
        unsafe { libc::munmap(segment.cast(), bytes) == 0 }
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        null_mut()
    }

    fn free_part(&self, _: *mut u8, _: usize, _: usize) -> bool {
        false
    }

    fn can_release_part(&self, _: u32) -> bool {
        false
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        page_bytes()
    }
}
