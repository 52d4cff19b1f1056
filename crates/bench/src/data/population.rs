//! Which ids a collection holds, after any number of runs have written to it.
//!
//! An id is the number of its row in the data set. Inserts add the next rows, and deletes follow a
//! fixed shuffle, so two counters describe the whole live set. The counters are kept in a small
//! state file.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use trellis_standin::{DIM, Standin};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    Insert,
    Delete,
}

impl WriteKind {
    /// Both kinds. Inserts come first, because an owed delete may be for an id whose insert is also
    /// owed.
    pub const BOTH: [Self; 2] = [Self::Insert, Self::Delete];
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Population {
    pub seed: u64,
    #[serde(default = "usual_dim")]
    pub dim: usize,
    imported: u64,
    shuffle: Shuffle,
    inserts: WriteProgress,
    deletes: WriteProgress,
    query_sets_used: u32,
    #[serde(default)]
    pub has_payloads: bool,
}

fn usual_dim() -> usize {
    DIM
}

/// How far one kind of write has come. Each kind is numbered from zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteProgress {
    /// No write with this number or a later one has been sent.
    pub next: u64,
    /// The *owed* writes: earlier ones that are not known to be saved. They are repeated before the
    /// next trial, so that the live set is known exactly.
    pub owed: Vec<Range<u64>>,
}

impl WriteProgress {
    pub fn owe_up_to(&mut self, end: u64) {
        self.owed.push(self.next..end);
        self.next = end;
    }
}

impl Population {
    /// A collection that holds the first `imported` rows.
    pub fn new(seed: u64, imported: u64) -> Self {
        assert!(imported > 0);
        let (inserts, deletes) = Default::default();
        // Query set 0 is skipped, because `generate` writes it to a file and people tune against
        // it.
        let query_sets_used = 1;
        Self {
            seed,
            dim: DIM,
            imported,
            shuffle: Shuffle::new(imported),
            inserts,
            deletes,
            query_sets_used,
            has_payloads: false,
        }
    }

    pub fn standin(&self) -> Arc<Standin> {
        Arc::new(Standin::with_dim(self.seed, self.dim))
    }

    pub fn imported(&self) -> u64 {
        self.imported
    }

    pub fn live(&self) -> u64 {
        self.imported + self.inserts.next - self.deletes.next
    }

    pub fn progress(&self, write: WriteKind) -> &WriteProgress {
        match write {
            WriteKind::Insert => &self.inserts,
            WriteKind::Delete => &self.deletes,
        }
    }

    pub fn progress_mut(&mut self, write: WriteKind) -> &mut WriteProgress {
        match write {
            WriteKind::Insert => &mut self.inserts,
            WriteKind::Delete => &mut self.deletes,
        }
    }

    /// The id that a write touches.
    ///
    /// Deletes work through one cohort of `imported` consecutive ids after another. Within a cohort
    /// their order is shuffled, since deleting in order would favour any structure that is sorted
    /// by id.
    pub fn id_of(&self, write: WriteKind, number: u64) -> u64 {
        match write {
            WriteKind::Insert => self.imported + number,
            WriteKind::Delete => self.scale_within_cohort(number, self.shuffle.stride),
        }
    }

    /// The inverse of [`Self::id_of`]. An imported id has no insert.
    pub fn number_of(&self, write: WriteKind, id: u64) -> Option<u64> {
        match write {
            WriteKind::Insert => id.checked_sub(self.imported),
            WriteKind::Delete => Some(self.scale_within_cohort(id, self.shuffle.inverse)),
        }
    }

    /// Whether a total of `inserts` inserts supplies all the ids that a total of `deletes` deletes
    /// may touch.
    pub fn can_reach(&self, inserts: u64, deletes: u64) -> bool {
        deletes.next_multiple_of(self.imported) <= self.imported + inserts
    }

    /// A lower bound on the live ids.
    pub fn first_id(&self) -> u64 {
        self.deletes.next - self.deletes.next % self.imported
    }

    /// Enumerates the live ids, for `index` below [`Self::live`].
    pub fn live_id(&self, index: u64) -> u64 {
        let number = self.deletes.next + index;
        let partly_deleted = number < self.deletes.next.next_multiple_of(self.imported);
        if partly_deleted { self.id_of(WriteKind::Delete, number) } else { number }
    }

