//! Decodes which parts of a point a reply is to have.

use serde::{Deserialize, Deserializer, de};
use trellis_api::Result;
use trellis_filter::loose_path;
use trellis_query::Selection;

use crate::unsupported;
use crate::values::{List, bad_key, by_first_byte};

/// Each member of each payload is compared with every key.
const MAX_KEYS: usize = 256;

type Keys = List<String, MAX_KEYS>;

#[derive(Deserialize)]
#[serde(remote = "Self")]
pub struct WithPayload {
    #[serde(skip)]
    all: bool,
    include: Option<Keys>,
    exclude: Option<Keys>,
}

impl<'de> Deserialize<'de> for WithPayload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const EXPECTED: &str = "give true, false, a list of up to 256 keys, `include` or `exclude`";
        by_first_byte(deserializer, EXPECTED, |first, raw| match first {
            b'[' => Ok(Self { all: false, include: Some(Keys::deserialize(raw)?), exclude: None }),
            b'{' => match Self::deserialize(raw)? {
                Self { include: None, exclude: None, .. } => Err(de::Error::custom(EXPECTED)),
                listed => Ok(listed),
            },
            _ => Ok(Self { all: bool::deserialize(raw)?, include: None, exclude: None }),
        })
    }
}

pub enum WithVector {
    All(bool),
    Named(Keys),
}

impl<'de> Deserialize<'de> for WithVector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        by_first_byte(deserializer, "give true or false", |first, raw| match first {
            b'[' => Keys::deserialize(raw).map(Self::Named),
            _ => bool::deserialize(raw).map(Self::All),
        })
    }
}

/// `by_default` says whether there is a payload if the request does not say.
pub fn selection(
    payload: Option<WithPayload>,
    by_default: bool,
    vector: Option<WithVector>,
) -> Result<Selection> {
    let has_vector = match vector.unwrap_or(WithVector::All(false)) {
        WithVector::All(all) => all,
        WithVector::Named(List(names)) if names.iter().all(String::is_empty) => !names.is_empty(),
        WithVector::Named(_) => return Err(unsupported("a named vector")),
    };
    let (keys, includes) = match payload {
        Some(WithPayload { include: Some(List(keys)), .. }) => (keys, true),
        Some(WithPayload { exclude: Some(List(keys)), .. }) => (keys, false),
        _ => return Ok(Selection::whole(payload.map_or(by_default, |it| it.all), has_vector)),
    };
    match keys.iter().all(|key| loose_path(key).is_some()) {
        true => Ok(Selection::of_members(&keys, includes, has_vector)),
        false => Err(bad_key()),
    }
}
