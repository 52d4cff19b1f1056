//! Buffers that direct I/O accepts.

use std::ops::{Deref, DerefMut};

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

/// The unit of all reads and writes: a multiple of every common sector size.
pub const PAGE_BYTES: usize = 4096;

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; PAGE_BYTES]);

/// A whole number of pages, aligned in memory.
#[derive(Clone, Default)]
pub struct Pages(Vec<Page>);

impl Pages {
    /// Zeroes, rounded up to whole pages.
    pub fn zeroed(bytes: usize) -> Self {
        let mut pages = Self::default();
        pages.resize(bytes);
        pages
    }

    /// Keeps the contents and the allocation, and adds zeroes if it grows.
    pub fn resize(&mut self, bytes: usize) {
        self.0.resize_with(bytes.div_ceil(PAGE_BYTES), Page::new_zeroed);
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.as_mut_bytes()
    }
}
