//! The cache of verified blocks: one budget for all of a server's replicas and threads.
//!
//! Some vectors are in far more results than others, and a server's searches mostly fall in the
//! middle of the region that it holds. So the cache counts the uses of every page of every segment,
//! cached or not. That count is the page's **heat**, and a page that has just been read displaces
//! only a colder one. See journal/record-cache.md.
//!
//! A search neither waits nor allocates here. Whatever is slow is left to one background thread,
//! which calls [`BlockCache::tend`] and [`BlockCache::preload`].

mod arena;
mod frames;
mod slots;

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use trellis_types::PointKey;
use trellis_vector::prefetch;

use self::arena::{Arena, CHUNK_FRAMES, map_chunk};
use self::frames::Frames;
pub(crate) use self::slots::Slots;
use self::slots::{MAX_FRAMES, PageSlot};
use crate::blob::CHUNK_BYTES;
use crate::records::{Records, Segment};
use crate::{Located, PAGE_BYTES, PayloadWish, Record, RecordHandle, WholeRecord};

/// Every page's heat is halved after this many misses for each frame. Counting misses and not time
/// makes old counts fade fastest when they predict use worst.
const MISSES_PER_COOLING: usize = 4;
/// Segments are preloaded if the budget has room for at least one of their pages in this many.
const PRELOAD_IF_ONE_IN: usize = 2;
/// Fewer pages are preloaded before searches could be told to keep away.
const MIN_WARMING_PAGES: usize = (4 << 20) / PAGE_BYTES;
/// Payloads are preloaded after records, while all of both take at most this share of the budget.
const PAYLOADS_SHARE: f64 = 0.8;
const IDS_AT_ONCE: usize = 32;

pub struct BlockCache {
    arena: Arena,
    state: Mutex<CacheState>,
    /// Each thread that is preloading a chunk shares this, so that another can wait for them all.
    preloading: RwLock<()>,
}

#[derive(Default)]
struct CacheState {
    frames: Frames,
    budget_frames: usize,
    /// The segments that searches have read from, or are expected to.
    known: Vec<Known>,
    /// How many pages found no free frame: since the last `tend` (`crowded_out`), and since heat
    /// was last halved (`misses`).
    crowded_out: usize,
    misses: usize,
}

struct Known {
    segment: Weak<Segment>,
    slots: Arc<Slots>,
    unloaded_blocks: Range<usize>,
    unloaded_payloads: Range<usize>,
}

impl Known {
    fn unloaded_pages(&self) -> usize {
        self.slots.record_pages * self.unloaded_blocks.len() / self.unloaded_blocks.end.max(1)
    }
}

impl CacheState {
    fn note(&mut self, segment: &Arc<Segment>) {
        if !segment.slots.is_known.swap(true, Relaxed) {
            self.known.push(Known {
                segment: Arc::downgrade(segment),
                slots: segment.slots.clone(),
                unloaded_blocks: 0..segment.record_blocks() as usize,
                unloaded_payloads: segment.record_blocks() as usize
                    ..segment.blob.id().blocks() as usize,
            });
        }
    }

    /// A search's first miss in a segment has it preloaded, even if it has been once. An import may
    /// have emptied the cache since the segment was expected.
    fn note_miss(&mut self, segment: &Arc<Segment>) {
        self.note(segment);
        if !segment.slots.was_missed.swap(true, Relaxed)
            && let Some(known) =
                self.known.iter_mut().rfind(|known| Arc::ptr_eq(&known.slots, &segment.slots))
            && known.unloaded_blocks.is_empty()
        {
            known.unloaded_blocks.start = 0;
            known.unloaded_payloads.start = known.unloaded_blocks.end;
        }
    }

    /// Whether there are enough for a chunk of a segment.
    fn has_free_frames(&self) -> bool {
        self.frames.free() >= CHUNK_BYTES / PAGE_BYTES
    }

    fn may_grow(&self) -> bool {
        self.frames.len() + CHUNK_FRAMES <= self.budget_frames
    }

    fn known_pages(&self) -> usize {
        self.known.iter().map(|known| known.slots.record_pages).sum()
    }

