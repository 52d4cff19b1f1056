//! What a replica's columns can say of a filter: for one vertex, for a slab, and for the whole replica.
//!
//! They know nothing of ids, undeclared fields or odd slots, so the logic has three values.

use smallvec::SmallVec;
use trellis_filter::{Area, Condition, Filter, Span, Test, coarse_key};
use trellis_graph::{SLAB_SLOTS, Slab, SlabId};
use trellis_types::Address;
use trellis_vector::prefetch;

use super::column::Column;
use super::grades::{Line, Sieve, prefetch_grades};
use super::{Columns, Field, SlotMask};

/// So few slots are tested one by one, which touches less memory than a search of the column.
const FEW_SLOTS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    No,
    /// Only the record and its payload can tell.
    Maybe,
    Yes,
}

/// A filter, made ready for one replica's columns.
pub struct Matcher<'a> {
    columns: &'a Columns,
    filter: &'a Filter,
    /// By the position of each of the filter's tests. There are none if it is for one vertex only.
    sieves: Vec<Option<(Question<'a>, Sieve)>>,
    /// The conditions that must all hold, each with about how many slots pass it, the fewest first.
    conditions: SmallVec<[(usize, Condition<'a>); 4]>,
}

/// A test of a field that has columns.
#[derive(Clone, Copy)]
struct Question<'a> {
    field: &'a Field,
    /// A point needs one of these keys to pass.
    spans: &'a [Span],
    /// Whether it is then sure to.
    is_decisive: bool,
}

/// Which slots a selection keeps.
#[derive(Clone, Copy)]
struct Keep {
    /// Those in doubt, besides those that surely match.
    doubts: bool,
    /// Whether a slot is in doubt as soon as its grade does not tell.
    is_rough: bool,
}

impl Columns {
    fn question<'a>(&'a self, test: &'a Test) -> Option<Question<'a>> {
        self.fields.iter().find_map(|field| {
            let spans = test.needed_keys(&field.path, field.kind, &field.shapes)?;
            let is_decisive = test.is_decided_by_keys(field.kind, &field.shapes);
            Some(Question { field, spans, is_decisive })
        })
    }

    #[inline]
    fn number_of(&self, slab: SlabId) -> usize {
        self.numbers.get(&slab).map_or(usize::MAX, |&number| number as usize)
    }

    pub fn matcher<'a>(&'a self, filter: &'a Filter) -> Matcher<'a> {
        let sieve = |test: &'a Test| {
            let question = self.question(test)?;
            let judge = |keys| test.area().map_or(Verdict::Maybe, |area| in_area(area, keys));
            let needs_more = test.area().is_some() || !test.further_keys().is_empty();
            let judge = needs_more.then_some(&judge as &dyn Fn(Span) -> Verdict);
            Some((question, question.field.grades.sieve(question.spans, judge)))
        };
        let sieves = filter.tests().map(sieve).collect();
        let mut matcher = Matcher { columns: self, filter, sieves, conditions: SmallVec::new() };
        matcher.add_conditions(filter.root());
        matcher.conditions.sort_by_key(|&(breadth, _)| breadth);
        matcher
    }

    /// Whether a live vertex matches. A [`Matcher`] is quicker for more than a few.
    pub fn verdict(&self, filter: &Filter, vertex: Address) -> Verdict {
        let (sieves, conditions) = Default::default();
        let (slab, slot) = SlabId::of(vertex);
        let matcher = Matcher { columns: self, filter, sieves, conditions };
        matcher.judge(filter.root(), self.number_of(slab), slot)
    }

    /// Whether every verdict is yes or no, but for odd slots and places on an area's border.
    pub fn can_decide(&self, filter: &Filter) -> bool {
        let is_logic = |test: &Test| matches!(test, Test::All | Test::AtLeast(_) | Test::NoneOf);
        let is_decided = |test| self.question(test).is_some_and(|question| question.is_decisive);
        filter.tests().all(|test| is_logic(test) || is_decided(test))
    }

    /// Visits each key in `spans` that a slab has in the field of a test, with slots that have it.
    pub(crate) fn for_each_key(
        &self,
        (test, spans): (&Test, &[Span]),
        slab: SlabId,
        visit: impl FnMut(u64, &[u16]),
    ) {
        let field = self.question(test).map(|question| question.field);
        let Some(column) = field.and_then(|field| field.columns.get(self.number_of(slab))) else {
            return;
        };
        column.for_each_key(spans, visit);
    }
}

