//! Which partition has custody of an id, and how directories hand new partitions their shares.
//!
//! Each directory goes through its ids in order, a stretch at a time. One entry takes a stretch's
//! listings out of it and posts them, and from that entry on it sends those ids' orders elsewhere.
//! A new partition takes orders for an id once the letter has come. So no id ever has two
//! registrars, and only those of one stretch have none, for as long as a letter takes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_store::directory_share;
use trellis_types::{PartitionId, Phase};

use super::{Letter, Listing, State};

/// How far the present generation's hand-over has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// In an older partition, the last id that it has handed over, and the letters on their way.
    handed: Option<u64>,
    pub unreceipted: usize,
    /// In a new partition, the last id that each older one has handed over.
    received: BTreeMap<PartitionId, u64>,
}

/// All of the listings that change hands, from the end of the stretch before up to the id `last`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub last: u64,
    pub listings: Vec<(u64, Listing)>,
}

pub(crate) enum Custody {
    Here,
    /// This partition has it, or knows better who does.
    Elsewhere(PartitionId),
    /// It is on its way from this partition.
    Coming(PartitionId),
}

impl State {
    pub fn custody(&self, id: u64) -> Custody {
        let (giver, taker) = (self.giver(id), self.taker(id));
        let Handover { handed, received, .. } = &self.ledger.handover;
        // `None` is less than any id, so before the first stretch nothing has left or come.
        if self.partition == giver {
            let has_left = taker != giver && Some(id) <= *handed;
            if has_left { Custody::Elsewhere(taker) } else { Custody::Here }
        } else if self.partition == taker {
            // The giver wrote to the new homes, and an id must not go back to a former one.
            let has_switched = self.stage().phase >= Phase::Switched;
            let has_come = has_switched && Some(&id) <= received.get(&giver);
            if has_come { Custody::Here } else { Custody::Coming(giver) }
        } else {
            Custody::Elsewhere(giver)
        }
    }

    /// Whether the directory has every id that would be its own if there were so many shares.
    pub fn has_whole_share(&self, shares: usize) -> bool {
        let (givers, takers) = self.givers_and_takers();
        let Handover { handed, received, .. } = &self.ledger.handover;
        if givers.contains(&self.partition) {
            shares == givers.len() + takers.len() || shares == givers.len() && handed.is_none()
        } else {
            shares == givers.len() + takers.len()
                && givers.iter().all(|giver| received.get(giver) == Some(&u64::MAX))
        }
    }

    /// Whether an id that this directory lists belongs to a new partition's share.
    pub fn is_leaving(&self, id: u64) -> bool {
        self.taker(id) != self.partition
    }

    /// The first id of the next stretch, if this directory has one to hand over.
    pub fn next_to_hand_over(&self) -> Option<u64> {
        let (givers, takers) = self.givers_and_takers();
        if takers.is_empty() || !givers.contains(&self.partition) {
            return None;
        }
        self.ledger.handover.handed.map_or(Some(0), |last| last.checked_add(1))
    }

    /// Whether a stretch is still in the mail.
    pub fn is_handing_over(&self) -> bool {
        self.ledger.handover.unreceipted > 0
    }

    pub(super) fn hand_over(&mut self, Stretch { last, listings }: Stretch) {
        let takers = self.givers_and_takers().1.iter();
        let mut shares: BTreeMap<_, _> = takers.map(|&taker| (taker, Vec::new())).collect();
        for (id, listing) in listings {
            assert!(!self.ledger.intents.contains_key(&id), "an id leaves between two writes");
            self.directory.replace(id, Some(listing), None);
            let share = shares.get_mut(&self.taker(id)).expect("it leaves for a new partition");
            share.push((id, listing));
        }
        self.ledger.handover.handed = Some(last);
        self.ledger.handover.unreceipted += shares.len();
        for (taker, listings) in shares {
            let stretch = Stretch { last, listings };
            let last_version = self.ledger.last_version;
            self.post(taker, Letter::TakeOver { stretch, last_version });
        }
    }

    pub(super) fn take_over(&mut self, giver: PartitionId, stretch: Stretch, last_version: u64) {
        for (id, listing) in stretch.listings {
            self.directory.replace(id, None, Some(listing));
        }
        self.ledger.last_version = self.ledger.last_version.max(last_version);
        self.ledger.handover.received.insert(giver, stretch.last);
    }

    fn giver(&self, id: u64) -> PartitionId {
        let (givers, _) = self.givers_and_takers();
        givers[directory_share(id, givers.len())]
    }

    fn taker(&self, id: u64) -> PartitionId {
        self.partitions()[directory_share(id, self.partitions().len())]
    }

    fn givers_and_takers(&self) -> (&[PartitionId], &[PartitionId]) {
        self.partitions().split_at(self.partitions().len() - self.ledger.division.new_partitions)
    }
}
