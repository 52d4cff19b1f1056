//! How much memory the replicas take on each server, so that none is placed where it does not fit.
//!
//! A server is charged for every replica that the metadata gives it, whether or not it has arrived,
//! at the size that the partition's servers last reported.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use trellis_types::{PartitionId, ServerId};

use crate::balance::even_out;
use crate::planner::{ClusterHealth, can_receive, replica_counts};
use crate::{Metadata, REPLICAS, Sharers, disks, moves};

/// Replicas must leave the memory divided by this to the rest of the process. The rest hardly grows
/// with the replicas, so on a large server the headroom is a fixed amount.
const HEADROOM_DIVISOR: u64 = 10;
const MAX_HEADROOM_BYTES: u64 = 256 << 20;
/// What the rest of the process takes under heavy writes, with the program's own pages.
const WORKING_BYTES: u64 = 88 << 20;
/// That covers this much of what collections take apart from their vectors.
const FIXED_BYTES_IN_WORK: u64 = 4 << 20;
/// A server that is too small to spare [`WORKING_BYTES`] keeps back only what it has beyond this, so
/// that the smallest can still store something.
const SMALLEST_STORE_BYTES: u64 = 58 << 20;
/// The least memory that has room for the replicas of a full server beside the rest of the process.
pub const LEAST_KEPT_BYTES: u64 = 128 << 20;
/// Replicas are placed within this share of a server's memory.
const PLACED_SHARE: f64 = 0.87;
/// Placing also leaves this much for upserts, or else the share of the memory.
const GROWTH_BYTES: u64 = 6 << 20;
const GROWTH_SHARE: f64 = 0.15;
/// Slabs and messages grow with the vectors, so the work takes this much more for each dimension
/// beyond [`SHORT_DIM`], but no more than such vectors' replicas divided by [`LONG_WORK_DIVISOR`].
const LONG_WORK_BYTES_PER_DIM: u64 = 9 << 10;
const SHORT_DIM: usize = 512;
const LONG_WORK_DIVISOR: u64 = 3;
/// What a replica takes apart from its vectors, mostly for its Raft group.
pub const REPLICA_BYTES: u64 = 24 << 10;
/// A server is given a first share only if it could hold this many times as much. Otherwise one
/// that is just large enough would be filled and emptied by turns.
const JOINING_MARGIN: f64 = 1.2;
/// A server counts as no smaller than another if it has this share of its memory, since machines of
/// one kind do not report quite the same.
const SAME_SIZE_SHARE: f64 = 0.98;

/// What a server's replicas may take before it refuses upserts.
pub fn full_at_bytes(memory_bytes: u64) -> u64 {
    let working_bytes = WORKING_BYTES.min(memory_bytes.saturating_sub(SMALLEST_STORE_BYTES));
    memory_bytes - (memory_bytes / HEADROOM_DIVISOR).clamp(working_bytes, MAX_HEADROOM_BYTES)
}

/// What a server's replicas may take before their columns stop growing. It is a little beyond
/// [`full_at_bytes`], so that the upserts which were let in before that still have columns.
pub fn columns_stop_at_bytes(memory_bytes: u64) -> u64 {
    let full_bytes = full_at_bytes(memory_bytes);
    full_bytes + ((memory_bytes - full_bytes) / 8).min(full_bytes / 64)
}

/// The part of `fixed_bytes`, which is what collections take apart from their vectors, that counts towards
/// [`full_at_bytes`]. Half of the headroom that the work does not need is there for them.
pub fn beyond_headroom_bytes(memory_bytes: u64, fixed_bytes: u64) -> u64 {
    let unneeded_bytes = (memory_bytes - full_at_bytes(memory_bytes)).saturating_sub(WORKING_BYTES);
    fixed_bytes.saturating_sub(FIXED_BYTES_IN_WORK + unneeded_bytes / 2)
}

/// What writing to replicas of these dimensions and sizes takes beyond the usual. It counts towards
/// [`full_at_bytes`], except on a server that would exceed its memory even so.
pub fn long_work_bytes(memory_bytes: u64, replicas: impl Iterator<Item = (usize, u64)>) -> u64 {
    if memory_bytes < LEAST_KEPT_BYTES {
        return 0;
    }
    let long = replicas.filter(|&(dim, _)| dim > SHORT_DIM);
    let (dim, bytes) = long.fold((SHORT_DIM, 0), |all, one| (all.0.max(one.0), all.1 + one.1));
    ((dim - SHORT_DIM) as u64 * LONG_WORK_BYTES_PER_DIM).min(bytes / LONG_WORK_DIVISOR)
}