impl<'a> Matcher<'a> {
    fn add_conditions(&mut self, condition @ (test, children): Condition<'a>) {
        match test {
            Test::All => children.for_each(|child| self.add_conditions(child)),
            _ => self.conditions.push((self.breadth(condition), condition)),
        }
    }

    /// The most slots that may pass a condition, by the histograms.
    fn breadth(&self, (test, children): Condition) -> usize {
        let breadths = children.map(|child| self.breadth(child));
        match test {
            Test::All => breadths.min().unwrap_or(usize::MAX),
            Test::AtLeast(1..) => breadths.fold(0, usize::saturating_add),
            _ => self.sieve(test).map_or(usize::MAX, |(_, sieve)| sieve.possible.slots),
        }
    }

    /// About how many of so many `live` vertices match, if the conditions have nothing to do with each other.
    pub fn expected_matches(&self, live: usize) -> f32 {
        let share = |&(breadth, _): &(usize, _)| breadth.min(live) as f32 / live.max(1) as f32;
        live as f32 * self.conditions.iter().map(share).product::<f32>()
    }

    #[inline]
    fn sieve(&self, test: &Test) -> Option<&(Question<'a>, Sieve)> {
        self.sieves.get(self.filter.position(test)?)?.as_ref()
    }

    /// Whether a live vertex matches.
    #[inline]
    pub fn verdict(&self, vertex: Address) -> Verdict {
        let (slab, slot) = SlabId::of(vertex);
        let number = self.columns.number_of(slab);
        all(self.conditions.iter().map(|&(_, condition)| self.judge(condition, number, slot)))
    }

    /// Prefetches what the [verdict](Self::verdict) on a vertex will read first.
    #[inline]
    pub fn prefetch(&self, vertex: Address) {
        let (slab, slot) = SlabId::of(vertex);
        let number = self.columns.number_of(slab);
        for (Question { field, .. }, sieve) in self.sieves.iter().flatten().take(4) {
            field.grades.of_slab(number).and_then(|lines| lines.get(slot / 64)).map(prefetch);
            let column = field.columns.get(number).filter(|_| sieve.is_coarse());
            column.inspect(|column| column.prefetch_rank(slot));
        }
    }

    fn judge(&self, (test, children): Condition<'a>, number: usize, slot: usize) -> Verdict {
        let verdicts = children.map(|child| self.judge(child, number, slot));
        match *test {
            Test::All => all(verdicts),
            Test::AtLeast(least) => at_least(least, verdicts),
            Test::NoneOf => {
                [Verdict::Yes, Verdict::Maybe, Verdict::No][at_least(1, verdicts) as usize]
            }
            _ => {
                let (question, rough) = match self.sieve(test) {
                    Some((question, sieve)) => {
                        let lines = question.field.grades.of_slab(number);
                        (Some(*question), lines.map(|lines| sieve.verdict(lines, slot)))
                    }
                    None if self.sieves.is_empty() => (self.columns.question(test), None),
                    None => (None, None),
                };
                let Some(Question { field, spans, is_decisive }) = question else {
                    return Verdict::Maybe;
                };
                let verdict = rough.filter(|&it| it != Verdict::Maybe).unwrap_or_else(|| {
                    let column = field.columns.get(number);
                    column.map_or(Verdict::No, |column| by_keys(column, slot, test, spans))
                });
                verdict.min(if is_decisive { Verdict::Yes } else { Verdict::Maybe })
            }
        }
    }

    /// Those of a slab's first `slots` that may match. They need not be live.
    pub fn select(&self, slab: SlabId, slots: usize) -> SlotMask {
        self.select_by(slab, slots, Keep { doubts: true, is_rough: false })
    }

    /// Those that match for sure.
    pub fn select_surely(&self, slab: SlabId, slots: usize) -> SlotMask {
        self.select_by(slab, slots, Keep { doubts: false, is_rough: false })
    }

    /// The live slots that match for sure, and those that are in doubt.
    pub(crate) fn select_live(&self, slab: &Slab) -> (SlotMask, SlotMask) {
        let mut possible = self.select(slab.id(), slab.slots());
        // Only live vertices have keys, so few filters need their rows.
        let takes_keyless = self.judge(self.filter.root(), usize::MAX, 0) != Verdict::No;
        if takes_keyless && slab.counts().live() < slab.slots() {
            possible.retain(|slot| slab.state(slot).is_live());
        }
        let is_sure = |(question, _): &(Question, _)| question.field.odd_slabs.is_empty();
        if possible.is_empty()
            || self.columns.can_decide(self.filter)
                && self.sieves.iter().flatten().all(is_sure)
                && self.filter.tests().all(|test| test.area().is_none())
        {
            return (possible, SlotMask::EMPTY);
        }
        let mut sure = self.select_surely(slab.id(), slab.slots());
        sure.combine(&possible, |sure, possible| sure & possible);
        possible.combine(&sure, |possible, sure| possible & !sure);
        (sure, possible)
    }

