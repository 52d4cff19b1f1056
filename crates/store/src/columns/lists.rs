//! The keys of those slots of a [column](super::column) that have several.
//!
//! They lie in a few *segments*, each in the order of its keys and far smaller than the one before it, as in an LSM
//! tree. A new list is merged into the smallest, and a removed one is only marked. Each slot also knows where its own
//! keys are. So testing, adding or removing a list costs about its length, however many keys the slab has.
//! A wide run of keys is selected a block at a time.

use std::ops::Range;

use smallvec::SmallVec;
use trellis_filter::Span;

use super::column::{count_below, reserve, runs};
use super::mask::SlotMask;

/// Stands for the slot of a list that has been removed.
const DEAD: u16 = u16::MAX;
/// A segment is merged with the next unless it has more than so many times its keys, and [`FEW_KEYS`] more.
const SIZE_RATIO: usize = 16;
const FEW_KEYS: usize = 256;
/// A segment is written again once more than one of so many keys is dead.
const KEYS_PER_DEAD: usize = 4;
/// Testing a slot costs about as much as passing over so many keys.
const KEYS_PER_TEST: usize = 16;
const BLOCK_KEYS: usize = 1024;
/// The low bits of a place, which say where a list starts in its segment. The others say which segment that is.
const START_BITS: u32 = 24;

#[derive(Clone, Default)]
pub(super) struct Lists {
    segments: Vec<Segment>,
    /// By slot. Only those of slots with a list mean anything.
    places: Vec<u32>,
}

#[derive(Clone, Default)]
struct Segment {
    keys: Vec<u64>,
    /// The slot of each key.
    slots: Vec<u16>,
    /// For each list: its slot and its length in one number, and then the positions of its keys, in order.
    lists: Vec<u32>,
    /// The slots that each whole block of keys has.
    blocks: Vec<SlotMask>,
    dead_keys: usize,
}

/// Says whether all keys of a span count, or none does, if it can tell. It must tell for a single key.
pub(super) trait Counts: Fn(Span) -> Option<bool> {}

impl<F: Fn(Span) -> Option<bool>> Counts for F {}

/// A slot and the length of its list.
type Owner = (u16, u16);

impl Lists {
    /// `entries` are keys with their slots, in order. `owners` has each of those slots.
    pub fn of(entries: &[(u64, u16)], owners: &[Owner]) -> Self {
        let mut lists = Self::default();
        if let Some(last) = owners.iter().map(|owner| usize::from(owner.0)).max() {
            lists.places = vec![0; last + 1];
            let (keys, slots) = (entries.iter().map(|it| it.0), entries.iter().map(|it| it.1));
            lists.push(Segment::of(keys.collect(), slots.collect()), owners);
        }
        lists
    }

    /// Gives a slot that has no list its distinct keys, in order.
    pub fn add(&mut self, slot: u16, keys: &[u64]) {
        let more = (usize::from(slot) + 1).saturating_sub(self.places.len());
        reserve(&mut self.places, more);
        self.places.resize(self.places.len() + more, 0);
        let new = Segment::of(keys.to_vec(), vec![slot; keys.len()]);
        self.merge_from(self.segments.len(), new, vec![(slot, keys.len() as u16)]);
    }

    /// Removes a slot's list, and appends its keys to `lost`.
    pub fn remove(&mut self, slot: u16, lost: &mut Vec<u64>) {
        let (number, start) = self.place_of(slot.into());
        let Segment { keys, slots, lists, blocks, dead_keys } = &mut self.segments[number];
        let len = lists[start] as u16;
        lists[start] = pack((DEAD, len));
        for &at in &lists[start + 1..][..len.into()] {
            lost.push(keys[at as usize]);
            slots[at as usize] = DEAD;
            blocks
                .get_mut(at as usize / BLOCK_KEYS)
                .into_iter()
                .for_each(|it| it.remove(slot.into()));
        }
        *dead_keys += usize::from(len);
        if *dead_keys * KEYS_PER_DEAD > keys.len() {
            self.merge_from(number, Segment::default(), Vec::new());
        }
    }

    /// Makes one segment of `merged` and those from `first` on, and of any earlier ones that are not much larger.
    fn merge_from(&mut self, first: usize, mut merged: Segment, mut owners: Vec<Owner>) {
        while let Some(last) = self.segments.last()
            && (self.segments.len() > first
                || last.live_keys() <= SIZE_RATIO * merged.keys.len() + FEW_KEYS)
        {
            owners.extend(last.owners());
            merged = last.merged_with(&merged);
            self.segments.pop();
        }
        if !owners.is_empty() {
            self.push(merged, &owners);
        } else if self.segments.is_empty() {
            *self = Self::default();
        }
    }

