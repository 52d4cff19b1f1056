//! Writes that say what they assume of their point.
//!
//! The id's directory checks the precondition while it holds the id's queue, so no other write can come
//! between the check and the commit. The log gets an ordinary delete or change of payload.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_filter::Filter;
use trellis_types::patch;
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
    /// This and the next are for upserts, and since format 9.
    Absent,
    AbsentOr(Arc<Filter>),
}

/// What an upsert depends on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Guard {
    Holds(Precondition),
    /// It has this [version](trellis_types::stamps).
    Version(u64),
    /// The same for one that keeps the members which it lacks.
    MergeVersion(u64),
    /// It is a sibling's copy, so only what differs is written.
    Differs,
    /// As `Version`, for an import's row that may remove no member. This and the next are since format 10.
    SparingVersion(u64),
    /// It is a row of the import that began this fill, and gives way to what clients have done to its id since.
    Fill {
        fill: u64,
        version: Option<u64>,
    },
}

/// A write with a [version](trellis_types::stamps), and no vector.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Versioned {
    Delete(u64),
    /// Remembers such a delete only if the point is absent, as a restore does.
    Deleted(u64),
    /// Some [changes](trellis_types::stamps::Draft::change) of the payload.
    Change(Bytes),
    /// As `Deleted`, with the grave's [remains](trellis_types::stamps::Draft::remains). Since format 10.
    Buried(u64, Bytes),
    /// Hashes the names in the point's stamps, if they are spelt out. Since format 10.
    Renew,
}

impl Precondition {
    fn bytes(&self) -> usize {
        match self {
            Self::Matches(filter) | Self::AbsentOr(filter) => filter.memory_bytes(),
            Self::HasPayload(stored) => stored.len(),
            Self::Exists | Self::Absent => 0,
        }
    }

    pub(crate) fn needs_record(&self) -> bool {
        !matches!(self, Self::Exists | Self::Absent)
    }
}

impl Guard {
    pub(crate) fn bytes(&self) -> usize {
        if let Self::Holds(precondition) = self { precondition.bytes() } else { 0 }
    }

    pub(crate) fn needs_record(&self) -> bool {
        !matches!(self, Self::Holds(precondition) if !precondition.needs_record())
    }
}

impl Versioned {
    pub(crate) fn bytes(&self) -> usize {
        if let Self::Change(bytes) | Self::Buried(_, bytes) = self { bytes.len() } else { 0 }
    }
}

impl Edit {
    /// About how large the edit is with its precondition.
    pub(crate) fn bytes(&self, precondition: &Precondition) -> usize {
        precondition.bytes() + self.json_bytes()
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
    patch::replace(stored, str::from_utf8(json).ok()?).ok()
}

/// A stored payload with another laid over it, unless the result is too long or either is malformed. As after any upsert
/// without a version, it has no stamps.
pub(crate) fn overlaid(stored: &[u8], given: &[u8]) -> Option<Vec<u8>> {
    let merged = match Payload::decode(given)?.json {
        "" => Payload::decode(stored)?.encode(),
        json => patch::overlay(stored, json).ok()?,
    };
    payload::with_vectors_of(given, merged)
}
