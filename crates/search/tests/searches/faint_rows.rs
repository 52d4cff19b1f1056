//! Rows that are a strong *style* plus a weaker *subject*. Cells and edges follow the style, so stored rows are easy
//! to find. A query with a faint or a rare style has neighbours that share only its subject, in any cell.

use std::sync::{Arc, LazyLock};

use rayon::prelude::*;
use trellis_import::{BuildOptions, BuiltCollection, build_in_process};
use trellis_search::Answer;
use trellis_search::recall::{self, Evidence, SearchKind, Source, fingerprint};
use trellis_standin::{DIM, ExactNeighbour, exact_neighbours};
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
const STYLED: Schema = Schema { dim: WIDE, ..SCHEMA };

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

/// So many styles, each as common as it is among the rows.
fn usual(count: usize, stream: u64) -> impl Iterator<Item = usize> {
    skewed(count, STYLES, 8, stream)
}

struct Collection {
    rows: Vec<f32>,
    built: BuiltCollection,
    replicas: Vec<Arc<SharedIndex>>,
    /// What it has earned before any search.
    evidence: Evidence,
}

static COLLECTION: LazyLock<Collection> = LazyLock::new(|| {
    let (rows, ids) = (draw(usual(ROWS, 3), 1.0, 4), Vec::from_iter(0..ROWS as u64));
    let built = build_in_process(&BuildOptions::new(STYLED, 8), &ids, &rows).unwrap();
    let indexes = built.partitions.iter().map(|it| it.index().unwrap());
    let replicas = indexes.map(SharedIndex::new).map(Arc::new).collect();
    let new = Collection { rows, built, replicas, evidence: Evidence::default() };
    let directory = new.built.partitions.iter().flat_map(|built| &built.assembled.directory);
    let stored =
        directory.map(|&(id, at)| (&new.rows[id.to_integer() as usize * WIDE..][..WIDE], at));
    // With fewer trials, rare bins would hide what the graph lacks.
    let evidence = earn(|| new.rig(), &Vec::from_iter(stored), 300_000);
    Collection { evidence, ..new }
});

impl Collection {
    fn rig(&self) -> Rig {
        Rig::sharing(STYLED, &self.built.plan, |at| self.replicas[at].clone())
    }

    /// The answers of saturated servers to searches for `k`, and their recalls.
    fn search(&self, evidence: &Evidence, queries: &[f32], k: usize) -> (Vec<Answer>, Vec<f64>) {
        let relying = || {
            let mut rig = self.rig();
            rely_on(&mut rig, evidence);
            rig
        };
        let search = |rig: &mut Rig, (query, truth): (_, Vec<_>)| {
            let answer = rig.search(request(query, k)).unwrap();
            let recall = recall::recall(&answer.hits, &distances(&truth));
            (answer, f64::from(recall))
        };
        let truths = exact_neighbours(Metric::L2, WIDE, &self.rows, queries, k);
        queries.par_chunks(WIDE).zip(truths).with_min_len(50).map_init(relying, search).unzip()
    }
}

fn distances(truth: &[ExactNeighbour]) -> Vec<f32> {
    truth.iter().map(|near| near.distance).collect()
}

#[test]
fn faint_and_rare_styles_keep_the_target_in_their_quickest_searches_and_after_lucky_traffic() {
    let kinds = [
        ("faint", draw(usual(SOUGHT, 6), 0.35, 7)),
        ("no", draw(usual(SOUGHT, 9), 0.0, 10)),
        ("rare", draw(STYLES - SOUGHT..STYLES, 1.0, 12)),
    ];
    let assert_recall = |evidence: &Evidence| {
        for (name, queries) in &kinds {
            let (answers, recalls) = COLLECTION.search(evidence, queries, 10);
            let means = [1, 2, 5]
                .map(|one_in| recall_of_quickest(&answers, recalls.iter().copied(), one_in));
            assert!(means.iter().all(|&mean| mean >= 0.95), "{name} style: {means:?}");
        }
    };
    let (mut evidence, mut rig) = (COLLECTION.evidence.clone(), COLLECTION.rig());
    assert_recall(&evidence);

    let sent = draw(usual(200, 14), 0.0, 15);
    let truths = exact_neighbours(Metric::L2, WIDE, &COLLECTION.rows, &sent, 10);
    let tried = sent.chunks(WIDE).zip(truths).filter_map(|(query, truth)| {
        let source = Source::Client(fingerprint(truth.iter().map(|near| near.id.into())));
        let kind = SearchKind::of(10, false);
        replay_from(&mut rig, (source, kind), request(query, 10), distances(&truth))
    });
    let lucky = Vec::from_iter(tried.filter(|it| it.misses[0] == 0.0 && !it.is_triggered).take(16));
    assert_eq!(lucky.len(), 16);
    (0..300).for_each(|_| evidence.add(&lucky));
    assert_recall(&evidence);
}
