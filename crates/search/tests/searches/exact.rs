//! Exact searches, which score every vector.

use std::time::Duration;

use trellis_import::{BuildOptions, Shape, build_in_process};
use trellis_search::EngineRequest;
use trellis_standin::{DIM, exact_neighbours};
use trellis_types::{CellId, Metric, Moment, Schema};

use crate::effort::noise;
use crate::rig::{Rig, request};
use crate::{BUILT, QUERIES, ROWS, SCHEMA, ids, partition_of, replicas, rig_of};

pub fn exact(query: &[f32], k: usize) -> EngineRequest {
    EngineRequest { is_exact: true, deadline: Duration::from_secs(60), ..request(query, k) }
}

#[test]
fn an_exact_search_has_the_true_neighbours_under_every_metric_however_many_cells_there_are() {
    let (rows, queries) = (noise(0..12_000), noise(20_000..20_005));
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        let schema = Schema { metric, ..SCHEMA };
        let shape = Some(Shape { cells: 1500, partitions: 32 });
        let options = BuildOptions { shape, ..BuildOptions::new(schema, 8) };
        let built = build_in_process(&options, &Vec::from_iter(0..12_000), &rows).unwrap();
        let indexes = Vec::from_iter(built.partitions.iter().map(|p| p.index().unwrap()));
        let mut rig = Rig::new(schema, &built.plan, &indexes);
        for k in [1, 10, 1000] {
            let truths = exact_neighbours(metric, DIM, &rows, &queries, k);
            for (query, truth) in queries.chunks(DIM).zip(truths) {
                let answer = rig.search(exact(query, k)).unwrap();
                assert!(!answer.partial && answer.hits.len() == k, "{:?}", answer.trace);
                assert!(answer.trace.scanned >= 12_000 && answer.trace.handoffs() < 16);
                let mut pairs = answer.hits.iter().zip(truth);
                assert!(pairs.all(|(hit, near)| (hit.distance - near.distance).abs() < 1e-5));
            }
        }
    }
}

#[test]
fn an_exact_search_finds_a_vector_with_no_edges_in_any_cell() {
    let (mut rig, query) = (rig_of(&BUILT), &QUERIES[..DIM]);
    let cells = rig.layout.cells.len();
    for (id, cell) in (ROWS..).zip((0..cells as u32).map(CellId)) {
        for shared in replicas(&rig, partition_of(&rig, cell)) {
            let (mut index, space) = (shared.write(), &rig.layout.space);
            let place = index.records.append(id.into(), 1, &space.store(query).unwrap());
            let vertex = index.graph.insert(cell, &space.point(query), place);
            index.graph.link(vertex, &[]);
        }
    }
    let answer = rig.search(exact(query, cells)).unwrap();
    assert_eq!((ids(&answer), answer.partial), (Vec::from_iter((ROWS..).take(cells)), false));
}

#[test]
fn an_exact_search_is_partial_without_any_one_partition_or_the_time_for_all() {
    let query = &QUERIES[..DIM];
    for lost in rig_of(&BUILT).layout.partitions.iter().map(|placement| placement.id) {
        let mut rig = rig_of(&BUILT);
        replicas(&rig, lost).for_each(|shared| shared.set_lease_until(Moment::ZERO));
        let answer = rig.search(exact(query, 10)).unwrap();
        assert_eq!((answer.hits.len(), answer.missing_partitions), (10, vec![lost]));
    }
    let mut rig = rig_of(&BUILT);
    rig.queue_time = Duration::from_secs(29);
    let answer = rig.search(exact(query, 10)).unwrap();
    assert!(answer.partial && answer.hits.len() == 10);
}
