//! The cache's memory: frames of one page each, in chunks of one huge page each.
//!
//! It is mapped apart from the allocator, so its size is known exactly, and a chunk that is given
//! up goes back to the system at once.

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

/// Memory that is already resident, so that no search takes its page faults.
pub(super) fn map_chunk() -> io::Result<MmapMut> {
    let mut chunk = MmapMut::map_anon(CHUNK_BYTES)?;
    // Small pages are slower, but will do.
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

    /// Swaps the chunk that begins at a frame. No slot may name any of its frames.
    pub fn replace(&self, first_frame: usize, chunk: Option<MmapMut>) -> Option<MmapMut> {
        std::mem::replace(&mut self.chunks[first_frame / CHUNK_FRAMES].write(), chunk)
    }

    /// Shows a page to `visit`, if it is cached and can be had without waiting.
    pub fn read(&self, slot: &PageSlot, visit: impl FnOnce(&[u8])) -> Option<()> {
        let frame = slot.frame()?;
        let chunk = self.chunks[frame / CHUNK_FRAMES].try_read()?;
        // A frame is taken from its slot before it is written, so now it is this page or nothing.
        slot.frame().filter(|&still| still == frame)?;
        visit(&chunk.as_ref()?[frame % CHUNK_FRAMES * PAGE_BYTES..][..PAGE_BYTES]);
        Some(())
    }

    /// Fills a frame that no slot names.
    pub fn write(&self, frame: usize, page: &[u8]) {
        let mut chunk = self.chunks[frame / CHUNK_FRAMES].write();
        let chunk = chunk.as_mut().expect("the frame is mapped");
        chunk[frame % CHUNK_FRAMES * PAGE_BYTES..][..page.len()].copy_from_slice(page);
    }
}
