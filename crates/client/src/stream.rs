//! One stream of searches to one server.
//!
//! Searches are queued only until the connection's task next runs, and then all are sent in one
//! message. So an idle client adds no delay, and a busy one pays HTTP/2's overhead once for each
//! batch.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use trellis_api::proto::{AnswerBatch, SearchBatch, TaggedSearch};
use trellis_api::{Error, ErrorCode, Result, SearchReply};

use crate::health::ServerHealth;
use crate::server::Stub;

const MAX_UNSENT: usize = 16_384;
const MAX_BATCH_SEARCHES: usize = 1024;
/// A batch is full once its vectors take this many bytes.
const MAX_BATCH_BYTES: usize = 256 << 10;

/// A search, in a form that can be sent to any server.
#[derive(Clone)]
pub struct Query {
    pub collection: Arc<str>,
    pub vector: Bytes,
    pub k: u32,
    pub beam: Option<u32>,
    pub trace: bool,
    pub exact: bool,
    pub with_payload: bool,
    /// When the server must be done for its answer to arrive in time.
    pub answer_by: Instant,
}

/// How a search on one server ended.
pub enum SearchEnding {
    Answered(Result<SearchReply>),
    /// The connection broke, or could not be made.
    Lost(Error),
}

pub struct SearchStream {
    pub stub: Stub,
    health: Arc<ServerHealth>,
    /// The open session and its task. The first search opens it, and the next search reopens it if
    /// it has broken.
    current: Mutex<Option<(Arc<Mutex<StreamSession>>, AbortHandle)>>,
}

/// One call of the gRPC method `SearchStream`, from its opening until it breaks.
#[derive(Default)]
struct StreamSession {
    next_tag: u64,
    unsent: VecDeque<(u64, Query)>,
    /// Wakes the connection's task when a search is queued.
    sender: Option<Waker>,
    waiting: FxHashMap<u64, oneshot::Sender<SearchEnding>>,
    closed: bool,
}

/// A search that has been sent to one server, as a future of its outcome. Dropping it abandons the
/// answer.
pub struct Asked {
    session: Arc<Mutex<StreamSession>>,
    tag: u64,
    ending: oneshot::Receiver<SearchEnding>,
}

impl SearchStream {
    pub fn new(stub: Stub, health: Arc<ServerHealth>) -> Self {
        Self { stub, health, current: Mutex::new(None) }
    }

    pub fn unanswered(&self) -> usize {
        self.current.lock().as_ref().map_or(0, |(session, _)| session.lock().waiting.len())
    }

    pub fn ask(&self, query: Query) -> Asked {
        let session = self.open_session();
        let (reply, ending) = oneshot::channel();
        let mut state = session.lock();
        let tag = state.enqueue(query, reply);
        let sender = state.sender.take();
        drop(state);
        if let Some(sender) = sender {
            sender.wake();
        }
        Asked { session, tag, ending }
    }

    fn open_session(&self) -> Arc<Mutex<StreamSession>> {
        let mut current = self.current.lock();
        if let Some((session, _)) = current.as_ref().filter(|(session, _)| !session.lock().closed) {
            return session.clone();
        }
        let session = Arc::new(Mutex::new(StreamSession::default()));
        let task = tokio::spawn(run(self.stub.clone(), session.clone(), self.health.clone()));
        *current = Some((session.clone(), task.abort_handle()));
        session
    }
}

impl Drop for SearchStream {
    fn drop(&mut self) {
        if let Some((session, task)) = self.current.get_mut() {
            task.abort();
            session.lock().close(&closed());
        }
    }
}

async fn run(mut stub: Stub, session: Arc<Mutex<StreamSession>>, health: Arc<ServerHealth>) {
    let sending = session.clone();
    let batches = futures::stream::poll_fn(move |context| sending.lock().poll_batch(context));
    let receive = async {
        let mut answers = stub.search_stream(batches).await?.into_inner();
        while let Some(batch) = answers.message().await? {
            health.hear_answers(batch.load, batch.backlog);
            session.lock().deliver(batch);
        }
        Ok(())
    };
    let ended: Result<()> = receive.await;
    session.lock().close(&ended.err().unwrap_or_else(closed));
}

fn closed() -> Error {
    Error::unavailable("the stream of searches was closed")
}

