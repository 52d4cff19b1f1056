//! The *gain* of each partition: how much a search wants to go there, where 1 is worth a hand-off.
//!
//! A server stores nothing about a remote vertex but its address. Its score is guessed from that of
//! the vertex whose edge led to it, and from how much farther its cell is than the results' cells. Such a
//! candidate has the more votes the better that guess is, and the more edges have led to it.

use std::hint::select_unpredictable;
use std::mem::take;

use trellis_routing::{RoutingLayout, add};
use trellis_types::{CellId, PartitionId};
use trellis_vector::prefetch;

use crate::baton::Baton;
use crate::baton::walk_state::{Candidate, WalkState};
use crate::graph::visited::Visited;
use crate::ladder::effort::{FEWEST_JUDGED, Rules};

pub(crate) const WORTH_A_HAND_OFF: f32 = 1.0;
/// The gain of a partition that a search cannot be complete without. It outweighs all others together.
pub(crate) const CERTAIN: f32 = 1e5;
/// The gain of a cell that must be scanned, or of a long vector that beats the last result.
const NEEDED: f32 = 2.0;
/// A candidate's guess has this share of how much worse its centroid scores than the home's. Where the
/// results lie in far cells, centroids say little, so this share of their own excess is forgiven.
const CENTROID_WEIGHT: f32 = 0.5;
const FORGIVEN: f32 = 0.5;
/// A vote falls by a factor of e for each such share of the walk's scale. That of a long vector falls
/// faster, since its code has been scored.
const VOTE_DECAY: f32 = 0.2;
const LONG_DECAY: f32 = 0.05;
/// A candidate is dropped if its guess is this share of the scale worse than the last result: the first if
/// one edge has led to it, and the second if more have.
const KEPT_SCALES: [f32; 2] = [0.55, 0.8];
/// Further edges to a candidate add no votes.
const MOST_SIGHTINGS: u8 = 8;
/// A cell in which a walk should have begun votes as this many candidates do.
const ENTRY_VOTES: f32 = 40.0;
/// Votes count for more after so many steps.
const USUAL_STEPS: f32 = 64.0;
/// A wider walk follows more edges, so its votes grow by about this power of its rung's slack. Those for a lost
/// partition are scaled back to this slack.
const VOTES_BY_SLACK: i32 = 2;
const BASE_SLACK: f32 = 0.9;
/// How many centroids' scores a [`Ballot`] remembers.
const CELLS_REMEMBERED: usize = 1024;

/// Where a search stands after a walk.
pub(crate) struct Standing<'a> {
    /// The score of the last judged vertex, and the walk's scale. They are infinite if there is none.
    pub last: f32,
    pub scale: f32,
    /// The most that the true score of the last result can be.
    pub ceiling: f32,
    /// A thin walk meets few candidates, each of which is far likelier to be a result. This is at least 1.
    pub thinness: f32,
    /// How many cells the ranked scan must cover.
    pub ranked_length: usize,
    /// The partitions that no server can search. Their gains are the same at every rung.
    pub lost: &'a [PartitionId],
    pub rules: Rules,
}

/// Buffers for counting votes, which a thread reuses.
#[derive(Default)]
pub(crate) struct Ballot {
    /// A direct-mapped cache of centroids' scores, which are NaN while they are being fetched.
    centroids: Vec<(CellId, f32)>,
    /// By the partition's position in the layout. All are zero between two counts.
    votes: Vec<f32>,
    /// The positions that have votes.
    voted: Vec<usize>,
}

