//! Searches whose hits need more than the engine gives: their payloads, or their string ids.
//!
//! The answer carries all but the largest payloads. Those are fetched once the search has ended. If a
//! hit's vector has gone by then, or its payload no longer matches the filter, the search is repeated.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use tokio::time::timeout_at;
use trellis_api::{Error, ErrorCode, Hit, Result, SearchReply};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::StoredVector;
use trellis_search::{Answer, EngineHit, EngineRequest};
use trellis_types::payload::PayloadRef;
use trellis_types::{CollectionId, IdType, PointKey};

use super::call::Call;
use super::paced_filter::PacedFilter;
use super::presumption::Presumption;
use super::reads::{PAYLOAD_COPIES, unpack};
use super::refinements::Refinements;
use super::search::{refusal, reply, submit};
use super::service::Service;
use crate::connections::Charge;

const MAX_ATTEMPTS: usize = 8;
/// This share of a search's time is kept for reading its hits' records.
const READING_SHARE: f64 = 0.2;

/// What a search's reply is to have.
#[derive(Clone)]
pub struct ReplyShape {
    pub id_type: IdType,
    pub with_payload: bool,
    pub trace: bool,
    pub refinements: Option<Box<Refinements>>,
    pub presumption: Option<Box<Presumption>>,
}

impl ReplyShape {
    /// Whether the engine's answer has all that the reply needs.
    pub fn is_plain(&self) -> bool {
        self.id_type == IdType::Integer && !self.with_payload && self.refinements.is_none()
    }

    fn to_read(&self, hit: &EngineHit) -> Option<(PointKey, PayloadRef)> {
        Some((hit.id, hit.payload?)).filter(|_| self.with_payload || hit.id.is_hashed())
    }
}

pub type Payloads = BTreeMap<PointKey, Bytes>;

impl Service {
    /// Runs a search and completes its hits. `charge` grows by the memory of their payloads.
    pub async fn search_and_read(
        &self,
        call: &Call,
        request: EngineRequest,
        mut shape: ReplyShape,
        began: Instant,
        charge: &mut Charge,
    ) -> Result<SearchReply> {
        let (collection, presumption) = (request.collection, shape.presumption.take());
        let found = self.find(call, request, shape.clone()).await;
        let is_unproved = |presumption: &Presumption| match &found {
            Ok((answer, _)) => !presumption.is_proved_by(answer),
            Err(error) => {
                !matches!(error.code, ErrorCode::Overloaded | ErrorCode::DeadlineExceeded)
            }
        };
        match presumption.filter(|presumption| is_unproved(presumption)) {
            Some(unproved) => Box::pin(self.search_again(call, *unproved, began, charge)).await,
            None => self.complete(collection, found, &shape, began, charge),
        }
    }

    pub(super) async fn find(
        &self,
        call: &Call,
        request: EngineRequest,
        mut shape: ReplyShape,
    ) -> Result<(Answer, Payloads)> {
        match shape.refinements.take() {
            Some(how) => Box::pin(self.find_refined(call, request, *how, shape)).await,
            None => self.find_with_payloads(call, request, &shape).await,
        }
    }

    /// Counts a search, and makes its reply.
    pub(super) fn complete(
        &self,
        collection: CollectionId,
        found: Result<(Answer, Payloads)>,
        shape: &ReplyShape,
        began: Instant,
        charge: &mut Charge,
    ) -> Result<SearchReply> {
        if found.as_ref().err().is_none_or(super::counts::is_failure) {
            let answer = found.as_ref().ok().map(|(answer, _)| answer);
            self.count_search(collection, answer, began.elapsed());
        }
        let (answer, payloads) = found?;
        charge.resize(
            charge.bytes() + PAYLOAD_COPIES * payloads.values().map(Bytes::len).sum::<usize>(),
        )?;
        let hit = |&EngineHit { id, distance, .. }| {
            let (id, payload) =
                unpack(id, shape.id_type, payloads.get(&id).map_or(&[], |stored| stored))?;
            let (id, string_id) = id.into_fields();
            Ok(Hit { id, string_id, distance, payload: payload.filter(|_| shape.with_payload) })
        };
        let hits = answer.hits.iter().map(hit).collect::<Result<_>>()?;
        Ok(reply(&answer, hits, shape.trace))
    }

    pub(super) async fn find_with_payloads(
        &self,
        call: &Call,
        mut request: EngineRequest,
        shape: &ReplyShape,
    ) -> Result<(Answer, Payloads)> {
        request.carry_payloads(shape.with_payload);
        let (ends_at, mut attempts) = (Instant::now() + request.deadline, 1..=MAX_ATTEMPTS);
        loop {
            let began = Instant::now();
            let deadline = (ends_at - began).mul_f64(1.0 - READING_SHARE);
            let mut answer = submit(call, EngineRequest { deadline, ..request.clone() })?
                .await
                .map_err(refusal)?;
            let carried = answer.payloads.drain(..).map(|(id, _, stored)| (id, stored));
            let mut payloads = Payloads::from_iter(carried);
            let wanted = answer.hits.iter().filter_map(|hit| shape.to_read(hit));
            let wanted = Vec::from_iter(wanted.filter(|(id, _)| !payloads.contains_key(id)));
            let wanted_count = payloads.len() + wanted.len();
            let fetched = self.read_payloads(request.collection, wanted, ends_at).await?;
            let mut filter = PacedFilter::new(request.filter.as_deref(), ends_at);
            for (id, stored) in fetched {
                let Some(matches) = filter.matches(id, &stored).await else { break };
                payloads.extend(matches.then_some((id, stored)));
            }
            if payloads.len() == wanted_count {
                return Ok((answer, payloads));
            }
            let has_time = Instant::now() + 2 * began.elapsed() < ends_at;
            if !has_time || attempts.next() == Some(MAX_ATTEMPTS) {
                answer
                    .hits
                    .retain(|hit| shape.to_read(hit).is_none() || payloads.contains_key(&hit.id));
                answer.partial = true;
                return Ok((answer, payloads));
            }
        }
    }

    async fn read_payloads(
        &self,
        collection: CollectionId,
        wanted: Vec<(PointKey, PayloadRef)>,
        ends_at: Instant,
    ) -> Result<Payloads> {
        if wanted.is_empty() {
            return Ok(Payloads::new());
        }
        let found = self.read_by(collection, Operation::Payloads(wanted), ends_at).await?;
        Ok(found.into_iter().map(|found| (found.id, found.payload)).collect())
    }

    /// Reads points for a search whose time `ends_at`.
    pub(super) async fn read_by(
        &self,
        collection: CollectionId,
        read: Operation,
        ends_at: Instant,
    ) -> Result<Vec<StoredVector>> {
        let read = timeout_at(ends_at.into(), self.handle.operate(collection, read));
        let late = |_| {
            Error::timed_out(
                "points or payloads were not read within the deadline; raise `deadline_ms`",
            )
        };
        let WritePathReply::Found(found) = read.await.map_err(late)?? else { unreachable!() };
        Ok(found)
    }
}
