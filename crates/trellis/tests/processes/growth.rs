//! Collections whose cells split and merge as they are written to.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;

use crate::harness::{Cluster, Http, Vectors, eventually, hit_ids};

const SERVERS: usize = 5;
const ROWS: u64 = 12_000;

fn squared_distance(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| (a - b) * (a - b)).sum()
}

#[test]
fn an_empty_collection_spreads_over_all_servers_and_loses_nothing_while_its_vectors_move() {
    let mut cluster = Cluster::up_with(SERVERS, &["--reassign-rate", "2000"]);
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

    // These deletes race with the reassignments of their own vectors.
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
fn a_collection_that_began_empty_meets_its_target_at_once_and_after_it_has_been_divided() {
    let cluster = Cluster::up(3);
    let http = cluster.http(0);
    let vectors = Vectors::base(ROWS, 16);
    http.create("photos", json!({"dim": 16})).ok();
    let describe = || http.describe("photos").ok();
    assert!(describe()["measured_recall"].is_null());
    let rows: Vec<_> = vectors.rows().collect();
    rows.chunks(250).for_each(|batch| http.save("photos", batch.iter().copied()));
    let queries = Vectors::queries(200, 16);
    http.assert_recall("photos", &rows, &queries, squared_distance);

    eventually("it has been divided", || {
        let collection = describe();
        collection["partitions"] != 1 && collection["rebalancing"] == false
    });
    eventually("its recall has been measured", || {
        http.assert_recall("photos", &rows, &queries, squared_distance);
        describe()["measured_recall"].is_number()
    });
}

#[test]
fn cells_merge_as_a_collection_empties_though_a_server_dies_and_is_replaced_meanwhile() {
    let mut cluster = Cluster::up_with(4, &["--reassign-rate", "100"]);
    let imported_cells = empty_and_replace_a_server(&mut cluster, |_| {});
    // The first plan may not have seen the last deletes.
    eventually("most cells have merged", || cells(&cluster) < imported_cells / 2);
}

#[test]
fn a_plan_that_has_seen_every_delete_merges_most_cells() {
    let mut cluster = Cluster::up_with(4, &["--reassign-rate", "0"]);
    let imported_cells = empty_and_replace_a_server(&mut cluster, |cluster| {
        cluster.down().unwrap();
        cluster.set_flags(&["--reassign-rate", "100"]);
        cluster.start().unwrap();
    });
    assert!(cells(&cluster) < imported_cells / 2, "{} of {imported_cells}", cells(&cluster));
}

fn cells(cluster: &Cluster) -> u64 {
    cluster.http(0).describe("photos").ok()["cells"].as_u64().unwrap()
}

fn delete(http: &Http, ids: &[u64]) {
    let reply = http.post("photos", "delete", json!({"ids": ids})).ok();
    let outcomes = reply["results"].as_array().unwrap().iter().map(|result| &result["outcome"]);
    assert_eq!(outcomes.filter(|&outcome| outcome == "saved").count(), ids.len(), "{reply}");
}

/// Imports a collection and deletes nine tenths of it. Once vectors have begun to move, replaces a
/// server, and checks that exactly the rest is left. Returns how many cells were imported.
fn empty_and_replace_a_server(cluster: &mut Cluster, after_deletes: fn(&mut Cluster)) -> u64 {
    let http = cluster.http(0);
    let vectors = Vectors::base(ROWS, 16);
    cluster.import("photos", &vectors, &[]);
    let imported_cells = cells(cluster);

    let mut ids = Vec::from_iter(0..ROWS);
    ids.sort_by(|&a, &b| vectors.row(a)[0].total_cmp(&vectors.row(b)[0]));
    let (kept, deleted) = ids.split_at(ROWS as usize / 10);
    deleted.chunks(500).for_each(|ids| delete(&http, ids));
    after_deletes(cluster);
    eventually("vectors have begun to move", || {
        let status = http.get("/v1/cluster").ok();
        status["partitions"]
            .as_array()
            .unwrap()
            .iter()
            .any(|partition| partition["reassignments"] != 0)
    });
    cluster.kill(3).unwrap();
    eventually("the dead server is gone", || {
        http.send("POST", "/v1/servers/3/drain", "").ok()["removed"] == true
    });
    std::fs::remove_dir_all(&cluster.servers()[3].data_dir).unwrap();
    cluster.start().unwrap();

    assert_eq!(cluster.check("photos")["live"], kept.len());
    let http = cluster.http(3);
    for &id in kept.iter().step_by(4).chain(deleted.iter().step_by(40)) {
        let found = hit_ids(&http.search("photos", vectors.row(id), 1)) == [id];
        assert_eq!(found, kept.contains(&id), "id {id}");
    }
    imported_cells
}

#[test]
fn searches_meet_their_target_while_rows_come_and_go_and_the_service_measures_that() {
    const ROWS: u64 = 16_000;
    let cluster = Cluster::up(3);
    let http = cluster.http(0);
    let vectors = Vectors::base(ROWS, 16);
    http.create("photos", json!({"dim": 16})).ok();
    let rows: Vec<_> = vectors.rows().collect();
    rows.chunks(250).for_each(|batch| http.save("photos", batch.iter().copied()));

    // A seventh of the rows come and go, so half of those are absent at any time.
    let leaving = Vec::from_iter(rows[..2400].chunks(300));
    let (queries, mut live) = (Vectors::queries(200, 16), BTreeMap::from_iter(rows.clone()));
    let measured = || http.describe("photos").ok()["measured_recall"].as_f64();
    let mut turn = 0;
    eventually("each of them has left, and the recall has been measured", || {
        let ids: Vec<u64> = leaving[turn % 8].iter().map(|&(id, _)| id).collect();
        delete(&http, &ids);
        http.save("photos", leaving[(turn + 4) % 8].iter().copied());
        live.retain(|id, _| !ids.contains(id));
        live.extend(leaving[(turn + 4) % 8].iter().copied());
        http.assert_recall("photos", &Vec::from_iter(live.clone()), &queries, squared_distance);
        turn += 1;
        turn >= 8 && measured().is_some()
    });
    // The bound is the target less three standard errors, at the fewest shadow searches for which a
    // recall is reported.
    assert!(measured() >= Some(0.9), "{:?} was measured", measured());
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
