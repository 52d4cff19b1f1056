//! A point's payload in its stored form, and how changes are merged into one.
//!
//! The stored form is the length of the id's text in two bytes, that text, and then a JSON object as
//! its writer spelled it. A point that has neither stores no bytes at all. If the length's top bit is set, the
//! point's [stamps](crate::stamps) come straight after it, behind two bytes with their own length. Hashed stamps have
//! zero there, and then their length in four bytes.
//! Before all of that there may be a section of [vectors](crate::vectors).

use serde::{Deserialize, Serialize};

use crate::json_text::{self, Members};
use crate::stamps::Form;
use crate::{Address, patch, vectors};

/// The longest JSON text of a payload.
pub const MAX_JSON_BYTES: usize = 64 << 10;
/// How many objects and lists a payload may nest.
pub const MAX_JSON_DEPTH: usize = 32;
/// The longest string id.
pub const MAX_ID_BYTES: usize = 512;
/// The most that is stored without [hashed](Form::Hashed) stamps. One version always fits. Spelt stamps, and a section of
/// vectors, take their room from the JSON.
pub const MAX_CONTENT_BYTES: usize =
    2 * size_of::<u16>() + VERSION_BYTES + MAX_ID_BYTES + MAX_JSON_BYTES;
/// Hashed stamps have room of their own, which they cannot outgrow. A member takes at least 5 bytes of JSON and at most 44
/// of stamps, and each of 4,096 removals takes at most 28.
pub const MAX_STAMPS_BYTES: usize = 704 << 10;
pub const MAX_STORED_BYTES: usize = MAX_CONTENT_BYTES + HASHED_HEADER_BYTES + MAX_STAMPS_BYTES;
const HASHED_HEADER_BYTES: usize = size_of::<u16>() + size_of::<u32>();
const VERSION_BYTES: usize = 20;
const HAS_STAMPS: u16 = 1 << 15;
/// The most bytes of stored payloads in one reply.
pub const MAX_REPLY_BYTES: usize = 8 << 20;

/// What a point stores beside its vector. Either part may be empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Payload<'a> {
    /// A string id that cannot be worked out from its key.
    pub id_text: &'a str,
    pub json: &'a str,
}

/// Names a payload, so that a search can pass on these few bytes in its place. Any replica of the
/// vertex's partition can read it, for as long as the vertex lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadRef {
    pub address: Address,
    pub revision: u64,
}

impl PayloadRef {
    /// No revision reaches this bit.
    const DOUBTED: u64 = 1 << 63;

    /// If the payload [is doubted](vectors::is_doubted), it says just that, and cannot be read by.
    #[inline]
    pub fn new(address: Address, revision: u64, is_doubted: bool) -> Self {
        Self { address, revision: if is_doubted { Self::DOUBTED } else { revision } }
    }

    #[inline]
    pub fn is_doubted(self) -> bool {
        self.revision == Self::DOUBTED
    }
}

impl<'a> Payload<'a> {
    pub fn encode(self) -> Vec<u8> {
        if self == Self::default() {
            return Vec::new();
        }
        let len = u16::try_from(self.id_text.len()).expect("an id's length has been checked");
        [&len.to_le_bytes(), self.id_text.as_bytes(), self.json.as_bytes()].concat()
    }

    /// As [`Self::encode`], with the text of some stamps, unless that makes it too long.
    pub fn encode_with(self, stamps: &str) -> Option<Vec<u8>> {
        if stamps.is_empty() {
            return Some(self.encode());
        }
        let mut stored = Vec::from((self.id_text.len() as u16 | HAS_STAMPS).to_le_bytes());
        match Form::of(stamps) {
            Form::Spelt => stored.extend(u16::try_from(stamps.len()).ok()?.to_le_bytes()),
            Form::Hashed => {
                stored.extend([0, 0].into_iter().chain((stamps.len() as u32).to_le_bytes()))
            }
        }
        [stamps, self.id_text, self.json].iter().for_each(|text| stored.extend(text.as_bytes()));
        Some(stored).filter(|stored| fits(stored))
    }

    pub fn decode(stored: &'a [u8]) -> Option<Self> {
        Some(Self::decode_with_stamps(stored)?.0)
    }

