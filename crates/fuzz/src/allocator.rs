//! An allocator that turns a ballooning decoder into a crash, which a fuzzer notices.

use std::alloc::{GlobalAlloc, Layout, System};

/// Inputs are a few kilobytes, and no honest buffer is near this.
const MAX_ALLOCATION_BYTES: usize = 256 << 20;

pub struct Frugal;

// SAFETY: every block comes from `System` and goes back to it, and any request may fail with null.
unsafe impl GlobalAlloc for Frugal {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION_BYTES {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller's promises about `layout` are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `alloc` got this block from `System`, with this layout.
        unsafe { System.dealloc(block, layout) }
    }
}
