//! Choosing a vertex's edges.
//!
//! This is Vamana's rule: an edge is *covered* if a nearer neighbour is closer to its target
//! than the vertex is, by some factor, because a search gets there through that neighbour.

use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::{Ranked, Scoring, squared_distances};

use crate::graph::Graph;
use crate::radius::Radius;
use crate::slab::SlotState;

/// How many of a vertex's nearest neighbours are candidates for its edges.
pub const LINKING_CANDIDATES: usize = 96;

/// The cover factor on squared distances, for each pass over the candidates. The first pass gives
/// an edge in every direction, and the others fill the room that is left.
const COVER_FACTORS: [f32; 3] = [1.0, 1.2, 1.44];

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
    let ranked = ranked.iter().map(|ranked| ranked.number() as usize);
    let mut open = Vec::with_capacity(points.len());
    open.extend(ranked.filter(|&position| distances[position] > 0.0));
    let ranked = open.clone();

    // The open candidates' points, and the least squared distance of each to a chosen one that ranks
    // before it. A candidate is closed once it is chosen, or covered by the widest factor.
    let mut open_points = Vec::from_iter(open.iter().map(|&position| points[position]));
    let (mut gaps, mut apart) = (vec![f32::INFINITY; open.len()], vec![0.0; open.len()]);
    let [.., widest] = COVER_FACTORS;
    for factor in COVER_FACTORS {
        let mut rank = 0;
        while rank < open.len() && edges.len() < max_degree {
            if factor * gaps[rank] <= distances[open[rank]] {
                rank += 1;
                continue;
            }
            edges.push(edge(open[rank]));
            squared_distances(
                open_points[rank],
                &open_points[rank + 1..],
                &mut apart[rank + 1..open.len()],
            );
            let mut kept = rank;
            for later in rank + 1..open.len() {
                let (position, gap) = (open[later], gaps[later].min(apart[later]));
                (open[kept], open_points[kept], gaps[kept]) = (position, open_points[later], gap);
                kept += usize::from(widest * gap > distances[position]);
            }
            open.truncate(kept);
            open_points.truncate(kept);
        }
    }

    // A vertex that started with few edges would be under-linked, and so linked again, each time it
    // lost one. So the room that is left goes to any candidate but a copy of one that is chosen.
    let mut rest = ranked;
    if scoring == Scoring::Dot && edges.len() < max_degree {
        // A search by dot product ends among the longest vectors. The cover rule gives those few
        // edges, and all of them to shorter vectors. So the greatest dot products come first.
        rest.sort_by_cached_key(|&position| Ranked::new(scoring.score(point, points[position]), 0));
    }
    for position in rest {
        let is_alike = |chosen: &Chosen| {
            chosen.distance == distances[position] && points[chosen.position] == points[position]
        };
        if edges.len() < max_degree && !edges.iter().any(is_alike) {
            edges.push(edge(position));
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
