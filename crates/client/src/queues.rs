//! The searches that a client has for one server, and when they are sent. There is no I/O here.
//!
//! A packet costs both ends more than the searches in it do, so a busy client gathers a batch. It
//! lets searches linger only while more of its searches are at the server than are waiting here. So
//! a lone search waits for nothing, and a closed loop keeps the server supplied.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;
use trellis_api::proto::{AnswerBatch, SearchBatch, TaggedSearch};
use trellis_api::{Error, ErrorCode, Result, SearchReply};

/// How long a batch may gather. Tokio's timer adds up to a millisecond.
const LINGER: Duration = Duration::from_millis(1);
/// A search with less time left is sent at once.
const LEAST_TIME_TO_LINGER: Duration = LINGER.saturating_mul(30);
/// A larger batch would save little more, and would queue at one of the server's threads.
const MAX_LINGERING: usize = 16;
const MAX_UNSENT: usize = 16_384;
const MAX_BATCH_SEARCHES: usize = 1024;
/// A batch is full once its vectors take this many bytes.
const MAX_BATCH_BYTES: usize = 256 << 10;

/// A search, in a form that can be sent to any server.
#[derive(Clone)]
pub struct Query {
    pub collection: Arc<str>,
    /// Its tag and its time left are set as it is sent.
    pub search: TaggedSearch,
    /// When the server must be done for its answer to arrive in time.
    pub answer_by: Instant,
}

/// How a search on one server ended.
pub enum SearchEnding {
    Answered(Result<SearchReply>),
    /// The connection broke, or could not be made.
    Lost(Error),
}

/// What a stream should do next.
pub enum Next {
    Send(SearchBatch),
    /// Wait until woken, or until this time.
    Wait(Option<Instant>),
}

/// One queue for each stream to the server. New searches all join one, until its batch is released.
pub struct Queues {
    queues: Vec<Queue>,
    filling: usize,
    turn: usize,
    /// How many searches linger in the filling queue, and until when.
    lingering: Option<(usize, Instant)>,
    /// The searches of all queues that await an answer, sent or not.
    unanswered: usize,
    last_tag: u64,
    /// A stream that has something new to do, for the caller to wake once it holds no lock.
    to_wake: Option<Waker>,
}

#[derive(Default)]
struct Queue {
    unsent: VecDeque<(u64, Query)>,
    waiting: FxHashMap<u64, oneshot::Sender<SearchEnding>>,
    sender: Option<Waker>,
}

impl Queues {
    pub fn new(streams: usize) -> Self {
        let queues = (0..streams).map(|_| Queue::default()).collect();
        let (filling, turn, lingering, unanswered, last_tag, to_wake) = Default::default();
        Self { queues, filling, turn, lingering, unanswered, last_tag, to_wake }
    }

    /// Queues a search, and returns its stream and its tag.
    pub fn push(
        &mut self,
        query: Query,
        reply: oneshot::Sender<SearchEnding>,
        now: Instant,
    ) -> (usize, u64) {
        if self.lingering.is_none() {
            self.choose_stream();
        }
        self.last_tag += 1;
        let (stream, tag) = (self.filling, self.last_tag);
        let queue = &mut self.queues[stream];
        if queue.unsent.len() >= MAX_UNSENT {
            let message = "the server is not reading its searches; send fewer";
            reply
                .send(SearchEnding::Answered(Err(Error::new(ErrorCode::Overloaded, message))))
                .ok();
            self.release();
            return (stream, tag);
        }
        let is_urgent = query.answer_by < now + LEAST_TIME_TO_LINGER;
        queue.unsent.push_back((tag, query));
        queue.waiting.insert(tag, reply);
        self.unanswered += 1;
        let (count, until) = self.lingering.unwrap_or((0, now + trellis_types::knobs::us(3, 1000)));
        self.lingering = Some((count + 1, until));
        if is_urgent || !self.may_linger(now) {
            self.release();
        } else if count == 0 {
            // The stream has to set its timer.
            self.to_wake = self.queues[stream].sender.take();
        }
        (stream, tag)
    }

