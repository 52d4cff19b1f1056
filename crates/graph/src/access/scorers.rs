//! One query's scorers: one for each anchor that it has met, numbered in that order.

use rustc_hash::FxHashMap;
use trellis_vector::{ScorerSet, prefetch};

use crate::cells::cards::Card;
use crate::slab::Slab;

/// Marks the scorer of a slab that no edge has led into.
const UNREACHED: u32 = 1 << 31;
const NONE: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Scorers<'a> {
    pub set: ScorerSet,
    /// By card, the scorer of its slab's main anchor.
    of_cards: Vec<u32>,
    /// By that scorer and an anchor's number, the scorer of a clump.
    of_clumps: FxHashMap<(u32, u8), u32>,
    /// By scorer.
    slabs: Vec<&'a Slab>,
    /// The scorers that have yet to be prepared.
    opened: Vec<(u32, Card<'a>)>,
    /// Those whose anchors must come from their slabs, with those anchors' numbers.
    unfinished: Vec<(u32, u8)>,
}

impl<'a> Scorers<'a> {
    /// None, in the same memory.
    pub fn recycled<'b>(self) -> Scorers<'b> {
        let Self { set, mut of_cards, mut of_clumps, slabs, opened, mut unfinished } = self;
        of_cards.clear();
        of_clumps.clear();
        unfinished.clear();
        Scorers {
            set,
            of_cards,
            of_clumps,
            slabs: super::recycled(slabs),
            opened: super::recycled(opened),
            unfinished,
        }
    }

    pub fn allow_for(&mut self, cards: usize) {
        self.of_cards.resize(cards, NONE);
    }

    /// The scorer of a card, and whether an edge had led into its slab before. Call [`Self::finish`]
    /// before using the scorer.
    #[inline]
    pub fn open(
        &mut self,
        number: u32,
        card: Card<'a>,
        slab: &'a Slab,
        by_edge: bool,
    ) -> (u32, bool) {
        let known = &mut self.of_cards[number as usize];
        if *known == NONE {
            *known = self.slabs.len() as u32 | UNREACHED;
            self.opened.push((self.slabs.len() as u32, card));
            self.slabs.push(slab);
        }
        let was_reached = *known & UNREACHED == 0;
        *known &= if by_edge { !UNREACHED } else { u32::MAX };
        (*known & !UNREACHED, was_reached)
    }

    /// As [`Self::open`], for any anchor of the slab whose main one has this scorer.
    #[inline]
    pub fn of_anchor(&mut self, main: u32, anchor: u8) -> u32 {
        if anchor == 0 {
            return main;
        }
        *self.of_clumps.entry((main, anchor)).or_insert_with(|| {
            let scorer = self.slabs.len() as u32;
            self.slabs.push(self.slabs[main as usize]);
            self.unfinished.push((scorer, anchor));
            scorer
        })
    }

    #[inline(never)]
    pub fn finish(&mut self) {
        for (scorer, card) in self.opened.drain(..) {
            match card.anchor() {
                Some(anchor) => self.set.prepare_rounded(scorer, anchor),
                None => self.unfinished.push((scorer, 0)),
            }
        }
        self.unfinished
            .iter()
            .for_each(|&(scorer, _)| self.slabs[scorer as usize].prefetch_header());
        let anchor = |(scorer, anchor): (u32, u8)| self.slabs[scorer as usize].anchor(anchor);
        self.unfinished.iter().for_each(|&one| prefetch(anchor(one)));
        self.unfinished.drain(..).for_each(|one| self.set.prepare(one.0, anchor(one)));
    }
}
