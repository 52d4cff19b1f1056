//! A search's place on the ladder, and the choice of its next action.
//!
//! Three things raise a search's effort: the rung that the collection's audits ask of it, time to spare, and
//! its own evidence that edges have been a poor guide. All of that is in a [`Climb`], which travels in the baton.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::format::FormatVersion;

use super::effort::FEWEST_JUDGED;
use super::rung::{Rung, Scan, Settings};

/// A check scans so many cells, and so many more for each up to the last that held one of the best vertices.
const CHECKED_CELLS: usize = 64;
const CHECKED_PER_RANK: usize = 3;
/// In a collection of no more cells, the whole fallback costs about as much as the rest of a walk and its check.
pub(crate) const FEWEST_CELLS_TO_CHECK: usize = 4 * CHECKED_CELLS;
/// A search for ten falls back once so many checked cells have each added a result. One or two are
/// common where walks reach the target. The number grows with the square root of the results.
const SURPRISES: f32 = 3.0;
/// On an idle thread a search stays above its earned rung for a tenth of its deadline, within these limits.
/// A search with less time does not go above it.
const SPARE_TIME: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(4));

/// What a search's own evidence says of its walk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Doubt {
    #[default]
    None,
    /// The [trigger](crate::walk) has seen signs that edges are a poor guide.
    Suspected,
    /// The walk is known to miss results.
    Confirmed,
}

/// What a holder does once its frontier is used up and its duties are done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Take more steps.
    Expand,
    Stop,
    /// Scan so many of the nearest cells, and perhaps the query's far side.
    ScanNear(usize),
    /// Scan cells in the router's order.
    ScanRanked,
    ScoreAll,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Climb {
    /// The rung that the request has asked for.
    pub pinned: Option<Rung>,
    /// The rung that the search must finish to be complete. It is unknown until the lean walk is over.
    earned: Option<Rung>,
    /// Whether it is using time to spare, at a rung that it may give up.
    is_thorough: bool,
    doubt: Doubt,
    /// How many checked cells have added a result, and the rank of the last that added to the best vertices.
    surprises: u32,
    deepest_find: u32,
    /// The cluster's format, which says what the rungs are. Each holder sets it.
    #[serde(skip)]
    pub format: FormatVersion,
}

impl Climb {
    pub fn pinned_at(pinned: Option<Rung>) -> Self {
        Self { pinned, ..Self::default() }
    }

    pub fn is_lean(&self) -> bool {
        self.earned.is_none()
    }

    /// Ends the lean walk. `earned` is the rung that the collection's audits ask for.
    pub fn begin(&mut self, earned: Rung, has_time_to_spare: bool) {
        self.earned = Some(self.pinned.unwrap_or(earned));
        self.is_thorough = has_time_to_spare && self.pinned.is_none();
    }

    /// Gives up whatever the search has not earned.
    pub fn end_spare_time(&mut self) {
        self.is_thorough = false;
    }

    pub fn doubt(&self) -> Doubt {
        self.doubt
    }

    pub fn raise_doubt(&mut self, doubt: Doubt) {
        self.doubt = self.doubt.max(doubt);
    }

    /// Notes that a check has found one of the best vertices in the cell of this `rank`, counting from 0.
    pub fn note_find(&mut self, rank: usize, is_result: bool, judged: usize) {
        self.deepest_find = self.deepest_find.max(rank as u32);
        self.surprises = self.surprises.saturating_add(is_result.into());
        if self.surprises as f32 >= SURPRISES * (judged as f32 / FEWEST_JUDGED as f32).sqrt() {
            self.raise_doubt(Doubt::Confirmed);
        }
    }

    pub fn rung(&self) -> Rung {
        let Some(earned) = self.earned else { return Rung::LEAN };
        let for_doubt = if self.doubt > Doubt::None { Rung::TRIGGERED } else { Rung::LEAN };
        let for_spare_time = if self.is_thorough { Rung::SCANNING } else { Rung::LEAN };
        earned.max(for_doubt).max(for_spare_time)
    }

