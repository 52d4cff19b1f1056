//! Payloads and string ids, through HTTP, gRPC, growth, a restart and an export.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use trellis_client::{
    Client, CollectionSettings, FieldType, Id, IdType, Outcome, PayloadChange, Point, SearchRequest,
};

use crate::harness::{self, Cluster, PATIENT_MS, Vectors, eventually, succeed};

#[test]
fn a_payload_is_returned_as_sent_merged_by_a_change_and_replaced_by_an_upsert() {
    let cluster = Cluster::up(3);
    let [a, b, c] = [0, 1, 2].map(|server| cluster.http(server));
    let settings = json!({"dim": 2, "fields": {"price": "float"}, "metric": null, "id_type": null});
    assert_eq!(a.create("c", settings).ok()["fields"], json!({"price": "float"}));
    a.create("c", json!({"dim": 2})).fails(409, "exists");
    let sent = r#"{"price": 1.50, "n": 123456789012345678901234567890, "old": [1]}"#;
    let points = format!(
        r#"{{"points": [{{"id": 1, "vector": [1, 0], "payload": {sent}}}, {{"id": 2, "vector": [2, 0], "payload": null}}]}}"#
    );
    a.send("POST", "/v1/collections/c/upsert", &points).ok();
    assert!(b.post("c", "get", json!({"ids": [1]})).text.contains(sent));

    let changes = json!([
        {"id": 1, "set": {"price": 9, "old": null}},
        {"id": 3, "set": {}},
        {"id": "1", "set": {"n": {"a": true}}},
    ]);
    let results = b.post("c", "payload", json!({"points": changes})).ok()["results"].take();
    let outcomes = [0, 1, 2].map(|item| results[item]["outcome"].as_str().unwrap());
    assert_eq!(
        (outcomes, &results[1]["code"]),
        (["saved", "refused", "saved"], &json!("not_found"))
    );
    let hits = |with_payload: Value| {
        let search = json!({"vector": [0, 0], "deadline_ms": PATIENT_MS, "k": null, "with_payload": with_payload});
        c.post("c", "search", search).ok()["hits"].take()
    };
    let bare = json!([{"id": 1, "distance": 1.0}, {"id": 2, "distance": 4.0}]);
    let merged = json!({"id": 1, "distance": 1.0, "payload": {"price": 9, "n": {"a": true}}});
    assert_eq!((hits(json!(true)), hits(Value::Null)), (json!([merged, bare[1]]), bare.clone()));

    a.save("c", [(1, &[1.0, 0.0][..])]);
    assert_eq!(hits(json!(true)), bare);
}

#[test]
fn what_passes_a_limit_or_has_the_wrong_type_is_refused_and_changes_nothing() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1, "fields": {"a..b": "bool"}})).fails(400, "`a..b`");
    http.create("c", json!({"dim": 1, "fields": {"a": "prose"}})).fails(400, "keyword");
    http.create("c", json!({"dim": 1, "id_type": "string", "fields": {"a.n": "integer"}})).ok();
    let text = |bytes| json!({"t": "x".repeat(bytes)});
    let upsert = |id: Value, payload: Value| {
        let points =
            json!([{"id": "good", "vector": [1]}, {"id": id, "vector": [1], "payload": payload}]);
        http.post("c", "upsert", json!({"points": points}))
    };
    upsert(json!(7), json!({})).fails(400, "are strings");
    upsert(json!(""), json!({})).fails(400, "1 to 512 bytes");
    upsert(json!("x".repeat(513)), json!({})).fails(400, "1 to 512 bytes");
    upsert(json!("x"), json!([1])).fails(400, "JSON object");
    upsert(json!("x"), json!({"a": {"n": "1"}})).fails(400, "`points[1]` (id x): its field `a.n`");
    upsert(json!("x"), text(64 << 10)).fails(400, "64 KiB");
    assert_eq!(http.describe("c").ok()["count"], 0);

    upsert(json!("x"), text(60_000)).ok();
    let set = |set| http.post("c", "payload", json!({"points": [{"id": "x", "set": set}]}));
    set(json!({"a": {"n": 0.5}})).fails(400, "`a.n`");
    assert_eq!(set(json!({"more": text(6000)})).ok()["results"][0]["code"], "too_large");
    assert_eq!(
        http.post("c", "get", json!({"ids": ["x"]})).ok()["points"][0]["payload"],
        text(60_000)
    );
    http.post("c", "ids", json!({"from": "x"})).fails(400, "`next`");

    let ids = Vec::from_iter((0..150).map(|id| id.to_string()));
    let points = ids.iter().map(|id| json!({"id": id, "vector": [2], "payload": text(60_000)}));
    http.post("c", "upsert", json!({"points": Vec::from_iter(points)})).ok();
    http.post("c", "get", json!({"ids": ids})).fails(413, "fewer points");
    http.post("c", "get", json!({"ids": vec!["x"; 150]})).fails(413, "fewer points");
    assert_eq!(
        http.post("c", "get", json!({"ids": ids[..100]})).ok()["points"][99]["payload"],
        text(60_000)
    );
}