/// Sets the baton's gains, best first, and adds those of a walk's `remote` edges that matter to its
/// candidates.
pub(crate) fn estimate(
    baton: &mut Baton,
    layout: &RoutingLayout,
    point: &[f32],
    Standing { last, scale, ceiling, thinness, ranked_length, lost, rules }: Standing,
    (remote, visited): (&mut Vec<Candidate>, &Visited),
    Ballot { centroids, votes, voted }: &mut Ballot,
) {
    let (scoring, climb, rung) = (baton.scoring(layout), baton.climb, baton.climb.settings());
    let near_cells = if baton.scans_matches() { 0 } else { climb.near_cells() };
    // A second try needs more than k vertices, because the first found some that gave no hit.
    let fewest = if baton.progress.is_second_try { baton.ranks_to_list() } else { baton.query.k };
    let walk = &mut baton.progress.walk;
    let WalkState { best, candidates, expanded, cells, searched, gains, .. } = walk;
    let cuts = KEPT_SCALES.map(|kept| last + kept * scale);
    let cut = move |candidate: &Candidate| cuts[usize::from(candidate.sightings > 1)];
    let sighted = |candidate: Candidate| Candidate {
        sightings: visited.sightings(candidate.address).max(1),
        ..candidate
    };
    keep(candidates, |known| {
        let known = sighted(known);
        (known, known.score <= cut(&known))
    });

    centroids.clear();
    centroids.resize(CELLS_REMEMBERED, (CellId(u32::MAX), 0.0));
    let centroids: &mut [_; CELLS_REMEMBERED] = centroids.first_chunk_mut().expect("just filled");
    cells.near.iter().for_each(|near| centroids[line(near.cell)] = (near.cell, near.score));
    let cell_count = layout.router.cell_count();
    let is_known = move |cell: CellId| (cell.0 as usize) < cell_count;
    let centroid = |cached: &mut (CellId, f32), cell| {
        if cached.0 != cell || cached.1.is_nan() {
            *cached = (cell, scoring.score(point, layout.router.centroid(cell)));
        }
        cached.1
    };
    let found = best.iter().take(FEWEST_JUDGED).map(|found| found.address.cell);
    let found = found.filter(|&cell| is_known(cell) && !(remote.is_empty() && lost.is_empty()));
    let excess = found.map(|cell| centroid(&mut centroids[line(cell)], cell) - cells.home_score);
    let usual = cells.home_score + FORGIVEN * excess.sum::<f32>() / FEWEST_JUDGED as f32;
    // In few dimensions, centroids differ by far more than the scores of neighbours do.
    let weight = CENTROID_WEIGHT * (scale / cells.spread).min(1.0);
    let (share, positive) = (rung.centroid_weight, |x: f32| if x > 0.0 { x } else { 0.0 });
    let whole_penalty = move |centroid_score: f32| weight * positive(centroid_score - usual);
    let penalty = move |centroid_score| {
        let whole = whole_penalty(centroid_score);
        share * if whole < f32::MAX { whole } else { f32::MAX }
    };

    // Most edges lead beyond the near cells, and many of those are hopeless whatever their centroids score.
    let beyond_near = cells.home_score + cells.spread;
    let least_penalty = move |centroids: &[(CellId, f32); CELLS_REMEMBERED], own: CellId| {
        let (cell, score) = centroids[line(own)];
        penalty(select_unpredictable(cell == own, score, beyond_near))
    };
    keep(remote, |new| {
        let new = sighted(new);
        let guess = new.score + least_penalty(centroids, new.address.cell);
        (new, (guess <= cut(&new)) & is_known(new.address.cell))
    });
    for cell in remote.iter().map(|new| new.address.cell) {
        if centroids[line(cell)].0 != cell {
            centroids[line(cell)] = (cell, f32::NAN);
            prefetch(layout.router.centroid(cell));
        }
    }
    keep(remote, |Candidate { address, score, sightings }| {
        let score = score + penalty(centroid(&mut centroids[line(address.cell)], address.cell));
        let new = Candidate { address, score, sightings };
        (new, new.score <= cut(&new))
    });
    candidates.append(remote);

    // A thin walk cannot afford a large collection's reluctance, since it misses more by itself.
    let for_thinness = (thinness * thinness.min(rules.reluctance)).powi(2);
    // A long walk has shown that its results are hard to find.
    let per_vote =
        for_thinness * (expanded.len() as f32 / USUAL_STEPS).max(1.0).sqrt() / rules.votes;
    let vote = move |score: f32, decay: f32| fading(-positive((score - last) / (decay * scale)));
    let is_lost =
        |cell| !lost.is_empty() && layout.partition_of(cell).is_some_and(|id| lost.contains(&id));
    let for_width = (BASE_SLACK / rung.slack).min(1.0).powi(VOTES_BY_SLACK);
    // The votes of a guess that has the rung's penalty already.
    let mut votes_in = |cell, guess: f32| match is_lost(cell) {
        false => rung.votes * vote(guess, VOTE_DECAY),
        true => {
            let score = centroid(&mut centroids[line(cell)], cell);
            for_width * vote(guess + (whole_penalty(score) - penalty(score)), VOTE_DECAY)
        }
    };
    votes.resize(layout.partitions.len(), 0.0);
    for &Candidate { address, score, sightings } in &*candidates {
        let Some(&position) = layout.cells.get(address.cell.0 as usize) else { continue };
        if let Some(votes) = votes.get_mut(position as usize) {
            voted.extend((*votes == 0.0).then_some(position as usize));
            let each = match lost.is_empty() {
                true => rung.votes * vote(score, VOTE_DECAY),
                false => votes_in(address.cell, score),
            };
            *votes += each * f32::from(sightings.min(MOST_SIGHTINGS)).powi(2);
        }
    }
    // A candidate in a searched partition has no vote. It stays in the baton, so that a later holder
    // that happens to have the partition can follow it.
    let counted =
        voted.drain(..).map(|at| (layout.partitions[at].id, per_vote * take(&mut votes[at])));
    gains.clear();
    gains.extend(counted.filter(|at| at.1 > 0.0 && !searched.contains(&at.0)));

    let entries = cells.near.iter().filter(|near| near.is_entry && !near.is_held);
    let entries = entries.map(|near| {
        (near.cell, per_vote * ENTRY_VOTES * votes_in(near.cell, last + penalty(near.score)))
    });
    let hinted = cells.hints.iter().filter(|hint| hint.1 < ceiling).map(|hint| hint.0);
    let near = cells.due_near(near_cells).filter(|&cell| !is_lost(cell));
    let ranked =
        cells.due(ranked_length).into_iter().filter_map(|(cell, gain)| match is_lost(cell) {
            false => Some((cell, rung.votes * gain)),
            true => climb.needs_scan().then_some((cell, gain)),
        });
    let to_scan = hinted.chain(near).map(|cell| (cell, NEEDED)).chain(ranked);
    let long =
        walk.long.iter().map(|long| (long.address.cell, NEEDED * vote(long.score, LONG_DECAY)));
    let home = walk.homes.first().map(|&home| (home, CERTAIN));
    for (cell, gain) in entries.chain(to_scan).chain(long).chain(home) {
        layout.partition_of(cell).inspect(|&partition| add(gains, partition, gain));
    }
    // With too few vertices, every unsearched partition is needed.
    let all = layout.partitions_in_use().iter().take_while(|_| best.len() < fewest);
    let unsearched = all.map(|placement| placement.id).filter(|id| !searched.contains(id));
    let misplaced = walk.misplaced.iter().filter(|&(_, &is_done)| !is_done).map(|(&id, _)| id);
    for partition in unsearched.chain(misplaced).chain(walk.unlisted.iter().copied()) {
        add(gains, partition, CERTAIN);
    }
    gains.sort_by(|a, b| b.1.total_cmp(&a.1));
}

#[inline]
fn line(cell: CellId) -> usize {
    cell.0 as usize % CELLS_REMEMBERED
}

/// About e to a negative power, in a fraction of the time that `exp` takes.
#[inline]
fn fading(power: f32) -> f32 {
    (0..5).fold(1.0 / (1.0 - power / 32.0), |root, _| root * root)
}

/// Revises the candidates, and keeps those for which `revise` says so. Which are kept is too random for the
/// branch in `retain`.
#[inline]
fn keep(candidates: &mut Vec<Candidate>, mut revise: impl FnMut(Candidate) -> (Candidate, bool)) {
    let (all, mut kept) = (&mut candidates[..], 0);
    for at in 0..all.len() {
        let (candidate, is_kept) = revise(all[at]);
        all[kept] = candidate;
        kept += usize::from(is_kept);
    }
    candidates.truncate(kept);
}
