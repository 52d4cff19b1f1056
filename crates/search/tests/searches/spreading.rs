//! Filtered searches while all vectors are reassigned between a few wide cells and many narrow ones.

use std::sync::Arc;
use std::time::Duration;

use trellis_filter::Filter;
use trellis_graph::{Graph, Router};
use trellis_import::Plan;
use trellis_search::{EngineRequest, FormerLayout};
use trellis_standin::ExactSearch;
use trellis_store::{Record, VectorIndex};
use trellis_types::payload::Payload;
use trellis_types::{CellId, FieldType, LayoutVersion, Phase, Schema, ServerId};
use trellis_vector::Space;

use crate::rig::{COLLECTION, Rig, request};
use crate::unfitted::normal;
use crate::{SCHEMA, ids};

const DIM: usize = 32;
const ROWS: u64 = 12_000;
/// Each generation has so many partitions, each on a server of its own.
const PARTITIONS: u32 = 4;

/// Rows whose first axis is much the widest.
fn stretched(count: usize, stream: u64) -> Vec<f32> {
    let mut rows = normal(count * DIM, stream);
    rows.iter_mut().step_by(DIM).for_each(|x| *x *= 20.0);
    rows
}

/// The recall under a filter that matches the 4% that are farthest along that axis, once `moved` rows in ten have gone
/// from the former cells to the new ones.
fn recall(former_cells: usize, new_cells: usize, moved: u64) -> f32 {
    let (schema, rows) = (Schema { dim: DIM, ..SCHEMA }, stretched(ROWS as usize, 0));
    let (space, is_match) = (Space::new(schema), |id: u64| rows[id as usize * DIM] > 35.0);
    let points = Vec::from_iter(rows.chunks(DIM).flat_map(|row| space.point(row)));
    let [former, new] = [former_cells, new_cells].map(|cells| Router::train(DIM, &points, cells));
    let cells = |router: &Router| (0..router.cell_count() as u32).map(CellId);
    let centroids = [&former, &new].map(|it| cells(it).flat_map(|at| it.centroid(at).to_vec()));
    let is_former = |cell: CellId| (cell.0 as usize) < former.cell_count();
    let router = Router::of_cells(DIM, centroids.into_iter().flatten().collect(), is_former);
    let owner = |cell: CellId| cell.0 % PARTITIONS + if is_former(cell) { 0 } else { PARTITIONS };

    let mut indexes = vec![VectorIndex::new(schema, Graph::new(DIM, 8)); 2 * PARTITIONS as usize];
    for cell in cells(&router) {
        indexes[owner(cell) as usize].graph.open_cell(cell, router.centroid(cell).to_vec());
    }
    for (id, (row, point)) in (0..).zip(rows.chunks(DIM).zip(points.chunks(DIM))) {
        let cell = if id % 10 < moved { router.home(point) } else { former.home(point) };
        let (index, stored) = (&mut indexes[owner(cell) as usize], space.store(row).unwrap());
        let place = index.records.append(id.into(), 1, &stored);
        let vertex = index.graph.insert(cell, point, place);
        assert!(index.graph.link(vertex, &[]));
        let json = &format!(r#"{{"far":{}}}"#, u8::from(is_match(id)));
        let payload = Payload { id_text: "", json }.encode();
        index.replace_record(vertex, Record::new(id.into(), 1, &stored, &payload));
    }
    let fields = [("far".into(), FieldType::Integer)].into();
    let mut indexes = Vec::from_iter(indexes.into_iter().map(|index| index.with_columns(&fields)));
    indexes.iter_mut().for_each(|index| index.generation = 1);
    let owners = cells(&router).map(owner).collect();
    let placement = (1..=2 * PARTITIONS).map(|server| vec![ServerId(server)]).collect();
    let mut rig = Rig::new(schema, &Plan { router: Arc::new(router), owners, placement }, &indexes);
    rig.layout.former = Some(FormerLayout::new(Arc::new(former), PARTITIONS as usize));
    rig.layout.version = LayoutVersion { generation: 1, phase: Phase::Reassigning };
    for view in rig.views.values_mut() {
        view.collections.get_mut(&COLLECTION).unwrap().layout = rig.layout.clone();
    }

    let queries = stretched(40, 1);
    let fill = |first: u64, out: &mut [f32]| {
        out.copy_from_slice(&rows[first as usize * DIM..][..out.len()])
    };
    let exact = ExactSearch { metric: schema.metric, dim: DIM, queries: &queries, k: 10 };
    let truths = exact.run(0..ROWS, fill, |_, id| is_match(id));
    let json = r#"{"must": {"key": "far", "match": {"value": 1}}}"#;
    let filter = Some(Arc::new(Filter::parse(json, &|_| unreachable!()).unwrap()));
    let found = queries.chunks(DIM).zip(&truths).map(|(query, truth)| {
        let (filter, deadline) = (filter.clone(), Duration::from_secs(10));
        let answer = rig.search(EngineRequest { filter, deadline, ..request(query, 10) }).unwrap();
        assert!(!answer.partial, "{:?}", answer.trace);
        truth.iter().filter(|near| ids(&answer).contains(&near.id)).count()
    });
    found.sum::<usize>() as f32 / (10 * truths.len()) as f32
}

#[test]
fn far_matches_are_found_while_a_new_collection_spreads() {
    let recall = recall(1, 100, 8);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn far_matches_are_found_while_narrow_cells_are_merged() {
    let recall = recall(300, 1, 8);
    assert!(recall >= 0.95, "{recall}");
}
