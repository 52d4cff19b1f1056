//! Versioned writes, which leave a point the same in whatever order they arrive.
//!
//! One version for each point would lose a change of its price that arrives after a later change of its title.
//! So a point has *stamps*: the version that last wrote its vector, and a tree with the version that last
//! wrote each path of its payload. **A path has the value of the newest write of it, or of a path that contains it.**
//! An upsert and a delete write the empty path. **The point exists if its vector is newer than its last delete.**

mod detached;
#[cfg(test)]
mod tests;
mod text;
mod tree;

pub use self::text::{Form, Stamps};
use self::tree::{Progress, Stamp};
use crate::json_text;
use crate::patch::{self, PatchError};
use crate::payload::{self, MAX_JSON_BYTES, Payload};

type Result<T> = std::result::Result<T, PatchError>;

/// How a write compares with what a point has. One of several parts is as new as the newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Age {
    #[default]
    Older,
    Same,
    Newer,
}

impl Age {
    fn of<T: Ord>(write: T, present: T) -> Self {
        [Self::Older, Self::Same, Self::Newer][(write.cmp(&present) as i8 + 1) as usize]
    }
}

/// A point while versioned writes are made to it. Each costs only its own length, and none fails unless it is malformed.
pub struct Draft<'a> {
    id_text: &'a str,
    stamps: Stamps<'a>,
    deleted: Option<u64>,
    progress: Progress,
    /// Whether one of the writes has replaced the vector.
    pub takes_vector: bool,
}

impl<'a> Draft<'a> {
    /// `stored` is a point's payload, or the [remains](Self::remains) of a deleted one.
    pub fn of(stored: &'a [u8]) -> Result<Self> {
        let (Payload { id_text, json }, stamps) =
            Payload::decode_with_stamps(stored).ok_or(PatchError::TooLarge)?;
        let mut stamps = Stamps::parse(stamps).ok_or(PatchError::TooLarge)?;
        stamps.recall(&[], Some(json));
        stamps.root.attach_root(json);
        let deleted = stamps.root.written.filter(|it| it.is_final).and_then(|it| it.version);
        Ok(Self { id_text, stamps, deleted, progress: Progress::default(), takes_vector: false })
    }

    /// For an absent point, which was deleted with this version.
    pub fn buried(version: u64, remains: &'a [u8]) -> Result<Self> {
        let mut draft = Self::of(remains)?;
        draft.delete(version);
        draft.begin_write();
        Ok(draft)
    }

    /// Leaves the writes so far out of [`age`](Self::age) and [`has_tie`](Self::has_tie).
    pub fn begin_write(&mut self) {
        self.progress = Progress::default();
    }

    /// Of all the writes so far.
    pub fn age(&self) -> Age {
        self.progress.age()
    }

    /// Whether a write may have replaced a value that its own version gave. To see if it did, make it again on a draft
    /// that is [`yielding_ties`](Self::yielding_ties).
    pub fn has_tie(&self) -> bool {
        self.progress.has_tie
    }

    pub fn yielding_ties(mut self) -> Self {
        self.progress.yields_ties = true;
        self
    }

    pub fn vector_version(&self) -> Option<u64> {
        self.stamps.vector
    }

    /// The version of the last delete, unless a newer vector has brought the point back.
    pub fn deleted_at(&self) -> Option<u64> {
        self.deleted.filter(|&version| self.stamps.vector <= Some(version))
    }

    /// Whether any member has been written since the last delete.
    pub fn has_remains(&self) -> bool {
        self.stamps.newest() > self.deleted
    }

    /// The form in which its stamps were stored, or the newer of that and a copy's.
    pub fn form(&self) -> Form {
        self.stamps.form
    }

    pub fn upsert(&mut self, version: u64, given: Payload<'a>) {
        self.write_vector(Some(version), given.id_text);
        let json = Some(given.json).filter(|json| !json.is_empty());
        self.stamps.recall(&[], json);
        self.stamps.root.write(&[], Stamp::of(version), json, &mut self.progress);
    }

    /// Writes the vector, and each value of `given` that is not an object.
    pub fn merge(&mut self, version: u64, given: Payload<'a>) -> Result<()> {
        self.write_vector(Some(version), given.id_text);
        self.overlay(Stamp::of(version), given)
    }

    /// Of a delete and another write with one version, the delete stands.
    pub fn delete(&mut self, version: u64) {
        if self.stamps.vector <= Some(version) {
            self.progress.note(Age::of(Some(version), self.deleted));
        }
        self.deleted = self.deleted.max(Some(version));
        let stamp = Stamp { is_final: true, ..Stamp::of(version) };
        self.stamps.root.write(&[], stamp, None, &mut self.progress);
    }

    /// Writes a copy of a point, as from a backup or an export: each part with the version that wrote it there.
    /// What no version wrote there counts as an upsert without one, made before those that did. If it `merges`, nothing
    /// is removed but by name.
    pub fn restore(&mut self, stored: &'a [u8], merges: bool) -> Result<()> {
        let mut copy = Self::of(stored)?;
        // The point exists, whatever its stamps say. It has outlived its delete in format 9, and so stands in for that.
        if let Some(version) = copy.deleted_at() {
            (copy.deleted, copy.stamps.vector) = (None, Some(version));
            copy.stamps.root.written = Some(Stamp::of(version));
        }
        self.join(copy, merges)
    }

