//! How far each partition's log had got when a search read it. That tells whether the search can have
//! missed a vector that moved, by an overwrite or a reassignment.
//!
//! A move stores the new vertex, waits until that has settled, and only then removes the old one. So
//! a search that finds the old vertex gone is in one of three cases:
//!
//! - The forwarding pointer is still there, and the search [follows it](crate::consistency::forwarded_hit).
//! - The pointer is forgotten, and the search has read the new place. If it did so before the vertex
//!   was there, the [positions show that](trellis_store::ForwardingPointers::has_forgotten_since),
//!   and the search starts over or is partial.
//! - The pointer is forgotten, and the search has yet to read the new place. Then only a stale replica
//!   lacks the vertex. So every holder has its leases [confirmed](crate::consistency::lease_checks) after the baton
//!   has reached it. A confirmation from earlier in the search could be older than the move.

use serde::{Deserialize, Serialize};
use trellis_store::{InlineGrantors, LogPosition, LogPositions, SharedIndex};
use trellis_types::PartitionId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReadPositions {
    /// The earliest position at which any holder has read each partition.
    pub earliest: LogPositions,
    /// The same since the baton came to this server.
    here: LogPositions,
}

impl ReadPositions {
    /// Notes a read, and returns whether its lease must be confirmed. It need not be if this holder
    /// has read the replica already, as when it sifts another batch.
    pub fn note(&mut self, position: LogPosition) -> bool {
        self.earliest.lower(position);
        self.here.lower(position)
    }

    pub fn leave_server(&mut self) {
        self.here.clear();
    }
}

/// What a search relies on when it reads a replica.
pub(crate) struct ReplicaRead {
    pub grantors: InlineGrantors,
    pub position: LogPosition,
    pub fence: u64,
}

impl ReplicaRead {
    /// Call this after checking the replica's lease, and before locking its index.
    pub fn begin(partition: PartitionId, replica: &SharedIndex) -> Self {
        let (grantors, fence) = (replica.inline_grantors(), replica.fence());
        Self { grantors, position: LogPosition { partition, index: replica.applied() }, fence }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_holder_confirms_a_replica_once_and_the_earliest_read_counts() {
        let (mut read, partition) = (ReadPositions::default(), PartitionId(1));
        let at = |index| LogPosition { partition, index };
        // The last is of a replica that has been loaded again, from an older checkpoint.
        assert_eq!([5, 5, 9, 4].map(|index| read.note(at(index))), [true, false, false, true]);
        read.leave_server();
        assert!(read.note(at(9)));
        assert_eq!(read.earliest.get(partition), Some(4));
    }
}
