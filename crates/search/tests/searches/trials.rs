//! Trials in a rig, as a server's recall monitor makes them.

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use trellis_search::recall::{
    Evidence, Replay, SearchKind, Source, Trial, blend, faint, unlisted_outlier,
};
use trellis_search::{Answer, EngineRequest, Rung};
use trellis_types::Address;

use super::rig::{COLLECTION, Rig, request};

const SHADOW_DEADLINE: Duration = Duration::from_secs(2);
/// A prime, by which rows are drawn from all over a collection.
const STRIDE: usize = 1_000_003;
/// So many trials are added together.
const BATCH: usize = 64;

pub fn truth(rig: &mut Rig, request: &EngineRequest) -> Vec<f32> {
    let (rung, deadline) = (Some(Rung::EXACT), SHADOW_DEADLINE);
    let exact = rig.search(EngineRequest { rung, deadline, ..request.clone() }).unwrap();
    exact.hits.iter().map(|hit| hit.distance).collect()
}

pub fn trial(rig: &mut Rig, request: EngineRequest) -> Trial {
    let truth = truth(rig, &request);
    replay(rig, SearchKind::of(request.k, request.filter.is_some()), request, truth).unwrap()
}

pub fn replay(
    rig: &mut Rig,
    kind: SearchKind,
    request: EngineRequest,
    truth: Vec<f32>,
) -> Option<Trial> {
    replay_from(rig, (Source::Unknown, kind), request, truth)
}

pub fn replay_from(
    rig: &mut Rig,
    (source, kind): (Source, SearchKind),
    request: EngineRequest,
    truth: Vec<f32>,
) -> Option<Trial> {
    let mut replay = Replay::new(kind, truth, 0.95);
    while let rung @ Some(_) = replay.next_rung() {
        let deadline = SHADOW_DEADLINE;
        let shadow = EngineRequest { is_shadow: true, rung, deadline, ..request.clone() };
        replay.note(rig.search(shadow).ok().as_ref());
    }
    replay.into_trial(source)
}

/// Tries the `nth` blend of an outlier and this `ordinary` row.
pub fn trial_of_blend(
    rig: &mut Rig,
    kind: SearchKind,
    nth: usize,
    ordinary: &[f32],
) -> Option<Trial> {
    let view = rig.views.values().nth(nth % rig.views.len())?;
    let (replica, vertex) = unlisted_outlier(&view.collections[&COLLECTION], nth)?;
    let index = replica.read();
    let record = index.records.locate(index.graph.place(vertex)?)?.read().ok()?;
    drop(index);
    let request = request(&blend(&rig.layout.space.load(&record.vector), ordinary), kind.k());
    let truth = truth(rig, &request);
    replay(rig, kind, request, truth)
}

/// The evidence that a collection earns by itself, before any client has searched it. It has these `rows`,
/// and tries as many as one of `size` rows would.
pub fn earn(rig: impl Fn() -> Rig + Sync, rows: &[(&[f32], Address)], size: u64) -> Evidence {
    let mut evidence = Evidence::default();
    evidence.count_by_source();
    evidence.rows = size;
    let wanted = |kind| (kind, evidence.trials_lacking(kind, size));
    let (usual, blends) = (SearchKind::USUAL.map(wanted), SearchKind::BLENDS.map(wanted));
    let faint_rows =
        SearchKind::FAINT.map(|kind| (kind, evidence.faint_trials_lacking(kind, size)));
    let try_row = |rig: &mut Rig, nth: usize| {
        let (row, vertex) = rows[nth * STRIDE % rows.len()];
        let due = |kinds: &[(SearchKind, usize)]| {
            Vec::from_iter(kinds.iter().filter(|it| nth < it.1).map(|it| it.0))
        };
        let mut trials = Vec::new();
        for (source, query, kinds) in [
            (Source::Own, row.to_vec(), due(&usual)),
            (Source::FaintRow, faint(&rig.layout, row, nth), due(&faint_rows)),
        ] {
            let hiding = |k| EngineRequest { hidden: Some(vertex), ..request(&query, k) };
            let Some(most) = kinds.iter().map(|kind| kind.k()).max() else { continue };
            let nearest = truth(rig, &hiding(most));
            for kind in kinds {
                let nearest = Vec::from_iter(nearest.iter().copied().take(kind.k()));
                trials.extend(replay_from(rig, (source, kind), hiding(kind.k()), nearest));
            }
        }
        let blends =
            due(&blends).into_iter().filter_map(|kind| trial_of_blend(rig, kind, nth, row));
        trials.extend(blends.map(|trial| Trial { source: Source::Own, ..trial }));
        trials
    };
    let drawn = (0..usual[0].1).into_par_iter().with_min_len(BATCH);
    let trials: Vec<_> = drawn.map_init(&rig, try_row).flatten_iter().collect();
    trials.chunks(BATCH).for_each(|batch| evidence.add(batch));
    evidence
}

/// Has searches choose their rungs by this evidence, on saturated servers.
pub fn rely_on(rig: &mut Rig, evidence: &Evidence) {
    rig.rung = None;
    let evidence = Arc::new(evidence.clone());
    for view in rig.views.values_mut() {
        view.loads.values_mut().for_each(|load| *load = 1.0);
        view.collections.values().for_each(|it| it.evidence.set(evidence.clone()));
    }
}

/// The mean of the `recalls` of those answers, one in so many, that took the least work.
pub fn recall_of_quickest(
    answers: &[Answer],
    recalls: impl Iterator<Item = f64>,
    one_in: usize,
) -> f64 {
    // A step and a hand-off take about as long as scanning so many codes: see journal/spread-of-misses.md.
    let work = |Answer { trace, .. }: &Answer| {
        trace.scanned as usize + 130 * trace.steps as usize + 28_000 * trace.handoffs()
    };
    let mut by_work = Vec::from_iter(answers.iter().map(work).zip(recalls));
    by_work.sort_by_key(|it| it.0);
    by_work.truncate(answers.len().div_ceil(one_in));
    by_work.iter().map(|it| it.1).sum::<f64>() / by_work.len() as f64
}
