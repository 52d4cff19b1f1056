//! One trial's way up the ladder: which rung to search at next, and what each has missed.

use super::evidence::{SearchKind, Source, Trial, allowed_misses};
use super::meter::recall;
use crate::{Answer, Rung, Signs};

/// A miss of this share of what the target allows calls for no higher rung, so none is searched. Only
/// a search for many results can miss so little.
const NEGLIGIBLE: f32 = 0.21;

pub struct Replay {
    negligible: f32,
    kind: SearchKind,
    truth: Vec<f32>,
    signs: Option<Signs>,
    misses: [f32; Rung::COUNT],
    is_triggered: bool,
    next: Option<Rung>,
}

impl Replay {
    /// `truth` has the true neighbours' distances, nearest first.
    pub fn new(kind: SearchKind, truth: Vec<f32>, target: f32) -> Self {
        let next = (!truth.is_empty()).then_some(Rung::LEAN);
        let negligible = NEGLIGIBLE * allowed_misses(target);
        let misses = [0.0; Rung::COUNT];
        Self { negligible, kind, truth, signs: None, misses, is_triggered: false, next }
    }

    /// It ends at the first rung that misses next to nothing. The exact one needs no search.
    pub fn next_rung(&self) -> Option<Rung> {
        self.next
    }

    /// Takes the answer at that rung, or `None` if there was no full one.
    pub fn note(&mut self, answer: Option<&Answer>) {
        let Some(rung) = self.next.take() else { return };
        let Some(answer) = answer else {
            // The rungs that walk are taken to do no better. Those that scan may always be out of time,
            // and a client's search would then say that it is partial.
            let last = self.misses[rung.index().saturating_sub(1)];
            return self.misses[rung.index()..rung.max(Rung::FALLBACK).index()].fill(last);
        };
        if self.signs.is_none() && answer.trace.steps == 0 {
            self.kind = self.kind.scanning();
        }
        self.signs = self.signs.or(answer.trace.signs);
        // The trigger may have raised the search, and would do the same from each rung in between.
        let reached = answer.trace.rung.map_or(rung, |reached| reached.max(rung));
        self.is_triggered |= rung == Rung::LEAN && reached > rung;
        let miss = 1.0 - recall(&answer.hits, &self.truth);
        let goes_on = miss > self.negligible && self.signs.is_some();
        self.next = Rung::at(reached.index() + 1).filter(|&next| goes_on && next < Rung::EXACT);
        self.misses[rung.index()..self.next.unwrap_or(Rung::EXACT).index()].fill(miss);
    }

    pub fn has_missed_at(&self, rung: Rung) -> bool {
        self.misses[rung.index()] > self.negligible
    }

    /// There is none if the first search failed, or had no signs.
    pub fn into_trial(self, source: Source) -> Option<Trial> {
        let is_triggered = self.is_triggered && source != Source::Unknown;
        Some(Trial {
            kind: self.kind,
            signs: self.signs?,
            misses: self.misses,
            source,
            is_triggered,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EngineHit, Trace};

    /// The rungs that are searched, and how many of four neighbours each rung is said to miss. `search`
    /// gives the rung that a search reaches, and how many it finds.
    fn replay(
        search: fn(usize) -> Option<(usize, u64)>,
    ) -> (Vec<usize>, Option<[u8; Rung::COUNT]>) {
        let mut replay = Replay::new(SearchKind::of(4, false), vec![0.0, 1.0, 2.0, 3.0], 0.95);
        let mut searched = Vec::new();
        while let Some(rung) = replay.next_rung() {
            let answer = search(rung.index()).map(|(reached, found)| {
                let hit = |id: u64| EngineHit { id: id.into(), distance: id as f32, payload: None };
                let signs = Some(Signs { bins: [0; Signs::COUNT] });
                let trace = Trace { rung: Rung::at(reached), signs, ..Trace::default() };
                Answer { hits: (0..found).map(hit).collect(), trace, ..Answer::default() }
            });
            replay.note(answer.as_ref());
            searched.push(rung.index());
        }
        (
            searched,
            replay.into_trial(Source::Own).map(|trial| trial.misses.map(|miss| (4.0 * miss) as u8)),
        )
    }

    #[test]
    fn a_replay_ends_at_the_first_rung_that_misses_nothing_or_below_the_exact_one() {
        let misses = Some([2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(replay(|rung| Some((rung, 2 + rung as u64))), (vec![0, 1, 2], misses));
        let misses = Some([1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0]);
        assert_eq!(replay(|rung| Some((rung.max(7), 3))), (vec![0, 8, 9], misses));
    }

    #[test]
    fn a_search_that_fails_neither_flatters_a_cheap_rung_nor_calls_for_an_exact_search() {
        assert_eq!(replay(|_| None), (vec![0], None));
        let misses = Some([1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0]);
        assert_eq!(replay(|rung| (rung < 2).then_some((rung, 3))), (vec![0, 1, 2], misses));
    }
}
