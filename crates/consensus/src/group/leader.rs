//! What only a leader does: accept proposals and reads, step down when it loses its majority, and
//! transfer the leadership.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, ReadState, StateRole};
use trellis_types::ServerId;
use trellis_types::timing::QUORUM_SILENCE_TICKS;

use super::Group;
use super::commit::Commitment;
use super::flow::AppendWindow;
use super::settle::Settlement;
use crate::effects::Effects;
use crate::membership::MemberId;
use crate::output::{GroupEvent, NotTaken, ReadId, Urgency};
use crate::wire::{Commit, LogEntry};
use crate::witness::Incarnation;

/// Proposals are refused during a transfer, so one that takes longer than this is abandoned.
const TRANSFER_TICKS: u32 = 4;

/// A follower that was heard this recently is taken to be running.
const RESPONSIVE_TICKS: u32 = 3;

/// The state of one term as leader.
#[derive(Default)]
pub(super) struct Leadership {
    pub term: u64,
    /// The index of the term's first entry.
    pub began: u64,
    /// Whether the host has been sent [`GroupEvent::Leading`] for this term.
    pub announced: bool,
    ticks: u32,
    /// The tick at which each follower was last heard.
    heard_at: BTreeMap<MemberId, u32>,
    pub commitment: Commitment,
    pub settlement: Settlement,
    pub windows: BTreeMap<MemberId, AppendWindow>,
    read_wanted: bool,
    /// Reads that a majority has confirmed, each with the index that must be applied first.
    reads: VecDeque<(u64, ReadId)>,
    transfer_ticks: u32,
    /// Members whose servers have yet to create their replicas, and so need a snapshot.
    pub absent: BTreeSet<MemberId>,
    /// Members whose servers say that they no longer have them, with each server's incarnation then.
    pub lost: BTreeMap<MemberId, Incarnation>,
    /// The tick at which the latest of those first said so.
    lost_at: u32,
    pub ticks_since_change: u32,
    /// For how long the voters that the host no longer wants have included one that is running.
    pub unwanted_voter_ticks: u32,
}

impl Leadership {
    fn silent_ticks(&self, id: MemberId) -> u32 {
        self.ticks - self.heard_at.get(&id).unwrap_or(&0)
    }

    pub fn is_responsive(&self, id: MemberId) -> bool {
        self.heard_at.contains_key(&id) && self.silent_ticks(id) <= RESPONSIVE_TICKS
    }

    /// Unlike one that is not [responsive](Self::is_responsive), it has had time to answer.
    pub fn is_silent(&self, id: MemberId) -> bool {
        self.silent_ticks(id) > RESPONSIVE_TICKS
    }

    pub fn note_lost(&mut self, id: MemberId, incarnation: Incarnation) {
        if self.lost.insert(id, incarnation).is_none() {
            self.lost_at = self.ticks;
        }
    }

    pub fn is_heard_since_last_loss(&self, id: MemberId) -> bool {
        self.heard_at.get(&id).is_some_and(|&tick| tick > self.lost_at)
    }
}

impl Group {
    /// The term in which this replica leads, once the host has been told that it does.
    pub fn leading_term(&self) -> Option<u64> {
        let raft = &self.node.raft;
        let leadership = self.leadership.as_ref()?;
        let current = raft.state == StateRole::Leader && raft.term == leadership.term;
        (current && leadership.announced).then_some(leadership.term)
    }

    fn leadership_mut(&mut self) -> Result<&mut Leadership, NotTaken> {
        self.leading_term().and(self.leadership.as_mut()).ok_or(NotTaken::NotLeader)
    }

    fn check_open(&self) -> Result<(), NotTaken> {
        if self.membership.is_closed() { Err(NotTaken::Closed) } else { Ok(()) }
    }

    pub fn propose(&mut self, data: Bytes, urgency: Urgency) -> Result<u64, NotTaken> {
        assert!(!data.is_empty(), "an empty entry would never be applied");
        self.check_open()?;
        self.add_entry(LogEntry { term: 0, is_membership: false, data }, urgency)
    }

