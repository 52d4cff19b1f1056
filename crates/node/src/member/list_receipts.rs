//! Lets a leader acknowledge a long vector once every live server has a list that names it.
//!
//! Otherwise all of the replicas could die with the news, and the others would vouch for their old
//! [lists](super::long_vectors). A list is identified here by the log index up to which it is right.
//! The replica waits no longer than `LONGEST_HOLD`, so nothing here needs to succeed.
//!
//! While lengths keep growing, every write is held. A server that was late for one is therefore
//! *excused* for a while: it is still told of each list, but like a dead one it is not waited for.
//! It would get the list from the others, so excuses count only while half of the servers that have no
//! replica are still waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_types::timing::LONGEST_HOLD;
use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;
use crate::wire::{LongVectorsMessage, Message};

const DEMAND_AGAIN_AFTER: Duration = Duration::from_millis(50);
const LATE_AFTER: Duration = LONGEST_HOLD.checked_div(2).unwrap();
const EXCUSED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct ListReceipts {
    /// For the partitions that this server leads, while they hold acks.
    awaited: BTreeMap<PartitionId, Awaited>,
    /// The demands that this server's own replicas have yet to meet.
    owed: BTreeSet<(PartitionId, u64, ServerId)>,
    /// The servers that are not waited for, and until when.
    excused: BTreeMap<ServerId, Moment>,
}

#[derive(Default)]
struct Awaited {
    demanded: u64,
    demand_again_at: Moment,
    receipts: BTreeMap<ServerId, u64>,
    timed: Option<Timed>,
}

/// One demand at a time is timed. Those who are late for it are excused once its hold has ended.
struct Timed {
    index: u64,
    late_at: Moment,
    late: BTreeSet<ServerId>,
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
        self.excused.retain(|_, until| cx.now < *until);
        for (id, awaited) in &mut self.awaited {
            let is_over = |timed: &mut Timed| held.get(id).is_none_or(|h| *h.start() > timed.index);
            let late = awaited.timed.take_if(is_over).into_iter().flat_map(|timed| timed.late);
            self.excused.extend(late.map(|server| (server, cx.now + EXCUSED_FOR)));
        }
        self.awaited.retain(|id, _| held.contains_key(id));
        let mut told = Vec::new();
        for (id, indexes) in held {
            let index = *indexes.end();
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
            let is_excused = |server: &ServerId| self.excused.contains_key(server);
            let voters = cx.metadata.voters(id);
            let outsiders = || cx.liveness.live_peers().filter(|server| !voters.contains(server));
            let needs_all = 2 * outsiders().filter(is_excused).count() > outsiders().count();
            let needed = || cx.liveness.live_peers().filter(|id| needs_all || !is_excused(id));
            let late_at = cx.now + LATE_AFTER;
            let timed =
                awaited.timed.get_or_insert(Timed { index, late_at, late: BTreeSet::new() });
            if cx.now >= timed.late_at {
                timed.late.extend(needed().filter(|&server| has(server) < timed.index));
            }
            cx.partitions.release_acks(id, needed().map(has).fold(index, u64::min));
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
