//! Searches past which vectors are reassigned.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::Duration;

use trellis_filter::Filter;
use trellis_graph::{Graph, Router};
use trellis_import::Plan;
use trellis_search::{Answer, EngineRequest};
use trellis_standin::DIM;
use trellis_store::{SharedIndex, VectorIndex};
use trellis_types::{Address, CellId, ClockReading, Grantors, PartitionId, Quorum, ServerId};

use crate::rig::{COLLECTION, Rig, request};
use crate::{QUERIES, SCHEMA, ids, queries, replicas, supersede, wait};

const SECOND: Duration = Duration::from_secs(1);
const OLD: PartitionId = PartitionId(2);

/// Cell n is partition n + 1, on the nth list of servers, and holds ids 20n to 20n + 19. Searches go
/// through the cells in that order.
fn rig_on(servers: [&[u32]; 3]) -> Rig {
    let centroids = [[0.0; DIM], [1e3; DIM], [2e3; DIM]].concat();
    let router = Arc::new(Router::of_cells(DIM, centroids, |_| false));
    let placement = servers.map(|servers| servers.iter().copied().map(ServerId).collect()).into();
    let indexes = vec![VectorIndex::new(SCHEMA, Graph::new(DIM, 8)); 3];
    let rig = Rig::new(SCHEMA, &Plan { router, owners: vec![0, 1, 2], placement }, &indexes);
    for id in 0..60 {
        replicas(&rig, PartitionId(id / 20 + 1)).for_each(|at| _ = put(&rig, at, id / 20, id, 1));
    }
    rig
}

fn put(rig: &Rig, replica: &SharedIndex, cell: u32, id: u32, version: u64) -> Address {
    let (space, row) = (&rig.layout.space, queries().nth(id as usize % queries().count()).unwrap());
    replica.set_applied(replica.applied() + 1);
    let mut index = replica.write();
    let place = index.records.append(u64::from(id).into(), version, &space.store(row).unwrap());
    index.graph.insert(CellId(cell), &space.point(row), place)
}

/// Reassigns the first `count` of cell 1's vectors to the cell `to`.
fn reassign(rig: &Rig, count: u32, to: u32) {
    for slot in 0..count {
        let new = replicas(rig, PartitionId(to + 1)).map(|at| put(rig, at, to, 20 + slot, 2));
        supersede(rig, Address { cell: CellId(1), slot }, new.last().unwrap());
    }
}

fn patient(k: usize) -> EngineRequest {
    EngineRequest { deadline: 20 * SECOND, ..request(&QUERIES[..DIM], k) }
}

/// The vectors are reassigned once the search has been in cell 0, and then `pause` passes.
fn search_around_reassignments(k: usize, moved: u32, to: u32, pause: Duration) -> Answer {
    let mut rig = rig_on([&[1], &[2], &[3]]);
    let ticket = rig.begin(ServerId(1), request(&QUERIES[..DIM], k));
    reassign(&rig, moved, to);
    rig.stopped_clock = Some((ServerId(1), rig.now));
    wait(&mut rig, OLD, pause);
    rig.finish(ServerId(1), ticket).unwrap()
}

#[test]
fn a_reply_is_not_short_of_vectors_that_are_reassigned_to_where_its_search_has_been() {
    for (k, moved) in [(1000, 1), (1000, 20), (61, 3), (60, 1), (59, 3), (45, 20)] {
        let answer = search_around_reassignments(k, moved, 0, Duration::ZERO);
        assert_eq!((answer.hits.len(), answer.partial), (k.min(60), false), "k = {k}");
    }
}

#[test]
fn a_scan_of_matches_follows_only_the_vectors_that_move_to_where_it_has_been() {
    for (to, holders) in [(0, 4), (2, 3)] {
        let filter = Some(Filter::parse("{}", &|_| unreachable!()).unwrap().into());
        let (mut rig, search) =
            (rig_on([&[1], &[2], &[3]]), EngineRequest { filter, ..patient(100) });
        let answer = rig.search_around(ServerId(1), search, |rig| reassign(rig, 20, to)).unwrap();
        assert_eq!(
            (answer.hits.len(), answer.partial, answer.trace.servers.len()),
            (60, false, holders)
        );
    }
}

