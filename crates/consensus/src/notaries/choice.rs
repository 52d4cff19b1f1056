//! Which servers to have as notaries. Any choice is safe. It decides only which later faults make
//! this server wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_types::ServerId;
use trellis_types::format::FormatVersion;
use trellis_types::timing::SILENCE_TICKS;

use super::Committee;
use crate::outages::Outages;
use crate::peers::Peers;
use crate::probation::RequiredWitnesses;

/// With five notaries, writes and restarts both do without any two.
const MAX_NOTARIES: usize = 5;
/// So a zone, or the metadata's voters, can be lost if they include no more than this.
const MAX_LOST_TOGETHER: usize = 2;
/// A notary that is down gives way to a running server after this long.
const BRIEF_TICKS: u32 = 2;
/// It is logged as absent after this long, and a deputy is dropped. That is more than a power cut takes to
/// reach every server.
const AWAY_TICKS: u32 = 5;
/// So is one whose disk is full, or has taken this long over one sync.
const HUNG_AFTER: Duration = Duration::from_secs(2);
/// With nobody to take its place it is kept for this long, since it may return as another fails.
const LONG_TICKS: u32 = 100;

/// What is known of the other servers at one tick.
pub(crate) struct Candidates<'a> {
    pub me: ServerId,
    pub peers: &'a Peers,
    /// The servers that vote in a group of this one. They are preferred: an old disk with an old
    /// notary may go unnoticed, and two bad disks in one group are beyond the guarantees anyway.
    pub partners: BTreeSet<ServerId>,
    pub required: &'a RequiredWitnesses,
    /// Whether a server has been removed, or an operator says that it is gone for good.
    pub is_gone: &'a dyn Fn(ServerId) -> bool,
    /// After this long, the cluster gives up on a server that is down.
    pub dead_ticks: u32,
    pub outages: &'a Outages,
    /// This server is about to stop.
    pub is_leaving: bool,
    pub format: FormatVersion,
}

/// For how many ticks a notary has been down, and unable to save, while this server has taken part.
#[derive(Clone, Copy, Debug, Default)]
struct Outage {
    down_ticks: u32,
    unable_ticks: u32,
}

#[derive(Debug, Default)]
pub(super) struct Choice {
    outages: BTreeMap<ServerId, Outage>,
}

impl Choice {
    pub fn tick(&mut self, current: &Committee, peers: &Peers) {
        let count = |server| {
            let Outage { down_ticks, unable_ticks } = self.outage(server);
            let next = |is_over, ticks: u32| if is_over { 0 } else { ticks.saturating_add(1) };
            let down_ticks = next(peers.is_up(server), down_ticks);
            (
                server,
                Outage { down_ticks, unable_ticks: next(peers.can_save(server), unable_ticks) },
            )
        };
        let ailing = current.everyone().filter(|&server| !peers.can_save(server));
        self.outages = ailing.map(count).collect();
    }

    /// The best committee to follow `current`.
    pub fn successor(&mut self, current: &Committee, candidates: &Candidates) -> Committee {
        let peers = candidates.peers;
        let returned = self.outages.iter_mut().filter(|(server, _)| peers.is_up(**server));
        returned.for_each(|(_, outage)| outage.down_ticks = 0);
        let mut chosen = self.best(current, candidates);
        // Only notaries that can save could take a dropped one back.
        if current.has_write_quorum(|server| peers.can_save(server)) {
            while let Some(at) = chosen
                .iter()
                .rposition(|&server| self.is_given_up(server, chosen.len(), candidates))
            {
                chosen.remove(at);
            }
        }
        let incarnation = |server| match peers.status(server) {
            Some(peer) => (server, peer.incarnation),
            None => (server, current.incarnation_of(server).unwrap_or_default()),
        };
        let mut best = Committee::of(chosen.iter().copied().map(incarnation).collect());
        if chosen.len() == MAX_NOTARIES && candidates.format >= FormatVersion::PRECONDITIONS {
            let running = peers.listed().filter(|&server| peers.is_up(server));
            let others = running.chain(current.everyone().filter(|&server| !self.is_away(server)));
            let deputies = others.filter(|id| !chosen.contains(id) && !(candidates.is_gone)(*id));
            best.deputies = deputies.map(incarnation).collect();
            best.large_zone = large_zone(&best, peers);
        }
        best
    }

    /// Whether a notary's disk is missing what this server does.
    pub fn is_absent(&self, server: ServerId, peers: &Peers) -> bool {
        self.is_away(server)
            || peers.disk_waits().any(|(id, wait)| id == server && wait >= HUNG_AFTER)
    }

    fn is_away(&self, server: ServerId) -> bool {
        self.outage(server).down_ticks >= AWAY_TICKS
    }

    fn outage(&self, server: ServerId) -> Outage {
        self.outages.get(&server).copied().unwrap_or_default()
    }

