//! Which partition's directory lists an id. Imports and live writes must agree on it.

use xxhash_rust::xxh3::xxh3_64;

/// Which of `shares` equal ranges of hashes `id` falls in: a position in a collection's partitions.
///
/// Ranges, unlike remainders, let one directory be cut in two without moving any other's ids.
pub fn directory_share(id: u64, shares: usize) -> usize {
    ((u128::from(xxh3_64(&id.to_le_bytes())) * shares as u128) >> 64) as usize
}