    /// Appends an entry without sending it, so that all proposals up to the next `advance` share
    /// one message.
    pub(super) fn add_entry(&mut self, entry: LogEntry, urgency: Urgency) -> Result<u64, NotTaken> {
        self.leadership_mut()?;
        if self.may_be_gaining_a_voter() {
            return Err(NotTaken::Busy);
        }
        let index = self.last_index() + 1;
        let raft = &mut self.node.raft;
        if raft.lead_transferee.is_some() || !raft.append_entry(&mut [entry.into_raft(index)]) {
            return Err(NotTaken::Busy);
        }
        if urgency == Urgency::Prompt {
            self.leadership_mut()?.settlement.prompt.push_back(index);
        }
        self.needs_advance = true;
        Ok(index)
    }

    pub fn read(&mut self) -> Result<ReadId, NotTaken> {
        self.check_open()?;
        self.leadership_mut()?.read_wanted = true;
        self.needs_advance = true;
        Ok(ReadId(self.next_read))
    }

    /// Creates or drops the [`Leadership`] to match Raft's current role and term.
    pub(super) fn track_leadership(&mut self, effects: &mut Effects) {
        let raft = &self.node.raft;
        let term = (raft.state == StateRole::Leader).then_some(raft.term);
        if term == self.leadership.as_ref().map(|leadership| leadership.term) {
            return;
        }
        let began = self.last_index();
        let mut next = term.map(|term| Leadership { term, began, ..Leadership::default() });
        if let Some(next) = &mut next {
            self.has_led = true;
            self.has_dropped_out = false;
            // Entries from earlier terms are settled promptly, since clients may be waiting for
            // them.
            next.settlement.prompt.push_back(began);
        }
        if std::mem::replace(&mut self.leadership, next).is_some_and(|last| last.announced) {
            tracing::info!(group = %self.id, "no longer leading");
            effects.tell(self.id, GroupEvent::Deposed);
        }
        self.heartbeat_soon();
    }

    /// Sends the entries and starts the reads that have gathered since the last `advance`.
    pub(super) fn replicate(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        if std::mem::take(&mut leadership.read_wanted) {
            // The context includes the boot id, so that it never repeats. Otherwise a late answer
            // from before a restart could confirm a new read.
            self.node.read_index([self.boot_id.0, self.next_read].map(u64::to_le_bytes).concat());
            self.next_read += 1;
        }
        let raft = &self.node.raft;
        if raft.raft_log.unstable_entries().is_empty() {
            return;
        }
        let lacks_entries = |id: &MemberId| {
            raft.prs().get(id.to_raft()).is_some_and(|peer| peer.next_idx <= self.last_index())
        };
        for id in Vec::from_iter(self.others().filter(lacks_entries)) {
            self.send_append_within_window(id);
        }
    }

    pub(super) fn confirm_reads(&mut self, reads: Vec<ReadState>) {
        let Some(leadership) = &mut self.leadership else { return };
        for read in reads {
            let id = read.request_ctx.last_chunk().expect("a context ends with its read's id");
            leadership.reads.push_back((read.index, ReadId(u64::from_le_bytes(*id))));
        }
    }

    /// Acts on Raft's latest progress as leader: announces the leadership, releases confirmed
    /// reads, and settles entries.
    pub(super) fn lead(&mut self, effects: &mut Effects) {
        if let Some(index) = self.needs_notaries_to_commit() {
            self.seek_notaries(index, effects);
        }
        let (group, applied) = (self.id, self.applied());
        let Some(leadership) = &mut self.leadership else { return };
        if !leadership.announced {
            if !self.node.raft.apply_to_current_term() {
                return;
            }
            leadership.announced = true;
            tracing::info!(%group, term = leadership.term, "leading");
            effects.tell(group, GroupEvent::Leading { term: leadership.term });
            // Send a heartbeat at once, so that the previous leader learns which of its proposals
            // are void and can answer its clients.
            self.timers.heartbeat_due = true;
        }
        while let Some((_, read)) = leadership.reads.pop_front_if(|(index, _)| *index <= applied) {
            effects.tell(group, GroupEvent::Readable { read });
        }
        self.settle(effects);
    }

    /// Tells the host of a former leader that its proposals from index `began` on are void. `began`
    /// is the index of the new leader's first entry, and once that is committed no entry of an
    /// earlier term can follow it. Learning this from a heartbeat saves a slow server the several
    /// round trips that replicating the entries would take.
    pub(super) fn hear_of_succession(
        &mut self,
        term: u64,
        commit: Commit,
        began: u64,
        effects: &mut Effects,
    ) {
        let raft = &self.node.raft;
        let follows = raft.state == StateRole::Follower && raft.term == term;
        if follows && commit.term == term && std::mem::take(&mut self.has_led) {
            effects.tell(self.id, GroupEvent::Overruled { from: began });
        }
    }

