//! What servers send each other. Raft's own messages are copied into these types, so that its
//! protobuf decoder never sees bytes from the network, and checked on the way back.

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::format::{FormatVersion, Since};

use crate::GroupId;
use crate::continuity::Pass;
use crate::lease::{Grant, LeaseReport, Stamp};
use crate::log::Digest;
use crate::membership::{GroupMember, MemberId};
use crate::notaries::Receipt;
use crate::output::Snapshot;
use crate::pace::PaceReport;
use crate::witness::{BootId, Claim, DiskVerdict, Incarnation};

/// The limit on an index or a term from the network or the disk. No real one comes near it, and
/// arithmetic below it cannot overflow.
pub(crate) const MAX_COUNTER: u64 = 1 << 60;

/// A message of entries, or a packet of such messages, is closed once it is this large. A heartbeat
/// cannot overtake a packet that has begun to leave.
pub(crate) const PACKET_BYTES: usize = 64 << 10;

/// What one server sends to another at one moment, for all of their groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    pub(crate) claim: Claim,
    pub(crate) heartbeat: Option<Box<ServerHeartbeat>>,
    pub(crate) notes: Notes,
    pub(crate) envelopes: Vec<GroupEnvelope>,
    #[serde(with = "Since::<9>")]
    pub(crate) pass: Option<Pass>,
    /// The hash of the batch at the claim's position.
    #[serde(with = "Since::<9>")]
    pub(crate) hash: Option<u32>,
}

/// What passes between a server and its notary. Each of two servers may be the other's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notes {
    /// Asks the addressee to save the packet's claim at once.
    pub wants_receipt: bool,
    pub receipt: Option<Receipt>,
}

impl Packet {
    /// Whether this keeps leaders and leases alive, and so should go ahead of any data that is queued.
    pub fn is_urgent(&self) -> bool {
        self.has_urgent_part() && !self.envelopes.iter().any(GroupEnvelope::is_append)
    }

    /// This cannot be encoded in any older format.
    pub fn format(&self) -> FormatVersion {
        if self.pass.is_some() { FormatVersion::EVIDENCE } else { FormatVersion::PAYLOADS }
    }

    /// Whether this has nothing for a group or a notary.
    pub(crate) fn is_empty(&self) -> bool {
        self.envelopes.is_empty() && !self.notes.wants_receipt && self.notes.receipt.is_none()
    }

    /// Notes count, since an election may be waiting for them.
    fn has_urgent_part(&self) -> bool {
        self.heartbeat.is_some()
            || self.notes.wants_receipt
            || self.notes.receipt.is_some()
            || self.envelopes.iter().any(GroupEnvelope::is_urgent)
    }

    /// Splits the packet so that no part is large, and so that no entries go with what is urgent.
    pub(crate) fn split(mut self, mut emit: impl FnMut(Self)) {
        let Self { claim, pass, hash, .. } = self;
        let part = |envelopes| Self {
            claim,
            heartbeat: None,
            notes: Notes::default(),
            envelopes,
            pass,
            hash,
        };
        let is_mixed = self.has_urgent_part();
        let data = self.envelopes.extract_if(.., |envelope| !is_mixed || envelope.is_append());
        let (mut envelopes, mut bytes) = (Vec::new(), 0);
        for envelope in data {
            if bytes >= PACKET_BYTES {
                emit(part(std::mem::take(&mut envelopes)));
                bytes = 0;
            }
            bytes += envelope.bytes();
            envelopes.push(envelope);
        }
        if !envelopes.is_empty() {
            emit(part(envelopes));
        }
        if is_mixed {
            emit(self);
        }
    }

    /// The groups that the sender leads, if this carries a heartbeat.
    pub fn led_groups(&self) -> impl Iterator<Item = GroupId> {
        self.heartbeat.iter().flat_map(|beat| &beat.roles.leads).map(|&(group, _)| group)
    }
}

