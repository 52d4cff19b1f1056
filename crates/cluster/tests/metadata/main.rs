//! Tests of the metadata commands and the planner, on a registry with no Raft under it.

mod ailing;
mod golden;
mod memory;
mod moves;
mod read_replicas;
mod standing;
mod voters;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::planner::{self, ClusterHealth};
use trellis_cluster::read_replicas::Usage;
use trellis_cluster::{
    Build, ClusterId, CommandOutcome, Generation, METADATA_GROUP, Metadata, MetadataCommand,
    PartitionOrigin, ProposalTicket, Registry, Rejection, ServerMetadata, Settings, Sharers,
};
use trellis_store::{Blobs, MemoryDisk};
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, LayoutVersion, PartitionId, Phase, Schema, ServerId};

use self::ailing::Ailment;

const REBUILD_AFTER: Duration = Duration::from_secs(60);

struct Cluster {
    registry: Registry,
    tickets: u64,
    down: BTreeMap<ServerId, Duration>,
    catching_up: BTreeSet<ServerId>,
    /// Whether the replicas that moves have added are all still being copied.
    is_copying: bool,
    replica_bytes: u64,
    /// A server that still votes where a placement has given it up.
    lingering: Option<ServerId>,
    ailing: BTreeMap<ServerId, Ailment>,
    /// Whether the groups' leaders say that they have reached their placements.
    reports_placements: bool,
    /// The disks that are small.
    disk_bytes: BTreeMap<ServerId, u64>,
    usage: BTreeMap<ServerId, Usage>,
}

impl ClusterHealth for Cluster {
    fn down_for(&self, server: ServerId) -> Option<Duration> {
        self.down.get(&server).copied()
    }

    fn awaits_witness(&self, _: ServerId) -> bool {
        false
    }

    fn disk_hung_for(&self, server: ServerId) -> Option<Duration> {
        let Some(&Ailment::Hung(span)) = self.ailing.get(&server) else { return None };
        Some(span)
    }

    fn is_slow(&self, server: ServerId) -> bool {
        self.ailing.get(&server).is_some_and(|it| matches!(it, Ailment::Slow | Ailment::Hung(_)))
    }

    fn usage(&self, server: ServerId) -> Option<&Usage> {
        self.usage.get(&server)
    }

    fn has_room(&self, server: ServerId) -> bool {
        self.ailing.get(&server) != Some(&Ailment::Full)
    }

    fn has_memory(&self, _: ServerId) -> bool {
        true
    }

    fn replica_bytes(&self, _: PartitionId) -> Option<u64> {
        Some(self.replica_bytes)
    }

    fn is_empty(&self, server: ServerId) -> bool {
        self.metadata().replicas_on(server) == 0 && self.disk_hung_for(server).is_none()
    }

    fn serves(&self, server: ServerId, group: PartitionId) -> bool {
        (self.metadata().placement(group).contains(&server)
            || self.metadata().read_replicas(group).contains(&server))
            && !self.down.contains_key(&server)
            && !self.ailing.contains_key(&server)
            && !self.catching_up.contains(&server)
            && (!self.is_copying || self.metadata().voters(group).contains(&server))
    }

    fn votes(&self, server: ServerId, group: PartitionId) -> bool {
        self.serves(server, group) && self.metadata().voters(group).contains(&server)
            || self.lingering == Some(server)
    }

    fn is_lease_overdue(&self, server: ServerId, _: PartitionId) -> bool {
        self.ailing.get(&server) == Some(&Ailment::SlowInItsGroups)
    }

    fn has_reached_placement(&self, _: PartitionId) -> bool {
        self.reports_placements
    }

    fn has_leader(&self, group: PartitionId) -> bool {
        let placement = self.metadata().voters(group);
        2 * placement.iter().filter(|server| !self.down.contains_key(server)).count()
            > placement.len()
    }
}

impl Cluster {
    /// One server for each letter, which names its zone.
    fn in_zones(zones: &str) -> Self {
        let mut servers = zones.chars().enumerate().map(|(n, zone)| server(n, zone));
        let (metadata, _) = Metadata::found(ClusterId(7), servers.next().unwrap());
        let registry = Registry::new(Arc::new(metadata));
        let mut cluster = Self {
            registry,
            tickets: 0,
            down: BTreeMap::new(),
            catching_up: BTreeSet::new(),
            is_copying: false,
            replica_bytes: 0,
            lingering: None,
            ailing: BTreeMap::new(),
            reports_placements: false,
            disk_bytes: BTreeMap::new(),
            usage: BTreeMap::new(),
        };
        servers
            .for_each(|server| assert_eq!(cluster.apply(MetadataCommand::Admit(server)), Ok(None)));
        cluster
    }

    fn metadata(&self) -> &Metadata {
        self.registry.metadata()
    }

