//! The queue of the walks that wait for a search thread.
//!
//! Each API key has a lane, in which the walk that can least afford to wait is first. The lanes that
//! have walks get equal shares of the thread's time, by start-time fair queueing. So a key's wait,
//! by which its searches are shed, is long only if it asks for more than its share.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_search::{KeyTag, has_room};
use trellis_types::Moment;

use super::quota::QueueQuota;

/// A walk is charged no more than this. If it took longer, the thread was kept from running.
const LONGEST_WALK: Duration = Duration::from_millis(2);
/// The longest that sockets wait so that a key's walks need not.
const LONGEST_TURN: Duration = Duration::from_millis(4);
/// A walk overtakes no more batons that sift than this. More are an overload, in which new searches
/// have to wait so that some are shed.
const MAX_OVERTAKEN: usize = 3;

pub(super) struct WalkQueue<T> {
    lanes: BTreeMap<KeyTag, Lane<T>>,
    len: usize,
    enqueued: u64,
    quota: QueueQuota,
    /// How much time the lane that was served last had had by then.
    level: Duration,
}

struct Lane<T> {
    /// By the latest time at which each can afford to start.
    walks: BTreeMap<(Moment, u64), Queued<T>>,
    bytes: usize,
    /// The time that it has had. A lane saves up none while it is empty.
    served: Duration,
    has_just_sifted: bool,
}

impl<T> Lane<T> {
    /// A search that sifts comes back after every batch, as urgent as before. So another walk goes
    /// between two batches, or it would wait for all of them.
    fn pop(&mut self) -> Option<Queued<T>> {
        let first = self.walks.first_key_value()?;
        let mut near = self.walks.iter().take(1 + MAX_OVERTAKEN);
        let other = near.find(|(_, walk)| !(walk.sifts && self.has_just_sifted));
        let place = *other.unwrap_or(first).0;
        self.walks.remove(&place).inspect(|walk| self.has_just_sifted = walk.sifts)
    }
}

pub(super) struct Queued<T> {
    pub event: T,
    /// Its size, if it came from another thread.
    pub bytes: usize,
    pub sifts: bool,
}

impl<T> WalkQueue<T> {
    pub fn new(quota: QueueQuota) -> Self {
        Self { lanes: BTreeMap::new(), len: 0, enqueued: 0, quota, level: Duration::ZERO }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether `key` may add a walk, if the queue is to hold about `limit`.
    pub fn has_room(&self, key: KeyTag, limit: usize) -> bool {
        let holds = |much| self.lanes.get(&key).is_some_and(|lane| lane.walks.len() >= much);
        has_room(self.len, limit, holds)
    }

    /// Adds a walk that should start by `due`, or drops it if there is no room for its bytes.
    pub fn push(&mut self, key: KeyTag, due: Moment, walk: Queued<T>) {
        let empty = || Lane {
            walks: BTreeMap::new(),
            bytes: 0,
            served: self.level,
            has_just_sifted: false,
        };
        let lane = self.lanes.entry(key).or_insert_with(empty);
        if self.quota.admit_beside(walk.bytes, lane.bytes) {
            lane.served = lane.served.max(self.level);
            lane.bytes += walk.bytes;
            (self.len, self.enqueued) = (self.len + 1, self.enqueued + 1);
            lane.walks.insert((due, self.enqueued), walk);
        }
    }

    /// Takes the next walk. Call [`Self::charge`] when it is done.
    pub fn pop(&mut self) -> Option<(KeyTag, T)> {
        self.lanes.retain(|_, lane| !lane.walks.is_empty() || lane.served > self.level);
        let waiting = self.lanes.iter_mut().filter(|(_, lane)| !lane.walks.is_empty());
        let (&key, lane) = waiting.min_by_key(|(_, lane)| lane.served)?;
        let walk = lane.pop()?;
        lane.bytes -= walk.bytes;
        self.quota.release(walk.bytes);
        (self.len, self.level) = (self.len - 1, lane.served);
        Some((key, walk.event))
    }

    pub fn charge(&mut self, key: KeyTag, took: Duration) {
        self.lanes.entry(key).and_modify(|lane| lane.served += took.min(LONGEST_WALK));
    }

    /// How long the driver's turn may last, if the thread's sockets have just taken `away`. That may
    /// have been for one key's flood. So while several keys wait, their walks get as long.
    pub fn turn(&self, usual: Duration, away: Duration) -> Duration {
        if self.heads().nth(1).is_some() { away.clamp(usual, LONGEST_TURN) } else { usual }
    }

    /// The first walk of each lane.
    pub fn heads(&self) -> impl Iterator<Item = &T> {
        self.lanes.values().filter_map(|lane| Some(&lane.walks.first_key_value()?.1.event))
    }
}

/// How many reads each key has waiting for one thread's disk.
#[derive(Default)]
pub(super) struct DiskShares(BTreeMap<KeyTag, usize>);

impl DiskShares {
    /// Counts a read, and returns whether it goes ahead of the others. It does if its key has under
    /// half of an equal share of them.
    pub fn begin(&mut self, key: KeyTag) -> bool {
        *self.0.entry(key).or_default() += 1;
        2 * self.0[&key] * self.0.len() < self.0.values().sum()
    }

