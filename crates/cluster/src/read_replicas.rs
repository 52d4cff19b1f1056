//! Gives a partition that stays hot **read replicas**: extra replicas that answer searches but have
//! no vote. They go to the idlest servers that have the memory, and are retired once the partition
//! has cooled.
//!
//! Searches already spread over a partition's replicas by themselves, within milliseconds. So a
//! read replica is added only when those replicas' servers are much busier than the cluster's mean,
//! and this partition causes much of their load.
//!
//! [Standing](crate::standing) read replicas are chosen for another reason, and come and go by the same steps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::format::Since;
use trellis_types::{PartitionId, ServerId};

use crate::ailing::{is_ailing, is_sidelined};
use crate::disks::DiskRoom;
use crate::memory::Room;
use crate::planner::ClusterHealth;
use crate::standing::Standing;
use crate::{Metadata, MetadataCommand, PartitionMetadata, disks};

/// Limits the read replicas that are being copied to one for every `SERVERS_PER_ARRIVAL` servers,
/// but at least `MIN_ARRIVALS`.
const SERVERS_PER_ARRIVAL: usize = 4;
const MIN_ARRIVALS: usize = 2;
/// A server is busy if its load is above both `BUSY_LOAD` and `BUSY_OVER_MEAN` times the cluster's
/// mean.
const BUSY_LOAD: f32 = 0.6;
const BUSY_OVER_MEAN: f32 = 1.25;
/// Thresholds on the load that one partition puts on each of its servers, as a share of the
/// cluster's mean load or of `BUSY_LOAD`, whichever is higher. With even traffic that share is at
/// most a twelfth, since a server has about twelve replicas.
const HOT_SHARE: f32 = 0.2;
const COLD_SHARE: f32 = 0.125;
/// A partition must be hot for `MIN_HOT_SECONDS`, and a second more for every
/// `BYTES_PER_HOT_SECOND` of its size, before it gets a read replica. A read replica costs a copy
/// and then minutes of applying writes, which pays only if the load lasts.
const MIN_HOT_SECONDS: f32 = 20.0;
const BYTES_PER_HOT_SECOND: f32 = 3e6;
const COLD_SECONDS: f32 = 300.0;
/// A server gets a read replica only if all its replicas would then fit in this share of its
/// memory, and in its [`Room`]. That keeps it below the mark at which it refuses upserts.
const MEMORY_SHARE: f64 = 0.87;
/// A server is given read replicas up to the first share of the disk that its voters leave above its
/// reserve. They give way beyond the second, which is before it refuses upserts.
const DISK_SHARES: [f64; 2] = [0.5, 0.8];
/// A server whose read replicas have given way gets no more until it has had room for this long. Their
/// going is what made that room, and what took it, such as a compaction or an import, may soon be back.
const REST_AFTER_GIVING_WAY: Duration = Duration::from_secs(300);
const DROP_DEAD_AFTER: Duration = Duration::from_secs(10);

/// What the operator has chosen, on the server that plans.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// See [`crate::standing`].
    pub reach: f32,
    /// A standing replica waits for its server for as long as a voter does, so that a restart copies nothing.
    pub rebuild_after: Duration,
    /// Whether no voter is moving, or about to. Standing replicas are added only then.
    pub is_at_rest: bool,
}

/// A server's report of its search load in the last round of planning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub load_percent: u8,
    pub replicas: BTreeMap<PartitionId, ReplicaUsage>,
    #[serde(with = "Since::<9>")]
    pub free_disk_bytes: u64,
    /// With less than this free, its disk counts as full.
    #[serde(with = "Since::<10>")]
    pub reserved_disk_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaUsage {
    /// How many batons came to the server for this replica.
    pub visits: u32,
    pub memory_bytes: u64,
    /// The size of its segments, which are in memory only if the cache has room.
    #[serde(with = "Since::<9>")]
    pub record_bytes: u64,
}

impl ReplicaUsage {
    pub(crate) fn footprint_bytes(&self) -> u64 {
        self.memory_bytes.saturating_add(self.record_bytes)
    }
}

impl Usage {
    fn load(&self) -> f32 {
        f32::from(self.load_percent) / 100.0
    }

    /// The part of the server's load that is due to one partition, estimated from its share of
    /// batons.
    fn heat(&self, partition: PartitionId) -> f32 {
        let all: f32 = self.replicas.values().map(|replica| replica.visits as f32).sum();
        let own = self.replicas.get(&partition).map_or(0.0, |replica| replica.visits as f32);
        self.load() * own / all.max(1.0)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.replicas.values().map(|replica| replica.memory_bytes).fold(0, u64::saturating_add)
    }
}

/// The metadata leader's record of each server's and each partition's search load. It is not
/// replicated, so a new leader starts with none.
#[derive(Default)]
pub struct Heat {
    usage: BTreeMap<ServerId, Usage>,
    periods: BTreeMap<PartitionId, Period>,
    /// The servers whose read replicas have given way, and how much longer each gets none.
    resting: BTreeMap<ServerId, Duration>,
    pub standing: Standing,
}

