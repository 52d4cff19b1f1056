//! A directory of the real file system. All I/O is direct, so a server's memory is what it
//! allocates and nothing lingers in the page cache.

use std::cell::Cell;
use std::fmt::Display;
use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::thread;
use std::time::UNIX_EPOCH;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};
use xxhash_rust::xxh3::xxh3_64;

use super::freeing::free_gradually;
use super::lock::{DirectoryLock, LOCK_FILE, is_full};
use super::{Disk, File, MIN_FREE_BYTES_FOR_DELETES, PAGE_BYTES, TEMPORARY_PREFIX};
use crate::{Error, Result};

/// After each write, a background thread sleeps for this many times as long as the write took. So
/// the busier the disk is, the less of it a checkpoint takes. `MAX_REST` caps the sleep, so that
/// checkpoints progress however busy the disk is.
const REST_PER_WRITE: u32 = 12;
const MAX_REST: Duration = Duration::from_millis(12);

/// How many handles are open without their shared lock, because another program had locked the file.
static UNLOCKED_HANDLES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) };
}

pub struct RealDisk {
    path: PathBuf,
    directory: fs::File,
    _lock: DirectoryLock,
    temporaries: AtomicU64,
}

impl RealDisk {
    /// Creates the directory if need be, makes it private, and locks it against other servers.
    pub fn open(path: &Path) -> Result<Self> {
        let failed = &failure_of(path.display());
        if !path.is_dir() {
            fs::create_dir_all(path).map_err(failed)?;
            fs::File::open(path.join("..")).and_then(|parent| parent.sync_all()).map_err(failed)?;
        }
        let directory = fs::File::open(path).map_err(failed)?;
        let _lock = DirectoryLock::take(path).map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(path.display().to_string()),
            TryLockError::Error(error) => failed(error),
        })?;
        let disk = Self { path: path.to_owned(), directory, _lock, temporaries: AtomicU64::new(0) };
        let names = disk.list()?;
        if !disk.is_shared(&names) {
            make_private(&disk.directory);
        }
        for name in names.iter().filter(|name| disk.is_temporary(name)) {
            disk.remove(name)?;
        }
        // The last process may have died between a rename and its sync. What this one sees, and
        // will act on, must not be undone by a later power cut.
        disk.sync_names()?;
        Ok(disk)
    }

    /// Throttles the calling thread's writes from now on, so that they delay searches' reads less.
    pub fn write_in_background() {
        IS_BACKGROUND.set(true);
    }

    /// Whether the directory is one that others need, such as `/tmp` or `/var/lib`.
    fn is_shared(&self, names: &[String]) -> bool {
        let is_sticky = |own: fs::Metadata| own.mode() & Mode::SVTX.bits() != 0;
        self.directory.metadata().is_ok_and(is_sticky)
            || names.iter().any(|name| name != "lost+found" && self.path.join(name).is_dir())
    }

    /// Whether a server left this file unfinished. A server writes only whole pages.
    fn is_temporary(&self, name: &str) -> bool {
        let is_paged =
            |file: fs::Metadata| file.is_file() && file.len().is_multiple_of(PAGE_BYTES as u64);
        name.strip_prefix(TEMPORARY_PREFIX).is_some_and(|n| n.parse::<u64>().is_ok())
            && fs::symlink_metadata(self.path.join(name)).is_ok_and(is_paged)
    }

    fn open_file(&self, name: &str, create: bool) -> Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create_new(create).mode(0o600);
        let file = options.open(self.path.join(name)).map_err(failure_of(name))?;
        // Older builds made files that everyone could read.
        make_private(&file);
        // The shared lock stops the freeing thread from truncating the file while it is open here:
        // see `Drop for RealFile`. That thread locks only files that have been removed. Any other
        // lock is another program's, and says nothing about the file.
        let is_unlocked = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        UNLOCKED_HANDLES.fetch_add(is_unlocked.into(), Ordering::SeqCst);
        if let Err(error) = bypass_page_cache(|flags| rustix::fs::fcntl_setfl(&file, flags)) {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    "{} refuses direct I/O, so its files use the page cache, beyond --memory: {error}",
                    self.path.display()
                )
            });
        }
        let file = RealFile { name: name.to_owned(), file, is_unlocked };
        if is_unlocked && file.is_removed() {
            return Err(Error::Missing(name.to_owned()));
        }
        Ok(Arc::new(file))
    }
}

/// Turns direct I/O on, and access times off if that is allowed. Only a file's owner may do the latter.
fn bypass_page_cache<T>(
    set_flags: impl Fn(OFlags) -> rustix::io::Result<T>,
) -> rustix::io::Result<T> {
    set_flags(OFlags::DIRECT | OFlags::NOATIME).or_else(|_| set_flags(OFlags::DIRECT))
}

