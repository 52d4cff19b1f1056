//! The rules by which a list of long vectors is leased, and what they cost.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use trellis_search::CollectionView;

use super::*;

fn leader(cluster: &mut Cluster) -> &'static str {
    let Reply::Status(status) = cluster.ask("a", Request::Status) else { panic!("no status") };
    let leads = |at: &&str| cluster.metadata("a").server_at(at) == status.partitions[0].leader;
    ["a", "b", "c"].into_iter().find(leads).unwrap()
}

/// Has the leader hand over to another replica, and saves a long vector straight after. Returns how long
/// that write took.
fn save_after_a_hand_over(
    cluster: &mut Cluster,
    collection: CollectionId,
    leader: &str,
) -> Duration {
    cluster.give(leader, Input::Shutdown);
    (0..15).for_each(|_| cluster.step());
    let began = cluster.now;
    assert_eq!(cluster.write("e", collection, sized(5)), WriteOutcome::Saved);
    cluster.now - began
}

#[test]
fn a_new_leader_waits_for_the_leases_that_the_last_one_gave() {
    let (mut cluster, collection) = cluster();
    let leader = leader(&mut cluster);
    split(&mut cluster, &["a", "b", "c", "e"], &["d"]);
    save_after_a_hand_over(&mut cluster, collection, leader);
    assert_eq!(["d", "e"].map(|at| longest(&cluster, at, collection)), [None, Some(5.0)]);
}

#[test]
fn a_hand_over_makes_no_write_wait_for_a_server_that_has_long_been_dead() {
    let (mut cluster, collection) = cluster();
    let leader = leader(&mut cluster);
    cluster.kill("d");
    cluster.run_for(3);
    assert!(save_after_a_hand_over(&mut cluster, collection, leader) < LONG_HOLD / 2);
}

/// Bug 630. The successor is elected, and holds a write, before it is told who has leases.
#[test]
fn nor_does_a_hand_over_whose_list_of_holders_comes_late() {
    let (mut cluster, collection) = cluster();
    let leader = leader(&mut cluster);
    cluster.kill("d");
    cluster.run_for(3);
    save(&mut cluster, collection, 2.0);
    let partition = cluster.metadata("a").partitions_of(collection).next().unwrap();
    cluster.slow = Some((leader, Duration::from_millis(1)));
    cluster.give(leader, Input::Shutdown);
    cluster.until("it is deposed", |cluster| {
        cluster.hosts[leader].node.inspect().unwrap().0.leading_term(partition).is_none()
    });
    let last_words = cluster.delayed.iter_mut().filter(|(_, to, _)| to != leader);
    last_words.for_each(|(arrives, ..)| *arrives += LONG_HOLD / 2);
    let began = cluster.now;
    assert_eq!(cluster.write("e", collection, sized(5)), WriteOutcome::Saved);
    assert!(cluster.now - began < LONG_HOLD, "{:?}", cluster.now - began);
}

/// Bug 5201.
#[test]
fn a_request_that_comes_very_late_makes_no_write_wait_for_the_lease_that_it_renews() {
    let (mut cluster, collection) = cluster();
    let leader = leader(&mut cluster);
    let mut late = Vec::new();
    cluster.slow = Some(("d", Duration::from_millis(1)));
    for _ in 0..50 {
        cluster.step();
        late.extend(cluster.delayed.iter().filter(|sent| sent.1 == leader).map(|it| it.2.clone()));
    }
    cluster.slow = None;
    cluster.run_for(2);
    late.into_iter().for_each(|message| cluster.give(leader, Input::Message(message)));
    let began = cluster.now;
    assert_eq!(cluster.write(leader, collection, sized(5)), WriteOutcome::Saved);
    let took = cluster.now - began;
    assert_eq!(longest(&cluster, "d", collection).unwrap_or(5.0), 5.0);
    cluster.run_for(2);
    let began = cluster.now;
    assert_eq!(cluster.write(leader, collection, sized(7)), WriteOutcome::Saved);
    let usual = cluster.now - began;
    assert!(took <= usual + Duration::from_millis(20), "{took:?}, and usually {usual:?}");
}

#[test]
fn a_server_that_stops_in_good_order_makes_no_write_wait_for_its_lease() {
    let (mut cluster, collection) = cluster();
    cluster.give("d", Input::Shutdown);
    cluster.until("it has stopped", |cluster| cluster.hosts["d"].node.inspect().is_none());
    let began = cluster.now;
    assert_eq!(cluster.write("e", collection, sized(5)), WriteOutcome::Saved);
    assert!(cluster.now - began < LONG_HOLD / 2);
}

