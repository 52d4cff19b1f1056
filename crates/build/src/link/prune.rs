//! Chooses a vertex's edges from its candidates, most useful first.

use trellis_vector::squared_distance;

const ALPHAS_SQUARED: [f32; 3] = [1.0, 1.2, 1.44];

/// Vamana's rule: a candidate is *covered* if a nearer neighbour is alpha times closer to it than
/// the vertex is. The first pass takes only what nothing covers at all, which gives edges in every
/// direction; the later ones relax alpha to fill the room that is left.
pub fn prune(point: &[f32], candidates: &[f32], max_degree: usize) -> Vec<usize> {
    struct Candidate<'a> {
        point: &'a [f32],
        distance: f32,
        /// The least squared distance to the first `compared` of the chosen, of those nearer than it.
        nearest_chosen: f32,
        compared: usize,
        taken: bool,
    }
    let candidate = |other| Candidate {
        point: other,
        distance: squared_distance(point, other),
        nearest_chosen: f32::INFINITY,
        compared: 0,
        taken: false,
    };
    let mut candidates: Vec<_> = candidates.chunks_exact(point.len()).map(candidate).collect();
    let mut chosen: Vec<(usize, &[f32])> = Vec::with_capacity(max_degree);
    for alpha_squared in ALPHAS_SQUARED {
        for (position, candidate) in candidates.iter_mut().enumerate() {
            if candidate.taken {
                continue;
            }
            let covered_within = candidate.distance / alpha_squared;
            while candidate.nearest_chosen > covered_within && candidate.compared < chosen.len() {
                let (other_position, other) = chosen[candidate.compared];
                if other_position < position {
                    let distance = squared_distance(other, candidate.point);
                    candidate.nearest_chosen = candidate.nearest_chosen.min(distance);
                }
                candidate.compared += 1;
            }
            if candidate.nearest_chosen > covered_within && chosen.len() < max_degree {
                candidate.taken = true;
                chosen.push((position, candidate.point));
            }
        }
    }
    chosen.into_iter().map(|(position, _)| position).collect()
}
