//! Exact nearest neighbours by brute force. It shares no code with the index that it judges.
//!
//! The [`sieve`] rules out nearly every row, by a lower bound on its distance. The rows that remain
//! are measured directly.

mod sieve;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use rayon::prelude::*;
use trellis_types::Metric;

use self::sieve::{QueryTiles, RowTiles};

const BLOCK_ROWS: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ExactNeighbour {
    pub id: u64,
    pub distance: f32,
}

/// The distance between two vectors, summed in double precision.
pub fn distance(metric: Metric, a: &[f32], b: &[f32]) -> f32 {
    assert_eq!(a.len(), b.len());
    let dot = |a, b| sum_over(a, b, |x, y| x * y);
    let distance = match metric {
        Metric::L2 => sum_over(a, b, |x, y| (x - y) * (x - y)),
        Metric::Cosine => 1.0 - dot(a, b) / (dot(a, a) * dot(b, b)).sqrt(),
        Metric::Dot => -dot(a, b),
    };
    distance as f32
}

fn sum_over(a: &[f32], b: &[f32], term: impl Fn(f64, f64) -> f64) -> f64 {
    a.iter().zip(b).map(|(&x, &y)| term(x.into(), y.into())).sum()
}

/// The `k` rows of `base` nearest to each query, nearest first. An id is a row's number.
pub fn exact_neighbours(
    metric: Metric,
    dim: usize,
    base: &[f32],
    queries: &[f32],
    k: usize,
) -> Vec<Vec<ExactNeighbour>> {
    let fill = |first: u64, out: &mut [f32]| {
        out.copy_from_slice(&base[first as usize * dim..][..out.len()]);
    };
    ExactSearch { metric, dim, queries, k }.run(0..(base.len() / dim) as u64, fill, |_, _| true)
}

/// An exact search over rows that are produced a block at a time, and so need not fit in memory.
pub struct ExactSearch<'a> {
    pub metric: Metric,
    pub dim: usize,
    pub queries: &'a [f32],
    pub k: usize,
}

impl ExactSearch<'_> {
    /// Finds each query's nearest among `ids`, nearest first, on all of rayon's threads.
    ///
    /// `fill(first, out)` writes the vectors of consecutive ids. `visible(query, id)` says whether
    /// an id exists for that query, so that one pass can serve queries made at different times.
    pub fn run(
        &self,
        ids: Range<u64>,
        fill: impl Fn(u64, &mut [f32]) + Sync,
        visible: impl Fn(usize, u64) -> bool + Sync,
    ) -> Vec<Vec<ExactNeighbour>> {
        assert!(self.k > 0);
        let none = || vec![Vec::new(); self.queries.len() / self.dim];
        let queries = QueryTiles::new(self.metric, self.dim, self.queries);
        let next = AtomicU64::new(ids.start);
        let scan = |_| {
            let mut nearest = none();
            let mut limits = vec![f32::INFINITY; nearest.len()];
            loop {
                let first = next.fetch_add(BLOCK_ROWS as u64, Ordering::Relaxed);
                if first >= ids.end {
                    return nearest;
                }
                let mut rows = vec![0.0; BLOCK_ROWS.min((ids.end - first) as usize) * self.dim];
                fill(first, &mut rows);
                let tiles = RowTiles::new(self.metric, self.dim, &rows);
                sieve::sift(&queries, &tiles, &mut limits, &mut |query, row| {
                    let (id, nearest) = (first + row as u64, &mut nearest[query]);
                    if visible(query, id) {
                        let query = &self.queries[query * self.dim..][..self.dim];
                        let row = &rows[row * self.dim..][..self.dim];
                        let distance = distance(self.metric, query, row);
                        self.offer(nearest, ExactNeighbour { id, distance });
                    }
                    nearest.get(self.k - 1).map_or(f32::INFINITY, |kth| kth.distance)
                });
            }
        };
        (0..rayon::current_num_threads()).into_par_iter().map(scan).reduce(none, |mut all, part| {
            for (nearest, part) in all.iter_mut().zip(part) {
                part.into_iter().for_each(|neighbour| self.offer(nearest, neighbour));
            }
            all
        })
    }

    fn offer(&self, nearest: &mut Vec<ExactNeighbour>, new: ExactNeighbour) {
        let place = nearest.partition_point(|old| (old.distance, old.id) < (new.distance, new.id));
        nearest.insert(place, new);
        nearest.truncate(self.k);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DIM, RowStream, Standin};

    fn by_sorting(metric: Metric, base: &[f32], query: &[f32]) -> Vec<ExactNeighbour> {
        let mut all: Vec<_> = (0..)
            .zip(base.chunks(DIM))
            .map(|(id, row)| ExactNeighbour { id, distance: distance(metric, query, row) })
            .collect();
        all.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        all
    }

    #[test]
    fn agrees_with_sorting_under_every_metric_even_far_from_the_origin() {
        let standin = Standin::new(3);
        let shifted = |stream, rows| -> Vec<f32> {
            standin.rows(stream, 0..rows).iter().map(|x| x + 20.0).collect()
        };
        let base = shifted(RowStream::BASE, 2500);
        let queries = shifted(RowStream::queries(0), 260);
        for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
            let found = exact_neighbours(metric, DIM, &base, &queries, 10);
            for (query, found) in queries.chunks(DIM).zip(found) {
                assert_eq!(found, by_sorting(metric, &base, query)[..10], "{metric:?}");
            }
        }
    }

    #[test]
    fn each_query_sees_only_the_rows_visible_to_it() {
        let standin = Standin::new(3);
        let base = standin.rows(RowStream::BASE, 0..70_000);
        let queries = standin.rows(RowStream::queries(0), 0..2);
        let found = ExactSearch { metric: Metric::L2, dim: DIM, queries: &queries, k: 10 }.run(
            100..70_000,
            |first, out| standin.fill(RowStream::BASE, first, out),
            |query, id| id % 2 == query as u64,
        );
        for (parity, query) in (0..).zip(queries.chunks(DIM)) {
            let mut expected = by_sorting(Metric::L2, &base, query);
            expected.retain(|neighbour| neighbour.id >= 100 && neighbour.id % 2 == parity);
            assert_eq!(found[parity as usize], expected[..10]);
        }
    }
}
