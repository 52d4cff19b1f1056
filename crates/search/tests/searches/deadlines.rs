//! Searches that cost far more than most. They end in time with what they have, and harm no others.

use std::sync::LazyLock;
use std::time::Duration;

use trellis_import::{BuildOptions, BuiltCollection, build_in_process};
use trellis_search::{Answer, Engine, EngineRequest, Read};
use trellis_standin::{DIM, exact_neighbours};
use trellis_store::VectorIndex;
use trellis_types::{Datatype, Metric, Moment, Schema, ServerId};

use crate::effort::{noise, work};
use crate::rig::{Rig, request};
use crate::{BUILT, QUERIES, SCHEMA, assert_needs_more_time, ids, insert, queries, rig_of};

const SERVER: ServerId = ServerId(1);
const DEADLINE: Duration = Duration::from_millis(50);

/// Vectors of nearly unit length on three servers, each of which holds all. No code can rank them
/// for a zero query.
static UNIT: LazyLock<BuiltCollection> =
    LazyLock::new(|| build_for(3, SCHEMA, &unit_rows(|row| 1.0 + 1e-8 * row as f32)));

fn unit_rows(length_of: impl Fn(usize) -> f32) -> Vec<f32> {
    let mut rows = noise(0..16_000);
    for (at, row) in rows.chunks_mut(DIM).enumerate() {
        let length = row.iter().map(|x| x * x).sum::<f32>().sqrt() / length_of(at);
        row.iter_mut().for_each(|x| *x /= length);
    }
    rows
}

fn build_for(servers: u32, schema: Schema, rows: &[f32]) -> BuiltCollection {
    let ids = Vec::from_iter(0..(rows.len() / schema.dim) as u64);
    build_in_process(&BuildOptions::new(schema, servers), &ids, rows).unwrap()
}

fn lone_server(schema: Schema, rows: &[f32]) -> Rig {
    let built = build_for(1, schema, rows);
    let indexes: Vec<VectorIndex> = built.partitions.iter().map(|p| p.index().unwrap()).collect();
    Rig::new(schema, &built.plan, &indexes)
}

fn zero(deadline: Duration) -> EngineRequest {
    EngineRequest { deadline, ..request(&[0.0; DIM], 10) }
}

fn visits(rig: &Rig) -> u64 {
    rig.engines.values().map(|engine| engine.work().visits).sum()
}

fn assert_is_partial_in_time(rig: &Rig, began: Moment, answer: &Answer) {
    assert!(answer.partial && answer.hits.len() == 10, "{answer:?}");
    assert!(rig.now - began < DEADLINE, "{:?}", rig.now - began);
}

#[test]
fn a_walk_that_runs_out_of_time_replies_with_what_it_has_found() {
    let mut rig = rig_of(&BUILT);
    rig.slice_time = Duration::from_millis(6);
    for (via, query) in (1..=8).map(ServerId).zip(queries()) {
        let nearest = rig.search(EngineRequest { beam: Some(64), ..request(query, 1) }).unwrap();
        let (began, widest) = (rig.now, EngineRequest { beam: Some(10_000), ..request(query, 10) });
        let answer = rig.search_via(via, widest).unwrap();
        assert_is_partial_in_time(&rig, began, &answer);
        assert!(answer.hits[0].distance < 1.5 * nearest.hits[0].distance);
    }
}

#[test]
fn a_walk_whose_slices_are_slow_replies_in_time() {
    let mut rig = rig_of(&BUILT);
    rig.slice_time = Duration::from_millis(14);
    for (via, query) in (1..=8).map(ServerId).zip(queries()) {
        let (began, widest) = (rig.now, EngineRequest { beam: Some(10_000), ..request(query, 10) });
        let answer = rig.search_via(via, widest).unwrap();
        assert_is_partial_in_time(&rig, began, &answer);
    }
}

