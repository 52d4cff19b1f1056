//! Runs the planner on the metadata's leader, and gives it a target placement to work towards when
//! the servers' shares have become uneven.

use std::time::Duration;

use trellis_cluster::ailing::is_ailing;
use trellis_cluster::balance::{self, TargetPlacement};
use trellis_cluster::planner::{self, ClusterHealth};
use trellis_cluster::{
    METADATA_GROUP, Metadata, MetadataCommand, REPLICAS, Sharers, memory, stale,
};
use trellis_import::Plan;
use trellis_types::{PartitionId, ServerId};

use super::changes::MetadataChanges;
use super::{MemberContext, known_voters};
use crate::Lane;
use crate::job::JobResult;

/// How long every server must have been up before replicas are rebalanced. Servers often join
/// several at a time, and one that has just come back may not stay.
const SHARE_AFTER: Duration = Duration::from_secs(1);

const DRAIN_NEEDS_A_ZONE: &str =
    "the drain waits, because it would weaken the spread over zones; add a server to the same zone";

#[derive(Default)]
pub struct Balancer {
    /// Whether a job is choosing a target placement. That is done in a job because annealing can
    /// take seconds.
    is_choosing_target: bool,
}

impl Balancer {
    /// Plans the next step of a move or a drain. It is called at every tick and for every new
    /// version of the metadata, since a small replica moves in much less than the second between
    /// the planner's regular runs.
    pub fn continue_moves(&mut self, cx: &mut MemberContext, changes: &mut MetadataChanges) {
        if is_moving(&cx.metadata) || !cx.metadata.draining.is_empty() {
            self.plan(cx, changes);
        }
    }

    /// Proposes what the cluster needs, if this server leads the metadata.
    pub fn plan(&mut self, cx: &mut MemberContext, changes: &mut MetadataChanges) {
        known_voters::forget_outdated(cx);
        if !cx.leads(METADATA_GROUP) || !changes.is_idle(cx) {
            return;
        }
        changes.propose_plan(cx, planner::plan(&cx.metadata, cx, cx.config.rebuild_after));
        let is_steady = |&server: &ServerId| cx.now - cx.liveness.up_since(server) >= SHARE_AFTER;
        let plan = |(id, _)| {
            let open = cx.collections.get(&id)?;
            Some((open.layout.partitions.clone(), open.plan(|id| cx.metadata.placement(id))))
        };
        if !self.is_choosing_target
            && let Some(sharers) = servers_to_even_out(cx).filter(|it| it.all.iter().all(is_steady))
            && let Some(plans) = cx.metadata.visible_collections().map(plan).collect()
        {
            self.is_choosing_target = true;
            let metadata = cx.metadata.clone();
            cx.spawn(Lane::Plan, move || {
                JobResult::TargetPlacement(choose_target_placement(&metadata, &sharers, plans))
            });
        }
    }

    pub fn handle_target_placement(
        &mut self,
        cx: &mut MemberContext,
        changes: &mut MetadataChanges,
        target: TargetPlacement,
    ) {
        self.is_choosing_target = false;
        let is_for = |sharers: Sharers| sharers.takers == target.servers;
        if cx.leads(METADATA_GROUP) && servers_to_even_out(cx).is_some_and(is_for) {
            tracing::info!(servers = ?target.servers, "sharing the replicas out again");
            changes.propose(cx, None, MetadataCommand::Aim(Some(target)));
        }
    }
}

/// Whether replicas are moving, or are about to.
pub fn is_sharing_out(cx: &MemberContext) -> bool {
    is_moving(&cx.metadata) || servers_to_even_out(cx).is_some()
}

fn is_moving(metadata: &Metadata) -> bool {
    metadata.target_placement.is_some() || metadata.moving_partitions().next().is_some()
}

/// The servers to make a target placement for, if their shares are uneven and all earlier moves
/// have finished.
fn servers_to_even_out(cx: &MemberContext) -> Option<Sharers> {
    let sharers = (!is_moving(&cx.metadata)).then(|| Sharers::of(&cx.metadata, cx))?;
    sharers.filter(|sharers| balance::is_uneven(&cx.metadata, sharers))
}

