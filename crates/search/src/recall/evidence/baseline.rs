//! The trials of a collection's own queries, counted apart from its clients'. They show the least effort that
//! its graph needs, so no traffic can earn less.
//!
//! A search is *quick* if its trigger leaves it at its rung. When time is short only the quick searches finish, so
//! they must reach the target without the others' help. journal/bug-1401-1404-faint-rows.md has the reasons for the numbers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    COMMON, COSTLY_KIND_DIVISOR, FEWEST_WANTED, PROVEN_AIM, SearchKind, Source, TRIALS_PER_FADE,
    Tables, Trial, rows_wanted,
};
use crate::{Rung, Signs};

/// So many faint rows are kept counted for ten results.
const FAINT_WANTED: u64 = 600;
/// A collection that is too small to try its rows tries faint ones once it counts so many of its clients' trials.
const FEWEST_CLIENTS_TRIALS: u64 = 64;
/// Faint rows show a weakness of the graph if they miss this many times as much as stored rows.
const WEAKNESS: f32 = 2.0;
/// They may then miss this share of what is allowed at a search's rung, divided by the odds that the search is one
/// of them. Real queries that are so unlike the rows miss several times as much as they do.
const FAINT_AIM: f32 = 0.2;
/// A smaller share would be less than one result in all of their trials.
const LEAST_FAINT_AIM: f32 = 0.005;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Baseline {
    /// Stored rows and blends.
    pub own: Tables,
    quick_rows: Tables,
    quick_faint: Tables,
    /// How many trials of faint rows still count, quick or not.
    faint_tried: BTreeMap<SearchKind, f32>,
}

impl Baseline {
    pub fn add(&mut self, trials: &[Trial]) {
        let from = |source| trials.iter().filter(move |trial| trial.source == source);
        let quick = |source| {
            from(source).filter(|it| !it.is_triggered && SearchKind::FAINT.contains(&it.kind))
        };
        self.own.add(from(Source::Own));
        self.quick_rows.add(quick(Source::Own));
        self.quick_faint.add(quick(Source::FaintRow));
        for trial in from(Source::FaintRow) {
            let tried = self.faint_tried.entry(trial.kind).or_default();
            *tried = *tried * (-1.0 / TRIALS_PER_FADE).exp() + 1.0;
        }
    }

    pub fn fade(&mut self, folds: f32) {
        for tables in [&mut self.own, &mut self.quick_rows, &mut self.quick_faint] {
            tables.fade(folds);
        }
        self.faint_tried.values_mut().for_each(|tried| *tried *= (-folds).exp());
    }

    /// Has everything tried again. Until the new trials outweigh them, the old ones still say which searches
    /// are faint, with their misses scaled by this `factor`.
    pub fn start_again(&mut self, factor: f32) {
        const FOLDS: f32 = 2.0;
        (self.own, self.faint_tried) = Default::default();
        for tables in [&mut self.quick_rows, &mut self.quick_faint] {
            tables.scale_misses(factor);
            tables.fade(FOLDS);
        }
    }

    pub fn faint_tried(&self, kind: SearchKind) -> f32 {
        self.faint_tried.get(&kind).copied().unwrap_or(0.0)
    }

    /// The lowest floor for up to ten results, in a collection of so many `rows`.
    pub fn floor(&self, rows: u64, allowed: f32) -> Rung {
        let ten = SearchKind::FAINT[0];
        if self.faint_tried(ten) * allowed < COMMON {
            return Rung::USUAL;
        }
        let of_quick = [&self.quick_rows, &self.quick_faint]
            .map(|quick| quick.of(ten).whole.lowest_unrefuted(Rung::LEAN, allowed, PROVEN_AIM));
        // While rows are far too few, every batch tries some, and clients' trials cannot crowd them out.
        let are_enough =
            2.0 * self.own.of(ten).whole.trials >= rows_wanted(rows).max(FEWEST_WANTED) as f32;
        let of_rows = are_enough.then(|| self.own.floor(ten, Rung::LEAN, allowed));
        // A lower floor shows no hard kind, and hidden rows miss a little more than new queries do.
        let of_rows = of_rows.filter(|&floor| floor >= Rung::TRIGGERED);
        of_quick.into_iter().chain(of_rows).fold(Rung::LEAN, Rung::max).min(Rung::USUAL)
    }

    /// The rung that a search needs for its likeness to the faint rows. If no stored rows have been tried, they
    /// are compared with `all` trials.
    pub fn rung_for_likeness(&self, k: usize, signs: &Signs, all: &Tables, allowed: f32) -> Rung {
        let kind = SearchKind::of(k.clamp(10, 100), false);
        let (faint, rows) = (self.quick_faint.of(kind), self.quick_rows.of(kind));
        let rows = if rows.whole.trials > 0.0 { rows } else { all.of(kind) };
        let is_weak =
            faint.whole.least_miss(Rung::LEAN) > WEAKNESS * rows.whole.mean_miss(Rung::LEAN);
        if !is_weak {
            return Rung::LEAN;
        }
        let aim = (FAINT_AIM / faint.odds(signs, rows)).max(LEAST_FAINT_AIM);
        faint.whole.lowest_unrefuted(Rung::LEAN, allowed, aim).min(Rung::FALLBACK)
    }
}

/// How many trials of faint rows should count, given the most trials that any kind has.
pub(super) fn faint_wanted(kind: SearchKind, rows: u64, trials: u64) -> u64 {
    let for_clients = Some(trials.min(rows)).filter(|&trials| trials >= FEWEST_CLIENTS_TRIALS);
    let wanted = rows_wanted(rows).max(for_clients.unwrap_or(0)).min(FAINT_WANTED);
    if kind.k() > 10 { wanted / COSTLY_KIND_DIVISOR } else { wanted }
}
