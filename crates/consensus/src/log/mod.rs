//! What goes into the server's one log: batches of records from all of its groups.
//!
//! A batch is written whole or not at all. Now and then a batch **restates** all durable state
//! except the entries, by logging it again. Older batches are then needed only for entries that no
//! checkpoint covers yet. Entries that no checkpoint can cover are logged again when they get old.

mod digests;
mod former;
mod recovery;
mod remains;
mod writer;

pub(crate) use digests::Digest;
pub(crate) use former::Doubt;
use former::WitnessList;
pub(crate) use recovery::RecoveredGroup;
pub use recovery::{BadLog, Recovery};
pub use remains::LoggedReplica;
use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::format::{Format, FormatVersion, Since};
pub(crate) use writer::LogBatcher;

use crate::GroupId;
use crate::membership::MemberId;
use crate::notaries::Committees;
use crate::output::Checkpoint;
use crate::wire::LogEntry;
use crate::witness::{Claim, Incarnation};

#[derive(Debug, Serialize, Deserialize)]
struct RecordBatch {
    number: u64,
    /// The server's incarnation. When it changes, recovery discards the groups of all earlier
    /// batches.
    incarnation: Incarnation,
    /// The log's position, which witnesses remember: one more than the number of the last batch
    /// that held anything but records about peers. See also `LogBatcher::is_position_frozen`
    /// and `LogBatcher::leap`.
    position: u64,
    records: Vec<LogRecord>,
}

impl Format for RecordBatch {
    const NAME: &'static str = "log batch";
    const WRITTEN_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

/// The first fields of a [`RecordBatch`], which can be decoded without the rest.
#[derive(Serialize, Deserialize)]
struct BatchOpening {
    number: u64,
    incarnation: Incarnation,
}

impl Format for BatchOpening {
    const NAME: &'static str = RecordBatch::NAME;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogRecord {
    /// The replica exists, and would restart from this checkpoint.
    Base { group: GroupId, member: MemberId, checkpoint: Checkpoint },
    /// This replaces the replica's term, vote and commit index.
    State { group: GroupId, state: HardState },
    /// These replace any entries from `first_index` on.
    Entries { group: GroupId, first_index: u64, entries: Vec<LogEntry> },
    /// A snapshot has replaced all entries.
    Cleared { group: GroupId },
    /// The replica is gone, and its earlier records are void.
    Dropped { group: GroupId },
    /// This server will never again run the group's member with this serial, or an earlier one.
    Retired { group: GroupId, serial: u32 },
    /// The log was known to be up to date in the directory with this identity.
    Directory(u64),
    /// How far a peer has claimed that its log is synced, in each of its recent incarnations.
    Witnessed { server: ServerId, incarnations: Vec<Claim> },
    /// What formats 4 to 6 had for `Notaries`.
    Witnesses(#[serde(with = "Since::<4>")] WitnessList),
    /// This begins or ends the time in which some witnesses have yet to judge the log.
    Doubt(#[serde(with = "Since::<4>")] Option<Doubt>),
    /// This replaces the servers that a restart must ask.
    Notaries(#[serde(with = "Since::<7>")] Committees),
    /// What a peer's log has at the position that it last claimed. It is written from format 9 on.
    Digest { server: ServerId, digest: Digest },
}

impl LogRecord {
    /// Such records do not advance the position. If they did, each would give the peers a new claim to
    /// save, and idle servers would never stop writing.
    fn is_about_a_peer(&self) -> bool {
        matches!(self, Self::Witnessed { .. } | Self::Digest { .. })
    }
}

/// Raft's durable variables. The commit index is saved only along with something else.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// Returns the batch with a byte added to every change of membership, so that none can be decoded.
#[cfg(test)]
pub(crate) fn garble_memberships(record: &[u8]) -> Vec<u8> {
    let mut batch: RecordBatch = trellis_types::format::decode(record).unwrap();
    for record in &mut batch.records {
        let LogRecord::Entries { entries, .. } = record else { continue };
        for entry in entries.iter_mut().filter(|entry| entry.is_membership) {
            entry.data = [&entry.data[..], &[0]].concat().into();
        }
    }
    trellis_types::format::encode(&batch)
}

/// Returns a batch to follow this one, with the record that formats 4 to 6 had for these witnesses.
#[cfg(test)]
pub(crate) fn add_former_witnesses(
    record: &[u8],
    confirmed: std::collections::BTreeMap<ServerId, Incarnation>,
) -> Vec<u8> {
    let mut batch: RecordBatch = trellis_types::format::decode(record).unwrap();
    batch.number += 1;
    batch.records = vec![LogRecord::Witnesses(WitnessList { confirmed, ..Default::default() })];
    trellis_types::format::encode(&batch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<RecordBatch>();
        trellis_golden::check::<crate::membership::Membership>();
    }
}
