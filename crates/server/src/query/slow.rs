//! Puts the searches that make no walk into the slow log. The search threads log the others.

use trellis_api::{Error, SearchParts, Span};
use trellis_query::Query;
use trellis_search::Answer;
use trellis_security::Key;

use super::Searches;
use super::plan::Plan;
use crate::search_threads::spans::SLOW_SEARCH;

impl Searches {
    /// All of such a search's time counts as `walk`, since its scans and reads are not timed apart.
    pub(super) fn log_if_slow(&self, query: &Query, plan: &Plan, outcome: Result<&Answer, &Error>) {
        let (handle, took) = (&self.service.handle, self.began.elapsed());
        let failure = match outcome {
            Ok(answer) => answer.partial.then_some("partial"),
            Err(error) => Some(error.code.name()),
        };
        if took < SLOW_SEARCH && failure.is_none() {
            return;
        }
        let (metadata, id) = (handle.metadata().ok(), plan.target.id);
        let name = metadata.and_then(|known| Some(known.collections.get(&id)?.name.clone()));
        handle.slow_log.log_search(took, failure.is_some(), |end_us| Span {
            server: handle.id().map_or(0, |id| id.0),
            end_us,
            outcome: failure.unwrap_or("full").to_owned(),
            parts: Some(SearchParts { walk_ms: took.as_secs_f64() * 1e3, ..Default::default() }),
            collection: name.unwrap_or_else(|| format!("@{}", id.0)),
            k: query.k as u32,
            filter: plan.filter.as_ref().map(|filter| filter.shape()).unwrap_or_default(),
            key: self.call.key().map(Key::name).unwrap_or_default(),
            ..Span::default()
        });
    }
}
