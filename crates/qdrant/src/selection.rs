//! Decodes which parts of a point a reply is to have.

use serde::{Deserialize, Deserializer, de};
use trellis_api::Result;
use trellis_filter::loose_path;
use trellis_query::Selection;

use crate::Target;
use crate::values::{List, bad_key, by_first_byte};

const MAX_KEYS: usize = 256;

type Keys = List<String, MAX_KEYS>;

#[derive(Clone, Deserialize)]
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

#[derive(Clone)]
pub enum WithVector {
    All(bool),
    Named(Keys),
}

impl<'de> Deserialize<'de> for WithVector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        by_first_byte(deserializer, "give true, false or a list of names", |first, raw| match first
        {
            b'[' => Keys::deserialize(raw).map(Self::Named),
            _ => bool::deserialize(raw).map(Self::All),
        })
    }
}

impl Target {
    /// `by_default` says whether there is a payload if the request does not say.
    pub(crate) fn selection(
        &self,
        payload: Option<WithPayload>,
        by_default: bool,
        vector: Option<WithVector>,
    ) -> Result<Selection> {
        let has_vector = matches!(vector, Some(WithVector::All(true)));
        let of_members =
            |keys: Vec<String>, includes| match keys.iter().all(|key| loose_path(key).is_some()) {
                true => Ok(Selection::of_members(&keys, includes, has_vector)),
                false => Err(bad_key()),
            };
        let selection = match payload {
            Some(WithPayload { include: Some(List(keys)), .. }) => of_members(keys, true)?,
            Some(WithPayload { exclude: Some(List(keys)), .. }) => of_members(keys, false)?,
            _ => Selection::whole(payload.map_or(by_default, |it| it.all), has_vector),
        };
        let Some(WithVector::Named(List(names))) = vector else { return Ok(selection) };
        names
            .iter()
            .try_fold(selection, |so_far, name| self.metric(name).map(|_| so_far.with_vector(name)))
    }
}
