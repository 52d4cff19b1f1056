//! Temporary storage, so that a builder's memory holds only what it is working on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use trellis_store::{Disk, Error, PAGE_BYTES, Pages, Result, TemporaryFile};
use zerocopy::{FromBytes, Immutable, Unaligned};

/// Numbered buckets of bytes in one temporary file, which is removed when the spool is dropped.
pub struct Spool {
    temporary: Arc<TemporaryFile>,
    end: Arc<AtomicU64>,
    is_empty: AtomicBool,
    buckets: Vec<Mutex<Bucket>>,
}

#[derive(Clone, Default)]
struct Bucket {
    written: Vec<Extent>,
    tail: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Extent {
    offset: u64,
    len: usize,
    checksum: u32,
}

impl Spool {
    pub fn new(disk: &Arc<dyn Disk>, buckets: usize) -> Result<Self> {
        let buckets = (0..buckets).map(|_| Mutex::default()).collect();
        Ok(Self {
            temporary: Arc::new(TemporaryFile::new(disk)?),
            end: Arc::default(),
            is_empty: true.into(),
            buckets,
        })
    }

    /// A spool with the present contents of this one. They share a file, but not their later changes.
    pub fn fork(&self) -> Self {
        Self {
            temporary: self.temporary.clone(),
            end: self.end.clone(),
            buckets: self.buckets.iter().map(|bucket| bucket.lock().clone().into()).collect(),
            is_empty: self.is_empty().into(),
        }
    }

    pub fn clear(&self, bucket: usize) {
        *self.buckets[bucket].lock() = Bucket::default();
    }

    /// Adds to a bucket, which keeps up to `buffer_bytes` of its latest bytes in memory.
    pub fn append(&self, bucket: usize, bytes: &[u8], buffer_bytes: usize) -> Result<()> {
        let mut bucket = self.buckets[bucket].lock();
        self.is_empty.fetch_and(bytes.is_empty(), Ordering::Relaxed);
        let len = bucket.tail.len() + bytes.len();
        if len <= buffer_bytes {
            if len > bucket.tail.capacity() {
                let spare = (2 * bucket.tail.len()).clamp(len, buffer_bytes) - bucket.tail.len();
                bucket.tail.reserve_exact(spare);
            }
            bucket.tail.extend_from_slice(bytes);
            return Ok(());
        }
        let mut pages = Pages::zeroed(len);
        pages[..bucket.tail.len()].copy_from_slice(&bucket.tail);
        pages[bucket.tail.len()..len].copy_from_slice(bytes);
        let offset = self.end.fetch_add(pages.len() as u64, Ordering::Relaxed);
        self.temporary.file.write_at(&pages, offset)?;
        bucket.written.push(Extent { offset, len, checksum: crc32fast::hash(&pages[..len]) });
        bucket.tail.clear();
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.is_empty.load(Ordering::Relaxed)
    }

    pub fn len(&self, bucket: usize) -> usize {
        self.buckets[bucket].lock().len()
    }

    /// A copy of a bucket, as bytes or as larger records.
    pub fn read<T>(&self, bucket: usize) -> Result<Vec<T>>
    where
        T: FromBytes + Immutable + Unaligned + Copy,
    {
        self.with(bucket, |bytes| records(bytes).to_vec())
    }

    /// Calls `visit` with the whole of a bucket. It makes no copy if the bucket is all in memory.
    pub fn with<T>(&self, bucket: usize, visit: impl FnOnce(&[u8]) -> T) -> Result<T> {
        let bucket = self.buckets[bucket].lock();
        if bucket.written.is_empty() {
            return Ok(visit(&bucket.tail));
        }
        let mut bytes = Vec::with_capacity(bucket.len());
        self.visit_pieces(&bucket, |piece| {
            bytes.extend_from_slice(piece);
            Ok::<_, Error>(())
        })?;
        Ok(visit(&bytes))
    }

    /// Calls `visit` with each piece of a bucket in turn, for one that may be too large for memory.
    /// A piece is whole records.
    pub fn for_each<E: From<Error>>(
        &self,
        bucket: usize,
        visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.visit_pieces(&self.buckets[bucket].lock(), visit)
    }

    fn visit_pieces<E: From<Error>>(
        &self,
        bucket: &Bucket,
        mut visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut pages = Pages::zeroed(PAGE_BYTES);
        for extent in &bucket.written {
            pages.resize(extent.len);
            self.temporary.file.read_at(&mut pages, extent.offset)?;
            if crc32fast::hash(&pages[..extent.len]) != extent.checksum {
                let reason = format!("wrong checksum at byte {}", extent.offset);
                return Err(Error::Damaged { file: self.temporary.name.clone(), reason }.into());
            }
            visit(&pages[..extent.len])?;
        }
        visit(&bucket.tail)
    }
}

impl Bucket {
    fn len(&self) -> usize {
        self.written.iter().map(|extent| extent.len).sum::<usize>() + self.tail.len()
    }
}

/// Views a bucket as records. Only whole records are ever appended to a bucket.
pub fn records<T: FromBytes + Immutable + Unaligned>(bytes: &[u8]) -> &[T] {
    <[T]>::ref_from_bytes(bytes).expect("whole records")
}

#[cfg(test)]
mod tests {
    use trellis_store::MemoryDisk;

    use super::*;

    #[test]
    fn a_bucket_gives_back_what_it_took_unless_the_disk_has_changed_it() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let spool = Spool::new(&disk, 2).unwrap();
        let mut expected = [Vec::new(), Vec::new()];
        for piece in 0..100 {
            let bytes = vec![piece as u8; 37 * piece];
            spool.append(piece % 2, &bytes, 5000).unwrap();
            expected[piece % 2].extend(bytes);
        }
        assert_eq!([0, 1].map(|bucket| spool.read::<u8>(bucket).unwrap()), expected);

        spool.temporary.file.write_at(&Pages::zeroed(PAGE_BYTES), 0).unwrap();
        assert!(
            (0..2).any(|bucket| matches!(spool.read::<u8>(bucket), Err(Error::Damaged { .. })))
        );
    }
}
