//! Which partition owns an id, and how directories hand new partitions their shares.
//!
//! Each older directory, a *donor*, goes through its ids in order, a range at a time. One log entry
//! removes the range's departing directory entries and puts them in the outboxes, and from then on
//! the donor redirects requests for those ids. A new partition, a *recipient*, takes requests for
//! an id once that message has arrived. So no id ever has two directory owners, and only the ids of
//! one range have none, while the message is in transit.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_store::directory_share;
use trellis_types::format::Since;
use trellis_types::{PartitionId, Phase, PointKey};

use super::{DirectoryEntry, Fills, OutboxMessage, PartitionState};

/// How far the present generation's hand-over has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// In a donor, the last id that it has handed over. `unacked` counts its `TakeOver` messages
    /// that have no recorded ack.
    handed: Option<PointKey>,
    pub unacked: usize,
    /// In a recipient, the last id that each donor has handed over.
    received: BTreeMap<PartitionId, PointKey>,
}

/// The directory entries that change owner, among the ids after the previous range and up to
/// `last`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IdRange {
    pub last: PointKey,
    pub dir_entries: Vec<(PointKey, DirectoryEntry)>,
    /// The range's first id, if it was handed over in format 4 or later.
    #[serde(with = "Since::<4>")]
    pub first: Option<PointKey>,
    /// The graves of the ids that change owner. The donor keeps its own until they expire, so that a backup
    /// has them even while they are on their way.
    #[serde(with = "Since::<9>")]
    pub graves: Vec<(PointKey, u64)>,
    /// The remains of those graves. The donor fills them in as it applies the command.
    #[serde(with = "Since::<10>")]
    pub remains: Vec<(PointKey, Bytes)>,
    /// The donor's fills, which it adds at that time too.
    #[serde(with = "Since::<10>")]
    pub fills: Fills,
}

/// A range that a donor has sent, and that its recipient may not have.
pub(crate) struct InTransit {
    to: PartitionId,
    range: IdRange,
    /// Any version that the recipient gives is higher than this.
    last_version: u64,
}

impl InTransit {
    /// Whether a record of an id that belongs to `owner` had been deleted when the range was sent.
    pub fn shows_deleted(&self, owner: PartitionId, id: PointKey, version: u64) -> bool {
        let IdRange { first, last, dir_entries, .. } = &self.range;
        owner == self.to
            && first.is_some_and(|first| (first..=*last).contains(&id))
            && version <= self.last_version
            && dir_entries.binary_search_by_key(&id, |&(id, _)| id).is_err()
    }
}

pub(crate) enum Ownership {
    Here,
    /// The given partition owns the id, or can say which does.
    Elsewhere(PartitionId),
    /// The id will be this partition's, but has yet to arrive from the given donor.
    Coming(PartitionId),
}

impl PartitionState {
    pub fn ownership(&self, id: PointKey) -> Ownership {
        let (donor, recipient) = (self.donor(id), self.recipient(id));
        let Handover { handed, received, .. } = &self.protocol.handover;
        // `None` compares below any id, so before the first range no id has left or arrived.
        if self.partition == donor {
            let has_left = recipient != donor && Some(id) <= *handed;
            if has_left { Ownership::Elsewhere(recipient) } else { Ownership::Here }
        } else if self.partition == recipient {
            // The donor has been writing to the new homes, and an id must not return to a former
            // home. So the recipient takes no requests until it has switched too.
            let has_switched = self.layout_version().phase >= Phase::Switched;
            let has_come = has_switched && Some(&id) <= received.get(&donor);
            if has_come { Ownership::Here } else { Ownership::Coming(donor) }
        } else {
            Ownership::Elsewhere(donor)
        }
    }

    /// Whether this directory holds every id of its share, if the ids are divided among `shares`
    /// directories. A list is complete only if that is so of every directory.
    pub fn has_whole_share(&self, shares: usize) -> bool {
        let (donors, recipients) = self.donors_and_recipients();
        let Handover { handed, received, .. } = &self.protocol.handover;
        if donors.contains(&self.partition) {
            shares == donors.len() + recipients.len() || shares == donors.len() && handed.is_none()
        } else {
            shares == donors.len() + recipients.len()
                && donors.iter().all(|donor| received.get(donor) == Some(&PointKey::LAST))
        }
    }

