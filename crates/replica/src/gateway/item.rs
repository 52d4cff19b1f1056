//! An item: the operation on one id of a client's request, while the gateway waits for its result.

use std::sync::Arc;

use bytes::Bytes;
use trellis_search::KeyTag;
use trellis_types::format::FormatVersion;
use trellis_types::vectors::is_bare;
use trellis_types::{CellId, Moment, PartitionId, PointKey, ServerId};

use crate::context::WriteContext;
use crate::message::{Action, ItemRequest, ItemTicket, Reader, ReplicaMessage, Upsert};
use crate::request::OWN_KEY;
use crate::state::DirectoryEntry;
use crate::{Edit, Guard, Precondition, Refusal, RequestId, Versioned, Write, WriteLayout};

pub(super) struct PendingItem {
    pub request: RequestId,
    pub layout: Arc<WriteLayout>,
    pub id: PointKey,
    pub task: ItemTask,
    /// The partition that is believed to own the id.
    pub directory_owner: PartitionId,
    pub queued_at: Moment,
    /// If no leader has accepted a write by this time, it is refused. This is before the request's
    /// deadline, so that the refusal reaches the client in time. A read keeps its place to the end.
    pub take_by: Moment,
    /// The server that may hold the item's request. While there is none, a write cannot take
    /// effect.
    pub held_by: Option<ServerId>,
    /// The partition that the item is waiting for.
    pub awaited: PartitionId,
    /// The last refusal that was retried because another leader might not repeat it. It is reported
    /// if the write runs out of time.
    pub setback: Option<Refusal>,
    /// How often a read has had no answer in time.
    pub timeouts: u32,
}

#[derive(Clone)]
pub(super) enum ItemTask {
    /// `home` is computed only when it is first needed, so that routing a large batch does not
    /// stall the control thread. `from` is set for a reassignment: it is the directory entry that
    /// the id must still have for the reassignment to take effect, and whether it has a payload.
    Upsert {
        vector: Bytes,
        payload: Bytes,
        home: Option<CellId>,
        from: Option<(DirectoryEntry, bool)>,
        mode: UpsertMode,
    },
    /// A change to be merged into the id's payload.
    SetPayload(Bytes),
    Edit(Edit, Precondition),
    Versioned(Versioned),
    /// A read of a hit's payload. It needs no directory, so it queues for the partition that stores it.
    Payload(DirectoryEntry),
    /// A delete of the item's id.
    Delete,
    /// Has a sibling's id match its head's.
    Sync,
    /// Has a sibling doubt its copy.
    Doubt,
    /// A read of the id's vector: first located in the directory, and then fetched.
    Get,
    /// The same for a search, which waits for no write.
    Peek,
    /// A request for one directory's page of ids.
    List {
        directory: PartitionId,
        listing: Listing,
        shares: usize,
    },
}

/// What every directory is asked, and answers only if it has its whole share of the ids.
#[derive(Clone, Copy)]
pub(crate) enum Listing {
    From(PointKey),
    BeginFill(u64),
}

impl ItemTask {
    /// The size of its vector and its JSON.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Upsert { vector, payload, .. } => vector.len() + payload.len(),
            Self::SetPayload(change) => change.len(),
            Self::Edit(edit, _) => edit.json_bytes(),
            Self::Versioned(write) => write.bytes(),
            _ => 0,
        }
    }
}

#[derive(Clone)]
pub(super) enum UpsertMode {
    Replace,
    Merge,
    Guarded(Box<Guard>),
}

impl UpsertMode {
    pub fn of(write: &Write) -> Self {
        match write {
            Write::Merge { .. } => Self::Merge,
            Write::Guarded { guard, .. } => Self::Guarded(guard.clone()),
            _ => Self::Replace,
        }
    }
}

/// Each flow of items has its own queues, so that a flood of one does not hold up the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    Writes(KeyTag),
    Syncs,
    Gets(KeyTag),
    Lists(KeyTag),
}

