//! Disks that stall while their logs have nothing to sync.

use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::{Input, Operation, Refusal, Reply, Request, RequestId, WriteOutcome};
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, config, upsert};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const GRACE: Duration = Duration::from_secs(2);

/// Three servers that have a few thousand vectors, and have come to rest.
fn idle_cluster() -> (Cluster, CollectionId) {
    let mut cluster = Cluster::of(&SERVERS);
    let collection = cluster.create();
    let writes = Operation::Write((0..5000).map(upsert).collect());
    cluster.ask("a", Request::Operate(collection, writes, Duration::from_secs(50)));
    cluster.run_for(30);
    (cluster, collection)
}

/// Asserts that once the grace period is over, a write no longer waits for `victim`.
fn assert_done_without(cluster: &mut Cluster, collection: CollectionId, victim: &str) {
    cluster.run_for(GRACE.as_secs());
    let gateway = SERVERS.into_iter().find(|&address| address != victim).unwrap();
    let began = cluster.now;
    assert_eq!(cluster.write(gateway, collection, upsert(1)), WriteOutcome::Saved, "{victim}");
    let took = cluster.now - began;
    assert!(took < Duration::from_millis(300), "{took:?}, with the disk of {victim} stalled");
}

#[test]
fn a_server_whose_jobs_all_hang_is_done_without_although_its_log_is_idle() {
    for (victim, steps) in SERVERS.into_iter().flat_map(|victim| [0, 3, 7].map(|n| (victim, n))) {
        let (mut cluster, collection) = idle_cluster();
        (0..steps).for_each(|_| cluster.step());
        cluster.hung_disk = Some(victim);
        assert_done_without(&mut cluster, collection, victim);
    }
}

/// A file system may go on reporting its free space from memory while its disk is stalled.
#[test]
fn one_hung_directory_lookup_is_enough_to_reveal_a_stalled_disk() {
    let (mut cluster, collection) = idle_cluster();
    let partition = *cluster.metadata("a").partitions.first_key_value().unwrap().0;
    let leader = cluster.hosts["a"].node.inspect().unwrap().0.leader(partition);
    let leads = |address: &&str| cluster.metadata("a").server_at(address) == leader;
    let victim = SERVERS.into_iter().find(leads).unwrap();
    let tick = cluster.hosts[victim].node.inspect().unwrap().0.next_tick();
    cluster.until("it has measured its free space", |cluster| cluster.now > tick);

    // Only the lookup is given out before the next tick.
    cluster.hung_disk = Some(victim);
    let write = Request::Operate(collection, Operation::Write(vec![upsert(0)]), GRACE);
    cluster.give(victim, Input::Request(RequestId(u64::MAX), write));
    (0..3).for_each(|_| cluster.step());
    cluster.hung_log = cluster.hung_disk.take();
    assert_done_without(&mut cluster, collection, victim);
}

#[test]
fn with_one_server_dead_and_the_disk_of_another_hung_writes_are_refused() {
    for victim in ["a", "b"] {
        let mut cluster = Cluster::of(&SERVERS);
        let collection = cluster.create();
        cluster.kill("c");
        cluster.run_for(3);
        assert_eq!(cluster.write("a", collection, upsert(0)), WriteOutcome::Saved);
        cluster.hung_disk = Some(victim);
        cluster.run_for(GRACE.as_secs());
        for gateway in ["a", "b"] {
            let outcome = cluster.write(gateway, collection, upsert(1));
            assert!(
                matches!(outcome, WriteOutcome::Refused(Refusal::NoMajority(_))),
                "{outcome:?}"
            );
        }
    }
}

#[test]
fn with_two_disks_hung_writes_are_refused() {
    let mut cluster = Cluster::of(&SERVERS);
    let collection = cluster.create();
    (cluster.hung_disk, cluster.hung_log) = (Some("b"), Some("c"));
    // A log shows that it has hung only once it has something to sync.
    cluster.write("a", collection, upsert(0));
    cluster.run_for(GRACE.as_secs());
    let outcome = cluster.write("a", collection, upsert(1));
    assert!(matches!(outcome, WriteOutcome::Refused(_)), "{outcome:?}");

    cluster.resume_disks();
    cluster.run_for(GRACE.as_secs());
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
}

