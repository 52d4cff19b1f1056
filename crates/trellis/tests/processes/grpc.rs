//! The gRPC API: through the generated stubs as any language has them, and through the client.

use std::collections::BTreeMap;

use futures::{TryStreamExt, stream};
use tonic::Code;
use trellis_api::proto::trellis_client::TrellisClient;
use trellis_api::{pack_vector, proto};
use trellis_client::{Client, CollectionSettings, ErrorCode, Outcome, Point, SearchRequest};

use crate::harness::{Cluster, LONG_PAUSE, PATIENT_MS, Vectors};

fn patient(vector: &[f32]) -> SearchRequest {
    SearchRequest { deadline_ms: PATIENT_MS, trace: true, ..SearchRequest::new(vector.to_vec()) }
}

/// A collection `c` of the points 1 at (1, 0) and 2 at (0, 2).
async fn two_points(cluster: &Cluster) -> Client {
    let client = Client::connect(cluster.url(0)).await.unwrap();
    client.create_collection("c", CollectionSettings::new(2)).await.unwrap();
    let points = [(1, [1.0, 0.0]), (2, [0.0, 2.0])].map(|(id, v)| Point::new(id, v.into()));
    let results = client.upsert("c", points.into()).await.unwrap();
    assert!(results.iter().all(|result| result.outcome == Outcome::Saved));
    client
}

#[tokio::test]
async fn the_client_makes_every_call() {
    let cluster = Cluster::up(3);
    let client = two_points(&cluster).await;
    assert_eq!(client.get("c", vec![2, 3]).await.unwrap()[0].vector, [0.0, 2.0]);
    assert_eq!(client.delete("c", vec![1]).await.unwrap()[0].outcome, Outcome::Saved);

    let hits = client.search("c", patient(&[0.0, 0.0])).await.unwrap().hits;
    assert_eq!(hits.iter().map(|hit| (hit.id, hit.distance)).collect::<Vec<_>>(), [(2, 4.0)]);
    assert_eq!(client.collections().await.unwrap(), [client.collection("c").await.unwrap()]);
    assert_eq!(client.check("c").await.unwrap().live, 1);
    assert_eq!(client.cluster().await.unwrap().servers.len(), 3);

    client.delete_collection("c").await.unwrap();
    let error = client.search("c", patient(&[0.0, 0.0])).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::NotFound);
}

