//! Slabs: their bytes, their memory, and their limits.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use rand::SeedableRng;
use rand::rngs::StdRng;
use trellis_graph::{
    BuiltVertex, DEFAULT_MAX_DEGREE, EdgeRef, Graph, Neighbour, Radius, SLAB_SLOTS, Slab,
    build_cell,
};
use trellis_types::{Address, CellId};
use trellis_vector::{Scoring, squared_distance};

use crate::{CELL, near, reclaim};

/// A cell of vertices on a line, each with the edges that `neighbours` gives for its slot.
fn line(vertices: u32, neighbours: impl Fn(u32) -> Vec<Address>) -> Graph {
    let lists: Vec<_> = (0..vertices).map(|slot| ([slot as f32], neighbours(slot), slot)).collect();
    let vertices: Vec<BuiltVertex> = (lists.iter())
        .map(|(point, neighbours, place)| BuiltVertex { point, neighbours, place: *place })
        .collect();
    let mut graph = Graph::new(1, 4);
    graph.put_cell(CELL, build_cell(CELL, 4, &vertices));
    graph
}

#[test]
fn a_bulk_cell_keeps_its_vertices_in_order_across_slabs() {
    let edges = |slot: u32| vec![Address { cell: CellId(slot % 7), slot: 3 * slot }];
    let graph = line(5000, edges);
    assert_eq!(graph.slabs(CELL).len(), 2);
    for slot in 0..5000 {
        let address = Address { cell: CELL, slot };
        assert_eq!(graph.place(address), Some(slot));
        assert_eq!(graph.neighbours(address).collect::<Vec<_>>(), edges(slot));
    }
}

#[test]
fn a_bulk_slab_needs_no_other_anchor_unless_one_point_could_be_worked_out_from_its_mean() {
    let needs_others = |count: u32, last: f32| {
        let spread = |n: u32| [n * 7919 % 1009, n * 104_729 % 997].map(|x| x as f32 / 7.0);
        let points = Vec::from_iter((1..count).map(spread).chain([[last; 2]]));
        let vertex = |point| BuiltVertex { point, neighbours: &[], place: 0 };
        let vertices = Vec::from_iter(points.iter().map(|point| vertex(&point[..])));
        build_cell(CELL, 4, &vertices)[0].next_anchors().is_some()
    };
    let cases = [(1000, 0.3), (20, 0.3), (1000, 30_000.3)];
    assert_eq!(cases.map(|(count, last)| needs_others(count, last)), [false, true, true]);
}

#[test]
fn a_slab_keeps_every_edge_however_many_slabs_they_lead_to() {
    let edges = |slot: u32| Vec::from_iter((1..=4).map(|nth| abroad(4 * slot + nth)));
    let graph = line(4096, edges);
    let slab = Slab::from_bytes(&graph.slabs(CELL)[0].to_bytes()).unwrap();
    assert_eq!(slab.dictionary().len(), 4 * 4096);
    assert!((0..4096).all(|slot| slab.neighbours(slot).eq(edges(slot as u32))));
}

#[test]
fn edges_lead_to_any_cell_and_to_any_slab_of_it() {
    let cells = [5, (1 << 24) - 1, 1 << 24, u32::MAX - 1];
    let edges = |slot: u32| {
        Vec::from(cells.map(|cell| Address { cell: CellId(cell), slot: (120 + slot % 16) * 4097 }))
    };
    let mut graph = line(10, edges);
    for slot in 10..40 {
        let vertex = graph.insert(CELL, &[slot as f32], slot);
        let edges = edges(slot).into_iter().map(|address| Neighbour { address, distance: 1.0 });
        graph.link(vertex, &Vec::from_iter(edges));
    }
    let built = &*graph.slabs(CELL)[0];
    for slab in [built, &Slab::from_bytes(&built.to_bytes()).unwrap()] {
        assert_eq!(slab.dictionary().len(), 16 * cells.len());
        assert!((0..40).all(|slot| slab.neighbours(slot).eq(edges(slot as u32))));
    }
}

fn abroad(cell: u32) -> Address {
    Address { cell: CellId(cell), slot: cell % 4096 }
}

