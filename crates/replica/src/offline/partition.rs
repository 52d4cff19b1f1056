//! Reads one partition for a salvage: its newest replica, then older ones while records are lacking, and at
//! last the files that no log names.

use bytes::Bytes;
use trellis_store::{
    BlobId, Blobs, Component, Fate, Manifest, Record, Remains, Result, UnlistedBlobs,
};
use trellis_types::{PartitionId, Schema, format};

use super::Salvage;
use crate::checkpoint::Sidecar;
use crate::rescue::apply_deliveries;
use crate::state::{Directory, DirectoryEntry, PartitionCommand};

/// What one data directory has of a partition.
pub struct ReplicaFiles {
    pub blobs: Blobs,
    /// It is `None` if the log does not name a checkpoint, and empty if the partition began with no points.
    pub manifest: Option<Bytes>,
    /// The entries after the checkpoint, each with whether it is known to be committed.
    pub entries: Vec<(Bytes, bool)>,
    /// Whether the log has the checkpoint, and is not known to lack any entry after it.
    pub is_log_whole: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error(
        "no data directory has a replica, so its points are missing, and not all missing ids can be named"
    )]
    NoReplica,
    #[error("{0} of its records are in bad blocks, or have their payloads there")]
    BadRecords(u64),
    #[error("its graph is damaged, which alone says which of its records have been deleted")]
    NoGraph,
    #[error(
        "its log is damaged or lost, so writes and deletes since its last checkpoint may be lacking"
    )]
    LostEntries,
    #[error("no log names its last checkpoint, so its files were recognised by their contents")]
    NoManifest,
    #[error("nothing could be read from the damaged file {0}, which may have held records")]
    UnknownFile(String),
    #[error("only some of the records of the damaged file {0} could be read")]
    DamagedSegment(String),
    #[error("its share of the directory is damaged or lost, so not all missing ids can be named")]
    NoDirectory,
}

impl Salvage {
    /// `replicas` has the newest first. It blocks on the disk.
    pub fn read_partition(
        &mut self,
        partition: PartitionId,
        replicas: &[ReplicaFiles],
    ) -> Result<()> {
        let mut doubts = Vec::from_iter(replicas.is_empty().then_some(Doubt::NoReplica));
        for (age, files) in replicas.iter().enumerate() {
            let mut own = Vec::new();
            self.read_replica(partition, files, age > 0, &mut own)?;
            let is_flawless = own.is_empty();
            if age == 0 {
                doubts = own;
            }
            if is_flawless {
                break;
            }
        }
        self.doubts.extend(doubts.into_iter().map(|doubt| (partition, doubt)));
        Ok(())
    }

    fn read_replica(
        &mut self,
        partition: PartitionId,
        files: &ReplicaFiles,
        is_older: bool,
        doubts: &mut Vec<Doubt>,
    ) -> Result<()> {
        let (blobs, schema) = (&files.blobs, self.layout.schema);
        let checkpoints = checkpoints(files, &schema, doubts)?;
        let mut has_directory = false;
        for (number, manifest) in checkpoints.iter().enumerate() {
            let mut remains = Remains::read(blobs, schema, manifest);
            doubts.extend(
                (remains.bad_records() > 0).then(|| Doubt::BadRecords(remains.bad_records())),
            );
            doubts.extend(
                (!manifest.layers.is_empty() && !remains.has_graph()).then_some(Doubt::NoGraph),
            );
            if is_older {
                remains.distrust_graph();
            }
            let sidecar = Sidecar::read(blobs, manifest).ok();
            let protocol = sidecar.as_ref().map(|sidecar| &sidecar.protocol);
            apply_deliveries(
                &mut remains,
                protocol.map(|it| &it.mailboxes),
                files.entries.iter().map(|(entry, _)| entry),
            )?;
            self.add(remains);
            if number == 0 {
                // Entries that precede an unlisted checkpoint would get revisions that are too high.
                let last_version =
                    protocol.filter(|_| files.manifest.is_some()).map(|it| it.last_version);
                self.add_intents(files, last_version.unwrap_or(0))?;
            }
            has_directory = match sidecar {
                Some(sidecar) => self.add_directory(partition, blobs, manifest, sidecar),
                None => files.manifest.as_ref().is_some_and(Bytes::is_empty) && number == 0,
            };
        }
        doubts.extend((!has_directory).then_some(Doubt::NoDirectory));
        Ok(())
    }

