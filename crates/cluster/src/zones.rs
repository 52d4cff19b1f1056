//! The rules that keep a partition's voters spread over zones.
//!
//! A vote may pass only to a server in the same zone, or in a zone that the partition lacks. No
//! zone then gains a majority of the voters, so a zone whose loss the partition could survive
//! before a move, it can survive afterwards. A server with no zone counts as the only server of its
//! own zone.

use trellis_types::{PartitionId, ServerId};

use crate::{Metadata, REPLICAS};

impl Metadata {
    /// How many distinct zones these servers are in, up to `REPLICAS`.
    pub fn spread(&self, servers: &[ServerId]) -> usize {
        let firsts =
            (0..servers.len()).filter(|&at| self.in_zone_of(servers[at], &servers[..at]) == 0);
        firsts.take(REPLICAS).count()
    }

    /// Whether every partition could move onto `servers` by moves that `may_move` allows.
    pub fn can_keep_spread_on(&self, servers: &[ServerId]) -> bool {
        // With fewer than three zones to choose from, each replica has to stay within its own.
        let fits = |&id: &PartitionId| {
            let needed = |server| self.in_zone_of(server, self.voters(id)).max(1);
            self.placement(id).iter().all(|&s| needed(s) <= self.in_zone_of(s, servers))
        };
        self.spread(servers) == REPLICAS || self.partitions.keys().all(fits)
    }

    /// Pairs each of these servers with its zone. A server that has been removed is left out: a
    /// list of the servers that are up can be older than the metadata.
    pub fn with_zones(&self, servers: &[ServerId]) -> Vec<(ServerId, Option<&str>)> {
        let with_zone = |id: &ServerId| Some((*id, self.servers.get(id)?.zone.as_deref()));
        servers.iter().filter_map(with_zone).collect()
    }

    /// Whether `to` may take the place of `from` among `voters`.
    pub(crate) fn may_move(&self, voters: &[ServerId], from: ServerId, to: ServerId) -> bool {
        self.share_zone(from, to) || self.in_zone_of(to, voters) == 0
    }

    /// How many servers of a placement, apart from `except`, are in the zone of `server`.
    pub(crate) fn crowding(
        &self,
        placement: &[ServerId],
        server: ServerId,
        except: ServerId,
    ) -> usize {
        placement.iter().filter(|&&other| other != except && self.share_zone(server, other)).count()
    }

    pub(crate) fn in_zone_of(&self, server: ServerId, servers: &[ServerId]) -> usize {
        servers.iter().filter(|&&other| self.share_zone(server, other)).count()
    }

    pub(crate) fn share_zone(&self, a: ServerId, b: ServerId) -> bool {
        let zone = |id| self.servers.get(&id).and_then(|server| server.zone.as_ref());
        a == b || zone(a).is_some_and(|own| zone(b) == Some(own))
    }
}
