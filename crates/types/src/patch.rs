//! Edits of a payload's JSON. Every kind is made on one tree of its parts.
//!
//! A *patch* is a JSON list of objects, which are applied in order. Each of their members replaces the one
//! that its name leads to, such as `seller.banned`, or removes it if it is `null`. Whatever a patch does not touch keeps its spelling.

use std::collections::BTreeMap;

use crate::json_text;
use crate::payload::{MAX_JSON_BYTES, MAX_JSON_DEPTH, Payload};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PatchError {
    /// A path leads through a list or a plain value, which the patch would destroy.
    NotAnObject,
    /// The result would be too long, or a part is malformed.
    TooLarge,
}

/// The members that a name in a change leads through, ending with the one that it changes. In quotes, a name is
/// that of one member. `None` if it looks like a path, but is not one that can be followed.
pub fn steps(name: &str) -> Option<Vec<&str>> {
    if let Some(quoted) = name.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        return Some(vec![quoted]);
    }
    if !name.contains(['.', '[']) {
        return Some(vec![name]);
    }
    let steps = Vec::from_iter(name.split('.').take(MAX_JSON_DEPTH + 1));
    let is_plain = |step: &&str| !step.is_empty() && !step.contains(['[', ']', '"']);
    (steps.len() <= MAX_JSON_DEPTH && steps.iter().all(is_plain)).then_some(steps)
}

/// Applies a patch to a payload in its stored form.
pub fn apply(stored: &[u8], patch: &[u8]) -> Result<Vec<u8>, PatchError> {
    let changes = str::from_utf8(patch).ok().and_then(json_text::items);
    let changes = changes.ok_or(PatchError::TooLarge)?;
    edit(stored, |payload| changes.iter().try_for_each(|change| payload.change(change, steps)))
}

/// All that a patch puts into a payload, as a payload of its own.
pub fn contents(patch: &[u8]) -> Result<String, PatchError> {
    Ok(Payload::decode(&apply(&[], patch)?).unwrap_or_default().json.to_owned())
}

/// Lays a JSON object over a stored payload. Two objects are joined member by member, at any depth. Of any other two
/// values, the new one stands.
pub fn overlay(stored: &[u8], json: &str) -> Result<Vec<u8>, PatchError> {
    edit(stored, |payload| payload.overlay(json))
}

/// Gives a stored payload other JSON.
pub fn replace(stored: &[u8], json: &str) -> Result<Vec<u8>, PatchError> {
    edit(stored, |payload| payload.set(&[], json))
}

/// The result has the id of `stored`, but neither its stamps nor its vectors.
pub(crate) fn edit<'a>(
    stored: &'a [u8],
    make: impl FnOnce(&mut Part<'a>) -> Result<(), PatchError>,
) -> Result<Vec<u8>, PatchError> {
    let Payload { id_text, json } = Payload::decode(stored).ok_or(PatchError::TooLarge)?;
    let mut payload = Part::Text(if json.is_empty() { "{}" } else { json.trim_ascii() });
    make(&mut payload)?;
    let json = &payload.into_text();
    let fits = json.len() <= MAX_JSON_BYTES;
    fits.then(|| Payload { id_text, json }.encode()).ok_or(PatchError::TooLarge)
}

