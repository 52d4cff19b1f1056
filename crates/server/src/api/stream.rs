//! The server's end of a stream of searches.
//!
//! Each time the connection can send, every answer that is ready leaves in one message. Nothing
//! waits for a batch to fill: batches grow only because a busy thread comes round less often.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};
use trellis_api::proto::{AnswerBatch, SearchBatch, TaggedAnswer, TaggedSearch};
use trellis_api::{Error, SearchRequest, limits, unpack_vector};

use super::search::Target;
use super::service::Service;
use crate::searcher::Searcher;

/// Beyond this the stream is not read, and HTTP/2's flow control holds the client back.
const MAX_UNANSWERED: usize = 8192;
/// Keeps a message under gRPC's usual limit of 4 MB even if every `k` is 1,000.
const MAX_BATCH_ANSWERS: usize = 192;
const MAX_TIME_LEFT: Duration = Duration::from_millis(*limits::DEADLINE_MS.end() as u64);

pub struct Answers {
    /// `None` once the client has sent its last.
    searches: Option<Streaming<SearchBatch>>,
    starter: Starter,
    ready: mpsc::UnboundedReceiver<TaggedAnswer>,
    /// Also the bound on `ready`.
    unanswered: usize,
}

/// Starts searches, and sees that each puts exactly one answer in the queue.
#[derive(Clone)]
struct Starter {
    service: Arc<Service>,
    searcher: Searcher,
    answers: mpsc::UnboundedSender<TaggedAnswer>,
}

impl Answers {
    pub fn new(
        service: Arc<Service>,
        searcher: Searcher,
        searches: Streaming<SearchBatch>,
    ) -> Self {
        let (answers, ready) = mpsc::unbounded_channel();
        let starter = Starter { service, searcher, answers };
        Self { searches: Some(searches), starter, ready, unanswered: 0 }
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
                    self.starter.start_batch(batch);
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
        let load = self.starter.service.load();
        let backlog = self.starter.searcher.backlog();
        Poll::Ready(Some(Ok(AnswerBatch { answers, load, backlog })))
    }
}

impl Starter {
    fn start_batch(&self, SearchBatch { collection, mut searches }: SearchBatch) {
        let began = Instant::now();
        if let Some(target) = self.service.known_target(&collection) {
            searches.retain(|search| self.start(&target, search, began).is_err());
        }
        // Any that are left need a lookup, which must not hold up the stream's other searches.
        let Some(patience) = searches.iter().map(time_left).min() else { return };
        let starter = self.clone();
        tokio::spawn(async move {
            let target = starter.service.look_up_target(&collection, patience).await;
            for search in searches {
                let target = target.as_ref().map_err(Error::clone);
                if let Err(error) = target.and_then(|target| starter.start(target, &search, began))
                {
                    starter.refuse(search.tag, error);
                }
            }
        });
    }

    /// If this fails, the search has yet to be answered.
    fn start(&self, target: &Target, search: &TaggedSearch, began: Instant) -> Result<(), Error> {
        let TaggedSearch { tag, k, beam, trace, .. } = *search;
        let mut request =
            SearchRequest { k, beam, ..SearchRequest::new(unpack_vector(&search.vector)?) };
        let request =
            target.admit(&mut request, time_left(search).saturating_sub(began.elapsed()))?;
        let service = self.service.clone();
        let answers = self.answers.clone();
        self.searcher.submit(request, move |answer| {
            answers.send(TaggedAnswer::new(tag, service.conclude(answer, trace, began))).ok();
        });
        Ok(())
    }

    fn refuse(&self, tag: u64, error: Error) {
        self.answers.send(TaggedAnswer::new(tag, Err(error))).ok();
    }
}

fn time_left(search: &TaggedSearch) -> Duration {
    Duration::from_micros(search.time_left_us.into()).min(MAX_TIME_LEFT)
}
