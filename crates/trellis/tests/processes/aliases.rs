//! Aliases on a running cluster.

use serde_json::json;
use trellis_client::{Client, ErrorCode, SearchRequest};

use crate::harness::{Cluster, PATIENT_MS, hit_ids};

#[tokio::test(flavor = "multi_thread")]
async fn a_switch_reaches_every_server_at_once_and_fails_no_search() {
    let cluster = Cluster::up(4);
    let (http, client) = (cluster.http(0), Client::connect(cluster.url(0)).await.unwrap());
    let put = |alias: &str, collection: &str| {
        let body = json!({"collection": collection}).to_string();
        http.send("PUT", &format!("/v1/aliases/{alias}"), &body)
    };
    for (id, name) in [(0, "blue"), (1, "green")] {
        http.create(name, json!({"dim": 1})).ok();
        assert_eq!(put("live", name).ok(), json!({"alias": "live", "collection": name}));
        cluster.http(3).save("live", [(id, &[1.0][..])]);
    }
    let search = async |client: &Client| {
        let search = SearchRequest { deadline_ms: PATIENT_MS, ..SearchRequest::new(vec![0.0]) };
        client.search("live", search).await.map(|reply| (reply.partial, reply.hits.len()))
    };
    let searcher = client.clone();
    let searches = tokio::spawn(async move {
        loop {
            assert_eq!(search(&searcher).await, Ok((false, 1)));
        }
    });
    for (id, name) in [(0, "blue"), (1, "green")].repeat(3) {
        client.set_alias("live", name).await.unwrap();
        for server in 0..4 {
            assert_eq!(hit_ids(&cluster.http(server).search("live", &[0.0], 5)), [id]);
        }
    }
    searches.abort();
    assert!(searches.await.unwrap_err().is_cancelled());

    assert_eq!(http.describe("live").ok()["name"], "green");
    put("live", "absent").fails(404, "no collection `absent`");
    put("blue", "green").fails(409, "of that name");
    http.create("live", json!({"dim": 1})).fails(409, "of that name");
    http.send("DELETE", "/v1/collections/live", "").fails(400, "is an alias");
    http.send("DELETE", "/v1/aliases/green", "").fails(404, "no alias");
    put("old", "blue").ok();
    let refusal = client.delete_collection("blue").await.unwrap_err();
    assert!(refusal.message.contains("the alias `old`"), "{refusal}");
    http.send("DELETE", "/collections/blue", "").ok();
    let listed = json!({"aliases": [{"alias": "live", "collection": "green"}]});
    assert_eq!(http.get("/v1/aliases").ok(), listed);
    client.delete_alias("live").await.unwrap();
    assert_eq!(search(&client).await.unwrap_err().code, ErrorCode::NotFound);
    assert_eq!(
        (client.aliases().await.unwrap(), &http.describe("green").ok()["count"]),
        (vec![], &json!(1))
    );
}
