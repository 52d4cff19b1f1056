//! What a collection's trials have shown, and the rung that a search has earned by that.
//!
//! Each of a search's [`Signs`] falls in one *bin*. A bin counts its trials, and their misses at each
//! rung. It earns the lowest rung at which a confidence bound on its mean miss is within what the target
//! allows. A search takes the highest rung of its bins. So a rare kind of query is served by its own
//! trials, as long as any one sign tells it from the rest.
//!
//! A kind that no sign tells apart shows in how unevenly the misses are spread. If a few queries have
//! most of them, more like those may come. So no search goes below the *floor*, which is the lowest rung
//! at which all trials miss little and about alike.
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

/// From this share of matches on, a walk is like one without a filter, for up to two and a half times its results.
pub(crate) const BROAD_SHARE: f32 = 0.4;
/// A kind's counts fade by a factor of e over so many of its trials,
const TRIALS_PER_FADE: f32 = 8000.0;
/// and all counts do while this share of the collection is written.
const TURNOVER_PER_FADE: f32 = 0.25;
/// A bin is dropped once it has faded to this many trials.
const FORGOTTEN: f32 = 0.05;
/// A bin's bound is so many standard errors over its mean. It allows for one more trial, which misses this share.
const SIGMAS: f32 = 2.0;
const UNSEEN_MISS: f32 = 0.5;
/// A bin's mean miss may be this share of what is allowed. The rest is left for harder kinds that hide in it.
const PROVEN_AIM: f32 = 0.7;
/// The same where the bound proves nothing, and for all bins together.
const AIM: f32 = 0.5;
/// At the floor, the root mean square of queries' chances to miss a result is at most this share of what
/// is allowed. A kind that makes up a share s of the trials then misses at most that over the root of s.
const SPREAD_AIM: f32 = 0.64;
/// The same for their cubic mean, which shows a rarer kind that misses more.
const SKEW_AIM: f32 = 1.0;
/// Blends are a mixture too, of which only the faintest are hard. So they may miss only this share.
const BLENDS_AIM: f32 = 0.1;
/// No target allows fewer misses than this, since no number of trials could prove it.
const LEAST_ALLOWED: f32 = 1e-3;
/// A bin counts as telling, as rare, or as common by how many whole misses the target allows its trials.
const TELLING: f32 = 1.0;
const RARE: f32 = 1.5;
const COMMON: f32 = 4.5;
/// Hard kinds gather in uncommon bins. A search with one scans, and is so many rungs above the floor.
const ABOVE_FLOOR: u8 = 2;
/// A search with so many rare bins is unlike all that have been tried.
const STRANGE_BINS: usize = 2;
/// Stored rows are tried until each usual kind counts one trial for so many of them, within these
/// bounds. Fewer would prove little, and so small a collection is nearly as cheap to scan as to walk.
const ROWS_PER_TRIAL: u64 = 100;
const FEWEST_WANTED: u64 = 500;
const MOST_WANTED: u64 = 6000;
/// With fewer trials for ten results, many searches fall in bins that prove nothing.
const THIN: f32 = 2000.0;
/// A trial for a hundred results costs several times as much, so fewer are made.
const COSTLY_KIND_DIVISOR: u64 = 4;
/// So many blends are kept counted. A few outliers can change what they need, so trials fade them this many
/// times as fast, and writes by the root of that.
const BLENDS_WANTED: u64 = 128;
const BLENDS_FADE: f32 = 30.0;
/// A search resembles the blends if its signs are this many times as likely among them.
const RESEMBLANCE: f32 = 100.0;

