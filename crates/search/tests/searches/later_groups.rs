//! Queries that blend a later group with an ordinary row. They are nearer to the group, but their
//! walks begin beside the row, and nothing there leads to the group.

use std::sync::LazyLock;
use std::time::Duration;

use trellis_import::{BuildOptions, BuiltCollection, build_in_process};
use trellis_search::recall::{Evidence, SearchKind};
use trellis_search::{Engine, EngineRequest, ThreadId};
use trellis_standin::{DIM, RowStream, Standin, exact_neighbours};
use trellis_types::{Metric, Schema};
use trellis_vector::{dot, squared_distance};

use crate::effort::{noise, perturbed, tell_of_groups};
use crate::exact::exact;
use crate::rig::{Rig, request};
use crate::trials::{rely_on, trial, trial_of_blend};
use crate::{
    BASE, QUERIES, ROWS, SCHEMA, home_partition, ids, insert, partition_of, replicas, rig_of,
};

const LATER: usize = 25;

static STANDIN: LazyLock<Import> =
    LazyLock::new(|| Import::new(Metric::Dot, Standin::new(1).rows(RowStream::BASE, 0..280_000)));

struct Import {
    schema: Schema,
    rows: Vec<f32>,
    built: BuiltCollection,
}

impl Import {
    fn new(metric: Metric, rows: Vec<f32>) -> Self {
        let schema = Schema { metric, ..SCHEMA };
        let ids = Vec::from_iter(0..(rows.len() / DIM) as u64);
        let built = build_in_process(&BuildOptions::new(schema, 8), &ids, &rows).unwrap();
        Self { schema, rows, built }
    }
}

struct Collection {
    rig: Rig,
    /// All rows, in the order of their ids.
    rows: Vec<f32>,
    /// Vectors like the imported rows, and the centres of the later groups.
    ordinary: Vec<f32>,
    later: Vec<f32>,
}

impl Collection {
    /// So many tight `clusters` of 2,800 rows, which are about 2.83 long.
    fn clustered(metric: Metric, clusters: u64) -> Self {
        let centres = noise(0..clusters);
        let rows = Vec::from_iter(centres.chunks(DIM).flat_map(|centre| centre.repeat(2800)));
        Self::new(&Import::new(metric, perturbed(&rows, 0.03, 1000)), centres, 2.83)
    }

    /// So many tight `clusters` of 1,700 unit rows, and `scattered` ones, all with an `offset` of this length.
    fn scattered(clusters: u64, scattered: u64, offset: f32) -> Self {
        let shifted = |mut rows: Vec<f32>| {
            for row in rows.chunks_mut(DIM) {
                let length = dot(row, row).sqrt();
                row.iter_mut().for_each(|x| *x = *x / length + offset / (DIM as f32).sqrt());
            }
            rows
        };
        let clustered = perturbed(&noise(0..clusters).repeat(1700), 0.4, 1000);
        let rows = shifted([clustered, noise(1 << 20..(1 << 20) + scattered)].concat());
        let ordinary = shifted(perturbed(&noise(0..200), 0.4, 3 << 20));
        let mut collection = Self::new(&Import::new(Metric::Dot, rows), ordinary, 1.0);
        tell_of_groups(&mut collection.rig);
        collection
    }

    fn standin() -> Self {
        Self::new(&STANDIN, Standin::new(1).rows(RowStream::queries(0), 0..200), 1.0)
    }

    /// The later groups have this `length`, and have yet to be saved.
    fn new(Import { schema, rows, built }: &Import, ordinary: Vec<f32>, length: f32) -> Self {
        let indexes = Vec::from_iter(built.partitions.iter().map(|p| p.index().unwrap()));
        let later = perturbed(&[0.0; LATER * DIM], length, 500);
        Self { rig: Rig::new(*schema, &built.plan, &indexes), rows: rows.clone(), ordinary, later }
    }

    fn with_groups_of(mut self, size: usize) -> Self {
        self.save(&perturbed(&self.later.repeat(size), 0.03, 1 << 20));
        self
    }

