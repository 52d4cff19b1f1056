//! Which page is in which frame, and which page is evicted to make room for a new one.

use std::sync::Arc;

use super::arena::{Arena, CHUNK_FRAMES};
use super::slots::{PageSlot, Slots};

/// How many cached pages are candidates for each eviction. They are taken in rotation, and a new
/// page is compared with the coldest of them.
const EVICTION_CANDIDATES: usize = 4;

struct CachedPage {
    slots: Arc<Slots>,
    page: usize,
}

impl CachedPage {
    fn slot(&self) -> &PageSlot {
        &self.slots.pages[self.page]
    }
}

#[derive(Default)]
pub(super) struct Frames {
    pages: Vec<Option<CachedPage>>,
    free: Vec<u32>,
    next_candidate: usize,
}

impl Frames {
    pub fn len(&self) -> usize {
        self.pages.len()
    }

    pub fn free(&self) -> usize {
        self.free.len()
    }

    /// Caches a page if a frame is free, or if a colder page can be evicted.
    pub fn admit(&mut self, arena: &Arena, slots: &Arc<Slots>, page: usize, bytes: &[u8]) {
        let slot = &slots.pages[page];
        if slot.frame().is_some() {
            return;
        }
        if self.free.is_empty()
            && let Some((heat, frame)) = self.coldest_candidate()
            && heat < slot.heat()
        {
            self.evict(frame);
        }
        let Some(frame) = self.free.pop().map(|frame| frame as usize) else { return };
        arena.write(frame, bytes);
        slot.set_frame(Some(frame));
        self.pages[frame] = Some(CachedPage { slots: slots.clone(), page });
    }

    fn coldest_candidate(&mut self) -> Option<(u32, usize)> {
        let first = self.next_candidate;
        self.next_candidate = (first + EVICTION_CANDIDATES).checked_rem(self.len())?;
        let candidates = (first..first + EVICTION_CANDIDATES).map(|frame| frame % self.len());
        let with_heat = |frame: usize| Some((self.pages[frame].as_ref()?.slot().heat(), frame));
        candidates.filter_map(with_heat).min()
    }

    pub fn evict(&mut self, frame: usize) {
        if let Some(cached) = self.pages[frame].take() {
            cached.slot().set_frame(None);
            self.free.push(frame as u32);
        }
    }

    pub fn add_chunk(&mut self) {
        let frames = self.len()..self.len() + CHUNK_FRAMES;
        self.pages.resize_with(frames.end, || None);
        self.free.extend(frames.rev().map(|frame| frame as u32));
    }

    /// Evicts the pages of the last chunk and removes its frames. The pages keep their heat, so the
    /// hot ones are cached again after one read each.
    pub fn remove_chunk(&mut self) {
        let kept = self.len() - CHUNK_FRAMES;
        self.pages.drain(kept..).flatten().for_each(|cached| cached.slot().set_frame(None));
        self.free.retain(|&frame| (frame as usize) < kept);
    }
}
