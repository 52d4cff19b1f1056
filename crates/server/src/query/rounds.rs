//! The rounds of a search that goes in steps. Each finds candidates, and offers them to the collector.
//!
//! Groups may need several rounds. A round is also repeated if a candidate changed before it was read, or if
//! it was partial and the protocol cannot say so. This is the only loop that repeats a walk for those.

use std::borrow::Cow;
use std::time::Instant;

use trellis_api::{Error, ErrorCode, Result};
use trellis_query::{Near, Query};
use trellis_search::Answer;
use trellis_types::PartitionId;

use super::collector::{Collector, sort_payloads};
use super::doubts::is_doubted;
use super::fetch::Offered;
use super::memory::{Reservation, note_carried};
use super::plan::{Plan, Round};
use super::{Searches, Walked, refusal};
use crate::gateway::connections::Charge;
use crate::handle::from_node;
use crate::reads::PAYLOAD_COPIES;
use crate::reads::by_terms::Terms;

/// A round is made this often at most while its candidates keep changing,
const TRIES_IF_CHANGED: usize = 16;
/// and this often if it is partial and may not be.
const TRIES_IF_PARTIAL: usize = 3;

/// A round that doubted hits have left short asks for so many more for each.
const SPARE_PER_DOUBT: usize = 4;

const UNFINISHED: &str = "the search could not be finished; try again, or raise `timeout`";

/// Makes one search's rounds, until its collector has all the hits that there are.
pub struct Finder<'a> {
    pub searches: &'a Searches,
    pub query: &'a Query,
    pub plan: &'a Plan,
    pub ends_at: Instant,
    pub collector: Collector<'a>,
    /// Present in a search by a sparse vector.
    pub terms: Option<Terms>,
    /// The partitions whose points the weights of the terms leave out.
    pub unweighed: Vec<PartitionId>,
}

/// How often the present round has been made in vain.
#[derive(Default)]
struct Tries {
    changed: usize,
    partial: usize,
    /// How many more candidates it asks for, since doubted ones have been dropped.
    spare: usize,
}

impl Searches {
    /// Reserves a search's memory, unless its `first` walk has, and collects its hits. The answer is the
    /// last round's.
    pub(super) async fn find<'a>(
        &'a self,
        query: &'a Query,
        plan: &'a Plan,
        charge: &mut Charge,
        mut first: Option<Walked>,
    ) -> Result<(Collector<'a>, Answer)> {
        let mut memory = Reservation::new(&self.service, query, plan, charge);
        loop {
            if first.is_none() {
                memory.reserve(&self.call, self.time_left(query)).await?;
            }
            let (ends_at, collector) = (self.began + query.time, Collector::new(query, plan));
            let (terms, unweighed) = Default::default();
            let mut finder =
                Finder { searches: self, query, plan, ends_at, collector, terms, unweighed };
            let last = finder.run(first.take(), &mut memory).await;
            if !memory.is_short() {
                let kept_bytes = if last.is_ok() { finder.collector.memory_bytes() } else { 0 };
                memory.charge.resize(kept_bytes)?;
                return Ok((finder.collector, last?));
            }
        }
    }
}

