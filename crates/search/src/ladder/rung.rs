//! The rungs of the ladder. Each widens the walk, the hand-off rule and the scan of cells together.

use serde::{Deserialize, Serialize};
use trellis_types::format::FormatVersion;

/// A level of effort. A higher rung does all that a lower one does, and more.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Rung(u8);

/// What a rung asks for. The numbers are factors on the [rules](super::effort::Rules).
#[derive(Clone, Copy)]
pub(crate) struct Settings {
    /// On how far beyond its last result a walk looks.
    pub slack: f32,
    /// On the votes for a hand-off.
    pub votes: f32,
    /// On how much a far centroid counts against the vertices in its cell.
    pub centroid_weight: f32,
    /// On the margin within which records are read.
    pub margin: f32,
    pub scan: Scan,
    /// Whether a scan takes in the query's far side even if its results surround it.
    pub doubts_far_side: bool,
}

/// The cells that a search scans besides its walk, from the fewest to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scan {
    /// So many of the nearest cells.
    Near(usize),
    /// A fixed number of cells in the router's order, and more if they hold what the walk has missed.
    Check,
    /// At least so many in that order, and as many more as may hold a result.
    Fallback(usize),
    /// Every vector is scored.
    Exact,
}

const fn rung(slack: f32, votes: f32, centroid_weight: f32, margin: f32, scan: Scan) -> Settings {
    Settings { slack, votes, centroid_weight, margin, scan, doubts_far_side: false }
}

impl Settings {
    const fn and_far_side(self) -> Self {
        Self { doubts_far_side: true, ..self }
    }
}

/// No rung has a wider slack.
pub(crate) const WIDEST_SLACK: f32 = 1.4;

/// Steps and scans of the nearest cells are far cheaper than hand-offs, so those widen first. The more servers
/// there are, the more that matters. journal/rungs-at-scale.md has the prices.
const LADDER: [Settings; Rung::COUNT] = [
    rung(0.6, 0.8, 1.0, 1.0, Scan::Near(0)),
    rung(1.0, 0.8, 1.0, 1.0, Scan::Near(0)),
    rung(1.0, 1.5, 1.0, 1.0, Scan::Near(1)),
    rung(1.0, 3.0, 0.7, 1.0, Scan::Near(1)).and_far_side(),
    rung(1.3, 4.0, 0.7, 1.1, Scan::Near(4)).and_far_side(),
    rung(WIDEST_SLACK, 30.0, 0.0, 1.2, Scan::Near(16)).and_far_side(),
    rung(WIDEST_SLACK, 30.0, 0.0, 1.2, Scan::Check).and_far_side(),
    rung(WIDEST_SLACK, 30.0, 0.0, 1.3, Scan::Fallback(64)).and_far_side(),
    rung(WIDEST_SLACK, 100.0, 0.0, 1.4, Scan::Fallback(256)).and_far_side(),
    rung(WIDEST_SLACK, 300.0, 0.0, 1.5, Scan::Fallback(1024)).and_far_side(),
    rung(WIDEST_SLACK, 300.0, 0.0, 1.5, Scan::Exact).and_far_side(),
];

/// What [`Rung::RESHAPED`] is until format 10, so that it means the same to all servers during an upgrade.
/// journal/what-the-ladder-spends.md compares the two.
const BEFORE_RESHAPING: Settings = rung(1.0, 1.2, 1.0, 1.0, Scan::Near(1)).and_far_side();

impl Rung {
    pub const COUNT: usize = 11;
    /// Where every walk begins.
    pub const LEAN: Self = Self(0);
    /// The one that format 10 has changed. Earlier trials say nothing of it.
    pub(crate) const RESHAPED: Self = Self(2);
    /// The least for a search that doubts its edges.
    pub const TRIGGERED: Self = Self(3);
    /// The lowest rung that suits nearly all data.
    pub const USUAL: Self = Self(4);
    /// The highest whose cost is bounded.
    pub const STRICT: Self = Self(5);
    /// The lowest that checks the walk by a scan, and scans on for as long as that finds more.
    pub const SCANNING: Self = Self(6);
    /// The lowest that scans every cell that may hold a result, whatever the first ones show.
    pub const FALLBACK: Self = Self(7);
    pub const EXACT: Self = Self(10);

    /// Every rung, from the lowest.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..Self::COUNT as u8).map(Self)
    }

    pub fn at(index: usize) -> Option<Self> {
        Self::all().nth(index)
    }

    /// Its place on the ladder, which is under [`Self::COUNT`].
    pub fn index(self) -> usize {
        self.min(Self::EXACT).0.into()
    }

    pub(crate) fn raised(self, by: u8) -> Self {
        Self(self.0 + by).min(Self::EXACT)
    }

    /// What it asks for in a cluster of this `format`.
    pub(crate) fn settings(self, format: FormatVersion) -> Settings {
        let is_former = self == Self::RESHAPED && format < FormatVersion::WHOLE_WRITES;
        if is_former { BEFORE_RESHAPING } else { LADDER[self.index()] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_rung_does_less_of_anything_than_the_one_below() {
        let ladders = [FormatVersion::EVIDENCE, FormatVersion::NEWEST]
            .map(|format| Vec::from_iter(Rung::all().map(|rung| rung.settings(format))));
        for [lower, higher] in ladders.iter().flat_map(|ladder| ladder.array_windows()) {
            assert!(lower.doubts_far_side <= higher.doubts_far_side);
            assert!(lower.slack <= higher.slack && higher.slack <= WIDEST_SLACK);
            assert!(lower.votes <= higher.votes && lower.margin <= higher.margin);
            assert!(lower.centroid_weight >= higher.centroid_weight && lower.scan <= higher.scan);
        }
    }
}
