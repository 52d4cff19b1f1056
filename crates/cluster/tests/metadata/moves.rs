//! Rebalancing replicas as servers join and are drained.

use trellis_cluster::balance;

use super::*;

impl Cluster {
    /// A visible collection whose partitions are dealt to consecutive servers.
    pub fn import(&mut self, name: &str, partitions: u32) {
        let servers = self.metadata().servers.len() as u32;
        let deal = |n: u32| ids(&[0, 1, 2].map(|copy| (3 * n + copy) % servers));
        self.import_onto(name, (0..partitions).map(deal).collect());
    }

    pub fn import_onto(&mut self, name: &str, placements: Vec<Vec<ServerId>>) {
        let id = self.apply(MetadataCommand::Reserve(settings(name))).unwrap().unwrap();
        self.lay_out(id, placements).unwrap();
        for partition in self.metadata().collections[&id].layout.clone().unwrap().partitions.iter()
        {
            self.apply(MetadataCommand::Attach(*partition, origin())).unwrap();
        }
        self.apply(MetadataCommand::Publish(id)).unwrap();
    }

    pub fn admit(&mut self, zones: &str) {
        for zone in zones.chars() {
            self.apply(MetadataCommand::Admit(server(100 + self.tickets as usize, zone))).unwrap();
        }
    }

    /// Sets a target placement, and says whether one was needed.
    pub fn aim(&mut self) -> bool {
        let servers = Sharers::of(self.metadata(), self).unwrap();
        let target_placement = balance::even_out(self.metadata(), &servers);
        balance::is_uneven(self.metadata(), &servers)
            && self.apply(MetadataCommand::Aim(Some(target_placement))).is_ok()
    }

    /// Follows target placements until none is needed, and returns how many replicas were copied.
    pub fn settle(&mut self) -> usize {
        let mut copies = 0;
        while self.metadata().target_placement.is_some() || self.aim() || !self.plan().is_empty() {
            for command in self.plan() {
                copies +=
                    usize::from(matches!(&command, MetadataCommand::Place { group, from, to }
                    if *group != METADATA_GROUP && to.len() > from.len()));
                self.apply(command).unwrap();
                let mut placements = self.metadata().partitions.values().map(|p| &p.placement);
                assert!(placements.all(|placement| matches!(placement.len(), 3 | 4)));
            }
            assert!(self.tickets < 2000, "the moves never end");
        }
        copies
    }

    fn shares(&self) -> Vec<usize> {
        self.metadata().servers.keys().map(|&server| self.metadata().replicas_on(server)).collect()
    }
}

#[test]
fn nothing_moves_in_a_cluster_that_has_not_changed() {
    for partitions in 1..20 {
        let mut cluster = Cluster::in_zones("aaaaaaa");
        cluster.import("one", partitions);
        cluster.import("two", partitions + 1);
        assert_eq!(cluster.settle(), 0);
    }
}

#[test]
fn newcomers_get_their_share_of_each_collection_by_the_fewest_moves() {
    let mut cluster = Cluster::in_zones("aaa");
    cluster.import("one", 12);
    cluster.import("two", 4);
    cluster.admit("aaa");
    assert_eq!(cluster.settle(), 18 + 6);
    assert_eq!(cluster.shares(), [8; 6]);
}

#[test]
fn collections_of_one_partition_are_shared_out_as_if_they_were_one() {
    let mut cluster = Cluster::in_zones("aaa");
    for name in ["one", "two", "three", "four"] {
        cluster.create(name);
    }
    cluster.admit("a");
    cluster.settle();
    assert_eq!(cluster.shares(), [3; 4]);
}

#[test]
fn no_target_placement_is_set_until_every_partition_has_three_replicas() {
    let mut cluster = Cluster::in_zones("a");
    for name in ["one", "two", "three", "four"] {
        cluster.create(name);
    }
    cluster.admit("aaa");
    assert!(!cluster.aim());
    cluster.follow_plans();
    assert!(cluster.aim());
    cluster.settle();
    assert_eq!(cluster.shares(), [3; 4]);
}

#[test]
fn replicas_spread_to_new_zones_even_if_that_leaves_servers_uneven() {
    let mut cluster = Cluster::in_zones("aaaa");
    cluster.import("photos", 8);
    cluster.admit("bc");
    cluster.settle();
    assert_eq!(cluster.shares(), [2, 2, 2, 2, 8, 8]);
    assert!(cluster.metadata().partitions.keys().all(|&id| cluster.zones_of(id).len() == 3));
}

