//! Filters that a server adds to a client's own.

use std::collections::BTreeSet;

use serde_json::Value;
use trellis_types::{FieldType, PointKey};

use crate::keys::{KeySet, key_as, key_of};
use crate::parse::{BadFilter, Dialect, MAX_VALUES};
use crate::path::{any_at, loose_path};
use crate::payload::{Document, items};
use crate::tree::{Filter, Node, Test};

/// The most ids that the filter for further groups may leave out. It has to fit in a baton.
pub const MAX_SPENT_IDS: usize = 10 * MAX_VALUES;
/// About what a key takes in a B-tree.
const BYTES_PER_KEY: usize = 16;

/// The values of one field that a search's hits have so far.
#[derive(Clone, Default)]
pub struct Groups {
    path: String,
    /// Their keys, by type.
    seen: [BTreeSet<u64>; 4],
    /// As many of the values as a filter may list.
    listed: Vec<Value>,
    /// The points that were looked at once that list was full. They are left out by their ids.
    spent_ids: BTreeSet<PointKey>,
}

impl Groups {
    /// `None` if `path` is malformed.
    pub fn by(path: &str) -> Option<Self> {
        Some(Self { path: loose_path(path)?, ..Self::default() })
    }

    /// Adds a stored payload's values. Returns whether any is new.
    pub fn add(&mut self, id: PointKey, stored: &[u8]) -> bool {
        let mut has_new = false;
        any_at(&Document::parse(stored).0, &self.path, &mut |member| {
            for value in items(member) {
                // So 3 and 3.0 are one group.
                let as_float = key_as(FieldType::Float, value).map(|key| (FieldType::Float, key));
                if let Some((kind, key)) = as_float.or_else(|| key_of(value))
                    && self.seen[kind as usize].insert(key)
                {
                    has_new = true;
                    self.listed.extend((self.listed.len() < MAX_VALUES).then(|| value.clone()));
                }
            }
            false
        });
        self.spent_ids.extend((self.listed.len() == MAX_VALUES).then_some(id));
        has_new
    }

    /// Matches the points that `filter` does and that have a new value, and none that has been added.
    /// `None` if that filter would be too large.
    pub fn others(&self, filter: Option<&Filter>) -> Option<Filter> {
        let mut others = match self.spent_ids.len() {
            0 => filter.cloned().unwrap_or_default(),
            1..=MAX_SPENT_IDS => Filter::without(filter, &self.spent_ids),
            _ => return None,
        };
        let has_new = Test::In(self.path.clone(), KeySet::of(&self.listed)?.complement());
        others.nodes.push(Node { test: has_new, descendants: 0 });
        Some(others)
    }

    pub fn memory_bytes(&self) -> usize {
        BYTES_PER_KEY * self.seen.iter().map(BTreeSet::len).sum::<usize>()
    }
}

/// Whether a value can name one of Qdrant's groups.
pub(crate) fn is_name(value: &Value) -> bool {
    value.is_string() || value.is_i64() || value.is_u64()
}

/// The names of a payload's groups in Qdrant's API. It is in none if any value at the path cannot be one.
pub fn group_names<'v>(payload: &'v Value, path: &str) -> Vec<&'v Value> {
    let mut names = Vec::new();
    let has_other = any_at(payload, path, &mut |member| {
        names.extend(items(member));
        !items(member).iter().all(is_name)
    });
    if has_other { Vec::new() } else { names }
}

impl Filter {
    /// Narrows it to the points of one of Qdrant's groups by `key`.
    pub fn in_group(self, key: &str, name: &Value) -> Result<Self, BadFilter> {
        let wanted = KeySet::of(std::slice::from_ref(name)).unwrap_or_default();
        Ok(Self { nodes: [Self::of_groups(key, wanted)?.nodes, self.nodes].concat() })
    }

    /// The same for the points that are in a group other than these.
    pub fn in_other_groups(self, key: &str, names: &[Value]) -> Result<Self, BadFilter> {
        let wanted = KeySet::of(names).unwrap_or_default().complement();
        Ok(Self { nodes: [self.nodes, Self::of_groups(key, wanted)?.nodes].concat() })
    }

    fn of_groups(key: &str, names: KeySet) -> Result<Self, BadFilter> {
        let test = Test::InGroups(Dialect::Qdrant.path(key)?, names);
        Ok(Self { nodes: vec![Node { test, descendants: 0 }] })
    }

    /// Takes out the ids that the outermost `must_not` lists, and returns them with what is left.
    pub fn split_off_excluded_ids(&self) -> (Vec<PointKey>, Option<Self>) {
        let (mut ids, mut nodes) = (Vec::new(), Vec::new());
        for (test, children) in self.root().1 {
            let mut kept = Vec::new();
            for child in children {
                match (test, child.0) {
                    (Test::NoneOf, Test::HasId(listed)) => ids.extend(listed),
                    _ => Node::append(&mut kept, child.0, child.1.0),
                }
            }
            if !kept.is_empty() || *test != Test::NoneOf {
                Node::append(&mut nodes, test, &kept);
            }
        }
        (ids, (!nodes.is_empty()).then_some(Self { nodes }))
    }

    /// Matches the points that `filter` does, apart from these.
    pub fn without(filter: Option<&Self>, ids: &BTreeSet<PointKey>) -> Self {
        let test = Test::HasId(ids.iter().copied().collect());
        let mut nodes = filter.map(|filter| filter.nodes.clone()).unwrap_or_default();
        nodes.extend([Node { test: Test::NoneOf, descendants: 1 }, Node { test, descendants: 0 }]);
        Self { nodes }
    }
}
