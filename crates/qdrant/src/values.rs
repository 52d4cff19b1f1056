//! The values that many requests have: lists, vectors, and options that Trellis lacks.

use std::fmt::{self, Formatter};
use std::marker::PhantomData;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::de::{self, DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use trellis_api::{Error, Result, limits, unpack_vector};

/// A list of a bounded length, which is usually what Trellis takes in one call.
#[derive(Clone)]
pub struct List<T, const MOST: usize = { limits::MAX_BATCH }>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const MOST: usize> Deserialize<'de> for List<T, MOST> {
    fn deserialize<D: Deserializer<'de>>(list: D) -> Result<Self, D::Error> {
        limits::bounded_list(list, MOST, |_| {}).map(Self)
    }
}

/// Marks the first and only item of a list as all of its floats, little-endian and in Base64. A gRPC request's
/// are passed on so, since printing and parsing 1,536 of them would add two thirds to the cost of a search.
const PACKED: &str = "\"packed:";

/// A list of floats, which may be [packed](PACKED).
#[derive(Clone)]
pub struct Floats(pub Vec<f32>);

impl Floats {
    pub fn write_packed(bytes: &[u8], json: &mut Vec<u8>) {
        let start = json.len() + PACKED.len();
        json.extend(PACKED.as_bytes());
        json.resize(start + bytes.len().div_ceil(3) * 4, 0);
        STANDARD.encode_slice(bytes, &mut json[start..]).expect("there is room");
        json.push(b'"');
    }
}

impl<'de> Deserialize<'de> for Floats {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Floats {
    type Value = Self;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a list of numbers")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        let Some(first) = list.next_element::<&RawValue>()? else { return Ok(self) };
        if let Some(packed) = first.get().strip_prefix(PACKED) {
            let bytes = STANDARD.decode(packed.trim_end_matches('"')).map_err(de::Error::custom)?;
            return unpack_vector(&bytes).map(Self).map_err(de::Error::custom);
        }
        if first.get().starts_with('[') {
            return Err(de::Error::custom("a multivector is not supported"));
        }
        self.0.push(f32::deserialize(first).map_err(de::Error::custom)?);
        while let Some(next) = list.next_element()? {
            self.0.push(next);
        }
        self.0.shrink_to_fit();
        Ok(self)
    }
}

/// The text of a value that is known to be a `T`. Parsed, it could take twenty times as much.
pub struct Checked<T>(Box<RawValue>, PhantomData<T>);

impl<'de, T: DeserializeOwned> Deserialize<'de> for Checked<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let raw = <&RawValue>::deserialize(deserializer)?;
        T::deserialize(raw).map(|_| Self(raw.to_owned(), PhantomData)).map_err(de::Error::custom)
    }
}

impl<T: DeserializeOwned> Checked<T> {
    pub fn parse(self) -> Result<T> {
        T::deserialize(&*self.0).map_err(Error::internal)
    }
}

/// Parses a value that has several forms, given its first byte. An untagged enum would first make a
/// tree of it, which can take over a hundred times its size.
pub fn by_first_byte<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    expected: &str,
    parse: impl FnOnce(u8, &'de RawValue) -> serde_json::Result<T>,
) -> Result<T, D::Error> {
    let raw = <&RawValue>::deserialize(deserializer)?;
    parse(raw.get().as_bytes()[0], raw).map_err(|_| de::Error::custom(expected))
}

/// An option that Trellis lacks. It may be given only as null, false or empty.
#[derive(Clone, Copy, Default)]
pub struct Unsupported;

impl<'de> Deserialize<'de> for Unsupported {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        match &*String::from_iter(text.chars().filter(|c| !c.is_whitespace()).take(6)) {
            "null" | "false" | "[]" | "{}" | r#""""# => Ok(Self),
            _ => Err(de::Error::custom("it is not supported")),
        }
    }
}

/// What to say of a key for which there is no path.
pub fn bad_key() -> Error {
    crate::unsupported("a key with an index, quotes or an empty name")
}
