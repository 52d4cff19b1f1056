//! Numbers of very different sizes: times, offsets, raw features, tiny values and long vectors.

use std::sync::Arc;
use std::time::Duration;

use trellis_graph::{FarGroups, Graph, Longest, Router};
use trellis_import::{BuildOptions, Plan, Shape, build_in_process};
use trellis_search::recall::recall;
use trellis_search::{Answer, EngineRequest, ServingReplicas};
use trellis_store::{BlockCache, Located, Reader, VectorIndex};
use trellis_types::format::FormatVersion;
use trellis_types::{Address, CellId, Datatype, Metric, Moment, Schema, ServerId};
use trellis_vector::Space;

use crate::rig::{COLLECTION, Rig, request};
use crate::{assert_needs_more_time, ids, insert, replicas};

const QUERIES: usize = 40;

/// Roughly normal numbers.
struct Noise(u64);

impl Noise {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as usize % limit
    }

    fn vector(&mut self, dim: usize) -> Vec<f32> {
        let mut one = || (0..6).map(|_| self.below(1 << 20) as f32 / 741_455.0 - 0.707).sum();
        (0..dim).map(|_| one()).collect()
    }

    fn tagged(&mut self, tags: &[f32]) -> Vec<f32> {
        [self.vector(16), vec![tags[self.below(tags.len())]]].concat()
    }
}

fn rows_of(count: usize, seed: u64, mut row: impl FnMut(&mut Noise) -> Vec<f32>) -> Vec<Vec<f32>> {
    let mut noise = Noise(seed);
    (0..count).map(|_| row(&mut noise)).collect()
}

/// Rows of 16 small components in 50 clusters, each followed by what `rest` gives.
fn clustered(
    count: usize,
    seed: u64,
    mut rest: impl FnMut(&mut Noise) -> Vec<f32>,
) -> Vec<Vec<f32>> {
    let centres = rows_of(50, 7, |noise| noise.vector(16));
    rows_of(count, seed, |noise| {
        let (centre, offset) = (&centres[noise.below(50)], noise.vector(16));
        (0..16).map(|at| centre[at] + 0.3 * offset[at]).chain(rest(noise)).collect()
    })
}

struct Collection {
    rig: Rig,
    space: Space,
    stored: Vec<Vec<u8>>,
}

impl Collection {
    /// An import into a cluster at `format`, which has since been upgraded. With the oldest format
    /// the collection has no frame, like one that was filled by upserts.
    fn new(rows: &[Vec<f32>], metric: Metric, datatype: Datatype, format: FormatVersion) -> Self {
        let schema = Schema { dim: rows[0].len(), metric, datatype };
        Self::built(rows, &BuildOptions { format, ..BuildOptions::new(schema, 8) })
    }

    fn built(rows: &[Vec<f32>], options: &BuildOptions) -> Self {
        let (schema, metric) = (options.schema, options.schema.metric);
        let ids = Vec::from_iter(0..rows.len() as u64);
        let built = build_in_process(options, &ids, &rows.concat()).unwrap();
        let indexes = Vec::from_iter(built.partitions.iter().map(|p| p.index().unwrap()));
        let mut rig = Rig::new(schema, &built.plan, &indexes);
        let list = |index: &VectorIndex| Arc::new(Longest::of(&index.graph).list(&index.graph));
        let long = Vec::from_iter(indexes.iter().filter(|_| metric == Metric::Dot).map(list));
        for view in rig.views.values_mut() {
            view.collections.get_mut(&COLLECTION).unwrap().long = long.clone();
        }
        let space = Space::new(schema);
        Self { rig, stored: rows.iter().map(|row| space.store(row).unwrap()).collect(), space }
    }

    fn old(rows: &[Vec<f32>], metric: Metric) -> Self {
        Self::new(rows, metric, Datatype::F32, FormatVersion::OLDEST)
    }

    /// One cell of unlinked vertices, in the order of the rows.
    fn inserted(rows: &[Vec<f32>], metric: Metric) -> Self {
        let schema = Schema { dim: 17, metric, datatype: Datatype::F32 };
        let (space, mut index) = (Space::new(schema), VectorIndex::new(schema, Graph::new(17, 8)));
        let stored = Vec::from_iter(rows.iter().map(|row| space.store(row).unwrap()));
        for (id, (row, stored)) in (0..).zip(rows.iter().zip(&stored)) {
            let place = index.records.append(id.into(), 1, stored);
            index.graph.insert(CellId(0), &space.point(row), place);
        }
        let (router, placement) = (Arc::new(Router::single(17)), vec![vec![ServerId(1)]]);
        let rig = Rig::new(schema, &Plan { router, owners: vec![0], placement }, &[index]);
        Self { rig, space, stored }
    }

    /// One cell whose records are on disk.
    fn in_one_cell(rows: &[Vec<f32>], metric: Metric) -> Self {
        let schema = Schema { dim: rows[0].len(), metric, datatype: Datatype::F32 };
        let (format, shape) = (FormatVersion::OLDEST, Some(Shape { cells: 1, partitions: 1 }));
        Self::built(rows, &BuildOptions { format, shape, ..BuildOptions::new(schema, 1) })
    }

    /// Upserts rows into the cells that there are, with no edges, and lists the far groups.
    fn add(&mut self, rows: &[Vec<f32>]) {
        for row in rows {
            insert(&self.rig, self.stored.len() as u64, 1, row);
            self.stored.push(self.space.store(row).unwrap());
        }
        let list = |partition: &ServingReplicas| {
            let graph = &replicas(&self.rig, partition.id).next().unwrap().read().graph;
            let mut list = Longest::of(graph).list(graph);
            list.far_groups = FarGroups::of(graph, &self.rig.layout.router);
            Arc::new(list)
        };
        let long = Vec::from_iter(self.rig.layout.partitions.iter().map(list));
        for view in self.rig.views.values_mut() {
            view.collections.get_mut(&COLLECTION).unwrap().long = long.clone();
        }
    }

    /// Puts every record in a cache that all the engines share.
    fn cache_all(&mut self) {
        let cache = Arc::new(BlockCache::new(1 << 26));
        cache.set_budget(1 << 26);
        let mut reader = Reader::with_threads(cache.clone(), 1).unwrap();
        for view in self.rig.views.values() {
            for replica in view.collections[&COLLECTION].local.values() {
                let index = replica.read();
                let first = index.graph.all_slabs().map(|slab| slab.id().address(0)).next();
                if let Some(Located::Disk(record)) = first.and_then(|at| index.locate(at)) {
                    reader.request(record, Moment::ZERO, ());
                }
            }
        }
        reader.submit();
        while reader.pending() > 0 {
            reader.complete(|(), record| assert!(record.is_ok()));
            std::thread::yield_now();
        }
        while cache.preload() {}
        let engines = std::mem::take(&mut self.rig.engines).into_iter();
        self.rig.engines =
            engines.map(|(id, engine)| (id, engine.with_cache(cache.clone()).lending(0))).collect();
    }

