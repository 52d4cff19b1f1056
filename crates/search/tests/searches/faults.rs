//! Searches among servers that are frozen, busy, lost or unable to read.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_graph::Graph;
use trellis_search::Rung;
use trellis_search::SearchError;
use trellis_standin::{DIM, exact_neighbours};
use trellis_types::{Metric, Moment, PartitionId, ServerId};

use crate::rig::{COLLECTION, Rig, request};
use crate::{
    BASE, BUILT, QUERIES, ROWS, home_partition, ids, insert, queries, recall, replicas,
    rig_between_generations, rig_of,
};

#[test]
fn a_replica_without_a_lease_is_not_searched() {
    let mut rig = rig_of(&BUILT);
    let query = &QUERIES[..DIM];
    let (address, partition) = (insert(&rig, ROWS, 1, query), home_partition(&rig, query));
    for (nth, shared) in replicas(&rig, partition).enumerate() {
        match nth {
            0 => shared.set_lease_until(Moment::ZERO),
            _ => assert!(shared.write().graph.tombstone(address)),
        }
    }
    for server in 1..=8 {
        let answer = rig.search_via(ServerId(server), request(query, 10)).unwrap();
        assert!(!answer.partial && !ids(&answer).contains(&ROWS));
    }
}

#[test]
fn a_baton_that_a_frozen_server_swallows_starts_again_elsewhere() {
    let mut answers = Vec::new();
    for query in queries() {
        // A new rig has ejected no server, so each search must detect the frozen one for itself.
        let mut rig = rig_of(&BUILT);
        let healthy = rig.search_via(ServerId(1), request(query, 10)).unwrap();
        rig.frozen.extend(healthy.trace.servers.iter().rfind(|&&server| server != ServerId(1)));
        answers.push(rig.search_via(ServerId(1), request(query, 10)).unwrap());
        assert!(rig.now - Moment::ZERO < Duration::from_millis(50));
    }
    assert!(answers.iter().all(|answer| !answer.partial));
    assert!(recall(&answers, 10) >= 0.95);
}

#[test]
fn a_server_that_keeps_swallowing_batons_is_avoided() {
    let mut rig = rig_of(&BUILT);
    rig.frozen.insert(ServerId(2));
    let delayed = queries().filter(|query| {
        let before = rig.now;
        assert!(!rig.search_via(ServerId(1), request(query, 10)).unwrap().partial);
        rig.now > before
    });
    assert!((1..=5).contains(&delayed.count()));
}

#[test]
fn hand_offs_are_reported_until_enough_batons_have_left_since_the_last_ejection() {
    let (mut rig, coordinator) = (rig_of(&BUILT), ServerId(1));
    let messages_for_all_queries = |rig: &mut Rig| {
        let before = rig.messages_sent;
        queries().for_each(|query| _ = rig.search_via(coordinator, request(query, 10)).unwrap());
        rig.messages_sent - before
    };
    let usual = messages_for_all_queries(&mut rig);
    let engine = rig.engines.get_mut(&coordinator).unwrap();
    engine.handle_peer_lost(&rig.views[&coordinator], ServerId(2), rig.now);
    messages_for_all_queries(&mut rig);

    rig.now += Duration::from_millis(500);
    assert!(messages_for_all_queries(&mut rig) > usual, "the first retries are not tracked");
    assert_eq!(messages_for_all_queries(&mut rig), usual);
}

#[test]
fn a_stall_of_every_disk_adds_no_reads_to_those_that_it_has_held_up() {
    let reads_after = |stall| {
        let mut rig = rig_of(&BUILT);
        let answers = rig.search_through_stall(queries().map(|query| request(query, 10)), stall);
        let full = answers.iter().flatten().filter(|answer| !answer.partial);
        assert_eq!(full.count(), queries().count());
        rig.reads() as f64
    };
    let (usual, stalled) = (reads_after(Duration::ZERO), reads_after(Duration::from_millis(20)));
    assert!(stalled < 1.1 * usual, "{stalled} reads, and usually {usual}");
}

#[test]
fn a_search_that_nobody_finishes_is_answered_by_its_deadline() {
    let mut rig = rig_of(&BUILT);
    rig.frozen.extend((2..=8).map(ServerId));
    let mut cut_short = 0;
    for query in queries() {
        let began = rig.now;
        match rig.search_via(ServerId(1), request(query, 10)) {
            Ok(answer) if !answer.partial => assert_eq!(answer.trace.servers, [ServerId(1)]),
            Ok(answer) => cut_short += answer.hits.len().min(1),
            Err(error) => assert_eq!(error, SearchError::DeadlineExceeded),
        }
        assert!(rig.now - began < Duration::from_millis(50));
    }
    assert!(cut_short > 0, "a partial reply holds what was found");
}

