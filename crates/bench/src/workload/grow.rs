//! Grows a collection from nothing by upserts alone, one region of the stand-in after another, so
//! that its router and partitions are always planned for data that is out of date.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use trellis_client::{CollectionSettings, SearchRequest};
use trellis_standin::{DIM, ExactSearch, RowStream, Standin, distance};
use trellis_types::Metric;

use super::WorkloadReport;
use super::examine::{Examination, examine, examine_fresh_import};
use crate::args::{Asking, Grow};
use crate::data::{Population, Queries, WriteKind};
use crate::load::Writer;
use crate::measure::{Backlogs, MIN_RECALL, row, verdict};
use crate::target::{BenchClient, Target};

const BATCH: usize = 100;
const K: usize = 10;
/// The fewest rows that may be asked for. A smaller collection is never divided into cells.
const MIN_ROWS: u64 = 10_000;
/// The rows are inserted in this many laps. Recall is measured after each, even in the middle of
/// rebalancing.
const LAPS: usize = 20;
const MAX_OVER_MEAN: f64 = 1.3;
const MAX_OVER_FRESH: f64 = 1.3;
/// How long the collection must go without rebalancing to count as at rest. It is long enough for a
/// cluster to notice drift and begin a new generation.
const QUIET: Duration = Duration::from_secs(15);
const SEARCHES_AT_ONCE: usize = 16;

#[derive(Serialize)]
pub struct Grown {
    /// `probes` counts the full searches for a vector that had been saved some time before, and
    /// `missed` those that did not return it.
    probes: u64,
    missed: u64,
    upserts_per_s: f64,
    moves_per_row: f64,
    /// The lowest recall that was measured after any lap.
    least_recall: f64,
    /// The vectors on the fullest server, over the mean.
    largest_server: f64,
    grown: Examination,
    fresh: Examination,
    unmet: Vec<String>,
}

pub fn run(options: &Grow) -> Result<Grown> {
    let Grow { place, rows, datatype, .. } = options;
    ensure!(*rows >= MIN_ROWS, "--rows must be at least {MIN_ROWS}");
    let control = BenchClient::shared(&place.access)?;
    let started = Instant::now();
    let settings =
        CollectionSettings { datatype: *datatype, ..CollectionSettings::new(DIM as u32) };
    let create = control.client.create_collection(&place.collection, settings);
    let collection = control.runtime.block_on(create)?;
    ensure!(collection.count == 0, "`{}` is not empty; delete it first", place.collection);
    let population = Population::new(place.seed, *rows);
    let mut target = Target::new(place, control, &collection, None, population);

    let ids = by_region(&target.standin(), *rows);
    let mut quiz = Quiz::new(&mut target, options.count)?;
    let (mut probes, mut missed, mut saved) = (0, 0, 0);
    let (mut writing, mut least_recall) = (Duration::ZERO, 1.0_f64);
    for lap in ids.chunks(ids.len().div_ceil(LAPS)) {
        quiz.add_rows(&target, lap);
        let began = Instant::now();
        let inserts = insert(&target, lap, &ids[..saved], options.calls);
        let found = target.control.runtime.block_on(inserts)?;
        let rate = lap.len() as f64 / began.elapsed().as_secs_f64();
        writing += began.elapsed();
        probes += found.len() as u64;
        missed += found.iter().filter(|&&found| !found).count() as u64;
        saved += lap.len();
        let unlinked = Backlogs::of(&target.control.cluster()?, &target.name).unlinked;
        let [recall, newest] =
            target.control.runtime.block_on(quiz.recalls(&target, lap, options.asking))?;
        least_recall = least_recall.min(recall);
        eprintln!(
            "{:>6.1} s  {saved} vectors at {rate:.0}/s, {} moved, {} unlinked; recall {recall:.3}, and \
             {newest:.3} in the newest regions; the fullest server has {:.2} times the mean",
            started.elapsed().as_secs_f64(),
            moves(&target)?,
            unlinked,
            largest_server(&target)?,
        );
    }
    wait_for_rest(&target)?;

    let queries = Queries::Listed { dim: DIM, vectors: quiz.queries };
    let grown = examine(&mut target, options.asking, &queries, started)?;
    let largest_server = largest_server(&target)?;
    let moves_per_row = moves(&target)? as f64 / *rows as f64;
    let upserts_per_s = *rows as f64 / writing.as_secs_f64();
    let fresh = examine_fresh_import(target, options.asking, &queries)?;
    let conditions = [
        (grown.recall() >= MIN_RECALL, "recall"),
        (least_recall >= MIN_RECALL, "recall on the way"),
        (largest_server <= MAX_OVER_MEAN, "even servers"),
        (grown.steps() <= MAX_OVER_FRESH * fresh.steps(), "work"),
        (grown.handoffs() <= MAX_OVER_FRESH * fresh.handoffs(), "hand-offs"),
    ];
    let unmet = conditions.iter().filter(|(is_met, _)| !is_met).map(|(_, name)| name.to_string());
    Ok(Grown {
        probes,
        missed,
        upserts_per_s,
        moves_per_row,
        least_recall,
        largest_server,
        unmet: unmet.collect(),
        grown,
        fresh,
    })
}

