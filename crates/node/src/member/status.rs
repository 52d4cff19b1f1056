//! Combines the servers' answers to a status poll into the cluster's status, and writes its
//! warnings.

use std::collections::{BTreeMap, BTreeSet};

use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::{METADATA_GROUP, REPLICAS, ServerMetadata};
use trellis_consensus::Pace;
use trellis_types::{PartitionId, ServerId};

use super::refounding::groups_in_service;
use super::{MemberContext, balance, drops, lone_disk, switches};
use crate::wire::{ReplicaSummary, ServerSummary};
use crate::{PartitionStatus, ServerStatus, Status};

const ONE_SERVER: &str =
    "no redundancy: the cluster has one server, and its disk holds the only copy; add two more";
const TWO_SERVERS: &str =
    "no redundancy: the cluster has two servers, and stops if either fails; add one more";
const NO_METADATA_LEADER: &str =
    "the metadata has no leader: collections cannot be created or deleted, nor servers added";
const LOST: &str = "whose vectors are lost; `trellis export --allow-partial` rescues the rest";

pub fn status(
    cx: &MemberContext,
    summaries: &BTreeMap<ServerId, ServerSummary>,
    last_counts: &BTreeMap<PartitionId, u64>,
) -> Status {
    let silent = ServerSummary::default();
    let servers: Vec<_> = (cx.metadata.servers.keys())
        .map(|&id| server_status(cx, id, summaries.get(&id).unwrap_or(&silent)))
        .collect();

    // A partition's figures come from its most up-to-date replica, preferring one that is serving.
    let mut replicas: Vec<_> = summaries.values().flat_map(|summary| &summary.replicas).collect();
    replicas.sort_by_key(|replica| (replica.serves, replica.applied, replica.leads));
    let best_replicas: BTreeMap<_, _> =
        replicas.into_iter().map(|replica| (replica.partition, replica)).collect();
    let all = summaries.values().flat_map(|summary| &summary.replicas);
    let led = BTreeSet::from_iter(all.filter(|at| at.serves && at.leads).map(|at| at.partition));
    let last_count = |id| last_counts.get(&id).copied().unwrap_or(0);
    let partitions: Vec<_> = (cx.metadata.partitions.keys())
        .filter_map(|&id| partition_status(cx, id, best_replicas.get(&id).copied(), last_count(id)))
        .map(|status| PartitionStatus { leader_has_answered: led.contains(&status.id), ..status })
        .collect();

    let mut warnings = warnings(cx, &partitions);
    warnings.extend(summaries.values().flat_map(|summary| summary.unreadable.clone()));
    warnings.extend(unreplaced_voters(cx, &best_replicas));
    warnings.extend(lost_majorities(cx, summaries));
    warnings.extend(balance::warnings(cx));
    warnings.extend(drops::warnings(cx));
    warnings.extend(switches::warnings(cx));
    warnings.extend(lone_disk::warning(cx));
    for server in cx.messenger.relay_routes.relays().keys().filter(|&&to| cx.liveness.is_up(to)) {
        warnings.push(format!("server {} reaches server {server} only by way of another", cx.me));
    }
    for (server, heartbeat) in cx.liveness.heartbeats() {
        warnings.extend(heartbeat.condition.damaged.iter().map(|partition| {
            format!("server {server} is repairing a damaged replica of partition {partition}")
        }));
        warnings.extend(heartbeat.condition.forked.iter().map(|partition| {
            format!(
                "saved writes are at stake: server {server} has another history of partition \
                 {partition} than its peers; see \"Two histories\" in docs/recovery.md"
            )
        }));
        let awaited = heartbeat.condition.awaited_witnesses.iter();
        let is_admitted = heartbeat.condition.is_admitted;
        warnings.extend(awaited.map(|&witness| wait_for_witness(cx, server, is_admitted, witness)));
    }
    let metadata_has_leader = cx.has_leader(METADATA_GROUP);
    Status { metadata: cx.metadata.clone(), metadata_has_leader, servers, partitions, warnings }
}