    fn apply(&mut self, command: MetadataCommand) -> CommandOutcome {
        self.tickets += 1;
        let ticket = ProposalTicket { server: ServerId(0), number: self.tickets };
        let outcome = self.registry.apply(ticket, command);
        if self.reports_placements {
            self.report();
        }
        outcome
    }

    fn creation(&self, name: &str) -> MetadataCommand {
        MetadataCommand::Create {
            settings: settings(name),
            placement: planner::place_new(self.metadata(), self),
            origin: origin(),
        }
    }

    fn drop_collection(&mut self, name: &str) {
        let (id, _) = self.metadata().collection_named(name).unwrap();
        self.apply(MetadataCommand::Drop(id)).unwrap();
        self.apply(MetadataCommand::Closed(self.metadata().partitions_of(id).collect())).unwrap();
    }

    fn create(&mut self, name: &str) -> PartitionId {
        let id = self.apply(self.creation(name)).unwrap().unwrap();
        self.metadata().collections[&id].layout.as_ref().unwrap().partitions[0]
    }

    fn lay_out(
        &mut self,
        collection: CollectionId,
        placements: Vec<Vec<ServerId>>,
    ) -> CommandOutcome {
        let router =
            Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1)).write(b"router").unwrap();
        self.apply(MetadataCommand::LayOut { collection, router, owners: vec![0], placements })
    }

    /// Without the note that all servers know each other, which follows every admission.
    fn plan(&self) -> Vec<MetadataCommand> {
        let mut plan = planner::plan(self.metadata(), self, REBUILD_AFTER);
        plan.retain(|command| !matches!(command, MetadataCommand::Introduced(_)));
        plan
    }

    fn follow_plans(&mut self) {
        while let Some(command) = self.plan().pop() {
            self.apply(command).unwrap();
        }
    }

    fn zones_of(&self, partition: PartitionId) -> BTreeSet<String> {
        let placement = self.metadata().placement(partition).iter();
        placement.filter_map(|id| self.metadata().servers[id].zone.clone()).collect()
    }
}

fn server(number: usize, zone: char) -> ServerMetadata {
    ServerMetadata {
        build: Build { name: "1.0".into(), formats: FormatVersion(3)..=FormatVersion(4) },
        endpoint: format!("host:{number}").into(),
        zone: Some(zone.into()),
        memory_bytes: 1 << 30,
        threads: 1,
        certificate: None,
        former_certificates: Vec::new(),
    }
}

fn settings(name: &str) -> Settings {
    let schema = Schema { dim: 4, metric: Default::default(), datatype: Default::default() };
    Settings { name: name.into(), schema, target_recall: 0.95, point_schema: Default::default() }
}

fn origin() -> PartitionOrigin {
    PartitionOrigin {
        losses: 0,
        initial_members: Vec::new(),
        manifest: Default::default(),
        builder: ServerId(0),
    }
}

fn ids(servers: &[u32]) -> Vec<ServerId> {
    servers.iter().copied().map(ServerId).collect()
}

#[test]
fn a_server_that_asks_to_join_twice_is_admitted_once_and_only_five_keep_the_metadata() {
    let mut cluster = Cluster::in_zones("aaaaaaa");
    cluster.apply(MetadataCommand::Admit(server(3, 'a'))).unwrap();
    assert_eq!(cluster.metadata().servers.len(), 7);
    assert_eq!(cluster.metadata().voters, ids(&[0, 1, 2, 3, 4]));
}

#[test]
fn a_late_repeat_of_a_creation_does_not_bring_a_deleted_collection_back() {
    let mut cluster = Cluster::in_zones("aaa");
    let ticket = ProposalTicket { server: ServerId(1), number: 1 };
    let creation = cluster.creation("photos");
    let first = cluster.registry.apply(ticket, creation.clone());
    cluster.drop_collection("photos");
    assert_eq!(cluster.registry.apply(ticket, creation), first);
    assert!(cluster.metadata().collections.is_empty());
}

#[test]
fn a_dropped_collection_keeps_its_name_until_its_last_partition_is_closed() {
    let mut cluster = Cluster::in_zones("aaa");
    let id = cluster.apply(MetadataCommand::Reserve(settings("photos"))).unwrap().unwrap();
    cluster.lay_out(id, vec![ids(&[0, 1, 2]); 2]).unwrap();
    let partitions = Vec::from_iter(cluster.metadata().partitions_of(id));
    for &partition in &partitions {
        cluster.apply(MetadataCommand::Attach(partition, origin())).unwrap();
    }
    cluster.apply(MetadataCommand::Publish(id)).unwrap();
    assert_eq!(cluster.apply(MetadataCommand::Forget(id)), Err(Rejection::OutOfOrder));

    cluster.apply(MetadataCommand::Drop(id)).unwrap();
    assert_eq!(cluster.apply(MetadataCommand::Drop(id)), Err(Rejection::NoSuchCollection));
    for partition in partitions {
        assert_eq!(cluster.apply(cluster.creation("photos")), Err(Rejection::BeingDropped));
        cluster.apply(MetadataCommand::Closed(vec![partition])).unwrap();
    }
    assert!(cluster.apply(cluster.creation("photos")).is_ok_and(|new| new != Some(id)));
}

