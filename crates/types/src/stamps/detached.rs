//! The stamps of removals beneath a member that is absent, where they would take too much room in the tree.
//!
//! In the tree, a removal costs a node for each name on its path. A *detached* one costs one node, whose key is a hash of
//! the whole path. It is put back into the tree before anything is written at that path, so the tree's rules apply to it.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Stamps;
use super::tree::{Node, Stamp, hash};
use crate::json_text;

/// A path, as the hashes of its names, and as one hash.
#[derive(Clone, Default)]
struct Path {
    names: Vec<u64>,
    key: u64,
}

impl Path {
    fn to(&self, name: u64) -> Self {
        let key = xxh3_64_with_seed(&name.to_le_bytes(), self.key);
        Self { names: [&self.names[..], &[name]].concat(), key }
    }
}

impl Stamps<'_> {
    /// For a settled tree.
    pub(super) fn detach(&mut self) {
        detach_beneath(&mut self.root, &Path::default(), false, &mut self.detached);
    }

    /// Puts back the removals that a write of `value` at this path may meet.
    pub(super) fn recall(&mut self, steps: &[&str], value: Option<&str>) {
        if self.detached.members.is_empty() {
            return;
        }
        let mut path = Path::default();
        for name in steps {
            path = path.to(hash(name));
            self.put_back(&path);
        }
        self.recall_beneath(&path, None, value);
    }

    /// Puts back those at any path that another point has, in its tree or in its JSON.
    pub(super) fn recall_for(&mut self, other: &Stamps) {
        self.recall_beneath(&Path::default(), Some(&other.root), other.root.value);
    }

    fn recall_beneath(&mut self, path: &Path, node: Option<&Node>, value: Option<&str>) {
        if self.detached.members.is_empty() {
            return;
        }
        let given = value.and_then(json_text::members).into_iter().flatten();
        let mut members = BTreeMap::from_iter(given.map(|it| (hash(&it.0), (None, Some(it.1)))));
        let stamped = node.into_iter().flat_map(|node| &node.members);
        members.extend(stamped.map(|(&name, member)| (name, (Some(member), member.value))));
        for (name, (node, value)) in members {
            let path = path.to(name);
            self.put_back(&path);
            self.recall_beneath(&path, node, value);
        }
    }

    fn put_back(&mut self, path: &Path) {
        if let Some(removal) = self.detached.members.remove(&path.key) {
            let names = path.names.iter();
            let node = names.fold(&mut self.root, |node, &it| node.members.entry(it).or_default());
            raise(node, removal.written);
        }
    }
}

fn detach_beneath(node: &mut Node, path: &Path, is_absent: bool, detached: &mut Node) {
    node.members.retain(|&name, member| {
        let path = path.to(name);
        detach_beneath(member, &path, is_absent || !member.is_present, detached);
        if is_absent && member.written.is_some() {
            raise(detached.members.entry(path.key).or_default(), member.written);
        }
        !is_absent && member.newest().is_some()
    });
}

fn raise(node: &mut Node, removed: Option<Stamp>) {
    if removed > node.written {
        (node.written, node.value) = (removed, None);
    }
}
