//! Requests in which one name or key stands for thousands of points or members.

use serde_json::{Map, Value, json};

use super::Target;
use crate::harness::Reply;

const POINTS: &str = "/collections/p/points";

fn put(body: &Value) -> Vec<u8> {
    let body = body.to_string();
    format!("PUT {POINTS} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into()
}

fn by_names(names: impl Iterator<Item = String>, each: Value) -> Map<String, Value> {
    names.map(|name| (name, each.clone())).collect()
}

#[test]
fn a_long_name_or_key_is_refused_before_it_is_copied() {
    let target = Target::small();
    let http = target.http();
    http.create("p", json!({"dim": 2})).ok();
    http.post("p", "upsert", json!({"points": [{"id": 1, "vector": [1, 0]}]})).ok();

    let vectors = by_names(["n".repeat(60_000)].into_iter(), json!(vec![[1, 2]; 10_000]));
    let batch = json!({"batch": {"ids": Vec::from_iter(0..10_000), "vectors": vectors}});
    refused(http.send("PUT", POINTS, &batch.to_string()), "at most 128 bytes");

    let set_at = |key: String| {
        let members = by_names((0..5000).map(|n| n.to_string()), json!(1));
        let change = json!({"points": [1], "key": key, "payload": members});
        http.send("POST", &format!("{POINTS}/payload"), &change.to_string())
    };
    refused(set_at("k".repeat(100_000)), "`key` is too long");
    set_at("stock.by_store".into()).ok();
    target.has_stayed_small();
}

#[test]
fn upserts_of_many_small_named_vectors_wait_for_the_memory_that_they_take() {
    let (target, names) = (Target::small(), || (0..16).map(|n| format!("{n:0>128}")));
    let vectors = by_names(names(), json!({"size": 1, "distance": "Dot"}));
    target.http().send("PUT", "/collections/p", &json!({"vectors": vectors}).to_string()).ok();

    // Each batch is refused for its last vector, so the collection takes no memory.
    let column = Vec::from_iter((0..10_000).map(|id| vec![1; if id == 9999 { 2 } else { 1 }]));
    let ids = Vec::from_iter(0..10_000);
    let columns = json!({"batch": {"ids": ids, "vectors": by_names(names(), json!(column))}});
    let short = || by_names((0..16).map(|n| format!("{n:x}")), json!([1]));
    let rows = json!({"points": Vec::from_iter(ids.iter().map(|id| json!({"id": id, "vector": short()})))});
    for request in [put(&columns), put(&rows)] {
        let sockets = [(); 24].map(|()| target.send(&request));
        for socket in &sockets {
            let status = super::status_of(socket);
            assert!([400, 429, 503].contains(&status), "it answered {status}");
        }
    }
    target.has_stayed_small();
}

#[track_caller]
fn refused(reply: Reply, why: &str) {
    assert!(
        reply.status == 400 && reply.text.contains(why),
        "{}: {:.200}",
        reply.status,
        reply.text
    );
}