    fn select_by(&self, slab: SlabId, slots: usize, keep: Keep) -> SlotMask {
        let (mut mask, number) = (SlotMask::first(slots), self.columns.number_of(slab));
        for &(_, condition) in &self.conditions {
            self.narrow(condition, number, keep, &mut mask);
        }
        mask
    }

    /// Sets `masks` to what [`Self::select`] gives for each slab, and to a few more slots that only their verdicts
    /// rule out. The slabs may be of different replicas. Each condition is put to them all, so that their cache
    /// misses overlap.
    pub fn select_roughly(slabs: &[(&Self, SlabId, usize)], masks: &mut Vec<SlotMask>) {
        masks.clear();
        masks.extend(slabs.iter().map(|&(_, _, slots)| SlotMask::first(slots)));
        let number = |&(matcher, slab, _): &(&Self, _, _)| matcher.columns.number_of(slab);
        let numbers = SmallVec::<[_; 32]>::from_iter(slabs.iter().map(number));
        for nth in 0..slabs.first().map_or(0, |slab| slab.0.conditions.len()) {
            let each = || slabs.iter().zip(&numbers).map(|(slab, &number)| (slab.0, number));
            for ((matcher, number), mask) in each().zip(&*masks) {
                matcher.prefetch_slab(matcher.conditions[nth].1, number, mask);
            }
            for ((matcher, number), mask) in each().zip(&mut *masks) {
                let keep = Keep { doubts: true, is_rough: true };
                matcher.narrow(matcher.conditions[nth].1, number, keep, mask);
            }
        }
    }

    fn prefetch_slab(&self, (test, children): Condition, number: usize, slots: &SlotMask) {
        let Some((Question { field, .. }, sieve)) = self.sieve(test) else {
            return children.take(4).for_each(|child| self.prefetch_slab(child, number, slots));
        };
        match grades_for(field, sieve, number, slots) {
            Some(lines) => prefetch_grades(lines, slots),
            None => field.columns.get(number).into_iter().for_each(Column::prefetch_probes),
        }
    }

    fn narrow(&self, (test, children): Condition, number: usize, keep: Keep, slots: &mut SlotMask) {
        if slots.is_empty() {
            return;
        }
        let passing = |child, keep, among: &SlotMask| {
            let mut passing = among.clone();
            self.narrow(child, number, keep, &mut passing);
            passing
        };
        let drop_passing = |keep, slots: &mut SlotMask| {
            for child in children {
                slots.combine(&passing(child, keep, slots), |kept, passing| kept & !passing);
            }
        };
        match *test {
            Test::All => children.for_each(|child| self.narrow(child, number, keep, slots)),
            Test::NoneOf => drop_passing(Keep { doubts: !keep.doubts, ..keep }, slots),
            Test::AtLeast(1) => {
                let mut failing = slots.clone();
                drop_passing(keep, &mut failing);
                slots.combine(&failing, |kept, failing| kept & !failing);
            }
            Test::AtLeast(least) => {
                let mut counts = vec![0u16; SLAB_SLOTS];
                for child in children {
                    passing(child, keep, slots).for_each(|slot| counts[slot] += 1);
                }
                slots.retain(|slot| usize::from(counts[slot]) >= least);
            }
            _ => match self.sieve(test).filter(|(question, _)| keep.doubts || question.is_decisive)
            {
                Some((question, sieve)) => narrow_by((test, question, sieve), number, keep, slots),
                None if keep.doubts => {}
                None => *slots = SlotMask::EMPTY,
            },
        }
    }

    /// The only slabs that can have a match, if some keyword or integer shows them to be at most `most`.
    /// A slab may be listed more than once.
    pub fn holders(&self, most: usize) -> Option<Vec<SlabId>> {
        self.fewest_holders(self.conditions.iter().map(|&(_, condition)| condition), most)
    }

    fn fewest_holders(
        &self,
        conditions: impl Iterator<Item = Condition<'a>>,
        most: usize,
    ) -> Option<Vec<SlabId>> {
        conditions.fold(None, |fewest: Option<Vec<_>>, condition| {
            self.holders_of(condition, fewest.as_ref().map_or(most, Vec::len)).or(fewest)
        })
    }

