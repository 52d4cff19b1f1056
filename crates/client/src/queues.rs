//! The searches that a client has for one server, and when they are sent. There is no I/O here.
//!
//! Nothing waits for company: a batch is what has gathered by the time that its stream can send. Waiting
//! for more saved the servers no CPU, and added a tenth to the median latency. See journal/seats.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;
use trellis_api::proto::{AnswerBatch, SearchBatch, TaggedSearch};
use trellis_api::{Error, ErrorCode, Result, SearchReply};

/// So many unsent searches join one stream. More would queue at one of the server's threads.
const MAX_GATHERED: usize = 16;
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

/// One queue for each stream to the server. New searches all join one, until it has sent them.
pub struct Queues {
    queues: Vec<Queue>,
    filling: usize,
    turn: usize,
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
        let (filling, turn, last_tag, to_wake) = Default::default();
        Self { queues, filling, turn, last_tag, to_wake }
    }

    /// Queues a search, and returns its stream and its tag.
    pub fn push(&mut self, query: Query, reply: oneshot::Sender<SearchEnding>) -> (usize, u64) {
        if !(1..MAX_GATHERED).contains(&self.queues[self.filling].unsent.len()) {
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
            return (stream, tag);
        }
        queue.unsent.push_back((tag, query));
        queue.waiting.insert(tag, reply);
        self.to_wake = queue.sender.take();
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

    /// The stream that the last call has given something to do, if any.
    pub fn take_waker(&mut self) -> Option<Waker> {
        self.to_wake.take()
    }

    /// A stream's next batch. If there is none, the stream is woken once there is.
    pub fn next(&mut self, stream: usize, waker: &Waker, now: Instant) -> Option<SearchBatch> {
        let queue = &mut self.queues[stream];
        let batch = Some(queue.take_batch(now)).filter(|batch| !batch.searches.is_empty());
        queue.sender = batch.is_none().then(|| waker.clone());
        batch
    }

    pub fn deliver(&mut self, stream: usize, batch: AnswerBatch) {
        for answer in batch.answers {
            if let Some(reply) = self.remove(stream, answer.tag) {
                reply.send(SearchEnding::Answered(answer.into_result())).ok();
            }
        }
    }

    /// Stops waiting for a search's answer. If it is still unsent, it never will be.
    pub fn remove(&mut self, stream: usize, tag: u64) -> Option<oneshot::Sender<SearchEnding>> {
        self.queues[stream].waiting.remove(&tag)
    }

    /// Ends every search of a stream that has broken.
    pub fn fail(&mut self, stream: usize, error: &Error) {
        let Queue { waiting, sender, .. } = std::mem::take(&mut self.queues[stream]);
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
    use std::time::Duration;

    use super::*;

    const DEADLINE: Duration = Duration::from_millis(40);

    fn push(queues: &mut Queues, collection: &str, now: Instant, left: Duration) -> (usize, u64) {
        let (collection, search) = (collection.into(), TaggedSearch::default());
        queues.push(Query { collection, search, answer_by: now + left }, oneshot::channel().0)
    }

    fn sent(queues: &mut Queues, stream: usize, now: Instant) -> Vec<u64> {
        let searches = queues.next(stream, Waker::noop(), now).unwrap_or_default().searches;
        searches.iter().map(|search| search.tag).collect()
    }

    #[test]
    fn a_search_leaves_at_once_however_many_are_in_flight() {
        let (mut queues, now) = (Queues::new(3), Instant::now());
        (0..3).for_each(|stream| assert!(sent(&mut queues, stream, now).is_empty()));
        for _ in 0..40 {
            let (stream, tag) = push(&mut queues, "x", now, DEADLINE);
            assert!(queues.take_waker().is_some());
            assert_eq!(sent(&mut queues, stream, now), [tag]);
            assert!(sent(&mut queues, stream, now).is_empty());
        }
    }

    #[test]
    fn searches_gather_on_one_stream_until_it_sends_them_or_has_many() {
        let (mut queues, now) = (Queues::new(3), Instant::now());
        let [(stream, a), (_, b)] = [(); 2].map(|()| push(&mut queues, "x", now, DEADLINE));
        assert_eq!(sent(&mut queues, stream, now), [a, b]);

        let full = [(); MAX_GATHERED].map(|()| push(&mut queues, "x", now, DEADLINE));
        let (next, last) = (full[0].0, push(&mut queues, "x", now, DEADLINE).0);
        assert!(next != stream && last != next);
        assert_eq!(sent(&mut queues, next, now), full.map(|(_, tag)| tag));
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
