//! Reports each server's search load to the leader of the metadata, which uses the reports to give
//! hot partitions read replicas. The reports also have the replicas' sizes, which every server needs.

use std::collections::BTreeSet;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::read_replicas::{Heat, Policy, ReplicaUsage, Usage};
use trellis_cluster::standing::{Basis, Choice};
use trellis_consensus::MAX_PROMPT_SERVERS;
use trellis_types::ServerId;
use trellis_types::format::FormatVersion;

use super::changes::MetadataChanges;
use super::replicas::Replicas;
use super::{MemberContext, ROUNDS_EVERY, balance, standing};
use crate::Channel;
use crate::wire::Message;

/// In a large cluster, so many peers in turn get each round's report, beside the metadata's leader.
const REPORTS_PER_ROUND: usize = 25;

#[derive(Default)]
pub struct UsageReports {
    /// The share of the search threads' time that clients' searches take. Other load is left out,
    /// since read replicas would not relieve it.
    search_load: f32,
    /// As the metadata's leader: what the servers have reported.
    heat: Heat,
    /// Whether a job is choosing standing read replicas.
    is_choosing: bool,
    rounds: usize,
    /// The latest report, and the peers to which it goes with their next heartbeats.
    latest: Option<Usage>,
    owed: BTreeSet<ServerId>,
}

impl UsageReports {
    pub fn set_search_load(&mut self, load: f32) {
        self.search_load = load;
    }

    pub fn search_load(&self) -> f32 {
        self.search_load
    }

    /// Returns this server's usage since the last call.
    pub fn take_own(&self, cx: &MemberContext, replicas: &Replicas) -> Usage {
        let sized = |bytes| if cx.format >= FormatVersion::EVIDENCE { bytes } else { 0 };
        let replica = |&id| {
            let visits = cx.partitions.index(id)?.take_visits();
            let memory_bytes = cx.partitions.figures(id)?.memory_bytes;
            let record_bytes = sized(cx.partitions.index(id)?.read().records.segment_bytes());
            Some((id, ReplicaUsage { visits, memory_bytes, record_bytes }))
        };
        let replicas = replicas.all().keys().filter_map(replica).collect();
        Usage {
            load_percent: (100.0 * self.search_load) as u8,
            replicas,
            free_disk_bytes: sized(cx.free_disk_bytes),
            reserved_disk_bytes: match cx.format >= FormatVersion::WHOLE_WRITES {
                true => cx.config.reserved_disk_bytes,
                false => 0,
            },
        }
    }

    pub fn report(&mut self, cx: &mut MemberContext, changes: &mut MetadataChanges, usage: Usage) {
        cx.sizes.end_round(&cx.metadata);
        cx.sizes.record(cx.me, &usage);
        let message = Message::Usage(usage.clone());
        let (servers, leader) = (cx.metadata.servers.len(), cx.groups.leader(METADATA_GROUP));
        let period = if servers > MAX_PROMPT_SERVERS { servers / REPORTS_PER_ROUND } else { 1 };
        self.rounds += 1;
        self.latest = Some(usage.clone());
        self.owed.retain(|&to| cx.liveness.is_up(to));
        for to in cx.liveness.live_peers() {
            if period == 1 || Some(to) == leader {
                cx.messenger.send(to, Channel::Control, &message);
            } else if (self.rounds + (to.0 + cx.me.0) as usize).is_multiple_of(period) {
                self.owed.insert(to);
            }
        }
        if cx.leads(METADATA_GROUP) {
            self.heat.record(cx.me, usage);
            let policy = Policy {
                reach: if cx.format >= FormatVersion::EVIDENCE { cx.config.reach } else { 0.0 },
                rebuild_after: cx.config.rebuild_after,
                is_at_rest: !balance::is_sharing_out(cx),
            };
            changes.propose_plan(cx, self.heat.plan(&cx.metadata, cx, ROUNDS_EVERY, policy));
            if changes.is_idle(cx) && policy.is_at_rest && !self.is_choosing {
                self.is_choosing = standing::begin_choice(cx, &self.heat.standing);
            }
            return;
        }
        self.heat = Heat::default();
    }

    pub fn handle_choice(
        &mut self,
        cx: &mut MemberContext,
        changes: &mut MetadataChanges,
        basis: Basis,
        choice: Choice,
    ) {
        self.is_choosing = false;
        if let Some(command) = self.heat.standing.choose(basis, choice) {
            changes.propose(cx, None, command);
        }
    }

    /// Adds the latest report to this turn's heartbeats, for the peers that are owed one.
    pub fn send_owed(&mut self, cx: &mut MemberContext) {
        let Some(usage) = &self.latest else { return };
        for to in Vec::from_iter(cx.messenger.addressees().filter(|to| self.owed.remove(to))) {
            cx.messenger.send(to, Channel::Control, &Message::Usage(usage.clone()));
        }
    }

    pub fn handle_report(&mut self, cx: &mut MemberContext, from: ServerId, usage: Usage) {
        if cx.metadata.servers.contains_key(&from) {
            cx.sizes.record(from, &usage);
            self.heat.record(from, usage);
        }
    }
}