#[test]
fn walks_that_run_out_of_time_together_all_reply_with_hits() {
    let mut rig = lone_server(SCHEMA, &noise(0..16_000));
    rig.slice_time = Duration::from_millis(3);
    let widest = |row| EngineRequest { beam: Some(10_000), ..request(&noise(row..row + 1), 10) };
    let tickets = Vec::from_iter((20_000..20_005).map(|row| rig.begin(SERVER, widest(row))));
    for ticket in tickets {
        let answer = rig.finish(SERVER, ticket).unwrap();
        assert_is_partial_in_time(&rig, Moment::ZERO, &answer);
    }
}

#[test]
fn a_costly_search_whose_later_holder_is_too_late_replies_with_the_earlier_holders_hits() {
    let mut cut_short = 0;
    for query in queries().take(8) {
        let mut rig = rig_of(&BUILT);
        let wide = EngineRequest { beam: Some(1500), ..request(query, 10) };
        let first = rig.layout.first_server(query, |_| Some(0.0)).expect("a server");
        let via = if first == SERVER { ServerId(2) } else { SERVER };
        rig.views.get_mut(&via).unwrap().loads.retain(|&server, _| server == first);
        rig.frozen.extend(rig.views.keys().filter(|&&server| server != first && server != via));
        rig.views.get_mut(&first).unwrap().loads.remove(&via);
        let answer = rig.search_via(via, wide).unwrap();
        assert_eq!(answer.hits.len(), 10);
        cut_short += usize::from(answer.partial);
    }
    assert!(cut_short > 0);
}

#[test]
fn a_cheap_search_that_has_waited_for_a_disk_replies_with_the_earlier_holders_hits() {
    let mut cut_short = 0;
    for (query, is_shadow) in queries().take(16).zip([false, true].into_iter().cycle()) {
        let mut rig = rig_of(&BUILT);
        let first = rig.layout.first_server(query, |_| Some(0.0)).expect("a server");
        let via = if first == SERVER { ServerId(2) } else { SERVER };
        rig.views.get_mut(&via).unwrap().loads.retain(|&server, _| server == first);
        rig.frozen.extend(rig.views.keys().filter(|&&server| server != first && server != via));
        rig.views.get_mut(&first).unwrap().loads.remove(&via);
        rig.stalled_reads = Some(Vec::new());
        let ticket = rig.begin(via, EngineRequest { is_shadow, ..request(query, 10) });
        rig.deliver();
        rig.now += Duration::from_millis(30);
        let stalled = rig.stalled_reads.take().unwrap();
        rig.answer_reads(stalled);
        let answer = rig.finish(via, ticket).unwrap();
        assert_eq!(answer.hits.len(), 10);
        cut_short += usize::from(answer.partial);
    }
    assert!(cut_short > 0);
}

#[test]
fn an_earlier_holders_hits_are_the_searchs_own() {
    let mut cut_short = 0;
    for query in queries().take(8) {
        let mut rig = rig_of(&BUILT);
        let wide = |query| EngineRequest { beam: Some(1500), ..request(query, 10) };
        let all = rig.search(EngineRequest { k: 1000, ..wide(query) }).unwrap();
        let first = rig.layout.first_server(query, |_| Some(0.0)).expect("a server");
        let via = if first == SERVER { ServerId(2) } else { SERVER };
        rig.views.get_mut(&via).unwrap().loads.retain(|&server, _| server == first);
        rig.frozen.extend(rig.views.keys().filter(|&&server| server != first && server != via));
        rig.views.get_mut(&first).unwrap().loads.remove(&via);
        let ticket = rig.begin(via, wide(query));
        queries().skip(8).take(2).for_each(|other| _ = rig.begin(via, wide(other)));
        let Ok(answer) = rig.finish(via, ticket) else { continue };
        assert!(answer.hits.iter().all(|hit| all.hits.contains(hit)));
        cut_short += usize::from(answer.partial);
    }
    assert!(cut_short > 0);
}

