//! What a search thread knows of the cluster: an immutable snapshot, replaced when anything changes.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_graph::LongVectors;
use trellis_routing::RoutingLayout;
use trellis_store::SharedIndex;
use trellis_types::format::FormatVersion;
use trellis_types::{CellId, ClockReading, CollectionId, Metric, Moment, PartitionId, ServerId};

use crate::ladder::rung::Rung;
use crate::ladder::signs::Signs;
use crate::recall::{SearchKind, SharedEvidence};

/// The cluster as one server sees it.
///
/// A stale view costs time but never a right answer, because a replica is searched only while its
/// own lease holds.
#[derive(Clone, Default)]
pub struct View {
    /// The cluster's format version. No message may use anything newer.
    pub format: FormatVersion,
    /// This server's boot id, which names its clock.
    pub boot_id: u64,
    /// Includes collections that are still being imported, which clients cannot name yet.
    pub collections: BTreeMap<CollectionId, CollectionView>,
    /// The load of every server that is up, as the busy share of its search threads, from 0 to 1.
    pub loads: BTreeMap<ServerId, f32>,
    /// The servers that are up, but whose CPU, disk or link is much slower than the rest's. This one may be among them.
    pub slow: Vec<ServerId>,
    /// The servers that are much farther away than the rest.
    pub distant: Vec<ServerId>,
    /// The servers of this one's zone, itself included, if it has a zone. Batons stay among them where they can.
    pub own_zone: Vec<ServerId>,
    /// For each server that is up but that this one has no link to, a server that reaches both.
    pub relays: BTreeMap<ServerId, ServerId>,
}

impl View {
    /// The servers to which batons, probes and reads go only if they must.
    pub fn avoided(&self) -> impl Iterator<Item = ServerId> {
        self.slow.iter().chain(&self.distant).copied()
    }
}

#[derive(Clone)]
pub struct CollectionView {
    pub layout: RoutingLayout,
    pub target_recall: f32,
    pub evidence: SharedEvidence,
    /// The far groups of each partition that has reported any, and under the dot product its
    /// longest vectors. The lists are in the order of their partitions, and none is empty.
    pub long: Vec<Arc<LongVectors>>,
    /// Under the dot product, until when `long` is sure to have each partition's longest vectors. After
    /// that a search must find them elsewhere. It is empty under other metrics.
    pub listed_until: BTreeMap<PartitionId, Moment>,
    /// For each list that is leased from another server, when that lease ends by the other servers' clocks.
    pub list_ends: BTreeMap<PartitionId, Arc<[ClockReading]>>,
    /// Under other metrics, the partitions whose lists no leader has confirmed since this server started.
    pub unheard: Vec<PartitionId>,
    /// The replicas on this server.
    pub local: BTreeMap<PartitionId, Arc<SharedIndex>>,
}

impl CollectionView {
    /// The rung that a search needs, given its signs.
    pub(crate) fn earned_rung(&self, kind: SearchKind, signs: &Signs) -> Rung {
        self.evidence.with(|evidence| evidence.rung(kind, signs, self.target_recall))
    }

    /// Whether `long` has all that a search must know of a partition's longest vectors.
    pub fn is_listed(&self, partition: PartitionId, now: Moment) -> bool {
        self.listed_until.get(&partition).is_none_or(|&until| now < until)
    }

    /// The partitions that no server has, and that may have saved far groups which `long` lacks.
    pub fn lost_with_their_lists(&self) -> impl Iterator<Item = PartitionId> {
        let in_use =
            self.layout.partitions_in_use().iter().take_while(|_| !self.unheard.is_empty());
        in_use.filter(|at| at.servers.is_empty() && self.unheard.contains(&at.id)).map(|at| at.id)
    }

    /// The partitions whose longest vectors every search must score, in order.
    pub(crate) fn needed_lists(&self) -> Vec<PartitionId> {
        if self.layout.space.schema().metric != Metric::Dot {
            return Vec::new();
        }
        let mut needed = Vec::from_iter(self.layout.partitions_in_use().iter().map(|at| at.id));
        needed.sort_unstable();
        needed
    }

    /// This view, in the space of its replicas' points. A collection that was created empty gets
    /// its frame from its first partition's log, and no layout has it until the collection grows.
    pub fn in_frame(&self) -> Cow<'_, Self> {
        let is_new = self.layout.router.cell_count() == 1 && self.layout.space.frame().is_none();
        let first = self.local.values().next().filter(|_| is_new);
        let Some(space) = first.and_then(|replica| replica.space()) else {
            return Cow::Borrowed(self);
        };
        let layout = RoutingLayout { space: space.clone(), ..self.layout.clone() };
        Cow::Owned(Self { layout, ..self.clone() })
    }

    /// This server's replica of a cell's partition, if the replica holds a read lease.
    pub(crate) fn leased(&self, cell: CellId, now: Moment) -> Option<(PartitionId, &SharedIndex)> {
        let partition = self.layout.partition_of(cell)?;
        let replica = self.local.get(&partition).filter(|replica| replica.is_searchable(now))?;
        Some((partition, replica))
    }
}