/// How long a partition has been hot, less the time that it has not been, and how long it has been
/// cold without a break.
#[derive(Clone, Copy, Default)]
struct Period {
    hot_s: f32,
    cold_s: f32,
    /// The partition's mean load on its servers, which ranks it for a read replica. It is zero
    /// unless the partition is hot now and has been for long enough.
    urgency: f32,
}

impl Heat {
    pub fn record(&mut self, server: ServerId, usage: Usage) {
        self.usage.insert(server, usage);
    }

    /// Advances the hot and cold periods by one `round`, and returns the read replicas to add or
    /// retire.
    pub fn plan(
        &mut self,
        metadata: &Metadata,
        health: &impl ClusterHealth,
        round: Duration,
        policy: Policy,
    ) -> Vec<MetadataCommand> {
        let is_up =
            |server| metadata.servers.contains_key(&server) && health.down_for(server).is_none();
        self.usage.retain(|&server, _| is_up(server));
        self.periods = (metadata.partitions.iter())
            .map(|(&id, partition)| (id, self.next_period(id, partition, round.as_secs_f32())))
            .collect();
        let mut commands = self.standing.revise(metadata, &self.usage, policy.reach);
        let cramped = self.cramped(metadata, health);
        self.rest(metadata, &cramped, round);
        commands.extend(self.retirements(metadata, health, &cramped, policy));
        if commands.is_empty() {
            commands = self.additions(metadata, health);
        }
        if commands.is_empty() && policy.is_at_rest {
            commands = self.standing_additions(metadata, health);
        }
        commands
    }

    fn mean_load(&self) -> f32 {
        self.usage.values().map(Usage::load).sum::<f32>() / self.usage.len().max(1) as f32
    }

    fn busy_load(&self) -> f32 {
        (BUSY_OVER_MEAN * self.mean_load()).max(BUSY_LOAD)
    }

    fn size_bytes(&self, id: PartitionId, partition: &PartitionMetadata) -> u64 {
        let replicas =
            partition.holders().filter_map(|server| self.usage.get(&server)?.replicas.get(&id));
        replicas.map(|replica| replica.memory_bytes).max().unwrap_or(0)
    }

    fn next_period(&self, id: PartitionId, partition: &PartitionMetadata, round_s: f32) -> Period {
        let holders: Vec<_> =
            partition.holders().filter_map(|server| self.usage.get(&server)).collect();
        let count = holders.len() as f32;
        let load: f32 = holders.iter().map(|usage| usage.load()).sum();
        let heat: f32 = holders.iter().map(|usage| usage.heat(id)).sum();
        let share = heat / self.mean_load().max(BUSY_LOAD);
        let is_hot = load > count * self.busy_load() && share > count * HOT_SHARE;
        let is_cold = share < (count - 1.0) * COLD_SHARE;

        let Period { hot_s, cold_s, .. } = self.periods.get(&id).copied().unwrap_or_default();
        let enough_s =
            MIN_HOT_SECONDS + self.size_bytes(id, partition) as f32 / BYTES_PER_HOT_SECOND;
        let hot_s = (hot_s + if is_hot { round_s } else { -round_s }).clamp(0.0, enough_s);
        Period {
            hot_s,
            cold_s: if is_cold { cold_s + round_s } else { 0.0 },
            urgency: if hot_s == enough_s { heat / count } else { 0.0 },
        }
    }

    fn disk(&self, metadata: &Metadata, server: ServerId) -> Option<DiskRoom> {
        DiskRoom::of(metadata, server, self.usage.get(&server)?)
    }

    /// The servers whose data needs the memory or the disk that read replicas would take.
    fn cramped(&self, metadata: &Metadata, health: &impl ClusterHealth) -> BTreeSet<ServerId> {
        let room = Room::of(metadata, health);
        let is_cramped = |&server: &ServerId| {
            let is_full = !(health.has_room(server) && health.has_memory(server));
            is_full && health.down_for(server).is_none()
                || room.free_bytes(server) < 0
                || self.disk(metadata, server).is_some_and(|it| !it.may_lend(0, DISK_SHARES[1]))
        };
        metadata.servers.keys().copied().filter(is_cramped).collect()
    }

    fn rest(&mut self, metadata: &Metadata, cramped: &BTreeSet<ServerId>, round: Duration) {
        self.resting.values_mut().for_each(|left| *left = left.saturating_sub(round));
        self.resting.retain(|_, left| !left.is_zero());
        for &server in cramped {
            let reads = metadata.partitions.values().any(|it| it.read_replicas.contains(&server));
            if reads || self.resting.contains_key(&server) {
                self.resting.insert(server, REST_AFTER_GIVING_WAY);
            }
        }
    }

