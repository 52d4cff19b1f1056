//! Filtered searches.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use trellis_filter::Filter;
use trellis_graph::SlotState;
use trellis_import::{BuildOptions, Plan, Shape, build_in_process};
use trellis_search::recall::{Evidence, Trial, recall};
use trellis_search::{EngineRequest, Rung};
use trellis_standin::{DIM, ExactSearch, RowStream, Standin};
use trellis_store::{Record, VectorIndex};
use trellis_types::payload::Payload;
use trellis_types::{Address, CellId, FieldType, Moment};

use crate::effort::{noise, perturbed};
use crate::rig::{Rig, request};
use crate::trials::{rely_on, trial, truth};
use crate::{SCHEMA, home_partition, ids, partition_of, replicas, supersede};

const ROWS: u64 = 20_000;
static VECTORS: LazyLock<Vec<f32>> = LazyLock::new(|| noise(0..ROWS));

/// A point's `id` says nothing of its vector, and its `side` is its first component.
static INDEXES: LazyLock<(Arc<Plan>, Vec<VectorIndex>)> = LazyLock::new(|| indexes_of(&VECTORS));

fn indexes_of(vectors: &[f32]) -> (Arc<Plan>, Vec<VectorIndex>) {
    let shape = Some(Shape { cells: 300, partitions: 32 });
    let options = BuildOptions { shape, ..BuildOptions::new(SCHEMA, 8) };
    let built = build_in_process(&options, &Vec::from_iter(0..ROWS), vectors).unwrap();
    let fields = [("id".into(), FieldType::Integer), ("side".into(), FieldType::Float)].into();
    let with_payloads = |mut index: VectorIndex| {
        for address in Vec::from_iter(index.graph.addresses(SlotState::Linked)) {
            let old = index.locate(address).unwrap().read().unwrap();
            let json =
                &format!(r#"{{"id":{},"side":{}}}"#, old.id, value("side", old.id.to_integer()));
            let stored = Payload { id_text: "", json }.encode();
            index.replace_record(address, Record::new(old.id, old.version, &old.vector, &stored));
        }
        index.with_columns(&fields)
    };
    let indexes = built.partitions.iter().map(|at| with_payloads(at.index().unwrap())).collect();
    (built.plan, indexes)
}

fn value(key: &str, id: u64) -> f64 {
    if key == "id" { id as f64 } else { VECTORS[id as usize * DIM].into() }
}

fn below(key: &str, bound: f64, query: &[f32]) -> EngineRequest {
    let json = format!(r#"{{"must":{{"key":"{key}","range":{{"lt":{bound}}}}}}}"#);
    let filter = Some(Filter::parse(&json, &|_| unreachable!()).unwrap().into());
    EngineRequest { filter, deadline: Duration::from_secs(10), ..request(query, 10) }
}

#[test]
fn replies_are_full_and_keep_their_recall_however_many_match_and_wherever_they_lie() {
    let (mut rig, queries) = (Rig::new(SCHEMA, &INDEXES.0, &INDEXES.1), noise(ROWS..ROWS + 100));
    let exact = ExactSearch { metric: SCHEMA.metric, dim: DIM, queries: &queries, k: 10 };
    let fill = |first: u64, out: &mut [f32]| {
        out.copy_from_slice(&VECTORS[first as usize * DIM..][..out.len()])
    };
    for key in ["id", "side"] {
        let mut values = Vec::from_iter((0..ROWS).map(|id| value(key, id)));
        values.sort_by(f64::total_cmp);
        for matches in [30, 200, 1000, 2000, 10_000] {
            let (bound, mut found) = (values[matches - 1].midpoint(values[matches]), 0);
            let truths = exact.run(0..ROWS, fill, |_, id| value(key, id) < bound);
            for (query, truth) in queries.chunks(DIM).zip(truths) {
                let answer = rig.search(below(key, bound, query)).unwrap();
                assert!(!answer.partial && answer.hits.len() == 10, "{:?}", answer.trace);
                assert!(ids(&answer).iter().all(|&id| value(key, id) < bound));
                found += truth.iter().filter(|near| ids(&answer).contains(&near.id)).count();
            }
            assert!(found >= 950, "{found} of 1000, with {matches} matches by {key}");
        }
    }
}

#[test]
fn a_short_reply_has_every_match_and_is_partial_without_any_one_partition() {
    let (rig, search) =
        (|| Rig::new(SCHEMA, &INDEXES.0, &INDEXES.1), below("id", 7.0, &VECTORS[..DIM]));
    let answer = rig().search(search.clone()).unwrap();
    assert_eq!((answer.hits.len(), answer.partial), (7, false));
    for lost in rig().layout.partitions.iter().map(|placement| placement.id) {
        let mut rig = rig();
        replicas(&rig, lost).for_each(|shared| shared.set_lease_until(Moment::ZERO));
        assert_eq!(rig.search(search.clone()).unwrap().missing_partitions, [lost]);
    }
}

/// Stores a vector in any cell. Under `below("id", ..)` its payload has this `value`.
fn store(
    rig: &Rig,
    cell: CellId,
    (id, version): (u64, u64),
    vector: &[f32],
    value: i64,
) -> Address {
    let (space, json) = (&rig.layout.space, &format!(r#"{{"id":{value}}}"#));
    let (stored, payload) = (space.store(vector).unwrap(), Payload { id_text: "", json }.encode());
    let save = |shared: &trellis_store::SharedIndex| {
        shared.set_applied(shared.applied() + 1);
        let mut index = shared.write();
        let place = index.records.push(Record::new(id.into(), version, &stored, &payload));
        let address = index.graph.insert(cell, &space.point(vector), place);
        index.note_payload(address, &payload);
        address
    };
    replicas(rig, partition_of(rig, cell)).map(save).last().unwrap()
}

#[test]
fn a_scan_keeps_an_id_that_has_moved_beyond_its_horizon_however_many_others_move() {
    for (number, query) in noise(ROWS..ROWS + 6).chunks(DIM).enumerate() {
        let mut rig = Rig::new(SCHEMA, &INDEXES.0, &INDEXES.1);
        let (router, point) = (rig.layout.router.clone(), rig.layout.space.point(query));
        let order = router.nearest_widely(rig.layout.space.scoring(), &point, router.cell_count());
        let mut far = order.iter().rev().map(|at| at.0);
        let far =
            far.find(|&cell| partition_of(&rig, cell) != home_partition(&rig, query)).unwrap();
        let scaled = |by: f32| Vec::from_iter(query.iter().map(|x| x * by));
        // These draw the horizon in.
        for n in 0..60 {
            store(&rig, order[0].0, (2 * ROWS + n, 1), &scaled(1.2 + 0.01 * n as f32), 0);
        }
        // With enough that do not match beside them, the search scans from the start.
        for n in 0..if number % 2 == 0 { 3000 } else { 0 } {
            store(
                &rig,
                order[0].0,
                (3 * ROWS + n, 1),
                &VECTORS[n as usize * DIM..][..DIM],
                ROWS as i64,
            );
        }
        // The others are nearer, but do not match.
        let near = scaled(1.1);
        let others =
            (ROWS + 1..).take([0, 100, 600][number % 3]).map(|id| (id, query, ROWS as i64));
        for (id, vector, value) in others.chain([(ROWS, &near[..], 0)]) {
            let old = store(&rig, router.home(&point), (id, 1), vector, value);
            supersede(&rig, old, store(&rig, far, (id, 2), vector, value));
        }
        let answer = rig.search(below("id", 1000.0, query)).unwrap();
        assert_eq!((answer.partial, ids(&answer)[0]), (false, ROWS), "{:?}", answer.trace);
    }
}

#[test]
fn a_scan_keeps_the_usual_effort_until_trials_of_scans_lower_or_raise_it() {
    // Which of a scan's signs is its contrast, and the bin in which that ceases to be faint.
    const CONTRAST: usize = 6;
    const FAINT_BIN: u8 = 30;
    let standin = Standin::new(7);
    let (plan, indexes) = indexes_of(&standin.rows(RowStream::BASE, 0..ROWS));
    let (mut rig, queries) =
        (Rig::new(SCHEMA, &plan, &indexes), standin.rows(RowStream::queries(0), 0..1700));
    let requests = Vec::from_iter(queries.chunks(DIM).map(|query| below("id", 600.0, query)));
    let (tried, asked) = requests.split_at(1500);
    let trials = Vec::from_iter(tried.iter().map(|request| trial(&mut rig, request.clone())));
    // Each search's rung by these trials and its contrast, lowest first, and their mean rung, recall and codes.
    let mut means_by = |trials: &[Trial]| {
        let mut evidence = Evidence::default();
        evidence.add(trials);
        rely_on(&mut rig, &evidence);
        let (mut rungs, mut sums) = (Vec::new(), [0.0; 3]);
        for request in asked {
            let (answer, truth) = (rig.search(request.clone()).unwrap(), truth(&mut rig, request));
            assert!(!answer.partial && answer.trace.steps == 0);
            let rung = answer.trace.rung.expect("it has climbed");
            rungs.push((rung, answer.trace.signs.expect("it has read them").bins[CONTRAST]));
            let own =
                [rung.index() as f32, recall(&answer.hits, &truth), answer.trace.scanned as f32];
            sums.iter_mut().zip(own).for_each(|(sum, own)| *sum += own);
        }
        rungs.sort();
        (rungs, sums.map(|sum| sum / asked.len() as f32))
    };
    let ((rungs, untried), (_, earned)) = (means_by(&[]), means_by(&trials));
    // Only the few with faint contrast go higher, and those fall back.
    let (usual, higher) = rungs.split_at(rungs.partition_point(|it| it.0 <= Rung::USUAL));
    assert!(usual.iter().all(|it| it.0 == Rung::USUAL && it.1 >= FAINT_BIN), "{usual:?}");
    assert!(higher.iter().all(|it| it.0 == Rung::FALLBACK && it.1 <= FAINT_BIN), "{higher:?}");
    assert!(higher.len() <= asked.len() / 10, "{}", higher.len());
    assert!(
        earned[0] < 2.0 && earned[1] >= 0.97 && earned[2] < untried[2],
        "{earned:?} {untried:?}"
    );

    let misses = std::array::from_fn(|rung| if rung < 7 { 0.2 } else { 0.0 });
    let (rungs, raised) =
        means_by(&Vec::from_iter(trials.iter().map(|&trial| Trial { misses, ..trial })));
    assert!(rungs.iter().all(|it| it.0 == Rung::FALLBACK), "{rungs:?}");
    assert!(raised[2] > untried[2], "{raised:?} {untried:?}");
}

/// Each row is one of a few strong centres and one of many weak parts. A query is a part alone, so the centroids
/// say little of its neighbours, and the nearest cells seldom have one that matches.
#[test]
fn a_scan_finds_the_few_matches_that_share_only_a_part_with_the_query() {
    const PARTS: usize = 201;
    let (centres, parts) = (noise(ROWS..ROWS + 97), noise(2 * ROWS..2 * ROWS + PARTS as u64));
    let pairs = centres.chunks(DIM).cycle().zip(parts.chunks(DIM).cycle()).take(ROWS as usize);
    let sums = pairs.flat_map(|(centre, part)| centre.iter().zip(part).map(|(a, b)| a + 0.5 * b));
    let (plan, indexes) = indexes_of(&perturbed(&Vec::from_iter(sums), 0.1, 3 * ROWS));
    let mut rig = Rig::new(SCHEMA, &plan, &indexes);
    rely_on(&mut rig, &Evidence::default());
    let mut fallen_back = 0;
    let found = parts.chunks(DIM).map(|part| {
        let request = EngineRequest { k: 1, ..below("id", 400.0, part) };
        let answer = rig.search(request.clone()).unwrap();
        fallen_back += usize::from(answer.trace.rung >= Some(Rung::FALLBACK));
        recall(&answer.hits, &truth(&mut rig, &request))
    });
    let mean = found.sum::<f32>() / PARTS as f32;
    assert!(mean >= 0.99, "{mean}");
    // So few rows hide a short scan's misses, which show among 500,000.
    assert!(fallen_back > PARTS * 9 / 10, "{fallen_back}");
}
