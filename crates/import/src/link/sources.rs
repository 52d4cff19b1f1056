//! The vertices that are being linked, a few adjacent cells to a task.
//!
//! Adjacent cells visit much the same other cells. Taking their visitors together reads each of
//! those from memory once, and gives its blocks enough visitors to fill the kernel.

use std::ops::Range;

use trellis_types::CellId;

use super::Linker;
use super::candidates::{Candidates, Visited};
use super::fetch::Fetch;
use super::visit_plan::VisitPlan;
use crate::dense::{Party, Points};
use crate::error::Result;

/// Some cells' vertices, numbered as *rows*, cell after cell.
pub struct Sources<'a> {
    pub cells: Vec<(CellId, Range<usize>)>,
    pub candidates: Candidates,
    codes: Vec<u8>,
    centroids: Vec<&'a [f32]>,
    /// For each row, the position of its cell.
    homes: Vec<u8>,
    /// The visits that have yet to be made.
    plan: VisitPlan,
}

impl<'a> Sources<'a> {
    pub const MOST_CELLS: usize = 32;

    /// Compares each cell's vertices with each other, and finds which other cells they must visit.
    pub fn start(linker: &'a Linker, cells: &[CellId]) -> Result<Self> {
        let size = |cell: CellId| linker.numbering.size(cell);
        let total: usize = cells.iter().map(|&cell| size(cell)).sum();
        let mut sources = Self {
            cells: Vec::new(),
            candidates: Candidates::new(total),
            codes: Vec::with_capacity(total * linker.code_bytes()),
            centroids: cells.iter().map(|&cell| linker.centroid(cell)).collect(),
            homes: Vec::with_capacity(total),
            plan: VisitPlan::new(total),
        };
        for (position, (cell, codes)) in (0..).zip(Fetch::whole(linker, cells).wait()?) {
            linker.builder.carry_on()?;
            let rows = sources.homes.len()..sources.homes.len() + size(cell);
            sources.codes.extend(&codes);
            sources.homes.resize(rows.end, position);
            // The rows have no reach yet, so they skip none of their own cell.
            let own = Vec::from_iter(rows.start as u32..rows.end as u32);
            sources.compare(&linker.visited(cell, &codes), &own);
            let points = Points { codes: &codes, centroid: linker.centroid(cell) };
            sources.plan.add(linker, cell, points, rows.clone());
            sources.cells.push((cell, rows));
        }
        sources.plan.visitors.values_mut().for_each(Vec::shrink_to_fit);
        Ok(sources)
    }

    /// The cells that are to be visited, and by how many rows.
    pub fn targets(&self) -> impl Iterator<Item = (CellId, usize)> {
        self.plan.visitors.iter().map(|(&cell, rows)| (cell, rows.len()))
    }

    pub fn visitors(&self, cell: CellId) -> &[u32] {
        self.plan.visitors.get(&cell).map_or(&[], Vec::as_slice)
    }

    /// A row's cell, its reach and its code.
    pub fn row(&self, row: usize) -> (CellId, f32, &[u8]) {
        let size = self.codes.len() / self.homes.len();
        let home = self.cells[self.homes[row] as usize].0;
        (home, self.plan.reaches[row], &self.codes[row * size..][..size])
    }

    pub fn visit(&mut self, cell: CellId, visited: &Visited) {
        if let Some(rows) = self.plan.visitors.remove(&cell) {
            self.compare(visited, &rows);
        }
    }

    fn compare(&mut self, cell: &Visited, rows: &[u32]) {
        let centroid_of = |row: u32| self.centroids[self.homes[row as usize] as usize];
        Party::for_each(&self.codes, rows, centroid_of, cell.centroid(), |party| {
            self.candidates.visit(cell, party, &self.plan.reaches);
        });
    }
}
