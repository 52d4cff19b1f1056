//! Where the baton goes next. It goes on while the [gains](crate::handoff::gain) of the partitions that it
//! has not been to are worth a hand-off.

use serde::{Deserialize, Serialize};
use trellis_routing::{RoutingLayout, ServerGains, preference};
use trellis_types::{PartitionId, ServerId};

use crate::baton::Baton;
use crate::handoff::gain::WORTH_A_HAND_OFF;
use crate::rerank::sifting;

/// An unreachable partition makes the reply partial if it and the partitions of lower gain hold
/// this share of the allowance. The threshold is below the one for a hand-off, because in a healthy
/// cluster some holder might have searched the partition without one.
const MISSED_SHARE: f32 = 0.5;
/// The preference for this server itself, as a share of the total gain. Staying saves a hand-off.
const STAYING: f32 = 0.15;
/// The penalty for a server that the baton avoids. It outweighs any difference in gain, and any
/// ordinary difference in load score.
const AVOIDED: f32 = 10.0;
/// The preference for staying of a search that would lose its [cursors](crate::consistency::forwarded_hit) by leaving.
const STAYING_FOR_CURSORS: f32 = AVOIDED / 2.0;
/// The most servers that pass one visit on.
const MOST_DIVERSIONS: usize = 2;

/// The servers that a baton is kept away from.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Detours {
    /// Servers that have lost a baton of this search, or given one up.
    pub ruled_out: Vec<ServerId>,
    /// Servers to use only when no other will do.
    pub avoid: Vec<ServerId>,
    /// Servers on which a visit made no progress, each with a partition for which the baton was
    /// sent there.
    pub fruitless: Vec<(ServerId, PartitionId)>,
    /// Servers that were too busy for the next visit, and have [passed it on](divert).
    pub diverted_by: Vec<ServerId>,
}

impl Detours {
    /// Whether the baton may go to `server` for the sake of `partition`.
    pub fn allows(&self, server: ServerId, partition: PartitionId) -> bool {
        !self.ruled_out.contains(&server) && !self.fruitless.contains(&(server, partition))
    }

    pub fn avoid_server(&mut self, server: ServerId) {
        if !self.avoid.contains(&server) {
            self.avoid.push(server);
        }
    }
}

/// Chooses another replica to make the visit that `baton` has come here for. `load_score` is `None`
/// for a server that is down or ejected.
pub(crate) fn divert(
    baton: &Baton,
    layout: &RoutingLayout,
    load_score: impl Fn(ServerId) -> Option<f32>,
    me: ServerId,
) -> Option<ServerId> {
    let &(partition, _) = baton.progress.walk.gains.first()?;
    let replicas = layout.servers_of(partition);
    let diversions = replicas
        .iter()
        .filter(|&&server| baton.progress.detours.diverted_by.contains(&server))
        .count();
    if diversions >= MOST_DIVERSIONS
        || !replicas.contains(&me)
        || baton.progress.detours.diverted_by.contains(&me)
    {
        return None;
    }
    let is_open = |server| {
        server != me
            && !baton.progress.detours.diverted_by.contains(&server)
            && !baton.progress.detours.avoid.contains(&server)
            && baton.progress.detours.allows(server, partition)
    };
    let preference = |server| load_score(server).filter(|_| is_open(server)).map(preference);
    ServerGains::new(layout, &baton.progress.walk.gains).best_of(replicas, preference)
}

impl Baton {
    /// Drops what only another walk would need, if [`next_stop`] is sure to choose none.
    pub fn unpack_if_last(&mut self) {
        let gain: f32 = self.progress.walk.gains.iter().map(|(_, gain)| gain).sum();
        if self.has_begun() && gain <= WORTH_A_HAND_OFF {
            (self.progress.walk.candidates, self.progress.walk.expanded) = Default::default();
        }
    }
}

