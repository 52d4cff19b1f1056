//! Measures a catalogue's daily work: filters by date, place and word against those by price and keyword, facets
//! and orders through each API, and versioned writes against plain ones.
//!
//! Run `cargo run --release --example catalogue -- URL ROWS`. It imports the collection, unless that exists.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use trellis_client::{
    Client, FacetRequest, FieldType, FilterRequest, ImportOptions, PayloadChange, Point,
    PointSchema, RowSource, RowTexts, Rows, ScrollRequest, SearchRequest, SourceError,
};
use trellis_standin::{DIM, RowStream, Standin};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const NAME: &str = "catalogue";
const SEARCH_TIME: Duration = Duration::from_secs(3);
const SEARCHERS: u64 = 64;
const CALLS: usize = 15;
const WRITES: u64 = 20_000;
const BATCH: u64 = 100;
const WRITERS: usize = 16;
/// The listings lie in a square of this many degrees, on the equator.
const SIDE: f64 = 10.0;
const DEGREE_M: f64 = 111_195.0;

/// A number from 0 to 1, which is the same for the same id and purpose.
fn share(id: u64, purpose: u64) -> f64 {
    (xxh3_64_with_seed(&id.to_le_bytes(), purpose) >> 11) as f64 / (1u64 << 53) as f64
}

fn date(share: f64) -> String {
    let seconds = 1_767_225_600 + (share * 3e7) as i64;
    chrono::DateTime::from_timestamp(seconds, 0).unwrap_or_default().to_rfc3339()
}

fn payload(id: u64) -> String {
    let one_of = |count: f64, purpose| (count * share(id, purpose)) as u64;
    let place = json!({"lat": SIDE * (share(id, 2) - 0.5), "lon": SIDE * share(id, 3)});
    let (brand, model) = (format!("b{}", one_of(100.0, 4)), format!("m{}", one_of(1e5, 5)));
    let (price, title) = (one_of(1e4, 0) as f64 / 100.0, format!("A photo by {brand} of {model}"));
    json!({"price": price, "at": date(share(id, 1)), "place": place, "brand": brand, "model": model, "title": title})
        .to_string()
}

/// The `number`th search's filter, which about the share `part` of the listings match.
fn filter(kind: &str, part: f64, number: u64) -> Value {
    let (from, word) = ((1.0 - part) * share(number, 6), (share(number, 6) / part) as u64);
    let (key, word) =
        if part == 0.01 { ("brand", format!("b{word}")) } else { ("model", format!("m{word}")) };
    let radius = SIDE * (part / std::f64::consts::PI).sqrt();
    let [lat, lon] = [7, 8].map(|purpose| radius + (SIDE - 2.0 * radius) * share(number, purpose));
    let circle =
        json!({"center": {"lat": lat - SIDE / 2.0, "lon": lon}, "radius": radius * DEGREE_M});
    json!({"must": match kind {
        "price" => json!({"key": "price", "range": {"gte": 100.0 * from, "lt": 100.0 * (from + part)}}),
        "date" => json!({"key": "at", "range": {"gte": date(from), "lt": date(from + part)}}),
        "place" => json!({"key": "place", "geo_radius": circle}),
        "keyword" => json!({"key": key, "match": {"value": word}}),
        _ => json!({"key": "title", "match": {"text": word}}),
    }})
}

struct Listings(Standin, u64);

impl RowSource for Listings {
    fn dim(&self) -> usize {
        DIM
    }

    fn len(&self) -> u64 {
        self.1
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        Ok(Rows { ids: range.clone().collect(), vectors: self.0.rows(RowStream::BASE, range) })
    }

    fn point_schema(&self) -> PointSchema {
        use FieldType::{Datetime, Float, Geo, Keyword, Text};
        let fields = [
            ("price", Float),
            ("at", Datetime),
            ("place", Geo),
            ("brand", Keyword),
            ("model", Keyword),
            ("title", Text),
        ];
        PointSchema {
            fields: fields.map(|(path, kind)| (path.to_owned(), kind)).into(),
            ..PointSchema::default()
        }
    }