/// Links 2,000 vertices of one slab, each to five slabs that no other leads to.
fn link_widely(radius: Radius) -> (Graph, Vec<(Address, Vec<Address>)>) {
    let mut graph = Graph::new(1, 5);
    graph.rotate_journal();
    let all = Vec::from_iter((0..2064).map(|slot| graph.insert(CELL, &[slot as f32], 0)));
    let link = |&vertex: &Address| {
        let targets = Vec::from_iter((1..=5).map(|nth| abroad(5 * vertex.slot + nth)));
        let edges = targets.iter().map(|&address| Neighbour { address, distance: 1.0 });
        graph.set_radius(vertex, radius);
        graph.link(vertex, &Vec::from_iter(edges));
        (vertex, targets)
    };
    let linked = all[64..].iter().map(link).collect();
    (graph, linked)
}

#[test]
fn edges_widen_as_a_dictionary_grows_and_narrow_again_as_it_is_swept() {
    let (mut graph, linked) = link_widely(Radius::of([2.0, 0.0, 4.0]));
    let wide_bytes = graph.memory_bytes();
    let are_kept = |graph: &Graph, linked: &[(Address, Vec<Address>)]| {
        linked.iter().all(|(vertex, targets)| graph.neighbours(*vertex).eq(targets.clone()))
    };
    assert!(are_kept(&graph, &linked));
    let id = graph.slabs(CELL)[1].id();
    let mut changes = graph.rotate_journal().changes(id).to_vec();
    assert_eq!(Slab::replay(&changes).unwrap().to_bytes(), graph.slabs(CELL)[1].to_bytes());

    let (kept, swept) = linked.split_at(500);
    let lost =
        swept.iter().flat_map(|(from, all)| all.iter().map(|&to| EdgeRef { from: *from, to }));
    graph.remove_edges(&Vec::from_iter(lost));
    assert!(are_kept(&graph, kept) && graph.memory_bytes() < wide_bytes);
    changes.extend(graph.rotate_journal().changes(id));
    assert_eq!(Slab::replay(&changes).unwrap().to_bytes(), graph.slabs(CELL)[1].to_bytes());
    assert_eq!(graph.radius(kept[0].0), 3.0);
}

/// Replicas may have saved the effects of different parts of an old log.
#[test]
fn the_links_of_an_old_log_stop_at_the_old_limit_of_a_dictionary() {
    let (graph, _) = link_widely(Radius::UNKNOWN);
    assert_eq!(graph.slabs(CELL)[1].dictionary().len(), 3584);
}

#[test]
fn a_growing_cell_takes_under_136_bytes_a_vector_and_reuses_its_slots() {
    const VECTORS: usize = 3 * SLAB_SLOTS + 1;
    let rng = &mut StdRng::seed_from_u64(1);
    let mut graph = Graph::new(96, DEFAULT_MAX_DEGREE);
    let mut fill = |graph: &mut Graph| -> Vec<Address> {
        (0..VECTORS).map(|_| graph.insert(CELL, &near(&[0.0; 96], 1.0, rng), 0)).collect()
    };
    let mut first = fill(&mut graph);
    assert!(graph.memory_bytes() < 136 * VECTORS, "{} bytes", graph.memory_bytes());
    first.iter().for_each(|&address| assert!(graph.tombstone(address)));
    reclaim(&mut graph);
    let mut second = fill(&mut graph);
    first.sort();
    second.sort();
    assert_eq!(first, second);
}

#[test]
fn an_outlier_that_comes_first_does_not_spoil_the_codes_of_the_rest() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut graph = Graph::new(32, 4);
    graph.insert(CELL, &near(&[0.0; 32], 1e6, rng), 0);
    let mut is_coded_badly = |_: &usize| {
        let point = near(&[0.0; 32], 1.0, rng);
        let address = graph.insert(CELL, &point, 0);
        squared_distance(&point, &graph.point(address).unwrap()) > 2.0
    };
    assert_eq!((0..64).filter(&mut is_coded_badly).collect::<Vec<_>>(), [0]);
    assert!((0..5000).filter(&mut is_coded_badly).count() < 100);
}

