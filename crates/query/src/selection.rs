//! Which parts of a point a reply is to have.

use std::collections::BTreeMap;

use trellis_api::{StoredPoint, Vectors};
use trellis_types::json_text;

/// Which parts of a point are wanted. The rest is dropped as soon as it has been read, so that it counts
/// against no limit.
#[derive(Clone)]
pub struct Selection {
    pub has_payload: bool,
    pub has_vector: bool,
    /// The only vectors that are wanted, unless all are.
    vector_names: Option<Vec<String>>,
    /// The members to include, or else to exclude, each as a dot and its key.
    paths: Vec<String>,
    includes: bool,
}

impl Selection {
    pub const NOTHING: Self = Self::whole(false, false);

    pub const fn whole(has_payload: bool, has_vector: bool) -> Self {
        Self { has_payload, has_vector, vector_names: None, paths: Vec::new(), includes: false }
    }

    /// A payload with only the members at these `keys` if it `includes` them, and otherwise without them.
    pub fn of_members(keys: &[String], includes: bool, has_vector: bool) -> Self {
        let paths = keys.iter().map(|key| format!(".{key}")).collect();
        Self { has_payload: true, has_vector, vector_names: None, paths, includes }
    }

    /// This, and at least the member at `key` too.
    pub fn with_member(&self, key: &str) -> Self {
        let mut paths = vec![format!(".{key}")];
        let includes = self.includes || !self.has_payload;
        if includes {
            paths.extend_from_slice(&self.paths);
        } else {
            let is_apart =
                |path: &&String| path.split(['.', '[']).nth(1) != key.split(['.', '[']).next();
            paths = self.paths.iter().filter(is_apart).cloned().collect();
        }
        Self { has_payload: true, paths, includes, ..self.clone() }
    }

    /// This, with at least the vector of this name too.
    pub fn with_vector(&self, name: &str) -> Self {
        let mut names = if self.has_vector { self.vector_names.clone() } else { Some(Vec::new()) };
        names.iter_mut().for_each(|names| names.push(name.to_owned()));
        Self { has_vector: true, vector_names: names, ..self.clone() }
    }

    pub fn trim_vectors(&self, unnamed: &mut Vec<f32>, named: &mut Vectors) {
        let is_wanted = |name: &str| {
            self.has_vector
                && self.vector_names.as_ref().is_none_or(|names| names.iter().any(|it| it == name))
        };
        named.retain(|name, _| is_wanted(name));
        if !is_wanted("") {
            *unnamed = Vec::new();
        }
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
        self.trim_vectors(&mut point.vector, &mut point.vectors);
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
