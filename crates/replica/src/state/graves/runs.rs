//! A sorted map from ids to versions, in short runs that its copies share.
//!
//! A checkpoint holds a copy while the map goes on changing. A change then copies one run, and not the whole map.

use std::fmt;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use serde::de::{MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trellis_types::PointKey;

const MAX_RUN: usize = 1024;
/// A run's room grows and shrinks in steps of so many entries, so that little of it is unused.
const STEP: usize = 32;

/// It is encoded as a map.
#[derive(Clone, Debug, Default)]
pub(in crate::state) struct Runs {
    /// None is empty.
    runs: Vec<Arc<Vec<(PointKey, u64)>>>,
    len: usize,
}

impl Runs {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, id: PointKey) -> Option<u64> {
        let (run, at) = self.find(id);
        Some(self.runs[run..].first()?[at.ok()?].1)
    }

    pub fn range(&self, ids: impl RangeBounds<PointKey>) -> impl Iterator<Item = (PointKey, u64)> {
        let ids = (ids.start_bound().cloned(), ids.end_bound().cloned());
        let first = match ids.0 {
            Bound::Included(id) | Bound::Excluded(id) => self.find(id).0,
            Bound::Unbounded => 0,
        };
        let entries = self.runs[first..].iter().flat_map(|run| run.iter().copied());
        let entries = entries.skip_while(move |(id, _)| !(ids.0, Bound::Unbounded).contains(id));
        entries.take_while(move |(id, _)| ids.contains(id))
    }

    pub fn insert(&mut self, id: PointKey, version: u64) {
        if self.runs.is_empty() {
            self.runs.push(Arc::default());
        }
        let (index, at) = self.find(id);
        let run = Arc::make_mut(&mut self.runs[index]);
        match at {
            Ok(at) => run[at].1 = version,
            Err(at) => {
                run.reserve_exact(if run.len() == run.capacity() { STEP } else { 0 });
                run.insert(at, (id, version));
                self.len += 1;
            }
        }
        if run.len() > MAX_RUN {
            let later = run.split_off(MAX_RUN / 2);
            run.shrink_to_fit();
            self.runs.insert(index + 1, later.into());
        }
    }

    pub fn remove(&mut self, id: PointKey) {
        let (index, Ok(at)) = self.find(id) else { return };
        let run = Arc::make_mut(&mut self.runs[index]);
        run.remove(at);
        run.shrink_to(run.len().next_multiple_of(STEP) + STEP);
        self.len -= 1;
        if run.is_empty() {
            self.runs.remove(index);
        }
    }

    /// The run that an id belongs in, and its place there.
    fn find(&self, id: PointKey) -> (usize, Result<usize, usize>) {
        let later = self.runs.get(1..).unwrap_or_default();
        let index = later.partition_point(|run| run[0].0 <= id);
        let search = |run: &Arc<Vec<(PointKey, u64)>>| run.binary_search_by_key(&id, |it| it.0);
        (index, self.runs.get(index).map_or(Err(0), search))
    }
}

impl PartialEq for Runs {
    fn eq(&self, other: &Self) -> bool {
        self.range(..).eq(other.range(..))
    }
}

impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.range(..).try_for_each(|(id, version)| map.serialize_entry(&id, &version))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Runs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Runs {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map from ids to versions")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((id, version)) = map.next_entry()? {
            self.insert(id, version);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_map_and_a_change_leaves_a_copy_all_runs_but_one() {
        let (mut runs, mut map) = (Runs::default(), BTreeMap::new());
        let rng = &mut StdRng::seed_from_u64(1);
        for version in 0..60_000 {
            let id = PointKey::integer(rng.random_range(0..30_000));
            assert_eq!(runs.get(id), map.get(&id).copied());
            match rng.random_bool(0.7) {
                true => (runs.insert(id, version), map.insert(id, version)),
                false => (runs.remove(id), map.remove(&id)),
            };
        }
        let some = PointKey::integer(5000)..=PointKey::integer(9000);
        assert!(runs.range(some.clone()).eq(map.range(some).map(|(&id, &it)| (id, it))));
        assert!(runs.range(..).eq(map.clone()) && runs.len() == map.len());
        let room: usize = runs.runs.iter().map(|run| run.capacity()).sum();
        assert!(room < map.len() * 9 / 8, "{room}");

        let copy = runs.clone();
        runs.insert(PointKey::integer(7), 0);
        assert_eq!(copy.runs.iter().filter(|run| Arc::strong_count(run) == 1).count(), 1);
        map.keys().for_each(|&id| runs.remove(id));
        assert!(runs.len() <= 1 && copy.range(..).eq(map));
    }
}