    /// Requires full replies in their true order and the target recall. Returns the mean reads.
    fn assert_recall(&mut self, queries: &[Vec<f32>], what: &str) -> usize {
        let (mut found, mut reads) = (0, 0);
        for query in queries {
            let answer = self.rig.search(patient(query, 10)).unwrap();
            let distance = |stored: &Vec<u8>| self.space.precise_distance(query, stored);
            let mut all = Vec::from_iter(self.stored.iter().map(distance));
            let hits = Vec::from_iter(ids(&answer).iter().map(|&id| all[id as usize]));
            let tenth = *all.select_nth_unstable_by(9, f64::total_cmp).1;
            assert!(!answer.partial && hits.is_sorted(), "{what}: {answer:?}");
            found += hits.iter().filter(|&&hit| hit <= tenth).count();
            reads += answer.trace.reads as usize;
        }
        let recall = found as f64 / (10 * queries.len()) as f64;
        assert!(recall >= 0.95, "{what}: the recall is {recall}");
        reads / queries.len()
    }

    /// Requires full replies with the very distances of an exact search, so that equal vectors which
    /// tie for the last place cannot stand in for nearer ones.
    fn assert_exact(&mut self, queries: &[Vec<f32>], what: &str) {
        for (query, k) in queries.iter().flat_map(|query| [(query, 1), (query, 10)]) {
            let answer = self.rig.search(patient(query, k)).unwrap();
            let distance = |stored: &Vec<u8>| self.space.precise_distance(query, stored);
            let mut all = Vec::from_iter(self.stored.iter().map(distance));
            let hits = Vec::from_iter(ids(&answer).iter().map(|&id| all[id as usize]));
            all.sort_by(f64::total_cmp);
            assert_eq!((answer.partial, &hits[..]), (false, &all[..k]), "{what}");
        }
    }

    fn assert_found(&mut self, rows: &[Vec<f32>], what: &str) {
        for (id, row) in (0..).zip(rows).step_by(rows.len() / QUERIES) {
            let answer = self.rig.search(patient(row, 1)).unwrap();
            assert_eq!((answer.partial, ids(&answer)), (false, vec![id]), "{what}");
        }
    }
}

fn patient(query: &[f32], k: usize) -> EngineRequest {
    EngineRequest { deadline: Duration::from_secs(5), ..request(query, k) }
}

const TIMES: [f32; 3] = [1.5e9, 1.6e9, 1.8e9];

#[test]
fn large_coordinates_hide_no_vector_even_in_a_collection_with_no_frame() {
    let kinds: [(&[f32], Metric); 5] = [
        (&TIMES, Metric::L2),
        (&[1.8e12], Metric::L2),
        (&[3e6, 3e6 + 1.0, 3e7], Metric::L2),
        (&[20_260_102.0, 20_260_202.0], Metric::L2),
        (&TIMES, Metric::Cosine),
    ];
    for (tags, metric) in kinds {
        let what = format!("{tags:?} under {metric:?}");
        let rows = rows_of(3000, 1, |noise| noise.tagged(tags));
        let mut collection = Collection::old(&rows, metric);
        collection.assert_found(&rows, &what);
        collection.assert_recall(&rows_of(QUERIES, 2, |noise| noise.tagged(tags)), &what);
    }
}

#[test]
fn equal_vectors_hide_no_others_that_rounding_has_given_their_code() {
    for (metric, time, querys_time) in [
        (Metric::L2, 1.8e9, 1.8e9 + 128.0),
        (Metric::L2, 1e8, 1e8 + 64.0),
        (Metric::Dot, 1.8e9, 0.0),
    ] {
        let mut rows = vec![[vec![3.0; 16], vec![time]].concat(); 1500];
        rows.extend(rows_of(1500, 1, |noise| noise.tagged(&[time])));
        let queries = rows_of(QUERIES, 2, |noise| noise.tagged(&[querys_time]));
        Collection::inserted(&rows, metric).assert_recall(&queries, &format!("{metric:?}, {time}"));
    }
}

#[test]
fn vectors_whose_distances_tie_in_f32_because_of_a_large_coordinate_are_ranked() {
    let (old, new) = (FormatVersion::OLDEST, FormatVersion::NEWEST);
    let kinds: [(Metric, FormatVersion, &[f32], f32); 5] = [
        (Metric::Dot, old, &TIMES, 1.0),
        (Metric::Dot, old, &TIMES[2..], 0.01),
        (Metric::L2, old, &TIMES[2..], TIMES[2] + 1e6),
        (Metric::L2, new, &[1e6], 0.0),
        (Metric::L2, new, &[0.0], 1e7),
    ];
    for (metric, format, tags, querys_tag) in kinds {
        let mut rows = vec![[&[0.0; 16], &tags[tags.len() - 1..]].concat(); 1000];
        rows.extend(rows_of(1500, 1, |noise| noise.tagged(tags)));
        let mut collection = Collection::new(&rows, metric, Datatype::F32, format);
        let queries = rows_of(5, 2, |noise| noise.tagged(&[querys_tag]));
        collection.assert_recall(&queries, &format!("{metric:?}, {tags:?}"));
    }
}

#[test]
fn cosines_that_tie_in_f32_are_ranked_for_a_query_without_the_large_coordinate() {
    let (old, new) = (FormatVersion::OLDEST, FormatVersion::NEWEST);
    let kinds: [&[f32]; 6] = [&TIMES[..1], &TIMES, &[1.8e12], &[1e7], &[1e6], &[1e5]];
    for (tags, format) in kinds.into_iter().flat_map(|tags| [(tags, old), (tags, new)]) {
        let rows = rows_of(1500, 1, |noise| noise.tagged(tags));
        let mut collection = Collection::new(&rows, Metric::Cosine, Datatype::F32, format);
        for querys_tag in [0.0, -3.0, 1000.0] {
            let queries = rows_of(5, 2, |noise| noise.tagged(&[querys_tag]));
            collection.assert_recall(&queries, &format!("{tags:?}, {format:?}, {querys_tag}"));
        }
        let query = Noise(2).tagged(&[0.0]);
        let right = ids(&collection.rig.search(patient(&query, 10)).unwrap());
        assert_eq!(ids(&collection.rig.search(patient(&query, 1)).unwrap()), right[..1]);
    }
}

#[test]
fn vectors_that_are_far_shorter_than_the_query_are_ranked() {
    let rows = rows_of(1500, 1, |noise| noise.vector(16).iter().map(|x| x * 1e-9).collect());
    let queries = rows_of(5, 2, |noise| noise.vector(16));
    Collection::old(&rows, Metric::L2).assert_recall(&queries, "short");
}

