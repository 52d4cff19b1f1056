//! Repairs a replica that has a blob that cannot be read.
//!
//! First the blob is *refetched* from a peer that has the same one. If none has, the replica takes
//! a peer's checkpoint instead, applies its own later entries to that, and saves the result. Either
//! way it keeps its log and its vote, so damage to blobs never costs a group its majority. If the
//! peers are damaged too, it corrects flipped bits by itself, and *salvages* from them just what its
//! other bad blocks held.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use trellis_store::{BlobId, Blobs, Disk, Error, File, Pages};
use trellis_types::{Moment, PartitionId, ServerId};

use super::arrival::Arrival;
use super::{Done, FileTask, LocalReplica, Replicas};
use crate::Lane;
use crate::job::JobResult;
use crate::member::MemberContext;
use crate::member::transfer::{self, TransferPurpose};
use crate::wire::{Message, PeerCheckpointMessage};

/// The pause after a refetch. A read error may be transient, so the first pause is short. Each
/// later one is twice as long, since an attempt reads every file.
const FIRST_REFETCH_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_REFETCH_PAUSE: Duration = Duration::from_secs(16);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const PATCH_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Damage {
    is_known: bool,
    /// A load has met the damage. The scrub may be the first to find some that no load would meet.
    pub(super) has_failed_a_load: bool,
    /// When the next refetch may begin. Damage before then shows that the last refetch failed or
    /// did not help, so the replica asks for a peer's checkpoint instead.
    refetch_at: Moment,
    refetch_pause: Duration,
    ask_at: Moment,
    /// Since when the replica has been in the way of a revival.
    pub(super) hopeless_since: Option<Moment>,
}

impl Damage {
    /// These files must never be refetched, since the backlog may lack the entries that follow them.
    pub(super) fn of_removed_files() -> Self {
        Self {
            is_known: true,
            has_failed_a_load: true,
            refetch_at: Moment::NEVER,
            ..Self::default()
        }
    }

    pub fn is_known(&self) -> bool {
        self.is_known
    }

    pub(super) fn prevents_loading(&self) -> bool {
        self.is_known && self.has_failed_a_load
    }

    pub(super) fn has_outlasted_a_refetch(&self) -> bool {
        self.is_known && !self.refetch_pause.is_zero()
    }
}

/// A damaged blob, and the file that the replica has open for it.
pub type DamagedBlob = (BlobId, Option<Arc<dyn File>>);

impl Replicas {
    pub fn handle_damage(&mut self, cx: &mut MemberContext, id: PartitionId, error: &Error) {
        match error {
            Error::BadBlob { blob, .. } => self.handle_bad_blob(cx, blob),
            Error::Damaged { .. } => self.note_damage(cx, id, error),
            Error::Unreadable(error) => self.halt(cx, id, "a checkpoint", error),
            Error::Full | Error::Locked(_) | Error::Missing(_) => {}
            Error::ReadFailed { .. } | Error::Io { .. } => {}
        }
    }

    /// Marks a blob's replica as damaged, unless its newest checkpoint does not use the blob.
    pub fn handle_bad_blob(&mut self, cx: &mut MemberContext, blob: &BlobId) {
        if self.all.get(&blob.owner).is_some_and(|owner| owner.checkpoints.blobs().contains(blob)) {
            self.note_damage(cx, blob.owner, blob);
        }
    }

    fn note_damage(&mut self, cx: &mut MemberContext, id: PartitionId, what: &dyn Display) {
        if let Some(replica) = self.all.get_mut(&id)
            && !replica.damage.is_known
            && !cx.unreadables.is_halted(id)
        {
            tracing::error!(partition = %id, "the replica is damaged: {what}");
            replica.damage.is_known = true;
            cx.is_stale = true;
        }
    }

    /// Whether a replica can count on a peer's checkpoint, which it must keep up with its group to use.
    pub fn awaits_repair(&self, cx: &MemberContext, id: PartitionId) -> bool {
        self.all[&id].damage.is_known && sound_peers(cx, id).next().is_some()
    }

    pub fn repair(&mut self, cx: &mut MemberContext) {
        for (&id, replica) in &mut self.all {
            if !replica.damage.is_known || self.file_tasks.contains_key(&id) {
                continue;
            }
            if cx.now >= replica.damage.refetch_at {
                self.file_tasks.insert(id, FileTask::Refetch);
                examine(cx, id, replica.checkpoints.blobs());
            } else if cx.now >= replica.damage.ask_at {
                replica.ask_for_peer_checkpoint(cx);
            }
        }
    }

