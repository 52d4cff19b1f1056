//! Changes of payload, on a trial's schedule.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use trellis_client::{Client, Outcome, PayloadChange};

use super::pace::{open_loop, poisson};
use super::trial::RunningTrial;
use super::writes::MAX_CALLS;
use crate::data::catalogue::price_change;
use crate::measure::WriteTally;

const SEED: u64 = u64::MAX - 2;
/// By this power, a tenth of the changes go to a thousandth of the ids that change.
const SKEW: i32 = 3;

/// Makes the trial's changes, once each, among the half of the live ids that will be deleted last.
pub async fn drive(run: &RunningTrial<'_>, client: &Client) -> Result<WriteTally> {
    let RunningTrial { trial, target, began, stop, .. } = *run;
    let (mut tally, mut random) = (WriteTally::new(trial.warm_up), Random::seed_from_u64(SEED));
    let (live, count, calls) = (target.population.live(), trial.write_batch, &Cell::new(0));
    let mut change = || {
        let from_last = random.random::<f64>().powi(SKEW) * (live / 2) as f64;
        let id = target.population.live_id(live - 1 - from_last as u64);
        PayloadChange::new(id, price_change(id, &mut random))
    };
    let request = |due| {
        let changes = Vec::from_iter((0..count).map(|_| change()));
        async move {
            let mut outcomes = vec![Outcome::Refused; changes.len()];
            if calls.replace(calls.get() + 1) < MAX_CALLS
                && let Ok(results) = client.set_payload(&target.name, changes).await
            {
                outcomes = results.iter().map(|result| result.outcome).collect();
            }
            calls.update(|calls| calls - 1);
            (due, outcomes, began.elapsed())
        }
    };
    let schedule = poisson(trial.changes_per_s / count as f64, trial.end(), SEED);
    let record = |(due, outcomes, now): (_, Vec<_>, _)| tally.record(due, now, &outcomes);
    open_loop(began, schedule.take_while(|_| !stop.load(Relaxed)), request, record).await?;
    Ok(tally)
}
