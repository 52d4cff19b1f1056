//! A disk in memory that misbehaves as real ones do, for tests and the simulator.
//!
//! At a power cut each unsynced sector independently keeps its old or its new contents, and only
//! some prefix of the unsynced changes of names survives, as on a journalling file system.

use std::collections::{BTreeMap, VecDeque};
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Disk, File, PAGE_BYTES, Pages, TEMPORARY_PREFIX, write_file};
use crate::{Error, Result};

const SECTOR_BYTES: usize = 512;
const FREED_BLOBS_KEPT: usize = 32;
const REMEMBERED_WRITES: usize = 8;
const ROOMY_BYTES: u64 = 1 << 40;

/// How a [`MemoryDisk`] fails until told otherwise.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// No file can be created or grow.
    pub full: bool,
    /// Writing over old data takes room too, as on btrfs or ZFS.
    pub copy_on_write: bool,
    /// A write over old data lands, but is reported as having found no room, this many times.
    pub false_fulls: u32,
    /// No file can grow beyond this.
    pub max_file_bytes: Option<usize>,
    /// The free room that the disk reports, whatever it holds.
    pub free_bytes: Option<u64>,
    /// No blob can be given its name, while the log can still be written.
    pub fail_blobs: bool,
    pub fail_reads: bool,
    pub fail_writes: bool,
    /// Syncs fail, and what they should have saved is lost.
    pub fail_syncs: bool,
    /// The disk stops answering after this many more changes: a crash in the middle of a job.
    pub changes_left: Option<u32>,
}

impl Faults {
    fn admit_change(&mut self) -> Result<()> {
        match &mut self.changes_left {
            Some(0) => return Err(Error::io("disk", "stopped")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }
}

type Names = BTreeMap<String, Arc<MemoryFile>>;

/// Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    directory: Arc<Mutex<MemoryDirectory>>,
    faults: Arc<Mutex<Faults>>,
}

#[derive(Default)]
struct MemoryDirectory {
    names: Names,
    /// The earlier states of `names` since it was last synced, oldest first.
    earlier: Vec<Names>,
    temporaries: u64,
    /// How many copies separate this directory from the original. It serves as its files' identity.
    generation: u64,
    /// The same, counting images of the whole volume too.
    attachment: u64,
    capacity_bytes: Option<u64>,
    /// The blobs that were removed last, whose space a file system would reuse.
    freed: VecDeque<(String, Arc<MemoryFile>)>,
}

struct MemoryFile {
    contents: Mutex<Contents>,
    faults: Arc<Mutex<Faults>>,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    synced_len: usize,
    is_unreadable: bool,
    is_unwritable: bool,
    /// The same as `overwritten`, for the last few writes that were synced.
    replaced: Vec<(usize, Vec<u8>)>,
    /// The offset of each unsynced write and the bytes that it replaced, oldest first.
    overwritten: Vec<(usize, Vec<u8>)>,
}

impl Contents {
    /// Undoes the unsynced writes to each sector for which `lose` says so.
    fn lose_unsynced(&mut self, mut lose: impl FnMut() -> bool) {
        while let Some((offset, old)) = self.overwritten.pop() {
            for (index, sector) in old.chunks(SECTOR_BYTES).enumerate() {
                if lose() {
                    self.bytes[offset + index * SECTOR_BYTES..][..SECTOR_BYTES]
                        .copy_from_slice(sector);
                }
            }
        }
        if lose() {
            self.bytes.truncate(self.synced_len);
        }
        self.synced_len = self.bytes.len();
    }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// A disk that durably holds these files, padded to whole pages.
    pub fn with_files<'a>(files: impl IntoIterator<Item = (&'a String, &'a Vec<u8>)>) -> Self {
        let disk = Self::new();
        let shared: Arc<dyn Disk> = Arc::new(disk.clone());
        for (name, bytes) in files {
            write_file(&shared, name, bytes).expect("a new disk has no faults");
        }
        disk
    }

