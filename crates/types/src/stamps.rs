//! Versioned writes, which leave a point the same in whatever order they arrive.
//!
//! One version for each point would lose a change of its price that arrives after a later change of its title.
//! So a point has *stamps*: the version that last wrote its vector, and the version that last wrote each path of
//! its payload. There is one rule. **A write of a path is made unless that path, or one that contains it, has a
//! newer stamp. Whatever has a stamp as new beneath it stays.** An upsert writes the empty path.

use std::collections::BTreeMap;
use std::fmt;

use crate::json_text;
use crate::patch::{self, Part, PatchError};
use crate::payload::{MAX_JSON_BYTES, MAX_JSON_DEPTH, Payload};

type Path = Vec<String>;
type Result<T> = std::result::Result<T, PatchError>;

/// As text, it is the version alone if that wrote the whole point, and otherwise `[VECTOR, [[PATH, VERSION], ...]]`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stamps {
    vector: Option<u64>,
    paths: BTreeMap<Path, u64>,
}

impl Stamps {
    /// Those of a point that one version wrote whole.
    pub fn of(version: u64) -> Self {
        Self { vector: Some(version), paths: [(Path::new(), version)].into() }
    }

    pub fn parse(text: &str) -> Option<Self> {
        if text.is_empty() {
            return Some(Self::default());
        }
        text.parse().map(Self::of).ok().or_else(|| {
            let (vector, paths): (_, Vec<(Path, u64)>) = serde_json::from_str(text).ok()?;
            let is_shallow = paths.iter().all(|(path, _)| path.len() <= MAX_JSON_DEPTH);
            is_shallow.then(|| Self { vector, paths: paths.into_iter().collect() })
        })
    }

    pub fn newest(&self) -> Option<u64> {
        self.paths.values().copied().chain(self.vector).max()
    }

    /// The version that wrote the whole point, if nothing has changed it since.
    pub fn sole(&self) -> Option<u64> {
        self.vector.filter(|&version| self.paths.len() == 1 && self.whole() == Some(version))
    }

    fn whole(&self) -> Option<u64> {
        self.paths.get(&[][..]).copied()
    }
}

impl fmt::Display for Stamps {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.sole() {
            Some(version) => version.fmt(formatter),
            None if self.newest().is_none() => Ok(()),
            None => serde_json::json!([self.vector, Vec::from_iter(&self.paths)]).fmt(formatter),
        }
    }
}

/// How a write compares with what a point has. One of several parts is as new as the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Age {
    Older,
    Same,
    Newer,
}

impl Age {
    fn of(version: Option<u64>, stamp: Option<u64>) -> Self {
        [Self::Older, Self::Same, Self::Newer][(version.cmp(&stamp) as i8 + 1) as usize]
    }
}

/// A point while versioned writes are made to it.
pub struct Draft<'a> {
    id_text: &'a str,
    json: Part<'a>,
    stamps: Stamps,
    /// Of all the writes so far.
    pub age: Age,
    /// Whether one of them has replaced the vector.
    pub takes_vector: bool,
}

impl<'a> Draft<'a> {
    pub fn of(stored: &'a [u8]) -> Result<Self> {
        let (Payload { id_text, json }, stamps) =
            Payload::decode_with_stamps(stored).ok_or(PatchError::TooLarge)?;
        let stamps = Stamps::parse(stamps).ok_or(PatchError::TooLarge)?;
        Ok(Self { id_text, json: whole(json), stamps, age: Age::Older, takes_vector: false })
    }

    /// For an absent point, which a delete of this version may have removed.
    pub fn absent(deleted_at: Option<u64>) -> Self {
        let stamps = deleted_at.map(Stamps::of).unwrap_or_default();
        Self { id_text: "", json: whole(""), stamps, age: Age::Older, takes_vector: false }
    }

    pub fn newest(&self) -> Option<u64> {
        self.stamps.newest()
    }

    pub fn upsert(&mut self, version: u64, given: Payload<'a>) -> Result<()> {
        self.write_vector(Some(version), given.id_text);
        self.write(Some(version), Path::new(), Some(whole(given.json)), true)
    }

    /// Writes the vector, and each value of `given` that is not an object.
    pub fn merge(&mut self, version: u64, given: Payload<'a>) -> Result<()> {
        self.write_vector(Some(version), given.id_text);
        self.overlay(Some(version), &Path::new(), given.members().ok_or(PatchError::TooLarge)?)
    }

