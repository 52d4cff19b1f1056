//! An import either gives a whole collection or leaves nothing, whatever goes wrong.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use trellis_api::proto::import_client::ImportClient;
use trellis_api::proto::{BuildMessage, RowBatch, SendRowsRequest};
use trellis_client::{
    Client, Error, ErrorCode, FieldType, ImportOptions, ImportRole, ImportSummary, Part, Progress,
    RowSource, RowTexts, Rows, SourceError,
};
use trellis_types::PointSchema;

use crate::harness::{Cluster, Vectors, eventually, hit_ids};

const DIM: usize = 8;

/// A source whose sample is its first rows, so that a flaw in a later row is met while rows are
/// being sent.
struct Source(Rows);

impl RowSource for Source {
    fn dim(&self) -> usize {
        DIM
    }

    fn len(&self) -> u64 {
        self.0.ids.len() as u64
    }

    fn batch_rows(&self) -> u64 {
        250
    }

    fn sample(&self, count: u64) -> Result<Rows, SourceError> {
        self.read(0..count.min(self.len()).min(2000))
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        let (start, end) = (range.start as usize, range.end as usize);
        let vectors = self.0.vectors[start * DIM..end * DIM].to_vec();
        Ok(Rows { ids: self.0.ids[start..end].to_vec(), vectors })
    }
}

fn rows(count: u64) -> Rows {
    Rows { ids: (0..count).collect(), vectors: Vectors::base(count, DIM).values }
}

/// Imports the collection `c` through the server at `url`, and says when each stage is reached.
fn import(
    url: &str,
    rows: Rows,
    reached: impl Fn(&str) + Send + Sync,
) -> Result<ImportSummary, Error> {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::pinned(url).await?;
        let source = Arc::new(Source(rows));
        client.import("c", ImportOptions::default(), source, |at| reached(at.stage)).await
    })
}

#[track_caller]
fn wait_until_nothing_is_left(cluster: &Cluster) {
    let is_data = |name: &str| name.starts_with("blob-") || name.starts_with("tmp-");
    for (position, server) in cluster.servers().iter().enumerate() {
        cluster.http(position).describe("c").fails(404, "no collection");
        eventually("the import's files are gone", || {
            let mut names =
                fs::read_dir(&server.data_dir).unwrap().map(|file| file.unwrap().file_name());
            !names.any(|name| is_data(&name.to_string_lossy()))
        });
    }
}

#[test]
fn a_bad_row_or_a_repeated_id_is_named_and_the_name_is_free_again_at_once() {
    let cluster = Cluster::up(3);
    let mut not_a_number = rows(4000);
    let mut repeated = rows(4000);
    not_a_number.vectors[3900 * DIM + 5] = f32::NAN;
    repeated.ids[3900] = 12;
    for (rows, reason) in [
        (not_a_number, "the row with id 3900 is bad: component 5 is NaN"),
        (repeated, "more than one row has the id 12"),
        (Rows::default(), "there are no rows"),
    ] {
        let error = import(cluster.url(0), rows, |_| ()).unwrap_err();
        assert!(
            error.code == ErrorCode::InvalidArgument && error.message.contains(reason),
            "{error}"
        );
    }
    wait_until_nothing_is_left(&cluster);
}

#[test]
fn one_row_on_one_server_is_a_collection_that_a_second_import_leaves_alone() {
    let cluster = Cluster::up(1);
    import(cluster.url(0), rows(1), |_| ()).unwrap();
    let error = import(cluster.url(0), rows(100), |_| ()).unwrap_err();
    assert_eq!(error.code, ErrorCode::AlreadyExists);
    assert_eq!(hit_ids(&cluster.http(0).search("c", &[0.0; DIM], 10)), [0]);
}

