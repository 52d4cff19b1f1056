//! Searches over a real graph on eight engines, healthy and not.

mod rig;

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use trellis_build::{BuiltCollection, Options, Plan, build_in_process};
use trellis_graph::{Graph, Router, State};
use trellis_search::{Answer, Former, RecallWatch, Request, SearchError, WiringRequest};
use trellis_standin::{DIM, Standin, Stream, exact_neighbours};
use trellis_store::{BlockCache, Forward, Index, Located, Provisional, Reader, SharedIndex};
use trellis_types::{
    Address, CellId, Datatype, Metric, Moment, PartitionId, Phase, Schema, ServerId, Stage, Tuning,
};
use trellis_vector::{Space, fingerprint};

use self::rig::{COLLECTION, Rig, request};

const SCHEMA: Schema = Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 };
const ROWS: u64 = 16_000;

static BASE: LazyLock<Vec<f32>> = LazyLock::new(|| Standin::new(7).rows(Stream::BASE, 0..ROWS));
static QUERIES: LazyLock<Vec<f32>> =
    LazyLock::new(|| Standin::new(7).rows(Stream::queries(0), 0..200));
static BUILT: LazyLock<BuiltCollection> = LazyLock::new(|| build(&BASE));

fn build(vectors: &[f32]) -> BuiltCollection {
    let ids: Vec<u64> = (0..(vectors.len() / DIM) as u64).collect();
    build_in_process(&Options::new(SCHEMA, 8), &ids, vectors).unwrap()
}

fn rig_of(built: &BuiltCollection) -> Rig {
    let indexes: Vec<Index> = built.partitions.iter().map(|p| p.index().unwrap()).collect();
    Rig::new(SCHEMA, &built.plan, &indexes)
}

fn queries() -> impl Iterator<Item = &'static [f32]> {
    QUERIES.chunks(DIM)
}

fn ids(answer: &Answer) -> Vec<u64> {
    answer.hits.iter().map(|hit| hit.id).collect()
}

fn replicas(rig: &Rig, partition: PartitionId) -> impl Iterator<Item = &SharedIndex> {
    let locals = rig.views.values().map(|view| &view.collections[&COLLECTION].local);
    locals.filter_map(move |local| local.get(&partition)).map(|shared| &**shared)
}

fn home_partition(rig: &Rig, vector: &[f32]) -> PartitionId {
    partition_of(rig, rig.layout.router.home(&rig.layout.space.point(vector)))
}

fn partition_of(rig: &Rig, cell: CellId) -> PartitionId {
    rig.layout.partitions[rig.layout.cells[cell.0 as usize] as usize].id
}

/// Saves a vector on every replica, with no edge to or from it.
fn insert(rig: &Rig, id: u64, version: u64, vector: &[f32]) -> Address {
    let (point, stored) = (rig.layout.space.point(vector), rig.layout.space.store(vector).unwrap());
    let save = |shared: &SharedIndex| {
        let mut index = shared.write();
        let place = index.records.append(id, version, &stored);
        index.graph.insert(rig.layout.router.home(&point), &point, place)
    };
    replicas(rig, home_partition(rig, vector)).map(save).last().unwrap()
}

/// Gives the id `ROWS` a vector in another partition than `new`, and then `new` as a provisional
/// one. Returns the old vector, its address and its partition.
fn begin_overwrite(rig: &Rig, new: &[f32]) -> (&'static [f32], Address, PartitionId) {
    let home = home_partition(rig, new);
    let old = queries().find(|old| home_partition(rig, old) != home).unwrap();
    let replaces = insert(rig, ROWS, 1, old);
    let fingerprint = fingerprint(&rig.layout.space.point(new));
    let mark = Provisional { version: 2, fingerprint, replaces };
    replicas(rig, home).for_each(|shared| shared.set_provisional(ROWS, Some(mark)));
    insert(rig, ROWS, 2, new);
    (old, replaces, home_partition(rig, old))
}

fn recall(answers: &[Answer], k: usize) -> f64 {
    let truths = exact_neighbours(Metric::L2, DIM, &BASE, &QUERIES, k);
    let found = answers.iter().zip(&truths).map(|(answer, truth)| {
        answer.hits.iter().filter(|hit| truth.iter().any(|near| near.id == hit.id)).count()
    });
    found.sum::<usize>() as f64 / (answers.len() * k) as f64
}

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
    let tuning =
        Some(Tuning { min_gain: f32::MAX, familiar_distance: f32::MAX, ..Tuning::default() });
    let stay = |query| Request { tuning, ..request(query, 10) };
    let answers: Vec<_> = queries().map(|query| rig.search(stay(query)).unwrap()).collect();
    assert!(answers.iter().all(|answer| answer.trace.handoffs() == 0));
    assert!(recall(&answers, 10) < 0.9);
}

