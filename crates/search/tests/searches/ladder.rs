//! The ladder of effort: which rung a search takes, and what the rungs find.

use std::time::Duration;

use trellis_import::{BuildOptions, build_in_process};
use trellis_search::recall::{self, Evidence, SearchKind};
use trellis_search::{Answer, EngineRequest, Rung};
use trellis_standin::{DIM, RowStream, Standin, exact_neighbours};
use trellis_types::format::FormatVersion;
use trellis_types::{Metric, Schema};

use crate::effort::{noise, work};
use crate::evidence::trials_of_rows;
use crate::rig::{Rig, request};
use crate::trials::{rely_on, replay};
use crate::unfitted::normal;
use crate::{BASE, BUILT, QUERIES, ROWS, SCHEMA, ids, insert, queries, recall, rig_of};

/// A rig whose searches choose their own rungs, and whose servers all have this load.
fn under_load(mut rig: Rig, load: f32) -> Rig {
    rig.rung = None;
    rig.views.values_mut().flat_map(|view| view.loads.values_mut()).for_each(|own| *own = load);
    rig
}

fn answers(rig: &mut Rig, adapt: impl Fn(EngineRequest) -> EngineRequest) -> Vec<Answer> {
    queries().map(|query| rig.search(adapt(request(query, 10))).unwrap()).collect()
}

#[test]
fn a_higher_rung_works_harder_from_the_same_signs_and_the_top_one_misses_nothing() {
    let at = |rung| answers(&mut rig_of(&BUILT), |it| EngineRequest { rung: Some(rung), ..it });
    let all = Vec::from_iter(Rung::all().map(at));
    for (rung, found) in Rung::all().zip(&all) {
        for (answer, lean) in found.iter().zip(&all[0]) {
            assert!(!answer.partial && answer.trace.rung >= Some(rung));
            if answer.trace.servers[0] == lean.trace.servers[0] {
                assert_eq!(answer.trace.signs.unwrap(), lean.trace.signs.unwrap());
            }
        }
    }
    let total = |found: &Vec<Answer>| found.iter().map(work).sum::<u32>();
    assert!(all[..=Rung::STRICT.index()].iter().map(total).is_sorted_by(|a, b| a < b));
    assert_eq!(recall(&all[Rung::EXACT.index()], 10), 1.0);
}

#[test]
fn from_format_10_the_lowest_rung_that_scans_leaves_out_the_far_side_of_ordinary_queries() {
    let scanned = |(index, format)| {
        let mut rig = rig_of(&BUILT);
        rig.views.values_mut().for_each(|view| view.format = format);
        let found = answers(&mut rig, |it| EngineRequest { rung: Rung::at(index), ..it });
        let quick = found.iter().filter(|answer| answer.trace.rung == Rung::at(index));
        (quick.map(|answer| answer.trace.scanned).sum::<u32>(), recall(&found, 10))
    };
    let [former, present] = [FormatVersion::EVIDENCE, FormatVersion::WHOLE_WRITES];
    let [before, after] = [(2, former), (2, present)].map(scanned);
    assert!(after.0 < before.0 * 9 / 10 && after.1 >= before.1 - 0.002, "{before:?}, {after:?}");
    assert!([1, 3].iter().all(|&at| scanned((at, former)) == scanned((at, present))));
}

/// Bug 517. Signs that no trial has had cost a dear rung, and dear searches leave linking further behind.
#[test]
fn vectors_that_wait_to_be_linked_hardly_move_the_signs_of_searches() {
    let bins = |rig: &mut Rig| {
        let signs = answers(rig, |it| it).into_iter().map(|answer| answer.trace.signs.unwrap());
        Vec::from_iter(signs.map(|signs| signs.bins))
    };
    let mut rig = rig_of(&BUILT);
    let before = bins(&mut rig);
    for (id, row) in (ROWS..).zip(BASE.chunks(DIM).step_by(4)) {
        insert(&rig, id, 1, &Vec::from_iter(row.iter().map(|x| 3.0 * x)));
    }
    let has_moved = |(after, before): &([u8; 7], [u8; 7])| {
        after.iter().zip(before).any(|(after, before)| after.abs_diff(*before) > 1)
    };
    let moved = bins(&mut rig).into_iter().zip(before).filter(has_moved).count();
    assert!(moved <= 10, "{moved} of 200 have moved by more than a bin");
}

#[test]
fn a_hidden_vertex_is_absent_at_every_rung() {
    let mut rig = rig_of(&BUILT);
    let directory = BUILT.partitions.iter().flat_map(|built| &built.assembled.directory);
    for &(id, address) in directory.step_by(400) {
        let id = id.to_integer();
        let own = &BASE[id as usize * DIM..][..DIM];
        let others = exact_neighbours(Metric::L2, DIM, &BASE, own, 11).remove(0);
        for rung in Rung::all().map(Some) {
            let hidden = EngineRequest { rung, hidden: Some(address), ..request(own, 10) };
            let found = ids(&rig.search(hidden).unwrap());
            assert!(found.len() == 10 && !found.contains(&id));
            if rung == Some(Rung::EXACT) {
                assert!(found.iter().eq(others[1..].iter().map(|near| &near.id)));
            }
        }
    }
}

