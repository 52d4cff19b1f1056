//! Scrolling, counting and deleting by a filter, and searching a page at a time.

use std::time::Duration;

use trellis_api::{
    FacetRequest, FacetValue, FilterRequest, PointPage, Result, ScrollRequest, SearchReply,
    SearchRequest, matching_time, proto,
};

use crate::Client;
use crate::call::{Failure, call};

/// The client waits this much longer than the server, so that it gets the server's error.
const SLACK: Duration = Duration::from_secs(1);

/// One search, `k` hits at a time. No id comes twice, however the collection changes meanwhile.
pub struct SearchPages {
    client: Client,
    collection: String,
    search: SearchRequest,
    seen: Vec<trellis_api::Id>,
}

impl Client {
    /// A page of the points that match. For the next, give its `next` as `from`.
    pub async fn scroll(&self, collection: &str, request: ScrollRequest) -> Result<PointPage> {
        let ScrollRequest { filter, from, limit, deadline_ms, order_by, descending } = request;
        self.require_format_9(order_by.is_some() || descending, "a scroll can have an order")
            .await?;
        let (collection, from) = (collection.to_owned(), from.map(|from| from.to_string()));
        let request = proto::ScrollRequest {
            collection,
            filter,
            from,
            limit,
            deadline_ms,
            order_by,
            descending,
        };
        let timeout = matching_time(deadline_ms)? + SLACK;
        Ok(call!(self, scroll(request), Always, timeout)?)
    }

    pub async fn count(&self, collection: &str, request: FilterRequest) -> Result<u64> {
        let (timeout, request) =
            (matching_time(request.deadline_ms)? + SLACK, request.into_request(collection));
        Ok(call!(self, count(request), Always, timeout)?.count)
    }

    /// The commonest values of a declared field among the matches, each as JSON and with how many have it.
    pub async fn facet(&self, collection: &str, request: FacetRequest) -> Result<Vec<FacetValue>> {
        let FacetRequest { field, filter, limit, deadline_ms } = request;
        let request = proto::FacetRequest {
            collection: collection.to_owned(),
            field,
            filter,
            limit,
            deadline_ms,
        };
        let timeout = matching_time(deadline_ms)? + SLACK;
        Ok(call!(self, facet(request), Always, timeout)?.values)
    }

    /// Deletes the points that match, and counts them. After `DeadlineExceeded` or `Internal`, only some
    /// may be deleted.
    pub async fn delete_by_filter(&self, collection: &str, request: FilterRequest) -> Result<u64> {
        let (timeout, request) =
            (matching_time(request.deadline_ms)? + SLACK, request.into_request(collection));
        Ok(call!(self, delete_by_filter(request), IfNotTaken, timeout)
            .map_err(Failure::of_change)?
            .count)
    }

    pub fn search_pages(&self, collection: &str, search: SearchRequest) -> SearchPages {
        SearchPages {
            client: self.clone(),
            collection: collection.to_owned(),
            search,
            seen: Vec::new(),
        }
    }
}

impl SearchPages {
    /// The nearest points, or groups, that no earlier page had. A full reply with fewer than `k` is the last.
    pub async fn next(&mut self) -> Result<SearchReply> {
        let reply = self.client.search(&self.collection, self.search.without(&self.seen)).await?;
        self.seen.extend(reply.hits.iter().map(|hit| hit.id()));
        Ok(reply)
    }
}