#[test]
fn one_pause_of_its_thread_does_not_cut_a_walk_short() {
    let mut rig = lone_server(SCHEMA, &noise(0..16_000));
    let wide = EngineRequest { beam: Some(2000), ..request(&noise(20_000..20_001), 10) };
    let ticket = rig.begin(SERVER, wide);
    rig.resume_walk(SERVER);
    rig.now += Duration::from_millis(25);
    assert!(!rig.is_answered(SERVER, ticket) && !rig.finish(SERVER, ticket).unwrap().partial);
}

#[test]
fn a_thread_that_was_slow_a_while_ago_cuts_no_walk_short() {
    let mut rig = lone_server(SCHEMA, &noise(0..16_000));
    let wide = |beam| EngineRequest { beam: Some(beam), ..request(&noise(20_000..20_001), 10) };
    rig.slice_time = Duration::from_millis(14);
    assert!(rig.search(wide(10_000)).unwrap().partial);
    (rig.slice_time, rig.now) = (Duration::ZERO, rig.now + Duration::from_secs(1));
    let ticket = rig.begin(SERVER, wide(2000));
    rig.now += Duration::from_millis(26);
    assert!(!rig.is_answered(SERVER, ticket) && !rig.finish(SERVER, ticket).unwrap().partial);
}

#[test]
fn a_costly_walk_keeps_other_work_away_from_its_thread() {
    let mut rig = lone_server(SCHEMA, &noise(0..16_000));
    let wide = EngineRequest { beam: Some(10_000), ..request(&noise(20_000..20_001), 10) };
    let ticket = rig.begin(SERVER, wide);
    assert_eq!(rig.engine(SERVER).backlog(), 1);
    (0..4).for_each(|_| rig.resume_walk(SERVER));
    assert!(rig.engine(SERVER).backlog() > 10);
    rig.finish(SERVER, ticket).unwrap();
    assert_eq!(rig.engine(SERVER).backlog(), 0);
}

/// Begins three long walks through one of three servers that hold everything, while so many others are
/// queued there. Returns how many visits each server then has.
fn visits_of_three_long_walks(deadline: Duration, queued: usize) -> Vec<u64> {
    let mut rig = rig_of(&UNIT);
    rig.add_backlog(SERVER, queued, &noise(20_000..20_001));
    rig.slice_time = Duration::from_millis(1);
    let wide =
        |row| EngineRequest { beam: Some(6000), deadline, ..request(&noise(row..row + 1), 10) };
    let tickets = Vec::from_iter((20_000..20_003).map(|row| rig.begin(SERVER, wide(row))));
    tickets.into_iter().for_each(|ticket| _ = rig.finish(SERVER, ticket).unwrap());
    rig.engines.values().map(|engine| engine.work().visits).collect()
}

#[test]
fn long_walks_spread_over_the_replicas_unless_they_have_time_or_are_overloaded() {
    assert_eq!(visits_of_three_long_walks(DEADLINE, 0), [1, 1, 1]);
    assert_eq!(visits_of_three_long_walks(Duration::from_secs(1), 0), [3, 0, 0]);
    assert_eq!(visits_of_three_long_walks(DEADLINE, 10), [10 + 3, 0, 0]);
}

#[test]
fn a_new_search_does_not_join_one_that_sifts() {
    let mut rig = rig_of(&UNIT);
    rig.stalled_reads = Some(Vec::new());
    rig.begin(SERVER, zero(DEADLINE));
    rig.deliver();
    assert!(rig.stalled_reads.take().unwrap().iter().all(|&(server, ..)| server == SERVER));
    let answer = rig.search_via(SERVER, request(&noise(20_000..20_001), 10)).unwrap();
    assert!(!answer.partial && !answer.trace.servers.contains(&SERVER));
}