    /// The best of the present notaries and the running servers, in order.
    fn best(&self, current: &Committee, candidates: &Candidates) -> Vec<ServerId> {
        let Candidates { peers, partners, required, is_gone, .. } = candidates;
        let RequiredWitnesses { draining, dispensable, .. } = required;
        // The first committee takes silent servers too, lest all depend on the first that is heard.
        let is_expected =
            |id| current.members.is_empty() && candidates.outages.down_ticks(id) < LONG_TICKS;
        let others = peers.listed().filter(|&id| peers.is_up(id) || is_expected(id));
        let mut pool = BTreeSet::from_iter(others.chain(current.servers()));
        // A draining notary is a spare for as long as it runs. It goes sooner if its removal would leave no
        // quorum, and the others would be a quorum of their own.
        let able = |id| peers.can_save(id) && !draining.contains(&id);
        let is_kept = current.has_write_quorum(able)
            || 2 * current.count(able) < current.count(|id| !draining.contains(&id));
        let stays = |id| partners.contains(&id) || is_kept && current.members.contains_key(&id);
        pool.retain(|&id| !is_gone(id) && (!draining.contains(&id) || stays(id)));

        // Partners give way to other servers only if that lets the dispensable ones be lost.
        let spared = pool.difference(dispensable).count();
        let allowances = [MAX_LOST_TOGETHER, 0].into_iter();
        let pick = |allowance| self.pick(pool.clone(), allowance, current, candidates);
        (allowances.filter(|_| spared >= MAX_NOTARIES - MAX_LOST_TOGETHER).map(pick))
            .find(|chosen| count_among(chosen, dispensable) <= MAX_LOST_TOGETHER)
            .unwrap_or_else(|| pick(MAX_NOTARIES))
    }

    /// The best of `pool`, in order. After `allowance` dispensable servers, others come first.
    fn pick(
        &self,
        mut pool: BTreeSet<ServerId>,
        allowance: usize,
        current: &Committee,
        candidates: &Candidates,
    ) -> Vec<ServerId> {
        let Candidates { me, peers, partners, required, .. } = candidates;
        let RequiredWitnesses { draining, dispensable, .. } = required;
        let mut chosen = Vec::new();
        while chosen.len() < MAX_NOTARIES {
            let at_risk = count_among(&chosen, dispensable);
            let drawbacks = |server: &ServerId| {
                let Outage { down_ticks, unable_ticks } = self.outage(*server);
                let is_new = !current.members.contains_key(server);
                let in_zone = chosen.iter().filter(|&&other| peers.are_together(other, *server));
                let gravest_first = [
                    down_ticks >= LONG_TICKS,
                    in_zone.count() >= MAX_LOST_TOGETHER,
                    down_ticks >= BRIEF_TICKS,
                    if is_new { !peers.can_save(*server) } else { unable_ticks >= SILENCE_TICKS },
                    draining.contains(server),
                    dispensable.contains(server) && at_risk >= allowance,
                    !partners.contains(server),
                    dispensable.contains(server),
                    is_new,
                ];
                // Ties go to the servers that follow this one, which spreads the work.
                (gravest_first, server.0.wrapping_sub(me.0))
            };
            let Some(best) = pool.iter().copied().min_by_key(drawbacks) else { break };
            pool.remove(&best);
            chosen.push(best);
        }
        chosen
    }

    /// Whether a committee of `size` is better off without a notary that nobody can replace.
    fn is_given_up(&self, server: ServerId, size: usize, candidates: &Candidates) -> bool {
        let (peers, down_ticks) = (candidates.peers, self.outage(server).down_ticks);
        match size {
            ..=1 => false,
            // One fewer leaves the write quorum as it is, and spares a restart one answer. A server
            // whose connection has closed has probably stopped.
            2 | 4 if candidates.is_leaving => !peers.is_heard(server),
            2 | 4 if peers.has_hung_up(server) => down_ticks >= BRIEF_TICKS,
            // Three are the fewest of which a restart can do without any one.
            3 => candidates.outages.down_ticks(server) >= candidates.dead_ticks.max(LONG_TICKS),
            _ => down_ticks >= LONG_TICKS,
        }
    }
}

/// The servers of a zone that a restart could do without, were it not a write quorum with deputies.
fn large_zone(committee: &Committee, peers: &Peers) -> BTreeSet<ServerId> {
    let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
    for (zone, server) in committee.everyone().filter_map(|id| Some((peers.zones.get(&id)?, id))) {
        zones.entry(zone).or_default().insert(server);
    }
    let is_large = |zone: &BTreeSet<ServerId>| {
        let is_inside = |server| zone.contains(&server);
        committee.has_quorum_with_deputies(is_inside) && !committee.has_quorum_of_members(is_inside)
    };
    zones.into_values().find(is_large).unwrap_or_default()
}

fn count_among(servers: &[ServerId], set: &BTreeSet<ServerId>) -> usize {
    servers.iter().filter(|server| set.contains(server)).count()
}
