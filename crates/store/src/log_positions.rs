//! Places in the logs of a collection's partitions. They order a search's reads against the moves of
//! vectors, which no clock can do: a machine may be paused together with its own.

use serde::{Deserialize, Serialize};
use trellis_types::PartitionId;

/// An entry of one partition's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub partition: PartitionId,
    /// Comparable with [`SharedIndex::applied`](crate::SharedIndex::applied).
    pub index: u64,
}

/// At most one position for each partition, in the order of the partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPositions(Vec<LogPosition>);

impl LogPositions {
    #[inline]
    pub fn get(&self, partition: PartitionId) -> Option<u64> {
        self.find(partition).ok().map(|at| self.0[at].index)
    }

    /// Keeps the later of `position` and the one that its partition has.
    pub fn raise(&mut self, position: LogPosition) {
        self.merge(position, u64::max);
    }

    /// Keeps the earlier of `position` and the one that its partition has. Returns whether that is a
    /// change.
    #[inline]
    pub fn lower(&mut self, position: LogPosition) -> bool {
        self.merge(position, u64::min)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = &LogPosition> {
        self.0.iter()
    }

    /// Whether any partition that both have is at a later position here.
    pub fn is_anywhere_past(&self, other: &Self) -> bool {
        other.0.iter().any(|other| self.get(other.partition) > Some(other.index))
    }

    #[inline]
    fn find(&self, partition: PartitionId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&partition, |position| position.partition)
    }

    #[inline]
    fn merge(&mut self, position: LogPosition, choose: impl Fn(u64, u64) -> u64) -> bool {
        match self.find(position.partition) {
            Ok(at) => {
                let known = self.0[at].index;
                self.0[at].index = choose(known, position.index);
                self.0[at].index != known
            }
            Err(at) => {
                self.0.insert(at, position);
                true
            }
        }
    }
}
