//! Keeps a second server out of a directory on a network file system, whose mounts may pass on no locks.
//!
//! The holder keeps changing the lock file's text. A server that finds text there watches it for a while, and stays out
//! if it changes. A holder that finds another's text has been taken for dead, and must stop.

use std::fs::{self, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::fs::statfs;

/// NFS, FUSE, two versions of SMB, 9P and Ceph.
const NETWORK_KINDS: [u32; 6] =
    [0x6969, 0x6573_5546, 0xff53_4d42, 0xfe53_4d42, 0x0102_1997, 0x00c3_6400];
const CHANGE_EVERY: Duration = Duration::from_millis(200);
/// A holder whose text stands still for this many periods is taken for dead.
const WATCHED_PERIODS: u32 = 20;

pub(super) fn is_on_network(path: &Path) -> bool {
    statfs(path).is_ok_and(|found| NETWORK_KINDS.contains(&(found.f_type as u32)))
}

pub(super) struct Beacon {
    running: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Beacon {
    pub fn take(file: &Path) -> Result<Self, TryLockError> {
        let found = read(file).map_err(TryLockError::Error)?;
        if !found.is_empty() {
            watch(file, &found, WATCHED_PERIODS)?;
        }
        let holder = format!("{:016x}", RandomState::new().hash_one(file));
        let mut text = Text { file: file.into(), holder, changes: 0 };
        // Of two servers that start together, the later to write stays.
        watch(file, text.change().map_err(TryLockError::Error)?.as_bytes(), 2)?;
        let (stop, stopped) = mpsc::channel();
        let keep = move || {
            while stopped.recv_timeout(CHANGE_EVERY) == Err(RecvTimeoutError::Timeout) {
                let file = text.file.display();
                assert!(!text.is_anothers(), "another server has taken over {file}");
                _ = text.change();
            }
            // The next server then need not watch.
            if !text.is_anothers() {
                _ = fs::File::options().write(true).truncate(true).open(&text.file);
            }
        };
        let thread = thread::Builder::new().name("lock".into()).spawn(keep);
        Ok(Self { running: Some((stop, thread.map_err(TryLockError::Error)?)) })
    }
}

impl Drop for Beacon {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}

struct Text {
    file: PathBuf,
    holder: String,
    changes: u64,
}

impl Text {
    fn change(&mut self) -> io::Result<String> {
        self.changes += 1;
        let text = format!("{} {:020}\n", self.holder, self.changes);
        let file = fs::File::options().write(true).create(true).truncate(false).open(&self.file)?;
        file.write_all_at(text.as_bytes(), 0).and_then(|()| file.sync_data()).map(|()| text)
    }

    fn is_anothers(&self) -> bool {
        read(&self.file)
            .is_ok_and(|text| !text.is_empty() && !text.starts_with(self.holder.as_bytes()))
    }
}

/// Only opening the file anew is sure to show what another host has written.
fn read(file: &Path) -> io::Result<Vec<u8>> {
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        text => text,
    }
}

/// Fails if anyone writes other text. A holder that ends meanwhile leaves none.
fn watch(file: &Path, text: &[u8], periods: u32) -> Result<(), TryLockError> {
    for _ in 0..periods {
        thread::sleep(CHANGE_EVERY);
        let found = read(file).map_err(TryLockError::Error)?;
        if !found.is_empty() && found != text {
            return Err(TryLockError::WouldBlock);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_that_died_is_replaced_and_one_that_was_replaced_stops() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("lock");
        fs::write(&file, "the text of a holder that has died").unwrap();
        let mut beacon = Beacon::take(&file).unwrap();
        let (_stop, thread) = beacon.running.take().unwrap();
        for _ in 0..600 {
            if thread.is_finished() {
                return assert!(thread.join().is_err());
            }
            fs::write(&file, "the text of its successor").unwrap();
            thread::sleep(CHANGE_EVERY / 2);
        }
        panic!("the holder goes on");
    }
}
