//! The interface under all storage: one flat directory of files, read and written in whole pages.
//!
//! It promises no more than a file system does. Written bytes survive a power cut only after
//! [`File::sync`], and a file's name only after [`Disk::sync_names`].

#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "part of `RealDisk`")]
mod beacon;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "part of `RealDisk`")]
mod freeing;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "part of `RealDisk`")]
mod lock;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "only a host opens one")]
mod marker;
mod memory;
mod pages;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "only a host opens one")]
mod read_only;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "only a host opens one")]
mod real;
mod volume;

use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;

pub use marker::{Marker, keep_marker};
pub use memory::{Faults, MemoryDisk};
pub use pages::{PAGE_BYTES, Pages};
pub use read_only::ReadOnlyDisk;
pub use real::RealDisk;
pub use volume::VolumeIdentity;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Result;

/// The prefix of files that are still being written.
const TEMPORARY_PREFIX: &str = "tmp-";
/// Deletes may use the reserved room, since they are how an operator makes more, but not the last
/// of it.
pub const MIN_FREE_BYTES_FOR_DELETES: u64 = 1 << 20;

/// A server's data directory.
pub trait Disk: Send + Sync {
    /// Creates an empty file under a fresh name, to be renamed once it is complete. Files that
    /// keep such a name are removed at the next start.
    fn create_temporary(&self) -> Result<(String, Arc<dyn File>)>;

    fn open(&self, name: &str) -> Result<Arc<dyn File>>;

    /// The names of all files, in order.
    fn list(&self) -> Result<Vec<String>>;

    /// Replaces `to` atomically if it exists.
    fn rename(&self, from: &str, to: &str) -> Result<()>;

    /// Succeeds if there is no such file. Handles that are open stay readable.
    fn remove(&self, name: &str) -> Result<()>;

    /// Gives a file that will not change a second name. Succeeds if `to` exists.
    fn link(&self, from: &str, to: &str) -> Result<()>;

    /// Hard-links the file of this name in another data directory on the same host.
    fn link_from(&self, directory: &Path, name: &str) -> Result<()>;

    /// Makes all earlier creations, renames and removals durable.
    fn sync_names(&self) -> Result<()>;

    fn free_bytes(&self) -> Result<u64>;

    /// A number that stays the same while the file is unmodified, and that differs in a copy of the
    /// file.
    fn identity(&self, name: &str) -> Result<u64>;

    /// What [`identity`](Self::identity) gave in formats 3 to 6.
    fn former_identity(&self, name: &str) -> Result<u64> {
        self.identity(name)
    }

    /// A number that changes when the machine boots or the volume is mounted again, as it must be to
    /// go back to a snapshot.
    fn attachment(&self) -> Result<u64> {
        Ok(0)
    }
}

/// An open file. Offsets are multiples of [`PAGE_BYTES`], and buffers are slices of [`Pages`].
pub trait File: Send + Sync {
    fn size_bytes(&self) -> Result<u64>;

    /// Fills the whole buffer, or fails.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()>;

    fn write_at(&self, buffer: &[u8], offset: u64) -> Result<()>;

    /// Makes all earlier writes durable. If it fails they may be lost, even if a later one succeeds.
    fn sync(&self) -> Result<()>;

    /// The file's descriptor, for reads through io_uring. A file in memory has none.
    fn descriptor(&self) -> Option<BorrowedFd<'_>>;

    /// Whether another server has a hard link to the file, so that removing it would free nothing.
    fn is_shared(&self) -> bool {
        false
    }
}

/// Durably replaces the file `name` by `contents`, padded to whole pages.
pub(crate) fn write_file(disk: &Arc<dyn Disk>, name: &str, contents: &[u8]) -> Result<()> {
    let mut pages = Pages::zeroed(contents.len());
    pages[..contents.len()].copy_from_slice(contents);
    let draft = TemporaryFile::new(disk)?;
    draft.file.write_at(&pages, 0)?;
    draft.publish(name).map(drop)
}

/// A file's size, without any incomplete last page.
pub(crate) fn whole_pages(file: &dyn File) -> Result<usize> {
    Ok(file.size_bytes()? as usize / PAGE_BYTES * PAGE_BYTES)
}

/// A file that is being written. It gets its name when it is complete, or is removed when dropped.
pub struct TemporaryFile {
    disk: Arc<dyn Disk>,
    pub name: String,
    pub file: Arc<dyn File>,
}

impl TemporaryFile {
    pub fn new(disk: &Arc<dyn Disk>) -> Result<Self> {
        let (name, file) = disk.create_temporary()?;
        Ok(Self { disk: disk.clone(), name, file })
    }

    /// A number that no other temporary file has had, in this process or in an earlier one.
    pub(crate) fn unique_number(&self) -> Result<u64> {
        Ok(xxh3_64_with_seed(self.name.as_bytes(), self.disk.identity(&self.name)?))
    }

    /// A crash at any point leaves under `name` either what was there, or the whole of this file.
    pub fn publish(self, name: &str) -> Result<Arc<dyn File>> {
        self.file.sync()?;
        self.disk.rename(&self.name, name)?;
        self.disk.sync_names()?;
        Ok(self.file.clone())
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        // If this fails too, the next start removes the file.
        let _ = self.disk.remove(&self.name);
    }
}
