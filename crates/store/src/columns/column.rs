//! One field of one slab: the slab's distinct keys in order, and for each slot the *rank* of its key.
//!
//! So any comparison becomes a run of ranks, which is found by one search and tested on two bytes a
//! slot. An empty run rules the slab out at once. Slots with several keys are kept apart, in [`Lists`].
//!
//! The slots are also kept in the order of their ranks, so that a short run leads straight to its few slots.

use std::ops::Range;

use trellis_filter::{Span, covers};
use trellis_vector::{prefetch, widest};

use super::Verdict;
use super::lists::{Counts, Lists};
use super::mask::{SlotMask, word_of};
use super::postings::Postings;

// The ranks that stand for no one key. An odd slot has values that a column cannot hold.
const ODD: u16 = u16::MAX - 2;
const SEVERAL: u16 = u16::MAX - 1;
const NONE: u16 = u16::MAX;
/// A run with more slots than this is quicker to find by a pass over the ranks than from its list.
const MOST_LISTED: usize = 256;

/// What a slot has.
pub(super) enum Held {
    Nothing,
    One(u64),
    /// Several keys, or values that a column cannot hold.
    Other,
}

#[derive(Clone, Default)]
pub(super) struct Column {
    keys: Vec<u64>,
    /// Its length is a multiple of 64. Slots beyond it have no key.
    ranks: Vec<u16>,
    postings: Postings,
    lists: Box<Lists>,
    odd_slots: u32,
    listed_slots: u32,
}

impl Column {
    pub const EMPTY_BYTES: usize = size_of::<(Self, Lists)>();

    /// Makes a column at once, from each key with its slot, in order.
    pub fn of(mut entries: Vec<(u64, u16)>, odd: &[u16]) -> Self {
        let mut column = Self { odd_slots: odd.len() as u32, ..Self::default() };
        let last = entries.iter().map(|entry| entry.1).chain(odd.iter().copied()).max();
        last.inspect(|&last| column.make_room(last.into()));
        let mut counts = vec![0u16; column.ranks.len()];
        entries.iter().for_each(|&(_, slot)| counts[usize::from(slot)] += 1);
        let owners = Vec::from_iter((0..).zip(counts.iter().copied()).filter(|it| it.1 > 1));
        column.listed_slots = owners.len() as u32;
        odd.iter().for_each(|&slot| column.ranks[usize::from(slot)] = ODD);
        for &(key, slot) in &entries {
            column.ranks[usize::from(slot)] = if counts[usize::from(slot)] > 1 {
                SEVERAL
            } else {
                column.keys.extend((column.keys.last() != Some(&key)).then_some(key));
                column.postings.push(column.keys.len() - 1, slot);
                column.keys.len() as u16 - 1
            };
        }
        column.keys.shrink_to_fit();
        column.postings.shrink_to_fit();
        entries.retain(|&(_, slot)| counts[usize::from(slot)] > 1);
        *column.lists = Lists::of(&entries, &owners);
        column
    }

    fn make_room(&mut self, slot: usize) {
        let more = (slot + 1).next_multiple_of(64).saturating_sub(self.ranks.len());
        self.ranks.reserve_exact(more);
        self.ranks.resize(self.ranks.len() + more, NONE);
    }

    #[inline]
    fn rank(&self, slot: usize) -> u16 {
        self.ranks.get(slot).copied().unwrap_or(NONE)
    }

    /// No later slot has a value.
    pub fn slots(&self) -> usize {
        self.ranks.len()
    }

    #[inline]
    pub fn held(&self, slot: usize) -> Held {
        match self.rank(slot) {
            NONE => Held::Nothing,
            ODD | SEVERAL => Held::Other,
            rank => Held::One(self.keys[usize::from(rank)]),
        }
    }

    /// The keys of the slots that have one, in order, each with those slots.
    pub fn lone_keys(&self) -> impl Iterator<Item = (u64, &[u16])> {
        self.keys.iter().enumerate().map(|(rank, &key)| (key, self.postings.of(rank..rank + 1)))
    }

    /// The slots that have several keys, or are odd.
    pub fn other_slots(&self) -> impl Iterator<Item = u16> {
        let ranks = if self.listed_slots + self.odd_slots == 0 { &[] } else { &self.ranks[..] };
        (0..).zip(ranks).filter(|&(_, &rank)| rank == ODD || rank == SEVERAL).map(|at| at.0)
    }

    /// Whether a slot has just these keys.
    pub fn has_exactly(&self, slot: usize, keys: &[u64]) -> bool {
        let rank = self.rank(slot);
        match keys {
            [] => rank == NONE,
            [key] => self.keys.get(usize::from(rank)) == Some(key),
            _ => rank == SEVERAL && self.lists.keys_of(slot).eq(keys.iter().copied()),
        }
    }

