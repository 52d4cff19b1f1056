//! What searches know of each partition's long vectors, through restarts, pauses and broken links.

mod leases;

use std::mem::take;
use std::time::Duration;

use trellis_cluster::Settings;
use trellis_node::{
    Input, Operation, Reply, Request, RequestId, Write, WriteOutcome, WritePathReply,
};
use trellis_types::timing::SUMMARY_GRANT;
use trellis_types::{CollectionId, Metric};

use crate::cluster::{Cluster, LONG_DEAD_S, config, settings, without};

/// A write that takes this long has waited for a server that is silent or very slow.
const LONG_HOLD: Duration = Duration::from_millis(400);
const GRACE: Duration = Duration::from_secs(2);

/// The collection's one partition is on a, b and c.
fn cluster() -> (Cluster, CollectionId) {
    cluster_with(&["d", "e"])
}

fn cluster_with(others: &[&str]) -> (Cluster, CollectionId) {
    let (mut cluster, mut settings) = (Cluster::default(), settings());
    for address in ["a", "b", "c"] {
        cluster.start(address, config(address), Default::default());
        cluster.until_ready(address);
    }
    settings.schema.metric = Metric::Dot;
    let create = Request::Create(Settings { name: "dot".into(), ..settings });
    let Reply::Changed { collection: Some(collection), .. } = cluster.ask("a", create) else {
        panic!("not created")
    };
    for address in others {
        cluster.start(address, config(address), Default::default());
        cluster.until_ready(address);
    }
    cluster.run_for(3);
    save(&mut cluster, collection, 1.0);
    cluster.run_for(1);
    (cluster, collection)
}

fn save(cluster: &mut Cluster, collection: CollectionId, size: f32) {
    let write = Write::upsert((size as u64).into(), vec![size; settings().schema.dim]);
    assert_eq!(cluster.write("b", collection, write), WriteOutcome::Saved);
}

/// Gives b a write, and does not wait for the reply.
fn begin(cluster: &mut Cluster, collection: CollectionId, write: Write) -> RequestId {
    begin_at(cluster, "b", collection, write)
}

fn begin_at(cluster: &mut Cluster, at: &str, collection: CollectionId, write: Write) -> RequestId {
    cluster.counter += 1;
    let (id, operation) = (RequestId(cluster.counter), Operation::Write(vec![write]));
    let request = Request::Operate(collection, operation, Duration::from_secs(5));
    cluster.give(at, Input::Request(id, request));
    id
}

fn restart(cluster: &mut Cluster, addresses: &[&str]) {
    for (address, disk) in Vec::from_iter(addresses.iter().map(|at| (at, cluster.kill(at)))) {
        cluster.start(address, config(address), disk);
    }
    cluster.run_for(5);
}

/// Restarts b and c with an operator's word to go on without these notaries.
fn do_without(cluster: &mut Cluster, notaries: &[&str]) {
    let ids = Vec::from_iter(notaries.iter().flat_map(|at| cluster.metadata("b").server_at(at)));
    for address in ["b", "c"] {
        let disk = cluster.kill(address);
        cluster.start_waiving(address, config(address), disk, without(ids.clone()));
    }
}

fn lose_majority(cluster: &mut Cluster) {
    ["b", "c"].iter().for_each(|address| _ = cluster.kill(address));
}

fn cut_off(cluster: &mut Cluster, address: &'static str) {
    let others = ["a", "b", "c", "d", "e"].into_iter().filter(|&other| other != address);
    cluster.cuts = others.flat_map(|other| [(address, other), (other, address)]).collect();
    cluster.run_for(LONG_DEAD_S);
}

fn split(cluster: &mut Cluster, one: &[&'static str], other: &[&'static str]) {
    let pairs = one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)]));
    cluster.cuts = pairs.collect();
}