    /// Picks the less busy of the next two streams, so that a stalled server thread is sent few new
    /// searches.
    fn choose_stream(&mut self) {
        self.turn = (self.turn + 1) % self.queues.len();
        let other = (self.turn + 1) % self.queues.len();
        let is_quieter = self.queues[other].waiting.len() < self.queues[self.turn].waiting.len();
        self.filling = if is_quieter { other } else { self.turn };
    }

    fn may_linger(&self, now: Instant) -> bool {
        self.lingering.is_some_and(|(count, until)| {
            now < until && count < trellis_types::knobs::k(17, 16) as usize && trellis_types::knobs::k(25, 2) as usize * count < self.unanswered
        })
    }

    fn release(&mut self) {
        if self.lingering.take().is_some() {
            self.to_wake = self.queues[self.filling].sender.take();
        }
    }

    /// The stream that the last call has given something to do, if any.
    pub fn take_waker(&mut self) -> Option<Waker> {
        self.to_wake.take()
    }

    pub fn next(&mut self, stream: usize, waker: &Waker, now: Instant) -> Next {
        if stream == self.filling && !self.may_linger(now) {
            self.lingering = None;
        }
        let queue = &mut self.queues[stream];
        // Searches that were released earlier take the lingering ones along.
        let held =
            self.lingering.filter(|&(n, _)| stream == self.filling && n == queue.unsent.len());
        if held.is_none() {
            self.lingering.take_if(|_| stream == self.filling);
            let batch = queue.take_batch(now);
            if !batch.searches.is_empty() {
                return Next::Send(batch);
            }
        }
        queue.sender = Some(waker.clone());
        Next::Wait(held.map(|(_, until)| until))
    }

    pub fn deliver(&mut self, stream: usize, batch: AnswerBatch, now: Instant) {
        for answer in batch.answers {
            if let Some(reply) = self.remove(stream, answer.tag) {
                reply.send(SearchEnding::Answered(answer.into_result())).ok();
            }
        }
        if !self.may_linger(now) {
            self.release();
        }
    }

    /// Stops waiting for a search's answer. If it is still unsent, it never will be.
    pub fn remove(&mut self, stream: usize, tag: u64) -> Option<oneshot::Sender<SearchEnding>> {
        self.queues[stream].waiting.remove(&tag).inspect(|_| self.unanswered -= 1)
    }

    /// Ends every search of a stream that has broken.
    pub fn fail(&mut self, stream: usize, error: &Error) {
        let Queue { waiting, sender, .. } = std::mem::take(&mut self.queues[stream]);
        self.unanswered -= waiting.len();
        self.lingering.take_if(|_| stream == self.filling);
        self.to_wake = sender;
        for reply in waiting.into_values() {
            reply.send(SearchEnding::Lost(error.clone())).ok();
        }
    }
}