    /// At worst no edge leads to a later row.
    fn save(&mut self, rows: &[f32]) {
        for (id, row) in ((self.rows.len() / DIM) as u64..).zip(rows.chunks(DIM)) {
            let vertex = insert(&self.rig, id, 1, row);
            let holders = replicas(&self.rig, partition_of(&self.rig, vertex.cell));
            holders.for_each(|shared| assert!(shared.write().graph.link(vertex, &[])));
        }
        self.rows.extend(rows);
    }

    /// Saves pairs of rows that are farther from the centroids than the groups, and fill the lists.
    fn crowd_the_lists(&mut self, count: usize) {
        self.crowd_the_lists_with_groups(count, 2);
    }

    fn crowd_the_lists_with_groups(&mut self, count: usize, size: usize) {
        let length = dot(&self.later[..DIM], &self.later[..DIM]).sqrt();
        self.save(&perturbed(&vec![0.0; count * DIM], 1.25 * length, 2 << 20).repeat(size));
        tell_of_groups(&mut self.rig);
    }

    /// Has searches take the rungs that trials of these queries earn, on saturated servers.
    fn earn_rungs(&mut self, queries: &[f32], k: usize) {
        let each = queries.chunks(DIM).map(|query| trial(&mut self.rig, request(query, k)));
        let mut evidence = Evidence::default();
        evidence.add(&Vec::from_iter(each));
        rely_on(&mut self.rig, &evidence);
    }

    fn blends(&self) -> Vec<f32> {
        let pairs = self.later.iter().cycle().zip(&self.ordinary);
        pairs.map(|(later, ordinary)| 0.55 * later + 0.45 * ordinary).collect()
    }

    fn sums_of_two(&self) -> Vec<f32> {
        let (first, second) = self.ordinary.split_at(self.ordinary.len() / 2);
        first.iter().zip(second).map(|(first, second)| first + second).collect()
    }

    fn assert_found(&mut self, faint: &[f32], k: usize) {
        self.assert_found_if_close_or_exact(faint, k);
        let recall = self.recall(faint, k);
        assert!(recall >= 0.95, "{recall}");
    }

    /// Requires the later rows of close queries, and of exact searches for these `faint` likenesses.
    fn assert_found_if_close_or_exact(&mut self, faint: &[f32], k: usize) {
        assert_eq!(self.recall(&perturbed(&self.later, 0.02, 4 << 20), k), 1.0);
        assert_eq!(self.recall_by(exact, &faint[..LATER * DIM], k), 1.0);
    }

    /// The recall of searches for `k`, all of which must be full.
    fn recall(&mut self, queries: &[f32], k: usize) -> f32 {
        self.recall_by(request, queries, k)
    }

    fn recall_by(
        &mut self,
        request: fn(&[f32], usize) -> EngineRequest,
        queries: &[f32],
        k: usize,
    ) -> f32 {
        let metric = self.rig.layout.space.schema().metric;
        let truths = exact_neighbours(metric, DIM, &self.rows, queries, k);
        let found = queries.chunks(DIM).zip(&truths).map(|(query, truth)| {
            let answer = self.rig.search(request(query, k)).unwrap();
            assert!(!answer.partial);
            truth.iter().filter(|near| ids(&answer).contains(&near.id)).count()
        });
        found.sum::<usize>() as f32 / (k * truths.len()) as f32
    }
}

