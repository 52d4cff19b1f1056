//! Whether a server is ready. That tells a rolling restart when to go on, and a load balancer where
//! to send requests.
//!
//! A server first becomes ready when all of its replicas serve and its cache is warm, so that the next may be
//! stopped. From then on it is unready only if another server would do better. What all servers go through together,
//! such as a rebuild, a new collection or a lost partition, must not leave a load balancer with none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_cluster::ailing::is_ailing;
use trellis_cluster::planner::ClusterHealth;
use trellis_types::timing::{LEASE, LONGEST_ELECTION};
use trellis_types::{CollectionId, Moment, PartitionId, ServerId};

use super::MemberContext;
use super::warming::Warming;

/// How long trouble lasts before it makes a server unready. On a starved host every server keeps
/// losing some lease.
const GRACE: Duration = LONGEST_ELECTION.saturating_add(LEASE);
/// How long a server that starts waits for the peers without which one of its replicas cannot serve.
const AWAIT_PEERS_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Readiness {
    was_ever_ready: bool,
    pub warming: Warming,
    /// The partitions that this server should serve, and has served.
    served: BTreeSet<PartitionId>,
    /// Since when each trouble has lasted.
    troubles: BTreeMap<Trouble, Moment>,
    /// The collections whose routers this server cannot get, and since when nobody has served them.
    unserved: BTreeMap<CollectionId, Moment>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    /// Others serve the partition, but this server has stopped, or lacks its collection's present router.
    Behind(PartitionId),
    /// The server reaches neither most servers nor half of the partitions.
    CutOff,
}

impl Readiness {
    pub fn new(has_cache: bool) -> Self {
        let warming = if has_cache { Warming::Awaited } else { Warming::Over };
        Self { warming, ..Self::default() }
    }

    pub fn was_ever_ready(&self) -> bool {
        self.was_ever_ready
    }

    /// Returns whether the server is ready. `takes_part` is always needed, and `has_settled_in` only
    /// the first time. `keeps_up` names replicas that are up to date though they have no lease.
    pub fn revise(
        &mut self,
        cx: &MemberContext,
        takes_part: bool,
        has_settled_in: bool,
        is_loading: impl Fn() -> bool,
        keeps_up: impl Fn(PartitionId) -> bool,
        lacks_router: impl Fn(CollectionId) -> bool,
    ) -> bool {
        let is_served = |&&id: &&PartitionId| cx.servers_serving(id).next().is_some();
        let was_unserved = std::mem::take(&mut self.unserved);
        let (mut partitions, mut unopened) = (Vec::new(), Vec::new());
        let mut outdated = Vec::new();
        for (id, _) in cx.metadata.visible_collections() {
            if is_left_behind(cx, id) {
                outdated.extend(cx.metadata.partitions_of(id));
            }
            match cx.collections.get(&id) {
                Some(open) => partitions.extend(open.layout.partitions_in_use()),
                // If the router is lost, no other server would do better.
                None if lacks_router(id)
                    && !cx.metadata.partitions_of(id).any(|id| is_served(&&id)) =>
                {
                    let since = was_unserved.get(&id).copied().unwrap_or(cx.now);
                    self.unserved.insert(id, since);
                }
                None => unopened.extend(cx.metadata.partitions_of(id)),
            }
        }
        // A replica that is only moving here does not count, but one that still votes here does.
        let is_own = |&id: &PartitionId| {
            cx.metadata.voters(id).contains(&cx.me) || cx.groups.status(id).is_some_and(|s| s.votes)
        };
        let (serving, idle): (BTreeSet<_>, _) = (partitions.iter().copied().filter(is_own))
            .partition(|&id| cx.serves(cx.me, id) || keeps_up(id));
        self.served.retain(|id| idle.contains(id));
        self.served.extend(serving);

        let behind = idle.intersection(&self.served).chain(&unopened).chain(&outdated);
        let behind = behind.filter(is_served);
        let is_cut_off = 2 * cx.liveness.heartbeats().count() <= cx.metadata.servers.len()
            && 2 * partitions.iter().filter(is_served).count() < partitions.len();
        let troubles = behind.map(|&id| Trouble::Behind(id));
        let troubles = troubles.chain(is_cut_off.then_some(Trouble::CutOff)).map(|trouble| {
            let since = self.troubles.get(&trouble).copied().unwrap_or(cx.now);
            (trouble, since)
        });
        self.troubles = troubles.collect();

        let has_replicas_up = !self.was_ever_ready && !self.served.is_empty() && !is_loading();
        self.warming.revise(has_replicas_up, self.was_ever_ready, cx.now);
        self.was_ever_ready |= takes_part
            && (self.warming == Warming::Over || self.served.is_empty())
            && has_settled_in
            && self.troubles.is_empty()
            && unopened.is_empty()
            && self.unserved.values().all(|&since| cx.now >= since + AWAIT_PEERS_FOR)
            && !partitions.iter().any(|&id| may_miss_this_server(cx, id))
            && idle.iter().all(|&id| has_lost_majority(cx, id));
        self.was_ever_ready
            && takes_part
            && self.troubles.values().all(|&since| cx.now < since + GRACE)
    }
}

/// Growth waits for no ailing server. One that cannot store the new router fails calls until it can.
/// With a hung disk, it may not even learn of the new layout.
fn is_left_behind(cx: &MemberContext, id: CollectionId) -> bool {
    let latest = cx.metadata.collections[&id].layout.as_ref().map(|layout| layout.version);
    let is_outdated =
        cx.collections.get(&id).is_some_and(|open| Some(open.layout.version) != latest);
    is_outdated && is_ailing(cx, cx.me) || cx.disk_hung_for(cx.me).is_some()
}

/// A replica that a draining server has lost is not rebuilt there, so only its successor makes up for it.
fn may_miss_this_server(cx: &MemberContext, partition: PartitionId) -> bool {
    let voters = cx.metadata.voters(partition);
    cx.metadata.draining.contains(&cx.me)
        && cx.groups.status(partition).is_none()
        && voters.iter().all(|&voter| cx.down_for(voter) < Some(AWAIT_PEERS_FOR))
        && cx.servers_serving(partition).count() < voters.len()
}

fn has_lost_majority(cx: &MemberContext, partition: PartitionId) -> bool {
    let is_away = |&&voter: &&ServerId| cx.down_for(voter).is_some_and(|s| s >= AWAIT_PEERS_FOR);
    let voters = cx.metadata.voters(partition);
    2 * voters.iter().filter(is_away).count() > voters.len()
}
