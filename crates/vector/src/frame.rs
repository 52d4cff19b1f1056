//! A frame: what is done to an unusual collection's vectors before they are rotated.
//!
//! The rotation mixes all components, so the largest sets the rounding of all the others, and under
//! the dot product the error of their codes too. A frame takes that size out and keeps every
//! ranking. An import chooses it from its sample, and it is then fixed for the life of the
//! collection. Ordinary data gets the empty frame, which does nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_types::Metric;

/// A component is large if it is this many times the length of what the finer axes vary by. The
/// rotation's rounding is then a few thousandths of that length.
const LARGE: f64 = 1e4;
/// Under the dot product, axes are rescaled if that can make the codes' error this many times
/// smaller.
const UNEQUAL: f64 = 4.0;
/// A rescaled axis keeps an offset of at most this many times its spread.
const MOST_OFFSET: f64 = 65_536.0;
/// The most by which an axis is shrunk, as a power of two.
const MOST_HALVINGS: u8 = 44;

/// Each list is empty, or has one entry for each axis.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// Subtracted from vectors and queries, under L2 and cosine.
    origin: Vec<f64>,
    /// Whether the axis is left out of the rotation. Such an axis has a few large values, each of
    /// which fills cells of its own, so it is seldom any part of a code.
    is_apart: Vec<bool>,
    /// Under the dot product, how often a vector's component is halved. A query's is halved the
    /// less, so that every product shrinks alike and nothing can overflow.
    halvings: Vec<u8>,
}

/// How the values on one axis are distributed.
struct Axis {
    median: f64,
    /// The root mean square of the differences from the median, and the greatest of them.
    spread: f64,
    reach: f64,
    /// Whether most values are the median.
    is_sparse: bool,
}

impl Frame {
    /// The frame for a collection of `cells` cells. `rows` is a sample, normalised under cosine.
    pub(crate) fn choose(metric: Metric, rows: &[Vec<f64>], cells: usize) -> Self {
        let Some(first) = rows.first() else { return Self::default() };
        let axes = Vec::from_iter((0..first.len()).map(|at| Axis::of(rows, at)));
        let mut spreads = Vec::from_iter(axes.iter().map(|a| a.spread).filter(|&s| s > 0.0));
        spreads.sort_by(f64::total_cmp);
        match metric {
            _ if spreads.is_empty() => Self::default(),
            Metric::Dot => Self::rescaling(&axes, spreads[(spreads.len() - 1) / 2]),
            Metric::L2 | Metric::Cosine => {
                let fine = spreads[(spreads.len() - 1) / 4] * (spreads.len() as f64).sqrt();
                Self::shifting(&axes, rows, LARGE * fine, cells)
            }
        }
    }

    fn shifting(axes: &[Axis], rows: &[Vec<f64>], large: f64, cells: usize) -> Self {
        let farthest = axes.iter().map(|axis| (axis.median.abs() + axis.reach).powi(2));
        if farthest.sum::<f64>().sqrt() < large {
            return Self::default();
        }
        let mut is_apart = Vec::from_iter(axes.iter().map(|axis| axis.reach >= large));
        // Rows that agree on all the large axes are told apart only by the rest. If they are few,
        // a search can simply read them all.
        let mut alike = BTreeMap::<Vec<u64>, usize>::new();
        for row in rows {
            let tags = row.iter().zip(&is_apart).filter(|&(_, &is_apart)| is_apart);
            let rounded = tags.map(|(x, _)| (x / large).round().to_bits());
            *alike.entry(rounded.collect()).or_default() += 1;
        }
        let pairs: usize = alike.values().map(|count| count * (count - 1)).sum();
        let are_few = 2 * pairs * cells < rows.len() * rows.len();
        let repeats = |at: usize| {
            let mut values = Vec::from_iter(rows.iter().map(|row| (row[at] as f32).to_bits()));
            values.sort_unstable();
            values.dedup();
            values.len() <= 4 * cells && 2 * values.len() <= rows.len()
        };
        let mut apart = (0..axes.len()).filter(|&at| is_apart[at]).peekable();
        if are_few || apart.peek().is_none() || !apart.all(repeats) || !is_apart.contains(&false) {
            is_apart.clear();
        }
        Self { origin: axes.iter().map(|axis| axis.median).collect(), is_apart, ..Self::default() }
    }

