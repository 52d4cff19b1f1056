//! For how long each server has been down, even from before this one started.
//!
//! Heartbeats carry the counts, and a server takes over those of the outages whose beginning it missed.
//! Otherwise every restart would put off the moment at which a dead server is given up.

use std::collections::BTreeMap;

use trellis_types::ServerId;
use trellis_types::timing::{DISTANT_HEARTBEAT_TICKS, SILENCE_TICKS};

use crate::peers::Peers;

/// After so long among peers, a count that none of them has bettered is the best that there is.
const SETTLING_TICKS: u32 = 20;
/// The silence of a server that shares no group is noticed later than a neighbour's, and up to this much of the delay
/// counts as part of its outage. Where heartbeats are rarer still, it may well have been running for the rest.
const MAX_LATE_TICKS: u32 = 2 * (DISTANT_HEARTBEAT_TICKS - 1);

#[derive(Clone, Copy, Debug, Default)]
struct Outage {
    ticks: u32,
    began_before_boot: bool,
    /// Other servers may take the count over.
    is_reported: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Outages {
    outages: BTreeMap<ServerId, Outage>,
    /// The ticks of this boot in which some peer was up.
    accompanied_ticks: u32,
}

impl Outages {
    pub fn tick(&mut self, is_first: bool, peers: &Peers) {
        let is_accompanied = peers.listed().any(|server| peers.is_up(server));
        self.accompanied_ticks = self.accompanied_ticks.saturating_add(is_accompanied.into());
        let count = |server| {
            let ticks =
                peers.silent_ticks(server).saturating_sub(SILENCE_TICKS).min(MAX_LATE_TICKS);
            let new = Outage { ticks, began_before_boot: is_first, is_reported: !is_first };
            let mut outage = self.outages.get(&server).copied().unwrap_or(new);
            // A longer count may come of a broken link.
            let least = outage.began_before_boot.then(|| peers.reported_outages(server).min());
            let least = least.flatten();
            outage.ticks = outage.ticks.saturating_add(1).max(least.unwrap_or(0));
            outage.is_reported |= least.is_some() || self.accompanied_ticks >= SETTLING_TICKS;
            (server, outage)
        };
        self.outages = peers.listed().filter(|&id| !peers.is_up(id)).map(count).collect();
    }

    pub fn down_ticks(&self, server: ServerId) -> u32 {
        self.outages.get(&server).map_or(0, |outage| outage.ticks)
    }

    pub fn report(&self) -> Vec<(ServerId, u32)> {
        let reported = self.outages.iter().filter(|(_, outage)| outage.is_reported);
        reported.map(|(&server, outage)| (server, outage.ticks)).collect()
    }
}
