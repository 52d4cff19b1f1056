//! Two simpler stopping rules, for comparison with the fitted model. `TRELLIS_STOPPING` chooses one:
//! `slack:0.25` or `formula:1`. The number is the slack, or a factor on the formula.

use std::sync::LazyLock;

use super::{Evidence, Tail};
use crate::beam::Beam;

#[derive(Clone, Copy)]
enum Rival {
    /// Distance-adaptive beam search: stop once all within this share of the k-th score is expanded.
    Slack(f32),
    /// Capture and recapture, plus the router's guess for the cells that the walk has not reached.
    Formula(f32),
}

static RIVAL: LazyLock<Option<Rival>> = LazyLock::new(|| {
    let choice = std::env::var("TRELLIS_STOPPING").ok()?;
    match choice.split_once(':')? {
        ("slack", slack) => slack.parse().ok().map(Rival::Slack),
        ("formula", factor) => factor.parse().ok().map(Rival::Formula),
        _ => None,
    }
});

pub(super) fn missed_here(evidence: &Evidence, tail: Tail, beam: &Beam) -> Option<f32> {
    Some(match (*RIVAL)? {
        Rival::Slack(slack) if beam.score_at(beam.width()) >= tail.kth + slack * tail.kth.abs() => {
            0.004
        }
        Rival::Slack(_) if beam.width() >= 4096 => 0.004,
        Rival::Slack(_) => 0.05,
        Rival::Formula(factor) => {
            let at_risk = 0.9 * evidence.near_and_open + 2.0 * evidence.open_results;
            let unsighted = (-0.48 * evidence.sightings_of_best).exp();
            0.1 * factor * (at_risk * unsighted + 0.4 * evidence.unreached)
        }
    })
}

/// Both rivals hand off by the gain formula alone.
pub(crate) fn trusts_the_gain_formula() -> bool {
    RIVAL.is_some()
}