#[test]
fn a_message_of_an_import_that_was_damaged_on_its_way_is_refused() {
    let cluster = Cluster::up(1);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut stub = ImportClient::connect(cluster.url(0).to_owned()).await.unwrap();
        let sound = || BuildMessage::new(9, "header".into(), "body".into());
        for (message, is_damaged) in [
            (sound(), false),
            (BuildMessage { import: 8, ..sound() }, true),
            (BuildMessage { header: "Header".into(), ..sound() }, true),
            (BuildMessage { body: "Body".into(), ..sound() }, true),
            (BuildMessage { checksum: None, ..sound() }, true),
        ] {
            let status = stub.build(message).await.unwrap_err();
            assert_eq!(status.message().contains("damaged"), is_damaged, "{status}");
        }
        let sound = || RowBatch::new(vec![2], "four".into());
        for (rows, is_damaged) in [
            (sound(), false),
            (RowBatch { checksum: None, ..sound() }, false),
            (RowBatch { ids: vec![3], ..sound() }, true),
            (RowBatch { vectors: "Four".into(), ..sound() }, true),
        ] {
            let request = SendRowsRequest { import: 9, round: 0, rows: Some(rows) };
            let status = stub.send_rows(request).await.unwrap_err();
            assert_eq!(status.message().contains("damaged"), is_damaged, "{status}");
        }
    });
}

/// Kills a server as soon as the importer hears of `stage`, and starts it again afterwards.
fn import_and_kill(
    cluster: &mut Cluster,
    victim: usize,
    stage: &str,
) -> Result<ImportSummary, Error> {
    let url = cluster.url(0).to_owned();
    let unharmed = Mutex::new(Some(&mut *cluster));
    let outcome = import(&url, rows(6000), |reached| {
        if let Some(cluster) = unharmed.lock().take_if(|_| reached == stage) {
            cluster.kill(victim).unwrap();
        }
    });
    assert!(unharmed.into_inner().is_none(), "it ended before {stage}: {outcome:?}");
    cluster.start().unwrap();
    outcome
}

#[test]
fn an_import_outlives_a_builder_which_gets_its_replicas_when_it_returns() {
    let mut cluster = Cluster::up(4);
    assert_eq!(import_and_kill(&mut cluster, 2, "sending rows").unwrap().rows, 6000);
    assert_eq!(cluster.check("c")["live"], 6000);
    eventually("the builder holds replicas", || {
        cluster.http(0).get("/v1/cluster").ok()["servers"][2]["stored_vectors"].as_u64() > Some(0)
    });
    let vectors = Vectors::base(6000, DIM);
    for id in (0..6000).step_by(37) {
        assert_eq!(hit_ids(&cluster.http(1).search("c", vectors.row(id), 1)), [id]);
    }
}

/// Such a server is up, but too slow to be given leases, so its replicas never answer searches.
#[test]
fn an_import_ends_beside_a_server_that_keeps_pausing() {
    let cluster = Cluster::up(4);
    let url = cluster.url(0).to_owned();
    let importer = thread::spawn(move || import(&url, rows(6000), |_| ()));
    // The import itself would give up only after half an hour.
    for _ in (0..400).take_while(|_| !importer.is_finished()) {
        cluster.pause(2).unwrap();
        thread::sleep(Duration::from_millis(250));
        cluster.resume(2).unwrap();
        thread::sleep(Duration::from_millis(80));
    }
    assert!(importer.is_finished(), "it is waiting for the slow server");
    assert_eq!(importer.join().unwrap().unwrap().rows, 6000);
    assert_eq!(cluster.check("c")["live"], 6000);
}

#[test]
fn an_import_outlives_a_builder_that_dies_while_it_is_planned() {
    let mut cluster = Cluster::up(4);
    assert_eq!(import_and_kill(&mut cluster, 2, "planning").unwrap().rows, 6000);
    assert_eq!(cluster.check("c")["live"], 6000);
}

#[test]
fn two_servers_of_three_finish_an_import_and_the_third_gets_every_row_when_it_returns() {
    for dies_first in [true, false] {
        let mut cluster = Cluster::up(3);
        if dies_first {
            cluster.kill(2).unwrap();
            import(cluster.url(0), rows(6000), |_| ()).unwrap();
            cluster.start().unwrap();
        } else {
            import_and_kill(&mut cluster, 2, "sending rows").unwrap();
        }
        eventually("the third has every row", || {
            cluster.http(0).get("/v1/cluster").ok()["servers"][2]["stored_vectors"] == 6000
        });
        assert_eq!(cluster.check("c")["live"], 6000);
    }
}

#[test]
fn the_death_of_the_orchestrator_leaves_nothing_and_it_can_be_done_again() {
    let mut cluster = Cluster::up(4);
    let error = import_and_kill(&mut cluster, 0, "sending rows").unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    wait_until_nothing_is_left(&cluster);
    import(cluster.url(1), rows(6000), |_| ()).unwrap();
    assert_eq!(cluster.check("c")["live"], 6000);
}

