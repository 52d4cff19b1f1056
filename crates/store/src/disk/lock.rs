//! Keeps a second server out of a data directory. The kernel releases the locks however the process ends.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::beacon::{Beacon, is_on_network};

/// It is empty, but for a [`Beacon`]'s text. [`Disk::list`](super::Disk::list) leaves it out.
pub const LOCK_FILE: &str = "trellis.lock";

/// Locks on a directory and on a file in it. Network file systems pass on only the file's lock to other hosts.
/// The directory's holds even if the file is deleted, and is the only one that builds of format 8 take.
#[derive(Default)]
pub struct DirectoryLock {
    locked: Vec<fs::File>,
    /// The file, if it was made for this lock. It goes again, so a start that is refused changes nothing.
    created: Option<PathBuf>,
    beacon: Option<Beacon>,
}

impl DirectoryLock {
    pub fn take(path: &Path) -> Result<Self, TryLockError> {
        let mut lock = Self::default();
        lock.add(fs::File::open(path), fs::File::try_lock)?;
        let (name, mut options) = (path.join(LOCK_FILE), fs::File::options());
        let is_new = !name.exists();
        // NFS grants an exclusive lock only on a file that is open for writing.
        match options.write(true).create(true).mode(0o600).open(&name) {
            // A server must start on a full disk, to delete points. Nobody holds a file that does not exist.
            Err(error) if is_full(&error) => tracing::warn!(
                "{} has no room for `{LOCK_FILE}`, so it is locked only against servers on this host",
                path.display()
            ),
            file => {
                lock.add(file, fs::File::try_lock)?;
                // Its last holder may have removed it meanwhile, and another server made a new one.
                let inode = |found: io::Result<fs::Metadata>| found.ok().map(|it| it.ino());
                if inode(lock.locked[1].metadata()) != inode(name.metadata()) {
                    return Err(TryLockError::WouldBlock);
                }
                match is_on_network(path).then(|| Beacon::take(&name)).transpose() {
                    Err(TryLockError::Error(error)) if is_full(&error) => tracing::warn!(
                        "{} has no room for the text of `{LOCK_FILE}`, so only locks keep other servers out",
                        path.display()
                    ),
                    beacon => lock.beacon = beacon?,
                }
                lock.created = is_new.then_some(name);
            }
        }
        Ok(lock)
    }

    /// Keeps servers out, and lets other readers in. It creates nothing.
    pub fn share(path: &Path) -> Result<Self, TryLockError> {
        let mut lock = Self::default();
        lock.add(fs::File::open(path), fs::File::try_lock_shared)?;
        if let Ok(file) = fs::File::open(path.join(LOCK_FILE)) {
            lock.add(Ok(file), fs::File::try_lock_shared)?;
        }
        Ok(lock)
    }

    fn add(
        &mut self,
        opened: io::Result<fs::File>,
        try_lock: fn(&fs::File) -> Result<(), TryLockError>,
    ) -> Result<(), TryLockError> {
        let file = opened.map_err(TryLockError::Error)?;
        try_lock(&file)?;
        self.locked.push(file);
        Ok(())
    }
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        self.beacon = None;
        self.created.iter().for_each(|name| _ = fs::remove_file(name));
        // Closing is not enough. A process that another thread is just starting has a copy of the
        // descriptors, which would hold the locks a little longer.
        self.locked.iter().for_each(|file| _ = file.unlock());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, Error, RealDisk};

    #[test]
    fn either_lock_alone_keeps_a_server_out_and_a_server_holds_both() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(LOCK_FILE), b"").unwrap();
        for locked in [directory.path().join(LOCK_FILE), directory.path().into()] {
            let disk = RealDisk::open(directory.path()).unwrap();
            assert_eq!(disk.list().unwrap(), [""; 0]);
            let other = fs::File::open(locked).unwrap();
            assert!(matches!(other.try_lock(), Err(TryLockError::WouldBlock)));
            drop(disk);
            other.try_lock().unwrap();
            assert!(matches!(RealDisk::open(directory.path()), Err(Error::Locked(_))));
            other.unlock().unwrap();
        }
    }

    #[test]
    fn a_directory_is_free_once_its_lock_is_dropped_though_a_child_has_the_descriptors() {
        let directory = tempfile::tempdir().unwrap();
        let lock = DirectoryLock::take(directory.path()).unwrap();
        let _inherited = Vec::from_iter(lock.locked.iter().map(|file| file.try_clone().unwrap()));
        drop(lock);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
        RealDisk::open(directory.path()).unwrap();
    }
}