    /// A committed intent is a write that was sure to be finished. It shows what the partitions that store the
    /// id's records did, even if those are lost.
    fn add_intents(&mut self, files: &ReplicaFiles, mut last_version: u64) -> Result<()> {
        let mut remains = Remains::new(self.layout.schema);
        for (entry, _) in files.entries.iter().filter(|(_, is_committed)| *is_committed) {
            for command in PartitionCommand::decode_entry(entry)? {
                let (id, old, new) = match command {
                    PartitionCommand::Intend { id, old, new, .. } => {
                        (id, old, new.map(|new| (new.vector, new.payload)))
                    }
                    PartitionCommand::Amend { old, record, .. } => {
                        (record.id, Some(old), Some((record.vector, record.payload)))
                    }
                    _ => continue,
                };
                if let Some(DirectoryEntry { version, .. }) = old {
                    self.note(id, version, Fate::Removed, 0);
                    last_version = last_version.max(version);
                }
                if let Some((vector, payload)) = new {
                    // The write's revision is at least this, and those of the id's earlier writes are lower.
                    last_version += 1;
                    remains.add(Record::new(id, last_version, &vector, &payload));
                }
            }
        }
        self.add(remains);
        Ok(())
    }

    /// Returns whether all of it could be read.
    fn add_directory(
        &mut self,
        partition: PartitionId,
        blobs: &Blobs,
        manifest: &Manifest,
        Sidecar { protocol, delta }: Sidecar,
    ) -> bool {
        let table = manifest.component(Component::DirectoryTable);
        let Ok(table) = table.and_then(|id| blobs.open_of_any_size(id)) else { return false };
        let is_whole = table.verify().is_ok();
        let Ok(directory) = Directory::of_table(table, delta) else { return false };
        if self.layout.directories == Some(protocol.layout_version())
            && protocol.revivals.seal.is_none()
            && (self.directories.get(&partition)).is_none_or(|(_, known)| {
                (known.totals.entries, false) < (protocol.totals.entries, is_whole)
            })
        {
            directory.for_each_readable(|id, entry| {
                if !protocol.intents.contains_key(&id) {
                    self.note(id, entry.version, Fate::Missing, 0);
                }
            });
            self.directories.insert(partition, (directory, protocol));
        }
        is_whole
    }
}

/// The checkpoint that the log names, with flipped bits corrected. If the log may have lost a later one, what can
/// be found of that follows.
fn checkpoints(
    files: &ReplicaFiles,
    schema: &Schema,
    doubts: &mut Vec<Doubt>,
) -> Result<Vec<Manifest>> {
    let blobs = &files.blobs;
    let listed = match &files.manifest {
        Some(bytes) if !bytes.is_empty() => Manifest::decode(bytes)?,
        _ => Manifest::empty(),
    };
    for id in listed.blobs().filter(|id| blobs.open(id).is_ok_and(|blob| blob.verify().is_err())) {
        _ = blobs.correct(&id);
    }
    // A log whose end was cut or zeroed may look whole, and name a checkpoint that has been replaced.
    let names = blobs.file_names()?;
    let is_present = listed.blobs().all(|id| names.contains(&id.file_name()));
    if files.is_log_whole && is_present && (names.is_empty() || !listed.layers.is_empty()) {
        return Ok(vec![listed]);
    }
    let UnlistedBlobs { manifest: mut found, mut others, unknown, damaged } =
        UnlistedBlobs::find(blobs, schema, &listed)?;
    others.extend(listed.components.iter().map(|&(_, id)| id));
    found.components = newest_components(blobs, &others);
    let sidecar = |of: &Manifest| of.component(Component::Sidecar).ok().copied();
    let is_latest = match sidecar(&found) {
        // Any other segments are then older, and would add only rows that have been removed.
        Some(newest) => sidecar(&listed) == Some(newest),
        None => found.segments.is_empty() && unknown.is_empty(),
    };
    doubts.extend((!files.is_log_whole || !is_latest).then_some(Doubt::LostEntries));
    if is_latest {
        return Ok(vec![listed]);
    }
    doubts.push(Doubt::NoManifest);
    doubts.extend(unknown.into_iter().map(Doubt::UnknownFile));
    doubts.extend(damaged.into_iter().map(Doubt::DamagedSegment));
    Ok(if files.manifest.is_some() { vec![listed, found] } else { vec![found] })
}

/// The newest sidecar among these blobs, and its directory's table.
fn newest_components(blobs: &Blobs, found: &[BlobId]) -> Vec<(Component, BlobId)> {
    let decode = |&id: &BlobId| Some((id, format::decode::<Sidecar>(&blobs.read(&id).ok()?).ok()?));
    let newest = found.iter().filter_map(decode).max_by_key(|(_, it)| it.protocol.totals.entries);
    let Some((id, sidecar)) = newest else { return Vec::new() };
    let table = found.iter().find(|table| sidecar.delta.has_table(blobs, table));
    let table = table.map(|&table| (Component::DirectoryTable, table));
    table.into_iter().chain([(Component::Sidecar, id)]).collect()
}