    /// Writes a copy of a point, as from a backup or an export: each part with the version that wrote it there.
    /// A part that no version wrote is older than any that one did. If it `merges`, nothing is removed but by name.
    pub fn restore(&mut self, stamps: &Stamps, given: Payload<'a>, merges: bool) -> Result<()> {
        self.write_vector(stamps.vector, given.id_text);
        let mut copy = whole(given.json);
        match merges {
            true => {
                let members = given.members().ok_or(PatchError::TooLarge)?;
                self.overlay(stamps.whole(), &Path::new(), members)?
            }
            false => self.write(stamps.whole(), Path::new(), Some(copy.clone()), true)?,
        }
        for (path, &version) in stamps.paths.iter().filter(|(path, _)| !path.is_empty()) {
            let value = find(&mut copy, path).cloned();
            self.write(Some(version), path.clone(), value, true)?;
        }
        Ok(())
    }

    /// `changes` is a JSON list in which each version is followed by one object of a [patch].
    pub fn change(&mut self, changes: &'a [u8]) -> Result<()> {
        let items = str::from_utf8(changes).ok().and_then(json_text::items);
        for [version, change] in items.ok_or(PatchError::TooLarge)?.as_chunks().0 {
            let version = version.parse().map_err(|_| PatchError::TooLarge)?;
            let members = json_text::members(change).ok_or(PatchError::TooLarge)?;
            if members.is_empty() {
                self.age = self.age.max(Age::of(Some(version), self.stamps.whole()).min(Age::Same));
            }
            for (name, value) in members {
                let steps = patch::steps(&name).ok_or(PatchError::TooLarge)?;
                let value = (value != "null").then_some(Part::Text(value));
                self.write(
                    Some(version),
                    steps.into_iter().map(String::from).collect(),
                    value,
                    false,
                )?;
            }
        }
        Ok(())
    }

    /// Makes what is left of a delete that is older than some part of the point. That part shows that the point was
    /// brought back, perhaps by a merge, which keeps the members that the delete should have taken. The merge itself
    /// may have yet to come.
    pub fn delete_late(&mut self, version: u64) -> Result<()> {
        if self.stamps.whole() < Some(version) {
            self.write(Some(version), Path::new(), Some(whole("")), true)?;
        }
        Ok(())
    }

    /// The payload in its stored form.
    pub fn finish(self) -> Result<Vec<u8>> {
        let json = self.json.into_text();
        let payload =
            Payload { id_text: self.id_text, json: if json == "null" { "" } else { &json } };
        let stored = payload.encode_with(&self.stamps.to_string());
        stored.filter(|_| json.len() <= MAX_JSON_BYTES).ok_or(PatchError::TooLarge)
    }

    fn write_vector(&mut self, version: Option<u64>, id_text: &'a str) {
        let age = Age::of(version, self.stamps.vector);
        if age > Age::Older {
            (self.stamps.vector, self.takes_vector, self.id_text) = (version, true, id_text);
        }
        self.age = self.age.max(age);
    }

    fn overlay(
        &mut self,
        version: Option<u64>,
        at: &Path,
        given: json_text::Members<'a>,
    ) -> Result<()> {
        for (name, value) in given {
            let path = [&at[..], &[name]].concat();
            match json_text::members(value) {
                Some(inner) if !inner.is_empty() => self.overlay(version, &path, inner)?,
                Some(_) if find(&mut self.json, &path).is_some_and(|it| is_object(it)) => {}
                _ => self.write(version, path, Some(Part::Text(value)), true)?,
            }
        }
        Ok(())
    }

    /// Sets or removes one path. With `by_force`, whatever lies on its way and is no object is replaced.
    fn write(
        &mut self,
        version: Option<u64>,
        path: Path,
        value: Option<Part<'a>>,
        by_force: bool,
    ) -> Result<()> {
        let stamps = &mut self.stamps.paths;
        if (0..=path.len()).any(|depth| stamps.get(&path[..depth]).copied() > version) {
            return Ok(());
        }
        let beneath =
            stamps.range(path.clone()..).take_while(|(other, _)| other.starts_with(&path));
        let beneath = beneath.filter(|(other, _)| other.len() > path.len());
        let mut kept = Vec::new();
        for (other, stamp) in Vec::from_iter(beneath.map(|(other, &stamp)| (other.clone(), stamp)))
        {
            match Some(stamp) < version {
                true => _ = stamps.remove(&other),
                false => kept.push((find(&mut self.json, &other).cloned(), other)),
            }
        }
        put(&mut self.json, &path, value, by_force)?;
        for (value, path) in kept {
            // A removal beneath what is no longer an object has nothing left to do.
            let by_force = value.is_some();
            _ = put(&mut self.json, &path, value, by_force);
        }
        let former = version.and_then(|version| stamps.insert(path, version));
        self.age = self.age.max(Age::of(version, former));
        Ok(())
    }
}

