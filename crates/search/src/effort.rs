//! How hard a search tries: the width of its beam, the gain that is worth a hand-off, and how many
//! records it reads. All three follow from the collection's tuning and from what was asked for.

use trellis_types::Tuning;
use trellis_vector::Scoring;

use crate::beam::{Unfamiliar, Width};
use crate::request::Request;
use crate::rerank::doubt_sigmas;
use crate::view::Collection;

/// A [`Tuning`] is for searches that want this many results.
const TUNED_K: usize = 10;
/// The widest beam. One that is asked to be wider gets this.
pub(crate) const MAX_BEAM: u32 = 10_000;
/// However much a query's neighbours stand out, its beam narrows only to this.
const NARROWEST_SLACK_BEAM: usize = 24;
/// How an unfamiliar query's beam widens. Random directions, the hardest data, need about this much
/// slack (journal/other-data.md). Dot products vary more, for their size, than distances do.
const UNFAMILIAR_SLACK: f32 = 0.27;
const UNFAMILIAR_DOT_SLACK: f32 = 0.5;
const UNFAMILIAR_BEAM: usize = 2048;
/// Edges wired one vertex at a time follow Euclidean distance, and lead badly to the long vectors
/// that win by dot product. Nothing in a walk's scores shows that.
const UNCALIBRATED_DOT_FACTOR: usize = 4;
/// Wiring does not go to another server for just one of its hundred candidates, however
/// cautious the searches of a changing collection have to be.
const LEAST_WIRING_GAIN: f32 = 0.15;

/// The baton's fields of the same names.
pub(crate) struct Effort {
    pub width: Width,
    pub min_gain: f32,
    pub doubt_sigmas: f32,
}

impl Effort {
    pub fn for_hits(request: &Request, collection: &Collection) -> Self {
        let (k, tuning) = (request.k, request.tuning.unwrap_or(collection.tuning));
        let is_dot = collection.layout.space.scoring() == Scoring::Dot;
        let factor = if is_dot && !tuning.is_calibrated() { UNCALIBRATED_DOT_FACTOR } else { 1 };
        // The calibrated beam says how hard the data is, and hard data needs more for each result.
        let for_the_data = (tuning.beam as f32 * times_tuned(k).cbrt()) as usize;
        let usual = factor * (for_the_data + 3 * k.saturating_sub(TUNED_K) / 2);
        let (width, min_gain) = match request.beam {
            None => (adaptive_width(k, usual, tuning, collection), tuning.min_gain),
            Some(beam) => {
                // Whoever asks for a wider beam wants recall, and must not lose it to the gain rule.
                let widened = (beam as f32 / usual as f32).max(1.0);
                let width = Width::fixed(within_limits(beam as usize, k));
                (width, tuning.min_gain / (widened * widened))
            }
        };
        Self { width, min_gain: gain_for(k, min_gain), doubt_sigmas: doubt_sigmas(min_gain) }
    }

    pub fn for_wiring(count: usize, tuning: Tuning) -> Self {
        Self {
            width: Width::fixed(count.max(tuning.beam as usize)),
            min_gain: tuning.min_gain.max(LEAST_WIRING_GAIN) * count as f32 / TUNED_K as f32,
            doubt_sigmas: 0.0,
        }
    }
}

/// A tuning's `min_gain`, scaled to a search for `k` results. More results lie on more servers, and
/// each that is passed over may cost this many, so it grows more slowly than they do.
pub(crate) fn gain_for(k: usize, min_gain: f32) -> f32 {
    min_gain * times_tuned(k).sqrt()
}

fn times_tuned(k: usize) -> f32 {
    k.max(TUNED_K) as f32 / TUNED_K as f32
}

/// A beam that is `usual` for a usual query, and narrows or widens with what the walk sees.
fn adaptive_width(k: usize, usual: usize, tuning: Tuning, collection: &Collection) -> Width {
    let space = &collection.layout.space;
    let slack =
        if space.scoring() == Scoring::Dot { UNFAMILIAR_DOT_SLACK } else { UNFAMILIAR_SLACK };
    // When the recall watch asks for more than the collection's beam, this must grow too.
    let raised = (tuning.beam as f32 / collection.tuning.beam as f32).max(1.0);
    let unfamiliar = Some(Unfamiliar {
        beyond: space.to_score(tuning.familiar_distance),
        most: within_limits(UNFAMILIAR_BEAM + 4 * usual, k),
        // Scores lie closer together at higher ranks.
        slack: slack * raised.cbrt() / times_tuned(k).sqrt().sqrt(),
        sigma: 0.0,
    });
    match tuning.slack {
        // A calibrated slack would mean something else for any other number of results.
        Some(slack) if k == TUNED_K => Width {
            least: within_limits((usual / 4).max(NARROWEST_SLACK_BEAM).min(usual), k),
            most: within_limits(3 * usual, k),
            slack,
            unfamiliar,
        },
        _ => Width { unfamiliar, ..Width::fixed(within_limits(usual, k)) },
    }
}

fn within_limits(width: usize, k: usize) -> usize {
    width.clamp(k, MAX_BEAM as usize)
}