    fn rescaling(axes: &[Axis], usual_spread: f64) -> Self {
        // The spread of a sparse axis says little about the values that it does have.
        let unit = |axis: &Axis| {
            let least = if axis.is_sparse { usual_spread } else { 0.0 };
            axis.spread.max(least).max(axis.median.abs() / MOST_OFFSET)
        };
        let units = Vec::from_iter(axes.iter().map(unit));
        // A query that gives each axis an equal say sees the codes' error grow by this factor.
        let mean = |power| units.iter().map(|u| u.powi(power)).sum::<f64>() / units.len() as f64;
        if (mean(2) * mean(-2)).sqrt() < UNEQUAL {
            return Self::default();
        }
        let greatest = units.iter().copied().fold(0.0, f64::max);
        let least = units.iter().copied().fold(greatest, f64::min);
        let least = least.max(greatest / f64::from(MOST_HALVINGS).exp2());
        let halvings = units.iter().map(|unit| (unit / least).log2().round() as u8).collect();
        Self { halvings, ..Self::default() }
    }

    /// Whether this could have been chosen for vectors of `dim` components.
    pub fn is_well_formed(&self, dim: usize) -> bool {
        let lengths = [self.origin.len(), self.is_apart.len(), self.halvings.len()];
        lengths.iter().all(|&length| length == 0 || length == dim)
            && self.origin.iter().all(|x| x.abs() <= crate::space::MAX_LENGTH)
            && self.rotated_axes(dim) > 0
            && self.most_halvings() <= MOST_HALVINGS
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// How many axes are rotated. They come first in a point.
    pub(crate) fn rotated_axes(&self, dim: usize) -> usize {
        dim.saturating_sub(self.is_apart.iter().filter(|&&is_apart| is_apart).count())
    }

    /// The factor by which every dot product of a query and a vector shrinks.
    pub(crate) fn shrinking(&self) -> f32 {
        halved(self.most_halvings()) as f32
    }

    fn most_halvings(&self) -> u8 {
        self.halvings.iter().copied().max().unwrap_or(0)
    }

    /// Puts a vector or a query into the frame, with the axes that are not rotated last.
    pub(crate) fn apply(&self, mut vector: Vec<f64>, is_query: bool) -> Vec<f32> {
        vector.iter_mut().zip(&self.origin).for_each(|(x, origin)| *x -= origin);
        let most = self.most_halvings();
        for (x, &halvings) in vector.iter_mut().zip(&self.halvings) {
            *x *= halved(if is_query { most - halvings } else { halvings });
        }
        let is_apart = |at: usize| self.is_apart.get(at) == Some(&true);
        let (rotated, apart) = (0..vector.len()).partition::<Vec<_>, _>(|&at| !is_apart(at));
        rotated.into_iter().chain(apart).map(|at| vector[at] as f32).collect()
    }
}

/// One, halved so many times. It is exact, and so the same on every CPU.
fn halved(times: u8) -> f64 {
    1.0 / (1u64 << times) as f64
}

impl Axis {
    fn of(rows: &[Vec<f64>], at: usize) -> Self {
        let mut values = Vec::from_iter(rows.iter().map(|row| row[at]));
        let median = *values.select_nth_unstable_by(rows.len() / 2, f64::total_cmp).1;
        let gaps = values.iter().map(|x| (x - median).abs());
        Self {
            median,
            spread: (gaps.clone().map(|gap| gap * gap).sum::<f64>() / rows.len() as f64).sqrt(),
            reach: gaps.clone().fold(0.0, f64::max),
            is_sparse: 2 * gaps.filter(|&gap| gap == 0.0).count() > rows.len(),
        }
    }
}
