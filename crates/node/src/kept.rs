//! Snapshots of the data directory, which are taken before a replica is discarded. All functions here
//! block.
//!
//! A snapshot is made of hard links named `kept-N-*`, so at first it takes no room. Without that prefix
//! its files are a data directory. `member::keeper` decides when to take one, and when it may go.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_consensus::LogTip;
use trellis_store::{Blobs, Disk, Error, Log, read_small_file, write_small_file};
use trellis_types::PartitionId;
use trellis_types::format::{self, Format};

use crate::{enrolment, migration, wire};

const NOTE: &str = "note";

/// Which replicas a snapshot was taken for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KeptNote {
    /// How often the metadata had been revived.
    pub revivals: u32,
    /// There is no tip if a revival of the metadata has left the partition out.
    pub replicas: Vec<(PartitionId, Option<LogTip>)>,
}

impl Format for KeptNote {
    const NAME: &'static str = "note on kept replicas";
}

pub fn prefix(number: u32) -> String {
    format!("kept-{number}-")
}

fn note_name(number: u32) -> String {
    prefix(number) + NOTE
}

/// Takes a snapshot. It may be repeated after a failure, if nothing has been appended to the log since.
pub fn take(
    disk: &Arc<dyn Disk>,
    log: &mut Log,
    number: u32,
    note: &KeptNote,
) -> Result<(), Error> {
    let of_log = log.freeze()?;
    write_small_file(disk, &note_name(number), &wire::encode(note))?;
    let is_needed = |name: &String| {
        of_log.contains(name)
            || Blobs::is_file_name(name)
            || enrolment::FILES.contains(&name.as_str())
            || migration::is_marker(name)
    };
    for name in disk.list()?.into_iter().filter(is_needed) {
        match disk.link(&name, &(prefix(number) + &name)) {
            // A blob that the log does not name may have been removed meanwhile.
            Err(Error::Missing(_)) => {}
            linked => linked?,
        }
    }
    disk.sync_names()
}

/// The snapshots on a disk. One whose note cannot be read has none here.
pub fn load(disk: &Arc<dyn Disk>) -> Result<BTreeMap<u32, Option<KeptNote>>, Error> {
    let read = |name: String| {
        let number = name.split('-').nth(1)?.parse().ok().filter(|&n| note_name(n) == name)?;
        let bytes = read_small_file(disk, &name).ok().flatten();
        Some((number, bytes.and_then(|bytes| format::decode(&bytes).ok())))
    };
    Ok(disk.list()?.into_iter().filter_map(read).collect())
}

pub fn exists(disk: &dyn Disk, number: u32) -> Result<bool, Error> {
    Ok(disk.list()?.contains(&note_name(number)))
}

/// Removes a snapshot. Its note goes last, so that a restart finishes the work.
pub fn remove(disk: &dyn Disk, number: u32) -> Result<(), Error> {
    let (prefix, note) = (prefix(number), note_name(number));
    let names = disk.list()?;
    let mut files = names.iter().filter(|name| name.starts_with(&prefix) && **name != note);
    files.try_for_each(|name| disk.remove(name))?;
    disk.sync_names()?;
    disk.remove(&note)
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<super::KeptNote>();
    }
}
