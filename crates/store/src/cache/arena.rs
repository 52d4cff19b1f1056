//! The cache's memory: frames of one page each, in chunks of one huge page each.
//!
//! The memory is mapped directly and not taken from the allocator, so its size is known exactly,
//! and a chunk that is released goes back to the system at once.

use std::io;

use memmap2::{Advice, MmapMut};
use parking_lot::RwLock;

use super::slots::PageSlot;
use crate::PAGE_BYTES;

const CHUNK_BYTES: usize = 2 << 20;
pub(super) const CHUNK_FRAMES: usize = CHUNK_BYTES / PAGE_BYTES;

pub(super) struct Arena {
    chunks: Box<[RwLock<Option<MmapMut>>]>,
}

/// Maps a chunk and touches every page of it, so that no search takes a page fault there.
pub(super) fn map_chunk() -> io::Result<MmapMut> {
    let mut chunk = MmapMut::map_anon(CHUNK_BYTES)?;
    // A failure is ignored, since small pages are only slower.
    let _ = chunk.advise(Advice::HugePage);
    chunk.chunks_mut(PAGE_BYTES).for_each(|page| page[0] = 1);
    Ok(chunk)
}

impl Arena {
    pub fn new(max_frames: usize) -> Self {
        let chunks = std::iter::repeat_with(RwLock::default).take(max_frames / CHUNK_FRAMES);
        Self { chunks: chunks.collect() }
    }

    pub fn max_frames(&self) -> usize {
        self.chunks.len() * CHUNK_FRAMES
    }

    /// Replaces the chunk that begins at `first_frame`, and returns the old one. No slot may point
    /// to any of its frames.
    pub fn replace(&self, first_frame: usize, chunk: Option<MmapMut>) -> Option<MmapMut> {
        std::mem::replace(&mut self.chunks[first_frame / CHUNK_FRAMES].write(), chunk)
    }

    /// Calls `visit` with a page's bytes, if the page is cached and its chunk can be locked without
    /// waiting.
    pub fn read(&self, slot: &PageSlot, visit: impl FnOnce(&[u8])) -> Option<()> {
        let frame = slot.frame()?;
        let chunk = self.chunks[frame / CHUNK_FRAMES].try_read()?;
        // Check again under the lock. A frame is detached from its slot before it is overwritten,
        // so if the slot still points to the frame, the frame holds this page.
        slot.frame().filter(|&still| still == frame)?;
        visit(&chunk.as_ref()?[frame % CHUNK_FRAMES * PAGE_BYTES..][..PAGE_BYTES]);
        Some(())
    }

    /// Copies a page into a frame that no slot points to.
    pub fn write(&self, frame: usize, page: &[u8]) {
        let mut chunk = self.chunks[frame / CHUNK_FRAMES].write();
        let chunk = chunk.as_mut().expect("the frame is mapped");
        chunk[frame % CHUNK_FRAMES * PAGE_BYTES..][..page.len()].copy_from_slice(page);
    }
}
