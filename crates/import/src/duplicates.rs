//! Finds a cell's duplicates and near duplicates.
//!
//! Only the first row of each group, its *original*, takes part in linking. Otherwise the copies of
//! one vector would fill each other's candidate lists, and those of their neighbours too, and a
//! thousand copies would cost a million comparisons.

use rustc_hash::FxHashMap;
use trellis_vector::squared_distance;

use crate::codes::code_bytes;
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

/// Groups a cell's rows with their duplicates. `points` and `codes` have one entry for each row. A
/// group's original is its first row in `order`.
pub fn group(order: &[u32], points: &[f32], codes: &[u8], centroid: &[f32]) -> Vec<DuplicateGroup> {
    let (dim, size) = (centroid.len(), code_bytes(centroid.len()));
    let code = |row: u32| &codes[row as usize * size..][..size];
    let point = |group: &DuplicateGroup| &points[group.original as usize * dim..][..dim];

    let mut equals = Vec::<DuplicateGroup>::new();
    let mut by_code = FxHashMap::<&[u8], usize>::default();
    for &row in order {
        match *by_code.entry(code(row)).or_insert(equals.len()) {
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
    use crate::codes::encode;

    #[test]
    fn near_copies_join_their_original_and_ordinary_neighbours_do_not() {
        const DIM: usize = 64;
        // Rows 0 to 63 are the axes. Each later one is an axis again, a little longer each time.
        let row = |row: usize| {
            (0..DIM).map(move |i| f32::from(i == row % DIM) * (1.0 + (row / DIM) as f32 / 50.0))
        };
        let points: Vec<f32> = (0..DIM + 8).chain([2 * DIM, 0]).flat_map(row).collect();
        let mut codes = Vec::new();
        points.chunks(DIM).for_each(|point| encode(point, &[0.0; DIM], &mut codes));
        let order: Vec<u32> = (0..DIM as u32 + 10).collect();
        let groups = group(&order, &points, &codes, &[0.0; DIM]);
        assert!(groups.iter().map(|group| group.original).eq(0..DIM as u32));
        assert_eq!([0, 7, 8].map(|at| &groups[at].duplicates[..]), [&[73, 64, 72][..], &[71], &[]]);
    }
}
