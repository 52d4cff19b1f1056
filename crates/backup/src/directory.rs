//! A directory as a store. `object_store` has one too, but that leaves modes to the umask, syncs no
//! removal, and hides half-written files from listings.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use crate::store::Entry;

/// Until a file is whole, its name is followed by this and a random suffix.
pub const UNFINISHED: char = '#';
const PRIVATE: u32 = 0o700;

#[derive(Clone)]
pub struct Directory(pub PathBuf);

impl Directory {
    /// Runs one of the other methods, which block.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(Self) -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let files = self.clone();
        Ok(tokio::task::spawn_blocking(move || work(files)).await??)
    }

    pub fn make_private(&self) -> io::Result<()> {
        fs::set_permissions(&self.0, Permissions::from_mode(PRIVATE))
    }

    pub fn read(&self, key: &str) -> io::Result<Option<Bytes>> {
        if_there(fs::read(self.0.join(key)).map(Bytes::from))
    }

    pub fn write(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        let (folder, name) = key.rsplit_once('/').unwrap_or(("", key));
        let folder = self.0.join(folder);
        make_folder(&folder)?;
        // A temporary file is private to its owner.
        let mut file =
            tempfile::NamedTempFile::with_prefix_in(format!("{name}{UNFINISHED}"), &folder)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.into_temp_path().persist(folder.join(name))?;
        sync(&folder)
    }

    pub fn remove(&self, keys: &[String]) -> io::Result<()> {
        let mut folders = BTreeSet::new();
        for key in keys {
            if_there(fs::remove_file(self.0.join(key)))?;
            folders.extend(Path::new(key).ancestors().skip(1));
        }
        for folder in folders.into_iter().rev() {
            let path = self.0.join(folder);
            // The upper folders stay even if they are empty, since every backup writes in them.
            let is_removed = folder.iter().count() > 1 && fs::remove_dir(&path).is_ok();
            if !is_removed {
                if_there(sync(&path))?;
            }
        }
        Ok(())
    }

    pub fn list(&self, folder: Option<&str>) -> io::Result<Vec<Entry>> {
        let (mut folders, mut files) = (vec![PathBuf::from(folder.unwrap_or(""))], Vec::new());
        while let Some(next) = folders.pop() {
            for entry in if_there(fs::read_dir(self.0.join(&next)))?.into_iter().flatten() {
                let key = next.join(entry?.file_name());
                let Some(file) = if_there(fs::metadata(self.0.join(&key)))? else { continue };
                if !file.is_dir() {
                    let key = key.to_string_lossy().into();
                    files.push(Entry { key, len: file.len(), modified: file.modified()? });
                } else if folder.is_some() {
                    folders.push(key);
                }
            }
        }
        Ok(files)
    }
}

/// Makes whatever is missing of a path, as private as a server's data is.
pub fn make_folder(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    make_folder(parent)?;
    // `recursive` allows for another server that makes it at the same time.
    DirBuilder::new().recursive(true).mode(PRIVATE).create(path)?;
    sync(parent)
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