#[test]
fn a_death_in_any_later_stage_gives_the_whole_collection_or_nothing() {
    let mut cluster = Cluster::up(4);
    let stages =
        ["linking the graph", "writing partitions", "copying replicas", "copying replicas"];
    for (stage, victim) in stages.into_iter().zip([1, 2, 3, 1]) {
        // The servers do not wait for the importer to hear of a stage, so they may get past it.
        if import_and_kill(&mut cluster, victim, stage).is_ok() {
            assert_eq!(cluster.check("c")["live"], 6000);
            cluster.http(0).send("DELETE", "/v1/collections/c", "").ok();
        }
        wait_until_nothing_is_left(&cluster);
    }
}

/// A source of one row, whose price is a string.
struct Mistyped;

impl RowSource for Mistyped {
    fn dim(&self) -> usize {
        DIM
    }

    fn len(&self) -> u64 {
        1
    }

    fn read(&self, _: Range<u64>) -> Result<Rows, SourceError> {
        Ok(rows(1))
    }

    fn point_schema(&self) -> PointSchema {
        PointSchema { fields: [("price".into(), FieldType::Float)].into(), ..Default::default() }
    }

    fn read_with_texts(&self, _: Range<u64>) -> Result<(Rows, Vec<RowTexts>), SourceError> {
        Ok((
            rows(1),
            vec![RowTexts { payload: Some(r#"{"price": "9"}"#.into()), ..RowTexts::default() }],
        ))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payload_that_an_upsert_would_refuse_ends_an_import() {
    let cluster = Cluster::up(1);
    let client = Client::connect(cluster.url(0)).await.unwrap();
    let imported = client.import("c", ImportOptions::default(), Arc::new(Mistyped), |_| {}).await;
    let error = imported.unwrap_err();
    assert!(error.message.contains("id 0 is bad: its field `price`"), "{error}");
    cluster.http(0).describe("c").fails(404, "no collection");
}

/// A machine that is lost takes a sender and a builder with it.
#[test]
fn an_import_goes_on_when_a_lost_sender_is_started_again() {
    let mut cluster = Cluster::up(4);
    let (url, runtime) = (cluster.url(0).to_owned(), tokio::runtime::Runtime::new().unwrap());
    let all = rows(6000);
    let send = |index: u32, count: usize, reached: Box<dyn Fn(Progress) + Send + Sync>| {
        let (first, url) = (3000 * index as usize, url.clone());
        let ids = all.ids[first..][..count].to_vec();
        let vectors = all.vectors[first * DIM..][..count * DIM].to_vec();
        let role = ImportRole { sender: Part { index, count: 2 }, ..ImportRole::default() };
        async move {
            let (client, source) = (Client::pinned(&url).await?, Source(Rows { ids, vectors }));
            client.import_as(role, "c", ImportOptions::default(), Arc::new(source), reached).await
        }
    };
    let (stages, reached) = mpsc::channel();
    let tell = stages.clone();
    let survivor = runtime.spawn(send(0, 3000, Box::new(move |at| _ = tell.send((0, at.stage)))));
    // The second sender has one thread, so it falls silent while that is held.
    let (_release, held) = mpsc::channel::<()>();
    let held = Mutex::new(held);
    let hang = move |at: Progress| {
        if at.stage == "sending rows" && stages.send((1, at.stage)).is_ok() {
            _ = held.lock().recv();
        }
    };
    let lost = send(1, 3000, Box::new(hang));
    let one_thread = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    thread::spawn(move || one_thread.block_on(lost));

    let next = || reached.recv_timeout(Duration::from_secs(120)).expect("the import has ended");
    let mut sending = BTreeSet::new();
    while sending.len() < 2 {
        sending.extend(Some(next()).filter(|&(_, stage)| stage == "sending rows"));
    }
    cluster.kill(2).unwrap();
    while next() != (0, "waiting for senders") {}

    let other_rows = runtime.block_on(send(1, 2999, Box::new(drop))).unwrap_err();
    assert!(other_rows.message.contains("sender 2 already, with other rows"), "{other_rows}");
    assert_eq!(runtime.block_on(send(1, 3000, Box::new(drop))).unwrap().rows, 6000);
    assert_eq!(runtime.block_on(survivor).unwrap().unwrap().rows, 6000);
    cluster.start().unwrap();
    assert_eq!(cluster.check("c")["live"], 6000);
}
