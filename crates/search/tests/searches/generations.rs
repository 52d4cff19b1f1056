//! Searches while vectors are reassigned from one generation's cells to the next's.

use std::sync::Arc;

use trellis_graph::{Graph, Router};
use trellis_import::Plan;
use trellis_search::{Answer, EngineRequest, FormerLayout};
use trellis_standin::{DIM, exact_neighbours};
use trellis_store::VectorIndex;
use trellis_types::{CellId, LayoutVersion, Metric, PartitionId, Phase, ServerId};
use trellis_vector::{Space, squared_distance};

use crate::effort::{noise, perturbed};
use crate::exact::exact;
use crate::rig::{COLLECTION, Rig, request};
use crate::{
    BUILT, QUERIES, ROWS, SCHEMA, build, home_partition, ids, queries, replicas,
    rig_between_generations, rig_of,
};

#[test]
fn a_vector_is_found_in_either_home_even_through_a_server_that_has_not_heard_of_the_new_one() {
    let mut rig = rig_between_generations(3, &[2, 3]);
    for (id, vector) in (0..2).zip(queries()) {
        for server in (1..=3).map(ServerId) {
            let answer = rig.search_via(server, request(vector, 1)).unwrap();
            assert_eq!((ids(&answer), answer.partial), (vec![id], false), "through {server}");
        }
    }
}

#[test]
fn a_search_is_partial_if_no_holder_of_its_home_knows_where_vectors_have_gone() {
    let mut rig = rig_between_generations(3, &[3]);
    for server in (1..=3).map(ServerId) {
        let answer = rig.search_via(server, request(queries().nth(1).unwrap(), 1)).unwrap();
        assert_eq!(answer.missing_partitions, [PartitionId(1)], "through {server}");
    }
}

#[test]
fn a_search_that_cannot_begin_names_both_of_its_homes() {
    let mut rig = rig_between_generations(3, &[1, 2, 3]);
    rig.views.values_mut().for_each(|view| view.loads.clear());
    let answer = rig.search_via(ServerId(1), request(&QUERIES[..DIM], 1)).unwrap();
    assert_eq!(answer.missing_partitions, [PartitionId(1), PartitionId(2)]);
}

/// Sifts for vector `id`, while the servers in `down` are. Cell 0 is being retired in favour of cell
/// 2, and cell 1 is far away. Cell n holds id n, and is partition n + 1 on server n + 1.
fn sift_between_generations(id: usize, down: &[u32]) -> Answer {
    let space = Space::new(SCHEMA);
    let index = |(cell, vector): (u32, &[f32])| {
        let mut index = VectorIndex::new(SCHEMA, Graph::new(DIM, 8));
        index.generation = 1;
        let place = index.records.append(u64::from(cell).into(), 1, &space.store(vector).unwrap());
        index.graph.insert(CellId(cell), &space.point(vector), place);
        index
    };
    let indexes: Vec<VectorIndex> = (0..3).zip(queries()).map(index).collect();
    let centroids = [[0.0; DIM], [1e3; DIM], [0.0; DIM]];
    let former = Arc::new(Router::of_cells(DIM, centroids[..2].concat(), |_| false));
    let placement = (1..=3).map(|server| vec![ServerId(server)]).collect();
    let plan = Plan { router: former.clone(), owners: vec![0, 1], placement };
    let mut rig = Rig::new(SCHEMA, &plan, &indexes);
    for view in rig.views.values_mut() {
        view.loads.retain(|server, _| !down.contains(&server.0));
        let layout = &mut view.collections.get_mut(&COLLECTION).unwrap().layout;
        layout.former = Some(FormerLayout::new(former.clone(), 2));
        layout.router = Arc::new(Router::of_cells(DIM, centroids.concat(), |cell| cell.0 == 0));
        layout.cells = [0, 1, 2].into();
        layout.version = LayoutVersion { generation: 1, phase: Phase::Reassigning };
    }
    let shadow = EngineRequest { is_shadow: true, ..request(queries().nth(id).unwrap(), 1) };
    rig.search_via(ServerId(1), shadow).unwrap()
}

#[test]
fn a_sifting_goes_on_to_the_new_home_when_another_cell_is_out_of_reach() {
    let answer = sift_between_generations(2, &[2]);
    assert_eq!((ids(&answer), answer.missing_partitions), (vec![2], vec![PartitionId(2)]));
}

