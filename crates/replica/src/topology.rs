//! One server's view of the cluster: where partitions are, who leads them, and who is up.
//!
//! A stale view can cost time or cause a needless refusal, but never a wrong answer.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use trellis_types::timing::LONGEST_ELECTION;
use trellis_types::{CollectionId, Moment, PartitionId, ServerId};

use crate::Refusal;

/// An election waits for several syncs in turn, so it may take this many times as long on slow disks.
const SLOW_ELECTION_FACTOR: u32 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    pub partitions: BTreeMap<PartitionId, KnownPlacement>,
    /// Those that are serving.
    pub read_replicas: BTreeMap<PartitionId, Vec<ServerId>>,
    /// Each collection's generation in the metadata, whose layout this server may still be loading.
    pub generations: BTreeMap<CollectionId, u32>,
    /// The metadata has been revived and has a leader, and no peer is known to have a newer copy. So a
    /// generation that it lacks is lost, and not on its way.
    pub may_have_lost_generations: bool,
    /// The servers that are up, including this one.
    pub up: BTreeSet<ServerId>,
    /// The servers that are up but shutting down, and are finishing the requests that they have
    /// taken.
    pub leaving: BTreeSet<ServerId>,
    /// The servers that are up, but much slower than the others.
    pub slow: BTreeSet<ServerId>,
    /// The servers whose disks have been slow in the last few seconds.
    pub disk_slow: BTreeSet<ServerId>,
    /// The servers that are up, but whose logs have long been waiting for their disks.
    pub disk_hung: BTreeSet<ServerId>,
    /// Those among them that have waited for as long as a write does.
    pub disk_long_hung: BTreeSet<ServerId>,
    /// Some running server has too few notaries up for a write that a replica misses.
    pub lacks_notaries: bool,
    pub disk_full: BTreeSet<ServerId>,
    /// Those with full disks that still have room for deletes.
    pub takes_deletes: BTreeSet<ServerId>,
    pub memory_full: BTreeSet<ServerId>,
    /// Those with full memory that still have room for the tombstones which overwrites leave.
    pub takes_overwrites: BTreeSet<ServerId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownPlacement {
    /// The voters of the partition's group.
    pub replicas: Vec<ServerId>,
    pub leader: Option<ServerId>,
}

/// The topology, corrected by what messages have revealed since.
#[derive(Default)]
pub(crate) struct TopologyCache {
    topology: Topology,
    leaders: BTreeMap<PartitionId, ServerId>,
    /// The leaders of the partitions that take any write, and of which messages have revealed nothing. Each
    /// write asks a dozen times.
    untroubled: FxHashMap<PartitionId, ServerId>,
    /// Since when each partition with enough servers up has had no leader.
    electing_since: BTreeMap<PartitionId, Moment>,
    /// The partitions that have had no leader for longer than an election takes. They count as
    /// having no majority.
    stranded: BTreeSet<PartitionId>,
    /// Those that would be stranded, but for the slowness of most of their disks.
    electing_slowly: BTreeSet<PartitionId>,
    /// Until when each partition's linking is taken to be behind.
    busy_until: BTreeMap<PartitionId, Moment>,
    /// Until when each partition is taken to have no room for more records.
    congested_until: BTreeMap<PartitionId, Moment>,
}

impl TopologyCache {
    pub fn set_topology(&mut self, topology: Topology, now: Moment) {
        // A leader that was learned from messages is kept until the topology of its partition
        // changes.
        self.leaders.retain(|partition, _| {
            let placement = topology.partitions.get(partition);
            placement.is_some() && placement == self.topology.partitions.get(partition)
        });
        self.busy_until.retain(|partition, _| topology.partitions.contains_key(partition));
        self.congested_until.retain(|_, until| now < *until);
        self.topology = topology;

        let leaderless = self.topology.partitions.iter().filter(|(_, p)| p.leader.is_none());
        let electing = leaderless.map(|(&id, _)| id).filter(|&id| self.has_enough_up(id));
        let since = |id| (id, self.electing_since.get(&id).copied().unwrap_or(now));
        self.electing_since = electing.map(since).collect();
        self.watch_elections(now);

        self.untroubled.clear();
        let led = self.topology.partitions.iter().filter_map(|(&id, p)| Some((id, p.leader?)));
        let is_untroubled =
            |&(id, leader): &_| self.leader(id) == Some(leader) && self.writable(id).is_ok();
        self.untroubled = led.filter(is_untroubled).collect();
    }

