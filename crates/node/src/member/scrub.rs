//! Reads through every blob, slowly and continually, and checks its blocks and its hash. A bad
//! block that no search happens to touch would otherwise be found only by a rebuild, when this copy
//! is one of the last two.
//!
//! The other files that a restart needs have their contents in memory, so they are not read but written
//! anew: the enrolment here, and the log as often by its writer, which replaces it to erase it.

use std::collections::BTreeSet;
use std::sync::Arc;

use trellis_replica::Chore;
use trellis_store::{BlobId, Blobs, Disk, Error, Verification};
use trellis_types::Moment;

use super::MemberContext;
use super::collections::{Routers, store_router};
use super::gossip::Gossip;
use super::replicas::Replicas;
use crate::Lane;
use crate::job::JobResult;

/// How much a whole core would read in the second between two rounds. An idle server's budget gives the
/// scrub a thousandth of that, so a pass over 100 GB takes about a day.
const BYTES_PER_CORE: f32 = (1000 << 20) as f32;
const MAX_BLOBS_PER_ROUND: usize = 16;

#[derive(Default)]
pub struct Scrub {
    position: ScrubPosition,
    is_reading: bool,
    renew_at: Option<Moment>,
}

/// Where the last round ended.
#[derive(Default)]
pub struct ScrubPosition {
    /// The last blob that this pass has begun.
    last: Option<BlobId>,
    /// Its check, if that is unfinished.
    unfinished: Option<Verification>,
}

impl Scrub {
    pub fn read_on(&mut self, cx: &mut MemberContext, replicas: &Replicas, routers: &Routers) {
        if std::mem::replace(&mut self.is_reading, true) {
            return;
        }
        let routers = routers.in_use(&cx.metadata);
        let of_replicas = replicas.all().values().flat_map(|replica| replica.checkpoints.blobs());
        let all = of_replicas.chain(routers.keys().copied()).collect();
        let (disk, mut position) = (cx.disk.clone(), std::mem::take(&mut self.position));
        let bytes = (BYTES_PER_CORE * cx.partitions.upkeep().cores(Chore::Scrub, cx.now)) as u64;
        cx.spawn(Lane::Transfer, move || {
            let bad = position.read_round(&disk, &all, bytes);
            for (id, router) in routers.iter().filter(|(id, _)| bad.contains(id)) {
                match store_router(&Blobs::new(disk.clone(), id.owner), id, router) {
                    Ok(()) => {
                        tracing::error!("the router {id} was damaged, and has been rewritten")
                    }
                    Err(error) => {
                        tracing::error!("cannot rewrite the damaged router {id}: {error}")
                    }
                }
            }
            JobResult::Scrubbed(position, bad)
        });
    }

    pub fn renew_enrolment_if_due(&mut self, cx: &mut MemberContext, gossip: &mut Gossip) {
        let next = cx.now + cx.config.erase_within.rewrite_period();
        if cx.now >= *self.renew_at.get_or_insert(next) {
            self.renew_at = Some(next);
            gossip.save(cx);
        }
    }

    pub fn handle_read(
        &mut self,
        cx: &mut MemberContext,
        replicas: &mut Replicas,
        position: ScrubPosition,
        bad: &[BlobId],
    ) {
        (self.position, self.is_reading) = (position, false);
        bad.iter().for_each(|blob| replicas.handle_bad_blob(cx, blob));
    }
}

impl ScrubPosition {
    /// Reads one round's share of these blobs, and returns those that are bad.
    fn read_round(
        &mut self,
        disk: &Arc<dyn Disk>,
        all: &BTreeSet<BlobId>,
        mut budget_bytes: u64,
    ) -> Vec<BlobId> {
        let mut bad = Vec::new();
        for _ in 0..MAX_BLOBS_PER_ROUND {
            let resumed = self.unfinished.take().filter(|check| all.contains(check.id()));
            let next = || all.iter().find(|&&id| Some(id) > self.last);
            let check = resumed.or_else(|| next().map(|&id| Verification::new(id)));
            self.last = check.as_ref().map(|check| *check.id());
            let Some(mut check) = check else { break };

            let (id, bytes) = (*check.id(), check.unread_bytes().min(budget_bytes));
            let blob = Blobs::new(disk.clone(), id.owner).open(&id);
            match blob.and_then(|blob| check.advance(&blob, bytes)) {
                Ok(false) => self.unfinished = Some(check),
                Err(Error::BadBlob { .. }) => bad.push(id),
                Ok(true) | Err(_) => {}
            }
            budget_bytes -= bytes;
            if budget_bytes == 0 {
                break;
            }
        }
        bad
    }
}

#[cfg(test)]
mod tests {
    use trellis_store::{MemoryDisk, PAGE_BYTES, Pages};
    use trellis_types::PartitionId;

    use super::*;

    #[test]
    fn a_block_that_passes_its_checksum_is_found_by_the_hash_in_every_pass() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let blobs = Blobs::new(disk.clone(), PartitionId(1));
        let all =
            BTreeSet::from([1, 2, 3].map(|byte| blobs.write(&vec![byte; 1_500_000]).unwrap()));
        let victim = *all.iter().nth(1).unwrap();

        // A CRC is unchanged by adding its own polynomial to the message.
        let (file, mut page) = (disk.open(&victim.file_name()).unwrap(), Pages::zeroed(PAGE_BYTES));
        file.read_at(&mut page, 100 * PAGE_BYTES as u64).unwrap();
        page.iter_mut().zip([0x41, 0x06, 0x71, 0xdb, 0x01]).for_each(|(byte, bits)| *byte ^= bits);
        file.write_at(&page, 100 * PAGE_BYTES as u64).unwrap();
        blobs.open(&victim).unwrap().read_range(0, 1_500_000).unwrap();

        let mut position = ScrubPosition::default();
        let bad: Vec<_> = (0..10).flat_map(|_| position.read_round(&disk, &all, 1 << 20)).collect();
        assert_eq!(bad, [victim, victim]);
    }
}
