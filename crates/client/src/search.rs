//! One search, as the client sees it: exactly one outcome, within the deadline.
//!
//! The search goes to the best server for its vector. It goes to another as well if the first is
//! lost, overdue, overloaded or cut off from its peers, and the first full reply wins. Asking
//! again replaces work if the server is gone, and so is free. Otherwise it adds work to a cluster
//! that may have too much already, and is paid for from a small budget. When most servers are late
//! at once, as after a stall of a disk that they share, it is not done at all.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use trellis_api::{
    Error, ErrorCode, SearchReply, SearchRequest, limits, pack_vector, validate_name,
};

use crate::Client;
use crate::call::MAX_TRIES;
use crate::server::Server;
use crate::stream::{Asked, Ending, Query};

/// A timer that fires this late shows that the client itself was kept from running.
const STALL: Duration = Duration::from_millis(3);

/// Lets one search in twenty be asked twice, and a burst of up to 256.
pub struct HedgeBudget(AtomicU32);

impl HedgeBudget {
    const COST: u32 = 20;
    const FULL: u32 = 256 * Self::COST;

    fn earn(&self) {
        self.0.fetch_update(Relaxed, Relaxed, |n| (n < Self::FULL).then_some(n + 1)).ok();
    }

    fn spend(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |n| n.checked_sub(Self::COST)).is_ok()
    }
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self(Self::FULL.into())
    }
}

/// The moments that divide a deadline.
struct Schedule {
    /// Early enough to leave another server time for a whole search.
    hedge_at: Instant,
    /// Leaves time for the reply's journey, so that a partial reply arrives and not an error.
    answer_by: Instant,
    /// Timers round up to a millisecond, and the caller has still to be woken.
    give_up_at: Instant,
}

impl Schedule {
    fn new(start: Instant, deadline: Duration) -> Self {
        let search_time = limits::search_time(deadline);
        Self {
            hedge_at: start + (deadline * 2 / 5).min(Duration::from_secs(1)),
            answer_by: start + search_time,
            give_up_at: start + search_time + (deadline - search_time) / 4,
        }
    }
}

impl Client {
    /// Finds the points nearest to a vector. Ends within the request's deadline, in a reply or in
    /// an error, whatever the servers do.
    pub async fn search(
        &self,
        collection: &str,
        request: SearchRequest,
    ) -> Result<SearchReply, Error> {
        let schedule =
            Schedule::new(Instant::now(), Duration::from_millis(request.deadline_ms.into()));
        request.validate()?;
        validate_name(collection)?;
        limits::within("the length of `vector`", request.vector.len(), 1..=limits::MAX_DIM)?;
        self.hedges.earn();
        let SearchRequest { vector, k, beam, trace, .. } = request;
        let query = Query {
            collection: collection.into(),
            vector: pack_vector(&vector),
            k,
            beam,
            trace,
            answer_by: schedule.answer_by,
        };
        let search = Search {
            client: self,
            vector,
            query,
            tried: Vec::new(),
            open: Vec::new(),
            fallback: None,
        };
        search.run(schedule).await
    }
}

struct Search<'a> {
    client: &'a Client,
    vector: Vec<f32>,
    query: Query,
    tried: Vec<u32>,
    /// The servers that may yet answer.
    open: Vec<(Arc<Server>, Asked)>,
    /// The best that has come so far, short of a full reply.
    fallback: Option<Result<SearchReply, Error>>,
}

enum Event {
    Ended(Arc<Server>, Ending),
    Timer,
}

impl Search<'_> {
    async fn run(mut self, schedule: Schedule) -> Result<SearchReply, Error> {
        let mut timer = pin!(sleep_until(schedule.hedge_at));
        // The timer is first set for the hedge, and once the search is overdue for giving up.
        let (mut overdue, mut excused) = (false, false);
        self.ask_another();
        while !self.open.is_empty() {
            match poll_fn(|context| self.poll_event(timer.as_mut(), context)).await {
                Event::Ended(server, Ending::Answered(Ok(reply))) if !reply.partial => {
                    if !overdue {
                        server.health.answered_in_time();
                    }
                    return Ok(reply);
                }
                Event::Ended(_, Ending::Answered(Err(error))) if error.code.blames_request() => {
                    return Err(error);
                }
                Event::Ended(server, ending) => self.handle_setback(&server, ending),
                Event::Timer if overdue => break,
                // The silence may be this process's own, with the reply unread in its socket.
                Event::Timer if !excused && timer.deadline().elapsed() > STALL => {
                    excused = true;
                    timer.as_mut().reset((Instant::now() + STALL).min(schedule.give_up_at));
                }
                Event::Timer => {
                    overdue = true;
                    timer.as_mut().reset(schedule.give_up_at);
                    self.handle_overdue();
                }
            }
        }
        self.fallback.unwrap_or_else(|| {
            let message = "no server answered within the deadline; \
                           raise `deadline_ms`, or send fewer searches";
            Err(Error::new(ErrorCode::DeadlineExceeded, message))
        })
    }

    fn poll_event(&mut self, timer: Pin<&mut impl Future>, context: &mut Context) -> Poll<Event> {
        for index in 0..self.open.len() {
            if let Poll::Ready(ending) = Pin::new(&mut self.open[index].1).poll(context) {
                return Poll::Ready(Event::Ended(self.open.swap_remove(index).0, ending));
            }
        }
        timer.poll(context).map(|_| Event::Timer)
    }

    fn handle_setback(&mut self, server: &Arc<Server>, ending: Ending) {
        let (result, ask_again) = match ending {
            Ending::Lost(error) => {
                server.suspect();
                (Err(error), true)
            }
            // A server that is starting or leaving has done no work either.
            Ending::Answered(Err(error)) if error.code == ErrorCode::Unavailable => {
                server.suspect();
                (Err(error), true)
            }
            // The walk ran out of time or was narrowed, and would fare no better elsewhere.
            Ending::Answered(Ok(reply)) if reply.missing_partitions.is_empty() => {
                (Ok(reply), false)
            }
            Ending::Answered(result) => {
                let may_help = self.tried.len() == 1 && !self.client.routes.are_most_late();
                (result, may_help && self.client.hedges.spend())
            }
        };
        let hits = |result: &Result<SearchReply, Error>| result.as_ref().ok().map(|r| r.hits.len());
        if self.fallback.as_ref().is_none_or(|best| hits(&result) >= hits(best)) {
            self.fallback = Some(result);
        }
        if ask_again {
            self.ask_another();
        }
    }

    fn handle_overdue(&mut self) {
        // A search that was sent again a moment ago is not the one that is overdue.
        let Some((server, asked)) = self.open.iter().find(|(s, _)| s.id == self.tried[0]) else {
            return;
        };
        let (silent, routes) = (asked.met_silence(), &self.client.routes);
        server.health.note_overdue(Instant::now());
        // A server that is silent while others answer is to blame, however late those are.
        if routes.are_most_late() && !(silent && routes.is_any_answering()) {
            return;
        }
        if silent || server.health.strike() {
            server.suspect();
        }
        if silent || self.client.hedges.spend() {
            self.ask_another();
        }
    }

    fn ask_another(&mut self) {
        let again = !self.tried.is_empty();
        if again && (self.tried.len() == MAX_TRIES || Instant::now() >= self.query.answer_by) {
            return;
        }
        let routes = &self.client.routes;
        let collection = &self.query.collection;
        if let Some(server) = routes.first_server(collection, &self.vector, &self.tried) {
            let asked = server.next_stream().ask(self.query.clone());
            self.tried.push(server.id);
            self.open.push((server, asked));
        }
    }
}
