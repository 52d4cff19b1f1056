//! Which servers to have as notaries. Any choice is safe. It decides only which later faults make
//! this server wait.

use std::collections::{BTreeMap, BTreeSet};

use trellis_types::ServerId;
use trellis_types::format::FormatVersion;
use trellis_types::timing::SILENCE_TICKS;

use super::committee::{Committee, Committees, FULL_SIZE};
use crate::outages::Outages;
use crate::peers::Peers;
use crate::probation::RequiredWitnesses;
use crate::witness::Witness;

/// A committee has deputies if it has at least this many members. It is of full size only if that leaves one,
/// so that any minority of the cluster may still die.
const LEAST_WITH_DEPUTIES: usize = FULL_SIZE - 1;
/// In a cluster of at least this size, a restart does without one zone of three.
const SPARES_A_ZONE_FROM: usize = 12;
/// A zone, or the metadata's voters, can be lost if they include no more than this.
const MAX_LOST_TOGETHER: usize = 2;
/// A notary that is down gives way to a running server after this long.
const BRIEF_TICKS: u32 = 2;
/// A notary or a deputy that has been down for this long is absent.
const AWAY_TICKS: u32 = 5;
/// A deputy, or a notary with nobody to take its place, is kept for this long. It may return as another fails, as when a
/// power cut takes a few seconds to reach every server.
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
    pub outages: &'a Outages,
    pub witness: &'a Witness,
    pub format: FormatVersion,
    /// This server is about to stop.
    pub is_leaving: bool,
}

