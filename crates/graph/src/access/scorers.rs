//! One query's scorers: one for each anchor that it has reached.

use rustc_hash::FxHashMap;
use trellis_vector::{ScorerSet, Scoring};

use crate::slab::Slab;

#[derive(Default)]
pub(super) struct Scorers {
    pub set: ScorerSet,
    /// By slab number, the number of its main anchor's scorer, or zero.
    pub of_slabs: Vec<u32>,
    of_clumps: FxHashMap<(usize, u8), u32>,
}

impl Scorers {
    pub fn begin(&mut self, scoring: Scoring, point: &[f32]) {
        self.of_slabs.clear();
        self.of_clumps.clear();
        self.set.begin(scoring, point);
    }

    /// The number of the scorer for an anchor of the slab with this number.
    pub fn of(&mut self, point: &[f32], slab: &Slab, number: usize, anchor: u8) -> u32 {
        let scorer = match anchor {
            0 => &mut self.of_slabs[number],
            _ => self.of_clumps.entry((number, anchor)).or_default(),
        };
        if *scorer != 0 {
            return *scorer;
        }
        *scorer = self.set.next_number();
        self.set.add(point, slab.anchor(anchor))
    }
}