    /// Whether a server is fit for a read replica of a partition, and has the memory and the disk for it.
    fn may_read(
        &self,
        metadata: &Metadata,
        health: &impl ClusterHealth,
        room: &Room,
        (id, server): (PartitionId, ServerId),
    ) -> bool {
        let fits = |disk: DiskRoom| {
            disk.may_lend(disks::footprint_bytes(metadata, health, id), DISK_SHARES[0])
        };
        metadata.partitions[&id].holders().all(|holder| holder != server)
            && health.down_for(server).is_none()
            && !is_ailing(health, server)
            && health.has_memory(server)
            && !self.resting.contains_key(&server)
            && room.size_bytes(id).is_some_and(|size| size <= room.free_bytes(server))
            && self.disk(metadata, server).is_none_or(fits)
    }

    fn retirements(
        &self,
        metadata: &Metadata,
        health: &impl ClusterHealth,
        cramped: &BTreeSet<ServerId>,
        policy: Policy,
    ) -> Vec<MetadataCommand> {
        let is_unfit = |server, is_standing| {
            let patience = if is_standing { policy.rebuild_after } else { DROP_DEAD_AFTER };
            let away_for = health.down_for(server).or(health.disk_hung_for(server));
            away_for.is_some_and(|span| span >= patience)
                || metadata.draining.contains(&server)
                || cramped.contains(&server)
        };
        let retire = |(&id, partition): (&PartitionId, &PartitionMetadata)| {
            let servers = || partition.read_replicas.iter().copied();
            let unfit = servers().find(|&at| is_unfit(at, partition.standing.contains(&at)));
            let is_cold = self.periods[&id].cold_s >= COLD_SECONDS;
            let idle = servers().rfind(|&at| is_cold && !partition.standing.contains(&at));
            Some(MetadataCommand::RetireReadReplica(id, unfit.or(idle)?))
        };
        metadata.partitions.iter().filter_map(retire).collect()
    }

    /// The standing replicas to add. Each server receives one at a time, and each partition sends one. None is copied while
    /// a voter is down, since its repair comes first.
    fn standing_additions(
        &self,
        metadata: &Metadata,
        health: &impl ClusterHealth,
    ) -> Vec<MetadataCommand> {
        let mut voters = metadata.partitions.values().flat_map(|partition| &partition.placement);
        if voters.any(|&server| health.down_for(server).is_some()) {
            return Vec::new();
        }
        let (room, mut arrivals) = (Room::of(metadata, health), arrivals(metadata, health));
        let mut commands = Vec::new();
        let due = metadata.partitions.iter().filter(|it| self.standing.is_current(it.1.collection));
        for (id, server) in due.flat_map(|(&id, it)| it.standing.iter().map(move |&at| (id, at))) {
            if health.has_leader(id)
                && self.may_read(metadata, health, &room, (id, server))
                && arrivals.iter().all(|(&other, &receiver)| other != id && receiver != server)
            {
                arrivals.insert(id, server);
                commands.push(MetadataCommand::AddReadReplica(id, server));
            }
        }
        commands
    }

    /// The read replicas to add. Each partition and each server gets one at a time, since every
    /// addition changes the loads from which the next is decided.
    fn additions(&self, metadata: &Metadata, health: &impl ClusterHealth) -> Vec<MetadataCommand> {
        let arrivals = arrivals(metadata, health);
        let is_free = |&(&server, usage): &(&ServerId, &Usage)| {
            usage.load() < self.busy_load()
                && !metadata.draining.contains(&server)
                && !arrivals.values().any(|&receiver| receiver == server)
        };
        let mut receivers: Vec<_> = self.usage.iter().filter(is_free).collect();
        receivers.sort_by_key(|(_, usage)| usage.load_percent);

        let is_due = |&(id, period): &(&PartitionId, &Period)| {
            period.urgency > 0.0 && health.has_leader(*id) && !arrivals.contains_key(id)
        };
        let mut due: Vec<_> = self.periods.iter().filter(is_due).collect();
        due.sort_by(|(_, a), (_, b)| b.urgency.total_cmp(&a.urgency));
        let free = Room::of(metadata, health);
        let add = |(&id, _)| {
            let partition = &metadata.partitions[&id];
            let size_bytes = self.size_bytes(id, partition);
            let at = receivers.iter().position(|&(&server, usage)| {
                let room_bytes = MEMORY_SHARE * metadata.servers[&server].memory_bytes as f64;
                usage.memory_bytes().saturating_add(size_bytes) <= room_bytes as u64
                    && self.may_read(metadata, health, &free, (id, server))
            })?;
            Some(MetadataCommand::AddReadReplica(id, *receivers.remove(at).0))
        };
        let most = (self.usage.len() / SERVERS_PER_ARRIVAL).max(MIN_ARRIVALS);
        let room = most.saturating_sub(arrivals.len());
        due.into_iter().filter_map(add).take(room).collect()
    }
}

/// For each partition, a server whose replica has yet to catch up, if it has one.
fn arrivals(metadata: &Metadata, health: &impl ClusterHealth) -> BTreeMap<PartitionId, ServerId> {
    let unserved = |(&id, partition): (&PartitionId, &PartitionMetadata)| {
        let is_awaited =
            |&server: &_| !health.serves(server, id) && !is_sidelined(health, server, id);
        Some((id, partition.holders().find(is_awaited)?))
    };
    metadata.partitions.iter().filter_map(unserved).collect()
}