#[test]
fn a_sifting_names_a_new_home_that_is_out_of_reach() {
    let missing = sift_between_generations(2, &[2, 3]).missing_partitions;
    assert_eq!(missing, [PartitionId(2), PartitionId(3)]);
    // This one finds its own vector in the old home, and so sifts nothing more.
    assert_eq!(sift_between_generations(0, &[3]).missing_partitions, [PartitionId(3)]);
}

/// Only server 1 has heard that server 2's partition is to get cell 1.
#[test]
fn an_exact_search_passes_over_a_cell_that_is_only_being_prepared() {
    let (space, vector) = (Space::new(SCHEMA), &QUERIES[..DIM]);
    let mut indexes = [(); 2].map(|()| VectorIndex::new(SCHEMA, Graph::new(DIM, 8)));
    let place = indexes[0].records.append(7.into(), 1, &space.store(vector).unwrap());
    indexes[0].graph.insert(CellId(0), &space.point(vector), place);
    let placement = vec![vec![ServerId(1)], vec![ServerId(2)]];
    let plan = Plan { router: Arc::new(Router::single(DIM)), owners: vec![0], placement };
    let mut rig = Rig::new(SCHEMA, &plan, &indexes);
    let view = rig.views.get_mut(&ServerId(1)).unwrap();
    let layout = &mut view.collections.get_mut(&COLLECTION).unwrap().layout;
    layout.former = Some(FormerLayout::new(plan.router.clone(), 2));
    layout.router = Arc::new(Router::of_cells(DIM, [[0.0; DIM], [1.0; DIM]].concat(), |_| false));
    layout.cells = [0, 1].into();
    layout.version = LayoutVersion { generation: 1, phase: Phase::Preparing };
    let answer = rig.search_via(ServerId(1), exact(&QUERIES[DIM..2 * DIM], 1)).unwrap();
    assert_eq!((ids(&answer), answer.partial), (vec![7], false));
}

/// Half of a dense group has left an ordinary cell for a new one on another server. No edge leads from
/// one half to the other, and no list names the new cell.
#[test]
fn both_halves_of_a_group_are_found_while_it_moves_to_a_cell_of_its_own() {
    let clusters = Vec::from_iter(noise(0..20).iter().map(|x| 2.0 * x));
    let mut rows = perturbed(&clusters.repeat(800), 2.8, 1000);
    let (built, centre) = (build(&rows), rows[..DIM].to_vec());
    let group = perturbed(&centre.repeat(1000), 0.8, 50_000);
    let (space, former) = (Space::new(SCHEMA), built.plan.router.clone());
    let (new_cell, partitions) = (CellId(former.cell_count() as u32), built.partitions.len());

    let mut indexes = Vec::from_iter(built.partitions.iter().map(|p| p.index().unwrap()));
    indexes.push(VectorIndex::new(SCHEMA, Graph::new(DIM, 8)));
    indexes[partitions].graph.open_cell(new_cell, space.point(&centre));
    let mut plan = Plan::clone(&built.plan);
    plan.owners.push(partitions as u32);
    plan.placement.push(vec![ServerId(9)]);
    for (id, row) in (16_000..).zip(group.chunks(DIM)) {
        let point = space.point(row);
        let cell = if id % 2 == 0 { new_cell } else { former.home(&point) };
        let index = &mut indexes[plan.owners[cell.0 as usize] as usize];
        let place = index.records.append(id.into(), 1, &space.store(row).unwrap());
        index.graph.insert(cell, &point, place);
    }
    let old = (0..new_cell.0).flat_map(|cell| former.centroid(CellId(cell))).copied();
    let router =
        Arc::new(Router::of_cells(DIM, old.chain(space.point(&centre)).collect(), |_| false));
    let mut rig = Rig::new(SCHEMA, &plan, &indexes);
    for view in rig.views.values_mut() {
        let layout = &mut view.collections.get_mut(&COLLECTION).unwrap().layout;
        layout.former = Some(FormerLayout::new(former.clone(), partitions));
        layout.router = router.clone();
        layout.version = LayoutVersion { generation: 1, phase: Phase::Reassigning };
    }

    rows.extend(group);
    let towards = clusters.iter().zip(&centre).map(|(from, to)| from + 0.3 * (to - from));
    let beside = perturbed(&Vec::from_iter(towards).repeat(20), 1.0, 60_000);
    let truths = exact_neighbours(Metric::L2, DIM, &rows, &beside, 100);
    for (query, truth) in beside.chunks(DIM).zip(truths) {
        let answer = rig.search(request(query, 100)).unwrap();
        let found = truth.iter().filter(|near| ids(&answer).contains(&near.id)).count();
        assert!(!answer.partial && found >= 95, "{found} were found");
    }
}

