//! A point's id in JSON.
//!
//! Many parsers read every number as a double, which rounds integers from 2^53 on. So a reply gives
//! such an id as a string of digits, and a request may give any id that way.

use std::fmt::{self, Formatter};

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, SchemaFormat, Type};
use utoipa::{PartialSchema, ToSchema};

const FIRST_QUOTED: u64 = 1 << f64::MANTISSA_DIGITS;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Id(u64);

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            id @ ..FIRST_QUOTED => serializer.serialize_u64(id),
            id => serializer.collect_str(&id),
        }
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(IdVisitor)
    }
}

struct IdVisitor;

impl Visitor<'_> for IdVisitor {
    type Value = Id;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("an id from 0 to 2^64 - 1 in plain digits, as a number or a string")
    }

    fn visit_u64<E: de::Error>(self, id: u64) -> Result<Id, E> {
        Ok(Id(id))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Id, E> {
        // "007" and "+7" would silently become the id of another caller's "7".
        let is_plain = text == "0" || !text.starts_with(['0', '+']);
        let id = text.parse().ok().filter(|_| is_plain);
        id.map(Id).ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

impl PartialSchema for Id {
    fn schema() -> RefOr<Schema> {
        // Clients that are generated from `int64` could not represent ids of 2^63 or more.
        let format = Some(SchemaFormat::Custom("uint64".into()));
        let number = ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(0));
        let digits = ObjectBuilder::new().schema_type(Type::String);
        let about = "An integer below 2^64, as a number or a string. From 2^53 on, replies give a \
                     string, since many parsers round such numbers.";
        OneOfBuilder::new()
            .item(number.format(format))
            .item(digits.pattern(Some("^(0|[1-9][0-9]{0,19})$")))
            .description(Some(about))
            .into()
    }
}

impl ToSchema for Id {}

/// A field that holds ids: `#[serde(with = "crate::id")]`.
pub trait Ids {
    type Json: Serialize + de::DeserializeOwned;

    fn to_json(&self) -> Self::Json;
    fn from_json(json: Self::Json) -> Self;
}

impl Ids for u64 {
    type Json = Id;

    fn to_json(&self) -> Id {
        Id(*self)
    }

    fn from_json(id: Id) -> Self {
        id.0
    }
}

impl Ids for Option<u64> {
    type Json = Option<Id>;

    fn to_json(&self) -> Self::Json {
        self.map(Id)
    }

    fn from_json(id: Self::Json) -> Self {
        id.map(u64::from_json)
    }
}

impl Ids for Vec<u64> {
    type Json = Vec<Id>;

    fn to_json(&self) -> Self::Json {
        self.iter().map(u64::to_json).collect()
    }

    fn from_json(ids: Self::Json) -> Self {
        ids.into_iter().map(u64::from_json).collect()
    }
}

pub fn serialize<S: Serializer>(ids: &impl Ids, serializer: S) -> Result<S::Ok, S::Error> {
    ids.to_json().serialize(serializer)
}

pub fn deserialize<'de, T: Ids, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::Json::deserialize(deserializer).map(T::from_json)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_that_a_double_may_round_is_written_as_a_string() {
        let ids = [Id(0), Id((1 << 53) - 1), Id(1 << 53), Id(u64::MAX)];
        let json = r#"[0,9007199254740991,"9007199254740992","18446744073709551615"]"#;
        assert_eq!(serde_json::to_string(&ids).unwrap(), json);
        assert_eq!(serde_json::from_str::<[Id; 4]>(json).unwrap(), ids);
        assert_eq!(serde_json::from_str::<[Id; 4]>(&json.replace('"', "")).unwrap(), ids);
    }

    #[test]
    fn what_is_not_exactly_an_id_is_refused() {
        for bad in ["-1", "1.5", "1.0", "9.007199254740993e15", "18446744073709551616", "07", "+7"]
        {
            assert!(serde_json::from_str::<Id>(bad).is_err(), "{bad}");
            assert!(serde_json::from_str::<Id>(&format!("\"{bad}\"")).is_err(), "{bad}");
        }
    }
}
