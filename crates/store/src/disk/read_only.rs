//! A stopped server's data directory, read without changing it.

use std::collections::BTreeSet;
use std::fs::{self, TryLockError};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::lock::DirectoryLock;
use super::real::failure_of;
use super::{Disk, File};
use crate::{Error, Result};

/// Whatever is written goes to a scratch disk, where it hides the directory's file of the same name.
pub struct ReadOnlyDisk {
    path: PathBuf,
    prefix: String,
    scratch: Arc<dyn Disk>,
    _lock: Option<DirectoryLock>,
}

impl ReadOnlyDisk {
    /// It shows only the files whose names begin with `prefix`, and leaves that off their names.
    /// Such files have been set aside and never change, so their server may be running.
    pub fn open(path: &Path, prefix: &str, scratch: Arc<dyn Disk>) -> Result<Self> {
        let lock = prefix.is_empty().then(|| DirectoryLock::share(path));
        let _lock = lock.transpose().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(path.display().to_string()),
            TryLockError::Error(error) => failure_of(path.display())(error),
        })?;
        Ok(Self { path: path.to_owned(), prefix: prefix.to_owned(), scratch, _lock })
    }
}

impl Disk for ReadOnlyDisk {
    fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        self.scratch.open(name).or_else(|_| {
            let file = fs::File::open(self.path.join(format!("{}{name}", self.prefix)));
            let file = file.map_err(failure_of(name))?;
            Ok(Arc::new(ReadOnlyFile { name: name.to_owned(), file }) as _)
        })
    }

    fn list(&self) -> Result<Vec<String>> {
        let (mut names, failed) = (BTreeSet::new(), &failure_of(self.path.display()));
        for entry in fs::read_dir(&self.path).map_err(failed)? {
            let name = entry.map_err(failed)?.file_name();
            names
                .extend(name.to_str().and_then(|it| it.strip_prefix(&self.prefix)).map(Into::into));
        }
        Ok(Vec::from_iter(names))
    }

    fn create_temporary(&self) -> Result<(String, Arc<dyn File>)> {
        self.scratch.create_temporary()
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.scratch.rename(from, to)
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.scratch.remove(name)
    }

    fn link(&self, from: &str, to: &str) -> Result<()> {
        self.scratch.link(from, to)
    }

    fn link_from(&self, directory: &Path, name: &str) -> Result<()> {
        self.scratch.link_from(directory, name)
    }

    fn sync_names(&self) -> Result<()> {
        self.scratch.sync_names()
    }

    fn free_bytes(&self) -> Result<u64> {
        self.scratch.free_bytes()
    }

    fn identity(&self, name: &str) -> Result<u64> {
        self.scratch.identity(name)
    }
}

struct ReadOnlyFile {
    name: String,
    file: fs::File,
}

impl File for ReadOnlyFile {
    fn size_bytes(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(failure_of(&self.name))?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(failure_of(&self.name))
    }

    fn write_at(&self, _: &[u8], _: u64) -> Result<()> {
        Err(Error::io(&self.name, "it is open only for reading"))
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}
