//! What a partition's Raft leader does instead of leading, while no write is safe.
//!
//! After a revival it takes no requests and no outbox messages, and asks every other partition how
//! far that has got with this one. If none has acted on an entry that was lost, the partition
//! resumes. Otherwise it is sealed (see `state::revival`), and so are all the others. A
//! partition that was founded again as lost is sealed without asking. The graphs of the points' other
//! vectors are sealed with it, since a write must reach them all.
//!
//! A sealed partition refuses writes. It answers gets and lists from a [`Relisting`], so that the
//! collection can be exported, and discards the vectors that those no longer return.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_consensus::{Groups, ReadId, Refounded};
use trellis_store::Result;
use trellis_types::format::FormatVersion;
use trellis_types::{Moment, PartitionId};

use super::Proposals;
use super::relisting::{Holdings, RecordPage, Relisting, Verdict, WantedRecords};
use crate::context::WriteContext;
use crate::message::{Action, ItemRequest, ItemResponse, ItemTicket, ReplicaMessage};
use crate::state::{PartitionCommand, PartitionState, Position, Seal};
use crate::{Family, Refusal, WriteLayout};

/// How often a question to another partition is repeated until it is answered.
const ASK_EVERY: Duration = Duration::from_millis(250);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// For how many rounds of questions a revived metadata must lack a generation that some log has, to be
/// taken to have lost it. A pause of this server counts as one.
const AWAIT_GENERATION_ROUNDS: u32 = 40;

/// A message between the leaders of two partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RevivalMessage {
    /// Asks for the addressee's position with the sender, which has had this many revivals.
    Compare {
        revivals: u32,
    },
    Compared {
        revivals: u32,
        position: Position,
    },
    /// From a sealed partition. The addressee is to seal itself too, and then to answer.
    WantRecords(WantedRecords),
    Records(WantedRecords, RecordPage),
    /// Asks a directory which of these records its gets do not return.
    Judge(WantedRecords, RecordPage),
    Judged(WantedRecords, Verdict),
    /// Asks a new partition which of these records are of ids that it owns, and that were deleted.
    Screen(WantedRecords, RecordPage),
    Screened(WantedRecords, Verdict),
}

impl RevivalMessage {
    pub fn send(self, cx: &mut WriteContext, from: PartitionId, to: PartitionId) {
        if let Some(server) = cx.topology.leader(to) {
            cx.send(server, ReplicaMessage::Revival { from, to, message: self });
        }
    }
}

pub(crate) struct Custodian {
    proposals: Proposals,
    /// How often the partition's group has been revived.
    revivals: u32,
    /// The partitions that have acted on nothing that this one lacks.
    agreed: BTreeSet<PartitionId>,
    /// The latest generation that any log is known to have.
    latest_generation: u32,
    /// For how many rounds in a row the metadata has seemed to have lost it.
    lacking_rounds: u32,
    /// Whether it has been proposed to resume or to seal.
    has_decided: bool,
    is_sealing: bool,
    ask_at: Moment,
    complain_at: Moment,
    relisting: Relisting,
    /// Responses to gets and lists. They go to `confirming` when a Raft read is started for them, and
    /// are sent when it completes.
    unconfirmed: Vec<(ItemTicket, ItemResponse)>,
    confirming: VecDeque<(ReadId, ItemTicket, ItemResponse)>,
}

impl Custodian {
    pub fn is_needed(state: &PartitionState, revivals: u32) -> bool {
        state.is_sealed() || revivals > state.protocol.revivals.harmless
    }

    pub fn new(cx: &mut WriteContext, revivals: u32) -> Self {
        Self {
            proposals: Proposals::default(),
            revivals,
            agreed: BTreeSet::new(),
            latest_generation: 0,
            lacking_rounds: 0,
            has_decided: false,
            is_sealing: false,
            ask_at: Moment::ZERO,
            complain_at: cx.now + COMPLAIN_EVERY,
            relisting: Relisting::new(cx),
            unconfirmed: Vec::new(),
            confirming: VecDeque::new(),
        }
    }

    /// Notes that an entry has been applied. Returns whether the partition is to resume.
    pub fn handle_applied(&mut self, state: &PartitionState) -> bool {
        self.proposals.handle_applied(state.applied);
        self.has_decided && !self.is_sealing && !Self::is_needed(state, self.revivals)
    }

