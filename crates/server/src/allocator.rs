//! Small objects come from mimalloc, and large ones from the system's allocator.
//!
//! A walk reads the headers and anchors of some 140 shelves. glibc leaves each of those on a page of
//! its own, between two large columns, where mimalloc packs objects of one size together. But
//! mimalloc rounds a large column up by as much as a quarter, and cannot give back the page of one
//! evicted block. See journal/walk-speed.md.

use std::alloc::{GlobalAlloc, Layout, System};

use mimalloc::MiMalloc;

const MAX_SMALL_BYTES: usize = 1024;

/// The binary's global allocator.
pub struct Allocator;

fn is_small(bytes: usize) -> bool {
    bytes <= MAX_SMALL_BYTES
}

/// Evaluates a call on the allocator for objects of this size.
macro_rules! by_size {
    ($bytes:expr, $method:ident($($argument:expr),*)) => {
        if is_small($bytes) { MiMalloc.$method($($argument),*) } else { System.$method($($argument),*) }
    };
}

// SAFETY: an object's size is passed to every call, and alone decides its allocator, so each object
// goes back to the allocator that it came from.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on unchanged.
        unsafe { by_size!(layout.size(), alloc(layout)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on unchanged.
        unsafe { by_size!(layout.size(), alloc_zeroed(layout)) }
    }

    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on unchanged.
        unsafe { by_size!(layout.size(), dealloc(object, layout)) }
    }

    unsafe fn realloc(&self, object: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that `object` has `layout`, and that `new_bytes` makes a valid
        // layout with the same alignment. A new object does not overlap the old.
        unsafe {
            if is_small(layout.size()) == is_small(new_bytes) {
                return by_size!(new_bytes, realloc(object, layout, new_bytes));
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(new_bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(object, layout.size().min(new_bytes));
                self.dealloc(object, layout);
            }
            moved
        }
    }
}

/// Left alone, glibc learns to keep freed buffers of up to 32 MiB in each thread's arena.
pub fn tune() {
    // SAFETY: `mallopt` takes no pointer, and locks what it changes.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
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
}
