//! What an operator meets while a server is replaced, or comes back after its removal.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::{Config, Reply, Request};
use trellis_types::ServerId;

use crate::cluster::{Cluster, config};

#[test]
fn status_shows_a_dead_voter_until_its_successor_has_the_vote() {
    let mut cluster = Cluster::default();
    for address in ["a", "b", "c", "d"] {
        let impatient = Config { rebuild_after: Duration::from_secs(3), ..config(address) };
        cluster.start(address, impatient, Arc::default());
        cluster.until_ready(address);
    }
    cluster.create();
    let replicas = |cluster: &mut Cluster| {
        let Reply::Status(status) = cluster.ask("a", Request::Status) else { panic!("no status") };
        let mut replicas = Vec::from_iter(status.partitions[0].replicas.iter().map(|id| id.0));
        replicas.sort();
        replicas
    };
    let warns = |cluster: &mut Cluster| {
        cluster.warnings("a").concat().contains("server 2 is down but still has a vote")
    };
    assert_eq!(replicas(&mut cluster), [0, 1, 2]);

    cluster.kill("c");
    cluster.until("it has a successor", |c| c.metadata("a").replicas_on(ServerId(2)) == 0);
    cluster.hung_log = Some("d");
    cluster.run_for(20);
    assert!(warns(&mut cluster));
    cluster.cuts.extend([("a", "b"), ("b", "a"), ("d", "b"), ("b", "d")]);
    cluster.run_for(5);
    assert_eq!(replicas(&mut cluster), [0, 1, 2]);

    cluster.cuts.clear();
    cluster.resume_disks();
    cluster.run_for(20);
    assert_eq!(replicas(&mut cluster), [0, 1, 3]);
    assert!(!warns(&mut cluster));
}

#[test]
fn an_emptied_server_that_is_welcomed_under_its_removed_id_joins_as_a_new_one() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e"]);
    cluster.run_for(5);
    let apart = |one| ["a", "b", "d"].into_iter().flat_map(move |rest| [(one, rest), (rest, one)]);
    cluster.cuts.extend(apart("c").chain([("c", "e"), ("e", "c")]));
    cluster.ask("a", Request::Change(MetadataCommand::Drain(ServerId(4))));
    cluster.until("it is removed", |cluster| cluster.metadata("a").has_removed(ServerId(4)));

    cluster.cuts = apart("c").chain(apart("e")).collect();
    cluster.start("e", Config { join: vec!["c".into()], ..config("e") }, Arc::default());
    cluster.run_for(8);
    assert_eq!(cluster.metadata("e").server_at("e"), Some(ServerId(4)));
    cluster.cuts.clear();
    cluster.run_for(20);
    cluster.until_ready("e");
    assert_eq!(cluster.metadata("a").server_at("e"), Some(ServerId(5)));
}