    pub fn end(&mut self, key: KeyTag) {
        let reads = self.0.get_mut(&key).expect("its read has begun");
        *reads -= 1;
        if *reads == 0 {
            self.0.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOD: KeyTag = KeyTag(1);
    const MODEST: KeyTag = KeyTag(2);

    fn queue() -> WalkQueue<u64> {
        WalkQueue::new(QueueQuota::new(256 << 20, 2))
    }

    fn push(queue: &mut WalkQueue<u64>, key: KeyTag, due_ms: u64, bytes: usize) {
        let due = Moment::ZERO + Duration::from_millis(due_ms);
        queue.push(key, due, Queued { event: due_ms, bytes, sifts: false });
    }

    /// Serves so many walks, of which the flood's take ten times as long. Returns the other key's.
    fn serve(queue: &mut WalkQueue<u64>, count: usize) -> Vec<u64> {
        let mut served = Vec::new();
        for _ in 0..count {
            let (key, event) = queue.pop().unwrap();
            queue.charge(key, Duration::from_micros(if key == FLOOD { 1000 } else { 100 }));
            served.extend((key == MODEST).then_some(event));
        }
        served
    }

    #[test]
    fn keys_get_equal_time_however_urgent_and_costly_the_walks_of_one_are() {
        let mut queue = queue();
        (0..1000).for_each(|_| push(&mut queue, FLOOD, 0, 0));
        serve(&mut queue, 500);
        (100..200).rev().for_each(|due_ms| push(&mut queue, MODEST, due_ms, 0));
        assert_eq!(serve(&mut queue, 10), Vec::from_iter(100..110));
        assert_eq!(serve(&mut queue, 44).len(), 40, "it saved up nothing while it was idle");
    }

    #[test]
    fn a_turn_makes_up_for_the_time_of_the_sockets_only_while_several_keys_wait() {
        let (mut queue, ms) = (queue(), Duration::from_millis);
        (0..10).for_each(|_| push(&mut queue, FLOOD, 0, 0));
        assert_eq!(queue.turn(ms(1), ms(3)), ms(1));
        push(&mut queue, MODEST, 0, 0);
        assert_eq!([0, 3, 30].map(|away| queue.turn(ms(1), ms(away))), [1, 3, 4].map(ms));
    }

    #[test]
    fn a_key_that_fills_the_queue_leaves_room_for_another() {
        let mut queue = queue();
        (0..1000).for_each(|_| push(&mut queue, FLOOD, 0, 16 << 10));
        assert_eq!(queue.len(), 256);
        assert!(!queue.has_room(FLOOD, 256) && queue.has_room(MODEST, 256));
        push(&mut queue, MODEST, 7, 16 << 10);
        assert_eq!(serve(&mut queue, 2), [7]);
    }

    #[test]
    fn a_patient_search_waits_for_one_batch_of_a_search_that_sifts_but_not_in_an_overload() {
        let batches_before_it = |sifting| {
            let mut queue = queue();
            let batch = || Queued { event: 0, bytes: 0, sifts: true };
            (0..sifting).for_each(|_| queue.push(MODEST, Moment::ZERO, batch()));
            push(&mut queue, MODEST, 400, 0);
            let is_batch = |_: &u32| {
                let served = serve(&mut queue, 1);
                queue.push(MODEST, Moment::ZERO, batch());
                served == [0]
            };
            (0..45).take_while(is_batch).count()
        };
        assert_eq!([1, 3, 4].map(batches_before_it), [1, 1, 45]);
    }

    #[test]
    fn the_reads_of_a_key_that_has_few_go_first() {
        let mut shares = DiskShares::default();
        assert!((0..300).all(|_| !shares.begin(FLOOD)));
        assert_eq!((0..300).filter(|_| shares.begin(MODEST)).count(), 99);
        (0..300).for_each(|_| shares.end(FLOOD));
        assert!(!shares.begin(MODEST));
    }
}
