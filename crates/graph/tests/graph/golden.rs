//! The bytes of a slab and of its changes, and the cells that a router chooses.

use trellis_golden::{floats, pin, recorded};
use trellis_graph::{Graph, Neighbour, Radius, Router, Slab, SlabChanges};
use trellis_types::{Address, CellId, format};
use trellis_vector::{Frame, Scoring};
use xxhash_rust::xxh3::xxh3_64;

use crate::{CELL, reclaim};

const DIM: usize = 4;

fn points(seed: u32, count: usize) -> Vec<f32> {
    floats(seed).take(count * DIM).collect()
}

#[test]
fn golden_slab_and_its_changes_are_unchanged() {
    let mut graph = Graph::new(DIM, 8);
    graph.rotate_journal();
    graph.open_cell(CELL, points(1, 1));
    let insert = |(point, place)| graph.insert(CELL, point, place);
    let all = Vec::from_iter(points(2, 10).chunks(DIM).zip(100..).map(insert));
    let abroad = Address { cell: CellId(7), slot: 5000 };
    let edges = |targets: &[Address]| {
        let edge = |(&address, rank)| Neighbour { address, distance: rank as f32 };
        Vec::from_iter(targets.iter().zip(1..).map(edge))
    };
    // Many edges are set at once, and a few are added or removed one by one.
    graph.link(all[0], &edges(&all[1..9]));
    graph.link(all[1], &edges(&[all[2], abroad]));
    graph.link(all[1], &edges(&[all[2], all[3]]));
    graph.tombstone(all[2]);
    reclaim(&mut graph);
    graph.tombstone(all[9]);

    let slab = graph.slabs(CELL)[0].clone();
    let mut changes = SlabChanges(graph.rotate_journal().changes(slab.id()).to_vec());
    (0..slab.slots()).for_each(|index| changes.set_place(index, slab.place(index)));
    assert_eq!(Slab::replay(&changes.0).unwrap().to_bytes(), slab.to_bytes());
    let digest = graph.digest().to_le_bytes().to_vec();
    pin("graph-slab", [("image", slab.to_bytes()), ("changes", changes.0), ("digest", digest)]);
}

/// Replicas apply inserts by themselves, so every build must give clumps the same anchors.
#[test]
fn golden_clumps_get_the_same_anchors() {
    let mut graph = Graph::new(DIM, 8);
    graph.rotate_journal();
    graph.open_cell(CELL, points(1, 1));
    let insert = |graph: &mut Graph, points: Vec<f32>| {
        let mut place = 0..;
        let insert = |point| graph.insert(CELL, point, place.next().unwrap());
        Vec::from_iter(points.chunks(DIM).map(insert))
    };
    let clump = |seed: u32, spread: f32, count: usize| {
        let centre = points(seed, 1).into_iter().cycle();
        Vec::from_iter(centre.zip(points(seed + 1, count)).map(|(at, off)| at + spread * off))
    };
    // Young slabs and grown ones, with clumps on either side of the limits of size and spread.
    insert(&mut graph, [clump(10, 0.01, 4), points(2, 260)].concat());
    let freed = insert(&mut graph, clump(300, 0.001, 20));
    insert(&mut graph, [clump(700, 0.01, 8), clump(1100, 0.1, 30), clump(1500, 0.3, 30)].concat());
    // This clump's earlier members are no longer among the recent slots.
    insert(&mut graph, [clump(1900, 0.01, 12), points(3, 140), clump(1900, 0.02, 3)].concat());
    // The anchor of a clump that has been deleted is used again.
    freed.into_iter().for_each(|address| _ = graph.tombstone(address));
    reclaim(&mut graph);
    insert(&mut graph, clump(2300, 0.001, 20));

    let (journal, mut samples) = (graph.rotate_journal(), Vec::new());
    for (number, slab) in graph.slabs(CELL).iter().enumerate() {
        assert!(slab.has_clumps());
        let mut changes = SlabChanges(journal.changes(slab.id()).to_vec());
        (0..slab.slots()).for_each(|index| changes.set_place(index, slab.place(index)));
        assert_eq!(Slab::replay(&changes.0).unwrap().to_bytes(), slab.to_bytes());
        let anchors = (0..slab.slots()).map(|index| slab.anchor_number(index)).collect();
        samples.push((format!("anchor-numbers-{number}"), anchors));
        // The first slab is small, and enough to pin the bytes.
        if number == 0 {
            samples.extend([("image".into(), slab.to_bytes()), ("changes".into(), changes.0)]);
        }
    }
    samples.push(("digest".into(), graph.digest().to_le_bytes().to_vec()));
    pin("graph-slab-with-clumps", samples);
}

