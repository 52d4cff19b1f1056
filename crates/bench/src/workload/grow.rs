//! Grows a collection from nothing by upserts alone, one region of the stand-in after another. The
//! measure is a bulk import of the very same vectors, asked the very same queries.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use trellis_client::{CollectionSettings, SearchRequest};
use trellis_standin::{DIM, Standin, Stream};

use super::Finding;
use super::recall::new_queries;
use super::replace::{Stage, examine, examine_fresh_import};
use crate::args::Grow;
use crate::data::{Population, Write};
use crate::load::Writer;
use crate::measure::{MIN_RECALL, row};
use crate::target::{Connection, Target};

const BATCH: usize = 100;
const CALLS: usize = 16;
/// The collection is examined this many times on the way, for the progress lines.
const LAPS: usize = 20;
const MAX_OVER_MEAN: f64 = 1.3;
const MAX_OVER_FRESH: f64 = 1.3;
/// Long enough for a cluster to notice that its collection has drifted, and to begin on it.
const QUIET: Duration = Duration::from_secs(5);

#[derive(Serialize)]
pub struct Grown {
    /// Searches for a vector that had been saved some time before, and those that were full and
    /// did not return it.
    probes: u64,
    missed: u64,
    /// The vectors on the fullest server, over the mean.
    largest_server: f64,
    grown: Stage,
    fresh: Stage,
    unmet: Vec<String>,
}

pub fn run(options: &Grow) -> Result<Grown> {
    let Grow { place, rows, .. } = options;
    let (control, started) = (Connection::shared(&place.access)?, Instant::now());
    let create =
        control.client.create_collection(&place.collection, CollectionSettings::new(DIM as u32));
    let collection = control.runtime.block_on(create)?;
    ensure!(collection.count == 0, "`{}` is not empty; delete it first", place.collection);
    let mut target =
        Target::to_fill(place, control, &collection, Population::new(place.seed, *rows));

    let ids = by_region(&target.standin(), *rows);
    let (mut probes, mut missed, mut saved) = (0, 0, 0);
    for lap in ids.chunks(ids.len().div_ceil(LAPS)) {
        let found = target.control.runtime.block_on(insert(&target, lap, &ids[..saved]))?;
        probes += found.len() as u64;
        missed += found.iter().filter(|&&found| !found).count() as u64;
        saved += lap.len();
        let (seconds, largest) = (started.elapsed().as_secs_f64(), largest_server(&target)?);
        eprintln!(
            "{seconds:>6.1} s  {saved} vectors; the fullest server has {largest:.2} times the mean"
        );
    }
    target.control.runtime.block_on(target.control.client.check(&target.name))?;
    std::thread::sleep(QUIET);

    let queries = new_queries(&mut target, options.count)?;
    let grown = examine(&mut target, options.asking, &queries, started)?;
    let largest_server = largest_server(&target)?;
    let fresh = examine_fresh_import(target, options.asking, &queries)?;
    let conditions = [
        (grown.recall() >= MIN_RECALL, "recall"),
        (largest_server <= MAX_OVER_MEAN, "even servers"),
        (grown.steps() <= MAX_OVER_FRESH * fresh.steps(), "work"),
        (grown.handoffs() <= MAX_OVER_FRESH * fresh.handoffs(), "hand-offs"),
    ];
    let unmet = conditions.iter().filter(|(is_met, _)| !is_met).map(|(_, name)| name.to_string());
    Ok(Grown { probes, missed, largest_server, unmet: unmet.collect(), grown, fresh })
}

fn by_region(standin: &Standin, rows: u64) -> Vec<u64> {
    let mut ids: Vec<u64> = (0..rows).collect();
    ids.sort_by_cached_key(|&id| standin.region_of(Stream::BASE, id));
    ids
}

/// After each batch, searches for one of the `earlier` vectors, which may be on the move. Returns
/// whether each full search found its own.
async fn insert(target: &Target, ids: &[u64], earlier: &[u64]) -> Result<Vec<bool>> {
    let client = &target.control.client;
    let writer = &Writer { target, client, write: Write::Insert };
    let batches = futures::stream::iter(ids.chunks(BATCH)).map(async |batch| {
        writer.insist_on(batch.to_vec()).await?;
        // Recent vectors are the likeliest to move, since theirs are the cells that have swollen.
        let recent = &earlier[earlier.len().saturating_sub(2 * ids.len())..];
        let id = *recent.get(batch[0] as usize % recent.len().max(1)).unwrap_or(&batch[0]);
        let answer = client.search(&target.name, SearchRequest::new(target.vectors.of(id))).await;
        let full = answer.ok().filter(|answer| !answer.partial);
        Ok(full.map(|answer| answer.hits.iter().any(|hit| hit.id == id)))
    });
    let found: Result<Vec<_>> = batches.buffer_unordered(CALLS).try_collect().await;
    Ok(found?.into_iter().flatten().collect())
}

fn largest_server(target: &Target) -> Result<f64> {
    let cluster = target.control.cluster()?;
    let own = || cluster.partitions.iter().filter(|partition| partition.collection == target.name);
    let held_by = |id| own().filter(|p| p.replicas.contains(&id)).map(|p| p.count as f64).sum();
    let held: Vec<f64> = cluster.servers.iter().map(|server| held_by(server.id)).collect();
    Ok(held.iter().copied().fold(0.0, f64::max) * held.len() as f64 / held.iter().sum::<f64>())
}

impl Finding for Grown {
    fn failure(&self) -> Option<String> {
        let missed =
            (self.missed > 0).then(|| format!("{} saved vectors were not found", self.missed));
        missed.or_else(|| self.grown.failure()).or_else(|| self.fresh.failure())
    }
}

impl Display for Grown {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        row!(f, "saved vectors sought", "{}, of which {} missed", self.probes, self.missed)?;
        row!(f, "fullest server", "{:.2} times the mean", self.largest_server)?;
        row!(f, "grown", "{}", self.grown)?;
        row!(f, "fresh import", "{}", self.fresh)?;
        match self.unmet.as_slice() {
            [] => row!(f, "conditions", "met"),
            unmet => row!(f, "conditions", "NOT met: {}", unmet.join(", ")),
        }
    }
}
