//! One query's scorers for exact anchors. Scans use them, and so do codes that are too fine for a card.

use rustc_hash::FxHashMap;
use trellis_vector::{ScorerSet, Scoring, prefetch};

use crate::slab::Slab;

#[derive(Default)]
pub(super) struct Scorers<'a> {
    pub set: ScorerSet,
    /// By a slab's address in memory and the number of one of its anchors.
    numbers: FxHashMap<(usize, u8), u32>,
    /// The last of those, whose scorers have yet to be prepared.
    unfinished: Vec<(&'a Slab, u8)>,
}

impl<'a> Scorers<'a> {
    /// None, in the same memory.
    pub fn recycled<'b>(self) -> Scorers<'b> {
        let Self { set, mut numbers, unfinished } = self;
        numbers.clear();
        Scorers { set, numbers, unfinished: super::recycled(unfinished) }
    }

    /// The number of an anchor's scorer. Call [`Self::finish`] before using it.
    #[inline]
    pub fn open(&mut self, slab: &'a Slab, anchor: u8) -> u32 {
        let next = self.numbers.len() as u32;
        *self.numbers.entry((std::ptr::from_ref(slab).addr(), anchor)).or_insert_with(|| {
            self.unfinished.push((slab, anchor));
            next
        })
    }

    #[inline(never)]
    pub fn finish(&mut self, scoring: Scoring, point: &[f32]) {
        let first = (self.numbers.len() - self.unfinished.len()) as u32;
        if first == 0 {
            self.set.begin(scoring, point);
        }
        self.unfinished.iter().for_each(|&(slab, _)| slab.prefetch_header());
        self.unfinished.iter().for_each(|&(slab, anchor)| prefetch(slab.anchor(anchor)));
        for (number, (slab, anchor)) in (first..).zip(self.unfinished.drain(..)) {
            self.set.prepare(number, slab.anchor(anchor));
        }
    }
}