fn string_id(row: u64) -> String {
    match row % 5 {
        0 => row.to_string(),
        1 => format!("sku-{row}"),
        2 => format!("550e8400-e29b-41d4-a716-{row:012x}"),
        3 => format!("550E8400E29B41D4A716{row:012X}"),
        _ => format!("https://example.org/größe/{row}"),
    }
}

/// Every point's payload, by listing and getting.
async fn contents(client: &Client, name: &str) -> BTreeMap<String, Value> {
    let (mut found, mut from) = (BTreeMap::new(), Some(Id::Integer(0)));
    while let Some(first) = from {
        let page = client.list_ids(name, first).await.unwrap();
        from = page.next_from();
        for point in client.get_ids(name, page.into_ids()).await.unwrap() {
            assert_eq!(found.insert(point.id().to_string(), harness::json(point.payload())), None);
        }
    }
    found
}

#[tokio::test(flavor = "multi_thread")]
async fn string_ids_and_changing_payloads_survive_growth_and_an_export() {
    const ROWS: u64 = 24_000;
    let cluster = Cluster::up(4);
    let client = Client::connect(cluster.url(0)).await.unwrap();
    let fields = [("row".to_owned(), FieldType::Integer)].into();
    let settings =
        CollectionSettings { id_type: IdType::String, fields, ..CollectionSettings::new(8) };
    client.create_collection("c", settings.clone()).await.unwrap();
    let (vectors, mut model) = (Vectors::base(ROWS, 8), BTreeMap::new());
    for first in (0..ROWS).step_by(1000) {
        let rows = first..first + 1000;
        model.extend(rows.clone().map(|row| (string_id(row), json!({"row": row}))));
        let point = |row| {
            Point::new(string_id(row), vectors.row(row).to_vec()).with_payload(json!({"row": row}))
        };
        let mut results = client.upsert("c", rows.map(point).collect()).await.unwrap();
        let change = |row| {
            model.get_mut(&string_id(row)).unwrap()[first.to_string()] = json!(1);
            PayloadChange::new(string_id(row), json!({first.to_string(): 1}))
        };
        let changes = (first % 23..first).step_by(23).map(change).collect();
        results.extend(client.set_payload("c", changes).await.unwrap());
        assert_eq!(results.iter().find(|result| result.outcome != Outcome::Saved), None);
    }
    eventually("it has spread", || {
        let collection = cluster.http(0).describe("c").ok();
        collection["partitions"] != 1 && collection["rebalancing"] == false
    });
    assert_eq!(cluster.check("c")["live"], ROWS);
    assert!(contents(&client, "c").await == model);

    let file = cluster.path("c.parquet");
    succeed(cluster.command("export", "c").arg(&file));
    succeed(cluster.command("import", "copy").arg(&file));
    assert_eq!(client.collection("copy").await.unwrap().settings(), settings);
    assert!(contents(&client, "copy").await == model);
    for row in (0..ROWS).step_by(241) {
        let (vector, with_payload) = (vectors.row(row).to_vec(), row % 2 == 0);
        let search =
            SearchRequest { deadline_ms: PATIENT_MS, with_payload, ..SearchRequest::new(vector) };
        let reply = client.search("c", search).await.unwrap();
        assert_eq!(
            (reply.hits[0].id(), reply.hits.len(), reply.partial),
            (string_id(row).into(), 10, false)
        );
        for hit in reply.hits {
            let expected = &model[hit.string_id()];
            assert_eq!(
                hit.payload.as_deref().map(harness::json).as_ref(),
                with_payload.then_some(expected)
            );
        }
    }
}