impl Queue {
    /// Takes a batch from the front of the queue. All of its searches are of one collection, and
    /// abandoned searches are skipped.
    fn take_batch(&mut self, now: Instant) -> SearchBatch {
        let searches = Vec::with_capacity(self.unsent.len().min(MAX_BATCH_SEARCHES));
        let (mut batch, mut bytes) = (SearchBatch { searches, ..Default::default() }, 0);
        while let Some((tag, query)) = self.unsent.pop_front_if(|(_, query)| {
            let has_room = bytes < MAX_BATCH_BYTES && batch.searches.len() < MAX_BATCH_SEARCHES;
            batch.searches.is_empty() || (has_room && *query.collection == batch.collection)
        }) {
            if !self.waiting.contains_key(&tag) {
                continue;
            }
            let Query { collection, search, answer_by } = query;
            if batch.searches.is_empty() {
                batch.collection = (*collection).to_owned();
            }
            bytes += search.variable_bytes();
            let time_left_us = u32::try_from((answer_by - now).as_micros()).unwrap_or(u32::MAX);
            batch.searches.push(TaggedSearch { tag, time_left_us, ..search });
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use trellis_api::proto::TaggedAnswer;

    use super::*;

    const DEADLINE: Duration = Duration::from_millis(40);

    fn push(queues: &mut Queues, collection: &str, now: Instant, left: Duration) -> (usize, u64) {
        let (collection, search) = (collection.into(), TaggedSearch::default());
        queues.push(Query { collection, search, answer_by: now + left }, oneshot::channel().0, now)
    }

    fn sent(queues: &mut Queues, stream: usize, now: Instant) -> Vec<u64> {
        match queues.next(stream, Waker::noop(), now) {
            Next::Send(batch) => batch.searches.iter().map(|search| search.tag).collect(),
            Next::Wait(_) => Vec::new(),
        }
    }

    /// Queues whose searches 1 to 40 are at the server.
    fn busy(streams: usize, now: Instant) -> Queues {
        let mut queues = Queues::new(streams);
        for _ in 0..40 {
            let (stream, tag) = push(&mut queues, "x", now, Duration::ZERO);
            assert_eq!(sent(&mut queues, stream, now), [tag], "an urgent search lingered");
        }
        queues
    }

    #[test]
    fn one_or_two_searches_in_flight_never_linger() {
        let (mut queues, now) = (Queues::new(3), Instant::now());
        for _ in 0..2 {
            let (stream, tag) = push(&mut queues, "x", now, DEADLINE);
            assert_eq!(sent(&mut queues, stream, now), [tag]);
        }
    }

    #[test]
    fn a_busy_client_gathers_on_one_stream_until_its_time_is_up() {
        let now = Instant::now();
        let mut queues = busy(3, now);
        let [(stream, a), (_, b)] = [(); 2].map(|()| push(&mut queues, "x", now, DEADLINE));
        let next = queues.next(stream, Waker::noop(), now);
        assert!(matches!(next, Next::Wait(until) if until == Some(now + LINGER)));
        assert_eq!(sent(&mut queues, stream, now + LINGER), [a, b]);
        assert_ne!(push(&mut queues, "x", now + LINGER, DEADLINE).0, stream);
    }

    #[test]
    fn a_batch_leaves_early_once_it_is_full_or_the_server_has_run_out_of_work() {
        let now = Instant::now();
        let mut queues = busy(1, now);
        let full = [(); MAX_LINGERING].map(|()| push(&mut queues, "x", now, DEADLINE).1);
        assert_eq!(sent(&mut queues, 0, now), full);

        let (_, last) = push(&mut queues, "x", now, DEADLINE);
        assert!(sent(&mut queues, 0, now).is_empty());
        let answers = (1..last).map(|tag| TaggedAnswer::new(tag, Ok(Default::default()))).collect();
        queues.deliver(0, AnswerBatch { answers, ..Default::default() }, now);
        assert!(queues.take_waker().is_some());
        assert_eq!(sent(&mut queues, 0, now), [last]);
    }

    #[test]
    fn a_batch_holds_the_wanted_searches_of_one_collection() {
        let (mut queues, now) = (Queues::new(1), Instant::now());
        let [a, abandoned, b, other] =
            ["x", "x", "x", "y"].map(|name| push(&mut queues, name, now, Duration::ZERO).1);
        queues.remove(0, abandoned);

        let batches = [(); 2].map(|()| queues.queues[0].take_batch(now));
        let tags = |batch: &SearchBatch| Vec::from_iter(batch.searches.iter().map(|s| s.tag));
        assert_eq!((tags(&batches[0]), &*batches[0].collection), (vec![a, b], "x"));
        assert_eq!((tags(&batches[1]), &*batches[1].collection), (vec![other], "y"));
    }

    #[test]
    fn time_in_the_queue_is_taken_from_the_deadline() {
        let (mut queues, now) = (Queues::new(1), Instant::now());
        push(&mut queues, "x", now, DEADLINE);
        let batch = queues.queues[0].take_batch(now + Duration::from_millis(15));
        assert_eq!(batch.searches[0].time_left_us, 25_000);
    }
}
