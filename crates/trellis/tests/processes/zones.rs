//! Drains in clusters whose servers are in zones.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::harness::{Cluster, Http, Vectors, eventually};

fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

fn drain(cluster: &Cluster, http: &Http, index: usize) -> bool {
    let path = format!("/v1/servers/{}/drain", cluster.servers()[index].id);
    http.send("POST", &path, "").ok()["removed"] == true
}

#[test]
fn a_drain_keeps_every_partition_in_three_zones_throughout() {
    let cluster = Cluster::up_in_zones(8, 4);
    cluster.import("c", &Vectors::base(20_000, 16), &[]);
    let http = cluster.http(0);
    eventually("the server is removed", || {
        let status = http.get("/v1/cluster").ok();
        let server = |id| list(&status["servers"]).iter().find(|server| &server["id"] == id);
        for partition in list(&status["partitions"]) {
            let replicas = list(&partition["replicas"]);
            let zones = replicas.iter().map(|id| server(id).unwrap()["zone"].as_str());
            assert_eq!(zones.collect::<BTreeSet<_>>().len(), replicas.len(), "{partition}");
        }
        drain(&cluster, &http, 7)
    });
}

/// With three zones a replica can only move within its zone, which has two copies meanwhile.
#[test]
fn every_partition_takes_writes_after_a_zone_is_lost_in_the_middle_of_a_move_within_it() {
    let mut cluster = Cluster::up_in_zones(6, 3);
    let vectors = Vectors::base(6000, 16);
    cluster.import("c", &vectors, &[]);
    let http = cluster.http(0);
    let zone = [2, 5].map(|index| json!(cluster.servers()[index].id));
    drain(&cluster, &http, 5);
    eventually("both servers of the zone serve one partition", || {
        let status = http.get("/v1/cluster").ok();
        let is_on_both = |p: &Value| zone.iter().all(|id| list(&p["serving"]).contains(id));
        list(&status["partitions"]).iter().any(is_on_both)
    });
    cluster.kill(2).unwrap();
    cluster.kill(5).unwrap();

    // With so many ids, the batch touches every partition.
    let points =
        Vec::from_iter(vectors.rows().take(500).map(|(id, v)| json!({"id": id, "vector": v})));
    eventually("every write is saved", || {
        let reply = http.post("c", "upsert", json!({"points": points})).ok();
        list(&reply["results"]).iter().all(|result| result["outcome"] == "saved")
    });
}

#[test]
fn the_last_server_of_the_third_zone_cannot_be_drained() {
    let cluster = Cluster::up_in_zones(4, 3);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1})).ok();
    let path = format!("/v1/servers/{}/drain", cluster.servers()[2].id);
    http.send("POST", &path, "").fails(400, "add a server to its zone");
    eventually("a server that shares its zone is removed", || drain(&cluster, &http, 3));
}
