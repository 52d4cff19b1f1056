//! The cache's memory: frames of one page each, in chunks of one huge page each.
//!
//! The memory is mapped directly and not taken from the allocator, so its size is known exactly,
//! and a chunk that is released goes back to the system at once.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::{Advice, MmapMut};
use parking_lot::RwLock;
use trellis_vector::{prefetch, prefetch_addresses};

use super::slots::PageSlot;
use crate::PAGE_BYTES;

const CHUNK_BYTES: usize = 2 << 20;
pub(super) const CHUNK_FRAMES: usize = CHUNK_BYTES / PAGE_BYTES;

pub(super) struct Arena {
    chunks: Box<[Chunk]>,
}

#[derive(Default)]
struct Chunk {
    memory: RwLock<Option<MmapMut>>,
    /// Where that was when it was last mapped. It needs no lock, and serves only for prefetching.
    address: AtomicUsize,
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
        let chunks = std::iter::repeat_with(Chunk::default).take(max_frames / CHUNK_FRAMES);
        Self { chunks: chunks.collect() }
    }

    pub fn max_frames(&self) -> usize {
        self.chunks.len() * CHUNK_FRAMES
    }

    /// Replaces the chunk that begins at `first_frame`, and returns the old one. No slot may point
    /// to any of its frames.
    pub fn replace(&self, first_frame: usize, chunk: Option<MmapMut>) -> Option<MmapMut> {
        let Chunk { memory, address } = &self.chunks[first_frame / CHUNK_FRAMES];
        address.store(chunk.as_ref().map_or(0, |mapped| mapped.as_ptr().addr()), Relaxed);
        std::mem::replace(&mut memory.write(), chunk)
    }

    pub fn prefetch_lock(&self, frame: usize) {
        prefetch(&self.chunks[frame / CHUNK_FRAMES]);
    }

    pub fn prefetch(&self, frame: usize, part: &Range<usize>) {
        let page = self.chunks[frame / CHUNK_FRAMES].address.load(Relaxed)
            + frame % CHUNK_FRAMES * PAGE_BYTES;
        prefetch_addresses(page + part.start..page + part.end);
    }

    /// Calls `visit` with a page's bytes, if the page is cached and its chunk can be locked without
    /// waiting.
    pub fn read(&self, slot: &PageSlot, visit: impl FnOnce(&[u8])) -> Option<()> {
        let frame = slot.frame()?;
        let chunk = self.chunks[frame / CHUNK_FRAMES].memory.try_read()?;
        // Check again under the lock. A frame is detached from its slot before it is overwritten,
        // so if the slot still points to the frame, the frame holds this page.
        slot.frame().filter(|&still| still == frame)?;
        visit(&chunk.as_ref()?[frame % CHUNK_FRAMES * PAGE_BYTES..][..PAGE_BYTES]);
        Some(())
    }

    /// Copies a page into a frame that no slot points to.
    pub fn write(&self, frame: usize, page: &[u8]) {
        let mut chunk = self.chunks[frame / CHUNK_FRAMES].memory.write();
        let chunk = chunk.as_mut().expect("the frame is mapped");
        chunk[frame % CHUNK_FRAMES * PAGE_BYTES..][..page.len()].copy_from_slice(page);
    }
}
