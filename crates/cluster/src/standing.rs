//! **Standing read replicas** keep a server's *reach*, its share of a collection, from shrinking as the cluster
//! grows. With three copies, twice the servers make twice the hand-offs. So each also reads the partitions that border
//! most on its own, as far as they fit in its memory with their records. They give way to data long before that is short.
//!
//! This decides how many each server gets. An import or the metadata's leader chooses which, since that takes the router,
//! and [`crate::read_replicas`] adds them one by one. journal/standing-replicas.md has what they gain and cost.

use std::collections::{BTreeMap, BTreeSet};

use trellis_types::{CollectionId, LayoutVersion, PartitionId, ServerId};

use crate::command::Result;
use crate::memory::Room;
use crate::read_replicas::Usage;
use crate::{Metadata, MetadataCommand, REPLICAS};

/// The default reach. It is what three copies give each of ten servers, so a smaller cluster has no standing replicas.
pub const REACH: f32 = 0.3;
/// Every copy applies every write, so beyond this many, more cost more than the hand-offs that they spare.
const MOST_COPIES: usize = 9;
/// A server is given standing replicas while all that it holds, records included, takes the first share of its memory,
/// so that they crowd no record out of the cache. It keeps them up to the second.
const MEMORY_SHARES: [f64; 2] = [0.6, 0.7];
/// The same for its disk, as shares of the room that is free or holds its replicas. The rest is for compactions. Those that
/// are chosen are copied only if they also fit above its reserve.
const DISK_SHARES: [f64; 2] = [0.3, 0.4];
/// Where only a graph's size is known, it is taken to be so many times that with its records.
const FOOTPRINT_OVER_GRAPH: u64 = 4;

/// What a choice of one collection's standing replicas depends on.
#[derive(Clone, Debug, PartialEq)]
pub struct Basis {
    pub collection: CollectionId,
    pub version: LayoutVersion,
    voters: Vec<BTreeSet<ServerId>>,
    /// How many each server of the cluster is to have.
    pub quotas: BTreeMap<ServerId, usize>,
}

/// The partitions that each server is to read.
pub type Choice = BTreeMap<ServerId, Vec<PartitionId>>;

/// What the metadata's leader knows of each collection that should have standing replicas.
#[derive(Default)]
pub struct Standing {
    collections: BTreeMap<CollectionId, Bases>,
}

/// What a collection's standing replicas were chosen for, and what they would be chosen for now.
struct Bases {
    chosen: Option<Basis>,
    present: Basis,
}

/// How many each of so many servers gets, if it has the room.
fn wish(reach: f32, partitions: usize, servers: usize) -> usize {
    let copies = (reach * servers as f32).min(MOST_COPIES.min(servers) as f32);
    // The margin is for the rounding of `reach`.
    ((copies - REPLICAS as f32) * partitions as f32 / servers.max(1) as f32 + 1e-3) as usize
}

/// How many each of `servers` will probably get, of an import that takes so many bytes with its records.
pub fn expected_quota(
    metadata: &Metadata,
    room: &Room,
    servers: &[ServerId],
    (partitions, bytes): (usize, u64),
    reach: f32,
) -> usize {
    let spare = |server: &ServerId| {
        let held = room.voters_bytes(*server) as f64 * FOOTPRINT_OVER_GRAPH as f64;
        MEMORY_SHARES[0] * metadata.servers[server].memory_bytes as f64 - held
    };
    let spare = servers.iter().map(spare).fold(f64::MAX, f64::min);
    let fitting = (spare * partitions as f64 / bytes as f64) as usize;
    let voters = (REPLICAS * partitions).div_ceil(servers.len());
    wish(reach, partitions, servers.len()).min(fitting.saturating_sub(voters))
}

impl Standing {
    /// Works out the quotas again. Returns the commands that take away whatever is beyond them.
    pub(crate) fn revise(
        &mut self,
        metadata: &Metadata,
        usage: &BTreeMap<ServerId, Usage>,
        reach: f32,
    ) -> Vec<MetadataCommand> {
        let (footprints, mut former) =
            (Footprints::of(metadata, usage), std::mem::take(&mut self.collections));
        let (mut spare, mut commands) = (footprints.spare_bytes(metadata, usage), Vec::new());
        let servers = metadata.staying_servers().count();
        for (id, collection) in metadata.visible_collections() {
            let Some(layout) = &collection.layout else { continue };
            let (partitions, mut choice) = (&layout.partitions, metadata.standing(id));
            let wish = wish(reach, partitions.len(), servers);
            if wish == 0 && choice.is_empty() {
                continue;
            }
            let (size, has) =
                (footprints.largest(partitions), |at| choice.get(&at).map_or(0, Vec::len));
            let quota = |&server: &ServerId| {
                let unvoted =
                    partitions.iter().filter(|&&id| !metadata.voters(id).contains(&server));
                let wish = wish.min(unvoted.count());
                let quota = match (spare.get_mut(&server), size) {
                    _ if metadata.draining.contains(&server) => 0,
                    (Some(spare), Some(size)) => {
                        let [given, kept] = spare.map(|bytes| (bytes / size) as usize);
                        let quota = has(server).min(kept).max(given).min(wish);
                        *spare = spare.map(|bytes| bytes.saturating_sub(quota as u64 * size));
                        quota
                    }
                    // It has been down for so long that its voters were replaced.
                    (None, _) if metadata.replicas_on(server) == 0 => 0,
                    _ => has(server).min(wish),
                };
                (server, quota)
            };
            let quotas = BTreeMap::from_iter(metadata.servers.keys().map(quota));
            let fits = quotas.iter().all(|(&server, &quota)| has(server) == quota);
            let quota_of = |server| quotas.get(&server).copied().unwrap_or(0);
            if choice.iter().any(|(&server, read)| read.len() > quota_of(server)) {
                choice.iter_mut().for_each(|(&server, read)| read.truncate(quota_of(server)));
                commands.push(MetadataCommand::Stand(id, choice));
            }
            let voters = |&id| metadata.voters(id).iter().copied().collect();
            let voters = partitions.iter().map(voters).collect();
            let present = Basis { collection: id, version: layout.version, voters, quotas };
            // A new leader takes over a choice that fits, such as the import's.
            let chosen = former.remove(&id).map_or(fits.then(|| present.clone()), |it| it.chosen);
            self.collections.insert(id, Bases { chosen: chosen.filter(|_| fits), present });
        }
        commands
    }

