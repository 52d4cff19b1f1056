//! The shapes of the HTTP API, which outside programs rely on.

use serde_json::{Value, json};

use crate::harness::{Cluster, PATIENT_MS, hit_ids};

#[test]
fn a_collection_is_created_described_and_deleted_through_different_servers() {
    let cluster = Cluster::up(3);
    let created = cluster.http(0).create("photos", json!({"dim": 3})).ok();
    let expected = json!({"name": "photos", "dim": 3, "metric": "l2", "datatype": "f32", "target_recall": 0.95, "count": 0});
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(&created[field], value, "{created}");
    }
    assert_eq!(cluster.http(1).describe("photos").ok(), created);
    assert_eq!(cluster.http(1).create("photos", json!({"dim": 3})).ok(), created);
    assert_eq!(cluster.http(2).get("/v1/collections").ok(), json!({"collections": [created]}));
    cluster.http(2).create("photos", json!({"dim": 4})).fails(409, "another name");

    cluster.http(0).save("photos", [(1, &[1.0, 2.0, 3.0][..])]);
    assert_eq!(cluster.http(2).send("DELETE", "/v1/collections/photos", "").ok()["count"], 1);
    cluster.http(0).describe("photos").fails(404, "no collection `photos`");

    cluster.http(1).create("photos", json!({"dim": 2})).ok();
    assert_eq!(cluster.http(0).search("photos", &[1.0, 2.0], 10)["hits"], json!([]));
}

#[test]
fn points_are_written_searched_and_read_through_different_servers() {
    let cluster = Cluster::up(3);
    let [a, b, c] = [0, 1, 2].map(|server| cluster.http(server));
    a.create("c", json!({"dim": 2})).ok();

    let last = u64::MAX.to_string();
    let points = json!([{"id": u64::MAX, "vector": [3, 4]}, {"id": 0, "vector": [0.5, 0]}]);
    let results = b.post("c", "upsert", json!({"points": points})).ok()["results"].take();
    let partition = &results[0]["partition"];
    let saved = |id: Value| json!({"id": id, "outcome": "saved", "partition": partition});
    assert!(partition.is_u64());
    assert_eq!(results, json!([saved(json!(last)), saved(json!(0))]));

    let found = c.post("c", "search", json!({"vector": [0, 0], "deadline_ms": PATIENT_MS})).ok();
    let hits = json!([{"id": 0, "distance": 0.25}, {"id": last, "distance": 25.0}]);
    assert_eq!(found, json!({"hits": hits, "partial": false, "missing_partitions": []}));

    let got = a.post("c", "get", json!({"ids": [5, last]})).ok();
    let point = json!({"id": last, "vector": [3.0, 4.0], "partition": partition});
    assert_eq!(got, json!({"points": [point]}));

    let deleted = b.post("c", "delete", json!({"ids": [0, 5]})).ok();
    assert_eq!(deleted, json!({"results": [saved(json!(0)), saved(json!(5))]}));
    assert_eq!(hit_ids(&c.search("c", &[0.0, 0.0], 10)), [u64::MAX]);
    assert_eq!(a.describe("c").ok()["count"], 1);
}

#[test]
fn empty_batches_succeed_and_do_nothing() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 2})).ok();
    assert_eq!(http.post("c", "upsert", json!({"points": []})).ok(), json!({"results": []}));
    assert_eq!(http.post("c", "delete", json!({"ids": []})).ok(), json!({"results": []}));
    assert_eq!(http.post("c", "get", json!({"ids": []})).ok(), json!({"points": []}));
}

#[test]
fn the_smallest_and_largest_dimensions_work() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    for dim in [1, 4096] {
        let (name, vectors) = (format!("dim{dim}"), [1.0, 2.0, 4.0].map(|x| vec![x; dim]));
        http.create(&name, json!({"dim": dim})).ok();
        http.save(&name, (0..).zip(vectors.iter().map(Vec::as_slice)));
        assert_eq!(hit_ids(&http.search(&name, &vectors[1], 1000)), [1, 0, 2]);
    }
}

#[test]
fn the_cluster_lists_its_servers_as_cluster_json_does_and_three_replicas_of_a_partition() {
    let cluster = Cluster::up(4);
    cluster.http(0).create("c", json!({"dim": 2})).ok();
    let status = cluster.http(3).get("/v1/cluster").ok();

    let listed = |server: &Value| json!([server["id"], server["url"], server["up"]]);
    let servers: Vec<_> = status["servers"].as_array().unwrap().iter().map(listed).collect();
    let expected: Vec<_> = cluster.servers().iter().map(|s| json!([s.id, s.url, true])).collect();
    assert_eq!(servers, expected);
    assert!(status["servers"][0]["rss_bytes"].as_u64() > Some(0), "a peer was not asked");

    let partition = &status["partitions"][0];
    let replicas = partition["replicas"].as_array().unwrap();
    assert_eq!((&partition["collection"], &partition["count"]), (&json!("c"), &json!(0)));
    assert_eq!(replicas.len(), 3);
    assert!(replicas.contains(&partition["leader"]), "{partition}");
}

#[test]
fn a_server_reports_its_health_its_metrics_and_its_routes() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    let id = http.get("/v1/cluster").ok()["cluster"].clone();
    assert_eq!(
        http.get("/healthz").ok(),
        json!({"server": cluster.servers()[0].id, "ready": true, "cluster": id})
    );
    http.get("/readyz").ok();

    http.create("c", json!({"dim": 1})).ok();
    http.save("c", [(1, &[1.0][..]), (2, &[2.0][..])]);
    http.search("c", &[1.0], 1);
    let metrics = http.get("/metrics").text;
    for line in [
        r#"trellis_searches_total{outcome="full"} 1"#,
        r#"trellis_writes_total{outcome="saved"} 2"#,
        "trellis_stored_vectors 2",
        "trellis_write_seconds_count 1",
        r#"trellis_search_seconds_bucket{le="+Inf"} 1"#,
    ] {
        assert!(metrics.lines().any(|found| found == line), "no {line} in {metrics}");
    }

    let paths = &http.get("/openapi.json").ok()["paths"];
    for call in ["upsert", "delete", "get", "search"] {
        assert!(paths[format!("/v1/collections/{{collection}}/{call}")]["post"].is_object());
    }
}
