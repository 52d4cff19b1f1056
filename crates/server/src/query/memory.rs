//! A search's memory: one charge, which is derived from its query and reserved before it begins.
//!
//! The size of its payloads is known only once they arrive, so it reserves what its collection's have
//! lately taken. If that falls short the charge grows, but only if it can at once. Otherwise the search drops
//! all that it has found, waits for the larger amount, and begins again. So no search waits for memory while
//! it holds any that another may be waiting for.

use std::time::Duration;

use trellis_api::{Result, limits};
use trellis_query::{Groups, Query};
use trellis_search::Answer;
use trellis_types::payload::MAX_REPLY_BYTES;

use super::Search;
use super::plan::Plan;
use crate::gateway::call::Call;
use crate::gateway::connections::Charge;
use crate::host::memory::Claim;
use crate::reads::PAYLOAD_COPIES;
use crate::service::Service;

/// What the futures of a search take once it goes in steps, even while it waits.
pub const STEPS_BYTES: usize = 6 << 10;
/// What a lookup takes, for its future and for its request.
const LOOKUP_BYTES: usize = 8 << 10;
/// A search that has collected more than this also claims the rest from the process. A charge does not show
/// that there is so much, since the largest are counted as less than they take.
const UNCLAIMED_BYTES: usize = PAYLOAD_COPIES * MAX_REPLY_BYTES + (1 << 20);

/// The most candidates that one of its rounds has.
fn candidates(query: &Query, plan: &Plan) -> usize {
    let k = query.grouping.as_ref().map_or(query.k, |it| Groups::largest_round(it, query.k));
    limits::MAX_K.min(k + plan.excluded.len())
}

/// What a walk holds: copies of its baton, its reads, and then its answer.
fn walk_bytes(query: &Query, plan: &Plan) -> usize {
    let (dim, beam) = (plan.target.space.schema().dim, query.beam.unwrap_or(0) as usize);
    let filter = plan.filter.as_ref().map_or(0, |filter| filter.memory_bytes());
    2048 + 16 * dim + 256 * candidates(query, plan) + 32 * beam + 2 * filter
}

/// What a search will probably take, with its hits' payloads and vectors.
pub fn expected_bytes(service: &Service, query: &Query, plan: &Plan) -> usize {
    let payloads = match query.needs_payloads() {
        true => service.usual_payloads.expected_bytes(plan.target.graph, query.k),
        false => 0,
    };
    let floats = if query.selection.has_vector { plan.target.space.schema().dim } else { 0 };
    walk_bytes(query, plan) + PAYLOAD_COPIES * (payloads + query.k * floats * size_of::<f32>())
}

/// Learns from an answer how large its collection's payloads are.
pub fn note_carried(service: &Service, query: &Query, plan: &Plan, answer: &Answer) {
    if query.needs_payloads() {
        let sizes = answer.payloads.iter().map(|(.., stored)| stored.len());
        service.usual_payloads.note(plan.target.graph, sizes);
    }
}

impl Search {
    /// Charges for a search that is to wait in a task of its own, or refuses it.
    pub fn charge_for_task(&mut self) -> Result<()> {
        let work = self.plan.as_ref().map_or(LOOKUP_BYTES, |plan| walk_bytes(&self.query, plan));
        self.charge.resize(STEPS_BYTES + work)
    }
}

/// The memory of a search that goes in steps.
pub struct Reservation<'a> {
    pub charge: &'a mut Charge,
    /// What it takes whatever it finds.
    base_bytes: usize,
    /// What it has to reserve before it begins, or begins again.
    wanted_bytes: usize,
    /// Whether the charge could not grow.
    is_short: bool,
    claim: Claim,
}

impl<'a> Reservation<'a> {
    pub fn new(service: &Service, query: &Query, plan: &Plan, charge: &'a mut Charge) -> Self {
        let (base_bytes, claim) = (walk_bytes(query, plan), charge.memory().empty_claim());
        let wanted_bytes = expected_bytes(service, query, plan);
        Self { charge, base_bytes, wanted_bytes, is_short: false, claim }
    }

    /// The only place where a search waits for memory. One that cannot even walk is refused at once, and can
    /// go to another server. But one of a batch waits, since the others may be what holds the memory.
    pub async fn reserve(&mut self, call: &Call, patience: Duration) -> Result<()> {
        (self.is_short, self.claim) = (false, self.charge.memory().empty_claim());
        if !call.is_batch() {
            self.charge.resize(STEPS_BYTES + self.base_bytes)?;
        }
        self.charge.resize_yielding(STEPS_BYTES + self.wanted_bytes, patience).await
    }

    /// Makes sure of room for what has been collected and what is arriving. It never waits.
    pub fn hold(&mut self, collected_bytes: usize, arriving_bytes: usize) -> Result<()> {
        let bytes = self.base_bytes + collected_bytes + arriving_bytes;
        if let Err(refusal) = self.charge.resize(bytes.max(self.charge.bytes())) {
            (self.is_short, self.wanted_bytes) = (true, bytes.max(2 * self.wanted_bytes));
            return Err(refusal);
        }
        let claimed = self.claim.grow_to(collected_bytes.saturating_sub(UNCLAIMED_BYTES) as u64);
        claimed.map_err(|spare_bytes| crate::gateway::call::no_room(collected_bytes, spare_bytes))
    }

    /// Whether the search has to begin again with more.
    pub fn is_short(&self) -> bool {
        self.is_short
    }
}
