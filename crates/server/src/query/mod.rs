//! The query pipeline. Every search takes it, whichever protocol it was decoded from.
//!
//! | Step | File | |
//! |---|---|---|
//! | resolve | `target`, `plan` | finds the collection, and checks the [`Query`] against it |
//! | reserve | `memory` | charges what the query is expected to take |
//! | search | `rounds`, `listed_ids`, `terms`, `doubts` | asks the engine for candidates |
//! | fetch | `fetch`, `peeks` | reads whatever the answer did not carry |
//! | collect | `collector` | chooses the hits, and keeps their selected parts |
//!
//! Most searches need one walk of the graph, whose answer carries their string ids and payloads. That is
//! the *fast path*, [`Searches::only_walk`] and [`Searches::conclude`], which needs no task or boxed future.
//! Any other search goes [in steps](Searches::run_in_steps), from wherever the fast path left it.

mod bare;
mod batch;
mod collector;
mod doubts;
mod fetch;
mod listed_ids;
mod memory;
mod peeks;
mod plan;
pub mod reply_memory;
mod rounds;
mod slow;
mod target;
mod terms;

use std::mem::replace;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::sync::oneshot;
use tokio::time::timeout;
use trellis_api::{Error, ErrorCode, Result, SearchReply, SearchRequest};
use trellis_query::{Found, Near, Query};
use trellis_search::{Answer, EngineRequest, SearchError};

pub use self::bare::BareScores;
use self::collector::{Collector, sort_payloads};
pub use self::memory::STEPS_BYTES;
use self::plan::Plan;
pub use self::target::Target;
use crate::gateway::call::Call;
use crate::gateway::connections::Charge;
use crate::gateway::target::note_target;
use crate::handle::from_node;
use crate::reports::counts::{Traffic, is_failure};
use crate::service::Service;

/// A lookup outlasts the searches that wait for it, so that a slow one ends as "deadline exceeded". Its own
/// error is "unavailable", which would make a client eject this server for other collections too.
const LOOKUP_SLACK: Duration = Duration::from_millis(100);

/// How one walk of the graph ended.
pub type Walked = Result<Answer, SearchError>;

/// What the searches of one call, or of one message of a stream, have in common.
pub struct Searches {
    service: Arc<Service>,
    call: Call,
    name: Box<str>,
    began: Instant,
    /// The longest time that any of them may take.
    longest: Duration,
    /// What `name` stands for, if that is known without a lookup.
    known: Option<Arc<Target>>,
    /// One lookup serves them all. It begins when the first needs it.
    lookup: OnceLock<Shared<BoxFuture<'static, Result<Arc<Target>>>>>,
}

/// One search on its way through the pipeline.
pub struct Search {
    query: Query,
    /// Present if the query suits the collection that is [known](Searches::known).
    plan: Option<Plan>,
    /// All of its memory. In the end that is its result's.
    pub charge: Charge,
}

impl Service {
    /// A search of Trellis's own API.
    pub async fn search(
        self: &Arc<Self>,
        call: &Call,
        name: &str,
        search: SearchRequest,
    ) -> Result<SearchReply> {
        let query = Query::try_from(search)?;
        let (found, charge) = Searches::of(self, call, name, query.time).run(query).await?;
        call.keep(charge);
        Ok(found.reply)
    }
}

impl Searches {
    /// Searches of the collection or alias `name`.
    pub fn of(service: &Arc<Service>, call: &Call, name: &str, longest: Duration) -> Self {
        Self::new(service, call, name, longest, service.known_target(name, call.key()))
    }

    /// Searches of a collection that the caller has found, and will look up again if they fail.
    pub fn on(service: &Arc<Service>, call: &Call, name: &str, target: Arc<Target>) -> Self {
        Self::new(service, call, name, Duration::ZERO, Some(target))
    }

    fn new(
        service: &Arc<Service>,
        call: &Call,
        name: &str,
        longest: Duration,
        known: Option<Arc<Target>>,
    ) -> Self {
        let (service, call, lookup) = (service.clone(), call.clone(), OnceLock::new());
        Self { service, call, name: name.into(), began: Instant::now(), longest, known, lookup }
    }

    /// Takes a query through the whole pipeline. The charge is for what was found.
    pub async fn run(&self, query: Query) -> Result<(Found, Charge)> {
        let mut search = self.prepare(query);
        self.known.iter().for_each(|target| note_target(target.id, target.id_type));
        let progress = match self.only_walk(&mut search) {
            Some(request) => {
                let walked = self.walk(request, &mut search.charge).await;
                self.conclude(&mut search, walked)
            }
            None => Continue(None),
        };
        let found = match progress {
            Break(found) => found,
            Continue(walked) => Box::pin(self.run_in_steps(&mut search, walked)).await,
        };
        Ok((found?, search.charge))
    }

    pub fn prepare(&self, query: Query) -> Search {
        let plan =
            self.known.as_ref().and_then(|target| Plan::new(&self.service, &query, target).ok());
        Search { query, plan, charge: self.call.new_charge() }
    }

    /// The walk that will probably be all that a search needs, if its memory can be had at once.
    pub fn only_walk(&self, search: &mut Search) -> Option<EngineRequest> {
        let Search { query, plan, charge } = search;
        let plan = plan.as_ref().filter(|plan| plan.walks() && query.grouping.is_none())?;
        let Near::Vector(vector) = &query.near else { return None };
        charge.resize(memory::expected_bytes(&self.service, query, plan)).ok()?;
        let round = (plan.filter.clone(), query.k);
        Some(plan.request(query, vector, round, self.time_left(query)))
    }

