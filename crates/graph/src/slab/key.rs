//! An address in the form that a walk's inner loops use.

use trellis_types::{Address, CellId};

use super::{INDEX_BITS, SlabId};

const INDEX_AT: u32 = u64::BITS - INDEX_BITS;

/// A slab's id, with an index in the top bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, zerocopy::FromBytes)]
pub struct VertexKey(pub u64);

impl VertexKey {
    /// Only the low bits of `index` count.
    #[inline]
    pub(crate) fn new(slab: SlabId, index: usize) -> Self {
        let slab = u64::from(slab.number) << 32 | u64::from(slab.cell.0);
        Self(slab ^ (index as u64) << INDEX_AT)
    }

    #[inline]
    pub fn slab(self) -> SlabId {
        SlabId {
            cell: CellId(self.0 as u32),
            number: (self.0 << INDEX_BITS >> (32 + INDEX_BITS)) as u32,
        }
    }

    /// A number that counts the slots of all slabs, so that those of one slab are consecutive.
    #[inline]
    pub(crate) fn ordinal(self) -> u64 {
        self.0.rotate_left(INDEX_BITS)
    }

    #[inline]
    pub(crate) fn of_ordinal(ordinal: u64) -> Self {
        Self(ordinal.rotate_right(INDEX_BITS))
    }

    #[inline]
    pub fn is_on(self, slab: SlabId) -> bool {
        (self.0 ^ Self::new(slab, 0).0) << INDEX_BITS == 0
    }

    #[inline]
    pub fn index(self) -> usize {
        (self.0 >> INDEX_AT) as usize
    }

    #[inline]
    pub fn address(self) -> Address {
        Address {
            cell: CellId(self.0 as u32),
            slot: ((self.0 >> 32) as u32).rotate_left(INDEX_BITS),
        }
    }
}

impl From<Address> for VertexKey {
    #[inline]
    fn from(address: Address) -> Self {
        Self(u64::from(address.slot.rotate_right(INDEX_BITS)) << 32 | u64::from(address.cell.0))
    }
}
