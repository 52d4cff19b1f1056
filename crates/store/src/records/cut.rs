//! What a backup takes from a replica: its live records at one moment, and those that it removed just
//! before.
//!
//! A point that changes partition is stored in the new one before it leaves the old. So if every
//! partition is watched before any is cut, each point is in some cut, however often it moves.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use trellis_types::{Address, PointKey};

use super::{Located, RecordCursor, RecordHandle, Records, WholeRecord};
use crate::{Result, SharedIndex, VectorIndex};

/// Where a replica leaves the records that it removes, for each watch that is open.
#[derive(Clone, Default)]
pub(super) struct Watchers(Arc<Mutex<Vec<Weak<Removals>>>>);

type Removals = Mutex<Vec<Removed>>;

enum Removed {
    Memory(WholeRecord),
    Disk(RecordHandle),
}

/// Keeps the records that a replica removes, until it is cut or dropped.
pub struct Watch {
    index: Arc<SharedIndex>,
    removals: Arc<Removals>,
}

/// Records that stay readable, whatever the replica does. It keeps their files open.
pub struct Cut {
    records: Records,
    places: Vec<u32>,
    removed: Vec<Removed>,
}

/// A record of a cut. Its vector and its payload are in their stored forms.
#[derive(Clone, Copy)]
pub struct CutRecord<'a> {
    pub id: PointKey,
    pub revision: u64,
    /// The vector, and then the payload.
    pub body: &'a [u8],
}

impl VectorIndex {
    /// Call this before a live vertex becomes a tombstone, under the same lock.
    pub fn note_removal(&self, address: Address) {
        self.records.watchers.0.lock().retain(|watcher| {
            let Some(removals) = watcher.upgrade() else { return false };
            removals.lock().extend(self.locate(address).map(|located| match located {
                Located::Disk(handle) => Removed::Disk(handle),
                tail => Removed::Memory(tail.read_whole().expect("the tail is in RAM")),
            }));
            true
        });
    }
}

impl Watch {
    pub fn new(index: Arc<SharedIndex>) -> Self {
        let removals = Arc::default();
        index.read().records.watchers.0.lock().push(Arc::downgrade(&removals));
        Self { index, removals }
    }

    pub fn cut(self) -> Cut {
        let index = self.index.read();
        let (records, removed) =
            (index.records.clone(), std::mem::take(&mut *self.removals.lock()));
        let slabs = Vec::from_iter(index.graph.all_slabs().cloned());
        let live = index.graph.counts().live();
        drop(index);
        // A slab that changes while it is held has to be copied, so each is let go at once.
        let mut places = Vec::with_capacity(live);
        for slab in slabs {
            let slots = (0..slab.slots()).filter(|&slot| slab.state(slot).is_live());
            places.extend(slots.map(|slot| slab.place(slot)));
        }
        Cut { records, places, removed }
    }
}

impl Cut {
    pub fn rows(&self) -> u64 {
        (self.places.len() + self.removed.len()) as u64
    }

    pub fn reader(&self) -> CutReader<'_> {
        CutReader {
            cursor: RecordCursor::new(&self.records),
            places: self.places.iter(),
            removed: self.removed.iter(),
            body: Vec::new(),
        }
    }
}

/// Reads each segment front to back, blocking and bypassing the cache.
pub struct CutReader<'a> {
    cursor: RecordCursor<'a>,
    places: std::slice::Iter<'a, u32>,
    removed: std::slice::Iter<'a, Removed>,
    body: Vec<u8>,
}

impl CutReader<'_> {
    pub fn read(&mut self) -> Result<Option<CutRecord<'_>>> {
        let body = &mut self.body;
        body.clear();
        if let Some(&place) = self.places.next() {
            let record = self.cursor.record(place)?;
            let (id, revision) = (record.id, record.revision);
            body.extend(record.vector);
            if record.payload_len() > 0 {
                body.extend(self.cursor.payload(place)?);
            }
            return Ok(Some(CutRecord { id, revision, body }));
        }
        let WholeRecord { id, revision, vector, payload, .. } = match self.removed.next() {
            Some(Removed::Memory(record)) => record.clone(),
            Some(Removed::Disk(handle)) => handle.read_whole()?,
            None => return Ok(None),
        };
        body.extend(vector.iter().chain(&payload));
        Ok(Some(CutRecord { id, revision, body }))
    }
}
