//! How hard searches try. Each decides that for itself, on easy data and on hard.

use std::collections::BTreeSet;
use std::sync::Arc;

use trellis_graph::{EdgeRef, FarGroups, LongVectors, Longest, SlotState};
use trellis_import::{BuildOptions, build_in_process};
use trellis_search::{Answer, EngineRequest};
use trellis_standin::{DIM, exact_neighbours};
use trellis_store::VectorIndex;
use trellis_types::{Address, CellId, Metric, Moment, PartitionId, Schema, ServerId};
use trellis_vector::Scoring;

use crate::rig::{COLLECTION, Rig, request};
use crate::{
    BASE, BUILT, QUERIES, ROWS, SCHEMA, build, home_partition, ids, insert, partition_of, recall,
    replicas, rig_between_generations, rig_of,
};

/// A target at which scans are too short to stand in for the lists that servers send each other.
const LAX: f32 = 0.5;

fn aim_at(rig: &mut Rig, target: f32) -> &mut Rig {
    let collections = rig.views.values_mut().flat_map(|view| view.collections.values_mut());
    collections.for_each(|collection| collection.target_recall = target);
    rig
}

fn answers(
    rig: &mut Rig,
    queries: &[f32],
    adapt: impl Fn(EngineRequest) -> EngineRequest,
) -> Vec<Answer> {
    queries.chunks(DIM).map(|query| rig.search(adapt(request(query, 10))).unwrap()).collect()
}

fn mean(answers: &[Answer], of: impl Fn(&Answer) -> u32) -> f64 {
    answers.iter().map(|answer| f64::from(of(answer))).sum::<f64>() / answers.len() as f64
}

/// About how many codes a search scored.
pub fn work(answer: &Answer) -> u32 {
    20 * answer.trace.steps + answer.trace.scanned
}

/// The recall of searches for ten, among rows whose ids are their numbers.
fn recall_among(metric: Metric, rows: &[f32], queries: &[f32], answers: &[Answer]) -> f64 {
    let truths = exact_neighbours(metric, DIM, rows, queries, 10);
    let found = answers
        .iter()
        .zip(&truths)
        .map(|(answer, truth)| truth.iter().filter(|near| ids(answer).contains(&near.id)).count());
    found.sum::<usize>() as f64 / (10 * answers.len()) as f64
}

#[test]
fn a_visit_reads_its_records_in_one_batch_that_misses_almost_no_result() {
    let built = build_in_process(&BuildOptions::new(SCHEMA, 1), &Vec::from_iter(0..ROWS), &BASE);
    let (mut rig, mut batches) = (rig_of(&built.unwrap()), 0);
    let found = Vec::from_iter(QUERIES.chunks(DIM).map(|query| {
        rig.stalled_reads = Some(Vec::new());
        let ticket = rig.begin(ServerId(1), request(query, 10));
        rig.deliver();
        while !rig.is_answered(ServerId(1), ticket) {
            let reads = rig.stalled_reads.replace(Vec::new()).unwrap();
            rig.answer_reads(reads);
            batches += 1;
        }
        rig.take_answer(ServerId(1), ticket).unwrap()
    }));
    let (reads, recall) = (mean(&found, |answer| answer.trace.reads), recall(&found, 10));
    assert!(batches < 240 && reads < 20.0 && recall >= 0.99, "{batches}, {reads}, {recall}");
}

#[test]
fn a_higher_target_is_met_for_more_work() {
    let mut rig = rig_of(&BUILT);
    // Easy queries do the least that any search does, whatever the target.
    let (hard, mut last_work) = (perturbed(&QUERIES, 1.0, 0), 0.0);
    for target in [0.8, 0.95, 0.995] {
        aim_at(&mut rig, target);
        assert!(recall(&answers(&mut rig, &QUERIES, |request| request), 10) >= target.into());
        let answers = answers(&mut rig, &hard, |request| request);
        let recall = recall_among(Metric::L2, &BASE, &hard, &answers);
        assert!(recall >= target.into(), "{recall} for {target}");
        let before = std::mem::replace(&mut last_work, mean(&answers, work));
        assert!(last_work > 1.1 * before, "{last_work} for {target}, after {before}");
    }
}

