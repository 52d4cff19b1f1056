//! The values that many requests have: ids, vectors, filters, and options that Trellis lacks.

use std::fmt::{self, Formatter};
use std::marker::PhantomData;

use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, DeserializeOwned, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use trellis_api::{Error, Id, Result, check_write_filter, limits};
use uuid::Uuid;

/// An unsigned integer or a UUID, which one collection may mix. Trellis has both as strings: plain digits,
/// or in lower case with hyphens.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(from = "Id")]
pub struct PointId(Id);

impl From<Id> for PointId {
    fn from(id: Id) -> Self {
        let uuid = if let Id::String(text) = &id { Uuid::try_parse(text).ok() } else { None };
        Self(uuid.map_or(id, |uuid| uuid.hyphenated().to_string().into()))
    }
}

impl PointId {
    /// An id that Trellis gave. One that was written through its own API may be any string.
    pub(crate) fn stored(id: Id) -> Self {
        let plain = |text: &str| text.parse().ok().filter(|id: &u64| id.to_string() == text);
        Self(match id {
            Id::String(text) => plain(&text).map_or(Id::String(text), Id::Integer),
            id => id,
        })
    }

    pub(crate) fn to_own(&self) -> Id {
        self.0.to_string().into()
    }

    /// A new point's id must be one that would come back as it was sent.
    pub(crate) fn to_new(&self) -> Result<Id> {
        match &self.0 {
            Id::String(text) if Uuid::try_parse(text).is_err() => Err(Error::invalid(format!(
                "{:?} is not a valid point id; give an unsigned integer or a UUID",
                format!("{text:.60}")
            ))),
            _ => Ok(self.to_own()),
        }
    }
}

impl Serialize for PointId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Id::Integer(id) => id.serialize(serializer),
            Id::String(text) => text.serialize(serializer),
        }
    }
}

/// A list of a bounded length, which is usually what Trellis takes in one call.
pub struct List<T, const MOST: usize = { limits::MAX_BATCH }>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const MOST: usize> Deserialize<'de> for List<T, MOST> {
    fn deserialize<D: Deserializer<'de>>(list: D) -> Result<Self, D::Error> {
        limits::bounded_list(list, MOST, |_| {}).map(Self)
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

/// One or more dense vectors, given bare or under the empty name.
pub struct Unnamed<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Unnamed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(UnnamedVisitor(PhantomData)).map(Self)
    }
}

struct UnnamedVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for UnnamedVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a dense vector")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<T, A::Error> {
        T::deserialize(SeqAccessDeserializer::new(list))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut named: A) -> Result<T, A::Error> {
        if named.next_key::<String>()?.is_some_and(|name| name.is_empty())
            && let vector = named.next_value()?
            && named.next_key::<IgnoredAny>()?.is_none()
        {
            return Ok(vector);
        }
        Err(de::Error::custom("anything but one dense vector with no name is not supported"))
    }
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

/// A filter's JSON, with its ids as Trellis has them. The language is otherwise the same.
#[derive(Clone)]
pub struct Filter(pub String);

impl Filter {
    /// The filter of a delete or a change, for which only `{}` means every point. Trellis's own
    /// spelling is what JavaScript makes of a condition whose value is `undefined`.
    pub fn for_write(self) -> Result<String> {
        const EVERY_POINT: &str = trellis_filter::Filter::EVERY_POINT;
        let is = |json: &str| self.0.chars().filter(|c| !c.is_whitespace()).eq(json.chars());
        if is("{}") {
            return Ok(EVERY_POINT.to_owned());
        }
        let checked = check_write_filter(Some(&*self.0).filter(|_| !is(EVERY_POINT)));
        checked.map_err(|error| Error::invalid(error.message.replace(EVERY_POINT, "{}")))?;
        Ok(self.0)
    }
}

impl<'de> Deserialize<'de> for Filter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        if !text.contains("has_id") {
            return Ok(Self(text.to_owned()));
        }
        let mut filter = trellis_filter::Filter::read_json(text).map_err(de::Error::custom)?;
        convert_ids(&mut filter).map_err(de::Error::custom)?;
        Ok(Self(filter.to_string()))
    }
}

fn convert_ids(value: &mut Value) -> serde_json::Result<()> {
    for id in value.get_mut("has_id").and_then(Value::as_array_mut).into_iter().flatten() {
        *id = json!(PointId::deserialize(&*id)?.to_own());
    }
    match value {
        Value::Array(items) => items.iter_mut().try_for_each(convert_ids),
        Value::Object(members) => members.values_mut().try_for_each(convert_ids),
        _ => Ok(()),
    }
}

/// A path leads through lists anyway, so `a[].b` is `a.b`.
pub fn plain_path(path: &str) -> Result<String> {
    let path = path.replace("[]", "");
    match path.contains(['[', ']', '"']) {
        true => Err(crate::unsupported("a key with an index or quotes")),
        false => Ok(path),
    }
}