    /// What a collection's choice should be made for, if one is out of date and its cells are not changing.
    pub fn outdated(&self) -> Option<&Basis> {
        let bases = self.collections.values().filter(|it| it.chosen.as_ref() != Some(&it.present));
        bases.map(|it| &it.present).find(|basis| {
            basis.version.is_stable() && basis.quotas.values().any(|&quota| quota > 0)
        })
    }

    /// Returns the command for a new choice, unless its basis has changed meanwhile.
    pub fn choose(&mut self, basis: Basis, choice: Choice) -> Option<MetadataCommand> {
        let id = basis.collection;
        let bases = self.collections.get_mut(&id).filter(|bases| bases.present == basis)?;
        bases.chosen = Some(basis);
        Some(MetadataCommand::Stand(id, choice))
    }

    /// Whether the collection's standing replicas are worth copying.
    pub(crate) fn is_current(&self, id: CollectionId) -> bool {
        self.collections.get(&id).is_some_and(|it| it.chosen.as_ref() == Some(&it.present))
    }
}

impl Metadata {
    pub fn standing(&self, collection: CollectionId) -> Choice {
        let mut choice = Choice::new();
        for id in self.partitions_of(collection) {
            self.partitions[&id]
                .standing
                .iter()
                .for_each(|&at| choice.entry(at).or_default().push(id));
        }
        choice
    }

    /// Replaces a collection's choice, and retires the replicas that are no longer in it.
    pub(crate) fn stand(&mut self, collection: CollectionId, choice: &Choice) -> Result<()> {
        self.collection_mut(collection)?;
        for (id, partition) in &mut self.partitions {
            if partition.collection == collection {
                let readers = choice.iter().filter(|(_, read)| read.contains(id)).map(|it| *it.0);
                let standing = Vec::from_iter(readers.filter(|at| self.servers.contains_key(at)));
                let former = std::mem::replace(&mut partition.standing, standing);
                let stays = |at: &_| partition.standing.contains(at) || !former.contains(at);
                partition.read_replicas.retain(stays);
            }
        }
        Ok(())
    }
}

/// What a replica of each partition takes with its records, if that is known.
struct Footprints(BTreeMap<PartitionId, u64>);

impl Footprints {
    fn of(metadata: &Metadata, usage: &BTreeMap<ServerId, Usage>) -> Self {
        let mut sizes = BTreeMap::new();
        for (&id, replica) in usage.values().flat_map(|usage| &usage.replicas) {
            let size = sizes.entry(id).or_default();
            *size = replica.footprint_bytes().max(*size);
        }
        // After a restart the estimate would pass for growth.
        let is_importing =
            |id| metadata.collections.get(&id).is_some_and(|it| it.importer.is_some());
        let importing = metadata.partitions.iter().filter(|it| is_importing(it.1.collection));
        for (&id, partition) in importing.filter(|it| it.1.expected_bytes > 0) {
            sizes
                .entry(id)
                .or_insert(partition.expected_bytes.saturating_mul(FOOTPRINT_OVER_GRAPH));
        }
        Self(sizes)
    }

    fn largest(&self, partitions: &[PartitionId]) -> Option<u64> {
        partitions.iter().try_fold(1, |most, id| Some(most.max(*self.0.get(id)?)))
    }

    /// What each server that has reported has left beside its voters: for being given more, and for keeping what it has.
    fn spare_bytes(
        &self,
        metadata: &Metadata,
        usage: &BTreeMap<ServerId, Usage>,
    ) -> BTreeMap<ServerId, [u64; 2]> {
        let mut spare = BTreeMap::new();
        for (&server, usage) in usage {
            let held = usage.replicas.values().map(|replica| replica.footprint_bytes() as f64);
            let disk = usage.free_disk_bytes as f64 + held.sum::<f64>();
            let memory = metadata.servers[&server].memory_bytes as f64;
            // The files of a replica that is still loading are neither free nor reported. They count for keeping it.
            let placed =
                metadata.partitions.iter().filter(|it| it.1.holders().any(|at| at == server));
            let unreported = placed.filter(|it| !usage.replicas.contains_key(it.0));
            let disks =
                [disk, disk + unreported.filter_map(|it| self.0.get(it.0)).sum::<u64>() as f64];
            let room =
                |at: usize| (MEMORY_SHARES[at] * memory).min(DISK_SHARES[at] * disks[at]) as u64;
            spare.insert(server, [0, 1].map(room));
        }
        for (id, &size) in &self.0 {
            for server in metadata.placement(*id) {
                let less = |spare: &mut [u64; 2]| *spare = spare.map(|it| it.saturating_sub(size));
                spare.entry(*server).and_modify(less);
            }
        }
        spare
    }
}
