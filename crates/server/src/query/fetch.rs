//! Reads what an answer did not carry: the largest payloads, and vectors.
//!
//! They are read once the walk has ended, a few at a time, and only for the candidates that may be hits. A
//! hit's distance, vector and payload are always of one version, which matches the filter.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use tokio::time::timeout_at;
use trellis_api::{Error, Id, Result};
use trellis_filter::Filter;
use trellis_replica::{StoredVector, Wanted};
use trellis_search::{Answer, EngineHit};
use trellis_types::{CollectionId, PointKey};

use super::memory::Reservation;
use super::rounds::Finder;
use crate::reads::by_filter::held_bytes;
use crate::reads::leased_reads::Sought;
use crate::reads::paced_filter::PacedFilter;
use crate::reads::paid_reads::{PaidReads, Read};
use crate::reads::{BYTES_PER_ID, POINTS_PER_READ, bytes_to_read};

/// How many of a round's candidates were offered to the collector.
pub enum Offered {
    /// All that it needed.
    All,
    /// One had changed, so the round is to be repeated.
    UntilOneChanged,
    /// Some had changed and were left out, or time ran out.
    Some,
}

/// The candidates that have been read and not yet offered. One that has gone is `None`.
type Fetched = BTreeMap<PointKey, Option<StoredVector>>;

