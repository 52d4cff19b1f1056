//! Writes rows by upserts, as fast as the cluster's searches can bear.

use std::cell::Cell;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use trellis::files::{GoodRows, point_bytes};
use trellis_client::{
    Client, Collection, Error, ImportSummary, Outcome, Point, RowSource, WriteResult,
    resend_refused, resend_versioned,
};

use crate::interruption::interruption;

/// Batches are small, since a server takes each in on a thread that also searches.
const BATCH_BYTES: usize = 64 << 10;
const MAX_BATCHES_AT_ONCE: usize = 16;
/// A batch that takes longer shows that too many share the link.
const SLOW_BATCH: Duration = Duration::from_secs(2);
const PACE_INTERVAL: Duration = Duration::from_millis(500);
/// A search is slow from this bucket of a server's `latency_counts` on, which is over 8 ms.
const FIRST_SLOW_BUCKET: usize = 13;
/// How long a batch may go without any of its points being saved.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// What a row does to the point with its id.
#[derive(Clone, Copy)]
pub enum Meeting {
    Replace,
    /// The point keeps the members of its payload that the row lacks.
    Merge,
    /// The row's version covers the whole payload, but no member is removed.
    Spare,
    /// The row gives way to whatever has been written or deleted since this fill began.
    Yield(u64),
}

/// That, for the rows without a version and for those with one.
#[derive(Clone, Copy)]
pub struct Meetings {
    pub unversioned: Meeting,
    pub versioned: Meeting,
}

/// How a collection is named, so that no row reaches another of that name.
pub fn reference(collection: &Collection) -> String {
    format!("{}@{}", collection.name, collection.id)
}

pub async fn append(
    client: &Client,
    collection: &Collection,
    (rows, batches): (u64, impl Stream<Item = Result<Vec<Point>>>),
    meetings: Meetings,
    progress: &ProgressBar,
) -> Result<ImportSummary> {
    let name = &reference(collection);
    progress.set_length(rows);
    let (window, interrupted) = (Cell::new(1), interruption()?);
    let stale = &Cell::new(0);
    let saving =
        save_all(batches, &window, |batch| save(client, name, batch, meetings, (progress, stale)));
    let saved = tokio::select! {
        saved = saving => saved,
        never = pace(client, &window) => never,
        () = interrupted => Err(anyhow!("interrupted, and rows that were on their way may still take effect")),
    };
    let remedy = match meetings.unversioned {
        Meeting::Yield(_) => {
            "with --append the import would write every row anew, even over what clients have written or deleted \
             meanwhile; if they have, import into a new collection instead"
        }
        _ => "to write every row anew, run the import again, with --append",
    };
    saved.with_context(|| {
        format!("only {} of {rows} rows are known to be saved; {remedy}", progress.position())
    })?;
    if stale.get() > 0 {
        progress.suspend(|| eprintln!("Stale rows that changed nothing: {}", stale.get()));
    }
    Ok(ImportSummary {
        rows: rows - stale.get(),
        partitions: client.collection(name).await?.partitions,
    })
}

/// Upserts the rows of a collection that is still hidden. An upsert whose outcome is unknown is not repeated,
/// even with a version: its first copy could take effect after publishing, and undo a client's write.
pub async fn fill(
    client: &Client,
    reference: &str,
    batches: impl Stream<Item = Result<Vec<Point>>>,
    progress: &ProgressBar,
) -> Result<()> {
    let save = async |batch: Vec<Point>| {
        let rows = batch.len() as u64;
        let upsert = async |points| client.upsert(reference, points).await;
        if let Some(first) = resend_refused(batch, PATIENCE, upsert).await?.first() {
            let reason = first.reason.as_deref().unwrap_or_default();
            let message = format!("id {} was not saved: {reason}", first.id());
            bail!(if first.code.is_some() {
                Error::invalid(message)
            } else {
                Error::unavailable(message)
            });
        }
        progress.inc(rows);
        Ok(Vec::new())
    };
    let window = Cell::new(1);
    tokio::select! {
        saved = save_all(batches, &window, save) => saved,
        never = pace(client, &window) => never,
    }
}

/// All of the rows, in batches that are fit to send.
pub fn batches(source: &Arc<GoodRows>) -> impl Stream<Item = Result<Vec<Point>>> + use<> {
    batches_of(source.clone(), GoodRows::points)
}

/// The same, of any source whose `points` can be read.
pub fn batches_of<S: RowSource + 'static>(
    source: Arc<S>,
    points: fn(&S, Range<u64>) -> Result<Vec<Point>>,
) -> impl Stream<Item = Result<Vec<Point>>> {
    let (rows, step) = (source.len(), source.batch_rows().max(1));
    let read = move |start: u64| {
        let (source, range) = (source.clone(), start..rows.min(start + step));
        async move {
            let mut points =
                tokio::task::spawn_blocking(move || points(&source, range)).await??.into_iter();
            anyhow::Ok(stream::iter(
                std::iter::from_fn(move || next_batch(&mut points)).map(anyhow::Ok),
            ))
        }
    };
    stream::iter((0..rows).step_by(step as usize)).map(read).buffered(2).try_flatten()
}

