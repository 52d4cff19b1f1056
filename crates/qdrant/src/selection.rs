//! Which parts of a point a reply is to have.

use std::collections::BTreeMap;

use serde::Deserialize;
use trellis_api::{Result, limits};
use trellis_types::json_text::{self, JsonText};

use crate::unsupported;
use crate::values::plain_path;

/// Each member of each payload is compared with every key.
const MAX_KEYS: usize = 256;

#[derive(Deserialize)]
#[serde(untagged, expecting = "give true, false, a list of keys, `include` or `exclude`")]
pub enum WithPayload {
    All(bool),
    Listed(Vec<String>),
    Include { include: Vec<String> },
    Exclude { exclude: Vec<String> },
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "give true or false")]
pub enum WithVector {
    All(bool),
    Named(Vec<String>),
}

pub struct Selection {
    pub has_payload: bool,
    pub has_vector: bool,
    /// The paths of the members to include, or else to exclude.
    paths: Vec<String>,
    includes: bool,
}

impl Selection {
    /// `by_default` says whether there is a payload if the request does not say.
    pub fn new(
        payload: Option<WithPayload>,
        by_default: bool,
        vector: Option<WithVector>,
    ) -> Result<Self> {
        let (has_payload, paths, includes) = match payload.unwrap_or(WithPayload::All(by_default)) {
            WithPayload::All(all) => (all, Vec::new(), false),
            WithPayload::Listed(include) | WithPayload::Include { include } => {
                (true, include, true)
            }
            WithPayload::Exclude { exclude } => (true, exclude, false),
        };
        let has_vector = match vector.unwrap_or(WithVector::All(false)) {
            WithVector::All(all) => all,
            WithVector::Named(names) if names.iter().all(String::is_empty) => !names.is_empty(),
            WithVector::Named(_) => return Err(unsupported("a named vector")),
        };
        limits::within("with_payload.length", paths.len(), 0..=MAX_KEYS)?;
        let paths = paths.iter().map(|path| plain_path(path)).collect::<Result<_>>()?;
        Ok(Self { has_payload, has_vector, paths, includes })
    }

    pub fn payload(&self, json: Option<String>) -> Option<JsonText<String>> {
        self.has_payload.then(|| {
            let whole = json.unwrap_or_else(|| "{}".into());
            let paths = Vec::from_iter(self.paths.iter().map(String::as_str));
            if paths.is_empty() && !self.includes {
                return JsonText(whole);
            }
            JsonText(self.select(&whole, &paths).unwrap_or(whole))
        })
    }

    /// What is left of a value, whose members the `paths` name. Numbers stay as they were written.
    fn select(&self, value: &str, paths: &[&str]) -> Option<String> {
        if let Some(items) = json_text::items(value) {
            let kept = Vec::from_iter(items.iter().filter_map(|item| self.select(item, paths)));
            return Some(format!("[{}]", kept.join(",")));
        }
        let Some(members) = json_text::members(value) else {
            return (!self.includes).then(|| value.to_owned());
        };
        let mut kept = BTreeMap::new();
        for (name, member) in members {
            let inner = Vec::from_iter(
                paths.iter().filter_map(|path| path.strip_prefix(&name)?.strip_prefix('.')),
            );
            let is_named = paths.contains(&&*name);
            let member = match is_named || inner.is_empty() {
                true => (is_named == self.includes).then(|| member.to_owned()),
                false => self.select(member, &inner),
            };
            kept.extend(member.map(|member| (name, member)));
        }
        Some(json_text::object(&kept))
    }
}