#[test]
fn a_leader_that_was_replaced_while_it_was_paused_gives_no_lease() {
    let (mut cluster, collection) = cluster();
    let leader = leader(&mut cluster);
    let others = Vec::from_iter(["a", "b", "c", "e"].into_iter().filter(|&at| at != leader));
    split(&mut cluster, &[leader, "d"], &others);
    let paused = [leader, "d"].map(|at| cluster.hosts.remove_entry(at).unwrap());
    cluster.run_for(3);
    assert_eq!(cluster.write("e", collection, sized(5)), WriteOutcome::Saved);
    cluster.hosts.extend(paused);
    for _ in 0..200 {
        assert_eq!([leader, "d"].map(|at| longest(&cluster, at, collection)), [None; 2]);
        cluster.step();
    }
}

/// The clock of d stands still too, so none of its heartbeats shows the leader its pause.
#[test]
fn a_leader_that_was_replaced_while_its_clock_stood_still_renews_no_lease() {
    let (mut cluster, collection) = cluster();
    let leader = leader(&mut cluster);
    let others = Vec::from_iter(["a", "b", "c", "e"].into_iter().filter(|&at| at != leader));
    split(&mut cluster, &[leader, "d"], &others);
    let (began, mut paused) =
        (cluster.now, [leader, "d"].map(|at| cluster.hosts.remove_entry(at).unwrap()));
    cluster.run_for(3);
    assert_eq!(cluster.write("e", collection, sized(5)), WriteOutcome::Saved);
    paused.iter_mut().for_each(|(_, host)| host.clock_lag = cluster.now - began);
    cluster.hosts.extend(paused);
    let woke = cluster.now;
    while cluster.now < woke + GRACE {
        assert!(cluster.now < woke + SUMMARY_GRANT || longest(&cluster, "d", collection).is_none());
        cluster.step();
    }
}

#[test]
fn no_other_clock_confirms_a_lease_that_ended_while_its_holders_clock_stood_still() {
    let (mut cluster, collection) = cluster();
    let confirmations = |cluster: &Cluster, view: &CollectionView| {
        let ends = &view.list_ends[&view.layout.partitions[0].id];
        let confirms = |at: &&str| {
            let (server, now) =
                (cluster.metadata("a").server_at(at), cluster.hosts[*at].clock(cluster.now));
            ends.iter().any(|end| Some(end.server) == server && now < end.at)
        };
        ["a", "b", "c", "e"].into_iter().filter(confirms).count()
    };
    let view = cluster.hosts["d"].view.collections[&collection].clone();
    while view.is_listed(view.layout.partitions[0].id, cluster.hosts["d"].clock(cluster.now)) {
        assert_eq!(confirmations(&cluster, &view), 4);
        cluster.step();
    }
    let paused = cluster.hosts.remove("d").unwrap();
    save(&mut cluster, collection, 5.0);
    assert_eq!(confirmations(&cluster, &paused.view.collections[&collection]), 0);
}

#[test]
fn an_answer_that_comes_late_does_not_bring_back_an_older_list() {
    let (mut cluster, collection) = cluster();
    cluster.sent.clear();
    save(&mut cluster, collection, 3.0);
    let late = take(&mut cluster.sent);
    save(&mut cluster, collection, 5.0);
    late.into_iter().for_each(|message| cluster.give("d", Input::Message(message)));
    cluster.step();
    assert_eq!(longest(&cluster, "d", collection), Some(5.0));
}

#[test]
fn a_server_that_was_paused_with_its_clock_drops_its_leases_once_it_hears_a_peer() {
    let (mut cluster, collection) = cluster();
    let (began, (address, mut host)) = (cluster.now, cluster.hosts.remove_entry("d").unwrap());
    save(&mut cluster, collection, 5.0);
    // It cannot ask for the new list.
    cluster.cuts = ["a", "b", "c", "e"].map(|to| ("d", to)).into();
    host.clock_lag = cluster.now - began;
    cluster.hosts.insert(address, host);
    (0..30).for_each(|_| cluster.step());
    assert_eq!(longest(&cluster, "d", collection), None);
}

