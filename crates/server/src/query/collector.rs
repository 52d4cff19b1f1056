//! Chooses a search's hits from its candidates, and keeps only what the reply needs of their payloads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use trellis_api::{Result, limits};
use trellis_filter::Groups;
use trellis_qdrant::Selection;
use trellis_search::{EngineHit, EngineRequest};
use trellis_types::PointKey;
use trellis_types::payload::{MAX_REPLY_BYTES, Payload, PayloadRef};

use super::hits::ReplyShape;
use crate::handle::from_node;
use crate::reads::{PAYLOAD_COPIES, decode};

/// A grouped search asks for this many hits for each group that it lacks.
const HITS_PER_GROUP: usize = 3;

pub struct Collector {
    k: usize,
    with_payload: bool,
    selection: Option<Arc<Selection>>,
    pub max_distance: f32,
    pub excluded: BTreeSet<PointKey>,
    pub groups: Option<Groups>,
    pub hits: Vec<EngineHit>,
    pub payloads: BTreeMap<PointKey, Bytes>,
    payload_bytes: usize,
}

impl Collector {
    pub fn new(k: usize, shape: &ReplyShape) -> Self {
        Self {
            k,
            with_payload: shape.with_payload,
            selection: shape.selection.clone(),
            max_distance: f32::INFINITY,
            excluded: BTreeSet::new(),
            groups: None,
            hits: Vec::new(),
            payloads: BTreeMap::new(),
            payload_bytes: 0,
        }
    }

    /// The search for the hits that are lacking. `None` if its filter would be too large.
    pub fn next_round(&mut self, request: &EngineRequest) -> Option<EngineRequest> {
        let mut round = request.clone();
        if let Some(groups) = &self.groups {
            round.filter = Some(Arc::new(groups.others(request.filter.as_deref())?));
            round.k = HITS_PER_GROUP * (self.k - self.hits.len());
        } else {
            (self.hits, self.payloads, self.payload_bytes) = Default::default();
        }
        round.k = limits::MAX_K.min(round.k + self.excluded.len());
        round.carry_payloads(self.needs_json());
        Some(round)
    }

    fn needs_json(&self) -> bool {
        self.with_payload || self.groups.is_some()
    }

    pub fn is_full(&self) -> bool {
        self.hits.len() == self.k
    }

    /// Whether a candidate may be a hit, as far as can be told without its payload.
    pub fn wants(&self, hit: &EngineHit) -> bool {
        hit.distance <= self.max_distance
            && !self.excluded.contains(&hit.id)
            && !self.payloads.contains_key(&hit.id)
    }

    /// A candidate's payload, if it is needed.
    pub fn to_read(&self, hit: &EngineHit) -> Option<PayloadRef> {
        hit.payload.filter(|_| self.needs_json() || hit.id.is_hashed())
    }

    /// Adds the next nearest candidate, unless its groups are taken.
    pub fn offer(&mut self, hit: EngineHit, stored: Bytes) -> Result<()> {
        if self.groups.as_mut().is_some_and(|groups| !groups.add(hit.id, &stored)) {
            return Ok(());
        }
        let shown = self.shown(stored)?;
        self.payload_bytes += shown.len();
        if self.payload_bytes > MAX_REPLY_BYTES {
            return Err(from_node(trellis_node::Error::TooLarge));
        }
        self.hits.push(hit);
        self.payloads.insert(hit.id, shown);
        Ok(())
    }

    /// As much of a stored payload as [`Self::offer`] needs.
    pub fn needed(&self, stored: Bytes) -> Result<Bytes> {
        if self.groups.is_some() { Ok(stored) } else { self.shown(stored) }
    }

    fn shown(&self, stored: Bytes) -> Result<Bytes> {
        if self.with_payload && self.selection.is_none() {
            return Ok(stored);
        }
        let Payload { id_text, json } = decode(&stored)?;
        let selected = self.selection.as_ref().and_then(|it| it.of_payload(json.to_owned()));
        Ok(Payload { id_text, json: selected.as_deref().unwrap_or_default() }.encode().into())
    }

    /// What it holds, and what the reply will.
    pub fn memory_bytes(&self) -> usize {
        PAYLOAD_COPIES * self.payload_bytes + self.groups.as_ref().map_or(0, Groups::memory_bytes)
    }
}
