//! The commands of a partition's log. An entry is a list of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_graph::{Adoption, AnchoredCode, LinkCandidate, Radius, Splice};
use trellis_store::WholeRecord;
use trellis_types::format::{self, Format, FormatVersion, Since, Unreadable};
use trellis_types::{Address, PartitionId, PointKey};
use trellis_vector::Frame;

use super::{Advance, BackEdge, DirectoryEntry, IdRange, OutboxAck, OutboxBatch, Seal, WatchStep};
use crate::job::Asker;
use crate::message::{ItemTicket, Upsert};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PartitionCommand {
    /// Begin a write of `id`, whose present directory entry is `old`. It is a delete if `new` is
    /// `None`.
    Intend {
        ticket: ItemTicket,
        id: PointKey,
        old: Option<DirectoryEntry>,
        new: Option<Upsert>,
        is_reassignment: bool,
        /// The partitions that would have stored the upserts that were coalesced into this one.
        coalesced_in: BTreeSet<PartitionId>,
        /// The version of a delete that has one.
        #[serde(with = "Since::<9>")]
        grave: Option<u64>,
        /// The members that are newer than that delete.
        #[serde(with = "Since::<10>")]
        remains: Bytes,
        /// Whether the [fills](super::Fills) must remember it, as one that mixes writes with and without versions.
        #[serde(with = "Since::<10>")]
        is_mixing: bool,
    },
    /// Apply a batch of outbox messages from the partition `from`.
    Deliver {
        from: PartitionId,
        batch: OutboxBatch,
    },
    /// Record an ack: remove the messages that it covers from the outbox, and take the next step of
    /// their writes.
    Acknowledge {
        from: PartitionId,
        ack: OutboxAck,
    },
    /// Give a vertex these edges, and offer their targets edges back. Only older logs have this.
    Link {
        vertex: Address,
        edges: Vec<LinkCandidate>,
        #[serde(with = "Since::<7>")]
        radius: Radius,
    },
    /// As `BeginRound`, but send every partition every slot. Only logs from before format 7 have it.
    Condemn,
    /// Remove the edges to condemned slots from the next few slabs.
    Sweep {
        slabs: u32,
    },
    /// Give in-edges to vertices that no walk leads to.
    Adopt(Vec<Adoption>),
    /// Go on to a later layout version of the collection.
    Advance(Advance),
    /// Send these directory entries to the new partitions, and stop taking requests for the ids in
    /// the range that those partitions now own.
    HandOver(IdRange),
    /// Resolve the oldest offers of back-edges, one for each element. `None` declines the offer.
    PlaceBackEdges(Vec<Option<Splice>>),
    /// As `FreeSlots(1024)`, but leave the codes. Only logs from before format 7 have it.
    Free,
    /// Change nothing, but have the leader tell a revived partition how far this one has got with
    /// it. Going through the log makes that answer current. This and the next two are since format 4.
    Compare {
        with: PartitionId,
        revivals: u32,
    },
    /// Record that this many revivals have lost nothing on which another partition had acted.
    Resume {
        revivals: u32,
    },
    /// Take no write again.
    Seal(Seal),
    /// Give back the memory of the free slots on the slab of this address. Since format 4.
    Pack(Address),
    /// Stop waiting for a partition to sweep, until it answers again. Since format 4.
    Excuse(PartitionId),
    /// Give a new collection this frame, unless its one partition has ever stored a vector. Since
    /// format 4.
    SetFrame(Frame),
    /// In a sealed partition, remove vertices that no get returns. This and the next are since
    /// format 4.
    Discard(Vec<Address>),
    /// Record that no such vertex is left, if the ids are divided among so many directories.
    Tidied {
        shares: usize,
    },
    /// A leader's first command, with a name for its entries (see `epochs`). Since format 4.
    BeginEpoch(u64),
    /// In a sealed partition, record that another may lack the reassignments of this generation and of
    /// later ones. This and the next are since format 4.
    Misplaced {
        partition: PartitionId,
        since: u32,
    },
    /// Record that every vector of this revived partition is in its home.
    Placed,
    /// Begin a change of the payload alone. `old` is the id's present directory entry, and `record` its
    /// present record with the new payload. The changes that were `merged` into it end as it does.
    Amend {
        ticket: ItemTicket,
        merged: Vec<ItemTicket>,
        old: DirectoryEntry,
        record: WholeRecord,
        /// As in `Intend`.
        #[serde(with = "Since::<10>")]
        is_mixing: bool,
    },
    /// Begin a round of reclaiming, for the present tombstones.
    BeginRound,
    /// Free so many more slots of a round that every partition has answered, and overwrite their codes.
    FreeSlots(u32),
    /// Give a vertex these edges, and edges back from those of their targets that are in this partition.
    Connect {
        vertex: Address,
        edges: Vec<LinkCandidate>,
    },
    /// Add edges to vertices that other partitions have linked.
    AddBackEdges(Vec<BackEdge>),
    /// Begin to give the slab of this address other anchors. This and the next are since format 8.
    Reanchor {
        slab: Address,
        anchors: Arc<[f32]>,
    },
    /// Note some vertices' codes for those anchors, and change the slab if no live vertex lacks one.
    Recode(Vec<(Address, AnchoredCode)>),
    /// Remember the version of a delete whose id is absent. This and the next are since format 9.
    Bury {
        ticket: ItemTicket,
        id: PointKey,
        version: u64,
        #[serde(with = "Since::<10>")]
        remains: Bytes,
    },
    /// Count one tick against every grave.
    AgeGraves,
    /// Record that every sibling has these ids' latest writes. Since format 9.
    Synced(Vec<PointKey>),
    /// Delete an absent id: forget its grave, and tell the fills. Since format 10.
    Unbury {
        ticket: ItemTicket,
        id: PointKey,
    },
    /// Record that a revival may have left the graphs of the points' vectors different, while the ids were divided among
    /// so many directories, or else that they agree again. This and the next are since format 10.
    SetUnmatched(Option<usize>),
    /// Let a blank partition be given a frame for as long as it stores only stand-ins, or end that.
    AwaitFrame(super::FrameWait),
    /// Remember from now on which ids are deleted, for the [fill](super::Fills) with this number. This and the next are since format 10.
    BeginFill(u64),
    EndFill(u64),
    /// Record that no stored point has the stamps of format 9 any more. Since format 10.
    Renewed,
    /// Take a check's [watch](super::Watch) a step further. Since format 10.
    Watch(Asker, WatchStep),
    /// In a sibling: begin to mark the id's record as doubted. Since format 10.
    Doubt {
        ticket: ItemTicket,
        id: PointKey,
        old: DirectoryEntry,
    },
}