#[test]
fn creating_again_succeeds_only_with_the_same_settings() {
    let mut cluster = Cluster::in_zones("a");
    assert_eq!(cluster.create("photos"), cluster.create("photos"));
    let settings = Settings { target_recall: 0.5, ..settings("photos") };
    let other = MetadataCommand::Create { settings, placement: ids(&[0]), origin: origin() };
    assert_eq!(cluster.apply(other), Err(Rejection::NameTaken));
}

#[test]
fn a_switch_that_assumed_an_aliass_former_meaning_changes_nothing() {
    let mut cluster = Cluster::in_zones("a");
    let [old, new] = ["old", "new"].map(|name| cluster.apply(cluster.creation(name)).unwrap());
    let next = |target| [("next".to_owned(), target)];
    let rename = |from| MetadataCommand::SwitchAliasesIf {
        assumed: next(from).into(),
        changes: [("next".into(), None), ("live".into(), from)].into(),
    };
    cluster.apply(MetadataCommand::SwitchAliases(next(new).into())).unwrap();
    assert_eq!(cluster.apply(rename(old)), Err(Rejection::BeingSwitched));
    assert_eq!(cluster.apply(rename(new)), Ok(None));
}

#[test]
fn a_collection_that_an_alias_stands_for_or_is_switching_to_is_not_dropped() {
    let mut cluster = Cluster::in_zones("a");
    let [old, new] = ["old", "new"].map(|name| cluster.apply(cluster.creation(name)).unwrap());
    let switch = |target| MetadataCommand::SwitchAliases([("live".to_owned(), target)].into());
    let drop = |id: Option<_>| MetadataCommand::DropUnaliased(id.unwrap());
    cluster.apply(switch(old)).unwrap();
    assert_eq!(cluster.apply(drop(old)), Err(Rejection::HasAlias));

    // The old collection's partition never raises its fence, so only its drop can end this switch.
    cluster.apply(switch(new)).unwrap();
    assert_eq!(cluster.apply(drop(new)), Err(Rejection::HasAlias));
    assert_eq!(cluster.apply(drop(old)), Ok(old));
    let late = MetadataCommand::SwitchAliases([("late".to_owned(), old)].into());
    assert_eq!(cluster.apply(late), Err(Rejection::NoSuchCollection));
}

#[test]
fn an_import_holds_its_name_unseen_until_every_partition_is_attached_and_it_is_published() {
    let mut cluster = Cluster::in_zones("aaa");
    let id = cluster.apply(MetadataCommand::Reserve(settings("photos"))).unwrap().unwrap();
    assert_eq!(cluster.apply(cluster.creation("photos")), Err(Rejection::NameTaken));
    assert_eq!(cluster.lay_out(id, vec![ids(&[0, 1, 1])]), Err(Rejection::BadPlacement));
    cluster.lay_out(id, vec![ids(&[0, 1, 2]); 2]).unwrap();

    for partition in Vec::from_iter(cluster.metadata().partitions.keys().copied()) {
        assert_eq!(cluster.apply(MetadataCommand::Publish(id)), Err(Rejection::OutOfOrder));
        cluster.apply(MetadataCommand::Attach(partition, origin())).unwrap();
    }
    assert!(cluster.metadata().collection_named("photos").is_none());
    cluster.apply(MetadataCommand::Publish(id)).unwrap();
    assert_eq!(cluster.apply(MetadataCommand::Abort(id)), Err(Rejection::OutOfOrder));
    assert!(cluster.metadata().collection_named("photos").is_some());
}

#[test]
fn an_import_whose_server_stays_silent_is_aborted() {
    let mut cluster = Cluster::in_zones("aaa");
    let id = cluster.apply(MetadataCommand::Reserve(settings("photos"))).unwrap().unwrap();
    cluster.down.insert(ServerId(0), Duration::from_secs(2));
    assert_eq!(cluster.plan(), []);
    cluster.down.insert(ServerId(0), Duration::from_secs(20));
    assert_eq!(cluster.plan(), [MetadataCommand::Abort(id)]);
}

#[test]
fn stale_metadata_does_not_take_a_newer_partition_for_a_dropped_one() {
    let mut cluster = Cluster::in_zones("a");
    let stale = cluster.metadata().clone();
    let partition = cluster.create("photos");
    assert!(!stale.is_dropped(partition) && !cluster.metadata().is_dropped(partition));
    cluster.drop_collection("photos");
    assert!(
        cluster.metadata().is_dropped(partition) && !cluster.metadata().is_dropped(METADATA_GROUP)
    );
}

