//! Listing the matches of a narrow filter in many slabs at once, without a pass over any column.
//!
//! The posting lists of the first condition give a few slots in each slab, and the other conditions test just
//! those. Every step is a loop of its own over the batch, which prefetches what the next one reads.

use trellis_filter::{Condition, Filter, Span};
use trellis_graph::SlabId;
use trellis_types::Address;
use trellis_vector::prefetch;

use super::column::Column;
use super::{Columns, Verdict};

/// If the first condition leaves more of a slab's slots than this, passes over its columns are quicker.
const MOST_SLOTS: usize = 256;

/// One slab of a batch, with its number in its replica's columns.
type Numbered<'a> = (&'a Columns, usize);
/// A slab's position in the batch, and one of its slots.
type Candidate = (u16, u16);

impl Columns {
    /// Gives the vertices of these slabs that may match, some perhaps twice. A slab for which that would be
    /// slow goes to `broad` instead. The slabs may be of different replicas.
    pub fn list_all<'s, 'c>(
        filter: &Filter,
        slabs: &'s [(&'c Self, SlabId)],
        broad: &mut Vec<SlabId>,
    ) -> impl ExactSizeIterator<Item = Address> + use<'s, 'c> {
        let numbered = Vec::from_iter(slabs.iter().map(|&(of, slab)| (of, of.number_of(slab))));
        let mut conditions = filter.root().1;
        let first = conditions.next().unwrap_or(filter.root());
        let mut open = candidates(first, &numbered, |at| broad.push(slabs[at].1));
        if needs_more_than_a_key(first) {
            keep_passing(first, &numbered, &mut open);
        }
        conditions.for_each(|condition| keep_passing(condition, &numbered, &mut open));
        open.into_iter().map(|(at, slot)| slabs[usize::from(at)].1.address(slot.into()))
    }
}

fn needs_more_than_a_key((test, _): Condition) -> bool {
    test.area().is_some() || !test.further_keys().is_empty()
}

/// For each slab, the column that answers a condition, if it has one, and the keys that pass.
fn columns_for<'a>(
    condition: Condition<'a>,
    slabs: &[Numbered<'a>],
) -> Vec<Option<(&'a Column, &'a [Span])>> {
    let column = |&(columns, number): &Numbered<'a>| {
        let (field, spans) = columns.question(condition.0)?;
        Some((field.columns.get(number).inspect(|&column| prefetch(column))?, spans))
    };
    slabs.iter().map(column).collect()
}

fn candidates(
    first: Condition,
    slabs: &[Numbered],
    mut is_broad: impl FnMut(usize),
) -> Vec<Candidate> {
    let mut narrow = Vec::with_capacity(slabs.len());
    for (at, found) in columns_for(first, slabs).into_iter().enumerate() {
        let Some((column, spans)) = found.filter(|(column, _)| column.odd_slots() == 0) else {
            is_broad(at);
            continue;
        };
        let bracket = column.bracket(spans);
        column.prefetch_edges(&bracket);
        narrow.push((at, column, spans, bracket));
    }
    let hulls = Vec::from_iter(
        narrow.iter().map(|(_, column, spans, bracket)| column.hull(bracket, spans)),
    );
    let (mut lists, mut total) = (Vec::with_capacity(narrow.len()), 0);
    for (&(at, column, spans, _), hull) in narrow.iter().zip(hulls) {
        let (known, mut slots) = (lists.len(), 0);
        column.lists(hull, spans, |list| {
            slots += list.len();
            if !list.is_empty() && slots <= MOST_SLOTS {
                prefetch(list);
                lists.push((at as u16, list));
            }
        });
        if slots > MOST_SLOTS {
            lists.truncate(known);
            is_broad(at);
        } else {
            total += slots;
        }
    }
    let mut open = Vec::with_capacity(total);
    lists.into_iter().for_each(|(at, list)| open.extend(list.iter().map(|&slot| (at, slot))));
    open
}

fn keep_passing(condition: Condition, slabs: &[Numbered], open: &mut Vec<Candidate>) {
    if open.is_empty() {
        return;
    }
    if needs_more_than_a_key(condition) {
        return open.retain(|&(at, slot)| {
            let (columns, number) = slabs[usize::from(at)];
            columns.judge(condition, number, slot.into()) != Verdict::No
        });
    }
    let columns = columns_for(condition, slabs);
    let by_slab =
        || open.chunk_by(|a, b| a.0 == b.0).map(|run| (columns[usize::from(run[0].0)], run));
    for (found, run) in by_slab() {
        if let Some((column, _)) = found {
            run.iter().for_each(|&(_, slot)| column.prefetch_rank(slot.into()));
        }
    }
    // The outcomes are random, so they are sorted into two lists without a branch.
    let (mut passing, mut in_doubt) = (open.clone(), open.clone());
    let (mut passed, mut doubts) = (0, 0);
    for (found, run) in by_slab() {
        let found = found.map(|(column, spans)| (column, column.bracket(spans)));
        for &candidate in run {
            let known = found
                .as_ref()
                .and_then(|(column, bracket)| column.test_by_rank(candidate.1.into(), bracket));
            (passing[passed], in_doubt[doubts]) = (candidate, candidate);
            passed += usize::from(known == Some(true));
            doubts += usize::from(known.is_none());
        }
    }
    passing.truncate(passed);
    for &(at, slot) in &in_doubt[..doubts] {
        columns[usize::from(at)].inspect(|(column, _)| column.prefetch_key(slot.into()));
    }
    passing.extend(in_doubt[..doubts].iter().filter(|&&(at, slot)| {
        let (at, slot) = (usize::from(at), usize::from(slot));
        match columns[at] {
            Some((column, spans)) => column.test(slot, spans) != Some(false),
            None => slabs[at].0.judge(condition, slabs[at].1, slot) != Verdict::No,
        }
    }));
    *open = passing;
}
