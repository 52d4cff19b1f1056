//! The order in which a search thread does the work that is ready.
//!
//! Each API key has a *flow* for each class of work, in which the most urgent piece is first. The
//! flows that have work share the thread's time, by start-time fair queueing. So a flow waits long
//! only if it asks for more than its share, and an idle thread gives all of its time to any.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_types::Moment;

use crate::schedule::shares::KeyTag;

/// A piece is charged no more than this. If it took longer, the thread was kept from running.
const LONGEST_PIECE: Duration = Duration::from_millis(2);

/// A kind of work. Of two flows that have had the same time, the earlier class goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// The beginning of a visit for a client, which is usually all of it.
    Quick,
    /// The later slices of a client's walk.
    LongWalk,
    /// The later batches of a client's search that reads very many records.
    LongRead,
    Shadow,
}

impl Class {
    /// Whether a piece of this class may take milliseconds.
    pub fn is_long(self) -> bool {
        self != Self::Quick
    }

    /// A flow of this class gets this many times less of a busy thread than a client's does.
    fn stinting(self) -> u32 {
        match self {
            Self::Quick | Self::LongWalk | Self::LongRead => 1,
            Self::Shadow => 32,
        }
    }
}

pub(crate) type Flow = (Class, KeyTag);
/// When a piece should run, and the number of its visit.
pub(crate) type Piece = (Moment, u64);

#[derive(Default)]
pub(crate) struct FairQueue {
    flows: BTreeMap<Flow, FlowState>,
    /// How many long pieces are being run elsewhere, and the most that may be.
    pub long_running: usize,
    pub max_long: Option<usize>,
    /// How much time the flow that was served last had had by then.
    level: Duration,
}

#[derive(Default)]
struct FlowState {
    pieces: BTreeSet<Piece>,
    /// The time that it has had. A flow saves up none while it is empty.
    served: Duration,
}

impl FairQueue {
    pub fn push(&mut self, flow: Flow, piece: Piece) {
        let flow = self.flows.entry(flow).or_default();
        flow.served = flow.served.max(self.level);
        flow.pieces.insert(piece);
    }

    pub fn remove(&mut self, flow: Flow, piece: Piece) {
        self.flows.entry(flow).and_modify(|flow| _ = flow.pieces.remove(&piece));
    }

    pub fn next_flow(&self) -> Option<Flow> {
        let is_full = self.max_long.is_some_and(|max| self.long_running >= max);
        let waiting = self.flows.iter().filter(|(_, flow)| !flow.pieces.is_empty());
        let waiting = waiting.filter(|((class, _), _)| !(is_full && class.is_long()));
        waiting.min_by_key(|(_, flow)| flow.served).map(|(&id, _)| id)
    }

    /// Chooses the next piece, and leaves it to be removed. Call [`Self::charge`] when it is done.
    pub fn choose(&mut self) -> Option<Piece> {
        let id = self.next_flow()?;
        let flow = self.flows.get_mut(&id)?;
        self.level = self.level.max(flow.served);
        // Work that may come back for ever must take turns, even by a clock that sees it take no time.
        if id.0 != Class::Quick {
            flow.served += Duration::from_nanos(1) * id.0.stinting();
        }
        flow.pieces.first().copied()
    }

    pub fn charge(&mut self, flow: Flow, took: Duration) {
        self.flows.entry(flow).or_default().served += took.min(LONGEST_PIECE) * flow.0.stinting();
    }

    pub fn len_of(&self, flow: Flow) -> usize {
        self.flows.get(&flow).map_or(0, |flow| flow.pieces.len())
    }

    /// A flow's pieces, the most urgent first.
    pub fn of(&self, flow: Flow) -> impl Iterator<Item = Piece> {
        self.flows.get(&flow).into_iter().flat_map(|flow| flow.pieces.iter().copied())
    }

    /// The most urgent piece of each key that has work of a class.
    pub fn heads(&self, class: Class) -> impl Iterator<Item = (KeyTag, Piece)> {
        let flows = self.flows.range((class, KeyTag(0))..=(class, KeyTag(u16::MAX)));
        flows.filter_map(|(&(_, key), flow)| Some((key, *flow.pieces.first()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOD: Flow = (Class::Quick, KeyTag(1));
    /// The flood's pieces have this number or more.
    const FIRST_OF_FLOOD: u64 = 1000;

    fn flooded() -> FairQueue {
        let mut queue = FairQueue::default();
        (FIRST_OF_FLOOD..3000).for_each(|number| queue.push(FLOOD, (Moment::ZERO, number)));
        queue
    }

    /// Serves so many pieces, of which the flood's take 1 ms. Returns the others.
    fn serve(queue: &mut FairQueue, count: usize, others_take_us: u64) -> Vec<u64> {
        let mut served = Vec::new();
        for _ in 0..count {
            let (flow, piece) = (queue.next_flow().unwrap(), queue.choose().unwrap());
            queue.remove(flow, piece);
            let is_other = piece.1 < FIRST_OF_FLOOD;
            queue.charge(flow, Duration::from_micros(if is_other { others_take_us } else { 1000 }));
            served.extend(is_other.then_some(piece.1));
        }
        served
    }

    #[test]
    fn keys_get_equal_time_however_urgent_and_costly_the_walks_of_one_are() {
        let mut queue = flooded();
        serve(&mut queue, 500, 100);
        for number in (100..200).rev() {
            queue.push((Class::Quick, KeyTag(2)), (Moment::from_nanos(number), number));
        }
        assert_eq!(serve(&mut queue, 10, 100), Vec::from_iter(100..110));
        assert_eq!(serve(&mut queue, 44, 100).len(), 40, "it saved up nothing while it was idle");
    }

    #[test]
    fn each_class_has_its_share_of_a_busy_thread() {
        let served_beside_the_flood = |class| {
            let mut queue = flooded();
            (0..FIRST_OF_FLOOD).for_each(|n| queue.push((class, FLOOD.1), (Moment::ZERO, n)));
            serve(&mut queue, 66, 1000).len()
        };
        let classes = [Class::LongWalk, Class::LongRead, Class::Shadow];
        assert_eq!(classes.map(served_beside_the_flood), [33, 33, 2]);
    }

    #[test]
    fn a_patient_search_waits_for_no_batch_of_the_searches_that_sift() {
        let mut queue = FairQueue::default();
        (1000..1100).for_each(|n| queue.push((Class::LongRead, FLOOD.1), (Moment::ZERO, n)));
        serve(&mut queue, 10, 100);
        queue.push(FLOOD, (Moment::NEVER, 7));
        assert_eq!(serve(&mut queue, 1, 100), [7]);
    }
}
