//! The yardstick: a Vamana graph built in two passes with exact distances and nothing remote.

use rayon::prelude::*;
use rustc_hash::FxHashSet;
use trellis_vector::squared_distance;

const BUILD_BEAM: usize = 100;

/// Each point's neighbours, nearest first.
pub fn vamana(points: &[&[f32]], max_degree: usize) -> Vec<Vec<usize>> {
    let mut edges = vec![Vec::new(); points.len()];
    for _pass in 0..2 {
        let mut start = 0;
        while start < points.len() {
            let batch = start..points.len().min(start + 1 + start.min(points.len() / 50));
            start = batch.end;
            let choose = |vertex: usize| {
                let mut candidates = expanded_by_search(points, &edges, points[vertex]);
                candidates.extend(&edges[vertex]);
                (vertex, robust_prune(points, vertex, candidates, max_degree))
            };
            for (vertex, chosen) in batch.into_par_iter().map(choose).collect::<Vec<_>>() {
                chosen.iter().for_each(|&target| edges[target].push(vertex));
                edges[vertex] = chosen;
            }
            let slack = if start == points.len() { 0 } else { max_degree * 13 / 10 };
            edges.par_iter_mut().enumerate().filter(|(_, list)| list.len() > slack).for_each(
                |(vertex, list)| *list = robust_prune(points, vertex, list.clone(), max_degree),
            );
        }
    }
    edges
}

fn expanded_by_search(points: &[&[f32]], edges: &[Vec<usize>], query: &[f32]) -> Vec<usize> {
    let mut beam = vec![(f32::MAX, 0, false)];
    let (mut seen, mut expanded) = (FxHashSet::default(), Vec::new());
    while let Some(next) = beam.iter_mut().find(|entry| !entry.2) {
        next.2 = true;
        expanded.push(next.1);
        for &target in edges[next.1].iter().filter(|&&target| seen.insert(target)) {
            let distance = squared_distance(query, points[target]);
            beam.insert(beam.partition_point(|other| other.0 <= distance), (distance, target, false));
            beam.truncate(BUILD_BEAM);
        }
    }
    expanded
}

/// DiskANN's rule: first the edges that survive alpha 1, then those that survive 1.2.
fn robust_prune(points: &[&[f32]], vertex: usize, mut pool: Vec<usize>, max_degree: usize) -> Vec<usize> {
    let distance = |a: usize, b: usize| squared_distance(points[a], points[b]);
    pool.retain(|&other| other != vertex);
    pool.sort_by_cached_key(|&other| (distance(vertex, other).to_bits(), other));
    pool.dedup();
    let mut chosen: Vec<usize> = Vec::new();
    for alpha in [1.0, 1.2] {
        for (rank, &candidate) in pool.iter().enumerate() {
            let direct = distance(vertex, candidate);
            let covers = |&other: &usize| other <= rank && alpha * distance(pool[other], candidate) <= direct;
            if chosen.len() < max_degree && !chosen.iter().any(covers) {
                chosen.push(rank);
            }
        }
    }
    chosen.sort_unstable();
    chosen.into_iter().map(|rank| pool[rank]).collect()
}
