//! Passes a client's search to the search engine. It validates the request, and converts the answer
//! and counts it in the metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use trellis_api::{
    BatchSearchReply, BatchSearchRequest, Error, ErrorCode, GivenFilter, Hit, Result, SearchReply,
    SearchRequest, Trace, limits,
};
use trellis_qdrant::Selection;
use trellis_search::{Answer, EngineHit, EngineRequest, SearchError};
use trellis_types::{CollectionId, IdType};
use trellis_vector::Space;

use super::hits::ReplyShape;
use super::presumption::{AliasCopy, Presumption};
use super::refinements::Refinements;
use super::reply_memory::ReplyMemory;
use crate::gateway::call::Call;
use crate::gateway::connections::Charge;
use crate::gateway::target::note_target;
use crate::handle::from_node;
use crate::reads::PAYLOAD_COPIES;
use crate::reports::counts::Traffic;
use crate::service::Service;

const LOOKUP_SLACK: Duration = Duration::from_millis(100);
/// How many of a batch's searches run at once. More would only make other clients' searches queue.
const BATCH_WINDOW: usize = 32;
/// The memory that a batch holds for each result and for each hit, with their JSON.
const RESULT_BYTES: usize = 512;
const HIT_BYTES: usize = 96;
/// What the futures of a search in a batch take from when it begins, even while it waits for memory.
pub const RUNNING_BYTES: usize = 6 << 10;

/// The collection that a search is for.
#[derive(Clone)]
pub struct SearchTarget {
    id: CollectionId,
    space: Arc<Space>,
    id_type: IdType,
    /// Present if it is only [presumed](super::presumption) to be what an alias stands for.
    presumed: Option<Arc<AliasCopy>>,
}

impl SearchTarget {
    /// Validates a search and builds the engine's request, moving the vector out of `search`. The
    /// deadline is `time_left`, and not the search's own `deadline_ms`.
    pub fn admit(
        &self,
        search: &mut SearchRequest,
        time_left: Duration,
    ) -> Result<(EngineRequest, ReplyShape)> {
        self.admit_with(search, None, time_left)
    }

    /// The same, with any `filter` in place of the search's own.
    fn admit_with(
        &self,
        search: &mut SearchRequest,
        filter: Option<&dyn GivenFilter>,
        time_left: Duration,
    ) -> Result<(EngineRequest, ReplyShape)> {
        search.validate()?;
        if search.id.is_none() {
            let or_id =
                if search.vector.is_empty() { "; give either `vector` or `id`" } else { "" };
            self.space
                .check_query(&search.vector)
                .map_err(|bad| Error::invalid(format!("{bad}{or_id}")))?;
        }
        let filter = filter.unwrap_or(&search.filter).parse(self.id_type)?.map(Arc::new);
        let refinements = Refinements::of(search, filter.as_deref(), (&self.space, self.id_type))?;
        if self.presumed.is_some() && filter.as_ref().is_some_and(|it| it.listed_ids().is_some()) {
            // Its caller now makes a lookup.
            return Err(Error::internal("getting listed ids brings no fence"));
        }
        let presume = |copy| {
            let ends_at = Instant::now() + time_left;
            Box::new(Presumption { copy, search: search.clone(), ends_at })
        };
        let shape = ReplyShape {
            id_type: self.id_type,
            with_payload: search.with_payload,
            selection: None,
            trace: search.trace,
            refinements,
            presumption: self.presumed.clone().map(presume),
        };
        let (vector, k) = (std::mem::take(&mut search.vector), search.k as usize);
        let request = EngineRequest {
            beam: search.beam,
            is_exact: search.exact,
            filter,
            ..EngineRequest::new(self.id, vector, k, time_left)
        };
        Ok((request, shape))
    }
}

/// Estimates the memory that a search holds: copies of its baton, its reads, and then its answer.
pub fn memory_bytes(request: &EngineRequest) -> usize {
    let beam = request.beam.unwrap_or(0) as usize;
    let filter = request.filter.as_ref().map_or(0, |filter| filter.memory_bytes());
    2048 + 16 * request.vector.len() + 256 * request.k + 32 * beam + 2 * filter
}

/// What a batch holds for a search until its end, apart from its hits' text.
fn batched_bytes(search: &SearchRequest) -> usize {
    let hits = if search.validate().is_ok() { search.k as usize } else { 0 };
    let id = search.id.as_ref().map(ToString::to_string);
    let texts = [&search.filter, &search.group_by, &id].into_iter().flatten();
    RESULT_BYTES
        + HIT_BYTES * hits
        + size_of_val(&search.vector[..])
        + texts.map(String::len).sum::<usize>()
}

/// What the searches of one unary call have in common.
struct CallSearches<'a> {
    service: &'a Service,
    call: &'a Call,
    name: &'a str,
    began: Instant,
    known: Option<SearchTarget>,
    /// The one lookup, for all the searches that `known` does not accept. It begins when one needs it.
    looked_up: Shared<BoxFuture<'a, Result<SearchTarget>>>,
}

