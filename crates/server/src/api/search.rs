//! Passes a client's search to the search engine. It validates the request, and converts the answer
//! and counts it in the metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use trellis_api::{Error, ErrorCode, Hit, Result, SearchReply, SearchRequest, Trace, limits};
use trellis_search::{Answer, EngineRequest, SearchError};
use trellis_types::CollectionId;
use trellis_vector::Space;

use super::call::Call;
use super::service::Service;
use crate::handle::from_node;

const LOOKUP_SLACK: Duration = Duration::from_millis(100);

/// The collection that a search is for.
pub struct SearchTarget {
    id: CollectionId,
    space: Arc<Space>,
}

impl SearchTarget {
    /// Validates a search and builds the engine's request, moving the vector out of `search`. The
    /// deadline is `time_left`, and not the search's own `deadline_ms`.
    pub fn admit(&self, search: &mut SearchRequest, time_left: Duration) -> Result<EngineRequest> {
        search.validate()?;
        self.space.check_query(&search.vector).map_err(|bad| Error::invalid(bad.to_string()))?;
        let (vector, k) = (std::mem::take(&mut search.vector), search.k as usize);
        Ok(EngineRequest { beam: search.beam, ..EngineRequest::new(self.id, vector, k, time_left) })
    }
}

/// Estimates the memory that a search holds: copies of its baton, its reads, and then its answer.
pub fn memory_bytes(request: &EngineRequest) -> usize {
    let beam = request.beam.unwrap_or(0) as usize;
    2048 + 16 * request.vector.len() + 256 * request.k + 32 * beam
}

impl Service {
    pub async fn search(
        &self,
        call: &Call,
        name: &str,
        mut search: SearchRequest,
    ) -> Result<SearchReply> {
        let began = Instant::now();
        search.validate()?;
        let budget = limits::search_time(Duration::from_millis(search.deadline_ms.into()));
        let mut admit = |target: SearchTarget| {
            target.admit(&mut search, budget.saturating_sub(began.elapsed()))
        };
        let request = match self.known_target(name).map(&mut admit) {
            Some(Ok(request)) => request,
            _ => admit(self.look_up_target(name, budget).await?)?,
        };
        call.reserve_now(memory_bytes(&request))?;
        // A search runs to its end even if its client leaves, so the callback owns a clone of
        // `call` to keep the memory charged until then.
        let (reply, answer) = oneshot::channel();
        let held = call.clone();
        call.searcher().submit(request, move |answer| drop(reply.send((answer, held))));
        let answer = answer.await.map_or(Err(SearchError::Overloaded), |(answer, _)| answer);
        self.conclude(answer, search.trace, began)
    }

    /// The collection `name` in this server's own copy of the metadata. The copy may be stale, so
    /// it may be used to accept a search, but never to reject one.
    pub fn known_target(&self, name: &str) -> Option<SearchTarget> {
        let (id, _) = self.handle.metadata().ok()?.collection_named(name)?;
        let space = self.handle.view().collections.get(&id)?.layout.space.clone();
        Some(SearchTarget { id, space })
    }

    /// Finds the collection `name` by a linearizable lookup.
    pub async fn look_up_target(&self, name: &str, patience: Duration) -> Result<SearchTarget> {
        // The lookup gets a longer time-out than the timer here, so that a slow lookup ends as
        // "deadline exceeded". Its own error is "unavailable", which would make the client eject
        // this server for other collections too.
        let lookup = self.look_up_in_service(name, patience + LOOKUP_SLACK);
        let (id, collection) = tokio::time::timeout(patience, lookup).await.map_err(|_| {
            let message = "the collection could not be looked up within the deadline; try again, \
                           or raise `deadline_ms`";
            Error::timed_out(message)
        })??;
        Ok(SearchTarget { id, space: Arc::new(Space::new(collection.schema)) })
    }

    /// Turns the engine's answer into the client's reply.
    pub fn conclude(
        &self,
        answer: Result<Answer, SearchError>,
        trace: bool,
        began: Instant,
    ) -> Result<SearchReply> {
        self.metrics.count_search(answer.as_ref().ok(), began.elapsed());
        let Answer { hits, partial, missing_partitions, trace: path } = answer.map_err(refusal)?;
        Ok(SearchReply {
            hits: hits
                .iter()
                .map(|hit| Hit { id: hit.id.to_integer(), distance: hit.distance })
                .collect(),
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
        })
    }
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