#[test]
fn an_idle_cluster_is_thorough_unless_the_deadline_is_short() {
    let mut rig = under_load(rig_of(&BUILT), 0.0);
    let found = answers(&mut rig, |request| request);
    assert!(found.iter().all(|answer| answer.trace.rung >= Some(Rung::SCANNING)));

    let deadline = Duration::from_millis(5);
    let hurried = answers(&mut rig, |request| EngineRequest { deadline, ..request });
    let busy = answers(&mut under_load(rig_of(&BUILT), 0.15), |request| request);
    assert!(hurried.iter().zip(&busy).all(|(a, b)| a.trace.rung == b.trace.rung));
    assert!(busy.iter().any(|answer| answer.trace.rung < Some(Rung::SCANNING)));
}

#[test]
fn a_search_gives_up_its_spare_effort_after_a_few_milliseconds_and_stays_full() {
    let mut rig = under_load(rig_of(&BUILT), 0.0);
    rig.queue_time = Duration::from_millis(5);
    let found = answers(&mut rig, |request| request);
    let mut handed_off = found.iter().filter(|answer| answer.trace.handoffs() > 0);
    assert!(handed_off.any(|answer| answer.trace.rung < Some(Rung::SCANNING)));
    assert!(found.iter().all(|answer| !answer.partial) && recall(&found, 10) >= 0.99);
}

#[test]
fn spare_effort_ends_once_it_takes_a_fifth_of_a_thread() {
    let mut rig = under_load(rig_of(&BUILT), 0.0);
    let engines = std::mem::take(&mut rig.engines).into_iter();
    rig.engines = engines.map(|(id, engine)| (id, engine.lending(0))).collect();
    rig.job_time = Duration::from_millis(1);
    let mut rung_after = |pause| {
        rig.now += pause;
        rig.search(request(&QUERIES[..DIM], 10)).unwrap().trace.rung
    };
    let steadily = (0..100).fold(None, |_, _| rung_after(Duration::from_millis(2)));
    assert!(steadily.is_some() && steadily < Some(Rung::SCANNING));
    assert_eq!(rung_after(Duration::from_secs(1)), Some(Rung::SCANNING));
}

#[test]
fn batons_of_format_8_lose_no_recall_and_turn_no_precaution_into_a_fallback() {
    for load in [0.0, 1.0] {
        let [old, new] = [FormatVersion(8), FormatVersion::EVIDENCE].map(|format| {
            let mut rig = under_load(rig_of(&BUILT), load);
            rig.views.values_mut().for_each(|view| view.format = format);
            // The rig checks each message's version.
            answers(&mut rig, |request| request)
        });
        let [old_work, new_work] = [&old, &new].map(|found| found.iter().map(work).sum::<u32>());
        assert!(recall(&old, 10) >= 0.995 && old_work <= new_work + new_work / 20);
    }
}

#[test]
fn ordinary_queries_earn_a_cheap_rung_at_which_even_the_sparsest_tenth_keeps_the_target() {
    const ROWS: u64 = 300_000;
    const TRIED: usize = 3000;
    let (standin, row_ids) = (Standin::new(3), Vec::from_iter(0..ROWS));
    let rows = standin.rows(RowStream::BASE, 0..ROWS);
    let mut rig =
        rig_of(&build_in_process(&BuildOptions::new(SCHEMA, 10), &row_ids, &rows).unwrap());
    let sent = standin.rows(RowStream::queries(0), 0..TRIED as u64 + 1000);
    let truths = exact_neighbours(Metric::L2, DIM, &rows, &sent, 10).into_iter();
    let truths = truths.map(|truth| Vec::from_iter(truth.iter().map(|near| near.distance)));
    let mut known = sent.chunks(DIM).map(|query| request(query, 10)).zip(truths);

    let (mut evidence, kind) = (Evidence::default(), SearchKind::of(10, false));
    let tried =
        known.by_ref().take(TRIED).filter_map(|(it, truth)| replay(&mut rig, kind, it, truth));
    evidence.add(&Vec::from_iter(tried));
    rely_on(&mut rig, &evidence);
    let mut new = Vec::from_iter(known);
    new.sort_by(|a, b| b.1[9].total_cmp(&a.1[9]));
    let [earned, usual, strict] = [None, Some(Rung::USUAL), Some(Rung::STRICT)].map(|rung| {
        Vec::from_iter(
            new.iter().map(|it| rig.search(EngineRequest { rung, ..it.0.clone() }).unwrap()),
        )
    });
    let [recall, usual_recall] = [&earned, &usual].map(|all| {
        let sparsest = all.iter().zip(&new).take(100);
        sparsest.map(|(answer, it)| recall::recall(&answer.hits, &it.1)).sum::<f32>() / 100.0
    });
    let cheap = earned.iter().filter(|answer| answer.trace.rung <= Rung::at(1)).count();
    let [handoffs, usual, strict] = [earned, usual, strict]
        .map(|all| all.iter().map(|answer| answer.trace.handoffs()).sum::<usize>());
    assert!(
        recall >= 0.95 && cheap >= 700 && handoffs < strict / 3,
        "{recall}, {cheap}, {handoffs} of {strict}"
    );
    // The largest collections earn no less than the usual rung, so it must get its recall by few hand-offs.
    assert!(usual_recall >= 0.99 && usual < strict * 3 / 5, "{usual_recall}, {usual} of {strict}");
}

