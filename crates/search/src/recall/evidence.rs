//! What a collection's trials have shown, and the rung that a search has earned by that.
//!
//! Each of a search's [`Signs`] falls in one *bin*. A bin counts its trials, and their misses at each
//! rung. It earns the lowest rung at which its mean miss is well within what the target allows, and
//! at which a confidence bound is within that too. A search takes the highest rung of its bins. So a
//! rare kind of query is served by its own trials, as long as any one sign tells it from the rest.
//!
//! [Blends](super::blends) are counted apart, so that no easier query dilutes them. A search whose signs are far
//! likelier among those than among its own kind takes their rung too.
//!
//! Counts only add and fade, so every server can add every other's trials in any order. The evidence
//! holds no vector and no id. journal/evidence.md has the reasons for the numbers.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{Rung, Signs};

/// A kind's counts fade by a factor of e over so many of its trials,
const TRIALS_PER_FADE: f32 = 8000.0;
/// and all counts do while this share of the collection is written.
const TURNOVER_PER_FADE: f32 = 0.25;
/// A bin is dropped once it has faded to this many trials.
const FORGOTTEN: f32 = 0.05;
/// The chance that a bin earns a rung at which it truly misses more than is allowed.
const DOUBT: f32 = 0.01;
/// A bin's mean miss may be this share of what is allowed. The rest is left for the hard kinds of
/// query that hide in it among easier ones. Saturated servers cannot afford to leave so much.
const AIM: f32 = 0.25;
const SATURATED_AIM: f32 = 0.5;
/// Blends are a mixture too, of which only the faintest are hard.
const BLENDS_AIM: f32 = 0.1;
/// No target allows fewer misses than this, since no number of trials could prove it.
const LEAST_ALLOWED: f32 = 1e-3;
/// A search with so many bins that are too rare to prove anything is unlike all that have been tried.
const STRANGE_BINS: usize = 2;
/// Stored rows are tried until each usual kind counts one trial for so many of them, within these
/// bounds. Fewer would prove little, and so small a collection is nearly as cheap to scan as to walk.
const ROWS_PER_TRIAL: u64 = 100;
const FEWEST_WANTED: u64 = 500;
const MOST_WANTED: u64 = 6000;
/// A trial for a hundred results costs several times as much, so fewer are made.
const COSTLY_KIND_DIVISOR: u64 = 4;
/// So many blends are kept counted. A few outliers can change what they need, so trials fade them this many
/// times as fast, and writes by the root of that.
const BLENDS_WANTED: u64 = 128;
const BLENDS_FADE: f32 = 30.0;
/// A search resembles the blends if its signs are this many times as likely among them.
const RESEMBLANCE: f32 = 30.0;

/// Searches whose trials are counted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SearchKind {
    /// The power of ten that is nearest to their `k`.
    k: u16,
    is_filtered: bool,
    is_blend: bool,
}

impl SearchKind {
    /// The kinds for which stored rows are tried, so that they are cheap before any client asks.
    pub const USUAL: [Self; 3] = [Self::of(10, false), Self::of(1, false), Self::of(100, false)];
    /// Those for which blends are. One missed outlier is little among more results.
    pub const BLENDS: [Self; 2] = [Self::of(10, false).blended(), Self::of(1, false).blended()];

    pub const fn of(k: usize, is_filtered: bool) -> Self {
        let k = match k {
            ..=3 => 1,
            4..=30 => 10,
            31..=300 => 100,
            _ => 1000,
        };
        Self { k, is_filtered, is_blend: false }
    }

    const fn blended(self) -> Self {
        Self { is_blend: true, ..self }
    }

    pub fn is_blend(self) -> bool {
        self.is_blend
    }

    /// How many times as fast as usual its counts fade.
    fn fading(self) -> f32 {
        if self.is_blend { BLENDS_FADE } else { 1.0 }
    }

    pub fn k(self) -> usize {
        self.k.into()
    }
}

