//! The format of a data directory, and how one from before [the floor](FormatVersion::FLOOR) is
//! brought up to it.
//!
//! This build reads every file of formats 3 to 7 where it lies, and checkpoints replace them in time.
//! So migrating is one atomic step: the directory's *marker* is renamed, before anything is written
//! in the new format. A crash leaves a directory that is wholly old, or one that older builds refuse.

use std::sync::Arc;

use trellis_cluster::{Build, Metadata};
use trellis_store::{Disk, Error, write_small_file};
use trellis_types::format::FormatVersion;

use crate::Config;

/// The marker is an empty file, whose name ends in the newest format version that the disk may hold.
const MARKER_PREFIX: &str = "format-";

/// This build cannot read the format that a disk or a cluster has reached.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "{subject} in format {format}, and this is build {build}; run a build that reads format \
     {format} (see \"Restarting and upgrading\" in docs/operations.md)"
)]
pub struct Incompatible {
    subject: &'static str,
    format: FormatVersion,
    build: Build,
}

impl Incompatible {
    pub(crate) fn new(subject: &'static str, config: &Config, format: FormatVersion) -> Self {
        Self { subject, format, build: config.server.build.clone() }
    }
}

/// Before format 4, chosen vectors could leave a batch at the log's end that no build can tell from
/// a saved one. Only the operator knows who could write.
#[derive(Debug, thiserror::Error)]
#[error(
    "its log is from before format 4, when a client that could write could also forge the log's \
     last batch; if you trust the clients that it had, start it once with --trust-old-log (see \
     \"Upgrading from formats 3 to 7\" in docs/operations.md). Nothing has been changed"
)]
pub struct UntrustedLog;

/// The version in the disk's marker. Check it before reading anything else, since a build might
/// mistake a newer file for a damaged one.
pub fn marked_format(disk: &dyn Disk) -> Result<Option<FormatVersion>, Error> {
    // Opening a file makes it private.
    Ok(markers(disk)?.into_iter().max().inspect(|&format| _ = disk.open(&marker(format))))
}

pub fn check_readable(config: &Config, format: FormatVersion) -> Result<(), Incompatible> {
    let is_readable = format >= FormatVersion::OLDEST
        && config.server.build.reads(format.max(FormatVersion::FLOOR));
    is_readable.then_some(()).ok_or_else(|| Incompatible::new("its files are", config, format))
}

/// Checks that the log may be read. The marker remembers the operator's word, so that is needed once.
pub fn check_trusted(
    config: &Config,
    marked: Option<FormatVersion>,
    metadata: &Metadata,
) -> Result<(), UntrustedLog> {
    let is_safe = marked.max(Some(metadata.logged_format())) >= Some(FormatVersion::SAFEGUARDS);
    (is_safe || config.trust_old_log).then_some(()).ok_or(UntrustedLog)
}

/// Migrates a directory from before the floor. Call it once nothing can refuse the start any more,
/// so that a refused directory still suits its old build.
pub fn migrate(
    disk: &Arc<dyn Disk>,
    marked: Option<FormatVersion>,
    metadata: &Metadata,
) -> Result<(), Error> {
    if marked < Some(FormatVersion::FLOOR) {
        let (from, to) = (metadata.logged_format(), metadata.format());
        // The floor's first build would open a directory that is marked with the floor. But it does not
        // know how a log gets there from below, and would replay that otherwise.
        mark(disk, if from < to { FormatVersion::NEWEST } else { to })?;
        // Formats 4 to 6 may have kept lists of long vectors here, which now count only under a lease.
        let _ = disk.remove("lost-lists");
        tracing::info!(%from, %to, "migrated the data directory; older builds now refuse it");
    }
    Ok(())
}

/// Leaves the disk with one marker, of this format or the newer one that it has. A rename does that even on a full disk.
pub fn mark(disk: &Arc<dyn Disk>, format: FormatVersion) -> Result<(), Error> {
    let mut markers = markers(&**disk)?;
    let format = markers.iter().copied().fold(format, Ord::max);
    if !markers.contains(&format) {
        match markers.pop() {
            Some(old) => {
                disk.rename(&marker(old), &marker(format)).and_then(|()| disk.sync_names())
            }
            None => write_small_file(disk, &marker(format), &[]),
        }?;
    }
    let mut others = markers.into_iter().filter(|&other| other != format);
    others.try_for_each(|other| disk.remove(&marker(other)))
}

fn marker(format: FormatVersion) -> String {
    format!("{MARKER_PREFIX}{format}")
}

pub fn is_marker(name: &str) -> bool {
    name.starts_with(MARKER_PREFIX)
}

/// An older build that crashed while it finalized an upgrade may have left two.
fn markers(disk: &dyn Disk) -> Result<Vec<FormatVersion>, Error> {
    let version = |name: &String| name.strip_prefix(MARKER_PREFIX)?.parse().ok();
    Ok(disk.list()?.iter().filter_map(version).map(FormatVersion).collect())
}
