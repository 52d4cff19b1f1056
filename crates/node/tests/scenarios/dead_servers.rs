//! A server that stays dead holds up neither the metadata nor another server's drain.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{METADATA_GROUP, MetadataCommand, Settings};
use trellis_node::{Config, Reply, Request, WriteOutcome};
use trellis_types::{PartitionId, ServerId};

use crate::cluster::{Cluster, LONG_DEAD_S, config, settings, upsert};
use crate::migration::THREE_SERVERS;

const ADDRESSES: [&str; 5] = ["a", "b", "c", "d", "e"];

fn impatient(address: &str) -> Config {
    Config { rebuild_after: Duration::from_secs(3), ..config(address) }
}

fn six_new() -> Cluster {
    let mut cluster = Cluster::default();
    cluster.add(&["a", "b", "c", "d", "e", "f"], config);
    cluster
}

fn six_from_format_3() -> Cluster {
    let mut cluster = Cluster::migrated(THREE_SERVERS, &["a", "b", "c"]);
    cluster.add(&["d", "e", "f"], config);
    cluster
}

/// The address begins with the name of the zone.
fn zoned(address: &str) -> Config {
    let mut config = Config { join: vec!["a".into(), "b".into()], ..config(address) };
    config.server.zone = Some(address[..1].into());
    config
}

impl Cluster {
    fn in_three_zones_without(dead: [&str; 2]) -> Self {
        let mut cluster = Self::default();
        cluster.start("a", Config { join: Vec::new(), ..zoned("a") }, Arc::default());
        cluster.add(&["b", "c", "a2", "c2", "b2"], zoned);
        ["one", "two", "three", "four"].iter().for_each(|name| cluster.create_named(name));
        cluster.run_for(5);
        dead.iter().for_each(|address| drop(cluster.kill(address)));
        cluster.run_for(LONG_DEAD_S);
        cluster
    }

    pub fn add(&mut self, addresses: &[&str], config: fn(&str) -> Config) {
        for address in addresses {
            self.start(address, config(address), Arc::default());
            self.until_ready(address);
        }
    }

    pub fn create_named(&mut self, name: &str) {
        let reply = self.ask("b", Request::Create(Settings { name: name.into(), ..settings() }));
        assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
    }

    pub fn begin_drain(&mut self, address: &str) -> ServerId {
        let server = self.metadata("b").server_at(address).unwrap();
        let reply = self.ask("b", Request::Change(MetadataCommand::Drain(server)));
        assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
        server
    }

    fn place(&mut self, group: PartitionId, to: [u32; 3]) {
        let from = self.metadata("b").placement(group).to_vec();
        let place = MetadataCommand::Place { group, from, to: to.map(ServerId).into() };
        let reply = self.ask("b", Request::Change(place));
        assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
        self.run_for(5);
    }

    /// Restarts each leader of the metadata until the server at `address` is elected.
    fn elect(&mut self, address: &str) {
        for _ in 0..20 {
            let leader = self.hosts[address].node.inspect().unwrap().0.leader(METADATA_GROUP);
            let leader = self.metadata(address).servers[&leader.unwrap()].endpoint.to_string();
            if leader == address {
                return;
            }
            let disk = self.kill(&leader);
            self.run_for(3);
            self.start(&leader, config(&leader), disk);
            self.run_for(3);
        }
        panic!("{address} was not elected");
    }

    pub fn drain(&mut self, address: &str) {
        let server = self.begin_drain(address);
        self.until("it is removed", |cluster| cluster.metadata("b").has_removed(server));
    }
}

#[test]
fn the_metadata_survives_a_lost_disk_after_servers_have_died_one_by_one() {
    for count in [4, 5] {
        let mut cluster = Cluster::default();
        cluster.add(&ADDRESSES[..count], impatient);
        let collection = cluster.create();
        assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
        let mut dead = Vec::new();
        for &address in &ADDRESSES[3..count] {
            dead.push((address, cluster.kill(address)));
            cluster.run_for(LONG_DEAD_S);
        }
        cluster.kill("c");

        cluster.add(&["c"], impatient);
        cluster.create_named("later");

        for (address, disk) in dead {
            cluster.start(address, impatient(address), disk);
        }
        ADDRESSES[..count].iter().for_each(|address| cluster.until_ready(address));
        cluster.run_for(10);
        assert_eq!(cluster.metadata("a").voters.len(), count);
        assert_eq!(cluster.warnings("a"), [""; 0]);
        cluster.kill("a");
        cluster.run_for(2);
        cluster.create_named("last");
        assert_eq!(cluster.stored("d", collection), [1]);
    }
}

