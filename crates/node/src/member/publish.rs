//! Turns what a member knows into what others work from: the view for searches, the topology for
//! writes, and the view for the server's API.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::ClusterHealth;
use trellis_replica::Topology;
use trellis_search::{CollectionView, RoutingLayout, ServingReplicas, View};
use trellis_types::timing::{LEASE, REQUEST_TIMEOUT};
use trellis_types::{Metric, Moment, PartitionId, ServerId};

use super::MemberContext;
use super::collections::Open;
use super::gossip::Gossip;
use super::sizes::takes_overwrites;
use super::summaries::Summaries;
use crate::{ApiView, Output};

#[derive(Default)]
pub struct Published {
    view: Arc<View>,
    api_view: Option<Arc<ApiView>>,
}

impl Published {
    pub fn is_ready(&self) -> bool {
        self.api_view.as_ref().is_some_and(|api_view| api_view.ready)
    }

    pub fn update_view(&mut self, cx: &mut MemberContext, summaries: &Summaries) {
        let collections = cx
            .collections
            .iter()
            .map(|(&id, open)| (id, searchable(cx, open, summaries)))
            .collect();
        let relays = cx.messenger.relay_routes.relays().clone();
        let (format, boot_id) = (cx.format, cx.groups.boot_id());
        let (loads, distant) = (loads(cx), Vec::from_iter(cx.groups.distant_peers()));
        let (slow, own_zone) = (cx.slow_servers().collect(), own_zone(cx));
        let view = View { format, boot_id, collections, loads, slow, distant, own_zone, relays };
        self.set_view(cx, view);
    }

    pub fn update_loads(&mut self, cx: &mut MemberContext) {
        let (loads, distant) = (loads(cx), Vec::from_iter(cx.groups.distant_peers()));
        if loads != self.view.loads || distant != self.view.distant {
            self.set_view(cx, View { loads, distant, ..View::clone(&self.view) });
        }
    }

    pub fn update_lists(&mut self, cx: &mut MemberContext, summaries: &Summaries) {
        let mut view = View::clone(&self.view);
        for (id, collection) in &mut view.collections {
            if let Some(open) = cx.collections.get(id) {
                set_lists(collection, cx, open, summaries);
            }
        }
        self.set_view(cx, view);
    }

    pub fn update_api_view(&mut self, cx: &mut MemberContext, ready: bool, is_warming: bool) {
        let versions = || cx.collections.iter().map(|(&id, open)| (id, open.layout.version));
        let leaving: Vec<_> = cx.liveness.leaving().collect();
        let slow = Vec::from_iter(cx.slow_servers());
        let moved = BTreeMap::from_iter(cx.metadata.servers.iter().filter_map(|(&id, listed)| {
            let heard = cx.messenger.endpoint_of(id)?;
            (*heard != listed.endpoint && cx.liveness.is_up(id)).then(|| (id, heard.clone()))
        }));
        let is_current = |last: &Arc<ApiView>| {
            (last.ready, last.is_warming, last.metadata.version)
                == (ready, is_warming, cx.metadata.version)
                && (&last.leaving, &last.slow, &last.moved) == (&leaving, &slow, &moved)
                && last.layouts.iter().map(|(&id, layout)| (id, layout.version)).eq(versions())
        };
        if !self.api_view.as_ref().is_some_and(is_current) {
            let layouts =
                cx.collections.iter().map(|(&id, open)| (id, open.layout.clone())).collect();
            let (server, metadata) = (cx.me, cx.metadata.clone());
            self.api_view = Some(Arc::new(ApiView {
                server,
                metadata,
                layouts,
                ready,
                is_warming,
                leaving,
                slow,
                moved,
            }));
            cx.outputs.push(Output::ApiView(self.api_view.clone()));
        }
    }

    fn set_view(&mut self, cx: &mut MemberContext, view: View) {
        self.view = Arc::new(view);
        cx.outputs.push(Output::View(self.view.clone()));
    }
}

pub fn update_topology(cx: &mut MemberContext, gossip: &Gossip) {
    let voters = |id| {
        // A replica with no lease may still be catching up, so its list of voters may be stale.
        let status = cx.groups.status(id).filter(|_| cx.groups.holds_lease(cx.me, id))?;
        Some(status.replicas.iter().filter(|r| r.voter).map(|r| r.server).collect())
    };
    // A voter that the placement has given up keeps its vote until its successor has caught up.
    let likely_voters = |id| {
        let mut voters = cx.metadata.voters(id).to_vec();
        let mut outgoing = cx.liveness.outgoing(id).iter().filter(|&&old| cx.votes(old, id));
        for voter in voters.iter_mut().rev().filter(|voter| !cx.votes(**voter, id)) {
            *voter = *outgoing.next().unwrap_or(voter);
        }
        voters
    };
    let placement = |id| trellis_replica::KnownPlacement {
        replicas: voters(id).unwrap_or_else(|| likely_voters(id)),
        leader: cx.groups.leader(id),
    };
    let [disk_slow, disk_hung, disk_long_hung] = late_disks(cx);
    let up = || cx.liveness.live_servers().into_iter();
    let generations = (cx.metadata.collections.iter())
        .filter_map(|(&id, collection)| Some((id, collection.layout.as_ref()?.version.generation)));
    cx.partitions.set_topology(Topology {
        generations: generations.collect(),
        may_have_lost_generations: cx.metadata.revivals() > 0
            && cx.has_leader(METADATA_GROUP)
            && gossip.is_current(cx),
        partitions: cx.metadata.partitions.keys().map(|&id| (id, placement(id))).collect(),
        read_replicas: (cx.metadata.partitions.keys())
            .map(|&id| (id, Vec::from_iter(serving_read_replicas(cx, id))))
            .filter(|(_, servers)| !servers.is_empty())
            .collect(),
        up: up().collect(),
        leaving: cx.liveness.leaving().collect(),
        slow: cx.slow_servers().collect(),
        disk_slow,
        disk_hung,
        disk_long_hung,
        lacks_notaries: cx.groups.lacks_notaries()
            || (up().filter_map(|server| cx.liveness.condition(server)))
                .any(|of| of.is_admitted && !of.awaited_witnesses.is_empty()),
        memory_full: up().filter(|&server| !cx.has_memory(server)).collect(),
        takes_overwrites: up().filter(|&s| !cx.has_memory(s) && takes_overwrites(cx, s)).collect(),
        disk_full: up().filter(|&server| !cx.has_room(server)).collect(),
        takes_deletes: up()
            .filter(|&s| cx.liveness.condition(s).is_some_and(|c| c.takes_deletes))
            .collect(),
    });
}

