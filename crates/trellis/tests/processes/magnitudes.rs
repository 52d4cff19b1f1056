//! A collection whose vectors end with a Unix time.

use serde_json::json;

use crate::harness::{Cluster, Vectors, eventually, hit_ids};

const ROWS: u64 = 12_000;
const DIM: usize = 16;

#[test]
fn upserts_with_a_large_coordinate_are_found_cheaply_before_and_after_growth_and_a_restart() {
    let mut cluster = Cluster::up(4);
    let (http, mut vectors) = (cluster.http(0), Vectors::base(ROWS, DIM));
    for (id, row) in vectors.values.chunks_mut(DIM).enumerate() {
        row[DIM - 1] = [1.5e9, 1.6e9, 1.8e9][id * 3 / ROWS as usize];
    }
    let assert_found = |cluster: &Cluster, rows: u64| {
        let mut reads = 0;
        for id in (0..rows).step_by(rows as usize / 50) {
            let search = json!({"vector": vectors.row(id), "deadline_ms": 20_000, "trace": true});
            let reply = cluster.http(id as usize % 4).post("timed", "search", search).ok();
            assert!(reply["partial"] == false && hit_ids(&reply)[0] == id, "{id}: {reply}");
            reads += reply["trace"]["cache_hits"].as_u64().unwrap();
            reads += reply["trace"]["reads"].as_u64().unwrap();
        }
        reads / 50
    };
    http.create("timed", json!({"dim": DIM})).ok();
    let rows = Vec::from_iter(vectors.rows());
    rows[..500].chunks(250).for_each(|batch| http.save("timed", batch.iter().copied()));
    assert_found(&cluster, 500);
    rows[500..].chunks(250).for_each(|batch| http.save("timed", batch.iter().copied()));
    assert_found(&cluster, ROWS);
    eventually("it has been divided", || {
        let collection = http.describe("timed").ok();
        collection["partitions"] != 1 && collection["rebalancing"] == false
    });

    // A clean stop puts the records on disk, where reading them is counted.
    cluster.down().unwrap();
    cluster.start().unwrap();
    assert_eq!(cluster.check("timed")["live"], ROWS);
    assert!(assert_found(&cluster, ROWS) < 300);
}