    pub fn key_count(&self, slot: usize) -> usize {
        match self.rank(slot) {
            NONE | ODD => 0,
            SEVERAL => self.lists.keys_of(slot).len(),
            _ => 1,
        }
    }

    /// Puts a slot's keys in `keys`, in order. `None` if it is odd.
    pub fn keys_of<'k>(&self, slot: usize, keys: &'k mut Vec<u64>) -> Option<&'k [u64]> {
        keys.clear();
        match self.rank(slot) {
            NONE => {}
            ODD => return None,
            SEVERAL => keys.extend(self.lists.keys_of(slot)),
            rank => keys.push(self.keys[usize::from(rank)]),
        }
        Some(keys)
    }

    /// Empties a slot, and appends the keys that the slab may thereby have lost. Returns how many it had.
    pub fn clear(&mut self, slot: usize, lost: &mut Vec<u64>) -> usize {
        let had = self.key_count(slot);
        let Some(rank) = self.ranks.get_mut(slot) else { return 0 };
        match std::mem::replace(rank, NONE) {
            NONE => {}
            ODD => self.odd_slots -= 1,
            SEVERAL => {
                self.lists.remove(slot as u16, lost);
                self.listed_slots -= 1;
            }
            rank => {
                if self.postings.remove(rank.into(), slot as u16) {
                    lost.push(self.keys.remove(rank.into()));
                    release(&mut self.keys);
                    shift_ranks(&mut self.ranks, rank, -1);
                }
            }
        }
        if self.keys.is_empty() && self.listed_slots + self.odd_slots == 0 {
            *self = Self::default();
        }
        had
    }

    /// Gives an empty slot its distinct keys, in order. `None` makes it odd.
    pub fn fill(&mut self, slot: usize, keys: Option<&[u64]>) {
        let rank = match keys {
            Some([]) => return,
            Some([key]) => self.keys.binary_search(key).unwrap_or_else(|rank| {
                shift_ranks(&mut self.ranks, rank as u16, 1);
                reserve(&mut self.keys, 1);
                self.keys.insert(rank, *key);
                self.postings.add_rank(rank);
                rank
            }) as u16,
            Some(keys) => {
                self.lists.add(slot as u16, keys);
                self.listed_slots += 1;
                SEVERAL
            }
            None => {
                self.odd_slots += 1;
                ODD
            }
        };
        self.make_room(slot);
        self.ranks[slot] = rank;
        if rank < ODD {
            self.postings.insert(rank.into(), slot as u16);
        }
    }

    /// How many slots have any value.
    pub fn filled_slots(&self) -> usize {
        self.postings.slot_count() + (self.listed_slots + self.odd_slots) as usize
    }

    pub fn odd_slots(&self) -> usize {
        self.odd_slots as usize
    }

    /// Whether any slot has a key that `is_like` this one. Such keys must lie around it, with no others between.
    pub fn has_like(&self, key: u64, is_like: impl Fn(u64) -> bool) -> bool {
        let from = self.keys.partition_point(|&other| other < key).saturating_sub(1);
        self.keys[from..].iter().copied().take(2).any(&is_like) || self.lists.has_like(key, is_like)
    }

    #[inline]
    pub fn prefetch_rank(&self, slot: usize) {
        self.ranks.get(slot).into_iter().for_each(prefetch);
    }

    #[inline]
    pub fn prefetch_key(&self, slot: usize) {
        self.keys.get(usize::from(self.rank(slot))).into_iter().for_each(prefetch);
    }

    /// Prefetches the first round of a search of the keys.
    pub fn prefetch_probes(&self) {
        self.keys.iter().step_by(self.keys.len().div_ceil(8).max(1)).for_each(prefetch);
    }

    /// Whether any of a slot's keys is in `spans`, unless the slot is odd.
    #[inline]
    pub fn test(&self, slot: usize, spans: &[Span]) -> Option<bool> {
        match self.rank(slot) {
            NONE => Some(false),
            ODD => None,
            SEVERAL => Some(self.lists.keys_within(slot, spans).next().is_some()),
            rank => Some(covers(spans, self.keys[usize::from(rank)])),
        }
    }

    /// Adds the slots `among` these that pass [`Self::test`], and the odd ones too if those are wanted. It may add
    /// other such slots. If there is a test of whether a key [counts](Counts), it must pass that too.
    #[inline]
    pub fn select(
        &self,
        (spans, counts): (&[Span], Option<impl Counts>),
        (among, with_odd): (&SlotMask, bool),
        slots: &mut SlotMask,
    ) {
        let mut long = Vec::new();
        for run in runs(&self.keys, spans) {
            match (self.postings.of(run.clone()), &counts) {
                (_, Some(counts)) => run.for_each(|rank| {
                    let holders = self.postings.of(rank..rank + 1).iter().map(|&it| it.into());
                    let key = Span { first: self.keys[rank], last: self.keys[rank] };
                    if holders.clone().any(|slot| among.contains(slot)) && counts(key) == Some(true)
                    {
                        holders.for_each(|slot| slots.insert(slot));
                    }
                }),
                (few, _) if few.len() <= MOST_LISTED => {
                    few.iter().for_each(|&it| slots.insert(it.into()))
                }
                _ => long.push(run),
            }
        }
        let odd =
            (with_odd && self.odd_slots > 0).then_some(usize::from(ODD)..usize::from(ODD) + 1);
        for run in long.into_iter().chain(odd) {
            select_ranks(&self.ranks, run.start as u16, run.len() as u16, slots.words_mut());
        }
        if self.listed_slots > 0 {
            self.lists.select((spans, counts), (among, |slot| self.rank(slot) == SEVERAL), slots);
        }
    }

    /// Visits each key in `spans` with slots that have it.
    #[inline]
    pub fn for_each_key(&self, spans: &[Span], mut visit: impl FnMut(u64, &[u16])) {
        for rank in runs(&self.keys, spans).flatten() {
            visit(self.keys[rank], self.postings.of(rank..rank + 1));
        }
        if self.listed_slots > 0 {
            self.lists.for_each_key(spans, visit);
        }
    }

    /// The greatest of what `judge` says of a slot's keys, among which are all that it has in `spans`.
    #[inline]
    pub fn best_of(&self, slot: usize, spans: &[Span], judge: impl Fn(u64) -> Verdict) -> Verdict {
        if self.rank(slot) != SEVERAL {
            return self.keys.get(usize::from(self.rank(slot))).copied().map_or(Verdict::No, judge);
        }
        let better = |best: Verdict, one| (one != Verdict::Yes).then(|| best.max(one));
        let mut verdicts = self.lists.keys_within(slot, spans).map(judge);
        verdicts.try_fold(Verdict::No, better).unwrap_or(Verdict::Yes)
    }

    #[inline]
    pub fn is_odd(&self, slot: usize) -> bool {
        self.rank(slot) == ODD
    }

    pub fn memory_bytes(&self) -> usize {
        Self::EMPTY_BYTES
            + self.postings.memory_bytes()
            + self.lists.memory_bytes()
            + self.keys.capacity() * size_of::<u64>()
            + self.ranks.capacity() * size_of::<u16>()
    }
}

