//! Which partition's directory lists an id. Imports and live writes must agree on it.

use trellis_types::PointKey;
use xxhash_rust::xxh3::xxh3_64;

/// Divides all ids into `shares` equal shares, and returns the one that `id` falls in. The result
/// is an index into the collection's partitions.
///
/// It is Lamping and Veach's jump hash, so when shares are added an id moves only to a new one.
pub fn directory_share(id: PointKey, shares: usize) -> usize {
    let bytes = id.bits().to_le_bytes();
    let (mut hash, mut share) = (xxh3_64(if id.is_integer() { &bytes[..8] } else { &bytes }), 0);
    loop {
        let next = ((share + 1) << 31) / ((hash >> 33) + 1);
        if next >= shares as u64 {
            return share as usize;
        }
        (hash, share) = (hash.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1), next);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_even_and_ids_leave_them_only_for_new_ones() {
        let mut sizes = [0; 40];
        for id in 0..100_000 {
            let (before, after) = (directory_share(id.into(), 12), directory_share(id.into(), 40));
            assert!(before < 12 && (after == before || after >= 12));
            sizes[after] += 1;
        }
        assert!(sizes.iter().all(|size| (2300..2700).contains(size)), "{sizes:?}");
    }
}
