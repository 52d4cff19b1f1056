//! What becomes of a replica with a blob that cannot be read.
//!
//! First it is *mended*: a peer that has the same blob sends it. If none has, the replica takes a
//! peer's checkpoint on *loan*, applies its own later entries to that, and saves the result. Either
//! way it keeps its log and its vote, so damage to blobs never costs a group its majority.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use trellis_store::{BlobId, Blobs, Disk, Error, File, Pages};
use trellis_types::{Moment, PartitionId, ServerId};

use super::Member;
use super::arrival::Arrival;
use super::replicas::{Chore, Presence, Replica};
use super::transfer::Purpose;
use crate::Lane;
use crate::wire::{LoanMessage, Message};

/// A read error may pass, so the first pause is short. It grows, since an attempt reads every file.
const FIRST_MEND_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_MEND_PAUSE: Duration = Duration::from_secs(16);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const PATCH_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Damage {
    is_known: bool,
    /// Until then, damage shows that the last mending failed or did not help.
    mend_at: Moment,
    mend_pause: Duration,
    ask_at: Moment,
}

impl Damage {
    pub fn is_known(&self) -> bool {
        self.is_known
    }
}

impl Replica {
    /// Stops keeping entries for a loan. Those of a replica that is not loaded are needed anyway.
    fn forget_loan(&mut self) {
        if self.presence == Presence::Current {
            self.backlog = VecDeque::new();
            self.backlog_after = None;
        }
    }
}

/// A damaged blob, and the file that the replica has open for it.
type Wound = (BlobId, Option<Arc<dyn File>>);

impl Member {
    pub(super) fn handle_damage(&mut self, id: PartitionId, error: &Error) {
        match error {
            Error::BadBlob { blob, .. } => self.handle_bad_blob(blob),
            Error::Damaged { .. } => self.note_damage(id, error),
            Error::Unreadable(error) => self.halt_replica(id, "a checkpoint", error),
            Error::Full | Error::Locked(_) | Error::Missing(_) | Error::Io { .. } => {}
        }
    }

    /// A blob that no checkpoint needs any more does not matter.
    pub(super) fn handle_bad_blob(&mut self, blob: &BlobId) {
        let owner = self.replicas.all.get(&blob.owner);
        if owner.is_some_and(|replica| replica.blobs().contains(blob)) {
            self.note_damage(blob.owner, blob);
        }
    }

    fn note_damage(&mut self, id: PartitionId, what: &dyn std::fmt::Display) {
        if self.cx.unreadables.is_halted(id) {
            return;
        }
        if let Some(replica) = self.replicas.all.get_mut(&id).filter(|r| !r.damage.is_known()) {
            tracing::error!(partition = %id, "the replica is damaged: {what}");
            replica.damage.is_known = true;
            self.cx.is_stale = true;
        }
    }

    pub(super) fn repair_replicas(&mut self) {
        for id in self.replicas.those(|replica| replica.damage.is_known()) {
            let damage = &self.replicas.all[&id].damage;
            let now = self.cx.now;
            if self.replicas.chores.contains_key(&id) {
                continue;
            }
            if now >= damage.mend_at {
                self.mend(id);
            } else if now >= damage.ask_at {
                self.ask_for_loan(id);
            }
        }
    }

    fn ask_for_loan(&mut self, partition: PartitionId) {
        let is_sound = |&server: &ServerId| {
            self.cx.roster.condition(server).is_some_and(|c| !c.damaged.contains(&partition))
        };
        let lender = self
            .cx
            .servers_serving(partition)
            .filter(|&server| server != self.cx.me)
            .find(is_sound);
        let (Some(replica), Some(status)) =
            (self.replicas.all.get_mut(&partition), self.cx.groups.status(partition))
        else {
            return;
        };
        replica.damage.ask_at = self.cx.now + ASK_AGAIN_AFTER;
        let backlog_bytes: usize = replica.backlog.iter().map(|(_, entry)| entry.len()).sum();
        if lender.is_none() || backlog_bytes as u64 > self.cx.config.log_bytes {
            replica.forget_loan();
        }
        if let Some(lender) = lender.filter(|_| replica.presence != Presence::Replaying) {
            let at_least = *replica.backlog_after.get_or_insert(status.applied);
            self.cx.send(lender, Message::Loan(LoanMessage::Want { partition, at_least }));
        }
    }

