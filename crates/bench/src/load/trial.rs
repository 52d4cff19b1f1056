//! One trial: its settings, and the threads that carry it out.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join;
use serde::{Deserialize, Serialize};
use trellis_client::Client;

use super::assistant::Connection;
use super::changes;
use super::pace::poisson;
use super::searches::{Searches, connect_threads};
use super::writes::Writer;
use crate::answers::WriteHistory;
use crate::args::{Asking, JobArgs};
use crate::data::{Queries, WriteKind};
use crate::measure::{Monitor, Observed, P99_UNDER_MS, WriteTally};
use crate::target::{BenchClient, Target};

/// The rate of searches for each sending thread. It keeps the thread about a third idle, so that
/// searches seldom queue in the generator. More threads would send smaller batches, at a higher cost.
const SEARCHES_PER_THREAD_S: f64 = 17_000.0;
const IN_FLIGHT_PER_THREAD: u64 = 128;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pace {
    /// An open loop: searches leave on a schedule. Only an open loop shows the latency that users
    /// would see.
    Open { per_s: f64 },
    /// A closed loop: each reply lets the next search go.
    Closed { in_flight: u64 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trial {
    pub pace: Pace,
    pub asking: Asking,
    pub inserts_per_s: f64,
    pub deletes_per_s: f64,
    pub changes_per_s: f64,
    pub write_batch: u64,
    pub warm_up: Duration,
    /// How long the trial lasts after the warm-up. It ends sooner if it runs out of queries or is
    /// stopped.
    pub duration: Duration,
    /// How many searches to keep for scoring.
    pub samples: u64,
    pub p99_under_ms: f64,
    /// How many processes share the searches.
    pub generators: u64,
}

/// What the threads of a trial share while it runs.
pub struct RunningTrial<'a> {
    pub trial: &'a Trial,
    pub target: &'a Target,
    pub history: &'a WriteHistory,
    pub began: Instant,
    pub unanswered_writes: AtomicU64,
    pub stop: &'a AtomicBool,
}

impl Trial {
    /// A trial of the main job, which is searches mixed with inserts and deletes, at `per_s`
    /// searches a second.
    pub fn of_job(job: &JobArgs, per_s: f64, duration: Duration) -> Self {
        Self {
            pace: Pace::Open { per_s },
            asking: job.asking,
            inserts_per_s: per_s * job.insert_share,
            deletes_per_s: per_s * job.delete_share,
            changes_per_s: per_s * job.change_share,
            write_batch: job.write_batch,
            warm_up: job.warm_up,
            duration,
            samples: job.samples.unwrap_or((50 * duration.as_secs()).max(5000)),
            p99_under_ms: job.p99_ms,
            generators: 1,
        }
    }

    /// Asks every query of a list once, keeps them all for scoring, and writes nothing.
    pub fn of_list(asking: Asking, queries: &Queries, in_flight: u64) -> Self {
        Self {
            pace: Pace::Closed { in_flight },
            asking,
            inserts_per_s: 0.0,
            deletes_per_s: 0.0,
            changes_per_s: 0.0,
            write_batch: 1,
            warm_up: Duration::ZERO,
            duration: Duration::MAX,
            samples: queries.count(),
            p99_under_ms: P99_UNDER_MS,
            generators: 1,
        }
    }

    pub fn end(&self) -> Duration {
        self.warm_up + self.duration
    }

    /// When each call of one kind of write is due.
    pub fn writes(&self, write: WriteKind) -> impl Iterator<Item = Duration> + use<> {
        let (per_s, seed) = match write {
            WriteKind::Insert => (self.inserts_per_s, u64::MAX),
            WriteKind::Delete => (self.deletes_per_s, u64::MAX - 1),
        };
        poisson(per_s / self.write_batch as f64, self.end(), seed)
    }

    pub fn run(&self, target: &mut Target, queries: &Queries) -> Result<Observed> {
        self.run_until(&AtomicBool::new(false), target, queries)
    }

    /// Runs the trial to its end, or until `stop` is set. The target must have no owed writes: see
    /// [`Target::catch_up`].
    pub fn run_until(
        &self,
        stop: &AtomicBool,
        target: &mut Target,
        queries: &Queries,
    ) -> Result<Observed> {
        ensure!(
            self.asking.filter.is_none() && self.changes_per_s == 0.0
                || target.population.has_payloads,
            "--filter or --change-share needs a collection from `trellis bench load --payloads`, and its --state"
        );
        let history = self.blank_history(target)?;
        let writing = BenchClient::for_one_thread(&target.access)?;
        let searching = connect_threads(self, &target.access, &target.name)?;
        let mut assistants = Connection::assign_all(target, self, queries)?;
        let mut monitor = Monitor::start(target)?;

        assistants.iter_mut().try_for_each(Connection::signal)?;
        let began = Instant::now();
        let unanswered_writes = AtomicU64::new(0);
        if let Pace::Open { .. } = self.pace {
            // `scripts/outage` times its fault from this line.
            eprintln!("sending {}", self.pace);
        }
        let run = &RunningTrial {
            trial: self,
            target,
            history: &history,
            began,
            unanswered_writes,
            stop,
        };
        let searches = Searches {
            trial: self,
            collection: &target.name,
            queries,
            history: Some(&history),
            began,
            stop,
            generator: 0,
        };
        let (searches, writes, elapsed) = thread::scope(|scope| {
            let (runtime, client) = (&writing.runtime, &writing.client);
            let write_all = || try_join(write_both(run, client), changes::drive(run, client));
            let writer = scope.spawn(move || runtime.block_on(write_all()));
            let searcher = scope.spawn(|| searches.drive(&searching));
            let writes_are_over = || writer.is_finished() || began.elapsed() >= self.end();
            let elapsed = monitor.watch(run, || searcher.is_finished() && writes_are_over());
            (join(searcher), join(writer), elapsed)
        });

        let ([(inserts, inserts_end), (deletes, deletes_end)], changes) = writes?;
        for (write, end) in [(WriteKind::Insert, inserts_end), (WriteKind::Delete, deletes_end)] {
            let progress = target.population.progress_mut(write);
            progress.next = end;
            progress.owed = history.unsaved(write, end);
        }
        target.save(&target.population)?;
        let mut searches = searches?;
        for mut assistant in assistants {
            searches = searches.merge(assistant.receive()?);
        }
        let measured = elapsed.min(self.end()).saturating_sub(self.warm_up);
        Ok(Observed {
            trial: *self,
            measured,
            searches,
            inserts,
            deletes,
            changes,
            monitor,
            history,
        })
    }

    fn blank_history(&self, target: &Target) -> Result<WriteHistory> {
        let [inserts, deletes] =
            WriteKind::BOTH.map(|write| self.writes(write).count() as u64 * self.write_batch);
        let population = &target.population;
        let [inserted, deleted] = WriteKind::BOTH.map(|write| population.progress(write).next);
        ensure!(
            population.can_reach(inserted + inserts, deleted + deletes),
            "deletes would run out of ids; insert more, delete less or load a larger collection"
        );
        Ok(WriteHistory::new(population.clone(), inserts, deletes))
    }

    /// How many threads each generator searches with.
    pub fn threads(&self) -> u64 {
        let chosen = self.asking.threads.map(u64::from);
        match self.pace {
            Pace::Open { per_s } => {
                let own_per_s = per_s / self.generators as f64;
                chosen.unwrap_or((own_per_s / SEARCHES_PER_THREAD_S).ceil().max(1.0) as u64)
            }
            Pace::Closed { in_flight } => {
                let own = (in_flight / self.generators).max(1);
                chosen.unwrap_or(own.div_ceil(IN_FLIGHT_PER_THREAD)).min(own)
            }
        }
    }
}

async fn write_both(run: &RunningTrial<'_>, client: &Client) -> Result<[(WriteTally, u64); 2]> {
    let reserved = RefCell::new(run.target.population.clone());
    let writer = |write| Writer { target: run.target, client, write };
    let [inserts, deletes] = WriteKind::BOTH.map(writer);
    Ok(futures::try_join!(inserts.drive(run, &reserved), deletes.drive(run, &reserved))?.into())
}

pub fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
