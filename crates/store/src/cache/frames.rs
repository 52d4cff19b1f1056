//! Which page is in which frame, and which gives way to which.

use std::sync::Arc;

use super::arena::{Arena, CHUNK_FRAMES};
use super::slots::{PageSlot, Slots};

/// A newcomer is compared with the coldest of this many pages, which are taken in turn.
const RIVALS: usize = 4;

struct Tenant {
    slots: Arc<Slots>,
    page: usize,
}

impl Tenant {
    fn slot(&self) -> &PageSlot {
        &self.slots.pages[self.page]
    }
}

#[derive(Default)]
pub(super) struct Frames {
    tenants: Vec<Option<Tenant>>,
    free: Vec<u32>,
    next_rival: usize,
}

impl Frames {
    pub fn len(&self) -> usize {
        self.tenants.len()
    }

    pub fn free(&self) -> usize {
        self.free.len()
    }

    /// Keeps a page if a frame is free, or holds a colder one.
    pub fn admit(&mut self, arena: &Arena, slots: &Arc<Slots>, page: usize, bytes: &[u8]) {
        let slot = &slots.pages[page];
        if slot.frame().is_some() {
            return;
        }
        if self.free.is_empty()
            && let Some((heat, frame)) = self.coldest_rival()
            && heat < slot.heat()
        {
            self.evict(frame);
        }
        let Some(frame) = self.free.pop().map(|frame| frame as usize) else { return };
        arena.write(frame, bytes);
        slot.set_frame(Some(frame));
        self.tenants[frame] = Some(Tenant { slots: slots.clone(), page });
    }

    fn coldest_rival(&mut self) -> Option<(u32, usize)> {
        let first = self.next_rival;
        self.next_rival = (first + RIVALS).checked_rem(self.len())?;
        let rivals = (first..first + RIVALS).map(|frame| frame % self.len());
        rivals.filter_map(|frame| Some((self.tenants[frame].as_ref()?.slot().heat(), frame))).min()
    }

    pub fn evict(&mut self, frame: usize) {
        if let Some(tenant) = self.tenants[frame].take() {
            tenant.slot().set_frame(None);
            self.free.push(frame as u32);
        }
    }

    pub fn add_chunk(&mut self) {
        let frames = self.len()..self.len() + CHUNK_FRAMES;
        self.tenants.resize_with(frames.end, || None);
        self.free.extend(frames.rev().map(|frame| frame as u32));
    }

    /// The last chunk's pages keep their heat, so the hot ones come back after one read each.
    pub fn remove_chunk(&mut self) {
        let kept = self.len() - CHUNK_FRAMES;
        self.tenants.drain(kept..).flatten().for_each(|tenant| tenant.slot().set_frame(None));
        self.free.retain(|&frame| (frame as usize) < kept);
    }
}