fn search_among_blank_rows_under_cosine(scale_of_queries: f32, what: &str) {
    let mut rows = vec![[&[0.0; 16], &TIMES[..1]].concat(); 1000];
    rows.extend(rows_of(1500, 1, |noise| noise.tagged(&TIMES[..1])));
    let mut queries = rows_of(5, 2, |noise| noise.tagged(&[0.0]));
    queries.iter_mut().flatten().for_each(|x| *x *= scale_of_queries);
    Collection::old(&rows, Metric::Cosine).assert_recall(&queries, what);
}

#[test]
fn vectors_that_have_only_the_large_coordinate_hide_no_others_under_cosine() {
    search_among_blank_rows_under_cosine(1.0, "blank rows");
}

#[test]
fn blank_rows_hide_no_others_from_a_query_that_is_as_long_as_they_are() {
    search_among_blank_rows_under_cosine(1e9, "a long query");
}

/// Every row has `time` on `large` axes. The blank ones have nothing else, and the queries are as
/// large on all axes.
fn search_with_long_queries(
    counts: [usize; 2],
    large: usize,
    time: f32,
    metric: Metric,
    what: &str,
) {
    let row = |small: Vec<f32>| [small, vec![time; large]].concat();
    let mut rows = vec![row(vec![0.0; 17 - large]); counts[0]];
    rows.extend(rows_of(counts[1], 1, |noise| row(noise.vector(17 - large))));
    let query =
        |noise: &mut Noise| row(noise.vector(17 - large).iter().map(|x| x * time).collect());
    let what = format!("{what}: {counts:?}, {large} of {time} under {metric:?}");
    Collection::old(&rows, metric).assert_recall(&rows_of(5, 2, query), &what);
}

#[test]
fn any_number_of_blank_rows_hide_no_others_under_any_metric() {
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        for counts in [[1000, 1500], [6000, 12], [400, 12], [0, 100], [30, 20]] {
            for time in [TIMES[0], 1.8e12] {
                search_with_long_queries(counts, 1, time, metric, "blank rows");
            }
        }
    }
}

#[test]
fn vectors_that_tie_are_ranked_though_most_of_their_components_are_large() {
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        for counts in [[0, 2000], [1000, 1500], [0, 100]] {
            search_with_long_queries(counts, 10, TIMES[0], metric, "mostly large");
        }
    }
}

#[test]
fn a_few_rows_are_found_among_blank_ones_that_have_another_cell_in_a_frame() {
    for metric in [Metric::Dot, Metric::L2, Metric::Cosine] {
        for (others, large) in [(12, 10), (3, 10), (12, 1), (40, 2)] {
            let row = |small: Vec<f32>| [small, vec![1.8e12; large]].concat();
            let mut rows = vec![row(vec![0.0; 6]); 6000];
            rows.extend(rows_of(others, 1, |noise| row(noise.vector(6))));
            let long =
                |noise: &mut Noise| row(noise.vector(6).iter().map(|x| x * 1.8e12).collect());
            Collection::new(&rows, metric, Datatype::F32, FormatVersion::NEWEST)
                .assert_exact(&rows_of(6, 2, long), &format!("{others}, {large}, {metric:?}"));
        }
    }
}

#[test]
fn a_few_rows_are_found_among_equal_points_that_have_no_digests() {
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        for (blanks, large) in [(20, 2), (100, 2), (100, 10), (200, 10)] {
            let row = |small: Vec<f32>| [small, vec![1.8e12; large]].concat();
            // The blank rows are a small share of their slab.
            let mut rows = rows_of(3800, 1, |noise| noise.vector(17));
            rows.extend(vec![row(vec![0.0; 17 - large]); blanks]);
            rows.splice(3801..3801, rows_of(3, 2, |noise| row(noise.vector(17 - large))));
            let long = |noise: &mut Noise| {
                row(noise.vector(17 - large).iter().map(|x| x * 1.8e12).collect())
            };
            Collection::in_one_cell(&rows, metric)
                .assert_exact(&rows_of(6, 3, long), &format!("{blanks}, {large}, {metric:?}"));
        }
    }
}

#[test]
fn a_few_upserted_rows_are_found_among_very_many_blank_ones() {
    for first in [9_001, 20_000, 30_002, 50_000, 69_001] {
        let mut rows = vec![[vec![0.0; 16], vec![1.8e12]].concat(); 70_000];
        // Three rows that are nearer to the query.
        rows[first..].iter_mut().step_by(3).take(3).for_each(|row| row[0] = 1.0);
        Collection::inserted(&rows, Metric::L2)
            .assert_exact(&[vec![1.8e12; 17]], &format!("{first}"));
    }
}

#[test]
fn the_coarse_first_codes_of_upserted_equal_points_hide_no_tie() {
    let mut collection = Collection::old(&rows_of(200, 1, |noise| noise.vector(17)), Metric::Dot);
    collection.add(&rows_of(100, 2, |noise| noise.tagged(&TIMES[..1])));
    let long = |noise: &mut Noise| {
        Vec::from_iter(noise.vector(16).iter().map(|x| x * TIMES[0]).chain([TIMES[0]]))
    };
    collection.assert_exact(&rows_of(QUERIES, 3, long), "coarse codes");
}

#[test]
fn rows_with_a_time_that_has_no_weight_are_found_among_rows_without_one() {
    let queries = rows_of(QUERIES, 3, |noise| noise.tagged(&[0.0]));
    for timed in [30, 600, 6000] {
        let rows = rows_of(2000, 1, |noise| noise.tagged(&[0.0]));
        let mut later = rows_of(timed, 2, |noise| noise.tagged(&TIMES[..1]));
        // Some of them are among the results of most queries.
        later.iter_mut().for_each(|row| row[..16].iter_mut().for_each(|x| *x *= 2.0));
        Collection::old(&[&rows[..], &later].concat(), Metric::Dot)
            .assert_recall(&queries, &format!("{timed} imported"));
        let mut collection = Collection::old(&rows, Metric::Dot);
        collection.add(&later);
        collection.assert_recall(&queries, &format!("{timed} upserted"));
    }
}

#[test]
fn long_rows_are_found_though_they_came_later_and_fill_their_partition() {
    let long = |noise: &mut Noise| Vec::from_iter((0..2).map(|_| 1000.0 + noise.below(100) as f32));
    for seed in 1..4 {
        let first = clustered(4000, seed, |noise| noise.vector(2));
        let mut collection = Collection::old(&first, Metric::Dot);
        collection.add(&clustered(2000, 9, long));
        collection.assert_recall(&clustered(QUERIES, 8, |_| vec![1.0; 2]), &format!("{seed}"));
    }
}

#[test]
fn vectors_that_have_several_cells_with_one_centroid_are_found() {
    let small = |noise: &mut Noise| Vec::from_iter(noise.vector(16).iter().map(|x| x * 1e-3));
    let row = |noise: &mut Noise| if noise.below(10) == 0 { small(noise) } else { vec![1e3; 16] };
    for seed in 1..4 {
        let mut collection = Collection::old(&rows_of(6000, seed, row), Metric::Dot);
        for mut query in rows_of(10, 9, small) {
            // The placeholders are the best by far, though nearly at right angles to the query.
            query[0] += 1e-5 - query.iter().sum::<f32>();
            let answer = collection.rig.search(patient(&query, 100)).unwrap();
            assert!(answer.hits[99].distance < -0.009, "{seed}");
        }
    }
}

