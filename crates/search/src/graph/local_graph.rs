//! The part of the graph that a walk can see from one server: every replica that holds a lease. A
//! replica is locked, and its lease relied on, only when the walk first reaches it.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use smallvec::{SmallVec, smallvec};
use trellis_graph::{Accessor, Slab};
use trellis_routing::RoutingLayout;
use trellis_store::{Located, SharedIndex, VectorIndex};
use trellis_types::{Address, CellId, Moment, PartitionId};

use crate::baton::walk_state::Candidate;
use crate::consistency::read_positions::ReplicaRead;
use crate::view::CollectionView;
use crate::walk::Matchers;

/// The replicas that may be searched, in order, each locked from its first use until this is dropped.
pub(crate) struct LockedReplicas<'a> {
    replicas: SmallVec<[LockedReplica<'a>; 16]>,
    /// By a partition's id modulo its length, the likely position in `replicas`. A walk looks hundreds of
    /// cells up, and a search of the list would mispredict a branch for each.
    positions: [u8; 256],
    has_revoked_edges: Cell<bool>,
}

const NOT_HERE: u8 = u8::MAX;

struct LockedReplica<'a> {
    partition: PartitionId,
    shared: &'a SharedIndex,
    guard: OnceCell<(ReplicaRead, RwLockReadGuard<'a, VectorIndex>)>,
}

impl<'a> LockedReplicas<'a> {
    /// The replicas whose leases hold at `now`, which must have been read after the search reached
    /// this server. Such a replica has applied every write that was acknowledged before the search
    /// began.
    pub fn leased(collection: &'a CollectionView, now: Moment) -> Self {
        let leased = collection.local.iter().filter(|(_, shared)| shared.is_searchable(now));
        let replica = |(&partition, shared): (_, &'a Arc<SharedIndex>)| LockedReplica {
            partition,
            shared,
            guard: OnceCell::new(),
        };
        let replicas: SmallVec<_> = leased.map(replica).collect();
        let mut positions = [NOT_HERE; 256];
        for (position, LockedReplica { partition, .. }) in (0..NOT_HERE).cycle().zip(&replicas) {
            positions[partition.0 as usize % 256] = position;
        }
        Self { replicas, positions, has_revoked_edges: Cell::new(false) }
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.replicas.iter().map(|replica| replica.partition)
    }

    /// Whether any replica that has been read so far has revoked edges.
    pub fn has_revoked_edges(&self) -> bool {
        self.has_revoked_edges.get()
    }

    /// The replicas that have been read so far.
    pub fn locked(&self) -> impl Iterator<Item = (PartitionId, &VectorIndex)> {
        self.replicas
            .iter()
            .filter_map(|replica| Some((replica.partition, &*replica.guard.get()?.1)))
    }

    #[inline]
    fn find(&self, partition: PartitionId) -> Option<&LockedReplica<'a>> {
        let likely =
            Some(self.positions[partition.0 as usize % 256]).filter(|&at| at != NOT_HERE)?;
        let likely = std::iter::once(&self.replicas[usize::from(likely)]);
        likely.chain(&self.replicas).find(|replica| replica.partition == partition)
    }

    #[inline]
    pub fn get(&self, partition: PartitionId) -> Option<&VectorIndex> {
        let replica = self.find(partition)?;
        let lock = || {
            let (read, index) =
                (ReplicaRead::begin(partition, replica.shared), replica.shared.read());
            self.has_revoked_edges.update(|any| any || index.revoked.sources().next().is_some());
            (read, index)
        };
        Some(&replica.guard.get_or_init(lock).1)
    }

    /// Unlocks the replicas, and returns those that were read.
    pub fn into_reads(self) -> impl Iterator<Item = ReplicaRead> {
        self.replicas.into_iter().filter_map(|replica| Some(replica.guard.into_inner()?.0))
    }
}

/// The leased replicas as one graph, for one slice of a walk.
pub(crate) struct LocalGraph<'a, 'r> {
    pub layout: &'a RoutingLayout,
    pub replicas: &'a LockedReplicas<'r>,
    pub access: Accessor<'a>,
    pub matchers: Matchers<'a>,
}

impl<'a> LocalGraph<'a, '_> {
    /// The partition of a cell, if it is here. This locks nothing.
    #[inline]
    pub fn partition_here(&self, cell: CellId) -> Option<PartitionId> {
        self.layout.partition_of(cell).filter(|&id| self.replicas.find(id).is_some())
    }

    /// Replaces `local` by the candidates that are here, and leaves the others. Locks their replicas, and
    /// returns the partitions. A baton has hundreds, in an order too random for any branch.
    pub fn take_local(
        &self,
        candidates: &mut Vec<Candidate>,
        local: &mut Vec<Address>,
    ) -> SmallVec<[PartitionId; 16]> {
        let (layout, unknown) = (self.layout, self.layout.partitions.len());
        let own =
            || self.replicas.partitions().filter_map(|id| Some((id, layout.position_of(id)?)));
        // By a partition's position, whether it is here and whether it has a candidate.
        let mut marks: SmallVec<[[bool; 2]; 256]> = smallvec![[false; 2]; unknown + 1];
        let (marks, all, mut left) = (&mut marks[..], &mut candidates[..], 0);
        own().for_each(|(_, position)| marks[position][0] = true);
        local.clear();
        local.extend(all.iter().map(|candidate| candidate.address));
        for at in 0..all.len() {
            let candidate = all[at];
            let position = layout.cells.get(candidate.address.cell.0 as usize);
            let [is_here, is_met] =
                &mut marks[position.map_or(unknown, |&it| unknown.min(it as usize))];
            (all[left], local[at - left], *is_met) = (candidate, candidate.address, true);
            left += usize::from(!*is_here);
        }
        local.truncate(all.len() - left);
        candidates.truncate(left);
        let met =
            own().filter(|&(id, position)| marks[position][1] && self.replicas.get(id).is_some());
        met.map(|(id, _)| id).collect()
    }

    /// The replica that has a cell, if it is here.
    pub fn index_of(&self, cell: CellId) -> Option<&'a VectorIndex> {
        self.replicas.get(self.layout.partition_of(cell)?)
    }

    /// The generation that a cell's partition has reached, if it is here.
    pub fn generation_of(&self, cell: CellId) -> Option<u32> {
        Some(self.index_of(cell)?.generation)
    }

    /// Whether a partition's edges to a vertex are revoked. Only a holder of the vertex can tell.
    pub fn is_revoked(&self, from: PartitionId, to: Address) -> bool {
        self.index_of(to.cell).is_some_and(|index| index.revoked.contains(from, to))
    }

    /// The slab and the index of a vertex that is here and live.
    pub fn live(&self, vertex: Address) -> Option<(&'a Slab, usize)> {
        self.access.locate(vertex).filter(|&(slab, index)| slab.state(index).is_live())
    }

    /// The partition and the record of such a vertex. A tombstone's place may by now be that of any
    /// other record, even a deleted one.
    pub fn record(&self, vertex: Address) -> Option<(PartitionId, Located<'a>)> {
        let ((slab, index), partition) = self.live(vertex).zip(self.partition_here(vertex.cell))?;
        let records = &self.replicas.get(partition)?.records;
        let record = records.locate(slab.place(index));
        Some((partition, records.with_mark(vertex, record.expect("a live vertex has a record"))))
    }

    /// The point that a live vertex's code stands for.
    pub fn point_of(&self, vertex: Address) -> Option<Vec<f32>> {
        self.live(vertex).map(|(slab, index)| slab.point(index))
    }
}
