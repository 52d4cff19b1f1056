//! The stamps of a payload's paths, as a tree that is walked beside its JSON.
//!
//! A write only records its stamp and its value at its own path, unless that has a newer one. The JSON is worked out
//! afterwards, in one pass, from the records alone. So the order of the writes cannot show in it.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::{Age, Form};
use crate::json_text::{self, Members};
use crate::patch::Part;

/// Where two stamps on one path are equal, the deeper write stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stamp {
    /// What no version wrote is older than all that one did.
    pub version: Option<u64>,
    /// Whether it comes after all else of its version, as a delete does.
    pub is_final: bool,
}

impl Stamp {
    pub fn of(version: u64) -> Self {
        Self { version: Some(version), is_final: false }
    }
}

/// What some writes have done to a tree.
#[derive(Default)]
pub(super) struct Progress {
    age: Age,
    has_made_object: bool,
    /// Whether a write has met its own stamp, with a value that is spelt otherwise.
    pub has_tie: bool,
    /// Whether such a write leaves the value as it is.
    pub yields_ties: bool,
}

impl Progress {
    pub fn note(&mut self, age: Age) {
        self.age = self.age.max(age);
    }

    /// A write whose values have all been removed since still leaves the objects on their way.
    pub fn age(&self) -> Age {
        if self.age == Age::Older && self.has_made_object { Age::Newer } else { self.age }
    }
}

/// One path.
#[derive(Debug, Default)]
pub(super) struct Node<'a> {
    /// Unknown for a removed member of which only the hash was stored.
    pub name: Option<String>,
    /// The newest write that set or removed the path as a whole.
    pub written: Option<Stamp>,
    /// What that wrote.
    pub value: Option<&'a str>,
    /// The newest write that set something beneath the path, and so made it an object.
    pub made: Option<Stamp>,
    /// By the hashes of their names.
    pub members: BTreeMap<u64, Node<'a>>,
    /// Whether the settled JSON has the path.
    pub is_present: bool,
}