impl Candidates<'_> {
    fn may_return(&self, server: ServerId) -> bool {
        self.outages.down_ticks(server) < LONG_TICKS
    }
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
    pub fn tick(&mut self, committees: &Committees, peers: &Peers) {
        let count = |server| {
            let Outage { down_ticks, unable_ticks } = self.outage(server);
            let next = |is_over, ticks: u32| if is_over { 0 } else { ticks.saturating_add(1) };
            let down_ticks = next(peers.is_up(server), down_ticks);
            (
                server,
                Outage { down_ticks, unable_ticks: next(peers.can_save(server), unable_ticks) },
            )
        };
        let everyone = committees.both().flat_map(Committee::everyone);
        let ailing = everyone.filter(|&server| !peers.can_save(server));
        self.outages = ailing.map(count).collect();
    }

    /// The best committee to follow `current`, which may be on its way to `next`.
    pub fn successor(
        &mut self,
        current: &Committee,
        next: Option<&Committee>,
        candidates: &Candidates,
    ) -> Committee {
        let peers = candidates.peers;
        let returned = self.outages.iter_mut().filter(|(server, _)| peers.is_up(**server));
        returned.for_each(|(_, outage)| outage.down_ticks = 0);
        let mut chosen = self.best(current, next, candidates);
        if current.has_write_quorum(|server| peers.is_up(server)) {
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
        if chosen.len() >= LEAST_WITH_DEPUTIES {
            let running = peers.listed().filter(|&server| peers.is_up(server));
            let others =
                running.chain(current.everyone().filter(|&id| self.keeps_deputy(id, candidates)));
            let deputies = others.filter(|id| !chosen.contains(id) && !(candidates.is_gone)(*id));
            best.deputies = deputies.map(incarnation).collect();
            leave_out_tying_deputy(&mut best, peers);
            best.large_zone = large_zone(&best, peers);
        }
        if candidates.format >= FormatVersion::WHOLE_WRITES {
            best.absent = self.absent(&best, peers);
            let is_dropped =
                |id| peers.is_listed(id) && !peers.is_up(id) && best.incarnation_of(id).is_none();
            best.embargoed =
                candidates.witness.known_at_first_hand().filter(|it| is_dropped(it.0)).collect();
        }
        best
    }

    /// The servers that are away, if they and one more would be a write quorum, and the rest could bear a further loss.
    fn absent(&self, committee: &Committee, peers: &Peers) -> BTreeSet<ServerId> {
        let away = BTreeSet::from_iter(committee.everyone().filter(|&id| self.is_away(id)));
        let (size, members_away) =
            (committee.everyone().count(), committee.count(|id| away.contains(&id)));
        let is_nearly_a_quorum =
            members_away + 1 >= committee.write_quorum.into() || 2 * (away.len() + 1) >= size;
        let spares_each_zone = size + 1 < SPARES_A_ZONE_FROM
            || zones_of(committee, peers).all(|zone| size - zone.union(&away).count() >= 2);
        let is_bearable = committee.members.len() >= LEAST_WITH_DEPUTIES
            && committee.members.len() - members_away >= 2
            && spares_each_zone;
        if is_nearly_a_quorum && is_bearable { away } else { BTreeSet::new() }
    }

    /// Before format 10 no committee lists the absent, so a deputy that was kept for long would hold up restarts.
    fn keeps_deputy(&self, server: ServerId, candidates: &Candidates) -> bool {
        match candidates.format >= FormatVersion::WHOLE_WRITES {
            true => candidates.may_return(server),
            false => !self.is_away(server),
        }
    }

    fn is_away(&self, server: ServerId) -> bool {
        self.outage(server).down_ticks >= AWAY_TICKS
    }

    fn outage(&self, server: ServerId) -> Outage {
        self.outages.get(&server).copied().unwrap_or_default()
    }

    /// The best of the present notaries and the running servers, in order.
    fn best(
        &self,
        current: &Committee,
        next: Option<&Committee>,
        candidates: &Candidates,
    ) -> Vec<ServerId> {
        let Candidates { peers, partners, required, is_gone, .. } = candidates;
        let RequiredWitnesses { draining, dispensable, .. } = required;
        // The first committee takes silent servers too, lest all depend on the first that is heard.
        let is_expected = |id| current.members.is_empty() && candidates.may_return(id);
        let others = peers.listed().filter(|&id| peers.is_up(id) || is_expected(id));
        let mut pool = BTreeSet::from_iter(others.chain(current.servers()));
        // A draining notary is a spare for as long as it runs. It goes sooner if its removal would leave no
        // quorum, and the others would be a quorum of their own.
        let able = |id| peers.can_save(id) && !draining.contains(&id);
        let is_kept = current.has_write_quorum(able)
            || 2 * current.count(able) < current.count(|id| !draining.contains(&id));
        let stays = |id| partners.contains(&id) || is_kept && current.members.contains_key(&id);
        pool.retain(|&id| !is_gone(id) && (!draining.contains(&id) || stays(id)));

        let is_kept_deputy = |&&id: &&ServerId| {
            !peers.is_up(id)
                && !is_gone(id)
                && self.keeps_deputy(id, candidates)
                && candidates.format >= FormatVersion::WHOLE_WRITES
        };
        let kept_deputies = current.deputies.keys().filter(is_kept_deputy).count();
        let size =
            if pool.len() + kept_deputies > FULL_SIZE { FULL_SIZE } else { LEAST_WITH_DEPUTIES };
        // Partners give way to other servers only if that lets the dispensable ones be lost.
        let spared = pool.difference(dispensable).count();
        let allowances = [MAX_LOST_TOGETHER, 0].into_iter();
        // A new notary's disk is busy with the very change that adds it, which is no reason to pick another.
        let incumbents = next.unwrap_or(current);
        let pick = |allowance| self.pick(pool.clone(), size, allowance, incumbents, candidates);
        (allowances.filter(|_| spared >= size - MAX_LOST_TOGETHER).map(pick))
            .find(|chosen| count_among(chosen, dispensable) <= MAX_LOST_TOGETHER)
            .unwrap_or_else(|| pick(size))
    }

    /// The best `size` of `pool`, in order. After `allowance` dispensable servers, others come first.
    fn pick(
        &self,
        mut pool: BTreeSet<ServerId>,
        size: usize,
        allowance: usize,
        incumbents: &Committee,
        candidates: &Candidates,
    ) -> Vec<ServerId> {
        let Candidates { me, peers, partners, required, .. } = candidates;
        let RequiredWitnesses { draining, dispensable, .. } = required;
        let mut chosen = Vec::new();
        while chosen.len() < size {
            let at_risk = count_among(&chosen, dispensable);
            let drawbacks = |server: &ServerId| {
                let Outage { down_ticks, unable_ticks } = self.outage(*server);
                let is_new = !incumbents.members.contains_key(server);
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
            // After a power cut, a restart would wait for every one of so few. A server whose
            // connection has closed has probably stopped.
            2..=4 if candidates.is_leaving => !peers.is_heard(server),
            2..=4 if peers.has_hung_up(server) => down_ticks >= BRIEF_TICKS,
            _ => !candidates.may_return(server),
        }
    }
}

fn zones_of(
    committee: &Committee,
    peers: &Peers,
) -> impl Iterator<Item = BTreeSet<ServerId>> + use<> {
    let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
    for (zone, server) in committee.everyone().filter_map(|id| Some((peers.zones.get(&id)?, id))) {
        zones.entry(zone.clone()).or_default().insert(server);
    }
    zones.into_values()
}

/// If a zone and one more server are exactly half, as among thirteen servers, a restart without that zone would
/// have no witness to spare. With one deputy fewer from that zone, it has.
fn leave_out_tying_deputy(committee: &mut Committee, peers: &Peers) {
    let size = committee.everyone().count();
    let ties = |zone: &BTreeSet<_>| size + 1 >= SPARES_A_ZONE_FROM && 2 * (zone.len() + 1) == size;
    let tying = zones_of(committee, peers).find(ties).unwrap_or_default();
    tying.iter().rev().find_map(|server| committee.deputies.remove(server));
}

/// The servers of a zone that a restart could do without, were it not a write quorum with deputies.
fn large_zone(committee: &Committee, peers: &Peers) -> BTreeSet<ServerId> {
    let is_large = |zone: &BTreeSet<ServerId>| {
        let is_inside = |server| zone.contains(&server);
        committee.has_quorum_with_deputies(is_inside) && !committee.has_quorum_of_members(is_inside)
    };
    zones_of(committee, peers).find(is_large).unwrap_or_default()
}

fn count_among(servers: &[ServerId], set: &BTreeSet<ServerId>) -> usize {
    servers.iter().filter(|server| set.contains(server)).count()
}
