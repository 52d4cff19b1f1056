//! The router: one centroid for each cell, and a quick way to find those nearest to a point.
//!
//! Centroids are kept in groups. A lookup measures the distance to every group, scans the 4-bit
//! codes of the centroids in the nearest groups, and measures the most promising exactly. It may
//! miss the truly nearest centroid, but it gives the same answer on every machine.
//!
//! A *retired* cell is in no group, and so is never chosen as a home. It keeps its number and its
//! centroid, because edges may still lead into it.

mod train;

use serde::{Deserialize, Serialize, Serializer};
use trellis_types::format::{Format, Since};
use trellis_types::{CellId, MAX_DIM, Schema};
use trellis_vector::{
    CodeTable, ColumnTable, Frame, Scorer, Scoring, Space, code_bytes, encode, lowest, prefetch,
};

// How many groups a lookup scans, and how many centroids it measures exactly to choose a home. They
// decide which cell a vector is stored in, so changing either changes the file format.
const GROUPS_SCANNED: usize = 16;
const CONTENDERS: usize = 6;
/// How many groups ahead of its scan a lookup prefetches.
const GROUPS_AHEAD: usize = 2;
/// The group number that marks a cell as retired.
const RETIRED: u32 = u32::MAX;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Centroids")]
pub struct Router {
    centroids: Centroids,
    groups: Vec<CentroidGroup>,
    group_centroids: ColumnTable,
    empty_groups: usize,
    spacing: f32,
    long_cells: Vec<CellId>,
}

impl Format for Router {
    const NAME: &'static str = "router";
}

/// The data that a router is built from. It is the only part of a router that is saved or sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Centroids {
    dim: usize,
    of_cells: Vec<f32>,
    of_groups: Vec<f32>,
    group_of_cell: Vec<u32>,
    /// The frame that the centroids, and all of the collection's points, are in.
    #[serde(with = "Since::<4>")]
    frame: Frame,
}

#[derive(Clone, Debug)]
struct CentroidGroup {
    cells: Vec<CellId>,
    /// The codes of the cells' centroids, with the group's centroid as their anchor.
    codes: CodeTable,
}

impl Router {
    /// The router of a collection that has only one cell.
    pub fn single(dim: usize) -> Self {
        let origin = vec![0.0; dim];
        Self::new(Centroids {
            dim,
            of_cells: origin.clone(),
            of_groups: origin,
            group_of_cell: vec![0],
            frame: Frame::default(),
        })
    }

    fn new(centroids: Centroids) -> Self {
        let Centroids { dim, of_cells, of_groups, group_of_cell, .. } = &centroids;
        let empty = CentroidGroup { cells: Vec::new(), codes: CodeTable::new(*dim) };
        let mut groups = vec![empty; of_groups.len() / dim];
        let mut code = vec![0; code_bytes(*dim)];
        for ((cell, centroid), &group) in (0..).zip(of_cells.chunks(*dim)).zip(group_of_cell) {
            if group == RETIRED {
                continue;
            }
            encode(centroid, &of_groups[group as usize * dim..][..*dim], &mut code);
            groups[group as usize].cells.push(CellId(cell));
            groups[group as usize].codes.push(&code);
        }
        let group_centroids = ColumnTable::new(*dim, of_groups);
        let empty_groups = groups.iter().filter(|group| group.cells.is_empty()).count();
        let (spacing, long_cells) = (0.0, Vec::new());
        let mut router =
            Self { group_centroids, centroids, groups, empty_groups, spacing, long_cells };
        (router.spacing, router.long_cells) = (router.measure_spacing(), router.find_long_cells());
        router
    }

    /// Records the frame of the points that the router was made from. Every router of a collection
    /// must have the same one.
    pub fn in_frame(mut self, frame: Frame) -> Self {
        self.centroids.frame = frame;
        self
    }

    pub fn frame(&self) -> &Frame {
        &self.centroids.frame
    }

    /// The space of the collection that has this router.
    pub fn space(&self, schema: Schema) -> Space {
        Space::in_frame(schema, self.frame())
    }

    fn measure_spacing(&self) -> f32 {
        const SAMPLE_CELLS: usize = 63;
        let sample =
            (0..self.cell_count() as u32).step_by(self.cell_count().div_ceil(SAMPLE_CELLS));
        let gap = |cell| Some(self.nearest(Scoring::L2, self.centroid(CellId(cell)), 2).get(1)?.1);
        let mut gaps: Vec<f32> = sample.filter_map(gap).collect();
        gaps.sort_by(f32::total_cmp);
        gaps.get(gaps.len() / 2).copied().unwrap_or(0.0)
    }

    fn find_long_cells(&self) -> Vec<CellId> {
        const LONG_CELLS: usize = 32;
        let cells = self.groups.iter().flat_map(|group| &group.cells);
        let score = |&cell| (Scoring::Dot.score(self.centroid(cell), self.centroid(cell)), cell);
        let mut longest = Vec::from_iter(cells.map(score));
        longest.sort_by(|a, b| a.0.total_cmp(&b.0));
        longest.into_iter().take(LONG_CELLS).map(|(_, cell)| cell).collect()
    }

    /// The few cells with the longest centroids, longest first.
    pub fn long_cells(&self) -> &[CellId] {
        &self.long_cells
    }

    /// The median squared distance from a centroid to the nearest other one, or zero if there is
    /// only one cell.
    pub fn spacing(&self) -> f32 {
        self.spacing
    }

    pub fn dim(&self) -> usize {
        self.centroids.dim
    }

    /// The number of cells, retired ones included. Cells are numbered from zero.
    pub fn cell_count(&self) -> usize {
        self.centroids.group_of_cell.len()
    }

