//! Restores an export that has payloads or string ids. The bulk builder takes neither, so its points
//! are upserted into a new collection, which is deleted again unless all of them are saved.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{TryStreamExt, stream};
use indicatif::ProgressBar;
use trellis::files::PointExport;
use trellis_client::{Client, CollectionSettings, ImportSummary, Outcome, Point};

use crate::import::create_empty;

const BATCH_BYTES: usize = 512 << 10;
const MAX_BATCH_POINTS: usize = 1000;
const BATCHES_AT_ONCE: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long a batch may go without any of its points being saved.
const PATIENCE: Duration = Duration::from_secs(60);

pub async fn restore(
    client: &Client,
    name: &str,
    settings: CollectionSettings,
    export: PointExport,
) -> Result<ImportSummary> {
    create_empty(client, name, settings).await?;
    let (rows, progress) = (export.rows, ProgressBar::new(export.rows));
    let mut points = export.into_points();
    let batches = stream::iter(std::iter::from_fn(|| next_batch(&mut points).transpose()));
    let saving = batches
        .try_for_each_concurrent(BATCHES_AT_ONCE, |batch| save(client, name, batch, &progress));
    let saved = tokio::select! {
        saved = saving => saved,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    progress.finish_and_clear();
    if let Err(error) = saved {
        let left =
            || format!("{error:#}; `{name}` is NOT whole and could not be deleted, so delete it");
        client.delete_collection(name).await.with_context(left)?;
        return Err(error.context("nothing was imported"));
    }
    let partitions = client.collection(name).await?.partitions;
    Ok(ImportSummary { rows, partitions })
}

fn next_batch(points: &mut impl Iterator<Item = Result<Point>>) -> Result<Option<Vec<Point>>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && batch.len() < MAX_BATCH_POINTS
        && let Some(point) = points.next().transpose()?
    {
        bytes += size_of_val(&point.vector[..]) + point.payload().len();
        batch.push(point);
    }
    Ok(Some(batch).filter(|batch| !batch.is_empty()))
}

/// Nobody else writes these ids, so a point whose outcome is unknown is sent again like a refused one.
async fn save(
    client: &Client,
    name: &str,
    mut batch: Vec<Point>,
    progress: &ProgressBar,
) -> Result<()> {
    let mut last_saved_at = Instant::now();
    loop {
        let results = client.upsert(name, batch.clone()).await?;
        let mut outcomes = results.iter().map(|result| result.outcome);
        batch.retain(|_| outcomes.next() != Some(Outcome::Saved));
        progress.inc((results.len() - batch.len()) as u64);
        let Some(unsaved) = results.iter().find(|result| result.outcome != Outcome::Saved) else {
            return Ok(());
        };
        if batch.len() < results.len() {
            last_saved_at = Instant::now();
        }
        let reason = unsaved.reason.as_deref().unwrap_or_default();
        ensure!(last_saved_at.elapsed() < PATIENCE, "id {} was not saved: {reason}", unsaved.id());
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
