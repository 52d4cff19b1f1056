//! Checks that a partition that could survive the loss of a zone still can after any change of
//! placement.

use proptest::prelude::*;
use proptest::sample::Index;
use trellis_cluster::balance::TargetPlacement;

use super::*;

const ZONES: &str = "abcd";

/// Something that happens to a cluster. Servers and partitions are chosen among those that exist.
#[derive(Clone, Debug)]
enum Event {
    Join(String),
    Drain(Index),
    Stop(Index, Duration),
    Start(Index),
    /// A server begins to copy its replicas again, or is done with that.
    ToggleCatchingUp(Index),
    AddReadReplica(Index, Index),
    /// The balancer sets a target placement.
    EvenOut,
    /// A target placement with no regard to zones. Annealing may change any number of a partition's
    /// replicas.
    AimAnywhere(Vec<[Index; 3]>),
    Plan,
}

fn event() -> impl Strategy<Value = Event> {
    let index = any::<Index>;
    let down_for = prop_oneof![Just(Duration::from_secs(1)), Just(REBUILD_AFTER)];
    prop_oneof![
        1 => "[a-d]".prop_map(Event::Join),
        2 => index().prop_map(Event::Drain),
        2 => (index(), down_for).prop_map(|(server, span)| Event::Stop(server, span)),
        6 => index().prop_map(Event::Start),
        1 => index().prop_map(Event::ToggleCatchingUp),
        1 => (index(), index()).prop_map(|(partition, server)| Event::AddReadReplica(partition, server)),
        2 => Just(Event::EvenOut),
        2 => placements().prop_map(Event::AimAnywhere),
        20 => Just(Event::Plan),
    ]
}

fn placements() -> impl Strategy<Value = Vec<[Index; 3]>> {
    prop::collection::vec(any::<[Index; 3]>(), 8)
}

fn three_of(servers: &[ServerId], choices: &[Index; 3]) -> Vec<ServerId> {
    let mut left = servers.to_vec();
    choices.iter().map(|choice| left.remove(choice.index(left.len()))).collect()
}

impl Cluster {
    fn undergo(&mut self, event: Event) {
        let servers = Vec::from_iter(self.metadata().servers.keys().copied());
        let partitions = Vec::from_iter(self.metadata().partitions.keys().copied());
        let sharers =
            Sharers::of(self.metadata(), self).map(|it| it.all).filter(|all| all.len() >= 3);
        match event {
            Event::Join(zone) => self.admit(&zone),
            // The command may be rejected, which is a valid outcome here.
            Event::Drain(server) => drop(self.apply(MetadataCommand::Drain(*server.get(&servers)))),
            Event::AddReadReplica(partition, server) => {
                let _ = self.apply(MetadataCommand::AddReadReplica(
                    *partition.get(&partitions),
                    *server.get(&servers),
                ));
            }
            Event::Stop(server, span) => drop(self.down.insert(*server.get(&servers), span)),
            Event::Start(server) => drop(self.down.remove(server.get(&servers))),
            Event::ToggleCatchingUp(server) => {
                self.catching_up = &self.catching_up ^ &BTreeSet::from([*server.get(&servers)]);
            }
            Event::EvenOut => drop(sharers.map(|_| self.aim())),
            Event::AimAnywhere(choices) => {
                let Some(servers) = sharers else { return };
                let chosen = choices.iter().map(|choices| three_of(&servers, choices));
                let placements = partitions.into_iter().zip(chosen).collect();
                self.apply(MetadataCommand::Aim(Some(TargetPlacement { servers, placements })))
                    .unwrap();
            }
            Event::Plan => self.plan().into_iter().for_each(|command| self.apply_checked(command)),
        }
    }

    fn apply_checked(&mut self, command: MetadataCommand) {
        let survivable = |cluster: &Self| {
            let partitions = cluster.metadata().partitions.keys();
            BTreeSet::from_iter(partitions.flat_map(|&id| cluster.survivable_zones(id)))
        };
        let before = survivable(self);
        self.apply(command.clone()).unwrap();
        let lost = &before - &survivable(self);
        assert!(lost.is_empty(), "after {command:?} these cannot be survived: {lost:?}");
    }

