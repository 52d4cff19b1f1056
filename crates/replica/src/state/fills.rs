//! The ids that clients have deleted while an import *fills* their collection, so that no row brings one back.
//!
//! An import begins its fill in every directory before it sends a row. A directory takes a fill's rows only if it
//! has seen every delete since then, or has been told of them with its ids.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use trellis_types::PointKey;

use super::graves::{GRAVE_BYTES, Runs};

/// Each fill's deleted ids, by the fill's number. Their values are not used.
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

    /// Whether the id has been deleted since the fill began, or `None` if there is no such fill.
    pub fn saw_delete(&self, fill: u64, id: PointKey) -> Option<bool> {
        Some(self.0.get(&fill)?.get(id).is_some())
    }

    /// The last id of a range from `first` in which no fill has more than `most` ids, if that is not so of all the rest.
    pub fn end_of_range(&self, first: PointKey, most: usize) -> Option<PointKey> {
        let beyond = self.0.values().filter_map(|deleted| deleted.range(first..).nth(most));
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
        self.0.values_mut().for_each(|deleted| deleted.insert(id, 0));
    }

    /// Every fill, with only those of these ids that are leaving for one recipient.
    pub(super) fn share(
        &self,
        ids: RangeInclusive<PointKey>,
        is_leaving: impl Fn(PointKey) -> bool,
    ) -> Self {
        let mut share = Self::default();
        for (&fill, deleted) in &self.0 {
            let own = share.0.entry(fill).or_default();
            let leaving = deleted.range(ids.clone()).filter(|&(id, _)| is_leaving(id));
            leaving.for_each(|(id, _)| own.insert(id, 0));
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
        self.0.retain(|fill, deleted| {
            let more = share.0.get(fill);
            more.iter().flat_map(|more| more.range(..)).for_each(|(id, _)| deleted.insert(id, 0));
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
        recipient.take_over(donor.share(id(0)..=id(9), |it| it != id(6)), true);
        donor.end(early);
        donor.begin(late);
        recipient.take_over(donor.share(id(10)..=id(19), |_| true), false);

        assert_eq!(Vec::from_iter(recipient.numbers()), [whole]);
        let seen = [5, 6, 15].map(|deleted| recipient.saw_delete(whole, id(deleted)).unwrap());
        assert_eq!(seen, [true, false, true]);
    }
}
