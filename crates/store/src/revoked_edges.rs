//! Edges that their far end has cancelled, while the partition that stores them cannot remove them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_types::{Address, PartitionId};

/// A bit for each slot, in words that are keyed by their first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SlotSet(BTreeMap<Address, u64>);

impl SlotSet {
    pub fn add(&mut self, slots: &[Address]) {
        for (first, bit) in slots.iter().copied().map(place_of) {
            *self.0.entry(first).or_default() |= bit;
        }
    }

    pub fn contains(&self, slot: Address) -> bool {
        let (first, bit) = place_of(slot);
        self.0.get(&first).is_some_and(|word| word & bit != 0)
    }

    pub fn union(&self, other: &Self) -> Self {
        let mut words = self.0.clone();
        other.0.iter().for_each(|(&first, word)| *words.entry(first).or_default() |= word);
        Self(words)
    }

    /// Removes about `count` of the lowest slots, and returns them, ascending.
    pub fn take(&mut self, count: usize) -> Vec<Address> {
        let mut slots = Vec::new();
        while slots.len() < count
            && let Some((first, word)) = self.0.pop_first()
        {
            let bits = (0..64).filter(|bit| word >> bit & 1 == 1);
            slots.extend(bits.map(|bit| Address { slot: first.slot + bit, ..first }));
        }
        slots
    }
}

fn place_of(Address { cell, slot }: Address) -> (Address, u64) {
    (Address { cell, slot: slot & !63 }, 1 << (slot & 63))
}

/// For each partition that has missed rounds of reclaiming, the slots of this replica to which it has
/// no edges, whatever its slabs still say. An edge is followed only in a replica of its far end, so
/// this is all that it takes to cancel one.
#[derive(Clone, Debug, Default)]
pub struct RevokedEdges(Arc<BTreeMap<PartitionId, SlotSet>>);

impl RevokedEdges {
    /// The partitions that have any edges revoked. There are usually none.
    pub fn sources(&self) -> impl Iterator<Item = PartitionId> {
        self.0.keys().copied()
    }

    pub fn contains(&self, from: PartitionId, to: Address) -> bool {
        self.0.get(&from).is_some_and(|slots| slots.contains(to))
    }
}

impl FromIterator<(PartitionId, SlotSet)> for RevokedEdges {
    fn from_iter<I: IntoIterator<Item = (PartitionId, SlotSet)>>(slots: I) -> Self {
        Self(Arc::new(slots.into_iter().collect()))
    }
}