fn by_region(standin: &Standin, rows: u64) -> Vec<u64> {
    let mut ids: Vec<u64> = (0..rows).collect();
    ids.sort_by_cached_key(|&id| standin.region_of(RowStream::BASE, id));
    ids
}

/// Inserts `ids` in batches. After each batch it searches for one of the `earlier` vectors, which
/// may be moving between cells. Returns, for each full search, whether it found its vector.
async fn insert(target: &Target, ids: &[u64], earlier: &[u64], calls: u64) -> Result<Vec<bool>> {
    let client = &target.control.client;
    let writer = &Writer { target, client, write: WriteKind::Insert };
    let batches = futures::stream::iter(ids.chunks(BATCH)).map(async |batch| {
        writer.insist_on(batch.to_vec()).await?;
        // Recent vectors are the likeliest to move, since their cells are the ones that have grown.
        let recent = &earlier[earlier.len().saturating_sub(2 * ids.len())..];
        let id = *recent.get(batch[0] as usize % recent.len().max(1)).unwrap_or(&batch[0]);
        let answer = client.search(&target.name, SearchRequest::new(target.vectors.of(id))).await;
        let full = answer.ok().filter(|answer| !answer.partial);
        Ok(full.map(|answer| answer.hits.iter().any(|hit| hit.id == id)))
    });
    let found: Result<Vec<_>> = batches.buffer_unordered(calls.max(1) as usize).try_collect().await;
    Ok(found?.into_iter().flatten().collect())
}

/// Queries whose exact answers are updated as rows are inserted.
struct Quiz {
    queries: Vec<f32>,
    regions: Vec<usize>,
    /// For each query, the distances of its nearest rows so far.
    nearest: Vec<Vec<f32>>,
}

impl Quiz {
    fn new(target: &mut Target, count: u64) -> Result<Self> {
        let stream = RowStream::queries(target.take_query_set()?);
        let standin = target.standin();
        Ok(Self {
            queries: standin.rows(stream, 0..count),
            regions: (0..count).map(|query| standin.region_of(stream, query)).collect(),
            nearest: vec![Vec::new(); count as usize],
        })
    }

    fn add_rows(&mut self, target: &Target, ids: &[u64]) {
        let fill = |first: u64, out: &mut [f32]| {
            let rows = out.chunks_exact_mut(DIM).zip(&ids[first as usize..]);
            rows.for_each(|(row, &id)| target.vectors.fill(id, row));
        };
        let search = ExactSearch { metric: Metric::L2, dim: DIM, queries: &self.queries, k: K };
        let found = search.run(0..ids.len() as u64, fill, |_, _| true);
        for (nearest, found) in self.nearest.iter_mut().zip(found) {
            nearest.extend(found.iter().map(|neighbour| neighbour.distance));
            nearest.sort_by(f32::total_cmp);
            nearest.truncate(K);
        }
    }

