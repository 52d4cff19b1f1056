//! Topics that are saved after the cells were made, so that no centroid stands for them.

use std::sync::Arc;
use std::time::Duration;

use trellis_filter::Filter;
use trellis_graph::{FarGroups, Graph, Router, SlotState};
use trellis_import::{BuildOptions, Plan, Shape, build_in_process};
use trellis_search::{EngineRequest, FormerLayout};
use trellis_standin::{DIM, ExactSearch};
use trellis_store::{Record, VectorIndex};
use trellis_types::payload::Payload;
use trellis_types::{CellId, FieldType, LayoutVersion, Phase, ServerId};
use trellis_vector::Space;

use crate::effort::{noise, perturbed, tell_of_groups};
use crate::rig::{COLLECTION, Rig, request};
use crate::{SCHEMA, ids};

const IMPORTED: usize = 24_000;
const TOPICS: u64 = 8;

/// `count` rows of each of the topics from `first` on, in turn.
fn rows_of_topics(first: u64, count: usize, first_noise: u64) -> Vec<f32> {
    perturbed(&noise(first..first + TOPICS).repeat(count), 2.4, first_noise)
}

fn payload(id: u64) -> Vec<u8> {
    Payload { id_text: "", json: &format!(r#"{{"seller":{}}}"#, id % 19) }.encode()
}

/// The recall for the new topics, under a filter that one row in 19 matches. If `cells_are_changing`, each
/// topic has a new cell, to which half of its rows have moved.
fn filtered_recall(cells_are_changing: bool) -> f32 {
    let rows = [rows_of_topics(0, 3000, 1000), rows_of_topics(TOPICS, 800, 100_000)].concat();
    let shape = Some(Shape { cells: 200, partitions: 32 });
    let options = BuildOptions { shape, ..BuildOptions::new(SCHEMA, 8) };
    let imported = Vec::from_iter(0..IMPORTED as u64);
    let built = build_in_process(&options, &imported, &rows[..IMPORTED * DIM]).unwrap();
    let (space, former, partitions) =
        (Space::new(SCHEMA), built.plan.router.clone(), built.partitions.len());
    let mut indexes = Vec::from_iter(built.partitions.iter().map(|at| at.index().unwrap()));
    let (mut plan, old_cells) = (Plan::clone(&built.plan), former.cell_count() as u32);
    let mut centroids =
        Vec::from_iter((0..old_cells).flat_map(|cell| former.centroid(CellId(cell))).copied());
    if cells_are_changing {
        indexes.push(VectorIndex::new(SCHEMA, Graph::new(DIM, 8)));
        plan.placement.push(vec![ServerId(9)]);
        for (cell, centre) in (old_cells..).zip(noise(TOPICS..2 * TOPICS).chunks(DIM)) {
            indexes[partitions].graph.open_cell(CellId(cell), space.point(centre));
            centroids.extend(space.point(centre));
            plan.owners.push(partitions as u32);
        }
    }
    for (id, row) in (0u64..).zip(rows.chunks(DIM)).skip(IMPORTED) {
        let (point, has_moved) =
            (space.point(row), cells_are_changing && (id / TOPICS).is_multiple_of(2));
        let cell =
            if has_moved { CellId(old_cells + (id % TOPICS) as u32) } else { former.home(&point) };
        let index = &mut indexes[plan.owners[cell.0 as usize] as usize];
        let place = index.records.append(id.into(), 1, &space.store(row).unwrap());
        let vertex = index.graph.insert(cell, &point, place);
        assert!(index.graph.link(vertex, &[]));
    }
    let with_payloads = |mut index: VectorIndex| {
        for address in Vec::from_iter(index.graph.addresses(SlotState::Linked)) {
            let old = index.locate(address).unwrap().read().unwrap();
            let stored = payload(old.id.to_integer());
            index.replace_record(address, Record::new(old.id, old.version, &old.vector, &stored));
        }
        index.with_columns(&[("seller".into(), FieldType::Integer)].into())
    };
    let mut rig = Rig::new(SCHEMA, &plan, &Vec::from_iter(indexes.into_iter().map(with_payloads)));
    if cells_are_changing {
        rig.layout.former = Some(FormerLayout::new(former, partitions));
        rig.layout.router = Arc::new(Router::of_cells(DIM, centroids, |_| false));
        rig.layout.version = LayoutVersion { generation: 1, phase: Phase::Reassigning };
        for view in rig.views.values_mut() {
            view.collections.get_mut(&COLLECTION).unwrap().layout = rig.layout.clone();
        }
    } else {
        tell_of_groups(&mut rig);
    }

    let queries = rows_of_topics(TOPICS, 10, 200_000);
    let fill = |first: u64, out: &mut [f32]| {
        out.copy_from_slice(&rows[first as usize * DIM..][..out.len()])
    };
    let exact = ExactSearch { metric: SCHEMA.metric, dim: DIM, queries: &queries, k: 10 };
    let truths = exact.run(0..(rows.len() / DIM) as u64, fill, |_, id| id % 19 == 3);
    let json = r#"{"must": {"key": "seller", "match": {"value": 3}}}"#;
    let filter = Some(Arc::new(Filter::parse(json, &|_| unreachable!()).unwrap()));
    let found = queries.chunks(DIM).zip(&truths).map(|(query, truth)| {
        let (filter, deadline) = (filter.clone(), Duration::from_secs(10));
        let answer = rig.search(EngineRequest { filter, deadline, ..request(query, 10) }).unwrap();
        assert!(!answer.partial);
        truth.iter().filter(|near| ids(&answer).contains(&near.id)).count()
    });
    found.sum::<usize>() as f32 / (10 * truths.len()) as f32
}

#[test]
fn a_filtered_search_finds_a_topic_that_came_after_the_import() {
    let recall = filtered_recall(false);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn a_filtered_search_finds_a_topic_that_is_moving_to_a_cell_of_its_own() {
    let recall = filtered_recall(true);
    assert!(recall >= 0.95, "{recall}");
}

/// They are all about as far from the centroid, so none is farther than is usual.
#[test]
fn a_partition_that_has_only_a_few_later_groups_lists_them_all() {
    let (space, centres, mut graph) = (Space::new(SCHEMA), noise(0..12), Graph::new(DIM, 8));
    graph.open_cell(CellId(0), vec![0.0; DIM]);
    let rows = Vec::from_iter(centres.chunks(DIM).flat_map(|centre| centre.repeat(300)));
    for (place, row) in (0..).zip(perturbed(&rows, 0.03, 1000).chunks(DIM)) {
        let vertex = graph.insert(CellId(0), &space.point(row), place);
        assert!(graph.link(vertex, &[]));
    }
    let router = Router::of_cells(DIM, [[0.0; DIM], [1.0; DIM]].concat(), |_| false);
    let groups = FarGroups::of(&graph, &router);
    for centre in centres.chunks(DIM) {
        assert_ne!(groups.better_than(space.scoring(), &space.point(centre), (1.0, 3.0)), []);
    }
}
