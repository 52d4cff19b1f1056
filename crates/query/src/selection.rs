//! Which parts of a point a reply is to have.

use std::collections::BTreeMap;

use trellis_api::limits::MAX_PAYLOAD_DEPTH;
use trellis_api::{StoredPoint, Vectors};
use trellis_types::json_text;

const COST_PER_BYTE: usize = 16;

/// Which parts of a point are wanted. The rest is dropped as soon as it has been read, so that it counts
/// against no limit.
#[derive(Clone)]
pub struct Selection {
    pub has_payload: bool,
    pub has_vector: bool,
    /// The only vectors that are wanted, unless all are.
    vector_names: Option<Vec<String>>,
    /// The members to include, or else to exclude, each as a dot and its key. They are in the order of their [`ranks`].
    paths: Vec<String>,
    includes: bool,
    /// The most steps that any path takes into a payload.
    depth: usize,
}

/// What is left of some paths, once the steps that they share have led to a part of a payload.
#[derive(Clone, Copy)]
struct Rests<'a> {
    paths: &'a [String],
    from: usize,
}

impl Selection {
    pub const NOTHING: Self = Self::whole(false, false);

    pub const fn whole(has_payload: bool, has_vector: bool) -> Self {
        let paths = Vec::new();
        Self { has_payload, has_vector, vector_names: None, paths, includes: false, depth: 0 }
    }

    /// A payload with only the members at these `keys` if it `includes` them, and otherwise without them.
    pub fn of_members(keys: &[String], includes: bool, has_vector: bool) -> Self {
        let paths = keys.iter().map(|key| format!(".{key}")).collect();
        Self::whole(true, has_vector).with_paths(paths, includes)
    }

    fn with_paths(&self, mut paths: Vec<String>, includes: bool) -> Self {
        paths.sort_unstable_by(|a, b| ranks(a.as_bytes()).cmp(ranks(b.as_bytes())));
        let steps = paths.iter().map(|path| path.matches(['.', '[']).count());
        let depth = steps.max().unwrap_or(0).clamp(includes.into(), MAX_PAYLOAD_DEPTH);
        let (has_vector, vector_names) = (self.has_vector, self.vector_names.clone());
        Self { has_payload: true, has_vector, vector_names, paths, includes, depth }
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
        self.with_paths(paths, includes)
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
        Some(self.select(&json, Rests { paths: &self.paths, from: 0 }))
    }

    /// What trimming a payload of this length costs, in the units of [`trellis_filter::COST_PER_TURN`].
    pub fn cost(&self, json_bytes: usize) -> usize {
        // A value is read again at each step of a path that leads into it.
        json_bytes * COST_PER_BYTE * self.depth
    }

    pub fn trim(&self, point: &mut StoredPoint) {
        point.payload = point.payload.take().and_then(|json| self.of_payload(json));
        self.trim_vectors(&mut point.vector, &mut point.vectors);
    }

    /// What is left of a value, whose parts the `rests` name. Numbers stay as they were written.
    fn select(&self, value: &str, rests: Rests) -> String {
        if let Some(items) = json_text::items(value) {
            let inner = rests.after("[]");
            let kept = items.iter().filter_map(|item| self.select_part(item, inner));
            return format!("[{}]", Vec::from_iter(kept).join(","));
        }
        let Some(members) = json_text::members(value) else { return value.to_owned() };
        let (mut kept, of_members) = (BTreeMap::new(), rests.after("."));
        for (name, member) in members {
            let member = self.select_part(member, of_members.after_name(&name));
            kept.extend(member.map(|member| (name, member)));
        }
        json_text::object(&kept)
    }

    /// The same for a member or an item, given the rest of each path that leads to it.
    fn select_part(&self, part: &str, rests: Rests) -> Option<String> {
        let is_named = rests.paths.first().is_some_and(|first| first.len() == rests.from);
        match is_named || rests.paths.is_empty() {
            true => (is_named == self.includes).then(|| part.to_owned()),
            false => Some(self.select(part, rests)),
        }
    }
}

impl Rests<'_> {
    /// Those that go on with `text`.
    fn after(self, text: &str) -> Self {
        let order = |path: &String| {
            #[cfg(test)]
            tests::COMPARISONS.set(tests::COMPARISONS.get() + 1);
            ranks(&path.as_bytes()[self.from..]).take(text.len()).cmp(ranks(text.as_bytes()))
        };
        let later = &self.paths[self.paths.partition_point(|path| order(path).is_lt())..];
        let paths = &later[..later.partition_point(|path| order(path).is_eq())];
        Self { paths, from: self.from + text.len() }
    }

    /// Those whose next step is this whole name.
    fn after_name(self, name: &str) -> Self {
        let Self { paths, from } = self.after(name);
        let ends = |path: &String| matches!(path.as_bytes().get(from), None | Some(b'.' | b'['));
        let count = if name.contains(['.', '[']) { 0 } else { paths.partition_point(ends) };
        Self { paths: &paths[..count], from }
    }
}

/// What ends a name comes before any letter, so that the paths through one member lie together.
fn ranks(path: &[u8]) -> impl Iterator<Item = (bool, u8)> {
    path.iter().map(|&byte| (!matches!(byte, b'.' | b'['), byte))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local!(pub static COMPARISONS: Cell<usize> = const { Cell::new(0) });

    fn select(keys: &[impl ToString], includes: bool, json: &str) -> String {
        let keys = Vec::from_iter(keys.iter().map(ToString::to_string));
        Selection::of_members(&keys, includes, false).of_payload(json.into()).unwrap()
    }

    #[test]
    fn a_key_names_no_member_that_only_begins_like_it() {
        let json = r#"{"a":{"b":1,"c":2},"a-":3,"a.b":4,"aZ":5,"l":[{"x":6,"y":7},8],"l0":9}"#;
        let keys = ["l0", "aZ", "a.b", "l[].y", "a-x", "a!"];
        assert_eq!(select(&keys, true, json), r#"{"a":{"b":1},"aZ":5,"l":[{"y":7},8],"l0":9}"#);
        assert_eq!(select(&keys, false, json), r#"{"a":{"c":2},"a-":3,"a.b":4,"l":[{"x":6},8]}"#);
        assert_eq!(select(&["a.b", "a"], true, json), r#"{"a":{"b":1,"c":2}}"#);
    }

    #[test]
    fn a_part_of_a_payload_is_compared_with_only_a_few_of_many_keys() {
        let keys = Vec::from_iter((0..256).map(|key| format!("l[].k.k{key}")));
        let json = format!(r#"{{"l":[{}]}}"#, [r#"{"k":{"k":0}}"#; 1000].join(","));
        assert_eq!(select(&keys, false, &json), json);
        assert!(COMPARISONS.get() < 1000 * 80, "{}", COMPARISONS.get());
    }
}
