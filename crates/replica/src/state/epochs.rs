//! Which history of a partition's log other partitions have acted on.
//!
//! A revival may commit entries that a deposed leader never got committed, or keep one of two
//! histories. Its outboxes then have other messages under numbers that their destinations have had
//! already, which no count can show. Raft's terms cannot either, since both histories may use the
//! same ones. So each leader begins an *epoch*, with a random name. Every batch and every ack says
//! which entry of which epoch it follows from, and the receiver keeps that for the comparison.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use trellis_types::PartitionId;

use crate::by_partition::ByPartition;

/// How many of its own epochs a partition remembers, and how many of each other partition's.
const OWN_EPOCHS: usize = 64;
const SEEN_EPOCHS: usize = 8;

/// An entry of one history of a partition's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogPoint {
    epoch: u64,
    pub index: u64,
}

/// The entries that one leader proposed, by the indexes of the first and the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Epoch {
    name: u64,
    first: u64,
    last: u64,
}

/// All lists are oldest first, and empty before format 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Epochs {
    own: VecDeque<Epoch>,
    /// For each other partition, the furthest point of each epoch that this one has acted on.
    seen: ByPartition<VecDeque<LogPoint>>,
}

impl Epochs {
    pub fn begin(&mut self, name: u64, index: u64) {
        if self.own.len() == OWN_EPOCHS {
            self.own.pop_front();
        }
        self.own.push_back(Epoch { name, first: index, last: index });
    }

    /// Counts an entry that has been applied as part of the present epoch.
    pub fn extend_to(&mut self, index: u64) {
        if let Some(epoch) = self.own.back_mut() {
            epoch.last = index;
        }
    }

    /// The last entry with commands that is not after `index`.
    pub fn point_at(&self, index: u64) -> Option<LogPoint> {
        let epoch = self.own.iter().rfind(|epoch| epoch.first <= index)?;
        Some(LogPoint { epoch: epoch.name, index: index.min(epoch.last) })
    }

    /// Whether this log has the entry, or may have had it too long ago to tell.
    pub fn has(&self, point: LogPoint) -> bool {
        self.own.iter().any(|epoch| epoch.name == point.epoch && point.index <= epoch.last)
            || self.own.len() == OWN_EPOCHS && point.index < self.own[0].first
    }

    pub fn note_seen(&mut self, of: PartitionId, point: Option<LogPoint>) {
        let Some(point) = point else { return };
        let seen = self.seen.of(of);
        if let Some(known) = seen.iter_mut().rfind(|known| known.epoch == point.epoch) {
            known.index = known.index.max(point.index);
        } else {
            seen.drain(..seen.len().saturating_sub(SEEN_EPOCHS - 1));
            seen.push_back(point);
        }
    }

    pub fn seen_of(&self, other: PartitionId) -> Vec<LogPoint> {
        self.seen.get(&other).into_iter().flatten().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_epoch(mut log: Epochs, name: u64, first: u64, last: u64) -> Epochs {
        log.begin(name, first);
        log.extend_to(last);
        log
    }

    #[test]
    fn neither_of_two_histories_passes_for_the_other_whichever_is_longer_or_was_heard_last() {
        let shared = with_epoch(Epochs::default(), 1, 2, 10);
        let short = with_epoch(shared.clone(), 2, 12, 15);
        let long = with_epoch(shared, 3, 12, 30);
        let (mut other, id) = (Epochs::default(), PartitionId(1));
        let explains = |log: &Epochs, other: &Epochs| other.seen_of(id).iter().all(|&p| log.has(p));
        other.note_seen(id, short.point_at(11));
        assert!(explains(&short, &other) && explains(&long, &other));
        other.note_seen(id, short.point_at(15));
        assert!(explains(&short, &other) && !explains(&long, &other));
        other.note_seen(id, long.point_at(30));
        assert!(!explains(&short, &other) && !explains(&long, &other));
    }

    #[test]
    fn an_epoch_that_has_been_forgotten_is_not_taken_for_another_history() {
        let first = with_epoch(Epochs::default(), 0, 2, 3);
        let point = first.point_at(3).unwrap();
        let log = (1..200).fold(first, |log, name| with_epoch(log, name, 10 * name, 10 * name + 5));
        assert!(log.has(point) && log.own.len() == OWN_EPOCHS);
    }
}
