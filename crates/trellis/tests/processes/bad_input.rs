//! Bad input gets an error that says what to change, and damages nothing.

use std::fs;
use std::net::TcpListener;

use serde_json::json;

use crate::harness::{Cluster, PATIENT_MS, Vectors, fail, hit_ids, scratch_dir, trellis};

#[test]
fn one_bad_vector_stops_its_whole_batch() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 2, "metric": "cosine", "datatype": "f16"})).ok();
    for (vector, reason) in [
        ("[1]", "dim is 2"),
        ("[1, 2, 3]", "dim is 2"),
        ("[]", "dim is 2"),
        ("[1, NaN]", "NaN"),
        ("[1, Infinity]", "Infinity"),
        ("[1, 1e39]", "finite"),
        ("[1, null]", "vector[1]"),
        ("[1, \"2\"]", "vector[1]"),
        ("[0, 0]", "zero"),
    ] {
        let points = format!(
            r#"{{"points": [{{"id": 1, "vector": [1, 2]}}, {{"id": 2, "vector": {vector}}}]}}"#
        );
        http.send("POST", "/v1/collections/c/upsert", &points).fails(400, reason);
        let search = format!(r#"{{"vector": {vector}, "deadline_ms": {PATIENT_MS}}}"#);
        http.send("POST", "/v1/collections/c/search", &search).fails(400, reason);
    }
    let beyond_f16 = json!({"points": [{"id": 3, "vector": [1, 70_000]}]});
    http.post("c", "upsert", beyond_f16).fails(400, "f16");
    assert_eq!(http.post("c", "get", json!({"ids": [1, 2, 3]})).ok(), json!({"points": []}));
}

#[test]
fn a_value_out_of_range_is_named() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    for (field, value) in [
        ("dim", json!(0)),
        ("dim", json!(4097)),
        ("dim", json!(-1)),
        ("metric", json!("manhattan")),
        ("datatype", json!("i8")),
        ("target_recall", json!(1.5)),
        ("dimension", json!(2)),
    ] {
        let mut settings = json!({"dim": 2});
        settings[field] = value;
        http.create("c", settings).fails(400, field);
    }
    for name in ["a%20b", "%2E%2E", "a%2Fb", "%FF", &"x".repeat(129)] {
        http.create(name, json!({"dim": 2})).fails(400, "name");
    }
    assert_eq!(http.get("/v1/collections").ok(), json!({"collections": []}));

    http.create("c", json!({"dim": 1})).ok();
    for (field, value) in [
        ("k", 0),
        ("k", 1001),
        ("k", -1),
        ("beam", 0),
        ("beam", 1 << 20),
        ("deadline_ms", 0),
        ("deadline_ms", 600_001),
    ] {
        http.post("c", "search", json!({"vector": [1], field: value})).fails(400, field);
    }
    http.post("c", "delete", json!({"ids": [-1]})).fails(400, "ids[0]");
    http.post("c", "get", json!({"ids": vec![1; 10_001]})).fails(400, "at most 10000");
}

#[test]
fn a_request_that_is_not_understood_gets_the_same_shape_of_error() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1})).ok();
    let upsert = |body: &str| http.send("POST", "/v1/collections/c/upsert", body);
    upsert("").fails(400, "JSON object");
    upsert("[[]]").fails(400, "JSON object");
    upsert(r#"{"points": ["#).fails(400, "valid JSON");
    upsert(r#"{"points": []} and more"#).fails(400, "valid JSON");
    upsert(&format!(r#"{{"points": [{{"id": 1, "vector": [1]}}]{}}}"#, " ".repeat(40 << 20)))
        .fails(413, "smaller batches");
    http.get("/v2/anything").fails(404, "/openapi.json");
    http.get("/v1/collections/c/search").fails(405, "GET");

    for (call, body) in [
        ("upsert", json!({"points": []})),
        ("delete", json!({"ids": [1]})),
        ("get", json!({"ids": [1]})),
        ("search", json!({"vector": [1], "deadline_ms": PATIENT_MS})),
    ] {
        http.post("absent", call, body).fails(404, "no collection `absent`");
    }
    http.send("DELETE", "/v1/collections/absent", "").fails(404, "no collection `absent`");
    assert_eq!(http.describe("c").ok()["count"], 0);
}

#[test]
fn a_bad_file_creates_no_collection_and_leaves_its_name_free() {
    let cluster = Cluster::up(3);
    let good = Vectors::base(3000, 8);
    let truncated = |bytes: Vec<u8>| bytes[..bytes.len() - 5].to_vec();
    let mut with_nan = Vectors::base(3000, 8);
    with_nan.values[2999 * 8] = f32::NAN;
    for (name, bytes, reason) in [
        ("short.fbin", truncated(good.fbin()), "truncated"),
        ("short.npy", truncated(good.npy()), "truncated"),
        ("short.parquet", truncated(good.parquet(|row| row)), "truncated"),
        ("empty.fbin", Vec::new(), "truncated"),
        ("notes.txt", b"not vectors".to_vec(), "format"),
        ("nan.fbin", with_nan.fbin(), "NaN"),
        ("twins.parquet", good.parquet(|row| row % 2999), "id"),
    ] {
        fs::write(cluster.path(name), bytes).unwrap();
        fail(cluster.command("import", "c").arg(cluster.path(name)), reason);
        cluster.http(1).describe("c").fails(404, "no collection");
    }
    fail(cluster.command("import", "c").arg("absent.fbin"), "absent.fbin");

    cluster.import("c", &good, &[]);
    fail(cluster.command("import", "c").arg(cluster.path("c.fbin")), "another name");
    assert_eq!(cluster.check("c")["live"], 3000);
    fail(&mut cluster.command("check", "absent"), "no collection `absent`");
}

#[test]
fn a_second_server_on_the_same_data_directory_is_refused_and_the_first_is_unharmed() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1})).ok();
    http.save("c", [(7, &[1.0][..])]);
    let data_dir = &cluster.servers()[0].data_dir;
    fail(trellis(["serve", "--listen", "127.0.0.1:0", "--data"]).arg(data_dir), "another");
    assert_eq!(hit_ids(&http.search("c", &[1.0], 1)), [7]);
}

#[test]
fn a_port_in_use_is_named() {
    let dir = scratch_dir();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap();
    let port = address.port().to_string();
    fail(trellis(["serve", "--listen", &address.to_string(), "--data"]).arg(dir.path()), &port);
    fail(trellis(["cluster", "up", "--base-port", &port, "--dir"]).arg(dir.path()), &port);
    assert!(!dir.path().join("cluster.json").exists());
}

#[test]
fn a_command_with_no_cluster_to_talk_to_says_so() {
    fail(&mut trellis(["status", "--url", "http://127.0.0.1:1"]), "no Trellis server answers");
    fail(&mut trellis(["status", "--url", "ftp://somewhere"]), "not a URL");
    fail(trellis(["cluster", "start", "--dir"]).arg(scratch_dir().path()), "cluster up");
}

#[test]
fn with_log_json_the_error_that_ends_a_server_is_json_too() {
    let mut serve =
        trellis(["serve", "--log-json", "--listen=127.0.0.1:0", "--tls=missing", "--data"]);
    let output = serve.arg(scratch_dir().path()).env("TRELLIS_LOG", "off").output().unwrap();
    let line = crate::harness::json(&String::from_utf8(output.stderr).unwrap());
    assert!(line["message"].as_str().unwrap().contains("ca.pem"), "{line}");
    assert_eq!(output.status.code(), Some(1));
}
