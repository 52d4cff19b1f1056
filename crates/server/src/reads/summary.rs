//! What a facet or an order has found so far, on one server or on all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde_json::Value;
use trellis_filter::FieldKeys;
use trellis_types::{Address, PointKey};

/// A facet counts at most so many different values.
pub const MOST_VALUES: usize = 100_000;
/// The values in a reply take at most this much, which keeps it under gRPC's usual limit.
pub const MOST_VALUE_BYTES: usize = 3 << 20;

/// A key's *rank* rises along the order. Points with one rank come in the order of their own keys.
pub type Position = (u64, PointKey);

/// The first positions of an order, each with its point's vertex if that is known.
pub type Ranked = BTreeMap<Position, Option<Address>>;

#[derive(Clone, Copy, PartialEq)]
pub struct Order {
    pub is_descending: bool,
    /// Whether a point comes once for each of its values, and not only for its first.
    pub lists_each_value: bool,
    pub first: Position,
    pub most: usize,
}

impl Order {
    /// It also gives the key of a rank.
    pub fn rank_of(&self, key: u64) -> u64 {
        if self.is_descending { !key } else { key }
    }

    /// The ranks at which a point comes.
    pub fn ranks(&self, field: &FieldKeys, stored: &[u8]) -> Vec<u64> {
        self.ranks_of(field.values(stored).iter().map(|&(key, _)| key))
    }

    /// The same, given the point's keys.
    pub fn ranks_of(&self, keys: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut ranks = Vec::from_iter(keys.map(|key| self.rank_of(key)));
        ranks.sort_unstable();
        ranks.truncate(if self.lists_each_value { usize::MAX } else { 1 });
        ranks
    }

    /// Adds a position to the first few, if it is one of them.
    pub fn offer(&self, position: Position, vertex: Option<Address>, best: &mut Ranked) {
        let is_late = best.len() >= self.most && best.keys().next_back() < Some(&position);
        if position >= self.first && !is_late {
            best.insert(position, vertex);
            if best.len() > self.most {
                best.pop_last();
            }
        }
    }
}

#[derive(Default)]
pub struct Facet {
    pub counts: FxHashMap<u64, u64>,
    /// The values of some keys that are hashes.
    pub values: BTreeMap<u64, Value>,
    pub value_bytes: usize,
}

impl Facet {
    pub fn is_overfull(&self) -> bool {
        self.counts.len() > MOST_VALUES
    }

    pub fn add_point(&mut self, field: &FieldKeys, stored: &[u8]) {
        for (key, value) in field.values(stored) {
            *self.counts.entry(key).or_default() += 1;
            self.name(key, value);
        }
    }

    pub fn name(&mut self, key: u64, value: Value) {
        if let Some(text) = value.as_str().filter(|_| !self.values.contains_key(&key)) {
            self.value_bytes += text.len();
            self.values.insert(key, value);
        }
    }

    /// The keys that may be among the `limit` commonest, with their counts.
    pub fn leaders(&self, limit: usize) -> Vec<(u64, u64)> {
        let mut all = Vec::from_iter(self.counts.iter().map(|(&key, &count)| (key, count)));
        all.sort_unstable_by_key(|&(key, count)| (Reverse(count), key));
        let least = all.get(limit - 1).map_or(0, |&(_, count)| count);
        all.truncate(all.partition_point(|&(_, count)| count >= least));
        all
    }

    /// The commonest values, and of those that tie the least. `None` if one of them has not been named.
    pub fn finish(self, field: &FieldKeys, limit: usize) -> Option<Vec<(Value, u64)>> {
        let (leaders, value) = (self.leaders(limit), |key| {
            field.value_of(key).or_else(|| self.values.get(&key).cloned())
        });
        let mut named =
            Vec::from_iter(leaders.iter().filter_map(|&(key, count)| Some((value(key)?, count))));
        // Other values are in the order of their keys already.
        named.sort_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.as_str().cmp(&b.0.as_str())));
        named.truncate(limit);
        let counts = named.iter().map(|&(_, count)| count);
        counts.eq(leaders.iter().take(limit).map(|&(_, count)| count)).then_some(named)
    }
}

/// The commonest strings of a facet so far, and of those that tie the least, each with its key.
pub struct BestValues {
    pub best: BTreeSet<(Reverse<u64>, String, u64)>,
    limit: usize,
    bytes: usize,
}

impl BestValues {
    pub fn new(limit: usize) -> Self {
        Self { best: BTreeSet::new(), limit, bytes: 0 }
    }

    /// If the best are too long for a reply, it keeps just enough to show that.
    pub fn offer(&mut self, key: u64, count: u64, value: &str) {
        self.bytes += value.len();
        self.best.insert((Reverse(count), value.to_owned(), key));
        while let Some((_, last, _)) = self.best.last()
            && (self.best.len() > self.limit || self.bytes - last.len() > MOST_VALUE_BYTES)
        {
            self.bytes -= last.len();
            self.best.pop_last();
        }
    }
}