#[test]
fn a_search_with_little_time_left_is_not_passed_on() {
    let mut rig = rig_of(&UNIT);
    let query = noise(20_000..20_001);
    rig.begin(SERVER, EngineRequest { beam: Some(6000), ..request(&query, 10) });
    rig.queue_time = Duration::from_millis(3);
    let deadline = Duration::from_millis(3);
    let brief = EngineRequest { beam: Some(16), deadline, ..request(&query, 10) };
    assert_eq!(rig.search_via(SERVER, brief).unwrap().hits.len(), 10);
}

#[test]
fn a_search_that_is_passed_on_to_a_frozen_server_is_answered_in_full() {
    let (mut rig, query) = (rig_of(&UNIT), noise(20_000..20_001));
    rig.frozen.extend([2, 3].map(ServerId));
    rig.begin(SERVER, EngineRequest { beam: Some(6000), ..request(&query, 10) });
    let answer = rig.search_via(SERVER, request(&query, 10)).unwrap();
    assert!(!answer.partial && answer.hits.len() == 10 && rig.bytes_sent > 0, "{answer:?}");
}

/// A lone server with stalled reads, on which a shadow search of `query` waits to read its second batch.
fn with_resting_shadow(query: &[f32]) -> Rig {
    let (mut rig, deadline) = (lone_server(SCHEMA, &noise(0..16_000)), Duration::from_secs(2));
    rig.stalled_reads = Some(Vec::new());
    rig.begin(SERVER, EngineRequest { is_shadow: true, deadline, ..request(query, 10) });
    rig.deliver();
    answer_stalled_reads(&mut rig);
    rig
}

/// Answers the reads that wait, and runs no slice.
fn answer_stalled_reads(rig: &mut Rig) {
    for (_, id, record) in rig.stalled_reads.replace(Vec::new()).unwrap() {
        let (engine, record) = (rig.engines.get_mut(&SERVER).unwrap(), record.read().unwrap());
        engine.handle_record(&rig.views[&SERVER], id, Read::Cached(record.as_record()), rig.now);
    }
}

#[test]
fn a_shadow_search_that_gives_way_holds_up_no_clients_reads() {
    let query = noise(20_000..20_001);
    let mut rig = with_resting_shadow(&query);
    let patient =
        |k, seconds| EngineRequest { deadline: Duration::from_secs(seconds), ..request(&query, k) };
    let ticket = rig.begin(SERVER, EngineRequest { beam: Some(1000), ..patient(1000, 3) });
    // Long walks with more time keep one suspended throughout.
    (0..4).for_each(|_| {
        _ = rig.begin(SERVER, EngineRequest { beam: Some(10_000), ..patient(10, 9) })
    });
    while !rig.is_answered(SERVER, ticket) {
        rig.resume_walk(SERVER);
        answer_stalled_reads(&mut rig);
    }
    assert!(rig.engine(SERVER).backlog() >= 4, "it waited for the other walks to end");
}

#[test]
fn a_shadow_search_seldom_reads_between_the_slices_of_a_clients_walk() {
    let (query, deadline) = (noise(20_000..20_001), Duration::from_secs(2));
    let mut rig = with_resting_shadow(&query);
    rig.begin(SERVER, EngineRequest { beam: Some(10_000), deadline, ..request(&query, 10) });
    let mut slices = 0;
    // Its next batch is as due as the walk's next slice. The one after that is not.
    for _ in 0..2 {
        while rig.stalled_reads.as_ref().unwrap().is_empty() {
            rig.resume_walk(SERVER);
            slices += 1;
        }
        answer_stalled_reads(&mut rig);
    }
    assert!(slices > 20, "it read twice in {slices} slices");
}

#[test]
fn a_search_that_every_replica_is_too_busy_for_is_walked_by_the_last() {
    let mut rig = rig_of(&UNIT);
    let wide = EngineRequest { beam: Some(6000), ..request(&noise(20_000..20_001), 10) };
    (1..=3).for_each(|via| _ = rig.begin(ServerId(via), wide.clone()));
    let answer = rig.search_via(SERVER, wide).unwrap();
    assert!(!answer.partial && answer.trace.handoffs() == 0 && visits(&rig) == 4);
}

