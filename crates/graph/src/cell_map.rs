//! A hash table by cell whose entries can be prefetched, which the standard one's cannot. A walk
//! looks up hundreds of cells, and each lookup would otherwise wait for memory twice.

use trellis_types::CellId;
use trellis_vector::prefetch_beyond;

/// Cells are never removed.
#[derive(Clone, Debug)]
pub(crate) struct CellMap<T> {
    /// A power of two of them, and at least one for each cell.
    lines: Vec<Line<T>>,
    len: usize,
}

#[derive(Clone, Debug)]
#[repr(align(64))]
struct Line<T>([Option<(CellId, T)>; 2]);

impl<T> CellMap<T> {
    pub fn new() -> Self {
        Self { lines: vec![Line([None, None])], len: 0 }
    }

    #[inline]
    fn home(&self, cell: CellId) -> usize {
        ((u64::from(cell.0.wrapping_mul(0x9e37_79b9)) * self.lines.len() as u64) >> 32) as usize
    }

    /// Where the cell is, or else would go.
    #[inline]
    fn position(&self, cell: CellId) -> (usize, usize) {
        let is_other = |entry: &Option<(CellId, T)>| entry.as_ref().is_some_and(|at| at.0 != cell);
        let mut line = self.home(cell);
        loop {
            let entries = &self.lines[line].0;
            let side = usize::from(is_other(&entries[0]));
            if !is_other(&entries[side]) {
                return (line, side);
            }
            line = (line + 1) & (self.lines.len() - 1);
        }
    }

    #[inline]
    pub fn prefetch(&self, cell: CellId) {
        prefetch_beyond(&self.lines, self.home(cell));
    }

    #[inline]
    pub fn get(&self, cell: CellId) -> Option<&T> {
        let (line, side) = self.position(cell);
        self.lines[line].0[side].as_ref().map(|entry| &entry.1)
    }

    pub fn get_mut(&mut self, cell: CellId) -> Option<&mut T> {
        self.entry(cell).as_mut().map(|entry| &mut entry.1)
    }

    fn entry(&mut self, cell: CellId) -> &mut Option<(CellId, T)> {
        let (line, side) = self.position(cell);
        &mut self.lines[line].0[side]
    }

    pub fn get_or_default(&mut self, cell: CellId) -> &mut T
    where
        T: Default,
    {
        self.len += usize::from(self.get(cell).is_none());
        if self.len > self.lines.len() {
            let larger = (0..2 * self.lines.len()).map(|_| Line([None, None])).collect();
            let old = std::mem::replace(&mut self.lines, larger);
            for (cell, value) in old.into_iter().flat_map(|line| line.0).flatten() {
                *self.entry(cell) = Some((cell, value));
            }
        }
        &mut self.entry(cell).get_or_insert_with(|| (cell, T::default())).1
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &(CellId, T)> {
        self.lines.iter().flat_map(|line| &line.0).flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cell_keeps_its_value_as_the_table_grows() {
        let (mut map, cell) = (CellMap::new(), |n: u32| CellId(n * n));
        for n in (0..3000).chain(0..3000) {
            *map.get_or_default(cell(n)) += n;
        }
        assert!((0..6000).all(|n| map.get(cell(n)) == (n < 3000).then_some(&(2 * n))));
        assert_eq!(map.iter().count(), 3000);
    }
}
