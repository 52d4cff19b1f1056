//! Choosing a vertex's edges, and adding the edges back to it.

use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::squared_distance;

use crate::graph::Graph;
use crate::shelf::State;

/// Vamana's alpha, squared as the distances are.
const ALPHA_SQUARED: f32 = 1.44;

/// The far end of an edge.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    pub address: Address,
    /// The squared distance between the two ends.
    pub distance: f32,
}

/// Chooses the edges of a vertex at `point`, nearest first, from candidates that do not include it.
pub fn prune<'a>(
    point: &[f32],
    candidates: impl IntoIterator<Item = (Address, &'a [f32])>,
    max_degree: usize,
) -> Vec<Neighbour> {
    let measure =
        |(address, at)| (Neighbour { address, distance: squared_distance(point, at) }, at);
    let mut candidates: Vec<_> = candidates.into_iter().map(measure).collect();
    candidates.sort_by(|(a, _), (b, _)| a.distance.total_cmp(&b.distance));
    let mut chosen: Vec<(Neighbour, &[f32])> = Vec::with_capacity(max_degree);
    for (candidate, at) in candidates {
        let covers = |&(_, other): &(Neighbour, &[f32])| {
            ALPHA_SQUARED * squared_distance(other, at) <= candidate.distance
        };
        if chosen.len() < max_degree && !chosen.iter().any(covers) {
            chosen.push((candidate, at));
        }
    }
    chosen.into_iter().map(|(neighbour, _)| neighbour).collect()
}

impl Graph {
    /// Gives a live vertex the edges that [`prune`] chose, and marks it wired. Edges that it had
    /// before stay if there is room. Returns whether it was live.
    pub fn wire(&mut self, address: Address, chosen: &[Neighbour]) -> bool {
        if !self.state(address).is_live() {
            return false;
        }
        let mut targets = Vec::with_capacity(self.max_degree());
        for target in chosen.iter().map(|chosen| chosen.address).chain(self.neighbours(address)) {
            if targets.len() < self.max_degree() && target != address && !targets.contains(&target)
            {
                targets.push(target);
            }
        }
        self.set_neighbours(address, &targets);
        self.set_state(address, State::Wired);
        true
    }

    /// Adds an edge from the vertex at `from`, if that is live, evicting another if need be.
    pub fn link(&mut self, from: Address, to: Neighbour) {
        let mut targets: Vec<Address> = self.neighbours(from).collect();
        if !self.state(from).is_live() || from == to.address || targets.contains(&to.address) {
            return;
        }
        targets.truncate(self.max_degree() - 1);
        targets.insert(targets.len() / 2, to.address);
        self.set_neighbours(from, &targets);
    }
}
