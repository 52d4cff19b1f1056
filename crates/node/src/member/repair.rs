//! What becomes of a replica with a blob that cannot be read.
//!
//! First it is *mended*: a peer that has the same blob sends it, and the replica never stops
//! voting. If no peer has, it is *rebuilt* from a snapshot as a new member. That costs the group a
//! vote for a while, so it waits until all the other replicas are well.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::REPLICAS;
use trellis_cluster::planner::Health;
use trellis_store::{BlobId, Blobs, Disk, Error, File, Pages};
use trellis_types::{Moment, PartitionId, ServerId};

use super::Member;
use super::replicas::Chore;
use super::transfer::Purpose;
use crate::Lane;

/// A rebuild waits for this long after the damage was announced, so that two damaged replicas hear
/// of each other and take turns.
const ANNOUNCE_FOR: Duration = Duration::from_millis(1500);
/// An attempt reads all of the replica's files.
const MEND_AGAIN_AFTER: Duration = Duration::from_secs(10);
const PATCH_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Damage {
    since: Option<Moment>,
    /// Until then, damage shows that the last mending failed or did not help.
    mend_at: Moment,
}

impl Damage {
    pub fn is_known(&self) -> bool {
        self.since.is_some()
    }
}

/// A damaged blob, and the file that the replica has open for it.
type Wound = (BlobId, Option<Arc<dyn File>>);

impl Member {
    pub(super) fn handle_damage(&mut self, id: PartitionId, error: &Error) {
        match error {
            Error::BadBlob { blob, .. } => self.handle_bad_blob(blob),
            Error::Damaged { .. } => self.note_damage(id, error),
            Error::Full | Error::Locked(_) | Error::Missing(_) | Error::Io { .. } => {}
        }
    }

    /// A blob that no checkpoint needs any more does not matter.
    pub(super) fn handle_bad_blob(&mut self, blob: &BlobId) {
        if self.replicas.all.get(&blob.owner).is_some_and(|replica| replica.blobs().contains(blob))
        {
            self.note_damage(blob.owner, blob);
        }
    }

    fn note_damage(&mut self, id: PartitionId, what: &dyn std::fmt::Display) {
        if let Some(replica) = self.replicas.all.get_mut(&id).filter(|r| !r.damage.is_known()) {
            tracing::error!(partition = %id, "the replica is damaged: {what}");
            replica.damage.since = Some(self.cx.now);
            self.is_stale = true;
        }
    }

    pub(super) fn repair_replicas(&mut self) {
        for id in self.replicas.those(|replica| replica.damage.is_known()) {
            let (damage, now) = (&self.replicas.all[&id].damage, self.cx.now);
            if self.replicas.chores.contains_key(&id) {
                continue;
            }
            if now >= damage.mend_at {
                self.mend(id);
            } else if damage.since.is_some_and(|since| now >= since + ANNOUNCE_FOR)
                && self.can_be_spared(id)
            {
                tracing::warn!(partition = %id, "giving the replica up, to have it rebuilt");
                self.groups.retire(id);
            }
        }
    }

    /// Of two damaged replicas, the one on the lower server goes first.
    fn can_be_spared(&self, id: PartitionId) -> bool {
        let is_well = |&server: &ServerId| {
            let goes_first = self
                .roster
                .condition(server)
                .is_some_and(|c| c.leaving || (server < self.cx.me && c.damaged.contains(&id)));
            self.groups.holds_lease(server, id) && !goes_first
        };
        let mut others = self.voters(id).unwrap_or_default();
        others.retain(|&server| server != self.cx.me);
        others.len() >= REPLICAS - 1
            && others.iter().all(is_well)
            && others.iter().any(|&server| self.serves(server, id))
    }

    fn mend(&mut self, id: PartitionId) {
        self.replicas.begin(id, Chore::Mend);
        let began = self.cx.now;
        let (disk, blobs, all) =
            (self.cx.disk.clone(), self.cx.blobs(id), self.replicas.all[&id].blobs());
        let find_wounds = move || -> Vec<Wound> {
            let damaged = all.into_iter().filter(|blob| !is_sound(&blobs, blob));
            damaged.map(|blob| (blob, disk.open(&blob.file_name()).ok())).collect()
        };
        self.cx.spawn(Lane::Slow, find_wounds, move |member, wounds| {
            let wanted = wounds.iter().map(|&(blob, _)| blob).collect();
            let sources = member
                .metadata
                .placement(id)
                .iter()
                .copied()
                .filter(|&server| member.roster.is_up(server));
            member.transfers.fetch(
                &mut member.cx,
                id,
                wanted,
                sources,
                Purpose::Repair,
                move |member, _| {
                    member.patch_open_files(id, began, wounds);
                },
            );
        });
    }

    fn patch_open_files(&mut self, id: PartitionId, began: Moment, wounds: Vec<Wound>) {
        let (disk, blobs) = (self.cx.disk.clone(), self.cx.blobs(id));
        let is_healed = move |(blob, open): &Wound| {
            is_sound(&blobs, blob)
                && open.as_ref().is_none_or(|open| patch(&*disk, blob, &**open).is_ok())
        };
        let count_unhealed = move || wounds.iter().filter(|wound| !is_healed(wound)).count();
        self.cx.spawn(Lane::Slow, count_unhealed, move |member, unhealed| {
            member.replicas.chores.remove(&id);
            let Some(replica) = member.replicas.all.get_mut(&id) else { return };
            replica.damage.mend_at = member.cx.now + MEND_AGAIN_AFTER;
            if unhealed == 0 {
                tracing::info!(partition = %id, "the replica's files are sound again");
                replica.damage.since = None;
                member.is_stale = true;
            } else if let Some(since) =
                replica.damage.since.filter(|&since| began < since + ANNOUNCE_FOR)
            {
                // A read error may pass. Before the group loses a vote, the files get a second look.
                replica.damage.mend_at = since + ANNOUNCE_FOR;
            }
        });
    }
}

fn is_sound(blobs: &Blobs, blob: &BlobId) -> bool {
    blobs.open(blob).and_then(|blob| blob.verify()).is_ok()
}

/// A good copy has taken the blob's name, but searches go on reading the file that they have open.
/// It needs no sync: it is gone after a restart.
fn patch(disk: &dyn Disk, blob: &BlobId, open: &dyn File) -> Result<(), Error> {
    let good = disk.open(&blob.file_name())?;
    let size_bytes = good.size_bytes()?;
    for offset in (0..size_bytes).step_by(PATCH_BYTES as usize) {
        let mut pages = Pages::zeroed(PATCH_BYTES.min(size_bytes - offset) as usize);
        good.read_at(&mut pages, offset)?;
        open.write_at(&pages, offset)?;
    }
    Ok(())
}