#[test]
fn a_vertex_with_no_edges_is_found_by_its_own_vector_through_every_server() {
    let mut rig = rig_of(&BUILT);
    for (id, query) in (ROWS..).zip(queries().take(20)) {
        let outlier: Vec<f32> = query.iter().map(|x| x * (id % 5 * 40 + 1) as f32).collect();
        let address = insert(&rig, id, 1, &outlier);
        // Wired to nothing, it is not even among the fresh.
        replicas(&rig, home_partition(&rig, &outlier)).for_each(|shared| {
            shared.write().graph.wire(address, &[]);
        });
        for server in 1..=8 {
            let narrow = Request { beam: Some(1), ..request(&outlier, 1) };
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
fn an_id_that_is_being_overwritten_appears_once_with_its_new_vector() {
    let mut rig = rig_of(&BUILT);
    let query = &BASE[..DIM];
    let new: Vec<f32> = query.iter().map(|x| x * 1.1).collect();
    insert(&rig, 0, 1, &new);
    let answer = rig.search(request(query, 10)).unwrap();
    assert_eq!(ids(&answer).iter().filter(|&&id| id == 0).count(), 1);
    assert!(answer.hits.len() == 10 && answer.hits[0].distance > 0.0);
}

#[test]
fn a_provisional_vector_is_returned_only_once_the_old_one_has_left_every_replica() {
    let mut rig = rig_of(&BUILT);
    let new = &QUERIES[..DIM];
    let (_, replaces, old_home) = begin_overwrite(&rig, new);
    let shows_new = |rig: &mut Rig| {
        let answer = rig.search(request(new, 10)).ok().filter(|answer| !answer.partial)?;
        assert_eq!(answer.hits.len(), 10);
        Some(answer.hits[0].id == ROWS)
    };

    for nth in 0..3 {
        assert_eq!(shows_new(&mut rig), Some(false), "{nth} replicas have dropped the old vector");
        let mut index = replicas(&rig, old_home).nth(nth).unwrap().write();
        index.graph.tombstone(replaces);
        index.last_drop = 7;
    }
    assert_eq!(shows_new(&mut rig), None, "a replica that is out of reach might still have it");
    replicas(&rig, old_home).next().unwrap().raise_settled(7);
    assert_eq!(shows_new(&mut rig), Some(true));
}

#[test]
fn an_overwritten_id_does_not_vanish_when_its_old_slot_is_reused_before_the_confirmation() {
    let mut rig = rig_of(&BUILT);
    let new = &QUERIES[..DIM];
    let (old, replaces, old_home) = begin_overwrite(&rig, new);
    // Earlier drops have settled, which must not be taken for this one.
    replicas(&rig, old_home).for_each(|shared| shared.raise_settled(3));
    let stored = rig.layout.space.store(old).unwrap();
    let point = rig.layout.space.point(old);

    for nth in 0..3 {
        let servers = rig.views.keys().copied().collect::<Vec<_>>();
        for via in servers {
            let answer = rig.search_via(via, request(new, 10)).unwrap();
            assert!(!answer.partial && answer.hits[0].id != ROWS, "{nth} replicas have dropped it");
        }
        let mut index = replicas(&rig, old_home).nth(nth).unwrap().write();
        index.graph.tombstone(replaces);
        index.graph.free(replaces);
        index.last_drop = 7;
        let place = index.records.append(ROWS + 1, 1, &stored);
        assert_eq!(index.graph.insert(replaces.cell, &point, place), replaces);
    }

    let unsettled = rig.search(request(new, 10));
    assert!(unsettled.is_err() || unsettled.is_ok_and(|answer| answer.partial));
    replicas(&rig, old_home).next().unwrap().raise_settled(7);
    let answer = rig.search(request(new, 10)).unwrap();
    assert_eq!((answer.partial, answer.hits[0].id), (false, ROWS));
}

/// All steps of an overwrite but the confirmation. Returns the new vertex.
fn overwrite(rig: &Rig, id: u64, version: u64, replaces: Address, new: &[f32]) -> Address {
    let space = &rig.layout.space;
    let mark = Provisional { version, fingerprint: fingerprint(&space.point(new)), replaces };
    replicas(rig, home_partition(rig, new))
        .for_each(|shared| shared.set_provisional(id, Some(mark)));
    let (to, vector) = (insert(rig, id, version, new), space.store(new).unwrap().into());
    let forward = Forward { id, version, vector, to, there_by: 0 };
    for shared in replicas(rig, partition_of(rig, replaces.cell)) {
        shared.forwards.leave(forward.clone());
        assert!(shared.write().graph.tombstone(replaces));
    }
    to
}

/// Queries, each with its first holder, and a near row that only a later holder has.
fn searches_of_two_places() -> Vec<(&'static [f32], ServerId, &'static [f32])> {
    let mut rig = rig_of(&BUILT);
    let of_two_places = |query| {
        let answer = rig.search(request(query, 10)).unwrap();
        let first = answer.trace.servers[0];
        let local = &rig.views[&first].collections[&COLLECTION].local;
        let mut rows = answer.hits[..5].iter().map(|hit| &BASE[hit.id as usize * DIM..][..DIM]);
        Some((query, first, rows.find(|row| !local.contains_key(&home_partition(&rig, row)))?))
    };
    let searches: Vec<_> = queries().filter_map(of_two_places).take(20).collect();
    assert_eq!(searches.len(), 20);
    searches
}

#[test]
fn a_search_keeps_an_id_that_goes_from_where_it_has_yet_to_look_to_where_it_has_looked() {
    for (query, first, old) in searches_of_two_places() {
        for overwrites in 1..=2 {
            let mut rig = rig_of(&BUILT);
            let mut address = insert(&rig, ROWS, 1, old);
            let answer = rig.search_around(first, request(query, 10), |rig| {
                (2..2 + overwrites).for_each(|v| address = overwrite(rig, ROWS, v, address, query));
            });
            let answer = answer.unwrap();
            assert_eq!((answer.partial, answer.hits[0].id), (false, ROWS), "{overwrites}");
        }
    }
}

#[test]
fn a_forward_does_not_bring_back_an_id_that_has_since_been_deleted() {
    for (query, first, old) in searches_of_two_places() {
        let mut rig = rig_of(&BUILT);
        let new = overwrite(&rig, ROWS, 2, insert(&rig, ROWS, 1, old), query);
        for shared in replicas(&rig, home_partition(&rig, query)) {
            assert!(shared.write().graph.tombstone(new));
        }
        let answer = rig.search_via(first, request(query, 10)).unwrap();
        assert!(!answer.partial && !ids(&answer).contains(&ROWS));
    }
}

#[test]
fn a_reply_that_overwrites_have_left_short_of_hits_is_partial() {
    let mut rig = rig_of(&BUILT);
    let outlier: Vec<f32> = BASE[..DIM].iter().map(|x| x * 3.0).collect();
    for (id, version) in (0..8).flat_map(|id| [(id, 1), (id, 2)]) {
        insert(&rig, 1_000_000 + id, version, &outlier);
    }
    let answer = rig.search(request(&outlier, 10)).unwrap();
    assert!(answer.partial || answer.hits.len() == 10, "{answer:?}");
}

#[test]
fn a_replica_without_a_lease_is_not_searched() {
    let mut rig = rig_of(&BUILT);
    let query = &QUERIES[..DIM];
    let (address, partition) = (insert(&rig, ROWS, 1, query), home_partition(&rig, query));
    for (nth, shared) in replicas(&rig, partition).enumerate() {
        match nth {
            0 => shared.set_lease_until(Moment::ZERO),
            _ => assert!(shared.write().graph.tombstone(address)),
        }
    }
    for server in 1..=8 {
        let answer = rig.search_via(ServerId(server), request(query, 10)).unwrap();
        assert!(!answer.partial && !ids(&answer).contains(&ROWS));
    }
}

#[test]
fn tombstones_do_not_crowd_out_the_living() {
    let mut rig = rig_of(&BUILT);
    for placement in &rig.layout.partitions {
        for shared in replicas(&rig, placement.id) {
            let mut index = shared.write();
            let addresses: Vec<Address> = index.graph.addresses(State::Wired).collect();
            for address in addresses {
                if index.locate(address).unwrap().read().unwrap().id % 500 != 0 {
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
fn a_baton_that_a_frozen_server_swallows_starts_again_elsewhere() {
    let mut answers = Vec::new();
    for query in queries() {
        // A new rig has no suspicions, so each search must find out for itself.
        let mut rig = rig_of(&BUILT);
        let healthy = rig.search_via(ServerId(1), request(query, 10)).unwrap();
        rig.frozen.extend(healthy.trace.servers.iter().rfind(|&&server| server != ServerId(1)));
        answers.push(rig.search_via(ServerId(1), request(query, 10)).unwrap());
        assert!(rig.now - Moment::ZERO < Duration::from_millis(50));
    }
    assert!(answers.iter().all(|answer| !answer.partial));
    assert!(recall(&answers, 10) >= 0.95);
}

#[test]
fn a_server_that_keeps_swallowing_batons_is_avoided() {
    let mut rig = rig_of(&BUILT);
    rig.frozen.insert(ServerId(2));
    let delayed = queries().filter(|query| {
        let before = rig.now;
        assert!(!rig.search_via(ServerId(1), request(query, 10)).unwrap().partial);
        rig.now > before
    });
    assert!((1..=5).contains(&delayed.count()));
}

#[test]
fn a_stall_of_every_disk_adds_no_reads_to_those_that_it_has_held_up() {
    let reads_after = |stall| {
        let mut rig = rig_of(&BUILT);
        let answers = rig.search_through_stall(queries().map(|query| request(query, 10)), stall);
        let full = answers.iter().flatten().filter(|answer| !answer.partial);
        assert_eq!(full.count(), queries().count());
        rig.reads() as f64
    };
    let (usual, stalled) = (reads_after(Duration::ZERO), reads_after(Duration::from_millis(20)));
    assert!(stalled < 1.1 * usual, "{stalled} reads, and usually {usual}");
}

#[test]
fn a_search_that_nobody_finishes_is_answered_by_its_deadline() {
    let mut rig = rig_of(&BUILT);
    rig.frozen.extend((2..=8).map(ServerId));
    let mut cut_short = 0;
    for query in queries() {
        let began = rig.now;
        match rig.search_via(ServerId(1), request(query, 10)) {
            Ok(answer) if !answer.partial => assert_eq!(answer.trace.servers, [ServerId(1)]),
            Ok(answer) => cut_short += answer.hits.len().min(1),
            Err(error) => assert_eq!(error, SearchError::DeadlineExceeded),
        }
        assert!(rig.now - began < Duration::from_millis(50));
    }
    assert!(cut_short > 0, "a partial reply holds what was found");
}

#[test]
fn only_searches_that_need_a_lost_partition_are_partial_and_they_name_it() {
    let full_without = |lost: PartitionId| {
        let mut rig = rig_of(&BUILT);
        replicas(&rig, lost).for_each(|shared| shared.set_lease_until(Moment::ZERO));
        let mut full = 0;
        for query in queries() {
            let answer = rig.search(request(query, 10)).unwrap();
            assert_eq!(answer.hits.len(), 10);
            assert_eq!(answer.missing_partitions, if answer.partial { vec![lost] } else { vec![] });
            assert!(answer.partial || home_partition(&rig, query) != lost);
            full += usize::from(!answer.partial);
        }
        full
    };
    // In so small a collection, about half of all searches come near any one partition.
    let partitions = rig_of(&BUILT).layout.partitions;
    let full: Vec<usize> = partitions.iter().map(|placement| full_without(placement.id)).collect();
    assert!(full.iter().any(|&full| full > 100), "{full:?} of 200 were full");
    assert!(full.iter().sum::<usize>() > 90 * full.len(), "{full:?} of 200 were full");
}

#[test]
fn a_search_that_cannot_read_one_replica_reads_another() {
    let mut rig = rig_of(&BUILT);
    rig.unreadable.insert(ServerId(3));
    let answers: Vec<_> = queries().map(|query| rig.search(request(query, 10)).unwrap()).collect();
    assert!(answers.iter().all(|answer| !answer.partial) && recall(&answers, 10) >= 0.95);

    rig.unreadable.extend((1..=8).map(ServerId));
    let answer = rig.search(request(&QUERIES[..DIM], 10)).unwrap();
    assert!(answer.partial && answer.hits.is_empty());
}

#[test]
fn wiring_brings_back_near_points_from_several_partitions_but_not_the_vertex_itself() {
    let mut rig = rig_of(&BUILT);
    let query = &QUERIES[..DIM];
    let (vertex, point) = (insert(&rig, ROWS, 1, query), rig.layout.space.point(query));
    let wiring = WiringRequest { collection: COLLECTION, vertex, point: point.clone(), count: 64 };
    let neighbours = rig.wire_via(ServerId(1), wiring);

    assert_eq!(neighbours.len(), 64);
    assert!(neighbours.iter().all(|neighbour| neighbour.address != vertex));
    let partition = |address: Address| rig.layout.cells[address.cell.0 as usize];
    assert!(neighbours.iter().any(|neighbour| partition(neighbour.address) != partition(vertex)));
    let nearest = exact_neighbours(Metric::L2, DIM, &BASE, query, 1)[0][0].distance;
    let found = trellis_vector::squared_distance(&neighbours[0].point, &point);
    assert!((found / nearest - 1.0).abs() < 0.1, "{found} against {nearest}");
}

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

#[test]
fn an_id_that_is_met_on_two_servers_does_not_leave_the_reply_a_hit_short() {
    let mut rig = rig_of(&BUILT);
    for (first_id, query) in (ROWS..).step_by(100).zip(queries()) {
        // Both vectors of an overwrite, each as near as a true neighbour and so in its partition.
        let truth = &exact_neighbours(Metric::L2, DIM, &BASE, query, 5)[0];
        for (version, near) in (1..).zip(truth) {
            insert(&rig, first_id, version, &BASE[near.id as usize * DIM..][..DIM]);
        }
        let answer = rig.search(Request { beam: Some(10), ..request(query, 10) }).unwrap();
        assert!(answer.partial || answer.hits.len() == 10);
        let answer = rig.search(request(query, 10)).unwrap();
        assert!(!answer.partial && answer.hits.len() == 10);
    }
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

/// Cell 0 is being retired in favour of cell 1. Id 0 has yet to move, and id 1 has: no edge leads
/// to it. Servers 1 and 2 hold the old cell, `new` holds the new, and only those in `informed` know of it.
fn rig_between_generations(new: u32, informed: &[u32]) -> Rig {
    let space = Space::new(SCHEMA);
    let index = |(cell, vector): (u32, &[f32])| {
        let mut index = Index::new(SCHEMA, Graph::new(DIM, 8));
        index.generation = 1;
        let place = index.records.append(cell.into(), 1, &space.store(vector).unwrap());
        index.graph.insert(CellId(cell), &space.point(vector), place);
        index
    };
    let indexes: Vec<Index> = (0..2).zip(queries()).map(index).collect();
    let placement = vec![vec![ServerId(1), ServerId(2)], vec![ServerId(new)]];
    let plan = Plan { router: Arc::new(Router::single(DIM)), owners: vec![0], placement };
    let mut rig = Rig::new(SCHEMA, &plan, &indexes);
    for &server in informed {
        let view = rig.views.get_mut(&ServerId(server)).unwrap();
        let layout = &mut view.collections.get_mut(&COLLECTION).unwrap().layout;
        layout.former = Some(Former { router: plan.router.clone(), partitions: 1 });
        layout.router = Arc::new(Router::of_cells(DIM, vec![0.0; 2 * DIM], |cell| cell.0 == 0));
        layout.cells = [0, 1].into();
        layout.stage = Stage { generation: 1, phase: Phase::Moving };
    }
    rig
}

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
fn a_server_that_has_lost_one_partition_is_still_asked_for_another() {
    let mut rig = rig_between_generations(1, &[1, 2]);
    let local = &rig.views[&ServerId(1)].collections[&COLLECTION].local;
    local[&PartitionId(1)].set_lease_until(Moment::ZERO);
    let answer = rig.search_via(ServerId(1), request(queries().nth(1).unwrap(), 1)).unwrap();
    assert_eq!((ids(&answer), answer.missing_partitions), (vec![1], vec![]));
}

#[test]
fn a_search_that_cannot_begin_names_both_of_its_homes() {
    let mut rig = rig_between_generations(3, &[1, 2, 3]);
    rig.views.values_mut().for_each(|view| view.loads.clear());
    let answer = rig.search_via(ServerId(1), request(&QUERIES[..DIM], 1)).unwrap();
    assert_eq!(answer.missing_partitions, [PartitionId(1), PartitionId(2)]);
}

#[test]
fn batons_go_round_a_server_with_a_backlog_until_that_is_old_news() {
    let (mut rig, busy) = (rig_of(&BUILT), ServerId(3));
    let arrivals = |rig: &mut Rig| {
        let answers = queries().map(|query| rig.search(request(query, 10)).unwrap());
        answers.filter(|answer| answer.trace.servers[1..].contains(&busy)).count()
    };
    let usual = arrivals(&mut rig);
    rig.set_backlog(busy, 100);
    // A server learns of it only from a message, and some never get one unless they coordinate.
    for (query, via) in queries().zip((1..=8).cycle()) {
        rig.search_via(ServerId(via), request(query, 10)).unwrap();
    }
    assert!(arrivals(&mut rig) < usual / 10, "usually {usual}");

    rig.set_backlog(busy, 0);
    rig.now += Duration::from_secs(10);
    assert!(arrivals(&mut rig) > usual / 2);
}