#[test]
fn a_live_server_is_drained_beside_one_that_is_long_dead() {
    let mut cluster = Cluster::default();
    cluster.add(&ADDRESSES, impatient);
    cluster.create();
    cluster.kill("e");
    cluster.run_for(LONG_DEAD_S);
    cluster.drain("d");
}

#[test]
fn a_dead_server_is_drained_while_another_of_its_zone_is_dead() {
    // The second pair includes the metadata's leader.
    for (dead, new) in [(["c", "c2"], ["c3", "c4"]), (["a", "a2"], ["a3", "a4"])] {
        let mut cluster = Cluster::in_three_zones_without(dead);
        cluster.add(&new, zoned);
        dead.iter().for_each(|address| cluster.drain(address));
    }
}

#[test]
fn a_dead_server_is_drained_beside_another_after_the_rest_have_restarted() {
    let mut cluster = Cluster::in_three_zones_without(["c", "c2"]);
    for address in ["a", "b", "a2", "b2"] {
        let disk = cluster.kill(address);
        cluster.start(address, zoned(address), disk);
        cluster.run_for(5);
    }
    cluster.add(&["c3", "c4"], zoned);
    let drained = cluster.begin_drain("c");
    cluster.run_for(30);
    assert_eq!(cluster.metadata("b").replicas_on(drained), 0);
    assert!(cluster.metadata("b").has_removed(drained));
}

#[test]
fn a_dead_server_is_not_removed_while_the_one_that_was_to_take_its_vote_is_down() {
    let mut cluster = Cluster::of(&ADDRESSES[..3]);
    cluster.create();
    cluster.add(&["d"], config);
    cluster.run_for(5);
    let (&partition, placed) = cluster.metadata("b").partitions.first_key_value().unwrap();
    assert!(!placed.placement.contains(&ServerId(3)));
    cluster.add(&["e", "f"], config);
    cluster.kill("c");
    cluster.run_for(3);
    let drained = cluster.begin_drain("c");
    cluster.until("its replica has another place", |cluster| {
        !cluster.metadata("a").placement(partition).contains(&drained)
    });
    let metadata = cluster.metadata("a");
    let heir = metadata.placement(partition).iter().max().unwrap();
    let heir = metadata.servers[heir].endpoint.to_string();
    let disk = cluster.kill(&heir);
    cluster.run_for(30);
    assert!(!cluster.metadata("b").has_removed(drained));

    cluster.start(&heir, config(&heir), disk);
    cluster.until("it is removed", |cluster| cluster.metadata("b").has_removed(drained));
}

/// The partition's leader is cut off while a vote passes to another server, and the placement is put back.
#[test]
fn a_dead_server_is_not_removed_on_the_word_of_a_leader_that_missed_its_getting_a_vote() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    cluster.create();
    let partition = *cluster.metadata("b").partitions.keys().next().unwrap();
    cluster.place(partition, [2, 3, 4]);
    cluster.cuts = ["a", "b", "d", "e", "f"].iter().flat_map(|&s| [("c", s), (s, "c")]).collect();
    cluster.run_for(3);
    cluster.place(partition, [2, 3, 5]);
    let disk = cluster.kill("e");
    cluster.run_for(3);
    cluster.place(partition, [2, 3, 4]);
    cluster.cuts.clear();
    cluster.run_for(10);
    let (groups, _) = cluster.hosts["c"].node.inspect().unwrap();
    assert_eq!(groups.leader(partition), Some(ServerId(2)));
    let (.., voters) = groups.voter_sets().find(|&(group, ..)| group == partition).unwrap();
    assert_eq!(voters, [[2, 3, 5].map(ServerId).into()]);

    cluster.kill("f");
    cluster.run_for(3);
    let drained = cluster.begin_drain("f");
    cluster.run_for(20);
    assert!(!cluster.metadata("b").has_removed(drained));
    cluster.start("e", config("e"), disk);
    cluster.until("it is removed", |cluster| cluster.metadata("b").has_removed(drained));
}

