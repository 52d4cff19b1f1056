//! Walks that are too long for one slice, and what happens between their slices.

use std::time::Duration;

use trellis_graph::SlotState;
use trellis_import::{BuildOptions, build_in_process};
use trellis_search::{Answer, Engine, EngineRequest, SearchError, ThreadId};
use trellis_standin::{DIM, exact_neighbours};
use trellis_store::SharedIndex;
use trellis_types::{Address, Metric, Moment, ServerId};

use crate::rig::{COLLECTION, Rig, request};
use crate::{BASE, QUERIES, ROWS, SCHEMA, home_partition, ids, insert, queries, rig_of};

const SERVER: ServerId = ServerId(1);

/// Three servers, each of which holds everything.
fn rig() -> Rig {
    let ids: Vec<u64> = (0..ROWS).collect();
    rig_of(&build_in_process(&BuildOptions::new(SCHEMA, 3), &ids, &BASE).unwrap())
}

fn wide(query: &[f32]) -> EngineRequest {
    EngineRequest { beam: Some(4096), deadline: Duration::from_secs(600), ..request(query, 10) }
}

fn nearest(query: &[f32], count: usize) -> Vec<u64> {
    exact_neighbours(Metric::L2, DIM, &BASE, query, count)[0].iter().map(|near| near.id).collect()
}

fn local_replicas(rig: &Rig) -> impl Iterator<Item = &SharedIndex> {
    rig.views[&SERVER].collections[&COLLECTION].local.values().map(|shared| &**shared)
}

/// Removes the vertices of these ids from one server's replicas, and frees their slots.
fn free(rig: &Rig, is_doomed: impl Fn(u64) -> bool) {
    for shared in local_replicas(rig) {
        let mut index = shared.write();
        let addresses: Vec<Address> = index.graph.addresses(SlotState::Linked).collect();
        for address in addresses {
            if is_doomed(index.locate(address).unwrap().read().unwrap().id.to_integer()) {
                index.graph.tombstone(address);
                index.graph.free(address);
                index.graph.release_if_empty(address.cell);
            }
        }
    }
}

/// Searches widely, with `meanwhile` happening after the first slice of the walk.
fn search_around(rig: &mut Rig, query: &[f32], meanwhile: impl FnOnce(&Rig)) -> Answer {
    let after_first_slice = |rig: &Rig| {
        assert!(rig.engine(SERVER).has_work());
        meanwhile(rig);
    };
    rig.search_around(SERVER, wide(query), after_first_slice).unwrap()
}

#[test]
fn a_wide_walk_holds_the_gate_for_a_few_hundred_steps_at_a_time() {
    let (mut rig, query) = (rig(), &QUERIES[..DIM]);
    let ticket = rig.begin(SERVER, wide(query));
    let mut steps = 0;
    loop {
        let before = std::mem::replace(&mut steps, rig.engine(SERVER).work().steps);
        assert!(steps - before < 600, "{} steps in one slice", steps - before);
        if !rig.engine(SERVER).has_work() {
            break;
        }
        rig.resume_walk(SERVER);
    }
    let answer = rig.finish(SERVER, ticket).unwrap();
    assert!(!answer.partial && answer.trace.steps >= 4096);
    assert_eq!(ids(&answer), nearest(query, 10));
}

#[test]
fn a_first_slice_is_longer_for_a_search_that_has_not_asked_for_its_work_and_has_time() {
    let (mut rig, query) = (rig(), &QUERIES[..DIM]);
    let mut first_steps = |beam, ms| {
        let deadline = Duration::from_millis(ms);
        let before = rig.engine(SERVER).work().steps;
        let ticket = rig.begin(SERVER, EngineRequest { beam, deadline, ..request(query, 1000) });
        let steps = rig.engine(SERVER).work().steps - before;
        rig.finish(SERVER, ticket).unwrap();
        steps
    };
    let usual = first_steps(Some(1000), 50);
    assert!(first_steps(None, 10) < usual * 3 / 2);
    for ms in [50, 50_000] {
        let steps = first_steps(None, ms);
        assert!((2 * usual..5 * usual).contains(&steps), "{steps} steps, against {usual}");
    }
}

#[test]
fn only_the_later_jobs_of_a_search_that_has_taken_long_are_lagging() {
    let (rig, query) = (rig(), &QUERIES[..DIM]);
    let view = &rig.views[&SERVER];
    let lags_after = |waited_ms| {
        let mut engine = Engine::new(ThreadId { server: SERVER, thread: 0 }, 0).lending(1);
        engine.search(wide(query), rig.now);
        let later = rig.now + Duration::from_millis(waited_ms);
        [rig.now, later].map(|made| {
            engine.run_next(view, made);
            let job = engine.poll_job().unwrap().run(engine.walker(), view, later).ended_at(later);
            let is_lagging = job.is_lagging();
            engine.finish_job(view, job, later);
            is_lagging
        })
    };
    assert_eq!([1, 3].map(lags_after), [[false, false], [false, true]]);
}

