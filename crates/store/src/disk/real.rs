//! A directory of the real file system. All I/O is direct, so a server's memory is what it
//! allocates and nothing lingers in the page cache.

use std::fs::{self, TryLockError};
use std::io::ErrorKind;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::{Disk, File, TEMPORARY_PREFIX};
use crate::{Error, Result};

pub struct RealDisk {
    path: PathBuf,
    /// Holds the lock, which the kernel releases however the process ends.
    directory: fs::File,
    temporaries: AtomicU64,
}

impl RealDisk {
    /// Creates the directory if need be, and locks it against other servers.
    pub fn open(path: &Path) -> Result<Self> {
        let label = path.display().to_string();
        let failed = |error| Error::from_io(&label, error);
        if !path.is_dir() {
            fs::create_dir_all(path).map_err(failed)?;
            fs::File::open(path.join("..")).and_then(|parent| parent.sync_all()).map_err(failed)?;
        }
        let directory = fs::File::open(path).map_err(failed)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(label.clone()),
            TryLockError::Error(error) => failed(error),
        })?;
        let disk = Self { path: path.to_owned(), directory, temporaries: AtomicU64::new(0) };
        for name in disk.list()? {
            if name.strip_prefix(TEMPORARY_PREFIX).is_some_and(|n| n.parse::<u64>().is_ok()) {
                disk.remove(&name)?;
            }
        }
        // The last process may have died between a rename and its sync. What this one sees, and
        // will act on, must not be undone by a later power cut.
        disk.sync_names()?;
        Ok(disk)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn open_file(&self, name: &str, create: bool) -> Result<Arc<dyn File>> {
        let path = self.path.join(name);
        let file = fs::File::options().read(true).write(true).create_new(create).open(path);
        let file = file.map_err(|error| Error::from_io(name, error))?;
        // Some file systems refuse direct I/O. The file then works through the page cache.
        let _ = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT | OFlags::NOATIME);
        Ok(Arc::new(RealFile { name: name.to_owned(), file }))
    }

    fn failed(&self, error: impl Into<std::io::Error>) -> Error {
        Error::from_io(&self.path.display().to_string(), error)
    }
}

impl Disk for RealDisk {
    fn create_temporary(&self) -> Result<(String, Arc<dyn File>)> {
        let number = self.temporaries.fetch_add(1, Ordering::Relaxed);
        let name = format!("{TEMPORARY_PREFIX}{number}");
        let file = self.open_file(&name, true)?;
        Ok((name, file))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        self.open_file(name, false)
    }

    fn list(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(|error| self.failed(error))? {
            names.extend(entry.map_err(|error| self.failed(error))?.file_name().into_string());
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
            .map_err(|error| Error::from_io(from, error))
    }

    fn remove(&self, name: &str) -> Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::from_io(name, error)),
            _ => Ok(()),
        }
    }

    fn link_from(&self, directory: &Path, name: &str) -> Result<()> {
        match fs::hard_link(directory.join(name), self.path.join(name)) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                Err(Error::from_io(name, error))
            }
            _ => Ok(()),
        }
    }

    fn sync_names(&self) -> Result<()> {
        self.directory.sync_all().map_err(|error| self.failed(error))
    }

    fn free_bytes(&self) -> Result<u64> {
        let usage = rustix::fs::fstatvfs(&self.directory).map_err(|error| self.failed(error))?;
        Ok(usage.f_bavail * usage.f_frsize)
    }

    /// No tool can set a file's change time. Inode numbers alone are reused at once.
    fn identity(&self, name: &str) -> Result<u64> {
        let file =
            fs::metadata(self.path.join(name)).map_err(|error| Error::from_io(name, error))?;
        let marks = [file.ino(), file.ctime() as u64, file.ctime_nsec() as u64];
        Ok(xxh3_64(marks.map(u64::to_le_bytes).as_flattened()))
    }
}

struct RealFile {
    name: String,
    file: fs::File,
}

impl File for RealFile {
    fn size_bytes(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(|error| Error::from_io(&self.name, error))?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(|error| Error::from_io(&self.name, error))
    }

    fn write_at(&self, buffer: &[u8], offset: u64) -> Result<()> {
        self.file.write_all_at(buffer, offset).map_err(|error| Error::from_io(&self.name, error))
    }

    fn sync(&self) -> Result<()> {
        // Never `Full`, which would invite a retry: the kernel reports a lost write only once.
        self.file.sync_data().map_err(|error| Error::io(&self.name, error))
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.file.as_fd())
    }
}
