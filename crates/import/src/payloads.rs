//! The payloads of imported rows.
//!
//! They vary in size, so they travel and wait apart from the rows, which every stage reads. A segment has
//! them after all of its records, and in the same order.

use rustc_hash::FxHashMap;
use trellis_types::PointKey;
use trellis_types::payload::MAX_STORED_BYTES;

use crate::builder::{KEY_BYTES, split_row};
use crate::error::{Error, Result, expect};
use crate::spool::Spool;

const HEADER_BYTES: usize = KEY_BYTES + size_of::<u32>();

/// A payload as it is sent and spooled: its point's key, its length and its bytes.
pub(crate) fn framed(key: PointKey, payload: &[u8]) -> Vec<u8> {
    [&key.bits().to_le_bytes()[..], &(payload.len() as u32).to_le_bytes(), payload].concat()
}

/// Visits each of some [`framed`] payloads, and fails unless all are whole.
pub(crate) fn for_each(mut bytes: &[u8], mut visit: impl FnMut(PointKey, &[u8])) -> Result<()> {
    let malformed = || Error::Malformed("a payload");
    while !bytes.is_empty() {
        let (header, rest) = bytes.split_at_checked(HEADER_BYTES).ok_or_else(malformed)?;
        let (key, len) = split_row(header);
        let len = u32::from_le_bytes(len.try_into().expect("the rest of the header")) as usize;
        expect(len <= MAX_STORED_BYTES, "a payload's length")?;
        let payload;
        (payload, bytes) = rest.split_at_checked(len).ok_or_else(malformed)?;
        visit(key, payload);
    }
    Ok(())
}

/// Appends a cell's payloads to the one bucket of `ordered`, in the order of `keys`, and returns each
/// one's length. If they exceed `memory_bytes`, the cell's bucket is read once for each part.
pub(crate) fn put_in_order(
    (spool, bucket): (&Spool, usize),
    keys: &[PointKey],
    ordered: &Spool,
    memory_bytes: usize,
) -> Result<Vec<usize>> {
    let slots: FxHashMap<PointKey, usize> = keys.iter().copied().zip(0..).collect();
    let mut lengths = vec![None; keys.len()];
    let mut is_sound = true;
    spool.for_each(bucket, |piece| {
        for_each(piece, |key, payload| {
            let first = |&slot: &usize| lengths[slot].replace(payload.len()).is_none();
            is_sound &= slots.get(&key).is_some_and(first);
        })
    })?;
    expect(is_sound, "a payload has no row of its own")?;
    let lengths = Vec::from_iter(lengths.into_iter().map(Option::unwrap_or_default));

    let mut starts = vec![0];
    lengths.iter().for_each(|len| starts.push(starts[starts.len() - 1] + len));
    let mut first = 0;
    while starts[first] < starts[keys.len()] {
        let limit = starts[first] + memory_bytes.max(MAX_STORED_BYTES);
        let end = starts.partition_point(|&start| start <= limit) - 1;
        let mut part = vec![0; starts[end] - starts[first]];
        spool.for_each(bucket, |piece| {
            for_each(piece, |key, payload| {
                let slot = slots[&key];
                if (first..end).contains(&slot) {
                    part[starts[slot] - starts[first]..][..payload.len()].copy_from_slice(payload);
                }
            })
        })?;
        ordered.append(0, &part, 256 << 10)?;
        first = end;
    }
    Ok(lengths)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use trellis_store::{Disk, MemoryDisk};

    use super::*;

    #[test]
    fn payloads_come_out_in_the_order_of_their_rows_however_little_memory_there_is() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let payload = |id: u64| vec![id as u8; id as usize % 5 * 9000];
        let arrived = Spool::new(&disk, 1).unwrap();
        for id in (0..60).filter(|id| id % 10 != 0) {
            arrived.append(0, &framed(id.into(), &payload(id)), 50_000).unwrap();
        }
        let ids = Vec::from_iter((0..60).map(|slot| slot * 7 % 60));
        let keys = Vec::from_iter(ids.iter().map(|&id| PointKey::from(id)));
        for memory_bytes in [0, 200_000, 1 << 30] {
            let ordered = Spool::new(&disk, 1).unwrap();
            let lengths = put_in_order((&arrived, 0), &keys, &ordered, memory_bytes).unwrap();
            assert!(ids.iter().map(|&id| payload(id).len()).eq(lengths));
            assert!(ids.iter().flat_map(|&id| payload(id)).eq(ordered.read::<u8>(0).unwrap()));
        }
    }
}
