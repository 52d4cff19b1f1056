//! The slabs that one query has met, in a flat table by cell.
//!
//! A walk follows some 2,000 edges into a tenth as many cells. So a cell's partition, lock and
//! slabs are looked up once, and an edge costs two loads and no branch.

use trellis_types::{Address, CellId};

use super::GraphOf;
use crate::slab::{Slab, SlabId};

// The numbers that stand for no slab.
const UNMET: u32 = 0;
const ELSEWHERE: u32 = 1;
const FIRST_SLAB: usize = 2;

/// The table grows beyond this only for a cell that is here, so that a bad address costs no memory.
const LIKELY_CELLS: usize = 1 << 21;

/// The numbers of a cell's slabs, which are consecutive. The next stands for any that it lacks.
#[derive(Clone, Copy, Default)]
struct Span {
    first: u32,
    slabs: u32,
}

#[derive(Default)]
pub(super) struct SlabTable<'a> {
    /// By cell. The last is spare, and stands for every cell beyond the others.
    spans: Vec<Span>,
    /// The cells that have been met, in order.
    cells: Vec<CellId>,
    /// By number.
    slabs: Vec<Option<&'a Slab>>,
}

impl<'a> SlabTable<'a> {
    /// An empty table, in the same memory.
    pub fn recycled<'b>(mut self) -> SlabTable<'b> {
        self.spans.resize(self.spans.len().max(1), Span { first: ELSEWHERE, slabs: 0 });
        self.cells.drain(..).for_each(|cell| self.spans[cell.0 as usize] = Span::default());
        let mut slabs = super::recycled(self.slabs);
        slabs.resize(FIRST_SLAB, None);
        SlabTable { spans: self.spans, cells: self.cells, slabs }
    }

    /// One more than the highest number.
    pub fn len(&self) -> usize {
        self.slabs.len()
    }

    /// Numbers the slabs of the cells that these addresses are in, and prefetches their headers.
    pub fn meet(&mut self, addresses: &[Address], graph_of: GraphOf<'a>) {
        let cells = self.spans.len() as u32 - 1;
        if addresses.iter().fold(false, |any, address| any | (address.cell.0 >= cells)) {
            self.grow(addresses, graph_of);
        }
        // Which cells are new is too random for the branch predictor.
        let known = self.cells.len();
        self.cells.resize(known + addresses.len(), CellId(0));
        let (spans, new, mut count) = (&mut self.spans[..], &mut self.cells[known..], 0);
        for address in addresses {
            let span = &mut spans[(address.cell.0 as usize).min(spans.len() - 1)];
            new[count] = address.cell;
            count += usize::from(span.first == UNMET);
            span.first = span.first.max(ELSEWHERE);
        }
        self.cells.truncate(known + count);
        for &cell in &self.cells[known..] {
            let Some(slabs) = graph_of(cell).map(|graph| graph.slabs(cell)) else { continue };
            spans[cell.0 as usize] =
                Span { first: self.slabs.len() as u32, slabs: slabs.len() as u32 };
            for slab in slabs {
                slab.prefetch_header();
                self.slabs.push(Some(slab));
            }
            self.slabs.push(None);
        }
    }

    #[cold]
    fn grow(&mut self, addresses: &[Address], graph_of: GraphOf<'a>) {
        let is_real = |&cell: &CellId| {
            (cell.0 as usize) < LIKELY_CELLS
                || graph_of(cell).is_some_and(|graph| graph.holds(cell))
        };
        let highest = addresses.iter().map(|address| address.cell).filter(is_real).max();
        let spare = self.spans.pop().expect("the spare span");
        let cells = highest.map_or(0, |cell| cell.0 as usize + 1).max(self.spans.len());
        self.spans.resize(cells, Span::default());
        self.spans.push(spare);
    }

    /// The number of the slab of an address that has been met, and its index there.
    #[inline]
    pub fn number(&self, address: Address) -> (usize, usize) {
        let ((id, index), span) = (SlabId::of(address), self.span(address.cell));
        ((span.first + id.number.min(span.slabs)) as usize, index)
    }

    #[inline]
    pub fn slab(&self, number: usize) -> Option<&'a Slab> {
        self.slabs[number]
    }

    #[inline]
    pub fn is_elsewhere(number: usize) -> bool {
        number == ELSEWHERE as usize
    }

    #[inline]
    pub fn has_met(&self, cell: CellId) -> bool {
        (cell.0 as usize) < self.spans.len() - 1 && self.span(cell).first != UNMET
    }

    #[inline]
    fn span(&self, cell: CellId) -> Span {
        self.spans[(cell.0 as usize).min(self.spans.len() - 1)]
    }
}