/// The outcome of one trial.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    pub kind: SearchKind,
    pub signs: Signs,
    /// The share of the true neighbours that each rung missed.
    pub misses: [f32; Rung::COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    tables: BTreeMap<SearchKind, Table>,
    /// How many trials have ever been added.
    pub trials_added: u64,
    /// How many vectors the collection had when it was last scanned.
    pub rows: u64,
    /// The collection's target recall, under which the misses were counted.
    pub target: f32,
    /// Whether the collection has been searched by servers that kept no evidence. Until its rows have
    /// been tried it keeps their effort, so that an upgrade takes none of a cluster's capacity.
    pub is_inherited: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Table {
    trials: f32,
    /// By the sign's number and its bin.
    bins: BTreeMap<(u8, u8), Counts>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Counts {
    trials: f32,
    misses: [f32; Rung::COUNT],
}

impl Evidence {
    pub fn inherited() -> Self {
        Self { is_inherited: true, ..Self::default() }
    }

    /// Whether a server that has the `other` copy should take this one instead.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.trials_added, self.is_inherited) > (other.trials_added, other.is_inherited)
    }

    /// The lowest rung that a search with these signs may take. The walk's trigger may raise it.
    pub fn rung(&self, kind: SearchKind, signs: &Signs, target: f32, is_saturated: bool) -> Rung {
        let allowed = allowed_misses(target);
        let aim = allowed * if is_saturated { SATURATED_AIM } else { AIM };
        let table = self.tables.get(&kind);
        let counts = |bin| table.and_then(|table| table.bins.get(&bin)).copied();
        let bins = || bins_of(signs).map(|bin| counts(bin).unwrap_or_default());
        // No sign describes a filter, so one filter's trials prove nothing of another.
        if kind.is_filtered || self.is_inherited {
            let unrefuted = bins().map(|bin| bin.lowest_unrefuted(Rung::USUAL, allowed, aim));
            return unrefuted.fold(Rung::USUAL, Rung::max);
        }
        let rare = bins().filter(|bin| !bin.proves(0.0, allowed)).count();
        let least = if rare >= STRANGE_BINS { Rung::FALLBACK } else { Rung::LEAN };
        let blends = self.tables.get(&kind.blended()).filter(|it| it.is_likelier(signs, table));
        let for_blends =
            |it: &Table| it.whole().lowest_unrefuted(least, allowed, allowed * BLENDS_AIM);
        let least = blends.map_or(least, for_blends);
        bins().map(|bin| bin.earned(allowed, aim)).fold(least, Rung::max)
    }

    pub fn add(&mut self, trials: &[Trial]) {
        let mut by_kind = BTreeMap::<_, Vec<_>>::new();
        trials.iter().for_each(|trial| by_kind.entry(trial.kind).or_default().push(trial));
        for (kind, trials) in by_kind {
            let table = self.tables.entry(kind).or_default();
            table.fade(kind.fading() * trials.len() as f32 / TRIALS_PER_FADE);
            table.trials += trials.len() as f32;
            for (trial, bin) in
                trials.iter().flat_map(|it| bins_of(&it.signs).map(move |b| (it, b)))
            {
                let counts = table.bins.entry(bin).or_default();
                counts.trials += 1.0;
                counts.misses.iter_mut().zip(trial.misses).for_each(|(sum, more)| *sum += more);
            }
        }
        self.trials_added = self.trials_added.saturating_add(trials.len() as u64);
    }

    /// Trusts the trials less, because this share of the collection has been written since.
    pub fn fade(&mut self, turnover: f32) {
        for (kind, table) in &mut self.tables {
            table.fade(kind.fading().sqrt() * turnover / TURNOVER_PER_FADE);
        }
    }

    /// Notes a new target. A lower one makes every rung laxer, so it is taken to miss as much more as is allowed.
    pub fn retarget(&mut self, target: f32) {
        let factor = (allowed_misses(target) / allowed_misses(self.target)).max(1.0);
        for counts in self.tables.values_mut().flat_map(|table| table.bins.values_mut()) {
            counts.misses = counts.misses.map(|misses| counts.trials.min(misses * factor));
        }
        self.target = target;
    }

    /// How many trials still count, of all kinds.
    pub fn trials(&self) -> f32 {
        self.tables.values().fold(0.0, |sum, table| sum + table.trials)
    }

    /// How many more of a collection's rows should be tried for a kind.
    pub fn trials_lacking(&self, kind: SearchKind, rows: u64) -> usize {
        let wanted = (rows / ROWS_PER_TRIAL).min(MOST_WANTED);
        let wanted = if wanted < FEWEST_WANTED { 0 } else { wanted };
        let wanted = if kind.k > 10 { wanted / COSTLY_KIND_DIVISOR } else { wanted };
        let wanted = if kind.is_blend { wanted.min(BLENDS_WANTED) } else { wanted } as f32;
        let counted = self.tables.get(&kind).map_or(0.0, |table| table.trials).min(wanted);
        // Each trial fades those before it.
        let most = TRIALS_PER_FADE / kind.fading();
        let room = |trials: f32| most - trials;
        (most * (room(counted) / room(wanted)).ln()).ceil() as usize
    }
}

pub(super) fn allowed_misses(target: f32) -> f32 {
    (1.0 - target).max(LEAST_ALLOWED)
}

fn bins_of(signs: &Signs) -> impl Iterator<Item = (u8, u8)> + use<> {
    (0..).zip(signs.bins)
}

impl Table {
    /// All of its trials, as one bin.
    fn whole(&self) -> Counts {
        let mut whole = Counts { trials: self.trials, ..Counts::default() };
        for counts in self.bins.range(..(1, 0)).map(|(_, counts)| counts) {
            whole.misses.iter_mut().zip(counts.misses).for_each(|(sum, more)| *sum += more);
        }
        whole
    }

    /// Whether these signs are far likelier here than in the `other` table, if each is taken by itself.
    fn is_likelier(&self, signs: &Signs, other: Option<&Self>) -> bool {
        let share =
            |table: &Self, bin| table.bins.get(&bin).map_or(0.0, |it| it.trials / table.trials);
        // A bin that neither table has says nothing.
        let unseen = 1.0 / self.trials.max(other.map_or(0.0, |other| other.trials));
        let odds =
            |bin| (share(self, bin) + unseen) / (other.map_or(0.0, |it| share(it, bin)) + unseen);
        bins_of(signs).map(odds).product::<f32>() > RESEMBLANCE
    }

    fn fade(&mut self, folds: f32) {
        let factor = (-folds).exp();
        self.trials *= factor;
        self.bins.retain(|_, counts| {
            counts.trials *= factor;
            counts.misses.iter_mut().for_each(|misses| *misses *= factor);
            counts.trials > FORGOTTEN
        });
    }
}

impl Counts {
    fn earned(&self, allowed: f32, aim: f32) -> Rung {
        let is_proven = |&rung: &Rung| {
            self.mean_miss(rung) <= aim && self.proves(self.mean_miss(rung), allowed)
        };
        let unproven = if self.is_telling(allowed) { Rung::USUAL } else { Rung::STRICT };
        let proven = Rung::all().take_while(|&rung| rung < unproven).find(is_proven);
        proven.unwrap_or_else(|| self.lowest_unrefuted(unproven, allowed, aim))
    }

    /// The lowest rung from `least` on that the trials do not speak against.
    fn lowest_unrefuted(&self, least: Rung, allowed: f32, aim: f32) -> Rung {
        let is_unrefuted = |&rung: &Rung| !self.is_telling(allowed) || self.mean_miss(rung) <= aim;
        Rung::all().filter(|&rung| rung >= least).find(is_unrefuted).unwrap_or(Rung::EXACT)
    }

    fn mean_miss(&self, rung: Rung) -> f32 {
        self.misses[rung.index()] / self.trials
    }

    /// Whether there are so many trials that one which missed everything would be allowed.
    fn is_telling(&self, allowed: f32) -> bool {
        self.trials * allowed >= 1.0
    }

    /// Whether so low a mean is unlikely if the true one is over `allowed`. This is the Chernoff bound,
    /// which holds however the misses are spread among the trials.
    fn proves(&self, mean: f32, allowed: f32) -> bool {
        let (mean, term) = (mean.max(f32::MIN_POSITIVE), |p: f32, q: f32| p * (p / q).ln());
        self.trials * (term(mean, allowed) + term(1.0 - mean, 1.0 - allowed)) >= -DOUBT.ln()
    }
}

/// A collection's evidence as searches see it. Only a server's recall monitor replaces it, so any
/// other host's searches keep the usual effort.
#[derive(Clone)]
pub struct SharedEvidence(Arc<RwLock<Arc<Evidence>>>);

impl Default for SharedEvidence {
    fn default() -> Self {
        Self(Arc::new(RwLock::new(Arc::new(Evidence::inherited()))))
    }
}

impl SharedEvidence {
    pub fn set(&self, evidence: Arc<Evidence>) {
        *self.0.write() = evidence;
    }

    pub(crate) fn with<T>(&self, read: impl FnOnce(&Evidence) -> T) -> T {
        read(&self.0.read())
    }
}

#[cfg(test)]
mod tests;
