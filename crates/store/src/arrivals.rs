//! Tells a search's scan which vertices a replica stored while the scan ran.
//!
//! A move stores the new vertex, lets that settle, and only then removes the old. So if a scan found a vertex gone,
//! the next one had arrived by the time that all replicas had been scanned. These records are kept only in RAM.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use trellis_types::{Address, PartitionId, PointKey};

/// A watch gives up once its arrivals take this much.
const MOST_WATCHED_BYTES: usize = 8 << 20;
/// More reassignments to one partition than are ever under way at once.
const KEPT_REASSIGNMENTS: usize = 4096;

/// An id, and the vertex that it is leaving.
pub type Move = (PointKey, Address);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub id: PointKey,
    pub address: Address,
    pub replaces: Option<Address>,
    /// In its stored form. It is left out if the id is new.
    pub payload: Bytes,
}

/// A move that changes nothing but the vertex, with the directory that made it and the version that it gave.
#[derive(Clone, Copy)]
pub struct Reassignment {
    pub moved: Move,
    pub directory: PartitionId,
    pub version: u64,
}

#[derive(Default)]
pub struct Arrivals(Mutex<State>);

#[derive(Default)]
struct State {
    watches: Vec<Weak<ArrivalWatch>>,
    /// Unlike an overwrite, a reassignment leaves no provisional mark to show that its old vertex may remain.
    reassigned: VecDeque<Reassignment>,
}

/// Collects arrivals for as long as it exists.
#[derive(Default)]
pub struct ArrivalWatch(Mutex<(Vec<Arrival>, usize)>);

impl Arrivals {
    /// Call this before any search can see the vertex.
    pub fn note(&self, mut arrival: Arrival, reassignment: Option<Reassignment>) {
        let State { watches, reassigned } = &mut *self.0.lock();
        if reassignment.is_some() && reassigned.len() == KEPT_REASSIGNMENTS {
            reassigned.pop_front();
        }
        reassigned.extend(reassignment);
        if arrival.replaces.is_none() {
            arrival.payload = Bytes::new();
        }
        watches.retain(|watch| watch.upgrade().inspect(|watch| watch.note(&arrival)).is_some());
    }

    pub fn watch(&self) -> Arc<ArrivalWatch> {
        let (watch, watches) = (Arc::default(), &mut self.0.lock().watches);
        watches.retain(|earlier| earlier.strong_count() > 0);
        watches.push(Arc::downgrade(&watch));
        watch
    }

    /// The moves of those of the latest reassignments to this replica that are wanted.
    pub fn reassigned(&self, is_wanted: impl Fn(&Reassignment) -> bool) -> Vec<Move> {
        self.0.lock().reassigned.iter().filter(|it| is_wanted(it)).map(|it| it.moved).collect()
    }

    /// Call this once no reassignment is under way.
    pub fn forget_reassignments(&self) {
        self.0.lock().reassigned = VecDeque::new();
    }
}

impl ArrivalWatch {
    fn note(&self, arrival: &Arrival) {
        let (arrivals, bytes) = &mut *self.0.lock();
        *bytes += size_of::<Arrival>() + arrival.payload.len();
        match *bytes {
            ..=MOST_WATCHED_BYTES => arrivals.push(arrival.clone()),
            _ => *arrivals = Vec::new(),
        }
    }

    /// The arrivals so far, or `None` if there were too many to keep.
    pub fn take(&self) -> Option<Vec<Arrival>> {
        let (arrivals, bytes) = &mut *self.0.lock();
        (*bytes <= MOST_WATCHED_BYTES).then(|| std::mem::take(arrivals))
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;

    fn arrival(id: u64, old: u32) -> Arrival {
        let at = |slot| Address { cell: CellId(0), slot };
        let payload = Bytes::from_static(&[0; 1 << 16]);
        Arrival { id: id.into(), address: at(old + 1), replaces: Some(at(old)), payload }
    }

    #[test]
    fn a_watch_has_all_later_arrivals_or_says_that_it_lacks_some() {
        let arrivals = Arrivals::default();
        arrivals.note(arrival(1, 0), None);
        let watch = arrivals.watch();
        arrivals.note(arrival(2, 2), None);
        assert_eq!(watch.take(), Some(vec![arrival(2, 2)]));
        (0..128).for_each(|_| arrivals.note(arrival(3, 4), None));
        assert_eq!(watch.take(), None);
    }
}
