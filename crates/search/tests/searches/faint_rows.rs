//! Rows that are a strong *style* plus a weaker *subject*. Cells and edges follow the style, so stored rows are easy
//! to find. A query with a faint or a rare style has neighbours that share only its subject, in any cell.

use std::sync::Arc;

use rayon::prelude::*;
use trellis_import::{BuildOptions, build_in_process};
use trellis_search::EngineRequest;
use trellis_search::recall::{self, Evidence, SearchKind, Source, fingerprint};
use trellis_standin::{DIM, exact_neighbours};
use trellis_store::SharedIndex;
use trellis_types::{Metric, Schema};

use crate::SCHEMA;
use crate::effort::noise;
use crate::rig::{Rig, request};
use crate::trials::{earn, recall_of_quickest, rely_on, replay_from};
use crate::unfitted::normal;

const WIDE: usize = 48;
const ROWS: usize = 120_000;
const STYLES: usize = 1500;
const SUBJECTS: usize = 7000;
const SOUGHT: usize = 400;

/// So many numbers under `bound`. By a higher `power`, the first are commoner.
fn skewed(count: usize, bound: usize, power: i32, stream: u64) -> impl Iterator<Item = usize> {
    let draws = noise(stream << 32..(stream << 32) + count.div_ceil(DIM) as u64).into_iter();
    draws.take(count).map(move |x| ((x + 0.5).powi(power) * (bound - 1) as f32) as usize)
}

/// A vector for each of these styles, at this strength.
fn draw(of_styles: impl Iterator<Item = usize>, strength: f32, stream: u64) -> Vec<f32> {
    let (styles, subjects) = (normal(STYLES * WIDE, 1), normal(SUBJECTS * WIDE, 2));
    let of_styles = Vec::from_iter(of_styles);
    let mut vectors = normal(of_styles.len() * WIDE, stream);
    let parts = of_styles.iter().zip(skewed(of_styles.len(), SUBJECTS, 2, stream + 1));
    for (vector, (style, subject)) in vectors.chunks_mut(WIDE).zip(parts) {
        let parts = styles[style * WIDE..].iter().zip(&subjects[subject * WIDE..]);
        for (x, (style, subject)) in vector.iter_mut().zip(parts) {
            *x = strength * style + 0.8 * subject + 0.3 * *x;
        }
    }
    vectors
}

#[test]
fn faint_and_rare_styles_keep_the_target_in_their_quickest_searches_and_after_lucky_traffic() {
    let usual = |count, stream| skewed(count, STYLES, 8, stream);
    let rows = draw(usual(ROWS, 3), 1.0, 4);
    let (schema, ids) = (Schema { dim: WIDE, ..SCHEMA }, Vec::from_iter(0..ROWS as u64));
    let built = build_in_process(&BuildOptions::new(schema, 8), &ids, &rows).unwrap();
    let shared = built.partitions.iter().map(|it| Arc::new(SharedIndex::new(it.index().unwrap())));
    let shared = Vec::from_iter(shared);
    let rig = || Rig::sharing(schema, &built.plan, |at| shared[at].clone());
    let directory = built.partitions.iter().flat_map(|built| &built.assembled.directory);
    let stored = directory.map(|&(id, at)| (&rows[id.to_integer() as usize * WIDE..][..WIDE], at));
    // With fewer trials, rare bins would hide what the graph lacks.
    let mut evidence = earn(rig, &Vec::from_iter(stored), 300_000);

    let known = |queries: Vec<f32>| {
        let truths = exact_neighbours(Metric::L2, WIDE, &rows, &queries, 10).into_iter();
        Vec::from_iter(queries.chunks(WIDE).map(|query| request(query, 10)).zip(truths))
    };
    let distances = |truth: &[trellis_standin::ExactNeighbour]| {
        Vec::from_iter(truth.iter().map(|near| near.distance))
    };
    let kinds = [
        ("faint", known(draw(usual(SOUGHT, 6), 0.35, 7))),
        ("no", known(draw(usual(SOUGHT, 9), 0.0, 10))),
        ("rare", known(draw(STYLES - SOUGHT..STYLES, 1.0, 12))),
    ];
    let assert_recall = |evidence: &Evidence| {
        for (name, sought) in &kinds {
            let relying = || {
                let mut rig = rig();
                rely_on(&mut rig, evidence);
                rig
            };
            let search = |rig: &mut Rig, it: &(EngineRequest, _)| rig.search(it.0.clone()).unwrap();
            let answers: Vec<_> =
                sought.par_iter().with_min_len(50).map_init(relying, search).collect();
            let recalls = answers.iter().zip(sought);
            let recalls = recalls
                .map(|(it, known)| f64::from(recall::recall(&it.hits, &distances(&known.1))));
            let means =
                [1, 2, 5].map(|one_in| recall_of_quickest(&answers, recalls.clone(), one_in));
            assert!(means.iter().all(|&mean| mean >= 0.95), "{name} style: {means:?}");
        }
    };
    assert_recall(&evidence);

    let mut rig = rig();
    let tried = known(draw(usual(200, 14), 0.0, 15)).into_iter().filter_map(|(request, truth)| {
        let source = Source::Client(fingerprint(truth.iter().map(|near| near.id.into())));
        replay_from(&mut rig, (source, SearchKind::of(10, false)), request, distances(&truth))
    });
    let lucky = Vec::from_iter(tried.filter(|it| it.misses[0] == 0.0 && !it.is_triggered).take(16));
    assert_eq!(lucky.len(), 16);
    (0..300).for_each(|_| evidence.add(&lucky));
    assert_recall(&evidence);
}
