//! A map with a value for each of a collection's partitions, which every write looks up a dozen times.
//!
//! The control thread's caches are cold, so a lookup in a B-tree waits for memory three or four times.
//! But a collection's partitions mostly have consecutive ids, so here it goes straight to its entry.

use std::collections::BTreeMap;
use std::ops::Index;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trellis_types::PartitionId;

/// It is encoded as a `BTreeMap` is.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ByPartition<T> {
    /// Ascending by id.
    entries: Vec<(PartitionId, T)>,
    first_id: u32,
}

impl<T> ByPartition<T> {
    fn position(&self, id: PartitionId) -> Result<usize, usize> {
        let guess = id.0.wrapping_sub(self.first_id) as usize;
        match self.entries.get(guess) {
            Some(entry) if entry.0 == id => Ok(guess),
            _ => self.entries.binary_search_by_key(&id, |entry| entry.0),
        }
    }

    pub fn get(&self, id: &PartitionId) -> Option<&T> {
        self.position(*id).ok().map(|at| &self.entries[at].1)
    }

    pub fn get_mut(&mut self, id: &PartitionId) -> Option<&mut T> {
        self.position(*id).ok().map(|at| &mut self.entries[at].1)
    }

    /// A partition's value, which is added if there is none.
    pub fn of(&mut self, id: PartitionId) -> &mut T
    where
        T: Default,
    {
        let at = self.position(id).unwrap_or_else(|at| {
            self.entries.insert(at, (id, T::default()));
            self.first_id = self.entries[0].0.0;
            at
        });
        &mut self.entries[at].1
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PartitionId, &T)> {
        self.entries.iter().map(|(id, value)| (id, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (PartitionId, &mut T)> {
        self.entries.iter_mut().map(|(id, value)| (*id, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().map(|(_, value)| value)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&PartitionId) -> bool) {
        self.entries.retain(|(id, _)| is_kept(id));
        *self = Self::from_sorted(std::mem::take(&mut self.entries));
    }

    fn from_sorted(entries: Vec<(PartitionId, T)>) -> Self {
        Self { first_id: entries.first().map_or(0, |(id, _)| id.0), entries }
    }
}

impl<T> Index<&PartitionId> for ByPartition<T> {
    type Output = T;

    fn index(&self, id: &PartitionId) -> &T {
        self.get(id).expect("the partition has a value")
    }
}

impl<T: Serialize> Serialize for ByPartition<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ByPartition<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::from_sorted(BTreeMap::deserialize(deserializer)?.into_iter().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_tree_whether_or_not_ids_are_consecutive() {
        let (mut map, mut tree) = (ByPartition::<u32>::default(), BTreeMap::<_, u32>::new());
        for step in 0..400 {
            let id = PartitionId(5 + (step * 17 + 9) % 40);
            *map.of(id) += step;
            *tree.entry(id).or_default() += step;
            if step % 90 == 89 {
                map.retain(|id| id.0 % 5 > 0);
                tree.retain(|id, _| id.0 % 5 > 0);
            }
            assert!(map.iter().eq(&tree));
            assert!((0..50).map(PartitionId).all(|id| map.get(&id) == tree.get(&id)));
        }
    }
}
