//! The cache's state for each page of a segment: how much the page is used, and which frame holds
//! it.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32};

const HEAT_BITS: u32 = 4;
const MAX_HEAT: u32 = (1 << HEAT_BITS) - 1;
pub(super) const MAX_FRAMES: usize = (u32::MAX >> HEAT_BITS) as usize;

/// A page's heat in the low bits. Above them is one more than its frame, or zero if it has none.
#[derive(Default)]
pub(super) struct PageSlot(AtomicU32);

impl PageSlot {
    pub fn frame(&self) -> Option<usize> {
        ((self.0.load(Acquire) >> HEAT_BITS) as usize).checked_sub(1)
    }

    pub fn set_frame(&self, frame: Option<usize>) {
        let bits = frame.map_or(0, |frame| frame as u32 + 1) << HEAT_BITS;
        self.0.update(Release, Relaxed, |old| bits | old & MAX_HEAT);
    }

    /// How often the page has been wanted lately, whether or not it was cached.
    pub fn heat(&self) -> u32 {
        self.0.load(Relaxed) & MAX_HEAT
    }

    pub fn warm(&self) {
        self.change_heat(|heat| (heat + 1).min(MAX_HEAT));
    }

    pub fn cool(&self) {
        self.change_heat(|heat| heat / 2);
    }

    /// Heat is only a hint, so a change that loses a race is dropped. A slot whose heat is at the
    /// maximum is not written at all, which avoids contention on the pages that threads share most.
    fn change_heat(&self, change: impl Fn(u32) -> u32) {
        let old = self.0.load(Relaxed);
        let new = old & !MAX_HEAT | change(old & MAX_HEAT);
        if new != old {
            let _ = self.0.compare_exchange(old, new, Relaxed, Relaxed);
        }
    }
}

/// One segment's slots. They cost a thousandth of its size.
pub(crate) struct Slots {
    pub(super) pages: Box<[PageSlot]>,
    /// How many of the pages have records, and not payloads.
    pub(super) record_pages: usize,
    /// Whether the segment is in the cache's list of known segments.
    pub(super) is_known: AtomicBool,
    /// Whether a search has had to read any of it from the disk.
    pub(super) was_missed: AtomicBool,
}

impl Slots {
    pub fn new(pages: usize, record_pages: usize) -> Self {
        let pages = std::iter::repeat_with(PageSlot::default).take(pages).collect();
        Self {
            pages,
            record_pages,
            is_known: AtomicBool::new(false),
            was_missed: AtomicBool::new(false),
        }
    }

    pub fn is_cached(&self, page: usize) -> bool {
        self.pages[page].frame().is_some()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.pages)
    }
}
