//! Every so many of a column's keys, kept in its header. They place a comparison among the ranks to within
//! a sixteenth, so most slots are tested without a cache miss for their keys.

use std::ops::Range;

use trellis_filter::Span;

const COUNT: usize = 16;

#[derive(Clone, Default)]
pub(super) struct Pivots([u64; COUNT]);

/// Where the ranks of some spans begin and end, as far as the pivots show.
#[derive(Default)]
pub(super) struct Bracket {
    /// The ranks that are in doubt at each end.
    low: Range<u16>,
    high: Range<u16>,
    /// Whether there is one span, so that all the ranks between are in it.
    is_solid: bool,
}

impl Pivots {
    pub fn of(keys: &[u64]) -> Self {
        let step = keys.len().div_ceil(COUNT);
        Self(std::array::from_fn(|nth| keys.get(nth * step).copied().unwrap_or(u64::MAX)))
    }

    #[inline]
    pub fn bracket(&self, keys: usize, spans: &[Span]) -> Bracket {
        let Some((Span { first, .. }, Span { last, .. })) = spans.first().zip(spans.last()) else {
            return Bracket::default();
        };
        let step = keys.div_ceil(COUNT);
        let after = |pivots: usize| {
            let end = pivots * step;
            (end + 1).saturating_sub(step).min(keys) as u16..end.min(keys) as u16
        };
        Bracket {
            low: after(self.0.iter().filter(|&pivot| pivot < first).count()),
            high: after(self.0.iter().filter(|&pivot| pivot <= last).count()),
            is_solid: spans.len() == 1,
        }
    }
}

impl Bracket {
    #[inline]
    pub fn edges(&self) -> [Range<usize>; 2] {
        [&self.low, &self.high].map(|edge| edge.start.into()..edge.end.into())
    }

    /// Whether the key of this rank is in the spans, unless only the key can tell.
    #[inline]
    pub fn holds(&self, rank: u16) -> Option<bool> {
        let is_outside = (rank < self.low.start) | (rank >= self.high.end);
        let is_inside = self.is_solid & (rank >= self.low.end) & (rank < self.high.start);
        (is_outside | is_inside).then_some(is_inside)
    }
}
