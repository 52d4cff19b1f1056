//! Scoring a whole slab, or chosen slots of one. The estimates are exactly those of a batch.

use trellis_vector::{Cut, Estimates, prefetch_all, prefetch_beyond, set_bits};

use super::{Accessor, Buffers, Hit};
use crate::slab::{Row, Slab, SlabId};

const RUN: usize = Estimates::RUN;
/// How far ahead a scan prefetches. The hardware's own prefetcher stops at each page boundary.
const AHEAD_BYTES: usize = 4096;

impl<'a> Accessor<'a> {
    /// Scores a whole slab, and appends the live vertices for which `score - z * sigma < below`.
    /// Returns how many slots it read.
    pub fn scan(&mut self, id: SlabId, below: f32, z: f32, hits: &mut Vec<Hit>) -> usize {
        let Some((number, slab)) = self.open(id) else { return 0 };
        if slab.plain_rows().is_empty() {
            self.buffers.indexes.clear();
            self.buffers.indexes.extend(0..slab.slots() as u16);
            return self.scan_indexes(number, slab, Cut::on_floor(below, z), hits);
        }
        let Buffers { scorers, estimates, .. } = &mut self.buffers;
        for (first, rows) in
            (0..).step_by(RUN).zip(slab.plain_rows().chunks(RUN * Row::bytes(slab.dim())))
        {
            let count = RUN.min(slab.slots() - first);
            let rows = move |first: usize, bytes: usize| {
                let start = first * bytes;
                let lines = 0..Estimates::GROUP * bytes / 64;
                lines.for_each(|line| prefetch_beyond(rows, start + AHEAD_BYTES + 64 * line));
                let last = rows.len().checked_sub(bytes).expect("a row");
                move |nth: usize| (number, &rows[last.min(start + nth * bytes)..])
            };
            scorers.estimate(count, rows, Cut::on_floor(below, z), estimates);
            append_live(slab, estimates, |at| first + at, hits);
        }
        slab.slots()
    }

    /// As [`Self::scan`], for only the slots whose bits are set in `bitmap`.
    pub fn scan_slots(
        &mut self,
        id: SlabId,
        bitmap: &[u64],
        below: f32,
        z: f32,
        hits: &mut Vec<Hit>,
    ) -> usize {
        let Some((number, slab)) = self.open(id) else { return 0 };
        let indexes = &mut self.buffers.indexes;
        indexes.clear();
        for (first, &word) in (0..slab.slots()).step_by(64).zip(bitmap) {
            indexes.extend(set_bits(word).map(|bit| (first + bit) as u16));
        }
        while indexes.pop_if(|last| usize::from(*last) >= slab.slots()).is_some() {}
        self.scan_indexes(number, slab, Cut::on_floor(below, z), hits)
    }

    /// A slab and its number, with its scorer prepared.
    fn open(&mut self, id: SlabId) -> Option<(u32, &'a Slab)> {
        let known = self.buffers.table.met.len();
        let number = self.buffers.table.meet(id.address(0).into());
        self.find_graphs(known);
        self.find_slabs(known);
        self.prepare();
        Some((number, self.buffers.table.met[number as usize].slab?))
    }

    fn scan_indexes(&mut self, number: u32, slab: &Slab, cut: Cut, hits: &mut Vec<Hit>) -> usize {
        let mut numbers = [number; 1 << u8::BITS];
        for (anchor, scorer) in (1..=u8::MAX).zip(&mut numbers[1..slab.anchors().len()]) {
            *scorer = self.scorer_of_clump(number, anchor);
        }
        let Buffers { scorers, estimates, indexes, .. } = &mut self.buffers;
        let mut ahead = indexes.chunks(RUN).map(|run| {
            let mut rows = [&[][..]; RUN];
            for (row, &index) in rows.iter_mut().zip(run) {
                *row = slab.row(index.into()).0;
                prefetch_all(*row);
            }
            rows
        });
        let mut next = ahead.next();
        for run in indexes.chunks(RUN) {
            let rows = &std::mem::replace(&mut next, ahead.next()).expect("one for each run");
            let rows = |first: usize, _| {
                let (rows, numbers) = (Estimates::padded(&rows[..run.len()], first), &numbers);
                move |nth: usize| (numbers[usize::from(Row(rows[nth]).anchor_number())], rows[nth])
            };
            scorers.estimate(run.len(), rows, cut, estimates);
            append_live(slab, estimates, |at| run[at].into(), hits);
        }
        indexes.len()
    }
}

fn append_live(
    slab: &Slab,
    estimates: &Estimates,
    index: impl Fn(usize) -> usize,
    hits: &mut Vec<Hit>,
) {
    for (at, score, sigma) in estimates.passed() {
        if slab.state(index(at)).is_live() {
            hits.push(Hit { address: slab.id().address(index(at)), score, sigma });
        }
    }
}