#[test]
fn cells_whose_centroids_differ_only_by_rounding_are_not_taken_for_wide_ones() {
    let row = |noise: &mut Noise| {
        let tenant = 3e7 * noise.below(50) as f32;
        Vec::from_iter(noise.vector(64).iter().map(|x| x * 1e-9).chain([tenant; 2]))
    };
    let mut collection = Collection::old(&rows_of(6000, 1, row), Metric::Cosine);
    for query in rows_of(10, 2, |noise| [noise.vector(64), vec![1.0; 2]].concat()) {
        let answer = collection.rig.search(patient(&query, 100)).unwrap();
        let clump = collection.space.distance(&query, &collection.stored[0]);
        assert!(!answer.partial && answer.hits[99].distance <= 1.001 * clump, "{answer:?}");
    }
}

#[test]
fn hits_of_different_servers_that_are_equal_in_f32_are_in_their_true_order() {
    let mut collection = Collection::old(&rows_of(6000, 1, |noise| noise.vector(16)), Metric::L2);
    for query in rows_of(300, 2, |noise| noise.vector(16).iter().map(|x| x * 30.0).collect()) {
        let hits = ids(&collection.rig.search(patient(&query, 100)).unwrap());
        let stored = hits.iter().map(|&id| &collection.stored[id as usize]);
        assert!(stored.map(|stored| collection.space.precise_distance(&query, stored)).is_sorted());
    }
}

#[test]
fn a_saved_vector_is_found_though_f16_has_rounded_most_of_its_components() {
    let small = |noise: &mut Noise| Vec::from_iter(noise.vector(6).iter().map(|x| x * 1e-4));
    let first = rows_of(1500, 1, |noise| [small(noise), vec![0.0; 10]].concat());
    let rows = rows_of(400, 2, |noise| [small(noise), vec![2228.6; 10]].concat());
    let mut collection = Collection::new(&first, Metric::L2, Datatype::F16, FormatVersion::NEWEST);
    collection.add(&rows);
    collection.assert_exact(&rows[..QUERIES], "f16");
}

#[test]
fn a_saved_vector_is_found_though_the_scores_of_its_neighbours_underflow() {
    let centres = rows_of(50, 1, |noise| noise.vector(64));
    let row = |noise: &mut Noise| {
        let (centre, offset) = (&centres[noise.below(50)], noise.vector(64));
        Vec::from_iter((0..64).map(|at| (centre[at] + 0.3 * offset[at]) * 1e-9).chain([1.8e12]))
    };
    for seed in 1..3 {
        let rows = rows_of(300, seed, row);
        let Collection { mut rig, .. } =
            Collection::new(&rows, Metric::Cosine, Datatype::F32, FormatVersion::NEWEST);
        for (id, row) in (0..).zip(&rows) {
            assert_eq!(ids(&rig.search(patient(row, 10)).unwrap())[0], id, "{seed}");
        }
    }
}

#[test]
fn cosines_are_ranked_among_multiples_of_ten_large_coordinates() {
    let row = |noise: &mut Noise| {
        let size = if noise.below(3) == 0 { 0.0 } else { 1e-3 };
        let large = [3e7 * (1 + noise.below(50)) as f32; 10];
        Vec::from_iter(noise.vector(6).iter().map(|x| x * size).chain(large))
    };
    let long = |noise: &mut Noise| {
        Vec::from_iter(noise.vector(6).iter().map(|x| x * 1e9).chain([1e9; 10]))
    };
    Collection::old(&rows_of(6000, 1, row), Metric::Cosine)
        .assert_recall(&rows_of(5, 2, long), "multiples");
}

#[test]
fn tiny_components_beside_large_ones_are_ranked_by_dot_product_in_a_frame() {
    let row = |noise: &mut Noise, size: f32, weight: f32| {
        let (hot, large) = (noise.below(6), weight * (1e5 + noise.below(4) as f32 / 128.0));
        let small = noise.vector(6).into_iter().enumerate();
        let sparse = small.map(|(at, x)| if at == hot || noise.below(5) == 0 { x } else { 0.0 });
        Vec::from_iter(sparse.map(|x| x * size).chain([large; 3]))
    };
    for size in [1e-17, 3e-18, 1e-18, 1e-19] {
        let rows = rows_of(2500, 1, |noise| row(noise, size, 1.0));
        let mut collection =
            Collection::new(&rows, Metric::Dot, Datatype::F32, FormatVersion::NEWEST);
        for query_size in [1e-12, size, 1e-35] {
            for query in rows_of(QUERIES, 2, |noise| row(noise, query_size, 0.0)) {
                let answer = collection.rig.search(patient(&query, 100)).unwrap();
                let distance = |at: &Vec<u8>| collection.space.precise_distance(&query, at);
                let last = distance(&collection.stored[answer.hits[99].id.to_integer() as usize]);
                let nearer = collection.stored.iter().filter(|at| distance(at) < last).count();
                assert!(!answer.partial && nearer < 105, "{size:e}, {query_size:e}: {nearer}");
            }
        }
    }
}

#[test]
fn codes_whose_steps_underflow_rule_out_no_result_by_dot_product() {
    let row = |noise: &mut Noise, weight: f32| {
        let large = weight * (2026.0 + noise.below(4) as f32 / 8192.0);
        Vec::from_iter(noise.vector(24).into_iter().map(|x| x * 1e-15).chain([large; 10]))
    };
    let rows = rows_of(3000, 1, |noise| row(noise, 1.0));
    Collection::new(&rows, Metric::Dot, Datatype::F32, FormatVersion::NEWEST)
        .assert_recall(&rows_of(5, 2, |noise| row(noise, 0.0)), "underflow");
}

/// Makes sparse rows of size `scale`, of which all but one in `every` have one of `times` times.
/// Requires full and right replies at k = 100 for queries that give the time no weight.
fn assert_timed_rows_are_ranked(
    count: usize,
    scale: f32,
    every: usize,
    times: usize,
    format: FormatVersion,
) {
    let row = |noise: &mut Noise, last: f32| {
        let hot = noise.below(3);
        let small = noise.vector(3).into_iter().enumerate();
        let sparse = small.map(|(at, x)| if at == hot || noise.below(5) == 0 { x } else { 0.0 });
        Vec::from_iter(sparse.map(|x| x * scale).chain([last]))
    };
    let (mut noise, mut rows) = (Noise(1), Vec::new());
    for at in 0..count {
        let time = 1.5e9 * (1.0 + 0.1 * noise.below(times) as f32);
        let last = if at % every == 0 { scale * noise.vector(1)[0] } else { time };
        rows.push(row(&mut noise, last));
    }
    let mut collection = Collection::new(&rows, Metric::Dot, Datatype::F32, format);
    collection.add(&[]);
    for query in rows_of(200, 2, |noise| row(noise, 0.0)) {
        let answer = collection.rig.search(patient(&query, 100)).unwrap();
        let distance = |at: &&Vec<u8>| collection.space.distance(&query, at);
        let nearer = collection.stored.iter().filter(|at| distance(at) < answer.hits[99].distance);
        assert!(!answer.partial && nearer.count() < 130, "{query:?}");
    }
}

