//! Records the new addresses of ids that were recently overwritten or reassigned out of a replica.
//!
//! A search can pass an id's new address just before an overwrite and its old address just after,
//! or never reach the new vertex at all. So the old vertex's replica keeps a *forwarding pointer*
//! for a second, and the search follows that. Forwarding pointers are kept only in RAM. They only
//! say where to look, and never put an id in the results themselves.
//!
//! No answer depends on that second. A replica remembers up to which log positions it has *forgotten*
//! pointers, so a search can tell whether it needed one that is gone. The latest of those are
//! *archived*, for the few searches that take longer.
//!
//! Every search of the partition scans the pointers, so their codes are stored in one contiguous
//! array.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use trellis_types::timing::despite_drift;
use trellis_types::{Address, Moment, PointKey};
use trellis_vector::{Scorer, Scoring, code_bytes, encode};

use crate::{LogPosition, LogPositions};

/// How long a pointer is kept: at least a second by any server's clock.
pub const POINTERS_KEPT_FOR: Duration = despite_drift(Duration::from_secs(1));
/// The most RAM that a replica's pointers may take. It has room for the f32 points of 4 MiB of
/// vectors, even if those vectors are stored as f16.
const MAX_BYTES: usize = 8 << 20;
/// How long a pointer is archived, which is a search's longest deadline, and the most RAM for that.
const ARCHIVED_FOR: Duration = Duration::from_secs(600);
const MAX_ARCHIVED_BYTES: usize = 512 << 10;
/// A search skips a pointer only if the score from its code is worse than the search's bound by
/// this many standard deviations.
const SIGMAS: f32 = 8.0;

#[derive(Clone, Debug)]
pub struct ForwardingPointer {
    pub id: PointKey,
    pub version: u64,
    /// The new vector's point, from which a search tells whether the id could be among its results.
    pub point: Box<[f32]>,
    pub to: Address,
    /// A replica of the partition of `to` has the new vertex once it has applied this.
    pub there_by: LogPosition,
    /// The entry that left the pointer.
    pub left_at: LogPosition,
}

impl ForwardingPointer {
    fn positions(&self) -> [LogPosition; 2] {
        [self.there_by, self.left_at]
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.point)
    }
}

/// One replica's forwarding pointers. There are usually none, and searches can tell so without
/// taking a lock.
pub struct ForwardingPointers {
    kept: RwLock<Kept>,
    has_any: AtomicBool,
    has_forgotten_any: AtomicBool,
    /// When the oldest archived pointer is due, in nanoseconds.
    archive_due: AtomicU64,
    /// The anchor of all codes.
    origin: Vec<f32>,
}

#[derive(Default)]
struct Kept {
    /// The pointers, oldest first, each with a time that is no earlier than the removal of its old
    /// vertex.
    pointers: VecDeque<(Moment, ForwardingPointer)>,
    /// The pointers' codes, in the same order. They may be preceded by codes of expired pointers,
    /// which are removed in bulk.
    codes: Vec<u8>,
    bytes: usize,
    /// The latest `there_by` and `left_at` of the pointers that are gone.
    forgotten: LogPositions,
    archive: Archive,
}

#[derive(Default)]
struct Archive {
    pointers: VecDeque<(Moment, ForwardingPointer)>,
    bytes: usize,
    /// As `forgotten`, for the pointers that are not here either.
    lost: LogPositions,
    lost_count: usize,
}

/// How far a search has looked through one replica's pointers, with none missing that it needed.
#[derive(Clone, Debug, Default)]
pub struct PointerCursor {
    /// How many pointers the replica had left by then.
    seen: usize,
    /// The search's earliest reads by then.
    read: LogPositions,
}

impl Archive {
    fn add(&mut self, at: Moment, pointer: ForwardingPointer) {
        self.bytes += pointer.bytes();
        self.pointers.push_back((at, pointer));
        self.trim(Moment::ZERO);
    }

    /// A pointer that was crowded out before it had a date would never age.
    fn trim(&mut self, now: Moment) {
        let Self { pointers, bytes, lost, lost_count } = self;
        while let Some((_, oldest)) = pointers.pop_front_if(|&mut (at, _)| {
            *bytes > MAX_ARCHIVED_BYTES || at == Moment::NEVER || at + ARCHIVED_FOR < now
        }) {
            oldest.positions().into_iter().for_each(|position| lost.raise(position));
            *lost_count += 1;
            *bytes -= oldest.bytes();
        }
    }
}

impl ForwardingPointers {
    pub fn new(dim: usize) -> Self {
        Self {
            kept: RwLock::default(),
            has_any: AtomicBool::new(false),
            has_forgotten_any: AtomicBool::new(false),
            archive_due: AtomicU64::new(u64::MAX),
            origin: vec![0.0; dim],
        }
    }

    /// Adds a pointer. Call this before the old vertex is removed. The pointer does not begin to
    /// age until [`date`](Self::date) gives it a time.
    pub fn leave(&self, pointer: ForwardingPointer) {
        let mut code = vec![0; self.code_bytes()];
        encode(&pointer.point, &self.origin, &mut code);
        let mut kept = self.kept.write();
        kept.codes.extend(code);
        kept.bytes += pointer.bytes();
        kept.pointers.push_back((Moment::NEVER, pointer));
        self.forget(&mut kept, Moment::ZERO);
    }

