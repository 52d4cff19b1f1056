//! A field that is declared as `uuid` is compared by value, so that upper case or a lack of hyphens does not count.
//!
//! A UUID's key is that of its usual spelling, in lower case with hyphens, as a keyword.

use serde_json::Value;
use uuid::Uuid;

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