    pub fn handle_message(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        from: PartitionId,
        message: RevivalMessage,
    ) {
        match message {
            RevivalMessage::Compare { revivals } => {
                // The sender may have lost records that it had listed here.
                self.relisting.gather_again();
                self.proposals.push(PartitionCommand::Compare { with: from, revivals });
            }
            // With an outdated generation, this server may not know of every partition to ask. An
            // earlier phase has them all, and a revived metadata stays there until this one resumes.
            RevivalMessage::Compared { position, .. }
                if position.layout_version.generation > state.layout.version.generation =>
            {
                self.hear_of_generation(position.layout_version.generation)
            }
            RevivalMessage::Compared { revivals, .. } if revivals != self.revivals => {}
            RevivalMessage::Compared { position, .. }
                if !state.is_sealed()
                    && (position.is_sealed || state.is_behind(from, &position)) =>
            {
                self.seal(state)
            }
            RevivalMessage::Compared { .. } => _ = self.agreed.insert(from),
            RevivalMessage::WantRecords(wanted) => {
                self.seal(state);
                self.relisting.handle_wanted(cx, state, from, wanted);
            }
            RevivalMessage::Records(wanted, page) => {
                self.relisting.handle_page(cx, state, from, wanted, page, &mut self.proposals)
            }
            RevivalMessage::Judge(wanted, page) => {
                self.relisting.judge(cx, state, from, wanted, page)
            }
            RevivalMessage::Screen(wanted, page) => {
                self.relisting.screen(cx, state, from, wanted, page)
            }
            RevivalMessage::Screened(wanted, verdict) => {
                self.relisting.handle_screened(cx, state, wanted, verdict, &mut self.proposals)
            }
            RevivalMessage::Judged(wanted, verdict) => {
                self.relisting.handle_verdict(cx, state, wanted, verdict, &mut self.proposals)
            }
        }
    }

    pub fn handle_request(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        item: ItemRequest,
    ) {
        let response = match item.action {
            _ if !state.is_sealed() => ItemResponse::NotTaken,
            Action::Upsert(_)
            | Action::Reassign { .. }
            | Action::Merge(_)
            | Action::Guarded(..)
            | Action::Versioned(_)
            | Action::Delete
            | Action::Sync
            | Action::Doubt
            | Action::Edit(..)
            | Action::SetPayload(_) => ItemResponse::Refused(Refusal::Sealed),
            // Its rows will be refused.
            Action::BeginFill { .. } => ItemResponse::Listed(Default::default()),
            _ if cx.now >= state.index.lease_until() => ItemResponse::NotTaken,
            // Nothing changes any more, but the collection may have been dropped. The lease does not
            // rule that out, since this machine may have been paused with its clock.
            Action::Locate | Action::Follow | Action::Peek => {
                return self.confirm(cx, item.ticket, self.relisting.locate(state, item.id));
            }
            Action::List { from, shares } => {
                return self.confirm(cx, item.ticket, self.relisting.list(state, from, shares));
            }
        };
        cx.respond(item.ticket, response);
    }

    fn confirm(&mut self, cx: &mut WriteContext, ticket: ItemTicket, response: ItemResponse) {
        self.unconfirmed.push((ticket, response));
        cx.resume_soon();
    }

    pub fn handle_readable(&mut self, cx: &mut WriteContext, read: ReadId) {
        while let Some((_, ticket, response)) = self.confirming.pop_front_if(|c| c.0 <= read) {
            cx.respond(ticket, response);
        }
    }

    /// Sends the requests that are still unanswered back to their gateways.
    pub fn abdicate(self, cx: &mut WriteContext) {
        let confirming = self.confirming.into_iter().map(|(_, ticket, _)| ticket);
        for ticket in self.unconfirmed.into_iter().map(|(ticket, _)| ticket).chain(confirming) {
            cx.respond(ticket, ItemResponse::NotTaken);
        }
    }

    pub fn handle_read(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        job: u64,
        holdings: Result<Holdings>,
    ) {
        self.relisting.handle_read(cx, state, job, holdings);
    }

    pub fn poll(&mut self, cx: &mut WriteContext, groups: &mut Groups, state: &PartitionState) {
        for (ticket, response) in self.unconfirmed.drain(..) {
            match groups.read(state.partition) {
                Ok(read) => self.confirming.push_back((read, ticket, response)),
                Err(_) => cx.respond(ticket, ItemResponse::NotTaken),
            }
        }
        let is_due = cx.due(self.ask_at);
        if is_due {
            self.ask_at = cx.now + ASK_EVERY;
            cx.wake_at(self.ask_at);
        }
        if state.is_sealed() && is_due {
            self.relisting.ask(cx, state);
            self.announce_rescue(cx, state);
            seal_relatives(cx, state);
        } else if !state.is_sealed() && !self.has_decided {
            self.compare(cx, state, is_due);
        }
        self.proposals.flush(cx, groups, state.partition);
    }