    /// The name and the contents of every file.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let read = |name: String| {
            let file = self.open(&name)?;
            let mut pages = Pages::zeroed(file.size_bytes()? as usize);
            file.read_at(&mut pages, 0).map(|()| (name, pages.to_vec()))
        };
        let files = self.list().and_then(|names| names.into_iter().map(read).collect());
        files.expect("the disk has no faults")
    }

    pub fn set_faults(&self, faults: Faults) {
        *self.faults.lock() = faults;
    }

    pub fn faults(&self) -> Faults {
        *self.faults.lock()
    }

    /// Loses some of what was not synced, as the seed decides. All files must have been closed.
    pub fn cut_power(&self, seed: u64) {
        let mut draws = 0u64;
        let mut draw = move || {
            draws += 1;
            xxh3_64_with_seed(&draws.to_le_bytes(), seed) as usize
        };
        let directory = &mut *self.directory.lock();
        let survivor = draw() % (directory.earlier.len() + 1);
        if let Some(names) = directory.earlier.drain(..).nth(survivor) {
            directory.names = names;
        }
        // A blob whose removal was undone has its space again.
        let MemoryDirectory { names, freed, .. } = directory;
        freed.retain(|(name, file)| names.get(name).is_none_or(|live| !Arc::ptr_eq(live, file)));
        for file in directory.names.values() {
            // A file loses none, a few, half or all of its unsynced sectors. Torn writes that keep
            // nearly everything are the hardest to detect.
            let sixteenths_lost = [0, 1, 8, 16][draw() % 4];
            file.contents.lock().lose_unsynced(|| draw() % 16 < sixteenths_lost);
        }
    }

    /// Does what opening a real data directory does: drops temporary files and syncs the names.
    pub fn reopen(&self) {
        let mut directory = self.directory.lock();
        directory.names.retain(|name, _| !name.starts_with(TEMPORARY_PREFIX));
        directory.earlier.clear();
    }

    /// An independent, healthy disk with the present contents: a backup.
    pub fn copy(&self) -> Self {
        let copy = self.image();
        copy.directory.lock().generation += 1;
        copy
    }

    /// A copy of the whole volume. Unlike [`copy`](Self::copy), it has the same identity as the
    /// original.
    pub fn image(&self) -> Self {
        let copy = Self::new();
        copy.directory.lock().generation = self.directory.lock().generation;
        copy.directory.lock().attachment = self.directory.lock().attachment + 1;
        copy.directory.lock().temporaries = self.directory.lock().temporaries;
        for (name, file) in &self.directory.lock().names {
            let bytes = file.contents.lock().bytes.clone();
            let contents = Contents { synced_len: bytes.len(), bytes, ..Contents::default() };
            copy.directory.lock().names.insert(name.clone(), copy.file(contents));
        }
        copy
    }

    /// Flips one bit of a file. The position wraps around its size.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        let directory = self.directory.lock();
        let bytes = &mut directory.names[name].contents.lock().bytes;
        if let Some(byte) = (bit as usize / 8).checked_rem(bytes.len()) {
            bytes[byte] ^= 1 << (bit % 8);
        }
    }

    /// Flips that bit and the same one of the next byte, which no block's checksum can correct.
    pub fn spoil(&self, name: &str, bit: u64) {
        self.flip_bit(name, bit);
        self.flip_bit(name, bit + 8);
    }

    /// Makes one page of a blob read as if its write had been lost. It then holds the same page of
    /// the removed blob that began most alike, or zeroes. The position wraps around its size.
    /// Returns whether that changed the file.
    pub fn lose_write(&self, name: &str, page: u64) -> bool {
        let directory = self.directory.lock();
        let bytes = &mut directory.names[name].contents.lock().bytes;
        let Some(page) = (page as usize).checked_rem(bytes.len() / PAGE_BYTES) else {
            return false;
        };
        let range = page * PAGE_BYTES..(page + 1) * PAGE_BYTES;
        let candidates = directory.freed.iter().filter_map(|(_, file)| {
            let old = &file.contents.lock().bytes;
            let alike = old.iter().zip(bytes.iter()).take_while(|(old, new)| old == new).count();
            let old = old.get(range.clone()).filter(|&old| *old != bytes[range.clone()])?;
            Some((alike, old.to_vec()))
        });
        let stale = candidates.max().map_or_else(|| vec![0; PAGE_BYTES], |(_, page)| page);
        replace(&mut bytes[range], &stale)
    }

    /// Undoes one of the last writes over a file's old contents, as if it had been reported as
    /// synced and never made. The choice wraps around their number. Returns whether that changed
    /// the file.
    pub fn lose_overwrite(&self, name: &str, choice: u64) -> bool {
        let directory = self.directory.lock();
        let Contents { bytes, replaced, .. } = &mut *directory.names[name].contents.lock();
        let Some(at) = (choice as usize).checked_rem(replaced.len()) else { return false };
        let (offset, old) = replaced.remove(at);
        replace(&mut bytes[offset..][..old.len()], &old)
    }

    /// Says whether reads of one file fail, as with a bad sector.
    pub fn set_unreadable(&self, name: &str, is_unreadable: bool) {
        self.directory.lock().names[name].contents.lock().is_unreadable = is_unreadable;
    }

    /// Makes every write to one file fail, as with a bad sector.
    pub fn set_unwritable(&self, name: &str) {
        self.directory.lock().names[name].contents.lock().is_unwritable = true;
    }

    /// Sets the size from which the free room is reckoned. Writes beyond it are not refused.
    pub fn set_capacity(&self, bytes: u64) {
        self.directory.lock().capacity_bytes = Some(bytes);
    }

    pub fn used_bytes(&self) -> u64 {
        let directory = self.directory.lock();
        let size =
            |file: &Arc<MemoryFile>| (Arc::as_ptr(file), file.contents.lock().bytes.len() as u64);
        BTreeMap::from_iter(directory.names.values().map(size)).values().sum()
    }

    fn file(&self, contents: Contents) -> Arc<MemoryFile> {
        Arc::new(MemoryFile { contents: Mutex::new(contents), faults: self.faults.clone() })
    }

    fn change_names<T>(&self, change: impl FnOnce(&mut MemoryDirectory) -> Result<T>) -> Result<T> {
        self.faults.lock().admit_change()?;
        let directory = &mut *self.directory.lock();
        directory.earlier.push(directory.names.clone());
        change(directory)
    }
}

