//! What nodes send one another: an [`Envelope`], and after [`Envelope::Messages`] any number of
//! [`Message`]s.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_cluster::read_replicas::Usage;
use trellis_cluster::{
    ClusterId, CommandOutcome, Endpoint, HistoryMark, Metadata, MetadataCommand, ProposalTicket,
    ServerMetadata,
};
use trellis_consensus::{Incarnation, LogTip, Packet, Pass};
use trellis_graph::{Frame, LongVectors};
use trellis_replica::{GrowthProgress, PartitionSummary, ReplicaFigures};
use trellis_store::BlobId;
use trellis_types::format::{self, Format, FormatVersion, Since};
use trellis_types::{
    CellId, ClockReading, CollectionId, Grantors, LayoutVersion, PartitionId, ServerId,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Channel, Config, Output};

#[derive(Serialize, Deserialize)]
pub enum Envelope {
    /// From a server that belongs to no cluster, or has forgotten which. Its certificate follows, if it has one.
    JoinRequest { server: ServerMetadata, cookie: Option<u64> },
    /// The answer to a new server's first join request. By asking again with the cookie, the server
    /// shows that it can be reached, so a wrong address or stray bytes never become a member.
    Cookie(u64),
    /// The answer to a join request, once the metadata lists the endpoint that asked.
    Welcome(Arc<Metadata>),
    /// The same, for a joiner that is to be this server although it has another's address.
    WelcomeAs(ServerId, Arc<Metadata>),
    /// Any number of [`Message`]s follow.
    Messages(Header),
    /// Pass the bytes that follow on to this server, which the sender cannot reach.
    Relay(ServerId, Channel),
    /// The envelope that follows came through a relay.
    Relayed,
    /// The answer to a join request from a build that cannot read the cluster's format. It names
    /// that format.
    Incompatible(FormatVersion),
    /// The answer to a join request from a server that admits nobody. It says why, for the operator.
    Refused(String),
    /// Asks whichever joiner this name of a `join` list leads to for the address that it gives itself.
    Probe { from: Endpoint, name: Endpoint },
    /// The answer to `Probe`.
    Probed { from: Endpoint, name: Endpoint },
    /// The cookie of a name in a lone server's `join` list. If it comes back, the name is its own.
    OwnName(u64),
    /// From a server that has moved: does another process have its id? It gives its disk's incarnation.
    IdWanted(IdClaim, Incarnation),
    /// The answer to `IdWanted`, from a process that keeps the id.
    IdTaken(IdClaim),
}

/// The process at `endpoint` takes itself for this server.
#[derive(Serialize, Deserialize)]
pub struct IdClaim {
    pub cluster: ClusterId,
    pub server: ServerId,
    pub endpoint: Endpoint,
}

impl IdClaim {
    pub fn new(metadata: &Metadata, server: ServerId, config: &Config) -> Self {
        Self { cluster: metadata.cluster, server, endpoint: config.server.endpoint.clone() }
    }

    pub fn rivals(&self, other: &Self) -> bool {
        (self.cluster, self.server) == (other.cluster, other.server)
            && self.endpoint != other.endpoint
    }
}

impl Format for Envelope {
    const NAME: &'static str = "peer envelope";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

impl Envelope {
    pub fn send_to(&self, to: Endpoint) -> Output {
        self.send_with(&[], to)
    }