/// Chooses the server that should hold the baton next. If there is none, the walk is over, and this
/// has marked the results as partial if they needed a partition that is out of reach. `load_score`
/// gives a server's [load score](trellis_routing::FailureDetector::load_score), or `None` if it is
/// down.
pub(crate) fn next_stop(
    baton: &mut Baton,
    layout: &RoutingLayout,
    load_score: impl Fn(ServerId) -> Option<f32>,
    me: ServerId,
) -> Option<ServerId> {
    let staying = if baton.visit.has_outlasted_pointers { STAYING_FOR_CURSORS } else { STAYING };
    let preference = |server: ServerId| {
        let load_score =
            load_score(server).filter(|_| !baton.progress.detours.ruled_out.contains(&server))?;
        let staying = if server == me { staying } else { 0.0 };
        let avoided = if baton.progress.detours.avoid.contains(&server) { AVOIDED } else { 0.0 };
        Some(preference(load_score) + staying - avoided)
    };
    // Before the first walk the gains are only guesses, and some server must take the baton.
    let allowance = if baton.has_begun() { WORTH_A_HAND_OFF } else { 0.0 };
    let server_gains = ServerGains::new(layout, &baton.progress.walk.gains);
    // After a walk the gains are in order, best first. Before the first walk they are in the order
    // of the near cells, so the home's partition is first. `left` is the gain of this partition and
    // all after it.
    let (preference, detours) = (&preference, &baton.progress.detours);
    let way_to =
        |partition| move |server| preference(server).filter(|_| detours.allows(server, partition));
    let (gains, mut left) = (&baton.progress.walk.gains, server_gains.total());
    for &(partition, gain) in gains {
        if left <= allowance {
            break;
        }
        if let Some(server) = server_gains.best_of(layout.servers_of(partition), way_to(partition))
        {
            return Some(server);
        }
        left -= gain;
    }
    // Whether the reply is partial is judged by votes without the rung's factor, which lost partitions have already.
    let (mut missing, mut left, votes) = (Vec::new(), 0.0, baton.climb.settings().votes);
    let may_miss = server_gains.total() > MISSED_SHARE * allowance;
    for &(partition, gain) in gains.iter().rev().take_while(|_| may_miss) {
        let is_lost = layout.servers_of(partition).iter().all(|&s| way_to(partition)(s).is_none());
        left += if is_lost { gain } else { gain / votes };
        // If only a visit could show the loss, a lean search would learn of it only by a hand-off.
        let seems_up = || layout.servers_of(partition).iter().any(|&s| preference(s).is_some());
        let share = if is_lost && seems_up() { 1.0 } else { MISSED_SHARE };
        missing.extend((is_lost && left > share * allowance).then_some(partition));
    }
    missing.reverse();
    if !baton.has_begun() {
        // No partition near the query can be reached. Try any other server, so that the partial
        // reply still has some hits.
        let mut servers =
            layout.partitions_in_use().iter().flat_map(|placement| &placement.servers);
        let is_untried =
            |server| baton.progress.detours.fruitless.iter().all(|&(tried, _)| tried != server);
        if let Some(&server) = servers.find(|&&s| preference(s).is_some() && is_untried(s)) {
            return Some(server);
        }
    }
    // Only the first holder has the leaders that can rule a partition out, and it may not have known of the loss.
    if let Some(&first) = baton.progress.results.trace.servers.first()
        && first != me
        && missing.iter().any(|id| !baton.progress.results.missing_partitions.contains(id))
        && preference(first).is_some()
        && baton.is_within_cluster(layout)
        && !(baton.is_sifting() || baton.climb.needs_scan())
    {
        return Some(first);
    }
    if baton.progress.walk.sifting.is_some() {
        // A sifting can end before it has been to its homes, but it needs them as any search does.
        let homes = baton.progress.walk.homes.iter().filter_map(|&home| layout.partition_of(home));
        let is_lost = |&home: &_| layout.servers_of(home).iter().all(|&s| preference(s).is_none());
        missing.extend(
            homes.filter(|home| !baton.progress.walk.searched.contains(home)).filter(is_lost),
        );
    }
    missing.into_iter().for_each(|partition| baton.progress.results.miss(partition));
    if sifting::stop_waiting(baton, layout) {
        next_stop(baton, layout, load_score, me)
    } else {
        None
    }
}
