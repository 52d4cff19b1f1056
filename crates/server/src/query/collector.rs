//! Chooses a search's hits from its candidates, and keeps only the parts of them that are selected.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_api::{Hit, Result, SearchReply, Trace, Vectors, vectors};
use trellis_filter::COST_PER_TURN;
use trellis_query::{Found, Groups, Query};
use trellis_search::{Answer, EngineHit};
use trellis_types::payload::MAX_REPLY_BYTES;
use trellis_types::{IdType, PointKey};

use super::doubts::is_doubted;
use super::plan::{Plan, Round};
use crate::handle::from_node;
use crate::reads::{PAYLOAD_COPIES, unpack};
use crate::search_threads::spans;

/// The memory of a hit with its JSON, apart from its text and its vector.
pub const HIT_BYTES: usize = 96;

pub struct Collector<'a> {
    query: &'a Query,
    plan: &'a Plan,
    pub groups: Option<Groups>,
    hits: Vec<Hit>,
    /// Each hit's key and vectors, if it was [offered](Self::offer).
    beside: Vec<(PointKey, (Vec<f32>, Vectors))>,
    payload_bytes: usize,
    /// That of the string ids and the vectors.
    other_bytes: usize,
}

impl<'a> Collector<'a> {
    pub fn new(query: &'a Query, plan: &'a Plan) -> Self {
        let groups = query.grouping.clone().map(|grouping| Groups::new(grouping, query.k));
        Self {
            query,
            plan,
            groups,
            hits: Vec::new(),
            beside: Vec::new(),
            payload_bytes: 0,
            other_bytes: 0,
        }
    }

    /// Begins a round for the hits that are lacking. `None` if its filter would be too large.
    pub fn next_round(&mut self) -> Option<Round> {
        let Some(groups) = &mut self.groups else {
            *self = Self::new(self.query, self.plan);
            return Some((self.plan.filter.clone(), self.query.k));
        };
        let (filter, k) = groups.next_round(self.plan.filter.as_deref())?;
        Some((Some(Arc::new(filter)), k))
    }

    pub fn is_empty(&self) -> bool {
        self.hits.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.groups.as_ref().map_or(self.hits.len() == self.query.k, Groups::is_done)
    }

    /// How many more hits it wants, unless that depends on their groups.
    pub fn lacking(&self) -> Option<usize> {
        self.groups.is_none().then(|| self.query.k - self.hits.len())
    }

    /// Whether a candidate may be a hit, as far as can be told without its payload.
    pub fn wants(&self, hit: &EngineHit) -> bool {
        hit.distance <= self.query.max_distance && !self.plan.excluded.contains(&hit.id)
    }

