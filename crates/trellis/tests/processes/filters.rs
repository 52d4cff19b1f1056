//! Filtered searches on a running cluster, and the other ways to narrow a search.

use serde_json::{Value, json};
use trellis_client::{
    Client, CollectionSettings, CollectionUpdate, FieldType, Outcome, PayloadChange, Point,
    SearchRequest,
};

use crate::harness::{Cluster, PATIENT_MS, Vectors, eventually, hit_ids, succeed};

fn is(key: &str, value: impl Into<Value>) -> Value {
    json!({"key": key, "match": {"value": value.into()}})
}

#[test]
fn each_option_narrows_a_search_and_a_bad_one_is_refused() {
    let cluster = Cluster::up(3);
    let [a, b] = [0, 1].map(|server| cluster.http(server));
    a.create("c", json!({"dim": 1, "fields": {"price": "float"}})).ok();
    let point = |id| json!({"id": id, "vector": [id], "payload": {"price": id % 7, "shop": {"n": id / 50}}});
    a.post("c", "upsert", json!({"points": Vec::from_iter((0..200).map(point))})).ok();
    let send = |mut search: Value| {
        (search["k"], search["deadline_ms"]) = (json!(3), json!(PATIENT_MS));
        b.post("c", "search", search)
    };
    let found = |search| {
        let reply = send(search).ok();
        assert_eq!(reply["partial"], false);
        hit_ids(&reply)
    };
    let filtered = |filter: Value| found(json!({"vector": [0], "filter": filter}));
    let dear = json!({"must": [{"key": "price", "range": {"gt": 5}}]});
    assert_eq!(filtered(dear.clone()), [6, 13, 20]);
    let changes = json!([{"id": 6, "set": {"price": null}}, {"id": 2, "set": {"price": [0, 9.5]}}]);
    a.post("c", "payload", json!({"points": changes})).ok();
    assert_eq!(filtered(dear.clone()), [2, 13, 20]);
    assert_eq!(filtered(json!({"must": [dear, {"has_id": [13, 14, "195", 999]}]})), [13, 195]);
    assert_eq!(filtered(json!({"must_not": {"has_id": Vec::from_iter(0..150)}})), [150, 151, 152]);
    assert_eq!(filtered(json!({"must": {"has_id": []}})), [0; 0]);
    assert_eq!((filtered(json!({})), filtered(Value::Null)), (vec![0, 1, 2], vec![0, 1, 2]));
    assert_eq!(found(json!({"id": 199})), [198, 197, 196]);
    assert_eq!(found(json!({"vector": [0], "max_distance": 1})), [0, 1]);

    let patch = |body: Value| a.send("PATCH", "/v1/collections/c", &body.to_string());
    for kind in [json!(null), json!("integer"), json!("keyword")] {
        assert_eq!(patch(json!({"fields": {"shop.n": kind}})).ok()["fields"]["shop.n"], kind);
        assert_eq!(filtered(json!({"must": is("shop.n", 3)})), [150, 151, 152]);
        assert_eq!(found(json!({"vector": [0], "group_by": "shop.n"})), [0, 50, 100]);
    }
    let file = cluster.path("c.parquet");
    succeed(cluster.command("export", "c").arg(&file));
    succeed(cluster.command("import", "copy").arg(&file));
    assert_eq!(b.describe("copy").ok()["fields"]["shop.n"], "keyword");
    assert_eq!(patch(json!({"target_recall": 0.75})).ok()["fields"]["price"], "float");
    assert_eq!(b.describe("c").ok()["target_recall"], 0.75);
    patch(json!({"target_recall": 2})).fails(400, "target_recall");
    patch(json!({"dim": 2})).fails(400, "dim");
    let many = Value::from_iter((0..31).map(|number| (number.to_string(), "bool")));
    patch(json!({"fields": many})).fails(400, "at most 32");

    send(json!({"vector": [0], "filter": {"must": [{"key": "a"}]}})).fails(400, "`filter.must[0]`");
    send(json!({"vector": [0], "filter": "price < 5"})).fails(400, "give an object");
    send(json!({"vector": [0], "group_by": ""})).fails(400, "group_by");
    send(json!({"vector": [0], "id": 1})).fails(400, "`vector` or `id`");
    send(json!({})).fails(400, "`vector` or `id`");
    send(json!({"id": 200})).fails(404, "no point");
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_groups_have_each_group_once() {
    let cluster = Cluster::up(1);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1})).ok();
    // Point 1 is the nearest with the value `x`, although its other value has been seen.
    let shops = |id| if id == 1 { json!([0, "x"]) } else { json!(id / 10) };
    let point = |id: u64| json!({"id": id, "vector": [id], "payload": {"shop": shops(id)}});
    http.post("c", "upsert", json!({"points": Vec::from_iter((0..40).map(point))})).ok();

    let (group_by, near) = (Some("shop".into()), SearchRequest::new(vec![0.0]));
    let search = SearchRequest { k: 1, group_by, deadline_ms: PATIENT_MS, ..near };
    let mut pages = Client::connect(cluster.url(0)).await.unwrap().search_pages("c", search);
    for expected in [&[0][..], &[1], &[10], &[20], &[30], &[]] {
        let page = pages.next().await.unwrap();
        assert_eq!(Vec::from_iter(page.hits.iter().map(|hit| hit.id)), expected);
    }

    let filter = json!({"must_not": {"has_id": [0, 1, 10, 999]}});
    for (exclude_groups, expected) in [(false, [2, 11]), (true, [20, 30])] {
        let search = json!({"vector": [0], "k": 2, "group_by": "shop", "filter": filter,
                            "exclude_groups": exclude_groups, "deadline_ms": PATIENT_MS});
        assert_eq!(hit_ids(&http.post("c", "search", search).ok()), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn filters_of_every_share_keep_their_recall_once_a_collection_has_spread() {
    const ROWS: u64 = 24_000;
    let (cluster, vectors, queries) =
        (Cluster::up(4), Vectors::base(ROWS, 16), Vectors::queries(30, 16));
    let client = Client::connect(cluster.url(0)).await.unwrap();
    let fields = [("early".to_owned(), FieldType::Integer)].into();
    client
        .create_collection("c", CollectionSettings { fields, ..CollectionSettings::new(16) })
        .await
        .unwrap();
    // A multiple of 97 is changed to match no filter.
    for first in (0..ROWS).step_by(1000) {
        let all = |value: u64| json!({"early": value, "late": value, "never": value});
        let point = |id| Point::new(id, vectors.row(id).to_vec()).with_payload(all(id));
        let mut results =
            client.upsert("c", (first..first + 1000).map(point).collect()).await.unwrap();
        let changed = (first..first + 1000).filter(|id| id % 97 == 0);
        let changes = changed.map(|id| PayloadChange::new(id, all(ROWS))).collect();
        results.extend(client.set_payload("c", changes).await.unwrap());
        assert_eq!(results.iter().find(|result| result.outcome != Outcome::Saved), None);
        if first == ROWS / 2 {
            let fields = [("late".to_owned(), Some(FieldType::Float))].into();
            client
                .update_collection("c", CollectionUpdate { fields, target_recall: None })
                .await
                .unwrap();
        }
    }
    eventually("it has spread", || {
        let collection = cluster.http(0).describe("c").ok();
        collection["partitions"] != 1 && collection["rebalancing"] == false
    });
    for (key, below) in ["early", "late", "never"]
        .into_iter()
        .flat_map(|key| [0, 7, 40, 700, 12_000].map(|below| (key, below)))
    {
        let (mut found, mut wanted) = (0, 0);
        for (_, query) in queries.rows() {
            let distance = |id: &u64| {
                query
                    .iter()
                    .zip(vectors.row(*id))
                    .map(|(a, b)| (a - b).powi(2))
                    .sum::<f32>()
                    .to_bits()
            };
            let mut truth = Vec::from_iter((0..below).filter(|id| id % 97 != 0));
            truth.sort_by_cached_key(distance);
            let filter = Some(json!({"must": {"key": key, "range": {"lt": below}}}).to_string());
            let search = SearchRequest {
                deadline_ms: PATIENT_MS,
                filter,
                ..SearchRequest::new(query.to_vec())
            };
            let reply = client.search("c", search).await.unwrap();
            assert_eq!(
                (reply.partial, reply.hits.len()),
                (false, truth.len().min(10)),
                "{key} < {below}"
            );
            let ranks = reply
                .hits
                .iter()
                .map(|hit| truth.iter().position(|&id| id == hit.id).expect("it matches"));
            (found, wanted) =
                (found + ranks.filter(|&rank| rank < 10).count(), wanted + reply.hits.len());
        }
        assert!(100 * found >= 95 * wanted, "{key} < {below}: {found} of {wanted}");
    }
}

#[test]
fn a_search_among_listed_ids_is_partial_if_it_needs_a_partition_with_no_majority() {
    let mut cluster = Cluster::up(3);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1})).ok();
    http.save("c", [(1, &[1.0][..])]);
    let partition = http.get("/v1/cluster").ok()["partitions"][0]["id"].clone();
    cluster.kill(1).unwrap();
    cluster.kill(2).unwrap();
    eventually("the reply names the partition", || {
        let search =
            json!({"vector": [0], "filter": {"must": {"has_id": [1]}}, "deadline_ms": 500});
        let reply = http.post("c", "search", search).ok();
        assert_eq!(reply["partial"], true);
        reply["missing_partitions"] == json!([partition])
    });
}
