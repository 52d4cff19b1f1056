//! The files that say which backups exist, and which are being written.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use crate::Name;
use crate::directory::UNFINISHED;
use crate::store::Entry;

/// An empty file, which prune writes to learn the time by the store's clock.
pub const CLOCK_KEY: &str = "clock";

#[derive(Default)]
pub struct Listing {
    pub finished: BTreeSet<Name>,
    pub drafts: BTreeSet<Name>,
    /// Each backup's claim and mark, and any of its files here that are half written.
    pub marks: BTreeMap<Name, Vec<Entry>>,
    /// The cluster that made each backup. Those of earlier builds say so only in their manifests.
    pub tags: BTreeMap<Name, String>,
    /// Backups that were pruned as they were about to write their manifests, which then do not count.
    pub tombstones: BTreeSet<Name>,
    pub clock: Option<SystemTime>,
}

pub fn manifest_key(name: Name) -> String {
    format!("{name}.json")
}

/// An empty file. Its name says whose the backup is, even if the manifest cannot be read.
pub fn tag_key(name: Name, cluster: &str) -> String {
    format!("{name}.{cluster}.cluster")
}

pub fn tombstone_key(name: Name) -> String {
    format!("{name}.pruned")
}

// Servers are allowed to delete only files that end in `.running`.
pub fn mark_key(name: Name) -> String {
    format!("{name}.running")
}

pub fn claim_key(name: Name, token: u64) -> String {
    format!("{name}.{token:016x}.running")
}

pub fn draft_key(name: Name) -> String {
    format!("{name}.draft.running")
}

impl Listing {
    pub fn new(files: Vec<Entry>) -> Self {
        let clock = files.iter().find(|file| file.key == CLOCK_KEY).map(|file| file.modified);
        let mut listing = Self { clock, ..Self::default() };
        for file in files {
            let Some((name, kind)) = Name::split_off(&file.key) else { continue };
            match kind {
                ".json" => listing.finished.extend([name]),
                ".draft.running" => listing.drafts.extend([name]),
                ".pruned" => listing.tombstones.extend([name]),
                _ if kind.ends_with(".running") || kind.contains(UNFINISHED) => {
                    listing.marks.entry(name).or_default().push(file);
                }
                _ => {
                    let cluster = kind.strip_prefix('.').and_then(|it| it.strip_suffix(".cluster"));
                    listing.tags.extend(cluster.map(|cluster| (name, cluster.into())));
                }
            }
        }
        listing.finished.retain(|name| !listing.tombstones.contains(name));
        listing
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        let Self { finished, drafts, marks, tags, tombstones, .. } = self;
        finished
            .iter()
            .chain(drafts)
            .chain(marks.keys())
            .chain(tags.keys())
            .chain(tombstones)
            .copied()
    }

    /// When each of a backup's marks was last written.
    pub fn stamps(&self, name: Name) -> BTreeSet<SystemTime> {
        self.marks.get(&name).into_iter().flatten().map(|mark| mark.modified).collect()
    }
}
