//! The stopping rule: a search estimates for itself what share of its results it has yet to find.
//!
//! After each round of a walk, [`assess`] sums up what the walk has seen as [`Evidence`], and a small
//! fitted [`model`] turns that into the estimate. Three kinds of evidence matter most:
//!
//! - **Sightings**, as in capture and recapture. If edges keep leading back to the same best vertices,
//!   few can be left that no edge has led to.
//! - **Edges.** If they have spread over the cells around the query, the graph can be trusted there.
//!   If they have stayed within one cluster, the walk says nothing about the others.
//! - **Cells.** The router guesses how the results are spread over the nearest cells. A cell that
//!   should hold some, and that the walk has hardly entered, may hide a whole cluster.
//!
//! journal/stopping.md has the rules that were tried, and how to fit the model again.

mod edges;
mod evidence;
mod geometry;
mod history;
pub(crate) mod model;
mod samples;

use trellis_types::{Address, PartitionId};

pub(crate) use self::edges::EdgeCounts;
pub(crate) use self::evidence::{Evidence, NearSlab, Seen, Unsearched};
pub(crate) use self::geometry::{Prior, ScoreTail, depth_for};
pub(crate) use self::history::History;
pub(crate) use self::samples::{SAMPLES_PER_SLAB, SampleScores, crowd_test};

/// The smallest estimate for which the model is trusted, for a holder that is responsible for a
/// whole search. The model was fitted to too little data below it.
const SUREST: f32 = 0.02;
/// Below [`SUREST`], misses are assumed to fall at least with this power of the beam's width.
const FALL_WITH_WIDTH: f32 = 2.5;
/// The first holder is responsible for at least this share of the search, and so gets at least this
/// share of the walks' allowance. A holder with few of the results would otherwise get a tiny
/// allowance, and meeting it costs more than it is worth. The minimum is lower for later holders.
const LEAST_SHARE: f32 = 0.6;
const LESS_FOR_EACH_HOLDER: f32 = 0.4;

/// The stopping rule's view of a holder's walk so far.
pub(crate) struct Assessment {
    pub evidence: Evidence,
    /// The expected share of the results that is on this server and has not been found.
    pub missed: f32,
    /// The share of the whole search that this holder is responsible for, and so its share of the
    /// allowances for walks and reads. It is the share of the best vertices that this holder found,
    /// times the share of its edges that stayed on this server, with a floor ([`LEAST_SHARE`]).
    pub share: f32,
    /// The few open slabs that should give the most results for their size, the best first.
    pub scans: Vec<Scan>,
}

#[derive(Clone, Copy)]
pub(crate) struct Scan {
    pub slab_number: usize,
    /// The slab's share of the results that are expected on all open slabs.
    pub promise: f32,
}

/// Estimates what a walk has missed. `sure_since` is the beam's width when the estimate last fell
/// to [`SUREST`]. The caller keeps it between calls, and this updates it.
pub(crate) fn assess(seen: &Seen, sure_since: &mut Option<usize>) -> Assessment {
    let Seen { baton, beam, .. } = *seen;
    let tail = ScoreTail::of(baton.judged(), beam.live().len(), |rank| beam.score_at(rank));
    let (evidence, scans) = seen.weigh(tail.unwrap_or(ScoreTail::UNKNOWN));
    let least_share = LEAST_SHARE / (1.0 + LESS_FOR_EACH_HOLDER * evidence.effort.earlier_holders);
    let share = (evidence.best.own * evidence.edges.local).max(least_share);
    if tail.is_none() {
        return Assessment { evidence, missed: 1.0, share, scans };
    }

    let (mut missed, surest) = (model::missed_here(&evidence), SUREST * share);
    if missed <= surest {
        sure_since.get_or_insert(beam.width());
    } else if missed > 2.0 * surest {
        *sure_since = None;
    }
    if let Some(since) = *sure_since {
        missed = missed.min(surest * (since as f32 / beam.width() as f32).powf(FALL_WITH_WIDTH));
    }
    Assessment { evidence, missed, share, scans }
}

/// Records the model's inputs together with the true results, so that the model can be fitted.
#[derive(Default)]
pub struct Recorder {
    /// The true results of the search that is being recorded.
    pub truth: Vec<Address>,
    pub records: Vec<RecordedAssessment>,
}

pub struct RecordedAssessment {
    /// How many holders came before this one.
    pub holder: usize,
    pub inputs: Vec<f32>,
    pub question: Question,
}

pub enum Question {
    /// Whether to walk on. For each true result, `is_unseen` says whether this holder has yet to score it.
    Walk { share: f32, is_unseen: Vec<bool> },
    /// Whether to hand off, when these partitions have been searched.
    HandOff { searched: Vec<PartitionId> },
}