/// A JSON value, which is taken apart only where a path enters it, and only once however many do.
pub(crate) enum Part<'a> {
    Text(&'a str),
    Object(BTreeMap<String, Part<'a>>),
}

impl<'a> Part<'a> {
    /// Sets or removes what each member of an object names.
    pub(crate) fn change(
        &mut self,
        change: &'a str,
        steps: fn(&str) -> Option<Vec<&str>>,
    ) -> Result<(), PatchError> {
        let members = json_text::members(change).ok_or(PatchError::TooLarge)?;
        members.into_iter().try_for_each(|(name, value)| {
            self.set(&steps(&name).ok_or(PatchError::TooLarge)?, value)
        })
    }

    fn overlay(&mut self, value: &'a str) -> Result<(), PatchError> {
        let Some(given) = json_text::members(value).filter(|_| self.is_object()) else {
            return self.set(&[], value);
        };
        let members = self.open()?;
        given.into_iter().try_for_each(|(name, value)| {
            members.entry(name).or_insert(Self::Text("null")).overlay(value)
        })
    }

    pub(crate) fn is_object(&self) -> bool {
        !matches!(self, Self::Text(text) if !text.trim_ascii().starts_with('{'))
    }

    fn set(&mut self, steps: &[&str], value: &'a str) -> Result<(), PatchError> {
        let Some((&name, rest)) = steps.split_first() else {
            *self = Self::Text(value);
            return Ok(());
        };
        let is_removal = value == "null";
        if is_removal && matches!(self, Self::Text(text) if !text.starts_with(['{', '['])) {
            return Ok(());
        }
        let members = self.open()?;
        if is_removal && (rest.is_empty() || !members.contains_key(name)) {
            members.remove(name);
            return Ok(());
        }
        members.entry(name.to_owned()).or_insert(Self::Text("null")).set(rest, value)
    }

    /// Its members. `null` counts as an object that has none.
    pub(crate) fn open(&mut self) -> Result<&mut BTreeMap<String, Self>, PatchError> {
        if let Self::Text(text) = *self {
            let members = json_text::members(if text == "null" { "{}" } else { text });
            let members = members.ok_or(PatchError::NotAnObject)?.into_iter();
            *self = Self::Object(members.map(|(name, text)| (name, Self::Text(text))).collect());
        }
        match self {
            Self::Object(members) => Ok(members),
            Self::Text(_) => unreachable!("it has just been opened"),
        }
    }

    pub(crate) fn into_text(self) -> String {
        match self {
            Self::Text(text) => text.to_owned(),
            Self::Object(members) => json_text::object(
                &members.into_iter().map(|(name, part)| (name, part.into_text())).collect(),
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(json: &str, changes: &str) -> Result<String, PatchError> {
        let stored = Payload { id_text: "", json }.encode();
        let patched = apply(&stored, format!("[{changes}]").as_bytes())?;
        Ok(Payload::decode(&patched).unwrap().json.to_owned())
    }

    #[test]
    fn a_path_changes_one_member_and_makes_the_objects_that_it_lacks() {
        let json = r#" {"a": {"b": 1, "c": 1.50, "d": 2}, "n": null, "z": [ 1 ]}"#;
        let changes = r#"{"a.b": {"x": 1}, "a.d": null, "n.m": 3, "p.q.r": 4}"#;
        let result = r#"{"a":{"b":{"x": 1},"c":1.50},"n":{"m":3},"p":{"q":{"r":4}},"z":[ 1 ]}"#;
        assert_eq!(after(json, changes).unwrap(), result);
        assert_eq!(after(r#" {"a": {"b": 1}}"#, r#"{"a.b": null}"#).unwrap(), r#"{"a":{}}"#);
    }

    #[test]
    fn changes_are_applied_in_order() {
        let (whole, part) = (r#"{"a": {"b":1}}"#, r#"{"a.c": 2}"#);
        assert_eq!(after("", &[whole, part].join(",")).unwrap(), r#"{"a":{"b":1,"c":2}}"#);
        assert_eq!(after("", &[part, whole].join(",")).unwrap(), r#"{"a":{"b":1}}"#);
    }

    #[test]
    fn removing_what_is_absent_changes_nothing() {
        let json = r#"{"a":1,"n":null}"#;
        assert_eq!(after(json, r#"{"a.b": null, "n.m": null, "x.y.z": null}"#).unwrap(), json);
    }

    #[test]
    fn no_path_leads_through_a_list_or_destroys_a_value() {
        for change in [r#"{"a.b": 1}"#, r#"{"list.b": 1}"#, r#"{"list.b": null}"#] {
            let result = after(r#"{"a": 7, "list": [{"b": 0}]}"#, change);
            assert_eq!(result, Err(PatchError::NotAnObject), "{change}");
        }
    }

    #[test]
    fn a_name_in_quotes_is_that_of_one_member() {
        assert_eq!(after("", r#"{"\"a.b[]\"": 1, "c\"": 2}"#).unwrap(), r#"{"a.b[]":1,"c\"":2}"#);
        for unclear in
            ["a.", ".a", "a[].b", "a[0]", "a.\"b\"", &["a"; MAX_JSON_DEPTH + 1].join(".")]
        {
            assert_eq!(steps(unclear), None, "{unclear}");
        }
    }
}
