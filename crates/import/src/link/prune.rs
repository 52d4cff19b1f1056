//! Chooses a vertex's edges from its candidates, most useful first.
//!
//! By Vamana's rule a candidate is *covered* if a nearer neighbour is alpha times closer to it than
//! the vertex is. The first pass takes only what nothing covers at all, which gives edges in every
//! direction. The later ones relax alpha to fill the room that is left.

use trellis_vector::{COLUMNS, Columns, Scoring};

const ALPHAS_SQUARED: [f32; 3] = [1.0, 1.2, 1.44];

/// Returns the positions in `candidates` of the chosen edges. `candidates` holds up to [`COLUMNS`]
/// points, nearest first. `columns` is scratch space.
pub fn prune(
    point: &[f32],
    candidates: &[f32],
    max_degree: usize,
    scoring: Scoring,
    columns: &mut Columns,
) -> Vec<usize> {
    if candidates.is_empty() {
        return Vec::new();
    }
    let candidates = candidates.chunks_exact(point.len());
    for (position, candidate) in candidates.clone().enumerate() {
        columns.set(position, candidate);
    }
    let distances = columns.scores(Scoring::L2, point);
    // For each candidate, its least squared distance to a chosen candidate that precedes it.
    let mut cover = [f32::INFINITY; COLUMNS];
    let mut chosen = Vec::with_capacity(max_degree);
    for alpha_squared in ALPHAS_SQUARED {
        for (position, candidate) in candidates.clone().enumerate() {
            if chosen.len() < max_degree && alpha_squared * cover[position] > distances[position] {
                chosen.push(position);
                // A chosen candidate covers itself too, so no later pass takes it again.
                let apart = columns.scores(Scoring::L2, candidate);
                for (cover, apart) in cover.iter_mut().zip(apart).skip(position) {
                    *cover = cover.min(apart);
                }
            }
        }
    }
    if scoring == Scoring::Dot {
        // A search by dot product ends among the longest vectors. The rule above gives those few
        // edges, and all of them to shorter vectors. So the room that is left goes to the
        // candidates with the greatest dot products.
        let scores = columns.scores(Scoring::Dot, point);
        let mut rest: Vec<usize> = (0..candidates.len()).filter(|&at| cover[at] > 0.0).collect();
        rest.sort_by(|&a, &b| scores[a].total_cmp(&scores[b]));
        chosen.extend(rest.into_iter().take(max_degree - chosen.len()));
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_direction_comes_before_a_near_repeat_and_what_lies_behind_is_left_out() {
        let east = [1.0, 0.0];
        let nearly_east = [0.7, 1.0];
        let behind_east = [2.0, 0.0];
        let west = [-3.0, 0.0];
        let candidates = [east, nearly_east, behind_east, west];
        let chosen = |max_degree| {
            prune(
                &[0.0; 2],
                candidates.as_flattened(),
                max_degree,
                Scoring::L2,
                &mut Columns::new(2),
            )
        };
        assert_eq!(chosen(4), [0, 3, 1]);
        assert_eq!(chosen(2), [0, 3]);
    }

    #[test]
    fn under_dot_the_spare_room_goes_to_the_longest_in_the_same_direction() {
        let candidates = [2.0, 3.0, 4.0, 5.0];
        assert_eq!(prune(&[1.0], &candidates, 3, Scoring::Dot, &mut Columns::new(1)), [0, 3, 2]);
    }
}