    #[inline]
    pub fn centroid(&self, cell: CellId) -> &[f32] {
        &self.centroids.of_cells[cell.0 as usize * self.dim()..][..self.dim()]
    }

    pub fn cells_in_use(&self) -> usize {
        self.groups.iter().map(|group| group.cells.len()).sum()
    }

    pub fn is_retired(&self, cell: CellId) -> bool {
        self.centroids.group_of_cell[cell.0 as usize] == RETIRED
    }

    /// The cell in which a vector with this point is stored.
    pub fn home(&self, point: &[f32]) -> CellId {
        self.nearest(Scoring::L2, point, 1)[0].0
    }

    /// Up to `count` cells whose centroids score best, with their scores, best first.
    /// Under L2 the first is always [`Router::home`].
    pub fn nearest(&self, scoring: Scoring, point: &[f32], count: usize) -> Vec<(CellId, f32)> {
        let groups = self.nearest_groups(scoring, point);
        let anchor = |number: usize| &self.centroids.of_groups[number * self.dim()..][..self.dim()];
        for &number in &groups {
            prefetch(&self.groups[number]);
            prefetch(anchor(number));
        }
        let group = |nth: usize| &self.groups[groups[nth.min(groups.len() - 1)]];
        (0..GROUPS_AHEAD).for_each(|nth| group(nth).codes.prefetch());
        // Where each group's estimates begin.
        let (mut starts, mut scanned) = ([u32::MAX; GROUPS_SCANNED], 0);
        for (nth, start) in starts[..groups.len()].iter_mut().enumerate() {
            *start = scanned as u32;
            scanned += group(nth).cells.len();
        }
        // A table's last block is padded.
        let (mut scorer, mut estimates) = (Scorer::default(), Vec::with_capacity(scanned + 16));
        for (nth, &number) in groups.iter().enumerate() {
            scorer.prepare(scoring, point, anchor(number));
            scorer.scan_table(&group(nth).codes, &group(nth + GROUPS_AHEAD).codes, &mut estimates);
        }
        let cell_at = |position: u32| {
            let nth = starts[1..].iter().filter(|&&start| start <= position).count();
            group(nth).cells[(position - starts[nth]) as usize]
        };

        let best = lowest(&estimates, count.max(CONTENDERS).min(scanned));
        let mut ranked = Vec::from_iter(best.iter().map(|best| (cell_at(best.number()), 0.0)));
        ranked.iter().for_each(|&(cell, _)| prefetch(self.centroid(cell)));
        for (cell, score) in &mut ranked {
            *score = scoring.score(point, self.centroid(*cell));
        }
        // The first cell is chosen from a fixed number of contenders, so that it does not depend on
        // `count`.
        let contenders = CONTENDERS.min(ranked.len());
        ranked[..contenders].sort_by(|a, b| a.1.total_cmp(&b.1));
        ranked[1..].sort_by(|a, b| a.1.total_cmp(&b.1));
        ranked.truncate(count);
        ranked
    }

    /// The numbers of the groups that a lookup scans: the nearest of those that have any cells.
    fn nearest_groups(&self, scoring: Scoring, point: &[f32]) -> Vec<usize> {
        let scores = self.group_centroids.scores(scoring, point);
        let nearest = lowest(&scores, GROUPS_SCANNED + self.empty_groups);
        let numbers = nearest.into_iter().map(|ranked| ranked.number() as usize);
        numbers
            .filter(|&number| !self.groups[number].cells.is_empty())
            .take(GROUPS_SCANNED)
            .collect()
    }

    /// As [`Self::nearest`], but for a large `count`. It measures the exact distance to `8 * count`
    /// centroids from the nearest groups, so the result is exact if the collection has no more
    /// cells than that.
    pub fn nearest_widely(
        &self,
        scoring: Scoring,
        point: &[f32],
        count: usize,
    ) -> Vec<(CellId, f32)> {
        const CELLS_AHEAD: usize = 8;
        let groups = lowest(&self.group_centroids.scores(scoring, point), self.groups.len());
        let cells = groups.iter().flat_map(|group| &self.groups[group.number() as usize].cells);
        let cells = Vec::from_iter(cells.copied().take(8 * count));
        let score = |(at, &cell): (usize, &CellId)| {
            cells.get(at + CELLS_AHEAD).inspect(|&&later| prefetch(self.centroid(later)));
            scoring.score(point, self.centroid(cell))
        };
        let scores = Vec::from_iter(cells.iter().enumerate().map(score));
        let best =
            lowest(&scores, count.min(cells.len())).into_iter().map(|at| at.number() as usize);
        best.map(|at| (cells[at], scores[at])).collect()
    }
}

impl Serialize for Router {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.centroids.serialize(serializer)
    }
}

impl TryFrom<Centroids> for Router {
    type Error = &'static str;

    fn try_from(centroids: Centroids) -> Result<Self, Self::Error> {
        let Centroids { dim, of_cells, of_groups, group_of_cell, frame } = &centroids;
        let groups = || group_of_cell.iter().filter(|&&group| group != RETIRED);
        let well_formed = (1..=MAX_DIM).contains(dim)
            && frame.is_well_formed(*dim)
            && groups().next().is_some()
            && of_cells.len() == group_of_cell.len() * dim
            && of_groups.len() % dim == 0
            && groups().all(|&group| (group as usize) < of_groups.len() / dim)
            && of_cells.iter().chain(of_groups).all(|x| x.is_finite());
        if well_formed { Ok(Self::new(centroids)) } else { Err("the router is malformed") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        /// A router without its checks, which made-up centroids would fail.
        #[derive(Serialize, Deserialize)]
        struct Unchecked(Centroids);

        impl Format for Unchecked {
            const NAME: &'static str = Router::NAME;
        }

        trellis_golden::check::<Unchecked>();
    }
}
