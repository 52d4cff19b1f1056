//! One replica's searchable state, and how it is shared with the search threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use serde::{Deserialize, Serialize};
use trellis_graph::Graph;
use trellis_types::{Address, Moment, Schema};

use crate::checkpoint::SavedLayers;
use crate::{ForwardingPointers, Gate, Located, NoGate, Records};

/// A clone is cheap, and is not affected by later changes.
#[derive(Clone)]
pub struct Index {
    pub graph: Graph,
    pub records: Records,
    /// Vectors may have left these cells for their homes in this generation, and in no later one.
    pub generation: u32,
    /// No vertex has been dropped after this index of the partition's log.
    pub last_drop: u64,
    pub(crate) saved: SavedLayers,
}

impl Index {
    /// An index over a graph that has no vertices yet.
    pub fn new(schema: Schema, mut graph: Graph) -> Self {
        graph.turn_journal();
        Self {
            graph,
            records: Records::new(schema),
            generation: 0,
            last_drop: 0,
            saved: SavedLayers::default(),
        }
    }

    /// Finds the record of the vertex at `address`, if that is live.
    pub fn locate(&self, address: Address) -> Option<Located<'_>> {
        let (slab, index) = self.graph.find(address)?;
        slab.state(index).is_live().then(|| self.records.locate(slab.place(index)))?
    }

    /// All RAM but cached blocks. It visits every slab.
    pub fn memory_bytes(&self) -> usize {
        self.graph.memory_bytes() + self.journal_bytes() + self.records.memory_bytes()
    }
}

/// An id's new vector, which no search may return while another could still return the old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    pub version: u64,
    /// Of the new vector's point.
    pub fingerprint: u16,
    /// The vertex of the old vector.
    pub replaces: Address,
}

/// Search threads read the index. Only the control thread writes it, and only briefly.
pub struct SharedIndex {
    index: RwLock<Index>,
    gate: Arc<dyn Gate>,
    lease_until_nanos: AtomicU64,
    settled: AtomicU64,
    leads: AtomicBool,
    turns: AtomicU32,
    /// By id. It is mostly empty, and searches can tell so without taking a lock.
    provisional: RwLock<BTreeMap<u64, Provisional>>,
    has_provisional: AtomicBool,
    pub forwarding_pointers: ForwardingPointers,
}

impl SharedIndex {
    /// It starts with no lease.
    pub fn new(index: Index) -> Self {
        Self {
            forwarding_pointers: ForwardingPointers::new(index.graph.dim()),
            index: RwLock::new(index),
            gate: Arc::new(NoGate),
            lease_until_nanos: AtomicU64::new(0),
            settled: AtomicU64::new(0),
            leads: AtomicBool::new(false),
            turns: AtomicU32::new(0),
            provisional: RwLock::default(),
            has_provisional: AtomicBool::new(false),
        }
    }

    /// Puts the index behind the gate that its server's walks go through.
    pub fn behind(self, gate: Arc<dyn Gate>) -> Self {
        Self { gate, ..self }
    }

    /// A thread that already holds a guard of this index must not take another.
    pub fn read(&self) -> RwLockReadGuard<'_, Index> {
        self.index.read()
    }

    /// Closes the gate, and leaves it to the caller to open it after the last change.
    pub fn write(&self) -> RwLockWriteGuard<'_, Index> {
        self.gate.close();
        self.index.write()
    }

    /// For the thread that writes, before anything slow that walks need not wait for.
    pub fn open_gate(&self) {
        self.gate.ease();
    }

    /// Marks an id's vertex before it is inserted, or with `None` confirms it. A confirmed vertex
    /// stays so, and a search may therefore ask at any time after it has seen one.
    pub fn set_provisional(&self, id: u64, mark: Option<Provisional>) {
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

    pub fn provisional(&self, id: u64, version: u64) -> Option<Provisional> {
        self.provisional.read().get(&id).copied().filter(|mark| mark.version == version)
    }

    /// No replica will ever again answer a search without the log up to here. The leader finds
    /// out first.
    pub fn settled(&self) -> u64 {
        self.settled.load(Ordering::SeqCst)
    }

    pub fn raise_settled(&self, index: u64) {
        self.settled.fetch_max(index, Ordering::SeqCst);
    }

    /// Whether this replica leads its partition. Searches wait there for an index to settle.
    pub fn leads(&self) -> bool {
        self.leads.load(Ordering::Relaxed)
    }

    pub fn set_leads(&self, leads: bool) {
        self.leads.store(leads, Ordering::Relaxed);
    }

    /// Notes that a baton has come to this server for the sake of this replica.
    pub fn count_turn(&self) {
        self.turns.fetch_add(1, Ordering::Relaxed);
    }

    pub fn take_turns(&self) -> u32 {
        self.turns.swap(0, Ordering::Relaxed)
    }

    /// Until this moment, every write that is acknowledged anywhere has been applied here first.
    /// Check it before reading the index, against a time that is no earlier than the request.
    pub fn lease_until(&self) -> Moment {
        Moment::from_nanos(self.lease_until_nanos.load(Ordering::SeqCst))
    }

    /// Extends the lease or, with an earlier moment, gives it up.
    pub fn set_lease_until(&self, until: Moment) {
        self.lease_until_nanos.store(until.as_nanos(), Ordering::SeqCst);
    }
}
