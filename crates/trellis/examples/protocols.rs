//! Measures what a search costs in each protocol: HTTP, unary gRPC, and the client's stream.
//!
//! `cargo run --release --example protocols -- URL [COLLECTION]` searches the given collection of
//! 96 dimensions, or else a new one of ten points, in which the protocol is nearly all the work.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use trellis_api::proto::{self, trellis_client::TrellisClient};
use trellis_client::{Client, CollectionSettings, Point, SearchRequest};
use trellis_standin::{DIM, RowStream, Standin};

const RUN: Duration = Duration::from_secs(3);
const DEADLINE_MS: u32 = 1000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let url = std::env::args().nth(1).context("give a server's URL")?;
    let client = Client::connect(&url).await?;
    let standin = Standin::new(1);
    let collection = match std::env::args().nth(2) {
        Some(collection) => collection,
        None => ten_points(&client, &standin).await?,
    };
    client.prepare(&collection).await?;
    let queries = standin.rows(RowStream::queries(0), 0..10_000);
    let sent = Cell::new(0);
    let next_query = || queries[sent.replace((sent.get() + 1) % 10_000) * DIM..][..DIM].to_vec();
    let request = || SearchRequest { deadline_ms: DEADLINE_MS, ..SearchRequest::new(next_query()) };

    let agent =
        ureq::Agent::config_builder().max_idle_connections(64).max_idle_connections_per_host(64);
    let agent: ureq::Agent = agent.build().into();
    let http = async || {
        let post = agent.post(format!("{url}/v1/collections/{collection}/search"));
        let body = serde_json::to_vec(&request())?;
        tokio::task::spawn_blocking(move || post.send(body)?.body_mut().read_to_vec()).await??;
        Ok(())
    };
    let stub = TrellisClient::connect(url.clone()).await?;
    let unary = async || {
        let collection = collection.clone();
        let vector = next_query();
        let deadline_ms = Some(DEADLINE_MS);
        stub.clone()
            .search(proto::SearchRequest { collection, vector, deadline_ms, ..Default::default() })
            .await?;
        Ok(())
    };
    let stream = async || Ok(client.search(&collection, request()).await.map(drop)?);

    println!("protocol  in flight  searches/s  server us  client us");
    for in_flight in [1, 16, 64] {
        measure("http", in_flight, &client, &http).await?;
        measure("unary", in_flight, &client, &unary).await?;
        measure("stream", in_flight, &client, &stream).await?;
    }
    Ok(())
}

async fn ten_points(client: &Client, standin: &Standin) -> Result<String> {
    let point = |id| Point::new(id, standin.row(RowStream::BASE, id).to_vec());
    client.create_collection("ten", CollectionSettings::new(DIM as u32)).await?;
    client.upsert("ten", (0..10).map(point).collect()).await?;
    Ok("ten".to_owned())
}

async fn measure(
    protocol: &str,
    in_flight: usize,
    client: &Client,
    search: impl AsyncFn() -> Result<()>,
) -> Result<()> {
    let before = cpu_seconds(client).await?;
    let began = Instant::now();
    let done = Cell::new(0.0);
    let repeat = async |_| {
        while began.elapsed() < RUN {
            search().await?;
            done.set(done.get() + 1.0);
        }
        anyhow::Ok(())
    };
    try_join_all((0..in_flight).map(repeat)).await?;
    let rate = done.get() / began.elapsed().as_secs_f64();
    let after = cpu_seconds(client).await?;
    let [server_us, client_us] = [0, 1].map(|side| (after[side] - before[side]) * 1e6 / done.get());
    println!("{protocol:<8}  {in_flight:>9}  {rate:>10.0}  {server_us:>9.1}  {client_us:>9.1}");
    Ok(())
}

/// Used so far by all the servers, and by this process.
async fn cpu_seconds(client: &Client) -> Result<[f64; 2]> {
    let servers = client.cluster().await?.servers.iter().map(|server| server.cpu_seconds).sum();
    let own = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Ok([servers, Duration::try_from(own)?.as_secs_f64()])
}
