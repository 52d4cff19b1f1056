//! The calls by filter, which work in other ways before and after format 8 is finalized.

use serde_json::json;

use crate::harness::{Cluster, eventually};

/// Server 0 must run the present build.
pub fn check(cluster: &Cluster, is_finalized: bool) {
    let (http, name) = (cluster.http(0), format!("edits-{is_finalized}"));
    http.create(&name, json!({"dim": 1})).ok();
    let point =
        |id: u64| json!({"id": id, "vector": [id], "payload": {"n": id, "hash": u64::MAX - id}});
    eventually("the points are saved", || {
        let reply = http.post(&name, "upsert", json!({"points": ([0, 1, 2].map(point))})).ok();
        reply["results"].as_array().unwrap().iter().all(|one| one["outcome"] == "saved")
    });
    let by = |key, value: u64| json!({"must": {"key": key, "match": {"value": value}}});

    for call in ["scroll", "count", "delete-by-filter"] {
        let reply = http.post(&name, call, json!({"filter": by("hash", u64::MAX)}));
        match is_finalized {
            true => drop(reply.ok()),
            false => reply.fails(400, "finalize the upgrade first"),
        }
    }
    let deleted = http.post(&name, "delete-by-filter", json!({"filter": by("n", 0)})).ok();
    assert_eq!(deleted["count"], u64::from(!is_finalized));

    let overwrite = json!({"filter": by("n", 1), "payload": {"a": 1}}).to_string();
    http.send("PUT", &format!("/collections/{name}/points/payload"), &overwrite).ok();
    let points = http.post(&name, "get", json!({"ids": [0, 1, 2]})).ok()["points"].take();
    assert_eq!(points[0]["payload"], json!({"a": 1}));
    assert_eq!(points[1]["payload"], point(2)["payload"]);
}
