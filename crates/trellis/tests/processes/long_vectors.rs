//! Under the dot product, a few long vectors are the results of queries that lie far from them.

use crate::harness::{Cluster, Vectors, eventually, json};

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

#[test]
fn every_search_is_partial_while_a_partition_is_lost_and_none_once_it_is_back() {
    let (mut cluster, vectors) = (Cluster::up(SERVERS), Vectors::base(ROWS, DIM));
    cluster.import("c", &vectors, &["--metric", "dot"]);
    let status = cluster.http(0).get("/v1/cluster").ok();
    let shared = |pair: &[usize; 2]| {
        let ids = pair.map(|at| serde_json::json!(cluster.servers()[at].id));
        let has_both = |partition: &&serde_json::Value| {
            ids.iter().all(|id| partition["replicas"].as_array().unwrap().contains(id))
        };
        status["partitions"].as_array().unwrap().iter().filter(has_both).count()
    };
    let pairs = (0..SERVERS).flat_map(|a| (0..a).map(move |b| [a, b]));
    let lost = pairs.filter(|pair| shared(pair) > 0).min_by_key(shared).unwrap();
    let others = Vec::from_iter((0..SERVERS).filter(|server| !lost.contains(server)));
    // How many searches are full, and how many have hits.
    let outcomes = |cluster: &Cluster| {
        let (http, mut full, mut answered) = (cluster.http(others[0]), 0, 0);
        for (_, row) in vectors.rows().take(200) {
            let search = serde_json::json!({"vector": row, "deadline_ms": 1000});
            let reply = json(&http.post("c", "search", search).text);
            full += usize::from(reply["partial"] == false);
            answered += usize::from(reply["hits"][0].is_object());
        }
        (full, answered)
    };
    lost.iter().for_each(|&server| cluster.kill(server).unwrap());
    let names_a_partition = |&server: &usize| {
        vectors.rows().take(200).any(|(_, row)| {
            let reply =
                cluster.http(server).post("c", "search", serde_json::json!({"vector": row}));
            json(&reply.text)["missing_partitions"][0].is_number()
        })
    };
    eventually("every server knows of the loss", || others.iter().all(names_a_partition));
    eventually("the leases have ended", || outcomes(&cluster) == (0, 200));

    others.iter().for_each(|&server| cluster.kill(server).unwrap());
    others.iter().for_each(|&server| cluster.launch(server).unwrap());
    eventually("the server is back", || cluster.http(others[0]).is_member());
    eventually("searches have hits", || outcomes(&cluster).1 == 200);
    assert_eq!(outcomes(&cluster).0, 0);

    cluster.start().unwrap();
    eventually("searches are full again", || outcomes(&cluster) == (200, 200));
}