/// Rows of independent, uniform components from -0.5 to 0.5.
pub fn noise(rows: std::ops::Range<u64>) -> Vec<f32> {
    let component = |n: u64| {
        let mixed = (0..2).fold(n, |x, _| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        (mixed >> 40) as f32 / (1 << 24) as f32 - 0.5
    };
    (rows.start * DIM as u64..rows.end * DIM as u64).map(component).collect()
}

/// Each of `rows` with noise of about this length added.
pub fn perturbed(rows: &[f32], length: f32, first_noise: u64) -> Vec<f32> {
    let noise = noise(first_noise..first_noise + (rows.len() / DIM) as u64);
    let scale = length / (DIM as f32 / 12.0).sqrt();
    rows.iter().zip(noise).map(|(x, noise)| x + scale * noise).collect()
}

/// Saves rows after those of `BASE`, and returns all of them.
fn insert_all(rig: &Rig, rows: &[f32]) -> Vec<f32> {
    (ROWS..).zip(rows.chunks(DIM)).for_each(|(id, row)| _ = insert(rig, id, 1, row));
    [&BASE[..], rows].concat()
}

#[test]
fn a_hard_query_tries_harder_than_an_easy_one_in_the_same_collection() {
    let strange = perturbed(&vec![0.0; 50 * DIM], 1.0, 0);
    let mut rig = rig_of(&BUILT);
    let [easy, hard] =
        [&QUERIES[..], &strange].map(|kind| answers(&mut rig, kind, |request| request));
    assert!(recall_among(Metric::L2, &BASE, &strange, &hard) >= 0.95);
    assert!(mean(&hard, work) > 1.5 * mean(&easy, work));
}

#[test]
fn near_duplicates_are_ranked_without_reading_them_all() {
    let mut rig = rig_of(&BUILT);
    let copies = perturbed(&QUERIES[..DIM].repeat(2000), 0.005, 0);
    let rows = insert_all(&rig, &copies);
    let among = perturbed(&copies[..100 * DIM], 0.0005, 5000);
    let found = answers(&mut rig, &among, |request| request);
    assert!(recall_among(Metric::L2, &rows, &among, &found) >= 0.95);
    for (id, query) in (ROWS..).zip(among.chunks(DIM)) {
        assert_eq!(ids(&rig.search(request(query, 1)).unwrap()), [id]);
    }

    let mut rig = rig_of(&build(&rows));
    let found = answers(&mut rig, &among, |request| request);
    assert!(recall_among(Metric::L2, &rows, &among, &found) >= 0.95);
    assert!(mean(&found, |answer| answer.trace.reads) < 60.0);
}

#[test]
fn copies_of_every_vector_do_not_hide_the_nearest_original() {
    let rows = perturbed(&BASE[..1500 * DIM].repeat(20), 0.02, 0);
    let found = answers(&mut rig_of(&build(&rows)), &QUERIES, |request| request);
    let recall = recall_among(Metric::L2, &rows, &QUERIES, &found);
    assert!(recall >= 0.98, "{recall}");
}

/// Imports 24 tight groups of 200 rows, and then saves `later` groups of `size`. Returns the lowest
/// share, for any of `ks`, of faint likenesses of later groups that find the nearest group.
fn share_of_later_groups_found(servers: u32, later: u64, size: usize, ks: &[usize]) -> f32 {
    let centres = noise(0..24 + later);
    let groups = |centres: &[f32], size| {
        perturbed(&Vec::from_iter(centres.chunks(DIM).flat_map(|at| at.repeat(size))), 0.03, 1000)
    };
    let (first, later) = centres.split_at(24 * DIM);
    let options = BuildOptions::new(SCHEMA, servers);
    let built = build_in_process(&options, &Vec::from_iter(0..4800), &groups(first, 200));
    let mut rig = rig_of(&built.unwrap());
    // A group's edges stay within it, and at worst no other leads to it.
    for (id, row) in (4800..).zip(groups(later, size).chunks(DIM)) {
        let vertex = insert(&rig, id, 1, row);
        for shared in replicas(&rig, partition_of(&rig, vertex.cell)) {
            assert!(shared.write().graph.link(vertex, &[]));
        }
    }
    let group_of = |id: u64| if id < 4800 { id / 200 } else { 24 + (id - 4800) / size as u64 };
    let faint = Vec::from_iter(later.iter().cycle().take(192 * DIM).map(|x| 0.25 * x));
    let queries = perturbed(&faint, 2.8, 900_000);
    let nearest = exact_neighbours(Metric::L2, DIM, &centres, &queries, 1);
    let share = |&k: &usize| {
        let found = queries.chunks(DIM).zip(&nearest).filter(|(query, nearest)| {
            let answer = rig.search(request(query, k)).unwrap();
            !answer.partial && group_of(answer.hits[0].id.to_integer()) == nearest[0].id
        });
        found.count() as f32 / nearest.len() as f32
    };
    ks.iter().map(share).fold(1.0, f32::min)
}

#[test]
fn tight_groups_that_came_after_the_cells_were_made_are_found() {
    let share = share_of_later_groups_found(8, 24, 200, &[1, 10, 100]);
    assert!(share >= 0.98, "{share}");
}

pub fn tell_of_groups(rig: &mut Rig) {
    let mut lists = Vec::from_iter(rig.layout.partitions.iter().map(|placement| {
        let (mut list, index) = (LongVectors::default(), replicas(rig, placement.id).next());
        list.far_groups = FarGroups::of(&index.unwrap().read().graph, &rig.layout.router);
        Arc::new(list)
    }));
    lists.retain(|list| !list.is_empty());
    let collections = rig.views.values_mut().flat_map(|view| view.collections.values_mut());
    collections.for_each(|collection| collection.long = lists.clone());
}

#[test]
fn later_groups_are_found_in_a_collection_that_is_too_large_to_scan() {
    const FIRST: usize = 100;
    let centres = noise(0..FIRST as u64 + 24);
    let rows = Vec::from_iter(centres.chunks(DIM).take(FIRST).flat_map(|at| at.repeat(2800)));
    let mut rig = rig_of(&build(&perturbed(&rows, 0.03, 1000)));
    // Half of the later groups are too small to get an anchor.
    let mut id = rows.len() as u64;
    for (centre, size) in centres.chunks(DIM).skip(FIRST).zip([10, 100].into_iter().cycle()) {
        for row in perturbed(&centre.repeat(size), 0.03, id).chunks(DIM) {
            let vertex = insert(&rig, id, 1, row);
            let holders = replicas(&rig, partition_of(&rig, vertex.cell));
            holders.for_each(|shared| assert!(shared.write().graph.link(vertex, &[])));
            id += 1;
        }
    }
    let faint = Vec::from_iter(centres[FIRST * DIM..].repeat(4).iter().map(|x| 0.5 * x));
    let queries = perturbed(&faint, 1.5, 900_000);
    let nearest = exact_neighbours(Metric::L2, DIM, &centres, &queries, 1);
    let share_found = |rig: &mut Rig, k| {
        let found = queries.chunks(DIM).zip(&nearest).filter(|(query, nearest)| {
            let answer = rig.search(request(query, k)).unwrap();
            !answer.partial && answer.hits[0].distance < 1.02 * nearest[0].distance
        });
        found.count() as f32 / nearest.len() as f32
    };
    let untold = share_found(&mut rig, 10);
    assert!(untold < 0.95, "{untold}");

    tell_of_groups(&mut rig);
    let told = [1, 10, 100].map(|k| share_found(&mut rig, k));
    assert!(told.iter().all(|&share| share >= 0.98), "{told:?}");

    // With a partition lost, a search still finds the best group that is elsewhere.
    let homes = Vec::from_iter(centres.chunks(DIM).map(|centre| home_partition(&rig, centre)));
    for &lost in BTreeSet::from_iter(&homes[FIRST..]) {
        let kept = centres.chunks(DIM).zip(&homes).filter(|&(_, &home)| home != lost);
        let kept = Vec::from_iter(kept.flat_map(|(centre, _)| centre).copied());
        let nearest = exact_neighbours(Metric::L2, DIM, &kept, &queries, 1);
        let healthy = rig.views.clone();
        let collections = rig.views.values_mut().flat_map(|view| view.collections.values_mut());
        for collection in collections {
            collection.local.remove(&lost);
            collection.layout.partitions[lost.0 as usize - 1].servers.clear();
        }
        let firsts = queries.chunks(DIM).zip(nearest).zip(homes[FIRST..].iter().cycle());
        for ((query, nearest), _) in firsts.filter(|&(_, &home)| home == lost) {
            let answer = rig.search(request(query, 10)).unwrap();
            assert_eq!(answer.missing_partitions, [lost]);
            assert!(answer.hits[0].distance < 1.02 * nearest[0].distance, "without {lost}");
        }
        rig.views = healthy;
    }
}

#[test]
fn later_groups_that_their_partitions_have_no_room_to_list_are_found() {
    const FIRST: usize = 100;
    let centres = noise(0..FIRST as u64 + 25);
    let rows = Vec::from_iter(centres.chunks(DIM).take(FIRST).flat_map(|at| at.repeat(2800)));
    let mut rig = rig_of(&build(&perturbed(&rows, 0.03, 1000)));
    let later = perturbed(&centres[FIRST * DIM..].repeat(10), 0.03, 500_000);
    let farther = perturbed(&vec![0.0; 15_000 * DIM], 10.0, 600_000);
    for (id, row) in (1 << 20..).zip([later, farther].concat().chunks(DIM)) {
        let vertex = insert(&rig, id, 1, row);
        let holders = replicas(&rig, partition_of(&rig, vertex.cell));
        holders.for_each(|shared| assert!(shared.write().graph.link(vertex, &[])));
    }
    tell_of_groups(&mut rig);
    let faint = Vec::from_iter(centres[FIRST * DIM..].repeat(4).iter().map(|x| 0.5 * x));
    let queries = perturbed(&faint, 1.5, 900_000);
    let nearest = exact_neighbours(Metric::L2, DIM, &centres, &queries, 1);
    for k in [1, 10] {
        let found = queries.chunks(DIM).zip(&nearest).filter(|(query, nearest)| {
            let answer = rig.search(request(query, k)).unwrap();
            !answer.partial && answer.hits[0].distance < 1.02 * nearest[0].distance
        });
        let found = found.count();
        assert!(found >= 98, "{found} of 100 at k = {k}");
    }
    // Searches among the first groups do no more for it.
    let ordinary = perturbed(&centres[..FIRST * DIM], 0.03, 950_000);
    assert!(mean(&answers(&mut rig, &ordinary, |request| request), work) < 10_000.0);
}

#[test]
fn later_groups_are_found_when_too_many_partitions_have_lists_to_score_them_all() {
    const FIRST: usize = 400;
    let centres = noise(0..FIRST as u64 + 300);
    let rows = Vec::from_iter(centres.chunks(DIM).take(FIRST).flat_map(|at| at.repeat(250)));
    let (options, ids) = (BuildOptions::new(SCHEMA, 40), Vec::from_iter(0..250 * FIRST as u64));
    let mut rig = rig_of(&build_in_process(&options, &ids, &perturbed(&rows, 0.03, 1000)).unwrap());
    let later = perturbed(&centres[FIRST * DIM..].repeat(10), 0.03, 500_000);
    for (id, row) in (1 << 20..).zip(later.chunks(DIM)) {
        let vertex = insert(&rig, id, 1, row);
        let holders = replicas(&rig, partition_of(&rig, vertex.cell));
        holders.for_each(|shared| assert!(shared.write().graph.link(vertex, &[])));
    }
    let faint = Vec::from_iter(centres[FIRST * DIM..].iter().map(|x| 0.5 * x));
    let queries = perturbed(&faint, 1.5, 900_000);
    let nearest = exact_neighbours(Metric::L2, DIM, &centres, &queries, 1);
    let found = |rig: &mut Rig, target| {
        let replies = answers(aim_at(rig, target), &queries, |request| request);
        let replies = replies.into_iter().zip(&nearest);
        replies.filter(|(reply, truth)| reply.hits[0].distance < 1.02 * truth[0].distance).count()
    };
    let untold = found(&mut rig, LAX);
    tell_of_groups(&mut rig);
    let lists = rig.views[&ServerId(1)].collections[&COLLECTION].long.len();
    let (told, lax) = (found(&mut rig, 0.95), found(&mut rig, LAX));
    assert!(lists > 64 && told >= 294 && lax > untold, "{lists} lists, {told}, {lax}, {untold}");
}

#[test]
fn most_ordinary_searches_scan_only_their_home_and_the_spot_check() {
    const STEPS_PER_CHECKED_CELL: u32 = 25;
    let found = answers(&mut rig_of(&BUILT), &QUERIES, |request| request);
    let cell = (ROWS as usize / BUILT.plan.router.cell_count()) as u32;
    // Cells are up to twice their mean size.
    let checked = |answer: &Answer| 2 * cell * (1 + answer.trace.steps / STEPS_PER_CHECKED_CELL);
    let scanning = mean(&found, |answer| (answer.trace.scanned > checked(answer)).into());
    assert!(scanning < 0.1 && recall(&found, 10) >= 0.97, "{scanning}, {}", recall(&found, 10));
    assert!(mean(&found, |answer| answer.trace.scanned) < mean(&found, checked));
}

#[test]
fn a_graph_that_has_lost_one_edge_in_sixteen_keeps_its_recall_for_few_more_steps() {
    let mut rig = rig_of(&BUILT);
    let before = answers(&mut rig, &QUERIES, |request| request);
    remove_edges(&rig, |edge| (edge.from.slot + edge.to.slot).is_multiple_of(16));
    let after = answers(&mut rig, &QUERIES, |request| request);
    let ratio = mean(&after, |it| it.trace.steps) / mean(&before, |it| it.trace.steps);
    let loss = recall(&before, 10) - recall(&after, 10);
    assert!(ratio < 1.2 && loss < 0.005, "{ratio}, {loss}");
}

pub fn remove_edges(rig: &Rig, is_removed: impl Fn(&EdgeRef) -> bool) {
    for shared in rig.layout.partitions.iter().flat_map(|placement| replicas(rig, placement.id)) {
        let graph = &mut shared.write().graph;
        let vertices: Vec<Address> = graph.addresses(SlotState::Linked).collect();
        let edge_refs = vertices
            .iter()
            .flat_map(|&from| graph.neighbours(from).map(move |to| EdgeRef { from, to }));
        graph.remove_edges(&edge_refs.filter(&is_removed).collect::<Vec<_>>());
    }
}

#[test]
fn a_search_for_one_result_ends_early_once_it_has_a_close_match() {
    let (mut rig, queries) = (rig_of(&BUILT), perturbed(&BASE[..200 * DIM], 0.05, 0));
    let [one, ten] = [1, 10].map(|k| answers(&mut rig, &queries, |it| EngineRequest { k, ..it }));
    assert!((0..).zip(&one).filter(|(id, answer)| ids(answer) == [*id]).count() >= 198);
    assert!(mean(&one, |it| it.trace.steps) < 0.7 * mean(&ten, |it| it.trace.steps));
}

#[test]
fn ordinary_data_has_no_far_groups_and_no_tight_cells() {
    let mut rig = rig_of(&BUILT);
    tell_of_groups(&mut rig);
    let lists = &rig.views[&ServerId(1)].collections[&COLLECTION].long;
    assert!(lists.iter().all(|list| list.far_groups.clone().without_strays().is_empty()));
}

#[test]
fn a_new_region_far_from_all_cells_is_ranked_as_well_as_any() {
    let mut rig = rig_of(&BUILT);
    let shift = |rows: &[f32]| rows.iter().map(|x| x + 30.0).collect::<Vec<_>>();
    let (rows, queries) = (insert_all(&rig, &shift(&BASE[..2000 * DIM])), shift(&QUERIES));
    let found = answers(&mut rig, &queries, |request| request);
    assert!(recall_among(Metric::L2, &rows, &queries, &found) >= 0.95);
}

#[test]
fn long_vectors_are_found_from_anywhere_even_by_a_server_that_has_yet_to_be_told_of_them() {
    let schema = Schema { metric: Metric::Dot, ..SCHEMA };
    let mut rows = BASE.clone();
    rows[..60 * DIM].iter_mut().for_each(|x| *x *= 5.0);
    let built =
        build_in_process(&BuildOptions::new(schema, 8), &Vec::from_iter(0..ROWS), &rows).unwrap();
    let indexes: Vec<VectorIndex> = built.partitions.iter().map(|p| p.index().unwrap()).collect();
    let mut rig = Rig::new(schema, &built.plan, &indexes);
    let aiming_at = |rig: &mut Rig, target| answers(aim_at(rig, target), &QUERIES, |it| it);
    let untold = aiming_at(&mut rig, LAX);
    assert!(recall_among(Metric::Dot, &rows, &QUERIES, &untold) < 0.95);

    let list = |index: &VectorIndex| Arc::new(Longest::of(&index.graph).list(&index.graph));
    let collections = rig.views.values_mut().flat_map(|view| view.collections.values_mut());
    collections.for_each(|collection| collection.long = indexes.iter().map(list).collect());
    for told in [aiming_at(&mut rig, 0.95), aiming_at(&mut rig, LAX)] {
        assert!(recall_among(Metric::Dot, &rows, &QUERIES, &told) >= 0.95);
    }

    // A coordinator that cannot search its own replicas may have been paused, and its lists may be stale.
    let mut stale = Rig::new(schema, &built.plan, &indexes);
    let paused = *stale.views.keys().next().unwrap();
    for (&server, view) in &mut stale.views {
        let collection = view.collections.get_mut(&COLLECTION).unwrap();
        match server == paused {
            true => collection.local.values().for_each(|own| own.set_lease_until(Moment::ZERO)),
            false => collection.long = indexes.iter().map(list).collect(),
        }
    }
    let via_paused =
        |query| aim_at(&mut stale, LAX).search_via(paused, request(query, 10)).unwrap();
    let found = Vec::from_iter(QUERIES.chunks(DIM).map(via_paused));
    assert!(recall_among(Metric::Dot, &rows, &QUERIES, &found) >= 0.95);

    // Now every server has the lists of its own replicas only, as just after a restart.
    for collection in rig.views.values_mut().flat_map(|view| view.collections.values_mut()) {
        let partitions = collection.layout.partitions.iter().map(|placement| placement.id);
        let until = |id| collection.local.get(&id).map_or(Moment::ZERO, |_| Moment::NEVER);
        collection.listed_until = partitions.map(|id| (id, until(id))).collect();
        collection.long = collection.local.values().map(|local| list(&local.read())).collect();
    }
    let restarted = aiming_at(&mut rig, LAX);
    assert!(restarted.iter().all(|answer| !answer.partial));
    assert!(recall_among(Metric::Dot, &rows, &QUERIES, &restarted) >= 0.95);

    // A list whose lease has ended counts for nothing, even at the partition's own replicas.
    let lapsed = rig.layout.partitions[0].id;
    let collections = rig.views.values_mut().flat_map(|view| view.collections.values_mut());
    collections.for_each(|collection| _ = collection.listed_until.insert(lapsed, Moment::ZERO));
    let without = aiming_at(&mut rig, 0.95);
    assert!(without.iter().all(|answer| answer.partial && answer.missing_partitions == [lapsed]));
}

#[test]
fn a_shadow_search_is_exact_even_in_a_graph_with_no_edges() {
    let mut rig = rig_of(&BUILT);
    remove_edges(&rig, |_| true);
    let shadows =
        answers(&mut rig, &QUERIES, |request| EngineRequest { is_shadow: true, ..request });
    assert!(recall(&shadows, 10) > 0.998, "{}", recall(&shadows, 10));
    assert!(shadows.iter().all(|shadow| u64::from(shadow.trace.scanned) >= ROWS));
}

#[test]
fn under_the_dot_product_a_search_begins_where_its_query_would_be_stored_too() {
    let rig = rig_of(&BUILT);
    let layout = &rig.views[&ServerId(1)].collections[&COLLECTION].layout;
    // These queries are long enough not to be stretched, and far from every centroid.
    let mut differing = 0;
    for point in perturbed(&vec![0.0; 200 * DIM], 1.0, 0).chunks(DIM) {
        let (near_cells, home) =
            (layout.rank_cells(Scoring::Dot, point).near_cells, layout.router.home(point));
        assert!(near_cells.iter().any(|near_cell| near_cell.cell == home && near_cell.must_scan));
        differing += usize::from(near_cells[0].cell != home);
    }
    assert!(differing > 20, "{differing}");
}

#[test]
fn data_with_no_structure_reaches_the_target() {
    let (rows, queries) = (noise(0..6000), noise(6000..6050));
    let found = answers(&mut rig_of(&build(&rows)), &queries, |request| request);
    assert!(recall_among(Metric::L2, &rows, &queries, &found) >= 0.95);
}

#[test]
fn a_target_of_one_gives_full_replies() {
    let mut rig = rig_of(
        &build_in_process(&BuildOptions::new(SCHEMA, 1), &Vec::from_iter(0..ROWS), &BASE).unwrap(),
    );
    let collections = rig.views.values_mut().flat_map(|view| view.collections.values_mut());
    collections.for_each(|collection| collection.target_recall = 1.0);
    let found = answers(&mut rig, &QUERIES, |request| request);
    assert!(found.iter().all(|answer| !answer.partial) && recall(&found, 10) > 0.995);
}

#[test]
fn a_cell_whose_first_slabs_are_empty_still_gives_its_vectors() {
    let mut rig =
        rig_of(&build_in_process(&BuildOptions::new(SCHEMA, 1), &[0], &BASE[..DIM]).unwrap());
    let rows = noise(0..22_000);
    let vertices: Vec<_> =
        (1..).zip(rows.chunks(DIM)).map(|(id, row)| insert(&rig, id, 1, row)).collect();
    for shared in replicas(&rig, rig.layout.partitions[0].id) {
        let graph = &mut shared.write().graph;
        vertices.iter().for_each(|&vertex| assert!(graph.link(vertex, &[])));
        for &vertex in &vertices[..21_000] {
            graph.tombstone(vertex);
            graph.free(vertex);
        }
    }
    let answer =
        rig.search(EngineRequest { beam: Some(64), ..request(&QUERIES[..DIM], 10) }).unwrap();
    assert_eq!(answer.hits.len(), 10);
}

#[test]
fn queries_near_the_mean_of_small_clusters_reach_the_target() {
    // All clusters spread in the same sixteen directions, and are about equally far from the mean.
    let (centres, basis) = (noise(0..200), noise(200..216));
    let mut rows = perturbed(&centres.repeat(300), 0.4, 1000);
    for (row, weights) in rows.chunks_mut(DIM).zip(noise(100_000..160_000).chunks(DIM)) {
        for (direction, weight) in basis.chunks(DIM).zip(weights) {
            row.iter_mut().zip(direction).for_each(|(x, along)| *x += 0.6 * weight * along);
        }
    }
    let central = perturbed(&vec![0.0; 100 * DIM], 0.3, 200_000);
    let found = answers(&mut rig_of(&build(&rows)), &central, |request| request);
    let recall = recall_among(Metric::L2, &rows, &central, &found);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn coarse_codes_that_score_well_by_luck_do_not_hide_the_next_servers_vectors() {
    let mut rig = rig_between_generations(3, &[1, 2, 3]);
    let near = |count: usize, length, seed| perturbed(&BASE[..DIM].repeat(count), length, seed);
    let save = |cell: u32, first_id: u64, rows: &[f32]| {
        for shared in replicas(&rig, PartitionId(1 + cell)) {
            for (id, row) in (first_id..).zip(rows.chunks(DIM)) {
                let (mut index, space) = (shared.write(), &rig.layout.space);
                let place = index.records.append(id.into(), 1, &space.store(row).unwrap());
                index.graph.insert(CellId(cell), &space.point(row), place);
            }
        }
    };
    // Copies that arrive this far apart get no anchor of their own.
    for (nth, copy) in (1..).zip(near(100, 0.01, 0).chunks(DIM)) {
        save(0, 1000 * nth, &[copy, &BASE[nth as usize * 150 * DIM..][..150 * DIM]].concat());
    }
    save(1, 100, &near(40, 0.005, 200));
    for query in near(30, 0.005, 300).chunks(DIM) {
        let ids = ids(&rig.search(request(query, 10)).unwrap());
        assert!(ids.iter().all(|id| (100..140).contains(id)), "{ids:?}");
    }
}