#[test]
fn a_new_server_receives_two_replicas_at_a_time_and_none_is_dropped_until_its_successor_serves() {
    let mut cluster = Cluster::in_zones("aaaaa");
    cluster.import("photos", 20);
    cluster.admit("aaa");
    cluster.aim();
    cluster.catching_up.extend(ids(&[5, 6, 7]));
    cluster.follow_plans();
    assert_eq!(cluster.shares(), [12, 12, 12, 12, 12, 2, 2, 2]);
}

#[test]
fn a_server_with_nearly_as_many_replicas_as_any_receives_one_at_a_time() {
    let mut cluster = Cluster::in_zones("aaaa");
    cluster.import("photos", 16);
    cluster.apply(MetadataCommand::Drain(ServerId(3))).unwrap();
    cluster.aim();
    cluster.is_copying = true;
    cluster.follow_plans();
    assert_eq!(cluster.shares(), [13, 13, 13, 12]);
}

#[test]
fn a_move_whose_receiver_dies_is_undone() {
    let mut cluster = Cluster::in_zones("aaaaa");
    cluster.import("photos", 20);
    cluster.admit("a");
    cluster.aim();
    cluster.catching_up.insert(ServerId(5));
    cluster.follow_plans();
    assert_eq!(cluster.shares(), [12, 12, 12, 12, 12, 2]);
    cluster.down.insert(ServerId(5), Duration::from_secs(1));
    cluster.follow_plans();
    assert_eq!(
        (cluster.shares(), &cluster.metadata().target_placement),
        (vec![12, 12, 12, 12, 12, 0], &None)
    );
}

#[test]
fn nothing_moves_while_a_server_is_down_nor_from_a_partition_that_is_short_of_a_replica() {
    let mut cluster = Cluster::in_zones("aaa");
    cluster.import("photos", 12);
    cluster.admit("a");
    cluster.aim();
    cluster.down.insert(ServerId(1), Duration::from_secs(1));
    assert_eq!(cluster.plan(), []);
    cluster.down.clear();
    cluster.catching_up.insert(ServerId(1));
    assert_eq!(cluster.plan(), []);
    cluster.catching_up.clear();
    assert_eq!(cluster.plan().len(), 1);
}

#[test]
fn a_drained_server_gives_up_its_replicas_and_its_vote_and_its_id_is_not_used_again() {
    let mut cluster = Cluster::in_zones("aaaaaa");
    cluster.import("photos", 10);
    for server in ids(&[5, 0]) {
        cluster.apply(MetadataCommand::Drain(server)).unwrap();
        assert_eq!(cluster.apply(MetadataCommand::Remove(server)), Err(Rejection::OutOfOrder));
    }
    assert_eq!(cluster.settle(), 10);
    assert!(matches!(cluster.shares()[..], [7..=8, 7..=8, 7..=8, 7..=8]));
    assert_eq!(cluster.metadata().voters, ids(&[1, 2, 3, 4]));
    cluster.admit("a");
    assert_eq!(Vec::from_iter(cluster.metadata().servers.keys().copied()), ids(&[1, 2, 3, 4, 6]));
}

#[test]
fn a_server_is_drained_although_it_is_too_slow_to_serve() {
    let mut cluster = Cluster::in_zones("aaaaaa");
    cluster.import("photos", 10);
    cluster.catching_up.insert(ServerId(5));
    cluster.apply(MetadataCommand::Drain(ServerId(5))).unwrap();
    cluster.aim();
    cluster.follow_plans();
    assert_eq!(cluster.shares(), [6; 5]);
}

#[test]
fn a_drained_server_is_emptied_first_and_removed_while_other_replicas_still_move() {
    let mut cluster = Cluster::in_zones("aaaa");
    cluster.import_onto("photos", vec![ids(&[0, 1, 2]); 12]);
    cluster.import_onto("last", vec![ids(&[0, 1, 3]); 2]);
    cluster.admit("a");
    cluster.apply(MetadataCommand::Drain(ServerId(3))).unwrap();
    cluster.aim();
    while cluster.metadata().servers.contains_key(&ServerId(3)) {
        assert!(cluster.metadata().replicas_on(ServerId(4)) <= 2 && cluster.tickets < 100);
        for command in cluster.plan() {
            cluster.apply(command).unwrap();
        }
    }
    assert!(cluster.metadata().moves_left() > 0);
}

