//! Where a replica's overwritten ids have lately gone.
//!
//! A search can pass an id's new place just before an overwrite and its old place just after, or
//! fail to come upon the new vertex at all. So the old place keeps a *forwarding pointer* for a
//! second, and the search follows that. Forwarding pointers are in RAM alone, and only say where to
//! look: they never make a hit.
//!
//! Every search of the partition looks through them, so their codes are kept apart, side by side.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use trellis_types::timing::despite_drift;
use trellis_types::{Address, Moment};
use trellis_vector::{Scorer, Scoring, code_bytes, encode};

/// A second, by any server's clock.
const KEPT_FOR: Duration = despite_drift(Duration::from_secs(1));
/// Room for the points of 4 MiB of vectors, even if those are stored as f16.
const MAX_BYTES: usize = 8 << 20;
/// A forwarding pointer is passed over only if its code puts it this many standard deviations out
/// of range.
const SIGMAS: f32 = 8.0;

#[derive(Clone, Debug)]
pub struct ForwardingPointer {
    pub id: u64,
    pub version: u64,
    /// The new vector's point, by which a search tells whether it matters. A vector that has only
    /// moved has none, since it matters only to a search that is already following the id.
    pub point: Option<Box<[f32]>>,
    pub to: Address,
    /// A replica of that address has the new vertex if its [`last_drop`](crate::Index) is this late.
    pub there_by: u64,
}

impl ForwardingPointer {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.point.as_deref().map_or(0, size_of_val)
    }
}

/// Mostly empty, and searches can tell so without taking a lock.
pub struct ForwardingPointers {
    kept: RwLock<Kept>,
    has_any: AtomicBool,
    /// The anchor of all codes.
    origin: Vec<f32>,
}

#[derive(Default)]
struct Kept {
    /// Oldest first, each with a moment that is no earlier than its old vertex's drop.
    forwarding_pointers: VecDeque<(Moment, ForwardingPointer)>,
    /// It ends with one code for each forwarding pointer. Before those are the codes of some
    /// forgotten ones.
    codes: Vec<u8>,
    bytes: usize,
}

impl ForwardingPointers {
    pub fn new(dim: usize) -> Self {
        Self { kept: RwLock::default(), has_any: AtomicBool::new(false), origin: vec![0.0; dim] }
    }

    /// To be called before the old vertex is dropped. The forwarding pointer stays new until it is
    /// dated.
    pub fn leave(&self, forwarding_pointer: ForwardingPointer) {
        let mut code = vec![0; self.code_bytes()];
        forwarding_pointer.point.iter().for_each(|point| encode(point, &self.origin, &mut code));
        let mut kept = self.kept.write();
        kept.codes.extend(code);
        kept.bytes += forwarding_pointer.bytes();
        kept.forwarding_pointers.push_back((Moment::NEVER, forwarding_pointer));
        self.forget_while(&mut kept, |_, bytes| bytes > MAX_BYTES);
    }

    /// Dates the new forwarding pointers, and forgets the old. `now` must have been read since the
    /// last drop.
    pub fn date(&self, now: Moment) {
        if self.is_empty() {
            return;
        }
        let mut kept = self.kept.write();
        let undated =
            kept.forwarding_pointers.iter_mut().rev().take_while(|(at, _)| *at == Moment::NEVER);
        undated.for_each(|(at, _)| *at = now);
        self.forget_while(&mut kept, |at, _| at + KEPT_FOR < now);
    }

    pub fn is_empty(&self) -> bool {
        !self.has_any.load(Ordering::SeqCst)
    }

    /// Shows `visit` every forwarding pointer, oldest first.
    pub fn for_each(&self, visit: impl FnMut(&ForwardingPointer)) {
        self.kept
            .read()
            .forwarding_pointers
            .iter()
            .map(|(_, forwarding_pointer)| forwarding_pointer)
            .for_each(visit);
    }

    /// A scorer of `query` for [`Self::for_each_near`], on any replica of the collection.
    pub fn scorer(&self, scoring: Scoring, query: &[f32]) -> Scorer {
        Scorer::new(scoring, query, &self.origin)
    }

    /// Shows `visit` every forwarding pointer that may have been left in the last `span`, and whose
    /// score may be `bound` or better.
    pub fn for_each_near(
        &self,
        (scorer, bound): (&Scorer, f32),
        span: Duration,
        now: Moment,
        mut visit: impl FnMut(&ForwardingPointer),
    ) {
        let Kept { forwarding_pointers, codes, .. } = &*self.kept.read();
        let first = forwarding_pointers.partition_point(|(at, _)| now - *at > span);
        let codes = &codes[codes.len() - (forwarding_pointers.len() - first) * self.code_bytes()..];
        let mut scores = Vec::new();
        scorer.scan(codes, self.code_bytes(), &mut scores);
        for (position, (code, score)) in codes.chunks(self.code_bytes()).zip(scores).enumerate() {
            if score - SIGMAS * scorer.sigma(code, score) <= bound {
                visit(&forwarding_pointers[first + position].1);
            }
        }
    }

    fn code_bytes(&self) -> usize {
        code_bytes(self.origin.len())
    }

    /// `is_due` is given the oldest forwarding pointer's date, and the size of all.
    fn forget_while(&self, kept: &mut Kept, is_due: impl Fn(Moment, usize) -> bool) {
        let Kept { forwarding_pointers, codes, bytes } = kept;
        while let Some((_, oldest)) =
            forwarding_pointers.pop_front_if(|(at, _)| is_due(*at, *bytes))
        {
            *bytes -= oldest.bytes();
        }
        let needed = forwarding_pointers.len() * self.code_bytes();
        if codes.len() > 2 * needed {
            *codes = codes.split_off(codes.len() - needed);
        }
        self.has_any.store(!forwarding_pointers.is_empty(), Ordering::SeqCst);
    }
}