impl StreamSession {
    fn enqueue(&mut self, query: Query, reply: oneshot::Sender<SearchEnding>) -> u64 {
        self.next_tag += 1;
        if self.closed {
            reply.send(SearchEnding::Lost(closed())).ok();
        } else if self.unsent.len() >= MAX_UNSENT {
            let message = "the server is not reading its searches; send fewer";
            let error = Error::new(ErrorCode::Overloaded, message);
            reply.send(SearchEnding::Answered(Err(error))).ok();
        } else {
            self.unsent.push_back((self.next_tag, query));
            self.waiting.insert(self.next_tag, reply);
        }
        self.next_tag
    }

    fn poll_batch(&mut self, context: &Context) -> Poll<Option<SearchBatch>> {
        if self.closed {
            return Poll::Ready(None);
        }
        let batch = self.take_batch(Instant::now());
        if batch.searches.is_empty() {
            self.sender = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Some(batch))
    }

    /// Takes a batch from the front of the queue. All of its searches are of one collection, and
    /// abandoned searches are skipped.
    fn take_batch(&mut self, now: Instant) -> SearchBatch {
        let mut batch = SearchBatch::default();
        let mut bytes = 0;
        while let Some((tag, query)) = self.unsent.pop_front_if(|(_, query)| {
            let has_room = bytes < MAX_BATCH_BYTES && batch.searches.len() < MAX_BATCH_SEARCHES;
            batch.searches.is_empty() || (has_room && *query.collection == batch.collection)
        }) {
            if !self.waiting.contains_key(&tag) {
                continue;
            }
            let Query { collection, vector, k, beam, trace, exact, with_payload, answer_by } =
                query;
            if batch.searches.is_empty() {
                batch.collection = collection.to_string();
            }
            bytes += vector.len();
            let time_left_us = u32::try_from((answer_by - now).as_micros()).unwrap_or(u32::MAX);
            batch.searches.push(TaggedSearch {
                tag,
                vector,
                k,
                time_left_us,
                beam,
                trace,
                exact,
                with_payload,
            });
        }
        batch
    }

    fn deliver(&mut self, batch: AnswerBatch) {
        for answer in batch.answers {
            if let Some(reply) = self.waiting.remove(&answer.tag) {
                reply.send(SearchEnding::Answered(answer.into_result())).ok();
            }
        }
    }

    fn close(&mut self, error: &Error) {
        self.closed = true;
        self.unsent.clear();
        for (_, reply) in self.waiting.drain() {
            reply.send(SearchEnding::Lost(error.clone())).ok();
        }
        if let Some(sender) = self.sender.take() {
            sender.wake();
        }
    }
}

impl Future for Asked {
    type Output = SearchEnding;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<SearchEnding> {
        let ending = ready!(Pin::new(&mut self.ending).poll(context));
        Poll::Ready(ending.unwrap_or_else(|_| SearchEnding::Lost(closed())))
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        if !self.ending.is_terminated() {
            self.session.lock().waiting.remove(&self.tag);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn enqueue(session: &mut StreamSession, collection: &str, answer_by: Instant) -> u64 {
        let (collection, vector) = (collection.into(), Bytes::from_static(&[0; 8]));
        let query = Query {
            collection,
            vector,
            k: 1,
            beam: None,
            trace: false,
            exact: false,
            with_payload: false,
            answer_by,
        };
        session.enqueue(query, oneshot::channel().0)
    }

    fn tags(batch: &SearchBatch) -> Vec<u64> {
        batch.searches.iter().map(|search| search.tag).collect()
    }

    #[test]
    fn a_batch_holds_the_wanted_searches_of_one_collection() {
        let (mut session, now) = (StreamSession::default(), Instant::now());
        let [a, abandoned, b, other] = ["x", "x", "x", "y"].map(|c| enqueue(&mut session, c, now));
        session.waiting.remove(&abandoned);

        let (first, second) = (session.take_batch(now), session.take_batch(now));
        assert_eq!((tags(&first), &*first.collection), (vec![a, b], "x"));
        assert_eq!((tags(&second), &*second.collection), (vec![other], "y"));
    }

    #[test]
    fn time_in_the_queue_is_taken_from_the_deadline() {
        let (mut session, now) = (StreamSession::default(), Instant::now());
        enqueue(&mut session, "x", now + Duration::from_millis(40));
        let batch = session.take_batch(now + Duration::from_millis(15));
        assert_eq!(batch.searches[0].time_left_us, 25_000);
    }
}
