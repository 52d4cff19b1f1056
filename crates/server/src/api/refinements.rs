//! The kinds of search that are made of other calls: by a stored id, within a distance, with one hit for
//! each value of a field, and among listed ids.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout_at;
use trellis_api::{Error, ErrorCode, Result, SearchRequest, limits};
use trellis_filter::{Filter, Groups, Test};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::StoredVector;
use trellis_search::{Answer, EngineHit, EngineRequest};
use trellis_types::{IdType, PointKey};
use trellis_vector::{Space, narrowed};

use super::call::Call;
use super::hits::{Payloads, ReplyShape};
use super::paced_filter::PacedFilter;
use super::reads::POINTS_PER_READ;
use super::service::Service;

/// A grouped search asks for this many hits for each group that it lacks.
const HITS_PER_GROUP: usize = 3;
/// How many reads of listed ids one search has under way.
const READS_AT_ONCE: usize = 2;
/// They may take this share of the search's time. The rest is for their replies.
const READING_SHARE: f64 = 0.9;
/// While a partition is out of reach, one that may be waiting for it is given no longer than this.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Refinements {
    space: Arc<Space>,
    like: Option<PointKey>,
    max_distance: f32,
    groups: Option<Groups>,
}

impl Refinements {
    /// `None` if the search needs none.
    pub fn of(
        search: &SearchRequest,
        filter: Option<&Filter>,
        (space, id_type): (&Arc<Space>, IdType),
    ) -> Result<Option<Box<Self>>> {
        let SearchRequest { id, max_distance, group_by, .. } = search;
        let lists_ids =
            filter.is_some_and(|it| it.tests().any(|test| matches!(test, Test::HasId(_))));
        if id.is_none() && max_distance.is_none() && group_by.is_none() && !lists_ids {
            return Ok(None);
        }
        let bad_path = || Error::invalid("give `group_by` a field such as `a` or `a.b`");
        Ok(Some(Box::new(Self {
            space: space.clone(),
            like: id.as_ref().map(|id| id.key(id_type)).transpose()?,
            max_distance: max_distance.unwrap_or(f32::INFINITY),
            groups: group_by
                .as_deref()
                .map(|path| Groups::by(path).ok_or_else(bad_path))
                .transpose()?,
        })))
    }
}

impl Service {
    pub(super) async fn find_refined(
        &self,
        call: &Call,
        mut request: EngineRequest,
        Refinements { space, like, max_distance, mut groups }: Refinements,
        mut shape: ReplyShape,
    ) -> Result<(Answer, Payloads)> {
        let (ends_at, k) = (Instant::now() + request.deadline, request.k);
        if let Some(id) = like {
            let mut found =
                self.read_by(request.collection, Operation::Get(vec![id]), ends_at).await?;
            let absent =
                || Error::new(ErrorCode::NotFound, "no point has that `id`; give a `vector`");
            request.vector = found.pop().ok_or_else(absent)?.vector;
            request.filter = Some(Arc::new(Filter::without_id(request.filter.as_deref(), id)));
        }
        // The ids to leave out are usually the nearest, as those of earlier pages are. Asking for so many
        // more hits is far cheaper than a filter that the best vertices keep failing.
        let mut excluded = BTreeSet::new();
        if let Some((ids, rest)) = request.filter.as_deref().map(Filter::split_off_excluded_ids)
            && k + ids.len() <= limits::MAX_K
        {
            (excluded, request.filter) = (ids.into_iter().collect(), rest.map(Arc::new));
        }
        shape.with_payload |= groups.is_some();
        let (mut all, mut payloads) = (Answer::default(), Payloads::new());
        let mut charge = call.new_charge();
        loop {
            let mut round = request.clone();
            round.deadline = ends_at.saturating_duration_since(Instant::now());
            if let Some(groups) = &groups {
                let Some(others) = groups.others(request.filter.as_deref()) else {
                    all.partial = true;
                    break;
                };
                round.filter = Some(Arc::new(others));
                round.k = HITS_PER_GROUP * (k - all.hits.len());
            }
            round.k = limits::MAX_K.min(round.k + excluded.len());
            let (asked, filter) = (round.k, round.filter.clone());
            let found = match round.filter.as_deref().and_then(Filter::listed_ids) {
                Some(ids) => self.find_among(&ids, &round, &space, ends_at).await,
                None => self.find_with_payloads(call, round, &shape).await,
            };
            let (mut answer, mut stored) = match found {
                Err(_) if !all.hits.is_empty() => {
                    (Answer { partial: true, ..Answer::default() }, Payloads::new())
                }
                found => found?,
            };
            let near = answer.hits.partition_point(|hit| hit.distance <= max_distance);
            let mut hits = all.hits;
            let mut pace = PacedFilter::new(filter.as_deref(), ends_at);
            for hit in answer.hits[..near].iter().filter(|hit| !excluded.contains(&hit.id)) {
                let payload = stored.remove(&hit.id).unwrap_or_default();
                if hits.len() == k || payloads.contains_key(&hit.id) {
                    continue;
                }
                if let Some(groups) = &mut groups {
                    if pace.pay_for(&payload).await.is_none() {
                        answer.partial = true;
                        break;
                    }
                    charge.resize(groups.memory_bytes())?;
                    if !groups.add(hit.id, &payload) {
                        continue;
                    }
                }
                hits.push(*hit);
                payloads.insert(hit.id, payload);
            }
            all = Answer { hits, ..answer };
            if groups.is_none() || all.partial || near < asked || all.hits.len() == k {
                break;
            }
        }
        all.hits.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        Ok((all, payloads))
    }

