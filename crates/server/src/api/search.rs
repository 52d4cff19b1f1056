//! Between a client's search and the search engine: checks on the way in, counts on the way out.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_api::{Error, ErrorCode, Hit, SearchReply, SearchRequest, Trace, limits};
use trellis_search::{Answer, Request, SearchError};
use trellis_types::CollectionId;
use trellis_vector::Space;

use super::service::Service;
use crate::searcher::Searcher;

/// A collection that this server can search now.
pub struct Target {
    id: CollectionId,
    space: Arc<Space>,
}

impl Target {
    /// Checks a search. Its own `deadline_ms` gives way to `time_left`.
    pub fn admit(&self, search: SearchRequest, time_left: Duration) -> Result<Request, Error> {
        search.validate()?;
        self.space.check_query(&search.vector).map_err(|bad| Error::invalid(bad.to_string()))?;
        Ok(Request {
            collection: self.id,
            vector: search.vector,
            k: search.k as usize,
            deadline: time_left,
            beam: search.beam,
            tuning: None,
            ignore: None,
        })
    }
}

impl Service {
    pub async fn search(
        &self,
        searcher: &Searcher,
        name: &str,
        search: SearchRequest,
    ) -> Result<SearchReply, Error> {
        let began = Instant::now();
        search.validate()?;
        let budget = limits::search_time(Duration::from_millis(search.deadline_ms.into()));
        let target = self.find_target(name, budget).await?;
        let trace = search.trace;
        let request = target.admit(search, budget.saturating_sub(began.elapsed()))?;
        self.conclude(searcher.search(request).await, trace, began)
    }

    /// The collection `name`, if this server knows it without asking any other.
    pub fn known_target(&self, name: &str) -> Option<Target> {
        let (id, _) = self.handle.metadata().ok()?.collection_named(name)?;
        Some(Target { id, space: self.handle.view().collections.get(&id)?.layout.space.clone() })
    }

    pub async fn find_target(&self, name: &str, patience: Duration) -> Result<Target, Error> {
        if let Some(target) = self.known_target(name) {
            return Ok(target);
        }
        match tokio::time::timeout(patience, self.resolve(name)).await {
            Ok(Err(error)) => return Err(error),
            // A collection is not announced until every ready server knows it.
            Err(_) if self.handle.is_ready() => return Err(Error::no_such_collection(name)),
            Ok(Ok(_)) | Err(_) => {}
        }
        self.known_target(name).ok_or_else(not_serving)
    }

    /// Turns the engine's answer into the client's reply.
    pub fn conclude(
        &self,
        answer: Result<Answer, SearchError>,
        trace: bool,
        began: Instant,
    ) -> Result<SearchReply, Error> {
        self.triage.count_search(matches!(answer, Err(SearchError::Overloaded)));
        self.metrics.count_search(answer.as_ref().ok(), began.elapsed());
        let Answer { hits, partial, missing_partitions, trace: path } =
            answer.map_err(|error| self.refusal(error))?;
        Ok(SearchReply {
            hits: hits.iter().map(|hit| Hit { id: hit.id, distance: hit.distance }).collect(),
            partial,
            missing_partitions: missing_partitions.iter().map(|partition| partition.0).collect(),
            trace: trace.then(|| Trace {
                handoffs: path.handoffs() as u32,
                steps: path.steps,
                reads: path.reads,
                cache_hits: path.cache_hits,
                servers: path.servers.iter().map(|server| server.0).collect(),
            }),
        })
    }

    fn refusal(&self, error: SearchError) -> Error {
        let code = match error {
            // A server that is starting or stopping has no collections in its view.
            SearchError::UnknownCollection if !self.handle.is_ready() => return not_serving(),
            SearchError::UnknownCollection => ErrorCode::NotFound,
            SearchError::Overloaded => ErrorCode::Overloaded,
            SearchError::DeadlineExceeded => ErrorCode::DeadlineExceeded,
        };
        Error::new(code, error.to_string())
    }
}

fn not_serving() -> Error {
    Error::unavailable("this server is starting or stopping; try another")
}
