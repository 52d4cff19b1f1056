//! The JSON shapes of the messages that have ids or payloads. Protobuf has two fields for an id, and
//! a payload as text. JSON has one field, and an object.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use trellis_types::json_text::JsonText;
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::vectors::{AnyVector, by_name};
use crate::{Id, Outcome, Vectors};

/// A JSON object of at most 64 KiB. Its numbers are kept as they were written.
#[derive(ToSchema)]
#[schema(value_type = Object)]
pub struct Payload(String);

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        JsonText(&self.0).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Box::<RawValue>::deserialize(deserializer).map(|raw| Self(Box::<str>::from(raw).into()))
    }
}

/// For an optional field that is an object in JSON, and that object's text in Rust and in protobuf.
pub mod object_text {
    use super::{Deserialize, Deserializer, Payload, Serialize, Serializer};

    pub fn serialize<S: Serializer>(text: &Option<String>, to: S) -> Result<S::Ok, S::Error> {
        text.clone().map(Payload).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
        Ok(Option::<Payload>::deserialize(from)?.map(|object| object.0))
    }
}

/// A vector, its id and its payload.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Point {
    id: Id,
    /// The vector that has no name. It may be left out if the collection has named ones, or `optional_vector`.
    #[serde(default)]
    #[schema(max_items = 4096, example = json!([0.1, 0.2, 0.3, 0.4]))]
    vector: Vec<f32>,
    /// Its named vectors. With `vector`, they replace all that the id had.
    #[serde(default, skip_serializing_if = "Vectors::is_empty", deserialize_with = "by_name")]
    #[schema(value_type = BTreeMap<String, AnyVector>)]
    vectors: Vectors,
    /// It replaces the whole of any payload that the id had, even if it is left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    payload: Option<Payload>,
    /// The source's version of the point. A write that is older than what the id has is refused as `stale`.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "crate::id::version")]
    #[schema(value_type = Option<Id>)]
    version: Option<u64>,
}

/// A point as it is stored: rounded to the collection's datatype, but otherwise as it was given.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct StoredPoint {
    id: Id,
    /// Empty if it has no unnamed vector.
    vector: Vec<f32>,
    #[serde(default, skip_serializing_if = "Vectors::is_empty", deserialize_with = "by_name")]
    #[schema(value_type = BTreeMap<String, AnyVector>)]
    vectors: Vectors,
    partition: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    payload: Option<Payload>,
    /// The newest version that has written any of it.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "crate::id::version")]
    #[schema(value_type = Option<Id>)]
    version: Option<u64>,
}

/// One of the nearest points.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Hit {
    id: Id,
    /// Exact, under the collection's metric. Smaller is nearer.
    distance: f32,
    /// Present if `with_payload` was set and the point has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    payload: Option<Payload>,
}

/// The members of `set` replace those of the same name, or remove them if they are null. A name with dots is a
/// path, unless it is in double quotes.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayloadChange {
    id: Id,
    set: Payload,
    /// As a point's, but it counts only for the members that it sets.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "crate::id::version")]
    #[schema(value_type = Option<Id>)]
    version: Option<u64>,
}

/// How the write of one id ended.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct WriteResult {
    id: Id,
    outcome: Outcome,
    /// The partition that owns the vector, or for a refusal the partition that caused it.
    partition: Option<u32>,
    /// Why the write was not saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    /// Set for a refusal that would only be repeated: `stale`, `not_found`, `too_large` or `invalid_argument`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    code: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct IdPage {
    /// May be empty, even if this is not the last page.
    ids: Vec<Id>,
    /// The `from` of the next page, or null if this is the last. Among string ids it is not itself an id.
    next: Option<Id>,
    /// Set if the collection has lost a partition for good, whose vectors' ids are missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    partial: Option<bool>,
}

/// A value, and how many matches have it.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct FacetValue {
    /// A string, an integer or a boolean.
    #[schema(value_type = Value)]
    value: Payload,
    count: u64,
}

impl From<crate::FacetValue> for FacetValue {
    fn from(crate::FacetValue { value, count }: crate::FacetValue) -> Self {
        Self { value: Payload(value), count }
    }
}

impl From<FacetValue> for crate::FacetValue {
    fn from(FacetValue { value, count }: FacetValue) -> Self {
        Self { value: value.0, count }
    }
}

/// Converts between a shape and its message. They have an id, the listed fields, and perhaps a payload.
/// The message may have one more, which JSON lacks.
macro_rules! convert {
    ($name:ident: $($field:ident),* $(; $payload:ident $(; $hidden:ident)?)?) => {
        impl From<crate::$name> for $name {
            fn from(message: crate::$name) -> Self {
                let crate::$name { id, string_id, $($field,)* $($payload, $($hidden: _)?)? } = message;
                Self { id: Id::of(id, string_id), $($field,)* $($payload: $payload.map(Payload))? }
            }
        }

        impl From<$name> for crate::$name {
            fn from($name { id, $($field,)* $($payload)? }: $name) -> Self {
                let (id, string_id) = id.into_fields();
                Self { id, string_id, $($field,)* $($payload: $payload.map(|json| json.0), $($hidden: None)?)? }
            }
        }
    };
}

convert!(Point: vector, vectors, version; payload; stamps);
convert!(StoredPoint: vector, vectors, partition, version; payload; stamps);
convert!(Hit: distance; payload);
convert!(WriteResult: outcome, partition, reason, code);

impl From<crate::PayloadChange> for PayloadChange {
    fn from(crate::PayloadChange { id, string_id, set, version }: crate::PayloadChange) -> Self {
        Self { id: Id::of(id, string_id), set: Payload(set), version }
    }
}

impl From<PayloadChange> for crate::PayloadChange {
    fn from(PayloadChange { id, set, version }: PayloadChange) -> Self {
        Self { version, ..Self::new(id, set.0) }
    }
}

impl From<crate::IdPage> for IdPage {
    fn from(page: crate::IdPage) -> Self {
        Self { next: page.next_from(), partial: page.partial, ids: page.into_ids() }
    }
}

impl From<IdPage> for crate::IdPage {
    fn from(IdPage { ids, next, partial }: IdPage) -> Self {
        let crate::proto::IdsRequest { ids, string_ids, .. } =
            crate::proto::IdsRequest::new("", ids);
        let (next, cursor) = match next {
            Some(Id::Integer(next)) => (Some(next), None),
            cursor => (None, cursor.map(|cursor| cursor.to_string())),
        };
        Self { ids, string_ids, next, cursor, partial }
    }
}

/// Gives messages the OpenAPI schemas of their shapes.
macro_rules! document {
    ($($name:ident),*) => {$(
        impl PartialSchema for crate::$name {
            fn schema() -> RefOr<Schema> {
                $name::schema()
            }
        }

        impl ToSchema for crate::$name {
            fn name() -> Cow<'static, str> {
                $name::name()
            }

            fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
                $name::schemas(schemas)
            }
        }
    )*};
}

document!(Point, StoredPoint, Hit, PayloadChange, WriteResult, IdPage, FacetValue);