/// Inserts 1,000 ordinary points, interleaved with `copies` near duplicates. Returns the near
/// duplicates.
fn insert_clump(graph: &mut Graph, copies: usize, rng: &mut StdRng) -> Vec<(Address, Vec<f32>)> {
    let original = near(&[0.0; 32], 1.0, rng);
    let mut clump = Vec::new();
    for nth in 0..1000 {
        graph.insert(CELL, &near(&[0.0; 32], 1.0, rng), 0);
        if nth >= 1000 - copies {
            let point = near(&original, 1e-3, rng);
            clump.push((graph.insert(CELL, &point, 0), point));
        }
    }
    clump
}

#[test]
fn near_duplicates_get_one_anchor_of_their_own_which_survives_a_checkpoint() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut graph = Graph::new(32, 4);
    graph.rotate_journal();
    let clump = insert_clump(&mut graph, 500, rng);
    let apart = squared_distance(&clump[0].1, &clump[1].1);
    let error =
        |(address, point): &(_, Vec<f32>)| squared_distance(point, &graph.point(*address).unwrap());
    assert_eq!(clump.iter().filter(|copy| error(copy) > apart / 20.0).count(), 12);

    let slab = graph.slabs(CELL)[1].clone();
    assert_eq!(slab.anchors().len(), 2);
    let replayed = Slab::replay(graph.rotate_journal().changes(slab.id())).unwrap();
    assert_eq!(replayed.to_bytes(), slab.to_bytes());
    assert_eq!(Slab::from_bytes(&slab.to_bytes()).unwrap().point(1400), slab.point(1400));
}

#[test]
fn the_anchor_of_a_clump_that_is_gone_is_used_for_the_next() {
    let rng = &mut StdRng::seed_from_u64(4);
    let mut graph = Graph::new(32, 4);
    for _ in 0..3 {
        let clump = insert_clump(&mut graph, 50, rng);
        assert_eq!(graph.slabs(CELL)[1].anchors().len(), 2);
        clump.iter().for_each(|&(address, _)| assert!(graph.tombstone(address)));
        reclaim(&mut graph);
    }
}

proptest! {
    #[test]
    fn damaged_bytes_are_refused_or_harmless(damage in vec(any::<(Index, u8)>(), 1..4), cut: Index) {
        let graph = line(5, |slot| vec![Address { cell: CellId(slot), slot }]);
        let mut bytes = graph.slabs(CELL)[0].to_bytes();
        prop_assert!(Slab::from_bytes(&bytes[..cut.index(bytes.len())]).is_err());
        damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        if let Ok(slab) = Slab::from_bytes(&bytes) {
            slab.scan(Scoring::L2, slab.main_anchor(), 0..slab.slots());
            (0..slab.slots()).for_each(|index| slab.neighbours(index).for_each(drop));
            prop_assert_eq!(slab.to_bytes(), bytes);
        }
    }
}

#[test]
fn a_packed_slab_takes_memory_only_for_its_vertices_and_scores_them_as_before() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut graph = Graph::new(256, DEFAULT_MAX_DEGREE);
    let mut insert = |graph: &mut Graph| graph.insert(CELL, &near(&[0.0; 256], 1.0, rng), 7);
    let all = Vec::from_iter((0..3000).map(|_| insert(&mut graph)));
    let (full_bytes, slab) = (graph.memory_bytes(), graph.slabs(CELL)[1].id());
    let scores = |graph: &Graph| {
        let slab = graph.slab(slab).unwrap();
        let scores = slab.scan(Scoring::L2, &[1.0; 256], 0..slab.slots());
        Vec::from_iter(slab.fresh().map(|index| scores[index]))
    };
    all.iter().filter(|at| at.slot % 20 != 0).for_each(|&at| assert!(graph.tombstone(at)));
    reclaim(&mut graph);
    let before = scores(&graph);
    graph.pack(slab);
    assert_eq!(scores(&graph), before);
    assert!(graph.memory_bytes() < full_bytes / 7, "{} of {full_bytes}", graph.memory_bytes());
    let read = Slab::from_bytes(&graph.slab(slab).unwrap().to_bytes()).unwrap();
    assert!(read.memory_bytes() < full_bytes / 7);

    let free = graph.counts().free;
    assert!((0..free).all(|_| all.contains(&insert(&mut graph))));
    assert!(!all.contains(&insert(&mut graph)));
}
