//! Turns a call's changes of payload into writes.
//!
//! A change that names only top-level members is merged, which lets a directory log many as one. An id with
//! any path among its names gets a [patch] instead. So does one with several changes, since those stay apart in a joined patch.

use std::collections::BTreeSet;

use bytes::Bytes;
use trellis_api::{Error, PayloadChange, Result, payload};
use trellis_replica::{Edit, Precondition, Versioned, Write};
use trellis_types::patch::{self, PatchError};
use trellis_types::{Fields, PointKey, PointSchema, Schema, json_text};

use crate::reads::at_item;

/// Gives each change's key, and its JSON as [`write`] takes it. Format 8 has no patches.
pub fn validate<'a, const HAS_PATCHES: bool>(
    changes: &'a [PayloadChange],
    _: Schema,
    of: &PointSchema,
) -> Result<Vec<(PointKey, Bytes)>> {
    let parse = |(index, change): (usize, &'a PayloadChange)| {
        Change::parse(change, of).map_err(|error| at_item("points", index, &change.id(), error))
    };
    let changes = changes.iter().enumerate().map(parse).collect::<Result<Vec<_>>>()?;
    // An id's changes have one form, so that the gateway can join them.
    let mut seen = BTreeSet::new();
    let needs_patch = |it: &&Change| it.has_paths || HAS_PATCHES && !seen.insert(it.key);
    let patched = BTreeSet::from_iter(changes.iter().filter(needs_patch).map(|it| it.key));
    let spell = |Change { key, json, version, .. }| {
        let json = match version {
            Some(version) => format!("[{version},{json}]"),
            None if patched.contains(&key) => format!("[{json}]"),
            None => json.to_owned(),
        };
        (key, json.into())
    };
    Ok(changes.into_iter().map(spell).collect())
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
    key: PointKey,
    json: &'a str,
    version: Option<u64>,
    /// Whether any name is a path, or is in quotes.
    has_paths: bool,
}

impl<'a> Change<'a> {
    fn parse(change: &'a PayloadChange, of: &PointSchema) -> Result<Self> {
        let (key, json, fields) = (change.id().key(of.id_type)?, &change.set, &of.fields);
        payload::check_length(json)?;
        let mut has_paths = false;
        for name in json_text::members(json).unwrap_or_default().keys() {
            has_paths |= patch::steps(name).ok_or_else(|| unclear_name(name))? != [name];
        }
        if has_paths {
            payload::validate(json, &Fields::new())?;
            payload::validate_part(&contents(&format!("[{json}]"))?, fields)?;
        } else {
            payload::validate(json, fields)?;
        }
        Ok(Self { key, json, version: change.version, has_paths })
    }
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
