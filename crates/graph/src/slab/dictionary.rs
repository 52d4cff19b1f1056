//! A dictionary's entries as they lie in memory. At 100M vectors a slab has two entries for every three
//! vertices, so each takes only four bytes.

use trellis_types::CellId;

use super::SlabId;

pub(super) const CELL_BITS: u32 = 24;
/// Marks an entry whose other bits are a position in a list of *wide* ids.
const WIDE: u32 = 1 << 31;

/// A slab's number and its cell. Only a cell of over half a million vertices, or a collection of thirty
/// billion, has ids that are too wide for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Entry(pub u32);

impl Entry {
    /// The entry for an id, unless that is wide and not listed.
    #[inline]
    pub fn of(id: SlabId, wide_ids: &[SlabId]) -> Option<Self> {
        if id.cell.0 < 1 << CELL_BITS && id.number < WIDE >> CELL_BITS {
            return Some(Self(id.number << CELL_BITS | id.cell.0));
        }
        Some(Self(WIDE | wide_ids.iter().position(|&listed| listed == id)? as u32))
    }

    /// The entry for an id that the dictionary lacks.
    pub fn new(id: SlabId, wide_ids: &mut Vec<SlabId>) -> Self {
        Self::of(id, &[]).unwrap_or_else(|| {
            wide_ids.push(id);
            Self(WIDE | (wide_ids.len() - 1) as u32)
        })
    }

    #[inline]
    #[allow(clippy::ptr_arg, reason = "making a slice would read a line that a walk does not need")]
    pub fn id(self, wide_ids: &Vec<SlabId>) -> SlabId {
        if self.0 >= WIDE { self.wide_id(wide_ids) } else { self.narrow_id() }
    }

    #[inline]
    fn narrow_id(self) -> SlabId {
        SlabId { cell: CellId(self.0 % (1 << CELL_BITS)), number: self.0 >> CELL_BITS }
    }

    #[cold]
    fn wide_id(self, wide_ids: &[SlabId]) -> SlabId {
        wide_ids[(self.0 - WIDE) as usize]
    }
}
