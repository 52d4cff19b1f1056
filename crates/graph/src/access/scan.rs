//! Scoring a whole slab, or chosen slots of one. A scan prepares the query for the exact anchor, so its
//! estimates may differ a little from those of a batch.

use trellis_vector::{Cut, Estimates, prefetch_all, set_bits};

use super::{Accessor, Buffers, Hit, rows_ahead};
use crate::slab::{Row, Slab, SlabId};

const RUN: usize = Estimates::RUN;

impl<'a> Accessor<'a> {
    /// Scores a whole slab, and appends the live vertices for which `score - z * sigma < below`.
    /// Returns how many slots it read.
    pub fn scan(&mut self, id: SlabId, below: f32, z: f32, hits: &mut Vec<Hit>) -> usize {
        let Some((number, slab)) = self.open(id) else { return 0 };
        let (cut, estimates) = (Cut::on_floor(below, z), &mut *self.scratch.estimates);
        let in_order = if slab.has_clumps() { &[] } else { slab.rows_in_order() };
        let runs = in_order.chunks_exact(RUN * Row::bytes(slab.dim()));
        self.buffers.indexes.clear();
        self.buffers.indexes.extend((RUN * runs.len()) as u16..slab.slots() as u16);
        for (first, rows) in (0..).step_by(RUN).zip(runs) {
            self.buffers.scorers.set.estimate_in_order(number, rows, cut, estimates);
            append_live(slab, estimates, |at| first + at, hits);
        }
        self.scan_indexes(number, slab, cut, hits);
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

    /// The number of a slab's main scorer, and the slab.
    fn open(&mut self, id: SlabId) -> Option<(u32, &'a Slab)> {
        let slab = self.slab_of(id.address(0))?;
        let scorer = self.buffers.scorers.open(slab, 0);
        self.buffers.scorers.finish(self.scoring, self.point);
        Some((scorer, slab))
    }

    fn scan_indexes(
        &mut self,
        number: u32,
        slab: &'a Slab,
        cut: Cut,
        hits: &mut Vec<Hit>,
    ) -> usize {
        let mut numbers = [number; 1 << u8::BITS];
        for (anchor, scorer) in (1..=u8::MAX).zip(&mut numbers[1..slab.anchors().len()]) {
            *scorer = self.buffers.scorers.open(slab, anchor);
        }
        let (Buffers { scorers, indexes, .. }, estimates) =
            (&mut self.buffers, &mut *self.scratch.estimates);
        scorers.finish(self.scoring, self.point);
        let row = |index: u16| slab.row(index.into());
        let ahead = rows_ahead(Row::bytes(slab.dim()));
        indexes.iter().take(ahead).for_each(|&index| prefetch_all(row(index).0));
        for (start, run) in (0..).step_by(RUN).zip(indexes.chunks(RUN)) {
            let rows = |first: usize, _| {
                let (group, numbers) = (Estimates::padded(run, first), &numbers);
                let later = indexes.get(start + first + ahead..).unwrap_or_default();
                #[inline(always)]
                move |nth: usize| {
                    later.get(nth).inspect(|&&index| prefetch_all(row(index).0));
                    let row = row(group[nth]);
                    (numbers[usize::from(row.anchor_number())], row.0)
                }
            };
            scorers.set.estimate(run.len(), rows, cut, estimates);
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
