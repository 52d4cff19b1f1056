//! The accessor, against the slabs' own plain methods.

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use trellis_graph::{AccessScratch, Accessor, Graph, Graphs, Hit, Scored, SlotState};
use trellis_types::{Address, CellId};
use trellis_vector::{Cut, Scorer, Scoring, dot};

use crate::{link, near, reclaim};

const CELLS: u32 = 3;

/// Cells about `centre`, with clumps, copies, tombstones, free slots and a packed slab. Also returns
/// their addresses, shuffled, with some that hold nothing and some of another partition.
fn varied(centre: &[f32], spread: f32, rng: &mut StdRng) -> (Graph, Vec<Address>) {
    let (mut graph, mut all) = (Graph::new(centre.len(), 8), Vec::new());
    for cell in (0..CELLS).map(CellId) {
        let middle = near(centre, spread, rng);
        let clump = near(&middle, spread, rng);
        for nth in 0..150 {
            let point = match nth {
                ..100 => near(&middle, spread, rng),
                100..140 if cell.0 > 0 => near(&clump, spread / 1000.0, rng),
                100..140 => near(&middle, spread, rng),
                _ => clump.clone(),
            };
            all.push(graph.insert(cell, &point, nth));
        }
    }
    all.shuffle(rng);
    all[..40].iter().for_each(|&address| link(&mut graph, address));
    all[30..60].iter().for_each(|&address| _ = graph.tombstone(address));
    reclaim(&mut graph);
    graph.pack(graph.slabs(CellId(1))[1].id());
    all[20..30].iter().for_each(|&address| _ = graph.tombstone(address));
    let nowhere = [(0, 64), (0, 8000), (1, 9000), (2, u32::MAX), (CELLS, 0), (u32::MAX, 5)];
    all.extend(nowhere.map(|(cell, slot)| Address { cell: CellId(cell), slot }));
    all.shuffle(rng);
    (graph, all)
}

/// Runs `check` on graphs of several dimensions and magnitudes, with queries on and off the data.
fn for_each_case(mut check: impl FnMut(&Graph, &[Address], Scoring, &[f32], &mut Accessor)) {
    let (rng, scratch) = (&mut StdRng::seed_from_u64(1), &mut AccessScratch::default());
    for dim in [1, 7, 32, 64, 96, 100, 200, 768] {
        for (offset, spread) in [(1.0, 1.0), (100.0, 1.0), (1e5, 1.0), (1e16, 1e15), (0.0, 1e-17)] {
            let centre = near(&vec![0.0; dim], offset, rng);
            let (graph, all) = varied(&centre, spread, rng);
            let in_clump = graph.slabs(CellId(2))[1].point(70);
            for query in [near(&centre, spread, rng), in_clump, vec![0.0; dim]] {
                for scoring in [Scoring::L2, Scoring::Dot] {
                    let graph_of = |cell: CellId| (cell.0 < CELLS).then_some(&graph);
                    let accessor = &mut Accessor::new(
                        scoring,
                        &query,
                        Graphs { owners: &[0, 5, 0, 1], of: &graph_of },
                        scratch,
                    );
                    check(&graph, &all, scoring, &query, accessor);
                }
            }
        }
    }
}

/// Checks an estimate against that of a scorer that was prepared for the vertex's own anchor. The two
/// agree to the bit, unless points were rounded, which may add a little to the code's error.
/// Returns by how many sigmas they differ.
#[track_caller]
fn assert_precise(
    graph: &Graph,
    at: Address,
    (scoring, query): (Scoring, &[f32]),
    got: [f32; 2],
) -> f32 {
    let (slab, index) = graph.find(at).unwrap();
    let scorer = Scorer::new(scoring, query, slab.anchor(slab.anchor_number(index)));
    let score = scorer.score(slab.code(index));
    let sigma = scorer.sigma(slab.code(index), got[0]);
    // Under L2 this leaves out the error of the scorer's own weights, which a rounded query lacks.
    let anchor = slab.anchor(slab.anchor_number(index));
    let at = if scoring == Scoring::L2 { anchor } else { query };
    let of_code = Scorer::new(scoring, at, anchor).sigma(slab.code(index), got[0]);
    if (got[0] - score).abs() < 3.0 * sigma && (0.98 * of_code..1.18 * of_code).contains(&got[1]) {
        return (got[0] - score) / sigma;
    }
    // Sigmas are in single precision. Under the dot product two errors are added, and not their squares.
    let most = if scoring == Scoring::Dot { 1.42 } else { 1.01 };
    let is_close = (0.99 * sigma - f32::MIN_POSITIVE..=most * sigma + f32::MIN_POSITIVE)
        .contains(&got[1])
        || got[1] == 0.0 && scoring == Scoring::Dot && dot(query, query) == 0.0;
    assert!(
        got[0] == score && is_close,
        "{got:?}, not {score} ± {sigma}: {scoring:?} at {} dimensions",
        query.len()
    );
    0.0
}

