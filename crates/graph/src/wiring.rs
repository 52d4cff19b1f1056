//! Choosing a vertex's edges, and adding the edges back to it.
//!
//! Both follow Vamana's rule: an edge is *covered* if a nearer neighbour is closer to its target
//! than the vertex is, by some factor, because a search gets there through that neighbour.

use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::squared_distance;

use crate::graph::Graph;
use crate::shelf::State;
use crate::surroundings::Surroundings;
use crate::knob;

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

    // For each candidate, how many of the chosen are known not to cover it in the last pass.
    let mut gaps = vec![(0, f32::INFINITY); candidates.len()];
    let mut chosen: Vec<usize> = Vec::with_capacity(max_degree);
    for factor in [1.0, knob!("A1", 1.2), knob!("A2", 1.44)] {
        for (rank, ((candidate, at), (compared, gap))) in candidates.iter().zip(&mut gaps).enumerate() {
            if chosen.len() == max_degree {
                break;
            }
            let is_clear = |gap: f32| factor * gap > candidate.distance;
            while is_clear(*gap) && let Some(&other) = chosen.get(*compared) {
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

    /// Offers the vertex at `from`, if that is live, one more edge. If it has no room, the least
    /// useful edge goes, which may be the new one.
    ///
    /// No edge stores its length. Instead the list is kept roughly in order of length, so that an
    /// edge to another partition is judged by its position among those that can be measured.
    pub fn link(&mut self, from: Address, to: Neighbour) {
        let mut targets: Vec<Address> = self.neighbours(from).collect();
        if !self.state(from).is_live() || from == to.address || targets.contains(&to.address) {
            return;
        }
        targets.push(to.address);
        let is_local = self.holds(to.address.cell);
        let fair = knob!("FAIR", 0.0) as u32;
        let lot = (to.address.slot ^ from.slot) as usize % targets.len();
        let remote_pays = fair > 0 && !self.holds(targets[lot].cell);
        if fair == 2 && (remote_pays || targets.len() <= self.max_degree()) {
            if targets.len() > self.max_degree() { targets.remove(lot); }
        } else if targets.len() > self.max_degree() || !is_local {
            let centre = self.point(from).expect("a live vertex");
            let around = Surroundings::survey(self, &centre, &targets);
            sort_by_length(&mut targets, &around, (!is_local).then_some(to.distance));
            if targets.len() > self.max_degree() {
                let mut farthest_first = around.known.iter().rev();
                let covered = farthest_first.find(|known| around.covers(around.point(known), known.distance, knob!("COVER", 1.2)));
                let covered = if fair > 0 { covered.or(around.known.last()) } else { covered };
                let evicted = if remote_pays { *targets.iter().rfind(|t| !self.holds(t.cell)).unwrap() } else { covered.map_or(targets[targets.len() - 1], |known| known.address) };
                targets.retain(|&target| target != evicted);
            }
        }
        self.set_neighbours(from, &targets);
    }
}

/// Sorts the measured targets among their own positions. If the last target could not be measured
/// but has a `stated` length, it is moved to where that puts it.
fn sort_by_length(targets: &mut [Address], around: &Surroundings, stated: Option<f32>) {
    let mut positions: Vec<usize> = around.known.iter().map(|known| known.position).collect();
    positions.sort_unstable();
    for (&position, known) in positions.iter().zip(&around.known) {
        targets[position] = known.address;
    }
    if let Some(length) = stated {
        let shorter = around.known.partition_point(|known| known.distance <= length);
        let earliest = positions[..shorter].last().map_or(0, |position| position + 1);
        let latest = positions.get(shorter).copied().unwrap_or(targets.len() - 1);
        targets[earliest.midpoint(latest)..].rotate_right(1);
    }
}