    /// The same for the [remains](Self::remains) of a deleted point.
    pub fn restore_remains(&mut self, remains: &'a [u8]) -> Result<()> {
        self.join(Self::of(remains)?, false)
    }

    fn join(&mut self, copy: Self, merges: bool) -> Result<()> {
        let Self { id_text, stamps: mut copy, deleted, .. } = copy;
        if deleted.is_none() && (copy.vector.is_none() || copy.root.has_unstamped()) {
            let oldest = [copy.root.oldest(), copy.detached.oldest(), copy.vector];
            self.forget_before(oldest.into_iter().flatten().min());
        }
        self.stamps.recall_for(&copy);
        copy.recall_for(&self.stamps);
        self.deleted = self.deleted.max(deleted);
        self.write_vector(copy.vector, id_text);
        if merges && let Some(whole) = copy.root.written.take() {
            let json = copy.root.value.unwrap_or_default();
            self.overlay(Stamp { is_final: false, ..whole }, Payload { id_text, json })?;
        }
        self.stamps.form = self.stamps.form.max(copy.form);
        self.stamps.root.join(copy.root, Stamp::default(), copy.form, &mut self.progress);
        let whole = self.stamps.root.written.unwrap_or_default();
        self.stamps.detached.join(copy.detached, whole, copy.form, &mut self.progress);
        Ok(())
    }

    /// `changes` is a JSON list in which each version is followed by one object of a [patch].
    pub fn change(&mut self, changes: &'a [u8]) -> Result<()> {
        for (version, change) in each_change(changes)? {
            let (stamp, stamps) = (Stamp::of(version), &mut self.stamps);
            let members = json_text::members(change).ok_or(PatchError::TooLarge)?;
            if members.is_empty() {
                self.progress.note(Age::of(Some(stamp), stamps.root.written).min(Age::Same));
            }
            for (name, value) in members {
                let steps = patch::steps(&name).ok_or(PatchError::TooLarge)?;
                let value = (value != "null").then_some(value);
                stamps.recall(&steps, value);
                stamps.root.write(&steps, stamp, value, &mut self.progress);
            }
        }
        Ok(())
    }

    /// The payload in its stored form.
    pub fn finish(mut self, form: Form) -> Result<Vec<u8>> {
        let json = &self.stamps.root.settle_root();
        let stamps = self.stamps.into_text(form).filter(|_| json.len() <= MAX_JSON_BYTES);
        let stored = stamps.and_then(|it| Payload { id_text: self.id_text, json }.encode_with(&it));
        stored.ok_or(PatchError::TooLarge)
    }

    /// What has been written to a deleted point since its delete, in the form of a stored payload, or else nothing.
    /// The upsert that comes between the two may have yet to arrive.
    pub fn remains(mut self) -> Result<Vec<u8>> {
        (self.id_text, self.stamps.vector) = ("", None);
        if self.has_remains() { self.finish(Form::Hashed) } else { Ok(Vec::new()) }
    }

    fn forget_before(&mut self, first: Option<u64>) {
        let is_older = |version: &mut u64| Some(*version) < first;
        let forgotten = [self.stamps.vector.take_if(is_older), self.deleted.take_if(is_older)];
        if forgotten.iter().any(Option::is_some) {
            self.progress.note(Age::Newer);
        }
        self.stamps.root.forget_before(first, &mut self.progress);
        self.stamps.detached.forget_before(first, &mut self.progress);
        self.stamps.root.written.get_or_insert_default();
    }

    fn write_vector(&mut self, version: Option<u64>, id_text: &'a str) {
        let age = Age::of(version, self.stamps.vector);
        if age > Age::Older && (self.deleted.is_none() || version > self.deleted) {
            (self.stamps.vector, self.takes_vector, self.id_text) = (version, true, id_text);
            self.progress.note(age);
        }
    }

    fn overlay(&mut self, stamp: Stamp, given: Payload<'a>) -> Result<()> {
        let members = given.members().ok_or(PatchError::TooLarge)?;
        self.stamps.recall(&[], Some(given.json));
        self.stamps.root.overlay(members, stamp, &mut self.progress);
        Ok(())
    }
}

/// The version and the object of each of some [changes](Draft::change).
pub fn each_change(changes: &[u8]) -> Result<Vec<(u64, &str)>> {
    let items = str::from_utf8(changes).ok().and_then(json_text::items);
    let parse = |&[version, change]: &[_; 2]| Some((str::parse(version).ok()?, change));
    let parsed = items.and_then(|items| items.as_chunks().0.iter().map(parse).collect());
    parsed.ok_or(PatchError::TooLarge)
}

/// Whether a stored payload's stamps spell names out.
pub fn are_spelt(stored: &[u8]) -> bool {
    Payload::decode_with_stamps(stored).is_some_and(|(_, stamps)| stamps.starts_with('['))
}

/// If a stored payload's stamps spell names out, the same payload with hashes in their place.
pub fn with_hashes(stored: &[u8]) -> Option<Vec<u8>> {
    are_spelt(stored).then_some(())?;
    payload::with_vectors_of(stored, Draft::of(stored).ok()?.finish(Form::Hashed).ok()?)
}
