//! A row of the directory's table: the key's low word, the address and the version. A *wide* row goes
//! on with the key's high word. A table is wide only once it has held a key that needs that.

use trellis_store::BLOCK_PAYLOAD_BYTES;
use trellis_types::{Address, CellId, PointKey};
use xxhash_rust::xxh3::xxh3_64;

use super::DirectoryEntry;

pub(super) const fn bytes(is_wide: bool) -> usize {
    if is_wide { 32 } else { 24 }
}

pub(super) const fn per_block(is_wide: bool) -> usize {
    BLOCK_PAYLOAD_BYTES / bytes(is_wide)
}

/// The words of a wide row.
pub(super) fn encode(
    id: PointKey,
    DirectoryEntry { address, version }: DirectoryEntry,
) -> [[u8; 8]; 4] {
    let address = u64::from(address.cell.0) << 32 | u64::from(address.slot);
    [id.bits() as u64, address, version, (id.bits() >> 64) as u64].map(u64::to_le_bytes)
}

pub(super) fn decode(row: &[u8]) -> (PointKey, DirectoryEntry) {
    let word = |at: usize| row.as_chunks().0.get(at).copied().map_or(0, u64::from_le_bytes);
    let address = Address { cell: CellId((word(1) >> 32) as u32), slot: word(1) as u32 };
    let id = PointKey::from_bits(u128::from(word(3)) << 64 | u128::from(word(0)));
    (id, DirectoryEntry { address, version: word(2) })
}

/// A hash of an entry that does not depend on its table's width.
pub(super) fn checksum(id: PointKey, dir_entry: DirectoryEntry) -> u64 {
    xxh3_64(&encode(id, dir_entry).as_flattened()[..bytes(!id.is_integer())])
}