impl Disk for MemoryDisk {
    fn create_temporary(&self) -> Result<(String, Arc<dyn File>)> {
        if self.faults().full {
            return Err(Error::Full);
        }
        self.change_names(|directory| {
            directory.temporaries += 1;
            let name = format!("{TEMPORARY_PREFIX}{}", directory.temporaries);
            let file = self.file(Contents::default());
            directory.names.insert(name.clone(), file.clone());
            Ok((name, file as Arc<dyn File>))
        })
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        match self.directory.lock().names.get(name) {
            Some(file) => Ok(file.clone()),
            None => Err(Error::Missing(name.to_owned())),
        }
    }

    fn list(&self) -> Result<Vec<String>> {
        Ok(self.directory.lock().names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        if self.faults().fail_blobs && crate::Blobs::is_file_name(to) {
            return Err(Error::io("disk", "rename failed"));
        }
        self.change_names(|directory| {
            let file = directory.names.remove(from).ok_or(Error::Missing(from.to_owned()))?;
            directory.names.insert(to.to_owned(), file);
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.change_names(|directory| {
            let removed = directory.names.remove_entry(name);
            directory.freed.extend(removed.filter(|(name, _)| name.starts_with("blob-")));
            directory.freed.drain(..directory.freed.len().saturating_sub(FREED_BLOBS_KEPT));
            Ok(())
        })
    }

    fn link(&self, from: &str, to: &str) -> Result<()> {
        self.change_names(|directory| {
            let file = directory.names.get(from).ok_or(Error::Missing(from.to_owned()))?.clone();
            directory.names.entry(to.to_owned()).or_insert(file);
            Ok(())
        })
    }

    fn link_from(&self, _directory: &Path, name: &str) -> Result<()> {
        Err(Error::io(name, "a disk in memory has no neighbours to link from"))
    }

    fn sync_names(&self) -> Result<()> {
        self.faults.lock().admit_change()?;
        if self.faults().fail_syncs {
            return Err(Error::io("directory", "sync failed"));
        }
        self.directory.lock().earlier.clear();
        Ok(())
    }

    fn free_bytes(&self) -> Result<u64> {
        let capacity = self.directory.lock().capacity_bytes;
        let free = capacity.map_or(ROOMY_BYTES, |bytes| bytes.saturating_sub(self.used_bytes()));
        Ok(if self.faults().full { 0 } else { self.faults().free_bytes.unwrap_or(free) })
    }

    fn identity(&self, name: &str) -> Result<u64> {
        self.open(name).map(|_| self.directory.lock().generation)
    }

    fn attachment(&self) -> Result<u64> {
        Ok(self.directory.lock().attachment)
    }
}

/// Returns whether the bytes have changed.
fn replace(bytes: &mut [u8], with: &[u8]) -> bool {
    let differ = bytes != with;
    bytes.copy_from_slice(with);
    differ
}

/// Enforces the alignment rules of direct I/O, so that tests in memory catch violations.
fn assert_aligned(buffer: &[u8], offset: u64) {
    let bits = buffer.as_ptr().addr() | buffer.len() | offset as usize;
    assert!(bits.is_multiple_of(PAGE_BYTES), "I/O must be in whole, aligned pages");
}

impl File for MemoryFile {
    fn size_bytes(&self) -> Result<u64> {
        Ok(self.contents.lock().bytes.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        assert_aligned(buffer, offset);
        if self.faults.lock().fail_reads || self.contents.lock().is_unreadable {
            return Err(Error::io("file", "read failed"));
        }
        let contents = self.contents.lock();
        let range = offset as usize..offset as usize + buffer.len();
        let bytes = contents.bytes.get(range).ok_or_else(|| Error::io("file", "too short"))?;
        buffer.copy_from_slice(bytes);
        Ok(())
    }

    fn write_at(&self, buffer: &[u8], offset: u64) -> Result<()> {
        assert_aligned(buffer, offset);
        self.faults.lock().admit_change()?;
        let contents = &mut *self.contents.lock();
        let range = offset as usize..offset as usize + buffer.len();
        let (faults, grows) = (*self.faults.lock(), range.end > contents.bytes.len());
        if faults.fail_writes || contents.is_unwritable {
            return Err(Error::io("file", "write failed"));
        }
        let is_too_long = grows && faults.max_file_bytes.is_some_and(|most| range.end > most);
        if is_too_long || faults.full && (grows || faults.copy_on_write) {
            return Err(Error::Full);
        }
        if grows {
            contents.bytes.resize(range.end, 0);
        }
        contents.overwritten.push((range.start, contents.bytes[range.clone()].to_vec()));
        contents.bytes[range].copy_from_slice(buffer);
        if faults.false_fulls > 0 && !grows {
            self.faults.lock().false_fulls -= 1;
            return Err(Error::Full);
        }
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        self.faults.lock().admit_change()?;
        let mut contents = self.contents.lock();
        if self.faults.lock().fail_syncs {
            contents.lose_unsynced(|| true);
            return Err(Error::io("file", "sync failed"));
        }
        let Contents { overwritten, replaced, synced_len, .. } = &mut *contents;
        replaced.extend(overwritten.drain(..).filter(|(offset, _)| offset < synced_len));
        replaced.drain(..replaced.len().saturating_sub(REMEMBERED_WRITES));
        contents.synced_len = contents.bytes.len();
        Ok(())
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write_small_file;

    /// `lose_write` locks a live blob and every freed one, so it would hang on one that was both.
    #[test]
    fn a_blob_that_a_power_cut_brings_back_is_no_longer_freed() {
        let mut restored = 0;
        for seed in 0..8 {
            let memory = Arc::new(MemoryDisk::default());
            write_small_file(&(memory.clone() as Arc<dyn Disk>), "blob-1", &[1]).unwrap();
            memory.remove("blob-1").unwrap();
            memory.cut_power(seed);
            let directory = memory.directory.lock();
            assert_eq!(directory.names.len() + directory.freed.len(), 1);
            restored += directory.names.len();
        }
        assert!(restored > 0);
    }
}
