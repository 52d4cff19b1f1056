//! When each write of a run was sent and when it was saved, and so what was live at any time.
//!
//! The writer thread fills the history in while the search threads read it, without locks. A write
//! is recorded as sent before it leaves and as saved after its acknowledgement, so any uncertainty
//! in the times favours the server.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::data::{Population, WriteKind};

/// Ids from this one up belong to the `freshness` workload, which checks them itself.
pub const FIRST_PROBE_ID: u64 = 1 << 62;

const NEVER: u64 = u64::MAX;
const SAVED_STEP_NS: u64 = 100_000;

/// When a search was under way, in time since the run began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SearchSpan {
    pub sent: Duration,
    pub answered: Duration,
}

pub struct WriteHistory {
    /// The population as it was when the run began.
    population: Population,
    /// For each kind of write, the times of every write that the run may make.
    entries: [Vec<WriteTimes>; 2],
}

struct WriteTimes {
    sent_ns: AtomicU64,
    saved_ns: AtomicU64,
}

/// The times of one write, in nanoseconds. They are zero for a write that an earlier run made.
#[derive(Clone, Copy)]
struct Times {
    sent: u64,
    saved: u64,
}

/// A history in a file. Times are rounded outwards to [`SAVED_STEP_NS`], so that a batch's are equal.
#[derive(Serialize, Deserialize)]
pub struct SavedHistory {
    population: Population,
    runs: [Vec<EqualWrites>; 2],
}

/// A number of consecutive writes, when they were sent, and when they were saved.
#[derive(Serialize, Deserialize)]
struct EqualWrites(usize, Option<u64>, Option<u64>);

impl From<&SavedHistory> for WriteHistory {
    fn from(SavedHistory { population, runs }: &SavedHistory) -> Self {
        let ns = |steps: Option<u64>| steps.unwrap_or(NEVER).saturating_mul(SAVED_STEP_NS).into();
        let expand = |&EqualWrites(count, sent, saved): &EqualWrites| {
            (0..count).map(move |_| WriteTimes { sent_ns: ns(sent), saved_ns: ns(saved) })
        };
        let entries = runs.each_ref().map(|runs| runs.iter().flat_map(expand).collect());
        Self { population: population.clone(), entries }
    }
}

impl WriteHistory {
    pub fn save(&self) -> SavedHistory {
        let known = |ns: &AtomicU64| Some(ns.load(SeqCst)).filter(|&ns| ns != NEVER);
        let sent = |times: &WriteTimes| Some(known(&times.sent_ns)? / SAVED_STEP_NS);
        let saved = |times: &WriteTimes| Some(known(&times.saved_ns)?.div_ceil(SAVED_STEP_NS));
        let runs = self.entries.each_ref().map(|entries| {
            let runs = entries.chunk_by(|a, b| (sent(a), saved(a)) == (sent(b), saved(b)));
            runs.map(|run| EqualWrites(run.len(), sent(&run[0]), saved(&run[0]))).collect()
        });
        SavedHistory { population: self.population.clone(), runs }
    }

    pub fn new(population: Population, inserts: u64, deletes: u64) -> Self {
        assert!(WriteKind::BOTH.iter().all(|&write| population.progress(write).owed.is_empty()));
        let blank = |_| WriteTimes { sent_ns: NEVER.into(), saved_ns: NEVER.into() };
        let entries = [inserts, deletes].map(|count| (0..count).map(blank).collect());
        Self { population, entries }
    }

    pub fn note_sent(&self, write: WriteKind, number: u64, now: Duration) {
        self.entry(write, number).sent_ns.store(nanos(now), SeqCst);
    }

    pub fn note_saved(&self, write: WriteKind, number: u64, now: Duration) {
        self.entry(write, number).saved_ns.store(nanos(now), SeqCst);
    }

    pub fn is_saved(&self, write: WriteKind, id: u64) -> bool {
        self.times(write, id).saved != NEVER
    }

    /// Whether the id's delete was saved before the search was sent.
    pub fn was_deleted(&self, id: u64, search: SearchSpan) -> bool {
        self.times(WriteKind::Delete, id).saved <= nanos(search.sent)
    }

