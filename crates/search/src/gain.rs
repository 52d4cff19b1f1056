//! The gain of each partition that has not been searched: the share of the results that it is
//! expected to hold.
//!
//! A server stores nothing about a remote vertex but its address. Two signals are still useful: the
//! edges that lead into the vertex's cell, and how near that cell's centroid is to the query. A
//! formula combines them to compare the partitions with each other (journal/remote-scoring.md). The
//! gains are then scaled to a total that comes from the [stopping rule](crate::stopping)'s model,
//! which also sees how the walk went.

use rustc_hash::FxHashMap;
use trellis_routing::{RoutingLayout, add};
use trellis_types::{CellId, PartitionId};
use trellis_vector::prefetch;

use crate::baton::Baton;
use crate::stopping::{
    Evidence, Prior, Question, RecordedAssessment, Recorder, ScoreTail, Unsearched, depth_for,
    model,
};
use crate::walk::state::RemoteCandidate;
use crate::walk::state::WalkState;

/// The gain of a partition that a search cannot be complete without. A gain is otherwise a share
/// of the results, so this outweighs all others together.
pub(crate) const CERTAIN: f32 = 100.0;
/// The gain of a cell that must be scanned, being almost as near as the home. It is above the
/// allowance at the usual targets, so that the baton goes there.
const MUST_SCAN: f32 = 0.1;

/// The expected number of results behind an edge of the best vertex, if the edge's cell is as near
/// to the query as the home is.
const BEST_REMOTE_CANDIDATE: f32 = 0.17;
/// Each remote candidate's weight is multiplied by the beam's relative width to this power, because
/// a wider beam has more remote candidates that lead to the same results.
const WIDTH_POWER: f32 = -0.35;
/// A remote candidate's weight decays exponentially with how much farther its cell is than the
/// home. The scale of the decay is the mean of that excess over the best vertices' cells, plus this
/// share of the spread of the nearest centroids.
const SPREAD_SHARE: f32 = 0.2;
/// A remote candidate is dropped from the baton if it is expected to lead to fewer results than
/// this.
const NEGLIGIBLE: f32 = 5e-4;
/// The weights of the [`Prior`]'s bold and cautious guesses in a gain. Remote candidates have
/// weight 1.
const GUESS_WEIGHTS: [f32; 2] = [0.1, 0.05];
/// The least that a near cell adds to its partition's gain. The model can tell that results are
/// missing when the formula has no idea where, and the baton then tries the near cells in turn.
const LEAST_GUESS: f32 = 1e-20;
/// Expected misses count as much if they are this many times the allowance.
const MUCH: f32 = 1.5;

/// Sets the baton's gains, best first, and drops the remote candidates that no longer matter.
pub(crate) fn estimate(
    baton: &mut Baton,
    layout: &RoutingLayout,
    point: &[f32],
    evidence: &Evidence,
    recorder: Option<&mut Recorder>,
) {
    let found = ScoreTail::of(baton.judged(), baton.progress.walk.beam.len(), |rank| {
        baton.progress.walk.beam[rank - 1].score
    });
    let tail = found.unwrap_or(ScoreTail::UNKNOWN);
    // A remote candidate in a searched partition adds no gain. It stays in the baton, so that a
    // later holder that happens to have the partition can follow it.
    let mut gains = weigh_remote_candidates(baton, layout, point);
    gains.retain(|(partition, _)| !baton.progress.walk.searched.contains(partition));
    let by_edges = total(&gains);
    let unsearched = Unsearched { by_edges, ..add_guesses(baton, layout, tail, &mut gains) };
    if let Some(recorder) = recorder {
        recorder.records.push(RecordedAssessment {
            holder: baton.progress.results.trace.servers.len(),
            inputs: model::inputs_elsewhere(evidence, unsearched),
            question: Question::HandOff { searched: baton.progress.walk.searched.clone() },
        });
    }
    if found.is_some() {
        let missed = model::missed_elsewhere(evidence, unsearched);
        // If much is missing and no near cell is left, the next holder needs more of them to start
        // from.
        let mut needs_cells = unsearched.nearest_rank.is_none()
            && missed > MUCH * baton.progress.walk.effort.for_handoffs();
        while needs_cells && baton.add_near_cells(layout, point) {
            needs_cells = add_guesses(baton, layout, tail, &mut gains).nearest_rank.is_none();
        }
        let sum = total(&gains);
        gains.iter_mut().for_each(|(_, gain)| *gain = *gain / sum * missed);
    }

    // With too few vertices, every unsearched partition is needed. A second try needs more than k
    // vertices, because the first found some that gave no hit.
    let fewest = if baton.progress.is_second_try { baton.ranks_to_list() } else { baton.query.k };
    if baton.progress.walk.beam.len() < fewest && !baton.settles_for_copies(0) {
        let unsearched = layout
            .partitions_in_use()
            .iter()
            .filter(|p| !baton.progress.walk.searched.contains(&p.id));
        unsearched.for_each(|placement| add(&mut gains, placement.id, CERTAIN));
    }
    let kth =
        baton.progress.walk.beam.get(baton.query.k - 1).map_or(f32::INFINITY, |kth| kth.score);
    let home = baton.progress.walk.homes.first().map(|&home| (home, CERTAIN));
    let must_scan = baton
        .progress
        .walk
        .near_cells
        .iter()
        .filter(|near_cell| near_cell.must_scan && near_cell.live.is_none());
    // A long vector has been scored from its code already. Its gain is one whole result if it beats
    // the k-th score, and falls off quickly if it does not.
    let long = baton.progress.walk.long.iter().map(|long| {
        (long.address.cell, tail.fall(2.0 * (long.score - kth)) / baton.query.k as f32)
    });
    for (cell, gain) in
        home.into_iter().chain(must_scan.map(|near_cell| (near_cell.cell, MUST_SCAN))).chain(long)
    {
        if let Some(partition) = layout.partition_of(cell) {
            add(&mut gains, partition, gain);
        }
    }
    baton.progress.walk.unlisted.iter().for_each(|&partition| add(&mut gains, partition, CERTAIN));
    for (&partition, _) in baton.progress.walk.misplaced.iter().filter(|&(_, &is_done)| !is_done) {
        add(&mut gains, partition, CERTAIN);
    }
    gains.sort_by(|a, b| b.1.total_cmp(&a.1));
    baton.progress.walk.gains = gains;
}

