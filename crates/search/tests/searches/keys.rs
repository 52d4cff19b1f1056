//! One API key floods the servers, and another searches beside it.

use std::time::Duration;

use trellis_import::{BuildOptions, build_in_process};
use trellis_search::{Engine, EngineRequest, KeyTag, KeyTags, SearchError, ThreadId};
use trellis_standin::DIM;
use trellis_types::ServerId;

use crate::rig::{Rig, request};
use crate::{BASE, BUILT, QUERIES, ROWS, SCHEMA, rig_of};

const FLOOD: KeyTag = KeyTag(1);
const MODEST: KeyTag = KeyTag(2);
const SERVER: ServerId = ServerId(1);

fn with_keys(mut rig: Rig) -> Rig {
    for (&server, engine) in &mut rig.engines {
        let keys = KeyTags::new([FLOOD, MODEST]);
        *engine = Engine::new(ThreadId { server, thread: 0 }, 0).with_keys(keys);
    }
    rig
}

/// Three servers, each of which holds everything.
fn small_rig() -> Rig {
    let ids: Vec<u64> = (0..ROWS).collect();
    with_keys(rig_of(&build_in_process(&BuildOptions::new(SCHEMA, 3), &ids, &BASE).unwrap()))
}

fn search(key: KeyTag, deadline_ms: u64) -> EngineRequest {
    let deadline = Duration::from_millis(deadline_ms);
    EngineRequest { key, deadline, ..request(&QUERIES[..DIM], 10) }
}

#[test]
fn the_key_whose_searches_another_server_sheds_is_the_only_one_to_be_refused() {
    let mut rig = with_keys(rig_of(&BUILT));
    let holder = rig.search(search(MODEST, 50)).unwrap().trace.servers[0];
    let is_elsewhere = |rig: &mut Rig, via| {
        rig.search_via(via, search(MODEST, 50)).unwrap().trace.servers[0] != via
    };
    let servers = Vec::from_iter(rig.views.keys().copied());
    let via = *servers.iter().find(|&&via| via != holder && is_elsewhere(&mut rig, via)).unwrap();
    // Every wait is 15 ms, which an ordinary search rides out unless it takes it for an overload.
    let wait = Duration::from_millis(15);
    (rig.wait_for_thread, rig.now) = (wait, rig.now + wait);
    for _ in 0..3000 {
        assert_eq!(rig.search_via(via, search(FLOOD, 17)), Err(SearchError::Overloaded));
        rig.now += Duration::from_millis(1);
    }
    let overloading = rig.engine(via).overloading_keys(rig.now);
    assert_eq!(Vec::from_iter(overloading), [FLOOD]);
    let [flood, modest] = [FLOOD, MODEST]
        .map(|key| rig.engines.get_mut(&via).unwrap().search(search(key, 40), rig.now));
    (rig.wait_for_thread, rig.now) = (Duration::ZERO, rig.now + wait);
    assert_eq!(rig.finish(via, flood), Err(SearchError::Overloaded));
    assert!(!rig.finish(via, modest).unwrap().partial);
}

#[test]
fn a_wide_search_takes_turns_with_a_crowd_of_another_key_that_has_less_time() {
    let mut rig = small_rig();
    let wide = |key, deadline_ms| EngineRequest { beam: Some(4096), ..search(key, deadline_ms) };
    let crowd = [(); 20].map(|()| rig.begin(SERVER, wide(FLOOD, 1000)));
    rig.now += Duration::from_millis(1);
    let modest = rig.begin(SERVER, wide(MODEST, 2000));
    while !rig.is_answered(SERVER, modest) {
        rig.resume_walk(SERVER);
    }
    assert!(crowd.iter().filter(|&&ticket| rig.is_answered(SERVER, ticket)).count() <= 1);
    assert!(!rig.finish(SERVER, modest).unwrap().partial);
}

#[test]
fn a_key_whose_searches_wait_for_the_disk_or_fill_a_thread_has_no_others_refused() {
    for (count, waited_ms) in [(10, 200), (8192, 0)] {
        let mut rig = small_rig();
        rig.stalled_reads = Some(Vec::new());
        for query in QUERIES.chunks(DIM).cycle().take(count) {
            let cheap = EngineRequest { beam: Some(1), k: 1, ..search(FLOOD, 600_000) };
            rig.begin(SERVER, EngineRequest { vector: query.to_vec(), ..cheap });
        }
        rig.now += Duration::from_millis(waited_ms);
        rig.stalled_reads = None;
        let [flood, modest] = [FLOOD, MODEST].map(|key| rig.begin(SERVER, search(key, 50)));
        rig.deliver();
        assert_eq!(rig.take_answer(SERVER, flood), Err(SearchError::Overloaded));
        assert!(!rig.take_answer(SERVER, modest).unwrap().partial);
    }
}
