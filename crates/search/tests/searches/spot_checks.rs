//! What the checks of a walk cost. `unfitted` has more of the recall that they are for.

use std::sync::LazyLock;
use std::time::Duration;

use trellis_import::{BuildOptions, build_in_process};
use trellis_search::{Answer, EngineRequest};
use trellis_standin::exact_neighbours;
use trellis_types::Schema;

use crate::effort::work;
use crate::rig::{Rig, request};
use crate::unfitted::normal;
use crate::{BUILT, SCHEMA, ids, rig_of};

const DIM: usize = 28;
/// A scan of so many costs more than any walk.
const ROWS: u32 = 450_000;
const QUERIES: usize = 400;

static ANSWERS: LazyLock<Vec<Answer>> = LazyLock::new(|| {
    // Each axis is a little narrower than the last, so that walks miss only a few results.
    let draw = |count, stream| {
        let widths = (0..DIM as i32).map(|axis| 0.96f32.powi(axis)).cycle();
        Vec::from_iter(normal(count * DIM, stream).into_iter().zip(widths).map(|(x, by)| x * by))
    };
    let (rows, queries) = (draw(ROWS as usize, 0), draw(QUERIES, 1));
    let (schema, row_ids) = (Schema { dim: DIM, ..SCHEMA }, Vec::from_iter(0..ROWS.into()));
    let built = build_in_process(&BuildOptions::new(schema, 3), &row_ids, &rows).unwrap();
    let indexes = Vec::from_iter(built.partitions.iter().map(|at| at.index().unwrap()));
    let (mut rig, deadline) = (Rig::new(schema, &built.plan, &indexes), Duration::from_secs(10));
    let search = |query| rig.search(EngineRequest { deadline, ..request(query, 10) }).unwrap();
    let answers = Vec::from_iter(queries.chunks(DIM).map(search));

    let truths = exact_neighbours(schema.metric, DIM, &rows, &queries, 10);
    let found = answers
        .iter()
        .zip(&truths)
        .map(|(answer, truth)| truth.iter().filter(|near| ids(answer).contains(&near.id)).count());
    let recall = found.sum::<usize>() as f64 / (10 * QUERIES) as f64;
    assert!(recall >= 0.95, "{recall}");
    answers
});

#[test]
fn a_stray_miss_begins_no_fallback_where_walks_reach_the_target() {
    // All of the near cells together have fewer rows than this.
    let fallbacks = ANSWERS.iter().filter(|answer| answer.trace.scanned > ROWS / 10).count();
    assert!(fallbacks <= QUERIES / 100, "{fallbacks} searches fell back");
}

/// That work is what makes a few more searches partial near a cluster's full load.
#[test]
#[should_panic(expected = "known issue 224")]
fn known_issue_easy_searches_cost_no_more_than_unchecked_walks() {
    /// Measured with no spot check, and no slack for late finds.
    const UNCHECKED_WORK: f64 = 1477.0;
    let (mut rig, queries) = (rig_of(&BUILT), crate::QUERIES.chunks(SCHEMA.dim));
    let count = queries.len() as f64;
    let each = queries.map(|query| f64::from(work(&rig.search(request(query, 10)).unwrap())));
    let mean = each.sum::<f64>() / count;
    assert!(mean <= UNCHECKED_WORK, "known issue 224: a search scores {mean} codes");
}