/// The size of the components of the longest vector that a server's searches know of, or `None` if
/// they do without a list, and so are partial.
fn longest(cluster: &Cluster, address: &str, collection: CollectionId) -> Option<f32> {
    let view = cluster.hosts[address].view.collections.get(&collection)?;
    let point = view.layout.space.query_point(&vec![1.0; settings().schema.dim]);
    let scores = view.long.iter().flat_map(|list| list.scores(&point));
    let best = scores.map(|(_, score)| -score / point.len() as f32).fold(0.0, f32::max);
    let now = cluster.hosts[address].clock(cluster.now);
    view.is_listed(view.layout.partitions[0].id, now).then_some(best.round())
}

#[test]
fn no_list_outlasts_a_failure_of_all_from_which_a_majority_does_not_return() {
    let (mut cluster, collection) = cluster();
    lose_majority(&mut cluster);
    restart(&mut cluster, &["a", "d", "e"]);
    assert_eq!(longest(&cluster, "d", collection), None);
}

/// The survivors cannot tell whether b and c died with them, or outlived them and saved more.
#[test]
fn a_surviving_replica_does_not_make_good_the_list_of_a_server_that_was_cut_off() {
    for is_outlived in [true, false] {
        let (mut cluster, collection) = cluster();
        cut_off(&mut cluster, "d");
        save(&mut cluster, collection, 5.0);
        cluster.run_for(1);
        let disks = ["a", "e"].map(|address| (address, cluster.kill(address)));
        if is_outlived {
            do_without(&mut cluster, &["a", "d", "e"]);
            cluster.run_for(3);
            save(&mut cluster, collection, 9.0);
        }
        lose_majority(&mut cluster);
        cluster.cuts.clear();
        disks.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
        cluster.run_for(5);
        assert_eq!(["a", "d", "e"].map(|at| longest(&cluster, at, collection)), [None; 3]);
    }
}

#[test]
fn an_outdated_list_is_not_used_after_all_who_knew_a_later_one_have_failed() {
    for absence in ["cut off", "paused", "down"] {
        let (mut cluster, collection) = cluster();
        let host = (absence != "cut off").then(|| cluster.hosts.remove_entry("d").unwrap());
        cut_off(&mut cluster, "d");
        save(&mut cluster, collection, 5.0);
        cluster.run_for(1);
        cluster.kill("a");
        lose_majority(&mut cluster);
        cluster.cuts.clear();
        cluster.hosts.extend(host);
        restart(&mut cluster, if absence == "down" { &["d", "e"] } else { &["e"] });
        for _ in 0..2 {
            assert_eq!(["d", "e"].map(|at| longest(&cluster, at, collection)), [None; 2]);
            cluster.run_for(LONG_DEAD_S);
            assert_eq!(longest(&cluster, "d", collection), None, "{absence}");
            restart(&mut cluster, &["d", "e"]);
        }
    }
}

/// What d and e know after d was paused, this many steps into a write, and missed a later one.
fn after_a_pause(steps: usize) -> [Option<f32>; 2] {
    let (mut cluster, collection) = cluster_with(&["d", "e", "f"]);
    cluster.slow = Some(("d", Duration::from_millis(50)));
    let write = Write::upsert(2.into(), vec![2.0; settings().schema.dim]);
    begin(&mut cluster, collection, write);
    (0..steps).for_each(|_| cluster.step());
    let (paused, socket) = (cluster.hosts.remove_entry("d"), take(&mut cluster.delayed));
    cluster.slow = None;
    cluster.run_for(3);
    save(&mut cluster, collection, 5.0);
    cluster.run_for(1);
    cluster.kill("a");
    lose_majority(&mut cluster);
    for (at, disk) in ["e", "f"].map(|at| (at, cluster.kill(at))) {
        cluster.start(at, config(at), disk);
    }
    cluster.run_for(5);
    cluster.hosts.extend(paused);
    for (_, to, message) in socket.into_iter().filter(|(_, to, _)| to == "d") {
        cluster.give(&to, Input::Message(message));
    }
    cluster.run_for(5);
    ["d", "e"].map(|at| longest(&cluster, at, collection))
}

#[test]
fn a_list_that_waited_in_a_socket_while_its_receiver_was_paused_is_not_used() {
    (0..32).for_each(|steps| assert_eq!(after_a_pause(steps), [None; 2], "{steps}"));
}