    /// Also gives the text of its stamps, which is empty if it has none.
    pub fn decode_with_stamps(stored: &'a [u8]) -> Option<(Self, &'a str)> {
        let (_, stored) = vectors::split(stored)?;
        if stored.is_empty() {
            return Some(Default::default());
        }
        let take_length = |bytes: &'a [u8]| {
            bytes.split_first_chunk().map(|(length, rest)| (u16::from_le_bytes(*length), rest))
        };
        let (id_len, rest) = take_length(stored)?;
        let (stamps_len, text) = match id_len & HAS_STAMPS {
            0 => (0, rest),
            _ => match take_length(rest)? {
                (0, rest) => {
                    let (length, text) = rest.split_first_chunk()?;
                    (u32::from_le_bytes(*length) as usize, text)
                }
                (length, text) => (length.into(), text),
            },
        };
        let (stamps, text) = str::from_utf8(text).ok()?.split_at_checked(stamps_len)?;
        let (id_text, json) = text.split_at_checked((id_len & !HAS_STAMPS).into())?;
        Some((Self { id_text, json }, stamps))
    }

    pub fn members(self) -> Option<Members<'a>> {
        if self.json.is_empty() { Some(Members::new()) } else { json_text::members(self.json) }
    }
}

/// Whether a stored payload is within its limits.
pub fn fits(stored: &[u8]) -> bool {
    stored.len() <= MAX_CONTENT_BYTES
        || Payload::decode_with_stamps(stored).is_some_and(|(_, stamps)| {
            Form::of(stamps) == Form::Hashed
                && stamps.len() <= MAX_STAMPS_BYTES
                && stored.len() - stamps.len() - HASHED_HEADER_BYTES <= MAX_CONTENT_BYTES
        })
}

/// Gives a payload that was made from `old` the vectors of that, and its stamps unless it has its own. `None` if it
/// is then too long.
pub fn keep_beside(old: &[u8], new: Vec<u8>) -> Option<Vec<u8>> {
    let stamped = match (Payload::decode_with_stamps(old)?.1, Payload::decode_with_stamps(&new)?) {
        (stamps, (payload, "")) if !stamps.is_empty() => payload.encode_with(stamps)?,
        _ => new,
    };
    with_vectors_of(old, stamped)
}

/// Gives a payload the vectors of `other`, unless it is then too long.
pub fn with_vectors_of(other: &[u8], stored: Vec<u8>) -> Option<Vec<u8>> {
    match (vectors::section(other), vectors::section(&stored)) {
        (own, present) if own == present => Some(stored),
        (own, _) => Some(vectors::with_section(&stored, own)).filter(|it| fits(it)),
    }
}

/// Merges changes into a stored payload, in order. Each is a JSON object, whose members replace those
/// of the same name, or remove them if they are `null`. Returns `None` if the result would be too
/// long, or if any part is malformed.
pub fn merge<'a>(stored: &'a [u8], changes: impl IntoIterator<Item = &'a [u8]>) -> Option<Vec<u8>> {
    let merged = patch::edit(stored, |payload| {
        changes.into_iter().try_for_each(|change| {
            let change = str::from_utf8(change).map_err(|_| patch::PatchError::TooLarge)?;
            payload.change(change, |name| Some(vec![name]))
        })
    });
    merged.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_replaces_or_removes_whole_members_and_keeps_the_rest_as_written() {
        let json =
            r#"{"a": {"x": 1}, "big": 123456789012345678901234567890, "gone": 1, "n": null}"#;
        let stored = Payload { id_text: "é", json }.encode();
        let changes = [r#"{"a": {"y": 2}, "b": 1}"#, r#"{"b": 1.50, "gone" : null }"#];
        let merged = merge(&stored, changes.map(str::as_bytes)).unwrap();
        let json = r#"{"a":{"y": 2},"b":1.50,"big":123456789012345678901234567890,"n":null}"#;
        assert_eq!(Payload::decode(&merged), Some(Payload { id_text: "é", json }));
    }

    #[test]
    fn a_merge_may_reach_the_limit_but_not_pass_it() {
        let change = |len| format!(r#"{{"a":"{}"}}"#, "x".repeat(len));
        let full = merge(&[], [change(MAX_JSON_BYTES - 8).as_bytes()]).unwrap();
        assert_eq!(merge(&full, [&br#"{"b":1}"#[..]]), None);
    }
}
