//! An allocator that refuses huge requests. A decoder that trusts a garbled length then crashes,
//! which a fuzzer notices.

use std::alloc::{GlobalAlloc, Layout, System};

/// The largest allocation allowed. Inputs are a few kilobytes, so no legitimate buffer is near this
/// size.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_modest_request_is_met_and_a_huge_one_is_not() {
        let [modest, huge] =
            [100, MAX_ALLOCATION_BYTES + 1].map(|n| Layout::array::<u8>(n).unwrap());
        // SAFETY: neither layout is empty, and the block goes back with the one that it came with.
        unsafe {
            assert!(Frugal.alloc(huge).is_null());
            let block = Frugal.alloc_zeroed(modest);
            assert_eq!(std::slice::from_raw_parts(block, 100), [0; 100]);
            Frugal.dealloc(block, modest);
        }
    }
}
