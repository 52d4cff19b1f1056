//! Gives the cluster a goal when its servers' shares have become uneven, which the planner then
//! works towards. Also says so in the status.

use std::time::Duration;

use trellis_cluster::balance::{self, Goal};
use trellis_cluster::planner::{self, Health};
use trellis_cluster::{Command, METADATA_GROUP, Metadata, REPLICAS};
use trellis_import::Plan;
use trellis_types::{PartitionId, ServerId};

use super::Member;
use crate::Lane;

/// Servers often come several together, and one that has just come back may not stay.
const SHARE_AFTER: Duration = Duration::from_secs(3);

const DRAIN_NEEDS_A_ZONE: &str =
    "the drain waits, because it would weaken the spread over zones; add a server to the same zone";

impl Member {
    /// Proposes what the cluster needs, as far as that is this server's business.
    pub(super) fn plan(&mut self) {
        if self.cx.metadata.servers.get(&self.cx.me).is_some_and(|me| *me != self.cx.config.server)
        {
            let describe = Command::Describe(self.cx.me, self.cx.config.server.clone());
            self.changes.propose_unasked(&mut self.cx, describe);
        }
        self.follow_planner();
    }

    /// Plans the next step of a move or a drain. It is called at every tick and for every new version
    /// of the metadata, since a small replica moves in a fraction of the time between rounds.
    pub(super) fn continue_moves(&mut self) {
        let metadata = &self.cx.metadata;
        let is_moving = metadata.goal.is_some() || metadata.moving_partitions().next().is_some();
        if is_moving || !metadata.draining.is_empty() {
            self.follow_planner();
        }
    }

    fn follow_planner(&mut self) {
        let leads = self.cx.leads(METADATA_GROUP);
        if leads && self.changes.is_idle() {
            let plan = planner::plan(&self.cx.metadata, &self.cx, self.cx.config.rebuild_after);
            self.changes.propose_plan(&mut self.cx, plan);
            self.aim();
        }
    }

    /// For the leader of the metadata. Annealing can take seconds, so it is done as a job.
    pub(super) fn aim(&mut self) {
        let Some(servers) = self.servers_to_even_out().filter(|_| !self.is_aiming) else { return };
        let is_steady =
            |&server: &ServerId| self.cx.now - self.cx.roster.up_since(server) >= SHARE_AFTER;
        let Some(plans) = self.plans().filter(|_| servers.iter().all(is_steady)) else { return };
        self.is_aiming = true;
        let metadata = self.cx.metadata.clone();
        self.cx.spawn_then(
            Lane::Plan,
            move || choose_goal(&metadata, &servers, &plans),
            |member, goal| {
                member.is_aiming = false;
                if member.cx.leads(METADATA_GROUP)
                    && member.servers_to_even_out().as_ref() == Some(&goal.servers)
                {
                    tracing::info!(servers = ?goal.servers, "sharing the replicas out again");
                    member.changes.propose(&mut member.cx, None, Command::Aim(Some(goal)));
                }
            },
        );
    }

    /// Whether replicas are moving, or are about to.
    pub(super) fn is_sharing_out(&self) -> bool {
        self.cx.metadata.goal.is_some() || self.servers_to_even_out().is_some()
    }

    /// The servers to make a goal for, if one is needed and nothing is left of the last.
    fn servers_to_even_out(&self) -> Option<Vec<ServerId>> {
        if self.cx.metadata.goal.is_some() || self.cx.metadata.moving_partitions().next().is_some()
        {
            return None;
        }
        balance::sharers(&self.cx.metadata, &self.cx)
            .filter(|servers| balance::is_uneven(&self.cx.metadata, servers))
    }

    /// Each collection's partitions and its plan as it stands, once all of them are open here.
    fn plans(&self) -> Option<Vec<(Vec<PartitionId>, Plan)>> {
        let plan = |(id, _)| {
            let open = self.collections.open().get(&id)?;
            let partitions = open.layout.partitions.clone();
            let placement =
                partitions.iter().map(|&id| self.cx.metadata.placement(id).to_vec()).collect();
            let router = open.layout.router.clone();
            let owners = open.cells.to_vec();
            Some((partitions, Plan { router, owners, placement }))
        };
        self.cx.metadata.visible_collections().map(plan).collect()
    }

    pub(super) fn balance_warnings(&self) -> Vec<String> {
        let draining = |&server: &ServerId| {
            let replicas = self.cx.metadata.replicas_on(server);
            format!("server {server} is being drained, and has {replicas} replicas left")
        };
        let mut warnings: Vec<_> = self.cx.metadata.draining.iter().map(draining).collect();
        let sharers =
            balance::sharers(&self.cx.metadata, &self.cx).filter(|_| !warnings.is_empty());
        if sharers.is_some_and(|servers| !self.cx.metadata.can_keep_spread_on(&servers)) {
            warnings.push(DRAIN_NEEDS_A_ZONE.into());
        }
        // A move is over only when the group has given the new replica its vote.
        let is_moving = |&&id: &&PartitionId| {
            let placement = self.cx.metadata.placement(id);
            placement.len() > REPLICAS
                || placement.iter().any(|&s| self.cx.serves(s, id) && !self.cx.votes(s, id))
        };
        let moving = self.cx.metadata.partitions.keys().filter(is_moving).count();
        let left = self.cx.metadata.moves_left().max(moving);
        if left > 0 {
            warnings.push(format!("replicas are moving between servers: {left} to go"));
        } else if self.servers_to_even_out().is_some() {
            warnings.push("servers' shares are uneven, and replicas are about to move".into());
        }
        warnings
    }
}

fn choose_goal(
    metadata: &Metadata,
    servers: &[ServerId],
    plans: &[(Vec<PartitionId>, Plan)],
) -> Goal {
    let mut goal = balance::even_out(metadata, servers);
    let zoned = |server: &ServerId| (*server, metadata.servers[server].zone.as_deref());
    let servers: Vec<_> = servers.iter().map(zoned).collect();
    for (partitions, plan) in plans {
        let dealt: Vec<_> = partitions.iter().map(|id| goal.placements[id].clone()).collect();
        // A collection that is even already is left alone, whatever might be gained.
        if dealt != plan.placement
            && let Some(better) = plan.regather(&dealt, &servers)
        {
            goal.placements.extend(partitions.iter().copied().zip(better));
        }
    }
    goal
}