/// The part of a heartbeat that every server gets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ServerHeartbeat {
    pub sent: Stamp,
    /// The sender's next heartbeat comes within this many ticks.
    pub period_ticks: u8,
    /// Absent unless the sender has lately heard from the addressee.
    pub echo: Option<Echo>,
    /// How long the sender's log has been waiting for its disk.
    pub disk_wait: Duration,
    /// The peers whose links to the sender keep stalling. See [`crate::peer_latency`].
    pub spiking_peers: Vec<ServerId>,
    pub verdict: Option<DiskVerdict>,
    pub roles: Roles,
    pub payload: Bytes,
    /// The last claim that the sender knows of a server that is down. If it names the addressee, it is of
    /// another incarnation, which the sender heard of before the present one.
    pub hearsay: Option<Box<(ServerId, Claim)>>,
    /// The servers that are down, each with for how many ticks. See [`crate::outages`].
    #[serde(with = "Since::<8>")]
    pub outages: Vec<(ServerId, u32)>,
    /// Names the clock of `sent`. See [`Config::clock`](crate::Config::clock).
    #[serde(with = "Since::<9>")]
    pub clock: Option<u64>,
    /// Asks for a heartbeat in return at once.
    #[serde(with = "Since::<9>")]
    pub wants_answer: bool,
    /// What the sender remembers of the addressee's log.
    #[serde(with = "Since::<9>")]
    pub digest: Option<Digest>,
    /// The sender has heard the addressee take part since its own start, or had embargoed it, so its verdict rests on no old disk.
    #[serde(with = "Since::<9>")]
    pub is_firsthand: bool,
    #[serde(with = "Since::<10>")]
    pub pace: PaceReport,
}

/// When the addressee sent its latest heartbeat, and how long the sender has held that heartbeat
/// since it arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub sent: Stamp,
    pub held: Duration,
}

/// The groups that a server leads, and those for which it holds a lease. Both lists are sorted by
/// group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roles {
    /// The groups that it leads, each with the term.
    pub leads: Vec<(GroupId, u64)>,
    pub leases: Vec<GroupId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupEnvelope {
    pub group: GroupId,
    pub from: MemberId,
    pub to: MemberId,
    pub message: GroupMessage,
}

/// A message between two members of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GroupMessage {
    Raft(RaftMessage),
    Heartbeat(GroupHeartbeat),
    /// Asks the addressee to apply the log up to this entry, and to report at once.
    Settle(Commit),
    Report(LeaseReport),
    /// The sender will never again answer by a grant that it asked for under this boot id.
    Release(BootId),
    /// It stands in for Raft's own message. See `group::votes`.
    Vote(Vote),
    /// Asks the addressee to have its log notarised up to this entry, as it gets there.
    Notarise(EntryId),
    /// A reply: the sender's log is notarised up to this entry, which is of the sender's term.
    Notarised(EntryId),
    /// A later reply: the sender's disk says that the log is committed up to this index.
    CommitSaved(u64),
    Offer(Box<Snapshot>),
    /// A reply: the member that was addressed has not been created on its server yet.
    Absent,
    /// A reply: the member that was addressed will never run again. Its server is now in this
    /// incarnation.
    Lost(Incarnation),
    /// The addressee has been removed from the group.
    Expelled,
    /// All entries up to this index have settled.
    Settled(u64),
    /// An operator has asked the sender to revive the group, and the addressee is the better
    /// replica to do so.
    Revive,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub term: u64,
    /// The boot that asked for it.
    pub candidate: BootId,
    pub is_notarised: bool,
}

/// An entry that need not be committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub term: u64,
    pub index: u64,
}

/// The index and term of a committed entry. Any log that holds this entry is committed up to it,
/// whether or not the sender is the leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub index: u64,
    pub term: u64,
}

/// One message that serves as Raft's heartbeat or heartbeat response, and that renews leases in
/// both directions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupHeartbeat {
    /// The incarnation of the server that the addressee belongs to, if the sender knows.
    pub incarnation: Option<Incarnation>,
    pub term: u64,
    pub sender_role: SenderRole,
    /// The term and index of the sender's last entry.
    pub log_end: (u64, u64),
    /// A request for a grant.
    pub asked: Option<Stamp>,
    pub grant: Option<Grant>,
    pub report: LeaseReport,
    /// The sender doubts its lease, and wants the grant at once and not at the next tick.
    pub is_urgent: bool,
}

/// The Raft role of a heartbeat's sender. It is `Follower` only if the addressee is its leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum SenderRole {
    /// The sender leads. This has its latest committed entry, and the index of its term's first
    /// entry.
    Leader(Commit, u64),
    Follower,
    Neither,
}

impl GroupEnvelope {
    fn raft_kind(&self) -> Option<MessageType> {
        let GroupMessage::Raft(message) = &self.message else { return None };
        KINDS.get(usize::from(message.kind)).copied()
    }