pub fn warnings(cx: &MemberContext) -> Vec<String> {
    let draining = |&server: &ServerId| {
        let replicas = cx.metadata.replicas_on(server);
        format!("server {server} is being drained, and has {replicas} replicas left")
    };
    let mut warnings: Vec<_> = cx.metadata.draining.iter().map(draining).collect();
    if let Some(sharers) = Sharers::of(&cx.metadata, cx) {
        if !warnings.is_empty() && !cx.metadata.can_keep_spread_on(&sharers.all) {
            warnings.push(DRAIN_NEEDS_A_ZONE.into());
        }
        warnings.extend(passed_over(cx, &sharers));
    }
    for &leaver in cx.metadata.draining.iter().filter(|&&id| cx.metadata.replicas_on(id) == 0) {
        warnings.extend(stale::awaited_by_drain(&cx.metadata, cx, leaver).iter().map(|stale| {
            format!(
                "the drain of server {leaver} waits for server {stale}, which may not know of the \
                 servers that joined last; keep server {leaver}'s disk, and start server {stale}, \
                 make room on its disk, or drain it if it is gone for good"
            )
        }));
        warnings.extend(stale::relying_on(&cx.metadata, cx, leaver).iter().map(|server| {
            format!(
                "the drain of server {leaver} waits until server {server} has replaced it as a \
                 notary; if too few of those are up, start them, or only if server {leaver} has \
                 been stopped for good, run `trellis end-wait {server} --without {leaver}`"
            )
        }));
    }
    warnings.extend(memory::warnings(&cx.metadata, cx));
    // A move is over only when the group has given the new replica its vote.
    let is_moving = |&&id: &&PartitionId| {
        let placement = cx.metadata.placement(id);
        placement.len() > REPLICAS
            || placement.iter().any(|&s| cx.serves(s, id) && !cx.votes(s, id))
    };
    let left =
        cx.metadata.moves_left().max(cx.metadata.partitions.keys().filter(is_moving).count());
    if left > 0 {
        warnings.push(format!("replicas are moving between servers: {left} to go"));
    } else if servers_to_even_out(cx).is_some() {
        warnings.push("servers' shares are uneven, and replicas are about to move".into());
    }
    warnings
}

/// Warns of the servers that are given no replicas, if that stops a drain or leaves one of them empty.
fn passed_over(cx: &MemberContext, sharers: &Sharers) -> impl Iterator<Item = String> {
    let has_replicas = |server| cx.metadata.replicas_on(server) > 0;
    let is_drain_stuck =
        cx.metadata.draining.iter().any(|&server| has_replicas(server)) && !is_sharing_out(cx);
    let others = sharers.all.iter().filter(|server| !sharers.takers.contains(server));
    others.filter_map(move |&server| {
        if is_drain_stuck {
            Some(format!(
                "the drain waits for server {server}, which can take no more replicas; make room on \
                 its disk, or add a server to its zone"
            ))
        } else {
            (!has_replicas(server) && !is_ailing(cx, server) && cx.has_memory(server)).then(|| {
                format!("server {server} is given no replicas, because its disk has too little room")
            })
        }
    })
}

/// A collection's partitions, and its plan as it stands.
type Planned = (Vec<PartitionId>, Plan);

fn choose_target_placement(
    metadata: &Metadata,
    sharers: &Sharers,
    plans: Vec<Planned>,
) -> TargetPlacement {
    let mut target_placement = balance::even_out(metadata, sharers);
    let servers = metadata.with_zones(&sharers.all);
    for (partitions, plan) in plans {
        let dealt: Vec<_> =
            partitions.iter().map(|id| target_placement.placements[id].clone()).collect();
        // A collection that is already even is left alone, even if annealing could improve its
        // placement.
        if dealt != plan.placement
            && let Some(better) = plan.relocate(&dealt, &servers, &sharers.takers)
        {
            target_placement.placements.extend(partitions.into_iter().zip(better));
        }
    }
    target_placement
}