#[test]
fn a_long_reranking_reads_several_batches_in_a_turn() {
    let mut rig = rig_of(&UNIT);
    rig.begin(SERVER, EngineRequest { beam: Some(1000), ..zero(Duration::from_secs(600)) });
    let mut most = 0;
    while rig.engine(SERVER).has_work() {
        let before = rig.reads();
        rig.resume_walk(SERVER);
        most = most.max(rig.reads() - before);
    }
    assert_eq!(most, 512);
}

#[test]
fn reads_stop_at_the_deadline() {
    let mut rig = rig_of(&UNIT);
    rig.read_time = Duration::from_micros(20);
    let answer = rig.search_via(SERVER, zero(DEADLINE)).unwrap();
    assert_is_partial_in_time(&rig, Moment::ZERO, &answer);
    let unhurried = rig.search_via(SERVER, zero(Duration::from_secs(600))).unwrap();
    assert!(!unhurried.partial && unhurried.trace.reads > answer.trace.reads);
}

#[test]
fn a_query_that_is_equally_far_from_all_vectors_is_answered_in_full() {
    let rows = unit_rows(|_| 1.0);
    let mut rig = rig_of(&build_for(8, SCHEMA, &rows));
    rig.read_time = Duration::from_micros(20);
    let nearest = exact_neighbours(Metric::L2, DIM, &rows, &[0.0; DIM], 1)[0][0].distance;
    for k in [1, 10, 100] {
        let answer = rig.search(EngineRequest { k, ..zero(DEADLINE) }).unwrap();
        assert!(!answer.partial && answer.hits[k - 1].distance <= nearest * (1.0 + 1e-6));
    }
}

#[test]
fn a_slightly_shorter_vector_among_unit_vectors_is_found() {
    for length in [1.0 - 2e-6, 0.999] {
        let rows = unit_rows(|row| if row % 4000 == 7 { length } else { 1.0 });
        let mut rig = rig_of(&build_for(8, SCHEMA, &rows));
        (0..4).for_each(|nth| {
            let row = rows[nth * DIM..][..DIM].iter().map(|x| -x * length);
            insert(&rig, 20_000 + nth as u64, 1, &Vec::from_iter(row));
        });
        let answer = rig.search(zero(Duration::from_secs(600))).unwrap();
        let mut shorter = ids(&answer)[..8].to_vec();
        shorter.sort_unstable();
        assert_eq!(shorter, [7, 4007, 8007, 12_007, 20_000, 20_001, 20_002, 20_003]);
    }
}

#[test]
fn a_query_that_is_almost_equally_far_from_all_vectors_needs_more_time() {
    let mut rig = rig_of(&UNIT);
    rig.read_time = Duration::from_micros(20);
    assert_needs_more_time(&mut rig, zero(DEADLINE));
}

#[test]
#[should_panic(expected = "known issue 220")]
fn known_issue_220_a_query_that_is_almost_equally_far_from_all_vectors_is_answered_in_full() {
    let mut rig = rig_of(&UNIT);
    rig.read_time = Duration::from_micros(20);
    assert!(!rig.search_via(SERVER, zero(DEADLINE)).unwrap().partial, "known issue 220");
}

/// Sparse rows, of which `negative` has a slightly negative component, and a query that ties most at zero.
fn sparse_rows_and_a_query_that_ties_most(
    datatype: Datatype,
    negative: Option<usize>,
) -> (Rig, EngineRequest) {
    let mut rows = Vec::from_iter(noise(0..16_000).iter().map(|x| (x - 0.45).max(0.0)));
    negative.inspect(|row| rows[row * DIM + 3] = -1e-4);
    let mut query = [0.0; DIM];
    query[3] = -1.0;
    (lone_server(Schema { metric: Metric::Dot, datatype, ..SCHEMA }, &rows), request(&query, 10))
}

