//! An address in the form that a walk's inner loops use.

use trellis_types::{Address, CellId};

use super::{INDEX_BITS, SlabId};

const INDEX_AT: u32 = u64::BITS - INDEX_BITS;
const GOLDEN: u64 = 0x9_e377_9b97_f4a7;

/// A slab's id as a dictionary holds it, with an index in the top bits. One instruction makes it from
/// the two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VertexKey(pub u64);

impl VertexKey {
    /// Only the low bits of `index` count.
    #[inline]
    pub(crate) fn new(slab: SlabId, index: usize) -> Self {
        let slab = u64::from(slab.number) << 32 | u64::from(slab.cell.0);
        Self(slab ^ (index as u64) << INDEX_AT)
    }

    #[inline]
    pub(crate) fn slab(self) -> SlabId {
        SlabId {
            cell: CellId(self.0 as u32),
            number: (self.0 << INDEX_BITS >> (32 + INDEX_BITS)) as u32,
        }
    }

    #[inline]
    pub(crate) fn index(self) -> usize {
        (self.0 >> INDEX_AT) as usize
    }

    /// Its index if it is on the slab that begins at `first`, and otherwise more than any index.
    #[inline]
    pub(crate) fn index_from(self, first: Self) -> u64 {
        (self.0 ^ first.0).rotate_left(INDEX_BITS)
    }

    /// A hash that no other slab has. Its high bits are the good ones.
    #[inline]
    pub(crate) fn slab_hash(self) -> u64 {
        self.0.wrapping_mul(GOLDEN << INDEX_BITS)
    }

    #[inline]
    pub fn address(self) -> Address {
        self.slab().address(self.index())
    }
}

impl From<Address> for VertexKey {
    #[inline]
    fn from(address: Address) -> Self {
        let (slab, index) = SlabId::of(address);
        Self::new(slab, index)
    }
}