    pub fn settings(&self) -> Settings {
        self.rung().settings(self.format)
    }

    pub fn scan(&self) -> Scan {
        self.settings().scan.max(match self.doubt {
            Doubt::None => Scan::Near(0),
            Doubt::Suspected => Scan::Check,
            Doubt::Confirmed => Scan::Fallback(0),
        })
    }

    /// Whether the search scans cells in the router's order.
    pub fn scans_ranked(&self) -> bool {
        self.scan() >= Scan::Check
    }

    /// Whether it relies on that scan, and has given its walk up.
    pub fn is_falling_back(&self) -> bool {
        self.doubt == Doubt::Confirmed
    }

    /// Whether the search has its own evidence for that scan. If not, the scan is a precaution,
    /// and the loss of one of its cells does not make the reply partial.
    pub fn needs_scan(&self) -> bool {
        self.doubt > Doubt::None
    }

    /// How many of the nearest cells the rung asks for, unless a ranked scan covers them.
    pub fn near_cells(&self) -> usize {
        if let Scan::Near(count) = self.scan() { count } else { 0 }
    }

    pub fn checked_cells(&self) -> usize {
        CHECKED_CELLS + CHECKED_PER_RANK * self.deepest_find as usize
    }

    /// `is_paused` says that the walk has stopped for the trigger, with steps left. A check counts what the
    /// walk has missed, so the walk is finished first.
    pub fn next_action(&self, is_paused: bool) -> Action {
        match self.scan() {
            Scan::Exact => Action::ScoreAll,
            _ if is_paused && !self.is_falling_back() => Action::Expand,
            Scan::Near(0) => Action::Stop,
            Scan::Near(cells) => Action::ScanNear(cells),
            Scan::Check | Scan::Fallback(_) => Action::ScanRanked,
        }
    }
}

/// Whether a search of this `age` may still do more than it has earned.
pub(crate) fn is_within_spare_time(age: Duration, deadline: Duration) -> bool {
    let spare = (deadline / 10).min(SPARE_TIME.1);
    spare >= SPARE_TIME.0 && age < spare
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begun(earned: Rung, has_time_to_spare: bool) -> Climb {
        let mut climb = Climb::default();
        climb.begin(earned, has_time_to_spare);
        climb
    }

    #[test]
    fn a_triggered_search_finishes_its_walk_checks_it_and_falls_back_at_the_third_surprise() {
        let mut climb = begun(Rung::LEAN, false);
        assert_eq!(climb.next_action(false), Action::Stop);
        climb.raise_doubt(Doubt::Suspected);
        assert_eq!(climb.rung(), Rung::TRIGGERED);
        let actions = [true, false].map(|is_paused| climb.next_action(is_paused));
        assert_eq!(actions, [Action::Expand, Action::ScanRanked]);
        for (rank, is_result) in [(5, true), (20, false), (9, true)] {
            climb.note_find(rank, is_result, 10);
        }
        assert!(climb.checked_cells() == 124 && !climb.is_falling_back());
        climb.note_find(30, true, 10);
        assert!(climb.is_falling_back());
    }

    #[test]
    fn the_end_of_spare_time_gives_up_neither_the_earned_rung_nor_what_the_search_has_learned() {
        let mut climb = begun(Rung::USUAL, true);
        assert!(climb.rung() == Rung::SCANNING && !climb.needs_scan());
        let mut surprised = climb;
        climb.end_spare_time();
        assert!(climb.rung() == Rung::USUAL && !climb.scans_ranked());

        (1..=3).for_each(|rank| surprised.note_find(rank, true, 10));
        surprised.end_spare_time();
        assert!(surprised.is_falling_back() && surprised.needs_scan());
    }

    #[test]
    fn a_pinned_search_ignores_both_the_audits_and_spare_time() {
        let mut climb = Climb::pinned_at(Rung::at(1));
        climb.begin(Rung::STRICT, true);
        assert_eq!(climb.rung().index(), 1);
    }
}