#[test]
fn long_rows_with_equal_points_are_ranked_among_tiny_ones_by_dot_product() {
    assert_timed_rows_are_ranked(8192, 1e-12, 4, 3, FormatVersion::NEWEST);
}

#[test]
fn long_rows_are_ranked_by_dot_product_though_the_last_result_so_far_scores_zero() {
    assert_timed_rows_are_ranked(4400, 1.0, 22, 9, FormatVersion::OLDEST);
}

#[test]
fn copies_that_came_later_are_found_though_they_fill_their_partition() {
    let (rows, copy) = (clustered(8000, 1, |_| vec![]), vec![-1.0; 16]);
    let mut collection =
        Collection::new(&rows, Metric::Cosine, Datatype::F32, FormatVersion::NEWEST);
    collection.add(&vec![copy.clone(); 1200]);
    let (mut found, mut wanted) = (0, 0);
    for query in rows_of(600, 2, |noise| noise.vector(16)) {
        let distance = |at: &Vec<u8>| collection.space.distance(&query, at);
        let of_copies = distance(&collection.stored[8000]);
        if collection.stored.iter().filter(|at| distance(at) < of_copies).count() < 90 {
            let answer = collection.rig.search(patient(&query, 100)).unwrap();
            found += usize::from(answer.hits.iter().any(|hit| hit.id >= 8000.into()));
            wanted += 1;
        }
    }
    assert!(wanted > 10 && found == wanted, "{found} of {wanted}");
}

#[test]
fn a_query_that_dwarfs_the_small_components_too_is_ranked_in_a_frame() {
    let rows = rows_of(2000, 1, |noise| noise.tagged(&TIMES[..1]));
    let mut queries = rows_of(5, 2, |noise| noise.tagged(&[0.0]));
    queries.iter_mut().flatten().for_each(|x| *x *= TIMES[0]);
    Collection::new(&rows, Metric::L2, Datatype::F32, FormatVersion::NEWEST)
        .assert_recall(&queries, "a long query");
}

#[test]
fn sparse_duplicates_are_not_all_read() {
    let half = |noise: &mut Noise| Vec::from_iter(noise.vector(32).iter().map(|x| x.max(0.0)));
    let one = |noise: &mut Noise| {
        let (hot, size) = (noise.below(32), 1.0 + noise.below(100) as f32);
        Vec::from_iter((0..32).map(|at| if at == hot { size } else { 0.0 }))
    };
    for (kinds, copies) in [(rows_of(100, 1, half), 50), (rows_of(12, 1, one), 400)] {
        let rows = Vec::from_iter(kinds.into_iter().flat_map(|row| vec![row; copies]));
        for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
            let reads = Collection::new(&rows, metric, Datatype::F32, FormatVersion::NEWEST)
                .assert_recall(&rows_of(QUERIES, 2, half), "sparse duplicates");
            assert!(reads < 55, "{reads} reads among {copies} copies under {metric:?}");
        }
    }
}

#[test]
fn a_few_equal_points_that_tie_are_ranked() {
    let times = Vec::from_iter((0..100).map(|month| 1.5e9 + 2_592_000.0 * month as f32));
    let rows = rows_of(4000, 1, |noise| noise.tagged(&times));
    for (metric, tag) in [(Metric::Dot, 1.0), (Metric::L2, 1.6e9)] {
        let queries = rows_of(QUERIES, 2, |noise| noise.tagged(&[tag]));
        Collection::old(&rows, metric).assert_recall(&queries, &format!("{metric:?}"));
    }
}

#[test]
fn plain_duplicates_among_vectors_with_uneven_components_make_no_search_sift() {
    let row = |noise: &mut Noise| {
        let row = Vec::from_iter(noise.vector(32).iter().map(|x| x.powi(9)));
        let length = row.iter().map(|x| x * x).sum::<f32>().sqrt();
        Vec::from_iter(row.iter().map(|x| x / length))
    };
    let rows = Vec::from_iter(rows_of(1000, 1, row).into_iter().flat_map(|row| vec![row; 8]));
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        let mut collection = Collection::new(&rows, metric, Datatype::F32, FormatVersion::NEWEST);
        let reads = collection.assert_recall(&rows_of(QUERIES, 2, row), &format!("{metric:?}"));
        assert!(reads < 55, "{reads} reads under {metric:?}");
    }
}

#[test]
fn a_saved_vector_is_found_though_f16_has_rounded_it_by_more_than_all_others_differ() {
    let small = |noise: &mut Noise| Vec::from_iter(noise.vector(16).iter().map(|x| x * 1e-4));
    let rows = rows_of(4000, 1, |noise| [small(noise), vec![60_010.0]].concat());
    for format in [FormatVersion::OLDEST, FormatVersion::NEWEST] {
        Collection::new(&rows, Metric::L2, Datatype::F16, format).assert_found(&rows, "f16");
    }
}

#[test]
fn copies_of_the_querys_rounded_vector_hide_none_at_a_smaller_angle() {
    let queries = rows_of(QUERIES, 1, |noise| noise.vector(16));
    let scaled = |query: &[f32], by: f32| Vec::from_iter(query.iter().map(|x| x * by));
    let multiples = |query| (0..20).map(move |nth| scaled(query, 1.0 + nth as f32 / 23.0));
    let copies = queries.iter().flat_map(|query| vec![query.clone(); 60]);
    let rows = Vec::from_iter(copies.chain(queries.iter().flat_map(|query| multiples(query))));
    let mut collection =
        Collection::new(&rows, Metric::Cosine, Datatype::F16, FormatVersion::NEWEST);
    collection.assert_exact(&queries, "multiples");
}

#[test]
fn copies_of_the_querys_rounded_vector_are_not_all_read() {
    let query = Noise(1).vector(16);
    let rows = [vec![query.clone(); 20_000], clustered(2000, 2, |_| Vec::new())].concat();
    let Collection { mut rig, .. } =
        Collection::new(&rows, Metric::Cosine, Datatype::F16, FormatVersion::NEWEST);
    let Answer { partial, trace, .. } = rig.search(request(&query, 10)).unwrap();
    assert!(!partial && trace.reads + trace.cache_hits < 200, "{trace:?}");
}