    /// Gives new pointers the time `now`, and removes expired ones. `now` must have been read after
    /// the last vertex was removed.
    pub fn date(&self, now: Moment) {
        if self.is_empty() && now.as_nanos() <= self.archive_due.load(Ordering::SeqCst) {
            return;
        }
        let mut kept = self.kept.write();
        let undated = kept.pointers.iter_mut().rev().take_while(|(at, _)| *at == Moment::NEVER);
        undated.for_each(|(at, _)| *at = now);
        self.forget(&mut kept, now);
    }

    /// Whether a pointer is gone that a search may need, which has read partitions as early as
    /// `read`: the search read the new place before the vertex was there, or this one before it left.
    /// Ask after looking through the pointers.
    #[inline]
    pub fn has_forgotten_since(&self, read: &LogPositions) -> bool {
        self.has_forgotten_any.load(Ordering::SeqCst)
            && self.kept.read().forgotten.is_anywhere_past(read)
    }

    /// The cursor of such a search, if it now looks through the pointers and lacks none.
    pub fn cursor(&self, read: &LogPositions) -> PointerCursor {
        let Kept { pointers, archive, .. } = &*self.kept.read();
        let seen = archive.lost_count + archive.pointers.len() + pointers.len();
        PointerCursor { seen, read: read.clone() }
    }

    /// Calls `visit` with each forgotten pointer that such a search may need. Returns false if the
    /// archive may lack one that the search had not dealt with at `cursor`.
    pub fn recall_since(
        &self,
        read: &LogPositions,
        cursor: &PointerCursor,
        visit: impl FnMut(&ForwardingPointer),
    ) -> bool {
        let archive = &self.kept.read().archive;
        // A pointer that was of no use then is needed if a stale replica has been read since.
        let is_dealt_with = |at: &LogPosition| {
            archive.lost_count <= cursor.seen && cursor.read.get(at.partition) == Some(at.index)
        };
        if read
            .iter()
            .any(|at| archive.lost.get(at.partition) > Some(at.index) && !is_dealt_with(at))
        {
            return false;
        }
        let is_later =
            |at: &LogPosition| read.get(at.partition).is_some_and(|read| read < at.index);
        let pointers = archive.pointers.iter().map(|(_, pointer)| pointer);
        pointers.filter(|pointer| pointer.positions().iter().any(is_later)).for_each(visit);
        true
    }

    /// Says which pointers a replica lacks that has just been loaded from a checkpoint.
    pub fn start_without(&self, forgotten: LogPositions) {
        self.has_forgotten_any.store(!forgotten.is_empty(), Ordering::SeqCst);
        let kept = &mut *self.kept.write();
        (kept.archive.lost, kept.forgotten) = (forgotten.clone(), forgotten);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        !self.has_any.load(Ordering::SeqCst)
    }

    /// Calls `visit` with every pointer, oldest first.
    pub fn for_each(&self, visit: impl FnMut(&ForwardingPointer)) {
        self.kept.read().pointers.iter().map(|(_, pointer)| pointer).for_each(visit);
    }

    /// A scorer of `query` for [`Self::for_each_near`], on any replica of the collection.
    pub fn scorer(&self, scoring: Scoring, query: &[f32]) -> Scorer {
        Scorer::new(scoring, query, &self.origin)
    }

    /// Calls `visit` with every pointer that was left after the log index `after`, and whose
    /// score may be `bound` or better.
    pub fn for_each_near(
        &self,
        (scorer, bound): (&Scorer, f32),
        after: Option<u64>,
        mut visit: impl FnMut(&ForwardingPointer),
    ) {
        let Kept { pointers, codes, .. } = &*self.kept.read();
        let first = pointers.partition_point(|(_, pointer)| Some(pointer.left_at.index) <= after);
        let codes = &codes[codes.len() - (pointers.len() - first) * self.code_bytes()..];
        let mut scores = Vec::new();
        scorer.scan(codes, self.code_bytes(), &mut scores);
        for (position, (code, score)) in codes.chunks(self.code_bytes()).zip(scores).enumerate() {
            if score - SIGMAS * scorer.sigma(code, score) <= bound {
                visit(&pointers[first + position].1);
            }
        }
    }

    fn code_bytes(&self) -> usize {
        code_bytes(self.origin.len())
    }

    /// Archives the pointers that have expired by `now`, or that there is no room for.
    fn forget(&self, kept: &mut Kept, now: Moment) {
        let Kept { pointers, codes, bytes, forgotten, archive } = kept;
        let is_due = |at: Moment, bytes| bytes > MAX_BYTES || now - at > POINTERS_KEPT_FOR;
        while let Some((at, oldest)) = pointers.pop_front_if(|(at, _)| is_due(*at, *bytes)) {
            forgotten.raise(oldest.there_by);
            forgotten.raise(oldest.left_at);
            self.has_forgotten_any.store(true, Ordering::SeqCst);
            *bytes -= oldest.bytes();
            archive.add(at, oldest);
        }
        archive.trim(now);
        let due =
            archive.pointers.front().map_or(u64::MAX, |(at, _)| (*at + ARCHIVED_FOR).as_nanos());
        self.archive_due.store(due, Ordering::SeqCst);
        let needed = pointers.len() * self.code_bytes();
        if codes.len() > 2 * needed {
            *codes = codes.split_off(codes.len() - needed);
        }
        self.has_any.store(!pointers.is_empty(), Ordering::SeqCst);
    }
}
