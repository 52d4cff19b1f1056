//! One generator's share of a trial's searches: sending each, checking its reply and counting it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::StreamExt;
use trellis_client::{Access, Client, SearchRequest};

use super::pace::{NAP_FROM_PER_S, napping_loop, open_loop, poisson, probe_lag};
use super::trial::{Pace, Trial, join};
use crate::answers::{Sample, SearchSpan, WriteHistory, check, check_order};
use crate::data::Queries;
use crate::measure::{Ending, SearchTally};
use crate::target::BenchClient;

pub struct Searches<'a> {
    pub trial: &'a Trial,
    pub collection: &'a str,
    pub queries: &'a Queries,
    /// The history of writes. Only the principal generator, which makes the writes, has one.
    pub history: Option<&'a WriteHistory>,
    pub began: Instant,
    pub stop: &'a AtomicBool,
    /// Which of the trial's generators this is.
    pub generator: u64,
}

/// So many threads share a client, so that its packets carry more searches each.
const THREADS_PER_CLIENT: u64 = 3;

/// The clients of a generator's search threads. They share one router.
pub fn connect_threads(
    trial: &Trial,
    access: &Access,
    collection: &str,
) -> Result<Vec<BenchClient>> {
    let mut connections = Vec::new();
    for _ in 0..trial.threads().div_ceil(THREADS_PER_CLIENT) {
        connections.push(BenchClient::with_own_thread(access, connections.first())?);
    }
    for BenchClient { client, runtime } in &connections {
        runtime.block_on(client.prepare(collection))?;
    }
    Ok(connections)
}

impl Searches<'_> {
    /// Runs the threads, and returns when all have ended.
    pub fn drive(&self, connections: &[BenchClient]) -> Result<SearchTally> {
        let first = self.generator * self.trial.threads();
        let tallies: Result<Vec<_>> = thread::scope(|scope| {
            let mut threads = Vec::new();
            let numbers = first..first + self.trial.threads();
            for (thread, BenchClient { client, .. }) in numbers.zip(connections.iter().cycle()) {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let drive = move || runtime.block_on(self.drive_thread(client, thread));
                threads.push(
                    thread::Builder::new().name("searches".into()).spawn_scoped(scope, drive)?,
                );
            }
            threads.into_iter().map(join).collect()
        });
        Ok(tallies?.into_iter().reduce(SearchTally::merge).expect("a thread or more"))
    }

    /// Sends one thread's share of the searches. `thread` is its number among the threads of all
    /// generators.
    async fn drive_thread(&self, client: &Client, thread: u64) -> Result<SearchTally> {
        let Self { trial, queries, began, stop, .. } = self;
        let threads = trial.generators * trial.threads();
        let deadline = trial.asking.deadline();
        let samples = trial.samples.div_ceil(trial.threads());
        let mut tally =
            SearchTally::new(trial.warm_up, deadline, trial.p99_under_ms, samples as usize, thread);
        let mut numbers = (thread..queries.count()).step_by(threads as usize);
        let goes_on = || !stop.load(Ordering::Relaxed);
        let (stop_probe, stopped) = tokio::sync::oneshot::channel();
        let probe = tokio::spawn(probe_lag(*began + trial.warm_up, stopped));
        match trial.pace {
            Pace::Open { per_s } => {
                let schedule = poisson(per_s / threads as f64, trial.end(), thread);
                let search = |due| {
                    let number = numbers.next().expect("open loops have endless queries");
                    self.search(client, number, due)
                };
                let record = |(sample, ending)| tally.record(sample, ending);
                let schedule = schedule.take_while(|_| goes_on());
                match per_s / threads as f64 >= NAP_FROM_PER_S {
                    true => napping_loop(*began, schedule, search, record).await,
                    false => open_loop(*began, schedule, search, record).await?,
                }
            }
            Pace::Closed { in_flight } => {
                let searches = numbers
                    .map(|number| (number, began.elapsed()))
                    .take_while(|&(_, now)| now < trial.end() && goes_on())
                    .map(|(number, now)| self.search(client, number, now));
                let share = ((in_flight + thread) / threads).max(1);
                let mut searches = futures::stream::iter(searches).buffer_unordered(share as usize);
                while let Some((sample, ending)) = searches.next().await {
                    tally.record(sample, ending);
                }
            }
        }
        drop(stop_probe);
        tally.loop_lag = probe.await??;
        Ok(tally)
    }

    async fn search(&self, client: &Client, number: u64, due: Duration) -> (Sample, Ending) {
        let Self { trial, collection, queries, history, began, .. } = self;
        let asking = trial.asking;
        let too_late = due + asking.deadline();
        let failed = |span, reason| {
            (Sample { number, due, span, hits: Vec::new() }, Ending::Failed { reason })
        };
        // A search that is already past its deadline is not sent, so that a generator that has
        // fallen behind can catch up.
        let now = began.elapsed();
        if now > too_late {
            return failed(SearchSpan { sent: now, answered: now }, "generator_behind");
        }
        let filter = asking.filter.and_then(|shape| Some(shape.of_search(number)?.json()));
        let request =
            SearchRequest { trace: true, filter, ..asking.request(queries.get(number, due)) };
        let sent = began.elapsed();
        let result = client.search(collection, request).await;
        let span = SearchSpan { sent, answered: began.elapsed() };
        trellis_types::knobs::hist(0, span.answered - due);
        trellis_types::knobs::time(5, sent - due);
        if let Ok(reply) = &result {
            let trace = reply.trace.as_ref().unwrap();
            trellis_types::knobs::time(10, Duration::from_millis(trace.servers.len().saturating_sub(1) as u64));
            if trace.servers.len() < 2 { trellis_types::knobs::hist(2, span.answered - due); }
            if reply.partial { trellis_types::knobs::time(11, Duration::from_secs(1)); }
            if reply.partial && trellis_types::knobs::k(20, 0) > 0 || span.answered - due > trellis_types::knobs::us(21, 9999999) { eprintln!("SLOW {:?} {trace:?}", span.answered - due); }
        }
        let reply = match result {
            Ok(reply) => reply,
            Err(error) => return failed(span, error.code.name()),
        };
        let checked = match history {
            Some(history) => check(&reply.hits, asking.k as usize, span, history),
            None => check_order(&reply.hits, asking.k as usize),
        };
        match checked {
            Err(breach) => (Sample { number, due, span, hits: Vec::new() }, Ending::Wrong(breach)),
            Ok(()) if span.answered > too_late => failed(span, "late"),
            Ok(()) => (
                Sample { number, due, span, hits: reply.hits },
                Ending::Replied { partial: reply.partial, trace: reply.trace.unwrap_or_default() },
            ),
        }
    }
}
