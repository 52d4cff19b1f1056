//! Reads through every blob, slowly and continually. A bad block that no search happens to touch
//! would otherwise be found only by a rebuild, when this copy is one of the last two.

use std::collections::BTreeSet;

use trellis_store::{BlobId, Blobs};

use super::MemberContext;
use super::replicas::Replicas;
use crate::Lane;
use crate::job::JobResult;

/// How much one round reads. There is a round each second, so a pass over 100 GB takes about a day.
const BYTES_PER_ROUND: u64 = 1 << 20;
const MAX_BLOBS_PER_ROUND: usize = 16;

#[derive(Default)]
pub struct Scrub {
    /// The blob and the offset at which the last round ended.
    position: Option<(BlobId, u64)>,
    is_reading: bool,
}

impl Scrub {
    pub fn read_on(&mut self, cx: &mut MemberContext, replicas: &Replicas) {
        if std::mem::replace(&mut self.is_reading, true) {
            return;
        }
        let all = replicas.all().values().flat_map(|replica| replica.checkpoints.blobs()).collect();
        let pieces = next_pieces(&all, self.position);
        self.position = pieces.last().map(|&(blob, offset, len)| (blob, offset + len));

        let disk = cx.disk.clone();
        let if_bad = move |(id, offset, len): (BlobId, u64, u64)| {
            let opened = Blobs::new(disk.clone(), id.owner).open(&id);
            let read = opened.and_then(|blob| blob.read_range(offset, len as usize));
            matches!(read, Err(trellis_store::Error::BadBlob { .. })).then_some(id)
        };
        cx.spawn(Lane::Transfer, || {
            JobResult::Scrubbed(pieces.into_iter().filter_map(if_bad).collect())
        });
    }

    pub fn handle_read(&mut self, cx: &mut MemberContext, replicas: &mut Replicas, bad: &[BlobId]) {
        self.is_reading = false;
        bad.iter().for_each(|blob| replicas.handle_bad_blob(cx, blob));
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