    /// Whether the id's insert had been sent by the time that the search was answered.
    pub fn may_exist(&self, id: u64, search: SearchSpan) -> bool {
        self.times(WriteKind::Insert, id).sent <= nanos(search.answered)
    }

    /// Whether the id was certainly live for the whole of the search.
    pub fn was_live(&self, id: u64, search: SearchSpan) -> bool {
        self.times(WriteKind::Insert, id).saved <= nanos(search.sent)
            && self.times(WriteKind::Delete, id).sent > nanos(search.answered)
    }

    /// Every id that has been live at some time of the run is in this range.
    pub fn ids(&self) -> Range<u64> {
        let inserts = &self.entries[WriteKind::Insert as usize];
        let sent = inserts.iter().rposition(|entry| entry.sent_ns.load(SeqCst) != NEVER);
        let next = self.first(WriteKind::Insert) + sent.map_or(0, |last| last as u64 + 1);
        self.population.first_id()..self.population.id_of(WriteKind::Insert, next)
    }

    /// The run's writes before number `end` that are not known to be saved.
    pub fn unsaved(&self, write: WriteKind, end: u64) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for number in self.first(write)..end {
            if self.entry(write, number).saved_ns.load(SeqCst) == NEVER {
                match ranges.last_mut() {
                    Some(range) if range.end == number => range.end += 1,
                    _ => ranges.push(number..number + 1),
                }
            }
        }
        ranges
    }

    fn first(&self, write: WriteKind) -> u64 {
        self.population.progress(write).next
    }

    fn entry(&self, write: WriteKind, number: u64) -> &WriteTimes {
        &self.entries[write as usize][(number - self.first(write)) as usize]
    }

    fn times(&self, write: WriteKind, id: u64) -> Times {
        let number = self.population.number_of(write, id);
        let Some(index) = number.and_then(|number| number.checked_sub(self.first(write))) else {
            return Times { sent: 0, saved: 0 };
        };
        match self.entries[write as usize].get(index as usize) {
            Some(WriteTimes { sent_ns, saved_ns }) => {
                Times { sent: sent_ns.load(SeqCst), saved: saved_ns.load(SeqCst) }
            }
            None => Times { sent: NEVER, saved: NEVER },
        }
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn span_ms(sent: u64, answered: u64) -> SearchSpan {
        SearchSpan { sent: Duration::from_millis(sent), answered: Duration::from_millis(answered) }
    }

    /// Notes a write that is sent at 10 ms and saved at 20 ms, and returns its id.
    pub fn write_from_10_to_20_ms(history: &WriteHistory, write: WriteKind, number: u64) -> u64 {
        history.note_sent(write, number, Duration::from_millis(10));
        history.note_saved(write, number, Duration::from_millis(20));
        history.population.id_of(write, number)
    }

    #[test]
    fn an_id_is_certainly_live_only_from_its_saved_insert_until_its_delete_is_sent() {
        let history = WriteHistory::new(Population::new(1, 100), 5, 5);
        let inserted = write_from_10_to_20_ms(&history, WriteKind::Insert, 2);
        let deleted = write_from_10_to_20_ms(&history, WriteKind::Delete, 2);
        let searches = [span_ms(1, 9), span_ms(9, 11), span_ms(19, 21), span_ms(21, 22)];
        for history in [WriteHistory::from(&history.save()), history] {
            assert_eq!(
                searches.map(|s| history.was_live(inserted, s)),
                [false, false, false, true]
            );
            assert_eq!(searches.map(|s| history.was_live(deleted, s)), [true, false, false, false]);
            assert_eq!(history.ids(), 0..103);
        }
    }

    #[test]
    fn writes_that_were_never_acknowledged_are_listed_for_repeating() {
        let history = WriteHistory::new(Population::new(1, 100), 10, 0);
        history.note_sent(WriteKind::Insert, 1, Duration::from_millis(1));
        for number in [0, 3, 4] {
            write_from_10_to_20_ms(&history, WriteKind::Insert, number);
        }
        assert_eq!(history.unsaved(WriteKind::Insert, 7), [1..3, 5..7]);
    }
}
