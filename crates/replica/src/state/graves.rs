//! The versions with which absent ids were deleted, so that an older write cannot bring one back.
//!
//! Servers share no clock, so a grave's age is counted in *ticks*, which the leader logs while there are any.
//! An election or an outage loses time, and so only makes a grave last longer.

mod runs;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_types::PointKey;
use trellis_types::format::Since;

pub(super) use self::runs::Runs;

pub(crate) const GRAVE_TICK: Duration = Duration::from_secs(60);
/// A day, with an hour to spare for clocks that run fast.
const KEPT_TICKS: u64 = 25 * 60;
/// The graves of so many ticks are kept and forgotten together.
const PERIOD_TICKS: u64 = 3 * 60;
/// A grave takes 25 bytes. A checkpoint may hold as much again, and up to 29 for its encoding.
pub(super) const GRAVE_BYTES: usize = 80;
/// A checkpoint or a backup copies the remains, and encodes them into a buffer that grows by doubling.
pub(crate) const REMAINS_COPIES: usize = 4;
/// What remains take beside their own bytes.
const REMAINS_BYTES: usize = 128;
/// A range's remains end with the one that passes this.
const RANGE_REMAINS_BYTES: usize = 256 << 10;

/// A copy is cheap, since it shares the graves until they change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Graves {
    ticks: u64,
    /// Oldest first, each with the tick at which it began. None is empty, and no id is in two.
    periods: VecDeque<(u64, Runs)>,
    #[serde(with = "Since::<10>")]
    remains: Arc<Remains>,
}

/// What an absent id's directory remembers of it.
#[derive(Clone, Debug, PartialEq)]
pub struct Grave {
    pub version: u64,
    /// [What was written after the delete](trellis_types::stamps::Draft::remains), if anything was.
    pub remains: Bytes,
}

/// The remains of the few graves that have any.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Remains {
    by_id: BTreeMap<PointKey, Bytes>,
    bytes: u64,
    were_ever_kept: bool,
}

impl Graves {
    pub fn is_empty(&self) -> bool {
        self.periods.is_empty()
    }

    pub(crate) fn version_of(&self, id: PointKey) -> Option<u64> {
        self.periods.iter().find_map(|(_, graves)| graves.get(id))
    }

    pub(crate) fn get(&self, id: PointKey) -> Option<Grave> {
        Some(Grave { version: self.version_of(id)?, remains: self.remains_of(id) })
    }

    pub(crate) fn remains_of(&self, id: PointKey) -> Bytes {
        self.remains.by_id.get(&id).cloned().unwrap_or_default()
    }

    pub fn remains_bytes(&self) -> usize {
        self.remains.bytes as usize
    }

    pub fn all_remains(&self) -> impl Iterator<Item = (PointKey, Vec<u8>)> {
        self.remains.by_id.iter().map(|(&id, remains)| (id, remains.to_vec()))
    }

    /// Whether files may hold members of a payload on their account.
    pub(crate) fn have_kept_remains(&self) -> bool {
        self.remains.were_ever_kept
    }

    /// The graves of these ids, in no one order.
    pub fn within(
        &self,
        ids: impl RangeBounds<PointKey> + Clone,
    ) -> impl Iterator<Item = (PointKey, u64)> {
        self.periods.iter().flat_map(move |(_, graves)| graves.range(ids.clone()))
    }

    /// The last id of a range from `first` in which no period has more than `most` graves, and the remains are few enough to
    /// send at once, if that is not so of all the rest.
    pub(crate) fn end_of_range(&self, first: PointKey, most: usize) -> Option<PointKey> {
        let beyond = self.periods.iter().filter_map(|(_, graves)| graves.range(first..).nth(most));
        let mut bytes = 0;
        let heavy = self.remains.by_id.range(first..).find(|(_, remains)| {
            bytes += remains.len();
            bytes > RANGE_REMAINS_BYTES
        });
        beyond.map(|(id, _)| id.previous()).chain(heavy.map(|(&id, _)| id)).min()
    }

    /// Any remains that the id had are dropped.
    pub(crate) fn add(&mut self, id: PointKey, version: u64) {
        let version = self.version_of(id).map_or(version, |known| known.max(version));
        self.remove(id);
        if self.periods.back().is_none_or(|(began, _)| self.ticks - began >= PERIOD_TICKS) {
            self.periods.push_back((self.ticks, Runs::default()));
        }
        let (_, present) = self.periods.back_mut().expect("one has just been added");
        present.insert(id, version);
    }

    /// The id must have a grave, unless `remains` is empty.
    pub(crate) fn set_remains(&mut self, id: PointKey, remains: Bytes) {
        if remains.is_empty() && !self.remains.by_id.contains_key(&id) {
            return;
        }
        let Remains { by_id, bytes, were_ever_kept } = Arc::make_mut(&mut self.remains);
        *bytes -= by_id.remove(&id).map_or(0, |former| former.len() as u64);
        if !remains.is_empty() {
            (*bytes, *were_ever_kept) = (*bytes + remains.len() as u64, true);
            // A slice would keep its whole message in memory.
            by_id.insert(id, Bytes::copy_from_slice(&remains));
        }
    }

    pub(crate) fn remove(&mut self, id: PointKey) {
        self.set_remains(id, Bytes::new());
        self.periods.retain_mut(|(_, graves)| {
            graves.remove(id);
            !graves.is_empty()
        });
    }

    pub(crate) fn tick(&mut self) {
        self.ticks += 1;
        let ticks = self.ticks;
        let is_over = |(began, _): &mut (u64, _)| ticks - *began > PERIOD_TICKS + KEPT_TICKS;
        while let Some((_, graves)) = self.periods.pop_front_if(is_over) {
            let ids = Vec::from_iter(self.remains.by_id.keys().copied());
            for id in ids.into_iter().filter(|&id| graves.get(id).is_some()) {
                self.set_remains(id, Bytes::new());
            }
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let count: usize = self.periods.iter().map(|(_, graves)| graves.len()).sum();
        let remains = REMAINS_BYTES * self.remains.by_id.len() + self.remains.bytes as usize;
        GRAVE_BYTES * count + REMAINS_COPIES * remains
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remains_are_charged_for_and_go_with_their_grave() {
        let (mut graves, [kept, raised]) = (Graves::default(), [1, 2].map(PointKey::integer));
        for id in [kept, raised] {
            graves.add(id, 5);
            graves.set_remains(id, vec![0; RANGE_REMAINS_BYTES + 1].into());
        }
        assert!(graves.memory_bytes() > 4 * RANGE_REMAINS_BYTES);
        assert_eq!(graves.end_of_range(PointKey::default(), 1000), Some(kept));
        graves.add(raised, 9);
        assert_eq!(graves.get(raised), Some(Grave { version: 9, remains: Bytes::new() }));
        (0..=PERIOD_TICKS + KEPT_TICKS).for_each(|_| graves.tick());
        assert_eq!((graves.remains_of(kept).len(), graves.memory_bytes()), (0, 0));
    }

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
