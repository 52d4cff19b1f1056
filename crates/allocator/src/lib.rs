//! A global allocator that sends each object to the best of three allocators for it.
//!
//! Slabs go to a heap on huge pages. They are recognised by their alignment, since nothing else
//! asks for that of a cache line. Small objects come from mimalloc, which is the quickest. The rest
//! come from the system's allocator, because mimalloc rounds them up by as much as a quarter. See
//! journal/walk-speed.md. The threads that serve requests first try an `arena`, for all but slabs.

#![allow(unsafe_code)]

mod arena;
mod holes;
mod huge;
mod small;

use std::alloc::{GlobalAlloc, Layout, System};

pub use crate::arena::reserve_arena;
pub use crate::huge::{grow_ahead, release_holes};
pub use crate::small::keep_spares;

const CACHE_LINE_BYTES: usize = 64;

/// The binary's global allocator.
pub struct Allocator;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Slab,
    Small,
    Other,
}

impl Kind {
    fn of(layout: Layout) -> Self {
        match layout.size() {
            _ if layout.align() == CACHE_LINE_BYTES => Self::Slab,
            ..=small::MAX_BYTES if layout.align() <= small::GRAIN_BYTES => Self::Small,
            _ => Self::Other,
        }
    }
}

/// Asks for huge pages under an object that spans several, such as a router. Returns `object`.
fn advised(object: *mut u8, bytes: usize) -> *mut u8 {
    if bytes >= 2 * huge::HUGE_PAGE_BYTES && !object.is_null() {
        huge::prefer_huge_pages(object, bytes);
    }
    object
}

// SAFETY: an object's layout is passed to every call, and with its address decides its allocator, so
// each object goes back to the allocator that it came from.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on unchanged.
        unsafe {
            match Kind::of(layout) {
                Kind::Slab => huge::alloc(layout),
                Kind::Small => small::alloc(layout.size()),
                Kind::Other => arena::alloc(layout)
                    .unwrap_or_else(|| advised(System.alloc(layout), layout.size())),
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on unchanged, and a new object has room for its size.
        unsafe {
            if Kind::of(layout) == Kind::Other {
                return advised(System.alloc_zeroed(layout), layout.size());
            }
            let object = self.alloc(layout);
            if !object.is_null() {
                object.write_bytes(0, layout.size());
            }
            object
        }
    }

    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on unchanged.
        unsafe {
            match Kind::of(layout) {
                Kind::Slab => huge::dealloc(object, layout),
                Kind::Small => small::dealloc(object, layout.size()),
                Kind::Other => arena::dealloc(object, layout, System),
            }
        }
    }

    unsafe fn realloc(&self, object: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that `object` has `layout`, and that `new_bytes` makes a valid
        // layout with the same alignment. A new object does not overlap the old.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_bytes, layout.align());
            match (Kind::of(layout), Kind::of(new_layout)) {
                (Kind::Other, Kind::Other) if !arena::contains(object) => {
                    System.realloc(object, layout, new_bytes)
                }
                _ => {
                    let moved = self.alloc(new_layout);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(object, layout.size().min(new_bytes));
                        self.dealloc(object, layout);
                    }
                    moved
                }
            }
        }
    }
}

/// Configures huge pages and glibc's allocator. Call this first in a process that will hold slabs.
pub fn tune() {
    // mimalloc keeps its own memory off huge pages by disabling them for the whole process. This
    // enables them again.
    // SAFETY: this `prctl` takes no pointer.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 0, 0, 0, 0) };
    // By default glibc raises these thresholds, until it keeps freed buffers of up to 32 MiB in
    // each thread's arena. `malloc_trim` cannot release what is free at such an arena's end, and a
    // server has some twenty arenas. Setting the thresholds stops them from rising.
    // SAFETY: `mallopt` takes no pointer, and locks what it changes.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 1 << 20);
    }
}

/// Has the allocators keep little free memory, and glibc no more than this many `arenas`. Threads that share an arena
/// wait for each other. Call this after [`tune`], and before starting threads.
pub fn be_frugal(arenas: u16) {
    // SAFETY: it takes no pointer, and no other thread reads the option yet.
    #[cfg(not(check_unsafe))]
    unsafe {
        libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, 0);
    }
    // SAFETY: `mallopt` takes no pointer, and locks what it changes.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, arenas.into());
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 512 << 10);
    }
}

pub fn release_free_pages() {
    // SAFETY: `malloc_trim` takes no pointer, and touches only memory that is free.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    #[global_allocator]
    static ALLOCATOR: super::Allocator = super::Allocator;

    #[test]
    fn contents_survive_moving_between_the_allocators() {
        let mut numbers: Vec<u32> = Vec::new();
        (0..5000).for_each(|number| numbers.push(number));
        assert!(numbers.iter().copied().eq(0..5000));
        numbers.truncate(9);
        numbers.shrink_to_fit();
        assert!(numbers.iter().copied().eq(0..9));
    }

    #[test]
    fn freeing_most_columns_leaves_the_others_intact() {
        #[derive(Clone, Copy, PartialEq)]
        #[repr(align(64))]
        struct Lines([u8; 64 * 51]);

        let column = |number: usize| {
            super::grow_ahead();
            vec![Lines([number as u8; 64 * 51]); 20 + number % 20]
        };
        let count = if cfg!(miri) { 60 } else { 600 };
        let mut columns: Vec<_> = (0..count).map(|number| (number, column(number))).collect();
        columns.retain(|(number, _)| number % 3 == 0);
        super::release_holes(0);
        columns.extend((count..count + count / 6).map(|number| (number, column(number))));
        assert!(columns.iter().all(|(number, lines)| *lines == column(*number)));
    }

    #[test]
    fn objects_of_every_kind_can_be_resized_and_freed_by_another_thread() {
        use std::alloc::{GlobalAlloc, Layout};

        let sizes = [1, 8, 17, 2048, 2049, 9000];
        for (bytes, align) in
            sizes.into_iter().flat_map(|bytes| [1, 16, 64, 4096].map(|a| (bytes, a)))
        {
            let (layout, new_bytes) = (Layout::from_size_align(bytes, align).unwrap(), 3 * bytes);
            // SAFETY: the layout is not empty, and each access is within the object's size at the time.
            let object = unsafe {
                let object = ALLOCATOR.alloc_zeroed(layout);
                assert!(object.addr().is_multiple_of(align));
                assert_eq!(std::slice::from_raw_parts(object, bytes), vec![0; bytes]);
                object.write_bytes(7, bytes);
                let grown = ALLOCATOR.realloc(object, layout, new_bytes);
                assert_eq!(std::slice::from_raw_parts(grown, bytes), vec![7; bytes]);
                grown.write_bytes(9, new_bytes);
                std::sync::atomic::AtomicPtr::new(grown)
            };
            let layout = Layout::from_size_align(new_bytes, align).unwrap();
            // SAFETY: the object has this layout now, and is not used again.
            let free = move || unsafe { ALLOCATOR.dealloc(object.into_inner(), layout) };
            std::thread::spawn(free).join().unwrap();
        }
    }
}