    /// The servers that `next` shows to have gone without warning.
    pub fn failed_in(&self, next: &Topology) -> Vec<ServerId> {
        let gone = self.topology.up.difference(&next.up);
        gone.copied().filter(|server| !self.topology.leaving.contains(server)).collect()
    }

    /// The partitions for which `next` names a new leader.
    pub fn elected_in(&self, next: &Topology) -> Vec<PartitionId> {
        let is_new = |id, leader: Option<_>| leader.is_some() && leader != self.reported_leader(id);
        next.partitions.iter().filter(|&(&id, p)| is_new(id, p.leader)).map(|(&id, _)| id).collect()
    }

    pub fn watch_elections(&mut self, now: Moment) {
        let overdue = self.electing_since.iter().filter(|&(_, &at)| now >= at + LONGEST_ELECTION);
        let is_excused = |id: &PartitionId| {
            self.has_slow_disks(*id)
                && now < self.electing_since[id] + SLOW_ELECTION_FACTOR * LONGEST_ELECTION
        };
        (self.electing_slowly, self.stranded) = overdue.map(|(&id, _)| id).partition(is_excused);
    }

    /// Whether the disks of a majority of `partition`'s replicas have lately been slow.
    pub fn has_slow_disks(&self, partition: PartitionId) -> bool {
        let slow = &self.topology.disk_slow;
        let replicas = || self.live_replicas(partition).filter(|server| slow.contains(server));
        !slow.is_empty() && replicas().count() >= self.majority(partition)
    }

    pub fn set_busy(&mut self, partition: PartitionId, until: Moment) {
        self.busy_until.insert(partition, until);
    }

    pub fn set_congested(&mut self, partition: PartitionId, until: Moment) {
        self.congested_until.insert(partition, until);
    }

    pub fn is_congested(&self, partition: PartitionId, now: Moment) -> bool {
        self.congested_until.get(&partition).is_some_and(|&until| now < until)
    }

    pub fn is_busy(&self, partition: PartitionId, now: Moment) -> bool {
        self.busy_until.get(&partition).is_some_and(|&until| now < until)
    }

    pub fn generation(&self, collection: CollectionId) -> u32 {
        self.topology.generations.get(&collection).copied().unwrap_or(0)
    }

    pub fn seems_to_have_lost(&self, collection: CollectionId, generation: u32) -> bool {
        self.topology.may_have_lost_generations && generation > self.generation(collection)
    }

    pub fn is_up(&self, server: ServerId) -> bool {
        self.topology.up.contains(&server)
    }

    pub fn live_servers(&self) -> Vec<ServerId> {
        self.topology.up.iter().copied().collect()
    }

    pub fn live_replicas(&self, partition: PartitionId) -> impl Iterator<Item = ServerId> {
        let placement = self.topology.partitions.get(&partition);
        placement.into_iter().flat_map(|p| &p.replicas).copied().filter(|&s| self.is_up(s))
    }

    /// The replicas that should take part in linking: the live ones that are not slow, or else the live voters.
    pub fn linkers(&self, partition: PartitionId) -> impl Iterator<Item = ServerId> {
        let is_quick = |server: &ServerId| !self.topology.slow.contains(server);
        let is_any_quick = self.live_replicas(partition).any(|server| is_quick(&server));
        let read_replicas = self.topology.read_replicas.get(&partition).into_iter().flatten();
        let voters = self.live_replicas(partition).filter(move |it| !is_any_quick || is_quick(it));
        voters.chain(read_replicas.copied().filter(is_quick))
    }

    /// The server most likely to lead `partition`, or else one that can say who does.
    pub fn leader(&self, partition: PartitionId) -> Option<ServerId> {
        if let Some(&leader) = self.untroubled.get(&partition) {
            return Some(leader);
        }
        let learned = self.leaders.get(&partition).copied();
        let told = self.reported_leader(partition);
        let likely = learned.into_iter().chain(told).find(|&server| self.is_up(server));
        likely.or_else(|| self.live_replicas(partition).next())
    }

