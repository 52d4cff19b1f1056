//! The search for the *rated load*: the highest rate that meets every condition. Short trials, or
//! *probes*, bracket it, and only a full-length trial, or *hold*, establishes it.

use std::fmt::{self, Display, Formatter};

use anyhow::{Result, anyhow};
use serde::Serialize;

use super::job::{hold, observe};
use super::{WorkloadReport, score};
use crate::args::Rated;
use crate::data::TrafficShape;
use crate::load::{Pace, Trial};
use crate::measure::{TrialReport, row};
use crate::target::Target;

/// Probing ends when a rate that fails is within this factor of one that passes.
const RESOLUTION: f64 = 1.06;
/// The factor by which probes raise the rate. It is less than two, because overload leaves writes
/// to repeat and queues to drain.
const CLIMB: f64 = 1.6;
const PRIMING_IN_FLIGHT_PER_SERVER: u64 = 24;
const PRIMING_DEADLINE_MS: u32 = 1000;
const MIN_PER_S: f64 = 50.0;
/// The shares of the best probe's rate at which holds are tried, in turn. A hold may fail where a
/// probe passed, because it lasts long enough to include checkpoints and reclaiming.
const HOLD_SHARES: [f64; 7] = [1.0, 0.93, 0.85, 0.75, 0.62, 0.45, 0.25];

#[derive(Clone, Copy, Debug, PartialEq)]
enum RatingStage {
    Probe,
    Hold,
}

#[derive(Serialize)]
pub struct Rating {
    /// Absent if no rate could be held.
    rated_per_s: Option<f64>,
    traffic: TrafficShape,
    /// Every trial, in order. If there is a rated load, the last is its hold.
    trials: Vec<TrialReport>,
}

pub fn run(options: &Rated) -> Result<Rating> {
    let mut target = Target::of_standin(&options.place)?;
    target.assistants.clone_from(&options.machines.assistants);
    let traffic = options.job.traffic;
    prime(&mut target, options)?;
    let mut trials = Vec::new();
    let rated_per_s = find(options.from as f64, |stage, per_s| {
        let of_job = |seconds| Trial::of_job(&options.job, per_s, seconds);
        let trial = match stage {
            // Probes do not score recall: exact search takes longer than a probe does, and recall
            // hardly depends on the rate.
            RatingStage::Probe => Trial { samples: 0, ..of_job(options.probe_seconds) },
            RatingStage::Hold => of_job(options.seconds),
        };
        let (observed, queries) = observe(&mut target, &trial, traffic)?;
        let report = match &options.machines.save_replies {
            Some(dir) => score::defer(dir, &observed, &target, &queries)?,
            None => observed.score_unless_failed(&target, &queries),
        };
        eprintln!("{}", report.summary());
        // A wrong answer ends the search, because it is a bug at any rate.
        let verdict = report.failure().is_none().then_some(report.unmet.is_empty());
        trials.push(report);
        Ok(verdict)
    })?;
    Ok(Rating { rated_per_s, traffic, trials })
}

/// Warms the servers up. A probe of cold servers would fail at any rate. Nothing here is measured,
/// and none of these queries is asked again.
fn prime(target: &mut Target, options: &Rated) -> Result<()> {
    let servers = target.control.cluster()?.servers.len() as u64;
    let pace = Pace::Closed { in_flight: PRIMING_IN_FLIGHT_PER_SERVER * servers };
    let mut trial =
        Trial { pace, samples: 0, ..Trial::of_job(&options.job, 0.0, options.prime_seconds) };
    // A long deadline keeps the servers from shedding any of these searches.
    trial.asking.deadline_ms = PRIMING_DEADLINE_MS;
    let report = hold(target, &trial, options.job.traffic)?;
    report.failure().map_or(Ok(()), |wrong| Err(anyhow!(wrong)))
}

/// What the probes have shown so far.
///
/// A stall of the machine can fail a probe at any rate. So probing ends only under a rate that has
/// failed twice, and a rate that passes at its second try no longer bounds the later ones.
#[derive(Default)]
struct Bracket {
    /// The highest rate that passed.
    passed: Option<f64>,
    /// The rates above it that failed, with the lowest last. One that failed twice is there twice.
    failed: Vec<f64>,
    /// The last probe passed at a rate that had failed, which puts the next such rate in doubt too.
    overturned: bool,
}