impl<'a> CallSearches<'a> {
    /// `longest_ms` is the latest of the searches' deadlines.
    fn new(service: &'a Service, call: &'a Call, name: &'a str, longest_ms: u32) -> Self {
        let (began, known) = (Instant::now(), service.known_target(name));
        let patience = Duration::from_millis(longest_ms.into());
        let lookup = async move { Box::pin(service.look_up_target(name, patience)).await };
        Self { service, call, name, began, known, looked_up: lookup.boxed().shared() }
    }

    async fn run(&self, search: SearchRequest) -> Result<SearchReply> {
        let mut charge = self.call.new_charge();
        let reply = self.run_charging(search, None, None, &mut charge).await;
        self.call.keep(charge);
        reply
    }

    async fn run_charging(
        &self,
        mut search: SearchRequest,
        filter: Option<&dyn GivenFilter>,
        selection: Option<Arc<Selection>>,
        charge: &mut Charge,
    ) -> Result<SearchReply> {
        let Self { service, call, name, began, .. } = *self;
        search.validate()?;
        let budget = limits::search_time(Duration::from_millis(search.deadline_ms.into()));
        let time_left = || budget.saturating_sub(began.elapsed());
        let mut admit = |target: &SearchTarget| target.admit_with(&mut search, filter, time_left());
        let (request, shape) = match self.known.as_ref().map(&mut admit) {
            Some(Ok(admitted)) => admitted,
            _ => {
                let target = tokio::time::timeout(time_left(), self.looked_up.clone()).await;
                let count = |error: &Error| service.count_failed(name, Traffic::Searches, 1, error);
                admit(&target.unwrap_or_else(|_| Err(late_lookup())).inspect_err(count)?)?
            }
        };
        note_target(request.collection, shape.id_type);
        if shape.is_plain() {
            let (collection, answer) = (request.collection, submit(call, request, charge).await?);
            let Some(unproved) = shape.presumption.filter(|it| !it.allows(&answer)) else {
                return service.conclude(collection, answer, shape.trace, began);
            };
            Box::pin(service.search_again(call, *unproved, None, began, charge)).await
        } else {
            let shape = ReplyShape { selection, ..shape };
            Box::pin(service.search_and_read(call, request, shape, began, charge)).await
        }
    }
}

/// Has the engine make a search, if there is the memory for it. One of a batch waits for that, since
/// the others may be what holds it. Any other is refused at once, and can go to another server.
///
/// `so_far` is what the search holds already. It is given up in order to wait, and must then be charged again.
pub async fn submit(
    call: &Call,
    mut request: EngineRequest,
    so_far: &mut Charge,
) -> Result<Result<Answer, SearchError>> {
    let (mut charge, bytes) = (call.new_charge(), memory_bytes(&request));
    if let Err(refusal) = charge.resize(bytes) {
        let _outside = call.is_batch().then(|| so_far.leave_pool()).flatten().ok_or(refusal)?;
        let began = Instant::now();
        Box::pin(charge.resize_waiting(bytes, request.deadline)).await?;
        request.deadline = request.deadline.saturating_sub(began.elapsed());
    }
    // A search runs to its end even if its client leaves, so the callback keeps the memory
    // charged until then.
    let (reply, answer) = oneshot::channel();
    let held = (call.clone(), charge);
    call.searcher().submit(request, move |answer| drop(reply.send((answer, held))));
    Ok(answer.await.map_or(Err(SearchError::Overloaded), |(answer, _)| answer))
}

impl Service {
    pub async fn search(
        &self,
        call: &Call,
        name: &str,
        search: SearchRequest,
    ) -> Result<SearchReply> {
        CallSearches::new(self, call, name, search.deadline_ms).run(search).await
    }

    /// The same for Qdrant's API, which names no alias. The reply has only some members of the payloads, and
    /// the caller gets their charge.
    pub async fn search_selecting(
        &self,
        call: &Call,
        name: &str,
        search: SearchRequest,
        filter: &dyn GivenFilter,
        selection: Option<Arc<Selection>>,
    ) -> Result<(SearchReply, Charge)> {
        let (searches, mut charge) =
            (CallSearches::new(self, call, name, search.deadline_ms), call.new_charge());
        Ok((searches.run_charging(search, Some(filter), selection, &mut charge).await?, charge))
    }

