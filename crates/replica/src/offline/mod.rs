//! Gathers a collection's points from damaged replicas, with no cluster and no router.
//!
//! Every write of an id has a higher revision than the one before, wherever it is stored. So each source says
//! what it knows of each id's latest revision: that its record is here, that it has been removed, or only that it
//! exists. The highest revision wins. An id whose latest record is lost is reported, and no older one is used.

mod partition;

use std::collections::BTreeMap;

use trellis_store::{Fate, Remains, WholeRecord, directory_share};
use trellis_types::{LayoutVersion, PartitionId, PointKey, Schema};

pub use self::partition::{Doubt, ReplicaFiles};
use crate::state::{Directory, ProtocolState};

/// What the metadata says of a collection.
pub struct SalvageLayout {
    pub schema: Schema,
    pub partitions: Vec<PartitionId>,
    /// The version in which `partitions` divide the ids among their directories. It is `None` while that
    /// changes, or if a partition has been lost, since the directories then prove nothing.
    pub directories: Option<LayoutVersion>,
}

pub struct Salvage {
    layout: SalvageLayout,
    sources: Vec<Remains>,
    /// Each id's latest revision, what became of it, and the source that says so.
    latest: BTreeMap<PointKey, (u64, Fate, u32)>,
    directories: BTreeMap<PartitionId, (Directory, ProtocolState)>,
    doubts: Vec<(PartitionId, Doubt)>,
}

/// What a salvage could not get, or could not know.
#[derive(Debug, Default)]
pub struct SalvageReport {
    pub doubts: Vec<(PartitionId, Doubt)>,
    /// The ids that are known to have existed, and whose latest records cannot be read.
    pub missing: Vec<PointKey>,
}

impl Salvage {
    pub fn new(layout: SalvageLayout) -> Self {
        let (sources, latest, directories, doubts) = Default::default();
        Self { layout, sources, latest, directories, doubts }
    }

    fn add(&mut self, mut remains: Remains) {
        let source = self.sources.len() as u32;
        remains.take_fates().for_each(|(id, revision, fate)| self.note(id, revision, fate, source));
        self.sources.push(remains);
    }

    /// Of two sources with one record the first wins, which is the newer replica.
    fn note(&mut self, id: PointKey, revision: u64, fate: Fate, source: u32) {
        let latest = self.latest.entry(id).or_insert((revision, fate, source));
        if (revision, fate.weight()) > (latest.0, latest.1.weight()) {
            *latest = (revision, fate, source);
        }
    }

    /// Whether the id's directory listed this revision at its checkpoint, if it could know.
    fn is_listed(&self, id: PointKey, revision: u64) -> Option<bool> {
        let partitions = &self.layout.partitions;
        let (directory, protocol) =
            self.directories.get(&partitions[directory_share(id, partitions.len())])?;
        let is_settled = revision <= protocol.last_version && !protocol.intents.contains_key(&id);
        let entry = is_settled.then(|| directory.find(id))?.ok()?;
        Some(entry.is_some_and(|entry| entry.version == revision))
    }

    /// Gives `visit` each point, and whether it is sure not to have been deleted or overwritten before its
    /// replica's checkpoint. It blocks on the disk.
    pub fn finish<E>(
        mut self,
        mut visit: impl FnMut(WholeRecord, bool) -> Result<(), E>,
    ) -> Result<SalvageReport, E> {
        let mut missing = Vec::new();
        let mut wanted = vec![Vec::new(); self.sources.len()];
        for (id, (revision, fate, source)) in std::mem::take(&mut self.latest) {
            if fate == Fate::Removed {
                continue;
            }
            match (fate, self.is_listed(id, revision)) {
                (_, Some(false)) => {}
                (Fate::At(place), listed) => {
                    wanted[source as usize].push((place, id, listed.is_some()))
                }
                _ => missing.push(id),
            }
        }
        for (remains, mut wanted) in self.sources.iter().zip(wanted) {
            wanted.sort_unstable();
            let records = remains.read_whole(wanted.iter().map(|&(place, ..)| place));
            for (record, &(place, id, is_listed)) in records.zip(&wanted) {
                match record {
                    Ok(record) => visit(record, is_listed || remains.is_live(place))?,
                    // A failing disk may not read the same block twice.
                    Err(_) => missing.push(id),
                }
            }
        }
        Ok(SalvageReport { doubts: self.doubts, missing })
    }
}
