//! Batches of searches, and exact searches, through each interface.

use serde_json::{Value, json};
use trellis_api::proto::trellis_client::TrellisClient;
use trellis_api::proto::{self, search_result::Outcome};
use trellis_client::{Client, SearchRequest};

use crate::harness::{Cluster, PATIENT_MS, Vectors, hit_ids};

/// A collection `c` in which the points 0 to 9 lie at their ids.
fn line() -> Cluster {
    let (cluster, vectors) = (Cluster::up(1), Vec::from_iter((0..10).map(|x| [x as f32])));
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    cluster.http(0).save("c", (0..).zip(vectors.iter().map(|vector| &vector[..])));
    cluster
}

#[test]
fn each_search_of_a_batch_has_its_own_result_in_its_own_place() {
    let cluster = line();
    let mut searches = Vec::from_iter((0..1000).map(|n| json!({"vector": [n % 10], "k": 1})));
    searches[3] = json!({"vector": [1, 2]});
    searches[500] = json!({"vector": [1], "k": 0});
    let reply = cluster.http(0).post("c", "search/batch", json!({"searches": searches})).ok();
    let results = reply["results"].as_array().unwrap();
    assert_eq!(results.len(), 1000);
    for (n, result) in (0..).zip(results) {
        match n {
            3 | 500 => assert_eq!(result["error"]["code"], "invalid_argument"),
            _ => assert_eq!((hit_ids(result), &result["partial"]), (vec![n % 10], &json!(false))),
        }
    }
}

#[test]
fn a_batch_fails_as_a_whole_if_it_is_too_large_or_has_no_collection() {
    let cluster = line();
    let send = |collection, count, k: u32| {
        let searches: Vec<Value> =
            vec![json!({"vector": [1], "k": k, "deadline_ms": PATIENT_MS}); count];
        cluster.http(0).post(collection, "search/batch", json!({"searches": searches}))
    };
    assert_eq!(send("c", 0, 1).ok(), json!({"results": []}));
    send("c", 100, 1000).ok();
    send("c", 101, 1000).fails(400, "at most 100000");
    send("c", 1001, 1).fails(400, "at most 1000");
    send("absent", 2, 1).fails(404, "no collection");
}

#[tokio::test]
async fn a_batch_over_grpc_has_a_reply_or_an_error_for_each_search() {
    let cluster = line();
    let mut stub = TrellisClient::connect(cluster.url(0).to_owned()).await.unwrap();
    let deadline_ms = Some(PATIENT_MS);
    let search = |vector| proto::SearchRequest { vector, deadline_ms, ..Default::default() };
    let searches = vec![search(vec![7.0]), search(vec![f32::NAN])];
    let batch = proto::BatchSearchRequest { collection: "c".into(), searches };
    let results = stub.batch_search(batch).await.unwrap().into_inner().results;
    let outcomes = Vec::from_iter(results.into_iter().filter_map(|result| result.outcome));
    let [Outcome::Reply(reply), Outcome::Error(error)] = &outcomes[..] else {
        panic!("{outcomes:?}")
    };
    assert_eq!((reply.hits[0].id, &*error.code), (7, "invalid_argument"));
}

#[tokio::test]
async fn an_exact_search_scores_every_vector_and_misses_none() {
    const ROWS: usize = 20_000;
    let (cluster, vectors) = (Cluster::up(3), Vectors::base(ROWS as _, 64));
    cluster.import("c", &vectors, &[]);
    let exact = |(_, row): (u64, &[f32])| SearchRequest {
        exact: true,
        beam: Some(1),
        trace: true,
        deadline_ms: PATIENT_MS,
        ..SearchRequest::new(row.iter().map(|x| -x).collect())
    };
    let requests = Vec::from_iter(vectors.rows().take(4).map(exact));
    let client = Client::connect(cluster.url(0)).await.unwrap();
    let replies = client.search_batch("c", requests.clone()).await;

    for (request, reply) in requests.iter().zip(replies) {
        let distance = |row: &[f32]| -> f32 {
            row.iter().zip(&request.vector).map(|(a, b)| (a - b) * (a - b)).sum()
        };
        let mut ranked = Vec::from_iter(vectors.rows().map(|(id, row)| (distance(row), id)));
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        let nearest = Vec::from_iter(ranked[..10].iter().map(|&(_, id)| id));
        let reply = reply.unwrap();
        assert_eq!(Vec::from_iter(reply.hits.iter().map(|hit| hit.id)), nearest);
        assert!(reply.trace.unwrap().scanned as usize >= ROWS);
        assert_eq!(hit_ids(&cluster.http(1).post("c", "search", json!(request)).ok()), nearest);
    }
}
