//! Which parts of a point a reply is to have.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, de};
use trellis_api::{Result, StoredPoint};
use trellis_filter::loose_path;
use trellis_types::json_text;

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

/// Which parts of a point are wanted. The rest is dropped as soon as it has been read, so that it counts
/// against no limit.
#[derive(Clone)]
pub struct Selection {
    pub has_payload: bool,
    pub has_vector: bool,
    /// The members to include, or else to exclude, each as a dot and its key.
    pub(crate) paths: Vec<String>,
    pub(crate) includes: bool,
}

impl Selection {
    pub(crate) const VECTOR: Self = Self::whole(false, true);

    pub(crate) const fn whole(has_payload: bool, has_vector: bool) -> Self {
        Self { has_payload, has_vector, paths: Vec::new(), includes: false }
    }

    pub(crate) fn of_member(key: &str) -> Self {
        Self {
            has_payload: true,
            has_vector: false,
            paths: vec![format!(".{key}")],
            includes: true,
        }
    }

    /// This, and at least the member at `key` too.
    pub(crate) fn with_member(&self, key: &str) -> Self {
        let Self { mut paths, .. } = Self::of_member(key);
        let includes = self.includes || !self.has_payload;
        if includes {
            paths.extend_from_slice(&self.paths);
        } else {
            let is_apart =
                |path: &&String| path.split(['.', '[']).nth(1) != key.split(['.', '[']).next();
            paths = self.paths.iter().filter(is_apart).cloned().collect();
        }
        Self { has_payload: true, has_vector: self.has_vector, paths, includes }
    }

    /// `by_default` says whether there is a payload if the request does not say.
    pub(crate) fn new(
        payload: Option<WithPayload>,
        by_default: bool,
        vector: Option<WithVector>,
    ) -> Result<Self> {
        let (has_payload, paths, includes) = match payload {
            Some(WithPayload { include: Some(List(paths)), .. }) => (true, paths, true),
            Some(WithPayload { exclude: Some(List(paths)), .. }) => (true, paths, false),
            _ => (payload.map_or(by_default, |it| it.all), Vec::new(), false),
        };
        let has_vector = match vector.unwrap_or(WithVector::All(false)) {
            WithVector::All(all) => all,
            WithVector::Named(List(names)) if names.iter().all(String::is_empty) => {
                !names.is_empty()
            }
            WithVector::Named(_) => return Err(unsupported("a named vector")),
        };
        let paths = paths.iter().map(|key| loose_path(key).map(|_| format!(".{key}")));
        let paths = paths.collect::<Option<_>>().ok_or_else(bad_key)?;
        Ok(Self { has_payload, has_vector, paths, includes })
    }

    /// Whether it takes some members of a payload and not others.
    pub fn picks_members(&self) -> bool {
        self.includes || !self.paths.is_empty()
    }

    pub fn of_payload(&self, json: String) -> Option<String> {
        if !self.picks_members() || json.is_empty() {
            return self.has_payload.then_some(json);
        }
        let paths = Vec::from_iter(self.paths.iter().map(String::as_str));
        Some(self.select(&json, &paths))
    }

    pub fn trim(&self, point: &mut StoredPoint) {
        point.payload = point.payload.take().and_then(|json| self.of_payload(json));
        if !self.has_vector {
            point.vector = Vec::new();
        }
    }

    /// What is left of a value, whose parts the `paths` name. Numbers stay as they were written.
    fn select(&self, value: &str, paths: &[&str]) -> String {
        if let Some(items) = json_text::items(value) {
            let inner = Vec::from_iter(paths.iter().filter_map(|path| path.strip_prefix("[]")));
            let kept = items.iter().filter_map(|item| self.select_part(item, &inner));
            return format!("[{}]", Vec::from_iter(kept).join(","));
        }
        let Some(members) = json_text::members(value) else { return value.to_owned() };
        let mut kept = BTreeMap::new();
        for (name, member) in members {
            let inner = paths.iter().filter_map(|path| path.strip_prefix('.')?.strip_prefix(&name));
            let inner = inner.filter(|rest| {
                (rest.is_empty() || rest.starts_with(['.', '['])) && !name.contains(['.', '['])
            });
            let member = self.select_part(member, &Vec::from_iter(inner));
            kept.extend(member.map(|member| (name, member)));
        }
        json_text::object(&kept)
    }

    /// The same for a member or an item, given the rest of each path that leads to it.
    fn select_part(&self, part: &str, rests: &[&str]) -> Option<String> {
        let is_named = rests.contains(&"");
        match is_named || rests.is_empty() {
            true => (is_named == self.includes).then(|| part.to_owned()),
            false => Some(self.select(part, rests)),
        }
    }
}
