//! Tells a scan of matches which ids a replica's directory wrote while the scan ran. Only those can have
//! been in two partitions, or in none, as the partitions were looked at one after another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use trellis_types::{Address, PointKey};

/// A watch gives up after this many writes.
const MOST_WATCHED: usize = 1 << 15;

/// A write that has finished, with its id's vertex before and after.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FinishedWrite {
    pub id: PointKey,
    pub old: Option<Address>,
    pub new: Option<Address>,
}

/// How much of its log a replica had applied, and how much it had, when its lease was last renewed.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogSpan {
    pub applied: u64,
    pub last: u64,
    /// Only a voter's log is sure to have a write's intent before the write's first step is sent.
    pub votes: bool,
}

#[derive(Default)]
pub struct DirectoryWrites(Mutex<State>);

#[derive(Default)]
struct State {
    /// The ids whose writes have begun and not finished, each with the vertex that it had before.
    unfinished: BTreeMap<PointKey, Option<Address>>,
    watches: Vec<Weak<WriteWatch>>,
    log: LogSpan,
    last_version: u64,
}

/// Collects writes for as long as it exists.
#[derive(Default)]
pub struct WriteWatch(Mutex<Watched>);

#[derive(Default)]
struct Watched {
    inherited: Vec<(PointKey, Address)>,
    finished: Vec<FinishedWrite>,
    awaited: BTreeSet<PointKey>,
}

impl DirectoryWrites {
    pub fn begin(&self, id: PointKey, old: Option<Address>) {
        self.0.lock().unfinished.insert(id, old);
    }

    pub fn finish(&self, write: FinishedWrite) {
        let mut state = self.0.lock();
        state.unfinished.remove(&write.id);
        state.watches.retain(|watch| watch.upgrade().inspect(|watch| watch.note(write)).is_some());
    }

    /// Call this after [beginning](Self::begin) the write that has that version.
    pub fn set_last_version(&self, version: u64) {
        self.0.lock().last_version = version;
    }

    /// Every write with this version or a lower one has begun here. Ask before making a watch.
    pub fn last_version(&self) -> u64 {
        self.0.lock().last_version
    }

    pub fn set_log(&self, log: LogSpan) {
        self.0.lock().log = log;
    }

    pub fn log(&self) -> LogSpan {
        self.0.lock().log
    }

    pub fn watch(&self) -> Arc<WriteWatch> {
        let State { unfinished, watches, .. } = &mut *self.0.lock();
        let inherited = unfinished.iter().filter_map(|(&id, &old)| Some((id, old?))).collect();
        let watch = Arc::new(WriteWatch(Mutex::new(Watched { inherited, ..Watched::default() })));
        watches.retain(|earlier| earlier.strong_count() > 0);
        watches.push(Arc::downgrade(&watch));
        watch
    }

    /// Makes `watch` [wait](WriteWatch::is_waiting) for the writes that are under way, and returns their ids.
    pub fn await_unfinished(&self, watch: &WriteWatch) -> BTreeSet<PointKey> {
        let state = self.0.lock();
        let ids = BTreeSet::from_iter(state.unfinished.keys().copied());
        watch.0.lock().awaited = ids.clone();
        ids
    }
}

impl WriteWatch {
    fn note(&self, write: FinishedWrite) {
        let mut watched = self.0.lock();
        watched.awaited.remove(&write.id);
        // A change of payload leaves the vertex where it is.
        if write.old != write.new && watched.finished.len() <= MOST_WATCHED {
            watched.finished.push(write);
        }
    }

    /// The old vertices of the writes that were under way when it began. They may have been removed long before, and
    /// their slots used again.
    pub fn inherited(&self) -> Vec<(PointKey, Address)> {
        self.0.lock().inherited.clone()
    }

    pub fn is_waiting(&self) -> bool {
        !self.0.lock().awaited.is_empty()
    }

    /// The writes of the ids that have lost a vertex, or `None` if there were too many to keep. An id that
    /// was only inserted has had one vertex all along.
    pub fn moves(&self) -> Option<Vec<FinishedWrite>> {
        let mut writes = self.0.lock().finished.clone();
        let moved = BTreeSet::from_iter(writes.iter().filter_map(|at| at.old.and(Some(at.id))));
        let is_whole = writes.len() <= MOST_WATCHED;
        writes.retain(|write| moved.contains(&write.id));
        is_whole.then_some(writes)
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;

    fn write(id: u64, old: Option<u32>, new: Option<u32>) -> FinishedWrite {
        let address = |slot| Address { cell: CellId(0), slot };
        FinishedWrite { id: id.into(), old: old.map(address), new: new.map(address) }
    }

    #[test]
    fn a_watch_has_every_vertex_of_an_id_that_moved_and_waits_only_for_writes_that_had_begun() {
        let writes = DirectoryWrites::default();
        writes.finish(write(1, Some(0), Some(1)));
        let watch = writes.watch();
        let moves = [write(2, Some(2), None), write(2, None, Some(3)), write(5, Some(6), Some(7))];
        let others = [write(3, None, Some(4)), write(4, Some(5), Some(5))];
        others.iter().chain(&moves[..2]).for_each(|&write| writes.finish(write));
        writes.begin(5.into(), None);
        assert_eq!(writes.await_unfinished(&watch), [5.into()].into());
        writes.begin(6.into(), None);
        assert!(watch.is_waiting());
        writes.finish(moves[2]);
        assert_eq!((watch.is_waiting(), watch.moves()), (false, Some(moves.to_vec())));
        (0..MOST_WATCHED).for_each(|_| writes.finish(moves[2]));
        assert_eq!(watch.moves(), None);
    }
}