#[test]
fn rounding_adds_no_bias_and_little_error_at_any_dimension() {
    let (mut scored, mut errors) = (Scored::default(), BTreeMap::<_, Vec<f32>>::new());
    for_each_case(|graph, all, scoring, query, accessor| {
        accessor.score(all, Cut::NONE, &mut scored);
        let error = |hit: &Hit| {
            assert_precise(graph, hit.address, (scoring, query), [hit.score, hit.sigma])
        };
        let rounded = scored.live.iter().map(error).filter(|&error| error != 0.0);
        errors.entry((query.len(), scoring == Scoring::L2)).or_default().extend(rounded);
    });
    // In one dimension every code is exact.
    for (case, errors) in errors.range((2, false)..) {
        let mean = |power| errors.iter().map(|x| x.powi(power)).sum::<f32>() / errors.len() as f32;
        let (bias, spread) = (mean(1), mean(2).sqrt());
        assert!(
            errors.len() > 100 && bias.abs() < 0.15 && spread < 0.3,
            "{case:?}: {bias} ± {spread}"
        );
    }
}

#[test]
fn a_batch_is_scored_as_precisely_as_each_vertex_alone() {
    let mut scored = Scored::default();
    for_each_case(|graph, all, scoring, query, accessor| {
        for batch in [&all[..0], &all[..1], &all[1..18], &all[18..], all] {
            let keys = Vec::from_iter(batch.iter().map(|&address| address.into()));
            accessor.score_targets(&keys, Cut::NONE, &mut scored);
            let Scored { live, tombstones, elsewhere, .. } = &scored;
            for (position, &address) in (0..).zip(batch) {
                let times = [live, tombstones]
                    .map(|hits| hits.iter().filter(|hit| hit.address == address).count());
                let state = graph.state(address);
                assert_eq!(
                    times,
                    [state.is_live(), state == SlotState::Tombstone].map(usize::from)
                );
                assert_eq!(elsewhere.contains(&position), address.cell.0 >= CELLS);
            }
            for hit in live.iter().chain(tombstones) {
                assert_precise(graph, hit.address, (scoring, query), [hit.score, hit.sigma]);
            }
        }

        let mut wanted = scored.live.clone();
        let cut = Cut { score: wanted[3].score, floor: wanted[4].score, sigmas: 2.0 };
        wanted.retain(|hit| hit.score < cut.score || hit.score - 2.0 * hit.sigma < cut.floor);
        accessor.score(all, cut, &mut scored);
        assert_eq!(scored.live, wanted);

        accessor.score(all, Cut { floor: f32::NEG_INFINITY, ..cut }, &mut scored);
        let (live, tombstones) = (scored.live.clone(), scored.tombstones.clone());
        let keys = Vec::from_iter(all.iter().map(|&address| address.into()));
        accessor.score_within(&keys, Cut::on_floor(f32::NEG_INFINITY, 0.0), cut.score, &mut scored);
        let mut under = live.iter().chain(&tombstones);
        let reachable = Vec::from_iter(scored.reachable.0.iter().zip(&scored.reachable.1));
        assert!(under.all(|hit| reachable.contains(&(&hit.address.into(), &hit.score))));
        assert_eq!(
            (scored.live.len(), reachable.len(), scored.reachable_tombstones),
            (0, live.len() + tombstones.len(), tombstones.len())
        );
    });
}

#[test]
fn every_slab_is_found_as_cells_come_and_go_and_clones_diverge() {
    let (rng, scratch) = (&mut StdRng::seed_from_u64(2), &mut AccessScratch::default());
    let cells = if cfg!(miri) { 5 } else { 1500 };
    let mut check = |graph: &Graph, all: &[Address]| {
        let (graphs, mut scored) =
            (Graphs { owners: &[0; 1500], of: &|_| Some(graph) }, Scored::default());
        let mut accessor = Accessor::new(Scoring::L2, &[1.0; 40], graphs, scratch);
        for _ in 0..2 {
            accessor.score_targets(
                &Vec::from_iter(all.iter().map(|&at| at.into())),
                Cut::NONE,
                &mut scored,
            );
            assert_eq!(scored.live.len(), graph.counts().live());
            for hit in &scored.live {
                assert_precise(
                    graph,
                    hit.address,
                    (Scoring::L2, &[1.0; 40]),
                    [hit.score, hit.sigma],
                );
            }
        }
    };
    let (mut graph, mut all) = (Graph::new(40, 8), Vec::new());
    for cell in (0..cells).map(CellId) {
        graph.open_cell(cell, near(&[0.0; 40], 1.0, rng));
        all.push(graph.insert(cell, &near(&[0.0; 40], 1.0, rng), 0));
    }
    let clone = graph.clone();
    for &vertex in all.iter().step_by(3) {
        graph.tombstone(vertex);
        graph.free(vertex);
        graph.release_if_empty(vertex.cell);
    }
    all.extend((0..cells.min(34)).map(|_| graph.insert(CellId(1), &near(&[0.0; 40], 1.0, rng), 0)));
    check(&clone, &all);
    drop(clone);
    check(&graph, &all);
}

