//! Scores many points against a cell, and keeps the nearest targets of each point.
//!
//! Brute force at under half a nanosecond a pair beats a graph search that misses the cache at
//! every step, and needs no graph to exist yet, on this server or any other.

mod kernel;
mod lists;
mod queries;
mod targets;

use std::array::from_fn;

pub use trellis_vector::block::BLOCK;
use trellis_vector::block::Scan;
use trellis_vector::prefetch;

pub use self::lists::{Lists, NUMBER_BITS};
use self::queries::Queries;
pub use self::targets::Targets;
use crate::codes::code_bytes;

/// How many points are scored against a block while that is in the fastest cache.
const PARTY_SIZE: usize = 256;
/// How many hits wait to join their lists, so that the lists' cache misses overlap.
const WAITING_HITS: usize = 48;

/// A cell's codes, as the points to be compared with targets.
#[derive(Clone, Copy)]
pub struct Points<'a> {
    pub codes: &'a [u8],
    pub centroid: &'a [f32],
}

impl Points<'_> {
    /// Scores the points in `rows` against each set of targets, and keeps the nearest in that set's
    /// lists. `rows` indexes both the points and the lists. All of the sets must come from one
    /// cell.
    pub fn compare(self, rows: &[u32], sets: &mut [(&Targets, &mut Lists)]) {
        let origin = sets[0].0.centroid;
        let compare = |party: &mut Party| {
            sets.iter_mut().for_each(|(targets, lists)| party.compare(targets, lists));
        };
        Party::for_each(self.codes, rows, |_| self.centroid, origin, compare);
    }
}

/// Some points that are ready to be scored against one cell's targets.
pub struct Party<'a> {
    rows: &'a [u32],
    queries: Queries,
    limits: Vec<f32>,
    /// The query, the target's position and the score of each hit that has yet to join its list.
    waiting: Vec<(u16, u32, f32)>,
}

impl<'a> Party<'a> {
    /// Calls `visit` with each party of `rows`, for the cell whose centroid is `origin`.
    pub fn for_each<'c>(
        codes: &[u8],
        rows: &'a [u32],
        centroid_of: impl Fn(u32) -> &'c [f32],
        origin: &[f32],
        mut visit: impl FnMut(&mut Party),
    ) {
        let size = code_bytes(origin.len());
        let code = |row: u32| &codes[row as usize * size..][..size];
        let queries = Queries::new(origin.len(), rows.len().min(PARTY_SIZE));
        let mut party = Self { rows, queries, limits: Vec::new(), waiting: Vec::new() };
        let (mut centroid, mut shift) = (origin, vec![0.0; origin.len()]);
        let mut ahead = rows.iter().map(|&row| prefetch(code(row)));
        ahead.by_ref().take(12).for_each(drop);
        for rows in rows.chunks(PARTY_SIZE) {
            for (query, &row) in rows.iter().enumerate() {
                ahead.next();
                if !std::ptr::eq(centroid, centroid_of(row)) {
                    centroid = centroid_of(row);
                    shift.clear();
                    shift.extend(centroid.iter().zip(origin).map(|(own, other)| own - other));
                }
                party.queries.set(query, code(row), &shift);
            }
            party.rows = rows;
            visit(&mut party);
        }
    }

    /// Offers every target to the list of each point's row.
    pub fn compare(&mut self, targets: &Targets, lists: &mut Lists) {
        let everyone = &everyone()[..self.rows.len()];
        self.limits = self.scores_at(|row| lists.limit(row));
        (0..targets.blocks()).for_each(|block| self.scan(targets, block, everyone, lists));
        self.admit(targets, lists);
    }

    /// As [`Self::compare`], but a row skips each block whose [guide](Targets::guides) is not
    /// within the row's reach.
    pub fn compare_within(
        &mut self,
        reaches: &[f32],
        guides: &Targets,
        targets: &Targets,
        lists: &mut Lists,
    ) {
        let (visitors, limits) =
            (&everyone()[..self.rows.len()], &self.scores_at(|row| reaches[row]));
        self.limits = self.scores_at(|row| lists.limit(row));
        let mut chosen = [[0; PARTY_SIZE]; BLOCK];
        for run in 0..guides.blocks() {
            let ((quads, factors), mut counts) = (guides.block(run), [0; BLOCK]);
            let Queries { levels, weights, .. } = &self.queries;
            let scan = Scan { quads, factors, levels, weights, visitors, limits };
            scan.run(|query, hits, _: &_| {
                for lane in ones(hits) {
                    chosen[lane][counts[lane]] = query;
                    counts[lane] += 1;
                }
            });
            for lane in (0..BLOCK).filter(|&lane| counts[lane] > 0) {
                self.scan(targets, run * BLOCK + lane, &chosen[lane][..counts[lane]], lists);
            }
        }
        self.admit(targets, lists);
    }

    /// For each point, the score of a target at its row's squared `distance`.
    fn scores_at(&self, distance: impl Fn(usize) -> f32) -> Vec<f32> {
        let points = self.rows.iter().zip(&self.queries.norms);
        points.map(|(&row, norm)| distance(row as usize) - norm).collect()
    }

    fn scan(&mut self, targets: &Targets, block: usize, visitors: &[u16], lists: &mut Lists) {
        targets.prefetch(block + 1);
        let (quads, factors) = targets.block(block);
        let Queries { levels, weights, .. } = &self.queries;
        let scan = Scan { quads, factors, levels, weights, visitors, limits: &self.limits };
        scan.run(|query, hits, scores: &[f32; BLOCK]| {
            lists.prefetch(self.rows[query as usize] as usize);
            for lane in ones(hits) {
                self.waiting.push((query, (block * BLOCK + lane) as u32, scores[lane]));
            }
        });
        if self.waiting.len() >= WAITING_HITS {
            self.admit(targets, lists);
        }
    }

    fn admit(&mut self, targets: &Targets, lists: &mut Lists) {
        let Self { rows, queries, limits, waiting } = self;
        for &(query, target, score) in &*waiting {
            let distance = score + queries.norms[query as usize];
            let number = targets.first + u64::from(targets.slots[target as usize]);
            lists.offer(rows[query as usize] as usize, number, distance);
        }
        for query in waiting.drain(..).map(|(query, ..)| query as usize) {
            limits[query] = lists.lower_limit(rows[query] as usize) - queries.norms[query];
        }
    }
}

fn everyone() -> [u16; PARTY_SIZE] {
    from_fn(|query| query as u16)
}

/// The positions of the bits that are set.
#[inline(always)]
fn ones(mut bits: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}