    /// The zones without which a majority of the partition's voters is left. A server that has been
    /// down for `REBUILD_AFTER` is counted as lost already.
    fn survivable_zones(&self, id: PartitionId) -> Vec<(PartitionId, char)> {
        let voters = self.metadata().voters(id);
        let is_left = |server: &ServerId, zone: char| {
            self.metadata().servers[server].zone != Some(zone.into())
                && self.down.get(server) != Some(&REBUILD_AFTER)
        };
        let is_survivable =
            |&zone: &char| 2 * voters.iter().filter(|s| is_left(s, zone)).count() > voters.len();
        ZONES.chars().filter(is_survivable).map(|zone| (id, zone)).collect()
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn no_step_of_the_planner_weakens_a_partition_and_the_steps_come_to_an_end(
        zones in "[ab]{3,8}|[a-c]{3,8}|[a-d]{3,10}",
        first in placements(),
        events in prop::collection::vec(event(), 0..120),
    ) {
        let mut cluster = Cluster::in_zones(&zones);
        let servers = Vec::from_iter(cluster.metadata().servers.keys().copied());
        cluster.import_onto("photos", first.iter().map(|choices| three_of(&servers, choices)).collect());
        let has_a_death = events.iter().any(|event| matches!(event, Event::Stop(_, REBUILD_AFTER)));
        events.into_iter().for_each(|event| cluster.undergo(event));

        cluster.down.clear();
        cluster.catching_up.clear();
        for (id, partition) in cluster.metadata().partitions.clone() {
            for read_replica in partition.read_replicas {
                cluster.apply(MetadataCommand::RetireReadReplica(id, read_replica)).unwrap();
            }
        }
        // With only two zones, a repair may have left a drain with no allowed move. `trellis
        // status` then asks the operator to add servers, so the test adds some.
        let staying = Vec::from_iter(cluster.metadata().staying_servers());
        if has_a_death && !cluster.metadata().can_keep_spread_on(&staying) {
            cluster.admit("abc");
        }
        while !cluster.plan().is_empty() || cluster.metadata().target_placement.is_some() || cluster.aim() {
            cluster.undergo(Event::Plan);
            cluster.tickets += 1;
            prop_assert!(cluster.tickets < 2000, "the moves never end");
        }
        let zones = BTreeSet::from_iter(cluster.metadata().servers.values().map(|s| &s.zone));
        prop_assert!(cluster.metadata().draining.is_empty());
        for &id in cluster.metadata().partitions.keys() {
            prop_assert_eq!(cluster.zones_of(id).len(), zones.len().min(3));
        }
    }

    #[test]
    fn a_new_partition_is_placed_in_as_many_zones_as_have_a_server_up(
        zones in "[a-d]{4,10}",
        down in any::<Index>(),
    ) {
        let mut cluster = Cluster::in_zones(&zones);
        let down = down.index(zones.len());
        cluster.down.insert(ServerId(down as u32), Duration::ZERO);
        let up = BTreeSet::from_iter(zones[..down].chars().chain(zones[down + 1..].chars()));
        for name in ["one", "two", "three", "four"] {
            let partition = cluster.create(name);
            prop_assert_eq!(cluster.zones_of(partition).len(), up.len().min(3));
        }
    }
}

#[test]
fn a_lost_zone_is_rebuilt_in_the_others_unless_it_returns_before_the_copy_is_done() {
    for (returns, zones) in [(false, 2), (true, 3)] {
        let mut cluster = Cluster::in_zones("abca");
        cluster.import("photos", 1);
        let partition = *cluster.metadata().partitions.keys().next().unwrap();
        cluster.down.insert(ServerId(2), REBUILD_AFTER);
        cluster.catching_up.insert(ServerId(3));
        cluster.follow_plans();
        assert!(cluster.metadata().placement(partition).contains(&ServerId(3)));

        cluster.down.retain(|_, _| !returns);
        cluster.catching_up.clear();
        cluster.follow_plans();
        assert_eq!(cluster.metadata().placement(partition).len(), 3);
        assert_eq!(cluster.zones_of(partition).len(), zones);
    }
}

#[test]
fn a_target_placement_is_given_up_once_it_wants_only_a_server_that_cannot_receive() {
    let mut cluster = Cluster::in_zones("aaaa");
    cluster.import("photos", 1);
    cluster.apply(MetadataCommand::Drain(ServerId(3))).unwrap();
    let partition = *cluster.metadata().partitions.keys().next().unwrap();
    let target_placement = TargetPlacement {
        servers: ids(&[0, 1, 2]),
        placements: [(partition, ids(&[0, 1, 3]))].into(),
    };
    cluster.apply(MetadataCommand::Aim(Some(target_placement))).unwrap();
    assert!(cluster.plan().contains(&MetadataCommand::Aim(None)));
}

#[test]
fn a_drain_is_refused_if_the_servers_that_stay_could_not_keep_the_spread() {
    for (zones, drained, is_accepted) in [
        ("abcd", 2, true),
        ("abcc", 2, true),
        ("abca", 2, false),
        ("aaba", 0, true),
        ("aabb", 0, false),
        ("aaba", 2, false),
    ] {
        let mut cluster = Cluster::in_zones(zones);
        cluster.import("photos", 1);
        let outcome = cluster.apply(MetadataCommand::Drain(ServerId(drained)));
        assert_eq!(outcome.is_ok(), is_accepted, "server {drained} of {zones}");
    }
}

#[test]
fn a_server_that_is_back_before_its_vote_has_passed_to_a_taken_zone_keeps_it() {
    let mut cluster = Cluster::in_zones("abca");
    let partition = cluster.create("c");
    cluster.follow_plans();
    cluster.down.insert(ServerId(2), REBUILD_AFTER);
    cluster.follow_plans();
    assert_eq!(cluster.zones_of(partition).len(), 2);

    cluster.down.clear();
    cluster.lingering = Some(ServerId(2));
    cluster.catching_up.insert(ServerId(3));
    cluster.follow_plans();
    assert_eq!(cluster.metadata().placement(partition), [0, 1, 2].map(ServerId));
}