/// To the others, a majority that has died looks like one that is cut off and saves long vectors.
#[test]
fn every_search_needs_a_partition_from_its_loss_until_its_return() {
    let cases: [(&[&str], &[&str]); 5] = [
        (&["d"], &["b", "c"]),
        (&["d", "e"], &["b", "c"]),
        (&["d", "e"], &["a", "b"]),
        (&["d", "e"], &["a", "b", "c"]),
        (&["d", "e", "f"], &["a", "b", "c"]),
    ];
    for (others, lost) in cases {
        let (mut cluster, collection) = cluster_with(others);
        save(&mut cluster, collection, 5.0);
        let all_know = |cluster: &Cluster, known| {
            cluster.hosts.keys().all(|at| longest(cluster, at, collection) == known)
        };
        let disks = Vec::from_iter(lost.iter().map(|at| (at, cluster.kill(at))));
        cluster.run_for(2);
        assert!(all_know(&cluster, None), "{lost:?}");
        let left = Vec::from_iter(cluster.hosts.keys().cloned());
        restart(&mut cluster, &Vec::from_iter(left.iter().map(String::as_str)));
        assert!(all_know(&cluster, None), "{lost:?}");
        disks.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
        cluster.run_for(5);
        assert!(all_know(&cluster, Some(5.0)), "{lost:?}");
    }
}

#[test]
fn after_one_death_the_replicas_keep_their_lists_and_all_else_resumes_within_the_grace_period() {
    for (dying, steps) in
        ["a", "b", "c", "d"].into_iter().flat_map(|at| [(at, 0), (at, 7), (at, 14)])
    {
        let (mut cluster, collection) = cluster();
        (0..steps).for_each(|_| cluster.step());
        cluster.kill(dying);
        let (died, mut write) = (cluster.now, None);
        while cluster.now < died + Duration::from_secs(LONG_DEAD_S) {
            cluster.step();
            // By then the write is not sent to a dead leader.
            if write.is_none() && cluster.now >= died + GRACE / 2 {
                write = Some(begin_at(
                    &mut cluster,
                    if dying == "a" { "b" } else { "a" },
                    collection,
                    sized(5),
                ));
            }
            let is_in_grace = cluster.now < died + GRACE;
            for at in cluster.hosts.keys().filter(|at| !is_in_grace || at.as_str() < "d") {
                assert!(longest(&cluster, at, collection).is_some(), "{dying}: {at}");
            }
            assert!(is_in_grace || cluster.replies.contains_key(&write.unwrap()), "{dying}");
        }
        until_saved(&mut cluster, write.unwrap());
    }
}

/// Lengths keep growing while servers die, pause, slow down and are cut off. At every step, each
/// server's searches either know of the last vector that was saved, or know that they have no list.
#[test]
fn no_list_in_use_ever_lacks_a_saved_vector_under_random_faults() {
    const ALL: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
    let mut saves = 0;
    for seed in 0..60 {
        let (mut cluster, collection) = cluster_with(&ALL[3..]);
        let (mut rng, mut paused, mut dead) = (StdRng::seed_from_u64(seed), Vec::new(), Vec::new());
        let (mut writes, mut saved) = (BTreeMap::new(), 1);
        for step in 0..3000 {
            let mut order = ALL;
            order.shuffle(&mut rng);
            let (one, other) = order.split_at(rng.random_range(1..ALL.len()));
            let at = order[0];
            match rng.random_range(0..1000) {
                0..3 => split(&mut cluster, one, other),
                3 => cluster.cuts.extend(other.iter().map(|&to| (at, to))),
                4 => cluster.cuts.extend(other.iter().map(|&from| (from, at))),
                5 => paused.extend(cluster.hosts.remove_entry(at)),
                6 => dead.extend(cluster.hosts.remove(at).map(|host| (at, host.disk))),
                7..10 => cluster.slow = Some((at, Duration::from_millis(rng.random_range(0..400)))),
                10..15 => {
                    (cluster.cuts, cluster.slow) = (Vec::new(), None);
                    cluster.hosts.extend(paused.drain(..));
                    dead.drain(..).for_each(|(at, disk)| cluster.start(at, config(at), disk));
                }
                900.. => {
                    let size = 2 + writes.len() as u64;
                    writes.insert(begin_at(&mut cluster, at, collection, sized(size)), size);
                }
                _ => {}
            }
            cluster.step();
            cluster.sent.clear();
            for (write, reply) in take(&mut cluster.replies) {
                if let Reply::Operated(WritePathReply::Written(written)) = reply
                    && written[0].outcome == WriteOutcome::Saved
                {
                    (saved, saves) = (saved.max(writes[&write]), saves + 1);
                }
            }
            for at in cluster.hosts.keys() {
                let known = longest(&cluster, at, collection);
                let is_right = known.is_none_or(|known| known >= saved as f32);
                assert!(is_right, "seed {seed}, step {step}: {at} knows {known:?} of {saved}");
            }
        }
    }
    assert!(saves > 3000, "only {saves} were saved");
}
