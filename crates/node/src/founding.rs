//! The mark that lets a server found a cluster, once.
//!
//! A server with an empty disk cannot tell whether it is new or has lost its disk, and its settings
//! are the same either way. So the permission is kept on the disk itself. `trellis init` puts it
//! there, the first cluster that the server belongs to uses it up, and it is lost with the disk.

use std::sync::Arc;

use trellis_store::{Disk, Error, write_small_file};

use crate::enrolment;

/// The name of the mark, which is an empty file.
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
    Ok(write_small_file(disk, MARK, &[])?)
}

pub fn is_marked(disk: &dyn Disk) -> Result<bool, Error> {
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