impl Format for PartitionCommand {
    const NAME: &'static str = "partition command";
    const WRITTEN_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

/// Whether an entry of a partition's log may begin a write. All others only finish writes, or keep up
/// the graph.
pub fn may_begin_a_write(entry: &[u8]) -> bool {
    let Ok(commands) = PartitionCommand::decode_entry(entry) else { return true };
    commands.iter().any(|command| command.tickets().next().is_some())
}

impl PartitionCommand {
    /// Appends the command to an entry.
    pub fn encode(&self, entry: &mut Vec<u8>) {
        format::append(self, entry);
    }

    pub fn decode_entry(mut entry: &[u8]) -> Result<Vec<Self>, Unreadable> {
        let mut commands = Vec::new();
        while !entry.is_empty() {
            commands.push(format::take(&mut entry)?);
        }
        Ok(commands)
    }

    /// What the slow-search log calls the work of applying the command.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Intend { .. } | Self::Deliver { .. } | Self::Acknowledge { .. } => "write",
            Self::Link { .. } | Self::PlaceBackEdges(_) | Self::Adopt(_) => "link",
            Self::Connect { .. } | Self::AddBackEdges(_) => "link",
            Self::Amend { .. } | Self::Bury { .. } | Self::AgeGraves | Self::Synced(_) => "write",
            Self::Unbury { .. } | Self::BeginFill(_) | Self::EndFill(_) => "write",
            Self::Condemn | Self::BeginRound => "condemn",
            Self::Sweep { .. } => "sweep",
            Self::Free | Self::FreeSlots(_) | Self::Pack(_) | Self::Excuse(_) => "free",
            Self::Reanchor { .. } | Self::Recode(_) => "free",
            Self::Advance(_) | Self::HandOver(_) | Self::SetFrame(_) => "growth",
            Self::Misplaced { .. } | Self::Placed | Self::AwaitFrame(_) => "growth",
            Self::Doubt { .. } | Self::SetUnmatched(_) | Self::Renewed | Self::Watch(..) => "write",
            Self::Compare { .. } | Self::Resume { .. } | Self::Seal(_) => "write",
            Self::Discard(_) | Self::Tidied { .. } | Self::BeginEpoch(_) => "write",
        }
    }

    /// The tickets of the write that the command begins, if it begins one.
    pub fn tickets(&self) -> impl Iterator<Item = ItemTicket> {
        let (first, merged) = match self {
            Self::Intend { ticket, .. }
            | Self::Bury { ticket, .. }
            | Self::Doubt { ticket, .. }
            | Self::Unbury { ticket, .. } => (Some(ticket), &[][..]),
            Self::Amend { ticket, merged, .. } => (Some(ticket), &merged[..]),
            _ => (None, &[][..]),
        };
        first.into_iter().chain(merged).copied()
    }

    /// Whether a client is waiting for the command to settle.
    pub fn must_settle_promptly(&self) -> bool {
        matches!(self, Self::Deliver { batch, .. } if batch.messages.iter().any(|m| m.is_urgent()))
    }
}