impl Default for Flow {
    fn default() -> Self {
        Self::Writes(KeyTag::default())
    }
}

impl Flow {
    /// That of a request's writes. The write path's own have no key, and leave its share to the syncs.
    pub fn of_writes(request: RequestId) -> Self {
        Self::Writes(Some(request.key()).filter(|&key| key != OWN_KEY).unwrap_or_default())
    }

    pub fn is_of_writes(self) -> bool {
        matches!(self, Self::Writes(_))
    }

    /// Whose share of a window its items take.
    pub fn key(self) -> KeyTag {
        match self {
            Self::Syncs => OWN_KEY,
            Self::Writes(key) | Self::Gets(key) | Self::Lists(key) => key,
        }
    }
}

impl PendingItem {
    pub fn flow(&self) -> Flow {
        match self.task {
            ItemTask::Upsert { from: Some(_), .. } => Flow::default(),
            ItemTask::Upsert { .. }
            | ItemTask::Delete
            | ItemTask::SetPayload(_)
            | ItemTask::Versioned(_)
            | ItemTask::Edit(..) => Flow::of_writes(self.request),
            ItemTask::Sync | ItemTask::Doubt => Flow::Syncs,
            ItemTask::Get | ItemTask::Peek | ItemTask::Payload(_) => Flow::Gets(self.request.key()),
            ItemTask::List { .. } => Flow::Lists(self.request.key()),
        }
    }

    pub fn set_layout(&mut self, layout: Arc<WriteLayout>) {
        if let ItemTask::Upsert { home, .. } = &mut self.task {
            *home = None;
        }
        self.layout = layout;
    }

    /// The partition that a reassigned vector is leaving.
    pub fn reassigned_from(&self) -> Option<PartitionId> {
        let ItemTask::Upsert { from: Some((from, _)), .. } = &self.task else { return None };
        self.layout.owners.get(from.address.cell.0 as usize).copied()
    }

    /// The stored vector and payload of a client's upsert.
    pub fn new_record(&self) -> Option<(&[u8], &[u8])> {
        let ItemTask::Upsert { vector, payload, from: None, .. } = &self.task else { return None };
        Some((vector, payload))
    }

    /// Whether it has a vector that cannot be stored until its collection's late frame is in effect.
    pub fn awaits_frame(&self) -> bool {
        self.layout.awaits_frame()
            && self.new_record().is_some_and(|(_, payload)| !is_bare(payload))
    }

    pub fn is_reassignment(&self) -> bool {
        matches!(self.task, ItemTask::Upsert { from: Some(_), .. })
    }

    pub fn is_read(&self) -> bool {
        !matches!(self.flow(), Flow::Writes(_) | Flow::Syncs)
    }

