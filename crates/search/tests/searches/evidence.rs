//! Searches that take the rungs which trials have earned for them.

use trellis_import::BuiltCollection;
use trellis_search::recall::{self, Evidence, RecallMeter, RecallSums, Trial};
use trellis_search::{Answer, EngineRequest, Rung};

use crate::effort::{remove_edges, work};
use crate::rig::{Rig, request};
use crate::trials::{rely_on, trial, truth};
use crate::{BASE, BUILT, queries, recall, rig_of};

/// About `count` trials of stored rows, as an import makes them.
pub fn trials_of_rows(
    rig: &mut Rig,
    built: &BuiltCollection,
    rows: &[f32],
    count: usize,
) -> Vec<Trial> {
    let dim = rig.layout.router.dim();
    let directory = built.partitions.iter().flat_map(|built| &built.assembled.directory);
    let hiding = directory.step_by(rows.len() / dim / count).map(|&(id, vertex)| {
        let own = &rows[id.to_integer() as usize * dim..][..dim];
        EngineRequest { hidden: Some(vertex), ..request(own, 10) }
    });
    hiding.map(|request| trial(rig, request)).collect()
}

#[test]
fn trials_make_up_for_a_graph_that_is_worse_than_its_searches_can_tell() {
    let (mut rig, mut evidence, mut meter) =
        (rig_of(&BUILT), Evidence::default(), RecallMeter::default());
    remove_edges(&rig, |edge| edge.to.slot % 4 == 0);
    rig.rung = Some(Rung::LEAN);
    let answers =
        |rig: &mut Rig| Vec::from_iter(queries().map(|q| rig.search(request(q, 10)).unwrap()));
    let unwatched = recall(&answers(&mut rig), 10);
    assert!(unwatched < 0.93, "{unwatched}");
    for _ in 0..6 {
        evidence.add(&Vec::from_iter(queries().map(|query| trial(&mut rig, request(query, 10)))));
    }
    rely_on(&mut rig, &evidence);
    let (last, mut sums) = (answers(&mut rig), RecallSums::default());
    for (query, answer) in queries().zip(&last) {
        sums.add(recall::recall(&answer.hits, &truth(&mut rig, &request(query, 10))), 1.0);
    }
    meter.add(sums, rig.now);
    assert!(recall(&last, 10) >= 0.95, "{}", recall(&last, 10));
    assert!((f64::from(meter.read().unwrap().recall) - recall(&last, 10)).abs() < 0.01);
    assert!(last.iter().any(|answer| answer.trace.rung < Some(Rung::FALLBACK)));
}

#[test]
fn trials_of_stored_rows_make_new_queries_cheap_and_keep_the_target() {
    let (mut rig, mut evidence) = (rig_of(&BUILT), Evidence::default());
    let answers_by = |rig: &mut Rig, evidence: &Evidence| -> Vec<Answer> {
        rely_on(rig, evidence);
        queries().map(|query| rig.search(request(query, 10)).unwrap()).collect()
    };
    let unmeasured = answers_by(&mut rig, &evidence);
    assert!(unmeasured.iter().all(|answer| answer.trace.rung >= Some(Rung::FALLBACK)));

    evidence.add(&trials_of_rows(&mut rig, &BUILT, &BASE, 2000));
    let measured = answers_by(&mut rig, &evidence);
    assert!(recall(&measured, 10) >= 0.97, "{}", recall(&measured, 10));
    let [before, after] = [unmeasured, measured].map(|all| all.iter().map(work).sum::<u32>());
    assert!(after < before / 2, "{after} against {before}");
}
