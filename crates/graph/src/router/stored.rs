//! The part of a router that is saved and sent: exact centroids, and which group each is in.

use serde::{Deserialize, Serialize};
use trellis_types::MAX_DIM;
use trellis_types::format::Since;
use trellis_vector::{Frame, mean};

use super::NEAR_CELLS;

/// The group number that marks a cell as retired.
pub(super) const RETIRED: u32 = u32::MAX;
/// More than any number of cells needs.
const MAX_LEVELS: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Stored {
    pub dim: usize,
    pub of_cells: Vec<f32>,
    /// The one level of a router that was made before format 7. In any other, both are empty.
    pub of_groups: Vec<f32>,
    pub group_of_cell: Vec<u32>,
    /// The frame that the centroids, and all of the collection's points, are in.
    #[serde(with = "Since::<4>")]
    pub frame: Frame,
    /// The first level groups the cells, and each other the groups of the one before. The last has
    /// only one group.
    #[serde(with = "Since::<7>")]
    pub levels: Vec<Level>,
    /// How many cells were in use when the levels were last made afresh.
    #[serde(with = "Since::<7>")]
    pub grouped_cells: usize,
    /// See [`super::Router::owners`].
    #[serde(with = "Since::<7>")]
    pub owners: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Level {
    /// For each member, the number of its group.
    pub group_of: Vec<u32>,
    /// One row for each group.
    pub centroids: Vec<f32>,
    /// How many members a lookup keeps.
    pub width: u16,
}

impl Level {
    /// The level that puts all of `rows` in one group.
    pub fn root(dim: usize, rows: &[f32], width: u16) -> Self {
        Self { group_of: vec![0; rows.len() / dim], centroids: mean(dim, rows.chunks(dim)), width }
    }

    pub fn members(&self, dim: usize) -> Vec<Vec<u32>> {
        let mut groups = vec![Vec::new(); self.centroids.len() / dim];
        for (member, &group) in (0..).zip(&self.group_of).filter(|&(_, &group)| group != RETIRED) {
            groups[group as usize].push(member);
        }
        groups
    }
}

impl Stored {
    /// The centroid of a member of `level`: a cell's at level 0, and above that a group's.
    #[inline]
    pub fn centroid(&self, level: usize, member: u32) -> &[f32] {
        let rows = level.checked_sub(1).map_or(&self.of_cells, |at| &self.levels[at].centroids);
        &rows[member as usize * self.dim..][..self.dim]
    }

    pub fn centroids(&self, level: usize, members: &[u32]) -> Vec<&[f32]> {
        members.iter().map(|&member| self.centroid(level, member)).collect()
    }

    /// The centroid of the topmost group.
    pub fn origin(&self) -> &[f32] {
        self.centroid(self.levels.len(), 0)
    }

    /// The members of each group of each level, but for those that have no cell in use under them.
    pub fn members(&self) -> Vec<Vec<Vec<u32>>> {
        let mut levels: Vec<Vec<Vec<u32>>> = Vec::new();
        for level in &self.levels {
            let mut groups = level.members(self.dim);
            if let Some(below) = levels.last() {
                groups
                    .iter_mut()
                    .for_each(|group| group.retain(|&at| !below[at as usize].is_empty()));
            }
            levels.push(groups);
        }
        levels
    }

    /// Checks a router that has been decoded, and gives levels to one from before format 7.
    pub fn checked(mut self) -> Option<Self> {
        let dim = Some(self.dim).filter(|dim| (1..=MAX_DIM).contains(dim))?;
        if !self.group_of_cell.is_empty() {
            let (group_of, centroids) = (self.group_of_cell.clone(), self.of_groups.clone());
            let (width, root) =
                (NEAR_CELLS as u16, Level::root(dim, &centroids, NEAR_CELLS as u16));
            self.levels = vec![Level { group_of, centroids, width }, root];
        }
        if ![0, self.of_cells.len() / dim].contains(&self.owners.len()) {
            return None;
        }
        // A list that is decoded grows by doubling.
        self.of_cells.shrink_to_fit();
        let is_finite = |rows: &[f32]| rows.iter().all(|x| x.is_finite());
        let mut rows = &self.of_cells;
        for (at, Level { group_of, centroids, width }) in self.levels.iter().enumerate() {
            let exists = |&group: &u32| (group as usize) < centroids.len() / dim;
            let fits = rows.len() == group_of.len() * dim
                && usize::from(*width) >= NEAR_CELLS
                && group_of.iter().any(exists)
                && group_of.iter().all(|group| exists(group) || at == 0 && *group == RETIRED);
            rows = (fits && is_finite(rows)).then_some(centroids)?;
        }
        let has_root = !self.levels.is_empty() && rows.len() == dim && is_finite(rows);
        (has_root && self.levels.len() <= MAX_LEVELS && self.frame.is_well_formed(dim))
            .then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::format::Format;

    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        /// A router without its checks, which made-up centroids would fail.
        #[derive(Serialize, Deserialize)]
        struct Unchecked(Stored);

        impl Format for Unchecked {
            const NAME: &'static str = crate::Router::NAME;
        }

        trellis_golden::check::<Unchecked>();
    }
}