    /// Makes a result of the [only walk](Self::only_walk), if nothing more is needed. Otherwise the search
    /// goes on in steps, with this walk as its first if that is of any use.
    pub fn conclude(
        &self,
        search: &mut Search,
        mut walked: Walked,
    ) -> ControlFlow<Result<Found>, Option<Walked>> {
        let Search { query, plan, charge } = search;
        let plan = plan.as_ref().expect("a walk needs a plan");
        walked.iter_mut().for_each(sort_payloads);
        let mut collector = Collector::new(query, plan);
        let answer = match walked {
            Ok(answer) if !collector.can_take_as_it_is(&answer) => {
                return Continue(Some(Ok(answer)));
            }
            walked => walked.map_err(refusal),
        };
        if !plan.is_proved_by(&self.name, answer.as_ref()) {
            // The steps begin with a lookup if there is no plan.
            search.plan = None;
            return Continue(None);
        }
        let answer = answer.and_then(|answer| {
            memory::note_carried(&self.service, query, plan, &answer);
            collector.take(&answer).map(|()| answer)
        });
        // Giving a little back would cost a turn at the pool's lock.
        let least_bytes = if query.needs_payloads() { 0 } else { charge.bytes() };
        if plan.has_met_bare() || charge.resize(collector.memory_bytes().max(least_bytes)).is_err()
        {
            return Continue(None);
        }
        Break(self.finish(query, plan, answer.map(|answer| (collector, answer))))
    }

    /// Runs a search that may need a lookup, memory, reads or several walks.
    pub async fn run_in_steps(
        &self,
        search: &mut Search,
        mut first: Option<Walked>,
    ) -> Result<Found> {
        let Search { query, plan, charge } = search;
        let mut plan = match plan.take() {
            Some(plan) => plan,
            None => self.plan_anew(query).await?,
        };
        loop {
            if plan.has_met_bare() {
                self.service.bare_scores.note(plan.target.id, true);
                self.service.record_bare(plan.target.id, Duration::ZERO).await;
                plan.leave_out_bare(query);
            }
            let found = self.find(query, &plan, charge, first.take()).await;
            if plan.has_met_bare() {
                continue;
            }
            if plan.is_proved_by(&self.name, found.as_ref().map(|(_, answer)| answer)) {
                return self.finish(query, &plan, found);
            }
            drop(found);
            plan = self.plan_anew(query).await?;
        }
    }

    /// Plans a query for which what was known of the collection would not do. This server's copy of the
    /// metadata may be stale, so it may accept a search, but only a lookup may refuse one.
    async fn plan_anew(&self, query: &Query) -> Result<Plan> {
        if let Some(target) = self.known.as_ref().filter(|target| target.is_settled()) {
            return Plan::new(&self.service, query, target);
        }
        let lookup = self.lookup.get_or_init(|| {
            let (service, name, longest) = (self.service.clone(), self.name.clone(), self.longest);
            let lookup = async move { service.look_up_target(&name, longest + LOOKUP_SLACK).await };
            self.call.scope(lookup).boxed().shared()
        });
        let target = timeout(self.time_left(query), lookup.clone()).await;
        let count = |error: &_| {
            self.service.count_failed(&self.call, &self.name, Traffic::Searches, 1, error)
        };
        let target = target.unwrap_or_else(|_| Err(late_lookup())).inspect_err(count)?;
        note_target(target.id, target.id_type);
        Plan::new(&self.service, query, &target)
    }

    /// Has the engine walk the graph. A walk runs to its end even if its client leaves, so it holds the
    /// search's charge until then.
    async fn walk(&self, request: EngineRequest, charge: &mut Charge) -> Walked {
        let (reply, answer) = oneshot::channel();
        let held = (self.call.clone(), replace(charge, self.call.new_charge()));
        self.call.searcher().submit(request, move |walked| drop(reply.send((walked, held))));
        let (walked, (_, lent)) = answer.await.map_err(|_| SearchError::Overloaded)?;
        *charge = lent;
        walked
    }

    /// Counts a search in the metrics, and makes its result.
    fn finish(
        &self,
        query: &Query,
        plan: &Plan,
        found: Result<(Collector, Answer)>,
    ) -> Result<Found> {
        if plan.bare.is_some() {
            self.service.bare_scores.note(plan.target.id, false);
        }
        if found.as_ref().err().is_none_or(is_failure) {
            let answer = found.as_ref().ok().map(|(_, answer)| answer);
            self.service.count_search(&self.call, plan.target.graph, answer, self.began.elapsed());
            if !plan.walks() {
                self.log_if_slow(query, plan, found.as_ref().map(|(_, answer)| answer));
            }
        }
        found.map(|(collector, answer)| collector.finish(answer))
    }

    fn time_left(&self, query: &Query) -> Duration {
        query.time.saturating_sub(self.began.elapsed())
    }
}

pub fn late_lookup() -> Error {
    Error::timed_out(
        "the collection could not be looked up within the deadline; try again, or raise `deadline_ms`",
    )
}

fn refusal(error: SearchError) -> Error {
    let code = match error {
        // Not a 404, because only a linearizable lookup can establish that a collection does not
        // exist.
        SearchError::UnknownCollection => return from_node(trellis_node::Error::not_served()),
        SearchError::Overloaded => ErrorCode::Overloaded,
        SearchError::DeadlineExceeded => ErrorCode::DeadlineExceeded,
    };
    Error::new(code, error.to_string())
}
