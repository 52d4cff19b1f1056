//! The calls by filter, in a cluster of two builds, and once its upgrade is finalized.

use serde_json::json;

use crate::harness::{Cluster, eventually};

/// Server 0 must run the present build.
pub fn check(cluster: &Cluster, name: &str) {
    let http = cluster.http(0);
    http.create(name, json!({"dim": 1})).ok();
    let point =
        |id: u64| json!({"id": id, "vector": [id], "payload": {"n": id, "hash": u64::MAX - id}});
    eventually("the points are saved", || {
        let reply = http.post(name, "upsert", json!({"points": ([0, 1, 2].map(point))})).ok();
        reply["results"].as_array().unwrap().iter().all(|one| one["outcome"] == "saved")
    });
    let by = |key, value: u64| json!({"must": {"key": key, "match": {"value": value}}});

    let largest = json!({"filter": by("hash", u64::MAX)});
    assert_eq!(http.post(name, "scroll", largest.clone()).ok()["points"][0]["id"], 0);
    assert_eq!(http.post(name, "count", largest.clone()).ok()["count"], 1);
    assert_eq!(http.post(name, "delete-by-filter", largest).ok()["count"], 1);
    let deleted = http.post(name, "delete-by-filter", json!({"filter": by("n", 0)})).ok();
    assert_eq!(deleted["count"], 0);

    let overwrite = json!({"filter": by("n", 1), "payload": {"a": 1}}).to_string();
    http.send("PUT", &format!("/collections/{name}/points/payload"), &overwrite).ok();
    let points = http.post(name, "get", json!({"ids": [0, 1, 2]})).ok()["points"].take();
    assert_eq!(points[0]["payload"], json!({"a": 1}));
    assert_eq!(points[1]["payload"], point(2)["payload"]);
}