/// A replica applies its log whether or not its server has loaded the router that the log is up to.
#[test]
fn a_search_passes_over_fresh_vertices_in_cells_that_its_server_has_not_heard_of() {
    let mut rig = rig_of(&BUILT);
    let new_cell = CellId(rig.layout.cells.len() as u32);
    for replica in rig.layout.partitions.iter().flat_map(|placement| replicas(&rig, placement.id)) {
        let mut index = replica.write();
        for (id, vector) in (1 << 40..).zip(queries().skip(1)) {
            let place =
                index.records.append(id.into(), 1, &rig.layout.space.store(vector).unwrap());
            index.graph.insert(new_cell, &rig.layout.space.point(vector), place);
        }
    }
    assert_eq!(rig.search(request(&QUERIES[..DIM], 10)).unwrap().hits.len(), 10);
}

/// A revived partition has vectors whose homes are now in other partitions, and no edge leads to them.
#[test]
fn every_search_looks_through_a_partition_with_misplaced_vectors_or_is_partial() {
    let mut rig = rig_of(&BUILT);
    let revived = rig.layout.partitions[0].id;
    let is_elsewhere = |vector: &&[f32]| home_partition(&rig, vector) != revived;
    let misplaced = Vec::from_iter((ROWS..).zip(queries().filter(is_elsewhere).take(30)));
    for replica in replicas(&rig, revived) {
        let mut index = replica.write();
        for &(id, vector) in &misplaced {
            let point = rig.layout.space.point(vector);
            let away = |&cell: &CellId| squared_distance(rig.layout.router.centroid(cell), &point);
            let cell = index.graph.cells().into_iter().min_by_key(|cell| away(cell).to_bits());
            let place =
                index.records.append(id.into(), 1, &rig.layout.space.store(vector).unwrap());
            let vertex = index.graph.insert(cell.unwrap(), &point, place);
            index.graph.link(vertex, &[]);
        }
    }
    for replica in rig.layout.partitions.iter().flat_map(|placement| replicas(&rig, placement.id)) {
        replica.write().misplaced = [(revived, 0)].into();
    }
    for &(id, vector) in &misplaced {
        let noisy = Vec::from_iter(vector.iter().map(|x| x * 1.01));
        let shadow = EngineRequest { is_shadow: true, ..request(vector, 1) };
        for request in [request(vector, 1), request(&noisy, 1), shadow] {
            let answer = rig.search(request).unwrap();
            assert_eq!((ids(&answer), answer.partial), (vec![id], false));
        }
    }
    replicas(&rig, revived).for_each(|replica| replica.set_withheld(true));
    for &(_, vector) in &misplaced {
        assert_eq!(rig.search(request(vector, 1)).unwrap().missing_partitions, [revived]);
    }
}

/// Only the partition itself has the mark, and a shadow search sifts from its first holder on.
#[test]
fn a_sifting_looks_through_a_resumed_partition_that_it_reaches_later() {
    let space = Space::new(SCHEMA);
    let mut indexes = vec![VectorIndex::new(SCHEMA, Graph::new(DIM, 8)); 2];
    for (cell, vector) in (0..3).zip(queries()) {
        let index = &mut indexes[cell.min(1) as usize];
        let place = index.records.append(u64::from(cell).into(), 1, &space.store(vector).unwrap());
        index.graph.insert(CellId(cell), &space.point(vector), place);
    }
    indexes[1].misplaced = [(PartitionId(2), 0)].into();
    let centroids = [[0.0; DIM], [1.0; DIM], [1.0; DIM]].concat();
    let router = Arc::new(Router::of_cells(DIM, centroids, |cell| cell.0 == 2));
    let placement = vec![vec![ServerId(1)], vec![ServerId(2)]];
    let mut rig = Rig::new(SCHEMA, &Plan { router, owners: vec![0, 1, 1], placement }, &indexes);
    let shadow = EngineRequest { is_shadow: true, ..request(queries().nth(2).unwrap(), 1) };
    let answer = rig.search_via(ServerId(1), shadow).unwrap();
    assert_eq!((ids(&answer), answer.partial), (vec![2], false));
}
