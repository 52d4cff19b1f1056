//! What filters and columns see of a point's [vectors](trellis_types::vectors): members that are not in its JSON.

use serde_json::Value;
use trellis_types::vectors::{self, Kind, NAMES_FIELD};
use trellis_types::{FieldType, PointKey};

use crate::FieldKeys;
use crate::keys::{KeySet, Span, value_of};
use crate::tree::{Filter, Node, Test};

/// Adds those members to a stored payload's `object`, which is null if it has no JSON.
pub(crate) fn show(stored: &[u8], object: &mut Value) {
    if let Value::Object(members) = object {
        members.remove(NAMES_FIELD);
    }
    let Some(section) = vectors::section(stored).filter(|_| object.is_object() || object.is_null())
    else {
        return;
    };
    let named = section.entries().map(|entry| entry.name).filter(|name| !name.is_empty());
    object[NAMES_FIELD] = named.chain(section.get("").is_none().then_some("")).collect();
    for entry in section.entries().filter(|entry| entry.kind == Kind::Sparse) {
        let keys =
            entry.terms().map(|(index, value)| u64::from(index) << 32 | u64::from(value.to_bits()));
        object[vectors::terms_field(entry.name)] =
            keys.filter_map(|key| value_of(FieldType::Integer, key)).collect();
    }
}

/// The index and the value of the term that has this key in a sparse vector's column.
pub fn term_of(key: u64) -> (u32, f32) {
    ((key >> 32) as u32, f32::from_bits(key as u32))
}

impl FieldKeys {
    /// The terms of a sparse vector that have these indices, which must be in order.
    pub fn of_terms(name: &str, indices: &[u32]) -> Self {
        let span = |&index: &u32| Span {
            first: u64::from(index) << 32,
            last: u64::from(index) << 32 | u64::from(u32::MAX),
        };
        Self {
            path: vectors::terms_field(name),
            kind: FieldType::Integer,
            spans: indices.iter().map(span).collect(),
        }
    }
}

impl Filter {
    /// Matches the points that have these ids.
    pub fn among(mut ids: Vec<PointKey>) -> Self {
        ids.sort_unstable();
        ids.dedup();
        Self { nodes: vec![Node { test: Test::HasId(ids), descendants: 0 }] }
    }

    /// Matches the points whose sparse vector of this name is not empty.
    pub fn has_terms(name: &str) -> Self {
        let test = Test::HasValue(vectors::terms_field(name));
        Self { nodes: vec![Node { test, descendants: 0 }] }
    }

    /// Matches the points that have this vector.
    pub fn has_vector(name: &str) -> Self {
        let listed =
            Test::In(NAMES_FIELD.into(), KeySet::of(&[name.into()]).expect("it is a string"));
        let negation = name.is_empty().then_some(Node { test: Test::NoneOf, descendants: 1 });
        Self {
            nodes: negation.into_iter().chain([Node { test: listed, descendants: 0 }]).collect(),
        }
    }
}
