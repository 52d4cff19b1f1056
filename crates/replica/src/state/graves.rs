//! The versions with which absent ids were deleted, so that an older write cannot bring one back.
//!
//! Servers share no clock, so a grave's age is counted in *ticks*, which the leader logs while there are any.
//! An election or an outage loses time, and so only makes a grave last longer.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::PointKey;

pub(crate) const GRAVE_TICK: Duration = Duration::from_secs(60);
/// A day, with an hour to spare for clocks that run fast.
const KEPT_TICKS: u64 = 25 * 60;
/// The graves of so many ticks are kept and forgotten together.
const PERIOD_TICKS: u64 = 3 * 60;
/// What a grave takes, with its share of the B-tree's half-empty nodes.
const GRAVE_BYTES: usize = 48;

/// A copy is cheap, since it shares the periods until they change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Graves {
    ticks: u64,
    /// Oldest first, each with the tick at which it began. None is empty, and no id is in two.
    periods: VecDeque<(u64, Arc<BTreeMap<PointKey, u64>>)>,
}

impl Graves {
    pub fn is_empty(&self) -> bool {
        self.periods.is_empty()
    }

    pub(crate) fn version_of(&self, id: PointKey) -> Option<u64> {
        self.periods.iter().find_map(|(_, graves)| graves.get(&id).copied())
    }

    /// The graves of these ids, in no one order.
    pub fn within(
        &self,
        ids: impl RangeBounds<PointKey> + Clone,
    ) -> impl Iterator<Item = (PointKey, u64)> {
        let graves = self.periods.iter().flat_map(move |(_, graves)| graves.range(ids.clone()));
        graves.map(|(&id, &version)| (id, version))
    }

    /// The last id of a range from `first` in which no period has more than `most` graves, if any has more.
    pub(crate) fn end_of_range(&self, first: PointKey, most: usize) -> Option<PointKey> {
        let beyond = self.periods.iter().filter_map(|(_, graves)| graves.range(first..).nth(most));
        beyond.map(|(id, _)| id.previous()).min()
    }

    pub(crate) fn add(&mut self, id: PointKey, version: u64) {
        let version = self.version_of(id).map_or(version, |known| known.max(version));
        self.remove(id);
        if self.periods.back().is_none_or(|(began, _)| self.ticks - began >= PERIOD_TICKS) {
            self.periods.push_back((self.ticks, Arc::default()));
        }
        let (_, present) = self.periods.back_mut().expect("one has just been added");
        Arc::make_mut(present).insert(id, version);
    }

    pub(crate) fn remove(&mut self, id: PointKey) {
        self.periods.retain_mut(|(_, graves)| {
            if graves.contains_key(&id) {
                Arc::make_mut(graves).remove(&id);
            }
            !graves.is_empty()
        });
    }

    pub(crate) fn tick(&mut self) {
        self.ticks += 1;
        self.periods.retain(|(began, _)| self.ticks - began <= PERIOD_TICKS + KEPT_TICKS);
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.periods.iter().map(|(_, graves)| GRAVE_BYTES * graves.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grave_lasts_over_25_hours_and_at_most_29() {
        let mut graves = Graves::default();
        let hours = |count: u64| count * 3600 / GRAVE_TICK.as_secs();
        for tick in 0..hours(60) {
            if tick < hours(30) {
                graves.add(tick.into(), tick);
            }
            graves.tick();
            let kept =
                |hours_ago| Some(graves.version_of(tick.checked_sub(hours(hours_ago))?.into()));
            assert!(
                tick >= hours(55) || kept(25).is_none_or(|version| version.is_some()),
                "{tick}"
            );
            assert_eq!(kept(29).flatten(), None, "{tick}");
        }
        assert!(graves.is_empty());
    }
}