#[test]
fn groups_that_are_too_small_for_an_anchor_are_found_beside_wide_cells() {
    let mut collection = Collection::standin().with_groups_of(10);
    tell_of_groups(&mut collection.rig);
    let recall = collection.recall(&collection.blends(), 10);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn groups_that_full_lists_leave_out_are_found_under_the_dot_product() {
    let mut collection = Collection::clustered(Metric::Dot, 100).with_groups_of(10);
    collection.crowd_the_lists(8000);
    let recall = collection.recall(&collection.blends(), 10);
    assert!(recall >= 0.95, "{recall}");
    // Searches among the first clusters do no more for it, however long their queries are.
    for (row, length) in
        collection.rows.chunks(DIM).step_by(2800).zip([0.01, 1.0, 100.0].repeat(30))
    {
        let query = Vec::from_iter(row.iter().map(|x| x * length));
        let answer = collection.rig.search(request(&query, 10)).unwrap();
        assert!(answer.trace.scanned < 10_000, "{:?}", answer.trace);
    }
}

/// No list has such a clump, since it is no farther from its centroid than other vectors are.
#[test]
fn a_later_clump_in_a_near_cell_is_found_though_no_edge_leads_to_it() {
    let built = build_in_process(&BuildOptions::new(SCHEMA, 1), &Vec::from_iter(0..ROWS), &BASE);
    let (mut rig, mut elsewhere) = (rig_of(&built.unwrap()), 0);
    for (id, row) in (ROWS..).zip(perturbed(&QUERIES[..DIM].repeat(200), 0.01, 0).chunks(DIM)) {
        let vertex = insert(&rig, id, 1, row);
        let holders = replicas(&rig, partition_of(&rig, vertex.cell));
        holders.for_each(|shared| assert!(shared.write().graph.link(vertex, &[])));
    }
    for other in QUERIES.chunks(DIM) {
        let query = Vec::from_iter(QUERIES.iter().zip(other).map(|(x, y)| 0.55 * x + 0.45 * y));
        let home = |vector| rig.layout.router.home(&rig.layout.space.point(vector));
        let nearest = exact_neighbours(Metric::L2, DIM, &BASE, &query, 1)[0][0].distance;
        if home(&query) != home(&QUERIES[..DIM])
            && squared_distance(&query, &QUERIES[..DIM]) < nearest
        {
            assert!(ids(&rig.search(request(&query, 1)).unwrap())[0] >= ROWS);
            elsewhere += 1;
        }
    }
    assert!(elsewhere > 20, "{elsewhere}");
}

/// The recall of random queries among unit rows, which have an `offset` of this length.
fn recall_of_scattered_rows(offset: f32) -> f32 {
    Collection::scattered(250, 15_000, offset).recall(&noise(2 << 20..(2 << 20) + 100), 10)
}

#[test]
fn scattered_rows_beside_tight_clusters_are_found_under_the_dot_product() {
    let recall = recall_of_scattered_rows(0.0);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn scattered_rows_are_found_under_the_dot_product_though_all_rows_have_an_offset() {
    let recall = recall_of_scattered_rows(1.5);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn scattered_rows_are_found_under_the_dot_product_though_an_offset_is_most_of_the_query() {
    let mut collection = Collection::scattered(200, 15_000, 12.0);
    let recall = collection.recall(&collection.sums_of_two(), 10);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn scattered_rows_are_found_under_the_dot_product_though_they_fill_many_cells() {
    let mut collection = Collection::scattered(470, 90_000, 3.0);
    let kinds = [collection.ordinary[..100 * DIM].to_vec(), collection.sums_of_two()];
    let recalls = kinds.map(|queries| collection.recall(&queries, 10));
    assert!(recalls.iter().all(|&recall| recall >= 0.95), "{recalls:?}");
}

#[test]
fn a_group_that_the_lists_have_yet_to_get_is_found_by_a_close_query_or_an_exact_search() {
    let mut collection = Collection::standin().with_groups_of(10);
    collection.assert_found_if_close_or_exact(&collection.blends(), 10);
}

#[test]
fn a_faint_likeness_finds_a_group_whose_cell_is_last_in_turn_though_pairs_fill_the_lists() {
    let mut collection = Collection::clustered(Metric::L2, 300).with_groups_of(10);
    collection.crowd_the_lists(12_000);
    // These queries are far from the centroid of their group's cell, so it is the last in turn.
    let mut queries = collection.blends();
    for (query, group) in queries.chunks_mut(DIM).zip(collection.later.chunks(DIM).cycle()) {
        let home = exact_neighbours(Metric::L2, DIM, &collection.ordinary, group, 1)[0][0].id;
        let home = &collection.ordinary[home as usize * DIM..];
        query.iter_mut().zip(home).for_each(|(x, home)| *x -= 0.35 * home);
    }
    collection.assert_found(&queries, 10);
}

#[test]
#[should_panic(expected = "known issue 219")]
fn known_issue_219_a_faint_likeness_finds_a_group_before_the_lists_have_it() {
    let mut collection = Collection::standin().with_groups_of(10);
    let recall = collection.recall(&collection.blends(), 10);
    assert!(recall >= 0.95, "known issue 219: {recall}");
}

#[test]
fn a_faint_likeness_finds_a_group_that_as_large_ones_keep_off_the_lists() {
    let mut collection = Collection::standin().with_groups_of(10);
    collection.crowd_the_lists_with_groups(8000, 10);
    collection.earn_rungs(&Standin::new(1).rows(RowStream::queries(1), 0..2000), 10);
    collection.assert_found(&collection.blends(), 10);
}

#[test]
fn a_faint_likeness_finds_a_lone_row_that_farther_ones_keep_off_the_lists() {
    let mut collection = Collection::standin().with_groups_of(1);
    collection.crowd_the_lists_with_groups(8000, 1);
    let (faint, ordinary) = (collection.blends(), collection.ordinary.clone());
    let mut evidence = Evidence::default();
    rely_on(&mut collection.rig, &evidence);
    let unmeasured = collection.recall(&faint, 1);
    assert!(unmeasured >= 0.95, "{unmeasured}");

    // No client has sent a faint likeness yet.
    let sent = Standin::new(1).rows(RowStream::queries(1), 0..2000);
    let tried = sent.chunks(DIM).map(|query| trial(&mut collection.rig, request(query, 1)));
    evidence.add(&Vec::from_iter(tried));
    let scanning = |rig: &mut Rig, evidence: &Evidence| {
        rely_on(rig, evidence);
        let answers = ordinary.chunks(DIM).map(|query| rig.search(request(query, 1)).unwrap());
        answers.filter(|answer| answer.trace.scanned > 50_000).count()
    };
    let (kind, before) = (SearchKind::BLENDS[1], scanning(&mut collection.rig, &evidence));
    let count = evidence.trials_lacking(kind, (collection.rows.len() / DIM) as u64);
    let rows = collection.rows.chunks(DIM).take(count).enumerate();
    let tried = rows.filter_map(|(nth, row)| trial_of_blend(&mut collection.rig, kind, nth, row));
    evidence.add(&Vec::from_iter(tried));
    rely_on(&mut collection.rig, &evidence);
    let recall = collection.recall(&faint, 1);
    assert!(recall >= 0.98, "{recall}");
    let after = scanning(&mut collection.rig, &evidence);
    assert!(after <= before + 10, "{after} of 200 ordinary searches scan, against {before}");
}

#[test]
fn such_a_lone_row_is_found_once_trials_have_met_other_faint_likenesses() {
    let mut collection = Collection::standin().with_groups_of(1);
    collection.crowd_the_lists_with_groups(8000, 1);
    let faint = collection.blends();
    collection.ordinary = Standin::new(1).rows(RowStream::queries(1), 0..500);
    collection.earn_rungs(&collection.blends(), 1);
    let recall = collection.recall(&faint, 1);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn a_faint_likeness_finds_a_group_though_pairs_fill_the_lists() {
    let mut collection = Collection::standin().with_groups_of(10);
    collection.crowd_the_lists(8000);
    collection.assert_found(&collection.blends(), 10);
}

#[test]
fn a_faint_likeness_finds_a_lone_row_that_is_little_farther_than_ordinary_ones() {
    let mut collection = Collection::standin().with_groups_of(1);
    tell_of_groups(&mut collection.rig);
    collection.assert_found(&collection.blends(), 1);
}

#[test]
fn no_full_reply_lacks_a_group_that_was_lost_with_its_list() {
    let mut collection = Collection::standin().with_groups_of(10);
    let (faint, rig) = (collection.blends(), &mut collection.rig);
    let (healthy, mut needless) = (rig.views.clone(), 0);
    let queries = faint.chunks(DIM).zip(collection.ordinary.chunks(DIM));
    for ((faint, ordinary), group) in queries.zip(collection.later.chunks(DIM).cycle()) {
        let lost = home_partition(rig, group);
        rig.views = healthy.clone();
        let mut is_partial = |query, unheard: &[_]| {
            for view in rig.views.values_mut().flat_map(|view| view.collections.values_mut()) {
                let partitions = view.layout.partitions.iter_mut();
                partitions.filter(|at| at.id == lost).for_each(|at| at.servers.clear());
                view.unheard = unheard.into();
                view.local.remove(&lost);
            }
            rig.search(request(query, 10)).unwrap().missing_partitions == [lost]
        };
        assert!(is_partial(faint, &[lost]));
        needless += usize::from(is_partial(ordinary, &[lost]) && !is_partial(ordinary, &[]));
    }
    assert!(needless < 20, "{needless} of 200");
}

/// Fills a cell with 40,000 rows that are within `spread` of each other, and far from a tight group
/// that is then saved in it. Returns queries from that group.
fn with_oversized_cell(metric: Metric, spread: f32) -> (Collection, Vec<f32>) {
    let rows = Standin::new(1).rows(RowStream::BASE, 0..60_000);
    let centre = perturbed(&rows[..DIM], 0.1, 0);
    let mut collection = Collection::new(&Import::new(metric, rows), Vec::new(), 1.0);
    let (rig, layout) = (&collection.rig, &collection.rig.layout);
    let cell = layout.router.home(&layout.space.point(&centre));
    let far = Vec::from_iter(centre.iter().map(|x| 0.1 * x));
    let filling = perturbed(&perturbed(&far, 0.5, 1).repeat(40_000), spread, 1 << 20);
    for shared in replicas(rig, partition_of(rig, cell)) {
        let mut index = shared.write();
        for (id, row) in (60_000..).zip(filling.chunks(DIM)) {
            let place = index.records.append(id.into(), 1, &layout.space.store(row).unwrap());
            let vertex = index.graph.insert(cell, &layout.space.point(row), place);
            assert!(index.graph.link(vertex, &[]));
        }
    }
    collection.rows.extend(filling);
    collection.save(&perturbed(&centre.repeat(120), 0.01, 2 << 20));
    (collection, perturbed(&centre.repeat(10), 0.01, 3 << 20))
}

#[test]
fn a_group_in_the_last_slab_of_an_oversized_cell_is_found() {
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        let (mut collection, queries) = with_oversized_cell(metric, 0.5);
        for k in [1, 10, 100] {
            let recall = collection.recall(&queries, k);
            assert!(recall >= 0.95, "{recall} for {k} under {metric:?}");
        }
    }
}

#[test]
fn a_group_among_equal_vectors_is_found_without_scanning_them_all() {
    let (mut collection, queries) = with_oversized_cell(Metric::L2, 0.0);
    for k in [1, 10, 100] {
        let recall = collection.recall(&queries, k);
        assert!(recall >= 0.95, "{recall} for {k}");
    }
    let trace = collection.rig.search(request(&queries[..DIM], 10)).unwrap().trace;
    assert!(trace.scanned < 30_000, "{trace:?}");
}

#[test]
fn a_search_with_no_time_for_all_of_an_oversized_cell_is_partial() {
    let (mut collection, queries) = with_oversized_cell(Metric::L2, 0.5);
    for (&server, engine) in &mut collection.rig.engines {
        *engine = Engine::new(ThreadId { server, thread: 0 }, 0).with_slice(64);
    }
    let mut partial = 0;
    for millis in [0, 1, 2, 3, 4, 6, 8] {
        collection.rig.slice_time = Duration::from_millis(millis);
        let answer = collection.rig.search(request(&queries[..DIM], 10)).unwrap();
        assert!(answer.partial || ids(&answer).iter().all(|&id| id >= 100_000), "{answer:?}");
        partial += usize::from(answer.partial);
    }
    assert!(partial > 0);
}
