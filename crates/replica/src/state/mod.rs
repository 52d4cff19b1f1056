//! The replicated state of one partition, and how a command changes it.
//!
//! Applying a command reads no disk and no clock, so replicas stay identical. It takes the index's
//! write lock for one small change at a time. That is safe because the control thread is the only
//! writer, so nothing changes while the lock is released. Walks wait at the gate from the first
//! change on, and are let through between two changes if applying takes long.

mod applied_layout;
mod command;
mod directory;
mod edges;
mod epochs;
mod fills;
mod frame;
mod graves;
mod handover;
mod outbox;
mod prepare;
mod reanchoring;
mod reclaim;
mod revival;
mod watches;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_graph::{Graph, SlabId};
use trellis_store::{LogPositions, Provisional, SharedIndex};
use trellis_types::format::{self, Format, Since, Unreadable};
use trellis_types::{Address, PartitionId, PointKey};
use trellis_vector::Frame;

pub(crate) use self::applied_layout::Advance;
use self::applied_layout::AppliedLayout;
pub(crate) use self::command::PartitionCommand;
pub use self::command::may_begin_a_write;
pub use self::directory::IdPage;
pub(crate) use self::directory::{
    Directory, DirectoryDelta, DirectoryEntry, DirectoryLookup, DirectorySummary, DirectoryTable,
    LostRows, TableWriter, for_each_record,
};
pub(crate) use self::edges::BackEdge;
use self::edges::Offer;
use self::epochs::Epochs;
pub(crate) use self::epochs::LogPoint;
pub(crate) use self::fills::{Fills, Seen};
pub(crate) use self::frame::FrameWait;
pub(crate) use self::graves::{GRAVE_TICK, REMAINS_COPIES};
pub use self::graves::{Grave, Graves};
use self::handover::Handover;
pub(crate) use self::handover::{IdRange, InTransit, Ownership};
pub(crate) use self::outbox::Mailboxes;
pub(crate) use self::outbox::{Outbox, OutboxAck, OutboxBatch, OutboxMessage, Put};
pub(crate) use self::reanchoring::Reanchoring;
pub(crate) use self::reclaim::MAX_ROUND_SLOTS;
use self::reclaim::{Reclaim, SweptSlab};
use self::revival::Revivals;
pub(crate) use self::revival::{Position, Seal};
pub(crate) use self::watches::{Changes, Watch, WatchStep};
pub(crate) use self::writes::{Intent, Unsynced};
use crate::WriteLayout;
use crate::job::Asker;
use crate::message::ItemTicket;

pub(crate) struct PartitionState {
    pub partition: PartitionId,
    /// This server's layout, whose version may be ahead of the one in the log or behind it.
    pub layout: Arc<WriteLayout>,
    pub index: Arc<SharedIndex>,
    pub directory: Directory,
    pub protocol: ProtocolState,
    /// The log index that this state reflects.
    pub applied: u64,
    /// The events of the commands that have been applied since this was last drained.
    pub events: Vec<StateEvent>,
    pub prepared: Option<prepare::Prepared>,
}

