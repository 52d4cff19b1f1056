//! The headers that say which collection answered a call.
//!
//! A name may stand for another collection by the next request. So a client whose call takes several
//! makes the later ones as `@ID`, and none has to remember a collection's type of ids.

use axum::http::{HeaderMap, HeaderValue};
use trellis_types::{CollectionId, IdType};

use super::call::Call;

/// Records the collection that the current call has found.
pub fn note_target(id: CollectionId, id_type: IdType) {
    if let Some(call) = Call::current() {
        *call.target().lock() = Some((id, id_type));
    }
}

pub fn add_headers(headers: &mut HeaderMap, call: &Call) {
    let Some((id, id_type)) = *call.target().lock() else { return };
    let id_type = match id_type {
        IdType::Integer => "integer",
        IdType::String => "string",
    };
    headers.insert("trellis-id-type", HeaderValue::from_static(id_type));
    headers.insert("trellis-collection-id", id.0.into());
}
