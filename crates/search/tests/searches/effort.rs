//! How hard searches try: the recall watch, the cache, and queries that are unfamiliar.

use std::sync::Arc;
use std::time::Duration;

use trellis_graph::State;
use trellis_search::{RecallWatch, Request};
use trellis_standin::{DIM, exact_neighbours};
use trellis_store::{BlockCache, Located, Reader};
use trellis_types::{Address, CellId, Metric, Moment, ServerId, Tuning};

use crate::rig::{COLLECTION, Rig, request};
use crate::{BUILT, QUERIES, build, ids, queries, recall, replicas, rig_of};

/// Puts all of the rig's records in a cache.
fn cache_records(rig: &Rig) -> Arc<BlockCache> {
    let cache = Arc::new(BlockCache::new(64 << 20));
    cache.set_budget(64 << 20);
    // It preloads only segments that it has met.
    let mut reader = Reader::with_threads(cache.clone(), 8).unwrap();
    for placement in &rig.layout.partitions {
        let index = replicas(rig, placement.id).next().unwrap().read();
        let first = index.graph.addresses(State::Wired).next().and_then(|at| index.locate(at));
        if let Some(Located::Disk(record)) = first {
            reader.request(record, Moment::ZERO, ());
        }
    }
    reader.submit();
    while reader.pending() > 0 {
        reader.complete(|(), record| assert!(record.is_ok()));
    }
    while cache.preload() {}
    cache
}

#[test]
fn cached_records_are_looked_at_on_a_smaller_chance_but_not_by_a_calibration() {
    let thrifty = Tuning { min_gain: 0.6, familiar_distance: f32::MAX, ..Tuning::default() };
    let answers = |rig: &mut Rig, ignore| {
        let search =
            |query| rig.search(Request { tuning: Some(thrifty), ignore, ..request(query, 10) });
        queries().map(search).collect::<Result<Vec<_>, _>>().unwrap()
    };
    let mut rig = rig_of(&BUILT);
    let cold = recall(&answers(&mut rig, None), 10);
    let _cache = cache_records(&rig);
    let warm = recall(&answers(&mut rig, None), 10);
    assert!(warm > cold + 0.005, "{warm} against {cold}");
    let nowhere = Address { cell: CellId(u32::MAX), slot: 0 };
    assert_eq!(recall(&answers(&mut rig, Some(nowhere)), 10), cold);
}

#[test]
fn a_watch_goes_lower_only_while_records_come_from_the_cache() {
    let mut rig = rig_of(&BUILT);
    let collection = rig.views[&ServerId(1)].collections[&COLLECTION].clone();
    let mut perfect = rig.search(request(&QUERIES[..DIM], 10)).unwrap();
    let mut watch = RecallWatch::default();
    watch.tune(&mut request(&QUERIES[..DIM], 10), &collection, rig.now);
    for (reads, cache_hits, least) in [(12, 0, 0.7), (0, 12, 0.49), (12, 0, 0.7)] {
        (perfect.trace.reads, perfect.trace.cache_hits) = (reads, cache_hits);
        (0..500).for_each(|_| watch.record(&perfect, &perfect, &collection));
        assert!((watch.effort() - least).abs() < 0.01, "{} for {least}", watch.effort());
    }
}

/// Has a watch try all of the queries `rounds` times, and returns the recall of each round.
fn recalls_under(watch: &mut RecallWatch, tuning: Tuning, rounds: usize) -> Vec<f64> {
    let mut rig = rig_of(&BUILT);
    let mut collection = rig.views[&ServerId(1)].collections[&COLLECTION].clone();
    collection.tuning = tuning;
    let mut answer = |query| {
        rig.now += Duration::from_secs(1);
        let trial = |_| {
            let mut usual = request(query, 10);
            watch.tune(&mut usual, &collection, rig.now).map(|thorough| (usual, thorough))
        };
        let (usual, thorough) = (0..100).find_map(trial).unwrap();
        let usual = rig.search(usual).unwrap();
        watch.record(&usual, &rig.search(thorough).unwrap(), &collection);
        usual
    };
    (0..rounds).map(|_| recall(&Vec::from_iter(queries().map(&mut answer)), 10)).collect()
}

#[test]
fn a_watch_brings_recall_up_to_the_target_from_settings_that_are_too_cheap() {
    let cheap = Tuning { beam: 10, slack: None, min_gain: 0.8, familiar_distance: f32::MAX };
    let (mut rig, mut watch) = (rig_of(&BUILT), RecallWatch::default());
    let unwatched = |query| rig.search(Request { tuning: Some(cheap), ..request(query, 10) });
    assert!(recall(&queries().map(unwatched).collect::<Result<Vec<_>, _>>().unwrap(), 10) < 0.9);
    let recalls = recalls_under(&mut watch, cheap, 6);
    assert!((0.95..0.99).contains(&recalls[5]), "{recalls:?}");
    assert!((f64::from(watch.recall().unwrap()) - recalls[5]).abs() < 0.02);
}

#[test]
fn a_watch_takes_effort_off_settings_that_are_more_than_enough() {
    let ample = Tuning { familiar_distance: f32::MAX, ..Tuning::default() };
    let mut watch = RecallWatch::default();
    let recalls = recalls_under(&mut watch, ample, 2);
    assert!(watch.effort() < 0.8 && recalls[1] > 0.95, "{} for {recalls:?}", watch.effort());
}

/// Components that have nothing to do with each other, from -0.5 to 0.5.
fn noise(rows: std::ops::Range<u64>) -> Vec<f32> {
    let component = |n: u64| {
        let mixed = (0..2).fold(n, |x, _| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        (mixed >> 40) as f32 / (1 << 24) as f32 - 0.5
    };
    (rows.start * DIM as u64..rows.end * DIM as u64).map(component).collect()
}

/// The recall of a narrow beam that was fitted to queries with neighbours within this distance.
fn narrow_recall(base: &[f32], queries: &[f32], familiar_distance: f32) -> f64 {
    let k = 10;
    let mut rig = rig_of(&build(base));
    let tuning = Some(Tuning { beam: 12, slack: None, min_gain: 0.3, familiar_distance });
    let truths = exact_neighbours(Metric::L2, DIM, base, queries, k);
    let found = queries.chunks(DIM).zip(&truths).map(|(query, truth)| {
        let found = ids(&rig.search(Request { tuning, ..request(query, k) }).unwrap());
        truth.iter().filter(|near| found.contains(&near.id)).count()
    });
    found.sum::<usize>() as f64 / (truths.len() * k) as f64
}

#[test]
fn a_query_unlike_those_of_calibration_widens_its_own_beam() {
    let (base, queries) = (noise(0..6000), noise(6000..6050));
    assert!(narrow_recall(&base, &queries, f32::MAX) < 0.8);
    assert!(narrow_recall(&base, &queries, 1.0) >= 0.95);
}
