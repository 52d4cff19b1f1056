//! Puts cells into groups: afresh, or by changing only the groups whose cells have changed.
//!
//! A lookup misses the nearest cell for a few points in a hundred, and other groups would miss it for
//! other points. So grouping afresh moves a few percent of all vectors, and is done seldom.

use rayon::prelude::*;
use trellis_types::CellId;
use trellis_vector::{Scoring, kmeans, mean, squared_distance};

use super::stored::{Level, RETIRED, Stored};
use super::tree::spread;
use super::{NEAR_CELLS, Router};

/// The mean number of members in a group.
const GROUP_SIZE: usize = 40;
/// Up to this many centroids are quicker to scan than to group.
const MOST_UNGROUPED: usize = 512;
/// A group's centroid follows its members once their mean is this share of their spread away.
const MOST_OFF_CENTRE: f32 = 0.25;
const KMEANS_ROUNDS: usize = 6;

impl Router {
    /// The router whose cells have these centroids, one row each. At least one cell must not be
    /// retired.
    pub fn of_cells(dim: usize, of_cells: Vec<f32>, is_retired: impl Fn(CellId) -> bool) -> Self {
        let cells = (0..).map(CellId).zip(of_cells.chunks_exact(dim));
        let (ids, rows): (Vec<_>, Vec<_>) = cells.filter(|&(cell, _)| !is_retired(cell)).unzip();
        let mut levels = levels_over(&rows);
        let mut group_of = vec![RETIRED; of_cells.len() / dim];
        ids.iter().zip(&levels[0].group_of).for_each(|(id, &to)| group_of[id.0 as usize] = to);
        levels[0].group_of = group_of;
        for (at, level) in levels.iter_mut().enumerate() {
            level.width = width(at, ids.len()) as u16;
        }
        Self::new(Stored { dim, of_cells, levels, grouped_cells: ids.len(), ..Stored::default() })
    }

    /// As [`Self::of_cells`], for this router's cells, which may have moved or been retired, followed
    /// by new ones. Points keep their homes unless a cell near them has changed.
    pub fn with_cells(
        &self,
        of_cells: Vec<f32>,
        is_retired: impl Fn(CellId) -> bool + Sync,
    ) -> Self {
        let (dim, frame) = (self.dim(), self.frame().clone());
        let cells = 0..(of_cells.len() / dim) as u32;
        let in_use = cells.filter(|&cell| !is_retired(CellId(cell))).count();
        let grouped_cells = self.stored.grouped_cells;
        // The levels and their widths suit a number of cells. By the time that has doubled or
        // halved, half of the vectors have moved anyway.
        if grouped_cells <= MOST_UNGROUPED || !(in_use / 2..2 * in_use).contains(&grouped_cells) {
            return Self::of_cells(dim, of_cells, is_retired).in_frame(frame);
        }
        self.regrouped_locally(of_cells, &is_retired).in_frame(frame)
    }

    fn regrouped_locally(
        &self,
        of_cells: Vec<f32>,
        is_retired: &(dyn Fn(CellId) -> bool + Sync),
    ) -> Self {
        let Stored { dim, grouped_cells, ref levels, .. } = self.stored;
        let rows = Vec::from_iter(of_cells.chunks(dim));
        let group = |(cell, &centroid): (usize, &&[f32])| match is_retired(CellId(cell as u32)) {
            true => RETIRED,
            false => self.group_for(CellId(cell as u32), centroid),
        };
        let group_of = rows.par_iter().enumerate().map(group).collect();
        let mut revised = vec![Level { group_of, ..levels[0].clone() }];
        if let [first, upper @ ..] = &levels[..]
            && !upper.is_empty()
        {
            let unsettled = mend(&mut revised[0], first, &rows);
            // The groups are the cells of the levels above them.
            let (of_cells, levels) = (first.centroids.clone(), upper.to_vec());
            let of_groups = Self::new(Stored { dim, of_cells, levels, ..Stored::default() })
                .regrouped_locally(revised[0].centroids.clone(), &|_| false);
            for cell in unsettled.into_iter().map(|cell| cell as usize) {
                revised[0].group_of[cell] = of_groups.home(rows[cell]).0;
            }
            revised.extend(of_groups.stored.levels);
        }
        Self::new(Stored { dim, of_cells, levels: revised, grouped_cells, ..Stored::default() })
    }

    /// The group for a cell with this centroid. A cell that takes another's place gets its group.
    fn group_for(&self, cell: CellId, centroid: &[f32]) -> u32 {
        let group_of = &self.stored.levels[0].group_of;
        let present = group_of.get(cell.0 as usize).filter(|&&group| group != RETIRED);
        if let Some(&group) = present.filter(|_| self.centroid(cell) == centroid) {
            return group;
        }
        let choices = self.near_cells(Scoring::L2, centroid).into_iter().map(|(near, distance)| {
            let group = group_of[near.0 as usize];
            let to_group = squared_distance(centroid, self.stored.centroid(1, group));
            (group, if distance == 0.0 { -1.0 } else { to_group })
        });
        choices.min_by(|a, b| a.1.total_cmp(&b.1)).expect("a cell is in use").0
    }
}

/// Levels, without widths, whose first has `rows` as its members. Groups are trained as cells are,
/// and the levels of their own router are those above them.
fn levels_over(rows: &[&[f32]]) -> Vec<Level> {
    if rows.len() <= MOST_UNGROUPED {
        return vec![Level::root(rows[0].len(), &rows.concat(), 0)];
    }
    let of_groups = Router::train_on(rows, rows.len().div_ceil(GROUP_SIZE));
    let group_of: Vec<u32> = rows.par_iter().map(|row| of_groups.home(row).0).collect();
    let Stored { of_cells: centroids, mut levels, .. } = of_groups.stored;
    levels.insert(0, Level { group_of, centroids, width: 0 });
    levels
}

/// How many members of a level a lookup keeps. Among more cells, a point's nearest is less often in
/// its nearest groups.
fn width(level: usize, cells: usize) -> usize {
    let width = match level {
        0 => 0.0,
        1 => 3.0 * (cells as f64).powf(0.2),
        _ => (cells as f64).powf(0.275),
    };
    (width.round() as usize).max(NEAR_CELLS)
}

/// Of the groups whose members are not their `former` ones, splits those that are too large and
/// recentres those that are off centre. Returns their members, which must choose a group again.
fn mend(level: &mut Level, former: &Level, rows: &[&[f32]]) -> Vec<u32> {
    let (dim, mut unsettled) = (rows[0].len(), Vec::new());
    let groups = level.members(dim).into_iter().zip(former.members(dim)).enumerate();
    for (group, (members, _)) in groups.filter(|(_, (now, then))| now != then && !now.is_empty()) {
        let rows = Vec::from_iter(members.iter().map(|&member| rows[member as usize]));
        let (mut pieces, centroid) = (mean(dim, &rows), &mut level.centroids[group * dim..][..dim]);
        if rows.len() > 3 * GROUP_SIZE {
            pieces = kmeans(&rows, rows.len() / GROUP_SIZE, KMEANS_ROUNDS).centroids;
        } else if squared_distance(&pieces, centroid) <= MOST_OFF_CENTRE * spread(&rows, centroid) {
            continue;
        }
        centroid.copy_from_slice(&pieces[..dim]);
        level.centroids.extend(&pieces[dim..]);
        unsettled.extend(members);
    }
    unsettled
}
