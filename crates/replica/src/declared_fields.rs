//! Holds writes to the fields that were declared after their collection was created.
//!
//! A gateway checks payloads against its own copy of the metadata, which may be arbitrarily stale. So the
//! directory's leader checks them again. A declaration succeeds only once every partition has raised its
//! fence to it, and a leader whose own copy is older than its fence takes no payloads.

use std::borrow::Cow;
use std::collections::BTreeMap;

use trellis_filter::{Json, first_misfit};
use trellis_types::payload::Payload;
use trellis_types::{CollectionId, Fields, patch, stamps};

use crate::message::{Action, ItemResponse};
use crate::{Edit, Refusal, Versioned};

/// The fields of the collections that have declared some since they were created.
#[derive(Default)]
pub struct DeclaredFields {
    pub metadata_version: u64,
    pub by_collection: BTreeMap<CollectionId, Fields>,
}

impl DeclaredFields {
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
        first_misfit(&Json::parse(&json).ok()?.value, fields?)?;
        Some(ItemResponse::Refused(Refusal::WrongFieldType))
    }
}

/// The JSON that a client's write puts into a payload.
fn new_json(action: &Action) -> Option<Cow<'_, str>> {
    match action {
        Action::Upsert(upsert) | Action::Merge(upsert) | Action::Guarded(upsert, _) => {
            Some(Payload::decode(&upsert.payload)?.json.into())
        }
        Action::SetPayload(json) | Action::Edit(Edit::Merge(json) | Edit::Replace(json), _) => {
            str::from_utf8(json).ok().map(Cow::from)
        }
        Action::Edit(Edit::Patch(changes), _) => patch::contents(changes).ok().map(Cow::from),
        Action::Versioned(Versioned::Change(changes)) => {
            stamps::contents(changes).ok().map(Cow::from)
        }
        _ => None,
    }
}