#[test]
fn servers_that_are_cut_off_from_most_do_without_the_lists_of_the_other_side() {
    let (mut cluster, collection) = cluster();
    split(&mut cluster, &["a", "b", "c"], &["d", "e"]);
    save(&mut cluster, collection, 5.0);
    for seconds in [2, LONG_DEAD_S] {
        cluster.run_for(seconds);
        assert_eq!(["d", "e"].map(|at| longest(&cluster, at, collection)), [None; 2]);
    }
    restart(&mut cluster, &["d", "e"]);
    assert_eq!(["d", "e"].map(|at| longest(&cluster, at, collection)), [None; 2]);
    cluster.cuts.clear();
    cluster.run_for(2);
    assert_eq!(["d", "e"].map(|at| longest(&cluster, at, collection)), [Some(5.0); 2]);
}

#[test]
fn saved_lists_are_not_used_without_a_server_that_may_have_seen_the_partition_return() {
    let (mut cluster, collection) = cluster_with(&["d", "e", "f", "g"]);
    let replicas = ["b", "c"].map(|address| (address, cluster.kill(address)));
    cluster.run_for(3);
    let others = ["d", "e", "f", "g"].map(|address| (address, cluster.kill(address)));
    replicas.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
    cluster.step();
    do_without(&mut cluster, &["d", "e", "f", "g"]);
    cluster.until_ready("b");
    save(&mut cluster, collection, 5.0);
    cluster.kill("a");
    lose_majority(&mut cluster);
    others.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
    cluster.run_for(LONG_DEAD_S);
    assert_eq!(longest(&cluster, "d", collection), None);
}

#[test]
fn a_server_that_only_the_replicas_cannot_reach_has_their_lists_from_the_others() {
    let (mut cluster, collection) = cluster_with(&["d", "e", "f", "g"]);
    split(&mut cluster, &["a", "b", "c"], &["d"]);
    cluster.run_for(3);
    save(&mut cluster, collection, 5.0);
    cluster.run_for(1);
    assert_eq!(longest(&cluster, "d", collection), Some(5.0));
}

#[test]
fn a_list_is_not_used_if_a_later_one_was_announced_and_never_came() {
    let (mut cluster, collection) = cluster_with(&["d", "e", "f"]);
    let ways = ["d", "e", "f"].map(|from| ["a", "b", "c"].map(|to| (from, to)));
    cluster.cuts = ways.concat();
    save(&mut cluster, collection, 5.0);
    (0..5).for_each(|_| cluster.step());
    cluster.kill("a");
    lose_majority(&mut cluster);
    cluster.run_for(3);
    assert_eq!(longest(&cluster, "d", collection), None);
}

fn until_saved(cluster: &mut Cluster, write: RequestId) {
    cluster.until("it replies", |cluster| cluster.replies.contains_key(&write));
    let Reply::Operated(WritePathReply::Written(written)) = &cluster.replies[&write] else {
        panic!("not written")
    };
    assert_eq!(written[0].outcome, WriteOutcome::Saved);
}

/// Kills all three replicas as soon as a write is saved, with whatever they have yet to send.
fn die_once_saved(cluster: &mut Cluster, write: RequestId) {
    until_saved(cluster, write);
    cluster.delayed.clear();
    cluster.kill("a");
    lose_majority(cluster);
}

fn sized(size: u64) -> Write {
    Write::upsert(size.into(), vec![size as f32; settings().schema.dim])
}

#[test]
fn a_vector_that_is_saved_during_a_short_cut_is_known_after_all_replicas_die() {
    for steps in [0, 5, 15, 25] {
        let (mut cluster, collection) = cluster_with(&["d", "e", "f"]);
        split(&mut cluster, &["a", "b", "c"], &["d", "e", "f"]);
        let write = begin(&mut cluster, collection, sized(5));
        let end = cluster.now + Duration::from_millis(10 * steps);
        cluster.until("the cut ends", |c| c.now >= end || c.replies.contains_key(&write));
        cluster.cuts.clear();
        die_once_saved(&mut cluster, write);
        for (seconds, expected) in [(0, Some(5.0)), (3, None)] {
            cluster.run_for(seconds);
            let known = ["d", "e", "f"].map(|at| longest(&cluster, at, collection));
            assert_eq!(known, [expected; 3], "{steps} steps, {seconds} s");
        }
    }
}

