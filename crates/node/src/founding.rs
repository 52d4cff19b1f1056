//! The mark that lets a server found a cluster, once.
//!
//! A server with an empty disk cannot tell whether it is new or has lost its disk, and its settings
//! are the same either way. So the permission is kept on the disk itself. `trellis init` puts it
//! there, the first cluster that the server belongs to uses it up, and it is lost with the disk.
//!
//! A snapshot or a copy would bring the mark back. So it holds only in the directory in which it was
//! made, and only until the machine boots or the volume is mounted again.

use std::sync::Arc;

use trellis_store::{Disk, Error, read_small_file, write_small_file};

use crate::enrolment;

/// The name of the mark, which holds its [`circumstances`].
pub const MARK: &str = "new-cluster";

#[derive(Debug, thiserror::Error)]
pub enum InitError {
    #[error(transparent)]
    Disk(#[from] Error),
    #[error("it already holds a cluster's data")]
    InUse,
}

/// Marks an empty disk, so that the server that starts from it founds a new cluster.
pub fn init(disk: &Arc<dyn Disk>) -> Result<(), InitError> {
    if enrolment::has_remains(&**disk)? {
        return Err(InitError::InUse);
    }
    Ok(write_small_file(disk, MARK, &circumstances(disk)?)?)
}

/// What no snapshot or copy brings back.
pub fn circumstances(disk: &Arc<dyn Disk>) -> Result<Vec<u8>, Error> {
    Ok([enrolment::directory_identity(disk)?, disk.attachment()?].map(u64::to_le_bytes).concat())
}

/// Whether the disk has a mark that cannot have been used before.
pub fn is_permitted(disk: &Arc<dyn Disk>) -> Result<bool, Error> {
    if !is_marked(&**disk)? || enrolment::has_remains(&**disk)? {
        return Ok(false);
    }
    let holds = read_small_file(disk, MARK)? == Some(circumstances(disk)?);
    if !holds {
        tracing::warn!(
            "this server founds no cluster: since `trellis init`, the machine has booted, the volume \
             has been mounted again or the directory has been copied, so it may be a snapshot. If its \
             cluster has never run, stop it and run `trellis init` again"
        );
    }
    Ok(holds)
}

fn is_marked(disk: &dyn Disk) -> Result<bool, Error> {
    Ok(disk.list()?.iter().any(|name| name == MARK))
}

/// Removes the mark from a disk that has an enrolment.
pub fn use_up(disk: &dyn Disk) -> Result<(), Error> {
    if is_marked(disk)? {
        disk.remove(MARK)?;
        disk.sync_names()?;
    }
    Ok(())
}