/// All of the state that is neither index nor directory. It is small, and lives in RAM.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProtocolState {
    /// The writes that have begun and not finished, by id.
    pub intents: BTreeMap<PointKey, Intent>,
    /// The highest version that this directory has given to a record, of any id.
    pub last_version: u64,
    /// This partition's provisional vertices, by id. Searches read a copy of this in the index.
    pub provisional: BTreeMap<PointKey, Provisional>,
    pub mailboxes: Mailboxes,
    pub reclaim: Reclaim,
    /// Vertices that sweeps have left with too few edges, and that are to be linked again.
    pub under_linked: BTreeSet<Address>,
    /// Back-edges that formats 3 to 6 left to be planned, oldest first. A cancelled offer becomes `None`
    /// and keeps its position, because plans refer to offers by position.
    pub offers: VecDeque<Option<Offer>>,
    pub totals: Totals,
    applied_layout: AppliedLayout,
    handover: Handover,
    /// How many writes by clients this directory has begun since the generation was announced.
    pub writes_in_generation: u64,
    /// The frame that the log has given. If it is empty, the layout's is used.
    #[serde(with = "Since::<4>")]
    pub frame: Frame,
    #[serde(with = "Since::<4>")]
    pub revivals: Revivals,
    #[serde(with = "Since::<4>")]
    pub epochs: Epochs,
    /// The latest `there_by` of the forwarding pointers that messages have left here.
    #[serde(with = "Since::<7>")]
    forwarded_to: LogPositions,
    #[serde(with = "Since::<8>")]
    pub reanchoring: Option<Reanchoring>,
    #[serde(with = "Since::<9>")]
    pub graves: Graves,
    /// In a head: the writes that have begun, and that some sibling may lack.
    #[serde(with = "Since::<9>")]
    pub unsynced: BTreeMap<PointKey, Unsynced>,
    #[serde(with = "Since::<10>")]
    pub frame_wait: FrameWait,
    #[serde(with = "Since::<10>")]
    pub fills: Fills,
    /// Whether a leader has been through all payloads, for the stamps of format 9.
    #[serde(with = "Since::<10>")]
    pub is_renewed: bool,
    /// One for each check that runs beside writes.
    #[serde(with = "Since::<10>")]
    pub watches: BTreeMap<Asker, Watch>,
    /// In a sibling: the vertices whose records are marked as doubted, with their revisions. The index has a copy.
    #[serde(with = "Since::<10>")]
    pub doubted: BTreeMap<Address, u64>,
}

impl Format for ProtocolState {
    const NAME: &'static str = "partition state";
}

/// Counts since the partition began, from which leaders and checkpoints tell how much has changed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub entries: u64,
    pub entry_bytes: u64,
    /// How many writes by clients this directory has begun. `reassignments` counts its
    /// reassignments.
    pub writes: u64,
    pub reassignments: u64,
    pub inserts: u64,
    pub deletes: u64,
    /// Changes to a vertex or its edges, any of which may leave an orphan.
    pub edits: u64,
    #[serde(with = "Since::<8>")]
    pub reanchorings: u64,
}

/// Something that a command did, and that a leader must follow up.
pub(crate) enum StateEvent {
    /// A write has changed its id's directory entry.
    Relisted { id: PointKey, old: Option<DirectoryEntry>, new: Option<DirectoryEntry> },
    /// A write of the id has begun, so it is certain to finish.
    Intended { ticket: ItemTicket, id: PointKey },
    /// An absent id's grave has been changed, which is all that its write does.
    Buried { ticket: ItemTicket, id: PointKey },
    /// The id's write has finished, so its next write may begin.
    Finished { id: PointKey },
    /// The siblings have it too. In a head, only then may the next begin.
    Synced { id: PointKey },
    /// A message that a client waits for is in the outbox.
    Enqueued { to: PartitionId },
    /// A batch of outbox messages was applied, and is owed an ack.
    Delivered { from: PartitionId },
    /// A fresh vertex was stored, and must be linked.
    Inserted(Address),
    /// A vertex has too few edges, and must be linked again.
    UnderLinked(Address),
    /// A `Connect` command was applied, whether or not the vertex was still there.
    Linked(Address),
    /// A vertex may have lost an edge that led to it from within the partition.
    LostEdge(Address),
    /// A vertex became a tombstone.
    Removed(Address),
    /// A `Compare` command was applied, and is owed an answer.
    Compared { with: PartitionId, revivals: u32 },
    /// A `Reanchor` or a `Recode` command was applied.
    Reanchoring,
    /// A slab was given other anchors and codes.
    Reanchored(SlabId),
}

impl PartitionState {
    /// Applies a log entry. Changes nothing unless the whole entry can be decoded.
    pub fn apply(&mut self, index: u64, entry: &[u8]) -> Result<(), Unreadable> {
        assert!(index > self.applied, "entries are applied once, in order");
        let (commands, mut swept) = match self.prepared.take().filter(|it| it.is_of(entry)) {
            Some(prepared) => (prepared.commands, prepared.swept),
            None => (PartitionCommand::decode_entry(entry)?, None),
        };
        self.applied = index;
        self.protocol.totals.entries += 1;
        self.protocol.totals.entry_bytes += entry.len() as u64;
        for command in commands {
            self.index.begin_activity(command.name());
            let first_event = self.events.len();
            self.apply_command(command, swept.take());
            self.feed_watches(first_event);
        }
        self.protocol.epochs.extend_to(index);
        self.index.set_applied(self.log_position().index);
        self.index.begin_activity("raft");
        Ok(())
    }

