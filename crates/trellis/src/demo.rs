//! `trellis demo`: a short tour of a real cluster, which checks what it shows.

use std::env::current_exe;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, stream};
use indicatif::HumanCount;
use tokio::signal::unix::{SignalKind, signal};
use trellis_client::{
    Client, Error, ImportOptions, Metric, Point, RowSource, Rows, SearchReply, SearchRequest,
    SourceError, WriteResult, resend_refused,
};
use trellis_local::{ClusterOptions, LocalCluster};
use trellis_standin::{DIM, ExactNeighbour, RowStream, Standin, exact_neighbours};

use crate::import::import;
use crate::output::print;

const COLLECTION: &str = "demo";
const SERVERS: usize = 6;
const SERVER_MEMORY: ByteSize = ByteSize::gib(1);
const QUERIES: u64 = 2000;
const SEARCHES_AT_ONCE: usize = 4;
const K: usize = 10;
const NEW_POINTS: u64 = 200;
/// How long writes may take to resume after a server dies, with room for a slow machine.
const FAILOVER_PATIENCE: Duration = Duration::from_secs(20);

macro_rules! say {
    ($($text:tt)*) => { print(&format!($($text)*))? };
}

#[derive(clap::Args)]
pub struct Args {
    /// How many vectors to load
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1000..=2_000_000))]
    vectors: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let dir = tempfile::Builder::new().prefix("trellis-demo-").tempdir()?;
    let began = Instant::now();
    // Dropping the tour stops its servers, and only then is their directory removed.
    tokio::select! {
        toured = tour(dir.path(), args.vectors) => toured?,
        _ = interrupt.recv() => bail!("interrupted; the servers and their data are gone"),
        _ = terminate.recv() => bail!("terminated; the servers and their data are gone"),
    }
    dir.close()?;
    say!("\nDone in {:.0?}. The servers are stopped and their data is removed.", began.elapsed());
    say!("For a cluster that stays, run `trellis cluster up --dir my-cluster --servers 3`.");
    Ok(())
}

async fn tour(dir: &Path, vectors: u64) -> Result<()> {
    say!("1. Start {SERVERS} servers, each a process with its own port and data directory");

    let options = ClusterOptions {
        memory: Some(SERVER_MEMORY),
        ..ClusterOptions::new(current_exe()?, SERVERS)
    };
    let mut cluster = LocalCluster::up(dir, options)?;
    let urls = cluster.urls();
    say!("  {} to {}", urls[0], urls[SERVERS - 1]);

    say!("\n2. Import {} generated vectors of {DIM} dimensions", HumanCount(vectors));
    let data = Arc::new(GeneratedRows { standin: Standin::new(1), rows: vectors });
    let client = Client::connect(&urls[0]).await?;
    let summary = import(&client, COLLECTION, ImportOptions::default(), data.clone()).await?;
    say!("  one graph in {} partitions, each on 3 servers", summary.partitions);

    say!("\n3. Search, and score the answers against exact search");
    let mut demo = Demo::new(client, data);
    demo.client.prepare(COLLECTION).await?;
    demo.search(|| Ok(())).await?;

    say!("\n4. Write: each change is seen by the very next search");
    demo.write().await?;

    let victim = cluster.servers()[0].clone();
    say!("\n5. Search again, and kill server {} (pid {}) half way through", victim.id, victim.pid);
    demo.search(|| cluster.kill(0)).await?;

    say!("\n6. Write with that server still dead");
    demo.write().await?;

    say!("\n7. Start it again, and audit the graph");
    cluster.start()?;
    let report = demo.client.check(COLLECTION).await?;
    let [live, edges, crossing] = [report.live, report.edges, report.cross_edges].map(HumanCount);
    say!("  {live} vectors and {edges} edges, {crossing} of them between partitions");
    ensure!(report.is_clean() && report.live == vectors, "the audit found damage: {report:?}");
    say!("  no dangling edge, no unreachable vector, and all replicas agree");
    Ok(())
}

struct GeneratedRows {
    standin: Standin,
    rows: u64,
}

impl RowSource for GeneratedRows {
    fn dim(&self) -> usize {
        DIM
    }

    fn len(&self) -> u64 {
        self.rows
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        let vectors = self.standin.rows(RowStream::BASE, range.clone());
        Ok(Rows { ids: range.collect(), vectors })
    }
}

struct Demo {
    client: Client,
    data: Arc<GeneratedRows>,
    queries: Vec<f32>,
    truth: Vec<Vec<ExactNeighbour>>,
    next_id: u64,
}

