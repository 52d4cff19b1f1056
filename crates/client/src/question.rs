//! A search in the form in which servers are asked it. [`search`](crate::search) decides when to ask, alike for all.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Either};
use tokio::time::Instant;
use trellis_api::proto::{self, TaggedSearch};
use trellis_api::{Error, Result, SearchRequest, limits, pack_vector};
use trellis_types::ServerId;

use crate::queues::{Query, SearchEnding};
use crate::routes::Routes;
use crate::server::Server;
use crate::stream::Asked;

/// One server's outcome. Dropping it abandons the answer.
pub type Attempt = Either<Asked, BoxFuture<'static, SearchEnding>>;

pub enum Question {
    /// It goes in a stream, to the best server for this vector.
    Streamed(Vec<f32>, Query),
    /// A stream cannot name a vector, and the client has no router for one. So any server gets a call of its
    /// own, which it must answer by this time.
    Named(proto::SearchRequest, Instant),
}

pub fn is_by_name(request: &SearchRequest) -> bool {
    request.using.is_some() || !request.indices.is_empty()
}

impl Question {
    pub fn new(collection: &str, request: SearchRequest, answer_by: Instant) -> Result<Self> {
        if is_by_name(&request) {
            return Ok(Self::Named(request.into_request(collection), answer_by));
        }
        let SearchRequest { vector, k, beam, trace, exact, with_payload, filter, .. } = request;
        let search = TaggedSearch {
            vector: pack_vector(&vector),
            k,
            beam,
            trace,
            exact,
            with_payload,
            filter,
            id: request.id.map(|id| id.to_string()),
            max_distance: request.max_distance,
            group_by: request.group_by,
            exclude_groups: request.exclude_groups,
            ..Default::default()
        };
        // A message that is too large would end the stream, and with it other searches.
        limits::size(search.variable_bytes(), limits::MAX_QUERY_BYTES)?;
        Ok(Self::Streamed(vector, Query { collection: collection.into(), search, answer_by }))
    }

    /// Sends it to the best server that has not been `tried`, if there is one.
    pub fn ask(&self, routes: &Routes, tried: &[ServerId]) -> Option<(Arc<Server>, Attempt)> {
        let (server, attempt) = match self {
            Self::Streamed(vector, query) => {
                let (server, route) = routes.first_server(&query.collection, vector, tried)?;
                let mut query = query.clone();
                query.search.route = route.into();
                server.record_search();
                let asked = server.streams.ask(query);
                (server, Either::Left(asked))
            }
            Self::Named(request, answer_by) => {
                let server = routes.any_server(tried)?;
                server.record_search();
                let called = call(server.clone(), request.clone(), *answer_by).boxed();
                (server, Either::Right(called))
            }
        };
        Some((server, attempt))
    }
}

async fn call(
    server: Arc<Server>,
    mut request: proto::SearchRequest,
    answer_by: Instant,
) -> SearchEnding {
    // The server keeps some of a deadline back for the reply's way, as `answer_by` has already.
    let left = answer_by - Instant::now();
    let deadline_ms = (2 * left - limits::search_time(left)).as_millis() as u32;
    request.deadline_ms = Some(deadline_ms.clamp(1, *limits::DEADLINE_MS.end()));
    let result = match server.stub().search(request).await {
        Ok(reply) => Ok(reply.into_inner()),
        Err(status) => match Error::sent_by_server(&status) {
            Some(error) => Err(error),
            None => return SearchEnding::Lost(status.into()),
        },
    };
    server.health.hear();
    SearchEnding::Answered(result)
}