#[test]
fn searches_that_have_less_time_overtake_a_crowd_of_wide_ones() {
    let mut rig = rig();
    let crowd: Vec<_> = queries().take(20).map(|query| rig.begin(SERVER, wide(query))).collect();
    let ordinary =
        rig.begin(SERVER, EngineRequest { beam: Some(64), ..request(&QUERIES[..DIM], 10) });
    assert!(rig.is_answered(SERVER, ordinary) && !rig.is_answered(SERVER, crowd[0]));
    let urgent =
        rig.begin(SERVER, EngineRequest { beam: Some(1024), ..request(&QUERIES[..DIM], 10) });
    while !rig.is_answered(SERVER, urgent) {
        rig.resume_walk(SERVER);
        assert!(crowd.iter().all(|&ticket| !rig.is_answered(SERVER, ticket)));
    }
    // Most of the wide searches have lost their saved progress, and start their walks again.
    for (ticket, query) in crowd.into_iter().zip(queries()) {
        assert_eq!(ids(&rig.finish(SERVER, ticket).unwrap()), nearest(query, 10));
    }
}

#[test]
fn a_wide_walk_ends_at_its_deadline() {
    let mut rig = rig();
    let ticket = rig.begin(SERVER, wide(&QUERIES[..DIM]));
    let steps = rig.engine(SERVER).work().steps;
    rig.now += Duration::from_secs(600);
    assert_eq!(rig.finish(SERVER, ticket), Err(SearchError::DeadlineExceeded));
    assert_eq!(rig.engine(SERVER).work().steps, steps);
}

#[test]
fn vertices_that_are_removed_between_slices_are_not_returned_and_leave_no_gap() {
    let query = &QUERIES[..DIM];
    let nearest = nearest(query, 30);
    let answer =
        search_around(&mut rig(), query, |rig| free(rig, |id| nearest[..20].contains(&id)));
    assert_eq!((&ids(&answer)[..], answer.partial), (&nearest[20..], false));
}

#[test]
fn a_vertex_that_becomes_a_tombstone_between_slices_is_not_returned() {
    let query = &QUERIES[..DIM];
    let nearest = nearest(query, 11);
    let answer = search_around(&mut rig(), query, |rig| {
        for mut index in local_replicas(rig).map(SharedIndex::write) {
            let id = |address| index.locate(address).unwrap().read().unwrap().id;
            let doomed = index.graph.addresses(SlotState::Linked).find(|&at| id(at) == nearest[0]);
            assert!(doomed.is_none_or(|address| index.graph.tombstone(address)));
        }
    });
    assert_eq!(ids(&answer), nearest[1..]);
}

#[test]
fn a_slot_that_is_reused_between_slices_is_ranked_by_its_new_vector() {
    let query = &QUERIES[..DIM];
    let nearest = nearest(query, 11);
    let answer = search_around(&mut rig(), query, |rig| {
        free(rig, |id| id == nearest[0]);
        // These fill the free slot, and make the other slabs grow.
        for (id, row) in (ROWS..).zip(BASE.chunks(DIM).step_by(8)) {
            insert(rig, id, 1, &row.iter().map(|x| x * 3.0).collect::<Vec<_>>());
        }
    });
    assert_eq!(ids(&answer), nearest[1..]);
}

#[test]
fn a_walk_starts_again_if_its_slabs_are_released_between_slices() {
    let answer = search_around(&mut rig(), &QUERIES[..DIM], |rig| free(rig, |_| true));
    assert_eq!((answer.hits.len(), answer.partial), (0, false));
}

#[test]
fn a_replica_that_loses_its_lease_between_slices_gives_no_hits() {
    let (mut rig, query) = (rig(), &QUERIES[..DIM]);
    // Only this server has the vector, as if it had missed a delete.
    let (point, stored) = (rig.layout.space.point(query), rig.layout.space.store(query).unwrap());
    let home = home_partition(&rig, query);
    let stale = rig.views[&SERVER].collections[&COLLECTION].local[&home].clone();
    let place = stale.write().records.append(ROWS.into(), 1, &stored);
    stale.write().graph.insert(rig.layout.router.home(&point), &point, place);

    let answer = search_around(&mut rig, query, |_| stale.set_lease_until(Moment::ZERO));
    assert_eq!((ids(&answer), answer.partial), (nearest(query, 10), false));
}

#[test]
fn a_walk_gives_the_same_answer_wherever_its_slices_end() {
    let mut rig = rig();
    let mut answers = |slice_edges| {
        let engine = Engine::new(ThreadId { server: SERVER, thread: 0 }, 0).with_slice(slice_edges);
        rig.engines.insert(SERVER, engine);
        let search = |query| {
            let answer = rig.search_via(SERVER, request(query, 10)).unwrap();
            (ids(&answer), answer.trace.steps)
        };
        queries().take(100).map(search).collect::<Vec<_>>()
    };
    let unsliced = answers(usize::MAX);
    for slice_edges in [1, 8, 64] {
        assert!(answers(slice_edges) == unsliced, "with slices of {slice_edges} edges");
    }
}
