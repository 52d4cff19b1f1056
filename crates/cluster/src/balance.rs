//! Decides whether replicas should move, and how many each server should end up with.
//!
//! Balance is measured in replica counts, not in bytes or load. A collection's partitions are of
//! much the same size, and counts change only with the metadata, so a balanced cluster stays
//! balanced until its servers change.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_types::{PartitionId, ServerId};

use crate::planner::{replica_counts, tally};
use crate::{Metadata, REPLICAS, Sharers};

/// Where replicas are to be once they have all moved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TargetPlacement {
    /// The [takers](Sharers) that this target was computed for. The target is abandoned if that set changes.
    pub servers: Vec<ServerId>,
    /// The target servers of every partition that was visible to clients when this was computed.
    /// The target is also abandoned if that set of partitions changes.
    pub placements: Placements,
}

pub type Placements = BTreeMap<PartitionId, Vec<ServerId>>;

/// Whether moving some replica to another of the `sharers` would improve the balance. It is `false`
/// while any partition has too many replicas (a move is under way) or too few (a repair comes
/// first).
pub fn is_uneven(metadata: &Metadata, sharers: &Sharers) -> bool {
    let (pools, totals) = (pools(metadata), replica_counts(metadata));
    pools.iter().flat_map(Placements::values).all(|placement| placement.len() == REPLICAS)
        && pools.iter().any(|pool| best_move(metadata, pool, sharers, &totals).is_some())
}

/// A target placement that gives each server its share of the replicas in the fewest moves. It
/// ignores which partitions are adjacent, so it is only the starting point for the annealing that
/// keeps adjacent partitions together.
pub fn even_out(metadata: &Metadata, sharers: &Sharers) -> TargetPlacement {
    let (mut totals, mut placements) = (replica_counts(metadata), Placements::new());
    for mut pool in pools(metadata) {
        while let Some(ReplicaMove { partition, from, to }) =
            best_move(metadata, &pool, sharers, &totals)
        {
            let placement = pool.get_mut(&partition).expect("the move is of this pool");
            placement.retain(|&server| server != from);
            placement.push(to);
            *totals.entry(from).or_default() -= 1;
            *totals.entry(to).or_default() += 1;
        }
        placements.append(&mut pool);
    }
    TargetPlacement { servers: sharers.takers.clone(), placements }
}

/// Groups the partitions into pools, each of which is balanced on its own. Every collection is a
/// pool, since collections differ in size, except that all single-partition collections share one.
fn pools(metadata: &Metadata) -> Vec<Placements> {
    let (mut pools, mut singles) = (Vec::new(), Placements::new());
    for layout in metadata.visible_collections().filter_map(|(_, c)| c.layout.as_ref()) {
        let placed = layout.partitions.iter().map(|&id| (id, metadata.placement(id).to_vec()));
        match layout.partitions.len() {
            1 => singles.extend(placed),
            _ => pools.push(placed.collect()),
        }
    }
    pools.push(singles);
    pools
}

struct ReplicaMove {
    partition: PartitionId,
    from: ServerId,
    to: ServerId,
}

/// The most useful move within `pool`, if there is one. In order of priority, a move must take a
/// replica off a server that is no sharer, spread a partition over more zones, or narrow a gap of two
/// or more replicas between servers. No move undoes one of higher priority, so a series of moves
/// always ends. A full disk gives replicas away before any other sharer does.
fn best_move(
    metadata: &Metadata,
    pool: &Placements,
    sharers: &Sharers,
    totals: &BTreeMap<ServerId, usize>,
) -> Option<ReplicaMove> {
    let counts = tally(pool.values().flatten().copied());
    let count = |server| counts.get(&server).copied().unwrap_or(0);
    let fullness = |server| (count(server), totals.get(&server).copied().unwrap_or(0));
    let mut emptiest_first = sharers.takers.clone();
    emptiest_first.sort_by_key(|&server| fullness(server));
    // Only the `REPLICAS + 1` emptiest servers of each zone are considered as receivers, since at
    // least one of them is outside any given placement.
    let mut ranks = BTreeMap::new();
    emptiest_first.retain(|server| {
        let zone = metadata.servers.get(server).map(|server| &server.zone);
        *ranks.entry(zone).and_modify(|rank| *rank += 1).or_insert(0) <= REPLICAS
    });

    let worthwhile = |(&partition, placement): (&PartitionId, &Vec<ServerId>), from| {
        let crowding = |server| metadata.crowding(placement, server, from);
        let is_allowed =
            |&to: &ServerId| !placement.contains(&to) && metadata.may_move(placement, from, to);
        let taker =
            emptiest_first.iter().copied().filter(is_allowed).min_by_key(|&to| crowding(to));
        let is_draining = metadata.draining.contains(&from);
        let to = taker
            .or_else(|| sharers.last_resorts(partition).filter(|_| is_draining).find(is_allowed))?;
        let (is_leaving, is_full) = (!sharers.all.contains(&from), sharers.full.contains(&from));
        let is_better = (crowding(to), count(to) + 1) < (crowding(from), count(from));
        let urgency = (is_leaving, is_full, crowding(to) < crowding(from), fullness(from));
        (is_leaving || is_better)
            .then(|| ((Reverse(fullness(to)), urgency), ReplicaMove { partition, from, to }))
    };
    pool.iter()
        .flat_map(|entry| entry.1.iter().filter_map(move |&from| worthwhile(entry, from)))
        .max_by_key(|&(rank, _)| rank)
        .map(|(_, best)| best)
}