#[test]
fn an_import_with_large_coordinates_reads_no_more_than_any_other() {
    for metric in [Metric::L2, Metric::Cosine] {
        let rows = rows_of(9000, 1, |noise| noise.tagged(&TIMES));
        let mut collection = Collection::new(&rows, metric, Datatype::F32, FormatVersion::NEWEST);
        collection.assert_found(&rows, "times");
        let queries = rows_of(QUERIES, 2, |noise| noise.tagged(&TIMES));
        assert!(collection.assert_recall(&queries, "times") < 150);
    }
}

#[test]
fn a_search_that_cannot_sift_all_that_it_should_is_partial() {
    let rows = rows_of(3000, 1, |noise| noise.tagged(&TIMES[..1]));
    let Collection { mut rig, .. } = Collection::old(&rows, Metric::L2);
    let hurried = EngineRequest { deadline: Duration::from_millis(10), ..request(&rows[2999], 10) };
    let answers = rig.search_through_stall([hurried].into_iter(), Duration::from_micros(9500));
    assert!(answers[0].as_ref().unwrap().partial);
}

#[test]
fn a_search_sifts_across_servers() {
    let tags = [3e6, 3e6 + 1.0, 3e7];
    let rows = rows_of(6000, 1, |noise| noise.tagged(&tags));
    let mut collection = Collection::old(&rows, Metric::L2);
    collection.assert_found(&rows, "no frame");
    collection.assert_recall(&rows_of(QUERIES, 2, |noise| noise.tagged(&tags)), "no frame");
    assert!(collection.rig.bytes_sent > 0);
}

#[test]
fn a_large_collection_with_no_frame_is_searched_within_the_default_deadline() {
    let rows = rows_of(12_000, 1, |noise| noise.tagged(&TIMES[..1]));
    for (metric, time) in [(Metric::L2, TIMES[0]), (Metric::Cosine, TIMES[0]), (Metric::Dot, 0.0)] {
        let mut collection = Collection::old(&rows, metric);
        collection.cache_all();
        let queries = rows_of(QUERIES, 2, |noise| noise.tagged(&[time]));
        assert!(collection.assert_recall(&queries, &format!("{metric:?}")) < 600);
        // Reading every record would take too long. Those that are measured in place are charged by
        // the search's own estimate.
        collection.rig.read_time = Duration::from_micros(5);
        for id in [0, 11_999] {
            let answer = collection.rig.search(request(&rows[id], 10)).unwrap();
            assert!(!answer.partial && (metric == Metric::Dot || ids(&answer)[0] == id as u64));
        }
    }
}

#[test]
fn a_large_collection_with_no_frame_needs_more_time_from_the_disk() {
    let rows = rows_of(12_000, 1, |noise| noise.tagged(&TIMES[..1]));
    let Collection { mut rig, .. } = Collection::old(&rows, Metric::L2);
    rig.read_time = Duration::from_micros(5);
    assert_needs_more_time(&mut rig, request(&rows[0], 10));
}

#[test]
#[should_panic(expected = "known issue 220")]
fn known_issue_220_a_large_collection_with_no_frame_is_searched_in_time_from_the_disk() {
    let rows = rows_of(12_000, 1, |noise| noise.tagged(&TIMES[..1]));
    let Collection { mut rig, .. } = Collection::old(&rows, Metric::L2);
    rig.read_time = Duration::from_micros(5);
    assert!(!rig.search(request(&rows[0], 10)).unwrap().partial, "known issue 220");
}

#[test]
fn a_query_with_a_time_that_no_vector_has_is_answered_within_the_default_deadline() {
    let rows = rows_of(12_000, 1, |noise| noise.tagged(&TIMES[..1]));
    let Collection { mut rig, .. } =
        Collection::new(&rows, Metric::L2, Datatype::F32, FormatVersion::NEWEST);
    // This stands for five times as many records, at a microsecond each.
    rig.read_time = Duration::from_micros(5);
    let query = Noise(2).tagged(&[TIMES[0] + 1280.0]);
    assert!(!rig.search(request(&query, 10)).unwrap().partial);
}

#[test]
fn a_query_whose_large_coordinate_differs_from_its_neighbours_has_the_right_results() {
    // The last kinds have values so close in f32 that a code cannot show them to be its anchor's.
    let kinds: [(&[f32], &[f32], usize); 4] = [
        (&TIMES, &[TIMES[0] + 128.0, TIMES[1] - 259_200.0, 1.6e9 + 1e6], 600),
        (&[1.5e9, 1.5e9 + 256.0], &[1.5e9 + 128.0, 1.5e9 + 1280.0], 9000),
        (&[20_260_102.0, 20_260_104.0, 20_260_202.0], &[20_260_120.0, 20_261_202.0], 9000),
        (&[5e5, 5e5 + 0.125, 9e5], &[5e5 + 30.0, 6e5], 9000),
    ];
    for (tags, querys_tags, most_reads) in kinds {
        let rows = rows_of(9000, 1, |noise| noise.tagged(tags));
        let queries = rows_of(QUERIES, 2, |noise| noise.tagged(querys_tags));
        let reads = Collection::new(&rows, Metric::L2, Datatype::F32, FormatVersion::NEWEST)
            .assert_recall(&queries, &format!("{tags:?}"));
        assert!(reads <= most_reads, "{tags:?}: {reads}");
    }
}

#[test]
fn a_saved_vector_is_found_in_time_among_more_equal_points_than_can_be_sifted() {
    let rows = rows_of(20_000, 1, |noise| [noise.vector(340), vec![1.8e12]].concat());
    let mut collection = Collection::old(&rows, Metric::L2);
    collection.cache_all();
    // Each batch begins with a read, so this leaves time for only some of them.
    collection.rig.read_time = Duration::from_micros(300);
    for (id, row) in (0..).zip(&rows).step_by(1999) {
        let answer = collection.rig.search(request(row, 10)).unwrap();
        assert_eq!((answer.partial, ids(&answer)[0]), (true, id));
    }
}

#[test]
fn a_saved_vector_is_found_in_time_among_equal_points_that_are_not_in_the_cache() {
    // The smaller the time, the more points the vectors are spread over.
    for time in [1.8e12, 1.5e9, 1e8, 1e7] {
        let rows = rows_of(20_000, 1, |noise| noise.tagged(&[time]));
        for metric in [Metric::L2, Metric::Cosine] {
            let Collection { mut rig, .. } = Collection::old(&rows, metric);
            rig.read_time = Duration::from_micros(10);
            for (id, row) in (0..).zip(&rows).step_by(999) {
                let via = ServerId(1 + id as u32 % 8);
                let answer = rig.search_via(via, request(row, 10)).unwrap();
                assert_eq!(ids(&answer)[0], id, "{time} under {metric:?}");
            }
        }
    }
}

#[test]
fn linking_among_equal_points_does_not_scan_the_collection() {
    let times = Vec::from_iter((0..16).map(|month| 1.5e9 + 2_592_000.0 * month as f32));
    let rows = rows_of(32_000, 1, |noise| noise.tagged(&times));
    let Collection { mut rig, .. } = Collection::old(&rows, Metric::L2);
    for row in &rows[..10] {
        let (vertex, point) = (Address { cell: CellId(0), slot: 0 }, rig.layout.space.point(row));
        assert!(!rig.link_via(ServerId(1), vertex, point).unwrap().is_empty());
    }
    assert!(rig.link_scanned < 10 * rows.len() / 4, "{}", rig.link_scanned);
}