/// Searches whose trials are counted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SearchKind {
    /// The power of ten that is nearest to their `k`.
    k: u16,
    is_filtered: bool,
    /// Blends are counted apart from other unfiltered searches, and scans of matches from filtered walks.
    is_apart: bool,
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
        Self { k, is_filtered, is_apart: false }
    }

    const fn blended(self) -> Self {
        Self { is_apart: true, ..self }
    }

    pub fn is_blend(self) -> bool {
        self.is_apart && !self.is_filtered
    }

    /// Those of a filtered kind that scan their matches, and so have other signs.
    pub const fn scanning(self) -> Self {
        Self { is_apart: self.is_apart || self.is_filtered, ..self }
    }

    fn is_scan(self) -> bool {
        self.is_apart && self.is_filtered
    }

    /// How many times as fast as usual its counts fade.
    fn fading(self) -> f32 {
        if self.is_blend() { BLENDS_FADE } else { 1.0 }
    }

    /// A search falls back, and does not just check, if its rare bins are under this.
    fn strange(self) -> f32 {
        match self.k {
            // A search for one result has no others to make up for its miss.
            1 => COMMON,
            10 => RARE,
            // The same share of fewer trials, so that no more of the usual searches fall back.
            _ => RARE / COSTLY_KIND_DIVISOR as f32,
        }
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
    whole: Counts,
    /// By the sign's number and its bin.
    bins: BTreeMap<(u8, u8), Counts>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Counts {
    trials: f32,
    /// The sums of their misses at each rung, and of the squares of those.
    misses: [f32; Rung::COUNT],
    squares: [f32; Rung::COUNT],
    /// The sums of the chances that three results, drawn at random, are all missed.
    triples: [f32; Rung::COUNT],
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
    pub fn rung(&self, kind: SearchKind, signs: &Signs, target: f32) -> Rung {
        let (allowed, table) = (allowed_misses(target), self.table(kind));
        let bins = std::array::from_fn::<_, { Signs::COUNT }, _>(|sign| table.bin(sign, signs));
        // No sign of a walk describes its filter, so one filter's trials prove nothing of another.
        if kind.is_filtered && !kind.is_scan() || self.is_inherited {
            return table.lowest_unrefuted(Rung::USUAL, signs, allowed);
        }
        let under = |share| bins.iter().filter(|bin| bin.trials * allowed < share).count();
        let mut rung = match (under(kind.strange()), under(RARE), under(COMMON)) {
            (STRANGE_BINS.., ..) => Rung::FALLBACK,
            (_, STRANGE_BINS.., _) => Rung::SCANNING,
            (.., 1..) => self.floor(kind, allowed).raised(ABOVE_FLOOR).max(Rung::TRIGGERED),
            _ => self.floor(kind, allowed),
        };
        let blends = self.table(kind.blended());
        if blends.is_likelier(signs, table) {
            rung = blends.whole.lowest_for_blends(rung, allowed);
        }
        let earned = bins.into_iter().map(|bin| bin.earned(allowed)).fold(rung, Rung::max);
        // No stored row stands for a scan, so one that has not been tried keeps the usual effort.
        match kind.is_scan() {
            true => table.lowest_unrefuted(earned.min(Rung::USUAL), signs, allowed),
            false => earned,
        }
    }

    /// The same for a filtered walk, around whose query this `share` of the vertices match. It takes no less than it
    /// would without a filter, for as many results as it passes. If few match, it takes the usual rung at least.
    pub fn rung_of_walk(&self, (k, share): (usize, f32), signs: &Signs, target: f32) -> Rung {
        let (passed, least) = match share >= BROAD_SHARE {
            true => (k, Rung::LEAN),
            // Stored rows are tried for a hundred results at most.
            false => (k.max(100.min((k.max(10) as f32 / share) as usize)), Rung::USUAL),
        };
        let plain = self.rung(SearchKind::of(passed, false), signs, target).max(least);
        self.table(SearchKind::of(k, true)).lowest_unrefuted(plain, signs, allowed_misses(target))
    }

    /// The lowest rung at which a kind's trials miss little and about alike, or else the usual one.
    fn floor(&self, kind: SearchKind, allowed: f32) -> Rung {
        // One result cannot show whether a query's misses come together.
        let several = SearchKind { k: kind.k.max(10), ..kind };
        let is_even = |&rung: &Rung| {
            self.table(kind).whole.mean_miss(rung) <= AIM * allowed
                && self.table(several).whole.spread(rung, several.k) <= SPREAD_AIM * allowed
                && self.table(several).whole.skew(rung) <= SKEW_AIM * allowed
        };
        // A hard kind's few bad misses hardly show among a hundred results. They do among ten, where they
        // put the floor this high: see journal/bug-830-floor-for-a-hundred.md.
        let of_ten = (kind.k > 10 && !kind.is_filtered)
            .then(|| self.floor(SearchKind::of(10, false), allowed))
            .filter(|&floor| floor >= Rung::TRIGGERED);
        let cheap = of_ten.unwrap_or(Rung::LEAN)..Rung::USUAL;
        Rung::all().filter(|rung| cheap.contains(rung)).find(is_even).unwrap_or(Rung::USUAL)
    }

    fn table(&self, kind: SearchKind) -> &Table {
        static EMPTY: Table = Table { whole: Counts::NONE, bins: BTreeMap::new() };
        self.tables.get(&kind).unwrap_or(&EMPTY)
    }

    pub fn add(&mut self, trials: &[Trial]) {
        let mut by_kind = BTreeMap::<_, Vec<_>>::new();
        trials.iter().for_each(|trial| by_kind.entry(trial.kind).or_default().push(trial));
        for (kind, trials) in by_kind {
            let table = self.tables.entry(kind).or_default();
            table.fade(kind.fading() * trials.len() as f32 / TRIALS_PER_FADE);
            for trial in trials {
                table.whole.add(trial);
                for bin in (0..).zip(trial.signs.bins) {
                    table.bins.entry(bin).or_default().add(trial);
                }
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
        for Table { whole, bins } in self.tables.values_mut() {
            for counts in bins.values_mut().chain([whole]) {
                counts.scale_misses(factor);
            }
        }
        self.target = target;
    }

    /// How many trials still count, of all kinds.
    pub fn trials(&self) -> f32 {
        self.tables.values().fold(0.0, |sum, table| sum + table.whole.trials)
    }

    /// Whether so few trials count that searches pay much for it.
    pub fn is_thin(&self) -> bool {
        self.table(SearchKind::USUAL[0]).whole.trials < THIN
    }

    /// How many more of a collection's rows should be tried for a kind.
    pub fn trials_lacking(&self, kind: SearchKind, rows: u64) -> usize {
        let wanted = (rows / ROWS_PER_TRIAL).min(MOST_WANTED);
        let wanted = if wanted < FEWEST_WANTED { 0 } else { wanted };
        let wanted = if kind.k > 10 { wanted / COSTLY_KIND_DIVISOR } else { wanted };
        let wanted = if kind.is_blend() { wanted.min(BLENDS_WANTED) } else { wanted } as f32;
        let counted = self.table(kind).whole.trials.min(wanted);
        // Each trial fades those before it.
        let most = TRIALS_PER_FADE / kind.fading();
        let room = |trials: f32| most - trials;
        (most * (room(counted) / room(wanted)).ln()).ceil() as usize
    }
}

pub(super) fn allowed_misses(target: f32) -> f32 {
    (1.0 - target).max(LEAST_ALLOWED)
}

impl Table {
    fn bin(&self, sign: usize, signs: &Signs) -> &Counts {
        self.bins.get(&(sign as u8, signs.bins[sign])).unwrap_or(&Counts::NONE)
    }

    /// The lowest rung from `least` on that none of these signs' bins shows to miss too much.
    fn lowest_unrefuted(&self, least: Rung, signs: &Signs, allowed: f32) -> Rung {
        let of_sign = |sign| self.bin(sign, signs).lowest_unrefuted(least, allowed, AIM);
        (0..Signs::COUNT).map(of_sign).fold(least, Rung::max)
    }

    /// Whether these signs are far likelier here than in the `other` table, if each is taken by itself.
    fn is_likelier(&self, signs: &Signs, other: &Self) -> bool {
        // A bin that neither table has says nothing.
        let unseen = 1.0 / self.whole.trials.max(other.whole.trials);
        let share = |table: &Self, sign| {
            table.bin(sign, signs).trials / table.whole.trials.max(1.0) + unseen
        };
        let odds = (0..Signs::COUNT).map(|sign| share(self, sign) / share(other, sign));
        odds.product::<f32>() > RESEMBLANCE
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

    fn earned(&self, allowed: f32) -> Rung {
        let unproven = if self.trials * allowed >= TELLING { Rung::USUAL } else { Rung::STRICT };
        let mut provable = Rung::all().take_while(|&rung| rung < unproven);
        let proven = provable.find(|&rung| {
            self.mean_miss(rung) <= PROVEN_AIM * allowed && self.most_miss(rung) <= allowed
        });
        proven.unwrap_or_else(|| self.lowest_unrefuted(unproven, allowed, AIM))
    }

    /// The lowest rung from `least` on that the trials do not show to miss over the share `aim` of what is allowed.
    fn lowest_unrefuted(&self, least: Rung, allowed: f32, aim: f32) -> Rung {
        let is_unrefuted =
            |&rung: &Rung| self.trials * allowed < TELLING || self.mean_miss(rung) <= aim * allowed;
        Rung::all().filter(|&rung| rung >= least).find(is_unrefuted).unwrap_or(Rung::EXACT)
    }

    /// The lowest rung from `least` on at which blends miss next to nothing. Any far query misses a result now
    /// and then, and in a large collection the fallback cannot finish. So above the rungs that check, it
    /// is the squares of the misses that must be so small: few blends may lose much of their answers.
    fn lowest_for_blends(&self, least: Rung, allowed: f32) -> Rung {
        let checking = self.lowest_unrefuted(least, allowed, BLENDS_AIM).min(Rung::SCANNING);
        let least = self.lowest_unrefuted(least.max(checking), allowed, AIM);
        Self { misses: self.squares, ..*self }.lowest_unrefuted(least, allowed, BLENDS_AIM)
    }

    fn mean_miss(&self, rung: Rung) -> f32 {
        self.misses[rung.index()] / self.trials
    }

    /// A confidence bound on the mean miss.
    fn most_miss(&self, rung: Rung) -> f32 {
        let squares = self.squares[rung.index()] + UNSEEN_MISS.powi(2);
        self.mean_miss(rung) + SIGMAS * squares.sqrt() / self.trials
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