#[test]
fn with_two_disks_hung_no_write_after_the_grace_period_ends_unknown() {
    let mut cluster = Cluster::of(&SERVERS);
    let collection = cluster.create();
    (cluster.hung_disk, cluster.hung_log) = (Some("b"), Some("c"));
    let write = Request::Operate(collection, Operation::Write(vec![upsert(0)]), GRACE);
    cluster.give("a", Input::Request(RequestId(u64::MAX), write));
    cluster.run_for(GRACE.as_secs());
    let outcome = cluster.write("a", collection, upsert(1));
    assert!(matches!(outcome, WriteOutcome::Refused(_)), "{outcome:?}");
}

#[test]
fn a_write_waits_for_two_disks_that_stall_together_for_a_few_seconds() {
    let mut cluster = Cluster::of(&SERVERS);
    let collection = cluster.create();
    (cluster.hung_disk, cluster.hung_log) = (Some("b"), Some("c"));
    let write = |id| Request::Operate(collection, Operation::Write(vec![upsert(id)]), 3 * GRACE);
    cluster.give("a", Input::Request(RequestId(u64::MAX), write(0)));
    cluster.run_for(3);
    cluster.give("a", Input::Request(RequestId(u64::MAX - 1), write(1)));
    cluster.run_for(1);
    cluster.resume_disks();
    cluster.run_for(GRACE.as_secs());
    assert_eq!(cluster.stored("a", collection).len(), 2);
}

#[test]
fn a_sound_disk_is_not_probed() {
    let (mut cluster, collection) = idle_cluster();
    let before = cluster.syncs;
    for _ in 0..100 {
        assert_eq!(cluster.stored("a", collection).len(), 10);
        cluster.step();
    }
    assert_eq!(cluster.syncs, before);
}

#[test]
fn a_move_goes_to_another_server_when_its_stalled_receiver_is_drained() {
    for steps in [0, 3, 10, 30] {
        let mut cluster = Cluster::of(&["a", "b", "c"]);
        let collection = cluster.create();
        assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
        cluster.start("d", config("d"), Default::default());
        cluster.until_ready("d");
        cluster.start("e", config("e"), Default::default());
        cluster.until_ready("e");
        let drain = |id| Request::Change(MetadataCommand::Drain(ServerId(id)));
        let placed = |cluster: &Cluster, id| cluster.metadata("a").replicas_on(ServerId(id));
        assert!(matches!(cluster.ask("a", drain(2)), Reply::Changed { .. }));
        cluster.until("the move begins", |cluster| placed(cluster, 3) == 1);
        cluster.hung_disk = Some("d");
        (0..steps).for_each(|_| cluster.step());
        assert_eq!([2, 3].map(|id| placed(&cluster, id)), [1, 1], "the move is under way");
        assert!(matches!(cluster.ask("a", drain(3)), Reply::Changed { .. }));
        (0..30).for_each(|_| cluster.step());
        assert_eq!(placed(&cluster, 3), 0, "the move is undone before its receiver is missed");
        cluster.until("it has moved", |c| [2, 3, 4].map(|id| placed(c, id)) == [0, 0, 1]);
        assert_eq!(cluster.write("e", collection, upsert(2)), WriteOutcome::Saved);

        cluster.resume_disks();
        cluster.until("both are removed", |cluster| cluster.metadata("a").servers.len() == 3);
        assert_eq!(cluster.stored("e", collection), [1, 2]);
    }
}

/// How many of 19 inserts are not saved in time, when two servers are left whose syncs take this long.
fn unsaved_beside_a_dead_server(sync_ms: u64) -> usize {
    let mut cluster = Cluster::of(&SERVERS);
    let collection = cluster.create();
    cluster.kill("c");
    cluster.run_for(3);
    cluster.sync_time = Duration::from_millis(sync_ms);
    cluster.write("a", collection, upsert(0));
    let is_unsaved = |&id: &u64| {
        (0..id * 13 % 150).for_each(|_| cluster.step());
        cluster.write("a", collection, upsert(id)) != WriteOutcome::Saved
    };
    (1..20).filter(is_unsaved).count()
}

/// Bug 1606. An insert then needs five syncs in a row, and has time for seven.
#[test]
fn two_very_slow_disks_save_inserts_in_time_beside_a_dead_server() {
    assert_eq!(unsaved_beside_a_dead_server(700), 0);
}

#[test]
#[should_panic(expected = "known issue 1606")]
fn known_issue_1606_two_disks_whose_syncs_take_a_second_leave_no_write_unknown() {
    assert_eq!(unsaved_beside_a_dead_server(1000), 0, "known issue 1606");
}
