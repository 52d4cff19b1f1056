//! The one write-ahead log of a server: opaque records, numbered from zero, one sync to a batch.
//!
//! A sync is cheap only if it changes no file system metadata. So files are zeroed ahead of the
//! writes, and obsolete files are kept to be written over.

mod batch;
mod recovery;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use self::batch::BatchPosition;
use crate::disk::{TemporaryFile, whole_pages, write_file};
use crate::{Disk, Error, File, Pages, Result};

const FILE_PREFIX: &str = "log-";
const RESERVE_FILE: &str = "log-reserve";
/// How far a file grows at a time. The append that makes it grow waits for the zeroes.
const GROWTH_BYTES: usize = 256 << 10;
/// How many obsolete files are kept for reuse. A checkpoint can release several files at once, and
/// for each that is removed instead of kept, a new one must later be filled with zeroes.
const MAX_SPARE_FILES: usize = 8;

fn file_name(number: u64) -> String {
    format!("{FILE_PREFIX}{number:012}")
}

pub struct Log {
    disk: Arc<dyn Disk>,
    file_bytes: usize,
    /// The numbers of the files that hold only obsolete records, oldest first.
    spares: VecDeque<u64>,
    /// The full files that are still needed, oldest first. Each has its number, and the position
    /// that follows its last record.
    sealed: VecDeque<(u64, u64)>,
    file: Arc<dyn File>,
    /// Where the next batch goes.
    position: BatchPosition,
    allocated_bytes: usize,
    next_position: u64,
    floor: u64,
    /// Set by a failure that leaves the end of the log unknown.
    broken: Option<Error>,
    buffer: Pages,
}

/// What the log held when it was opened.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Replay {
    /// The position of `records[0]`. Those before it were released.
    pub first_position: u64,
    pub records: Vec<Bytes>,
}

impl Log {
    /// A good value for `file_bytes` on a real disk.
    pub const FILE_BYTES: usize = 16 << 20;

    /// Opens or creates the log, which starts a new file whenever one reaches `file_bytes`.
    ///
    /// A torn last batch is dropped, since it was never reported as synced. Any other damage is
    /// [`Error::Damaged`]. Damage to the very last batch looks like a tear: only peers can tell.
    pub fn open(disk: Arc<dyn Disk>, file_bytes: usize) -> Result<(Self, Replay)> {
        let recovery::RecoveredLog { mut files, end_offset, replay } = recovery::read(&*disk)?;
        let (file_number, file) = match files.pop_back() {
            Some((number, _)) => (number, disk.open(&file_name(number))?),
            None => (0, TemporaryFile::new(&disk)?.publish(&file_name(0))?),
        };
        // The previous process may have died before it synced the last batch, and this process will
        // treat that batch as durable.
        file.sync()?;
        let mut log = Self {
            disk,
            file_bytes,
            spares: VecDeque::new(),
            sealed: files,
            position: BatchPosition { file_number, offset: end_offset },
            allocated_bytes: whole_pages(&*file)?,
            file,
            next_position: replay.first_position + replay.records.len() as u64,
            floor: replay.first_position,
            broken: None,
            buffer: Pages::default(),
        };
        if end_offset > 0 {
            log.retire_obsolete_files();
        }
        Ok((log, replay))
    }

    /// Removes the log from a disk, so that a server whose log is damaged can start afresh.
    pub fn erase(disk: &dyn Disk) -> Result<()> {
        // Files are removed oldest first, so that what a crash leaves behind cannot be mistaken for
        // a complete, older log.
        for name in disk.list()?.iter().filter(|name| name.starts_with(FILE_PREFIX)) {
            disk.remove(name)?;
        }
        disk.sync_names()
    }

    /// Creates the reserve file, unless it exists. The log continues in that file when the disk is
    /// full, so writes under way can be committed, and elections held, while new writes are
    /// refused.
    pub fn lay_reserve(disk: &Arc<dyn Disk>, reserve_bytes: usize) -> Result<()> {
        if disk.open(RESERVE_FILE).is_err() {
            write_file(disk, RESERVE_FILE, &vec![0; reserve_bytes])?;
        }
        Ok(())
    }

