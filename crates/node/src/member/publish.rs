//! Turns what a member knows into what others work from: the view for searches, the topology for
//! writes, and the server's standing for its API.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_cluster::planner::Health;
use trellis_replica::Topology;
use trellis_search::{Collection, Layout, Placement, View};
use trellis_types::{PartitionId, ServerId};

use super::Context;
use super::collections::{Collections, Open};
use super::long_vectors::LongVectorLists;
use crate::{Output, Standing};

#[derive(Default)]
pub struct Published {
    view: Arc<View>,
    standing: Option<Arc<Standing>>,
    was_ever_ready: bool,
}

impl Published {
    pub fn is_ready(&self) -> bool {
        self.standing.as_ref().is_some_and(|standing| standing.ready)
    }

    pub fn was_ever_ready(&self) -> bool {
        self.was_ever_ready
    }

    pub fn update_view(&mut self, cx: &mut Context, all: &Collections, long: &LongVectorLists) {
        let collections = all.open().iter().map(|(&id, o)| (id, searchable(cx, o, long))).collect();
        let relays = cx.post.detours.relays().clone();
        self.set_view(cx, View { format: cx.format, collections, loads: loads(cx), relays });
    }

    pub fn update_loads(&mut self, cx: &mut Context) {
        let loads = loads(cx);
        if loads != self.view.loads {
            self.set_view(cx, View { loads, ..View::clone(&self.view) });
        }
    }

    pub fn update_lists(&mut self, cx: &mut Context, all: &Collections, long: &LongVectorLists) {
        let mut view = View::clone(&self.view);
        for (id, collection) in &mut view.collections {
            if let Some(open) = all.open().get(id) {
                collection.long = long.of(&open.layout.partitions);
                collection.unlisted = long.unlisted(open).collect();
            }
        }
        self.set_view(cx, view);
    }

    pub fn update_standing(&mut self, cx: &mut Context, all: &Collections, ready: bool) {
        self.was_ever_ready |= ready;
        let stages = || all.open().iter().map(|(&id, open)| (id, open.layout.stage));
        let leaving: Vec<_> = cx.roster.leaving().collect();
        let is_current = |last: &Arc<Standing>| {
            (last.ready, last.metadata.version) == (ready, cx.metadata.version)
                && last.leaving == leaving
                && last.layouts.iter().map(|(&id, layout)| (id, layout.stage)).eq(stages())
        };
        if !self.standing.as_ref().is_some_and(is_current) {
            let layouts = all.open().iter().map(|(&id, open)| (id, open.layout.clone())).collect();
            let (server, metadata) = (cx.me, cx.metadata.clone());
            self.standing = Some(Arc::new(Standing { server, metadata, layouts, ready, leaving }));
            cx.outputs.push(Output::Standing(self.standing.clone()));
        }
    }

    fn set_view(&mut self, cx: &mut Context, view: View) {
        self.view = Arc::new(view);
        cx.outputs.push(Output::View(self.view.clone()));
    }
}

pub fn update_topology(cx: &mut Context) {
    let voters = |id| {
        // A replica with no lease may be catching up, and know only the voters of long ago.
        let status = cx.groups.status(id).filter(|_| cx.groups.holds_lease(cx.me, id))?;
        Some(status.replicas.iter().filter(|r| r.voter).map(|r| r.server).collect())
    };
    let placement = |id| trellis_replica::Placement {
        replicas: voters(id).unwrap_or_else(|| cx.metadata.voters(id).to_vec()),
        leader: cx.groups.leader(id),
    };
    let up = || cx.roster.pulses().map(|(server, _)| server);
    cx.partitions.set_topology(Topology {
        partitions: cx.metadata.partitions.keys().map(|&id| (id, placement(id))).collect(),
        up: up().collect(),
        leaving: cx.roster.leaving().collect(),
        memory_full: up().filter(|&server| !cx.has_memory(server)).collect(),
        disk_full: up().filter(|&server| !cx.has_room(server)).collect(),
    });
}

fn loads(cx: &Context) -> BTreeMap<ServerId, f32> {
    cx.roster.pulses().map(|(id, pulse)| (id, f32::from(pulse.load_percent) / 100.0)).collect()
}

fn searchable(cx: &Context, open: &Open, long: &LongVectorLists) -> Collection {
    let partitions = &open.layout.partitions;
    let placement = |&id| Placement { id, servers: searchers_of(cx, id) };
    let layout = Layout {
        space: open.space.clone(),
        router: open.layout.router.clone(),
        cells: open.cells.clone(),
        partitions: partitions.iter().map(placement).collect(),
        stage: open.layout.stage,
        former: open.layout.former.clone(),
    };
    let local = partitions.iter().filter_map(|&id| Some((id, cx.partitions.index(id)?.clone())));
    let target_recall = cx.metadata.collections[&open.layout.collection].target_recall;
    let (unlisted, long) = (long.unlisted(open).collect(), long.of(partitions));
    Collection { layout, target_recall, long, unlisted, local: local.collect() }
}

/// The servers to send a partition's searches to. One that is leaving or has a bad block is a
/// last resort.
fn searchers_of(cx: &Context, partition: PartitionId) -> Vec<ServerId> {
    let is_fit = |&server: &ServerId| {
        cx.roster.condition(server).is_some_and(|c| !c.leaving && !c.damaged.contains(&partition))
    };
    let readers = cx.metadata.readers(partition).iter().copied();
    let readers = readers.filter(|&server| cx.serves(server, partition));
    let (fit, unfit): (Vec<_>, _) = cx.servers_serving(partition).chain(readers).partition(is_fit);
    if fit.is_empty() { unfit } else { fit }
}