/// A vector is looked for in the cell that it was once stored in, so every build must choose the
/// same cell.
#[test]
fn golden_router_chooses_the_same_homes() {
    let train = || format::encode(&Router::train(DIM, &points(3, 6000), 600));
    let kept = recorded("router-trained", || [("router".into(), train())].into());
    let router: Router = format::decode(&kept["router"]).unwrap();
    let homes =
        points(4, 1000).chunks(DIM).map(|point| router.home(point).0 as u16).collect::<Vec<_>>();
    pin("router-homes", [("homes", homes.into_iter().flat_map(u16::to_le_bytes).collect())]);
}

/// The same for a router in levels. It is put together by hand, because training is free to change.
/// Its groups overlap, so that small differences show, and some are tight or have a clump.
#[test]
fn golden_router_in_levels_finds_the_same_cells() {
    const DIM: usize = 40;
    let around = |seed: u32, centres: &[f32], count: usize, spread: fn(usize) -> f32| {
        let rows = centres.iter().cycle().take(count * DIM).enumerate();
        let noise = |at: usize| {
            (xxh3_64(&[seed, at as u32].map(u32::to_le_bytes).concat()) as i16) as f32 / 32768.0
        };
        let rows = Vec::from_iter(rows.map(|(at, x)| x + spread(at / DIM) * noise(at)));
        let group_of = Vec::from_iter((0..count).map(|at| (at % (centres.len() / DIM)) as u32));
        (rows, (group_of, centres.to_vec(), 16u16))
    };
    let (upper, root) = around(1, &[0.5; DIM], 20, |_| 0.5);
    let (lower, second) = around(2, &upper, 200, |_| 1.0);
    let (cells, first) = around(3, &lower, 5000, |at| match at % 10 {
        0 => 0.05,
        1 if at < 3000 => 0.0001,
        _ => 1.0,
    });
    let unused = (Vec::<f32>::new(), Vec::<u32>::new(), Frame::default());
    let stored =
        (7u16, DIM, cells, unused, vec![first, second, root], 5000usize, Vec::<u32>::new());
    let router: Router = format::decode(&postcard::to_stdvec(&stored).unwrap()).unwrap();
    let (points, _) = around(4, &lower, 2000, |_| 2.0);
    let near = points.chunks(DIM).flat_map(|point| router.near_cells(Scoring::L2, point));
    let near = Vec::from_iter(near.flat_map(|(cell, _)| cell.0.to_le_bytes()));
    pin("router-near-cells", [("hash", xxh3_64(&near).to_le_bytes().to_vec())]);
}

#[test]
fn golden_slab_with_radii_is_unchanged() {
    let mut graph = Graph::new(DIM, 8);
    graph.rotate_journal();
    let all = Vec::from_iter(points(2, 600).chunks(DIM).map(|point| graph.insert(CELL, point, 0)));
    for &vertex in &all {
        let abroad = |nth| Address { cell: CellId(8 * vertex.slot + nth), slot: vertex.slot };
        let edges = (1..=8).map(|nth| Neighbour { address: abroad(nth), distance: 1.0 });
        graph.set_radius(vertex, Radius::of([vertex.slot as f32]));
        graph.link(vertex, &Vec::from_iter(edges));
    }
    // The second slab's edges have grown to 25 bits. Its bytes are too many to keep whole.
    let (journal, slab) = (graph.rotate_journal(), &graph.slabs(CELL)[1]);
    let hashes = [xxh3_64(&slab.to_bytes()), xxh3_64(journal.changes(slab.id())), graph.digest()];
    let hashes = hashes.map(|hash| hash.to_le_bytes().to_vec());
    pin("graph-slab-with-radii", ["image", "changes", "digest"].into_iter().zip(hashes));
}

#[test]
fn golden_packed_slab_is_unchanged() {
    let mut graph = Graph::new(DIM, 8);
    graph.rotate_journal();
    let all = Vec::from_iter(points(2, 6).chunks(DIM).map(|point| graph.insert(CELL, point, 0)));
    all[1..4].iter().for_each(|&address| _ = graph.tombstone(address));
    reclaim(&mut graph);
    let id = graph.slabs(CELL)[0].id();
    graph.pack(id);
    graph.insert(CELL, &points(3, 1), 0);
    let changes = graph.rotate_journal().changes(id).to_vec();
    let image = graph.slabs(CELL)[0].to_bytes();
    assert_eq!(Slab::replay(&changes).unwrap().to_bytes(), image);
    pin("graph-packed-slab", [("image", image), ("changes", changes)]);
}