    pub fn handle_message(
        &mut self,
        cx: &mut MemberContext,
        from: ServerId,
        message: PeerCheckpointMessage,
    ) {
        match message {
            PeerCheckpointMessage::Want { partition, at_least } => {
                let Some(replica) = self.all.get_mut(&partition) else { return };
                let own = cx.groups.checkpoints().find(|&(group, _)| group == partition);
                match own.map(|(_, checkpoint)| (checkpoint.index, checkpoint.manifest.clone())) {
                    Some((index, manifest)) if index >= at_least => {
                        let offer = PeerCheckpointMessage::Offer { partition, index, manifest };
                        cx.send(from, Message::PeerCheckpoint(offer))
                    }
                    _ => replica.checkpoints.want(),
                }
            }
            PeerCheckpointMessage::Offer { partition, index, manifest } => {
                let own = self.all.get(&partition);
                if own.is_some_and(|own| own.can_take_peer_checkpoint(cx, index)) {
                    self.handle_offer(
                        cx,
                        partition,
                        from,
                        Arrival::PeerCheckpoint { index, manifest },
                    );
                }
            }
        }
    }
}

impl LocalReplica {
    fn ask_for_peer_checkpoint(&mut self, cx: &mut MemberContext) {
        let partition = self.id;
        let Some(status) = cx.groups.status(partition) else { return };
        let source = sound_peers(cx, partition).next();
        self.damage.ask_at = cx.now + ASK_AGAIN_AFTER;
        if source.is_none() || self.backlog_bytes() > cx.config.log_bytes {
            self.forget_peer_checkpoint();
        }
        if let Some(source) = source
            && let Some(at_least) = self.prepare_for_peer_checkpoint(status.applied)
        {
            let want = PeerCheckpointMessage::Want { partition, at_least };
            cx.send(source, Message::PeerCheckpoint(want));
        }
    }

    pub(super) fn handle_refetched(&mut self, cx: &mut MemberContext, is_sound: bool) {
        let damage = &mut self.damage;
        damage.refetch_pause =
            (2 * damage.refetch_pause).clamp(FIRST_REFETCH_PAUSE, LONGEST_REFETCH_PAUSE);
        damage.refetch_at = cx.now + damage.refetch_pause;
        if is_sound {
            tracing::info!(partition = %self.id, "the replica's files are sound again");
            (damage.is_known, damage.has_failed_a_load) = (false, false);
            self.forget_peer_checkpoint();
            cx.is_stale = true;
        } else if self.is_current() && sound_peers(cx, self.id).next().is_none() {
            let peers = cx.servers_serving(self.id).filter(|&server| server != cx.me).collect();
            cx.partitions.salvage(self.id, peers);
        }
    }
}

pub(super) fn sound_peers(
    cx: &MemberContext,
    partition: PartitionId,
) -> impl Iterator<Item = ServerId> {
    let is_sound = move |&server: &ServerId| {
        cx.liveness.condition(server).is_some_and(|c| !c.damaged.contains(&partition))
    };
    cx.servers_serving(partition).filter(|&server| server != cx.me).filter(is_sound)
}

/// Finds the damaged blobs. This is the first step of refetching, and is followed by [`refetch`]
/// and [`patch_open_files`].
fn examine(cx: &mut MemberContext, id: PartitionId, all: Vec<BlobId>) {
    let (disk, blobs) = (cx.disk.clone(), cx.blobs(id));
    cx.spawn(Lane::Slow, move || {
        let damaged = all.into_iter().filter(|blob| !is_sound(&blobs, blob));
        let damaged_blobs = damaged.map(|blob| (blob, disk.open(&blob.file_name()).ok()));
        JobResult::Replica(id, Done::Examined(damaged_blobs.collect()))
    });
}

pub fn refetch(cx: &mut MemberContext, id: PartitionId, damaged_blobs: Vec<DamagedBlob>) {
    let wanted = damaged_blobs.iter().map(|&(blob, _)| blob).collect();
    let placement = cx.metadata.placement(id).iter().copied();
    let sources = placement.filter(|&server| cx.liveness.is_up(server)).collect();
    let then = move |_| JobResult::Replica(id, Done::Refetched(damaged_blobs));
    transfer::fetch(cx, id, wanted, sources, TransferPurpose::Repair, then);
}

pub fn patch_open_files(cx: &mut MemberContext, id: PartitionId, damaged_blobs: Vec<DamagedBlob>) {
    let (disk, blobs) = (cx.disk.clone(), cx.blobs(id));
    let is_alone = sound_peers(cx, id).next().is_none();
    let heal = move |(blob, open): &&DamagedBlob| {
        (is_sound(&blobs, blob) || is_alone && blobs.correct(blob).is_ok())
            && open.as_ref().is_none_or(|open| patch(&*disk, blob, &**open).is_ok())
    };
    cx.spawn(Lane::Slow, move || {
        let healed = damaged_blobs.iter().filter(heal).count();
        JobResult::Replica(id, Done::Patched(healed == damaged_blobs.len()))
    });
}

fn is_sound(blobs: &Blobs, blob: &BlobId) -> bool {
    blobs.open(blob).and_then(|blob| blob.verify()).is_ok()
}

/// Copies a refetched blob over the damaged file that is still open. The good copy has taken the
/// blob's name, but searches go on reading the old file. No sync is needed, since the old file is
/// gone after a restart.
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
