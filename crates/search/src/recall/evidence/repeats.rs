//! Queries that clients send again and again. Their later trials prove nothing more of other queries, so those are
//! counted apart, where they can only raise a rung.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use trellis_types::PointKey;

use super::{PROVEN_AIM, SearchKind, Source, TELLING, TRIALS_PER_FADE, Tables, Trial};
use crate::{Rung, Signs};

/// A query counts anew once so many others have, since its first trial has then mostly faded.
const REMEMBERED: usize = TRIALS_PER_FADE as usize;

/// A query is known by so many of its nearest neighbours.
const NEIGHBOURS: usize = 3;

/// What a query is known by, given its true neighbours from the nearest. So its near copies count as repeats too.
/// It is too short to tell an id. One new query in nine may be taken for a repeat, which only slows the earning.
pub fn fingerprint(nearest: impl Iterator<Item = PointKey>) -> u16 {
    let hashes = nearest.take(NEIGHBOURS).map(|id| FxBuildHasher.hash_one(id));
    hashes.map(|hash| FxBuildHasher.hash_one(hash ^ hash >> 32) as u16).fold(0, u16::wrapping_add)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Repeats {
    tables: Tables,
    /// The fingerprints of the queries that count, from the oldest.
    known: VecDeque<u16>,
    /// The part of a fingerprint that writes have yet to make it forget.
    fading: f32,
}

impl Repeats {
    /// Counts the repeats among these trials, and returns the others.
    pub fn take_from<'a>(&mut self, trials: &'a [Trial]) -> Vec<&'a Trial> {
        let (repeats, others): (Vec<_>, Vec<_>) = trials.iter().partition(|it| self.note(it));
        self.tables.add(repeats.into_iter());
        // A query that is no longer sent must not hold its rung up for ever.
        self.tables.fade(others.len() as f32 / TRIALS_PER_FADE);
        others
    }

    /// Remembers a trial's query, and returns whether it was known.
    fn note(&mut self, trial: &Trial) -> bool {
        let Source::Client(fingerprint) = trial.source else { return false };
        // The same query is a new one to each kind's table.
        let SearchKind { k, is_filtered, is_apart } = trial.kind;
        let fingerprint =
            fingerprint ^ (k << 2 | u16::from(is_filtered) << 1 | u16::from(is_apart));
        let is_known = self.known.contains(&fingerprint);
        if !is_known {
            self.known.push_back(fingerprint);
            self.known.drain(..self.known.len().saturating_sub(REMEMBERED));
        }
        is_known
    }

    /// Forgets as many queries as writes have taken from the count of their trials.
    pub fn fade(&mut self, folds: f32) {
        self.tables.fade(folds);
        let due = self.fading + self.known.len() as f32 * -(-folds).exp_m1();
        self.known.drain(..self.known.len().min(due as usize));
        self.fading = due.fract();
    }

    /// The lowest rung from `least` on at which none of these signs' bins surely misses too much.
    pub fn rung(&self, kind: SearchKind, least: Rung, signs: &Signs, allowed: f32) -> Rung {
        let bins = (0..Signs::COUNT).map(|sign| self.tables.of(kind).bin(sign, signs));
        let telling = bins.filter(|bin| bin.trials * allowed >= TELLING);
        telling.fold(least, |least, bin| {
            let is_unrefuted = |&rung: &Rung| bin.least_miss(rung) <= PROVEN_AIM * allowed;
            Rung::all().skip(least.index()).find(is_unrefuted).unwrap_or(Rung::EXACT)
        })
    }
}
