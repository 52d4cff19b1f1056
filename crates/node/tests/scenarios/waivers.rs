//! An operator's word ends one wait, and counts for nothing afterwards.

use std::sync::Arc;

use trellis_node::{Config, Error, Reply, Request, WriteOutcome};
use trellis_types::ServerId;

use crate::cluster::{Cluster, LONG_DEAD_S, config, reviving, upsert, without};
use crate::witnesses::{is_ready, require_witness, restart};

fn restart_without(cluster: &mut Cluster, address: &str, gone: &[u32]) {
    let disk = cluster.kill(address);
    cluster.start_waiving(
        address,
        config(address),
        disk,
        without(gone.iter().copied().map(ServerId)),
    );
}

fn may_revive(cluster: &Cluster, address: &str) -> bool {
    cluster.hosts[address].node.inspect().unwrap().0.may_revive()
}

/// The waiver is given while server a is up, or while it is down and has yet to return.
#[test]
fn an_earlier_waiver_lets_no_old_disk_through() {
    for was_needed in [false, true] {
        let mut cluster = Cluster::of(&["a", "b", "c"]);
        let collection = cluster.create();
        let of_a = was_needed.then(|| cluster.kill("a"));
        restart_without(&mut cluster, "b", &[0]);
        cluster.until_ready("b");
        of_a.into_iter().for_each(|disk| cluster.start("a", config("a"), disk));
        cluster.run_for(5);

        cluster.cuts = vec![("a", "c"), ("b", "c")];
        let old = Arc::new(cluster.hosts["b"].disk.image());
        assert_eq!(cluster.write("b", collection, upsert(1)), WriteOutcome::Saved);
        let of_a = cluster.kill("a");
        cluster.start("b", config("b"), old);
        cluster.cuts.clear();
        cluster.run_for(40);
        assert!(!is_ready(&cluster, "b"));
        cluster.start("a", config("a"), of_a);
        cluster.until_ready("b");
        assert_eq!(cluster.stored("b", collection), [1]);
    }
}

#[test]
fn a_waiver_does_not_hold_on_a_volume_from_before_its_lapse() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    let [of_a, of_c] = ["a", "c"].map(|at| cluster.kill(at));
    restart_without(&mut cluster, "b", &[0]);
    cluster.run_for(1);
    let old = Arc::new(cluster.hosts["b"].disk.image());
    cluster.start_waiving("a", config("a"), of_a, without([ServerId(2)]));
    restart_without(&mut cluster, "b", &[0, 2]);
    cluster.until_ready("b");
    assert_eq!(cluster.write("b", collection, upsert(1)), WriteOutcome::Saved);

    let of_a = cluster.kill("a");
    cluster.start("b", config("b"), old);
    cluster.start("c", config("c"), of_c);
    cluster.run_for(10);
    let warnings = cluster.warnings("b");
    assert!(warnings.iter().any(|text| text.contains("server 1 takes no part")), "{warnings:?}");
    cluster.start("a", config("a"), of_a);
    cluster.until_ready("b");
    assert_eq!(cluster.stored("b", collection), [1]);
}

#[test]
fn a_waiver_can_be_given_again_after_each_restart() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    cluster.create();
    require_witness(&mut cluster, true);
    for _ in 0..2 {
        let of_c = cluster.kill("c");
        restart(&mut cluster, "b", config("b"));
        for _ in 0..2 {
            restart_without(&mut cluster, "b", &[2]);
            cluster.until_ready("b");
        }
        cluster.start("c", config("c"), of_c);
        cluster.run_for(3);
    }
}

/// Server b's volume is replaced, and the others hear from b before it hears from them.
#[test]
fn a_waiver_holds_for_a_server_that_is_up_but_has_yet_to_answer() {
    let all = ["a", "b", "c"];
    let mut cluster = Cluster::of(&all);
    restart(&mut cluster, "b", Config { volume: 1, ..config("b") });
    cluster.run_for(3);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let lost = cluster.metadata("a").server_at("b").unwrap();
    let others = ["a", "c"].map(|at| (at, cluster.kill(at)));
    cluster.start("b", Config { volume: 2, ..config("b") }, Arc::default());
    others.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
    cluster.run_for(5);
    assert!(!is_ready(&cluster, "a"));

    cluster.cuts = vec![("a", "b"), ("c", "b")];
    for at in ["a", "c"] {
        restart_without(&mut cluster, at, &[lost.0]);
    }
    cluster.run_for(1);
    cluster.cuts.clear();
    all.iter().for_each(|at| cluster.until_ready(at));
    assert_eq!(cluster.stored("b", collection), [1]);
}

/// The notaries that saved a position may have been c, e and f.
#[test]
fn an_earlier_revival_does_not_shorten_the_wait_after_a_witness_has_lost_its_disk() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    cluster.create();
    restart(&mut cluster, "b", config("b"));
    cluster.waive("b", reviving());
    cluster.run_for(LONG_DEAD_S);
    let (of_b, _) = (cluster.kill("b"), cluster.kill("c"));
    cluster.cuts = ["a", "b", "c", "d"].iter().flat_map(|&at| [(at, "f"), ("f", at)]).collect();
    cluster.kill("e");
    cluster.start("c", config("c"), Arc::default());
    cluster.start("b", config("b"), of_b);
    cluster.run_for(40);
    let awaited =
        |cluster: &Cluster| cluster.hosts["b"].node.inspect().unwrap().0.awaited_witnesses();
    assert_eq!(awaited(&cluster), [ServerId(4), ServerId(5)]);
    cluster.cuts.clear();
    cluster.until("it waits no longer", |cluster| awaited(cluster).is_empty());
}

#[test]
fn a_waiver_for_an_unknown_server_is_refused_whole() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let reply = cluster
        .ask("a", Request::Waive(trellis_node::Waiver { revive: true, ..without([ServerId(7)]) }));
    assert!(matches!(reply, Reply::Failed(Error::Invalid(_))), "{reply:?}");
    assert!(!may_revive(&cluster, "a"));
}

#[test]
fn status_asks_for_a_revival_and_the_order_does_not_cover_a_later_loss() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let asks =
        |cluster: &mut Cluster, at| cluster.warnings(at).concat().contains("`trellis revive`");
    for _ in 0..2 {
        ["b", "c"].iter().for_each(|at| drop(cluster.kill(at)));
        cluster.run_for(5);
        assert!(!asks(&mut cluster, "a"), "servers that are only down are to be started");
        ["b", "c"].iter().for_each(|at| cluster.start(at, config(at), Arc::default()));
        cluster.run_for(20);
        assert!(asks(&mut cluster, "a") && asks(&mut cluster, "b"));
        cluster.waive("a", reviving());
        cluster.run_for(15);
        assert_eq!(cluster.warnings("b"), [""; 0]);
        assert_eq!(cluster.stored("b", collection), [1]);
    }
}

#[test]
fn an_order_that_has_revived_nothing_lapses_after_ten_minutes() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    ["b", "c"].iter().for_each(|at| drop(cluster.kill(at)));
    cluster.run_for(5);
    cluster.waive("a", reviving());
    (0..59).for_each(|_| cluster.run_for(10));
    assert!(may_revive(&cluster, "a"));
    cluster.run_for(11);
    assert!(!may_revive(&cluster, "a"));
}