/// Doubling would waste a third of the columns' memory.
pub(super) fn reserve<T>(list: &mut Vec<T>, more: usize) {
    if list.capacity() - list.len() < more {
        list.reserve_exact(more + list.len() / 8);
    }
}

/// Gives back the memory of removed items, once that is twice what [`reserve`] would add.
pub(super) fn release<T>(list: &mut Vec<T>) {
    if list.capacity() - list.len() > 16 + list.len() / 4 {
        list.shrink_to_fit();
    }
}

/// The runs of ordered `keys` that are in `spans`. Each list skips ahead to the other, so a short one
/// costs little beside a long one.
pub(super) fn runs(keys: &[u64], mut spans: &[Span]) -> impl Iterator<Item = Range<usize>> {
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            let &Span { first, last } = spans.split_off_first()?;
            let start = at + count_below(&keys[at..], first);
            let key = *keys.get(start)?;
            at = start;
            if key > last {
                spans = &spans[spans.partition_point(|span| span.last < key)..];
                continue;
            }
            at += match keys.get(start + 1) {
                _ if last == u64::MAX => keys.len() - start,
                Some(&next) if next <= last => count_below(&keys[start..], last + 1),
                _ => 1,
            };
            return Some(start..at);
        }
    })
}

/// Keys are seldom in the CPU's cache. So each round has seven probes, whose misses overlap.
pub(super) fn count_below(mut keys: &[u64], bound: u64) -> usize {
    let mut count = 0;
    while keys.len() > 32 && bound > 0 {
        let step = keys.len().div_ceil(8);
        let probes = keys[step..].iter().step_by(step);
        let skipped = step * probes.map(|&key| usize::from(key < bound)).sum::<usize>();
        (count, keys) = (count + skipped, &keys[skipped..keys.len().min(skipped + step)]);
    }
    if bound == 0 { 0 } else { count + keys.iter().filter(|&&key| key < bound).count() }
}

widest! {
    fn shift_ranks(ranks: &mut [u16], from: u16, by: i16) {
        for rank in ranks {
            *rank = rank.wrapping_add_signed(if (from..ODD).contains(rank) { by } else { 0 });
        }
    }
}

widest! {
    fn select_ranks(ranks: &[u16], first: u16, count: u16, words: &mut [u64]) {
        for (word, ranks) in words.iter_mut().zip(ranks.as_chunks::<64>().0) {
            let mut flags = [0u8; 64];
            for (flag, rank) in flags.iter_mut().zip(ranks) {
                *flag = u8::from(rank.wrapping_sub(first) < count);
            }
            *word |= word_of(&flags);
        }
    }
}
