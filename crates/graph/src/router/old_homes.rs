//! The homes of a router that was made before format 7. Its collection's vectors are stored where
//! this lookup put them, so it is used until the collection's next generation.

use trellis_types::CellId;
use trellis_vector::{
    CodeTable, ColumnTable, Scoring, TableBlock, TableQuery, code_bytes, encode, lowest,
    squared_distance, squared_offset,
};

use super::stored::Stored;

const BLOCK: usize = CodeTable::BLOCK;
const GROUPS_SCANNED: usize = 16;
/// How many centroids are measured exactly.
const CONTENDERS: usize = 6;

#[derive(Clone, Debug)]
pub(super) struct OldHomes {
    group_centroids: ColumnTable,
    /// Each group's cells, and the first of their slots in `codes`.
    groups: Vec<(Vec<u32>, usize)>,
    codes: CodeTable,
    empty_groups: usize,
}

impl OldHomes {
    pub fn new(stored: &Stored) -> Self {
        let (mut groups, mut slots) = (Vec::new(), 0);
        for cells in stored.members().swap_remove(0) {
            let first_slot = slots;
            slots += cells.len().next_multiple_of(BLOCK);
            groups.push((cells, first_slot));
        }
        let mut codes = CodeTable::new(stored.dim, slots);
        let mut code = vec![0; code_bytes(stored.dim)];
        for (group, (cells, first_slot)) in (0..).zip(&groups) {
            for (slot, &cell) in (*first_slot..).zip(cells) {
                encode(stored.centroid(0, cell), stored.centroid(1, group), &mut code);
                codes.set(slot, &code, squared_offset(&code));
            }
        }
        let empty_groups = groups.iter().filter(|(cells, _)| cells.is_empty()).count();
        let group_centroids = ColumnTable::new(stored.dim, &stored.of_groups);
        Self { group_centroids, groups, codes, empty_groups }
    }

    pub fn home(&self, stored: &Stored, point: &[f32]) -> CellId {
        let scores = self.group_centroids.scores(Scoring::L2, point);
        let mut nearest = lowest(&scores, GROUPS_SCANNED + self.empty_groups);
        nearest.retain(|group| !self.groups[group.number() as usize].0.is_empty());
        let nearest = nearest.iter().take(GROUPS_SCANNED).map(|group| {
            (&self.groups[group.number() as usize], stored.centroid(1, group.number()))
        });
        let (mut blocks, mut cells) = (Vec::with_capacity(64), Vec::with_capacity(64));
        for ((members, first_slot), anchor) in nearest.clone() {
            let (base, numbers) = (squared_distance(point, anchor), (first_slot / BLOCK) as u32..);
            blocks.extend(
                numbers
                    .take(members.len().div_ceil(BLOCK))
                    .map(|number| TableBlock { number, base }),
            );
            cells.extend(members.chunks(BLOCK));
        }
        let (mut query, mut estimates) = (TableQuery::default(), Vec::with_capacity(blocks.len()));
        for ((members, _), anchor) in nearest {
            query.prepare(Scoring::L2, point, anchor);
            let end = estimates.len() + members.len().div_ceil(BLOCK);
            self.codes.scan(&query, &blocks, end, &mut estimates);
        }
        let best = lowest(estimates.as_flattened(), CONTENDERS).into_iter();
        let best = best.filter(|estimate| estimate.score() < f32::INFINITY);
        let measured = best
            .map(|at| cells[at.number() as usize / BLOCK][at.number() as usize % BLOCK])
            .map(|cell| (cell, squared_distance(point, stored.centroid(0, cell))));
        CellId(measured.min_by(|a, b| a.1.total_cmp(&b.1)).expect("a cell is in use").0)
    }
}
