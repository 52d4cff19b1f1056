//! The costly parts of a visit, as *jobs* that any of a server's threads can do.
//!
//! A job has its baton, and needs nothing of its engine. It runs one slice of the walk, and if that
//! is the last it measures the records that are cached. So an engine that
//! [lends](crate::Engine::lending) its jobs keeps only the scheduling and the messages.

use std::time::Duration;

use trellis_types::Moment;

use crate::ThreadId;
use crate::baton::Baton;
use crate::baton::message::SearchTicket;
use crate::io::WorkCounts;
use crate::rerank::{Need, Reranking};
use crate::schedule::fair_queue::{Class, Flow};
use crate::schedule::slices::{Allowance, Sliced, SlicedWalk, Walker};
use crate::view::View;

/// A search that has begun *lags* once it has taken this long.
const LAGS_AFTER: Duration = Duration::from_millis(2);

pub struct Job {
    pub(crate) label: Label,
    pub(crate) task: Task,
    pub(crate) made: Moment,
}

/// What the engine knows a job by.
#[derive(Clone, Copy)]
pub(crate) struct Label {
    pub ticket: SearchTicket,
    /// Its visit's number in the [scheduler](crate::schedule::scheduler).
    pub number: u64,
    pub flow: Flow,
    /// Whether this is the first work on its search.
    pub is_new: bool,
}

pub(crate) enum Task {
    Begin(Box<Baton>, Allowance),
    Resume(SlicedWalk, Allowance),
    Rerank(Box<Reranking>),
}

/// A job that has been run, for [`Engine::finish_job`](crate::Engine::finish_job).
pub struct FinishedJob {
    pub(crate) label: Label,
    pub(crate) outcome: Outcome,
    pub work: WorkCounts,
    pub(crate) began: Moment,
    pub(crate) took: Duration,
    /// The time that a visit had left as this job began it.
    time_left: Option<Duration>,
}

pub(crate) enum Outcome {
    Suspended(SlicedWalk),
    Reranked(Box<Reranking>, Need),
    /// Its collection has left the view.
    Orphaned(Box<Baton>),
    /// It panicked, and its baton is gone. This is its coordinator.
    Lost(ThreadId),
}

/// How soon a job should run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A later visit of a client's search. The slowest searches are those with the most visits.
    Urgent,
    Usual,
    /// A later part of a costly search, which may take milliseconds.
    Long,
}

impl Job {
    pub fn urgency(&self) -> Urgency {
        match self.label.flow.0 {
            Class::Quick if !self.label.is_new => Urgency::Urgent,
            class if class.is_long() => Urgency::Long,
            _ => Urgency::Usual,
        }
    }

    /// What its engine is to be given if running it panics.
    pub fn if_lost(&self, began: Moment) -> FinishedJob {
        let baton = match &self.task {
            Task::Begin(baton, _) => baton,
            Task::Resume(walk, _) => walk.baton(),
            Task::Rerank(reranking) => reranking.baton(),
        };
        let (outcome, (work, took, time_left)) =
            (Outcome::Lost(baton.query.coordinator), Default::default());
        FinishedJob { label: self.label, outcome, work, began, took, time_left }
    }

    /// `view` is the one with which the job was made.
    pub fn run(self, walker: &mut Walker, view: &View, now: Moment) -> FinishedJob {
        self.run_with((), walker, view, now)
    }

    /// As [`Self::run`], for a host with a gate. The `pass` is dropped as soon as the walk is over.
    /// Leases are checked against `now`, so the host reads that after it has entered.
    pub fn run_with<P>(
        self,
        pass: P,
        walker: &mut Walker,
        view: &View,
        now: Moment,
    ) -> FinishedJob {
        let collection_of = |baton: &Baton| view.collections.get(&baton.query.collection);
        let mut time_left = None;
        let sliced = match self.task {
            Task::Begin(mut baton, allowance) => {
                baton.spend(now - self.made);
                time_left = Some(baton.progress.time_left);
                match collection_of(&baton) {
                    Some(collection) => Ok(walker.begin(baton, (view, collection), allowance, now)),
                    None => Err(baton),
                }
            }
            Task::Resume(walk, allowance) => match collection_of(walk.baton()) {
                Some(collection) => Ok(walker.resume(walk, (view, collection), allowance, now)),
                None => Err(walk.original),
            },
            Task::Rerank(reranking) => Ok(Sliced::Done(reranking)),
        };
        drop(pass);
        let outcome = match sliced {
            Ok(Sliced::Done(mut reranking)) => {
                let need = reranking.advance(walker, now);
                Outcome::Reranked(reranking, need)
            }
            Ok(Sliced::Suspended(walk)) => Outcome::Suspended(walk),
            Err(baton) => Outcome::Orphaned(baton),
        };
        let (work, took) = (std::mem::take(&mut walker.work), Duration::ZERO);
        FinishedJob { label: self.label, outcome, work, began: now, took, time_left }
    }
}

impl FinishedJob {
    pub fn ticket(&self) -> SearchTicket {
        self.label.ticket
    }

    /// Whether this was a later job of a client's search that lags. Those are the slowest searches, so what
    /// comes of it should be sent without waiting for other jobs. See journal/seats.md.
    pub fn is_lagging(&self) -> bool {
        let baton = match &self.outcome {
            Outcome::Suspended(walk) => walk.baton(),
            Outcome::Reranked(reranking, _) => reranking.baton(),
            Outcome::Orphaned(_) | Outcome::Lost(_) => return false,
        };
        !self.label.is_new && baton.is_for_client() && baton.age() >= LAGS_AFTER
    }

    /// When it began and ended.
    pub fn times(&self) -> [Moment; 2] {
        [self.began, self.began + self.took]
    }

    /// Records when it ended. The clock then replaces what a sifting has charged itself by estimate.
    pub fn ended_at(mut self, now: Moment) -> Self {
        self.took = now - self.began;
        let baton = match &mut self.outcome {
            Outcome::Suspended(walk) => walk.baton_mut(),
            Outcome::Reranked(reranking, _) => reranking.baton_mut(),
            Outcome::Orphaned(baton) => baton,
            Outcome::Lost(_) => return self,
        };
        baton.progress.results.trace.charge(self.took);
        baton.progress.time_left = self.time_left.unwrap_or(baton.progress.time_left);
        self
    }
}
