//! Reads the JSON of payloads and filters.
//!
//! `Value`'s own reader will not do. It drops a repeated member without a word, and takes an object that
//! begins with one of serde_json's private names for something else.

use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value};

pub struct Json {
    /// Of the members that share a name, it has the last.
    pub value: Value,
    /// A name that some object has more than once.
    pub repeated: Option<String>,
}

impl Json {
    pub fn parse(text: &str) -> serde_json::Result<Self> {
        let (mut reader, mut repeated) = (serde_json::Deserializer::from_str(text), None);
        let value = Builder { repeated: &mut repeated }.deserialize(&mut reader)?;
        reader.end().map(|()| Self { value, repeated })
    }
}

/// An integer in valid JSON that is no `i64`, `u64` or `f64`. A reader sees only its nearest float. A double
/// may be spelt exactly, or as JavaScript does, by its shortest digits and then zeros.
pub(crate) fn rounded_integer(text: &str) -> Option<&str> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let ends_number = |c: char| {
        is_quoted ^= c == '"' && !is_escaped;
        is_escaped = c == '\\' && !is_escaped;
        is_quoted || !matches!(c, '0'..='9' | '-' | '+' | '.' | 'e' | 'E')
    };
    text.split(ends_number).find(|number| {
        !number.contains(['.', 'e', 'E'])
            && number.parse::<i64>().is_err()
            && number.parse::<u64>().is_err()
            && number.parse().is_ok_and(|float: f64| {
                format!("{float:.0}") != *number && float.to_string() != *number
            })
    })
}

struct Builder<'a> {
    repeated: &'a mut Option<String>,
}

impl<'de> DeserializeSeed<'de> for Builder<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<Value, D::Error> {
        from.deserialize_any(self)
    }
}

macro_rules! scalars {
    ($($visit:ident: $kind:ty),*) => {$(
        fn $visit<E>(self, scalar: $kind) -> Result<Value, E> {
            Ok(scalar.into())
        }
    )*};
}

impl<'de> Visitor<'de> for Builder<'_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("JSON")
    }

    scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Value, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = list.next_element_seed(Builder { repeated: self.repeated })? {
            items.push(item);
        }
        Ok(Value::Array(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Value, A::Error> {
        let mut members = Map::new();
        while let Some(name) = object.next_key::<String>()? {
            if members.contains_key(&name) {
                self.repeated.get_or_insert_with(|| name.clone());
            }
            members.insert(name, object.next_value_seed(Builder { repeated: self.repeated })?);
        }
        Ok(Value::Object(members))
    }
}
