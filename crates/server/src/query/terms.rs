//! A search by a sparse vector. A [scan](crate::reads::by_terms) takes the place of the walk, and its hits are then read whole.

use trellis_api::{Error, ErrorCode, Result, limits};
use trellis_query::Near;
use trellis_search::{Answer, EngineHit, EngineRequest};
use trellis_types::vectors;

use super::memory::Reservation;
use super::rounds::Finder;
use crate::reads::by_terms::{TermScans, Terms};

impl Finder<'_> {
    /// The query's terms, with the weights that the collection gives them.
    pub async fn terms(&self, has_idf: bool, memory: &mut Reservation<'_>) -> Result<Terms> {
        let (indices, weights) = match &self.query.near {
            Near::Terms(terms) => terms.iter().copied().unzip(),
            Near::Point(id) => {
                let point = self.example(id, memory).await?;
                let own = vectors::section(&point.payload).and_then(|it| it.get(&self.query.using));
                own.ok_or_else(lacking)?.terms().unzip()
            }
            Near::Vector(_) => Default::default(),
        };
        let mut terms = Terms { indices, weights };
        limits::within("the number of `indices`", terms.indices.len(), 0..=limits::MAX_DIM)?;
        if has_idf {
            let corpus =
                self.query.corpus.as_deref().map_or(Ok(None), |it| self.plan.target.parse(it))?;
            self.scans().weigh(&mut terms, corpus.as_ref()).await?;
        }
        Ok(terms)
    }

    pub async fn find_by_terms(&self, terms: &Terms, request: &EngineRequest) -> Result<Answer> {
        let best = self.scans().best(terms, request.filter.as_deref(), request.k).await?;
        let hit = |(id, score): (_, f32)| EngineHit { id, distance: -score, payload: None };
        Ok(Answer { hits: best.into_iter().map(hit).collect(), ..Answer::default() })
    }

    fn scans(&self) -> TermScans<'_> {
        let Self { searches, query, plan, ends_at, .. } = *self;
        TermScans {
            service: &searches.service,
            call: &searches.call,
            collection: plan.target.id,
            name: &query.using,
            ends_at,
        }
    }
}

pub fn lacking() -> Error {
    Error::new(ErrorCode::NotFound, "the point with that `id` lacks the vector; give a `vector`")
}