impl Demo {
    fn new(client: Client, data: Arc<GeneratedRows>) -> Self {
        let base = data.standin.rows(RowStream::BASE, 0..data.rows);
        let queries = data.standin.rows(RowStream::queries(0), 0..QUERIES);
        let truth = exact_neighbours(Metric::L2, DIM, &base, &queries, K);
        Self { client, next_id: data.rows, data, queries, truth }
    }

    /// Sends every query, and does `half_way` while some are in flight.
    async fn search(&self, half_way: impl FnOnce() -> Result<()>) -> Result<()> {
        let timed = async |query: &[f32]| {
            let request = SearchRequest { trace: true, ..SearchRequest::new(query.to_vec()) };
            let sent = Instant::now();
            (self.client.search(COLLECTION, request).await, sent.elapsed())
        };
        let mut searches =
            stream::iter(self.queries.chunks(DIM)).map(timed).buffered(SEARCHES_AT_ONCE);
        let mut outcomes: Vec<_> = searches.by_ref().take(self.truth.len() / 2).collect().await;
        half_way()?;
        outcomes.extend(searches.collect::<Vec<_>>().await);
        self.report(outcomes)
    }

    fn report(&self, outcomes: Vec<(Result<SearchReply, Error>, Duration)>) -> Result<()> {
        let (results, mut latencies): (Vec<_>, Vec<_>) = outcomes.into_iter().unzip();
        let (mut found, mut full, mut partial, mut handoffs) = (0, 0, 0, 0);
        for (result, truth) in results.iter().zip(&self.truth) {
            let Ok(reply) = result else { continue };
            found += reply.hits.iter().filter(|hit| truth.iter().any(|t| t.id == hit.id)).count();
            full += usize::from(!reply.partial);
            partial += usize::from(reply.partial);
            handoffs += reply.trace.as_ref().map_or(0, |trace| trace.handoffs);
        }
        latencies.sort_unstable();
        let sent = results.len();
        let [p50, p99] =
            [50, 99].map(|percent| latencies[sent * percent / 100].as_secs_f64() * 1e3);
        say!("  searches    {full} full, {partial} partial, {} errors", sent - full - partial);
        say!("  recall@{K}   {:.3}", found as f64 / (K * sent) as f64);
        say!("  latency     p50 {p50:.2} ms, p99 {p99:.2} ms");
        say!("  hand-offs   {:.2} a search", f64::from(handoffs) / sent as f64);
        Ok(())
    }

    /// Inserts some points and deletes them again, and searches for each point after both steps.
    async fn write(&mut self) -> Result<()> {
        let ids = self.next_id..self.next_id + NEW_POINTS;
        self.next_id = ids.end;
        let point = |id| Point::new(id, self.data.standin.row(RowStream::BASE, id).to_vec());
        let points: Vec<Point> = ids.clone().map(point).collect();

        let upsert = async |points| self.client.upsert(COLLECTION, points).await;
        let took = save(points.clone(), upsert).await?.as_millis();
        let found = self.count_found(&points).await?;
        say!("  inserted {NEW_POINTS} vectors in {took} ms; searches find {found} of them");
        let delete = async |ids| self.client.delete(COLLECTION, ids).await;
        let took = save(ids.collect(), delete).await?.as_millis();
        let left = self.count_found(&points).await?;
        say!("  deleted them in {took} ms; searches find {left} of them");
        ensure!((found, left) == (points.len(), 0), "a search missed a saved write");
        Ok(())
    }

    async fn count_found(&self, points: &[Point]) -> Result<usize> {
        let mut found = 0;
        for Point { id, vector, .. } in points {
            let request = SearchRequest { deadline_ms: 1000, ..SearchRequest::new(vector.clone()) };
            let reply = self.client.search(COLLECTION, request).await?;
            found += usize::from(reply.hits.iter().any(|hit| hit.id == *id));
        }
        Ok(found)
    }
}

/// Saves every item, though some may be refused while leaders are being replaced. Returns the time taken.
async fn save<T: Clone>(
    items: Vec<T>,
    write: impl AsyncFn(Vec<T>) -> Result<Vec<WriteResult>, Error>,
) -> Result<Duration> {
    let began = Instant::now();
    let unsaved = resend_refused(items, FAILOVER_PATIENCE, write).await?;
    ensure!(unsaved.is_empty(), "a write was not saved: {:?}", unsaved[0]);
    Ok(began.elapsed())
}
