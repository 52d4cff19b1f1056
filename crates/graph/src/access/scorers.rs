//! One query's scorers: one for each anchor that it has reached.

use rustc_hash::FxHashMap;
use trellis_vector::{Scorer, Scoring};

use crate::slab::Slab;

/// The scorers stay from one query to the next, for their buffers.
#[derive(Default)]
pub(super) struct Scorers {
    pub all: Vec<Scorer>,
    /// How many of them are prepared for this query. The first is for no anchor.
    pub prepared: u32,
    /// By slab number, the position of its main anchor's scorer, or zero.
    pub of_slabs: Vec<u32>,
    of_clumps: FxHashMap<(usize, u8), u32>,
}

impl Scorers {
    pub fn begin(&mut self, scoring: Scoring, point: &[f32]) {
        self.of_slabs.clear();
        self.of_clumps.clear();
        self.all.resize_with(self.all.len().max(1), Scorer::default);
        self.all[0].prepare(scoring, point, point);
        self.prepared = 1;
    }

    /// Prepares the next scorer, and returns its position.
    #[inline]
    pub fn add(&mut self, point: &[f32], anchor: &[f32]) -> u32 {
        let position = self.prepared as usize;
        if position == self.all.len() {
            self.all.push(Scorer::default());
        }
        let (earlier, rest) = self.all.split_at_mut(position);
        rest[0].prepare_like(&earlier[0], point, anchor);
        self.prepared += 1;
        position as u32
    }

    /// The position of the scorer for an anchor of the slab with this number.
    pub fn of(&mut self, point: &[f32], slab: &Slab, number: usize, anchor: u8) -> u32 {
        let position = match anchor {
            0 => &mut self.of_slabs[number],
            _ => self.of_clumps.entry((number, anchor)).or_default(),
        };
        if *position != 0 {
            return *position;
        }
        *position = self.prepared;
        self.add(point, slab.anchor(anchor))
    }
}
