//! Searches while vectors are reassigned from one generation's cells to the next's.

use trellis_standin::DIM;
use trellis_types::{CellId, PartitionId, ServerId};

use crate::rig::request;
use crate::{BUILT, QUERIES, ids, queries, replicas, rig_between_generations, rig_of};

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

/// A replica applies its log whether or not its server has loaded the router that the log is up to.
#[test]
fn a_search_passes_over_fresh_vertices_in_cells_that_its_server_has_not_heard_of() {
    let mut rig = rig_of(&BUILT);
    let new_cell = CellId(rig.layout.cells.len() as u32);
    for replica in rig.layout.partitions.iter().flat_map(|placement| replicas(&rig, placement.id)) {
        let mut index = replica.write();
        for (id, vector) in (1 << 40..).zip(queries().skip(1)) {
            let place = index.records.append(id, 1, &rig.layout.space.store(vector).unwrap());
            index.graph.insert(new_cell, &rig.layout.space.point(vector), place);
        }
    }
    assert_eq!(rig.search(request(&QUERIES[..DIM], 10)).unwrap().hits.len(), 10);
}
