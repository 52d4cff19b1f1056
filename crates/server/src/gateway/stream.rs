//! The server's end of a stream of searches.
//!
//! Each time the connection can send, every answer that is ready leaves in one message. Nothing
//! waits for a batch to fill: batches grow only because a busy thread polls the stream less often.
//!
//! Searches are started a few hundred at a time, so that a large batch does not keep the thread from
//! other clients.

use std::ops::ControlFlow::{Break, Continue};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{Stream, StreamExt};
use tokio::sync::mpsc;
use tokio::task::coop;
use tonic::{Status, Streaming};
use trellis_api::proto::{AnswerBatch, SearchBatch, TaggedAnswer, TaggedSearch};
use trellis_api::{Id, Result, SearchRequest, limits, unpack_vector};
use trellis_query::{Found, Query};
use trellis_search::Route;

use super::call::Call;
use super::connections::{Charge, WorkGuard};
use crate::host::panics::contained;
use crate::query::{Search, Searches, Walked};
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
/// Starting this many searches counts as one of the steps after 128 of which a task has to yield.
const SEARCHES_PER_STEP: usize = 2;
const MAX_TIME_LEFT: Duration = Duration::from_millis(*limits::DEADLINE_MS.end() as u64);

pub struct Answers {
    /// The incoming batches, or `None` once the client has sent its last.
    searches: Option<Streaming<SearchBatch>>,
    /// The batch whose searches are being started.
    batch: Option<Batch>,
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
}

/// Starts the searches of one batch, and ensures that each puts exactly one answer in the queue.
struct Starter {
    searches: Searches,
    call: Call,
    answers: mpsc::UnboundedSender<Queued>,
    _charge: Charge,
    _work: WorkGuard,
}

impl Answers {
    pub fn new(service: Arc<Service>, call: Call, searches: Streaming<SearchBatch>) -> Self {
        let (answers, ready) = mpsc::unbounded_channel();
        let (searches, batch, left_over) = (Some(searches), None, Vec::new());
        Self { searches, batch, service, call, answers, ready, left_over, unanswered: 0 }
    }

    fn starter_for(&self, batch: &SearchBatch) -> Result<Arc<Starter>> {
        let SearchBatch { collection, searches } = batch;
        let bytes = searches.iter().map(|search| REFUSAL_BYTES + search.variable_bytes());
        let mut charge = self.call.new_charge();
        charge.resize_or_close(2 * collection.len() + bytes.sum::<usize>())?;
        let longest = searches.iter().map(time_left).max().unwrap_or_default();
        Ok(Arc::new(Starter {
            searches: Searches::of(&self.service, &self.call, collection, longest),
            call: self.call.clone(),
            answers: self.answers.clone(),
            _charge: charge,
            _work: self.call.connection().begin_work(),
        }))
    }

    /// Starts searches until none is left, or the task has to yield.
    fn start_searches(&mut self, context: &mut Context) -> Poll<Result<(), Status>> {
        loop {
            if let Some(batch) = &mut self.batch {
                ready!(batch.poll_start(context));
            }
            // The batch's charge is not held while the next is awaited.
            self.batch = None;
            self.batch = ready!(self.receive(context))?;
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
        let starter = self.starter_for(&batch)?;
        Poll::Ready(Ok(Some(Batch { starter, searches: batch.searches.into_iter() })))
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
                if let Err(error) = self.starter.start(&search) {
                    self.starter.answer(search.tag, Err(error), None);
                }
            }
        }
        Poll::Ready(())
    }
}

impl Starter {
    /// Starts one search. On an error nothing has been queued.
    fn start(self: &Arc<Self>, tagged: &TaggedSearch) -> Result<()> {
        let (tag, mut search) = (tagged.tag, self.searches.prepare(decode(tagged)?));
        let Some(mut request) = self.searches.only_walk(&mut search) else {
            return search.charge_for_task().map(|()| self.go_in_steps(tag, search, None));
        };
        request.route = Route::from_bytes(&tagged.route);
        let starter = self.clone();
        self.call.searcher().submit(request, move |walked| {
            match starter.searches.conclude(&mut search, walked) {
                Break(found) => starter.answer(tag, found, Some(search.charge)),
                Continue(walked) => starter.go_in_steps(tag, search, walked),
            }
        });
        Ok(())
    }

    /// Gives a search a task of its own, which lasts no longer than the stream.
    fn go_in_steps(self: &Arc<Self>, tag: u64, mut search: Search, walked: Option<Walked>) {
        let starter = self.clone();
        tokio::spawn(self.call.scope(async move {
            let found = tokio::select! {
                found = contained(starter.searches.run_in_steps(&mut search, walked)) => found,
                () = starter.answers.closed() => return,
            };
            starter.answer(tag, found.and_then(|found| found), Some(search.charge));
        }));
    }

    fn answer(self: &Arc<Self>, tag: u64, found: Result<Found>, charge: Option<Charge>) {
        let answer = TaggedAnswer::new(tag, found.map(|found| found.reply));
        self.answers.send((answer, charge, self.clone())).ok();
    }
}

/// Its parts are copied, since a decoded one can keep its whole message alive, with any padding.
fn decode(search: &TaggedSearch) -> Result<Query> {
    let &TaggedSearch { k, beam, trace, exact, with_payload, max_distance, .. } = search;
    let request = SearchRequest {
        k,
        beam,
        exact,
        filter: search.filter.clone(),
        id: search.id.clone().map(Id::String),
        max_distance,
        group_by: search.group_by.clone(),
        exclude_groups: search.exclude_groups,
        with_payload,
        trace,
        ..SearchRequest::new(unpack_vector(&search.vector)?)
    };
    Ok(Query { time: time_left(search), ..request.try_into()? })
}

fn time_left(search: &TaggedSearch) -> Duration {
    Duration::from_micros(search.time_left_us.into()).min(MAX_TIME_LEFT)
}