impl Bracket {
    /// The rate to probe next, if probing has not ended.
    fn next(&self, from: f64) -> Option<f64> {
        let per_s = match (self.passed, self.failed.last().copied()) {
            (None, None) => from,
            (Some(passed), None) => passed * CLIMB,
            (None, Some(failed)) if failed <= MIN_PER_S => return None,
            (None, Some(failed)) => failed / 2.0,
            (Some(passed), Some(failed)) => {
                let narrow = failed <= f64::max(passed * RESOLUTION, passed + 1.0);
                if (narrow || self.overturned) && !self.failed.ends_with(&[failed, failed]) {
                    failed
                } else if narrow {
                    return None;
                } else {
                    f64::sqrt(passed * failed)
                }
            }
        };
        Some(per_s.round())
    }

    fn record(&mut self, per_s: f64, passed: bool) {
        self.overturned = passed && self.failed.pop_if(|failed| *failed <= per_s).is_some();
        if passed {
            self.passed = Some(per_s);
        } else {
            self.failed.push(per_s);
        }
    }
}

/// Finds the highest rate whose hold passes. `passes` may end the search by returning `None`.
fn find(
    from: f64,
    mut passes: impl FnMut(RatingStage, f64) -> Result<Option<bool>>,
) -> Result<Option<f64>> {
    let mut bracket = Bracket::default();
    while let Some(per_s) = bracket.next(from) {
        let Some(passed) = passes(RatingStage::Probe, per_s)? else { return Ok(None) };
        bracket.record(per_s, passed);
    }
    let Some(best) = bracket.passed else { return Ok(None) };
    for per_s in HOLD_SHARES.map(|share| (share * best).round()) {
        match passes(RatingStage::Hold, per_s)? {
            Some(false) => {}
            verdict => return Ok(verdict.map(|_| per_s)),
        }
    }
    Ok(None)
}

impl WorkloadReport for Rating {
    fn failure(&self) -> Option<String> {
        let none = self.rated_per_s.is_none().then(|| "no rate met every condition".into());
        self.trials.iter().find_map(TrialReport::failure).or(none)
    }
}

impl Display for Rating {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        if let Some(last) = self.trials.last() {
            writeln!(f, "\n{last}")?;
        }
        match self.rated_per_s {
            Some(per_s) => row!(f, "rated load", "{per_s} searches/s ({:?} traffic)", self.traffic),
            None => row!(f, "rated load", "none"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rated load of a cluster that can serve `burst` for a probe, and `sustained` for a hold.
    fn rate(from: f64, burst: f64, sustained: f64) -> Option<f64> {
        let limit = |stage| if stage == RatingStage::Probe { burst } else { sustained };
        find(from, |stage, per_s| Ok(Some(per_s <= limit(stage)))).unwrap()
    }

    #[test]
    fn the_limit_is_found_from_below_and_from_above() {
        for from in [100.0, 23_000.0, 900_000.0] {
            let found = rate(from, 23_456.0, 23_456.0).unwrap();
            assert!((23_456.0 / RESOLUTION..=23_456.0).contains(&found), "{found} from {from}");
        }
    }

    #[test]
    fn a_stall_that_fails_some_probes_in_a_row_does_not_cap_the_rate() {
        let limit = 33_000.0;
        let stalls = (1..=4).map(|probes| 0..probes).chain((1..8).map(|probe| probe..probe + 1));
        for (stall, from) in stalls.flat_map(|s| [(s.clone(), 10_000.0), (s, 36_000.0)]) {
            let mut trials = 0..;
            let found = find(from, |stage, per_s| {
                let stalled = stall.contains(&trials.next().unwrap());
                Ok(Some(per_s <= limit && !(stalled && stage == RatingStage::Probe)))
            });
            let found = found.unwrap().unwrap();
            assert!(found * RESOLUTION >= limit, "{found} from {from}, with {stall:?} stalled");
        }
    }

    #[test]
    fn probing_ends_at_the_lowest_rates_too() {
        for limit in [1.0, 2.0, 7.0, 16.0] {
            assert_eq!(rate(1.0, limit, limit), Some(limit));
        }
    }

    #[test]
    fn a_rate_that_only_a_probe_survives_is_not_the_rated_load() {
        let found = rate(1000.0, 20_000.0, 16_000.0).unwrap();
        assert!((14_000.0..=16_000.0).contains(&found), "{found}");
        assert_eq!(rate(1000.0, 20_000.0, 0.0), None);
        assert_eq!(rate(1000.0, 0.0, 0.0), None);
    }

    #[test]
    fn a_wrong_answer_in_a_hold_ends_the_search_with_no_rating() {
        let mut holds = 0;
        let found = find(1000.0, |stage, per_s| {
            holds += u32::from(stage == RatingStage::Hold);
            Ok((stage == RatingStage::Probe).then_some(per_s < 5000.0))
        });
        assert_eq!((found.unwrap(), holds), (None, 1));
    }
}
