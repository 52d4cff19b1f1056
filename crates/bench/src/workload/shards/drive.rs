//! Puts one system under load, and says what its searches found and cost.

use std::fmt::{self, Display, Formatter};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use rustix::time::{ClockId, clock_gettime};
use trellis_standin::DIM;

use super::system::{Found, Setting, Sharding, System};
use super::{KNOWN, UNKNOWN};
use crate::load::{Clock, open_loop, poisson};
use crate::target::Connection;

/// While they last, one search in this many is of a query whose neighbours are known.
const SEARCHES_PER_SCORED: usize = 3;

pub struct Questions {
    vectors: Vec<f32>,
    truth: Vec<Vec<u64>>,
    next_unknown: AtomicUsize,
}

impl Questions {
    pub fn new(vectors: Vec<f32>, truth: Vec<Vec<u64>>) -> Self {
        Self { vectors, truth, next_unknown: 0.into() }
    }

    fn vector(&self, number: usize) -> &[f32] {
        &self.vectors[number * DIM..][..DIM]
    }

    fn recall(&self, number: usize, found: &Found, k: u32) -> Option<f64> {
        let truth = &self.truth.get(number)?[..k as usize];
        Some(found.ids.iter().filter(|id| truth.contains(id)).count() as f64 / f64::from(k))
    }
}

#[derive(Clone, Copy)]
pub enum Load {
    FlatOut,
    Open { per_s: f64 },
}

struct Note {
    due: Duration,
    ended: Duration,
    recall: Option<f64>,
    found: Found,
}

pub struct Outcome {
    pub per_s: f64,
    recall: f64,
    failed: usize,
    /// For each search: the servers' CPU, the client's, reads, expansions and servers visited.
    costs: [f64; 5],
    p99: Duration,
}

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { per_s, recall, failed, costs: [servers, client, reads, steps, turns], p99 } =
            self;
        write!(f, "{per_s:.0}/s r{recall:.4} {servers:.0}+{client:.0}us {reads:.1}rd ")?;
        write!(f, "{steps:.0}st {turns:.2}sv p99 {p99:.1?} f{failed}")
    }
}

impl System {
    pub fn prime(&self, questions: &Questions, span: Duration) -> Result<()> {
        let setting = Setting { beam: Some(64), ..self.sharding.ways(10)[0] };
        self.measure(questions, setting, Load::FlatOut, span).map(drop)
    }

    /// Over the queries that are for tuning.
    pub fn recall(&self, questions: &Questions, setting: Setting) -> Result<f64> {
        // Among a hundred results, chance counts for less.
        let count = if setting.k > 10 { KNOWN / 2 } else { KNOWN };
        let next = AtomicUsize::new(0);
        let pick = || Some(next.fetch_add(1, Relaxed)).filter(|&number| number < count);
        let notes =
            self.drive(questions, setting, Load::FlatOut, Clock::start(), Duration::MAX, &pick)?;
        Ok(mean(notes.iter().filter_map(|note| note.recall)))
    }

    pub fn measure(
        &self,
        questions: &Questions,
        setting: Setting,
        load: Load,
        span: Duration,
    ) -> Result<Outcome> {
        let (clock, next, warm_up) = (Clock::start(), AtomicUsize::new(0), span / 4);
        let pick = || {
            let turn = next.fetch_add(1, Relaxed);
            Some(match turn / SEARCHES_PER_SCORED {
                scored if turn.is_multiple_of(SEARCHES_PER_SCORED) && scored < KNOWN => {
                    KNOWN + scored
                }
                _ => 2 * KNOWN + questions.next_unknown.fetch_add(1, Relaxed) % UNKNOWN,
            })
        };
        let read_at = |time: Duration| {
            thread::sleep(time.saturating_sub(clock.now()));
            let servers = self.control.cluster()?.servers;
            let own: Duration = clock_gettime(ClockId::ProcessCPUTime).try_into()?;
            let cpu_us = servers.iter().map(|server| server.cpu_seconds * 1e6).sum();
            let reads = servers.iter().map(|server| server.reads as f64).sum();
            anyhow::Ok((clock.now(), [cpu_us, own.as_secs_f64() * 1e6, reads]))
        };
        let end = 2 * warm_up + span;
        let (notes, first, last) = thread::scope(|scope| {
            let driver = scope.spawn(|| self.drive(questions, setting, load, clock, end, &pick));
            let (first, last) = (read_at(warm_up), read_at(warm_up + span));
            (driver.join().expect("no thread panics"), first, last)
        });
        let (notes, (began, before), (ended, after)) = (notes?, first?, last?);
        let within: Vec<_> = notes.iter().filter(|n| (began..ended).contains(&n.ended)).collect();
        let failed = within.iter().filter(|note| note.found.failed).count();
        let full = (within.len() - failed) as f64;
        let mut latencies: Vec<_> = within.iter().map(|note| note.ended - note.due).collect();
        latencies.sort();
        let [servers, client, reads] = [0, 1, 2].map(|at| (after[at] - before[at]) / full);
        let steps = mean(within.iter().map(|note| note.found.steps.into()));
        let turns = mean(within.iter().map(|note| note.found.turns.into()));
        Ok(Outcome {
            per_s: full / (ended - began).as_secs_f64(),
            recall: mean(notes.iter().filter_map(|note| note.recall)),
            failed,
            costs: [servers, client, reads, steps, turns],
            p99: latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default(),
        })
    }

    fn drive(
        &self,
        questions: &Questions,
        setting: Setting,
        load: Load,
        clock: Clock,
        end: Duration,
        pick: &(impl Fn() -> Option<usize> + Sync),
    ) -> Result<Vec<Note>> {
        let in_flight_per_thread = match (self.sharding, setting.k) {
            (Sharding::Random, 10) => 32,
            (Sharding::Random, _) => 16,
            (_, 10) => 64,
            _ => 32,
        };
        let drive_thread = async |seed: u64, Connection { client, .. }: &Connection| {
            let ask = |number: usize, due| async move {
                let mut found = self.search(client, questions.vector(number), setting).await;
                let recall = questions.recall(number, &found, setting.k);
                found.ids = Vec::new();
                Note { due, ended: clock.now(), recall, found }
            };
            match load {
                Load::FlatOut => {
                    let numbers = std::iter::from_fn(pick).take_while(|_| clock.now() < end);
                    let searches = futures::stream::iter(numbers.map(|n| ask(n, clock.now())));
                    Ok(searches.buffer_unordered(in_flight_per_thread).collect().await)
                }
                Load::Open { per_s } => {
                    let mut notes = Vec::new();
                    let schedule = poisson(per_s / self.threads.len() as f64, end, seed);
                    let ask = |due| ask(pick().expect("they never run out"), due);
                    open_loop(clock, schedule, ask, |note| notes.push(note)).await?;
                    anyhow::Ok(notes)
                }
            }
        };
        let drive_thread = &drive_thread;
        thread::scope(|scope| {
            let threads: Vec<_> = (0..)
                .zip(&self.threads)
                .map(|(seed, one)| {
                    scope.spawn(move || one.runtime.block_on(drive_thread(seed, one)))
                })
                .collect();
            let mut notes = Vec::new();
            for thread in threads {
                notes.extend(thread.join().expect("no thread panics")?);
            }
            Ok(notes)
        })
    }
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}
