//! Lloyd's k-means, with one addition: between rounds, the smallest clusters are dissolved and the
//! largest are split in two.
//!
//! Plain k-means in many dimensions leaves a few clusters huge and many nearly empty, and both
//! waste a cell. The result depends on the input alone, not on the CPU or the number of threads.

use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::columns::ColumnTable;
use crate::distance::{Scoring, dot};
use crate::select::Ranked;
use crate::simd::widest;

/// A large cluster is split, and a small one dissolved, if their sizes differ by more than this
/// factor.
const UNEVEN_RATIO: usize = 3;

/// Centroids, and the points that belong to each.
#[derive(Clone, Debug)]
pub struct Clustering {
    /// One row of `dim` components for each cluster.
    pub centroids: Vec<f32>,
    /// For each cluster, the positions of its points.
    pub members: Vec<Vec<u32>>,
}

/// Clusters `points` into `count` clusters, of which some may end up empty.
pub fn kmeans(points: &[&[f32]], count: usize, rounds: usize) -> Clustering {
    assert!(!points.is_empty() && count > 0);
    let mut order: Vec<usize> = (0..points.len()).collect();
    order.sort_by_cached_key(|&i| xxh3_64(&(i as u64).to_le_bytes()));
    let seeds = order.iter().cycle().take(count).flat_map(|&i| points[i]).copied().collect();
    let assign = |centroids: Vec<f32>| {
        let table = ColumnTable::new(points[0].len(), &centroids);
        let homes: Vec<u32> =
            points.par_iter().with_min_len(64).map(|point| nearest(point, &table)).collect();
        Clustering::new(points, centroids, &homes)
    };
    let mut clustering = assign(seeds);
    for _ in 0..rounds {
        clustering.even_out(points);
        clustering = assign(clustering.centroids);
    }
    clustering
}

impl Clustering {
    /// Puts each point in the cluster that `homes` names, and moves the centroids to their means.
    pub fn new(points: &[&[f32]], mut centroids: Vec<f32>, homes: &[u32]) -> Self {
        let dim = points[0].len();
        let mut members = vec![Vec::new(); centroids.len() / dim];
        for (position, &home) in (0..).zip(homes) {
            members[home as usize].push(position);
        }
        centroids.par_chunks_mut(dim).zip(&members).for_each(|(centroid, members)| {
            recentre(centroid, points, members);
        });
        Self { centroids, members }
    }

    /// Splits the largest clusters in two, reusing the centroids of the smallest. The caller must
    /// then reassign the points. Returns, for each cluster that was split, the cluster that took
    /// its other half.
    pub fn even_out(&mut self, points: &[&[f32]]) -> Vec<Option<u32>> {
        let mut other_halves = vec![None; self.members.len()];
        let dim = points[0].len();
        let mut by_size: Vec<usize> = (0..self.members.len()).collect();
        by_size.sort_by_key(|&cluster| self.members[cluster].len());
        for (&small, &large) in by_size.iter().zip(by_size.iter().rev()) {
            let members = &self.members[large];
            if members.len() <= UNEVEN_RATIO * self.members[small].len() {
                break;
            }
            let (mut members, middle) = (members.clone(), members.len() / 2);
            for (cluster, half) in
                [small, large].into_iter().zip(halve(points, &mut members, middle))
            {
                recentre(&mut self.centroids[cluster * dim..][..dim], points, half);
            }
            other_halves[large] = Some(small as u32);
        }
        other_halves
    }
}

/// The mean of some points, or the origin if there are none.
pub fn mean(dim: usize, points: impl IntoIterator<Item = impl AsRef<[f32]>>) -> Vec<f32> {
    let (mut totals, mut count) = (vec![0.0; dim], 0);
    for point in points {
        add(point.as_ref(), &mut totals);
        count += 1;
    }
    totals.iter().map(|total| (total / f64::from(count.max(1))) as f32).collect()
}

widest! {
    fn add(point: &[f32], totals: &mut [f64]) {
        totals.iter_mut().zip(point).for_each(|(total, &x)| *total += f64::from(x));
    }
}

fn recentre(centroid: &mut [f32], points: &[&[f32]], members: &[u32]) {
    if !members.is_empty() {
        let mean = mean(centroid.len(), members.iter().map(|&i| points[i as usize]));
        centroid.copy_from_slice(&mean);
    }
}

/// An order of the points in which each `run` of them, counting from the first, lies close together.
pub fn compact_runs(points: &[&[f32]], run: usize) -> Vec<u32> {
    let mut order = Vec::from_iter(0..points.len() as u32);
    let mut parts = vec![&mut order[..]];
    while let Some(part) = parts.pop() {
        if part.len() > run {
            let middle = part.len().div_ceil(run) / 2 * run;
            parts.extend(halve(points, part, middle));
        }
    }
    order
}

/// Splits a cluster across one direction, with `middle` members on the first side. A few rounds of
/// refinement turn that direction towards the cluster's longest axis.
fn halve<'a>(points: &[&[f32]], members: &'a mut [u32], middle: usize) -> [&'a mut [u32]; 2] {
    let dim = points[0].len();
    let centre = |part: &[u32]| mean(dim, part.iter().map(|&i| points[i as usize]));
    for _ in 0..4 {
        let (left, right) = (centre(&members[..middle]), centre(&members[middle..]));
        let direction: Vec<f32> = left.iter().zip(&right).map(|(l, r)| r - l).collect();
        let rank =
            |(at, &i): (u32, &u32)| (Ranked::new(dot(points[i as usize], &direction), at), i);
        let mut along = Vec::from_iter((0..).zip(&*members).map(rank));
        along.sort_unstable_by_key(|&(ranked, _)| ranked);
        members.iter_mut().zip(along).for_each(|(member, (_, i))| *member = i);
    }
    members.split_at_mut(middle).into()
}

fn nearest(point: &[f32], centroids: &ColumnTable) -> u32 {
    let distances = centroids.scores(Scoring::L2, point);
    // Non-negative floats order as their bits do, and an integer minimum vectorises.
    let least = distances.iter().map(|distance| distance.to_bits() as i32).min();
    distances.iter().position(|distance| Some(distance.to_bits() as i32) == least).unwrap_or(0)
        as u32
}