    /// The recall in all of the regions that have begun to arrive, and in those of the last lap.
    async fn recalls(&self, target: &Target, lap: &[u64], asking: Asking) -> Result<[f64; 2]> {
        let region_of = |id: u64| target.standin().region_of(RowStream::BASE, id);
        let first = region_of(lap[0]);
        let last = region_of(lap[lap.len() - 1]);
        let asked = (0..self.regions.len()).filter(|&number| self.regions[number] <= last);
        let searches = futures::stream::iter(asked).map(async |number| {
            let query = &self.queries[number * DIM..][..DIM];
            let nearest = &self.nearest[number];
            let deadline_ms = asking.deadline_ms;
            let request = SearchRequest { deadline_ms, ..SearchRequest::new(query.to_vec()) };
            let answer = target.control.client.search(&target.name, request).await;
            let is_full = answer.as_ref().is_ok_and(|answer| !answer.partial);
            let hits = answer.iter().flat_map(|answer| &answer.hits);
            let distances = hits.map(|hit| distance(Metric::L2, query, &target.vectors.of(hit.id)));
            let found = distances.filter(|distance| Some(distance) <= nearest.last()).count();
            (self.regions[number], found as f64 / nearest.len() as f64, is_full)
        });
        let scores: Vec<_> = searches.buffer_unordered(SEARCHES_AT_ONCE).collect().await;
        let failed = scores.iter().filter(|&&(.., is_full)| !is_full).count();
        if failed > 0 {
            eprintln!("{failed} of {} searches were partial or failed", scores.len());
        }
        Ok([0, first].map(|from| {
            let scores = scores.iter().filter(|&&(region, ..)| region >= from);
            scores.clone().map(|&(_, recall, _)| recall).sum::<f64>() / scores.count() as f64
        }))
    }
}

fn wait_for_rest(target: &Target) -> Result<()> {
    let mut quiet_since = Instant::now();
    while quiet_since.elapsed() < QUIET {
        if target.control.collection(&target.name)?.rebalancing {
            quiet_since = Instant::now();
        }
        std::thread::sleep(Duration::from_millis(250));
    }
    Ok(())
}

fn moves(target: &Target) -> Result<u64> {
    let partitions = target.control.cluster()?.partitions;
    Ok(partitions.iter().filter(|p| p.collection == target.name).map(|p| p.reassignments).sum())
}

fn largest_server(target: &Target) -> Result<f64> {
    let cluster = target.control.cluster()?;
    let own = || cluster.partitions.iter().filter(|partition| partition.collection == target.name);
    let held_by = |id| own().filter(|p| p.replicas.contains(&id)).map(|p| p.count as f64).sum();
    let held: Vec<f64> = cluster.servers.iter().map(|server| held_by(server.id)).collect();
    Ok(held.iter().copied().fold(0.0, f64::max) * held.len() as f64 / held.iter().sum::<f64>())
}

impl WorkloadReport for Grown {
    fn failure(&self) -> Option<String> {
        let missed =
            (self.missed > 0).then(|| format!("{} saved vectors were not found", self.missed));
        missed.or_else(|| self.grown.failure()).or_else(|| self.fresh.failure())
    }
}

impl Display for Grown {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        row!(f, "saved vectors sought", "{}, of which {} missed", self.probes, self.missed)?;
        row!(f, "upserts", "{:.0} a second", self.upserts_per_s)?;
        row!(f, "moves", "{:.2} for each upsert", self.moves_per_row)?;
        row!(f, "recall on the way", "{:.4} at its lowest", self.least_recall)?;
        row!(f, "fullest server", "{:.2} times the mean", self.largest_server)?;
        row!(f, "grown", "{}", self.grown)?;
        row!(f, "fresh import", "{}", self.fresh)?;
        row!(f, "conditions", "{}", verdict(&self.unmet))
    }
}