#[test]
fn a_query_that_ties_most_sparse_rows_at_zero_is_answered_in_full() {
    for datatype in [Datatype::F32, Datatype::F16] {
        let (mut rig, request) = sparse_rows_and_a_query_that_ties_most(datatype, None);
        rig.read_time = Duration::from_micros(20);
        let answer = rig.search(request).unwrap();
        println!("{:?}", answer.trace);
        assert!(!answer.partial && answer.hits[9].distance == 0.0);
    }
}

#[test]
fn a_slightly_negative_component_among_sparse_rows_is_found_but_needs_more_time() {
    for datatype in [Datatype::F32, Datatype::F16] {
        let (mut rig, request) = sparse_rows_and_a_query_that_ties_most(datatype, Some(12_007));
        let mut row = Vec::from_iter(noise(20_000..20_001).iter().map(|x| (x - 0.45).max(0.0)));
        row[3] = -2e-4;
        insert(&rig, 20_000, 1, &row);
        let patient = EngineRequest { deadline: Duration::from_secs(600), ..request.clone() };
        assert_eq!(ids(&rig.search(patient).unwrap())[..2], [20_000, 12_007]);
        rig.read_time = Duration::from_micros(20);
        assert_needs_more_time(&mut rig, request);
    }
}

#[test]
fn a_search_whose_later_reads_never_come_back_replies_with_its_first_hits() {
    let mut rig = rig_of(&UNIT);
    rig.frozen.extend([ServerId(2), ServerId(3)]);
    rig.stalled_reads = Some(Vec::new());
    let ticket = rig.begin(SERVER, zero(DEADLINE));
    for _ in 0..4 {
        let reads = rig.stalled_reads.replace(Vec::new()).unwrap();
        rig.answer_reads(reads);
    }
    let answer = rig.finish(SERVER, ticket).unwrap();
    assert_is_partial_in_time(&rig, Moment::ZERO, &answer);
}

#[test]
fn searches_with_thousands_of_records_to_read_queue_few_and_give_way() {
    let mut rig = rig_of(&UNIT);
    rig.stalled_reads = Some(Vec::new());
    (0..10).for_each(|_| _ = rig.begin(SERVER, zero(Duration::from_secs(600))));
    for _ in 0..5 {
        let reads = rig.stalled_reads.replace(Vec::new()).unwrap();
        assert!(reads.len() <= 10 * 128, "{} reads are queued", reads.len());
        rig.answer_reads(reads);
    }
    rig.now += Duration::from_secs(1);
    let costly = rig.stalled_reads.replace(Vec::new()).unwrap();
    let ticket = rig.begin(SERVER, request(&noise(20_000..20_001), 10));
    rig.deliver();
    assert!(!rig.is_answered(SERVER, ticket), "the search was shed");
    let (_, ordinary, _) = rig.stalled_reads.as_ref().unwrap()[0];
    assert!(!costly.is_empty() && costly.iter().all(|(_, id, _)| ordinary.began() < id.began()));
}

#[test]
fn a_threads_shortlists_are_bounded_together() {
    // With a beam of its own choice the search would sift, which needs no long shortlist.
    let zero = |deadline| EngineRequest { beam: Some(1000), ..zero(deadline) };
    let mut rig = rig_of(&UNIT);
    let alone = rig.search_via(SERVER, zero(Duration::from_secs(600))).unwrap().trace.reads;
    let count = 400_000 / alone as usize;
    let answers = rig.search_through_stall(
        (0..3 * count).map(|_| zero(Duration::from_secs(600))),
        Duration::ZERO,
    );
    let answers = Vec::from_iter(answers.into_iter().map(Result::unwrap));
    let (cut, full): (Vec<_>, Vec<_>) = answers.iter().partition(|answer| answer.partial);
    assert!((1..count).contains(&full.len()), "{} of {}", full.len(), answers.len());
    assert!(cut.iter().all(|answer| answer.hits.len() == 10 && answer.trace.reads < 100));
    assert!(!rig.search_via(SERVER, zero(Duration::from_secs(600))).unwrap().partial);
}

