//! Turns what a member knows into what others work from: the view for searches, the topology for
//! writes, and the server's standing for its API.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::Health;
use trellis_replica::Topology;
use trellis_search::{Collection, Layout, Placement, View};
use trellis_types::{CollectionId, PartitionId, ServerId};

use super::Member;
use super::collections::Open;
use crate::{Output, Standing};

const READY_WITHOUT_LEASE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Published {
    view: Arc<View>,
    standing: Option<Arc<Standing>>,
    pub was_ever_ready: bool,
}

impl Published {
    pub fn is_ready(&self) -> bool {
        self.standing.as_ref().is_some_and(|standing| standing.ready)
    }
}

impl Member {
    pub(super) fn publish_view(&mut self) {
        let collections = (self.collections.open().iter())
            .map(|(&id, open)| (id, self.searchable(id, open)))
            .collect();
        let relays = self.cx.post.detours.relays().clone();
        self.set_view(View { format: self.cx.format, collections, loads: self.loads(), relays });
    }

    pub(super) fn publish_loads(&mut self) {
        let loads = self.loads();
        if loads != self.published.view.loads {
            self.set_view(View { loads, ..View::clone(&self.published.view) });
        }
    }

    pub(super) fn publish_long_vectors(&mut self) {
        let mut view = View::clone(&self.published.view);
        for (id, collection) in &mut view.collections {
            if let Some(open) = self.collections.open().get(id) {
                collection.long = self.long_vectors.of(&open.layout.partitions);
            }
        }
        self.set_view(view);
    }

    fn set_view(&mut self, view: View) {
        self.published.view = Arc::new(view);
        self.cx.outputs.push(Output::View(self.published.view.clone()));
    }

    fn loads(&self) -> BTreeMap<ServerId, f32> {
        self.cx
            .roster
            .pulses()
            .map(|(server, pulse)| (server, f32::from(pulse.load_percent) / 100.0))
            .collect()
    }

    fn searchable(&self, id: CollectionId, open: &Open) -> Collection {
        let partitions = &open.layout.partitions;
        let layout = Layout {
            space: open.space.clone(),
            router: open.layout.router.clone(),
            cells: open.cells.clone(),
            partitions: partitions
                .iter()
                .map(|&id| Placement { id, servers: self.searchers_of(id) })
                .collect(),
            stage: open.layout.stage,
            former: open.layout.former.clone(),
        };
        let local =
            partitions.iter().filter_map(|&id| Some((id, self.cx.partitions.index(id)?.clone())));
        let target_recall = self.cx.metadata.collections[&id].target_recall;
        Collection {
            layout,
            target_recall,
            long: self.long_vectors.of(partitions),
            local: local.collect(),
        }
    }

    /// The servers to send a partition's searches to. One that is leaving or has a bad block is a
    /// last resort.
    fn searchers_of(&self, partition: PartitionId) -> Vec<ServerId> {
        let is_fit = |&server: &ServerId| {
            self.cx
                .roster
                .condition(server)
                .is_some_and(|c| !c.leaving && !c.damaged.contains(&partition))
        };
        let readers = self.cx.metadata.readers(partition).iter().copied();
        let readers = readers.filter(|&server| self.cx.serves(server, partition));
        let (fit, unfit): (Vec<_>, _) =
            self.cx.servers_serving(partition).chain(readers).partition(is_fit);
        if fit.is_empty() { unfit } else { fit }
    }

    /// The voters of a group, if it has a replica here.
    pub(super) fn voters(&self, group: PartitionId) -> Option<Vec<ServerId>> {
        let replicas = self.cx.groups.status(group)?.replicas;
        Some(
            replicas.iter().filter(|replica| replica.voter).map(|replica| replica.server).collect(),
        )
    }

    pub(super) fn publish_topology(&mut self) {
        // A replica with no lease may be catching up, and know only the voters of long ago.
        let voters = |id| self.voters(id).filter(|_| self.cx.groups.holds_lease(self.cx.me, id));
        let placement = |id| trellis_replica::Placement {
            replicas: voters(id).unwrap_or_else(|| self.cx.metadata.voters(id).to_vec()),
            leader: self.cx.groups.leader(id),
        };
        let up = || self.cx.roster.pulses().map(|(server, _)| server);
        let topology = Topology {
            partitions: self.cx.metadata.partitions.keys().map(|&id| (id, placement(id))).collect(),
            up: up().collect(),
            leaving: self.cx.roster.leaving().collect(),
            memory_full: (self.cx.roster.pulses())
                .filter_map(|(server, pulse)| pulse.condition.memory_full.then_some(server))
                .collect(),
            disk_full: up().filter(|&server| !self.cx.has_room(server)).collect(),
        };
        self.cx.partitions.set_topology(topology);
    }

    pub(super) fn publish_standing(&mut self) {
        let ready = self.is_ready();
        self.published.was_ever_ready |= ready;
        let open = self.collections.open();
        let stages = || open.iter().map(|(&id, open)| (id, open.layout.stage));
        let leaving: Vec<_> = self.cx.roster.leaving().collect();
        let is_current = |last: &Arc<Standing>| {
            (last.ready, last.metadata.version) == (ready, self.cx.metadata.version)
                && last.leaving == leaving
                && last.layouts.iter().map(|(&id, layout)| (id, layout.stage)).eq(stages())
        };
        if !self.published.standing.as_ref().is_some_and(is_current) {
            let layouts = open.iter().map(|(&id, open)| (id, open.layout.clone())).collect();
            let standing = Standing {
                server: self.cx.me,
                metadata: self.cx.metadata.clone(),
                layouts,
                ready,
                leaving,
            };
            self.published.standing = Some(Arc::new(standing));
            self.cx.outputs.push(Output::Standing(self.published.standing.clone()));
        }
    }

    fn is_ready(&self) -> bool {
        let me = self.cx.me;
        // On a starved host every server is always just short of some lease, and a load balancer
        // must not be left with none.
        let has_only_stumbled = |partition| {
            let replica =
                self.replicas.all().get(&partition).filter(|_| self.published.was_ever_ready);
            replica
                .is_some_and(|replica| replica.had_lease_within(READY_WITHOUT_LEASE, self.cx.now))
        };
        let serves_its_share = |id| {
            // A replica that is moving here is still served where it comes from.
            let is_served = |&partition: &PartitionId| {
                !self.cx.metadata.voters(partition).contains(&me)
                    || self.cx.serves(me, partition)
                    || has_only_stumbled(partition)
            };
            self.collections
                .open()
                .get(&id)
                .is_some_and(|open| open.layout.partitions_in_use().iter().all(is_served))
        };
        // These are asked only at first, so that trouble with the metadata's group later on does
        // not take every server out of a load balancer.
        let has_settled_in = || {
            let votes = || {
                self.cx.groups.status(METADATA_GROUP).is_some_and(|status| status.votes)
                    && !self.cx.unreadables.is_halted(METADATA_GROUP)
            };
            let lacks_hints = |(id, _)| self.missing_long_vectors(id).next().is_some();
            self.gossip.is_current(&self.cx)
                && !self.cx.metadata.visible_collections().any(lacks_hints)
                && (!self.cx.metadata.keepers.contains(&me) || votes())
        };
        self.cx.groups.is_admitted()
            && !self.departure.has_begun()
            && self.cx.roster.pulses().count() >= self.cx.metadata.servers.len().min(2)
            && (self.published.was_ever_ready || has_settled_in())
            && self.cx.metadata.visible_collections().all(|(id, _)| serves_its_share(id))
    }
}
