//! Where a replica's overwritten ids have lately gone.
//!
//! A search can pass an id's new place just before an overwrite, and its old place just after. So
//! the old place keeps a *forward* for a moment, and the search follows that. Forwards are in RAM
//! alone, and only say where to look: they never make a hit.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use trellis_types::{Address, Moment};

/// Twenty times the usual deadline.
const KEPT_FOR: Duration = Duration::from_secs(1);
const MAX_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub struct Forward {
    pub id: u64,
    pub version: u64,
    /// The new vector in its stored form, by which a search tells whether it matters.
    pub vector: Bytes,
    pub to: Address,
    /// A replica of that address has the new vertex if its [`last_drop`](crate::Index) is this late.
    pub there_by: u64,
}

impl Forward {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.vector.len()
    }
}

/// Mostly empty, and searches can tell so without taking a lock.
#[derive(Default)]
pub struct Forwards {
    kept: RwLock<Kept>,
    has_any: AtomicBool,
}

#[derive(Default)]
struct Kept {
    /// Oldest first, each with a moment that is no earlier than its old vertex's drop.
    forwards: VecDeque<(Moment, Forward)>,
    bytes: usize,
}

impl Forwards {
    /// To be called before the old vertex is dropped. The forward stays new until it is dated.
    pub fn leave(&self, forward: Forward) {
        let mut kept = self.kept.write();
        kept.bytes += forward.bytes();
        kept.forwards.push_back((Moment::NEVER, forward));
        kept.forget_while(|_, bytes| bytes > MAX_BYTES);
        self.has_any.store(true, Ordering::SeqCst);
    }

    /// Dates the new forwards, and forgets the old. `now` must have been read since the last drop.
    pub fn date(&self, now: Moment) {
        if self.is_empty() {
            return;
        }
        let mut kept = self.kept.write();
        let undated = kept.forwards.iter_mut().rev().take_while(|(at, _)| *at == Moment::NEVER);
        undated.for_each(|(at, _)| *at = now);
        kept.forget_while(|at, _| at + KEPT_FOR < now);
        self.has_any.store(!kept.forwards.is_empty(), Ordering::SeqCst);
    }

    pub fn is_empty(&self) -> bool {
        !self.has_any.load(Ordering::SeqCst)
    }

    /// Shows `visit` every forward that may have been left in the last `span`.
    pub fn for_each_within(&self, span: Duration, now: Moment, mut visit: impl FnMut(&Forward)) {
        let kept = self.kept.read();
        let recent = kept.forwards.iter().rev().take_while(|(at, _)| now - *at <= span);
        recent.for_each(|(_, forward)| visit(forward));
    }
}

impl Kept {
    /// `is_due` is given the oldest forward's date, and the size of all.
    fn forget_while(&mut self, is_due: impl Fn(Moment, usize) -> bool) {
        while let Some((_, oldest)) = self.forwards.pop_front_if(|(at, _)| is_due(*at, self.bytes))
        {
            self.bytes -= oldest.bytes();
        }
    }
}