    /// Captures the protocol state and a summary of the directory. The result encodes them, which can take
    /// long, as bytes that are equal on all replicas.
    pub fn beside_index(&self) -> impl FnOnce() -> Vec<u8> + use<> {
        let (protocol, directory) = (self.protocol.clone(), self.directory.summary());
        move || [format::encode(&protocol), format::encode(&directory)].concat()
    }

    /// Whether the partition has no unfinished background work.
    pub fn is_at_rest(&self) -> bool {
        let counts = self.index.read().graph.counts();
        let protocol = &self.protocol;
        counts.fresh + counts.tombstones + protocol.mailboxes.backlog() == 0
            && protocol.under_linked.is_empty()
            && protocol.offers.is_empty()
            && protocol.unsynced.is_empty()
            && !self.is_unmatched()
            && protocol.reanchoring.is_none()
            && !protocol.reclaim.is_in_round()
            && !protocol.reclaim.is_sweeping()
            && !protocol.reclaim.has_arrears()
    }

    fn apply_command(&mut self, command: PartitionCommand, swept: Option<SweptSlab>) {
        match command {
            PartitionCommand::Intend {
                ticket,
                id,
                old,
                new,
                is_reassignment,
                coalesced_in,
                grave,
                remains,
                is_mixing,
            } => {
                match (grave, old) {
                    (Some(version), _) => self.protocol.graves.add(id, version),
                    (None, None) => self.protocol.graves.remove(id),
                    (None, Some(_)) => {}
                }
                self.protocol.graves.set_remains(id, remains);
                if new.is_none() {
                    self.protocol.fills.note_delete(id);
                } else if is_mixing {
                    self.protocol.fills.note_mixing(id);
                }
                self.protocol.writes_in_generation += u64::from(!is_reassignment);
                self.protocol.totals.writes += u64::from(!is_reassignment);
                self.protocol.totals.reassignments += u64::from(is_reassignment);
                self.intend(ticket, id, old, new, is_reassignment, coalesced_in);
                if !is_reassignment {
                    self.mark_unsynced(id);
                }
            }
            PartitionCommand::Amend { ticket, merged, old, record, is_mixing } => {
                let id = record.id;
                if is_mixing {
                    self.protocol.fills.note_mixing(id);
                }
                self.intend_amendment(ticket, merged, old, record);
                self.mark_unsynced(id);
            }
            PartitionCommand::Doubt { ticket, id, old } => self.intend_doubt(ticket, id, old),
            PartitionCommand::Synced(ids) => {
                for id in ids {
                    self.protocol.unsynced.remove(&id);
                    self.events.push(StateEvent::Synced { id });
                }
            }
            PartitionCommand::Bury { ticket, id, version, remains } => {
                self.protocol.graves.add(id, version);
                self.protocol.graves.set_remains(id, remains);
                self.protocol.fills.note_delete(id);
                self.events.push(StateEvent::Buried { ticket, id });
            }
            PartitionCommand::Unbury { ticket, id } => {
                self.protocol.graves.remove(id);
                self.protocol.fills.note_delete(id);
                self.events.push(StateEvent::Buried { ticket, id });
            }
            PartitionCommand::BeginFill(fill) => self.protocol.fills.begin(fill),
            PartitionCommand::EndFill(fill) => self.protocol.fills.end(fill),
            PartitionCommand::AgeGraves => self.protocol.graves.tick(),
            PartitionCommand::Deliver { from, batch } => self.deliver(from, batch),
            PartitionCommand::Acknowledge { from, ack } => {
                self.protocol.epochs.note_seen(from, ack.follows);
                self.acknowledge(from, &ack)
            }
            PartitionCommand::Link { vertex, edges, radius } => self.link(vertex, edges, radius),
            PartitionCommand::Connect { vertex, edges } => self.connect(vertex, edges),
            PartitionCommand::AddBackEdges(edges) => self.add_back_edges(edges),
            PartitionCommand::Advance(advance) => self.advance(advance),
            PartitionCommand::HandOver(id_range) => self.hand_over(id_range),
            PartitionCommand::PlaceBackEdges(plan) => self.place_back_edges(plan),
            PartitionCommand::Condemn => self.begin_round(false),
            PartitionCommand::BeginRound => self.begin_round(true),
            PartitionCommand::SetFrame(frame) => self.set_first_frame(frame),
            PartitionCommand::Free => self.free(1024, Graph::free),
            PartitionCommand::FreeSlots(most) => self.free(most, Graph::erase),
            PartitionCommand::Pack(slab) => self.pack(slab),
            PartitionCommand::Excuse(partition) => self.excuse(partition),
            PartitionCommand::Sweep { slabs } => self.sweep(slabs, swept),
            PartitionCommand::Adopt(plan) => plan.into_iter().for_each(|one| self.adopt(one)),
            PartitionCommand::Compare { with, revivals } => {
                self.events.push(StateEvent::Compared { with, revivals })
            }
            PartitionCommand::Resume { revivals } => self.resume(revivals),
            PartitionCommand::Seal(seal) => self.seal(seal),
            PartitionCommand::Discard(addresses) => self.discard(addresses),
            PartitionCommand::Tidied { shares } => self.finish_tidying(shares),
            PartitionCommand::BeginEpoch(name) => self.protocol.epochs.begin(name, self.applied),
            PartitionCommand::Misplaced { partition, since } => {
                self.note_misplaced(partition, since)
            }
            PartitionCommand::SetUnmatched(shares) => self.protocol.revivals.unmatched = shares,
            PartitionCommand::AwaitFrame(wait) => self.await_frame(wait),
            PartitionCommand::Renewed => self.protocol.is_renewed = true,
            PartitionCommand::Watch(asker, step) => self.step_watch(asker, step),
            PartitionCommand::Placed => self.finish_placing(),
            PartitionCommand::Reanchor { slab, anchors } => self.begin_reanchoring(slab, anchors),
            PartitionCommand::Recode(codes) => self.recode(codes),
        }
    }