    /// Adds a segment that has only keys and slots so far, and finds where each slot's keys are.
    fn push(&mut self, mut segment: Segment, owners: &[Owner]) {
        let (mut lists, mut start) = (vec![0; owners.len() + segment.keys.len()], 0);
        // Until its list is filled, a slot's place is that of the last number written.
        for &owner @ (slot, len) in owners {
            (lists[start], self.places[usize::from(slot)]) = (pack(owner), start as u32);
            start += 1 + usize::from(len);
        }
        for (at, &slot) in (0..).zip(&segment.slots) {
            let place = &mut self.places[usize::from(slot)];
            *place += 1;
            lists[*place as usize] = at;
        }
        for &(slot, len) in owners {
            let place = &mut self.places[usize::from(slot)];
            *place = (*place - u32::from(len)) | (self.segments.len() as u32) << START_BITS;
        }
        let mask_of = |slots: &[u16]| {
            let mut mask = SlotMask::EMPTY;
            slots.iter().for_each(|&slot| mask.insert(slot.into()));
            mask
        };
        segment.blocks = segment.slots.chunks_exact(BLOCK_KEYS).map(mask_of).collect();
        segment.lists = lists;
        self.segments.reserve_exact(1);
        self.segments.push(segment);
    }

    #[inline]
    fn place_of(&self, slot: usize) -> (usize, usize) {
        let place = self.places[slot] as usize;
        (place >> START_BITS, place % (1 << START_BITS))
    }

    /// The keys of the segment that has a slot's list, and where the slot's own are among them.
    #[inline]
    fn list_of(&self, slot: usize) -> (&[u64], &[u32]) {
        let (number, start) = self.place_of(slot);
        let Segment { keys, lists, .. } = &self.segments[number];
        (keys, &lists[start + 1..][..usize::from(lists[start] as u16)])
    }

    /// The keys of a slot that has a list, in order.
    pub fn keys_of(&self, slot: usize) -> impl ExactSizeIterator<Item = u64> {
        let (keys, own) = self.list_of(slot);
        own.iter().map(|&at| keys[at as usize])
    }

    /// Those that are in `spans`. Each list skips ahead to the other, so a short one costs little beside a long one.
    #[inline]
    pub fn keys_within(&self, slot: usize, mut spans: &[Span]) -> impl Iterator<Item = u64> {
        let (keys, mut own) = self.list_of(slot);
        std::iter::from_fn(move || {
            loop {
                let key = keys[*own.split_off_first()? as usize];
                count_work(1);
                spans = &spans[spans.partition_point(|span| span.last < key)..];
                let first = spans.first()?.first;
                if first <= key {
                    return Some(key);
                }
                // Its own keys are scattered, while a search for one span takes the same way for every slot.
                let skipped = if own.len() > KEYS_PER_TEST.max(spans.len()) {
                    let below = count_below(keys, first);
                    own.partition_point(|&at| (at as usize) < below)
                } else {
                    own.partition_point(|&at| keys[at as usize] < first)
                };
                own = &own[skipped..];
            }
        })
    }

    /// Adds to `passing` each slot `among` these that has a key in `spans`, and maybe other slots that have one. If
    /// there is a test of whether a key [counts](Counts), it must pass that too. `has_list` tells the slots with a list.
    #[inline]
    pub fn select(
        &self,
        (spans, counts): (&[Span], Option<impl Counts>),
        (among, has_list): (&SlotMask, impl Fn(usize) -> bool),
        passing: &mut SlotMask,
    ) {
        let judge = |first, last| counts.as_ref().map_or(Some(true), |it| it(Span { first, last }));
        let mut left = SmallVec::<[(&Segment, Range<usize>); 8]>::new();
        for segment @ Segment { keys, blocks, .. } in &self.segments {
            for Range { mut start, end } in runs(keys, spans) {
                let whole = blocks[..end / BLOCK_KEYS].iter().enumerate();
                for (number, slots) in whole.skip(start.div_ceil(BLOCK_KEYS)) {
                    let block = number * BLOCK_KEYS..(number + 1) * BLOCK_KEYS;
                    count_work(1);
                    let Some(all_count) = judge(keys[block.start], keys[block.end - 1]) else {
                        continue;
                    };
                    if all_count {
                        passing.combine(slots, |passing, own| passing | own);
                    }
                    left.extend((start < block.start).then_some((segment, start..block.start)));
                    start = block.end;
                }
                left.push((segment, start..end));
            }
        }
        let (key_count, is_counted) =
            (left.iter().map(|it| it.1.len()).sum(), |key| judge(key, key) == Some(true));
        if key_count > FEW_KEYS {
            let mut open = among.clone();
            open.combine(passing, |among, passing| among & !passing);
            if key_count > KEYS_PER_TEST * open.len() {
                open.retain(|slot| has_list(slot) && self.keys_within(slot, spans).any(is_counted));
                return passing.combine(&open, |passing, found| passing | found);
            }
        }
        count_work(key_count);
        for (Segment { keys, slots, .. }, run) in left {
            for (&key, &slot) in
                keys[run.clone()].iter().zip(&slots[run]).filter(|it| *it.1 != DEAD)
            {
                let slot = usize::from(slot);
                if counts.is_none()
                    || among.contains(slot) && !passing.contains(slot) && is_counted(key)
                {
                    passing.insert(slot);
                }
            }
        }
    }