    fn holders_of(&self, (test, mut children): Condition<'a>, most: usize) -> Option<Vec<SlabId>> {
        match *test {
            Test::All => self.fewest_holders(children, most),
            Test::AtLeast(1..) => children.try_fold(Vec::new(), |mut all, child| {
                all.extend(self.holders_of(child, most - all.len())?);
                Some(all)
            }),
            _ => {
                let &(Question { field, spans, .. }, ref sieve) = self.sieve(test)?;
                let Field { kind, holders, odd_slabs, grades, columns, .. } = field;
                if sieve.possible.is_empty() && grades.has_all(columns) {
                    return Some(Vec::new());
                }
                if sieve.sure.slots > most * SLAB_SLOTS {
                    return None;
                }
                let mut numbers = Vec::from_iter(odd_slabs.iter().copied().take(most + 1));
                for &Span { first, last } in spans.iter().filter(|span| span.first <= span.last) {
                    let keys =
                        (coarse_key(*kind, first)?, 0)..=(coarse_key(*kind, last)?, u32::MAX);
                    let room = most.checked_sub(numbers.len())? + 1;
                    numbers.extend(holders.range(keys).take(room).map(|entry| entry.1));
                }
                let slabs = numbers.iter().map(|&number| self.columns.slabs[number as usize]);
                (numbers.len() <= most).then(|| slabs.collect())
            }
        }
    }
}

#[inline]
fn all(mut verdicts: impl Iterator<Item = Verdict>) -> Verdict {
    verdicts
        .try_fold(Verdict::Yes, |all, one| (one != Verdict::No).then(|| all.min(one)))
        .unwrap_or(Verdict::No)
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
        let judge = |key| in_area(area, Span { first: key, last: key });
        return column.best_of(slot, spans, judge);
    }
    let has = |spans| column.test(slot, spans) == Some(true);
    if has(spans) && test.further_keys().chunks(1).all(has) { Verdict::Yes } else { Verdict::No }
}

#[inline]
fn in_area(area: &Area, keys: Span) -> Verdict {
    area.has_keys(keys)
        .map_or(Verdict::Maybe, |is_in| if is_in { Verdict::Yes } else { Verdict::No })
}

/// A slab's grades, if they are the quickest way to test these slots.
#[inline]
fn grades_for<'a>(
    field: &'a Field,
    sieve: &Sieve,
    number: usize,
    slots: &SlotMask,
) -> Option<&'a [Line]> {
    field.grades.of_slab(number).filter(|_| !sieve.is_coarse() || slots.len() <= FEW_SLOTS)
}

fn narrow_by(
    (test, &Question { field, spans, .. }, sieve): (&Test, &Question, &Sieve),
    number: usize,
    keep: Keep,
    slots: &mut SlotMask,
) {
    let Some(column) = field.columns.get(number) else { return *slots = SlotMask::EMPTY };
    let least = if keep.doubts { Verdict::Maybe } else { Verdict::Yes };
    let passes = |slot| by_keys(column, slot, test, spans) >= least;
    if let Some(lines) = grades_for(field, sieve, number, slots) {
        if sieve.doubtful.is_empty() || keep.is_rough && !sieve.is_coarse() {
            return if keep.doubts { &sieve.possible } else { &sieve.sure }.narrow(lines, slots);
        }
        let mut doubtful = slots.clone();
        sieve.doubtful.narrow(lines, &mut doubtful);
        doubtful.for_each(|slot| column.prefetch_rank(slot));
        sieve.sure.narrow(lines, slots);
        doubtful.for_each(|slot| column.prefetch_key(slot));
        doubtful.retain(passes);
        return slots.combine(&doubtful, |sure, passing| sure | passing);
    }
    if slots.len() <= FEW_SLOTS {
        return slots.retain(passes);
    }
    let counts = test.area().map(|area| {
        move |keys: Span| area.has_keys(keys).or((keys.first == keys.last).then_some(keep.doubts))
    });
    for spans in [spans].into_iter().chain(test.further_keys().chunks(1)) {
        let mut passing = SlotMask::EMPTY;
        column.select((spans, counts), (slots, keep.doubts), &mut passing);
        slots.combine(&passing, |kept, passing| kept & passing);
        if !test.further_keys().is_empty() && slots.is_empty() {
            return;
        }
    }
}
