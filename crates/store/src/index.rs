//! One replica's searchable state, and how it is shared with the search threads.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use serde::{Deserialize, Serialize};
use trellis_graph::Graph;
use trellis_types::{Address, Grantors, Moment, PartitionId, PointKey, Schema};
use trellis_vector::Space;

use crate::amendments::Amendments;
use crate::checkpoint::SavedLayers;
use crate::columns::ColumnChanges;
use crate::{
    Arrivals, Columns, DirectoryWrites, ForwardingPointers, Gate, InlineGrantors, Located, Move,
    NoGate, Records, RevokedEdges,
};

/// One replica's graph and records. A clone is cheap, and is not affected by later changes.
#[derive(Clone)]
pub struct VectorIndex {
    pub graph: Graph,
    pub records: Records,
    pub columns: Arc<Columns>,
    /// While other columns are being built, what has changed since that began.
    pub(crate) changes_since_build: Option<Arc<ColumnChanges>>,
    /// The newest generation for which vectors may have been reassigned out of this replica to
    /// their new home cells.
    pub generation: u32,
    /// No vertex has been removed after this index of the partition's log.
    pub last_removal: u64,
    pub revoked: RevokedEdges,
    /// The revived partitions whose vectors may not be in their homes, each with the first generation
    /// for which that is so. A search that comes here must look through those too.
    pub misplaced: BTreeMap<PartitionId, u32>,
    pub(crate) saved: SavedLayers,
}

impl VectorIndex {
    /// An index over a graph that has no vertices yet.
    pub fn new(schema: Schema, mut graph: Graph) -> Self {
        graph.rotate_journal();
        let records = Records::new(schema);
        let (revoked, misplaced, saved, columns, changes_since_build) = Default::default();
        Self {
            graph,
            records,
            columns,
            changes_since_build,
            generation: 0,
            last_removal: 0,
            revoked,
            misplaced,
            saved,
        }
    }

    /// Finds the record of the vertex at `address`, if that is live.
    pub fn locate(&self, address: Address) -> Option<Located<'_>> {
        Some(self.records.with_mark(address, self.locate_stored(address)?))
    }

    /// The same without any [mark](Self::set_doubted), for copying the record to another replica.
    pub fn locate_stored(&self, address: Address) -> Option<Located<'_>> {
        let (slab, index) = self.graph.find(address)?;
        slab.state(index).is_live().then(|| self.records.locate(slab.place(index)))?
    }

    /// The RAM that the index uses, without its cached blocks. This visits every slab.
    pub fn memory_bytes(&self) -> usize {
        let beside = self.records.memory_bytes() + self.columns.memory_bytes();
        self.graph.memory_bytes() + self.journal_bytes() + beside
    }
}

/// An id's new vector, which no search may return while another could still return the old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    pub version: u64,
    /// The fingerprint of the new vector's point.
    pub fingerprint: u16,
    /// The vertex of the old vector.
    pub replaces: Address,
}

/// Keeps what every search writes out of the cache lines that every search only reads.
#[repr(align(128))]
struct Apart<T>(T);

/// A [`VectorIndex`] that the search threads read. Only the control thread writes it, and only
/// briefly.
pub struct SharedIndex {
    index: Apart<RwLock<VectorIndex>>,
    gate: Arc<dyn Gate>,
    lease_until_nanos: AtomicU64,
    grantors: ArcSwap<(InlineGrantors, Arc<Grantors>)>,
    /// Searches do not trust a lease that ends by this time.
    doubted_until_nanos: AtomicU64,
    fence: AtomicU64,
    settled: AtomicU64,
    applied: AtomicU64,
    leads: AtomicBool,
    has_had_lease: AtomicBool,
    is_withheld: AtomicBool,
    visits: Apart<AtomicU32>,
    /// The provisional vertices, by id. There are usually none, and `has_provisional` lets searches
    /// tell so without taking a lock.
    provisional: RwLock<BTreeMap<PointKey, Provisional>>,
    has_provisional: AtomicBool,
    amendments: Amendments,
    /// The space of the points, if the partition's log has given it a frame.
    space: OnceLock<Arc<Space>>,
    pub forwarding_pointers: ForwardingPointers,
    pub directory_writes: DirectoryWrites,
    pub arrivals: Arrivals,
}