#[tokio::test]
async fn a_write_that_has_waited_for_a_paused_server_is_refused() {
    let cluster = Cluster::up(1);
    let client = two_points(&cluster).await;
    let mut stub = TrellisClient::connect(cluster.url(0).to_owned()).await.unwrap();
    let ids = proto::IdsRequest { collection: "c".into(), ids: vec![1], ..Default::default() };
    stub.get(ids.clone()).await.unwrap();
    cluster.pause(0).unwrap();
    let resume = async {
        tokio::time::sleep(LONG_PAUSE).await;
        cluster.resume(0).unwrap();
    };
    let (deleted, ()) = tokio::join!(stub.delete(ids), resume);
    assert_eq!(deleted.unwrap_err().code(), Code::Unavailable);
    assert_eq!(client.get("c", vec![1]).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_unary_search_answers_as_http_does_and_fails_with_the_usual_codes() {
    let cluster = Cluster::up(1);
    two_points(&cluster).await;
    let mut stub = TrellisClient::connect(cluster.url(0).to_owned()).await.unwrap();
    let search = |collection: &str, vector: &[f32]| proto::SearchRequest {
        collection: collection.into(),
        vector: vector.into(),
        deadline_ms: Some(PATIENT_MS),
        ..Default::default()
    };

    let hits = stub.search(search("c", &[0.0, 0.0])).await.unwrap().into_inner().hits;
    assert_eq!(
        hits,
        [
            proto::Hit { id: 1, distance: 1.0, ..Default::default() },
            proto::Hit { id: 2, distance: 4.0, ..Default::default() }
        ]
    );
    for (request, code) in [
        (search("c", &[0.0]), Code::InvalidArgument),
        (search("c", &[0.0, f32::NAN]), Code::InvalidArgument),
        (search("", &[0.0, 0.0]), Code::InvalidArgument),
        (search("absent", &[0.0, 0.0]), Code::NotFound),
    ] {
        assert_eq!(stub.search(request).await.unwrap_err().code(), code);
    }
}

#[tokio::test]
async fn a_stream_answers_each_tag_once_and_a_bad_search_spoils_no_other() {
    let cluster = Cluster::up(1);
    two_points(&cluster).await;
    let mut stub = TrellisClient::connect(cluster.url(0).to_owned()).await.unwrap();
    let search = |tag, vector: &[f32], k| proto::TaggedSearch {
        tag,
        vector: pack_vector(vector),
        k,
        time_left_us: PATIENT_MS * 1000,
        ..Default::default()
    };
    let batch =
        |collection: &str, searches| proto::SearchBatch { collection: collection.into(), searches };
    let batches = [
        batch(
            "c",
            vec![search(1, &[1.0, 0.0], 1), search(2, &[1.0], 1), search(3, &[1.0, 0.0], 0)],
        ),
        batch("absent", vec![search(4, &[1.0, 0.0], 1)]),
        batch("c", vec![search(5, &[0.0, 2.0], 1)]),
    ];

    let answers = stub.search_stream(stream::iter(batches)).await.unwrap().into_inner();
    let answers: Vec<proto::AnswerBatch> = answers.try_collect().await.unwrap();
    let mut outcomes = BTreeMap::new();
    for answer in answers.into_iter().flat_map(|batch| batch.answers) {
        let tag = answer.tag;
        let outcome = answer.into_result().map(|reply| reply.hits[0].id).map_err(|e| e.code);
        assert_eq!(outcomes.insert(tag, outcome), None, "tag {tag} was answered twice");
    }
    let invalid = Err(ErrorCode::InvalidArgument);
    let not_found = Err(ErrorCode::NotFound);
    assert_eq!(
        outcomes,
        [(1, Ok(1)), (2, invalid), (3, invalid), (4, not_found), (5, Ok(2))].into()
    );
}

#[tokio::test]
async fn the_client_sends_each_search_to_a_server_that_holds_its_neighbourhood() {
    let cluster = Cluster::up(6);
    let vectors = Vectors::base(24_000, 16);
    cluster.import("c", &vectors, &[]);
    let client = Client::connect(cluster.url(0)).await.unwrap();
    client.prepare("c").await.unwrap();

    let mut before = client.cluster().await.unwrap();
    for (id, vector) in vectors.rows().take(40) {
        client.search("c", patient(vector)).await.unwrap();
        let after = client.cluster().await.unwrap();
        let mut servers = before.servers.iter().zip(&after.servers);
        let (coordinator, _) = servers.find(|(old, new)| new.searches > old.searches).unwrap();

        let home = client.get("c", vec![id]).await.unwrap()[0].partition;
        let home = after.partitions.iter().find(|partition| partition.id == home).unwrap();
        assert!(home.replicas.contains(&coordinator.id), "{id} went to {}", coordinator.id);
        before = after;
    }
}

#[tokio::test]
async fn a_client_that_copies_points_must_know_the_clusters_format() {
    let cluster = Cluster::up(1);
    let format = two_points(&cluster).await.cluster().await.unwrap().format;
    let mut stub = TrellisClient::connect(cluster.url(0).to_owned()).await.unwrap();
    for (copies_format, is_served) in [(0, true), (format - 1, false), (format, true)] {
        let (collection, copies_format) = ("c".into(), Some(copies_format));
        let request = proto::ListIdsRequest { collection, copies_format, ..Default::default() };
        match stub.list_ids(request).await {
            Ok(page) => assert!(is_served && page.get_ref().ids == [1, 2]),
            Err(refusal) => assert!(!is_served && refusal.message().contains("is older")),
        }
    }
}