#[test]
fn no_drain_may_leave_fewer_than_three_servers() {
    let mut cluster = Cluster::in_zones("aaaa");
    assert_eq!(cluster.apply(MetadataCommand::Drain(ServerId(4))), Err(Rejection::NoSuchServer));
    assert_eq!(cluster.apply(MetadataCommand::Drain(ServerId(3))), Ok(None));
    assert_eq!(cluster.apply(MetadataCommand::Drain(ServerId(3))), Ok(None));
    assert_eq!(cluster.apply(MetadataCommand::Drain(ServerId(2))), Err(Rejection::TooFewServers));
}

#[test]
fn no_server_sends_more_than_four_replicas_at_once() {
    let mut cluster = Cluster::in_zones("aaa");
    cluster.import("photos", 39);
    cluster.admit(&"a".repeat(37));
    cluster.aim();
    cluster.catching_up.extend((3..40).map(ServerId));
    cluster.follow_plans();
    let metadata = cluster.metadata();
    let senders = Vec::from_iter(metadata.moving_partitions().map(|id| metadata.placement(id)[0]));
    let sent_by = |server| senders.iter().filter(|sender| sender.0 == server).count();
    assert_eq!([0, 1, 2].map(sent_by), [4; 3]);

    cluster.catching_up.clear();
    cluster.settle();
    assert!(cluster.shares().iter().all(|share| matches!(share, 2 | 3)));
}

/// Drains server 2, with a target that also moves the partition from server 1 to server 3.
fn drain_beside_a_move_in_another_zone() -> (Cluster, PartitionId) {
    let mut cluster = Cluster::in_zones("abcbc");
    cluster.import_onto("photos", vec![ids(&[0, 1, 2])]);
    let id = *cluster.metadata().partitions.keys().next().unwrap();
    cluster.apply(MetadataCommand::Drain(ServerId(2))).unwrap();
    let mut target =
        balance::even_out(cluster.metadata(), &Sharers::all_taking(ids(&[0, 1, 3, 4])));
    target.placements.insert(id, ids(&[0, 3, 4]));
    cluster.apply(MetadataCommand::Aim(Some(target))).unwrap();
    (cluster, id)
}

#[test]
fn a_slow_draining_server_is_replaced_before_its_partition_makes_other_moves() {
    let (mut cluster, id) = drain_beside_a_move_in_another_zone();
    cluster.catching_up.insert(ServerId(2));
    cluster.follow_plans();
    assert_eq!(
        BTreeSet::from_iter(cluster.metadata().placement(id)),
        ids(&[0, 3, 4]).iter().collect()
    );
}

#[test]
fn a_dead_draining_server_is_not_replaced_from_another_zone_while_its_own_is_only_busy() {
    let (mut cluster, id) = drain_beside_a_move_in_another_zone();
    let busy = cluster.apply(MetadataCommand::Reserve(settings("other"))).unwrap().unwrap();
    cluster.lay_out(busy, vec![ids(&[0, 1, 4])]).unwrap();
    cluster.catching_up.insert(ServerId(4));
    for down_for in [Duration::from_secs(1), REBUILD_AFTER] {
        cluster.down.insert(ServerId(2), down_for);
        cluster.follow_plans();
        assert_eq!(cluster.zones_of(id).len(), 3);
    }
    cluster.catching_up.clear();
    cluster.follow_plans();
    assert!(cluster.metadata().voters(id).contains(&ServerId(4)));
}

#[test]
fn a_move_gives_way_to_the_replacement_of_a_voter_in_another_zone() {
    let lose: [fn(&mut Cluster); 3] = [
        |cluster| _ = cluster.down.insert(ServerId(2), REBUILD_AFTER),
        |cluster| {
            cluster.down.insert(ServerId(2), Duration::from_secs(1));
            cluster.apply(MetadataCommand::Drain(ServerId(2))).unwrap();
        },
        |cluster| {
            cluster.catching_up.insert(ServerId(2));
            cluster.apply(MetadataCommand::Drain(ServerId(2))).unwrap();
        },
    ];
    for (case, lose) in lose.into_iter().enumerate() {
        for is_copying in [false, true] {
            let (mut cluster, id) = move_under_way("abcbc");
            lose(&mut cluster);
            cluster.is_copying = is_copying;
            cluster.follow_plans();
            assert!(!cluster.metadata().placement(id).contains(&ServerId(3)), "case {case}");
            cluster.is_copying = false;
            cluster.follow_plans();
            if cluster.down.is_empty() {
                cluster.aim();
                cluster.follow_plans();
            }
            let voters = cluster.metadata().voters(id);
            assert!(voters.contains(&ServerId(4)) && !voters.contains(&ServerId(2)), "case {case}");
            assert_eq!(cluster.zones_of(id).len(), 3, "case {case}");
        }
    }
}

