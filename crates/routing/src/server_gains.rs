//! Chooses between the servers that hold a partition: by how much of what a search needs each one
//! holds, and by how busy it is.

use std::time::Duration;

use trellis_types::{PartitionId, ServerId};

use crate::RoutingLayout;

/// A backlog of this many counts for as much as going from idle to fully loaded.
const SEARCHES_PER_LOAD: f32 = 15.0;
/// Beyond this a server is turning searches away, and one is as bad as another.
const MAX_BACKLOG: u32 = 200;
/// News counts for half at this age. A server that is avoided sends none, and must be tried again.
const HALF_STALE: Duration = Duration::from_millis(50);

/// What there is to gain at each server: the sum over the partitions that it holds.
pub struct ServerGains {
    gains: Vec<(ServerId, f32)>,
    total: f32,
}

impl ServerGains {
    pub fn new(layout: &RoutingLayout, partitions: &[(PartitionId, f32)]) -> Self {
        let mut gains = Vec::with_capacity(3 * partitions.len());
        for &(partition, gain) in partitions {
            layout.servers_of(partition).iter().for_each(|&server| add(&mut gains, server, gain));
        }
        Self { gains, total: partitions.iter().map(|(_, gain)| gain).sum() }
    }

    pub fn total(&self) -> f32 {
        self.total
    }

    pub fn gain_at(&self, server: ServerId) -> f32 {
        self.gains.iter().find(|&&(known, _)| known == server).map_or(0.0, |&(_, gain)| gain)
    }

    /// The server with the largest share of the gain, once its preference is added. One that has no
    /// preference is not usable.
    pub fn best_of(
        &self,
        servers: &[ServerId],
        preference: impl Fn(ServerId) -> Option<f32>,
    ) -> Option<ServerId> {
        let merit =
            |&server| Some((server, self.gain_at(server) / self.total + preference(server)?));
        // Often all replicas hold all that there is to gain. The total's last digits then draw lots.
        let (front, back) = servers.split_at(self.total.to_bits() as usize % servers.len().max(1));
        let best = back.iter().chain(front).filter_map(merit).max_by(|a, b| a.1.total_cmp(&b.1));
        best.map(|(server, _)| server)
    }
}

/// What a server's load score counts for, as a share of the gain in sight.
pub fn preference(load_score: f32) -> f32 {
    -0.3 * load_score
}

/// A server's load from 0 to 1, raised by a backlog that was heard of `age` ago.
pub(crate) fn load_score(load: f32, backlog: u32, age: Duration) -> f32 {
    let freshness = 1.0 / (1.0 + age.div_duration_f32(HALF_STALE));
    load.clamp(0.0, 1.0) + freshness * backlog.min(MAX_BACKLOG) as f32 / SEARCHES_PER_LOAD
}

/// Adds to an entry in a short list.
pub fn add<K: PartialEq>(gains: &mut Vec<(K, f32)>, key: K, gain: f32) {
    match gains.iter_mut().find(|(known, _)| *known == key) {
        Some((_, sum)) => *sum += gain,
        None => gains.push((key, gain)),
    }
}
