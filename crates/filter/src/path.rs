//! Paths to the members of a payload.
//!
//! A *loose* path, `a.b`, leads through every list on its way. Trellis's own filters and its declared fields
//! have those. A *strict* path begins with a dot, as in jq, and means what Qdrant's keys do: `.a.b` leads only
//! through an object, and `.a[].b` only through a list.

use serde_json::Value;

use crate::payload::items;
use crate::{dates, uuids};

/// The loose path for a key, in which `a[].b` is `a.b`. `None` if the key is malformed.
pub fn loose_path(key: &str) -> Option<String> {
    let names = Vec::from_iter(steps(key).map(|(name, _)| name));
    let is_plain = |name: &&str| !name.is_empty() && !name.contains(['[', ']', '"']);
    names.iter().all(is_plain).then(|| names.join("."))
}

/// The strict path for a key. A lone name means the same either way, and is left loose.
pub fn strict_path(key: &str) -> Option<String> {
    loose_path(key).map(|name| if key.contains(['.', '[']) { format!(".{key}") } else { name })
}

/// Each name in a key, with the number of `[]` after it.
fn steps(key: &str) -> impl Iterator<Item = (&str, usize)> {
    key.split('.').map(|step| {
        let name = step.trim_end_matches("[]");
        (name, (step.len() - name.len()) / 2)
    })
}

/// Whether `path` is the loose path `field`, or a strict one to some of its members.
#[inline]
pub(crate) fn is_within(path: &str, field: &str) -> bool {
    match path.strip_prefix('.') {
        None => path == field,
        Some(key) => key == field || steps(key).map(|(name, _)| name).eq(field.split('.')),
    }
}

/// Whether any member at `path` is `wanted`.
pub(crate) fn any_at<'v>(
    value: &'v Value,
    path: &str,
    wanted: &mut dyn FnMut(&'v Value) -> bool,
) -> bool {
    match (value, path.split_once('.')) {
        (_, Some(("", _))) => any_strictly_at(value, path, wanted),
        (Value::Array(items), _) => items.iter().any(|item| any_at(item, path, wanted)),
        (_, Some((name, rest))) => value.get(name).is_some_and(|inner| any_at(inner, rest, wanted)),
        (_, None) => value.get(path).is_some_and(wanted),
    }
}

fn any_strictly_at<'v>(
    value: &'v Value,
    path: &str,
    wanted: &mut dyn FnMut(&'v Value) -> bool,
) -> bool {
    if let Some(rest) = path.strip_prefix("[]") {
        return value.as_array().into_iter().flatten().any(|at| any_strictly_at(at, rest, wanted));
    }
    let Some(path) = path.strip_prefix('.') else { return wanted(value) };
    let (name, rest) = path.split_at(path.find(['.', '[']).unwrap_or(path.len()));
    value.get(name).is_some_and(|inner| any_strictly_at(inner, rest, wanted))
}

/// Where some payloads have had lists along a loose path, with a bit for each of its names. They nearly
/// always agree, and then a strict path leads to the same values, so that a column can stand for those.
#[derive(Clone, Copy, Default)]
pub struct Shapes {
    lists: u64,
    others: u64,
    /// Whether a member at the path's end was null.
    pub(crate) has_null: bool,
    /// Whether a value there was a UUID in an unusual spelling.
    pub(crate) has_respelt_uuid: bool,
    /// Whether one was a date in a [relaxed](dates::is_relaxed) spelling.
    pub(crate) has_relaxed_date: bool,
}

fn bit(depth: usize) -> u64 {
    1 << depth.min(63)
}

impl Shapes {
    pub(crate) fn has_lists(&self) -> bool {
        self.lists != 0
    }

    pub fn join(&mut self, other: Self) {
        self.lists |= other.lists;
        self.others |= other.others;
        self.has_null |= other.has_null;
        self.has_respelt_uuid |= other.has_respelt_uuid;
        self.has_relaxed_date |= other.has_relaxed_date;
    }

    pub(crate) fn add(&mut self, object: &Value, path: &str, depth: usize) {
        let (name, rest) = path.split_once('.').unwrap_or((path, ""));
        let Some(member) = object.get(name) else { return };
        match member {
            Value::Null => self.has_null |= rest.is_empty(),
            Value::Array(_) => self.lists |= bit(depth),
            _ => self.others |= bit(depth),
        }
        if rest.is_empty() {
            self.has_respelt_uuid |= items(member).iter().any(uuids::is_respelt);
            self.has_relaxed_date |= items(member).iter().any(dates::is_relaxed);
        } else {
            self.add_beneath(member, rest, depth);
        }
    }

    fn add_beneath(&mut self, member: &Value, rest: &str, depth: usize) {
        let Value::Array(items) = member else { return self.add(member, rest, depth + 1) };
        for item in items {
            self.others |= if item.is_array() { bit(depth) } else { 0 };
            self.add_beneath(item, rest, depth);
        }
    }

    /// Whether a path that [`is_within`] the loose one leads to all of its values.
    #[inline]
    pub(crate) fn agree_with(&self, path: &str) -> bool {
        let Some(key) = path.strip_prefix('.') else { return true };
        let last = key.matches('.').count();
        steps(key).enumerate().all(|(depth, (_, lists))| match lists {
            0 => depth == last || self.lists & bit(depth) == 0,
            1 => self.others & bit(depth) == 0,
            _ => false,
        })
    }
}