impl SharedIndex {
    /// Shares an index, which starts with no lease.
    pub fn new(index: VectorIndex) -> Self {
        Self {
            forwarding_pointers: ForwardingPointers::new(index.graph.dim()),
            directory_writes: DirectoryWrites::default(),
            arrivals: Arrivals::default(),
            index: Apart(RwLock::new(index)),
            gate: Arc::new(NoGate),
            lease_until_nanos: AtomicU64::new(0),
            grantors: ArcSwap::default(),
            doubted_until_nanos: AtomicU64::new(0),
            fence: AtomicU64::new(u64::MAX),
            settled: AtomicU64::new(0),
            applied: AtomicU64::new(0),
            leads: AtomicBool::new(false),
            has_had_lease: AtomicBool::new(false),
            is_withheld: AtomicBool::new(false),
            visits: Apart(AtomicU32::new(0)),
            provisional: RwLock::default(),
            has_provisional: AtomicBool::new(false),
            amendments: Amendments::default(),
            space: OnceLock::new(),
        }
    }

    /// Puts the index behind the gate that its server's walks go through.
    pub fn behind(self, gate: Arc<dyn Gate>) -> Self {
        Self { gate, ..self }
    }

    /// Locks the index for reading. A thread that already holds a guard of this index must not take
    /// another.
    pub fn read(&self) -> RwLockReadGuard<'_, VectorIndex> {
        self.index.0.read()
    }

    /// Closes the gate and locks the index for writing. The caller must open the gate after its
    /// last change.
    pub fn write(&self) -> RwLockWriteGuard<'_, VectorIndex> {
        self.gate.close();
        self.index.0.write()
    }

    /// Lets walks in again, as [`Gate::ease`] does. The writing thread calls this before slow work
    /// that walks need not wait for.
    pub fn open_gate(&self) {
        self.gate.ease();
    }

    /// See [`Gate::begin_activity`].
    pub fn begin_activity(&self, activity: &'static str) {
        self.gate.begin_activity(activity);
    }

    /// The space of the points, if it may differ from that of the server's layout.
    pub fn space(&self) -> Option<&Arc<Space>> {
        self.space.get()
    }

    /// Only the first call has any effect.
    pub fn set_space(&self, space: Space) {
        self.space.get_or_init(|| Arc::new(space));
    }

    /// Marks an id's new vertex as provisional, before it is inserted, or confirms it with `None`.
    /// A confirmed vertex never becomes provisional again, so a search may check the mark at any
    /// time after it has seen the vertex.
    pub fn set_provisional(&self, id: PointKey, mark: Option<Provisional>) {
        let mut marks = self.provisional.write();
        match mark {
            Some(mark) => marks.insert(id, mark),
            None => marks.remove(&id),
        };
        self.has_provisional.store(!marks.is_empty(), Ordering::SeqCst);
    }

    pub fn has_provisional(&self) -> bool {
        self.has_provisional.load(Ordering::SeqCst)
    }

    pub fn provisional(&self, id: PointKey, version: u64) -> Option<Provisional> {
        self.provisional.read().get(&id).copied().filter(|mark| mark.version == version)
    }

    /// The overwrites whose new vertices are here, and provisional.
    pub fn provisional_moves(&self) -> Vec<Move> {
        self.provisional.read().iter().map(|(&id, mark)| (id, mark.replaces)).collect()
    }

    /// Notes that the entry at `index` is about to change a point's payload, or with `None` that those up to it may
    /// have changed any.
    pub fn note_amendment(&self, index: u64, id: Option<PointKey>) {
        self.amendments.note(index, id, self.settled());
    }

    pub fn last_amendment(&self) -> Option<u64> {
        self.amendments.last()
    }

    /// Whether no replica can still show an older payload of a record that has just been read here.
    pub fn have_amendments_settled(&self, id: PointKey) -> bool {
        self.amendments.have_settled(id, self.settled())
    }

    /// The log index that is known here to have settled: no replica will ever again answer a search
    /// without having applied it. The leader learns of this before the other replicas do.
    pub fn settled(&self) -> u64 {
        self.settled.load(Ordering::SeqCst)
    }

    pub fn raise_settled(&self, index: u64) {
        self.settled.fetch_max(index, Ordering::SeqCst);
    }

    /// The index of the last entry that has been applied whole, with the log's revivals counted in its
    /// high bits. Ask before reading the index.
    #[inline]
    pub fn applied(&self) -> u64 {
        self.applied.load(Ordering::SeqCst)
    }

    pub fn set_applied(&self, index: u64) {
        self.applied.store(index, Ordering::SeqCst);
    }

    /// Whether this replica leads its partition. A search that needs an index to settle waits at
    /// the leader.
    pub fn leads(&self) -> bool {
        self.leads.load(Ordering::Relaxed)
    }

    pub fn set_leads(&self, leads: bool) {
        self.leads.store(leads, Ordering::Relaxed);
    }

    /// Counts a baton that has come to this server for this replica. The counts measure how hot the
    /// partition is.
    pub fn count_visit(&self) {
        self.visits.0.fetch_add(1, Ordering::Relaxed);
    }

    pub fn take_visits(&self) -> u32 {
        self.visits.0.swap(0, Ordering::Relaxed)
    }

    /// The end of the read lease. Until then, every write that is acknowledged anywhere has been
    /// applied here first. Check it before reading the index, against a time that is no earlier
    /// than the request.
    pub fn lease_until(&self) -> Moment {
        Moment::from_nanos(self.lease_until_nanos.load(Ordering::SeqCst))
    }

    /// Who can confirm the lease, in case this machine's clock has stood still. Take them after
    /// checking the lease, and before reading the index.
    pub fn grantors(&self) -> Arc<Grantors> {
        self.grantors.load().1.clone()
    }

    /// The same, as a search takes them.
    #[inline]
    pub fn inline_grantors(&self) -> InlineGrantors {
        self.grantors.load().0.clone()
    }

    /// Call this before [`Self::set_lease_until`].
    pub fn set_grantors(&self, grantors: Arc<Grantors>) {
        self.grantors.store(Arc::new((InlineGrantors::from(&*grantors), grantors)));
    }

    /// The partition's [fence](trellis_types::Fence). Ask after checking the lease.
    #[inline]
    pub fn fence(&self) -> u64 {
        self.fence.load(Ordering::SeqCst)
    }

    pub fn set_fence(&self, version: u64) {
        self.fence.store(version, Ordering::SeqCst);
    }

    /// Whether a search that began by `now` may read the index.
    pub fn is_searchable(&self, now: Moment) -> bool {
        let doubted_until = Moment::from_nanos(self.doubted_until_nanos.load(Ordering::SeqCst));
        now.max(doubted_until) < self.lease_until() && !self.is_withheld.load(Ordering::SeqCst)
    }

    /// Keeps searches out until the replica has a lease that ends after `until`.
    pub fn doubt_lease(&self, until: Moment) {
        self.doubted_until_nanos.fetch_max(until.as_nanos(), Ordering::SeqCst);
    }

    /// Until it has, no search can have read the index.
    pub fn has_had_lease(&self) -> bool {
        self.has_had_lease.load(Ordering::SeqCst)
    }

    /// Keeps searches out, whatever the lease, while the index may contradict other partitions.
    pub fn set_withheld(&self, is_withheld: bool) {
        self.is_withheld.store(is_withheld, Ordering::SeqCst);
    }

    /// Extends the lease or, with an earlier moment, gives it up.
    pub fn set_lease_until(&self, until: Moment) {
        self.has_had_lease.fetch_or(until > Moment::ZERO, Ordering::SeqCst);
        self.lease_until_nanos.store(until.as_nanos(), Ordering::SeqCst);
    }
}