fn search_while_hundreds_move_past(filter: &str) -> Answer {
    let filter = Filter::parse(filter, &|id| Ok(id.as_u64().unwrap().into()));
    let search = EngineRequest { filter: Some(filter.unwrap().into()), ..patient(10) };
    let mut rig = rig_on([&[1], &[2], &[3]]);
    let store = |rig: &Rig, cell: u32, id, version| {
        replicas(rig, PartitionId(cell + 1))
            .map(|at| put(rig, at, cell, id, version))
            .last()
            .unwrap()
    };
    let old = Vec::from_iter((60..400).map(|id| (id, store(&rig, 1, id, 1))));
    let move_all =
        |rig: &Rig| old.iter().for_each(|&(id, at)| supersede(rig, at, store(rig, 0, id, 2)));
    rig.search_around(ServerId(1), search, |rig| move_all(rig)).unwrap()
}

#[test]
fn a_filter_that_matches_nothing_is_full_though_hundreds_of_vectors_move_past() {
    let answer = search_while_hundreds_move_past(r#"{"must": {"is_null": {"key": "a"}}}"#);
    assert_eq!((answer.hits.len(), answer.partial), (0, false));
}

#[test]
fn a_filter_finds_its_few_matches_among_hundreds_of_vectors_that_move_past() {
    for first in 0..50 {
        let wanted = Vec::from_iter((first..400).step_by(50));
        let filter = format!(r#"{{"must": {{"has_id": {wanted:?}}}}}"#);
        let answer = search_while_hundreds_move_past(&filter);
        let mut found = ids(&answer);
        found.sort_unstable();
        assert_eq!((found, answer.partial), (wanted, false));
    }
}

#[test]
fn a_search_that_finds_enough_others_misses_no_reassigned_vector() {
    let [calm, raced] =
        [0, 10].map(|moved| search_around_reassignments(45, moved, 0, Duration::ZERO));
    assert_eq!((ids(&raced), raced.partial), (ids(&calm), false));
}

#[test]
fn a_search_starts_over_if_vectors_went_to_where_it_had_been_and_their_pointers_are_gone() {
    let [calm, raced] = [0, 10].map(|moved| search_around_reassignments(45, moved, 0, 4 * SECOND));
    assert_eq!((ids(&raced), raced.partial), (ids(&calm), false));
    assert_eq!(raced.trace.servers.len(), 2 * calm.trace.servers.len());
}

#[test]
fn vectors_that_are_reassigned_to_where_a_search_has_yet_to_go_cost_it_no_trip() {
    for pause in [Duration::ZERO, 4 * SECOND] {
        let answer = search_around_reassignments(1000, 20, 2, pause);
        assert_eq!((answer.hits.len(), answer.partial, answer.trace.servers.len()), (60, false, 3));
    }
}

/// Server 3 is paused with its clock during the search, and misses the move. Its lease would have been
/// confirmed when the search began, and no pointer is left to show that it is behind.
#[test]
fn a_search_that_comes_to_a_stale_new_home_after_the_pointer_has_gone_goes_elsewhere() {
    let mut rig = rig_on([&[1], &[2], &[3, 4]]);
    let replica = |server| rig.views[&ServerId(server)].collections[&COLLECTION].local.values();
    let [stale, current] = [3, 4].map(|server| replica(server).next().unwrap().clone());
    let ends = vec![ClockReading { server: ServerId(1), boot: 0, at: rig.now + SECOND }];
    stale.set_grantors(Arc::new(Grantors(vec![Quorum { needed: 1, ends }])));
    rig.views.values_mut().for_each(|view| _ = view.loads.insert(ServerId(4), 1.0));

    let ticket = rig.begin(ServerId(1), patient(1000));
    supersede(&rig, Address { cell: CellId(1), slot: 0 }, put(&rig, &current, 2, 20, 2));
    wait(&mut rig, OLD, 4 * SECOND);
    let answer = rig.finish(ServerId(1), ticket).unwrap();
    assert_eq!((answer.hits.len(), answer.partial), (60, false));
    assert!(rig.engine(ServerId(3)).work().visits > 0);
}

/// The replica has just replayed its log. The new home has long forgotten later pointers of its own.
#[test]
fn a_pointer_of_a_move_long_ago_makes_no_search_partial() {
    let mut rig = rig_on([&[1], &[2], &[3]]);
    reassign(&rig, 2, 0);
    let home = replicas(&rig, PartitionId(1)).next().unwrap();
    assert!(home.write().graph.tombstone(Address { cell: CellId(0), slot: 20 }));
    supersede(&rig, Address { cell: CellId(0), slot: 0 }, put(&rig, home, 0, 0, 2));
    wait(&mut rig, PartitionId(1), 4 * SECOND);
    let answer = rig.search_via(ServerId(1), patient(1000)).unwrap();
    assert_eq!((answer.hits.len(), answer.partial), (59, false));
}

/// The replica on server 3, the last holder, is behind.
#[test]
fn a_pointer_is_followed_only_at_a_replica_that_has_the_new_vertex() {
    let mut rig = rig_on([&[1, 3], &[2], &[3]]);
    let answer = rig.search_around(ServerId(1), patient(1000), |rig| {
        let ahead = replicas(rig, PartitionId(1)).next().unwrap();
        supersede(rig, Address { cell: CellId(1), slot: 0 }, put(rig, ahead, 0, 20, 2));
    });
    let answer = answer.unwrap();
    assert_eq!((answer.hits.len(), answer.partial), (60, false));
    assert_eq!(answer.trace.servers, [1, 2, 3, 1].map(ServerId));
}

/// Server 3 sifts only the last partition, and then follows the pointer into the first.
#[test]
fn following_a_pointer_on_the_last_holder_takes_no_second_round_of_probes() {
    let messages = |partitions: &[u32]| {
        let mut rig = rig_on([&[1, 3], &[2], &[3]]);
        let ends = vec![ClockReading { server: ServerId(1), boot: 0, at: rig.now + SECOND }];
        let grantors = Arc::new(Grantors(vec![Quorum { needed: 1, ends }]));
        let local = &rig.views[&ServerId(3)].collections[&COLLECTION].local;
        partitions.iter().for_each(|&id| local[&PartitionId(id)].set_grantors(grantors.clone()));
        rig.views.get_mut(&ServerId(1)).unwrap().loads.remove(&ServerId(3));
        let ticket = rig.begin(ServerId(1), EngineRequest { is_exact: true, ..patient(1000) });
        while rig.engine(ServerId(1)).has_work() {
            rig.resume_walk(ServerId(1));
        }
        reassign(&rig, 1, 0);
        let answer = rig.finish(ServerId(1), ticket).unwrap();
        assert_eq!((answer.hits.len(), answer.partial), (60, false));
        rig.messages_sent
    };
    assert_eq!(messages(&[1, 3]), messages(&[3]));
}

/// The vector may go to and fro, and each partition's pointers may go, between any two of the search's messages.
#[test]
fn a_full_reply_has_a_vector_however_often_it_moves_during_the_search() {
    let mut full = 0;
    for seed in 0..3000 {
        let mut hasher = DefaultHasher::new();
        let mut below = |limit: u32| {
            hasher.write_usize(seed);
            hasher.finish() as u32 % limit
        };
        let layouts: [[&[u32]; 3]; 3] =
            [[&[1], &[2], &[3]], [&[1], &[2], &[1]], [&[1, 2], &[2, 3], &[3, 4]]];
        let mut rig = rig_on(layouts[seed % 3]);
        let mut at = Address { cell: CellId(below(3)), slot: 0 };
        let (id, via) = (20 * at.cell.0, ServerId(1 + below(2)));
        let ticket = rig.begin(via, EngineRequest { is_exact: below(2) == 0, ..patient(1000) });
        for version in 2..3 + u64::from(below(4)) {
            (0..below(3)).for_each(|_| _ = rig.deliver_next());
            let to = below(3);
            let copies =
                replicas(&rig, PartitionId(to + 1)).map(|at| put(&rig, at, to, id, version));
            let new = copies.last().unwrap();
            supersede(&rig, std::mem::replace(&mut at, new), new);
            if below(3) == 0 {
                wait(&mut rig, PartitionId(1 + below(3)), 2 * SECOND);
            }
        }
        let answer = rig.finish(via, ticket).unwrap();
        assert!(answer.partial || answer.hits.len() == 60, "seed {seed}: {:?}", answer.trace);
        full += usize::from(!answer.partial);
    }
    assert!(full > 1500, "{full}");
}
