//! What a search finds when nothing is wrong.

use std::collections::BTreeSet;

use trellis_graph::{Neighbour, SlotState};
use trellis_search::EngineRequest;
use trellis_standin::{DIM, exact_neighbours};
use trellis_store::SlotSet;
use trellis_types::{Address, CellId, Metric, Moment, PartitionId, ServerId};
use trellis_vector::squared_distance;

use crate::rig::{Rig, request};
use crate::{
    BASE, BUILT, QUERIES, ROWS, build, home_partition, ids, insert, partition_of, queries, recall,
    replicas, rig_of,
};

#[test]
fn passing_the_baton_finds_the_neighbours_that_one_server_lacks() {
    let mut rig = rig_of(&BUILT);
    for k in [1, 10, 100] {
        let answers: Vec<_> =
            queries().map(|query| rig.search(request(query, k)).unwrap()).collect();
        assert!(recall(&answers, k) >= 0.95, "k = {k}: {}", recall(&answers, k));
        for answer in &answers {
            assert!(!answer.partial && answer.hits.is_sorted_by_key(|hit| hit.distance));
            assert_eq!(ids(answer).into_iter().collect::<BTreeSet<_>>().len(), k);
        }
    }
    for (server, view) in &mut rig.views {
        view.loads.retain(|up, _| up == server);
    }
    let answers: Vec<_> = queries().map(|query| rig.search(request(query, 10)).unwrap()).collect();
    assert!(answers.iter().all(|answer| answer.trace.handoffs() == 0));
    assert!(recall(&answers, 10) < 0.9);
}

#[test]
fn a_vertex_with_no_edges_is_found_by_its_own_vector_through_every_server() {
    let mut rig = rig_of(&BUILT);
    for (id, query) in (ROWS..).zip(queries().take(20)) {
        let outlier: Vec<f32> = query.iter().map(|x| x * (id % 5 * 40 + 1) as f32).collect();
        let address = insert(&rig, id, 1, &outlier);
        // Once it is linked to nothing, the vertex is not even scanned as a fresh one.
        replicas(&rig, home_partition(&rig, &outlier)).for_each(|shared| {
            shared.write().graph.link(address, &[]);
        });
        for server in 1..=8 {
            let narrow = EngineRequest { beam: Some(1), ..request(&outlier, 1) };
            assert_eq!(ids(&rig.search_via(ServerId(server), narrow).unwrap()), [id]);
        }
    }
}

#[test]
fn an_exact_match_is_found_among_vectors_whose_codes_are_the_same() {
    let mut rig = rig_of(&BUILT);
    let nudged = |id: u64| {
        let mut vector = QUERIES[..DIM].to_vec();
        vector[0] += 1e-6 * (id - ROWS) as f32;
        vector
    };
    (ROWS..ROWS + 1000).for_each(|id| _ = insert(&rig, id, 1, &nudged(id)));
    for id in (ROWS..ROWS + 1000).step_by(97) {
        assert_eq!(ids(&rig.search(request(&nudged(id), 1)).unwrap()), [id]);
    }
}

#[test]
fn tombstones_do_not_crowd_out_the_living() {
    let mut rig = rig_of(&BUILT);
    for placement in &rig.layout.partitions {
        for shared in replicas(&rig, placement.id) {
            let mut index = shared.write();
            let addresses: Vec<Address> = index.graph.addresses(SlotState::Linked).collect();
            for address in addresses {
                if index.locate(address).unwrap().read().unwrap().id.to_integer() % 500 != 0 {
                    index.graph.tombstone(address);
                }
            }
        }
    }
    let answer = rig.search(request(&QUERIES[..DIM], 10)).unwrap();
    assert!(!answer.partial && answer.hits.len() == 10);
    assert!(ids(&answer).iter().all(|id| id % 500 == 0));
}

#[test]
fn asking_for_more_than_there_is_returns_everything() {
    let mut rig = rig_of(&build(&BASE[..900 * DIM]));
    let answer = rig.search(request(&QUERIES[..DIM], 1000)).unwrap();
    assert_eq!((answer.hits.len(), answer.partial), (900, false));
}

#[test]
fn linking_chooses_edges_to_near_points_in_several_partitions_and_plans_the_edges_back() {
    let mut rig = rig_of(&BUILT);
    let query = &QUERIES[..DIM];
    let (vertex, point) = (insert(&rig, ROWS, 1, query), rig.layout.space.point(query));
    let edges = rig.link_via(ServerId(1), vertex, point.clone()).unwrap();
    let neighbours = Vec::from_iter(edges.iter().map(|edge| edge.neighbour));

    assert!(edges.iter().filter_map(|edge| edge.back_edge?).count() > 5, "{edges:?}");
    assert_eq!(neighbours.len(), trellis_graph::DEFAULT_MAX_DEGREE);
    assert!(neighbours.iter().all(|neighbour| neighbour.address != vertex));
    let partition = |address: Address| rig.layout.cells[address.cell.0 as usize];
    assert!(neighbours.iter().any(|neighbour| partition(neighbour.address) != partition(vertex)));
    let nearest = exact_neighbours(Metric::L2, DIM, &BASE, query, 1)[0][0].distance;
    let found = neighbours[0].distance;
    assert!((found / nearest - 1.0).abs() < 0.1, "{found} against {nearest}");
}

