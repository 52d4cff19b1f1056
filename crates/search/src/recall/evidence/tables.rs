//! Trials' misses, summed by kind and by bin, and what those sums show.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    AIM, BLENDS_AIM, FORGOTTEN, PROVEN_AIM, SIGMAS, SKEW_AIM, SPREAD_AIM, SearchKind, TELLING,
    TRIALS_PER_FADE, Trial, UNSEEN_MISS, forget_reshaped_rung,
};
use crate::{Rung, Signs};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Tables(pub BTreeMap<SearchKind, Table>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Table {
    pub whole: Counts,
    /// By the sign's number and its bin.
    bins: BTreeMap<(u8, u8), Counts>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Counts {
    pub trials: f32,
    /// The sums of their misses at each rung, and of the squares of those.
    misses: [f32; Rung::COUNT],
    squares: [f32; Rung::COUNT],
    /// The sums of the chances that three results, drawn at random, are all missed.
    triples: [f32; Rung::COUNT],
}

impl Tables {
    pub fn of(&self, kind: SearchKind) -> &Table {
        static EMPTY: Table = Table { whole: Counts::NONE, bins: BTreeMap::new() };
        self.0.get(&kind).unwrap_or(&EMPTY)
    }

    /// The lowest rung from `least` on at which a kind's trials miss little and about alike, or else the usual one.
    pub fn floor(&self, kind: SearchKind, least: Rung, allowed: f32) -> Rung {
        // One result cannot show whether a query's misses come together.
        let several = SearchKind { k: kind.k.max(10), ..kind };
        let is_even = |&rung: &Rung| {
            self.of(kind).whole.mean_miss(rung) <= AIM * allowed
                && self.of(several).whole.spread(rung, several.k) <= SPREAD_AIM * allowed
                && self.of(several).whole.skew(rung) <= SKEW_AIM * allowed
        };
        let cheap = least..Rung::USUAL;
        Rung::all().filter(|rung| cheap.contains(rung)).find(is_even).unwrap_or(Rung::USUAL)
    }

    pub fn add<'a>(&mut self, trials: impl Iterator<Item = &'a Trial>) {
        let mut by_kind = BTreeMap::<_, Vec<_>>::new();
        trials.for_each(|trial| by_kind.entry(trial.kind).or_default().push(trial));
        for (kind, trials) in by_kind {
            let table = self.0.entry(kind).or_default();
            table.fade(kind.fading() * trials.len() as f32 / TRIALS_PER_FADE);
            for trial in trials {
                table.whole.add(trial);
                for bin in (0..).zip(trial.signs.bins) {
                    table.bins.entry(bin).or_default().add(trial);
                }
            }
        }
    }

    pub fn fade(&mut self, folds: f32) {
        self.0.iter_mut().for_each(|(kind, table)| table.fade(kind.fading().sqrt() * folds));
    }

    pub fn scale_misses(&mut self, factor: f32) {
        self.all_counts().for_each(|counts| counts.scale_misses(factor));
    }

    pub fn forget_reshaped_rung(&mut self) {
        self.all_counts().flat_map(Counts::sums).for_each(|(sums, _)| forget_reshaped_rung(sums));
    }

    fn all_counts(&mut self) -> impl Iterator<Item = &mut Counts> {
        self.0.values_mut().flat_map(|Table { whole, bins }| bins.values_mut().chain([whole]))
    }
}

impl Table {
    pub fn bin(&self, sign: usize, signs: &Signs) -> &Counts {
        self.bins.get(&(sign as u8, signs.bins[sign])).unwrap_or(&Counts::NONE)
    }

    /// The lowest rung from `least` on that none of these signs' bins shows to miss too much.
    pub fn lowest_unrefuted(&self, least: Rung, signs: &Signs, allowed: f32) -> Rung {
        let of_sign = |sign| self.bin(sign, signs).lowest_unrefuted(least, allowed, AIM);
        (0..Signs::COUNT).map(of_sign).fold(least, Rung::max)
    }

    /// How many times as likely these signs are here as in the `other` table, if each is taken by itself.
    pub fn odds(&self, signs: &Signs, other: &Self) -> f32 {
        // A bin that neither table has says nothing.
        let unseen = 1.0 / self.whole.trials.max(other.whole.trials);
        let share = |table: &Self, sign| {
            table.bin(sign, signs).trials / table.whole.trials.max(1.0) + unseen
        };
        (0..Signs::COUNT).map(|sign| share(self, sign) / share(other, sign)).product()
    }

    fn fade(&mut self, folds: f32) {
        let factor = (-folds).exp();
        self.whole.fade(factor);
        self.bins.values_mut().for_each(|counts| counts.fade(factor));
        self.bins.retain(|_, counts| counts.trials > FORGOTTEN);
    }
}

impl Counts {
    const NONE: Self = {
        let none = [0.0; Rung::COUNT];
        Self { trials: 0.0, misses: none, squares: none, triples: none }
    };

    /// Each array of sums, with the power of the misses by which it grows.
    fn sums(&mut self) -> [(&mut [f32; Rung::COUNT], i32); 3] {
        [(&mut self.misses, 1), (&mut self.squares, 2), (&mut self.triples, 3)]
    }

    fn add(&mut self, trial: &Trial) {
        self.trials += 1.0;
        let each = 1.0 / f32::from(trial.kind.k.max(10));
        for (at, miss) in trial.misses.into_iter().enumerate() {
            let after = |missed: f32| (miss - missed * each).max(0.0) / (1.0 - missed * each);
            self.misses[at] += miss;
            self.squares[at] += miss * miss;
            self.triples[at] += miss * after(1.0) * after(2.0);
        }
    }

    fn fade(&mut self, factor: f32) {
        self.trials *= factor;
        self.sums().into_iter().flat_map(|(sums, _)| sums).for_each(|sum| *sum *= factor);
    }

    fn scale_misses(&mut self, factor: f32) {
        let trials = self.trials;
        for (sums, power) in self.sums() {
            *sums = sums.map(|sum| trials.min(sum * factor.powi(power)));
        }
    }

    pub fn earned(&self, allowed: f32) -> Rung {
        let unproven = if self.trials * allowed >= TELLING { Rung::USUAL } else { Rung::STRICT };
        let mut provable = Rung::all().take_while(|&rung| rung < unproven);
        let proven = provable.find(|&rung| {
            self.mean_miss(rung) <= PROVEN_AIM * allowed && self.most_miss(rung) <= allowed
        });
        proven.unwrap_or_else(|| self.lowest_unrefuted(unproven, allowed, AIM))
    }

    /// The lowest rung from `least` on that the trials do not show to miss over the share `aim` of what is allowed.
    pub fn lowest_unrefuted(&self, least: Rung, allowed: f32, aim: f32) -> Rung {
        let is_unrefuted =
            |&rung: &Rung| self.trials * allowed < TELLING || self.mean_miss(rung) <= aim * allowed;
        Rung::all().filter(|&rung| rung >= least).find(is_unrefuted).unwrap_or(Rung::EXACT)
    }

    /// The lowest rung from `least` on at which blends miss next to nothing. Any far query misses a result now
    /// and then, and in a large collection the fallback cannot finish. So above the rungs that check, it
    /// is the squares of the misses that must be so small: few blends may lose much of their answers.
    pub fn lowest_for_blends(&self, least: Rung, allowed: f32) -> Rung {
        let checking = self.lowest_unrefuted(least, allowed, BLENDS_AIM).min(Rung::SCANNING);
        let least = self.lowest_unrefuted(least.max(checking), allowed, AIM);
        Self { misses: self.squares, ..*self }.lowest_unrefuted(least, allowed, BLENDS_AIM)
    }

    pub fn mean_miss(&self, rung: Rung) -> f32 {
        self.misses[rung.index()] / self.trials
    }

    /// A confidence bound on the mean miss.
    fn most_miss(&self, rung: Rung) -> f32 {
        let squares = self.squares[rung.index()] + UNSEEN_MISS.powi(2);
        self.mean_miss(rung) + SIGMAS * squares.sqrt() / self.trials
    }

    /// The same from below.
    pub fn least_miss(&self, rung: Rung) -> f32 {
        self.mean_miss(rung) - SIGMAS * self.squares[rung.index()].sqrt() / self.trials
    }

    /// The root mean square of the queries' chances to miss any one of `k` results. Chance alone spreads
    /// their misses too, so this counts how often two results are missed together.
    fn spread(&self, rung: Rung, k: u16) -> f32 {
        let (at, each) = (rung.index(), 1.0 / f32::from(k));
        let pairs = (self.squares[at] - each * self.misses[at]).max(0.0) / (1.0 - each);
        ((pairs + UNSEEN_MISS.powi(2)) / self.trials).sqrt()
    }

    /// The cubic mean of those chances.
    fn skew(&self, rung: Rung) -> f32 {
        (self.triples[rung.index()] / self.trials).cbrt()
    }
}