/// The servers whose disks have lately been slow, have hung, and have long been hung.
pub fn late_disks(cx: &MemberContext) -> [BTreeSet<ServerId>; 3] {
    let hung_for = |span| cx.groups.hung_disks(span, cx.now).collect();
    [cx.groups.slow_disks().collect(), hung_for(LEASE), hung_for(REQUEST_TIMEOUT)]
}

fn own_zone(cx: &MemberContext) -> Vec<ServerId> {
    let zone = &cx.config.server.zone;
    let mates = cx.metadata.servers.iter().filter(|(_, it)| zone.is_some() && it.zone == *zone);
    mates.map(|(&id, _)| id).collect()
}

fn loads(cx: &MemberContext) -> BTreeMap<ServerId, f32> {
    let heartbeats = cx.liveness.heartbeats();
    heartbeats.map(|(id, heartbeat)| (id, f32::from(heartbeat.load_percent) / 100.0)).collect()
}

fn searchable(cx: &MemberContext, open: &Open, summaries: &Summaries) -> CollectionView {
    let partitions = &open.layout.partitions;
    let placement = |&id| ServingReplicas { id, servers: searchers_of(cx, id) };
    let layout = RoutingLayout {
        space: open.layout.space.clone(),
        router: open.layout.router.clone(),
        cells: open.cells.clone(),
        partitions: partitions.iter().map(placement).collect(),
        version: open.layout.version,
        former: open.layout.former.clone(),
    };
    let local = partitions.iter().filter_map(|&id| Some((id, cx.partitions.index(id)?.clone())));
    let target_recall = cx.metadata.collections[&open.layout.collection].target_recall;
    let (long, listed_until, list_ends, unheard, evidence) = Default::default();
    let mut view = CollectionView {
        layout,
        target_recall,
        evidence,
        long,
        listed_until,
        list_ends,
        unheard,
        local: local.collect(),
    };
    set_lists(&mut view, cx, open, summaries);
    view
}

fn set_lists(view: &mut CollectionView, cx: &MemberContext, open: &Open, summaries: &Summaries) {
    let partitions = || open.layout.partitions.iter().copied();
    let lists = partitions().filter_map(|id| Some(summaries.get(id)?.0));
    view.long = lists.filter(|list| !list.is_empty()).cloned().collect();
    if open.layout.space.schema().metric == Metric::Dot {
        // The list of a partition that was given up for lost is empty, and says nothing of the vectors that it had.
        let until = |id| {
            let summary = summaries.get(id).filter(|_| cx.metadata.losses(id) == 0);
            (id, summary.map_or(Moment::ZERO, |(_, until)| until))
        };
        view.listed_until = partitions().map(until).collect();
        view.list_ends =
            partitions().filter_map(|id| Some((id, summaries.lease_ends(id)?.clone()))).collect();
    } else {
        view.unheard = partitions()
            .filter(|&id| !summaries.has_heard(id) || cx.metadata.losses(id) > 0)
            .collect();
    }
}

fn serving_read_replicas(cx: &MemberContext, of: PartitionId) -> impl Iterator<Item = ServerId> {
    cx.metadata.read_replicas(of).iter().copied().filter(move |&server| cx.serves(server, of))
}

/// The servers to send a partition's searches to. One that is leaving or has a bad block is a
/// last resort. So is a cold one, unless that would leave all to a single replica. A lost partition
/// has none.
fn searchers_of(cx: &MemberContext, partition: PartitionId) -> Vec<ServerId> {
    if cx.metadata.losses(partition) > 0 {
        return Vec::new();
    }
    let is_fit = |&server: &ServerId| {
        cx.liveness.condition(server).is_some_and(|c| !c.leaving && !c.damaged.contains(&partition))
    };
    let read_replicas = serving_read_replicas(cx, partition);
    let (mut fit, unfit): (Vec<_>, _) =
        cx.servers_serving(partition).chain(read_replicas).partition(is_fit);
    let is_warm = |&server: &ServerId| {
        cx.liveness.condition(server).is_some_and(|c| !c.cold.contains(&partition))
    };
    if fit.iter().copied().filter(is_warm).count() > 1 {
        fit.retain(is_warm);
    }
    if fit.is_empty() { unfit } else { fit }
}
