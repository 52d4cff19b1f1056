//! Drains and rebalancing beside servers that are up, but are slow or have full or hung disks.

use trellis_cluster::read_replicas::{ReplicaUsage, Usage};

use super::*;

/// Why a server holds no leases.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    Slow,
    Full,
    Hung(Duration),
    /// The cluster finds it fit all the same.
    SlowInItsGroups,
}

const AILMENTS: [Ailment; 4] =
    [Ailment::Slow, Ailment::Full, Ailment::Hung(Duration::ZERO), Ailment::Hung(REBUILD_AFTER)];

impl Cluster {
    fn with_ailing(zones: &str, partitions: u32, server: u32, ailment: Ailment) -> Self {
        let mut cluster = Self::in_zones(zones);
        cluster.import("photos", partitions);
        cluster.follow_plans();
        cluster.ailing.insert(ServerId(server), ailment);
        cluster.reports_placements = true;
        cluster
    }

    /// Has every server report its replicas, which take 100 bytes each, and its disk.
    pub fn report(&mut self) {
        let replica = ReplicaUsage { record_bytes: 100, ..ReplicaUsage::default() };
        let report = |&server| {
            let held =
                self.metadata().partitions.iter().filter(|it| it.1.placement.contains(&server));
            let replicas = BTreeMap::from_iter(held.map(|(&id, _)| (id, replica)));
            let left = |bytes: &u64| bytes - 100 * replicas.len() as u64;
            let free_disk_bytes = self.disk_bytes.get(&server).map_or(u64::MAX, left);
            (server, Usage { replicas, free_disk_bytes, ..Usage::default() })
        };
        self.usage = self.metadata().servers.keys().map(report).collect();
    }

    fn drains(&mut self, server: u32) -> bool {
        self.apply(MetadataCommand::Drain(ServerId(server))).unwrap();
        self.settle();
        self.metadata().has_removed(ServerId(server))
    }

    fn share(&self, server: u32) -> usize {
        self.metadata().replicas_on(ServerId(server))
    }
}

#[test]
fn an_ailing_server_holds_up_no_drain_even_its_own_and_is_sent_nothing() {
    for (ailment, drained) in AILMENTS.into_iter().flat_map(|it| [(it, 0), (it, 4), (it, 5)]) {
        let mut cluster = Cluster::with_ailing("aaaaaa", 12, 4, ailment);
        let before = cluster.share(4);
        assert!(cluster.drains(drained), "{ailment:?}, {drained}");
        assert!(cluster.share(4) <= before, "{ailment:?}, {drained}");
    }
}

#[test]
fn a_drained_server_keeps_its_vote_while_the_metadata_needs_its_disk() {
    for other in [Ailment::Full, Ailment::Hung(Duration::ZERO)] {
        let mut cluster = Cluster::with_ailing("aaaaa", 4, 4, Ailment::Full);
        cluster.ailing.insert(ServerId(3), other);
        assert!(!cluster.drains(0), "{other:?}");
        assert!(cluster.metadata().voters.contains(&ServerId(0)), "{other:?}");
        cluster.ailing.remove(&ServerId(3));
        assert!(cluster.drains(0), "{other:?}");
    }
}

#[test]
fn no_drain_waits_for_a_lease_that_only_a_servers_groups_withhold() {
    assert!(Cluster::with_ailing("aaaaaa", 12, 4, Ailment::SlowInItsGroups).drains(0));
}

#[test]
fn no_move_begins_until_an_ailing_voter_is_known_to_have_its_vote() {
    let mut cluster = Cluster::with_ailing("aaa", 4, 2, Ailment::Slow);
    cluster.reports_placements = false;
    cluster.admit("a");
    cluster.aim();
    cluster.follow_plans();
    assert_eq!(cluster.share(3), 0);
}

#[test]
fn a_slow_server_takes_a_drains_replicas_if_no_other_may() {
    for (zones, drained, slow) in [("abcabc", 0, 3), ("aaaa", 0, 1)] {
        let mut cluster = Cluster::with_ailing(zones, 12, slow, Ailment::Slow);
        assert!(cluster.drains(drained), "{zones}");
        assert_eq!(cluster.share(slow), 12, "{zones}");
    }
}

