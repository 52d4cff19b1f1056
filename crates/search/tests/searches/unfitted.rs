//! Recall on data that misleads a stopping rule which trusts edges, centroids or vertices in doubt.

use std::time::Duration;

use trellis_filter::Filter;
use trellis_graph::SlotState;
use trellis_import::{BuildOptions, Shape, build_in_process};
use trellis_search::EngineRequest;
use trellis_standin::{DIM, ExactSearch};
use trellis_store::{Record, VectorIndex};
use trellis_types::payload::Payload;
use trellis_types::{FieldType, Metric, Schema};

use crate::SCHEMA;
use crate::effort::noise;
use crate::rig::{Rig, request};

const QUERIES: usize = 100;

/// So many values that are about standard normal.
pub fn normal(count: usize, stream: u64) -> Vec<f32> {
    let first = stream << 32;
    let uniform = noise(first..first + (4 * count).div_ceil(DIM) as u64);
    uniform.chunks(4).take(count).map(|four| four.iter().sum::<f32>() * 3f32.sqrt()).collect()
}

/// The recall of searches for ten. `among` names a field, `declared` or not, by which one id in so many matches.
fn recall(metric: Metric, rows: &[f32], queries: &[f32], among: Option<(&str, u64)>) -> f64 {
    let dim = queries.len() / QUERIES;
    let (schema, count) = (Schema { metric, dim, ..SCHEMA }, (rows.len() / dim) as u64);
    let shape = Some(Shape { cells: 64, partitions: 8 });
    let options = BuildOptions { shape, ..BuildOptions::new(schema, 3) };
    let built = build_in_process(&options, &Vec::from_iter(0..count), rows).unwrap();
    let with_payloads = |mut index: VectorIndex| {
        let Some((field, period)) = among else { return index };
        for address in Vec::from_iter(index.graph.addresses(SlotState::Linked)) {
            let old = index.locate(address).unwrap().read().unwrap();
            let json = &format!(r#"{{"{field}":{}}}"#, old.id.to_integer() % period);
            let stored = Payload { id_text: "", json }.encode();
            index.replace_record(address, Record::new(old.id, old.version, &old.vector, &stored));
        }
        index.with_columns(&[("declared".into(), FieldType::Integer)].into())
    };
    let indexes = built.partitions.iter().map(|at| with_payloads(at.index().unwrap()));
    let mut rig = Rig::new(schema, &built.plan, &Vec::from_iter(indexes));
    let filter = among.map(|(field, _)| {
        let json = format!(r#"{{"must":{{"key":"{field}","match":{{"value":0}}}}}}"#);
        Filter::parse(&json, &|_| unreachable!()).unwrap().into()
    });

    let fill = |first: u64, out: &mut [f32]| {
        out.copy_from_slice(&rows[first as usize * dim..][..out.len()])
    };
    let exact = ExactSearch { metric, dim, queries, k: 10 };
    let truths = exact.run(0..count, fill, |_, id| among.is_none_or(|at| id % at.1 == 0));
    let found = queries.chunks(dim).zip(truths).map(|(query, truth)| {
        let (filter, deadline) = (filter.clone(), Duration::from_secs(10));
        let answer = rig.search(EngineRequest { filter, deadline, ..request(query, 10) }).unwrap();
        assert!(!answer.partial, "{:?}", answer.trace);
        let last = truth[9].distance + 1e-6 * truth[9].distance.abs();
        answer.hits.iter().filter(|hit| hit.distance <= last).count()
    });
    found.sum::<usize>() as f64 / (10 * QUERIES) as f64
}

#[test]
fn walks_keep_their_recall_when_each_vector_has_a_few_copies() {
    let rows = normal(20_000 * 24, 0).repeat(4);
    let recall = recall(Metric::L2, &rows, &normal(QUERIES * 24, 1), None);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn a_scan_of_matches_goes_on_beyond_a_cell_that_has_most_of_them() {
    let (mut rows, name) = (normal(30_000 * 64, 0), normal(64, 2));
    let named = rows.chunks_mut(64).enumerate().filter(|(id, _)| id % 25 == 0 && id % 125 != 0);
    for (_, row) in named {
        row.iter_mut().zip(&name).for_each(|(x, shift)| *x += shift);
    }
    let recall = recall(Metric::Cosine, &rows, &normal(QUERIES * 64, 1), Some(("declared", 25)));
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn near_duplicates_that_fail_an_undeclared_filter_hide_no_match() {
    let listings = normal(1499 * 64, 0);
    let photos = |count, stream| {
        let each = normal(count * 64, stream).into_iter().zip(listings.iter().cycle());
        Vec::from_iter(each.map(|(noise, listing)| listing + 0.05 * noise))
    };
    let among = Some(("undeclared", 10));
    let recall = recall(Metric::Cosine, &photos(30_000, 1), &photos(QUERIES, 2), among);
    assert!(recall >= 0.95, "{recall}");
}