    /// As much of a candidate's stored payload as is needed, unless something has yet to be read. The
    /// answer's payloads must [be sorted](sort_payloads).
    pub fn at_hand<'p>(&self, hit: &EngineHit, answer: &'p Answer) -> Option<&'p [u8]> {
        if self.groups.as_ref().is_some_and(|groups| groups.has(hit.id)) {
            return Some(&[]);
        }
        if self.plan.reads_points(self.query) {
            return None;
        }
        let may_be_bare = || self.plan.bare.as_ref().is_some_and(|bare| bare.suspects(hit));
        let is_needed = hit.payload.is_some()
            && (self.query.needs_payloads() || hit.id.is_hashed() || may_be_bare());
        let carried = answer.payloads.binary_search_by_key(&hit.id, |(id, ..)| *id).ok();
        carried.map(|at| &answer.payloads[at].2[..]).or((!is_needed).then_some(&[]))
    }

    /// Whether an answer has all that the result needs, so that it can be [taken](Self::take).
    pub fn can_take_as_it_is(&self, answer: &Answer) -> bool {
        let mut wanted = answer.hits.iter().filter(|hit| self.wants(hit)).take(self.query.k);
        let target = &self.plan.target;
        let payload_bytes = answer.payloads.iter().map(|(.., stored)| stored.len()).sum();
        (self.query.may_be_partial || !answer.partial)
            && self.query.selection.cost(payload_bytes) <= COST_PER_TURN
            && (target.graph == target.id || !answer.hits.iter().any(is_doubted))
            && (self.needs_only_keys() || wanted.all(|hit| self.at_hand(hit, answer).is_some()))
    }

    fn needs_only_keys(&self) -> bool {
        let Query { selection, .. } = self.query;
        self.plan.target.id_type == IdType::Integer
            && self.plan.bare.is_none()
            && !selection.has_payload
            && !selection.has_vector
    }

    /// Takes the hits of the only walk of a search with no groups.
    pub fn take(&mut self, answer: &Answer) -> Result<()> {
        self.hits.reserve(answer.hits.len());
        let needs_only_keys = self.needs_only_keys();
        for hit in &answer.hits {
            if !self.wants(hit) || self.hits.len() == self.query.k {
                continue;
            }
            if needs_only_keys {
                let (id, distance) = (hit.id.to_integer(), hit.distance);
                self.hits.push(Hit { id, distance, string_id: None, payload: None });
            } else {
                self.add(hit, self.at_hand(hit, answer).unwrap_or_default())?;
            }
        }
        Ok(())
    }

    /// Adds the next nearest candidate, unless its groups have no place for it.
    pub fn offer(&mut self, candidate: &EngineHit, stored: &[u8], vector: Vec<f32>) -> Result<()> {
        let &EngineHit { id, distance, .. } = candidate;
        if self.groups.as_mut().is_some_and(|groups| !groups.offer(id, distance, stored)) {
            return Ok(());
        }
        let selection = &self.query.selection;
        let mut all =
            if selection.has_vector { vectors::unpack(vector, stored) } else { Default::default() };
        selection.trim_vectors(&mut all.0, &mut all.1);
        self.other_bytes += size_of::<f32>() * vectors::numbers(&all.0, &all.1);
        self.beside.push((id, all));
        self.add(candidate, stored)
    }

    fn add(
        &mut self,
        &EngineHit { id: key, distance, .. }: &EngineHit,
        stored: &[u8],
    ) -> Result<()> {
        let Query { selection, grouping, .. } = self.query;
        self.plan.examine(stored)?;
        let (id, json) = unpack(key, self.plan.target.id_type, stored)?;
        let (id, string_id) = id.into_fields();
        let payload = json.and_then(|json| selection.of_payload(json));
        let hit = Hit { id, string_id, distance, payload };
        self.payload_bytes += hit.payload().len();
        self.other_bytes += hit.string_id().len();
        // Replies with vectors or named groups are limited only by the memory that the server can spare.
        let is_limited = || !selection.has_vector && !grouping.iter().any(|it| it.by.has_names());
        if self.payload_bytes > MAX_REPLY_BYTES && is_limited() {
            return Err(from_node(trellis_node::Error::TooLarge));
        }
        self.hits.push(hit);
        Ok(())
    }

    /// What it holds, and what the reply will.
    pub fn memory_bytes(&self) -> usize {
        HIT_BYTES * self.hits.len()
            + PAYLOAD_COPIES * (self.payload_bytes + self.other_bytes)
            + self.groups.as_ref().map_or(0, Groups::memory_bytes)
    }

    /// The result, given the last round's answer.
    pub fn finish(self, Answer { partial, missing_partitions, trace, times, .. }: Answer) -> Found {
        let Self { query, groups, mut hits, mut beside, .. } = self;
        if !hits.is_sorted_by_key(|hit| hit.distance) && !beside.is_empty() {
            let mut points = Vec::from_iter(hits.into_iter().zip(beside));
            points.sort_by(|(a, _), (b, _)| a.distance.total_cmp(&b.distance));
            (hits, beside) = points.into_iter().unzip();
        }
        let named = groups.filter(|_| query.grouping.iter().any(|it| it.by.has_names()));
        let groups = named.map_or_else(Vec::new, |groups| {
            let places = BTreeMap::from_iter(beside.iter().map(|(key, _)| *key).zip(0..));
            let place = |keys: Vec<PointKey>| keys.iter().map(|key| places[key]).collect();
            groups.finish().into_iter().map(|(name, keys)| (name, place(keys))).collect()
        });
        let trace = query.with_trace.then(|| Trace {
            handoffs: trace.handoffs() as u32,
            steps: trace.steps,
            scanned: trace.scanned,
            rung: trace.rung.map(|rung| rung.index() as u32),
            parts: times.map(|times| spans::in_ms(*times)),
            reads: trace.reads,
            cache_hits: trace.cache_hits,
            servers: trace.servers.iter().map(|server| server.0).collect(),
        });
        let missing_partitions = missing_partitions.iter().map(|partition| partition.0).collect();
        let vectors =
            beside.into_iter().map(|(_, it)| it).filter(|_| query.selection.has_vector).collect();
        Found { reply: SearchReply { hits, partial, missing_partitions, trace }, vectors, groups }
    }
}

pub fn sort_payloads(answer: &mut Answer) {
    answer.payloads.sort_unstable_by_key(|(id, ..)| *id);
}