impl Finder<'_> {
    /// Offers an answer's candidates, nearest first. It has every match of `filter` up to the distance
    /// that it was `cut_at`, if any.
    pub async fn offer_all(
        &mut self,
        answer: &Answer,
        vector: &[f32],
        filter: Option<&Filter>,
        cut_at: Option<f32>,
        may_repeat: impl Fn() -> bool,
        memory: &mut Reservation<'_>,
    ) -> Result<Offered> {
        let wanted = answer.hits.iter().filter(|hit| self.collector.wants(hit));
        let mut candidates = VecDeque::from_iter(wanted.copied());
        let (mut filter, mut fetched) = (PacedFilter::new(filter, self.ends_at), Fetched::new());
        let mut offered = Offered::All;
        // A scan's candidates are read by their ids, and it has some to spare. So one that has changed is just left out.
        let has_spares = self.terms.is_some() && self.plan.target.peeks_at_head();
        while !self.collector.is_full()
            && let Some(&hit) = candidates.front()
        {
            if let Some(stored) = self.collector.at_hand(&hit, answer) {
                // The engine has put the filter to it, so only its groups cost any time.
                if self.collector.groups.is_some() && filter.pay_for(stored).await.is_none() {
                    return Ok(Offered::Some);
                }
                candidates.pop_front();
                self.pay_to_trim(stored).await;
                self.collector.offer(&hit, stored, Vec::new())?;
            } else {
                if !fetched.contains_key(&hit.id)
                    && !self.fetch_next(&candidates, answer, &mut fetched, memory).await?
                {
                    offered = Offered::Some;
                }
                candidates.pop_front();
                let now = match fetched.remove(&hit.id).flatten() {
                    Some(point) if filter.matches(hit.id, &point.payload).await == Some(true) => {
                        self.distance_now(&hit, &point, vector)?.map(|distance| (distance, point))
                    }
                    _ => None,
                };
                match now {
                    Some((distance, point)) if distance <= hit.distance => {
                        let hit = EngineHit { distance, ..hit };
                        self.pay_to_trim(&point.payload).await;
                        self.collector.offer(&hit, &point.payload, point.vector)?;
                    }
                    // It has moved away, but is still among the candidates, so it takes its new place.
                    Some((distance, point))
                        if distance <= cut_at.unwrap_or(self.query.max_distance) =>
                    {
                        let place = candidates.partition_point(|other| other.distance <= distance);
                        candidates.insert(place, EngineHit { distance, ..hit });
                        fetched.insert(hit.id, Some(point));
                    }
                    _ if has_spares && Instant::now() < self.ends_at => {}
                    _ if may_repeat() => return Ok(Offered::UntilOneChanged),
                    _ => offered = Offered::Some,
                }
            }
            memory.hold(self.collector.memory_bytes(), 0)?;
        }
        let is_short =
            has_spares && cut_at.is_some() && self.collector.lacking().is_some_and(|it| it > 0);
        Ok(match offered {
            Offered::All if is_short && !answer.partial && may_repeat() => Offered::UntilOneChanged,
            Offered::All if is_short => Offered::Some,
            offered => offered,
        })
    }

    async fn pay_to_trim(&self, stored: &[u8]) {
        self.searches.call.pay(self.query.selection.cost(stored.len())).await;
    }

    /// Reads the next few of the candidates that are not at hand. Returns false if a scan's could not all be read.
    async fn fetch_next(
        &self,
        candidates: &VecDeque<EngineHit>,
        answer: &Answer,
        fetched: &mut Fetched,
        memory: &mut Reservation<'_>,
    ) -> Result<bool> {
        let lacks = |hit: &&EngineHit| {
            !fetched.contains_key(&hit.id) && self.collector.at_hand(hit, answer).is_none()
        };
        let count =
            self.collector.lacking().map_or(POINTS_PER_READ, |it| it.clamp(1, POINTS_PER_READ));
        let next = candidates.iter().filter(lacks).take(count);
        let mut next = Vec::from_iter(next.map(|hit| (hit.id, hit.payload)));
        fetched.extend(next.iter().map(|&(id, _)| (id, None)));
        let (target, mut is_whole) = (&self.plan.target, true);
        let found = if self.terms.is_some() && target.peeks_at_head() {
            let patience = self.patience(target.id, 1)?();
            let read = self.peek((target.id, &next), patience, 0, memory).await?;
            is_whole = read.as_ref().is_some_and(|read| read.unanswered.is_empty());
            read.map_or_else(Vec::new, |read| read.points)
        } else if self.plan.reads_points(self.query) {
            // Only the head has whole points, so a sibling's vertices are of no use.
            next.iter_mut().for_each(|(_, at)| *at = at.filter(|_| target.graph == target.id));
            self.whole_points(&next, memory).await?
        } else {
            self.payloads_of(&next, memory).await?.ok_or_else(late_read)?.points
        };
        fetched.extend(found.into_iter().map(|point| (point.id, Some(point))));
        Ok(is_whole)
    }

    /// Those of these points that exist. A get would wait for their writes, so it is only for those that a peek lacks.
    async fn whole_points(
        &self,
        sought: &[Sought],
        memory: &mut Reservation<'_>,
    ) -> Result<Vec<StoredVector>> {
        let (head, mut points) = (self.plan.target.id, Vec::new());
        if self.plan.target.peeks_at_head() {
            let patience = self.ends_at.saturating_duration_since(Instant::now());
            points =
                self.peek((head, sought), patience, 0, memory).await?.ok_or_else(late_read)?.points;
        }
        let ids = sought.iter().map(|&(id, _)| id);
        let ids = Vec::from_iter(ids.filter(|&id| points.iter().all(|point| point.id != id)));
        if !ids.is_empty() {
            let held_bytes = points.iter().map(held_bytes).sum();
            let read = self.read(Wanted::Points(ids), held_bytes, memory).await?;
            points.extend(read.ok_or_else(late_read)?.points);
        }
        Ok(points)
    }

    /// The distance of the version of a candidate that was read. A payload is read by its revision, so
    /// only a whole point can be of a later version, which may lack the vector.
    fn distance_now(
        &self,
        hit: &EngineHit,
        point: &StoredVector,
        vector: &[f32],
    ) -> Result<Option<f32>> {
        if !self.plan.reads_points(self.query) {
            return Ok(Some(hit.distance));
        }
        if let Some(terms) = &self.terms {
            return Ok(terms.score_stored(&self.query.using, &point.payload).map(|score| -score));
        }
        self.plan.examine(&point.payload)?;
        self.dense_distance(hit, point, vector)
    }

    /// The distance of a hit's point that has been read whole, unless that lacks the vector.
    pub fn dense_distance(
        &self,
        hit: &EngineHit,
        point: &StoredVector,
        vector: &[f32],
    ) -> Result<Option<f32>> {
        let Some(own) = self.plan.vector_of(self.query, point) else { return Ok(None) };
        let space = &self.plan.target.space;
        let now = space.distance(vector, &space.restore(&own).map_err(Error::internal)?);
        // Another processor may round the last digit differently.
        let is_unmoved = (hit.distance.next_down()..=hit.distance.next_up()).contains(&now);
        Ok(Some(if is_unmoved { hit.distance } else { now }))
    }

    /// The point that a search is to be near.
    pub async fn example(&self, id: &Id, memory: &mut Reservation<'_>) -> Result<StoredVector> {
        let key = id.key(self.plan.target.id_type)?;
        let patience = self.ends_at.saturating_duration_since(Instant::now());
        let sought = (self.plan.target.peeked(), &[(key, None)][..]);
        let mut read = self.peek(sought, patience, 0, memory).await?.ok_or_else(late_read)?;
        // Only a get can show that a point is absent, and only if no partition has been lost.
        if read.points.is_empty() {
            read = self.read(Wanted::Points(vec![key]), 0, memory).await?.ok_or_else(late_read)?;
        }
        if let Some(point) = read.points.pop() {
            return Ok(point);
        }
        let metadata = self.searches.service.handle.metadata()?;
        if metadata.partitions_of(self.plan.target.id).any(|id| metadata.losses(id) > 0) {
            return Err(Error::unavailable(
                "the collection has lost a partition, which may have had that `id`; give a `vector`",
            ));
        }
        Err(trellis_query::no_such_example())
    }

    /// Reads the hits of earlier pages, so as to leave out their groups. One that has been deleted has none.
    pub async fn leave_out_earlier_groups(&mut self, memory: &mut Reservation<'_>) -> Result<()> {
        let grouped = self.query.grouping.as_ref().map(|it| it.by.outside(&[]));
        let mut pace = PacedFilter::new(grouped.as_ref(), self.ends_at);
        for ids in self.plan.earlier_hits.chunks(POINTS_PER_READ) {
            let sought = Vec::from_iter(ids.iter().map(|&id| (id, None)));
            for point in self.whole_points(&sought, memory).await? {
                pace.pay_for(&point.payload).await.ok_or_else(late_read)?;
                self.collector.groups.iter_mut().for_each(|it| it.leave_out(&point.payload));
            }
        }
        Ok(())
    }

    /// Reads within the search's memory, of which the caller holds `held_bytes` beside the collector's.
    /// `None` if time runs out.
    pub async fn read(
        &self,
        wanted: Wanted,
        held_bytes: usize,
        memory: &mut Reservation<'_>,
    ) -> Result<Option<Read>> {
        let target = &self.plan.target;
        let collection = match wanted {
            Wanted::Payloads(_) => target.graph,
            Wanted::PointsWithin(..) => target.peeked(),
            // Only the head has whole points.
            Wanted::Points(_) => target.id,
        };
        self.read_from(collection, wanted, held_bytes, memory).await
    }

    pub async fn read_from(
        &self,
        collection: CollectionId,
        wanted: Wanted,
        held_bytes: usize,
        memory: &mut Reservation<'_>,
    ) -> Result<Option<Read>> {
        let (dim, pay_by) = (self.plan.target.space.schema().dim, self.ends_at);
        let bytes_per_point =
            if matches!(wanted, Wanted::Payloads(_)) { BYTES_PER_ID } else { bytes_to_read(dim) };
        let (service, call) = (&*self.searches.service, &self.searches.call);
        let reads = PaidReads { service, call, collection, bytes_per_point, pay_by };
        let mut attempt = reads.first_attempt(wanted);
        loop {
            memory.hold(self.collector.memory_bytes(), held_bytes + reads.price(&attempt))?;
            match timeout_at(pay_by.into(), reads.try_read(&mut attempt, memory.charge)).await {
                Ok(Ok(None)) => {}
                Ok(read) => return read,
                Err(_) => return Ok(None),
            }
        }
    }
}

fn late_read() -> Error {
    Error::timed_out("points or payloads were not read within the deadline; raise `deadline_ms`")
}