    /// Visits each key in `spans` with slots that have it. A key may come more than once.
    #[inline]
    pub fn for_each_key(&self, spans: &[Span], mut visit: impl FnMut(u64, &[u16])) {
        for Segment { keys, slots, .. } in &self.segments {
            let live = runs(keys, spans).flatten().filter(|&at| slots[at] != DEAD);
            live.for_each(|at| visit(keys[at], &slots[at..=at]));
        }
    }

    /// Whether any slot has a key that `is_like` this one. Such keys must lie around it, with no others between.
    pub fn has_like(&self, key: u64, is_like: impl Fn(u64) -> bool) -> bool {
        self.segments.iter().any(|Segment { keys, slots, .. }| {
            let (middle, is_like) = (count_below(keys, key), |at: &usize| is_like(keys[*at]));
            let (above, below) = (middle..keys.len(), (0..middle).rev());
            above.take_while(is_like).chain(below.take_while(is_like)).any(|at| slots[at] != DEAD)
        })
    }

    pub fn memory_bytes(&self) -> usize {
        let of_segment = |Segment { keys, slots, lists, blocks, .. }: &Segment| {
            size_of_val(&keys[..])
                + size_of_val(&slots[..])
                + size_of_val(&lists[..])
                + size_of_val(&blocks[..])
        };
        self.segments.iter().map(of_segment).sum::<usize>()
            + self.segments.capacity() * size_of::<Segment>()
            + self.places.capacity() * size_of::<u32>()
    }
}

fn pack((slot, len): Owner) -> u32 {
    u32::from(slot) << 16 | u32::from(len)
}

impl Segment {
    fn of(keys: Vec<u64>, slots: Vec<u16>) -> Self {
        Self { keys, slots, ..Self::default() }
    }

    fn live_keys(&self) -> usize {
        self.keys.len() - self.dead_keys
    }

    fn owners(&self) -> impl Iterator<Item = Owner> {
        let mut start = 0;
        let all = std::iter::from_fn(move || {
            let &packed = self.lists.get(start)?;
            start += 1 + usize::from(packed as u16);
            Some(((packed >> 16) as u16, packed as u16))
        });
        all.filter(|owner| owner.0 != DEAD)
    }

    /// Its live keys and all of a `smaller` segment's, with their slots.
    fn merged_with(&self, smaller: &Self) -> Self {
        count_work(self.keys.len() + smaller.keys.len());
        let len = self.live_keys() + smaller.keys.len();
        let (mut keys, mut slots) = (Vec::with_capacity(len), Vec::with_capacity(len));
        let mut next = 0;
        for (&key, &slot) in self.keys.iter().zip(&self.slots).filter(|it| *it.1 != DEAD) {
            while let Some(&other) = smaller.keys.get(next).filter(|&&other| other < key) {
                keys.push(other);
                slots.push(smaller.slots[next]);
                next += 1;
            }
            keys.push(key);
            slots.push(slot);
        }
        keys.extend(&smaller.keys[next..]);
        slots.extend(&smaller.slots[next..]);
        Self::of(keys, slots)
    }
}

/// Tests count the keys that are passed over, so that they need no clock.
#[inline(always)]
fn count_work(_keys: usize) {
    #[cfg(test)]
    tests::WORK.set(tests::WORK.get() + _keys);
}

#[cfg(test)]
mod tests;
