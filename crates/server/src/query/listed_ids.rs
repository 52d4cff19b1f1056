//! A search among the ids that its filter lists. No column has the ids, but the directory does. So it is
//! far cheaper to read these points than to look for them in the graph. The servers that store them each send their
//! nearest. Only the few that have just been written are read from their leaders, and measured here.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use trellis_api::proto::scan_step;
use trellis_api::{Error, ErrorCode, Result};
use trellis_filter::Filter;
use trellis_replica::{StoredVector, Wanted};
use trellis_search::{Answer, EngineHit, EngineRequest};
use trellis_types::payload::{MAX_REPLY_BYTES, Payload};
use trellis_types::{CollectionId, IdType, PartitionId, PointKey, format};
use trellis_vector::narrowed;

use super::memory::Reservation;
use super::rounds::Finder;
use crate::reads::leased_reads::{Leased, LeasedPoint, LeasedReads};
use crate::reads::paced_filter::PacedFilter;
use crate::reads::paid_reads::Read;
use crate::reads::{PAYLOAD_COPIES, POINTS_PER_READ, decode};

/// The reads may take this share of the search's time. The rest is for their replies.
const READING_SHARE: f64 = 0.9;
/// The memory for an id while it is located, and its place is passed on.
const BYTES_PER_LISTED_ID: usize = 160;
/// While a partition is out of reach, one that may be waiting for it is given no longer than this.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(1);

/// The nearest points so far, with their precise distances and their payloads.
#[derive(Default)]
struct Nearest {
    points: Vec<((f64, PointKey), Bytes)>,
    /// Those beyond this one have been dropped, since the nearer ones have more payloads than a reply.
    cut_at: Option<(f64, PointKey)>,
}

impl Nearest {
    /// Keeps the best `k` at most, and returns the size of their payloads.
    fn trim(&mut self, k: usize) -> usize {
        let Self { points, cut_at } = self;
        points.retain(|(place, _)| cut_at.is_none_or(|cut| *place <= cut));
        points.sort_by(|(a, _), (b, _)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        points.truncate(k);
        let mut bytes = 0;
        let is_over = |(_, payload): &(_, Bytes)| {
            bytes += payload.len();
            bytes > MAX_REPLY_BYTES
        };
        if let Some(last) = points.iter().position(is_over) {
            *cut_at = Some(points[last].0);
            points.truncate(last + 1);
        }
        bytes
    }
}

impl Finder<'_> {
    pub fn is_out_of_reach(&self, collection: CollectionId, partition: PartitionId) -> bool {
        let view = self.searches.service.handle.view();
        let open = view.collections.get(&collection);
        open.is_some_and(|open| open.layout.servers_of(partition).is_empty())
    }

    /// For so many peeks at a collection, one after another: returns what tells how long the next may take.
    pub fn patience(
        &self,
        collection: CollectionId,
        peeks: usize,
    ) -> Result<impl Fn() -> Duration + use<>> {
        let (began, metadata) = (Instant::now(), self.searches.service.handle.metadata()?);
        let time = self.ends_at.saturating_duration_since(began).mul_f64(READING_SHARE);
        let most =
            match metadata.partitions_of(collection).any(|id| self.is_out_of_reach(collection, id))
            {
                true => OUTAGE_PATIENCE.min(time / peeks as u32),
                false => time,
            };
        Ok(move || most.min(time.saturating_sub(began.elapsed())))
    }

