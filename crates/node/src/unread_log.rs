//! A server whose log gives read errors, while its enrolment can be read.
//!
//! That may be a bad sector, or trouble that will pass, perhaps on several servers at once. So the
//! server keeps trying, and listens. It gives up its log only when the errors have lasted, and its
//! peers' heartbeats show that each of its groups goes on without it, and so can rebuild it.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_cluster::ClusterId;
use trellis_types::{Moment, PartitionId, format};

use crate::enrolment::Enrolment;
use crate::wire::{Envelope, Message};

/// This is much longer than a leader takes to notice that it has no majority.
const PATIENCE: Duration = Duration::from_secs(5);
const LEADER_IS_RECENT_FOR: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct UnreadLog {
    cluster: ClusterId,
    since: Moment,
    /// The server's groups, and when a peer last said that it leads each.
    led_at: BTreeMap<PartitionId, Option<Moment>>,
}

impl UnreadLog {
    /// `stored` are the partitions that have files here. The server may vote in them although the placement
    /// has given it up.
    pub fn new(enrolment: &Enrolment, stored: &[PartitionId], now: Moment) -> Self {
        let Enrolment { server, metadata } = enrolment;
        let is_own = |&id: &_| stored.contains(&id) || metadata.placement(id).contains(server);
        let own = metadata.groups().filter(is_own);
        Self { cluster: metadata.cluster, since: now, led_at: own.map(|id| (id, None)).collect() }
    }

    pub fn handle_message(&mut self, mut bytes: &[u8], now: Moment) {
        let Ok(Envelope::Messages(header)) = format::take(&mut bytes) else { return };
        while header.cluster == self.cluster
            && let Ok(message) = format::take(&mut bytes)
        {
            let Message::Consensus(packet) = message else { continue };
            for group in packet.led_groups() {
                self.led_at.entry(group).and_modify(|at| *at = Some(now));
            }
        }
    }

    pub fn may_give_up(&self, now: Moment) -> bool {
        let is_led = |at: &Option<Moment>| at.is_some_and(|at| now < at + LEADER_IS_RECENT_FOR);
        now >= self.since + PATIENCE && self.led_at.values().all(is_led)
    }
}
