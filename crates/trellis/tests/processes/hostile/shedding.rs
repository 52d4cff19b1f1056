//! Searches that cost a server nothing, and are sent only to be refused.

use std::time::{Duration, Instant};

use futures::channel::mpsc;
use futures::{TryStreamExt, stream};
use tokio::task::JoinSet;
use trellis_api::proto::trellis_client::TrellisClient;
use trellis_api::{CollectionSettings, Outcome, Point, pack_vector, proto};

use super::Target;

#[tokio::test]
async fn searches_with_no_time_left_do_not_have_an_idle_server_refuse_writes() {
    let target = Target::start(&[]);
    let mut stub = TrellisClient::connect(format!("http://{}", target.address)).await.unwrap();
    let (batches, sent) = mpsc::unbounded();
    let mut answers = stub.search_stream(sent).await.unwrap().into_inner();
    let vector = vec![0; 8].into();
    let search = proto::TaggedSearch { vector, k: 1, time_left_us: 1, ..Default::default() };
    let batch = proto::SearchBatch { collection: "c".into(), searches: vec![search; 20] };
    let points = vec![Point::new(2, vec![0.0, 5.0])];
    let upsert = proto::UpsertRequest { collection: "c".into(), points, ..Default::default() };

    // On a busy host the server can really be overloaded, so its load is followed until well after
    // the last write.
    let (began, mut refused, mut most_load) = (Instant::now(), 0, 0.0f32);
    while began.elapsed() < Duration::from_secs(6) {
        batches.unbounded_send(batch.clone()).unwrap();
        let mut unanswered = batch.searches.len();
        while unanswered > 0 {
            let answered = answers.message().await.unwrap().unwrap();
            unanswered -= answered.answers.len();
            most_load = most_load.max(answered.load);
        }
        if began.elapsed() < Duration::from_secs(5) {
            let reply = stub.upsert(upsert.clone()).await.unwrap().into_inner();
            refused += usize::from(reply.results[0].outcome() == Outcome::Refused);
        }
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    assert!(refused == 0 || most_load > 0.25, "{refused} were refused, at a load of {most_load}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn searches_with_no_time_left_do_not_have_a_busy_server_refuse_writes() {
    let target = Target::start(&[]);
    let connect = async || TrellisClient::connect(format!("http://{}", target.address)).await;
    let vector = vec![0; 8].into();
    let search = proto::TaggedSearch { vector, k: 1, time_left_us: 1, ..Default::default() };
    let batch = proto::SearchBatch { collection: "c".into(), searches: vec![search; 500] };
    // So many of them keep both threads busy.
    let mut floods = JoinSet::new();
    for _ in 0..4 {
        let (mut stub, batch) = (connect().await.unwrap(), batch.clone());
        floods.spawn(async move {
            let (batches, sent) = mpsc::unbounded();
            let mut answers = stub.search_stream(sent).await.unwrap().into_inner();
            let mut unanswered = 0;
            loop {
                while unanswered < 1000 {
                    batches.unbounded_send(batch.clone()).unwrap();
                    unanswered += batch.searches.len();
                }
                unanswered -= answers.message().await.unwrap().unwrap().answers.len();
            }
        });
    }

    let points = vec![Point::new(2, vec![0.0, 5.0])];
    let upsert = proto::UpsertRequest { collection: "c".into(), points, ..Default::default() };
    let (mut stub, began) = (connect().await.unwrap(), Instant::now());
    while began.elapsed() < Duration::from_secs(5) {
        let reply = stub.upsert(upsert.clone()).await.unwrap().into_inner();
        assert_ne!(reply.results[0].outcome(), Outcome::Refused, "{reply:?}");
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    assert!(floods.try_join_next().is_none(), "a flood has ended");
}

#[tokio::test]
async fn the_thread_does_other_work_before_it_has_started_all_of_a_large_batch() {
    let target = Target::start(&[]);
    let mut stub = TrellisClient::connect(format!("http://{}", target.address)).await.unwrap();
    let settings = Some(CollectionSettings::new(2).into());
    let empty = proto::CreateCollectionRequest { collection: "empty".into(), settings };
    stub.create_collection(empty).await.unwrap();
    // Nearly all of these are refused for memory at once, unless the first run meanwhile.
    let search = |tag| proto::TaggedSearch {
        tag,
        vector: pack_vector(&[1.0, 0.0]),
        k: 1000,
        time_left_us: 600_000_000,
        ..Default::default()
    };
    let searches = (0..10_000).map(search).collect();
    let batch = proto::SearchBatch { collection: "empty".into(), searches };
    let answers = stub.search_stream(stream::iter([batch])).await.unwrap().into_inner();
    let batches: Vec<proto::AnswerBatch> = answers.try_collect().await.unwrap();
    let answers = Vec::from_iter(batches.into_iter().flat_map(|batch| batch.answers));
    assert_eq!(answers.len(), 10_000);
    let ahead = answers.into_iter().take_while(|answer| answer.tag != 9_999);
    assert!(ahead.map(proto::TaggedAnswer::into_result).any(|result| result.is_ok()));
}
