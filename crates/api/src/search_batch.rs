//! Many searches in one call, and their results.

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::limits::{self, MAX_BATCH_HITS, MAX_BATCH_SEARCHES};
use crate::proto::{self, search_result};
use crate::{Error, ErrorBody, Result, SearchReply, SearchRequest};

/// Searches of one collection. Each deadline counts from the arrival of the call. One that is left
/// out is 50 ms, plus 5 ms for each of the other searches.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchSearchRequest {
    /// Their `k` may add up to 100,000.
    #[serde(deserialize_with = "bounded")]
    #[schema(value_type = Vec<SearchRequest>, max_items = 1000)]
    pub searches: Vec<proto::SearchRequest>,
}

/// One result for each search, in the order of the request.
#[derive(Debug, Serialize, ToSchema)]
pub struct BatchSearchReply {
    pub results: Vec<SearchResult>,
}

/// The body that a search would have been answered with, had it been sent alone.
#[derive(Debug, Serialize, ToSchema)]
#[serde(untagged)]
pub enum SearchResult {
    Reply(SearchReply),
    Error(ErrorBody),
}

fn bounded<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<proto::SearchRequest>, D::Error> {
    let shrink = |search: &mut proto::SearchRequest| search.vector.shrink_to_fit();
    limits::bounded_list(list, MAX_BATCH_SEARCHES, shrink)
}

impl BatchSearchRequest {
    /// Checks the limits on the batch as a whole, and fills in the searches' defaults.
    pub fn into_searches(self) -> Result<Vec<SearchRequest>> {
        let count = self.searches.len();
        limits::at_most("searches", count, MAX_BATCH_SEARCHES)?;
        let searches = Vec::from_iter(self.searches.into_iter().map(|mut search| {
            search.deadline_ms.get_or_insert(limits::default_batch_deadline_ms(count));
            SearchRequest::from(search)
        }));
        // A search whose `k` is out of range fails by itself.
        let hits: u32 = searches.iter().map(|s| s.k).filter(|k| limits::K.contains(k)).sum();
        if hits > MAX_BATCH_HITS {
            return Err(Error::invalid(format!(
                "the searches' `k` add up to {hits}; ask for at most {MAX_BATCH_HITS} in one call"
            )));
        }
        Ok(searches)
    }
}

impl BatchSearchReply {
    /// The replies of the searches that did not fail.
    pub fn replies(&self) -> impl Iterator<Item = &SearchReply> {
        self.results.iter().filter_map(|result| match result {
            SearchResult::Reply(reply) => Some(reply),
            SearchResult::Error(_) => None,
        })
    }
}

impl From<Result<SearchReply>> for SearchResult {
    fn from(result: Result<SearchReply>) -> Self {
        result.map_or_else(|error| Self::Error(ErrorBody { error }), Self::Reply)
    }
}

impl From<BatchSearchReply> for proto::BatchSearchReply {
    fn from(reply: BatchSearchReply) -> Self {
        let outcomes = reply.results.into_iter().map(|result| match result {
            SearchResult::Reply(reply) => search_result::Outcome::Reply(reply),
            SearchResult::Error(body) => search_result::Outcome::Error(body.error.into()),
        });
        Self { results: outcomes.map(|one| proto::SearchResult { outcome: Some(one) }).collect() }
    }
}
