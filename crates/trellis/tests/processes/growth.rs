//! Collections whose cells split and merge as they are written to.

use std::collections::BTreeSet;

use serde_json::json;

use crate::harness::{Cluster, Vectors, eventually, hit_ids};

const SERVERS: usize = 5;
const ROWS: u64 = 12_000;

#[test]
fn an_empty_collection_spreads_over_all_servers_and_loses_nothing_while_its_vectors_move() {
    let mut cluster = Cluster::up_with(SERVERS, &["--move-rate", "2000"]);
    let http = cluster.http(0);
    let vectors = Vectors::base(ROWS, 16);
    http.create("photos", json!({"dim": 16})).ok();
    let rows: Vec<_> = vectors.rows().collect();
    rows.chunks(250).for_each(|batch| http.save("photos", batch.iter().copied()));
    let servers_with_vectors = || {
        let status = http.get("/v1/cluster").ok();
        let partitions =
            status["partitions"].as_array().unwrap().iter().filter(|p| p["count"] != 0);
        let servers = partitions.flat_map(|partition| partition["replicas"].as_array().unwrap());
        servers.map(|server| server.as_u64().unwrap()).collect::<BTreeSet<_>>().len()
    };
    eventually("vectors have begun to move", || servers_with_vectors() == SERVERS);

    // These deletes race with the moves of their own vectors.
    let is_deleted = |id: &u64| id.is_multiple_of(20);
    for ids in Vec::from_iter((0..ROWS).filter(is_deleted)).chunks(20) {
        let reply = http.post("photos", "delete", json!({"ids": ids})).ok();
        assert!(reply["results"].as_array().unwrap().iter().all(|r| r["outcome"] == "saved"));
        for kept in ids.iter().map(|id| id + 1) {
            let through = cluster.http(kept as usize / 20 % SERVERS);
            assert_eq!(hit_ids(&through.search("photos", vectors.row(kept), 1)), [kept]);
        }
    }

    cluster.kill_all().unwrap();
    cluster.start().unwrap();
    assert_eq!(cluster.check("photos")["live"], ROWS - ROWS / 20);
    let http = cluster.http(0);
    for id in (0..ROWS).step_by(10) {
        let found = hit_ids(&http.search("photos", vectors.row(id), 1)) == [id];
        assert_eq!(found, !is_deleted(&id), "id {id}");
    }

    // The delete of an absent id names the partition whose directory would list it.
    let reply =
        http.post("photos", "delete", json!({"ids": Vec::from_iter(ROWS..ROWS + 1000)})).ok();
    let directories = reply["results"].as_array().unwrap().iter().map(|r| r["partition"].as_u64());
    assert_eq!(http.describe("photos").ok()["partitions"], BTreeSet::from_iter(directories).len());
}

#[test]
fn a_collection_that_began_empty_is_calibrated_and_then_meets_its_target_for_less_work() {
    const QUERIES: u64 = 200;
    let cluster = Cluster::up(3);
    let http = cluster.http(0);
    let vectors = Vectors::base(ROWS, 16);
    http.create("photos", json!({"dim": 16})).ok();
    let describe = || http.describe("photos").ok();
    let generous = describe();
    assert_eq!(generous["calibrated"], false);
    let rows: Vec<_> = vectors.rows().collect();
    rows.chunks(250).for_each(|batch| http.save("photos", batch.iter().copied()));
    eventually("it is calibrated", || describe()["calibrated"] == true);
    assert!(describe()["beam"].as_u64() < generous["beam"].as_u64(), "{}", describe());

    let found = |query: &[f32]| {
        let distance = |row: &[f32]| row.iter().zip(query).map(|(a, b)| (a - b) * (a - b)).sum();
        let mut nearest: Vec<(f32, u64)> = rows.iter().map(|&(id, v)| (distance(v), id)).collect();
        nearest.sort_by(|a, b| a.0.total_cmp(&b.0));
        let hits = hit_ids(&http.search("photos", query, 10));
        nearest[..10].iter().filter(|(_, id)| hits.contains(id)).count()
    };
    let found: usize = Vectors::queries(QUERIES, 16).rows().map(|(_, query)| found(query)).sum();
    // The target, less three times the standard error of so few queries.
    assert!(found as f64 >= 0.935 * (10 * QUERIES) as f64, "{found} were found");
}

