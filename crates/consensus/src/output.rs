//! What [`Groups`](crate::Groups) asks of its host, and the values that the two exchange.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_types::format::{Since, Unreadable};
use trellis_types::{Grantors, Moment, ServerId};

use crate::GroupId;
use crate::group::LogTip;
use crate::membership::{GroupMember, MemberId, Membership};
use crate::terms::Terms;
use crate::wire::{MAX_COUNTER, Packet};
use crate::witness::Incarnation;

/// One thing for the host to do. Outputs must be carried out **in order**, each before the next: a
/// packet may tell a peer that entries have been applied, or that a lease has been given up, which
/// is true only once the earlier outputs have been carried out.
#[derive(Debug)]
pub enum Output {
    /// Send this. It may be lost, delayed, duplicated or reordered.
    Send { to: ServerId, packet: Packet },
    /// Append `record` to the log, sync it, and call `handle_synced(batch)`. Batches are numbered
    /// consecutively, across restarts too, and one sync may cover many.
    Write { batch: u64, record: Vec<u8> },
    /// The records of all earlier batches may be dropped.
    Obsolete { before_batch: u64 },
    /// Something has happened to this server's replica of a group.
    Group(GroupId, GroupEvent),
}

#[derive(Debug)]
pub enum GroupEvent {
    /// Apply a committed entry, where searches will see it. Indexes rise, with gaps.
    Apply { index: u64, data: Bytes },
    /// This replica now leads, and has applied everything that earlier leaders committed.
    Leading { term: u64 },
    /// This replica no longer leads. Its reads have failed, and the fate of its unapplied
    /// proposals is unknown: another entry may be applied at the same index.
    Deposed,
    /// Nothing that this replica has proposed at index `from` or later will ever be applied.
    Overruled { from: u64 },
    /// At the leader: no replica will ever again answer without the entries up to `index`, and they may
    /// be acknowledged.
    Settled { index: u64 },
    /// Like `Settled`, but it permits no acknowledgement. With a voter down, the leader emits it one
    /// sync before `Settled`. Other replicas find out later, and only while all voters keep up,
    /// unless the entry is
    /// [announced](crate::Groups::announce_once_settled). While the group is changing its leader,
    /// this is the only way to learn that an entry has settled.
    SeenSettled { index: u64 },
    /// At the leader: this read and all earlier ones may be answered from the present state.
    Readable { read: ReadId },
    /// The replica may answer searches until this moment. It replaces the last one, and may be
    /// earlier. An answer is certain to be up to date only once the `grantors` have confirmed it.
    /// It is repeated when the [fence](crate::Groups::fence) rises.
    Lease { until: Moment, grantors: Arc<Grantors> },
    /// Take a checkpoint, unless one is under way. Repeated every second while it is needed.
    /// `is_awaited` is set if a member cannot catch up until the checkpoint has been taken.
    CheckpointWanted { is_awaited: bool },
    /// The log now names this checkpoint durably, so the files of earlier ones may go.
    CheckpointSaved { index: u64, manifest: Bytes },
    /// The latest checkpoint has been offered to a member. Keep its files until that has had time to ask for them.
    Offered,
    /// Fetch and sync the snapshot's files, then call `install`. The group may be new to this
    /// server. Repeated every second while it is needed, so it may be ignored while busy.
    Fetch { from: ServerId, snapshot: Snapshot },
    /// The replica cannot decode the change of membership at `index`, and has stopped as if by
    /// [`Groups::halt`](crate::Groups::halt).
    Halted { index: u64, error: Unreadable },
    /// The replica's log is about to be dropped or replaced. Before the next [`Output::Write`], keep a
    /// copy of the log and of the replica's files, until another replica [holds](crate::Groups::holds)
    /// `tip`.
    Discarding { tip: LogTip },
    /// The replica is gone: drop its state.
    Removed { why: Removal },
}

/// Why a replica is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// The group removed this member, or the host retired it.
    Retired,
    /// This server's disk is older than what it told its peers. The group will rebuild the
    /// replica if it still has a majority.
    OldDisk,
}

/// How soon a proposal must settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// The entry settles one round trip after it commits. Use this when someone is waiting for it.
    Prompt,
    /// The entry settles within two heartbeats, which takes half as many messages. The leader
    /// applies it as soon as it would a prompt one.
    Lazy,
}

/// A proposal or read that was refused, and will never take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotTaken {
    #[error("this server does not lead the group")]
    NotLeader,
    #[error("the group is changing its leader or voters, or has too much waiting to commit")]
    Busy,
    #[error("the group has been closed")]
    Closed,
}

/// Names a linearizable read. Later reads of a group have ids that are no smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(pub(crate) u64);

/// A group's state as of one log index. Only the host knows what the manifest means.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: u64,
    pub(crate) term: u64,
    pub(crate) membership: Membership,
    pub manifest: Bytes,
    #[serde(with = "Since::<4>")]
    pub(crate) terms: Terms,
}

impl Checkpoint {
    /// The terms up to and including the checkpoint's own, which an older format does not list.
    pub(crate) fn terms_so_far(&self) -> Terms {
        let mut terms = self.terms.clone();
        terms.note(self.index, self.term);
        terms
    }

    /// Whether Raft can start from this checkpoint. Check any that comes from the network or the
    /// disk.
    pub(crate) fn is_valid(&self) -> bool {
        let sane = |counter| (1..MAX_COUNTER).contains(counter);
        sane(&self.index) && sane(&self.term) && self.membership.is_valid()
    }
}

/// A leader's checkpoint, offered to a member that is new or too far behind to catch up from the
/// log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub group: GroupId,
    pub(crate) to: GroupMember,
    pub checkpoint: Checkpoint,
}

/// The place in a group's log at which the host captured its state for a checkpoint.
#[derive(Clone, Debug)]
pub struct Mark {
    pub group: GroupId,
    pub index: u64,
    pub(crate) member: MemberId,
    pub(crate) term: u64,
    pub(crate) membership: Membership,
    pub(crate) terms: Terms,
    /// No entry after `index` is in an earlier batch.
    pub(crate) batch: u64,
    pub(crate) applied_bytes: u64,
}

/// A local replica's view of its group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupStatus {
    pub leader: Option<ServerId>,
    /// The replica has heard no leader for longer than an election takes.
    pub is_leaderless: bool,
    /// The local replica is a voter. `replicas` cannot tell this: while a rebuilt replica catches
    /// up, the member that it replaces on the same server may still be listed there as a voter.
    pub votes: bool,
    pub applied: u64,
    pub replicas: Vec<ReplicaStatus>,
}

/// One member of a group, as a local replica sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub server: ServerId,
    pub incarnation: Incarnation,
    /// Whether the member is a voter. In a joint configuration, only the new voters count.
    pub voter: bool,
    /// How many entries the member is behind the local replica, by its last report of what it has
    /// applied.
    pub lag: u64,
}
