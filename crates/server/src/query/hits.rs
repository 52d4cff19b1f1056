//! Searches whose hits need more than the engine gives: their payloads, or their string ids.
//!
//! The answer carries all but the largest payloads. Those are fetched once the search has ended, a few at a
//! time, and only for the candidates that may be in the reply. If a hit's vector has gone by then, or its payload no longer matches the filter, the search is repeated.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use tokio::time::timeout_at;
use trellis_api::{Error, ErrorCode, Hit, Result, SearchReply};
use trellis_filter::Filter;
use trellis_qdrant::Selection;
use trellis_replica::{StoredVector, Wanted};
use trellis_search::{Answer, EngineHit, EngineRequest};
use trellis_types::{CollectionId, IdType};
use trellis_vector::Space;

use super::collector::Collector;
use super::presumption::Presumption;
use super::refinements::Refinements;
use super::search::{refusal, reply, submit};
use crate::gateway::call::Call;
use crate::gateway::connections::Charge;
use crate::reads::paced_filter::PacedFilter;
use crate::reads::paid_reads::PaidReads;
use crate::reads::{BYTES_PER_ID, PAYLOAD_COPIES, POINTS_PER_READ, bytes_to_read, unpack};
use crate::service::Service;

const MAX_ATTEMPTS: usize = 8;
/// This share of a search's time is kept for reading its hits' records.
const READING_SHARE: f64 = 0.2;

/// What a search's reply is to have.
#[derive(Clone)]
pub struct ReplyShape {
    pub id_type: IdType,
    pub with_payload: bool,
    /// The members of payloads that are wanted, if not all.
    pub selection: Option<Arc<Selection>>,
    pub trace: bool,
    pub refinements: Option<Box<Refinements>>,
    pub presumption: Option<Box<Presumption>>,
}

impl ReplyShape {
    /// Whether the engine's answer has all that the reply needs.
    pub fn is_plain(&self) -> bool {
        self.id_type == IdType::Integer && !self.with_payload && self.refinements.is_none()
    }
}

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
        let found = self.find(call, request, shape.clone(), charge).await;
        let is_unproved = |presumption: &Presumption| match &found {
            Ok((answer, _)) => !presumption.is_proved_by(answer),
            Err(error) => {
                !matches!(error.code, ErrorCode::Overloaded | ErrorCode::DeadlineExceeded)
            }
        };
        match presumption.filter(|presumption| is_unproved(presumption)) {
            Some(unproved) => {
                drop(found);
                Box::pin(self.search_again(call, *unproved, shape.selection, began, charge)).await
            }
            None => self.complete(collection, found, &shape, began),
        }
    }

    pub(super) async fn find(
        &self,
        call: &Call,
        mut request: EngineRequest,
        shape: ReplyShape,
        charge: &mut Charge,
    ) -> Result<(Answer, Collector)> {
        let (collection, ends_at) = (request.collection, Instant::now() + request.deadline);
        let bytes_per_point = BYTES_PER_ID;
        let reads = PaidReads { service: self, call, collection, bytes_per_point, pay_by: ends_at };
        let collector = Collector::new(request.k, &shape);
        let mut finder = Finder { reads, charge, ends_at, collector, space: None, attempts: 1 };
        if let Some(how) = shape.refinements {
            Box::pin(finder.refine(&mut request, *how)).await?;
        }
        let last = finder.run(&request).await;
        finder.charge.resize(if last.is_ok() { finder.collector.memory_bytes() } else { 0 })?;
        let mut hits = std::mem::take(&mut finder.collector.hits);
        hits.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        Ok((Answer { hits, ..last? }, finder.collector))
    }

    /// Counts a search, and makes its reply.
    pub(super) fn complete(
        &self,
        collection: CollectionId,
        found: Result<(Answer, Collector)>,
        shape: &ReplyShape,
        began: Instant,
    ) -> Result<SearchReply> {
        if found.as_ref().err().is_none_or(crate::reports::counts::is_failure) {
            let answer = found.as_ref().ok().map(|(answer, _)| answer);
            self.count_search(collection, answer, began.elapsed());
        }
        let (answer, Collector { payloads, .. }) = found?;
        let hit = |&EngineHit { id, distance, .. }| {
            let (id, payload) =
                unpack(id, shape.id_type, payloads.get(&id).map_or(&[], |stored| stored))?;
            let (id, string_id) = id.into_fields();
            Ok(Hit { id, string_id, distance, payload: payload.filter(|_| shape.with_payload) })
        };
        let hits = answer.hits.iter().map(hit).collect::<Result<_>>()?;
        Ok(reply(&answer, hits, shape.trace))
    }
}

/// Makes one search's rounds, until its collector has all the hits that there are.
pub(super) struct Finder<'a> {
    pub reads: PaidReads<'a>,
    /// For the collector, and for the payloads that are on their way to it.
    pub charge: &'a mut Charge,
    pub ends_at: Instant,
    pub collector: Collector,
    /// Present if the search has refinements.
    pub space: Option<Arc<Space>>,
    attempts: usize,
}