/// After any failure, the batches in flight are waited for, so that their outcomes are known.
async fn save_all<F: Future<Output = Result<Vec<WriteResult>>>>(
    batches: impl Stream<Item = Result<Vec<Point>>>,
    window: &Cell<usize>,
    save: impl Fn(Vec<Point>) -> F,
) -> Result<()> {
    let link_carries = Cell::new(2);
    let save = async |batch| {
        let (began, results) = (Instant::now(), save(batch).await);
        let is_slow = began.elapsed() > SLOW_BATCH;
        let next = if is_slow { link_carries.get() / 2 } else { link_carries.get() + 1 };
        link_carries.set(usize::clamp(next, 1, MAX_BATCHES_AT_ONCE));
        results
    };
    let (mut batches, mut in_flight) = (pin!(batches.fuse()), FuturesUnordered::new());
    let (mut unsaved, mut failure) = (Vec::new(), None);
    loop {
        let has_room = in_flight.len() < window.get().min(link_carries.get());
        let may_send = failure.is_none() && unsaved.is_empty() && has_room;
        let step = tokio::select! {
            Some(batch) = batches.next(), if may_send => batch.map(|batch| in_flight.push(save(batch))),
            Some(results) = in_flight.next() => results.map(|results| unsaved.extend(results)),
            else => break,
        };
        failure = failure.or(step.err());
    }
    match failure {
        Some(failure) => all_saved(&unsaved).context(format!("{failure:#}")).and(Err(failure)),
        None => all_saved(&unsaved),
    }
}

/// Halves the number of batches in flight while over 1% of searches are slow, and otherwise raises it.
async fn pace(client: &Client, window: &Cell<usize>) -> ! {
    let mut last = None;
    loop {
        let mut now = [0_u64; 2];
        for server in client.cluster().await.map(|status| status.servers).unwrap_or_default() {
            for (bucket, count) in server.latency_counts.into_iter().enumerate() {
                now[usize::from(bucket >= FIRST_SLOW_BUCKET)] += count;
            }
        }
        if let Some(last) = last.replace(now) {
            let wanted = match [0, 1].map(|kind| now[kind].saturating_sub(last[kind])) {
                [quick, slow] if slow > 1 && 100 * slow > quick => window.get() / 2,
                [quick, _] if quick >= 100 => window.get() + 1,
                _ => window.get() * 4,
            };
            window.set(wanted.clamp(1, MAX_BATCHES_AT_ONCE));
        }
        tokio::time::sleep(PACE_INTERVAL).await;
    }
}

pub fn next_batch(points: &mut impl Iterator<Item = Point>) -> Option<Vec<Point>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(point) = points.next()
    {
        bytes += point_bytes(&point);
        batch.push(point);
    }
    Some(batch).filter(|batch| !batch.is_empty())
}

/// Returns the results of the points that are not known to be saved or `stale`.
async fn save(
    client: &Client,
    name: &str,
    batch: Vec<Point>,
    meetings: Meetings,
    (progress, stale): (&ProgressBar, &Cell<u64>),
) -> Result<Vec<WriteResult>> {
    let upsert = async |points, meeting| {
        let results = match meeting {
            Meeting::Replace => client.upsert(name, points).await?,
            Meeting::Merge => client.merge(name, points).await?,
            Meeting::Spare => client.upsert_rows(name, points, None, true).await?,
            Meeting::Yield(fill) => client.upsert_rows(name, points, Some(fill), false).await?,
        };
        progress.inc(results.iter().filter(|one| one.is_done()).count() as u64);
        stale.update(|count| count + results.iter().filter(|one| one.is_stale()).count() as u64);
        anyhow::Ok(results)
    };
    let (versioned, plain): (Vec<_>, _) = batch.into_iter().partition(|row| row.version.is_some());
    let mut unsaved = Vec::new();
    if !plain.is_empty() {
        unsaved =
            resend_refused(plain, PATIENCE, async |rows| upsert(rows, meetings.unversioned).await)
                .await?;
    }
    if !versioned.is_empty() {
        let upsert = async |rows| upsert(rows, meetings.versioned).await;
        unsaved.extend(resend_versioned(versioned, PATIENCE, upsert).await?);
    }
    Ok(unsaved)
}

/// Fails unless `unsaved` is empty, and names every id whose row may still take effect.
fn all_saved(unsaved: &[WriteResult]) -> Result<()> {
    let unknown = Vec::from_iter(unsaved.iter().filter(|one| one.outcome == Outcome::Unknown));
    let Some(first) = unknown.first().copied().or(unsaved.first()) else { return Ok(()) };
    let reason = first.reason.as_deref().unwrap_or_default();
    ensure!(!unknown.is_empty(), "id {} was not saved: {reason}", first.id());
    let ids = Vec::from_iter(unknown.iter().map(|one| one.id().to_string())).join(" ");
    bail!(
        "{reason}; the rows with these ids may still take effect, once, even after a later write: {ids}"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failure_waits_for_the_batches_in_flight_and_names_their_unknown_rows() {
        let batch = |id: u64| Ok(vec![Point::new(id, vec![0.0])]);
        for second in [batch(2), Err(anyhow!("broken"))] {
            let save = async |batch: Vec<Point>| {
                ensure!(batch[0].id == 1, "broken");
                tokio::time::sleep(Duration::from_millis(10)).await;
                Ok(vec![serde_json::from_str(r#"{"id": 1, "outcome": "unknown"}"#)?])
            };
            let ended = save_all(stream::iter([batch(1), second]), &Cell::new(2), save).await;
            let said = format!("{:#}", ended.unwrap_err());
            assert!(said.starts_with("broken") && said.ends_with("later write: 1"), "{said}");
        }
    }
}