    /// The segment to preload next, and its blocks that have yet to be.
    fn unloaded(&mut self) -> Option<(&Weak<Segment>, &mut Range<usize>)> {
        let all_pages: usize = self.known.iter().map(|known| known.slots.pages.len()).sum();
        let takes_records = self.known_pages() <= PRELOAD_IF_ONE_IN * self.budget_frames;
        let takes_payloads = all_pages as f64 <= PAYLOADS_SHARE * self.budget_frames as f64
            && self.known.iter().all(|known| known.unloaded_blocks.is_empty());
        self.known.iter_mut().take_while(|_| takes_records).find_map(|known| {
            let Known { segment, unloaded_blocks, unloaded_payloads, .. } = known;
            let blocks = if takes_payloads { unloaded_payloads } else { unloaded_blocks };
            (blocks.start < blocks.end).then_some((&*segment, blocks))
        })
    }
}

impl BlockCache {
    /// A cache whose budget starts at zero, and can never be raised above `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        let arena = Arena::new((max_bytes / PAGE_BYTES).min(MAX_FRAMES));
        Self { arena, state: Mutex::default(), preloading: RwLock::default() }
    }

    /// Prefetches cached records into the CPU's cache. Their waits for memory overlap only if no lock
    /// is taken between them, so each step is a loop of its own.
    pub fn prefetch<'a>(&self, handles: impl IntoIterator<Item = &'a RecordHandle>) {
        self.prefetch_parts(handles.into_iter().filter_map(|at| parts_of(at).next()).collect());
    }

    #[inline]
    fn prefetch_parts(&self, parts: SmallVec<[(&PageSlot, Range<usize>); 32]>) {
        parts.iter().for_each(|&(slot, _)| prefetch(slot));
        let frames = parts.iter().filter_map(|(slot, part)| Some((slot.frame()?, part)));
        frames.clone().for_each(|(frame, _)| self.arena.prefetch_lock(frame));
        frames.for_each(|(frame, part)| self.arena.prefetch(frame, part));
    }

    /// Whether the start of a record is cached. This counts no use.
    #[inline]
    pub fn has(&self, handle: &RecordHandle) -> bool {
        parts_of(handle).next().is_some_and(|(slot, _)| slot.frame().is_some())
    }

    /// Counts a use of the record, and copies it into `buffer` if it is cached.
    pub fn get<'a>(&self, handle: &RecordHandle, buffer: &'a mut Vec<u8>) -> Option<Record<'a>> {
        parts_of(handle).for_each(|(slot, _)| slot.warm());
        buffer.clear();
        for (slot, part) in parts_of(handle) {
            self.arena.read(slot, |page| buffer.extend_from_slice(&page[part]))?;
        }
        if handle.wish == PayloadWish::None {
            return Some(handle.assemble(buffer));
        }
        self.gather(handle, buffer).is_none().then(|| handle.assemble(buffer))
    }

    /// The id of each of these records whose header is cached, on one page. This counts no use.
    pub(crate) fn ids(&self, handles: &[Option<RecordHandle>]) -> Vec<Option<PointKey>> {
        let mut ids = Vec::with_capacity(handles.len());
        for run in handles.chunks(IDS_AT_ONCE) {
            let header = |handle| {
                let (slot, part) = parts_of(handle).next()?;
                let bytes = handle.segment.header_bytes();
                (part.len() >= bytes).then(|| (slot, part.start..part.start + bytes))
            };
            self.prefetch_parts(run.iter().flatten().filter_map(header).collect());
            ids.extend(run.iter().map(|handle| {
                let (handle, (slot, part)) =
                    handle.as_ref().and_then(|it| Some((it, header(it)?)))?;
                let mut id = None;
                self.arena.read(slot, |page| id = Some(handle.segment.parse(&page[part]).id));
                id
            }));
        }
        ids
    }

    /// The record with its payload, if all of that is cached.
    pub fn get_whole(&self, handle: &RecordHandle) -> Option<WholeRecord> {
        let (handle, mut buffer) = (handle.clone().with_payload(PayloadWish::ANY_SIZE), Vec::new());
        Located::Memory(self.get(&handle, &mut buffer)?).read_whole().ok()
    }

    /// Adds a record's next parts to those `gathered`, and returns the first block that is not cached.
    pub(crate) fn gather(&self, handle: &RecordHandle, gathered: &mut Vec<u8>) -> Option<u32> {
        loop {
            let (block, part) = handle.next_part(gathered)?;
            let start = block as usize * handle.block_bytes() + part.start;
            let part = start % PAGE_BYTES..PAGE_BYTES.min(start % PAGE_BYTES + part.len());
            let slot = handle.segment.slots.pages.get(start / PAGE_BYTES).inspect(|at| at.warm());
            if slot
                .and_then(|at| self.arena.read(at, |page| gathered.extend(&page[part])))
                .is_none()
            {
                return Some(block);
            }
        }
    }

    /// Counts a use of a block and copies it into `buffer`, which is left empty unless all of the
    /// block is cached.
    pub(crate) fn copy_block(&self, segment: &Segment, block: u32, buffer: &mut Vec<u8>) {
        let pages = segment.blob.id().block_bytes() / PAGE_BYTES;
        let slots = segment.slots.pages.iter().skip(block as usize * pages).take(pages);
        buffer.clear();
        for slot in slots {
            if self.arena.read(slot, |page| buffer.extend_from_slice(page)).is_none() {
                return buffer.clear();
            }
            slot.warm();
        }
    }

    /// Offers a block that a search has just read from the disk. The cache may keep it.
    pub(crate) fn offer(&self, handle: &RecordHandle, payload: &[u8]) {
        let Some(mut state) = self.state.try_lock() else { return };
        state.note_miss(&handle.segment);
        for (page, bytes) in pages_of(handle.block as usize, payload) {
            state.crowded_out += usize::from(state.frames.free() == 0);
            state.frames.admit(&self.arena, &handle.segment.slots, page, bytes);
        }
    }

    /// Has records preloaded before any search has read them, if they all fit in this share of the
    /// budget together with those that are known.
    pub fn expect(&self, records: &[Records], share: f64) {
        let mut state = self.state.lock();
        let segments = records.iter().flat_map(Records::segments);
        let new = segments.filter(|segment| !segment.slots.is_known.load(Relaxed));
        let new_pages: usize = new.clone().map(|segment| segment.slots.record_pages).sum();
        if (state.known_pages() + new_pages) as f64 <= share * state.budget_frames as f64 {
            new.for_each(|segment| state.note(segment));
        }
    }

    /// Whether over a quarter of these records wait to be preloaded, and there is room for all that do.
    pub fn is_warming(&self, records: &Records) -> bool {
        let state = self.state.lock();
        let waiting = state.known.iter().filter(|known| !known.unloaded_blocks.is_empty());
        let is_own = |known: &&Known| {
            records.segments().iter().any(|it| Arc::ptr_eq(&it.slots, &known.slots))
        };
        let own: usize = waiting.clone().filter(is_own).map(Known::unloaded_pages).sum();
        let pages: usize =
            records.segments().iter().map(|segment| segment.slots.record_pages).sum();
        let room = state.budget_frames.saturating_sub(state.frames.len()) + state.frames.free();
        own >= MIN_WARMING_PAGES.max(pages / 4)
            && waiting.map(Known::unloaded_pages).sum::<usize>() <= room
            && state.known_pages() <= PRELOAD_IF_ONE_IN * state.budget_frames
    }

    /// Has as many of these records preloaded as would be after searches had missed them all. Returns
    /// whether some are still to come.
    pub fn fill_with(&self, records: &[Records]) -> bool {
        self.expect(records, PRELOAD_IF_ONE_IN as f64);
        let mut state = self.state.lock();
        let has_room = state.has_free_frames() || state.may_grow();
        has_room && state.unloaded().is_some() || self.preloading.is_locked()
    }

    /// The memory that the cache takes now, all of which is resident.
    pub fn used_bytes(&self) -> usize {
        self.state.lock().frames.len() * PAGE_BYTES
    }

    /// Sets the budget. Any memory above it is given back to the system before this returns.
    pub fn set_budget(&self, budget_bytes: usize) {
        self.state.lock().budget_frames = self.arena.max_frames().min(budget_bytes / PAGE_BYTES);
        loop {
            let mut state = self.state.lock();
            if state.frames.len() <= state.budget_frames {
                return;
            }
            state.frames.remove_chunk();
            let chunk = self.arena.replace(state.frames.len(), None);
            drop((state, chunk));
        }
    }

    /// Evicts the pages of dropped segments, halves all heat if that is due, and grows the cache by
    /// as many pages as found no free frame. Returns `true` if it could not grow that much.
    pub fn tend(&self) -> bool {
        let mut state = self.state.lock();
        let CacheState { known, frames, crowded_out, misses, .. } = &mut *state;
        for gone in known.extract_if(.., |known| known.segment.strong_count() == 0) {
            let cached = gone.slots.pages.iter().filter_map(PageSlot::frame);
            cached.for_each(|frame| frames.evict(frame));
        }
        let demand = std::mem::take(crowded_out);
        *misses += demand;
        let mut cooling = Vec::new();
        if *misses > MISSES_PER_COOLING * frames.len().max(CHUNK_FRAMES) {
            *misses = 0;
            cooling.extend(known.iter().map(|known| known.slots.clone()));
        }
        drop(state);

        cooling.iter().flat_map(|slots| &slots.pages).for_each(PageSlot::cool);
        !(0..demand.div_ceil(CHUNK_FRAMES)).all(|_| self.grow())
    }

    fn grow(&self) -> bool {
        if !self.state.lock().may_grow() {
            return false;
        }
        let Ok(chunk) = map_chunk() else { return false };
        let mut state = self.state.lock();
        let still_has_room = state.may_grow();
        if still_has_room {
            self.arena.replace(state.frames.len(), Some(chunk));
            state.frames.add_chunk();
        }
        still_has_room
    }

    /// Reads the next chunk of a segment into free frames, which is far cheaper than a miss for
    /// each of its blocks. It blocks, and returns whether there may be more to do.
    pub fn preload(&self) -> bool {
        let _preloading = self.preloading.read();
        let Some((segment, blocks)) = self.next_to_preload() else { return false };
        // A damaged block is left for the search or the scrub that will report it.
        let _ = segment.blob.visit(blocks.start as u64..blocks.end as u64, |block, payload| {
            let frames = &mut self.state.lock().frames;
            for (page, bytes) in pages_of(block as usize, payload) {
                frames.admit(&self.arena, &segment.slots, page, bytes);
            }
        });
        true
    }

    /// Waits until the chunks that other threads are preloading are in the cache.
    pub fn await_preloads(&self) {
        drop(self.preloading.write());
    }

    fn next_to_preload(&self) -> Option<(Arc<Segment>, Range<usize>)> {
        let mut state = self.state.lock();
        let is_due = state.unloaded().is_some();
        let has_room = state.has_free_frames();
        drop(state);
        if !(is_due && (has_room || self.grow())) {
            return None;
        }
        let mut state = self.state.lock();
        let (segment, unloaded) = state.unloaded()?;
        let (segment, Range { start, end }) = (segment.upgrade()?, unloaded.clone());
        let next = end.min(start + (CHUNK_BYTES / segment.blob.id().block_bytes()).max(1));
        unloaded.start = next;
        Some((segment, start..next))
    }
}

/// The pages that a record lies on, each with the record's part of it.
fn parts_of(handle: &RecordHandle) -> impl Iterator<Item = (&PageSlot, Range<usize>)> {
    let Range { start, end } = handle.bytes_in_file();
    (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page| {
        let origin = page * PAGE_BYTES;
        let part = start.saturating_sub(origin)..(end - origin).min(PAGE_BYTES);
        (&handle.segment.slots.pages[page], part)
    })
}

/// Cuts a block into pages, each with its number in the file.
fn pages_of(block: usize, payload: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    (block * payload.len().div_ceil(PAGE_BYTES)..).zip(payload.chunks(PAGE_BYTES))
}