#[test]
fn cells_merge_as_a_collection_empties_though_a_server_dies_and_is_replaced_meanwhile() {
    let mut cluster = Cluster::up_with(4, &["--move-rate", "100"]);
    let http = cluster.http(0);
    let vectors = Vectors::base(ROWS, 16);
    cluster.import("photos", &vectors, &[]);
    let cells = || http.describe("photos").ok()["cells"].as_u64().unwrap();
    let imported_cells = cells();

    let mut ids = Vec::from_iter(0..ROWS);
    ids.sort_by(|&a, &b| vectors.row(a)[0].total_cmp(&vectors.row(b)[0]));
    let (kept, deleted) = ids.split_at(ROWS as usize / 10);
    for ids in deleted.chunks(500) {
        let reply = http.post("photos", "delete", json!({"ids": ids})).ok();
        assert!(reply["results"].as_array().unwrap().iter().all(|r| r["outcome"] == "saved"));
    }
    eventually("vectors have begun to move", || {
        let status = http.get("/v1/cluster").ok();
        status["partitions"].as_array().unwrap().iter().any(|partition| partition["moves"] != 0)
    });
    cluster.kill(3).unwrap();
    eventually("the dead server is gone", || {
        http.send("POST", "/v1/servers/3/drain", "").ok()["removed"] == true
    });
    std::fs::remove_dir_all(&cluster.servers()[3].data_dir).unwrap();
    cluster.start().unwrap();

    assert_eq!(cluster.check("photos")["live"], kept.len());
    assert!(cells() < imported_cells / 2, "{} cells are left of {imported_cells}", cells());
    let http = cluster.http(3);
    for &id in kept.iter().step_by(4).chain(deleted.iter().step_by(40)) {
        let found = hit_ids(&http.search("photos", vectors.row(id), 1)) == [id];
        assert_eq!(found, kept.contains(&id), "id {id}");
    }
}

#[test]
fn rows_that_are_deleted_while_a_collection_is_calibrated_are_not_taken_for_misses() {
    const ROWS: u64 = 16_000;
    let cluster = Cluster::up(3);
    let http = cluster.http(0);
    let vectors = Vectors::base(ROWS, 16);
    http.create("photos", json!({"dim": 16})).ok();
    let generous = http.describe("photos").ok()["beam"].as_u64().unwrap();
    let rows: Vec<_> = vectors.rows().collect();
    rows.chunks(250).for_each(|batch| http.save("photos", batch.iter().copied()));

    // A seventh of the rows come and go, so half of those are absent at any time.
    let leaving = Vec::from_iter(rows[..2400].chunks(300));
    let mut turn = 0;
    eventually("it is calibrated", || {
        let ids: Vec<u64> = leaving[turn % 8].iter().map(|&(id, _)| id).collect();
        http.post("photos", "delete", json!({"ids": ids})).ok();
        http.save("photos", leaving[(turn + 4) % 8].iter().copied());
        turn += 1;
        http.describe("photos").ok()["beam"] != generous
    });
    let beam = http.describe("photos").ok()["beam"].as_u64().unwrap();
    assert!(beam < generous / 2, "it was given a beam of {beam}");
}

#[test]
fn a_collection_that_nobody_writes_to_gets_more_partitions_once_its_cluster_has_doubled() {
    let mut cluster = Cluster::up(3);
    let vectors = Vectors::base(ROWS, 16);
    cluster.import("photos", &vectors, &[]);
    let http = cluster.http(0);
    let partitions = || http.describe("photos").ok()["partitions"].clone();
    assert_eq!(partitions(), 12);

    cluster.add(3).unwrap();
    eventually("it has four partitions for each server", || partitions() == 24);
    for id in (0..ROWS).step_by(50) {
        assert_eq!(hit_ids(&http.search("photos", vectors.row(id), 1)), [id]);
    }
    assert_eq!(cluster.check("photos")["live"], ROWS);
}
