//! Lets a leader acknowledge a long vector once every live server has a list that names it.
//!
//! Otherwise all of the replicas could die with the news, and the others would vouch for their old
//! [lists](super::long_vectors). A list is identified here by the log index up to which it is right.
//! The replica waits no longer than `LONGEST_HOLD`, so nothing here needs to succeed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;
use crate::wire::{LongVectorsMessage, Message};

const DEMAND_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct ListReceipts {
    /// For the partitions that this server leads, while they hold acks.
    awaited: BTreeMap<PartitionId, Awaited>,
    /// The demands that this server's own replicas have yet to meet.
    owed: BTreeSet<(PartitionId, u64, ServerId)>,
}

#[derive(Default)]
struct Awaited {
    demanded: u64,
    demand_again_at: Moment,
    receipts: BTreeMap<ServerId, u64>,
}

impl ListReceipts {
    /// Returns the partitions for which every live server has just been told to fetch a new list.
    pub fn poll(&mut self, cx: &mut MemberContext) -> Vec<PartitionId> {
        let is_due =
            |&(id, index, _): &_| !cx.has_lease(id) || cx.partitions.listed_to(id) >= index;
        for (id, _, leader) in Vec::from_iter(self.owed.extract_if(.., is_due)) {
            if cx.has_lease(id) {
                let receipt = LongVectorsMessage::Receipt(cx.partitions.listed_to(id));
                cx.send(leader, Message::LongVectors(id, receipt));
            }
        }
        let held = BTreeMap::from_iter(cx.partitions.held_for_lists());
        self.awaited.retain(|id, _| held.contains_key(id));
        let mut told = Vec::new();
        for (id, index) in held {
            let awaited = self.awaited.entry(id).or_default();
            let is_new = std::mem::replace(&mut awaited.demanded, index) != index;
            let has = |server| awaited.receipts.get(&server).copied().unwrap_or(0);
            if is_new || cx.now >= awaited.demand_again_at {
                let demand = LongVectorsMessage::Demand(index);
                let demand = Message::LongVectors(id, demand);
                for server in cx.liveness.live_peers().filter(|&server| has(server) < index) {
                    cx.messenger.send(server, crate::Channel::Control, &demand);
                }
                awaited.demand_again_at = cx.now + DEMAND_AGAIN_AFTER;
            }
            told.extend(is_new.then_some(id));
            cx.partitions.release_acks(id, cx.liveness.live_peers().map(has).fold(index, u64::min));
        }
        told
    }

    /// Notes a demand that this server's own replica will meet.
    pub fn owe(&mut self, leader: ServerId, partition: PartitionId, index: u64) {
        self.owed.insert((partition, index, leader));
    }

    pub fn handle_receipt(&mut self, from: ServerId, partition: PartitionId, index: u64) {
        if let Some(awaited) = self.awaited.get_mut(&partition) {
            let has = awaited.receipts.entry(from).or_default();
            *has = index.max(*has);
        }
    }
}