    /// Takes the number of a query set that has never been sent to this collection, and so is not
    /// in its caches.
    pub fn take_query_set(&mut self) -> u32 {
        self.query_sets_used += 1;
        self.query_sets_used - 1
    }

    fn scale_within_cohort(&self, number: u64, factor: u64) -> u64 {
        let offset = number % self.imported;
        let scaled = u128::from(offset) * u128::from(factor) % u128::from(self.imported);
        (number - offset).saturating_add(scaled as u64)
    }
}

/// Multiplying by `stride` permutes the numbers below some length, and `inverse` undoes it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Shuffle {
    stride: u64,
    inverse: u64,
}

impl Shuffle {
    fn new(length: u64) -> Self {
        // A stride near the golden ratio of the length spreads consecutive numbers most evenly.
        ((length as f64 * 0.618_034) as u64..=length)
            .find_map(|stride| Some(Self { stride, inverse: modular_inverse(stride, length)? }))
            .expect("length - 1 has an inverse")
    }
}

/// The extended Euclidean algorithm.
fn modular_inverse(value: u64, modulus: u64) -> Option<u64> {
    let mut old = (i128::from(modulus), 0);
    let mut new = (i128::from(value), 1);
    while new.0 != 0 {
        let quotient = old.0 / new.0;
        (old, new) = (new, (old.0 - quotient * new.0, old.1 - quotient * new.1));
    }
    (old.0 == 1).then(|| old.1.rem_euclid(modulus.into()) as u64)
}

/// Where a [`Population`] is kept between runs.
#[derive(Clone, Debug)]
pub struct StateFile(pub PathBuf);

impl StateFile {
    pub fn load(&self) -> Result<Option<Population>> {
        let context = || format!("reading {}", self.0.display());
        match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => serde_json::from_slice(&bytes.with_context(context)?).with_context(context),
        }
    }

    /// Replaces the file in one step, so that a run may be killed at any time.
    pub fn save(&self, population: &Population) -> Result<()> {
        let draft = self.0.with_added_extension("new");
        fs::write(&draft, serde_json::to_vec(population)?)
            .and_then(|()| fs::rename(&draft, &self.0))
            .with_context(|| format!("writing {}", self.0.display()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_counters_describe_the_same_live_set_as_making_the_writes() {
        for imported in [1, 2, 30, 97, 100] {
            let mut population = Population::new(1, imported);
            let mut live: BTreeSet<u64> = (0..imported).collect();
            for write in [WriteKind::Insert, WriteKind::Insert, WriteKind::Delete].repeat(250) {
                let number = population.progress(write).next;
                let id = population.id_of(write, number);
                assert_eq!(population.number_of(write, id), Some(number));
                assert!(if write == WriteKind::Insert {
                    live.insert(id)
                } else {
                    live.remove(&id)
                });
                population.progress_mut(write).next += 1;

                let listed = (0..population.live()).map(|index| population.live_id(index));
                assert_eq!(listed.collect::<BTreeSet<_>>(), live);
                assert!(live.first() >= Some(&population.first_id()));
            }
        }
    }

    #[test]
    fn deletes_may_not_reach_a_cohort_that_is_not_all_inserted() {
        let population = Population::new(1, 100);
        assert!(population.can_reach(0, 100));
        assert!(!population.can_reach(99, 101));
        assert!(population.can_reach(100, 200));
    }

    #[test]
    fn a_later_run_learns_what_was_written_what_is_owed_and_which_queries_are_spent() {
        let dir = tempfile::tempdir().unwrap();
        let file = StateFile(dir.path().join("state.json"));
        assert_eq!(file.load().unwrap(), None);

        let mut population = Population::new(5, 1000);
        population.progress_mut(WriteKind::Delete).owe_up_to(40);
        let spent = population.take_query_set();
        file.save(&population).unwrap();

        let mut loaded = file.load().unwrap().unwrap();
        assert_eq!(loaded, population);
        assert_ne!(loaded.take_query_set(), spent);
    }
}
