//! Choosing a vertex's edges.
//!
//! This is Vamana's rule: an edge is *covered* if a nearer neighbour is closer to its target
//! than the vertex is, by some factor, because a search gets there through that neighbour.

use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::{Ranked, Scoring, squared_distance, squared_distances};

use crate::graph::Graph;
use crate::radius::Radius;
use crate::slab::SlotState;

/// How many of a vertex's nearest neighbours are candidates for its edges.
pub const LINKING_CANDIDATES: usize = 96;

/// The cover factor on squared distances, for each pass over the candidates. The first pass gives
/// an edge in every direction, and the others fill the room that is left. The last pass skips only
/// duplicates, because a vertex that started with few edges would be under-linked, and so linked
/// again, each time it lost one.
const COVER_FACTORS: [f32; 4] = [1.0, 1.2, 1.44, f32::MAX];

/// An edge ranks by its squared length, less this share of its target's radius. A vertex in a dense
/// spot is among the nearest of many others, and would otherwise take the edges that those in
/// sparse spots need. See journal/hub-demotion.md.
const DEMOTION: f32 = 0.8;

/// The far end of an edge.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    pub address: Address,
    /// The squared distance between the two ends.
    pub distance: f32,
}

/// An edge that [`prune`] chose.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Chosen {
    /// Its target's position among the candidates.
    pub position: usize,
    /// Its squared length.
    pub distance: f32,
}

/// A candidate that has not been chosen so far.
#[derive(Clone, Copy)]
struct Open<'a> {
    edge: Chosen,
    point: &'a [f32],
    /// How many of the chosen it has been compared with, and its least squared distance to one of
    /// them that ranks before it.
    compared: usize,
    gap: f32,
}

/// Chooses the edges of a vertex at `point`, the most useful first. Each candidate is a point and
/// its [radius](Radius), which is zero if unknown. The vertex must not be among them.
///
/// Of the vertex's exact copies, only the first is chosen, and it covers nothing.
pub fn prune<'a>(
    point: &[f32],
    candidates: impl IntoIterator<Item = (&'a [f32], f32)>,
    max_degree: usize,
    scoring: Scoring,
) -> Vec<Chosen> {
    let (points, radii): (Vec<&[f32]>, Vec<f32>) = candidates.into_iter().unzip();
    let mut distances = vec![0.0; points.len()];
    squared_distances(point, &points, &mut distances);
    let edge = |position: usize| Chosen { position, distance: distances[position] };
    let mut edges = Vec::with_capacity(max_degree);
    edges.extend(distances.iter().position(|&distance| distance == 0.0).map(edge));

    let mut ranked = Vec::from_iter(demoted(&distances, &radii));
    ranked.sort_unstable();
    let ranked = ranked.iter().map(|ranked| edge(ranked.number() as usize));
    let open =
        |edge: Chosen| Open { edge, point: points[edge.position], compared: 0, gap: f32::INFINITY };
    let mut candidates = Vec::with_capacity(points.len());
    candidates.extend(ranked.filter(|edge| edge.distance > 0.0).map(open));

    let mut chosen: Vec<(usize, &[f32])> = Vec::with_capacity(max_degree);
    for factor in COVER_FACTORS {
        if factor == f32::MAX && scoring == Scoring::Dot {
            // A search by dot product ends among the longest vectors. The cover rule gives those
            // few edges, and all of them to shorter vectors. So the room that is left goes to the
            // candidates with the greatest dot products.
            candidates.retain(|open| open.gap > 0.0);
            candidates.sort_by_cached_key(|open| Ranked::new(scoring.score(point, open.point), 0));
            edges.extend(candidates.iter().take(max_degree - edges.len()).map(|open| open.edge));
            break;
        }
        for (rank, open) in candidates.iter_mut().enumerate() {
            if edges.len() >= max_degree {
                return edges;
            }
            let is_clear = |gap: f32| factor * gap > open.edge.distance;
            while is_clear(open.gap)
                && let Some(&(other_rank, other)) = chosen.get(open.compared)
            {
                if other_rank < rank {
                    open.gap = open.gap.min(squared_distance(other, open.point));
                }
                open.compared += 1;
            }
            if is_clear(open.gap) {
                chosen.push((rank, open.point));
                edges.push(open.edge);
                open.gap = 0.0;
            }
        }
    }
    edges
}

/// What [`prune`] chose, as [`Graph::link`] takes it, and the vertex's radius.
pub fn nearest_first(
    chosen: &[Chosen],
    address: impl Fn(usize) -> Address,
) -> (Vec<Neighbour>, Radius) {
    let edge = |&Chosen { position, distance }| Neighbour { address: address(position), distance };
    let mut edges = Vec::from_iter(chosen.iter().map(edge));
    edges.sort_by(|a, b| a.distance.total_cmp(&b.distance));
    (edges, Radius::of(chosen.iter().map(|edge| edge.distance)))
}

/// The key by which each of a vertex's possible edges ranks, with its position. An unknown radius
/// counts as the mean of the others.
pub(crate) fn demoted(distances: &[f32], radii: &[f32]) -> impl Iterator<Item = Ranked> {
    let known = radii.iter().filter(|&&radius| radius > 0.0).count().max(1) as f32;
    let usual: f32 = radii.iter().map(|radius| radius / known).sum();
    let key = move |(position, (&distance, &radius)): (u32, (&f32, &f32))| {
        Ranked::new(distance - DEMOTION * if radius > 0.0 { radius } else { usual }, position)
    };
    (0..).zip(distances.iter().zip(radii)).map(key)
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