/// What a server's replicas may take before it refuses even overwrites, which take memory only until
/// their tombstones are reclaimed. On a large server it is the same as [`full_at_bytes`].
pub fn exhausted_at_bytes(memory_bytes: u64) -> u64 {
    memory_bytes - (memory_bytes / HEADROOM_DIVISOR).min(MAX_HEADROOM_BYTES)
}

/// What may be placed on a server. It is less than [`full_at_bytes`], so that placing stops no upserts,
/// whichever of the partitions of these `shapes` it is given.
fn capacity_bytes(memory_bytes: u64, shapes: &[(usize, u64)]) -> u64 {
    let share = |share: f64| (share * memory_bytes as f64) as u64;
    let full_bytes = full_at_bytes(memory_bytes);
    let work_bytes = long_work_bytes(memory_bytes, shapes.iter().copied())
        .min(full_bytes / (LONG_WORK_DIVISOR + 1));
    (full_bytes - work_bytes - GROWTH_BYTES.min(share(GROWTH_SHARE))).min(share(PLACED_SHARE))
}

/// The most memory that a client's copy of a router takes. A larger router is sent as an outline.
pub const CLIENT_ROUTER_BYTES: usize = 31_500_000;

/// What a collection takes on every server, even with no vectors, if its router's blob has this size.
///
/// With its codes and its cells' owners, a router takes a quarter more than that. There are two while one
/// generation follows another, and the map for clients is kept beside them.
pub fn collection_bytes(dim: usize, router_bytes: u64) -> u64 {
    let cells = router_bytes / (4 * dim as u64 + 2);
    let loaded_bytes = router_bytes + cells * (5 * dim.next_multiple_of(32) as u64 / 8 + 32);
    (4 << 10) + 316 * dim as u64 + 2 * loaded_bytes + router_bytes.min(CLIENT_ROUTER_BYTES as u64)
}

/// What declaring these fields takes on every server. Their paths are in the layout, in the columns, and
/// in each copy of the metadata that is published, saved or sent.
pub fn field_bytes<'a>(paths: impl Iterator<Item = &'a String>) -> u64 {
    paths.map(|path| 12 * (48 + path.len() as u64)).sum()
}

pub fn all_collections_bytes(metadata: &Metadata) -> u64 {
    let bytes = |collection: &crate::CollectionMetadata| {
        let router = collection.layout.as_ref().and_then(|layout| layout.router);
        collection_bytes(collection.schema.dim, router.map_or(0, |blob| blob.len))
            + field_bytes(collection.point_schema.fields.keys())
    };
    metadata.collections.values().map(bytes).sum()
}

/// What each server has for replicas, if the partitions are charged these `sizes`.
fn capacities(metadata: &Metadata, sizes: &BTreeMap<PartitionId, i64>) -> BTreeMap<ServerId, i64> {
    let shapes = Vec::from_iter(metadata.partitions.iter().filter_map(|(id, partition)| {
        let dim = metadata.collections.get(&partition.collection)?.schema.dim;
        Some((dim, sizes.get(id).map_or(REPLICA_BYTES, |&size| size as u64)))
    }));
    let shared = signed(all_collections_bytes(metadata));
    let capacity = |memory_bytes| signed(capacity_bytes(memory_bytes, &shapes)) - shared;
    metadata.servers.iter().map(|(&id, server)| (id, capacity(server.memory_bytes))).collect()
}

/// The memory that each server has for replicas, and how much of it is spoken for.
#[derive(Clone, Debug)]
pub struct Room {
    capacity: BTreeMap<ServerId, i64>,
    placed: BTreeMap<ServerId, i64>,
    /// The part of `placed` that read replicas take. They make way for voters.
    lent: BTreeMap<ServerId, i64>,
    /// The servers that are down or draining.
    leaving: BTreeSet<ServerId>,
    /// A partition is missing if none of its servers has reported its size yet.
    sizes: BTreeMap<PartitionId, i64>,
    /// What the median server has for replicas on its disk, if any has reported that.
    disk_bytes: Option<u64>,
}

impl Room {
    pub fn of(metadata: &Metadata, health: &impl ClusterHealth) -> Self {
        let (mut placed, mut lent, mut sizes) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (&id, partition) in &metadata.partitions {
            let expected = Some(partition.expected_bytes).filter(|&bytes| bytes > 0);
            let size = health.replica_bytes(id).or(expected).map(signed);
            let charged = size.unwrap_or(0) + signed(REPLICA_BYTES);
            sizes.extend(size.map(|_| (id, charged)));
            partition.holders().for_each(|server| *placed.entry(server).or_default() += charged);
            partition.read_replicas.iter().for_each(|&s| *lent.entry(s).or_default() += charged);
        }
        let down = metadata.servers.keys().filter(|&&server| health.down_for(server).is_some());
        let leaving = down.chain(&metadata.draining).copied().collect();
        let disk_bytes =
            median(disks::rooms(metadata, health).values().map(|it| it.capacity_bytes()));
        Self { capacity: capacities(metadata, &sizes), placed, lent, leaving, sizes, disk_bytes }
    }

