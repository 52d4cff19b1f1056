//! Finds a cell's duplicates and near duplicates.
//!
//! Only the first row of each group, its *original*, takes part in linking. Otherwise the copies of
//! one vector would fill each other's candidate lists, and those of their neighbours too, and a
//! thousand copies would cost a million comparisons.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use trellis_types::PointKey;
use trellis_vector::squared_distance;

use crate::codes::{code_bytes, encode};
use crate::dense::{Lists, Points, Targets};

/// A row is a duplicate of another if their squared distance is under this share of the squared
/// radius around the row that holds a quarter of the cell. Evenly spread rows are that close only
/// in one or two dimensions.
const DUPLICATE_SHARE: f32 = 0.01;
/// How many rows are sampled to estimate the radius that holds a quarter of the cell.
const SAMPLE_ROWS: usize = 32;

/// A row that takes part in linking, and its duplicates.
pub struct DuplicateGroup {
    pub original: u32,
    pub duplicates: Vec<u32>,
}

/// A cell's rows, numbered as they are added. Rows with equal codes are of one *kind*, and only
/// one code and one point are kept for a kind, because any number of equal rows may share a cell.
#[derive(Default)]
pub struct CellRows {
    pub ids: Vec<PointKey>,
    kind_of_row: Vec<u32>,
    kind_of_code: FxHashMap<Arc<[u8]>, u32>,
    kinds: Vec<Kind>,
}

struct Kind {
    code: Arc<[u8]>,
    /// The lowest id of the kind, and that row's point.
    id: PointKey,
    point: Vec<f32>,
}

impl CellRows {
    pub fn add(&mut self, id: PointKey, point: Vec<f32>, centroid: &[f32]) {
        let mut code = Vec::with_capacity(code_bytes(centroid.len()));
        encode(&point, centroid, &mut code);
        let (code, next) = (Arc::<[u8]>::from(code), self.kinds.len() as u32);
        let kind = *self.kind_of_code.entry(code.clone()).or_insert(next);
        match self.kinds.get_mut(kind as usize) {
            Some(known) if id < known.id => (known.id, known.point) = (id, point),
            Some(_) => {}
            None => self.kinds.push(Kind { code, id, point }),
        }
        self.ids.push(id);
        self.kind_of_row.push(kind);
    }

    pub fn kinds(&self) -> usize {
        self.kinds.len()
    }

    pub fn code(&self, row: u32) -> &[u8] {
        &self.kind(row).code
    }

    pub fn point(&self, row: u32) -> &[f32] {
        &self.kind(row).point
    }

    fn kind(&self, row: u32) -> &Kind {
        &self.kinds[self.kind_of_row[row as usize] as usize]
    }
}

/// Groups a cell's rows with their duplicates. A group's original is its row with the lowest id, so
/// the result is the same in whatever order the rows arrived.
pub fn group(cell: &CellRows, centroid: &[f32]) -> Vec<DuplicateGroup> {
    let code = |row: u32| cell.code(row);
    let point = |group: &DuplicateGroup| cell.point(group.original);

    let mut order: Vec<u32> = (0..cell.ids.len() as u32).collect();
    order.sort_unstable_by_key(|&row| cell.ids[row as usize]);
    let mut equals = Vec::<DuplicateGroup>::new();
    let mut by_kind = vec![None; cell.kinds.len()];
    for row in order {
        match *by_kind[cell.kind_of_row[row as usize] as usize].get_or_insert(equals.len()) {
            known if known < equals.len() => equals[known].duplicates.push(row),
            _ => equals.push(DuplicateGroup { original: row, duplicates: Vec::new() }),
        }
    }

    let distinct: Vec<u8> = equals.iter().flat_map(|group| code(group.original)).copied().collect();
    let rows: Vec<u32> = (0..equals.len() as u32).collect();
    let sampled =
        Targets::one_in(rows.len().div_ceil(SAMPLE_ROWS).max(1) as u32, &distinct, centroid, 0);
    // `nearest` keeps two targets for each row, because a row's nearest target is itself.
    let [mut nearest, mut quarter] =
        [2, SAMPLE_ROWS / 4].map(|count| Lists::new(rows.len(), count));
    let mut sets =
        [(&Targets::new(&distinct, centroid, 0), &mut nearest), (&sampled, &mut quarter)];
    Points { codes: &distinct, centroid }.compare(&rows, &mut sets);

    let mut groups = Vec::<DuplicateGroup>::with_capacity(equals.len());
    // The positions of the groups whose originals have a row very near them.
    let mut crowded = Vec::<usize>::new();
    for (row, group) in equals.into_iter().enumerate() {
        let reach = DUPLICATE_SHARE * quarter.limit(row);
        if reach.is_finite() && nearest.limit(row) < reach {
            let is_near =
                |&&at: &&usize| squared_distance(point(&groups[at]), point(&group)) < reach;
            if let Some(&at) = crowded.iter().find(is_near) {
                groups[at].duplicates.extend([group.original].into_iter().chain(group.duplicates));
                continue;
            }
            crowded.push(groups.len());
        }
        groups.push(group);
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn near_copies_join_their_original_and_ordinary_neighbours_do_not() {
        const DIM: usize = 64;
        // Rows 0 to 63 are the axes. Each later one is an axis again, a little longer each time.
        let row = |row: usize| {
            (0..DIM).map(move |i| f32::from(i == row % DIM) * (1.0 + (row / DIM) as f32 / 50.0))
        };
        let points: Vec<f32> = (0..DIM + 8).chain([2 * DIM, 0]).flat_map(row).collect();
        let mut cell = CellRows::default();
        (0..)
            .zip(points.chunks(DIM))
            .for_each(|(id, at)| cell.add(PointKey::integer(id), at.to_vec(), &[0.0; DIM]));
        let groups = group(&cell, &[0.0; DIM]);
        assert!(groups.iter().map(|group| group.original).eq(0..DIM as u32));
        assert_eq!([0, 7, 8].map(|at| &groups[at].duplicates[..]), [&[73, 64, 72][..], &[71], &[]]);
    }
}