#[test]
fn a_costly_search_that_is_getting_on_is_not_hedged() {
    let costly =
        EngineRequest { deadline: Duration::from_secs(1), ..request(&noise(20_000..20_001), 10) };
    let slow_rig = || {
        let mut rig = rig_of(&UNIT);
        rig.engines.values_mut().for_each(|e| *e = Engine::new(e.endpoint(), 0).with_slice(64));
        rig.slice_time = Duration::from_millis(1);
        rig
    };
    let mut rig = slow_rig();
    assert!(!rig.search_via(SERVER, costly.clone()).unwrap().partial);
    assert_eq!(visits(&rig), 1);

    // The same when the coordinator is not the holder.
    let mut rig = slow_rig();
    rig.views.get_mut(&SERVER).unwrap().loads.remove(&SERVER);
    let answer = rig.search_via(SERVER, costly).unwrap();
    assert!(!answer.partial && !answer.trace.servers.contains(&SERVER));
    assert_eq!(visits(&rig), 1);
}

#[test]
fn a_baton_that_has_expired_in_the_queue_is_not_walked() {
    let mut rig = rig_of(&BUILT);
    rig.views.get_mut(&SERVER).unwrap().loads.remove(&SERVER);
    rig.queue_time = Duration::from_secs(2);
    let ended = rig.search_via(SERVER, request(&QUERIES[..DIM], 10));
    assert_eq!(ended, Err(trellis_search::SearchError::DeadlineExceeded));
    assert!(rig.engines.values().all(|engine| engine.work().steps == 0));
}

#[test]
fn a_shadow_search_waits_while_searches_are_queued() {
    let mut rig = rig_of(&UNIT);
    let shadow = EngineRequest { is_shadow: true, ..zero(Duration::from_secs(2)) };
    let engine = Engine::new(rig.engine(SERVER).endpoint(), 0).lending(0);
    rig.engines.insert(SERVER, engine);
    rig.job_time = Duration::from_micros(100);
    let ticket = rig.begin(SERVER, shadow);
    let engine = rig.engines.get_mut(&SERVER).unwrap();
    let before = engine.work().background_steps;
    let cheap = EngineRequest { beam: Some(16), ..request(&noise(20_000..20_001), 10) };
    (0..20).for_each(|_| _ = engine.search(cheap.clone(), rig.now));
    for _ in 0..20 {
        assert_ne!(engine.run_next(&rig.views[&SERVER], rig.now), Some(ticket));
        let job = engine.poll_job().unwrap().run(engine.walker(), &rig.views[&SERVER], rig.now);
        engine.finish_job(&rig.views[&SERVER], job.ended_at(rig.now + rig.job_time), rig.now);
    }
    assert_eq!((engine.work().visits, engine.work().background_steps), (20, before));
    assert!(!rig.finish(SERVER, ticket).unwrap().partial);
}

#[test]
fn a_search_that_gets_no_turn_is_refused_before_its_deadline() {
    for is_shadow in [false, true] {
        let mut rig = rig_of(&BUILT);
        let engine = rig.engines.get_mut(&SERVER).unwrap();
        let ticket = engine.search(EngineRequest { is_shadow, ..zero(DEADLINE) }, Moment::ZERO);
        rig.now = engine.poll_timeout();
        assert!(rig.now < Moment::ZERO + DEADLINE);
        rig.fire_timers();
        assert_eq!(rig.take_answer(SERVER, ticket), Err(trellis_search::SearchError::Overloaded));
        assert!(!rig.engine(SERVER).has_work());
    }
}