    /// The leader according to the topology, without this server's guesses.
    pub fn reported_leader(&self, partition: PartitionId) -> Option<ServerId> {
        self.topology.partitions.get(&partition)?.leader
    }

    pub fn learn_leader(&mut self, partition: PartitionId, leader: ServerId) {
        if self.untroubled.get(&partition) != Some(&leader) {
            self.untroubled.remove(&partition);
            self.leaders.insert(partition, leader);
        }
    }

    /// Notes that `sender` led `partition` when it sent a message. This is ignored if heartbeats
    /// name another leader, since a slow server's message may be long out of date.
    pub fn hear_from_leader(&mut self, partition: PartitionId, sender: ServerId) {
        if !self.untroubled.contains_key(&partition)
            && self.reported_leader(partition).is_none_or(|reported| reported == sender)
        {
            self.learn_leader(partition, sender);
        }
    }

    /// Notes that `asked` does not lead `partition`. The next guess is its `hint`, or else the next
    /// replica.
    pub fn redirect(&mut self, partition: PartitionId, asked: ServerId, hint: Option<ServerId>) {
        if self.leader(partition) != Some(asked) {
            return;
        }
        let next = || {
            let later = self.live_replicas(partition).filter(|&server| server > asked).min();
            later.or_else(|| self.live_replicas(partition).min())
        };
        if let Some(leader) = hint.filter(|&server| self.is_up(server)).or_else(next) {
            self.learn_leader(partition, leader);
        }
    }

    fn majority(&self, partition: PartitionId) -> usize {
        self.topology.partitions.get(&partition).map_or(0, |p| p.replicas.len()) / 2 + 1
    }

    pub fn has_one_voter(&self, partition: PartitionId) -> bool {
        self.majority(partition) == 1
    }

    fn has_enough_up(&self, partition: PartitionId) -> bool {
        self.live_replicas(partition).count() >= self.majority(partition)
    }

    /// Whether `partition` has a replica down, and may lack the notaries to do without it.
    pub fn awaits_notaries(&self, partition: PartitionId) -> bool {
        let mut replicas =
            self.topology.partitions.get(&partition).into_iter().flat_map(|p| &p.replicas);
        self.topology.lacks_notaries && replicas.any(|&server| !self.is_up(server))
    }

    pub fn has_majority(&self, partition: PartitionId) -> bool {
        self.untroubled.contains_key(&partition)
            || self.has_enough_up(partition)
                && !self.stranded.contains(&partition)
                && !self.needs_hung_disk(partition)
    }

    /// Whether `partition` has no majority without a disk that has hung. If all its servers are up,
    /// writes first wait for longer, because disks that share a host stall together for a moment.
    fn needs_hung_disk(&self, partition: PartitionId) -> bool {
        let Topology { partitions, disk_hung, disk_long_hung, .. } = &self.topology;
        if disk_hung.is_empty() {
            return false;
        }
        let live = || self.live_replicas(partition);
        let are_all_up = live().count() == partitions[&partition].replicas.len();
        let hung = if are_all_up { disk_long_hung } else { disk_hung };
        live().filter(|server| !hung.contains(server)).count() < self.majority(partition)
    }

    /// Whether `partition` has its majority only if a hung disk resumes, or slow ones finish an
    /// election. A new write is then held back, so that it can still be refused if they do not.
    pub fn awaits_hung_disk(&self, partition: PartitionId) -> bool {
        let hung = &self.topology.disk_hung;
        let sound = || self.live_replicas(partition).filter(|server| !hung.contains(server));
        let needs_hung = !hung.is_empty() && sound().count() < self.majority(partition);
        (needs_hung || self.electing_slowly.contains(&partition)) && self.has_majority(partition)
    }

    /// Whether every replica of `partition` has the memory for another vector.
    pub fn has_memory(&self, partition: PartitionId) -> Result<(), Refusal> {
        self.has_memory_to_move(None, partition)
    }