    /// An append must keep its place even if it is empty, or it would be rejected.
    fn is_append(&self) -> bool {
        self.raft_kind() == Some(MessageType::MsgAppend)
    }

    /// Whether this is a heartbeat, or part of an election.
    fn is_urgent(&self) -> bool {
        use MessageType::*;
        matches!(self.message, GroupMessage::Heartbeat(_) | GroupMessage::Vote(_))
            || self.raft_kind().is_some_and(|kind| {
                !matches!(kind, MsgAppend | MsgAppendResponse | MsgHeartbeat | MsgHeartbeatResponse)
            })
    }

    /// About how large this is once encoded.
    fn bytes(&self) -> usize {
        let GroupMessage::Raft(message) = &self.message else { return 32 };
        32 + message.entries.iter().map(|entry| 8 + entry.data.len()).sum::<usize>()
    }

    /// The member that a heartbeat or an offer is meant for, if this is one.
    pub fn addressee(&self) -> Option<GroupMember> {
        match &self.message {
            GroupMessage::Heartbeat(heartbeat) => {
                Some(GroupMember { id: self.to, incarnation: heartbeat.incarnation? })
            }
            GroupMessage::Offer(snapshot) => Some(snapshot.to),
            _ => None,
        }
    }
}

/// A log entry. Its index is not stored, but follows from its position. A new leader's first entry
/// is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    /// The data is the group's next membership, and not an entry for the host to apply.
    pub is_membership: bool,
    pub data: Bytes,
}

impl LogEntry {
    pub fn from_raft(entry: eraftpb::Entry) -> Self {
        let is_membership = entry.entry_type == EntryType::EntryConfChangeV2;
        Self { term: entry.term, is_membership, data: entry.data }
    }

    pub fn into_raft(self, index: u64) -> eraftpb::Entry {
        let entry_type =
            if self.is_membership { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        eraftpb::Entry { entry_type, term: self.term, index, data: self.data, ..Default::default() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    /// An index into [`KINDS`].
    kind: u8,
    term: u64,
    index: u64,
    log_term: u64,
    /// The checksum of the entry at `index`, if the sender still has that entry.
    pub checksum: Option<u32>,
    commit: u64,
    commit_term: u64,
    rejected_with_hint: Option<u64>,
    context: Bytes,
    entries: Vec<LogEntry>,
}

/// The only messages that cross the network. Proposals and reads are never forwarded.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgTimeoutNow,
];

impl RaftMessage {
    pub fn from_raft(message: Message, checksum: Option<u32>) -> Self {
        let kind = KINDS.iter().position(|&kind| kind == message.msg_type);
        Self {
            kind: kind.expect("no other kind of message is ever sent") as u8,
            term: message.term,
            index: message.index,
            log_term: message.log_term,
            checksum,
            commit: message.commit,
            commit_term: message.commit_term,
            rejected_with_hint: message.reject.then_some(message.reject_hint),
            context: message.context,
            entries: message.entries.into_iter().map(LogEntry::from_raft).collect(),
        }
    }

    /// Converts to Raft's message. Returns `None` if no correct peer could have sent this to a
    /// replica whose log ends at `last_index`, since Raft would panic on some such messages.
    pub fn into_raft(self, from: MemberId, last_index: u64) -> Option<Message> {
        let msg_type = *KINDS.get(usize::from(self.kind))?;
        let plausible = match msg_type {
            MessageType::MsgAppend => {
                self.log_term > 0 && self.entries.iter().all(|e| (1..=self.term).contains(&e.term))
            }
            MessageType::MsgAppendResponse => self.index <= last_index,
            _ => true,
        };
        if !plausible || !(1..MAX_COUNTER).contains(&self.term) || self.index >= MAX_COUNTER {
            return None;
        }
        // Raft would adopt a heartbeat's commit index without comparing terms, trusting that this log is
        // still the one that was acknowledged.
        let commit = if msg_type == MessageType::MsgHeartbeat { 0 } else { self.commit };
        let entries = self.entries.into_iter().zip(self.index + 1..);
        Some(Message {
            msg_type,
            from: from.to_raft(),
            term: self.term,
            index: self.index,
            log_term: self.log_term,
            commit,
            commit_term: self.commit_term,
            reject: self.rejected_with_hint.is_some(),
            reject_hint: self.rejected_with_hint.unwrap_or(0),
            context: self.context,
            entries: entries.map(|(entry, index)| entry.into_raft(index)).collect(),
            ..Default::default()
        })
    }
}