#[test]
fn linking_does_not_take_the_vectors_of_one_large_tenant_for_copies() {
    let rows = rows_of(9000, 1, |noise| noise.tagged(&TIMES));
    let schema = Schema { dim: 17, metric: Metric::L2, datatype: Datatype::F32 };
    let frame = Space::new(schema).choose_frame(&rows.concat());
    let space = Space::in_frame(schema, &frame);
    let (mut index, mut vertex) = (VectorIndex::new(schema, Graph::new(17, 8)), None);
    for (id, row) in (0..).zip(&rows) {
        let place = index.records.append(id.into(), 1, &space.store(row).unwrap());
        vertex = Some(index.graph.insert(CellId(0), &space.point(row), place));
    }
    let router = Arc::new(Router::single(17).in_frame(frame));
    let plan = Plan { router, owners: vec![0], placement: vec![vec![ServerId(1)]] };
    let (vertex, point) = (vertex.unwrap(), space.point(&rows[8999]));
    let found =
        Rig::new(schema, &plan, &[index]).link_via(ServerId(1), vertex, point.clone()).unwrap();
    let own = found.iter().filter(|found| found.neighbour.distance < 1e4).count();
    assert!(found.len() == 8 && own > 4, "{found:?}");
}

#[test]
fn tiny_vectors_that_an_older_build_stored_are_found_and_ranked() {
    let schema = Schema { dim: 16, metric: Metric::L2, datatype: Datatype::F32 };
    let (space, mut index) = (Space::new(schema), VectorIndex::new(schema, Graph::new(16, 8)));
    for scale in [1e-22, 1e-25] {
        let rows = rows_of(400, 1, |noise| noise.vector(16).iter().map(|x| x * scale).collect());
        let bytes = |row: &Vec<f32>| Vec::from_iter(row.iter().flat_map(|x| x.to_le_bytes()));
        let (stored, empty) = (Vec::from_iter(rows.iter().map(bytes)), index.clone());
        for (id, stored) in (0..).zip(&stored) {
            let place = index.records.append(id.into(), 1, stored);
            index.graph.insert(CellId(0), &space.point_of_stored(stored), place);
        }
        let (router, placement) = (Arc::new(Router::single(16)), vec![vec![ServerId(1)]]);
        let plan = Plan { router, owners: vec![0], placement };
        let rig = Rig::new(schema, &plan, &[std::mem::replace(&mut index, empty)]);
        let mut collection = Collection { rig, space: space.clone(), stored };
        collection.assert_found(&rows, "tiny");
        collection.assert_recall(&rows[..QUERIES], "tiny");
    }
}

#[test]
fn an_f16_collection_is_searched_from_the_query_as_it_was_sent() {
    let counts = |noise: &mut Noise| Vec::from_iter(noise.vector(8).iter().map(|x| 1500.0 + x));
    let rows = rows_of(8000, 1, counts);
    let mut collection = Collection::new(&rows, Metric::L2, Datatype::F16, FormatVersion::OLDEST);
    collection.assert_recall(&rows_of(100, 2, counts), "counts");
    for (id, row) in rows.iter().enumerate().step_by(200) {
        let hit = collection.rig.search(patient(row, 1)).unwrap().hits[0];
        assert_eq!(hit.distance, collection.space.distance(row, &collection.stored[id]));
    }

    let rows = rows_of(4000, 1, |noise| noise.vector(16));
    let mut collection = Collection::new(&rows, Metric::Dot, Datatype::F16, FormatVersion::OLDEST);
    let short = |noise: &mut Noise| noise.vector(16).iter().map(|x| x * 3e-8).collect();
    collection.assert_recall(&rows_of(QUERIES, 2, short), "short queries");
}

#[test]
fn features_of_unequal_scale_are_ranked_by_dot_product_and_cheaply_in_a_frame() {
    let scaled = |noise: &mut Noise, power: i32| {
        let scales = [5000f32, 1e9].into_iter().chain(std::iter::repeat(1.0));
        noise.vector(16).iter().zip(scales).map(|(x, scale)| x * scale.powi(power)).collect()
    };
    let rows = rows_of(6000, 1, |noise| scaled(noise, 1));
    let weights = rows_of(QUERIES, 2, |noise| scaled(noise, -1));
    Collection::old(&rows, Metric::Dot).assert_recall(&weights, "no frame");
    let mut framed = Collection::new(&rows, Metric::Dot, Datatype::F32, FormatVersion::NEWEST);
    assert!(framed.assert_recall(&weights, "weights") < 150);
    framed.assert_recall(&rows[..QUERIES], "rows");
}

#[test]
fn more_long_vectors_than_the_lists_hold_are_found() {
    let groups = rows_of(4000, 1, |noise| noise.vector(32));
    let unit = |noise: &mut Noise| {
        let (group, offset) = (&groups[noise.below(groups.len())], noise.vector(32));
        let row = Vec::from_iter(group.iter().zip(offset).map(|(x, offset)| x + 0.2 * offset));
        let length = row.iter().map(|x| x * x).sum::<f32>().sqrt();
        Vec::from_iter(row.iter().map(|x| x / length))
    };
    let mut rows = rows_of(200_000, 2, unit);
    rows[..14_000].iter_mut().flatten().for_each(|x| *x *= 2.1);
    Collection::old(&rows, Metric::Dot).assert_recall(&rows_of(100, 3, unit), "longer rows");
}

#[test]
fn a_large_common_mean_does_not_end_a_search_by_dot_product_early() {
    let topics = rows_of(800, 1, |noise| noise.vector(24));
    // All queries have nearly the same results, so each collection is one draw.
    for seed in 2..4 {
        let mean = Noise(seed).vector(24);
        let shifted = |noise: &mut Noise| {
            let (topic, offset) = (&topics[noise.below(topics.len())], noise.vector(24));
            (0..24).map(|at| (topic[at] + 0.4 * offset[at]).tanh() + 100.0 * mean[at]).collect()
        };
        let mut collection = Collection::old(&rows_of(80_000, seed, shifted), Metric::Dot);
        collection.assert_recall(&rows_of(QUERIES, 9, shifted), "a common mean");
    }
}

/// Such queries have the same results, and a code errs in the same way for them all.
#[test]
fn one_unlucky_code_does_not_spoil_all_searches_among_vectors_with_a_common_mean() {
    for seed in 0..100 {
        let mean = Noise(seed + 1000).vector(24);
        let shifted = |noise: &mut Noise| {
            Vec::from_iter(noise.vector(24).iter().zip(&mean).map(|(x, mean)| x + 100.0 * mean))
        };
        let mut collection = Collection::old(&rows_of(1000, seed, shifted), Metric::Dot);
        collection.assert_recall(&rows_of(10, 999, shifted), &format!("seed {seed}"));
    }
}

