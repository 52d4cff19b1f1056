//! What a replica's columns can say of a filter: for one vertex, for a slab, and for the whole replica.
//!
//! They know nothing of ids, undeclared fields or odd slots, so the logic has three values.

use trellis_filter::{Area, Condition, Filter, Span, Test, coarse_key};
use trellis_graph::{SLAB_SLOTS, SlabId};
use trellis_types::Address;

use super::column::Column;
use super::{Columns, Field, SlotMask};

/// So few slots are tested one by one, which touches less memory than a pass over the column.
pub(super) const FEW_SLOTS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    No,
    /// Only the record and its payload can tell.
    Maybe,
    Yes,
}

impl Field {
    /// Whether a point that has one of the keys which the test needs is sure to pass.
    #[inline]
    fn decides(&self, test: &Test) -> bool {
        test.is_decided_by_keys(self.kind, &self.shapes)
    }
}

impl Columns {
    /// The field of a test, and the keys of which a point needs one, if that field has columns.
    #[inline]
    pub(super) fn question<'a>(&self, test: &'a Test) -> Option<(&Field, &'a [Span])> {
        self.fields.iter().find_map(|field| {
            Some((field, test.needed_keys(&field.path, field.kind, &field.shapes)?))
        })
    }

    #[inline]
    pub(super) fn number_of(&self, slab: SlabId) -> usize {
        self.numbers.get(&slab).map_or(usize::MAX, |&number| number as usize)
    }

    /// Whether every verdict is yes or no, but for odd slots and places on an area's border.
    pub fn can_decide(&self, filter: &Filter) -> bool {
        let is_logic = |test: &Test| matches!(test, Test::All | Test::AtLeast(_) | Test::NoneOf);
        filter.tests().all(|test| {
            is_logic(test) || self.question(test).is_some_and(|(field, _)| field.decides(test))
        })
    }

    /// Whether a live vertex matches.
    pub fn verdict(&self, filter: &Filter, vertex: Address) -> Verdict {
        let (slab, slot) = SlabId::of(vertex);
        self.judge(filter.root(), self.number_of(slab), slot)
    }

    pub(super) fn judge(&self, (test, children): Condition, number: usize, slot: usize) -> Verdict {
        let mut verdicts = children.map(|child| self.judge(child, number, slot));
        match *test {
            Test::All => verdicts
                .try_fold(Verdict::Yes, |all, one| (one != Verdict::No).then(|| all.min(one)))
                .unwrap_or(Verdict::No),
            Test::AtLeast(least) => at_least(least, verdicts),
            Test::NoneOf => {
                [Verdict::Yes, Verdict::Maybe, Verdict::No][at_least(1, verdicts) as usize]
            }
            _ => self.question(test).map_or(Verdict::Maybe, |(field, spans)| {
                match field
                    .columns
                    .get(number)
                    .map_or(Verdict::No, |it| by_keys(it, slot, test, spans))
                {
                    Verdict::Yes if !field.decides(test) => Verdict::Maybe,
                    verdict => verdict,
                }
            }),
        }
    }

    /// Those of a slab's first `slots` that may match. They need not be live.
    pub fn select(&self, filter: &Filter, slab: SlabId, slots: usize) -> SlotMask {
        let mut mask = SlotMask::first(slots);
        self.narrow(filter.root(), self.number_of(slab), true, &mut mask);
        mask
    }

    /// Those that match for sure.
    pub fn select_surely(&self, filter: &Filter, slab: SlabId, slots: usize) -> SlotMask {
        let mut mask = SlotMask::first(slots);
        self.narrow(filter.root(), self.number_of(slab), false, &mut mask);
        mask
    }

    /// Visits each key that these slots have in the field of a test, which they must be sure to pass.
    pub(crate) fn for_each_key(
        &self,
        test: &Test,
        slab: SlabId,
        slots: &SlotMask,
        mut visit: impl FnMut(u64, usize),
    ) {
        let field = self.question(test).map(|(field, _)| field);
        let Some(column) = field.and_then(|field| field.columns.get(self.number_of(slab))) else {
            return;
        };
        column.for_each_key(&[Span { first: 0, last: u64::MAX }], |key, holders| {
            let holders = holders.iter().map(|&slot| usize::from(slot));
            holders.filter(|&slot| slots.contains(slot)).for_each(|slot| visit(key, slot));
        });
    }

    /// Keeps the slots whose verdict is yes, and if `with_maybe` those in doubt too.
    pub(super) fn narrow(
        &self,
        (test, children): Condition,
        number: usize,
        with_maybe: bool,
        slots: &mut SlotMask,
    ) {
        if slots.is_empty() {
            return;
        }
        let passing = |child, with_maybe, among: &SlotMask| {
            let mut passing = among.clone();
            self.narrow(child, number, with_maybe, &mut passing);
            passing
        };
        let drop_passing = |with_maybe, slots: &mut SlotMask| {
            for child in children {
                slots.combine(&passing(child, with_maybe, slots), |kept, passing| kept & !passing);
            }
        };
        match *test {
            Test::All => children.for_each(|child| self.narrow(child, number, with_maybe, slots)),
            Test::NoneOf => drop_passing(!with_maybe, slots),
            Test::AtLeast(1) => {
                let mut failing = slots.clone();
                drop_passing(with_maybe, &mut failing);
                slots.combine(&failing, |kept, failing| kept & !failing);
            }
            Test::AtLeast(least) => {
                let mut counts = vec![0u16; SLAB_SLOTS];
                for child in children {
                    passing(child, with_maybe, slots).for_each(|slot| counts[slot] += 1);
                }
                retain(slots, |slot| usize::from(counts[slot]) >= least);
            }
            _ => match self
                .question(test)
                .filter(|(field, _)| with_maybe || field.decides(test))
                .map(|(field, spans)| (field.columns.get(number), spans))
            {
                Some((Some(column), spans)) => narrow_by(column, test, spans, with_maybe, slots),
                None if with_maybe => {}
                _ => *slots = SlotMask::EMPTY,
            },
        }
    }

    /// The only slabs that can have a match, if some keyword or integer shows them to be at most `most`.
    /// A slab may be listed more than once.
    pub fn holders(&self, filter: &Filter, most: usize) -> Option<Vec<SlabId>> {
        self.holders_of(filter.root(), most)
    }

    fn holders_of(&self, (test, mut children): Condition, most: usize) -> Option<Vec<SlabId>> {
        match *test {
            Test::All => children.fold(None, |fewest: Option<Vec<_>>, child| {
                self.holders_of(child, fewest.as_ref().map_or(most, Vec::len)).or(fewest)
            }),
            Test::AtLeast(1..) => children.try_fold(Vec::new(), |mut all, child| {
                all.extend(self.holders_of(child, most - all.len())?);
                Some(all)
            }),
            _ => {
                let (Field { kind, holders, odd_slabs, .. }, spans) = self.question(test)?;
                let mut numbers = Vec::from_iter(odd_slabs.iter().copied().take(most + 1));
                for &Span { first, last } in spans.iter().filter(|span| span.first <= span.last) {
                    let keys =
                        (coarse_key(*kind, first)?, 0)..=(coarse_key(*kind, last)?, u32::MAX);
                    let room = most.checked_sub(numbers.len())? + 1;
                    numbers.extend(holders.range(keys).take(room).map(|entry| entry.1));
                }
                let slabs = numbers.iter().map(|&number| self.slabs[number as usize]);
                (numbers.len() <= most).then(|| slabs.collect())
            }
        }
    }
}

