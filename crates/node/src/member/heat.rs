//! Tells the leader of the metadata where searches go, and there gives hot partitions readers.

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::readers::{Heat, ReplicaUsage, Usage};
use trellis_types::ServerId;

use super::{Member, ROUNDS_EVERY};
use crate::wire::Message;

impl Member {
    /// Says what has happened since it was last called.
    pub(super) fn take_usage(&self) -> Usage {
        let replica = |&id| {
            let turns = self.cx.partitions.index(id)?.take_turns();
            Some((
                id,
                ReplicaUsage { turns, memory_bytes: self.cx.partitions.figures(id)?.memory_bytes },
            ))
        };
        let replicas = self.replicas.all().keys().filter_map(replica).collect();
        Usage { load_percent: (100.0 * self.search_load) as u8, replicas }
    }

    pub(super) fn report_usage(&mut self, usage: Usage) {
        match self.cx.groups.leader(METADATA_GROUP) {
            Some(leader) if leader == self.cx.me => {
                self.heat.record(leader, usage);
                self.plan_readers();
            }
            leader => {
                self.heat = Heat::default();
                if let Some(leader) = leader {
                    self.cx.send(leader, Message::Usage(usage));
                }
            }
        }
    }

    pub(super) fn handle_usage(&mut self, from: ServerId, usage: Usage) {
        if self.cx.metadata.servers.contains_key(&from) {
            self.heat.record(from, usage);
        }
    }

    fn plan_readers(&mut self) {
        let mut heat = std::mem::take(&mut self.heat);
        let commands = heat.plan(&self.cx.metadata, &self.cx, ROUNDS_EVERY);
        self.heat = heat;
        self.changes.propose_plan(&mut self.cx, commands);
    }
}