    fn deliver(&mut self, sender: PartitionId, batch: OutboxBatch) {
        self.protocol.epochs.note_seen(sender, batch.follows);
        for (number, message) in self.protocol.mailboxes.inbox(sender).open(batch) {
            match message {
                OutboxMessage::Put(put) => {
                    let address = self.put(sender, put);
                    self.protocol.mailboxes.inbox(sender).keep_answer(number, address);
                }
                OutboxMessage::Amend { address, record } => {
                    self.index.note_amendment(self.applied, Some(record.id));
                    self.index.write().replace_record(address, record.as_record());
                    self.forget_doubt(address);
                }
                OutboxMessage::Doubt { address, revision, .. } => self.doubt(address, revision),
                OutboxMessage::Remove { address, .. } => self.remove_vertex(address),
                OutboxMessage::Supersede { id, address, new, vector, there_by } => {
                    self.forward(id, new, &vector, there_by);
                    self.remove_vertex(address);
                }
                OutboxMessage::ForwardingPointer { id, new, vector, there_by } => {
                    self.forward(id, new, &vector, there_by);
                }
                OutboxMessage::Confirm { id } => self.confirm(id),
                OutboxMessage::TakeOver { id_range, last_version } => {
                    self.take_over(sender, id_range, last_version);
                }
                OutboxMessage::OfferBackEdges { from, to } => self.offer(&from, to),
                OutboxMessage::Condemn { epoch, slots } => self.begin_sweep(sender, epoch, &slots),
                OutboxMessage::Reclaiming { epoch, cells } => {
                    self.report_references(sender, epoch, &cells)
                }
                OutboxMessage::RefersTo { epoch, cells } => self.condemn_in(sender, epoch, &cells),
                OutboxMessage::Swept { epoch } => self.count_swept(sender, epoch),
            }
        }
        self.events.push(StateEvent::Delivered { from: sender });
    }

    fn enqueue(&mut self, to: PartitionId, message: OutboxMessage) {
        if message.is_urgent() {
            self.events.push(StateEvent::Enqueued { to });
        }
        self.protocol.mailboxes.outbox(to).enqueue(message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<PartitionCommand>();
        trellis_golden::check::<ProtocolState>();
        trellis_golden::check::<directory::DirectorySummary>();
    }
}