#[test]
fn only_searches_that_need_a_lost_partition_are_partial_and_they_name_it() {
    let full_without = |lost: PartitionId| {
        let mut rig = rig_of(&BUILT);
        replicas(&rig, lost).for_each(|shared| shared.set_lease_until(Moment::ZERO));
        let mut full = 0;
        for query in queries() {
            let answer = rig.search(request(query, 10)).unwrap();
            assert_eq!(answer.hits.len(), 10);
            assert_eq!(answer.missing_partitions, if answer.partial { vec![lost] } else { vec![] });
            assert!(answer.partial || home_partition(&rig, query) != lost);
            full += usize::from(!answer.partial);
        }
        full
    };
    // In so small a collection, about half of all searches come near any one partition.
    let partitions = rig_of(&BUILT).layout.partitions;
    let full: Vec<usize> = partitions.iter().map(|placement| full_without(placement.id)).collect();
    assert!(full.iter().any(|&full| full > 100), "{full:?} of 200 were full");
    assert!(full.iter().sum::<usize>() > 90 * full.len(), "{full:?} of 200 were full");
}

#[test]
fn edges_into_cells_that_a_revived_partition_never_had_leave_no_search_partial() {
    let (mut rig, revived) = (rig_of(&BUILT), PartitionId(1));
    replicas(&rig, revived).for_each(|shared| shared.write().graph = Graph::new(DIM, 8));
    for query in queries() {
        let answer = rig.search(request(query, 10)).unwrap();
        assert!(!answer.partial && answer.hits.len() == 10, "{answer:?}");
    }
}

#[test]
fn searches_with_none_of_their_nearest_in_a_lost_partition_stay_full() {
    let healthy = rig_of(&BUILT);
    let stored_in = |id: u64| home_partition(&healthy, &BASE[id as usize * DIM..][..DIM]);
    let near: Vec<BTreeSet<_>> = exact_neighbours(Metric::L2, DIM, &BASE, &QUERIES, 100)
        .iter()
        .map(|nearest| nearest.iter().map(|one| stored_in(one.id)).collect())
        .collect();
    for rung in [healthy.rung, Some(Rung::USUAL), Some(Rung::SCANNING), Some(Rung::FALLBACK)] {
        let (mut far, mut partial) = (0, 0);
        for lost in healthy.layout.partitions.iter().map(|placement| placement.id) {
            let mut rig = rig_of(&BUILT);
            rig.rung = rung;
            replicas(&rig, lost).for_each(|shared| shared.set_lease_until(Moment::ZERO));
            for (query, _) in queries().zip(&near).filter(|(_, near)| !near.contains(&lost)) {
                far += 1;
                partial += usize::from(rig.search(request(query, 10)).unwrap().partial);
            }
        }
        assert!(far >= 200, "only {far} searches are far from a lost partition");
        assert!(partial * 20 <= far, "{partial} of {far} far searches are partial");
    }
}

#[test]
fn a_search_that_cannot_read_one_replica_reads_another() {
    let mut rig = rig_of(&BUILT);
    rig.unreadable.insert(ServerId(3));
    let answers: Vec<_> = queries().map(|query| rig.search(request(query, 10)).unwrap()).collect();
    assert!(answers.iter().all(|answer| !answer.partial) && recall(&answers, 10) >= 0.95);

    rig.unreadable.extend((1..=8).map(ServerId));
    let answer = rig.search(request(&QUERIES[..DIM], 10)).unwrap();
    assert!(answer.partial && answer.hits.is_empty());
}

#[test]
fn a_holder_that_has_let_go_of_the_collection_does_not_make_it_unknown() {
    let mut rig = rig_of(&BUILT);
    rig.views.get_mut(&ServerId(3)).unwrap().collections.clear();
    let search = |query| rig.search_via(ServerId(1), request(query, 10)).unwrap();
    let answers: Vec<_> = queries().map(search).collect();
    assert!(answers.iter().all(|answer| !answer.partial) && recall(&answers, 10) >= 0.95);
}

#[test]
fn a_server_that_has_lost_one_partition_is_still_asked_for_another() {
    let mut rig = rig_between_generations(1, &[1, 2]);
    let local = &rig.views[&ServerId(1)].collections[&COLLECTION].local;
    local[&PartitionId(1)].set_lease_until(Moment::ZERO);
    let answer = rig.search_via(ServerId(1), request(queries().nth(1).unwrap(), 1)).unwrap();
    assert_eq!((ids(&answer), answer.missing_partitions), (vec![1], vec![]));
}

#[test]
fn batons_go_round_a_server_with_a_backlog_until_that_is_old_news() {
    let (mut rig, busy) = (rig_of(&BUILT), ServerId(3));
    let arrivals = |rig: &mut Rig| {
        let answers = queries().map(|query| rig.search(request(query, 10)).unwrap());
        answers.filter(|answer| answer.trace.servers[1..].contains(&busy)).count()
    };
    let usual = arrivals(&mut rig);
    let reads = rig.add_backlog(busy, 100, &QUERIES[..DIM]);
    // A server learns of the backlog only from the busy server's messages, and some get none unless
    // they coordinate. So each coordinates searches until the busy server has finished one of them.
    for via in (1..=8).map(ServerId).filter(|&via| via != busy) {
        let last = |query| rig.search_via(via, request(query, 10)).unwrap().trace.servers.pop();
        _ = queries().map(last).any(|last| last == Some(busy));
    }
    assert!(arrivals(&mut rig) < usual / 10, "usually {usual}");

    rig.answer_reads(reads);
    rig.now += Duration::from_secs(10);
    assert!(arrivals(&mut rig) > usual / 2);
}
