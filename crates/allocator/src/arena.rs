//! An arena on huge pages for the objects of the threads that serve requests.
//!
//! Those threads wake with cold caches, so on small pages most of their objects also miss the TLB. And
//! searches wait whenever the control thread waits for a new page, or for a heap that is being trimmed.
//! The arena has a fixed size, and is never given back. See journal/cold-control-thread.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ops::Range;
use std::ptr::with_exposed_provenance_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use mimalloc::{Heap, MiMalloc};

use crate::huge::{self, HUGE_PAGE_BYTES};

/// mimalloc rounds an object up by as much as a quarter, so larger ones would waste too much.
const MAX_BYTES: usize = 16 << 10;
/// Finding the arena full takes long, so a thread then makes this many allocations without it.
const SKIPS_WHEN_FULL: u32 = 1 << 16;

struct Arena {
    heap: Heap,
    addresses: Range<usize>,
    resident_bytes: AtomicUsize,
}

static ARENA: OnceLock<Arena> = OnceLock::new();

thread_local! {
    /// How many allocations will still skip the arena. `None` on a thread that does not use it.
    static SKIPS: Cell<Option<u32>> = const { Cell::new(None) };
}

/// Makes an arena of at most `bytes`, unless that is too small for mimalloc or there is one already.
pub fn reserve_arena(bytes: usize) {
    let reserve = || {
        let bytes = Some(bytes - bytes % mimalloc::Arena::min_size()).filter(|&bytes| bytes > 0)?;
        let addresses = huge::map(bytes, mimalloc::Arena::min_alignment().max(HUGE_PAGE_BYTES))?;
        let start = with_exposed_provenance_mut(addresses.start);
        // SAFETY: the mapping is new, and is never unmapped.
        let memory = unsafe { std::slice::from_raw_parts_mut(start, bytes) };
        let heap = Heap::try_new_in_arena(mimalloc::Arena::from_static_memory(memory, true)?)?;
        Some(Arena { heap, addresses, resident_bytes: AtomicUsize::new(0) })
    };
    // Miri cannot call mimalloc.
    if !cfg!(miri)
        && let Some(arena) = reserve()
    {
        let _ = ARENA.set(arena);
    }
}

pub(super) fn use_on_this_thread() {
    SKIPS.set(Some(0));
    // mimalloc puts a thread's own bookkeeping in the arena at its first allocation, and prints an error
    // if the arena is full by then.
    let layout = Layout::new::<usize>();
    if let Some(object) = alloc(layout) {
        // SAFETY: it has just come from the arena, with this layout.
        unsafe { MiMalloc.dealloc(object, layout) };
    }
}

#[inline]
pub(super) fn alloc(layout: Layout) -> Option<*mut u8> {
    let (skips, arena) = (SKIPS.get()?, ARENA.get().filter(|_| layout.size() <= MAX_BYTES)?);
    let object = (skips == 0).then(|| arena.heap.alloc(layout)).filter(|object| !object.is_null());
    if object.is_none() {
        SKIPS.set(Some(skips.checked_sub(1).unwrap_or(SKIPS_WHEN_FULL)));
    }
    object
}

#[inline]
pub(super) fn contains(object: *mut u8) -> bool {
    ARENA.get().is_some_and(|arena| arena.addresses.contains(&object.addr()))
}

/// # Safety
/// `object` came with this `layout` from [`alloc`] or else from `other`, and is not used again.
#[inline]
pub(super) unsafe fn dealloc(object: *mut u8, layout: Layout, other: impl GlobalAlloc) {
    // SAFETY: the address tells the two apart, and mimalloc frees a block of any of its heaps.
    unsafe {
        match contains(object) {
            true => MiMalloc.dealloc(object, layout),
            false => other.dealloc(object, layout),
        }
    }
}

/// Faults in the arena's next huge page, unless `most_bytes` have been.
pub(super) fn fault_in(most_bytes: usize) {
    let Some(Arena { addresses, resident_bytes, .. }) = ARENA.get() else { return };
    let grown = |bytes| Some(bytes + HUGE_PAGE_BYTES);
    let allowed = |bytes| grown(bytes).filter(|&all| all <= most_bytes.min(addresses.len()));
    if let Ok(offset) = resident_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, allowed) {
        let page = with_exposed_provenance_mut(addresses.start + offset);
        // SAFETY: this advice changes no contents, and may fail with no harm.
        unsafe { libc::madvise(page, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::{c_int, c_void};
    use std::sync::Barrier;

    use super::*;

    static FAULTS: AtomicUsize = AtomicUsize::new(0);

    extern "C" fn count_fault(error: c_int, _: *mut c_void) {
        FAULTS.fetch_add((error == libc::EFAULT).into(), Ordering::Relaxed);
    }

    #[test]
    #[cfg_attr(miri, ignore = "Miri cannot call mimalloc")]
    fn objects_outlast_a_full_arena_whose_room_is_then_used_again() {
        let filled = |number: usize| vec![number as u8; [3000, 9000][number % 2]];
        let is_inside = |object: &Vec<u8>| contains(object.as_ptr().cast_mut());
        reserve_arena(32 << 20);
        assert!(!is_inside(&filled(1)));

        // SAFETY: the handler only counts, and needs no argument.
        unsafe { libmimalloc_sys::mi_register_error(Some(count_fault), std::ptr::null_mut()) };
        static TURN: Barrier = Barrier::new(2);
        let latecomer = std::thread::spawn(|| {
            use_on_this_thread();
            TURN.wait();
            TURN.wait();
            std::hint::black_box(vec![1u8; 3000]);
        });
        TURN.wait();

        use_on_this_thread();
        let mut objects = Vec::from_iter((0..8000).map(filled));
        assert!(is_inside(&objects[1]) && !is_inside(&objects[7999]));
        let crumbs = Vec::from_iter((0..200_000).map(|_| vec![1u8; 100]));
        TURN.wait();
        latecomer.join().unwrap();
        assert_eq!(FAULTS.load(Ordering::Relaxed), 0);
        drop(crumbs);
        (0..20).for_each(|_| fault_in(usize::MAX));
        objects.iter_mut().step_by(7).for_each(|object| object.reserve(MAX_BYTES));
        assert!(objects.iter().enumerate().all(|(number, object)| *object == filled(number)));

        std::thread::spawn(|| drop(objects)).join().unwrap();
        assert!((0..=SKIPS_WHEN_FULL).any(|_| is_inside(&std::hint::black_box(filled(1)))));
    }
}