fn at_least(least: usize, verdicts: impl Iterator<Item = Verdict>) -> Verdict {
    let mut counts = [0; 3];
    for verdict in verdicts {
        counts[verdict as usize] += 1;
        if counts[Verdict::Yes as usize] >= least {
            break;
        }
    }
    match counts {
        [_, _, yes] if yes >= least => Verdict::Yes,
        [_, maybe, yes] if maybe + yes >= least => Verdict::Maybe,
        _ => Verdict::No,
    }
}

/// Whether a slot has the keys that a test needs, of which `spans` are the first.
#[inline]
fn by_keys(column: &Column, slot: usize, test: &Test, spans: &[Span]) -> Verdict {
    if column.is_odd(slot) {
        return Verdict::Maybe;
    }
    if let Some(area) = test.area() {
        return column.best_of(slot, spans, |key| in_area(area, key)).unwrap_or(Verdict::No);
    }
    let has = |spans| column.test(slot, spans) == Some(true);
    if has(spans) && test.further_keys().chunks(1).all(has) { Verdict::Yes } else { Verdict::No }
}

#[inline]
fn in_area(area: &Area, key: u64) -> Verdict {
    area.has_key(key).map_or(Verdict::Maybe, |is_in| if is_in { Verdict::Yes } else { Verdict::No })
}

fn narrow_by(column: &Column, test: &Test, spans: &[Span], with_maybe: bool, slots: &mut SlotMask) {
    let least = if with_maybe { Verdict::Maybe } else { Verdict::Yes };
    if slots.len() <= FEW_SLOTS {
        return retain(slots, |slot| by_keys(column, slot, test, spans) >= least);
    }
    for spans in [spans].into_iter().chain(test.further_keys().chunks(1)) {
        let mut passing = SlotMask::EMPTY;
        column.select(if test.area().is_some() { &[] } else { spans }, with_maybe, &mut passing);
        if let Some(area) = test.area() {
            column.for_each_key(spans, |key, holders| {
                let holders = holders.iter().map(|&slot| usize::from(slot));
                if holders.clone().any(|slot| slots.contains(slot)) && in_area(area, key) >= least {
                    holders.for_each(|slot| passing.insert(slot));
                }
            });
        }
        slots.combine(&passing, |kept, passing| kept & passing);
    }
}

fn retain(slots: &mut SlotMask, passes: impl Fn(usize) -> bool) {
    let all = std::mem::replace(slots, SlotMask::EMPTY);
    all.for_each(|slot| slots.words_mut()[slot / 64] |= u64::from(passes(slot)) << (slot % 64));
}
