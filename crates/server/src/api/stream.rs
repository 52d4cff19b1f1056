//! The server's end of a stream of searches.
//!
//! Each time the connection can send, every answer that is ready leaves in one message. Nothing
//! waits for a batch to fill: batches grow only because a busy thread polls the stream less often.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};
use trellis_api::proto::{AnswerBatch, SearchBatch, TaggedAnswer, TaggedSearch};
use trellis_api::{Error, Result, SearchRequest, limits, unpack_vector};

use super::call::Call;
use super::search::{self, SearchTarget};
use super::service::Service;
use crate::connections::{Charge, WorkGuard};
use crate::searcher::Searcher;

/// With this many searches unanswered the stream is not read, and HTTP/2's flow control holds the
/// client back.
const MAX_UNANSWERED: usize = 8192;
/// Keeps a message under gRPC's usual limit of 4 MB even if every `k` is 1,000.
const MAX_BATCH_ANSWERS: usize = 192;
/// The memory charged for every search in a batch, even a refused one, besides its vector.
const REFUSAL_BYTES: usize = 512;
/// The memory charged for a batch while its collection is looked up: for a task, and for the request.
const LOOKUP_BYTES: usize = 8 << 10;
const MAX_TIME_LEFT: Duration = Duration::from_millis(*limits::DEADLINE_MS.end() as u64);

pub struct Answers {
    /// The incoming batches, or `None` once the client has sent its last.
    searches: Option<Streaming<SearchBatch>>,
    service: Arc<Service>,
    call: Call,
    answers: mpsc::UnboundedSender<Queued>,
    ready: mpsc::UnboundedReceiver<Queued>,
    /// How many searches have been received whose answers are not yet sent. This also bounds the
    /// length of `ready`.
    unanswered: usize,
}

/// An answer, with the charges for its search and its batch, which it holds until it is sent.
type Queued = (TaggedAnswer, Option<Charge>, Arc<Starter>);

/// Starts the searches of one batch, and ensures that each puts exactly one answer in the queue.
struct Starter {
    service: Arc<Service>,
    searcher: Searcher,
    answers: mpsc::UnboundedSender<Queued>,
    charge: Charge,
    _work: WorkGuard,
}

impl Answers {
    pub fn new(service: Arc<Service>, call: Call, searches: Streaming<SearchBatch>) -> Self {
        let (answers, ready) = mpsc::unbounded_channel();
        Self { searches: Some(searches), service, call, answers, ready, unanswered: 0 }
    }

    fn starter_for(&self, batch: &SearchBatch) -> Result<Arc<Starter>> {
        let bytes = batch.searches.iter().map(|search| REFUSAL_BYTES + search.vector.len()).sum();
        let mut charge = self.call.new_charge();
        charge.resize_or_close(bytes)?;
        Ok(Arc::new(Starter {
            service: self.service.clone(),
            searcher: self.call.searcher().clone(),
            answers: self.answers.clone(),
            charge,
            _work: self.call.connection().begin_work(),
        }))
    }

    fn start_searches(&mut self, context: &mut Context) -> Result<(), Status> {
        while self.unanswered < MAX_UNANSWERED
            && let Some(searches) = &mut self.searches
            && let Poll::Ready(next) = searches.poll_next_unpin(context)
        {
            match next.transpose()? {
                Some(batch) => {
                    limits::batch("searches", batch.searches.len())?;
                    self.unanswered += batch.searches.len();
                    self.starter_for(&batch)?.start_batch(&self.call, batch);
                }
                None => self.searches = None,
            }
        }
        Ok(())
    }
}

impl Stream for Answers {
    type Item = Result<AnswerBatch, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        self.start_searches(context)?;
        if self.searches.is_none() && self.unanswered == 0 {
            return Poll::Ready(None);
        }
        let mut answers = Vec::new();
        ready!(self.ready.poll_recv_many(context, &mut answers, MAX_BATCH_ANSWERS));
        self.unanswered -= answers.len();
        let answers = answers.into_iter().map(|(answer, ..)| answer).collect();
        let (load, backlog) = (self.service.load(), self.call.searcher().backlog());
        Poll::Ready(Some(Ok(AnswerBatch { answers, load, backlog })))
    }
}

impl Starter {
    fn start_batch(self: Arc<Self>, call: &Call, batch: SearchBatch) {
        let SearchBatch { collection, mut searches } = batch;
        let began = Instant::now();
        if let Some(target) = self.service.known_target(&collection) {
            searches.retain(|search| self.start(&target, search, began).is_err());
        }
        // The searches that remain could not be accepted on the local metadata, so they need a
        // lookup. It runs in its own task, so as not to hold up the stream's other searches.
        let Some(patience) = searches.iter().map(time_left).min() else { return };
        let mut charge = self.charge.sibling();
        if let Err(error) = charge.resize(LOOKUP_BYTES + collection.len()) {
            return searches.iter().for_each(|search| self.refuse(search.tag, error.clone()));
        }
        // A decoded vector keeps its whole message alive, with any padding.
        searches.iter_mut().for_each(|search| search.vector = search.vector.to_vec().into());
        tokio::spawn(call.scope(async move {
            let target = self.service.look_up_target(&collection, patience).await;
            drop(charge);
            for search in searches {
                let target = target.as_ref().map_err(Error::clone);
                if let Err(error) = target.and_then(|target| self.start(target, &search, began)) {
                    self.refuse(search.tag, error);
                }
            }
        }));
    }

    /// Starts one search, or queues its refusal. On an error nothing has been queued, and the
    /// caller must retry or refuse the search.
    fn start(
        self: &Arc<Self>,
        target: &SearchTarget,
        search: &TaggedSearch,
        began: Instant,
    ) -> Result<()> {
        let TaggedSearch { tag, k, beam, trace, .. } = *search;
        let mut request =
            SearchRequest { k, beam, ..SearchRequest::new(unpack_vector(&search.vector)?) };
        let request =
            target.admit(&mut request, time_left(search).saturating_sub(began.elapsed()))?;
        let mut charge = self.charge.sibling();
        if let Err(error) = charge.resize(search::memory_bytes(&request)) {
            self.refuse(tag, error);
            return Ok(());
        }
        let starter = self.clone();
        self.searcher.submit(request, move |answer| {
            let answer = TaggedAnswer::new(tag, starter.service.conclude(answer, trace, began));
            starter.answers.send((answer, Some(charge), starter.clone())).ok();
        });
        Ok(())
    }

    fn refuse(self: &Arc<Self>, tag: u64, error: Error) {
        self.answers.send((TaggedAnswer::new(tag, Err(error)), None, self.clone())).ok();
    }
}

fn time_left(search: &TaggedSearch) -> Duration {
    Duration::from_micros(search.time_left_us.into()).min(MAX_TIME_LEFT)
}