/// Adds to `gains` the [`Prior`]'s guesses for the near cells in unsearched partitions, and returns
/// their totals.
fn add_guesses(
    baton: &Baton,
    layout: &RoutingLayout,
    tail: ScoreTail,
    gains: &mut Vec<(PartitionId, f32)>,
) -> Unsearched {
    let (prior, mut unsearched) = (Prior::new(baton, tail), Unsearched::default());
    let unvisited =
        baton.progress.walk.near_cells.iter().enumerate().filter(|(_, near)| near.live.is_none());
    for (rank, near_cell) in unvisited {
        let partition = layout.partition_of(near_cell.cell);
        let Some(partition) = partition.filter(|id| !baton.progress.walk.searched.contains(id))
        else {
            continue;
        };
        let [bold, cautious] = prior.shares(near_cell.score, prior.usual_size);
        unsearched.bold += bold;
        unsearched.cautious += cautious;
        unsearched.nearest_rank.get_or_insert(rank);
        let guess = GUESS_WEIGHTS[0] * bold + GUESS_WEIGHTS[1] * cautious;
        add(gains, partition, guess.max(LEAST_GUESS));
    }
    unsearched
}

/// The gain of each partition according to the remote candidates alone. Drops the candidates whose
/// weight is negligible.
fn weigh_remote_candidates(
    baton: &mut Baton,
    layout: &RoutingLayout,
    point: &[f32],
) -> Vec<(PartitionId, f32)> {
    let (scoring, k, home) = (baton.scoring(layout), baton.judged(), baton.home_score());
    let spread = baton.near_cell_spread();
    let best_remote_candidate = BEST_REMOTE_CANDIDATE
        * (baton.progress.walk.effort.width as f32 / k as f32).powf(WIDTH_POWER);
    let WalkState { beam, remote_candidates, .. } = &mut baton.progress.walk;

    // Collect the distinct cells and prefetch their centroids first, so that each is scored only
    // once and the cache misses overlap.
    let mut cells: Vec<(CellId, PartitionId)> = Vec::with_capacity(remote_candidates.len());
    let mut numbers =
        FxHashMap::with_capacity_and_hasher(remote_candidates.len(), Default::default());
    let mut number = |cell: CellId| {
        *numbers.entry(cell).or_insert_with(|| {
            cells.push((cell, layout.partition_of(cell)?));
            prefetch(layout.router.centroid(cell));
            Some(cells.len() - 1)
        })
    };
    let best = beam.iter().take(depth_for(k));
    let of_best: Vec<usize> = best.filter_map(|found| number(found.address.cell)).collect();
    let mut of_remote_candidates =
        Vec::from_iter(remote_candidates.iter().map(|remote| number(remote.address.cell)))
            .into_iter();
    let excess =
        |&(cell, _): &_| (scoring.score(point, layout.router.centroid(cell)) - home).max(0.0);
    let mut weights: Vec<f32> = cells.iter().map(excess).collect();
    let found_excess =
        of_best.iter().map(|&cell| weights[cell]).sum::<f32>() / of_best.len().max(1) as f32;
    let scale = (found_excess + SPREAD_SHARE * spread).max(f32::MIN_POSITIVE);
    weights
        .iter_mut()
        .for_each(|weight| *weight = best_remote_candidate * (-*weight / scale).exp());

    let mut sums = vec![0.0; cells.len()];
    let mut parent = (f32::NAN, 0.0);
    remote_candidates.retain(|&RemoteCandidate { parent_score, .. }| {
        // The remote candidates of one parent vertex are adjacent, so its rank is looked up only
        // once.
        if parent.0 != parent_score {
            let rank = beam.partition_point(|other| other.score < parent_score);
            parent = (parent_score, 1.0 / (k + rank) as f32);
        }
        of_remote_candidates.next().flatten().is_some_and(|cell| {
            let gain = parent.1 * weights[cell];
            sums[cell] += gain;
            gain * k as f32 >= NEGLIGIBLE
        })
    });
    let mut gains = Vec::with_capacity(32);
    let led_to = cells.iter().zip(sums).filter(|&(_, sum)| sum > 0.0);
    led_to.for_each(|(&(_, partition), sum)| add(&mut gains, partition, sum));
    gains
}

fn total(gains: &[(PartitionId, f32)]) -> f32 {
    gains.iter().map(|(_, gain)| gain).sum()
}