#[test]
fn linking_tells_a_vertex_that_is_alone_from_a_search_that_failed() {
    let mut rig = rig_of(&build(&BASE[..DIM]));
    let point = rig.layout.space.point(&BASE[..DIM]);
    let vertex = Address { cell: rig.layout.router.home(&point), slot: 0 };
    let via = rig.layout.partitions[0].servers[0];
    assert!(rig.link_via(via, vertex, point.clone()).is_some_and(|found| found.is_empty()));

    let partition = partition_of(&rig, vertex.cell);
    replicas(&rig, partition).for_each(|replica| replica.set_lease_until(Moment::ZERO));
    assert!(rig.link_via(via, vertex, point.clone()).is_none());
}

#[test]
fn a_revoked_edge_is_followed_neither_on_its_own_server_nor_after_a_hand_off() {
    for shares_server in [true, false] {
        let mut rig = rig_of(&BUILT);
        let query = &QUERIES[..DIM];
        let (vertex, point) = (insert(&rig, ROWS, 1, query), rig.layout.space.point(query));
        let from = partition_of(&rig, vertex.cell);
        let via = rig.layout.servers_of(from)[0];
        // The slot's new tenant is near the query, but only the edges of `from` lead to it.
        let suits = |&cell: &CellId| {
            let owner = partition_of(&rig, cell);
            let has_from = |server| rig.layout.servers_of(from).contains(server);
            let is_apart = !rig.layout.servers_of(owner).iter().any(has_from);
            let is_beside = owner != from && rig.layout.servers_of(owner).contains(&via);
            if shares_server { is_beside } else { is_apart }
        };
        let away = |&cell: &CellId| squared_distance(rig.layout.router.centroid(cell), &point);
        let cells = (0..rig.layout.cells.len() as u32).map(CellId).filter(suits);
        let cell = cells.min_by_key(|cell| away(cell).to_bits()).unwrap();
        let (owner, stored) = (partition_of(&rig, cell), rig.layout.space.store(query).unwrap());
        let tenants = replicas(&rig, owner).map(|shared| {
            let mut index = shared.write();
            let place = index.records.append((ROWS + 1).into(), 1, &stored);
            let tenant = index.graph.insert(cell, &point, place);
            index.graph.link(tenant, &[]);
            tenant
        });
        let tenant = tenants.last().unwrap();
        for shared in replicas(&rig, from) {
            let graph = &mut shared.write().graph;
            for source in Vec::from_iter(graph.addresses(SlotState::Linked)) {
                graph.link(source, &[Neighbour { address: tenant, distance: 0.0 }]);
            }
        }
        let is_found_if_revoked_for = |rig: &mut Rig, partition| {
            let mut slots = SlotSet::default();
            slots.add(&[tenant]);
            for shared in replicas(rig, owner) {
                shared.write().revoked = [(partition, slots.clone())].into_iter().collect();
            }
            let wide = EngineRequest { beam: Some(64), ..request(query, 10) };
            rig.search_via(via, wide).unwrap().hits.iter().any(|hit| hit.id == ROWS + 1)
        };
        assert!(is_found_if_revoked_for(&mut rig, PartitionId(u32::MAX)), "{shares_server}");
        assert!(!is_found_if_revoked_for(&mut rig, from), "shares a server: {shares_server}");
    }
}

/// The worst case: partitions that answer searches but cannot commit, while the others reuse every slot.
#[test]
fn recall_holds_while_a_third_of_the_partitions_have_all_their_edges_to_the_others_revoked() {
    let mut rig = rig_of(&BUILT);
    let all = Vec::from_iter(rig.layout.partitions.iter().map(|placement| placement.id));
    let (lost, others) = all.split_at(all.len() / 3);
    for shared in others.iter().flat_map(|&owner| replicas(&rig, owner)) {
        let (mut index, mut slots) = (shared.write(), SlotSet::default());
        slots.add(&Vec::from_iter(index.graph.addresses(SlotState::Linked)));
        index.revoked = lost.iter().map(|&partition| (partition, slots.clone())).collect();
    }
    for k in [1, 10, 100] {
        let answers = Vec::from_iter(queries().map(|query| rig.search(request(query, k)).unwrap()));
        assert!(recall(&answers, k) >= 0.95, "k = {k}: {}", recall(&answers, k));
        assert!(answers.iter().all(|answer| !answer.partial));
    }
}

#[test]
fn batons_and_results_are_encoded_once() {
    let mut rig = rig_of(&BUILT);
    queries().for_each(|query| _ = rig.search(request(query, 10)).unwrap());
    assert!(rig.messages_sent > 100);
    assert_eq!(rig.encoded_twice, 0);
}
