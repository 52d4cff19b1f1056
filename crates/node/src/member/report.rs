//! What a member reports about itself, gathered from all of its parts: its condition for
//! heartbeats, its readiness for a load balancer, and its summary for a status poll.

use std::collections::BTreeMap;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::ClusterHealth;
use trellis_types::format::FormatVersion;
use trellis_types::timing::LEASE;
use trellis_types::{ClockReading, Grantors, Metric, PartitionId};

use super::Member;
use super::collections::Open;
use super::warming::Warming;
use crate::wire::{Condition, ReplicaSummary, ServerSummary};

impl Member {
    pub(super) fn condition(&self) -> Condition {
        let unsavable = self.replicas.unsavable(&self.cx);
        let disk_full = self.resource_monitor.is_short_of_room() || self.log.is_full();
        let has_evidence = self.cx.format >= FormatVersion::EVIDENCE;
        Condition {
            disk_full,
            memory_full: self.resource_monitor.is_short_of_memory(),
            leaving: self.departure.has_begun(),
            empty: self.replicas.all().is_empty(),
            unloaded: self.replicas.those(|replica| !replica.is_current()),
            damaged: self
                .replicas
                .those(|replica| replica.damage.is_known() || unsavable.contains(&replica.id)),
            cold: match self.readiness.warming {
                Warming::Over => self.cx.liveness.cold.clone(),
                _ => self.replicas.those(|_| true),
            },
            non_voting: self.cx.groups.non_voting().collect(),
            forked: self.cx.groups.forked().collect(),
            awaited_witnesses: self.cx.groups.awaited_witnesses(),
            is_admitted: self.cx.groups.is_admitted(),
            takes_deletes: self.resource_monitor.has_room_only_for_deletes() && !self.log.is_full(),
            spared_leavers: if has_evidence { self.cx.groups.spared_leavers() } else { Vec::new() },
            last_saved_server: self.gossip.last_saved_server.filter(|_| has_evidence && disk_full),
        }
    }

    pub(super) fn revise_readiness(&mut self) -> bool {
        let cx = &self.cx;
        let takes_part = cx.groups.is_admitted()
            && !self.departure.has_begun()
            && cx.liveness.heartbeats().count() >= cx.metadata.servers.len().min(2);
        let votes = cx.groups.status(METADATA_GROUP).is_some_and(|status| status.votes)
            && !cx.unreadables.is_halted(METADATA_GROUP);
        let visible = cx.metadata.visible_collections().map(|(id, _)| cx.collections.get(&id));
        let has_settled_in = self.gossip.is_current(cx)
            && visible.flatten().all(|open| self.has_long_vectors(open))
            && (votes || !cx.metadata.voters.contains(&cx.me));
        let is_only_suspected = cx.groups.is_starved_on_suspicion(cx.now);
        let keeps_up = |id| {
            self.resource_monitor.has_kept_up_within(id, LEASE, cx.now)
                || is_only_suspected && cx.groups.is_up_to_date(id)
        };
        let lacks_router = |id| self.routers.missing(&cx.metadata, id).is_some();
        let is_loading = || self.replicas.is_loading(cx);
        self.readiness.revise(cx, takes_part, has_settled_in, is_loading, keeps_up, lacks_router)
    }

    pub(super) fn summary(&self) -> ServerSummary {
        let cx = &self.cx;
        let is_served = |&id: &PartitionId| {
            let is_awaited = |&&server: &&_| cx.has_room(server) && cx.fitness(server).may_serve();
            let mut awaited = cx.metadata.placement(id).iter().filter(is_awaited);
            cx.has_leader(id) && awaited.all(|&server| cx.serves(server, id))
        };
        let served = cx.collections.iter().filter(|(_, open)| {
            open.layout.partitions.iter().all(is_served) && self.has_long_vectors(open)
        });
        let clock = ClockReading { server: cx.me, boot: cx.groups.boot_id(), at: cx.now };
        let voters = BTreeMap::from_iter(cx.groups.voter_sets().map(|(id, _, sets)| (id, sets)));
        let replica = |&partition| {
            let status = cx.groups.status(partition)?;
            let blobs = self.replicas.all().get(&partition).map(|r| r.checkpoints.blobs());
            Some(ReplicaSummary {
                partition,
                leads: cx.partitions.index(partition).is_some_and(|index| index.leads()),
                voters: voters[&partition]
                    .iter()
                    .map(|set| set.iter().copied().collect())
                    .collect(),
                serves: cx.has_lease(partition),
                applied: status.applied,
                lag: status.replicas.iter().map(|replica| replica.lag).max().unwrap_or(0),
                disk_bytes: blobs.iter().flatten().map(|blob| blob.len).sum(),
                figures: cx.partitions.figures(partition)?,
                layout_version: cx.partitions.layout_version(partition).unwrap_or_default(),
                grantors: match cx.partitions.index(partition) {
                    Some(index) => Grantors::clone(&index.grantors()),
                    None => Grantors::default(),
                },
            })
        };
        let cannot_save = |partition| {
            format!(
                "server {} cannot take a checkpoint of partition {partition}, so that replica takes \
                 no more upserts; its log says why",
                cx.me
            )
        };
        ServerSummary {
            metadata_version: cx.metadata.version,
            ready: self.published.is_ready(),
            served: served.map(|(&id, _)| id).collect(),
            replicas: cx.metadata.partitions.keys().filter_map(replica).collect(),
            unreadable: [
                cx.unreadables.warnings(cx.now),
                Vec::from_iter(super::marker::warning(cx)),
                self.gossip.warnings(cx),
                self.keeper.warnings(cx),
                self.routers.warnings(cx),
                self.replicas.unsavable(cx).into_iter().map(cannot_save).collect(),
            ]
            .concat(),
            clock: Some(clock),
        }
    }

    /// Whether each replica here has found its longest vectors, if searches need them.
    fn has_long_vectors(&self, open: &Open) -> bool {
        let partitions = &self.cx.partitions;
        let is_listed = |&id| partitions.index(id).is_none() || partitions.has_summary(id);
        open.layout.space.schema().metric != Metric::Dot
            || open.layout.partitions.iter().all(is_listed)
    }
}
