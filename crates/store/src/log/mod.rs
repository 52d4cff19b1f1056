//! The one write-ahead log of a server: opaque records, numbered from zero, one sync to a batch.
//!
//! A sync is cheap only if it changes no file system metadata. So files are zeroed ahead of the
//! writes, and obsolete files are kept to be written over.
//!
//! Recovery must never meet a decoy (see `batch`) outside the batch that holds it. So a file that
//! has held one is not reused, and a batch with one is written in two steps.

mod batch;
mod files;
mod recovery;
mod remains;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use self::batch::BatchPosition;
use self::files::file_name;
pub use self::remains::LogRemains;
use crate::disk::{TemporaryFile, whole_pages, write_file};
use crate::{Disk, Error, File, PAGE_BYTES, Pages, Result};

const RESERVE_FILE: &str = "log-reserve";
/// How far a file grows at a time. The append that makes it grow waits for the zeroes.
const GROWTH_BYTES: usize = 256 << 10;
/// How many obsolete files are kept for reuse. A checkpoint can release several files at once, and
/// for each that is removed instead of kept, a new one must later be filled with zeroes.
const MAX_SPARE_FILES: usize = 8;
/// The memory of a batch that is larger than this is not kept for the next.
const MAX_KEPT_BUFFER_BYTES: usize = 8 << 20;

/// Finds in a record a number that its neighbours share and that clients do not know.
pub type Signature = fn(&[u8]) -> Option<u64>;

struct LogFile {
    number: u64,
    /// The position that follows its last record.
    end: u64,
    is_reusable: bool,
}

pub struct Log {
    disk: Arc<dyn Disk>,
    file_bytes: usize,
    /// The numbers of the files that hold only obsolete records, oldest first.
    spares: VecDeque<u64>,
    /// The numbers of the obsolete files that must not be reused.
    spent: Vec<u64>,
    /// The full files that are still needed, oldest first.
    sealed: VecDeque<LogFile>,
    file: Arc<dyn File>,
    is_file_reusable: bool,
    /// Where the next batch goes.
    position: BatchPosition,
    allocated_bytes: usize,
    next_position: u64,
    floor: u64,
    /// The position that the marker gives.
    marked: Option<u64>,
    /// Whether the marker is known to cover the first batch of the present file.
    is_file_marked: bool,
    marks_every_batch: bool,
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

    /// Like [`Self::open_with`], but gathers all the records in memory.
    pub fn open(disk: Arc<dyn Disk>, file_bytes: usize) -> Result<(Self, Replay)> {
        let mut records = Vec::new();
        let log = Self::open_with(
            disk,
            file_bytes,
            |_| None,
            |_, record| {
                records.push(Bytes::copy_from_slice(record));
                Ok(())
            },
        )?;
        let replay = Replay { first_position: log.floor, records };
        Ok((log, replay))
    }

