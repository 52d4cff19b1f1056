//! The values by which points are grouped, and the filters that a server adds to a client's own.

use std::collections::BTreeSet;

use serde_json::Value;
use trellis_types::{FieldType, PointKey};

use crate::keys::{KeySet, key_as, key_of};
use crate::parse::Dialect;
use crate::path::any_at;
use crate::payload::{Document, items};
use crate::tree::{Filter, Node, Test};

/// Stands for a value. Those of 3 and 3.0 are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupKey(u8, u64);

/// As much of a value as a filter needs. A string may be long, so it is known only by its key.
#[derive(Clone)]
pub struct GroupValue {
    pub key: GroupKey,
    unless_string: Option<Value>,
}

/// The field that points are grouped by.
#[derive(Clone)]
pub struct GroupBy {
    dialect: Dialect,
    path: String,
}

impl GroupBy {
    /// `None` if `key` is malformed.
    pub fn new(dialect: Dialect, key: &str) -> Option<Self> {
        Some(Self { dialect, path: dialect.path(key).ok()? })
    }

    /// Whether each value names a group, as in Qdrant's API, so that a point may be in several.
    pub fn has_names(&self) -> bool {
        self.dialect == Dialect::Qdrant
    }

    /// A stored payload's values, each with its name if groups have those. If any cannot be a name, it then has none.
    pub fn values(&self, stored: &[u8]) -> Vec<(GroupValue, Option<Value>)> {
        let keyed = |value: &Value| {
            let as_float = key_as(FieldType::Float, value).map(|key| (FieldType::Float, key));
            let (kind, key) = as_float.or_else(|| key_of(value))?;
            let unless_string = (!value.is_string()).then(|| value.clone());
            let name = self.has_names().then(|| value.clone());
            Some((GroupValue { key: GroupKey(kind as u8, key), unless_string }, name))
        };
        let (payload, mut values) = (Document::parse(stored).0, Vec::new());
        if self.has_names() {
            return group_names(&payload, &self.path).into_iter().filter_map(keyed).collect();
        }
        any_at(&payload, &self.path, &mut |member| {
            values.extend(items(member).iter().filter_map(keyed));
            false
        });
        values
    }

    /// Matches the points that have any of these [`values`](Self::values).
    pub fn within(&self, values: &[GroupValue]) -> Filter {
        self.having(set_of(values))
    }

    /// Matches the points that have any other.
    pub fn outside(&self, values: &[GroupValue]) -> Filter {
        self.having(set_of(values).complement())
    }

    fn having(&self, keys: KeySet) -> Filter {
        let test = if self.has_names() { Test::InGroups } else { Test::In };
        Filter { nodes: vec![Node { test: test(self.path.clone(), keys), descendants: 0 }] }
    }
}

fn set_of(values: &[GroupValue]) -> KeySet {
    let others = Vec::from_iter(values.iter().filter_map(|value| value.unless_string.clone()));
    let strings = values.iter().filter(|value| value.unless_string.is_none());
    KeySet::of(&others).unwrap_or_default().with_keywords(strings.map(|value| value.key.1))
}

/// Whether a value can name one of Qdrant's groups.
pub(crate) fn is_name(value: &Value) -> bool {
    value.is_string() || value.is_i64() || value.is_u64()
}

/// The names of a payload's groups in Qdrant's API. It is in none if any value at the path cannot be one.
pub(crate) fn group_names<'v>(payload: &'v Value, path: &str) -> Vec<&'v Value> {
    let mut names = Vec::new();
    let has_other = any_at(payload, path, &mut |member| {
        names.extend(items(member));
        !items(member).iter().all(is_name)
    });
    if has_other { Vec::new() } else { names }
}

impl Filter {
    /// Matches the points that both do.
    pub fn and(mut self, other: Self) -> Self {
        self.nodes.extend(other.nodes);
        self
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
