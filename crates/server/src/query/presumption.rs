//! Searches through an alias, with no lookup.
//!
//! A search *presumes* that this server's copy of the alias is right. Its answer rests on confirmed leases
//! anyway, and brings the fence of one, which vouches for the copy just as it would in a lookup. If it does
//! not, the answer is dropped, the alias is looked up, and the search is made again.

use std::sync::Arc;
use std::time::Instant;

use trellis_api::{Result, SearchReply, SearchRequest};
use trellis_cluster::Metadata;
use trellis_qdrant::Selection;
use trellis_search::{Answer, SearchError};

use super::hits::ReplyShape;
use crate::gateway::call::Call;
use crate::gateway::connections::Charge;
use crate::reports::counts::Traffic;
use crate::service::Service;

/// An alias, and the copy of the metadata by which it was resolved.
pub struct AliasCopy {
    pub alias: String,
    pub metadata: Arc<Metadata>,
}

/// What is needed to judge one search's answer, and to repeat the search.
#[derive(Clone)]
pub struct Presumption {
    pub copy: Arc<AliasCopy>,
    pub search: SearchRequest,
    pub ends_at: Instant,
}

impl Presumption {
    pub fn is_proved_by(&self, answer: &Answer) -> bool {
        let AliasCopy { alias, metadata } = &*self.copy;
        answer.fence.is_some_and(|fence| metadata.is_vouched_for(alias, fence))
    }

    /// Whether the client may have this outcome. Overload and lateness say nothing of a collection.
    pub fn allows(&self, outcome: &Result<Answer, SearchError>) -> bool {
        match outcome {
            Ok(answer) => self.is_proved_by(answer),
            Err(error) => *error != SearchError::UnknownCollection,
        }
    }
}

impl Service {
    /// Repeats a search whose presumption has not been proved.
    pub async fn search_again(
        &self,
        call: &Call,
        Presumption { copy, mut search, ends_at }: Presumption,
        selection: Option<Arc<Selection>>,
        began: Instant,
        charge: &mut Charge,
    ) -> Result<SearchReply> {
        let time_left = || ends_at.saturating_duration_since(Instant::now());
        let target = self.look_up_target(&copy.alias, time_left()).await;
        let count = |error: &_| self.count_failed(&copy.alias, Traffic::Searches, 1, error);
        let target = target.inspect_err(count)?;
        let (request, shape) = target.admit(&mut search, time_left())?;
        let (collection, shape) = (request.collection, ReplyShape { selection, ..shape });
        let found = self.find(call, request, shape.clone(), charge).await;
        self.complete(collection, found, &shape, began)
    }
}
