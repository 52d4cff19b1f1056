//! A point's id, as callers give it.
//!
//! Many JSON parsers read every number as a double, which rounds integers from 2^53 on. So a reply gives
//! such an id as a string of digits, and a request may give any id that way.

use std::fmt::{self, Formatter};

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trellis_types::payload::MAX_ID_BYTES;
use trellis_types::{IdType, PointKey};
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, SchemaFormat, Type};
use utoipa::{PartialSchema, ToSchema};

use crate::{Error, Result, string_key};

const FIRST_QUOTED: u64 = 1 << f64::MANTISSA_DIGITS;

/// An id of either type. A collection of integer ids takes a string of digits for its number.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Id {
    Integer(u64),
    String(String),
}

impl Id {
    /// The id that a message's two fields give.
    pub fn of(id: u64, string_id: Option<String>) -> Self {
        string_id.map_or(Self::Integer(id), Self::String)
    }

    /// A message's `id` and `string_id`.
    pub fn into_fields(self) -> (u64, Option<String>) {
        match self {
            Self::Integer(id) => (id, None),
            Self::String(text) => (0, Some(text)),
        }
    }

    /// The id's key in a collection whose ids are of this type.
    pub fn key(&self, id_type: IdType) -> Result<PointKey> {
        match (self, id_type) {
            (&Self::Integer(id), IdType::Integer) => Ok(id.into()),
            (Self::String(text), IdType::Integer) => string_key::integer(text).map(PointKey::from).ok_or_else(|| {
                Error::invalid("the collection's ids are integers from 0 to 2^64 - 1, in plain digits; for other ids, create one with `\"id_type\": \"string\"`")
            }),
            (Self::Integer(_), IdType::String) => Err(Error::invalid("the collection's ids are strings; send this one as a string")),
            (Self::String(text), IdType::String) if (1..=MAX_ID_BYTES).contains(&text.len()) => Ok(string_key::key_of(text)),
            (Self::String(_), IdType::String) => Err(Error::invalid(format!("give it an id of 1 to {MAX_ID_BYTES} bytes"))),
        }
    }
}

impl From<u64> for Id {
    fn from(id: u64) -> Self {
        Self::Integer(id)
    }
}

impl From<String> for Id {
    fn from(text: String) -> Self {
        Self::String(text)
    }
}

impl From<&str> for Id {
    fn from(text: &str) -> Self {
        Self::String(text.to_owned())
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        match self {
            Self::Integer(id) => id.fmt(formatter),
            Self::String(text) => text.fmt(formatter),
        }
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Integer(id @ ..FIRST_QUOTED) => serializer.serialize_u64(id),
            _ => serializer.collect_str(self),
        }
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(IdVisitor)
    }
}

/// Reads an optional id of either type as text.
pub(crate) fn as_text<'de, D: Deserializer<'de>>(id: D) -> Result<Option<String>, D::Error> {
    Ok(Option::<Id>::deserialize(id)?.map(|id| id.to_string()))
}

/// A version, which JSON spells as it does an integer id, so that no parser rounds it.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(into = "Id", try_from = "Id")]
struct Version(u64);

impl From<Version> for Id {
    fn from(version: Version) -> Self {
        Self::Integer(version.0)
    }
}

impl TryFrom<Id> for Version {
    type Error = &'static str;

    fn try_from(id: Id) -> Result<Self, Self::Error> {
        let version = id.key(IdType::Integer).map(|key| Self(key.to_integer()));
        version.map_err(|_| "a version is an integer from 0 to 2^64 - 1, or a string of its digits")
    }
}

/// For a field that is an optional [`Version`].
pub(crate) mod version {
    use super::{Deserialize, Deserializer, Serialize, Serializer, Version};

    pub fn serialize<S: Serializer>(version: &Option<u64>, to: S) -> Result<S::Ok, S::Error> {
        version.map(Version).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
        Ok(Option::<Version>::deserialize(from)?.map(|version| version.0))
    }
}

/// Reads a batch of them.
pub(crate) fn versions<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<u64>, D::Error> {
    Ok(crate::limits::batch_of(list)?.into_iter().map(|Version(version)| version).collect())
}

struct IdVisitor;

impl Visitor<'_> for IdVisitor {
    type Value = Id;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("an id: a string, or an integer from 0 to 2^64 - 1 in plain digits")
    }

    fn visit_u64<E: de::Error>(self, id: u64) -> Result<Id, E> {
        Ok(id.into())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Id, E> {
        Ok(text.into())
    }
}

impl PartialSchema for Id {
    fn schema() -> RefOr<Schema> {
        // Clients that are generated from `int64` could not represent ids of 2^63 or more.
        let format = Some(SchemaFormat::Custom("uint64".into()));
        let number = ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(0));
        let text = ObjectBuilder::new().schema_type(Type::String).min_length(Some(1));
        let about = "A string or an integer below 2^64, as the collection's `id_type` says. An \
                     integer may be sent as a string of digits. From 2^53 on, replies give it as \
                     one, since many parsers round such numbers.";
        OneOfBuilder::new()
            .item(number.format(format))
            .item(text.max_length(Some(MAX_ID_BYTES)))
            .description(Some(about))
            .into()
    }
}

impl ToSchema for Id {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_that_a_double_may_round_is_written_as_a_string() {
        let ids = [0, (1 << 53) - 1, 1 << 53, u64::MAX].map(Id::Integer);
        let json = r#"[0,9007199254740991,"9007199254740992","18446744073709551615"]"#;
        assert_eq!(serde_json::to_string(&ids).unwrap(), json);
        let keys = |ids: [Id; 4]| ids.map(|id| id.key(IdType::Integer).unwrap());
        assert_eq!(keys(serde_json::from_str(json).unwrap()), keys(ids.clone()));
        assert_eq!(serde_json::from_str::<[Id; 4]>(&json.replace('"', "")).unwrap(), ids);
    }

    #[test]
    fn what_is_not_exactly_an_id_is_refused() {
        for bad in ["-1", "1.5", "1.0", "9.007199254740993e15", "18446744073709551616", "07", "+7"]
        {
            assert!(serde_json::from_str::<Id>(bad).is_err(), "{bad}");
            assert!(Id::from(bad).key(IdType::Integer).is_err(), "{bad}");
        }
    }
}