    /// Like [`Self::has_memory`], for a vector that may be reassigned `from` a partition. A server
    /// that holds both partitions gets back what it gives, so it need have no memory to spare.
    pub fn has_memory_to_move(
        &self,
        from: Option<PartitionId>,
        to: PartitionId,
    ) -> Result<(), Refusal> {
        if !self.is_any_memory_full() {
            return Ok(());
        }
        let is_full = |server: &ServerId| {
            self.topology.memory_full.contains(server)
                && from.is_none_or(|from| self.live_replicas(from).all(|other| other != *server))
        };
        match self.live_replicas(to).find(is_full) {
            Some(server) => Err(Refusal::MemoryFull(server)),
            None => Ok(()),
        }
    }

    /// Like [`Self::has_memory`], for an upsert whose id may exist. Its directory's leader knows
    /// that, and decides with [`Self::has_memory_to_move`].
    pub fn has_memory_to_overwrite(&self, to: PartitionId) -> Result<(), Refusal> {
        let Topology { memory_full, takes_overwrites, .. } = &self.topology;
        if memory_full.is_empty() {
            return Ok(());
        }
        let refuses =
            |server: &_| memory_full.contains(server) && !takes_overwrites.contains(server);
        self.live_replicas(to)
            .find(refuses)
            .map_or(Ok(()), |server| Err(Refusal::MemoryFull(server)))
    }

    pub fn is_any_memory_full(&self) -> bool {
        !self.topology.memory_full.is_empty()
    }

    /// Whether no partition lacks a leader, disk space or memory.
    pub fn takes_every_write(&self) -> bool {
        self.untroubled.len() == self.topology.partitions.len() && !self.is_any_memory_full()
    }

    /// Whether `partition` looks able to commit a write.
    pub fn writable(&self, partition: PartitionId) -> Result<(), Refusal> {
        self.accepts(partition, false)
    }

    /// Like [`Self::writable`], for a write that may be a delete, which needs little room.
    pub fn accepts(&self, partition: PartitionId, is_delete: bool) -> Result<(), Refusal> {
        if self.untroubled.contains_key(&partition) {
            return Ok(());
        }
        if !self.has_majority(partition) {
            return Err(Refusal::NoMajority(partition));
        }
        let has_room = |server: &ServerId| {
            !self.topology.disk_full.contains(server)
                || is_delete && self.topology.takes_deletes.contains(server)
        };
        // Between two leaders `leader` is only a guess, which is no ground for a refusal.
        let leaders = [self.leader(partition), self.reported_leader(partition)];
        let leader_has_room = leaders.iter().any(|leader| leader.as_ref().is_none_or(has_room));
        let with_room = self.live_replicas(partition).filter(has_room).count();
        if !leader_has_room || with_room < self.majority(partition) {
            return Err(Refusal::DiskFull(partition));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_replicas_link_too_unless_they_are_slow() {
        let (partition, servers) = (PartitionId(1), [0, 1, 2].map(ServerId));
        let placement = KnownPlacement { replicas: servers[..1].into(), leader: None };
        let topology = Topology {
            partitions: [(partition, placement)].into(),
            read_replicas: [(partition, servers[1..].into())].into(),
            up: servers.into(),
            slow: [servers[2]].into(),
            ..Topology::default()
        };
        let mut topology_cache = TopologyCache::default();
        topology_cache.set_topology(topology, Moment::ZERO);
        assert_eq!(Vec::from_iter(topology_cache.linkers(partition)), servers[..2]);
    }

    #[test]
    fn one_full_disk_refuses_writes_only_if_its_server_is_known_to_lead() {
        let (partition, replicas) = (PartitionId(1), [0, 1, 2].map(ServerId));
        let writable_under = |leader| {
            let topology = Topology {
                partitions: [(partition, KnownPlacement { replicas: replicas.into(), leader })]
                    .into(),
                up: replicas.into(),
                disk_full: [replicas[0]].into(),
                ..Topology::default()
            };
            let mut topology_cache = TopologyCache::default();
            topology_cache.set_topology(topology, Moment::ZERO);
            topology_cache.writable(partition)
        };
        assert_eq!(writable_under(Some(replicas[0])), Err(Refusal::DiskFull(partition)));
        assert_eq!(writable_under(Some(replicas[1])), Ok(()));
        assert_eq!(writable_under(None), Ok(()));
    }
}