#[test]
fn a_slow_replicas_earlier_list_does_not_displace_one_for_which_a_write_waited() {
    let slow = ["a", "b", "c", "d"].into_iter().flat_map(|at| [(at, 20), (at, 40)]);
    for ((slow, ms), gap) in slow.flat_map(|slow| (0..12).map(move |gap| (slow, 2 * gap))) {
        let (mut cluster, collection) = cluster_with(&["d", "e", "f"]);
        cluster.slow = Some((slow, Duration::from_millis(ms)));
        begin(&mut cluster, collection, sized(5));
        (0..gap).for_each(|_| cluster.step());
        let write = begin(&mut cluster, collection, sized(9));
        die_once_saved(&mut cluster, write);
        let known = ["d", "e", "f"].map(|at| longest(&cluster, at, collection));
        assert_eq!(known, [Some(9.0); 3], "{slow}, {ms} ms, {gap}");
    }
}

#[test]
fn a_silent_server_holds_up_only_long_vectors_and_those_not_for_long() {
    let (mut cluster, collection) = cluster();
    for id in 100..300 {
        let write = Write::upsert(id.into(), vec![1.0; settings().schema.dim]);
        assert_eq!(cluster.write("b", collection, write), WriteOutcome::Saved);
    }
    let time_to_save = |cluster: &mut Cluster, size| {
        let began = cluster.now;
        save(cluster, collection, size);
        cluster.now - began
    };
    assert!(time_to_save(&mut cluster, 3.0) < LONG_HOLD / 2);
    cluster.kill("d");
    assert!(time_to_save(&mut cluster, 1.0) < LONG_HOLD / 2);
    assert!((LONG_HOLD..SUMMARY_GRANT + LONG_HOLD / 4).contains(&time_to_save(&mut cluster, 5.0)));
    cluster.run_for(2);
    assert!(time_to_save(&mut cluster, 7.0) < LONG_HOLD / 2);
}

/// Lengths that keep growing put every vector in the list.
#[test]
fn a_slow_server_without_a_replica_does_not_hold_up_every_long_vector() {
    for ms in [70, 150, 300] {
        let (mut cluster, collection) = cluster();
        cluster.slow = Some(("d", Duration::from_millis(ms)));
        cluster.run_for(3);
        let began = cluster.now;
        (2..42).for_each(|size| save(&mut cluster, collection, size as f32));
        let each = (cluster.now - began) / 40;
        assert!(each < LONG_HOLD / 3, "{ms} ms: {each:?}");
        cluster.slow = None;
        cluster.run_for(LONG_DEAD_S);
        split(&mut cluster, &["a", "b", "c"], &["d"]);
        let began = cluster.now;
        save(&mut cluster, collection, 99.0);
        assert!(cluster.now - began >= LONG_HOLD, "d is waited for again");
    }
}

#[test]
fn a_slow_server_holds_up_no_long_vector_after_the_grace_period() {
    let (mut cluster, collection) = cluster();
    cluster.slow = Some(("d", Duration::from_millis(300)));
    cluster.run_for(3);
    let began = cluster.now;
    save(&mut cluster, collection, 9.0);
    assert!(cluster.now - began < LONG_HOLD);
}

/// The first of the two cuts makes all the others late, though none of them is slow.
#[test]
fn a_vector_that_is_saved_during_a_second_short_cut_is_known_after_all_replicas_die() {
    for others in [&["d"][..], &["d", "e"], &["d", "e", "f"]] {
        let (mut cluster, collection) = cluster_with(others);
        for size in [5, 9] {
            cluster.run_for(2);
            split(&mut cluster, &["a", "b", "c"], others);
            let write = begin(&mut cluster, collection, sized(size));
            let end = cluster.now + Duration::from_millis(300);
            cluster.until("the cut ends", |c| c.now >= end || c.replies.contains_key(&write));
            cluster.cuts.clear();
            if size == 9 {
                die_once_saved(&mut cluster, write);
            }
        }
        assert!(others.iter().all(|at| longest(&cluster, at, collection) == Some(9.0)));
    }
}