    fn compare(&mut self, cx: &mut WriteContext, state: &PartitionState, may_ask: bool) {
        let (partition, revivals) = (state.partition, self.revivals);
        let awaited = self.awaited(state);
        self.hear_of_generation(state.layout_version().generation);
        let generation = self.latest_generation;
        let lacks_generation = generation > state.layout.version.generation;
        let seems_lost =
            lacks_generation && cx.topology.seems_to_have_lost(state.layout.collection, generation);
        self.lacking_rounds = if seems_lost { self.lacking_rounds + u32::from(may_ask) } else { 0 };
        let is_generation_lost = self.lacking_rounds >= AWAIT_GENERATION_ROUNDS;
        let has_relatives = state.layout.family != Family::Alone;
        let cannot_match = has_relatives && cx.format < FormatVersion::WHOLE_WRITES;
        if self.is_lost() || state.is_behind_layout() || is_generation_lost || cannot_match {
            self.seal(state);
        } else if awaited.is_empty() && !lacks_generation {
            tracing::info!(%partition, "the revived partition agrees with the others, and resumes");
            self.has_decided = true;
            if has_relatives {
                let layout = &state.layout;
                let shares =
                    layout.former.as_ref().map_or(layout.partitions.len(), |it| it.partitions);
                let earlier = state.protocol.revivals.unmatched;
                self.proposals.push(PartitionCommand::SetUnmatched(earlier.or(Some(shares))));
            }
            self.proposals.push(PartitionCommand::Resume { revivals });
        } else if may_ask {
            if cx.now >= self.complain_at {
                self.complain_at = cx.now + COMPLAIN_EVERY;
                tracing::warn!(
                    %partition,
                    partitions = ?awaited,
                    "the revived partition answers nothing until these have a leader"
                );
            }
            for other in awaited {
                RevivalMessage::Compare { revivals }.send(cx, partition, other);
            }
        }
    }

    /// Rescued records have new addresses, so a directory that had gathered the old ones must begin again.
    fn announce_rescue(&self, cx: &mut WriteContext, state: &PartitionState) {
        if state.is_lost() && state.index.read().graph.counts().live() > 0 {
            for other in self.awaited(state) {
                RevivalMessage::Compare { revivals: self.revivals }.send(
                    cx,
                    state.partition,
                    other,
                );
            }
        }
    }

    fn awaited(&self, state: &PartitionState) -> Vec<PartitionId> {
        let is_awaited = |other: &_| *other != state.partition && !self.agreed.contains(other);
        state.layout.partitions.iter().copied().filter(is_awaited).collect()
    }

    fn hear_of_generation(&mut self, generation: u32) {
        if generation > self.latest_generation {
            (self.latest_generation, self.lacking_rounds) = (generation, 0);
        }
    }

    fn seal(&mut self, state: &PartitionState) {
        if !state.is_sealed() && !std::mem::replace(&mut self.is_sealing, true) {
            self.has_decided = true;
            tracing::error!(partition = %state.partition, "{}", Refusal::Sealed);
            let is_behind = Self::is_needed(state, self.revivals);
            self.proposals
                .push(PartitionCommand::Seal(Seal { is_behind, is_lost: self.is_lost() }));
        }
    }

    fn is_lost(&self) -> bool {
        self.revivals == Refounded::FROM_NOTHING
    }
}

/// Tells one partition of each related collection, which tells the others.
fn seal_relatives(cx: &mut WriteContext, state: &PartitionState) {
    for relative in state.layout.family.relatives() {
        let turn = cx.number() as usize;
        if let Some(WriteLayout { partitions, .. }) = cx.layouts.get(&relative).map(|it| &**it) {
            let to = partitions[turn % partitions.len()];
            RevivalMessage::WantRecords(WantedRecords::NONE).send(cx, state.partition, to);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use trellis_store::NoGate;
    use trellis_types::ServerId;

    use super::*;
    use crate::Topology;

    /// Whether a partition is sealed after another has reported a generation that its layout lacks.
    fn is_sealed_after(rounds: u32, each: Duration, is_revived: bool, in_metadata: u32) -> bool {
        let (state, other) = (PartitionState::empty(PartitionId(1)), PartitionId(2));
        let cx = &mut WriteContext::new(ServerId(1), 1, Arc::new(NoGate));
        let topology = Topology {
            generations: [(state.layout.collection, in_metadata)].into(),
            may_have_lost_generations: is_revived,
            ..Topology::default()
        };
        cx.topology.set_topology(topology, Moment::ZERO);
        let mut custodian = Custodian::new(cx, 1);
        let mut position = state.position_with(other);
        position.layout_version.generation = 1;
        let compared = RevivalMessage::Compared { revivals: 1, position };
        custodian.handle_message(cx, &state, other, compared);
        for _ in 0..rounds {
            cx.now += each;
            custodian.compare(cx, &state, true);
        }
        custodian.is_sealing
    }

    #[test]
    fn only_a_generation_that_a_revived_metadata_keeps_lacking_seals_a_partition() {
        assert!(is_sealed_after(100, ASK_EVERY, true, 0));
        assert!(!is_sealed_after(100, ASK_EVERY, false, 0), "the metadata is out of reach");
        assert!(!is_sealed_after(100, ASK_EVERY, true, 1), "the router is slow to arrive");
        assert!(!is_sealed_after(1, Duration::from_secs(60), true, 0), "the server was paused");
    }
}
