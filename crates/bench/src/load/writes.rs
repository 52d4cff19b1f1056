//! Inserts and deletes: on a trial's schedule, or as fast as the cluster will take them.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use trellis_client::{Client, Outcome, Point, WriteResult, resend_refused};

use super::pace::open_loop;
use super::trial::RunningTrial;
use crate::data::{Population, WriteKind, catalogue};
use crate::measure::WriteTally;
use crate::target::Target;

/// The most calls of one kind of write in flight. Beyond that, a scheduled call counts as refused
/// and is not sent.
pub const MAX_CALLS: usize = 4096;
/// Writes are reserved in the state file before they are sent, up to this many at a time.
const RESERVATION: u64 = 10_000;

const BULK_BATCH: u64 = 200;
const BULK_CALLS: usize = 16;
const BULK_PATIENCE: Duration = Duration::from_secs(120);

/// Makes one kind of write.
pub struct Writer<'a> {
    pub target: &'a Target,
    pub client: &'a Client,
    pub write: WriteKind,
}

impl Writer<'_> {
    /// Makes the trial's writes, once each. Returns their tally, and the number of the next write.
    ///
    /// No write is retried, since that would add to an overload. `reserved` is the population in
    /// the state file, which runs ahead of the writes. If the process is killed, the next run
    /// repeats every write that may have been sent.
    pub async fn drive(
        &self,
        run: &RunningTrial<'_>,
        reserved: &RefCell<Population>,
    ) -> Result<(WriteTally, u64)> {
        let mut next = self.target.population.progress(self.write).next;
        let mut tally = WriteTally::new(run.trial.warm_up);
        let mut file_error = None;
        let calls = &Cell::new(0);
        let request = |due| {
            let numbers = next..next + run.trial.write_batch;
            next = numbers.end;
            if let Err(error) = self.reserve(&mut reserved.borrow_mut(), next) {
                file_error = Some(error);
            }
            async move { (due, self.send_once(run, numbers, calls).await, run.began.elapsed()) }
        };
        let schedule = run.trial.writes(self.write).take_while(|_| !run.stop.load(Relaxed));
        let record = |(due, outcomes, now): (_, Vec<_>, _)| tally.record(due, now, &outcomes);
        open_loop(run.began, schedule, request, record).await?;
        file_error.map_or(Ok((tally, next)), Err)
    }

    fn reserve(&self, reserved: &mut Population, end: u64) -> Result<()> {
        let progress = reserved.progress_mut(self.write);
        if end <= progress.next {
            return Ok(());
        }
        progress.owe_up_to(end + RESERVATION.min(self.target.population.live() / 100));
        self.target.save(reserved)
    }

    async fn send_once(
        &self,
        run: &RunningTrial<'_>,
        numbers: Range<u64>,
        calls: &Cell<usize>,
    ) -> Vec<Outcome> {
        let RunningTrial { history, began, unanswered_writes, .. } = run;
        let ids = self.ids(numbers.clone());
        let count = ids.len();
        let overtakes_insert = self.write == WriteKind::Delete
            && !ids.iter().all(|&id| history.is_saved(WriteKind::Insert, id));
        if overtakes_insert || calls.get() >= MAX_CALLS {
            return vec![Outcome::Refused; count];
        }
        calls.update(|calls| calls + 1);
        unanswered_writes.fetch_add(count as u64, Relaxed);
        numbers.clone().for_each(|number| history.note_sent(self.write, number, began.elapsed()));
        let outcomes: Vec<_> = match self.send(ids).await {
            Ok(results) => results.iter().map(|result| result.outcome).collect(),
            Err(_) => vec![Outcome::Refused; count],
        };
        for (number, _) in numbers.zip(&outcomes).filter(|item| *item.1 == Outcome::Saved) {
            history.note_saved(self.write, number, began.elapsed());
        }
        unanswered_writes.fetch_sub(count as u64, Relaxed);
        calls.update(|calls| calls - 1);
        outcomes
    }

    /// Makes the writes that are owed, repeating those that are refused.
    pub async fn insist(&self) -> Result<()> {
        let owed = &self.target.population.progress(self.write).owed;
        futures::stream::iter(full_batches(owed))
            .map(Ok)
            .try_for_each_concurrent(BULK_CALLS, |numbers| self.insist_on(self.ids(numbers)))
            .await
    }

    pub async fn insist_on(&self, ids: Vec<u64>) -> Result<()> {
        let unsaved = resend_refused(ids, BULK_PATIENCE, async |ids| self.send(ids).await).await?;
        let Some(WriteResult { id, reason, .. }) = unsaved.first() else { return Ok(()) };
        bail!("cannot write id {id}: {}", reason.as_deref().unwrap_or("no reason given"))
    }

    fn ids(&self, numbers: impl IntoIterator<Item = u64>) -> Vec<u64> {
        numbers.into_iter().map(|number| self.target.population.id_of(self.write, number)).collect()
    }

    async fn send(&self, ids: Vec<u64>) -> Result<Vec<WriteResult>> {
        let Target { name, vectors, .. } = self.target;
        let results = match self.write {
            WriteKind::Insert => {
                let standin = self.target.population.has_payloads.then(|| self.target.standin());
                let point = |&id: &u64| Point {
                    payload: standin.as_ref().map(|standin| catalogue::payload(standin, id)),
                    ..Point::new(id, vectors.of(id))
                };
                let points = ids.iter().map(point).collect();
                self.client.upsert(name, points).await?
            }
            WriteKind::Delete => self.client.delete(name, ids.clone()).await?,
        };
        ensure!(results.iter().map(|result| result.id).eq(ids), "results do not match the request");
        Ok(results)
    }
}

/// The writes that an overload has left unsaved are scattered, so a batch takes from many ranges.
fn full_batches(owed: &[Range<u64>]) -> impl Iterator<Item = Vec<u64>> {
    let mut numbers = owed.iter().cloned().flatten();
    let next = move || Vec::from_iter(numbers.by_ref().take(BULK_BATCH as usize));
    std::iter::repeat_with(next).take_while(|batch| !batch.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_writes_are_repeated_in_full_batches() {
        let owed = Vec::from_iter((0..450).map(|nth| 7 * nth..7 * nth + 1));
        let batches = Vec::from_iter(full_batches(&owed));
        assert_eq!(Vec::from_iter(batches.iter().map(Vec::len)), [200, 200, 50]);
        assert!(batches.concat().into_iter().eq((0..450).map(|nth| 7 * nth)));
    }
}