    pub(super) fn handle_loan_message(&mut self, from: ServerId, message: LoanMessage) {
        match message {
            LoanMessage::Want { partition, at_least } => {
                let Some(replica) = self.replicas.all.get_mut(&partition) else { return };
                let own = self.cx.groups.checkpoints().find(|&(group, _)| group == partition);
                match own {
                    Some((_, checkpoint)) if checkpoint.index >= at_least => {
                        let index = checkpoint.index;
                        let manifest = checkpoint.manifest.clone();
                        let offer = LoanMessage::Offer { partition, index, manifest };
                        self.cx.send(from, Message::Loan(offer));
                    }
                    _ => replica.is_checkpoint_wanted = true,
                }
            }
            LoanMessage::Offer { partition, index, manifest } => {
                if self.can_take_loan(partition, index) {
                    self.receive(partition, from, Arrival::Loan { index, manifest });
                }
            }
        }
    }

    /// The backlog must lead from the loan's index to where Raft takes this replica to be. A leader
    /// may not switch, since its proposals under way rest on the state that it has.
    pub(super) fn can_take_loan(&self, id: PartitionId, index: u64) -> bool {
        let (Some(replica), Some(status)) = (self.replicas.all.get(&id), self.cx.groups.status(id))
        else {
            return false;
        };
        replica.damage.is_known()
            && replica.backlog_after.is_some_and(|after| (after..=status.applied).contains(&index))
            && !(replica.leads && replica.presence == Presence::Current)
    }

    fn mend(&mut self, id: PartitionId) {
        self.replicas.begin(id, Chore::Mend);
        let disk = self.cx.disk.clone();
        let blobs = self.cx.blobs(id);
        let all = self.replicas.all[&id].blobs();
        let find_wounds = move || -> Vec<Wound> {
            let damaged = all.into_iter().filter(|blob| !is_sound(&blobs, blob));
            damaged.map(|blob| (blob, disk.open(&blob.file_name()).ok())).collect()
        };
        self.cx.spawn_then(Lane::Slow, find_wounds, move |member, wounds| {
            let wanted = wounds.iter().map(|&(blob, _)| blob).collect();
            let placement = member.cx.metadata.placement(id).iter().copied();
            let sources = placement.filter(|&server| member.cx.roster.is_up(server)).collect();
            let then = move |member: &mut Self, _| member.patch_open_files(id, wounds);
            member.transfers.fetch(&mut member.cx, id, wanted, sources, Purpose::Repair, then);
        });
    }

    fn patch_open_files(&mut self, id: PartitionId, wounds: Vec<Wound>) {
        let (disk, blobs) = (self.cx.disk.clone(), self.cx.blobs(id));
        let is_healed = move |(blob, open): &Wound| {
            is_sound(&blobs, blob)
                && open.as_ref().is_none_or(|open| patch(&*disk, blob, &**open).is_ok())
        };
        let count_unhealed = move || wounds.iter().filter(|wound| !is_healed(wound)).count();
        self.cx.spawn_then(Lane::Slow, count_unhealed, move |member, unhealed| {
            member.replicas.chores.remove(&id);
            let Some(replica) = member.replicas.all.get_mut(&id) else { return };
            let pause = (2 * replica.damage.mend_pause).clamp(FIRST_MEND_PAUSE, LONGEST_MEND_PAUSE);
            replica.damage.mend_at = member.cx.now + pause;
            replica.damage.mend_pause = pause;
            if unhealed == 0 {
                tracing::info!(partition = %id, "the replica's files are sound again");
                replica.damage.is_known = false;
                replica.forget_loan();
                member.cx.is_stale = true;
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
