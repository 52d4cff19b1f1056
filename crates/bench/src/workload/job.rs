//! The main job at one load: top-k searches over an index that is being written to.

use anyhow::Result;

use super::{WorkloadReport, score};
use crate::args::RunArgs;
use crate::data::{Queries, TrafficShape};
use crate::load::{Pace, Trial};
use crate::measure::{Observed, TrialReport};
use crate::target::Target;

pub fn run(options: &RunArgs) -> Result<TrialReport> {
    let mut trial = Trial::of_job(&options.job, options.rate.unwrap_or(0.0), options.seconds);
    trial.pace = options.concurrency.map_or(trial.pace, |in_flight| Pace::Closed { in_flight });
    trial.inserts_per_s = options.inserts.unwrap_or(trial.inserts_per_s);
    trial.deletes_per_s = options.deletes.unwrap_or(trial.deletes_per_s);
    let mut target = Target::of_standin(&options.place)?;
    target.assistants.clone_from(&options.machines.assistants);
    let (observed, queries) = observe(&mut target, &trial, options.job.traffic)?;
    match &options.machines.save_replies {
        Some(dir) => score::defer(dir, &observed, &target, &queries),
        None => Ok(observed.score(&target, &queries)),
    }
}

/// Waits for the cluster's backlogs to drain, runs a trial on queries that have not been asked
/// before, and scores it.
pub fn hold(target: &mut Target, trial: &Trial, shape: TrafficShape) -> Result<TrialReport> {
    let (observed, queries) = observe(target, trial, shape)?;
    Ok(observed.score(target, &queries))
}

/// Like [`hold`], but leaves the scoring to the caller.
pub fn observe(
    target: &mut Target,
    trial: &Trial,
    shape: TrafficShape,
) -> Result<(Observed, Queries)> {
    target.settle()?;
    let queries = target.new_traffic(shape)?;
    let trial = Trial { generators: 1 + target.assistants.len() as u64, ..*trial };
    Ok((trial.run(target, &queries)?, queries))
}

impl WorkloadReport for TrialReport {
    /// Only a wrong answer is a failure. A condition that was not met is a result of the
    /// measurement.
    fn failure(&self) -> Option<String> {
        self.figures.wrong_answers.failure()
    }
}
