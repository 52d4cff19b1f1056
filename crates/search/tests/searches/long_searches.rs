//! Searches during which more vectors leave a partition than its replicas keep pointers for.

use std::time::Duration;

use trellis_import::{BuildOptions, Shape, build_in_process};
use trellis_search::{Answer, EngineRequest};
use trellis_standin::DIM;
use trellis_store::ForwardingPointer;
use trellis_types::{Address, PartitionId, ServerId};

use crate::rig::{Rig, request};
use crate::{
    BASE, BUILT, ROWS, SCHEMA, home_partition, ids, insert, pointer_to, queries, replicas, rig_of,
    supersede,
};

const VIA: ServerId = ServerId(1);
/// An archive has room for about so many pointers.
const ARCHIVED: usize = (512 << 10) / (4 * DIM + size_of::<ForwardingPointer>());

/// Leaves `count` pointers, which expire at once.
fn churn(rig: &Rig, from: PartitionId, to: Address, count: usize) {
    let pointer = pointer_to(rig, from, to);
    for shared in replicas(rig, from) {
        (0..count).for_each(|_| shared.forwarding_pointers.leave(pointer.clone()));
        shared.set_applied(pointer.left_at.index);
        shared.forwarding_pointers.date(rig.now);
        shared.forwarding_pointers.date(rig.now + Duration::from_secs(2));
    }
}

/// Makes an exact search. During its first visit the nearest id moves to the query's home. During each
/// visit that reads records, `moves(visit)` other vectors leave every partition, and the holder seems the busiest server.
fn search_amid(mut rig: Rig, query: &[f32], moves: impl Fn(u64) -> usize) -> Answer {
    let home = home_partition(&rig, query);
    let old = queries().find(|old| home_partition(&rig, old) != home).unwrap();
    let mut old = Some(insert(&rig, ROWS, 1, old));
    let mut far = BASE.chunks(DIM).map(|row| Vec::from_iter(row.iter().map(|x| 3.0 * x)));
    let far = insert(&rig, ROWS + 1, 1, &far.find(|at| home_partition(&rig, at) == home).unwrap());

    rig.stalled_reads = Some(Vec::new());
    let deadline = Duration::from_secs(60);
    let ticket = rig.begin(VIA, EngineRequest { is_exact: true, deadline, ..request(query, 10) });
    let (mut visits, mut was_reading) = (0, false);
    while !rig.is_answered(VIA, ticket) {
        let is_reading = rig.stalled_reads.iter().flatten().next().is_some();
        if !std::mem::replace(&mut was_reading, is_reading) && is_reading {
            visits += 1;
            let holder = rig.stalled_reads.as_ref().unwrap()[0].0;
            for (&server, load) in rig.views.values_mut().flat_map(|view| &mut view.loads) {
                *load = f32::from(server == holder);
            }
            old.take().inspect(|&old| supersede(&rig, old, insert(&rig, ROWS, 2, query)));
            rig.layout.partitions.iter().for_each(|from| churn(&rig, from.id, far, moves(visits)));
        }
        rig.step();
    }
    let answer = rig.take_answer(VIA, ticket).unwrap();
    println!("{visits} visits {:?}", answer.trace);
    assert!(answer.partial || ids(&answer)[0] == ROWS, "{answer:?}");
    answer
}

/// Each server has every partition.
fn three_servers() -> impl Fn() -> Rig {
    let shape = Some(Shape { cells: 64, partitions: 8 });
    let options = BuildOptions { shape, ..BuildOptions::new(SCHEMA, 3) };
    let built = build_in_process(&options, &Vec::from_iter(0..ROWS), &BASE).unwrap();
    move || rig_of(&built)
}

#[test]
fn a_search_that_needs_only_one_server_is_full_amid_steady_moves() {
    let rig = three_servers();
    for query in queries().take(5) {
        assert!(!search_amid(rig(), query, |_| ARCHIVED * 3 / 4).partial);
    }
}

#[test]
fn a_search_is_partial_if_pointers_keep_going_before_it_has_seen_them() {
    let rig = three_servers();
    for query in queries().take(5) {
        assert!(search_amid(rig(), query, |visit| ARCHIVED * 2 * usize::from(visit > 1)).partial);
    }
}

#[test]
fn a_search_starts_over_after_a_burst_of_moves() {
    for query in queries().take(5) {
        let burst = |visit| ARCHIVED * 2 * usize::from(visit == 1);
        assert!(!search_amid(rig_of(&BUILT), query, burst).partial);
    }
}

#[test]
#[should_panic(expected = "known issue 225")]
fn known_issue_225_a_search_of_several_servers_is_full_amid_steady_moves() {
    let answer = search_amid(rig_of(&BUILT), queries().next().unwrap(), |_| ARCHIVED * 3 / 4);
    assert!(!answer.partial, "known issue 225");
}
