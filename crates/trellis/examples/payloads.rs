//! Measures what payloads and string ids add to each call, over gRPC and over HTTP.
//!
//! Run `cargo run --release --example payloads -- URL load`, restart the cluster so that the records
//! are on disk, and then run it with `read`. It prints the time of a call, and the servers' CPU for an item.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use trellis_client::{
    Client, CollectionSettings, Id, IdType, Outcome, PayloadChange, Point, SearchRequest,
    WriteResult,
};
use trellis_standin::{DIM, RowStream, Standin};

const ROWS: u64 = 8000;
const BATCH: u64 = 100;
const RUN: Duration = Duration::from_millis(400);

/// A collection's name, the bytes of each payload, and the id of a row.
type Kind = (&'static str, usize, fn(u64) -> Id);

const KINDS: [Kind; 5] = [
    ("plain", 0, Id::Integer),
    ("small", 200, Id::Integer),
    ("uuids", 200, |row| format!("550e8400-e29b-41d4-a716-{row:012x}").into()),
    ("urls", 200, |row| format!("https://example.org/{row}").into()),
    ("large", 16_000, Id::Integer),
];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let (url, phase) = args.next().zip(args.next()).context("give a URL, and `load` or `read`")?;
    let client = Client::connect(&url).await?;
    let vectors = Standin::new(1).rows(RowStream::queries(0), 0..2 * ROWS);
    let vector = |row: u64| vectors[row as usize * DIM..][..DIM].to_vec();
    let agent = ureq::agent();
    for (name, bytes, id) in KINDS {
        let http = |call: &str, body: Value| -> Result<()> {
            let post = agent.post(format!("{url}/v1/collections/{name}/{call}"));
            Ok(post.send(body.to_string())?.body_mut().read_to_vec().map(drop)?)
        };
        let time =
            async |what: &str, items: u64, calls: Option<u64>, call: &dyn Fn(u64) -> Work| {
                let cpu = async || {
                    anyhow::Ok(
                        client.cluster().await?.servers.iter().map(|s| s.cpu_seconds).sum::<f64>(),
                    )
                };
                let (cpu_before, began, mut made) = (cpu().await?, Instant::now(), 0);
                while calls.map_or(began.elapsed() < RUN, |calls| made < calls) {
                    match (call(made), what.starts_with("HTTP")) {
                        (Work::Upsert(points), false) => saved(client.upsert(name, points).await?)?,
                        (Work::Upsert(points), true) => http("upsert", json!({"points": points}))?,
                        (Work::Change(points), false) => {
                            saved(client.set_payload(name, points).await?)?
                        }
                        (Work::Change(points), true) => http("payload", json!({"points": points}))?,
                        (Work::Get(ids), false) => drop(client.get_ids(name, ids).await?),
                        (Work::Get(ids), true) => http("get", json!({"ids": ids}))?,
                        (Work::Search(search), false) => drop(client.search(name, search).await?),
                        (Work::Search(search), true) => http("search", json!(search))?,
                    }
                    made += 1;
                }
                let call_ms = began.elapsed().as_secs_f64() * 1e3 / made as f64;
                while client.cluster().await?.partitions.iter().any(|p| p.linking_backlog > 0) {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
                let item_us = (cpu().await? - cpu_before) * 1e6 / (made * items) as f64;
                println!("{name:6} {what:26} {call_ms:7.2} ms a call {item_us:7.0} µs an item");
                anyhow::Ok(())
            };
        let scattered = |call: u64| (call * BATCH..(call + 1) * BATCH).map(|n| id(n * 7919 % ROWS));
        for (half, over) in (0..).zip(["gRPC", "HTTP"]) {
            if phase == "load" {
                let id_type =
                    if id(0) == Id::Integer(0) { IdType::Integer } else { IdType::String };
                client
                    .create_collection(
                        name,
                        CollectionSettings { id_type, ..CollectionSettings::new(DIM as u32) },
                    )
                    .await?;
                let payload =
                    (bytes > 0).then(|| json!({"price": 1, "text": "x".repeat(bytes)}).to_string());
                let point =
                    |row| Point { payload: payload.clone(), ..Point::new(id(row), vector(row)) };
                let calls = ROWS / BATCH / 2;
                let upsert = |call| {
                    Work::Upsert(
                        ((half * calls + call) * BATCH..).take(BATCH as usize).map(point).collect(),
                    )
                };
                time(&format!("{over} upsert"), BATCH, Some(calls), &upsert).await?;
                continue;
            }
            for (what, with_payload) in [("search", false), ("search with_payload", true)] {
                let search = |call| {
                    Work::Search(SearchRequest {
                        with_payload,
                        deadline_ms: 5000,
                        ..SearchRequest::new(vector(ROWS + call % ROWS))
                    })
                };
                time(&format!("{over} {what}"), 1, None, &search).await?;
            }
            time(&format!("{over} get"), BATCH, None, &|call| Work::Get(scattered(call).collect()))
                .await?;
        }
        // These come last, since they bring the records back into RAM.
        for (half, over) in (0..).zip(["gRPC", "HTTP"]).filter(|_| phase == "read") {
            let calls = ROWS / BATCH / 2;
            let change = |call| {
                Work::Change(
                    scattered(half * calls + call)
                        .map(|id| PayloadChange::new(id, json!({"price": call})))
                        .collect(),
                )
            };
            time(&format!("{over} change"), BATCH, Some(calls), &change).await?;
        }
    }
    Ok(())
}

enum Work {
    Upsert(Vec<Point>),
    Change(Vec<PayloadChange>),
    Get(Vec<Id>),
    Search(SearchRequest),
}

fn saved(results: Vec<WriteResult>) -> Result<()> {
    ensure!(results.iter().all(|result| result.outcome == Outcome::Saved), "a write was not saved");
    Ok(())
}