#[test]
fn a_drain_that_only_a_full_disk_could_take_leaves_the_planner_idle_until_that_has_room() {
    let mut cluster = Cluster::with_ailing("abcabc", 12, 3, Ailment::Full);
    assert!(!cluster.drains(0));
    assert_eq!(cluster.metadata().target_placement, None);
    cluster.ailing.clear();
    assert!(cluster.drains(0));
}

#[test]
fn a_rebuild_goes_to_a_slow_server_only_if_no_other_may_take_it() {
    for (zones, share) in [("abcabc", 12), ("aaaaaa", 6)] {
        let mut cluster = Cluster::with_ailing(zones, 12, 3, Ailment::Slow);
        cluster.down.insert(ServerId(0), REBUILD_AFTER);
        cluster.follow_plans();
        assert_eq!([0, 3].map(|server| cluster.share(server)), [0, share], "{zones}");
    }
}

#[test]
fn an_added_server_relieves_a_full_disk_first() {
    let mut cluster = Cluster::with_ailing("aaa", 12, 1, Ailment::Full);
    cluster.admit("a");
    cluster.aim();
    while cluster.share(1) > 6 {
        assert_eq!([0, 2].map(|server| cluster.share(server)), [12, 12]);
        let command = cluster.plan().pop().expect("the full disk gives up half");
        cluster.apply(command).unwrap();
    }
}

#[test]
fn a_disk_that_has_been_relieved_is_not_filled_again() {
    let mut cluster = Cluster::with_ailing("aaa", 12, 1, Ailment::Full);
    cluster.admit("a");
    cluster.settle();
    cluster.ailing.clear();
    cluster.disk_bytes.insert(ServerId(1), 850);
    cluster.report();
    cluster.settle();
    assert_eq!(cluster.share(1), 7);
}

#[test]
fn a_move_is_undone_if_its_receiver_turns_slow() {
    let mut cluster = Cluster::in_zones("aaa");
    cluster.import("photos", 12);
    cluster.admit("a");
    cluster.aim();
    cluster.is_copying = true;
    cluster.follow_plans();
    assert_eq!(cluster.share(3), 2);
    cluster.ailing.insert(ServerId(3), Ailment::Slow);
    cluster.settle();
    assert_eq!(cluster.share(3), 0);
}

/// Ailments come and go between the planner's steps, beside joins and drains.
#[test]
fn moves_end_and_keep_the_spread_whatever_ails_their_servers() {
    for seed in 0..2000 {
        let mut below = moves::draws(seed);
        let zones = ["aaaa", "aaaaaa", "abcabc", "abcd"][below(4)];
        let mut cluster = Cluster::with_ailing(zones, 1 + below(6) as u32, 0, Ailment::Slow);
        for _ in 0..12 {
            cluster.is_copying = below(2) == 0;
            cluster.step_checking_spread(seed);
            let servers = Vec::from_iter(cluster.metadata().servers.keys().copied());
            let server = servers[below(servers.len())];
            match below(8) {
                0 | 1 => _ = cluster.ailing.insert(server, AILMENTS[below(3)]),
                2 => _ = cluster.ailing.remove(&server),
                3 => _ = cluster.apply(MetadataCommand::Drain(server)),
                4 => cluster.admit(["a", "b", "c"][below(3)]),
                _ => {}
            }
        }
        cluster.is_copying = false;
        assert!((0..200).any(|_| !cluster.step_checking_spread(seed)), "seed {seed}");
        let metadata = cluster.metadata();
        assert_eq!(metadata.target_placement, None, "seed {seed}");
        let able = Vec::from_iter(
            metadata.staying_servers().filter(|&it| planner::can_receive(&cluster, it)),
        );
        if metadata.spread(&able) == 3 {
            let left = metadata.draining.iter().map(|&server| metadata.replicas_on(server));
            assert_eq!(left.sum::<usize>(), 0, "seed {seed}: a drain has stalled");
        }
    }
}