    /// Runs a batch. Each search ends as it would have alone, but the call fails as a whole if it is
    /// too large or its collection cannot be found.
    pub async fn search_batch(
        &self,
        call: &Call,
        name: &str,
        batch: BatchSearchRequest,
    ) -> Result<BatchSearchReply> {
        let searches = batch.into_searches()?;
        let longest_ms = searches.iter().map(|search| search.deadline_ms).max().unwrap_or(0);
        let shared = &CallSearches::new(self, call, name, longest_ms);
        let mut memory = ReplyMemory::of(call);
        // The body's charge is given up only once there is room for what replaces it.
        let bytes = searches.iter().map(batched_bytes).sum::<usize>()
            + RUNNING_BYTES * searches.len().min(BATCH_WINDOW);
        call.claim(bytes).await?;
        drop(call.take_charge());
        memory.grow(bytes)?;
        let memory = Mutex::new(memory);
        let run = async |search| {
            let mut charge = call.new_charge();
            let reply = shared.run_charging(search, None, None, &mut charge).await?;
            drop(charge);
            memory.lock().grow(PAYLOAD_COPIES * reply.text_bytes()).map(|()| reply)
        };
        let run = |(position, search)| run(search).map(move |reply| (position, reply));
        let running = stream::iter(searches).enumerate().map(run).buffer_unordered(BATCH_WINDOW);
        let mut results: Vec<_> = running.collect().await;
        if let (None, Some(Err(error))) = (&shared.known, shared.looked_up.peek()) {
            return Err(error.clone());
        }
        let time_left =
            Duration::from_millis(longest_ms.into()).saturating_sub(shared.began.elapsed());
        memory.into_inner().leave_with(call, time_left).await?;
        results.sort_unstable_by_key(|&(position, _)| position);
        Ok(BatchSearchReply { results: results.into_iter().map(|(_, one)| one.into()).collect() })
    }

    /// The collection `name` in this server's own copy of the metadata. The copy may be stale, so
    /// it may be used to accept a search, but never to reject one.
    pub fn known_target(&self, name: &str) -> Option<SearchTarget> {
        let metadata = self.handle.metadata().ok()?;
        let (id, collection) = metadata.known_as(name).filter(|(_, found)| found.is_visible())?;
        let space = self.handle.view().collections.get(&id)?.layout.space.clone();
        let id_type = collection.point_schema.id_type;
        let is_alias = metadata.aliases.targets.contains_key(name);
        let presumed = is_alias.then(|| Arc::new(AliasCopy { alias: name.to_owned(), metadata }));
        Some(SearchTarget { id, space, id_type, presumed })
    }

    /// Finds the collection `name` by a linearizable lookup.
    pub async fn look_up_target(&self, name: &str, patience: Duration) -> Result<SearchTarget> {
        // The lookup gets a longer time-out than the timer here, so that a slow lookup ends as
        // "deadline exceeded". Its own error is "unavailable", which would make the client eject
        // this server for other collections too.
        let lookup = self.look_up_in_service(name, patience + LOOKUP_SLACK);
        let (id, collection) =
            tokio::time::timeout(patience, lookup).await.map_err(|_| late_lookup())??;
        let open = self.handle.view().collections.get(&id).map(|open| open.layout.space.clone());
        Ok(SearchTarget {
            id,
            space: open.unwrap_or_else(|| Arc::new(Space::new(collection.schema))),
            id_type: collection.point_schema.id_type,
            presumed: None,
        })
    }

    /// Turns the engine's answer into the client's reply, if that [is plain](ReplyShape::is_plain).
    pub fn conclude(
        &self,
        collection: CollectionId,
        answer: Result<Answer, SearchError>,
        trace: bool,
        began: Instant,
    ) -> Result<SearchReply> {
        self.count_search(collection, answer.as_ref().ok(), began.elapsed());
        let answer = answer.map_err(refusal)?;
        let hit = |hit: &EngineHit| Hit {
            id: hit.id.to_integer(),
            distance: hit.distance,
            string_id: None,
            payload: None,
        };
        Ok(reply(&answer, answer.hits.iter().map(hit).collect(), trace))
    }
}

pub fn late_lookup() -> Error {
    Error::timed_out(
        "the collection could not be looked up within the deadline; try again, or raise `deadline_ms`",
    )
}

pub fn reply(answer: &Answer, hits: Vec<Hit>, trace: bool) -> SearchReply {
    let &Answer { partial, ref missing_partitions, trace: ref path, .. } = answer;
    SearchReply {
        hits,
        partial,
        missing_partitions: missing_partitions.iter().map(|partition| partition.0).collect(),
        trace: trace.then(|| Trace {
            handoffs: path.handoffs() as u32,
            steps: path.steps,
            scanned: path.scanned,
            reads: path.reads,
            cache_hits: path.cache_hits,
            servers: path.servers.iter().map(|server| server.0).collect(),
        }),
    }
}

pub fn refusal(error: SearchError) -> Error {
    let code = match error {
        // Not a 404, because only a linearizable lookup can establish that a collection does not
        // exist.
        SearchError::UnknownCollection => return from_node(trellis_node::Error::not_served()),
        SearchError::Overloaded => ErrorCode::Overloaded,
        SearchError::DeadlineExceeded => ErrorCode::DeadlineExceeded,
    };
    Error::new(code, error.to_string())
}
