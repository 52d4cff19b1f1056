//! Links that have stalled, or are slow.

use std::time::Duration;

use trellis_node::WriteOutcome;

use crate::cluster::{Cluster, upsert};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const GRACE: Duration = Duration::from_secs(2);

#[test]
fn writes_resume_within_the_grace_period_when_the_relay_round_a_lossy_link_dies() {
    for (one, other, relay) in [("a", "b", "c"), ("a", "c", "b"), ("b", "c", "a")] {
        for steps in [0, 3, 6] {
            let mut cluster = Cluster::of(&SERVERS);
            let collection = cluster.create();
            for _ in 0..2 {
                cluster.cuts = vec![(one, other), (other, one)];
                cluster.run_for(1);
                cluster.cuts.clear();
                cluster.run_for(1);
            }
            cluster.run_for(1);
            (0..steps).for_each(|_| cluster.step());
            cluster.kill(relay);
            let began = cluster.now;
            while cluster.write(one, collection, upsert(0)) != WriteOutcome::Saved {
                cluster.step();
                assert!(cluster.now - began < GRACE, "without {relay}");
            }
            assert!(cluster.now - began < GRACE, "without {relay}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue A1")]
fn known_issue_a1_a_write_that_a_leader_holds_as_it_turns_slow_ends_within_the_grace_period() {
    let mut slowest = Duration::ZERO;
    for (victim, delay_ms) in SERVERS.into_iter().flat_map(|s| [500, 550, 600].map(|ms| (s, ms))) {
        let mut cluster = Cluster::of(&SERVERS);
        let collection = cluster.create();
        let gateway = SERVERS.into_iter().find(|&address| address != victim).unwrap();
        cluster.slow = Some((victim, Duration::from_millis(delay_ms)));
        let began = cluster.now;
        cluster.write(gateway, collection, upsert(0));
        slowest = slowest.max(cluster.now - began);
    }
    assert!(slowest < GRACE, "known issue A1: a write took {slowest:?}");
}

#[test]
fn a_server_that_has_kept_pausing_is_ready_within_ten_seconds_of_its_last_pause() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    cluster.create();
    for _ in 0..4 {
        cluster.run_for(2);
        let paused = cluster.hosts.remove_entry("c");
        cluster.run_for(1);
        cluster.hosts.extend(paused);
    }
    let woke = cluster.now;
    cluster.run_for(2);
    assert!(!cluster.hosts["c"].api_view.as_ref().unwrap().ready, "it is shunned meanwhile");
    cluster.until_ready("c");
    assert!(cluster.now - woke < Duration::from_secs(10), "{:?}", cluster.now - woke);
}
