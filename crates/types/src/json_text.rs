//! JSON that is kept as text, so that no number is rounded.
//!
//! serde_json's `RawValue` will not do for stored payloads: it refuses an object whose first member has
//! its own private name, and a payload may have any name.

use std::collections::BTreeMap;

use serde::de::IgnoredAny;
use serde::ser::{Error, SerializeStruct};
use serde::{Deserialize, Serialize, Serializer};

/// An object's members, each with the text of its value. Of those that share a name, it has the last.
pub type Members<'a> = BTreeMap<String, &'a str>;

/// The text of one value, which serde_json writes as it is.
pub struct JsonText<T>(pub T);

impl<T: AsRef<str>> Serialize for JsonText<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        const VERBATIM: &str = "$serde_json::private::RawValue";
        serde_json::from_str::<IgnoredAny>(self.0.as_ref()).map_err(S::Error::custom)?;
        let mut raw = serializer.serialize_struct(VERBATIM, 1)?;
        raw.serialize_field(VERBATIM, self.0.as_ref().trim_ascii())?;
        raw.end()
    }
}

/// `None` if `json` is not an object.
pub fn members(json: &str) -> Option<Members<'_>> {
    parts(json, ['{', '}'], |rest| {
        let (name, _) = take::<String>(rest)?;
        *rest = rest.strip_prefix(':')?;
        Some((name, take::<IgnoredAny>(rest)?.1))
    })
    .map(Members::from_iter)
}

/// `None` if `json` is not a list.
pub fn items(json: &str) -> Option<Vec<&str>> {
    parts(json, ['[', ']'], |rest| Some(take::<IgnoredAny>(rest)?.1))
}

/// The text of an object with these members.
pub fn object(members: &BTreeMap<String, impl AsRef<str>>) -> String {
    let spelled = members
        .iter()
        .map(|(name, value)| format!("{}:{}", serde_json::json!(name), value.as_ref()));
    format!("{{{}}}", Vec::from_iter(spelled).join(","))
}

/// What lies between the commas of a list or an object.
fn parts<'a, T>(
    json: &'a str,
    [open, close]: [char; 2],
    take_part: impl Fn(&mut &'a str) -> Option<T>,
) -> Option<Vec<T>> {
    let mut rest = json.trim_ascii().strip_prefix(open)?.strip_suffix(close)?.trim_ascii();
    let mut parts = Vec::new();
    while !rest.is_empty() {
        if !parts.is_empty() {
            rest = rest.strip_prefix(',')?;
        }
        parts.push(take_part(&mut rest)?);
    }
    Some(parts)
}

/// Takes one value, and the spaces around it, from the start of `rest`. Returns it with its text.
fn take<'a, T: Deserialize<'a>>(rest: &mut &'a str) -> Option<(T, &'a str)> {
    let mut values = serde_json::Deserializer::from_str(rest).into_iter();
    let value = values.next()?.ok()?;
    let (text, after) = rest.split_at_checked(values.byte_offset())?;
    *rest = after.trim_ascii_start();
    Some((value, text.trim_ascii()))
}

/// The path of a member that has a value in `stored`, and is missing or null in `row`.
pub fn first_lost(stored: &str, row: &str) -> Option<String> {
    let given = members(row).unwrap_or_default();
    members(stored)?.into_iter().find_map(|(name, value)| match given.get(&name) {
        None | Some(&"null") => (value != "null").then_some(name),
        Some(own) => first_lost(value, own).map(|inner| format!("{name}.{inner}")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_keep_their_spelling_and_nothing_malformed_has_any() {
        let found = members(r#" { "b" : 1 , "\u0061":[ 1.50,"],", {} ,null] ,"b":-0e0} "#).unwrap();
        assert_eq!(object(&found), r#"{"a":[ 1.50,"],", {} ,null],"b":-0e0}"#);
        assert_eq!(items(found["a"]).unwrap(), ["1.50", r#""],""#, "{}", "null"]);
        for bad in ["", "[]", r#"{"a"}"#, r#"{"a":1,}"#, r#"{"a":1 "b":2}"#, "{1:1}", "{}{}"] {
            assert_eq!(members(bad), None, "{bad}");
        }
    }
}
