//! A search by a sparse vector. A [scan](crate::reads::by_terms) takes the place of the walk, and its hits are then read whole.

use std::time::Instant;

use trellis_api::{Error, ErrorCode, Result, limits};
use trellis_query::Near;
use trellis_search::{Answer, EngineRequest};
use trellis_types::vectors;

use super::memory::Reservation;
use super::rounds::Finder;
use crate::reads::by_terms::{Candidates, TermScans, Terms};

/// A scan finds so many more candidates than are wanted, and a quarter more, in case some are being overwritten.
const SPARE_CANDIDATES: usize = 8;

impl Finder<'_> {
    /// Finds the query's terms, with the weights that the collection gives them. Returns false if time runs out.
    pub async fn take_terms(
        &mut self,
        has_idf: bool,
        memory: &mut Reservation<'_>,
    ) -> Result<bool> {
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
            let Some(missing) = self.scans().weigh(&mut terms, corpus.as_ref()).await? else {
                return Ok(false);
            };
            self.unweighed = missing;
        }
        self.terms = Some(terms);
        Ok(true)
    }

    /// Also returns the distance up to which the answer has every match, unless it has them all.
    pub async fn find_by_terms(
        &self,
        terms: &Terms,
        request: &EngineRequest,
    ) -> Result<(Answer, Option<f32>)> {
        let (most, cutoff) =
            (request.k + request.k / 4 + SPARE_CANDIDATES, Instant::now() + request.deadline);
        let Candidates { hits, cut_at, missing, is_cut_short } =
            self.scans().best(terms, request.filter.as_deref(), most, cutoff).await?;
        let partial = is_cut_short || !missing.is_empty();
        Ok((Answer { hits, partial, missing_partitions: missing, ..Answer::default() }, cut_at))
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
