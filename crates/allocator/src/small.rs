//! Small objects: mimalloc, behind a per-thread LIFO cache of a few freed blocks of each size. The
//! cached blocks are called *spares*.
//!
//! mimalloc hands out a page's blocks in rotation, so a block has left the processor's cache by the
//! time that it is reused. The most recently freed spare is still in the cache.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

// Miri cannot call mimalloc, and AddressSanitizer cannot see where its blocks end.
#[cfg(check_unsafe)]
use std::alloc::System as Blocks;

#[cfg(not(check_unsafe))]
use mimalloc::MiMalloc as Blocks;

/// A baton is within this.
pub const MAX_BYTES: usize = 2048;
/// Sizes are rounded up to a multiple of this, which is also every block's alignment.
pub const GRAIN_BYTES: usize = 16;
const SIZES: usize = MAX_BYTES / GRAIN_BYTES;
/// The most spares of each size, and their most bytes. That limits a thread's spares to under a MiB.
const MAX_SPARES: u8 = 15;
const MAX_SPARE_BYTES: usize = 8 << 10;

/// The spares of one size. They are not linked through their own bytes, because reading a link from a
/// block that had left the cache took nine tenths of the time of allocating.
#[repr(C, align(64))]
struct FreeList {
    len: Cell<u8>,
    room: Cell<u8>,
    blocks: [Cell<*mut u8>; MAX_SPARES as usize],
}

impl FreeList {
    const fn new() -> Self {
        Self { len: Cell::new(0), room: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; _] }
    }
}

thread_local! {
    static SPARES: [FreeList; SIZES] = const { [const { FreeList::new() }; SIZES] };
}

/// Makes the calling thread keep spares, and use the arena. The thread should last as long as the
/// process, because its spares are not freed when it exits.
pub fn keep_spares() {
    crate::arena::use_on_this_thread();
    SPARES.with(|lists| {
        for (grains, list) in (1..).zip(lists) {
            list.room.set((MAX_SPARE_BYTES / (grains * GRAIN_BYTES)).min(MAX_SPARES.into()) as u8);
        }
    });
}

/// The index of the free list that serves an object, and the layout of that list's blocks.
#[inline]
fn size_for(bytes: usize) -> (usize, Layout) {
    let grains = bytes.div_ceil(GRAIN_BYTES);
    (grains - 1, Layout::from_size_align(grains * GRAIN_BYTES, GRAIN_BYTES).expect("it is small"))
}

/// `bytes` is from 1 to [`MAX_BYTES`].
#[inline]
pub fn alloc(bytes: usize) -> *mut u8 {
    let (size, layout) = size_for(bytes);
    SPARES.with(|lists| {
        let FreeList { len, blocks, .. } = &lists[size];
        let Some(left) = len.get().checked_sub(1) else {
            // SAFETY: the layout is not empty.
            return crate::arena::alloc(layout).unwrap_or_else(|| unsafe { Blocks.alloc(layout) });
        };
        len.set(left);
        blocks[usize::from(left)].get()
    })
}

/// # Safety
/// `object` came from [`alloc`] with these `bytes`, on any thread, and is not used again.
#[inline]
pub unsafe fn dealloc(object: *mut u8, bytes: usize) {
    let (size, layout) = size_for(bytes);
    SPARES.with(|lists| {
        let FreeList { len, room, blocks } = &lists[size];
        if len.get() == room.get() {
            // SAFETY: every block of this size was allocated with this layout.
            return unsafe { crate::arena::dealloc(object, layout, Blocks) };
        }
        blocks[usize::from(len.replace(len.get() + 1))].set(object);
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_block_freed_last_is_used_first_and_no_block_is_handed_out_twice() {
        keep_spares();
        let filled = |number: u8| Box::new([number; 500]);
        let boxes: Vec<_> = (0..MAX_SPARES).map(filled).collect();
        let last = boxes.last().unwrap().as_ptr();
        drop(boxes);

        let boxes: Vec<_> = (0..3 * MAX_SPARES).map(filled).collect();
        assert_eq!(boxes[0].as_ptr(), last);
        assert!((0..).zip(&boxes).all(|(number, bytes)| **bytes == [number; 500]));
    }

    #[test]
    fn the_block_of_a_shorter_object_can_then_hold_a_longer_object() {
        keep_spares();
        let short = std::hint::black_box(Box::new(1u8));
        let address = std::ptr::from_ref(&*short).addr();
        drop(short);
        let long = Box::new([2u8; GRAIN_BYTES]);
        assert_eq!((long.as_ptr().addr(), *long), (address, [2; GRAIN_BYTES]));
    }
}