impl Finder<'_> {
    async fn run(
        &mut self,
        mut first: Option<Walked>,
        memory: &mut Reservation<'_>,
    ) -> Result<Answer> {
        let query = self.query;
        if let Some(sparse) = self.plan.sparse
            && !Box::pin(self.take_terms(sparse.idf, memory)).await?
        {
            return self.given_up();
        }
        let vector = match &query.near {
            Near::Vector(vector) => Cow::from(vector),
            Near::Point(id) if self.terms.is_none() => {
                let point = Box::pin(self.example(id, memory)).await?;
                self.plan
                    .vector_of(query, &point)
                    .ok_or_else(super::terms::lacking)?
                    .into_owned()
                    .into()
            }
            _ => Cow::default(),
        };
        if !self.plan.earlier_hits.is_empty() {
            Box::pin(self.leave_out_earlier_groups(memory)).await?;
        }
        let mut tries = Tries::default();
        while let Some(round) = self.collector.next_round() {
            let has_hits_to_show = query.may_be_partial && !self.collector.is_empty();
            match self.round(&vector, round, first.take(), &mut tries, memory).await {
                Ok(Some(last)) => return Ok(last),
                Ok(None) => {}
                Err(error) if has_hits_to_show && error.code != ErrorCode::TooLarge => break,
                Err(error) => return Err(error),
            }
        }
        self.given_up()
    }

    fn given_up(&self) -> Result<Answer> {
        let answer = Answer { partial: true, ..Answer::default() };
        if self.query.may_be_partial { Ok(answer) } else { Err(self.unfinished(&answer)) }
    }

    /// The error in place of a partial answer.
    fn unfinished(&self, answer: &Answer) -> Error {
        let missing = Vec::from_iter(answer.missing_partitions.iter().map(|partition| partition.0));
        match missing.is_empty() {
            true if self.plan.sparse.is_some() && Instant::now() >= self.ends_at => {
                Error::timed_out(UNFINISHED)
            }
            true => Error::unavailable(UNFINISHED),
            false => Error::unavailable(format!(
                "the search needs partitions {missing:?}, which are out of reach"
            )),
        }
    }

    /// Returns the answer if no other round is needed.
    async fn round(
        &mut self,
        vector: &[f32],
        round: Round,
        walked: Option<Walked>,
        tries: &mut Tries,
        memory: &mut Reservation<'_>,
    ) -> Result<Option<Answer>> {
        let Self { searches, query, plan, ends_at, .. } = *self;
        let (began, filter) = (Instant::now(), round.0.clone());
        let (needed, round) = (round.1 + plan.excluded.len(), (round.0, round.1 + tries.spare));
        let request = plan.request(query, vector, round, searches.time_left(query));
        let asked = request.k;
        // If an answer is full, a point beyond its last hit may have been left out.
        let with_cut = |answer: Answer, is_cut| {
            let last = answer.hits.last().filter(|_| answer.hits.len() == asked || is_cut);
            (last.map(|hit| hit.distance), answer, is_cut)
        };
        let (cut_at, mut answer, is_cut) = match (walked, &plan.listed, &self.terms) {
            (Some(walked), ..) => with_cut(walked.map_err(refusal)?, false),
            (None, Some(ids), _) => {
                let (answer, is_cut) = Box::pin(self.find_among(ids, &request, memory)).await?;
                with_cut(answer, is_cut)
            }
            (None, None, Some(terms)) => {
                let (answer, cut_at) = Box::pin(self.find_by_terms(terms, &request)).await?;
                (cut_at, answer, false)
            }
            (None, None, None) => {
                with_cut(searches.walk(request, memory.charge).await.map_err(refusal)?, false)
            }
        };
        let cut_at = cut_at.filter(|&at| at <= query.max_distance);
        if !self.unweighed.is_empty() {
            let missing = &mut answer.missing_partitions;
            missing.extend(&self.unweighed);
            missing.sort_unstable();
            missing.dedup();
            answer.partial = true;
        }
        let may_repeat = |tries: &Tries| {
            tries.changed + 1 < TRIES_IF_CHANGED && Instant::now() + 2 * began.elapsed() < ends_at
        };
        let doubts = answer.hits.iter().filter(|hit| is_doubted(hit)).count();
        if doubts > 0 {
            let sought = (vector, filter.as_deref());
            Box::pin(self.resolve_doubts(&mut answer, sought, cut_at, memory)).await?;
            if cut_at.is_some() && answer.hits.len() < needed.min(asked) && !answer.partial {
                if may_repeat(tries) {
                    (tries.changed, tries.spare) = (tries.changed + 1, SPARE_PER_DOUBT * doubts);
                    return Ok(None);
                }
                answer.partial = true;
            }
        }
        if answer.partial && !query.may_be_partial {
            tries.partial += 1;
            return if tries.partial < TRIES_IF_PARTIAL {
                Ok(None)
            } else {
                Err(self.unfinished(&answer))
            };
        }
        sort_payloads(&mut answer);
        note_carried(&searches.service, query, plan, &answer);
        let carried_bytes: usize = answer.payloads.iter().map(|(.., stored)| stored.len()).sum();
        memory.hold(self.collector.memory_bytes(), PAYLOAD_COPIES * carried_bytes)?;

        let may_repeat = || may_repeat(tries);
        match self.offer_all(&answer, vector, filter.as_deref(), cut_at, may_repeat, memory).await?
        {
            Offered::All => *tries = Tries::default(),
            Offered::UntilOneChanged => {
                tries.changed += 1;
                if self.terms.is_some() && self.collector.groups.is_none() {
                    tries.spare += asked;
                }
                return Ok(None);
            }
            Offered::Some if query.may_be_partial => answer.partial = true,
            Offered::Some => {
                let message =
                    "the hits kept changing before they were read, or time ran out; try again";
                return Err(Error::unavailable(message));
            }
        }
        let is_done = answer.partial || self.collector.is_full();
        match &mut self.collector.groups {
            _ if is_done => {}
            Some(groups) => {
                if cut_at.is_none() {
                    groups.note_exhausted();
                }
                return Ok(groups.is_done().then_some(answer));
            }
            None if is_cut && cut_at.is_some() => {
                return Err(from_node(trellis_node::Error::TooLarge));
            }
            None => {}
        }
        Ok(Some(answer))
    }
}