    /// No column has the ids, but the directory does. So it is far cheaper to get these points than to
    /// look for them in the graph.
    async fn find_among(
        &self,
        ids: &[PointKey],
        request: &EngineRequest,
        space: &Space,
        ends_at: Instant,
    ) -> Result<(Answer, Payloads)> {
        let metadata = self.handle.metadata()?;
        let lost = metadata.partitions_of(request.collection).filter(|&id| metadata.losses(id) > 0);
        let mut missing = BTreeSet::from_iter(lost);
        let is_out_of_reach = |partition: &_| {
            let view = self.handle.view();
            let open = view.collections.get(&request.collection);
            open.is_some_and(|open| open.layout.servers_of(*partition).is_empty())
        };
        // Even with no ids a partition must be asked, since only that shows that the collection exists.
        let parts = if ids.is_empty() { &[PointKey::FIRST] } else { ids }.chunks(POINTS_PER_READ);
        let (parts, time) =
            (Vec::from_iter(parts.map(<[_]>::to_vec)), request.deadline.mul_f64(READING_SHARE));
        let patience =
            match metadata.partitions_of(request.collection).any(|id| is_out_of_reach(&id)) {
                true => OUTAGE_PATIENCE.min(time / parts.len().div_ceil(READS_AT_ONCE) as u32),
                false => time,
            };
        let (began, mut partial) = (Instant::now(), !missing.is_empty());
        let reads = stream::iter(parts).map(|part| {
            let patience = patience.min(time.saturating_sub(began.elapsed()));
            self.handle.operate(request.collection, Operation::GetWithin(part, patience))
        });
        let (mut reads, mut best) = (reads.buffer_unordered(READS_AT_ONCE), Vec::new());
        let mut filter = PacedFilter::new(request.filter.as_deref(), ends_at);
        loop {
            let Ok(read) = timeout_at(ends_at.into(), reads.try_next()).await else {
                partial = true;
                break;
            };
            let Some(read) = read? else { break };
            let WritePathReply::FoundSome(found, unanswered) = read else { unreachable!() };
            partial |= !unanswered.is_empty();
            missing.extend(unanswered.into_iter().filter(is_out_of_reach));
            for StoredVector { id, vector, payload, .. } in found {
                let Some(matches) = filter.matches(id, &payload).await else {
                    partial = true;
                    break;
                };
                if matches {
                    let stored =
                        space.restore(&vector).map_err(|bad| Error::internal(bad.to_string()))?;
                    best.push((space.precise_distance(&request.vector, &stored), id, payload));
                }
            }
            best.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
            best.truncate(request.k);
        }
        let split = |(precise, id, payload)| {
            (EngineHit { id, distance: narrowed(precise), payload: None }, (id, payload))
        };
        let (hits, payloads) = best.into_iter().map(split).unzip();
        let missing_partitions = missing.into_iter().collect();
        Ok((Answer { hits, partial, missing_partitions, ..Answer::default() }, payloads))
    }
}
