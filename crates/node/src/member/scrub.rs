//! Reads through every blob, slowly and for ever. A bad block that no search happens to touch would
//! otherwise be found only by a rebuild, on the day that this copy is one of the last two.

use std::collections::BTreeSet;

use trellis_store::{BlobId, Blobs};

use super::Member;
use super::replicas::Replica;
use crate::Lane;

/// A round is a second, so a pass over 100 GB takes about a day.
const BYTES_PER_ROUND: u64 = 1 << 20;
const MAX_BLOBS_PER_ROUND: usize = 16;

#[derive(Default)]
pub struct Scrub {
    /// The blob and the offset at which the last round ended.
    position: Option<(BlobId, u64)>,
    is_reading: bool,
}

impl Member {
    pub(super) fn scrub(&mut self) {
        if std::mem::replace(&mut self.scrub.is_reading, true) {
            return;
        }
        let all: BTreeSet<_> = self.replicas.all.values().flat_map(Replica::blobs).collect();
        let pieces = next_pieces(&all, self.scrub.position);
        self.scrub.position = pieces.last().map(|&(blob, offset, len)| (blob, offset + len));

        let disk = self.cx.disk.clone();
        let is_bad = move |(blob, offset, len): &(BlobId, u64, u64)| {
            let opened = Blobs::new(disk.clone(), blob.owner).open(blob);
            let read = opened.and_then(|blob| blob.read_range(*offset, *len as usize));
            matches!(read, Err(trellis_store::Error::BadBlob { .. }))
        };
        let read = move || pieces.into_iter().filter(is_bad).collect::<Vec<_>>();
        self.cx.spawn_then(Lane::Transfer, read, |member, bad| {
            member.scrub.is_reading = false;
            bad.iter().for_each(|(blob, ..)| member.handle_bad_blob(blob));
        });
    }
}

/// One round's blobs, offsets and lengths. There are none at the end of a pass.
fn next_pieces(all: &BTreeSet<BlobId>, position: Option<(BlobId, u64)>) -> Vec<(BlobId, u64, u64)> {
    let (mut pieces, mut budget_bytes) = (Vec::new(), BYTES_PER_ROUND);
    for &blob in all.iter().filter(|&&blob| position.is_none_or(|(last, _)| blob >= last)) {
        let offset = position.filter(|&(last, _)| last == blob).map_or(0, |(_, offset)| offset);
        let len = (blob.len - offset).min(budget_bytes);
        if len > 0 && pieces.len() < MAX_BLOBS_PER_ROUND {
            pieces.push((blob, offset, len));
            budget_bytes -= len;
        }
    }
    pieces
}