    /// Sends the envelope with bytes after it, which a build that expects none ignores.
    pub fn send_with(&self, rest: &[u8], to: Endpoint) -> Output {
        let message = [&encode(self), rest].concat().into();
        Output::Send { to, channel: Channel::Control, message, is_urgent: false }
    }
}

/// The [`Envelope::Cookie`] that a cluster has for an endpoint. A joiner tells clusters apart by it,
/// so it must never change.
pub fn cookie_of(cluster: ClusterId, endpoint: &Endpoint) -> u64 {
    xxh3_64_with_seed(endpoint.as_bytes(), cluster.0)
}

/// The start of every envelope of messages. It must never gain a field, because an outdated build
/// has to decode it to learn that it must stop.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub cluster: ClusterId,
    pub from: ServerId,
    pub to: ServerId,
    /// The sender's endpoint, so that a server whose metadata is stale or lost can still answer.
    pub endpoint: Endpoint,
    /// Drawn at random each time the sender starts.
    pub boot_id: u64,
    /// The receiver's boot, as the sender last heard it.
    pub to_boot_id: u64,
    /// Zero in an envelope that may overtake others. Its messages are safe to repeat.
    pub sequence: u64,
    /// The sender's version of the metadata. A receiver whose own is older asks for a copy, which
    /// is the only way that gossip spreads it.
    pub metadata_version: u64,
    /// The cluster's format version, according to that metadata.
    pub format: FormatVersion,
    /// Whether that metadata has `require_witness` set. The receiver's disk may be from before it
    /// was.
    pub requires_witness: bool,
    /// The servers that the sender has not heard from directly of late.
    pub unheard: Vec<ServerId>,
    /// The mark in the sender's metadata, if that knows of another server.
    pub history: Option<HistoryMark>,
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    Consensus(Packet),
    Replica(trellis_replica::ReplicaPacket),
    Metadata(MetadataMessage),
    Transfer(TransferMessage),
    PeerCheckpoint(PeerCheckpointMessage),
    Growth(GrowthMessage),
    Usage(Usage),
    StatusPoll {
        round: u64,
    },
    Summary {
        round: u64,
        summary: ServerSummary,
    },
    Summaries(SummaryMessage),
    Refounding(RefoundingMessage),
    History(HistoryMessage),
    /// From format 9 on, this carries the messages that may change something.
    WithPass(Pass, Change),
}

/// A message that would do harm if it came from a server that has gone back to a snapshot of its memory.
#[derive(Serialize, Deserialize)]
pub enum Change {
    Replica(trellis_replica::ReplicaPacket),
    Propose(ProposalTicket, MetadataCommand),
}