/// The JSON that some [changes](Draft::change) put into a payload.
pub fn contents(changes: &[u8]) -> Result<String> {
    let mut draft = Draft::absent(None);
    draft.change(changes)?;
    draft.json.open()?;
    Ok(draft.json.into_text())
}

fn whole(json: &str) -> Part<'_> {
    Part::Text(if json.is_empty() { "null" } else { json })
}

fn is_object(part: &Part) -> bool {
    !matches!(part, Part::Text(text) if !text.trim_ascii().starts_with('{'))
}

fn find<'p, 'a>(part: &'p mut Part<'a>, path: &[String]) -> Option<&'p mut Part<'a>> {
    let Some((name, rest)) = path.split_first() else { return Some(part) };
    find(Some(part).filter(|part| is_object(part))?.open().ok()?.get_mut(name)?, rest)
}

/// Even a removal makes the objects on its way, as the write that it undoes would have if that had come first.
fn put<'a>(
    part: &mut Part<'a>,
    path: &[String],
    value: Option<Part<'a>>,
    by_force: bool,
) -> Result<()> {
    let Some((name, rest)) = path.split_first() else {
        *part = value.unwrap_or(Part::Text("null"));
        return Ok(());
    };
    if by_force && !is_object(part) {
        *part = Part::Text("null");
    }
    let members = part.open()?;
    if value.is_none() && rest.is_empty() {
        members.remove(name);
        return Ok(());
    }
    put(members.entry(name.clone()).or_insert(Part::Text("null")), rest, value, by_force)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Write {
        Upsert(u64, &'static str),
        Merge(u64, &'static str),
        Change(&'static str),
        LateDelete(u64),
    }

    fn after(stored: &[u8], write: Write) -> Result<(Vec<u8>, Age, bool)> {
        let (mut draft, given) = (Draft::of(stored)?, |json| Payload { id_text: "", json });
        match write {
            Write::Upsert(version, json) => draft.upsert(version, given(json))?,
            Write::Merge(version, json) => draft.merge(version, given(json))?,
            Write::LateDelete(version) => draft.delete_late(version)?,
            Write::Change(changes) => draft.change(changes.as_bytes())?,
        }
        let (age, takes_vector) = (draft.age, draft.takes_vector);
        Ok((draft.finish()?, age, takes_vector))
    }

    fn in_every_order(stored: &[u8], writes: &[Write], visit: &mut impl FnMut(&[u8])) {
        if writes.is_empty() {
            visit(stored);
        }
        for at in 0..writes.len() {
            let rest = [&writes[..at], &writes[at + 1..]].concat();
            in_every_order(&after(stored, writes[at]).unwrap().0, &rest, visit);
        }
    }

    #[test]
    fn every_order_of_a_feed_leaves_the_same_point() {
        let feed = [
            Write::Upsert(0, r#"{"gone":1,"s":{"x":0}}"#),
            Write::Upsert(2, r#"{"p":1,"t":"a","s":{"n":1,"b":false}}"#),
            Write::Change(r#"[2,{"t":"b"},3,{"p":2,"q.r":1}]"#),
            Write::Change(r#"[4,{"s":{"n":2,"m":1}}]"#),
            Write::Change(r#"[5,{"s.b":true,"s.m":null,"q.r":null}]"#),
            Write::Merge(6, r#"{"s":{"z":null},"p":3,"e":{}}"#),
            Write::Change(r#"[1,{"t":"old"}]"#),
        ];
        let expected =
            json!({"p": 3, "t": "b", "q": {}, "e": {}, "s": {"n": 2, "b": true, "z": null}});
        let mut all_stamps = Vec::new();
        in_every_order(&[], &feed, &mut |stored| {
            let (payload, stamps) = Payload::decode_with_stamps(stored).unwrap();
            assert_eq!(serde_json::from_str::<Value>(payload.json).unwrap(), expected);
            all_stamps.push(stamps.to_owned());
        });
        all_stamps.dedup();
        assert_eq!(all_stamps.len(), 1, "{all_stamps:?}");
    }

    #[test]
    fn a_copy_of_a_point_counts_as_the_writes_that_made_it() {
        let feed = [
            Write::Upsert(2, r#"{"p":1,"t":"a","s":{"n":1,"b":false}}"#),
            Write::Upsert(4, r#"{"p":4,"t":"c","s":{"n":4}}"#),
            Write::Change(r#"[3,{"p":3,"q.r":1}]"#),
            Write::Change(r#"[5,{"s":{"n":2,"m":1}}]"#),
            Write::Change(r#"[6,{"s.m":null,"t":null}]"#),
            Write::Merge(7, r#"{"s":{"z":null},"p":7}"#),
        ];
        let made_by = |chosen: u32| {
            let own = (0..).zip(feed).filter(|(at, _)| chosen >> at & 1 == 1);
            own.fold(Vec::new(), |stored, (_, write)| after(&stored, write).unwrap().0)
        };
        let meaning = |stored: &[u8]| {
            let (payload, stamps) = Payload::decode_with_stamps(stored).unwrap();
            (serde_json::from_str::<Value>(payload.json).unwrap(), stamps.to_owned())
        };
        for (own, copied) in (0..64).flat_map(|own| (1..64).map(move |copied| (own, copied))) {
            let (stored, copy) = (made_by(own), made_by(copied));
            let (given, stamps) = Payload::decode_with_stamps(&copy).unwrap();
            let mut draft = Draft::of(&stored).unwrap();
            draft.restore(&Stamps::parse(stamps).unwrap(), given, false).unwrap();
            let (restored, expected) = (draft.finish().unwrap(), made_by(own | copied));
            assert_eq!(meaning(&restored), meaning(&expected), "{own:06b} and {copied:06b}");
        }
    }

    #[test]
    fn a_delete_that_a_change_has_overtaken_takes_the_older_members_whenever_the_merge_comes() {
        let (stored, ..) = after(&[], Write::Upsert(4, r#"{"b":4}"#)).unwrap();
        let (stored, ..) = after(&stored, Write::Change(r#"[7,{"c":7}]"#)).unwrap();
        let rest = [Write::LateDelete(5), Write::Merge(6, r#"{"a":6}"#)];
        in_every_order(&stored, &rest, &mut |stored| {
            let json = Payload::decode(stored).unwrap().json;
            assert_eq!(serde_json::from_str::<Value>(json).unwrap(), json!({"a": 6, "c": 7}));
        });
    }

    #[test]
    fn an_upsert_keeps_its_spelling_and_takes_only_its_versions_digits() {
        for json in ["", r#" {"b": 1.50, "a": 1}"#] {
            let (stored, age, takes_vector) = after(&[], Write::Upsert(17, json)).unwrap();
            assert_eq!((age, takes_vector, stored.len()), (Age::Newer, true, 6 + json.len()));
            assert_eq!(
                Payload::decode_with_stamps(&stored),
                Some((Payload { id_text: "", json }, "17"))
            );
            assert_eq!(
                after(&stored, Write::Upsert(16, "{}")),
                Ok((stored.clone(), Age::Older, false))
            );
            assert_eq!(after(&stored, Write::Upsert(17, json)), Ok((stored, Age::Same, true)));
        }
    }

    #[test]
    fn a_late_upsert_leaves_the_vector_of_a_newer_merge() {
        let (stored, ..) = after(&[], Write::Merge(5, r#"{"a":5}"#)).unwrap();
        let (stored, age, takes_vector) =
            after(&stored, Write::Upsert(4, r#"{"a":4,"b":4}"#)).unwrap();
        assert_eq!((age, takes_vector), (Age::Newer, false));
        assert_eq!(Payload::decode(&stored).unwrap().json, r#"{"a":5,"b":4}"#);
    }

    #[test]
    fn a_change_destroys_no_list_and_its_stamps_count_against_the_limit() {
        let (stored, ..) = after(&[], Write::Upsert(1, r#"{"a":[1]}"#)).unwrap();
        assert_eq!(
            after(&stored, Write::Change(r#"[2,{"a.b":null}]"#)),
            Err(PatchError::NotAnObject)
        );
        let long = format!(r#"[2,{{"{}":1}}]"#, "n".repeat(MAX_JSON_BYTES * 2 / 3)).leak();
        assert_eq!(after(&stored, Write::Change(long)), Err(PatchError::TooLarge));
    }
}
