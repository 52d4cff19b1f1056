//! A filter that is costly to put to payloads takes turns with other work.

use std::time::Duration;

use trellis_filter::Filter;
use trellis_graph::SlotState;
use trellis_import::{BuildOptions, Shape, build_in_process};
use trellis_search::EngineRequest;
use trellis_store::Record;
use trellis_types::payload::Payload;

use crate::effort::noise;
use crate::rig::{Rig, request};
use crate::{SCHEMA, ids};

#[test]
fn a_costly_filter_gives_its_thread_up_and_stops_at_the_deadline() {
    let shape = Some(Shape { cells: 1, partitions: 1 });
    let options = BuildOptions { shape, ..BuildOptions::new(SCHEMA, 3) };
    let built = build_in_process(&options, &Vec::from_iter(0..200), &noise(0..200)).unwrap();
    let mut index = built.partitions[0].index().unwrap();
    for address in Vec::from_iter(index.graph.addresses(SlotState::Linked)) {
        let old = index.locate(address).unwrap().read().unwrap();
        let json = &format!(r#"{{"text":"{}w{}"}}"#, "word ".repeat(4000), old.id);
        let stored = Payload { id_text: "", json }.encode();
        index.replace_record(address, Record::new(old.id, old.version, &old.vector, &stored));
    }
    let banned = (0..100).map(|id| format!(r#"{{"key":"text","match":{{"text":"w{id}"}}}}"#));
    let json = format!(r#"{{"must_not":[{}]}}"#, Vec::from_iter(banned).join(","));
    let filter = Some(Filter::parse(&json, &|_| unreachable!()).unwrap().into());

    let mut rig = Rig::new(SCHEMA, &built.plan, &[index]);
    rig.slice_time = Duration::from_millis(1);
    for is_exact in [false, true] {
        let search =
            EngineRequest { filter: filter.clone(), is_exact, ..request(&noise(200..201), 100) };
        let mut with_turns = |turns| {
            let deadline = Duration::from_millis(turns);
            let answer = rig.search(EngineRequest { deadline, ..search.clone() }).unwrap();
            assert!(ids(&answer).iter().all(|&id| id >= 100));
            (answer.partial, answer.hits.len())
        };
        assert_eq!(with_turns(10_000), (false, 100));
        assert!(matches!(with_turns(50), (true, 1..50)));
    }
}
