//! One search, as the client sees it: exactly one outcome, within the deadline.
//!
//! The search goes to the best server for its vector. It is also sent to another if the first is
//! lost, stalled, overdue, overloaded or cut off from its peers, and the first full reply wins. If the
//! first server is gone or [stalled](trellis_routing::Stalls), the retry is always allowed. Otherwise the
//! [`Hedger`](trellis_routing::Hedger) decides, as it does for a coordinator's batons. While the other servers
//! [take as long](trellis_routing::Paces), only one that stays silent makes a search overdue.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::task::coop;
use tokio::time::{Instant, sleep_until, timeout_at};
use trellis_api::{
    Error, ErrorCode, Result, SearchReply, SearchRequest, limits, validate_reference,
};
use trellis_routing::{Diagnosis, OWN_PAUSE};
use trellis_types::{Moment, ServerId};

use crate::Client;
use crate::call::MAX_TRIES;
use crate::health;
use crate::question::{Attempt, Question, is_by_name};
use crate::queues::SearchEnding;
use crate::queues::SearchEnding::{Answered, Lost};
use crate::server::Server;

/// How many of a batch's searches are in flight at once.
const BATCH_WINDOW: usize = 256;
/// A search first looks whether its server has stalled after this share of the time until it is
/// overdue, and then whenever it has waited half as long again.
const FIRST_LOOK: f32 = 0.3;
/// A search that is only as late as all others looks again after this share of that time.
const NEXT_LOOK: f32 = 0.15;

impl Client {
    /// Finds the points nearest to a vector. Ends within the request's deadline, in a reply or in
    /// an error, whatever the servers do.
    pub async fn search(&self, collection: &str, request: SearchRequest) -> Result<SearchReply> {
        self.search_since(Instant::now(), collection, request).await
    }

    /// Runs any number of searches, and returns each one's result, in their order. Each goes to the
    /// best server for it. Every deadline counts from this call, so a large batch needs long ones.
    pub async fn search_batch(
        &self,
        collection: &str,
        requests: Vec<SearchRequest>,
    ) -> Vec<Result<SearchReply>> {
        let start = Instant::now();
        let search = |(position, request)| async move {
            (position, self.search_since(start, collection, request).await)
        };
        let running = stream::iter(requests).enumerate().map(search).buffer_unordered(BATCH_WINDOW);
        let mut results: Vec<_> = running.collect().await;
        results.sort_unstable_by_key(|&(position, _)| position);
        results.into_iter().map(|(_, result)| result).collect()
    }

    async fn search_since(
        &self,
        start: Instant,
        collection: &str,
        request: SearchRequest,
    ) -> Result<SearchReply> {
        let deadline = Duration::from_millis(request.deadline_ms.into());
        request.validate()?;
        validate_reference(collection)?;
        limits::within("the length of `vector`", request.vector.len().max(1), 1..=limits::MAX_DIM)?;
        // Servers must answer a little before the deadline, so that a search that runs out of time
        // still delivers its partial reply.
        let answer_by = start + limits::search_time(deadline);
        if request.exclude_groups || is_by_name(&request) {
            let checked =
                self.require_format_9(true, "searches can leave out groups or name a vector");
            Box::pin(timeout_at(answer_by, checked)).await.map_err(|_| too_late())??;
        }
        if Instant::now() >= answer_by {
            return Err(too_late());
        }
        self.hedger.lock().record_request();
        // The client gives up slightly early too, because timers round up to a millisecond and
        // waking the caller takes time.
        let give_up_at = answer_by + (start + deadline - answer_by) / 4;
        // The hedge is late enough for the coordinator to have tried its own, and early enough to
        // leave another server time for a whole search.
        let hedge_after = (deadline * 2 / 5).min(Duration::from_secs(1));
        let question = Question::new(collection, request, answer_by)?;
        let (tried, open, fallback) = Default::default();
        let search = ClientSearch { client: self, question, answer_by, tried, open, fallback };
        // Tokio would let one task take only 128 answers in a turn. A caller with thousands ready in a
        // `FuturesUnordered` then polls them all in every turn, just when it has fallen behind.
        coop::unconstrained(search.run(start, hedge_after, give_up_at)).await
    }
}

fn too_late() -> Error {
    Error::timed_out(
        "no server answered within the deadline; raise `deadline_ms`, or send fewer searches",
    )
}

struct ClientSearch<'a> {
    client: &'a Client,
    question: Question,
    answer_by: Instant,
    tried: Vec<ServerId>,
    /// The attempts that are still waiting for an answer.
    open: Vec<(Arc<Server>, Attempt)>,
    /// The best partial reply or error so far. It is returned if no full reply comes.
    fallback: Option<Result<SearchReply>>,
}

enum Event {
    Ended(Arc<Server>, SearchEnding),
    Timer,
}