    /// The share of a typical server that one copy of a collection takes, going by its memory or by its
    /// disk, whichever it fills sooner.
    pub fn share_of_a_server(&self, memory_bytes: u64, disk_bytes: u64) -> f64 {
        let share = |bytes, of: Option<u64>| of.map_or(0.0, |of| bytes as f64 / of.max(1) as f64);
        let capacity = median(self.capacity.values().map(|&bytes| bytes.max(0) as u64));
        share(memory_bytes, capacity).max(share(disk_bytes, self.disk_bytes))
    }

    /// The room that there would be if these partitions of an import had these sizes.
    pub fn expecting(mut self, metadata: &Metadata, sizes: &[(PartitionId, u64)]) -> Self {
        for &(id, bytes) in sizes {
            let charged = signed(bytes) + signed(REPLICA_BYTES);
            let former = self.sizes.insert(id, charged).unwrap_or(signed(REPLICA_BYTES));
            for &server in metadata.placement(id) {
                *self.placed.entry(server).or_default() += charged - former;
            }
        }
        Self { capacity: capacities(metadata, &self.sizes), ..self }
    }

    /// What the server has left, which is negative if it has been given too much.
    pub fn free_bytes(&self, server: ServerId) -> i64 {
        self.capacity(server) - self.placed.get(&server).unwrap_or(&0)
    }

    /// What it has for more data, once its read replicas have made way.
    pub fn free_for_data_bytes(&self, server: ServerId) -> i64 {
        self.capacity(server) - self.voters_bytes(server)
    }

    /// What the partition's servers are charged for it, if that is known.
    pub fn size_bytes(&self, partition: PartitionId) -> Option<i64> {
        self.sizes.get(&partition).copied()
    }

    /// Whether a voter of partition `id` is known to fit on `server`.
    pub(crate) fn fits(&self, metadata: &Metadata, id: PartitionId, server: ServerId) -> bool {
        let most = self.most_bytes(metadata, server, metadata.voters(id).iter().copied());
        self.size_bytes(id).is_some_and(|size| self.voters_bytes(server) + size <= most)
    }

    fn is_too_large(&self, metadata: &Metadata, id: PartitionId, server: ServerId) -> bool {
        self.size_bytes(id).is_some() && !self.fits(metadata, id, server)
    }

    pub(crate) fn voters_bytes(&self, server: ServerId) -> i64 {
        self.placed.get(&server).unwrap_or(&0) - self.lent.get(&server).unwrap_or(&0)
    }

    /// How much `server` may be given. Upserts fill servers beyond their capacity for placing, and
    /// one of those must still be replaceable. So it may hold as much as each of its `peers` does,
    /// if it is no smaller.
    fn most_bytes(
        &self,
        metadata: &Metadata,
        server: ServerId,
        peers: impl Iterator<Item = ServerId>,
    ) -> i64 {
        let peers = peers.filter(|peer| *peer != server && !self.leaving.contains(peer));
        let held = |peer| if self.is_smaller(server, peer) { 0 } else { self.voters_bytes(peer) };
        let memory_bytes = metadata.servers.get(&server).map_or(0, |own| signed(own.memory_bytes));
        peers.map(held).min().unwrap_or(0).min(memory_bytes).max(self.capacity(server))
    }

    fn is_smaller(&self, server: ServerId, than: ServerId) -> bool {
        (self.capacity(server) as f64) < SAME_SIZE_SHARE * self.capacity(than) as f64
    }

    fn capacity(&self, server: ServerId) -> i64 {
        self.capacity.get(&server).copied().unwrap_or(0)
    }

