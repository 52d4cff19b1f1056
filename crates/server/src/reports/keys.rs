//! What a status says about API keys, and what it shows to one.

use std::collections::BTreeMap;

use trellis_api::proto::Usage;
use trellis_api::{ClusterStatus, ServerStatus};
use trellis_security::Key;

use crate::gateway::Call;
use crate::service::Service;

impl Service {
    /// This server's usage, as a call asks for it. Only a caller that needs no key is given the digest
    /// of the keys, since guesses could be tried against that.
    pub fn usage_for(&self, call: &Call) -> Usage {
        Usage {
            keys_digest: call.key().is_none().then(|| self.keys.all().digest()),
            ..self.usage()
        }
    }

    /// A key that was removed from only some servers' files still works on the others.
    pub(super) fn other_keys_warning(&self, server: u32, usage: &Usage) -> Option<String> {
        let me = self.health().server?;
        (usage.keys_digest? != self.keys.all().digest()).then(|| {
            format!(
                "servers {me} and {server} have different API keys; copy one file of keys to every server"
            )
        })
    }
}

/// Leaves only what a key that is for some collections may know. A server's counters would tell of the others.
pub fn confine(cluster: &mut ClusterStatus, key: &Key) {
    let is_own = |name: &str| key.is_for(trellis_cluster::head_name(name));
    let own_only = |all: &BTreeMap<String, f32>| {
        all.iter().filter(|(name, _)| is_own(name)).map(|(name, &it)| (name.clone(), it)).collect()
    };
    cluster.warnings.clear();
    cluster.partitions.retain(|partition| is_own(&partition.collection));
    for server in &mut cluster.servers {
        let held = cluster.partitions.iter().filter(|partition| {
            partition.replicas.contains(&server.id) || partition.read_replicas.contains(&server.id)
        });
        *server = ServerStatus {
            id: server.id,
            url: server.url.clone(),
            up: server.up,
            ready: server.ready,
            zone: server.zone.clone(),
            memory_budget_bytes: server.memory_budget_bytes,
            stored_vectors: held.map(|partition| partition.count).sum(),
            measured_recall: own_only(&server.measured_recall),
            measured_recall_error: own_only(&server.measured_recall_error),
            build: server.build.clone(),
            oldest_format: server.oldest_format,
            newest_format: server.newest_format,
            ..ServerStatus::default()
        };
    }
}
