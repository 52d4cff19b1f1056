//! The server's end of a stream of searches.
//!
//! Each time the connection can send, every answer that is ready leaves in one message. Nothing
//! waits for a batch to fill: batches grow only because a busy thread polls the stream less often.
//!
//! Searches are started a few hundred at a time, so that a large batch does not keep the thread from
//! other clients.

use std::cmp::Reverse;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use tokio::sync::mpsc;
use tokio::task::coop;
use tokio::time::timeout_at;
use tonic::{Status, Streaming};
use trellis_api::proto::{AnswerBatch, SearchBatch, TaggedAnswer, TaggedSearch};
use trellis_api::{Error, Id, Result, SearchReply, SearchRequest, limits, unpack_vector};
use trellis_search::Route;

use super::call::Call;
use super::connections::{Charge, WorkGuard};
use crate::host::panics::contained;
use crate::query::search::{self, SearchTarget};
use crate::reports::counts::Traffic;
use crate::service::Service;

/// With this many searches unanswered the stream is not read, and HTTP/2's flow control holds the
/// client back.
const MAX_UNANSWERED: usize = 8192;
/// These keep a message under gRPC's usual limit of 4 MB even if every `k` is 1,000, unless one answer
/// alone has that much of payloads.
const MAX_BATCH_ANSWERS: usize = 192;
const MAX_BATCH_TEXT_BYTES: usize = 512 << 10;
/// The memory charged for every search in a batch, even a refused one, besides its vector.
const REFUSAL_BYTES: usize = 512;
/// The memory charged for a batch while its collection is looked up: for a future, and for the request.
const LOOKUP_BYTES: usize = 8 << 10;
/// Starting this many searches counts as one of the steps after 128 of which a task has to yield.
const SEARCHES_PER_STEP: usize = 2;
const MAX_TIME_LEFT: Duration = Duration::from_millis(*limits::DEADLINE_MS.end() as u64);

pub struct Answers {
    /// The incoming batches, or `None` once the client has sent its last.
    searches: Option<Streaming<SearchBatch>>,
    /// The batch whose searches are being started.
    batch: Option<Batch>,
    /// The batches that wait for lookups, beside which the stream's other searches go on.
    lookups: FuturesUnordered<BoxFuture<'static, Batch>>,
    service: Arc<Service>,
    call: Call,
    answers: mpsc::UnboundedSender<Queued>,
    ready: mpsc::UnboundedReceiver<Queued>,
    /// The answers that did not fit in the last message.
    left_over: Vec<Queued>,
    /// How many searches have been received whose answers are not yet sent. This also bounds the
    /// length of `ready`.
    unanswered: usize,
}

/// An answer, with the charges for its search and its batch, which it holds until it is sent.
type Queued = (TaggedAnswer, Option<Charge>, Arc<Starter>);

/// The searches of a batch that have yet to be started.
struct Batch {
    starter: Arc<Starter>,
    searches: std::vec::IntoIter<TaggedSearch>,
    basis: Basis,
}

/// What a batch's collection is known from.
enum Basis {
    /// The local metadata. The searches that cannot be accepted on it are `doubtful`, and need a lookup.
    OwnCopy {
        collection: String,
        target: Option<SearchTarget>,
        doubtful: Vec<TaggedSearch>,
    },
    Lookup(Result<SearchTarget>),
}

/// Starts the searches of one batch, and ensures that each puts exactly one answer in the queue.
struct Starter {
    service: Arc<Service>,
    call: Call,
    answers: mpsc::UnboundedSender<Queued>,
    began: Instant,
    charge: Charge,
    _work: WorkGuard,
}

impl Answers {
    pub fn new(service: Arc<Service>, call: Call, searches: Streaming<SearchBatch>) -> Self {
        let (answers, ready) = mpsc::unbounded_channel();
        let (searches, batch, lookups) = (Some(searches), None, FuturesUnordered::new());
        Self {
            searches,
            batch,
            lookups,
            service,
            call,
            answers,
            ready,
            left_over: Vec::new(),
            unanswered: 0,
        }
    }

    fn starter_for(&self, batch: &SearchBatch) -> Result<Arc<Starter>> {
        let bytes =
            batch.searches.iter().map(|search| REFUSAL_BYTES + search.variable_bytes()).sum();
        let mut charge = self.call.new_charge();
        charge.resize_or_close(bytes)?;
        Ok(Arc::new(Starter {
            service: self.service.clone(),
            call: self.call.clone(),
            answers: self.answers.clone(),
            began: Instant::now(),
            charge,
            _work: self.call.connection().begin_work(),
        }))
    }