#[test]
fn a_held_write_is_finished_and_listed_whichever_replica_dies_during_the_hold() {
    for dying in ["a", "b", "c"] {
        for steps in [10, 20, 35] {
            let (mut cluster, collection) = cluster();
            split(&mut cluster, &["a", "b", "c"], &["d"]);
            let write = begin_at(&mut cluster, "e", collection, sized(5));
            (0..steps).for_each(|_| cluster.step());
            cluster.kill(dying);
            cluster.cuts.clear();
            cluster.run_for(3);
            assert!(cluster.replies.contains_key(&write), "{dying}, {steps}");
            assert_eq!(cluster.stored("e", collection), [1, 5]);
            assert_eq!(cluster.write("e", collection, sized(5)), WriteOutcome::Saved);
            assert_eq!(["d", "e"].map(|at| longest(&cluster, at, collection)), [Some(5.0); 2]);
        }
    }
}

/// To the others, this is the same as a run in which b and c have died.
#[test]
fn a_list_is_not_used_while_its_partition_saves_vectors_behind_a_cut() {
    let (mut cluster, collection) = cluster();
    split(&mut cluster, &["b", "c"], &["a", "d", "e"]);
    do_without(&mut cluster, &["a", "d", "e"]);
    cluster.run_for(3);
    save(&mut cluster, collection, 5.0);
    cluster.run_for(3);
    assert_ne!(longest(&cluster, "d", collection), Some(1.0));
}

/// The cut outlasts the hold on the write.
#[test]
fn a_list_is_not_used_if_all_replicas_die_as_they_save_a_vector() {
    let (mut cluster, collection) = cluster_with(&["d", "e", "f"]);
    split(&mut cluster, &["a", "b", "c"], &["d", "e", "f"]);
    save(&mut cluster, collection, 5.0);
    cluster.kill("a");
    lose_majority(&mut cluster);
    cluster.run_for(3);
    assert_ne!(longest(&cluster, "d", collection), Some(1.0));
}

/// To the others, this is the same as a run in which b and c never came back.
#[test]
fn a_saved_list_is_not_used_if_the_majority_saved_more_while_the_rest_were_down() {
    let (mut cluster, collection) = cluster();
    let paused = ["b", "c"].map(|address| cluster.hosts.remove_entry(address).unwrap());
    cluster.run_for(3);
    let rest = ["a", "d", "e"].map(|address| (address, cluster.kill(address)));
    cluster.hosts.extend(paused);
    do_without(&mut cluster, &["a", "d", "e"]);
    cluster.run_for(5);
    save(&mut cluster, collection, 5.0);
    lose_majority(&mut cluster);
    rest.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
    cluster.run_for(5);
    assert_ne!(longest(&cluster, "d", collection), Some(1.0));
}

#[test]
fn no_list_outlasts_a_restart_of_all_with_a_server_that_was_down_at_the_loss() {
    let (mut cluster, collection) = cluster();
    let disk = cluster.kill("e");
    cluster.run_for(LONG_DEAD_S);
    lose_majority(&mut cluster);
    cluster.run_for(3);
    let disks = ["a", "d"].map(|address| (address, cluster.kill(address)));
    disks
        .into_iter()
        .chain([("e", disk)])
        .for_each(|(at, disk)| cluster.start(at, config(at), disk));
    cluster.run_for(5);
    assert_eq!(longest(&cluster, "d", collection), None);
}

#[test]
fn no_list_outlasts_a_restart_of_all_without_a_server_that_was_up_at_the_loss() {
    let (mut cluster, collection) = cluster_with(&["d", "e", "f", "g"]);
    lose_majority(&mut cluster);
    cluster.run_for(3);
    cluster.kill("g");
    restart(&mut cluster, &["a", "d", "e", "f"]);
    assert_eq!(longest(&cluster, "d", collection), None);
}