/// A voter of the metadata takes so long over one save that its next has both a change and its undoing.
#[test]
fn a_dead_server_is_not_removed_by_a_leader_that_saved_its_vote_and_the_undoing_at_once() {
    // It is elected during the save, or leads all along.
    let starts = [six_new, six_from_format_3];
    for (first_leader, start) in ["b", "a"].into_iter().flat_map(|at| starts.map(|s| (at, s))) {
        let mut cluster = start();
        cluster.create();
        cluster.elect(first_leader);
        let partition = *cluster.metadata("b").partitions.keys().next().unwrap();
        cluster.place(partition, [2, 3, 4]);
        cluster.hung_quick = Some("a");
        cluster.place(partition, [3, 2, 4]);
        cluster.place(partition, [2, 3, 5]);
        let disk = cluster.kill("e");
        cluster.run_for(3);
        cluster.place(partition, [2, 3, 4]);
        cluster.elect("a");
        cluster.resume_disks();
        cluster.run_for(3);
        let (groups, _) = cluster.hosts["c"].node.inspect().unwrap();
        let (.., voters) = groups.voter_sets().find(|&(group, ..)| group == partition).unwrap();
        assert_eq!(voters, [[2, 3, 5].map(ServerId).into()]);

        cluster.kill("f");
        cluster.run_for(3);
        let drained = cluster.begin_drain("f");
        cluster.run_for(20);
        assert!(!cluster.metadata("b").has_removed(drained), "{first_leader}");
        cluster.start("e", config("e"), disk);
        cluster.until("it is removed", |cluster| cluster.metadata("b").has_removed(drained));
    }
}

/// A partition's leader takes so long to save the undoing of a change that it still makes the change. Returns
/// whether the server that so got a vote is removed when it has died, beside the one that lost the vote.
fn removes_a_late_voter(mut cluster: Cluster, is_drained_alive: bool) -> bool {
    cluster.create();
    let partition = *cluster.metadata("b").partitions.keys().next().unwrap();
    cluster.place(partition, [3, 2, 4]);
    let disk = cluster.kill("f");
    cluster.run_for(3);
    cluster.place(partition, [3, 2, 5]);
    cluster.hung_quick = Some("d");
    cluster.place(partition, [3, 2, 4]);
    cluster.start("f", config("f"), disk);
    cluster.run_for(8);
    let disk = cluster.kill("e");
    cluster.run_for(3);
    cluster.resume_disks();
    cluster.run_for(3);
    let (groups, _) = cluster.hosts["c"].node.inspect().unwrap();
    let (.., voters) = groups.voter_sets().find(|&(group, ..)| group == partition).unwrap();
    assert_eq!(voters, [[2, 3, 5].map(ServerId).into()]);

    let drained = is_drained_alive.then(|| cluster.begin_drain("f"));
    cluster.run_for(3);
    cluster.kill("f");
    cluster.run_for(3);
    let drained = drained.unwrap_or_else(|| cluster.begin_drain("f"));
    cluster.run_for(20);
    let is_removed = cluster.metadata("b").has_removed(drained);
    cluster.start("e", config("e"), disk);
    cluster.until("it is removed", |cluster| cluster.metadata("b").has_removed(drained));
    is_removed
}

#[test]
fn a_dead_server_is_not_removed_after_a_leader_that_was_behind_gave_it_a_vote() {
    let are_removed = [false, true].map(|is_alive| removes_a_late_voter(six_new(), is_alive));
    assert_eq!(are_removed, [false; 2]);
}

#[test]
fn a_dead_server_is_not_removed_after_such_a_leader_gave_it_a_vote_just_after_a_migration() {
    assert!(!removes_a_late_voter(six_from_format_3(), false));
}
