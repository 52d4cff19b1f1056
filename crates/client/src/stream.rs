//! The streams of searches to one server: one for each of its drivers, to which it assigns
//! connections round robin. [`Queues`] decides what each sends, and when.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::{self, AbortHandle};
use tokio::time::Instant;
use trellis_api::proto::SearchBatch;
use trellis_api::{Error, Result};

use crate::health::ServerHealth;
use crate::queues::{Query, Queues, SearchEnding};
use crate::server::Stub;

pub struct SearchStreams {
    /// A stub connects when it is first used, and again after its connection breaks.
    pub stubs: Vec<Stub>,
    health: Arc<ServerHealth>,
    /// The runtime that has the connections, whichever other a search is made from.
    runtime: Handle,
    shared: Arc<Shared>,
}

struct Shared(Mutex<State>);

struct State {
    queues: Queues,
    /// The task of each stream that is open. A search opens its stream if it has none.
    tasks: Vec<Option<AbortHandle>>,
}

/// One call of the gRPC method `SearchStream`, from its opening until it breaks.
#[derive(Clone)]
struct Opened {
    shared: Arc<Shared>,
    stream: usize,
    task: task::Id,
}

/// A search that has been sent to one server, as a future of its outcome. Dropping it abandons the
/// answer.
pub struct Asked {
    shared: Arc<Shared>,
    stream: usize,
    tag: u64,
    ending: oneshot::Receiver<SearchEnding>,
}

impl SearchStreams {
    pub fn new(stubs: Vec<Stub>, health: Arc<ServerHealth>) -> Self {
        let state = State { queues: Queues::new(stubs.len()), tasks: vec![None; stubs.len()] };
        Self {
            stubs,
            health,
            runtime: Handle::current(),
            shared: Arc::new(Shared(Mutex::new(state))),
        }
    }

    pub fn ask(&self, query: Query) -> Asked {
        let (reply, ending) = oneshot::channel();
        let (stream, tag) = self.shared.change(|state| {
            let (stream, tag) = state.queues.push(query, reply);
            state.tasks[stream].get_or_insert_with(|| {
                let (stub, shared) = (self.stubs[stream].clone(), self.shared.clone());
                self.runtime.spawn(run(stub, shared, stream, self.health.clone())).abort_handle()
            });
            (stream, tag)
        });
        Asked { shared: self.shared.clone(), stream, tag, ending }
    }
}

impl Drop for SearchStreams {
    fn drop(&mut self) {
        (0..self.stubs.len()).for_each(|stream| self.shared.close(stream, &closed()));
    }
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        let (result, waker) = (change(&mut state), state.queues.take_waker());
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
        result
    }

    fn close(&self, stream: usize, error: &Error) {
        let task = self.change(|state| {
            state.queues.fail(stream, error);
            state.tasks[stream].take()
        });
        task.inspect(AbortHandle::abort);
    }
}

async fn run(mut stub: Stub, shared: Arc<Shared>, stream: usize, health: Arc<ServerHealth>) {
    let opened = Opened { shared: shared.clone(), stream, task: task::id() };
    let batches = futures::stream::poll_fn(move |context| opened.poll_batch(context));
    let receive = async {
        let mut answers = stub.search_stream(batches).await?.into_inner();
        while let Some(batch) = answers.message().await? {
            health.hear_answers(batch.load, batch.backlog);
            shared.change(|state| state.queues.deliver(stream, batch));
        }
        Ok(())
    };
    let ended: Result<()> = receive.await;
    shared.close(stream, &ended.err().unwrap_or_else(closed));
}

fn closed() -> Error {
    Error::unavailable("the stream of searches was closed")
}

impl Opened {
    fn poll_batch(&self, context: &mut Context) -> Poll<Option<SearchBatch>> {
        let mut state = self.shared.0.lock();
        if state.tasks[self.stream].as_ref().is_none_or(|task| task.id() != self.task) {
            return Poll::Ready(None);
        }
        let batch = state.queues.next(self.stream, context.waker(), Instant::now());
        batch.map_or(Poll::Pending, |batch| Poll::Ready(Some(batch)))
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
            self.shared.0.lock().queues.remove(self.stream, self.tag);
        }
    }
}
