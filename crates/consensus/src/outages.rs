//! For how long each server has been down, even from before this one started.
//!
//! Heartbeats carry the counts, and a server that has just started takes them over. Otherwise every restart
//! would put off the moment at which a dead server is given up.

use std::collections::BTreeMap;

use trellis_types::ServerId;

use crate::peers::Peers;

/// By this tick of a boot, every running server has been heard.
const ADOPTING_TICK: u64 = 20;

#[derive(Debug, Default)]
pub(crate) struct Outages {
    down_ticks: BTreeMap<ServerId, u32>,
    has_adopted: bool,
}

impl Outages {
    /// `tick` counts from the start of this boot.
    pub fn tick(&mut self, tick: u64, peers: &Peers) {
        let count = |server| {
            let own = self.down_ticks(server).saturating_add(1);
            let adopts = tick == ADOPTING_TICK && u64::from(own) == tick;
            // A longer count may come of a broken link.
            let least = adopts.then(|| peers.reported_outages(server).min()).flatten();
            (server, own.max(least.unwrap_or(0)))
        };
        self.down_ticks = peers.listed().filter(|&id| !peers.is_up(id)).map(count).collect();
        self.has_adopted = tick >= ADOPTING_TICK;
    }

    pub fn down_ticks(&self, server: ServerId) -> u32 {
        self.down_ticks.get(&server).copied().unwrap_or(0)
    }

    /// The counts that other servers may take over.
    pub fn report(&self) -> Vec<(ServerId, u32)> {
        self.down_ticks.iter().filter(|_| self.has_adopted).map(|(&id, &n)| (id, n)).collect()
    }
}