    /// Starts searches until none is left, or the task has to yield.
    fn start_searches(&mut self, context: &mut Context) -> Poll<Result<(), Status>> {
        loop {
            if let Some(batch) = &mut self.batch {
                ready!(batch.poll_start(context));
            }
            self.lookups.extend(self.batch.take().and_then(|batch| batch.look_up(&self.call)));
            self.batch = match self.lookups.poll_next_unpin(context) {
                Poll::Ready(Some(batch)) => Some(batch),
                _ => ready!(self.receive(context))?,
            };
            if self.batch.is_none() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// The client's next batch, unless it has sent its last or has to be held back.
    fn receive(&mut self, context: &mut Context) -> Poll<Result<Option<Batch>, Status>> {
        let searches = self.searches.as_mut().filter(|_| self.unanswered < MAX_UNANSWERED);
        let Some(searches) = searches else { return Poll::Ready(Ok(None)) };
        let Some(batch) = ready!(searches.poll_next_unpin(context)).transpose()? else {
            self.searches = None;
            return Poll::Ready(Ok(None));
        };
        limits::batch("searches", batch.searches.len())?;
        self.unanswered += batch.searches.len();
        let (starter, SearchBatch { collection, searches }) = (self.starter_for(&batch)?, batch);
        let target = self.service.known_target(&collection);
        let basis = Basis::OwnCopy { collection, target, doubtful: Vec::new() };
        Poll::Ready(Ok(Some(Batch { starter, searches: searches.into_iter(), basis })))
    }
}

impl Stream for Answers {
    type Item = Result<AnswerBatch, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        // Take the answers first, since starting searches may use up the task's turn.
        let mut answers = std::mem::take(&mut self.left_over);
        if answers.is_empty() {
            _ = self.ready.poll_recv_many(context, &mut answers, MAX_BATCH_ANSWERS);
        }
        let mut text_bytes = 0;
        let overflows = |(answer, ..): &Queued| {
            text_bytes += answer.text_bytes();
            text_bytes > MAX_BATCH_TEXT_BYTES
        };
        if let Some(fitting) = answers.iter().position(overflows) {
            self.left_over = answers.split_off(fitting.max(1));
        }
        self.unanswered -= answers.len();
        let answers = Vec::from_iter(answers.into_iter().map(|(answer, ..)| answer));
        _ = self.start_searches(context)?;
        if answers.is_empty() {
            let has_ended = self.searches.is_none() && self.unanswered == 0;
            return if has_ended { Poll::Ready(None) } else { Poll::Pending };
        }
        let (load, backlog) = (self.service.load(), self.call.searcher().backlog());
        Poll::Ready(Some(Ok(AnswerBatch { answers, load, backlog })))
    }
}

impl Batch {
    fn poll_start(&mut self, context: &mut Context) -> Poll<()> {
        while self.searches.len() > 0 {
            ready!(coop::poll_proceed(context)).made_progress();
            for search in self.searches.by_ref().take(SEARCHES_PER_STEP) {
                self.basis.start(&self.starter, search);
            }
        }
        Poll::Ready(())
    }

    /// Looks the collection up if any search was doubtful, and makes a batch of those.
    fn look_up(self, call: &Call) -> Option<BoxFuture<'static, Self>> {
        let Self { starter, basis: Basis::OwnCopy { collection, mut doubtful, .. }, .. } = self
        else {
            return None;
        };
        let patience = doubtful.iter().map(time_left).max()?;
        let mut charge = starter.charge.sibling();
        // A decoded name keeps the room of any longer one that came before it in its message.
        let charged = charge.resize(LOOKUP_BYTES + collection.capacity());
        let wanted = charged.map(|()| (collection, charge));
        Some(Box::pin(call.scope(async move {
            let target = match wanted {
                Ok((name, _charge)) => {
                    let target = starter.look_up(&name, patience, &mut doubtful).await;
                    let Starter { service, .. } = &*starter;
                    let count =
                        |e: &_| service.count_failed(&name, Traffic::Searches, doubtful.len(), e);
                    target.inspect_err(count)
                }
                Err(error) => Err(error),
            };
            Self { starter, searches: doubtful.into_iter(), basis: Basis::Lookup(target) }
        })))
    }
}