    /// How much of this leader's log a member is known to have synced.
    pub(super) fn matched(&self, id: MemberId) -> u64 {
        self.node.raft.prs().get(id.to_raft()).map_or(0, |progress| progress.matched)
    }

    pub(super) fn heard_follower(&mut self, from: MemberId, term: u64) {
        if let Some(leadership) = self.leadership.as_mut().filter(|own| own.term == term) {
            leadership.heard_at.insert(from, leadership.ticks);
            leadership.absent.remove(&from);
        }
    }

    /// Advances a follower's match index to what it has applied, which is committed and so matches
    /// this log. This is how the leader learns that a snapshot has been installed.
    ///
    /// It also advances the next index to send. A late rejection can take that back to an entry
    /// that the follower has, and once the tail has dropped that entry Raft sends nothing.
    ///
    /// A probe of a later entry is left to finish. A restarted follower has applied far less than it
    /// has, and going back to that could cost a snapshot.
    pub(super) fn match_applied(&mut self, from: MemberId, applied: u64) {
        let progress = self.node.raft.prs().get(from.to_raft());
        let is_set_back = progress.is_some_and(|peer| peer.next_idx <= applied);
        let probes_later = progress
            .is_some_and(|peer| peer.state == ProgressState::Probe && peer.next_idx - 1 > applied);
        let is_news = self.matched(from) < applied && !probes_later || is_set_back;
        if is_news && applied <= self.node.raft.raft_log.committed {
            self.step(Message {
                msg_type: MessageType::MsgAppendResponse,
                from: from.to_raft(),
                term: self.node.raft.term,
                index: applied,
                ..Message::new()
            });
        }
    }

    /// Forgets what a follower acknowledged in another boot. Its disk may have gone back since, by no more
    /// than was safe to lose, and Raft would never send those entries again.
    pub(super) fn forget_progress(&mut self, follower: MemberId) {
        if let Some(progress) = self.node.raft.mut_prs().get_mut(follower.to_raft())
            && progress.matched > 0
        {
            // The next append asks whether it still has the last entry that it acknowledged.
            progress.become_probe();
            progress.matched = 0;
        }
    }

    pub(super) fn tick_leader(&mut self, effects: &mut Effects) {
        self.track_leadership(effects);
        self.tick_commitment(effects);
        let Some(leadership) = &mut self.leadership else { return };
        let raft = &mut self.node.raft;
        leadership.ticks += 1;
        leadership.ticks_since_change += 1;

        let heard = |id| id == self.me || leadership.silent_ticks(id) <= QUORUM_SILENCE_TICKS;
        if !self.membership.majority_value(heard) {
            return self.step_down();
        }
        if raft.pending_read_count() > 0 {
            raft.ping();
        }
        leadership.transfer_ticks += 1;
        if leadership.transfer_ticks > TRANSFER_TICKS {
            raft.abort_leader_transfer();
        }
    }

    /// Transfers the leadership to the voter with the longest log, among those that are `eligible`,
    /// responsive, not slow and not lagging.
    pub fn hand_over(&mut self, eligible: impl Fn(ServerId) -> bool) {
        let Some(leadership) = &self.leadership else { return };
        let fit = |&id: &MemberId| {
            let is_prompt = leadership.is_responsive(id) && !self.slow.contains(&id.server);
            eligible(id.server) && is_prompt && self.keeps_up(self.matched(id))
        };
        // The successor must have applied the last change of membership. Otherwise Raft would not
        // let it stand, and proposals would be refused until the transfer was abandoned. But a change
        // that waits for this leader's disk may never be committed, and does not hinder a candidate.
        let mut needed = self.node.raft.pending_conf_index;
        if leadership.commitment.waits_for_own_disk() {
            needed = needed.min(self.node.raft.raft_log.committed);
        }
        let may_stand = |&id: &MemberId| self.leases.applied_by(id) >= needed;
        let candidates = self.membership.new_voters().filter(fit).filter(may_stand);
        let successor = candidates.max_by_key(|&id| self.matched(id));
        if let (Some(successor), None) = (successor, self.node.raft.lead_transferee) {
            self.node.transfer_leader(successor.to_raft());
            self.needs_advance = true;
            if let Some(leadership) = &mut self.leadership {
                leadership.transfer_ticks = 0;
            }
        }
    }
}
