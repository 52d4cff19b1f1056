//! Holds writes to the declared fields where a gateway cannot: to those that were declared after their collection
//! was created, and to [places](Places).
//!
//! A gateway checks payloads against its own copy of the metadata, which may be arbitrarily stale. So the
//! directory's leader checks them again. A declaration succeeds only once every partition has raised its
//! fence to it, and a leader whose own copy is older than its fence takes no payloads.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde_json::Value;
use trellis_filter::{
    Json, first_misfit, first_misfit_in_part, first_relaxed_date, sample_places, spoilt_fields,
};
use trellis_types::patch::PatchError;
use trellis_types::payload::Payload;
use trellis_types::stamps::{Draft, Form};
use trellis_types::{CollectionId, Fields, json_text, patch};

use crate::message::{Action, ItemResponse};
use crate::{Edit, Guard, Precondition, Refusal, Versioned, Write};

/// The fields of the collections that have declared some since they were created.
#[derive(Default)]
pub struct DeclaredFields {
    pub metadata_version: u64,
    pub by_collection: BTreeMap<CollectionId, Fields>,
    /// The `geo` fields of every collection that has any.
    pub places: BTreeMap<CollectionId, Fields>,
}

impl DeclaredFields {
    pub(crate) fn places(&self, collection: CollectionId) -> Places<'_> {
        Places(self.places.get(&collection))
    }

    /// The answer to a request that may not go ahead, in a partition with this `fence`.
    pub(crate) fn objection(
        &self,
        collection: CollectionId,
        fence: u64,
        action: &Action,
    ) -> Option<ItemResponse> {
        let is_stale = self.metadata_version < fence;
        let fields = self.by_collection.get(&collection);
        if !is_stale && fields.is_none() {
            return None;
        }
        let json = new_json(action).filter(|json| !json.is_empty())?;
        if is_stale {
            return Some(ItemResponse::NotTaken);
        }
        let misfit = if may_be_part(action) { first_misfit_in_part } else { first_misfit };
        misfit(&Json::parse(&json).ok()?.value, fields?)?;
        Some(ItemResponse::Refused(Refusal::WrongFieldType))
    }
}

/// Whether a write can set one coordinate of a place without the other. A copy of a point with versions can.
fn may_be_part(action: &Action) -> bool {
    match action {
        Action::Guarded(upsert, guard) => {
            matches!(**guard, Guard::MergeVersion(_))
                || Payload::decode_with_stamps(&upsert.payload).is_some_and(|it| !it.1.is_empty())
        }
        _ => matches!(
            action,
            Action::Merge(_) | Action::Edit(Edit::Patch(_), _) | Action::Versioned(_)
        ),
    }
}

/// The JSON that a client's write puts into a payload.
fn new_json(action: &Action) -> Option<Cow<'_, str>> {
    match action {
        Action::Upsert(upsert) | Action::Merge(upsert) => upserted_json(&upsert.payload, None),
        Action::Guarded(upsert, guard) => upserted_json(&upsert.payload, Some(guard)),
        Action::SetPayload(json) => str::from_utf8(json).ok().map(Cow::from),
        Action::Edit(edit, _) => edited_json(edit),
        Action::Versioned(write) => versioned_json(write),
        _ => None,
    }
}

impl Write {
    /// A field to which it gives a date that servers read only from format 10 on.
    pub fn field_with_relaxed_date(&self, fields: &Fields) -> Option<String> {
        let json = match self {
            Self::Upsert { payload, .. } | Self::Merge { payload, .. } => {
                upserted_json(payload, None)
            }
            Self::Guarded { payload, guard, .. } => upserted_json(payload, Some(guard)),
            Self::SetPayload { change, .. } => str::from_utf8(change).ok().map(Cow::from),
            Self::Edit { edit, .. } => edited_json(edit),
            Self::Versioned { write, .. } => versioned_json(write),
            _ => None,
        };
        first_relaxed_date(&Json::parse(&json?).ok()?.value, fields).map(String::from)
    }
}

fn upserted_json<'a>(stored: &'a [u8], guard: Option<&Guard>) -> Option<Cow<'a, str>> {
    let json = Payload::decode(stored)?.json;
    // A change of vectors writes back the JSON that the point has.
    let is_kept = matches!(guard, Some(Guard::Holds(Precondition::HasPayload(old)))
        if Payload::decode(old).is_some_and(|old| old.json == json));
    (!is_kept).then_some(json.into())
}

fn edited_json(edit: &Edit) -> Option<Cow<'_, str>> {
    match edit {
        Edit::Merge(json) | Edit::Replace(json) => str::from_utf8(json).ok().map(Cow::from),
        Edit::Patch(changes) => patch::contents(changes).ok().map(Cow::from),
        _ => None,
    }
}

fn versioned_json(write: &Versioned) -> Option<Cow<'_, str>> {
    let Versioned::Change(changes) = write else { return None };
    let mut draft = Draft::of(&[]).ok()?;
    let stored = draft.change(changes).and_then(|()| draft.finish(Form::Hashed)).ok()?;
    Some(Payload::decode(&stored)?.json.to_owned().into())
}

/// A collection's `geo` fields. A place has two members, so it is the one type of which a write may give or remove a part.
/// Whether that suits the field shows only in the result.
#[derive(Clone, Copy)]
pub(crate) struct Places<'a>(pub Option<&'a Fields>);

impl Places<'_> {
    /// Whether a change has a path that may lead into a place.
    pub fn are_entered_by(self, change: &str) -> bool {
        let Some(fields) = self.0 else { return false };
        let enters = |name: &String| match patch::steps(name).as_deref() {
            Some([first, _, ..]) => fields.keys().any(|field| field.starts_with(first)),
            _ => false,
        };
        json_text::members(change).unwrap_or_default().keys().any(enters)
    }

    /// Refuses a write that has changed a field to what is no place.
    pub fn check_result(self, old: &[u8], new: &[u8]) -> Result<(), Refusal> {
        let spoils = |fields| !spoilt_fields(&json_of(old), &json_of(new), fields).is_empty();
        if self.0.is_some_and(spoils) { Err(Refusal::WrongFieldType) } else { Ok(()) }
    }

    /// Refuses a versioned write that would spoil a sound place. What its point has now may yet be replaced, and so has no
    /// say: one coordinate is stored even if the other has yet to come. `write` makes it to a stored payload.
    pub fn check_alone(
        self,
        write: impl Fn(&[u8]) -> Result<Vec<u8>, PatchError>,
    ) -> Result<(), Refusal> {
        let Some(fields) = self.0 else { return Ok(()) };
        let sound = Payload { id_text: "", json: &sample_places(fields).to_string() }.encode();
        write(&sound).map_or(Ok(()), |new| self.check_result(&sound, &new))
    }
}

/// The JSON of a stored payload, which is `null` if it has none.
pub(crate) fn json_of(stored: &[u8]) -> Value {
    let json = Payload::decode(stored).and_then(|payload| Json::parse(payload.json).ok());
    json.map(|json| json.value).unwrap_or_default()
}