    /// Leaves out of `servers` those that are too small for an even share of the replicas, if the
    /// others can do without them. A smaller share would not last, since a collection's cells are
    /// divided so as to fill its servers evenly.
    pub fn large_enough(&self, metadata: &Metadata, servers: Vec<ServerId>) -> Vec<ServerId> {
        let all: i64 = self.sizes.values().fold(0, |sum, &size| sum.saturating_add(size));
        let largest = self.sizes.values().copied().max().unwrap_or(0);
        let sharing: BTreeSet<ServerId> = match &metadata.target_placement {
            Some(target) => {
                target.placements.values().flatten().chain(&target.servers).copied().collect()
            }
            None => replica_counts(metadata).into_keys().collect(),
        };
        let is_joining = |server| !sharing.contains(&server);
        // The margin is no reason to leave out a server while one as small has a share.
        let sharing = servers.iter().copied().filter(|&server| !is_joining(server));
        let smallest = sharing.min_by_key(|&server| self.capacity(server));
        let needs_margin = |server| {
            is_joining(server) && smallest.is_none_or(|smallest| self.is_smaller(server, smallest))
        };
        let mut by_size = servers.clone();
        by_size.sort_by_key(|&server| Reverse(self.capacity(server)));
        let can_share = |chosen: &&[ServerId]| {
            // Replicas are whole, so one server's share may exceed the mean by a partition.
            let mean = all as f64 * REPLICAS as f64 / chosen.len() as f64;
            let share = (mean + largest as f64).min(all as f64);
            let margin = |server| if needs_margin(server) { JOINING_MARGIN } else { 1.0 };
            chosen.iter().all(|&server| margin(server) * share <= self.capacity(server) as f64)
                && (chosen.len() == servers.len() || metadata.can_keep_spread_on(chosen))
        };
        match (REPLICAS..=servers.len()).rev().map(|count| &by_size[..count]).find(can_share) {
            Some(chosen) => servers.iter().copied().filter(|s| chosen.contains(s)).collect(),
            None => servers,
        }
    }

    /// A server that would not have the memory for its share if `drained` left, if there is one.
    pub fn overfilled_by_drain(&self, metadata: &Metadata, drained: ServerId) -> Option<ServerId> {
        let staying = Vec::from_iter(metadata.staying_servers().filter(|&other| other != drained));
        if staying.len() < REPLICAS || metadata.replicas_on(drained) == 0 {
            return None;
        }
        let mut after = BTreeMap::<ServerId, i64>::new();
        let sharers = Sharers::all_taking(self.large_enough(metadata, staying));
        for (id, servers) in even_out(metadata, &sharers).placements {
            for server in servers.into_iter().filter(|s| !metadata.draining.contains(s)) {
                *after.entry(server).or_default() += self.size_bytes(id).unwrap_or(0);
            }
        }
        let is_overfilled = |&(&server, &bytes): &(&ServerId, &i64)| {
            bytes > self.most_bytes(metadata, server, after.keys().copied())
                && bytes > self.voters_bytes(server)
        };
        after.iter().find(is_overfilled).map(|(&server, _)| server)
    }
}

fn median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

/// Sizes come from other servers, so they are capped where no sum of them can overflow.
fn signed(bytes: u64) -> i64 {
    bytes.min(1 << 44) as i64
}

/// Says what is waiting for memory.
pub fn warnings(metadata: &Metadata, health: &impl ClusterHealth) -> Vec<String> {
    const ADVICE: &str = "raise --memory, add a server, or delete vectors";
    let room = Room::of(metadata, health);
    let up = || metadata.staying_servers().filter(|&server| health.down_for(server).is_none());
    let mut warnings = Vec::new();
    let has_nowhere_to_go = |&(&id, partition): &(&PartitionId, &crate::PartitionMetadata)| {
        let placement = &partition.placement;
        let mut others = up().filter(|server| !placement.contains(server)).peekable();
        placement.iter().filter(|&&server| health.down_for(server).is_none()).count() < REPLICAS
            && others.peek().is_some()
            && others.all(|server| room.is_too_large(metadata, id, server))
    };
    let stuck = metadata.partitions.iter().filter(has_nowhere_to_go);
    let stuck = Vec::from_iter(stuck.map(|(id, _)| id.to_string()));
    if !stuck.is_empty() {
        let ids = stuck.join(", ");
        warnings.push(format!("no server has the memory to rebuild partitions {ids}; {ADVICE}"));
    }
    let Some(sharers) = Sharers::of(metadata, health) else { return warnings };
    // One that can receive nothing is left out for that reason, of which `status` warns apart.
    for server in up().filter(|&server| can_receive(health, server)) {
        let mut steps = (metadata.target_placement.iter().flat_map(|target| &target.placements))
            .filter(|&(&id, wanted)| moves::is_step_towards(metadata, id, wanted, server))
            .filter(|&(&id, _)| !metadata.placement(id).contains(&server))
            .peekable();
        if !sharers.all.contains(&server) {
            warnings.push(format!(
                "server {server} is given no replicas, because its memory could not hold an even \
                 share; raise its --memory"
            ));
        } else if steps.peek().is_some()
            && steps.all(|(&id, _)| room.is_too_large(metadata, id, server))
        {
            warnings.push(format!("replicas wait for memory on server {server}; {ADVICE}"));
        }
    }
    warnings
}