#[test]
fn a_moves_receiver_replaces_a_dead_voter_of_another_zone_if_no_other_server_can() {
    let (mut cluster, id) = move_under_way("abcb");
    cluster.down.insert(ServerId(2), REBUILD_AFTER);
    cluster.follow_plans();
    assert_eq!(cluster.metadata().placement(id), ids(&[0, 1, 3]));
}

/// A partition on servers 0 to 2, which has begun a move to server 3.
fn move_under_way(zones: &str) -> (Cluster, PartitionId) {
    let mut cluster = Cluster::in_zones(zones);
    cluster.import_onto("photos", vec![ids(&[0, 1, 2])]);
    let group = *cluster.metadata().partitions.keys().next().unwrap();
    let from = cluster.metadata().placement(group).to_vec();
    let to = [&from[..], &[ServerId(3)]].concat();
    cluster.apply(MetadataCommand::Place { group, from, to }).unwrap();
    (cluster, group)
}

/// Draws numbers below a limit.
pub fn draws(mut state: u64) -> impl FnMut(usize) -> usize {
    move |limit| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % limit
    }
}

/// Servers die, slow down, return and are drained between the planner's steps, with little memory or much.
#[test]
fn moves_end_and_keep_the_spread_whatever_happens_to_their_servers() {
    for seed in 0..2000u64 {
        let mut below = draws(seed);
        let mut cluster = Cluster::in_zones("abc");
        cluster.import("photos", 1 + below(4) as u32);
        cluster.replica_bytes = [0, 0, 200 << 20, 400 << 20][below(4)];
        cluster.admit(&String::from_iter((0..=below(4)).map(|_| ['a', 'b', 'c', 'd'][below(4)])));
        for _ in 0..12 {
            cluster.is_copying = below(2) == 0;
            cluster.step_checking_spread(seed);
            let servers = Vec::from_iter(cluster.metadata().servers.keys().copied());
            let server = servers[below(servers.len())];
            match below(12) {
                0 => _ = cluster.down.insert(server, REBUILD_AFTER),
                1 => _ = cluster.down.insert(server, Duration::from_secs(1)),
                2 => _ = cluster.catching_up.insert(server),
                3 => _ = cluster.apply(MetadataCommand::Drain(server)),
                4 => _ = (cluster.down.remove(&server), cluster.catching_up.remove(&server)),
                _ => {}
            }
        }
        for is_copying in [true, false] {
            cluster.is_copying = is_copying;
            let ends = (0..100).any(|_| !cluster.step_checking_spread(seed));
            assert!(ends, "seed {seed}: the moves never end");
        }
        // Drains end once only draining servers are unwell.
        let draining = cluster.metadata().draining.clone();
        cluster.down.retain(|server, _| draining.contains(server));
        cluster.catching_up.retain(|server| draining.contains(server));
        cluster.replica_bytes = 0;
        assert!((0..100).any(|_| !cluster.step_checking_spread(seed)), "seed {seed}");
        let metadata = cluster.metadata();
        let staying = Vec::from_iter(metadata.staying_servers());
        let is_unwell =
            |s: &&ServerId| cluster.down.contains_key(s) || cluster.catching_up.contains(s);
        let are_well = |&id| metadata.voters(id).iter().filter(is_unwell).count() < 2;
        if metadata.spread(&staying) == 3 && metadata.partitions.keys().all(are_well) {
            let left = metadata.draining.iter().map(|&server| metadata.replicas_on(server));
            assert_eq!(left.sum::<usize>(), 0, "seed {seed}: a drain has stalled");
        }
    }
}

impl Cluster {
    /// Follows one plan, and says whether it changed a placement. Only a dead voter may be replaced
    /// at the cost of a zone.
    pub fn step_checking_spread(&mut self, seed: u64) -> bool {
        if self.metadata().target_placement.is_none()
            && Sharers::of(self.metadata(), self).is_some()
        {
            self.aim();
        }
        let plan = self.plan();
        for command in plan.clone() {
            if let MetadataCommand::Place { group, from, to } = &command
                && *group != METADATA_GROUP
                && self.metadata().spread(&to[..3]) < self.metadata().spread(&from[..3])
            {
                let dropped = from.iter().find(|server| !to.contains(server)).unwrap();
                assert_eq!(self.down.get(dropped), Some(&REBUILD_AFTER), "seed {seed}");
            }
            _ = self.apply(command);
        }
        !plan.is_empty()
    }
}
