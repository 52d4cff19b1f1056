//! Writes that say what they assume of their point.
//!
//! The id's directory checks the precondition while it holds the id's queue, so no other write can come
//! between the check and the commit. The log gets an ordinary delete or change of payload.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_filter::Filter;
use trellis_types::json_text;
use trellis_types::payload::{self, Payload};

/// What is to become of a point that exists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    Delete,
    /// [Merges](payload::merge) a JSON object into the payload.
    Merge(Bytes),
    /// Makes a JSON object the whole payload.
    Replace(Bytes),
    /// Applies a [patch](trellis_types::patch). Since format 9.
    Patch(Bytes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Precondition {
    Exists,
    /// Unlike a known payload, this cannot be starved by other writes of the id.
    Matches(Arc<Filter>),
    /// The payload, in its stored form, is still this one.
    HasPayload(Bytes),
}

impl Edit {
    /// About how large the edit is with its precondition.
    pub(crate) fn bytes(&self, precondition: &Precondition) -> usize {
        let precondition_bytes = match precondition {
            Precondition::Matches(filter) => filter.memory_bytes(),
            Precondition::HasPayload(stored) => stored.len(),
            Precondition::Exists => 0,
        };
        precondition_bytes + self.json_bytes()
    }

    pub fn json_bytes(&self) -> usize {
        match self {
            Self::Delete => 0,
            Self::Merge(json) | Self::Replace(json) | Self::Patch(json) => json.len(),
        }
    }
}

/// A stored payload with other JSON, unless that is too long or either is malformed.
pub(crate) fn replaced(stored: &[u8], json: &[u8]) -> Option<Vec<u8>> {
    let json = str::from_utf8(json).ok().filter(|json| json.len() <= payload::MAX_JSON_BYTES)?;
    Some(Payload { json, ..Payload::decode(stored)? }.encode())
}

/// A stored payload with another laid over it, unless the result is too long or either is malformed.
pub(crate) fn overlaid(stored: &[u8], given: &[u8]) -> Option<Vec<u8>> {
    match Payload::decode(given)?.json {
        "" => Some(stored.to_vec()),
        json => replaced(stored, overlay(Payload::decode(stored)?.json, json).as_bytes()),
    }
}

/// Two objects are joined member by member, at any depth. Of any other two values, `new` stands.
fn overlay(old: &str, new: &str) -> String {
    let Some((old, new)) = json_text::members(old).zip(json_text::members(new)) else {
        return new.to_owned();
    };
    let mut members: BTreeMap<_, _> =
        old.into_iter().map(|(name, value)| (name, value.to_owned())).collect();
    for (name, value) in new {
        let member = members.entry(name).or_default();
        *member = overlay(member, value);
    }
    json_text::object(&members)
}