/// Each feature of a scene is its strongest response to a background or to either of two objects. A query that
/// shows one object alone matches scenes with every background, which are on every server.
#[test]
fn queries_that_match_a_part_of_each_vector_reach_the_target_on_a_saturated_cluster() {
    const WIDE: usize = 160;
    const SCENES: usize = 150_000;
    const SOUGHT: usize = 300;
    let responses = |count, stream, threshold: f32, gain: f32| {
        let values = normal(count * WIDE, stream).into_iter();
        Vec::from_iter(values.map(|x| gain * (x - threshold).max(0.0)))
    };
    // The first few parts are far commoner than the rest.
    let seen = |parts: &[f32], count: usize, stream: u64| {
        let draws = noise(stream << 32..(stream << 32) + (count * (WIDE + 1) / DIM + 1) as u64);
        let one = |draws: &[f32]| {
            let most = ((parts.len() / WIDE) as f32).powf(0.1) - 1.0;
            let part = &parts[((1.0 + most * (draws[0] + 0.5)).powi(10) as usize - 1) * WIDE..];
            Vec::from_iter(part.iter().zip(&draws[1..]).map(|(x, by)| x * (1.0 + 0.6 * by)))
        };
        Vec::from_iter(draws.chunks(WIDE + 1).take(count).flat_map(one))
    };
    let (backgrounds, objects) = (responses(600, 1, 0.5, 1.0), responses(3000, 2, 1.3, 2.0));
    let mut rows = seen(&backgrounds, SCENES, 3);
    for stream in [4, 5] {
        rows.iter_mut().zip(seen(&objects, SCENES, stream)).for_each(|(x, new)| *x = x.max(new));
    }
    let sought = Vec::from_iter(seen(&objects, SOUGHT, 6).iter().map(|x| 1.5 * x));
    let truths = exact_neighbours(Metric::L2, WIDE, &rows, &sought, 10);

    let (schema, row_ids) = (Schema { dim: WIDE, ..SCHEMA }, Vec::from_iter(0..SCENES as u64));
    let built = build_in_process(&BuildOptions::new(schema, 10), &row_ids, &rows).unwrap();
    let indexes = Vec::from_iter(built.partitions.iter().map(|at| at.index().unwrap()));
    let mut rig = Rig::new(schema, &built.plan, &indexes);
    let recall_of_full = |rig: &mut Rig, rung| {
        let (mut found, mut wanted) = (0, 0);
        for (query, truth) in sought.chunks(WIDE).zip(&truths) {
            let answer = rig.search(EngineRequest { rung, ..request(query, 10) }).unwrap();
            assert_eq!(answer.partial, !answer.missing_partitions.is_empty());
            if !answer.partial {
                found += truth.iter().filter(|near| ids(&answer).contains(&near.id)).count();
                wanted += 10;
            }
        }
        found as f64 / f64::from(wanted)
    };
    // The objects are rare queries, so the trials have seen only whole scenes.
    let mut evidence = Evidence::default();
    evidence.add(&trials_of_rows(&mut rig, &built, &rows, 1500));
    rely_on(&mut rig, &evidence);
    let [chosen, cheap] = [None, Rung::at(2)].map(|rung| recall_of_full(&mut rig, rung));
    assert!(chosen >= 0.95 && cheap < 0.95, "{chosen}, and {cheap} at a cheap rung");

    let healthy = rig.views.clone();
    for lost in [3, 17, 29] {
        rig.views = healthy.clone();
        for collection in rig.views.values_mut().flat_map(|view| view.collections.values_mut()) {
            collection.local.remove(&collection.layout.partitions[lost].id);
            collection.layout.partitions[lost].servers.clear();
        }
        let recall = recall_of_full(&mut rig, None);
        assert!(recall >= 0.95, "{recall} without partition {lost}");
    }
}