/// Says what a server waits for, and how to end the wait, the safest way first.
fn wait_for_witness(
    cx: &MemberContext,
    server: ServerId,
    is_admitted: bool,
    witness: ServerId,
) -> String {
    let (wait, until) = match is_admitted {
        true => ("saves no write that a replica lacks", "can save how far its log has got"),
        false => ("takes no part", "can confirm that its disk is not old"),
    };
    let remedy = match (cx.liveness.is_up(witness), is_admitted) {
        (false, _) => format!("start server {witness}, or mend its network"),
        (true, true) => {
            format!("server {witness} is up, so check whether its disk is hung or full")
        }
        (true, false) => format!(
            "server {witness} is up, so check that it can be reached and has its own volume \
             mounted, without which it counts as gone"
        ),
    };
    let proviso = match is_admitted {
        true => "it has been stopped".into(),
        false => format!("server {server} has not been restored from a snapshot or a copy"),
    };
    format!(
        "server {server} {wait} until server {witness}, or enough others, {until}; {remedy}; only \
         if server {witness} is gone for good, and {proviso}, run \
         `trellis end-wait {server} --without {witness}`; see docs/recovery.md"
    )
}

/// Names the groups that only a revival can give a leader, since half of their voters run without a replica.
fn lost_majorities(
    cx: &MemberContext,
    summaries: &BTreeMap<ServerId, ServerSummary>,
) -> Option<String> {
    let lacks = |server: ServerId, id: PartitionId| {
        let condition = cx.liveness.condition(server);
        condition.is_some_and(|it| it.is_admitted && !it.unloaded.contains(&id))
            && (summaries.get(&server))
                .is_some_and(|its| its.replicas.iter().all(|replica| replica.partition != id))
    };
    let is_lost = |&id: &PartitionId| {
        let voters = cx.metadata.voters(id);
        let lacking = voters.iter().filter(|&&server| id != METADATA_GROUP && lacks(server, id));
        !cx.has_leader(id) && (cx.groups.has_lost_quorum(id) || 2 * lacking.count() >= voters.len())
    };
    let name = |id| match id {
        METADATA_GROUP => "the metadata".into(),
        id => format!("partition {id}"),
    };
    let lost = Vec::from_iter(groups_in_service(cx).filter(is_lost).map(name)).join(", ");
    (!lost.is_empty()).then(|| {
        format!(
            "too few replicas are left of {lost}; mount any volume that is missing; only if those \
             disks are lost for good, run `trellis revive`; see docs/recovery.md"
        )
    })
}

/// Whether a server is down, and the metadata has already given its place in a partition to another.
fn is_being_replaced(cx: &MemberContext, server: ServerId, partition: PartitionId) -> bool {
    !cx.liveness.is_up(server) && !cx.metadata.voters(partition).contains(&server)
}

/// Warns of the dead servers whose successors have no vote yet.
fn unreplaced_voters(
    cx: &MemberContext,
    replicas: &BTreeMap<PartitionId, &ReplicaSummary>,
) -> Vec<String> {
    let warning = |&server: &ServerId| {
        let still_votes = |&&id: &&PartitionId| {
            is_being_replaced(cx, server, id)
                && replicas
                    .get(&id)
                    .is_some_and(|of| of.voters.iter().any(|set| set.contains(&server)))
        };
        let ids = cx.metadata.partitions.keys().filter(still_votes);
        let ids = Vec::from_iter(ids.map(PartitionId::to_string)).join(", ");
        (!ids.is_empty()).then(|| {
            format!(
                "server {server} is down but still has a vote in partitions {ids}; keep its disk \
                 until they are rebuilt"
            )
        })
    };
    cx.metadata.servers.keys().filter_map(warning).collect()
}

fn server_status(cx: &MemberContext, id: ServerId, summary: &ServerSummary) -> ServerStatus {
    let sum = |of: fn(&ReplicaSummary) -> u64| {
        summary.replicas.iter().map(of).fold(0, u64::saturating_add)
    };
    ServerStatus {
        id,

        up: cx.liveness.is_up(id),
        ready: summary.ready,
        disk_full: cx.liveness.condition(id).is_some_and(|condition| condition.disk_full),

        index_bytes: sum(|replica| replica.disk_bytes),
        stored_vectors: sum(|replica| replica.figures.live),
        metadata_version: summary.metadata_version,
        served: summary.served.clone(),
    }
}

