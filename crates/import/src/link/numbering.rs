//! Numbers a collection's distinct vertices consecutively, cell after cell. A vertex number takes
//! half the space of an address.

use std::ops::Range;

use trellis_types::{Address, CellId};

use crate::error::{Error, Result};

pub struct VertexNumbering {
    /// Each cell's first vertex number, followed by the total.
    starts: Vec<u32>,
}

impl VertexNumbering {
    pub fn new(sizes: &[u32]) -> Result<Self> {
        let mut starts = vec![0u32];
        for (cell, &size) in sizes.iter().enumerate() {
            starts.push(starts[cell].checked_add(size).ok_or(Error::TooManyRows)?);
        }
        Ok(Self { starts })
    }

    pub fn total(&self) -> u32 {
        self.starts[self.starts.len() - 1]
    }

    pub fn of(&self, cell: CellId) -> Range<u32> {
        self.starts[cell.0 as usize]..self.starts[cell.0 as usize + 1]
    }

    /// The address of a number below [`Self::total`].
    pub fn address(&self, number: u32) -> Address {
        let cell = self.starts.partition_point(|&start| start <= number) - 1;
        Address { cell: CellId(cell as u32), slot: number - self.starts[cell] }
    }
}