/// Takes away all rights but the owner's. Only the owner can, and some file systems have no rights,
/// so a failure is no reason to stop.
fn make_private(file: &fs::File) {
    if let Ok(mode) = file.metadata().map(|file| file.mode())
        && mode & 0o077 != 0
    {
        let _ = file.set_permissions(fs::Permissions::from_mode(mode & !0o077));
    }
}

/// Converts the system's errors about `file`, for `map_err`.
pub(super) fn failure_of(file: impl Display) -> impl Fn(io::Error) -> Error {
    move |error| match error.kind() {
        _ if is_full(&error) => Error::Full,
        ErrorKind::NotFound => Error::Missing(file.to_string()),
        _ => Error::io(&file.to_string(), error),
    }
}

impl Disk for RealDisk {
    fn create_temporary(&self) -> Result<(String, Arc<dyn File>)> {
        loop {
            let number = self.temporaries.fetch_add(1, Ordering::Relaxed);
            let name = format!("{TEMPORARY_PREFIX}{number}");
            match self.open_file(&name, true) {
                // Somebody else's file has this name.
                Err(Error::Io { .. }) if self.path.join(&name).symlink_metadata().is_ok() => {}
                file => return Ok((name, file?)),
            }
        }
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        self.open_file(name, false)
    }

    fn list(&self) -> Result<Vec<String>> {
        let failed = &failure_of(self.path.display());
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(failed)? {
            names.extend(entry.map_err(failed)?.file_name().into_string());
        }
        names.retain(|name| name != LOCK_FILE);
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        fs::rename(self.path.join(from), self.path.join(to)).map_err(failure_of(from))
    }

    fn remove(&self, name: &str) -> Result<()> {
        let _freed_gradually_when_closed = self.open(name);
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(failure_of(name)),
        }
    }

    fn link(&self, from: &str, to: &str) -> Result<()> {
        let (source, target) = (self.path.join(from), self.path.join(to));
        let linked = fs::hard_link(&source, &target).or_else(|error| match error.kind() {
            ErrorKind::AlreadyExists => Ok(()),
            // This is how a file system says that it has no hard links.
            ErrorKind::PermissionDenied | ErrorKind::Unsupported => fs::copy(&source, &target)
                .and_then(|_| fs::File::open(&target)?.sync_all())
                .inspect_err(|_| _ = fs::remove_file(&target)),
            _ => Err(error),
        });
        linked.map_err(failure_of(from))
    }

    fn link_from(&self, directory: &Path, name: &str) -> Result<()> {
        match fs::hard_link(directory.join(name), self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            linked => linked.map_err(failure_of(name)),
        }
    }

    fn sync_names(&self) -> Result<()> {
        self.directory.sync_all().map_err(failure_of(self.path.display()))
    }

    fn free_bytes(&self) -> Result<u64> {
        let usage = rustix::fs::fstatvfs(&self.directory).map_err(io::Error::from);
        let usage = usage.map_err(failure_of(self.path.display()))?;
        // If no file can be made, free blocks serve only for appending deletes to the open log.
        // Some file systems count no inodes at all.
        let lacks_inodes = usage.f_files > 0 && usage.f_favail == 0;
        let bytes = usage.f_bavail * usage.f_frsize;
        Ok(if lacks_inodes { bytes.min(MIN_FREE_BYTES_FOR_DELETES) } else { bytes })
    }

    /// Hashes the inode number and the time of creation. Copying tools cannot preserve that time,
    /// whereas an inode number alone may be reused at once. Some file systems do not keep it.
    fn identity(&self, name: &str) -> Result<u64> {
        let file = fs::metadata(self.path.join(name)).map_err(failure_of(name))?;
        let created = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let Some(created) = created.filter(|since_epoch| !since_epoch.is_zero()) else {
            return self.former_identity(name);
        };
        Ok(xxh3_64([file.ino(), created.as_nanos() as u64].map(u64::to_le_bytes).as_flattened()))
    }

    /// The same with the change time, which a new owner or mode changes too.
    fn former_identity(&self, name: &str) -> Result<u64> {
        let file = fs::metadata(self.path.join(name)).map_err(failure_of(name))?;
        let marks = [file.ino(), file.ctime() as u64, file.ctime_nsec() as u64];
        Ok(xxh3_64(marks.map(u64::to_le_bytes).as_flattened()))
    }

    fn attachment(&self) -> Result<u64> {
        super::volume::attachment(&self.directory).map_err(failure_of(self.path.display()))
    }
}

struct RealFile {
    name: String,
    file: fs::File,
    /// Whether it counts among [`UNLOCKED_HANDLES`].
    is_unlocked: bool,
}

impl RealFile {
    fn is_removed(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
    }
}

