//! A point's payload in its stored form, and how changes are merged into one.
//!
//! The stored form is the length of the id's text in two bytes, that text, and then a JSON object as
//! its writer spelled it. A point that has neither stores no bytes at all.

use serde::{Deserialize, Serialize};

use crate::Address;
use crate::json_text::{self, Members};

/// The longest JSON text of a payload.
pub const MAX_JSON_BYTES: usize = 64 << 10;
/// How many objects and lists a payload may nest.
pub const MAX_JSON_DEPTH: usize = 32;
/// The longest string id.
pub const MAX_ID_BYTES: usize = 512;
pub const MAX_STORED_BYTES: usize = size_of::<u16>() + MAX_ID_BYTES + MAX_JSON_BYTES;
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

impl<'a> Payload<'a> {
    pub fn encode(self) -> Vec<u8> {
        if self == Self::default() {
            return Vec::new();
        }
        let len = u16::try_from(self.id_text.len()).expect("an id's length has been checked");
        [&len.to_le_bytes(), self.id_text.as_bytes(), self.json.as_bytes()].concat()
    }

    pub fn decode(stored: &'a [u8]) -> Option<Self> {
        if stored.is_empty() {
            return Some(Self::default());
        }
        let (len, text) = stored.split_first_chunk()?;
        let (id_text, json) =
            str::from_utf8(text).ok()?.split_at_checked(u16::from_le_bytes(*len).into())?;
        Some(Self { id_text, json })
    }

    pub fn members(self) -> Option<Members<'a>> {
        if self.json.is_empty() { Some(Members::new()) } else { json_text::members(self.json) }
    }
}

/// Merges changes into a stored payload, in order. Each is a JSON object, whose members replace those
/// of the same name, or remove them if they are `null`. Returns `None` if the result would be too
/// long, or if any part is malformed.
pub fn merge<'a>(stored: &'a [u8], changes: impl IntoIterator<Item = &'a [u8]>) -> Option<Vec<u8>> {
    let payload @ Payload { id_text, .. } = Payload::decode(stored)?;
    let mut members = payload.members()?;
    for change in changes {
        for (name, value) in json_text::members(str::from_utf8(change).ok()?)? {
            match value {
                "null" => members.remove(&name),
                _ => members.insert(name, value),
            };
        }
    }
    let json = &json_text::object(&members);
    (json.len() <= MAX_JSON_BYTES).then(|| Payload { id_text, json }.encode())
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
