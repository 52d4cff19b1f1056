//! Noticing a volume that has failed to mount.
//!
//! Its server starts on the bare mount point, and looks like one that has lost its disk. Peers that wait
//! for a witness give up on a lost disk, but this one may be alone in knowing that theirs are old. So the
//! metadata records each server's mount point, and an empty server that finds nothing mounted there vouches
//! for nobody. That ends when the metadata records the change, which takes a majority that has done without it.

use std::path::PathBuf;

/// Where a data directory is. Both paths are canonical.
#[derive(Clone, Debug, Default)]
pub struct Location {
    pub data_dir: PathBuf,
    pub mount_point: PathBuf,
}

impl Location {
    /// What the metadata is to record.
    pub(crate) fn volume(&self) -> Option<String> {
        self.mount_point.parent().map(|_| self.mount_point.to_string_lossy().into())
    }

    /// Whether the data directory would be on a volume at this mount point, and there is none.
    pub(crate) fn lacks(&self, volume: &str) -> bool {
        self.data_dir.starts_with(volume) && !self.mount_point.starts_with(volume)
    }
}