impl Drop for RealFile {
    fn drop(&mut self) {
        UNLOCKED_HANDLES.fetch_sub(self.is_unlocked.into(), Ordering::SeqCst);
        // If every handle holds a shared lock, getting the exclusive lock shows that this is the
        // last one.
        if self.is_removed()
            && UNLOCKED_HANDLES.load(Ordering::SeqCst) == 0
            && self.file.try_lock().is_ok()
            && let Ok(file) = self.file.try_clone()
        {
            free_gradually(file);
        }
    }
}

impl File for RealFile {
    fn size_bytes(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(failure_of(&self.name))?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(failure_of(&self.name))
    }

    fn write_at(&self, buffer: &[u8], offset: u64) -> Result<()> {
        let began = Instant::now();
        self.file.write_all_at(buffer, offset).map_err(failure_of(&self.name))?;
        if IS_BACKGROUND.get() {
            thread::sleep((began.elapsed() * REST_PER_WRITE).min(MAX_REST));
        }
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        // A failed sync is never reported as `Full`, which would invite a retry. The kernel reports
        // a lost write only once, so the retry could succeed although the data is gone.
        self.file.sync_data().map_err(|error| Error::io(&self.name, error))
    }

    fn is_shared(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.nlink() > 1)
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.file.as_fd())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pages;

    #[test]
    fn a_file_of_another_owner_still_gets_direct_io() {
        let as_a_stranger = |flags: OFlags| match flags.contains(OFlags::NOATIME) {
            true => Err(rustix::io::Errno::PERM),
            false => Ok(flags),
        };
        assert_eq!(bypass_page_cache(as_a_stranger), Ok(OFlags::DIRECT));
    }

    #[test]
    fn a_removed_file_is_not_given_up_while_it_is_still_open() {
        let directory = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(directory.path()).unwrap();
        let (name, file) = disk.create_temporary().unwrap();
        let mut pages = Pages::default();
        pages.resize(4 << 20);
        file.write_at(&pages, 0).unwrap();
        let outsider = fs::File::open(directory.path().join(&name)).unwrap();

        disk.remove(&name).unwrap();
        // The freeing thread holds an exclusive lock, so this would fail if the file were being
        // truncated.
        outsider.try_lock_shared().unwrap();
        file.read_at(&mut pages, 0).unwrap();
    }

    #[test]
    fn a_file_that_another_program_has_locked_is_read_as_usual() {
        let directory = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(directory.path()).unwrap());
        crate::write_small_file(&disk, "name", b"contents").unwrap();
        let outsider = fs::File::open(directory.path().join("name")).unwrap();
        outsider.try_lock().unwrap();
        assert_eq!(crate::read_small_file(&disk, "name"), Ok(Some(b"contents".to_vec())));
    }

    #[test]
    fn files_are_private_whoever_made_them_and_one_that_is_never_opened_keeps_its_identity() {
        let directory = tempfile::tempdir().unwrap();
        let path = |name: &str| directory.path().join(name);
        let mode = |name: &str| fs::metadata(path(name)).unwrap().mode() & 0o777;
        for (name, mode) in [("old", 0o644), ("identity", 0o644), ("", 0o755)] {
            let _ = fs::write(path(name), b"");
            fs::set_permissions(path(name), fs::Permissions::from_mode(mode)).unwrap();
        }
        let disk = RealDisk::open(directory.path()).unwrap();
        disk.open("old").unwrap();
        let (new, _) = disk.create_temporary().unwrap();
        assert_eq!(["", "old", &new, "identity"].map(mode), [0o700, 0o600, 0o600, 0o644]);
    }

    #[test]
    fn a_file_keeps_its_identity_through_chown_and_chmod_and_a_copy_has_another() {
        let directory = tempfile::tempdir().unwrap();
        let (path, copy) = (directory.path().join("identity"), directory.path().join("copy"));
        fs::write(&path, b"").unwrap();
        let disk = RealDisk::open(directory.path()).unwrap();
        let (before, former) = (disk.identity("identity"), disk.former_identity("identity"));
        // The file system's clock ticks only every few milliseconds.
        while disk.former_identity("identity") == former {
            std::os::unix::fs::chown(&path, None, Some(fs::metadata(&path).unwrap().gid()))
                .unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(0o660)).unwrap();
        }
        let keeps_creation_times = fs::metadata(&path).unwrap().created().is_ok();
        assert_eq!(disk.identity("identity") == before, keeps_creation_times);

        fs::copy(&path, &copy).and_then(|_| fs::rename(&copy, &path)).unwrap();
        assert_ne!(disk.identity("identity"), before);
    }

    #[test]
    fn somebody_elses_file_is_not_taken_for_a_temporary_one() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("tmp-0"), b"notes").unwrap();
        RealDisk::open(directory.path()).unwrap().create_temporary().unwrap();
        assert_eq!(RealDisk::open(directory.path()).unwrap().list().unwrap(), ["tmp-0"]);
    }
}