#[test]
fn leaders_are_spread_even_if_every_placement_names_the_same_server_first() {
    let mut cluster = Cluster::in_zones("aaa");
    let id = cluster.apply(MetadataCommand::Reserve(settings("photos"))).unwrap().unwrap();
    cluster.lay_out(id, vec![ids(&[0, 1, 2]); 12]).unwrap();
    for server in ids(&[0, 1, 2]) {
        let partitions = cluster.metadata().partitions.values();
        assert_eq!(partitions.filter(|partition| partition.placement[0] == server).count(), 4);
    }
}

#[test]
fn replicas_are_topped_up_to_three_as_servers_join() {
    let mut cluster = Cluster::in_zones("a");
    let partition = cluster.create("photos");
    for (number, replicas) in [(1, 2), (2, 3), (3, 3)] {
        cluster.apply(MetadataCommand::Admit(server(number, 'a'))).unwrap();
        cluster.follow_plans();
        assert_eq!(cluster.metadata().placement(partition).len(), replicas);
    }
}

#[test]
fn a_dead_server_is_replaced_within_its_zone_but_not_before_its_time() {
    let mut cluster = Cluster::in_zones("aabbcc");
    let partitions = ["one", "two", "three", "four"].map(|name| cluster.create(name));
    cluster.down.insert(ServerId(4), REBUILD_AFTER / 2);
    assert_eq!(cluster.plan(), []);

    cluster.down.insert(ServerId(4), REBUILD_AFTER);
    cluster.follow_plans();
    for group in cluster.metadata().groups() {
        assert!(!cluster.metadata().placement(group).contains(&ServerId(4)));
    }
    assert!(partitions.iter().all(|&partition| cluster.zones_of(partition).len() == 3));
}

#[test]
fn a_server_is_given_one_replica_at_a_time() {
    let mut cluster = Cluster::in_zones("aaa");
    for name in ["one", "two", "three"] {
        cluster.create(name);
    }
    cluster.apply(MetadataCommand::Admit(server(3, 'a'))).unwrap();
    cluster.down.insert(ServerId(0), REBUILD_AFTER);
    let [first] = cluster.plan().try_into().unwrap();
    cluster.apply(first).unwrap();
    cluster.catching_up.insert(ServerId(3));
    let (from, to) = (ids(&[0, 1, 2, 3]), ids(&[1, 2, 3]));
    cluster.apply(MetadataCommand::Place { group: METADATA_GROUP, from, to }).unwrap();
    assert_eq!(cluster.plan(), []);
    cluster.catching_up.clear();
    assert_eq!(cluster.plan().len(), 1);
}

#[test]
fn a_partition_without_a_majority_keeps_waiting_for_its_own_servers() {
    let mut cluster = Cluster::in_zones("aaaaa");
    cluster.create("photos");
    cluster.down.extend([(ServerId(0), REBUILD_AFTER), (ServerId(1), REBUILD_AFTER)]);
    let (from, to) = (ids(&[0, 1, 2, 3, 4]), ids(&[2, 3, 4]));
    cluster.apply(MetadataCommand::Place { group: METADATA_GROUP, from, to }).unwrap();
    assert_eq!(cluster.plan(), []);
}

#[test]
fn a_generation_passes_through_each_phase_once_however_often_a_command_is_repeated() {
    let mut cluster = Cluster::in_zones("abcd");
    let first = cluster.create("photos");
    let id = cluster.metadata().partitions[&first].collection;
    let layout = |cluster: &Cluster| cluster.metadata().collections[&id].layout.clone().unwrap();
    let router = Blobs::new(Arc::new(MemoryDisk::new()), first).write(b"router").unwrap();
    let partitions = vec![((1..4).map(ServerId).collect(), origin())];
    let generation = Generation { router, owners: vec![1, 0], partitions };

    let mut command = MetadataCommand::Prepare(id, layout(&cluster).version, generation);
    for phase in
        [Phase::Preparing, Phase::Announced, Phase::Switched, Phase::Reassigning, Phase::Stable]
    {
        assert_eq!(cluster.apply(command.clone()), Ok(Some(id)));
        assert_eq!(cluster.apply(command), Err(Rejection::OutOfOrder));
        assert_eq!(layout(&cluster).version, LayoutVersion { generation: 1, phase });
        assert_eq!(layout(&cluster).former.is_some(), phase != Phase::Stable);
        command = MetadataCommand::Advance(id, layout(&cluster).version);
    }
    assert_eq!(cluster.apply(command), Err(Rejection::OutOfOrder), "only a plan begins the next");
    let layout = layout(&cluster);
    assert_eq!(layout.owners, [first, layout.partitions[1], first]);
    assert_eq!(layout.first_partitions, 1);
}
