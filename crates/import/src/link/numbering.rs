//! Numbers a collection's distinct vertices consecutively, cell after cell. A vertex number takes
//! five bytes, where an address takes eight.

use std::ops::Range;

use trellis_types::{Address, CellId};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::dense::NUMBER_BITS;
use crate::error::{Error, Result};

pub const MAX_ROWS: u64 = 1_000_000_000_000;
/// Numbers pass 32 bits in all but the tiniest import, so that any test notices if one is cut short.
const FIRST_NUMBER: u64 = (1 << 32) - 50;
const _: () = assert!(FIRST_NUMBER + MAX_ROWS < 1 << NUMBER_BITS);

/// A vertex number as it is spooled and sent. The default is no vertex.
#[derive(
    Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct PackedNumber([u8; NUMBER_BITS / 8]);

impl From<u64> for PackedNumber {
    fn from(number: u64) -> Self {
        Self(std::array::from_fn(|at| number.to_le_bytes()[at]))
    }
}

impl PackedNumber {
    pub fn get(self) -> u64 {
        self.0.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte))
    }
}

pub struct VertexNumbering {
    /// Each cell's first vertex number, followed by the end of the last cell's.
    starts: Vec<u64>,
}

impl VertexNumbering {
    pub fn new(sizes: &[u32]) -> Result<Self> {
        let mut starts = vec![FIRST_NUMBER];
        for (cell, &size) in sizes.iter().enumerate() {
            starts.push(starts[cell] + u64::from(size));
        }
        let fits = starts[sizes.len()] - FIRST_NUMBER <= MAX_ROWS;
        fits.then_some(Self { starts }).ok_or(Error::TooManyRows)
    }

    pub fn all(&self) -> Range<u64> {
        FIRST_NUMBER..self.starts[self.starts.len() - 1]
    }

    pub fn of(&self, cell: CellId) -> Range<u64> {
        self.starts[cell.0 as usize]..self.starts[cell.0 as usize + 1]
    }

    pub fn size(&self, cell: CellId) -> usize {
        (self.of(cell).end - self.of(cell).start) as usize
    }

    /// The address of one of [`Self::all`].
    pub fn address(&self, number: u64) -> Address {
        let cell = self.starts.partition_point(|&start| start <= number) - 1;
        Address { cell: CellId(cell as u32), slot: (number - self.starts[cell]) as u32 }
    }
}
