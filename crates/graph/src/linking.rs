//! Choosing a vertex's edges.
//!
//! This is Vamana's rule: an edge is *covered* if a nearer neighbour is closer to its target
//! than the vertex is, by some factor, because a search gets there through that neighbour.

use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::{Scoring, squared_distance};

use crate::graph::Graph;
use crate::slab::SlotState;

/// How many of a vertex's nearest neighbours are candidates for its edges.
pub const LINKING_CANDIDATES: usize = 96;

/// The cover factor on squared distances, for each pass over the candidates. The first pass gives
/// an edge in every direction, and the others fill the room that is left. The last pass skips only
/// duplicates, because a vertex that started with few edges would be under-linked, and so linked
/// again, each time it lost one.
const COVER_FACTORS: [f32; 4] = [1.0, 1.2, 1.44, f32::MAX];

/// The far end of an edge.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    pub address: Address,
    /// The squared distance between the two ends.
    pub distance: f32,
}

/// Chooses the edges of a vertex at `point`, nearest first. The vertex must not be among the
/// candidates.
pub fn prune<'a>(
    point: &[f32],
    candidates: impl IntoIterator<Item = (Address, &'a [f32])>,
    max_degree: usize,
    scoring: Scoring,
) -> Vec<Neighbour> {
    let measure =
        |(address, at)| (Neighbour { address, distance: squared_distance(point, at) }, at);
    let mut candidates: Vec<_> = candidates.into_iter().map(measure).collect();
    candidates.sort_by(|(a, _), (b, _)| a.distance.total_cmp(&b.distance));

    // For each candidate: how many of the chosen neighbours it has been compared with, and its
    // least squared distance to one of them.
    let mut gaps = vec![(0, f32::INFINITY); candidates.len()];
    let mut chosen: Vec<usize> = Vec::with_capacity(max_degree);
    for factor in COVER_FACTORS {
        if factor == f32::MAX && scoring == Scoring::Dot {
            // A search by dot product ends among the longest vectors. The cover rule gives those
            // few edges, and all of them to shorter vectors. So the room that is left goes to the
            // candidates with the greatest dot products.
            let rest = (0..candidates.len()).filter(|&rank| gaps[rank].1 > 0.0);
            let mut rest: Vec<_> =
                rest.map(|rank| (scoring.score(point, candidates[rank].1), rank)).collect();
            rest.sort_by(|a, b| a.0.total_cmp(&b.0));
            chosen.extend(rest.iter().take(max_degree - chosen.len()).map(|&(_, rank)| rank));
            break;
        }
        for (rank, (candidate, at)) in candidates.iter().enumerate() {
            if chosen.len() == max_degree {
                break;
            }
            let (compared, gap) = &mut gaps[rank];
            let is_clear = |gap: f32| factor * gap > candidate.distance;
            while is_clear(*gap)
                && let Some(&other) = chosen.get(*compared)
            {
                if other < rank {
                    *gap = gap.min(squared_distance(candidates[other].1, at));
                }
                *compared += 1;
            }
            if is_clear(*gap) {
                chosen.push(rank);
                *gap = 0.0;
            }
        }
    }
    chosen.sort_unstable();
    chosen.into_iter().map(|rank| candidates[rank].0).collect()
}

impl Graph {
    /// Gives a live vertex the edges that [`prune`] chose, and marks it linked. Edges that it had
    /// before stay if there is room. Returns whether it was live.
    pub fn link(&mut self, address: Address, chosen: &[Neighbour]) -> bool {
        if !self.state(address).is_live() {
            return false;
        }
        let mut targets = Vec::with_capacity(self.max_degree());
        for target in chosen.iter().map(|chosen| chosen.address).chain(self.neighbours(address)) {
            let has_room = targets.len() < self.max_degree();
            if has_room && target != address && !targets.contains(&target) {
                targets.push(target);
            }
        }
        self.set_neighbours(address, &targets);
        self.set_state(address, SlotState::Linked);
        true
    }
}
