//! Trials in a rig, as a server's recall monitor makes them.

use std::sync::Arc;
use std::time::Duration;

use trellis_search::recall::{Evidence, Replay, SearchKind, Trial, blend, unlisted_outlier};
use trellis_search::{EngineRequest, Rung};

use super::rig::{COLLECTION, Rig, request};

const SHADOW_DEADLINE: Duration = Duration::from_secs(2);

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
    let mut replay = Replay::new(kind, truth, 0.95);
    while let rung @ Some(_) = replay.next_rung() {
        let deadline = SHADOW_DEADLINE;
        let shadow = EngineRequest { is_shadow: true, rung, deadline, ..request.clone() };
        replay.note(rig.search(shadow).ok().as_ref());
    }
    replay.into_trial()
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

/// Has searches choose their rungs by this evidence, on saturated servers.
pub fn rely_on(rig: &mut Rig, evidence: &Evidence) {
    rig.rung = None;
    let evidence = Arc::new(evidence.clone());
    for view in rig.views.values_mut() {
        view.loads.values_mut().for_each(|load| *load = 1.0);
        view.collections.values().for_each(|it| it.evidence.set(evidence.clone()));
    }
}
