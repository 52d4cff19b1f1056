//! A field that is declared as `uuid` is compared by value, so that upper case or a lack of hyphens does not count.
//!
//! A UUID's key is that of its usual spelling, in lower case with hyphens, as a keyword.

use serde_json::Value;
use uuid::Uuid;

use crate::keys::KeySet;
use crate::tree::Test;

/// The tests, of which one must hold, that replace a test of the `listed` values by their spellings.
pub(crate) fn by_value(by_spelling: Test, path: String, listed: &[Value]) -> Vec<Test> {
    let uuids = Vec::from_iter(listed.iter().filter_map(usual));
    let set = KeySet::of(&uuids).unwrap_or_default();
    match by_spelling {
        _ if uuids.is_empty() => vec![by_spelling],
        Test::InOrCompound(..) => vec![Test::InUuids(path, set.complement())],
        _ if uuids.len() == listed.len() => vec![Test::InUuids(path, set)],
        // Its other values can match what was stored before the field was declared.
        _ => vec![Test::InUuids(path, set), by_spelling],
    }
}

/// The usual spelling of a value that is a UUID.
pub(crate) fn usual(value: &Value) -> Option<Value> {
    Some(parse(value)?.hyphenated().to_string().into())
}

/// Whether a value is a UUID in another spelling.
pub(crate) fn is_respelt(value: &Value) -> bool {
    let mut buffer = Uuid::encode_buffer();
    parse(value).is_some_and(|uuid| *value != *uuid.hyphenated().encode_lower(&mut buffer))
}

pub(crate) fn parse(value: &Value) -> Option<Uuid> {
    Uuid::try_parse(value.as_str()?).ok()
}