#[test]
fn a_long_batch_is_divided_among_more_slabs_and_partitions_than_are_remembered() {
    let (rng, scratch) = (&mut StdRng::seed_from_u64(4), &mut AccessScratch::default());
    let (mut graph, mut scored) = (Graph::new(8, 2), Scored::default());
    let owners = Vec::from_iter((0..3000u32).map(|cell| cell % 200));
    let is_here = |cell: CellId| !owners[cell.0 as usize].is_multiple_of(3);
    let mut all = Vec::new();
    for cell in (0..3000).flat_map(|cell| [CellId(cell); 2]) {
        let point = near(&[0.0; 8], 1.0, rng);
        all.push(if is_here(cell) {
            graph.insert(cell, &point, 0)
        } else {
            Address { cell, slot: 0 }
        });
    }
    all.shuffle(rng);
    let graphs = Graphs { owners: &owners, of: &|cell| is_here(cell).then_some(&graph) };
    Accessor::new(Scoring::L2, &[1.0; 8], graphs, scratch).score(&all, Cut::NONE, &mut scored);
    let elsewhere = (0..).zip(&all).filter(|(_, vertex)| !is_here(vertex.cell));
    assert_eq!(scored.elsewhere, Vec::from_iter(elsewhere.map(|(position, _)| position)));
    assert_eq!(scored.live.len(), graph.counts().live());
    for hit in scored.live {
        assert_precise(&graph, hit.address, (Scoring::L2, &[1.0; 8]), [hit.score, hit.sigma]);
    }
}

#[test]
fn a_slab_that_is_too_late_for_a_card_is_scored_all_the_same() {
    let (rng, scratch) = (&mut StdRng::seed_from_u64(3), &mut AccessScratch::default());
    let (mut graph, mut scored) = (Graph::new(4, 2), Scored::default());
    let cells = [7, 1 << 23, 3].map(CellId);
    let all = cells.map(|cell| graph.insert(cell, &near(&[0.0; 4], 1.0, rng), 0));
    let graphs = Graphs { owners: &vec![0; 1 << 24], of: &|_| Some(&graph) };
    Accessor::new(Scoring::L2, &[1.0; 4], graphs, scratch).score(&all, Cut::NONE, &mut scored);
    assert_eq!(scored.live.len(), all.len());
    for hit in scored.live {
        assert_precise(&graph, hit.address, (Scoring::L2, &[1.0; 4]), [hit.score, hit.sigma]);
    }
}

#[test]
fn a_scan_finds_just_the_live_vertices_that_may_be_below_its_bound() {
    for_each_case(|graph, _, scoring, query, accessor| {
        for slab in graph.all_slabs() {
            let (mut all, mut some) = (Vec::new(), Vec::new());
            assert_eq!(accessor.scan(slab.id(), f32::INFINITY, 0.0, &mut all), slab.slots());
            assert_eq!(all.len(), slab.counts().live());
            for hit in &all {
                assert!(graph.state(hit.address).is_live());
                assert_precise(graph, hit.address, (scoring, query), [hit.score, hit.sigma]);
            }
            let below = all[5].score;
            accessor.scan(slab.id(), below, 2.0, &mut some);
            all.retain(|hit| hit.score - 2.0 * hit.sigma < below);
            assert_eq!(std::mem::take(&mut some), all);
            accessor.scan_slots(slab.id(), &[0x5555_5555_5555_5555; 64], below, 2.0, &mut some);
            all.retain(|hit| hit.address.slot % 2 == 0);
            assert_eq!(some, all);
        }
    });
}

#[test]
fn edges_entries_and_details_are_those_of_the_slabs() {
    for_each_case(|graph, all, _, _, accessor| {
        assert!(all.iter().all(|&at| accessor.locate(at).is_some() == graph.find(at).is_some()));
        let (mut edges, mut ends) = (vec![all[0].into()], vec![7]);
        accessor.expand(all, &mut edges, &mut ends);
        accessor.prefetch_details(all.iter().copied());
        assert_eq!(ends.len(), all.len());
        let mut start = 0;
        for (&address, end) in all.iter().zip(ends) {
            assert!(
                graph
                    .neighbours(address)
                    .eq(edges[start..end as usize].iter().map(|key| key.address()))
            );
            start = end as usize;
            let place = accessor.locate(address).map(|(slab, index)| slab.place(index));
            assert_eq!(place, graph.place(address));
            assert_eq!(accessor.radius(address), graph.radius(address));
            let length = graph.point(address).map_or(0.0, |point| dot(&point, &point).sqrt());
            assert!((accessor.length(address) - length).abs() <= 0.01 * length);
        }
        let mut entries = Vec::new();
        accessor.entries(CellId(1), &mut entries);
        assert!((12..=16).contains(&entries.len()) && entries.is_sorted_by(|a, b| a < b));
        assert!(entries.iter().all(|&entry| graph.find(entry).is_some()));
    });
}