#[test]
fn a_shadow_search_shows_what_wrong_codes_hide() {
    let schema = Schema { dim: 16, metric: Metric::L2, datatype: Datatype::F32 };
    let (space, mut index) = (Space::new(schema), VectorIndex::new(schema, Graph::new(16, 8)));
    let rows = rows_of(1000, 1, |noise| noise.vector(16));
    for (id, (row, other)) in (0..).zip(rows.iter().zip(rows.iter().rev())) {
        let place = index.records.append(id.into(), 1, &space.store(row).unwrap());
        index.graph.insert(CellId(0), &space.point(other), place);
    }
    let (router, placement) = (Arc::new(Router::single(16)), vec![vec![ServerId(1)]]);
    let mut rig = Rig::new(schema, &Plan { router, owners: vec![0], placement }, &[index]);
    let usual = rig.search(patient(&rows[0], 10)).unwrap();
    let Answer { hits, .. } =
        rig.search(EngineRequest { is_shadow: true, ..patient(&rows[0], 10) }).unwrap();
    assert!(recall(&usual.hits, &Vec::from_iter(hits.iter().map(|hit| hit.distance))) < 0.5);
}

#[test]
fn rows_are_ranked_by_dot_product_though_their_large_components_cancel() {
    let row = |noise: &mut Noise, sign: f32| {
        let large = 1e14 * (1 + noise.below(4)) as f32;
        [vec![large, sign * large], noise.vector(68)].concat()
    };
    let queries = rows_of(QUERIES, 0, |noise| row(noise, 1.0).iter().map(|x| -x).collect());
    for seed in 1..9 {
        let rows = rows_of(3000, seed, |noise| {
            let sign = if noise.below(64) == 0 { -1.0 } else { 1.0 };
            row(noise, sign)
        });
        let mut collection =
            Collection::new(&rows, Metric::Dot, Datatype::F32, FormatVersion::NEWEST);
        collection.assert_recall(&queries, "cancelling");
    }
}

#[test]
fn a_long_row_is_found_by_dot_product_though_a_dominated_query_makes_its_code_look_poor() {
    let queries = rows_of(QUERIES, 0, |noise| vec![-1000.0, 1.0 + noise.vector(1)[0].abs()]);
    for seed in 1..9 {
        let rows =
            rows_of(400, seed, |noise| noise.vector(2).iter().map(|x| (3.5 * x).exp()).collect());
        let mut collection =
            Collection::new(&rows, Metric::Dot, Datatype::F32, FormatVersion::NEWEST);
        collection.assert_exact(&queries, "skewed");
    }
}

#[test]
fn rows_are_ranked_by_dot_product_along_an_axis_on_which_others_are_huge() {
    let along = |first: f32| [vec![first], vec![0.0; 15]].concat();
    for seed in 1..30 {
        let copied = rows_of(3, 1000 + seed, |noise| noise.vector(16));
        let row = |noise: &mut Noise| match noise.below(20) {
            0..10 => along(1e14),
            10..17 => copied[noise.below(3)].iter().map(|x| 2.0 * x).collect(),
            _ => noise.vector(16),
        };
        let rows = rows_of(400, seed, row);
        let mut collection =
            Collection::new(&rows, Metric::Dot, Datatype::F32, FormatVersion::NEWEST);
        collection.assert_exact(&[along(-1e14)], "huge");
    }
}

/// The frame stretches the narrow axes, on which the later rows are not small. So their codes err by
/// many times the results' scores, and all in the same direction.
fn search_beside_a_later_line(count: usize, servers: u32, place: fn(f32) -> f32) {
    let centres = rows_of(60, 21, |noise| noise.vector(48));
    let rows = rows_of(count, 22, |noise| {
        let (centre, offset) = (&centres[noise.below(60)], noise.vector(48));
        let scale = |at: usize| 10f32.powf(at as f32 * 4.0 / 47.0 - 2.0);
        (0..48).map(|at| (centre[at] + 0.4 * offset[at]) * scale(at)).collect()
    });
    let schema = Schema { dim: 48, metric: Metric::Dot, datatype: Datatype::F32 };
    let mut collection = Collection::built(&rows, &BuildOptions::new(schema, servers));
    let direction = Noise(23).vector(48);
    collection.add(&rows_of(3000, 24, |noise| {
        let along = place(noise.vector(1)[0]);
        direction.iter().zip(noise.vector(48)).map(|(x, off)| along * x + 0.01 * off).collect()
    }));
    let queries = rows_of(200, 99, |noise| noise.vector(48));
    assert!(collection.assert_recall(&queries, "a line") < 100);
}

#[test]
fn later_rows_along_a_line_are_found_by_dot_product_though_their_codes_score_worst() {
    search_beside_a_later_line(100_000, 8, |x| 50.0 * x.abs());
}

#[test]
fn later_rows_along_a_line_are_found_though_a_full_pool_drops_them() {
    search_beside_a_later_line(150_000, 1, |x| 50.0 * x);
}

#[test]
fn the_best_of_near_ties_are_found_in_tight_clusters_from_afar() {
    let centres = rows_of(20, 7, |noise| noise.vector(16));
    for (metric, spread, length) in [(Metric::L2, 1e-4, 1e3), (Metric::Dot, 1e-6, 1.0)] {
        let rows = rows_of(8000, 1, |noise| {
            let centre = &centres[noise.below(20)];
            noise.vector(16).iter().zip(centre).map(|(x, centre)| centre + spread * x).collect()
        });
        let far = |noise: &mut Noise| noise.vector(16).iter().map(|x| x * length).collect();
        let mut collection = Collection::new(&rows, metric, Datatype::F32, FormatVersion::NEWEST);
        collection.assert_exact(&rows_of(QUERIES, 2, far), &format!("{metric:?}"));
    }
}

#[test]
fn an_exact_search_ranks_multiples_of_one_vector_under_cosine() {
    let rays = rows_of(20, 7, |noise| noise.vector(16));
    let rows = rows_of(8000, 1, |noise| {
        let (ray, length) = (&rays[noise.below(20)], 1.0 + noise.below(100_000) as f32 / 777.0);
        ray.iter().map(|x| x * length).collect()
    });
    let Collection { mut rig, space, stored } =
        Collection::new(&rows, Metric::Cosine, Datatype::F32, FormatVersion::NEWEST);
    for query in rows_of(QUERIES, 2, |noise| noise.vector(16)) {
        let answer = rig.search(EngineRequest { is_exact: true, ..patient(&query, 10) }).unwrap();
        let mut all = Vec::from_iter(stored.iter().map(|row| space.precise_distance(&query, row)));
        let hits = Vec::from_iter(ids(&answer).iter().map(|&id| all[id as usize]));
        all.sort_by(f64::total_cmp);
        assert_eq!(hits, all[..10]);
    }
}