#[test]
fn a_cell_of_equal_vectors_is_not_scanned_whole() {
    let (dim, count) = (8, 150_000);
    let mut rows = vec![0.0; count * dim];
    rows[..3000 * dim].copy_from_slice(&noise(0..250));
    let mut rig = lone_server(Schema { dim, ..SCHEMA }, &rows);
    let near = Vec::from_iter(noise(300..301).iter().map(|x| 0.1 * x));
    let queries = near.chunks(dim).chain([&rows[rows.len() - dim..], &rows[..dim]]);
    for (query, k) in queries.zip([1, 10, 100].into_iter().cycle()) {
        let kth = exact_neighbours(Metric::L2, dim, &rows, query, k)[0][k - 1].distance;
        for beam in [None, Some(64)] {
            let answer = rig.search(EngineRequest { beam, ..request(query, k) }).unwrap();
            assert!(!answer.partial && answer.hits[k - 1].distance <= 1.001 * kth);
            // With no beam, a search may choose to scan all of so small a collection.
            assert!(beam.is_none() || answer.trace.scanned < 50_000, "{:?}", answer.trace);
        }
    }
}

#[test]
fn queries_outside_every_cluster_stop_near_their_target_whatever_their_k() {
    const CLUSTERS: usize = 8;
    let (centres, bases) = (noise(0..CLUSTERS as u64), noise(100..100 + 10 * CLUSTERS as u64));
    let mut rows = Vec::from_iter(noise(1000..401_000).iter().map(|x| 0.05 * x));
    for (at, row) in rows.chunks_mut(DIM).enumerate() {
        let (cluster, weights) =
            (at % CLUSTERS, std::array::from_fn::<_, 10, _>(|i| 17.0 * row[i]));
        row.rotate_left(at / CLUSTERS % DIM);
        row.iter_mut().zip(&centres[cluster * DIM..]).for_each(|(x, centre)| *x += centre);
        for (direction, weight) in bases[cluster * 10 * DIM..].chunks(DIM).zip(weights) {
            row.iter_mut().zip(direction).for_each(|(x, along)| *x += weight * along);
        }
    }
    let mut rig = lone_server(SCHEMA, &rows);
    let queries = noise(500_000..500_040);
    let truths = exact_neighbours(Metric::L2, DIM, &rows, &queries, 10);
    for k in [1, 10] {
        let (mut found, mut codes) = (0, 0);
        for (query, truth) in queries.chunks(DIM).zip(&truths) {
            let answer = rig.search(request(query, k)).unwrap();
            assert!(!answer.partial);
            found += truth[..k].iter().filter(|near| ids(&answer).contains(&near.id)).count();
            codes += work(&answer) as usize / truths.len();
        }
        assert!(codes < 150_000, "{codes} codes for {k}");
        assert!(100 * found >= 95 * k * truths.len(), "{found} found for {k}");
    }
}

/// The mean steps and codes of searches among noise, in which edges are a poor guide.
fn work_among_noise(servers: u32, rows: u64) -> (u32, u32) {
    let (rows, queries) = (noise(0..rows), noise(500_000..500_020));
    let mut rig = rig_of(&build_for(servers, SCHEMA, &rows));
    let truths = exact_neighbours(Metric::L2, DIM, &rows, &queries, 10);
    let (mut found, mut steps, mut scanned) = (0, 0, 0);
    for (query, truth) in queries.chunks(DIM).zip(&truths) {
        let answer = rig.search(request(query, 10)).unwrap();
        assert!(!answer.partial);
        found += truth.iter().filter(|near| ids(&answer).contains(&near.id)).count();
        (steps, scanned) = (steps + answer.trace.steps, scanned + answer.trace.scanned);
    }
    assert!(found >= 194, "{found} of 200 found");
    (steps / 20, scanned / 20)
}

#[test]
fn a_holder_does_not_scan_what_an_earlier_one_has() {
    let (_, scanned) = work_among_noise(5, 40_000);
    assert!(scanned < 44_000, "{scanned} codes");
}

#[test]
fn a_walk_that_is_far_from_its_target_scans_its_server_early() {
    let (steps, _) = work_among_noise(1, 100_000);
    assert!(steps < 300, "{steps} steps");
}
