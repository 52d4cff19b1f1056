//! Scores one point against many at once. The many points are stored component by component, so
//! each SIMD lane accumulates the score of one point, and no horizontal sum is needed at the end.

use crate::distance::Scoring;
use crate::simd::widest;

/// How many points [`Columns`] holds.
pub const COLUMNS: usize = 64;

type Scores = [f32; COLUMNS];

/// [`COLUMNS`] points, stored component by component. A point is all zeros until it is set.
#[derive(Clone, Debug)]
pub struct Columns(Vec<Component>);

#[derive(Clone, Debug)]
#[repr(align(64))]
struct Component([f32; COLUMNS]);

impl Columns {
    pub fn new(dim: usize) -> Self {
        Self(vec![Component([0.0; COLUMNS]); dim])
    }

    #[inline]
    pub fn set(&mut self, column: usize, point: &[f32]) {
        assert!(column < COLUMNS && point.len() == self.0.len());
        self.0.iter_mut().zip(point).for_each(|(component, &x)| component.0[column] = x);
    }

    pub fn scores(&self, scoring: Scoring, point: &[f32]) -> Scores {
        assert_eq!(point.len(), self.0.len());
        match scoring {
            Scoring::L2 => squared_distances(&self.0, point),
            Scoring::Dot => negated_dots(&self.0, point),
        }
    }
}

/// Any number of points, as [`Columns`].
#[derive(Clone, Debug)]
pub struct ColumnTable {
    count: usize,
    parts: Vec<Columns>,
}

impl ColumnTable {
    pub fn new(dim: usize, rows: &[f32]) -> Self {
        let part = |rows: &[f32]| {
            let mut part = Columns::new(dim);
            rows.chunks_exact(dim).enumerate().for_each(|(column, row)| part.set(column, row));
            part
        };
        Self { count: rows.len() / dim, parts: rows.chunks(COLUMNS * dim).map(part).collect() }
    }

    /// The score of each point, in order.
    pub fn scores(&self, scoring: Scoring, point: &[f32]) -> Vec<f32> {
        let scores: Vec<_> = self.parts.iter().map(|part| part.scores(scoring, point)).collect();
        let mut scores = scores.into_flattened();
        scores.truncate(self.count);
        scores
    }
}

widest! {
    fn squared_distances(components: &[Component], point: &[f32]) -> Scores {
        sums(components, point, |a, b| (a - b) * (a - b))
    }
}

widest! {
    fn negated_dots(components: &[Component], point: &[f32]) -> Scores {
        sums(components, point, |a, b| -(a * b))
    }
}

#[inline(always)]
fn sums(components: &[Component], point: &[f32], term: impl Fn(f32, f32) -> f32) -> Scores {
    let mut sums = [0.0; COLUMNS];
    for (component, &x) in components.iter().zip(point) {
        for (sum, &other) in sums.iter_mut().zip(&component.0) {
            *sum += term(other, x);
        }
    }
    sums
}