impl Finder<'_> {
    /// Returns the last round's answer, without its hits.
    async fn run(&mut self, request: &EngineRequest) -> Result<Answer> {
        while let Some(round) = self.collector.next_round(request) {
            let had_hits = !self.collector.hits.is_empty();
            match self.round(round).await {
                Ok(Some(last)) => return Ok(last),
                Ok(None) => {}
                Err(error) if had_hits && error.code != ErrorCode::TooLarge => break,
                Err(error) => return Err(error),
            }
        }
        Ok(Answer { partial: true, ..Answer::default() })
    }

    /// Offers one answer's hits to the collector. `None` if another round is needed.
    async fn round(&mut self, request: EngineRequest) -> Result<Option<Answer>> {
        let (began, asked, filter) = (Instant::now(), request.k, request.filter.clone());
        self.charge.resize(self.collector.memory_bytes())?;
        let listed = self
            .space
            .clone()
            .and_then(|it| Some((it, filter.as_deref().and_then(Filter::listed_ids)?)));
        let (mut answer, is_cut) = if let Some((space, ids)) = listed {
            self.reads.bytes_per_point = bytes_to_read(request.vector.len());
            Box::pin(self.find_among(&ids, &request, &space)).await?
        } else {
            let deadline = (self.ends_at - began).mul_f64(1.0 - READING_SHARE);
            let answer =
                submit(self.reads.call, EngineRequest { deadline, ..request }, self.charge);
            (answer.await?.map_err(refusal)?, false)
        };
        let near = answer.hits.partition_point(|hit| hit.distance <= self.collector.max_distance);
        let may_have_more = near == answer.hits.len() && (near == asked || is_cut);
        answer.hits.retain(|hit| self.collector.wants(hit));
        if self.reads.call.is_batch() {
            let carried_bytes: usize =
                answer.payloads.iter().map(|(.., stored)| stored.len()).sum();
            let bytes = self.collector.memory_bytes() + PAYLOAD_COPIES * carried_bytes;
            let patience = self.ends_at.saturating_duration_since(Instant::now());
            self.charge.resize_yielding(bytes.max(self.charge.bytes()), patience).await?;
        }
        let carried = answer.payloads.drain(..).map(|(id, _, stored)| (id, stored));
        let mut payloads = BTreeMap::from_iter(carried);
        let mut filter = PacedFilter::new(filter.as_deref(), self.ends_at);
        let mut fetched = BTreeMap::new();
        for (at, hit) in answer.hits.iter().enumerate() {
            if self.collector.is_full() {
                break;
            }
            let lacks = |hit: &EngineHit| {
                Some((hit.id, self.collector.to_read(hit)?))
                    .filter(|_| !payloads.contains_key(&hit.id))
            };
            let stored = if lacks(hit).is_none() {
                // The engine has put the filter to it, so only its groups cost any time.
                let stored = payloads.remove(&hit.id).unwrap_or_default();
                if self.collector.groups.is_some() && filter.pay_for(&stored).await.is_none() {
                    answer.partial = true;
                    break;
                }
                Some(stored)
            } else {
                if fetched.is_empty() {
                    let wanted = Vec::from_iter(
                        answer.hits[at..].iter().filter_map(lacks).take(POINTS_PER_READ),
                    );
                    fetched.extend(wanted.iter().map(|&(id, _)| (id, None)));
                    self.charge.resize(self.collector.memory_bytes())?;
                    let found = self.read(Wanted::Payloads(wanted)).await?;
                    fetched.extend(found.into_iter().map(|one| (one.id, Some(one.payload))));
                }
                match fetched.remove(&hit.id).flatten() {
                    Some(stored) if filter.matches(hit.id, &stored).await == Some(true) => {
                        Some(stored)
                    }
                    _ => None,
                }
            };
            let has_time = || Instant::now() + 2 * began.elapsed() < self.ends_at;
            match stored {
                Some(stored) => self.collector.offer(*hit, stored)?,
                None if self.attempts < MAX_ATTEMPTS && has_time() => {
                    self.attempts += 1;
                    return Ok(None);
                }
                None => answer.partial = true,
            }
            self.charge.resize(self.charge.bytes().max(self.collector.memory_bytes()))?;
        }
        let lacks_groups = self.collector.groups.is_some() && !self.collector.is_full();
        Ok((answer.partial || !may_have_more || !lacks_groups).then_some(answer))
    }

    pub(super) async fn read(&mut self, wanted: Wanted) -> Result<Vec<StoredVector>> {
        let read = timeout_at(self.ends_at.into(), self.reads.read(wanted, self.charge));
        let late = |_| {
            Error::timed_out(
                "points or payloads were not read within the deadline; raise `deadline_ms`",
            )
        };
        Ok(read.await.map_err(late)??.points)
    }
}