impl Format for Message {
    const NAME: &'static str = "peer message";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

#[derive(Serialize, Deserialize)]
pub enum MetadataMessage {
    /// From a server that has heard of a newer version than its own.
    Want,
    /// The answer to `Want`.
    Copy(Arc<Metadata>),
    /// For the leader of the metadata's group.
    Propose(ProposalTicket, MetadataCommand),
    /// The answer to `Propose`. `version` of the metadata includes the outcome.
    Decided { ticket: ProposalTicket, outcome: CommandOutcome, version: u64 },
    /// Asks the metadata's leader for the newest version, or a replica of `collection` whether that
    /// still exists.
    Confirm { lookup: u64, collection: Option<CollectionId> },
    /// The leader's answer to `Confirm`: any copy of the metadata with at least this version may answer the
    /// lookup.
    Confirmed { lookup: u64, version: u64 },
    /// For the metadata's leader: these groups have the voters that this version gives them.
    Placed { version: u64, groups: Vec<PartitionId> },
    /// A replica's answer to `Confirm`: it has held a lease since it was asked, and has this fence.
    Vouched { lookup: u64, partition: PartitionId, fence: u64 },
}

/// About a replica that has been discarded. It is sent from format 8 on.
#[derive(Serialize, Deserialize)]
pub enum HistoryMessage {
    /// Asks whether the group has every write that a replica which ended at `tip` may have saved.
    Ask {
        group: PartitionId,
        tip: LogTip,
    },
    Answer {
        group: PartitionId,
        tip: LogTip,
        is_held: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub enum TransferMessage {
    /// Asks for the chunk at `offset` or, if `may_link`, for a directory to hard-link from.
    Want { blob: BlobId, offset: u64, may_link: bool },
    /// The answer to `Want`.
    Chunk { blob: BlobId, offset: u64, bytes: Bytes },
    /// The blob may be hard-linked from this directory.
    Shared { blob: BlobId, directory: PathBuf },
    /// The blob is missing here, or damaged at the offset asked for.
    Lacking { blob: BlobId, offset: u64 },
}

#[derive(Serialize, Deserialize)]
pub enum PeerCheckpointMessage {
    /// From a damaged replica, which can use a checkpoint at index `at_least` or later, since it
    /// keeps the entries after that.
    Want { partition: PartitionId, at_least: u64 },
    /// The answer to `Want`: the sender's newest checkpoint.
    Offer { partition: PartitionId, index: u64, manifest: Bytes },
}

#[derive(Serialize, Deserialize)]
pub enum GrowthMessage {
    /// From the leader of the metadata, which asks for `Reports`. It may also offer the router of a
    /// generation that it has drafted.
    Ask { offer: Option<RouterOffer> },
    /// How far the sender has got with each collection.
    Reports(BTreeMap<CollectionId, GrowthReport>),
    /// Asks a partition's leader for one in so many of its points.
    WantSample { partition: PartitionId, one_in: u32 },
    /// The answer to `WantSample`, with the points laid end to end.
    Sample {
        partition: PartitionId,
        one_in: u32,
        points: Vec<f32>,
        /// The frame of the points. A collection that has yet to grow has no router to hold it.
        frame: Frame,
    },
    /// Asks a partition's leader for `Sizes`.
    WantSizes(PartitionId),
    /// The number of live vectors in each of a partition's cells.
    Sizes(PartitionId, Vec<(CellId, u32)>),
}

/// The router of a generation that has been drafted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RouterOffer {
    pub collection: CollectionId,
    /// The layout version at which servers should take it.
    pub from: LayoutVersion,
    pub router: BlobId,
    /// How it differs from the router of that version.
    pub difference: BlobId,
}

/// About the summaries of partitions.
#[derive(Serialize, Deserialize)]
pub enum SummaryMessage {
    /// From a leader: this partition has a new hint.
    Changed(PartitionId),
    /// Asks for summaries, giving the sender's time and what it has of each.
    Ask { asked: ClockReading, known: Vec<(PartitionId, Option<SummaryTag>)> },
    /// Under the dot product, each answer is also a lease that runs from `asked`. The leader answers
    /// again if the summary changes during the lease.
    Answer { asked: ClockReading, answers: Vec<SummaryAnswer> },
    /// From a new leader: give up any lease on another list than this one, and send a receipt for it.
    Revoke(PartitionId, SummaryTag),
    /// The sender's searches no longer use any summary from before this version.
    Receipt(PartitionId, u64),
    /// The leader of `term` grants no more, and only `holders` may have leases from it or from earlier ones.
    Resigned { partition: PartitionId, term: u64, holders: Vec<ServerId> },
    /// From a server that is stopping: it uses no lease that it asked for until this time.
    GivenBack(ClockReading),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SummaryTag {
    pub version: u64,
    pub digest: u64,
}

impl SummaryTag {
    pub fn of(summary: &PartitionSummary) -> Self {
        Self { version: summary.version, digest: summary.list.digest() }
    }
}

#[derive(Serialize, Deserialize)]
pub struct SummaryAnswer {
    pub partition: PartitionId,
    pub tag: SummaryTag,
    /// `None` if the asker has it.
    pub list: Option<Arc<LongVectors>>,
    pub wants_receipt: bool,
}

impl SummaryAnswer {
    pub fn new(
        partition: PartitionId,
        summary: &PartitionSummary,
        known: Option<SummaryTag>,
    ) -> Self {
        let tag = SummaryTag::of(summary);
        let is_new = known.is_none_or(|known| known.digest != tag.digest);
        Self { partition, tag, list: is_new.then(|| summary.list.clone()), wants_receipt: false }
    }
}

/// About groups that may have lost all of their replicas.
#[derive(Serialize, Deserialize)]
pub enum RefoundingMessage {
    Ask {
        round: u64,
        groups: Vec<PartitionId>,
    },
    /// The answer to `Ask`: those groups of which the sender has no replica and knows no leader, and
    /// its version of the metadata.
    Lacks {
        round: u64,
        version: u64,
        groups: Vec<PartitionId>,
    },
    /// Tells the metadata's first voter, in this incarnation, to found its group from this version.
    FoundMetadata {
        version: u64,
        founder: Incarnation,
    },
}

/// How far a server has got with one collection.
#[derive(Serialize, Deserialize)]
pub struct GrowthReport {
    /// The layout version that the server uses for searches and writes.
    pub version: LayoutVersion,
    pub latest_router: Option<BlobId>,
    /// Whether it is fetching or reading a router, and has not failed at that.
    pub is_loading: bool,
    pub led: Vec<(PartitionId, GrowthProgress)>,
}

/// What a server says of itself on every heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeartbeatPayload {
    pub load_percent: u8,
    /// See [`Vitals`](crate::Vitals).
    pub strain_percent: u8,
    /// The newest format that the server's build reads. The metadata records this too, but is
    /// briefly out of date after a roll-back.
    pub newest_format: FormatVersion,
    pub condition: Condition,
    /// A hash of the far groups of the partitions that the server leads, but for those that are leased.
    pub hints: u64,
}

impl Format for HeartbeatPayload {
    const NAME: &'static str = "heartbeat payload";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

/// The part of a [`HeartbeatPayload`] that seldom changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub disk_full: bool,
    pub memory_full: bool,
    pub leaving: bool,
    /// The server has no replica of any partition.
    pub empty: bool,
    /// Replicas whose state is not in memory, or is still being replayed. They may vote all the
    /// same.
    pub unloaded: Vec<PartitionId>,
    /// Replicas that have no vote, or are in the middle of gaining or losing it.
    pub non_voting: Vec<PartitionId>,
    /// Replicas with a blob that cannot be read.
    pub damaged: Vec<PartitionId>,
    /// Replicas whose records are still on their way into the cache.
    pub cold: Vec<PartitionId>,
    /// Replicas whose history has forked from their leaders'.
    pub forked: Vec<PartitionId>,
    /// More of these servers must vouch for the server's disk before it takes part.
    pub awaited_witnesses: Vec<ServerId>,
    /// It takes part in its groups, so it awaits those servers only to have its log notarised.
    pub is_admitted: bool,
    /// The disk counts as full, but the log still has room for deletes.
    pub takes_deletes: bool,
    /// The draining servers that it does not need as notaries.
    #[serde(with = "Since::<9>")]
    pub spared_leavers: Vec<ServerId>,
    /// If the disk is full: the newest server in the last metadata that it could save.
    #[serde(with = "Since::<9>")]
    pub last_saved_server: Option<ServerId>,
}

/// A server's answer to a status poll.
#[derive(Default, Serialize, Deserialize)]
pub struct ServerSummary {
    pub metadata_version: u64,
    pub ready: bool,
    pub served: Vec<CollectionId>,
    pub replicas: Vec<ReplicaSummary>,
    /// What the server has been unable to decode, or has refused to, as warnings for an operator.
    pub unreadable: Vec<String>,
    /// The server's clock as it answered, which confirms the leases that it has granted.
    pub clock: Option<ClockReading>,
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub partition: PartitionId,
    pub leads: bool,
    /// The servers that vote as far as the replica knows, which may differ from the placement. While
    /// the group changes its voters there are two sets, and it needs a majority of each.
    pub voters: Vec<Vec<ServerId>>,
    /// Whether the replica may answer searches. If not, its figures may be arbitrarily stale,
    /// whatever `applied` says.
    pub serves: bool,
    pub applied: u64,
    pub lag: u64,
    pub disk_bytes: u64,
    pub figures: ReplicaFigures,
    /// The layout version that the replica has applied.
    pub layout_version: LayoutVersion,
    /// Who must confirm that it serves.
    pub grantors: Grantors,
}

pub fn encode(value: &impl Format) -> Bytes {
    format::encode(value).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Envelope>();
        trellis_golden::check::<Message>();
        trellis_golden::check::<HeartbeatPayload>();
    }
}