    /// Whether an id that this directory lists belongs to a new partition's share.
    pub fn is_leaving(&self, id: PointKey) -> bool {
        self.recipient(id) != self.partition
    }

    /// The graves to hand over with these ids. Those that an earlier generation has taken are out of date.
    pub fn leaving_graves(&self, ids: RangeInclusive<PointKey>) -> Vec<(PointKey, u64)> {
        let is_due = |&(id, _): &_| self.donor(id) == self.partition && self.is_leaving(id);
        self.protocol.graves.within(ids).filter(is_due).collect()
    }

    /// The first id of the next range, if this directory has one to hand over.
    pub fn next_to_hand_over(&self) -> Option<PointKey> {
        let (donors, recipients) = self.donors_and_recipients();
        if recipients.is_empty() || !donors.contains(&self.partition) {
            return None;
        }
        self.protocol.handover.handed.map_or(Some(PointKey::FIRST), PointKey::next)
    }

    /// Whether a range that was handed over has yet to be acked.
    pub fn is_handing_over(&self) -> bool {
        self.protocol.handover.unacked > 0
    }

    pub fn ranges_in_transit(&self) -> Vec<InTransit> {
        let mut ranges = Vec::new();
        for (&to, outbox) in self.protocol.mailboxes.outboxes.iter() {
            for message in outbox.messages_from(0) {
                if let OutboxMessage::TakeOver { id_range, last_version } = message {
                    ranges.push(InTransit {
                        to,
                        range: id_range.clone(),
                        last_version: *last_version,
                    });
                }
            }
        }
        ranges
    }

    pub(super) fn hand_over(&mut self, IdRange { last, dir_entries, first, graves, .. }: IdRange) {
        let recipients = self.donors_and_recipients().1.iter();
        let mut shares: BTreeMap<_, _> =
            recipients.map(|&recipient| (recipient, Vec::new())).collect();
        for (id, dir_entry) in dir_entries {
            assert!(!self.protocol.intents.contains_key(&id), "an id leaves between two writes");
            self.directory.replace(id, Some(dir_entry), None);
            let share = shares.get_mut(&self.recipient(id)).expect("it leaves for a new partition");
            share.push((id, dir_entry));
        }
        self.protocol.handover.handed = Some(last);
        self.protocol.handover.unacked += shares.len();
        for (recipient, dir_entries) in shares {
            let graves: Vec<_> = graves
                .iter()
                .filter(|&&(id, _)| self.recipient(id) == recipient)
                .copied()
                .collect();
            let remains = graves.iter().map(|&(id, _)| (id, self.protocol.graves.remains_of(id)));
            let remains = remains.filter(|(_, remains)| !remains.is_empty()).collect();
            let ids = first.unwrap_or(PointKey::FIRST)..=last;
            let fills = self.protocol.fills.share(ids, |id| self.recipient(id) == recipient);
            let id_range = IdRange { last, dir_entries, first, graves, remains, fills };
            let last_version = self.protocol.last_version;
            self.enqueue(recipient, OutboxMessage::TakeOver { id_range, last_version });
        }
    }

    pub(super) fn take_over(&mut self, donor: PartitionId, id_range: IdRange, last_version: u64) {
        self.protocol.fills.take_over(id_range.fills, self.protocol.handover.received.is_empty());
        for (id, dir_entry) in id_range.dir_entries {
            self.directory.replace(id, None, Some(dir_entry));
        }
        id_range.graves.into_iter().for_each(|(id, version)| self.protocol.graves.add(id, version));
        id_range.remains.into_iter().for_each(|(id, it)| self.protocol.graves.set_remains(id, it));
        self.protocol.last_version = self.protocol.last_version.max(last_version);
        self.protocol.handover.received.insert(donor, id_range.last);
    }

    fn donor(&self, id: PointKey) -> PartitionId {
        let (donors, _) = self.donors_and_recipients();
        donors[directory_share(id, donors.len())]
    }

    fn recipient(&self, id: PointKey) -> PartitionId {
        self.partitions()[directory_share(id, self.partitions().len())]
    }

    fn donors_and_recipients(&self) -> (&[PartitionId], &[PartitionId]) {
        self.partitions()
            .split_at(self.partitions().len() - self.protocol.applied_layout.new_partitions)
    }
}