    /// The position that the next record will get: how many have ever been appended.
    pub fn next_position(&self) -> u64 {
        self.next_position
    }

    /// Appends all of the records or none, and returns [`Self::next_position`] once they are synced.
    ///
    /// After [`Error::Full`] nothing was appended and the log still works. After any other error
    /// the records may or may not be there, and every later call fails.
    pub fn append(&mut self, records: &[impl AsRef<[u8]>]) -> Result<u64> {
        if let Some(error) = &self.broken {
            return Err(error.clone());
        }
        let mut written = self.write_batch(records);
        if written == Err(Error::Full)
            && let Some(room) = self.take_spare().or_else(|| self.reserve())
        {
            written = self.start_next_file(Some(room)).and_then(|()| self.write_batch(records));
        }
        match written {
            Ok(()) => Ok(self.next_position),
            Err(Error::Full) => Err(Error::Full),
            Err(error) => Err(self.broken.insert(error).clone()),
        }
    }

    /// Declares that the records before `position` are obsolete once the next append is durable.
    /// That append, which may be empty, also frees their files.
    pub fn release_before(&mut self, position: u64) {
        self.floor = self.floor.max(position);
    }

    fn write_batch(&mut self, records: &[impl AsRef<[u8]>]) -> Result<()> {
        let next_position = self.next_position + records.len() as u64;
        assert!(self.floor <= next_position, "released records that were never appended");
        if self.position.offset >= self.file_bytes {
            let spare = self.take_spare();
            self.start_next_file(spare)?;
        }
        batch::encode(&mut self.buffer, self.position, self.next_position, self.floor, records);
        let end = self.position.offset + self.buffer.len();
        if end > self.allocated_bytes {
            let target = end.next_multiple_of(GROWTH_BYTES).min(self.file_bytes).max(end);
            let zeroes = Pages::zeroed(target - self.allocated_bytes);
            self.file.write_at(&zeroes, self.allocated_bytes as u64)?;
            self.allocated_bytes += zeroes.len();
        }
        self.file.write_at(&self.buffer, self.position.offset as u64)?;
        self.file.sync()?;
        self.position.offset = end;
        self.next_position = next_position;
        self.retire_obsolete_files();
        Ok(())
    }

    fn take_spare(&mut self) -> Option<String> {
        self.spares.pop_front().map(file_name)
    }

    fn reserve(&self) -> Option<String> {
        self.disk.open(RESERVE_FILE).is_ok().then(|| RESERVE_FILE.to_owned())
    }

    /// Switches to the next file, which is `reused` under a new name, or else a new file.
    fn start_next_file(&mut self, reused: Option<String>) -> Result<()> {
        let file_number = self.position.file_number + 1;
        let name = file_name(file_number);
        let file = match reused.map(|reused| self.disk.rename(&reused, &name)) {
            Some(Ok(())) => self.disk.sync_names().and_then(|()| self.disk.open(&name)),
            None | Some(Err(Error::Missing(_))) => TemporaryFile::new(&self.disk)?.publish(&name),
            Some(Err(error)) => Err(error),
        }?;
        self.allocated_bytes = whole_pages(&*file)?;
        self.file = file;
        self.sealed.push_back((self.position.file_number, self.next_position));
        self.position = BatchPosition { file_number, offset: 0 };
        Ok(())
    }

    /// Turns files that hold only obsolete records into spares. The current file must already hold
    /// a durable batch that records the floor. At most one excess spare is removed, because the
    /// next batch is waiting. If that fails, the next call tries again.
    fn retire_obsolete_files(&mut self) {
        while let Some((number, _)) = self.sealed.pop_front_if(|(_, end)| *end <= self.floor) {
            self.spares.push_back(number);
        }
        if self.spares.len() > MAX_SPARE_FILES
            && self.disk.remove(&file_name(self.spares[0])).is_ok()
        {
            self.spares.pop_front();
        }
    }
}
