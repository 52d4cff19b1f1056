//! What clients have done while an import *fills* their collection, and that the points themselves do not show: the ids
//! that they have deleted, and those that they have written both with and without versions. No row may undo either.
//!
//! An import begins its fill in every directory before it sends a row. A directory takes a fill's rows only if it
//! has seen every such write since then, or has been told of them with its ids.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use trellis_types::PointKey;

use super::graves::{GRAVE_BYTES, Runs};

const DELETED: u64 = 0;
const MIXED: u64 = 1;

/// The last write of an id that a fill has had to remember.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Seen {
    Nothing,
    Delete,
    /// It left the point with versions, and yet with something that no version wrote.
    Mixing,
}

/// Each fill's ids that are [`DELETED`] or [`MIXED`], by the fill's number.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fills(BTreeMap<u64, Runs>);

impl Fills {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }

    pub fn has(&self, fill: u64) -> bool {
        self.0.contains_key(&fill)
    }

    /// `None` if there is no such fill.
    pub fn seen(&self, fill: u64, id: PointKey) -> Option<Seen> {
        Some(match self.0.get(&fill)?.get(id) {
            None => Seen::Nothing,
            Some(DELETED) => Seen::Delete,
            Some(_) => Seen::Mixing,
        })
    }

    /// The last id of a range from `first` in which no fill has more than `most` ids, if that is not so of all the rest.
    pub fn end_of_range(&self, first: PointKey, most: usize) -> Option<PointKey> {
        let beyond = self.0.values().filter_map(|noted| noted.range(first..).nth(most));
        beyond.map(|(id, _)| id.previous()).min()
    }

    pub fn memory_bytes(&self) -> usize {
        GRAVE_BYTES * self.0.values().map(Runs::len).sum::<usize>()
    }

    pub(super) fn begin(&mut self, fill: u64) {
        self.0.entry(fill).or_default();
    }

    pub(super) fn end(&mut self, fill: u64) {
        self.0.remove(&fill);
    }

    pub(super) fn note_delete(&mut self, id: PointKey) {
        self.0.values_mut().for_each(|noted| noted.insert(id, DELETED));
    }

    pub(super) fn note_mixing(&mut self, id: PointKey) {
        self.0.values_mut().for_each(|noted| noted.insert(id, MIXED));
    }

    /// Every fill, with only those of these ids that are leaving for one recipient.
    pub(super) fn share(
        &self,
        ids: RangeInclusive<PointKey>,
        is_leaving: impl Fn(PointKey) -> bool,
    ) -> Self {
        let mut share = Self::default();
        for (&fill, noted) in &self.0 {
            let own = share.0.entry(fill).or_default();
            let leaving = noted.range(ids.clone()).filter(|&(id, _)| is_leaving(id));
            leaving.for_each(|(id, what)| own.insert(id, what));
        }
        share
    }

    /// Takes in a donor's [share](Self::share). A fill goes on only if it has come with every range, since
    /// otherwise some ids may have been deleted unseen.
    pub(super) fn take_over(&mut self, share: Self, is_first_range: bool) {
        if is_first_range {
            *self = share;
            return;
        }
        self.0.retain(|fill, noted| {
            let more = share.0.get(fill);
            more.iter()
                .flat_map(|more| more.range(..))
                .for_each(|(id, what)| noted.insert(id, what));
            more.is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recipient_goes_on_only_with_the_fills_that_came_with_every_range() {
        let ([early, whole, late], id) = ([1, 2, 3], PointKey::integer);
        let (mut donor, mut recipient) = (Fills::default(), Fills::default());
        [early, whole].into_iter().for_each(|fill| donor.begin(fill));
        [5, 6, 15].into_iter().for_each(|deleted| donor.note_delete(id(deleted)));
        [7, 17].into_iter().for_each(|mixed| donor.note_mixing(id(mixed)));
        recipient.take_over(donor.share(id(0)..=id(9), |it| it != id(6)), true);
        donor.end(early);
        donor.begin(late);
        recipient.take_over(donor.share(id(10)..=id(19), |_| true), false);

        assert_eq!(Vec::from_iter(recipient.numbers()), [whole]);
        let seen = [5, 6, 15, 7, 17].map(|it| recipient.seen(whole, id(it)).unwrap());
        assert_eq!(seen, [Seen::Delete, Seen::Nothing, Seen::Delete, Seen::Mixing, Seen::Mixing]);
    }
}