    /// Also returns whether hits were left out for the size of their payloads.
    pub async fn find_among(
        &self,
        ids: &[PointKey],
        request: &EngineRequest,
        memory: &mut Reservation<'_>,
    ) -> Result<(Answer, bool)> {
        let (handle, ends_at) = (&self.searches.service.handle, self.ends_at);
        let collection = self.plan.target.peeked();
        let metadata = handle.metadata()?;
        let lost = metadata.partitions_of(collection).filter(|&id| metadata.losses(id) > 0);
        let mut missing = BTreeSet::from_iter(lost);
        // Even with no ids a partition must be asked, since only that shows that the collection exists.
        let mut sought = Vec::from_iter(
            ids.iter().filter(|id| !self.plan.excluded.contains(id)).map(|&id| (id, None)),
        );
        sought.extend(sought.is_empty().then_some((PointKey::FIRST, None)));
        let reads = LeasedReads {
            nearest: Some(self.nearest(request)),
            ..self.leased_reads(collection, request.k)
        };
        memory.hold(self.collector.memory_bytes(), sought.len() * BYTES_PER_LISTED_ID)?;
        let cut_short = || Leased { is_cut_short: true, ..Leased::default() };
        let mut leased = reads.read(&sought).await?.unwrap_or_else(cut_short);
        let sizes = leased.points.iter().map(|point| point.payload.len());
        memory.hold(self.collector.memory_bytes(), PAYLOAD_COPIES * sizes.sum::<usize>())?;
        missing.extend(leased.missing);
        let (mut nearest, mut partial) =
            (Nearest::default(), leased.is_cut_short || !missing.is_empty());
        for LeasedPoint { id, payload, distance, .. } in leased.points {
            if !self.plan.excluded.contains(&id) {
                nearest.points.push(((distance, id), self.needed(payload)?));
            }
        }
        leased.unsure.sort_unstable();
        leased.unsure.dedup();
        let (mut rest, mut held_bytes) = (&leased.unsure[..], nearest.trim(request.k));
        // Few payloads are so large that twice as many do not fit in one read.
        let mut at_once = 2 * POINTS_PER_READ;
        let patience = self.patience(collection, rest.len().div_ceil(at_once).max(1))?;
        let mut filter = PacedFilter::new(request.filter.as_deref(), ends_at);
        while !rest.is_empty() {
            let (part, later) = rest.split_at(at_once.min(rest.len()));
            let wanted = Wanted::PointsWithin(part.into(), patience());
            let Read { points, unanswered } = match self.read(wanted, held_bytes, memory).await {
                Err(error) if error.code == ErrorCode::TooLarge && at_once > POINTS_PER_READ => {
                    at_once = POINTS_PER_READ;
                    continue;
                }
                Err(error) => return Err(error),
                Ok(Some(read)) => read,
                Ok(None) => {
                    partial = true;
                    break;
                }
            };
            rest = later;
            partial |= !unanswered.is_empty();
            missing
                .extend(unanswered.into_iter().filter(|&it| self.is_out_of_reach(collection, it)));
            for point in points {
                let Some(precise) = self.measure(&request.vector, &point)? else { continue };
                let (id, payload) = (point.id, point.payload.clone());
                let Some(matches) = filter.matches(id, &payload).await else {
                    (partial, rest) = (true, &[]);
                    break;
                };
                if matches && !self.plan.excluded.contains(&id) {
                    nearest.points.push(((precise, id), self.needed(payload)?));
                }
            }
            held_bytes = nearest.trim(request.k);
        }
        let split = |((precise, id), payload)| {
            (EngineHit { id, distance: narrowed(precise), payload: None }, (id, 0, payload))
        };
        let (hits, payloads) = nearest.points.into_iter().map(split).unzip();
        let missing_partitions = missing.into_iter().collect();
        let answer = Answer { hits, payloads, partial, missing_partitions, ..Answer::default() };
        Ok((answer, nearest.cut_at.is_some()))
    }

    /// What to ask each server for, and when it must make do with what it has.
    fn nearest(&self, request: &EngineRequest) -> (scan_step::Nearest, Instant) {
        let Self { query, plan, terms, .. } = self;
        let needs_payloads = query.needs_payloads() || plan.target.id_type == IdType::String;
        let nearest = scan_step::Nearest {
            graph: plan.target.graph.0,
            using: query.using.clone(),
            vector: terms.as_ref().map_or(&request.vector, |terms| &terms.weights).clone(),
            is_sparse: terms.is_some(),
            indices: terms.iter().flat_map(|terms| terms.indices.iter().copied()).collect(),
            filter: format::encode(request.filter.as_deref().unwrap_or(&Filter::default())).into(),
            k: request.k as u32,
            with_payloads: needs_payloads && !plan.reads_points(query),
            time_left_us: 0,
        };
        (nearest, Instant::now() + request.deadline.mul_f64(READING_SHARE))
    }

    /// The precise distance of a point that has been read whole, unless it lacks the vector or shares no term.
    fn measure(&self, query: &[f32], point: &StoredVector) -> Result<Option<f64>> {
        if let Some(terms) = &self.terms {
            let score = terms.score_stored(&self.query.using, &point.payload);
            return Ok(score.map(|score| -f64::from(score)));
        }
        let Some(vector) = self.plan.vector_of(self.query, point) else { return Ok(None) };
        let space = &self.plan.target.space;
        let stored = space.restore(&vector).map_err(|bad| Error::internal(bad.to_string()))?;
        Ok(Some(space.precise_distance(query, &stored)))
    }

    /// As much of a stored payload as the collector will need.
    fn needed(&self, stored: Bytes) -> Result<Bytes> {
        if self.plan.reads_points(self.query) {
            return Ok(Bytes::new());
        }
        if self.query.grouping.is_some() {
            return Ok(stored);
        }
        let Payload { id_text, json } = decode(&stored)?;
        let selected = self.query.selection.of_payload(json.to_owned());
        Ok(Payload { id_text, json: selected.as_deref().unwrap_or_default() }.encode().into())
    }
}
