//! Under the dot product, a few long vectors are the results of queries that lie far from them.

use crate::harness::{Cluster, Vectors};

const SERVERS: usize = 5;
const ROWS: u64 = 20_000;
const LONG_ROWS: u64 = 100;
const DIM: usize = 32;

fn negated_dot(a: &[f32], b: &[f32]) -> f32 {
    -a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>()
}

#[test]
fn every_server_finds_long_vectors_after_upserts_deletes_a_restart_and_an_import() {
    let mut cluster = Cluster::up(SERVERS);
    cluster.import("upserted", &Vectors::base(ROWS, DIM), &["--metric", "dot"]);
    let mut vectors = Vectors::base(ROWS + LONG_ROWS, DIM);
    vectors.values[ROWS as usize * DIM..].iter_mut().for_each(|component| *component *= 5.0);
    let (rows, queries) = (Vec::from_iter(vectors.rows()), Vectors::queries(100, DIM));
    let assert_recall = |cluster: &Cluster, name, rows: &[_], servers: &[usize]| {
        for &server in servers {
            cluster.http(server).assert_recall(name, rows, &queries, negated_dot);
        }
    };
    let all = Vec::from_iter(0..SERVERS);

    cluster.http(0).save("upserted", rows[ROWS as usize..].iter().copied());
    assert_recall(&cluster, "upserted", &rows, &all);

    cluster.kill(3).unwrap();
    cluster.start().unwrap();
    assert_recall(&cluster, "upserted", &rows, &[3]);

    let (kept, deleted) = rows.split_at((ROWS + LONG_ROWS / 2) as usize);
    let ids = Vec::from_iter(deleted.iter().map(|&(id, _)| id));
    let reply = cluster.http(0).post("upserted", "delete", serde_json::json!({"ids": ids})).ok();
    assert!(reply["results"].as_array().unwrap().iter().all(|r| r["outcome"] == "saved"));
    assert_recall(&cluster, "upserted", kept, &all);

    cluster.import("imported", &vectors, &["--metric", "dot"]);
    assert_recall(&cluster, "imported", &rows, &all);
}