    /// How much of the gateway's memory the item takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.task.bytes()
    }

    /// About how much the item puts on a link, either in its request or in the answer.
    /// A stored payload is taken to have `payload_bytes`.
    pub fn traffic_bytes(&self, payload_bytes: usize) -> usize {
        let record_bytes = self.layout.space.schema().vector_bytes() + payload_bytes;
        64 + match &self.task {
            ItemTask::Upsert { from: Some(_), .. } | ItemTask::Get | ItemTask::Peek => record_bytes,
            ItemTask::Upsert { payload, mode: UpsertMode::Merge, .. } => {
                record_bytes + payload.len()
            }
            ItemTask::Upsert { payload, mode: UpsertMode::Guarded(guard), .. } => {
                record_bytes + payload.len() + guard.bytes()
            }
            ItemTask::Versioned(write) => record_bytes + write.bytes(),
            ItemTask::Upsert { vector, payload, .. } => vector.len() + payload.len(),
            ItemTask::SetPayload(change) => record_bytes + change.len(),
            ItemTask::Edit(edit, only_if) => record_bytes + edit.bytes(only_if),
            ItemTask::Payload(_) => payload_bytes,
            ItemTask::Delete | ItemTask::Sync | ItemTask::Doubt | ItemTask::List { .. } => 0,
        }
    }

    /// What to send to the leader of the partition that the item is queued for.
    pub fn message(&mut self, ticket: ItemTicket, cx: &WriteContext) -> ReplicaMessage {
        let (id, partition) = (self.id, self.directory_owner);
        let action = match &mut self.task {
            ItemTask::Upsert { vector, payload, home, from, mode } => {
                let cell = *home.get_or_insert_with(|| self.layout.home(vector));
                let generation = self.layout.version.written_generation();
                let upsert =
                    Upsert { cell, generation, vector: vector.clone(), payload: payload.clone() };
                match (*from, mode) {
                    (Some((from, has_payload)), _) => {
                        Action::Reassign { from, has_payload, upsert }
                    }
                    (None, UpsertMode::Replace) => Action::Upsert(upsert),
                    (None, UpsertMode::Merge) => Action::Merge(upsert),
                    (None, UpsertMode::Guarded(guard)) => Action::Guarded(upsert, guard.clone()),
                }
            }
            ItemTask::Versioned(write) => Action::Versioned(write.clone()),
            ItemTask::SetPayload(change) => Action::SetPayload(change.clone()),
            ItemTask::Edit(edit, only_if) => Action::Edit(edit.clone(), only_if.clone()),
            ItemTask::Delete => Action::Delete,
            ItemTask::Sync => Action::Sync,
            ItemTask::Doubt => Action::Doubt,
            ItemTask::Get
                if self.request.key() == OWN_KEY && cx.format >= FormatVersion::WHOLE_WRITES =>
            {
                Action::Follow
            }
            ItemTask::Get => Action::Locate,
            ItemTask::Peek => Action::Peek,
            &mut ItemTask::List { listing, shares, .. } => match listing {
                Listing::From(from) => Action::List { from, shares },
                Listing::BeginFill(fill) => Action::BeginFill { fill, shares },
            },
            &mut ItemTask::Payload(dir_entry) => {
                let reader = Reader::Hit(ticket.number);
                return ReplicaMessage::Fetch { partition, reader, id, dir_entry };
            }
        };
        let request = ItemRequest { ticket, id, action };
        ReplicaMessage::Request { partition, request, patience: self.take_by - cx.now }
    }

    /// Asks for the vector that a get has located.
    pub fn fetch(&mut self, cx: &mut WriteContext, reader: Reader, dir_entry: DirectoryEntry) {
        // A server that is a generation behind may not know the cell, and retries the get. If that does
        // not help it asks every partition, since a revival may have lost the generation for good.
        let partitions = match self.layout.owners.get(dir_entry.address.cell.0 as usize) {
            Some(owner) => std::slice::from_ref(owner),
            None if self.timeouts > 0 => &self.layout.partitions,
            None => return,
        };
        for &partition in partitions {
            self.awaited = partition;
            let fetch = ReplicaMessage::Fetch { partition, reader, id: self.id, dir_entry };
            if let Some(server) = cx.topology.leader(partition) {
                cx.send(server, fetch);
            }
        }
    }

    /// The partitions that a write needs in these siblings: the id's directory, and the home of a new vector.
    pub fn needs_in(&self, siblings: &[(Arc<WriteLayout>, String)]) -> Vec<PartitionId> {
        let mut needed = Vec::new();
        for (layout, name) in siblings {
            needed.push(layout.directory_owner(self.id));
            if let ItemTask::Upsert { payload, .. } = &self.task {
                needed.extend(layout.owner_of_named(payload, name));
            }
        }
        needed
    }

    /// The partition that is to store an upsert's vector.
    pub fn home_partition(&mut self) -> Option<PartitionId> {
        let ItemTask::Upsert { vector, home, .. } = &mut self.task else { return None };
        Some(self.layout.owner(*home.get_or_insert_with(|| self.layout.home(vector))))
    }
}