impl ClientSearch<'_> {
    async fn run(
        mut self,
        start: Instant,
        hedge_after: Duration,
        give_up_at: Instant,
    ) -> Result<SearchReply> {
        let hedge_at = start + hedge_after;
        // The timer fires for each look, then at `hedge_at`, when the search becomes overdue, and
        // then at `give_up_at`.
        let mut timer = pin!(sleep_until(start + hedge_after.mul_f32(FIRST_LOOK)));
        let (mut overdue, mut excused) = (false, false);
        self.ask_another();
        let sent = health::now();
        let share_used = || start.elapsed().div_duration_f32(give_up_at - start);
        while !self.open.is_empty() {
            match poll_fn(|context| self.poll_event(timer.as_mut(), context)).await {
                Event::Ended(server, Answered(Ok(reply))) if !reply.partial => {
                    let mut detector = server.health.detector.lock();
                    if server.id == self.tried[0] {
                        detector.paces.record(server.id, share_used());
                    }
                    if !overdue {
                        detector.record_on_time(server.id);
                    }
                    return Ok(reply);
                }
                Event::Ended(_, Answered(Err(error))) if error.code.blames_request() => {
                    return Err(error);
                }
                Event::Ended(server, ending) => self.handle_setback(&server, ending),
                Event::Timer if overdue => break,
                Event::Timer if timer.deadline() < hedge_at => {
                    let is_stuck =
                        |it: &Arc<Server>| it.has_stalled() && !it.is_usual(share_used());
                    if self.open.iter().all(|(server, _)| is_stuck(server)) {
                        self.ask_another();
                    }
                    timer.as_mut().reset((start + start.elapsed() * 3 / 2).min(hedge_at));
                }
                // The timer fired late, so this process was itself paused and the reply may be
                // unread in its socket. Wait a little longer, once, before blaming the server.
                Event::Timer if !excused && timer.deadline().elapsed() > OWN_PAUSE => {
                    excused = true;
                    timer.as_mut().reset((Instant::now() + OWN_PAUSE).min(give_up_at));
                }
                Event::Timer if self.waits_like_all(hedge_after / 2, share_used()) => {
                    let next_look = Instant::now() + hedge_after.mul_f32(NEXT_LOOK);
                    overdue = next_look >= give_up_at;
                    timer.as_mut().reset(next_look.min(give_up_at));
                }
                Event::Timer => {
                    overdue = true;
                    timer.as_mut().reset(give_up_at);
                    self.handle_overdue(sent);
                }
            }
        }
        self.first_server()
            .iter()
            .for_each(|it| it.check_distance(&self.client.routes, give_up_at - start));
        self.fallback.unwrap_or_else(|| Err(too_late()))
    }

    fn poll_event(&mut self, timer: Pin<&mut impl Future>, context: &mut Context) -> Poll<Event> {
        for index in 0..self.open.len() {
            if let Poll::Ready(ending) = Pin::new(&mut self.open[index].1).poll(context) {
                return Poll::Ready(Event::Ended(self.open.swap_remove(index).0, ending));
            }
        }
        timer.poll(context).map(|_| Event::Timer)
    }

    fn handle_setback(&mut self, server: &Arc<Server>, ending: SearchEnding) {
        let (result, ask_again) = match ending {
            // A server that is gone, starting or stopping has done no work, so a retry adds no load
            // and needs no hedge budget.
            Lost(error) | Answered(Err(error @ Error { code: ErrorCode::Unavailable, .. })) => {
                server.eject();
                (Err(error), true)
            }
            // No partition is missing, so the search ran out of time or reached a limit on its
            // work. Another server would do no better.
            Answered(Ok(reply)) if reply.missing_partitions.is_empty() => (Ok(reply), false),
            Answered(result) => {
                let mut hedger = self.client.hedger.lock();
                if result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded) {
                    hedger.record_refusal();
                }
                (result, self.tried.len() == 1 && hedger.try_hedge(Diagnosis::Slow))
            }
        };
        let hits = |result: &Result<SearchReply>| result.as_ref().ok().map(|r| r.hits.len());
        if self.fallback.as_ref().is_none_or(|best| hits(&result) >= hits(best)) {
            self.fallback = Some(result);
        }
        if ask_again {
            self.ask_another();
        }
    }

    /// The server of the first attempt, if that is still open. Only it can be overdue. If it has already
    /// failed, the retry that replaced it may have been sent only a moment ago.
    fn first_server(&self) -> Option<&Arc<Server>> {
        self.open
            .iter()
            .map(|(server, _)| server)
            .find(|server| Some(&server.id) == self.tried.first())
    }

    /// Whether the first server has been heard `within` this time, and any other would take about as long.
    fn waits_like_all(&self, within: Duration, share_used: f32) -> bool {
        self.first_server().is_some_and(|it| it.was_heard(within) && it.is_usual(share_used))
    }

    fn handle_overdue(&mut self, sent: Moment) {
        let Some(server) = self.first_server() else { return };
        let diagnosis = server.record_overdue(sent, self.client.routes.server_count());
        let is_allowed = || server.has_stalled() || self.client.hedger.lock().try_hedge(diagnosis);
        if self.open.len() == 1 && is_allowed() {
            self.ask_another();
        }
    }

    fn ask_another(&mut self) {
        let (again, now) = (!self.tried.is_empty(), Instant::now());
        if again && (self.tried.len() == MAX_TRIES || now >= self.answer_by) {
            return;
        }
        if let Some((server, attempt)) = self.question.ask(&self.client.routes, &self.tried) {
            self.tried.push(server.id);
            self.open.push((server, attempt));
        }
    }
}