pub(super) fn hash(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

impl<'a> Node<'a> {
    pub fn member(&mut self, name: &str) -> &mut Self {
        let member = self.members.entry(hash(name)).or_default();
        member.name.get_or_insert_with(|| name.to_owned());
        member
    }

    pub fn newest(&self) -> Option<Stamp> {
        self.members.values().map(Self::newest).fold(self.written.max(self.made), Ord::max)
    }

    pub fn oldest(&self) -> Option<u64> {
        let own = [self.written, self.made].into_iter().filter_map(|stamp| stamp?.version);
        own.chain(self.members.values().filter_map(Self::oldest)).min()
    }

    /// Whether the attached JSON has a value here that no version wrote.
    pub fn has_unstamped(&self) -> bool {
        let is_unstamped =
            |name: &String| self.members.get(&hash(name)).is_none_or(Self::has_unstamped);
        self.written.is_none_or(|stamp| stamp.version.is_none())
            && self.value.is_some_and(|value| {
                json_text::members(value).is_none_or(|members| members.keys().any(is_unstamped))
            })
    }

    /// Leaves the values of older writes as if no version had written them.
    pub fn forget_before(&mut self, first: Option<u64>, of: &mut Progress) {
        for stamp in [&mut self.written, &mut self.made] {
            if stamp.take_if(|it| it.version.is_some() && it.version < first).is_some() {
                of.note(Age::Newer);
            }
        }
        self.members.values_mut().for_each(|member| member.forget_before(first, of));
    }

    /// The newest write that is known to have set the path, or one beneath it, given that the JSON has it.
    pub fn last_set(&self) -> Option<Stamp> {
        self.written.max(self.made).map(|stamp| Stamp { is_final: false, ..stamp })
    }

    /// Gives stored stamps the values and the names that the JSON beside them has.
    pub fn attach_root(&mut self, json: &'a str) {
        self.written.get_or_insert_default();
        self.attach(Some(json).filter(|json| !json.is_empty()));
        self.made = None;
    }

    fn attach(&mut self, value: Option<&'a str>) {
        self.value = value;
        if !is_object(value)
            && let Some(made) = self.made.take()
        {
            // Only a change without a version can have replaced the object, and it came later.
            self.written = self.written.max(Some(Stamp { is_final: true, ..made }));
        }
        let found = value.filter(|_| !self.members.is_empty()).and_then(json_text::members);
        let mut found =
            BTreeMap::from_iter(found.into_iter().flatten().map(|it| (hash(&it.0), it)));
        for (key, member) in &mut self.members {
            let (name, value) = found.remove(key).unzip();
            member.name = name.or(member.name.take());
            member.attach(value);
            self.made = self.made.max(value.and(member.last_set()));
        }
    }

    /// Sets or removes a path. A value replaces whatever is in its way, and a removal makes nothing.
    pub fn write(
        &mut self,
        path: &[&str],
        stamp: Stamp,
        value: Option<&'a str>,
        of: &mut Progress,
    ) {
        let Some((name, rest)) = path.split_first() else {
            return self.assign(stamp, value, of);
        };
        if self.written <= Some(stamp) {
            let member = self.member(name);
            if value.is_some() && !rest.is_empty() {
                member.make_object(stamp, of);
            }
            member.write(rest, stamp, value, of);
        }
    }

    /// Writes each value that is not an object, at any depth.
    pub fn overlay(&mut self, given: Members<'a>, stamp: Stamp, of: &mut Progress) {
        if self.written > Some(stamp) {
            return;
        }
        for (name, value) in given {
            let member = self.member(&name);
            match json_text::members(value) {
                Some(inner) => {
                    member.make_object(stamp, of);
                    member.overlay(inner, stamp, of);
                }
                None => member.assign(stamp, Some(value), of),
            }
        }
    }

    /// Makes the writes that another tree records, unless they are older than `above`. `form` is how that was stored.
    pub fn join(&mut self, copy: Self, above: Stamp, form: Form, of: &mut Progress) {
        // Spelt stamps do not say whether a change without a version replaced an object, so the copy's JSON decides.
        if form == Form::Spelt && !is_object(copy.value) && self.made <= copy.newest() {
            self.made = None;
        }
        self.name = self.name.take().or(copy.name);
        if let Some(stamp) = copy.written.filter(|&stamp| stamp >= above) {
            self.assign(stamp, copy.value, of);
        }
        let above = above.max(self.written.unwrap_or_default());
        if copy.made >= Some(above) && copy.made > self.made {
            self.made = copy.made;
            of.note(Age::Newer);
        }
        for (key, member) in copy.members {
            self.members.entry(key).or_default().join(member, above, form, of);
        }
    }

    fn assign(&mut self, stamp: Stamp, value: Option<&'a str>, of: &mut Progress) {
        let age = Age::of(stamp, self.written.unwrap_or_default());
        of.has_tie |= age == Age::Same && value != self.value;
        if age == Age::Newer || age == Age::Same && !of.yields_ties {
            (self.written, self.value) = (Some(stamp), value);
        }
        of.note(age);
    }

    fn make_object(&mut self, stamp: Stamp, of: &mut Progress) {
        if self.written <= Some(stamp) && self.made < Some(stamp) {
            self.made = Some(stamp);
            of.has_made_object = true;
        }
    }

    /// Returns the JSON that the writes come to, and drops the stamps that newer ones cover.
    pub fn settle_root(&mut self) -> String {
        let json = self.settle(Stamp::default(), None).map(Part::into_text);
        json.unwrap_or_else(|| if self.members.is_empty() { "" } else { "{}" }.to_owned())
    }

    /// `value` is what the newest write of a containing path put here, and `above` is that write's stamp.
    fn settle(&mut self, mut above: Stamp, mut value: Option<Part<'a>>) -> Option<Part<'a>> {
        if let Some(written) = self.written.filter(|&written| written >= above) {
            (above, value) = (written, self.value.map(Part::Text));
        }
        if self.made >= Some(above) && !value.as_ref().is_some_and(Part::is_object) {
            value = Some(Part::Text("{}"));
        }
        for stamp in [&mut self.written, &mut self.made] {
            stamp.take_if(|stamp| *stamp < above || stamp.version.is_none());
        }
        self.members.retain(|_, member| member.newest() >= Some(above));
        let is_entered = !self.members.is_empty();
        let opened = value.as_mut().filter(|it| is_entered && it.is_object()).map(Part::open);
        let mut members = opened.and_then(Result::ok).map(std::mem::take).inspect(|members| {
            for name in members.keys() {
                self.members.entry(hash(name)).and_modify(|it| it.name = Some(name.clone()));
            }
        });
        self.members.retain(|_, member| {
            let old = members.as_mut().zip(member.name.as_ref()).and_then(|(of, it)| of.remove(it));
            if let Some((new, name)) = member.settle(above, old).zip(member.name.clone()) {
                members.get_or_insert_default().insert(name, new);
            }
            member.written.is_some() || member.made.is_some() || !member.members.is_empty()
        });
        let value = members.map(Part::Object).or(value);
        self.is_present = value.is_some();
        value
    }

    /// The stamps of the removals that have none beneath them.
    pub fn removals(&self, found: &mut Vec<Stamp>) {
        for member in self.members.values() {
            member.removals(found);
            if member.members.is_empty() && !member.is_present {
                found.extend(member.newest());
            }
        }
    }

    /// Forgets those of such stamps that are no newer than `last`. Each one's object then counts as written by it, so
    /// what it would have kept out still stays out.
    pub fn fold(&mut self, last: Stamp) {
        self.members.retain(|_, member| {
            member.fold(last);
            let goes =
                member.members.is_empty() && !member.is_present && member.newest() <= Some(last);
            self.written = self.written.max(member.last_set().filter(|_| goes));
            !goes
        });
    }
}

fn is_object(value: Option<&str>) -> bool {
    value.is_some_and(|text| Part::Text(text).is_object())
}