    fn read_with_texts(&self, range: Range<u64>) -> Result<(Rows, Vec<RowTexts>), SourceError> {
        let texts =
            range.clone().map(|id| RowTexts { payload: Some(payload(id)), ..RowTexts::default() });
        Ok((self.read(range)?, texts.collect()))
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let (url, rows) = args.next().zip(args.next()).context("give a URL, and a number of rows")?;
    let listings = Arc::new(Listings(Standin::new(1), rows.parse()?));
    let client = Client::connect(&url).await?;
    if client.collection(NAME).await.is_err() {
        Client::pinned(&url)
            .await?
            .import(NAME, ImportOptions::default(), listings.clone(), drop)
            .await?;
    }
    measure_filters(&client, &listings.0.rows(RowStream::queries(0), 0..10_000)).await?;
    measure_scans(&client, &url).await?;
    measure_writes(&client, &listings).await
}

async fn cpu_us(client: &Client) -> Result<f64> {
    Ok(client.cluster().await?.servers.iter().map(|server| 1e6 * server.cpu_seconds).sum())
}

async fn measure_filters(client: &Client, queries: &[f32]) -> Result<()> {
    let (ranges, words) = (&["price", "date", "place"][..], &["keyword", "word"][..]);
    println!("Servers' µs for each search, and the share that were partial");
    for (part, kinds) in [
        (0.1, &ranges[..1]),
        (0.5, ranges),
        (0.1, ranges),
        (0.01, ranges),
        (0.001, ranges),
        (0.01, words),
        (1e-5, words),
    ] {
        print!("{part}:");
        for kind in kinds {
            let (cpu_before, began) = (cpu_us(client).await?, Instant::now());
            let search = async |first: u64| {
                let mut counts = [0.0; 2];
                for number in (first..)
                    .step_by(SEARCHERS as usize)
                    .take_while(|_| began.elapsed() < SEARCH_TIME)
                {
                    let vector = queries[number as usize * DIM % queries.len()..][..DIM].to_vec();
                    let filter = Some(filter(kind, part, number).to_string());
                    let request =
                        SearchRequest { filter, deadline_ms: 1000, ..SearchRequest::new(vector) };
                    counts[usize::from(client.search(NAME, request).await?.partial)] += 1.0;
                }
                anyhow::Ok(counts)
            };
            let counts = try_join_all((0..SEARCHERS).map(search)).await?;
            let [full, partial] = [0, 1].map(|at| counts.iter().map(|it| it[at]).sum::<f64>());
            let each_us = (cpu_us(client).await? - cpu_before) / (full + partial);
            print!(" {kind} {each_us:.0} ({:.3})", partial / (full + partial));
        }
        println!();
    }
    Ok(())
}

async fn measure_scans(client: &Client, url: &str) -> Result<()> {
    let (tenth, agent) = (filter("price", 0.1, 0), ureq::agent());
    let post = |path: &str, body: Value| {
        agent.post(format!("{url}{path}")).send(body.to_string())?.body_mut().read_to_vec()?;
        anyhow::Ok(())
    };
    let (own, qdrant, filter) = (
        format!("/v1/collections/{NAME}"),
        format!("/collections/{NAME}"),
        Some(tenth.to_string()),
    );
    println!(
        "Median and worst ms, among {} matches",
        client.count(NAME, FilterRequest::new(&tenth)).await?
    );
    for call in
        ["count", "facet", "facet HTTP", "facet Qdrant", "order", "order HTTP", "order Qdrant"]
    {
        let mut times = Vec::new();
        for _ in 0..CALLS {
            let (began, filter) = (Instant::now(), filter.clone());
            match call {
                "count" => drop(client.count(NAME, FilterRequest::new(&tenth)).await?),
                "facet" => {
                    let request = FacetRequest {
                        field: "brand".into(),
                        filter,
                        limit: Some(100),
                        deadline_ms: None,
                    };
                    ensure!(client.facet(NAME, request).await?.len() == 100);
                }
                "order" => {
                    let request =
                        ScrollRequest { filter, order_by: Some("at".into()), ..Default::default() };
                    ensure!(client.scroll(NAME, request).await?.points.len() == 100);
                }
                "facet HTTP" => post(
                    &format!("{own}/facet"),
                    json!({"field": "brand", "filter": tenth, "limit": 100}),
                )?,
                "facet Qdrant" => post(
                    &format!("{qdrant}/facet"),
                    json!({"key": "brand", "filter": tenth, "limit": 100}),
                )?,
                "order HTTP" => {
                    post(&format!("{own}/scroll"), json!({"order_by": "at", "filter": tenth}))?
                }
                _ => post(
                    &format!("{qdrant}/points/scroll"),
                    json!({"order_by": "at", "filter": tenth, "limit": 100}),
                )?,
            }
            times.push(began.elapsed().as_millis());
        }
        times.sort_unstable();
        print!("{call} {} {}; ", times[CALLS / 2], times[CALLS - 1]);
    }
    Ok(())
}

/// Each round inserts new ids, overwrites and changes them, and deletes them. Rounds alternate.
async fn measure_writes(client: &Client, Listings(standin, _): &Listings) -> Result<()> {
    let first_id = std::time::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    println!("\nServers' µs for each write, and writes a second");
    for (round, has_versions) in (0..).zip([false, true, false, true]) {
        print!("{}:", if has_versions { "versioned" } else { "plain" });
        for (step, kind) in (0..).zip(["insert", "overwrite", "change", "delete"]) {
            let version = has_versions.then_some(step);
            let write = async |start: u64| {
                let ids = (start..start + BATCH).map(|row| first_id + round * WRITES + row);
                let point = |id: u64| {
                    let vector = standin.vector(RowStream::BASE, (id * 2 + step) % (1 << 40), None);
                    Point { version, ..Point::new(id, vector.to_vec()).with_payload(payload(id)) }
                };
                let change =
                    |id| PayloadChange { version, ..PayloadChange::new(id, r#"{"price":1}"#) };
                let results = match (kind, version) {
                    ("change", _) => client.set_payload(NAME, ids.map(change).collect()).await?,
                    ("delete", None) => client.delete_ids(NAME, ids).await?,
                    ("delete", Some(version)) => {
                        client.delete_versioned(NAME, ids.map(|id| (id, version))).await?
                    }
                    _ => client.upsert(NAME, ids.map(point).collect()).await?,
                };
                ensure!(
                    results.iter().all(|one| one.reason.is_none()),
                    "not all were saved: {results:?}"
                );
                Ok(())
            };
            let (cpu_before, began) = (cpu_us(client).await?, Instant::now());
            let batches = stream::iter((0..WRITES).step_by(BATCH as usize)).map(write);
            batches.buffer_unordered(WRITERS).try_collect::<()>().await?;
            let per_s = WRITES as f64 / began.elapsed().as_secs_f64();
            while client.cluster().await?.partitions.iter().any(|it| it.linking_backlog > 0) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            print!(
                " {kind} {:.0} ({per_s:.0})",
                (cpu_us(client).await? - cpu_before) / WRITES as f64
            );
        }
        println!();
    }
    Ok(())
}