impl Basis {
    fn start(&mut self, starter: &Arc<Starter>, search: TaggedSearch) {
        match self {
            Self::OwnCopy { target, doubtful, .. } => {
                if target.as_ref().is_none_or(|target| starter.start(target, &search).is_err()) {
                    // A decoded vector keeps its whole message alive, with any padding.
                    let (vector, route) = (search.vector.to_vec().into(), Default::default());
                    doubtful.push(TaggedSearch { vector, route, ..search });
                }
            }
            Self::Lookup(target) => {
                let target = target.as_ref().map_err(Error::clone);
                if let Err(error) = target.and_then(|target| starter.start(target, &search)) {
                    starter.refuse(search.tag, error);
                }
            }
        }
    }
}

impl Starter {
    /// Looks the collection up for `searches`, and takes out and refuses each whose own time runs out first.
    async fn look_up(
        self: &Arc<Self>,
        name: &str,
        patience: Duration,
        searches: &mut Vec<TaggedSearch>,
    ) -> Result<SearchTarget> {
        searches.sort_by_key(|search| Reverse(time_left(search)));
        let mut lookup = pin!(self.service.look_up_target(name, patience));
        while let Some(soonest) = searches.last() {
            let (tag, ends_at) = (soonest.tag, self.began + time_left(soonest));
            if let Ok(target) = timeout_at(ends_at.into(), &mut lookup).await {
                return target;
            }
            searches.pop();
            let late = search::late_lookup();
            self.service.count_failed(name, Traffic::Searches, 1, &late);
            self.refuse(tag, late);
        }
        Err(search::late_lookup())
    }

    /// Starts one search, or queues its refusal. On an error nothing has been queued, and the
    /// caller must retry or refuse the search.
    fn start(self: &Arc<Self>, target: &SearchTarget, search: &TaggedSearch) -> Result<()> {
        let (&TaggedSearch { tag, k, beam, trace, exact, with_payload, .. }, began) =
            (search, self.began);
        let mut request = SearchRequest {
            k,
            beam,
            exact,
            filter: search.filter.clone(),
            id: search.id.clone().map(Id::String),
            max_distance: search.max_distance,
            group_by: search.group_by.clone(),
            with_payload,
            trace,
            ..SearchRequest::new(unpack_vector(&search.vector)?)
        };
        let (mut request, shape) =
            target.admit(&mut request, time_left(search).saturating_sub(began.elapsed()))?;
        request.route = Route::from_bytes(&search.route);
        let mut charge = self.charge.sibling();
        if let Err(error) = charge.resize(search::memory_bytes(&request)) {
            self.refuse(tag, error);
            return Ok(());
        }
        let starter = self.clone();
        if !shape.is_plain() {
            tokio::spawn(self.call.scope(async move {
                let reply = starter.service.search_and_read(
                    &starter.call,
                    request,
                    shape,
                    began,
                    &mut charge,
                );
                let reply = contained(reply).await.and_then(|reply| reply);
                starter.answer(tag, reply, charge);
            }));
            return Ok(());
        }
        let collection = request.collection;
        self.call.searcher().submit(request, move |answer| {
            let Some(unproved) = shape.presumption.filter(|it| !it.allows(&answer)) else {
                let reply = starter.service.conclude(collection, answer, trace, began);
                return starter.answer(tag, reply, charge);
            };
            tokio::spawn(starter.call.clone().scope(async move {
                let Self { service, call, .. } = &*starter;
                let reply = service.search_again(call, *unproved, None, began, &mut charge);
                let reply = contained(reply).await.and_then(|reply| reply);
                starter.answer(tag, reply, charge);
            }));
        });
        Ok(())
    }

    fn answer(self: &Arc<Self>, tag: u64, reply: Result<SearchReply>, charge: Charge) {
        self.answers.send((TaggedAnswer::new(tag, reply), Some(charge), self.clone())).ok();
    }

    fn refuse(self: &Arc<Self>, tag: u64, error: Error) {
        self.answers.send((TaggedAnswer::new(tag, Err(error)), None, self.clone())).ok();
    }
}

fn time_left(search: &TaggedSearch) -> Duration {
    Duration::from_micros(search.time_left_us.into()).min(MAX_TIME_LEFT)
}