    /// Opens or creates the log, which starts a new file whenever one reaches `file_bytes`. It gives
    /// `visit` each record with its position, and holds only one file in memory at a time.
    ///
    /// A torn last batch is dropped, since it was never reported as synced. Any other damage is
    /// [`Error::Damaged`]. Damage to the very last batch looks like a tear, unless the log was
    /// [marked](Self::mark) after it: only peers can tell.
    pub fn open_with(
        disk: Arc<dyn Disk>,
        file_bytes: usize,
        signature: Signature,
        mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<Self> {
        let recovery::RecoveredLog { mut files, end, floor, next_position } =
            recovery::read(&*disk, signature, &mut visit)?;
        let (file_number, is_file_reusable, file) = match files.pop_back() {
            Some(last) => (last.number, last.is_reusable, disk.open(&file_name(last.number))?),
            None => (0, true, TemporaryFile::new(&disk)?.publish(&file_name(0))?),
        };
        // The previous process may have died before it synced the last batch, and this process will
        // treat that batch as durable.
        file.sync()?;
        let end_offset = match end {
            Some(end) if end.file_number == file_number => end.offset,
            Some(end) => disk.open(&file_name(end.file_number))?.sync().map(|()| 0)?,
            None => 0,
        };
        // A decoy may lie just where a later batch would end, so such a file counts as full.
        let offset = if is_file_reusable || end.is_none() { end_offset } else { file_bytes };
        let mut log = Self {
            marked: files::reached(&disk.list()?),
            is_file_marked: false,
            marks_every_batch: false,
            disk,
            file_bytes,
            spares: VecDeque::new(),
            spent: Vec::new(),
            sealed: files,
            position: BatchPosition { file_number, offset },
            allocated_bytes: whole_pages(&*file)?,
            file,
            is_file_reusable,
            next_position,
            floor,
            broken: None,
            buffer: Pages::default(),
        };
        if end_offset > 0 {
            log.retire_obsolete_files();
        }
        Ok(log)
    }

    /// Reads the records of a log that is open, as [`Self::open_with`] did. An append that overlaps
    /// may make it fail, or end early.
    pub fn read(
        disk: &dyn Disk,
        signature: Signature,
        mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        recovery::read(disk, signature, &mut visit).map(drop)
    }

    /// Whether [`Self::give_back_room`] would remove anything.
    pub fn has_spare_room(&self) -> bool {
        self.spares.len() > 1
    }

    /// Removes all spare files but one, for a disk that is short of room.
    pub fn give_back_room(&mut self) {
        while self.has_spare_room() && self.disk.remove(&file_name(self.spares[0])).is_ok() {
            self.spares.pop_front();
        }
    }

    /// Records how far the log has got, so that losing its end will be noticed. An append does so
    /// itself whenever it has begun a file.
    pub fn mark(&mut self) -> Result<()> {
        if self.marked != Some(self.next_position) {
            files::mark(&self.disk, self.marked, self.next_position)?;
            self.marked = Some(self.next_position);
        }
        self.disk.sync_names()?;
        self.is_file_marked = true;
        Ok(())
    }

    /// Says whether every append moves the marker, for a server whose peers could not tell it that
    /// its log has lost its end. That is not synced, so after a power cut the marker may lag.
    pub fn set_marks_every_batch(&mut self, marks_every_batch: bool) {
        self.marks_every_batch = marks_every_batch;
    }

    /// Goes on in a new file, because the present one may have a bad sector. Fails, and changes
    /// nothing, if a new file cannot be written either.
    pub fn leave_file(&mut self) -> Result<()> {
        // A file with no batch is replaced, so that files do not pile up.
        let is_kept = self.position.offset > 0;
        let name = file_name(self.position.file_number + u64::from(is_kept));
        write_file(&self.disk, &name, &[0; PAGE_BYTES])?;
        let file = self.disk.open(&name)?;
        if is_kept {
            self.is_file_reusable = false;
            return self.go_on_in(file);
        }
        (self.file, self.allocated_bytes) = (file, PAGE_BYTES);
        Ok(())
    }

    /// Goes on in a new file, and reuses none of the present ones. So all that has been appended leaves
    /// the disk once it is released.
    pub fn leave_all_files(&mut self) -> Result<()> {
        self.spent.extend(self.spares.drain(..));
        self.sealed.iter_mut().for_each(|file| file.is_reusable = false);
        self.leave_file()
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
    /// After [`Error::Full`] the log still works, and the next append takes the place of this one.
    /// After any other error every later call fails. Either way, a crash may or may not leave the
    /// records in the log.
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
        if self.buffer.len() > MAX_KEPT_BUFFER_BYTES {
            self.buffer = Pages::default();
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
        // A page is left after the batch unless the file is full. So one that ends with a batch sooner has been cut short.
        let needed = (end + PAGE_BYTES).min(self.file_bytes).max(end);
        if needed > self.allocated_bytes {
            let target = needed.next_multiple_of(GROWTH_BYTES).min(self.file_bytes).max(end);
            let zeroes = Pages::zeroed(target - self.allocated_bytes);
            self.file.write_at(&zeroes, self.allocated_bytes as u64)?;
            self.allocated_bytes += zeroes.len();
        }
        self.write_outline()?;
        self.file.write_at(&self.buffer, self.position.offset as u64)?;
        self.file.sync()?;
        self.position.offset = end;
        self.next_position = next_position;
        if !self.is_file_marked {
            // The batch is safe, whatever happens to the marker. The next append tries again.
            let _ = self.mark();
        } else if self.marks_every_batch
            && files::mark(&self.disk, self.marked, next_position).is_ok()
        {
            self.marked = Some(next_position);
        }
        self.retire_obsolete_files();
        Ok(())
    }

    /// If the batch in the buffer has decoys, saves it with those spoilt. However the real write is
    /// then torn, recovery sees where the batch ends, and does not look inside it.
    fn write_outline(&mut self) -> Result<()> {
        let decoys = Vec::from_iter(batch::decoys(&self.buffer));
        if decoys.is_empty() {
            return Ok(());
        }
        self.is_file_reusable = false;
        batch::toggle(&mut self.buffer, &decoys);
        self.file.write_at(&self.buffer, self.position.offset as u64)?;
        batch::toggle(&mut self.buffer, &decoys);
        self.file.sync()
    }

    fn take_spare(&mut self) -> Option<String> {
        self.spares.pop_front().map(file_name)
    }

    fn reserve(&self) -> Option<String> {
        self.disk.open(RESERVE_FILE).is_ok().then(|| RESERVE_FILE.to_owned())
    }

    /// Switches to the next file, which is `reused` under a new name, or else a new file.
    fn start_next_file(&mut self, reused: Option<String>) -> Result<()> {
        let name = file_name(self.position.file_number + 1);
        let file = match reused.map(|reused| self.disk.rename(&reused, &name)) {
            Some(Ok(())) => self.disk.sync_names().and_then(|()| self.disk.open(&name)),
            None | Some(Err(Error::Missing(_))) => TemporaryFile::new(&self.disk)?.publish(&name),
            Some(Err(error)) => Err(error),
        }?;
        self.go_on_in(file)
    }

    fn go_on_in(&mut self, file: Arc<dyn File>) -> Result<()> {
        self.allocated_bytes = whole_pages(&*file)?;
        self.file = file;
        let (number, end) = (self.position.file_number, self.next_position);
        self.sealed.push_back(LogFile { number, end, is_reusable: self.is_file_reusable });
        (self.is_file_reusable, self.is_file_marked) = (true, false);
        self.position = BatchPosition { file_number: number + 1, offset: 0 };
        Ok(())
    }

    /// Turns files that hold only obsolete records into spares. The current file must already hold
    /// a durable batch that records the floor. At most one excess spare is removed, because the
    /// next batch is waiting. If that fails, the next call tries again.
    fn retire_obsolete_files(&mut self) {
        while let Some(file) = self.sealed.pop_front_if(|file| file.end <= self.floor) {
            match file.is_reusable {
                true => self.spares.push_back(file.number),
                false => self.spent.push(file.number),
            }
        }
        self.spent.retain(|&number| self.disk.remove(&file_name(number)).is_err());
        if self.spares.len() > MAX_SPARE_FILES
            && self.disk.remove(&file_name(self.spares[0])).is_ok()
        {
            self.spares.pop_front();
        }
    }
}
