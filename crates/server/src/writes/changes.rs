//! Turns a call's changes of payload into one write for each id.
//!
//! Changes that name only top-level members are merged, which lets a directory log many as one. An id with
//! any path among its names gets a [patch] instead, and one with versions gets [those with them](stamps::Draft::change).

use std::collections::BTreeMap;

use bytes::Bytes;
use trellis_api::{Error, PayloadChange, Result, payload};
use trellis_replica::{Edit, Precondition, Versioned, Write};
use trellis_types::patch::{self, PatchError};
use trellis_types::{Fields, PointKey, PointSchema, Schema, json_text, stamps};

use crate::reads::at_item;

/// Of an id's writes in one batch only the last is made, so each of its changes is given them all.
pub fn validate(
    changes: &[PayloadChange],
    _: Schema,
    of: &PointSchema,
) -> Result<Vec<(PointKey, Bytes)>> {
    let placed = |index: usize| move |error| at_item("points", index, &changes[index].id(), error);
    let mut by_key = BTreeMap::<PointKey, Vec<(usize, Change)>>::new();
    for (index, change) in changes.iter().enumerate() {
        let key = change.id().key(of.id_type).map_err(placed(index))?;
        let change = Change::parse(change, &of.fields).map_err(placed(index))?;
        by_key.entry(key).or_default().push((index, change));
    }
    let mut valid = vec![Default::default(); changes.len()];
    for (key, listed) in by_key {
        let (indexes, changes): (Vec<_>, _) = listed.into_iter().unzip();
        let json = Bytes::from(combined(changes).map_err(placed(indexes[0]))?);
        indexes.into_iter().for_each(|index| valid[index] = (key, json.clone()));
    }
    Ok(valid)
}

/// The write for what [`validate`] gave.
pub fn write(id: PointKey, change: Bytes, has_versions: bool) -> Write {
    match change.starts_with(b"[") {
        _ if has_versions => Write::Versioned { id, write: Versioned::Change(change) },
        true => Write::Edit { id, edit: Edit::Patch(change), only_if: Precondition::Exists },
        false => Write::SetPayload { id, change },
    }
}

struct Change<'a> {
    json: &'a str,
    version: Option<u64>,
    /// Whether any name is a path, or is in quotes.
    has_paths: bool,
}

impl<'a> Change<'a> {
    fn parse(
        PayloadChange { set: json, version, .. }: &'a PayloadChange,
        fields: &Fields,
    ) -> Result<Self> {
        payload::check_length(json)?;
        let mut has_paths = false;
        for name in json_text::members(json).unwrap_or_default().keys() {
            has_paths |= patch::steps(name).ok_or_else(|| unclear_name(name))? != [name];
        }
        if has_paths {
            payload::validate(json, &Fields::new())?;
            payload::validate(&contents(&format!("[{json}]"))?, fields)?;
        } else {
            payload::validate(json, fields)?;
        }
        Ok(Self { json, version: *version, has_paths })
    }
}

/// One object with all of these changes, or else a patch.
fn combined(mut changes: Vec<Change>) -> Result<String> {
    if changes.iter().any(|change| change.version.is_some()) {
        changes.sort_by_key(|change| change.version);
        let spelt =
            changes.iter().map(|change| Some(format!("{},{}", change.version?, change.json)));
        let list = spelt.collect::<Option<Vec<_>>>().ok_or_else(super::versions::mixed)?.join(",");
        payload::check_length(&list)?;
        let list = format!("[{list}]");
        return stamps::contents(list.as_bytes()).map_err(unfit).map(|_| list);
    }
    if changes.iter().any(|change| change.has_paths) {
        let list = Vec::from_iter(changes.iter().map(|change| change.json)).join(",");
        payload::check_length(&list)?;
        let patch = format!("[{list}]");
        return contents(&patch).map(|_| patch);
    }
    let mut members = json_text::Members::new();
    members.extend(changes.iter().filter_map(|change| json_text::members(change.json)).flatten());
    let json = json_text::object(&members);
    payload::check_length(&json).map(|()| json)
}

fn contents(patch: &str) -> Result<String> {
    patch::contents(patch.as_bytes()).map_err(unfit)
}

fn unfit(error: PatchError) -> Error {
    match error {
        PatchError::NotAnObject => {
            Error::invalid("it sets a member to what is not an object, and also a path within that")
        }
        PatchError::TooLarge => Error::invalid("its paths would make a payload of over 64 KiB"),
    }
}

fn unclear_name(name: &str) -> Error {
    Error::invalid(format!(
        "`{name:.40}` is not a path such as `a.b`, of at most {} names; set a list as a whole, and \
         for a top-level member of this very name, put the name in double quotes",
        trellis_api::limits::MAX_PAYLOAD_DEPTH
    ))
}