fn partition_status(
    cx: &MemberContext,
    id: PartitionId,
    best_replica: Option<&ReplicaSummary>,
    last_count: u64,
) -> Option<PartitionStatus> {
    let partition = &cx.metadata.partitions[&id];
    let collection = cx.metadata.collections.get(&partition.collection);
    collection.filter(|collection| collection.importer.is_none())?;
    let leader = cx.groups.leader(id);
    let is_stuck = |voters: &&Vec<ServerId>| {
        leader.is_none() && voters.iter().any(|&voter| is_being_replaced(cx, voter, id))
    };
    let stuck_with = best_replica.and_then(|replica| replica.voters.iter().find(is_stuck)).cloned();

    Some(PartitionStatus {
        id,
        collection: partition.collection,

        replicas: stuck_with.unwrap_or_else(|| cx.metadata.voters(id).to_vec()),
        read_replicas: cx.metadata.non_voters(id),
        serving: cx.servers_serving(id).collect(),
        leader,
        count: best_replica.map_or(last_count, |replica| replica.figures.live),
        count_is_current: best_replica.is_some_and(|replica| replica.serves),
        leader_has_answered: false,
        check_step: cx.partitions.check_step(id),
        is_damaged: cx.liveness.heartbeats().any(|(_, beat)| beat.condition.damaged.contains(&id)),
        lag: best_replica.map_or(0, |replica| replica.lag),
        figures: best_replica.map(|replica| replica.figures.clone()).unwrap_or_default(),
    })
}

fn warnings(cx: &MemberContext, partitions: &[PartitionStatus]) -> Vec<String> {
    let mut warnings = Vec::new();
    match cx.metadata.servers.len() {
        1 => warnings.push(ONE_SERVER.into()),
        2 => warnings.push(TWO_SERVERS.into()),
        _ => {}
    }
    if !cx.has_leader(METADATA_GROUP) {
        warnings.push(NO_METADATA_LEADER.into());
    }
    let dragging = cx.groups.dragging_disks();
    for (&id, ServerMetadata { endpoint, .. }) in &cx.metadata.servers {
        let is_given_up = cx.down_for(id) >= Some(cx.config.rebuild_after);
        let trouble = match cx.liveness.condition(id) {
            None if is_given_up && cx.metadata.servers.len() > REPLICAS => {
                "is down; drain it if it is gone for good, or a restart may have to wait for it"
            }
            None => "is down",
            Some(condition) if condition.disk_full => "has a full disk",
            Some(condition) if condition.memory_full => {
                "has no memory for more vectors; raise its --memory"
            }
            // That makes its disk look slow too.
            Some(_) if cx.groups.pace(id) == Pace::Starved => {
                "is short of CPU; writes and searches go round it"
            }
            Some(_) if let Some((_, wait)) = dragging.iter().find(|(slow, _)| *slow == id) => {
                &format!(
                    "has a slow disk, for which its log waits about {} ms; writes and searches go round it",
                    wait.as_millis()
                )
            }
            Some(_) if cx.groups.pace(id).is_slow() => {
                "is slow to answer; writes and searches go round it"
            }
            Some(_) => continue,
        };
        warnings.push(format!("server {id} ({endpoint}) {trouble}"));
    }
    let mut warn_of = |what: &str, is_so: &dyn Fn(&PartitionStatus) -> bool| {
        let ids: Vec<_> =
            partitions.iter().filter(|p| is_so(p)).map(|p| p.id.to_string()).collect();
        if !ids.is_empty() {
            warnings.push(format!("partitions {what}: {}", ids.join(", ")));
        }
    };
    let wanted = REPLICAS.min(cx.metadata.servers.len());
    warn_of("with no leader, which refuse writes", &|partition| partition.leader.is_none());
    warn_of(LOST, &|partition| cx.metadata.losses(partition.id) > 0);
    warn_of(&format!("with fewer than {wanted} replicas serving"), &|partition| {
        partition.serving.len() < wanted
    });
    warnings
}
