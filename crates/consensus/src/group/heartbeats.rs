//! A group's timers: the heartbeats that its members exchange, and the elections that follow when
//! the leader's heartbeats stop.

use std::collections::{BTreeMap, VecDeque};

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use trellis_types::timing::{LAG_TICKS, SILENCE_TICKS, STAGGER_TICKS};
use trellis_types::{Moment, ServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Group, LiveIncarnation};
use crate::effects::Effects;
use crate::lease::{Grant, RECALLED, Stamp};
use crate::membership::{GroupMember, MemberId};
use crate::peers::Peers;
use crate::wire::{Commit, GroupHeartbeat, GroupMessage, MAX_COUNTER, SenderRole};
use crate::witness::BootId;

/// How long a new group waits for its preferred leader, whose server may be slower to create it.
const INITIAL_LEADER_WAIT_TICKS: u32 = 30;

/// How long a candidate that has had no answer waits before it stands again.
const RETRY_TICKS: u32 = 3;

/// A replica asks for grants only from members that it has heard within this many ticks. Otherwise
/// a replica that can send but not receive would hold up writes with grants that never reach it.
const ASKING_TICKS: u32 = 3;

/// How long a slow leader's messages are ignored once an election to replace it has begun. A
/// heartbeat from it would turn the candidate back into a follower, and an entry from it would put
/// a voter's log ahead of the candidate's.
const IGNORE_LEADER_TICKS: u32 = 2;

#[derive(Default)]
pub(super) struct Timers {
    /// For each member that was heard lately, how many more ticks it will be asked for grants.
    asking: BTreeMap<MemberId, u32>,
    leader_silent_ticks: u32,
    /// The ticks left until this voter's election time-out. After that it waits for its turn, and
    /// then stands.
    campaign_in_ticks: u32,
    /// The ticks since the election time-out, which this voter has spent waiting for its turn.
    stagger_ticks: u32,
    ignore_leader_ticks: u32,
    /// The leader that those ticks are for. It is ignored even if it ceases to be slow meanwhile, since
    /// a candidate may already have begun a term on this voter's word.
    ignored_leader: Option<MemberId>,
    /// The term of an election in which this replica has just refused its vote to a worse candidate.
    failing_term: Option<u64>,
    /// How many more ticks that election is given before this replica stands.
    failing_ticks: u32,
    last_leader: u64,
    /// The last term whose leader was heard.
    pub leader_term: u64,
    /// The last term and vote that were logged.
    pub last_vote: (u64, u64),
    pub heartbeat_due: bool,
    is_renewal_urgent: bool,
    /// For how many ticks in a row each slow server has been slow.
    slow_ticks: BTreeMap<ServerId, u32>,
    /// How often this replica has given each grantor's grants back in this boot.
    given_back: BTreeMap<MemberId, u64>,
    /// This replica's applied index at each of the leader's latest heartbeats, oldest first. A
    /// member that is behind the oldest is lagging. The list does not advance while there is no
    /// leader, so no member counts as lagging for want of entries that nobody is sending.
    applied_at_heartbeats: VecDeque<u64>,
    /// At the same moments, how much of the log a majority had synced if this replica led, and
    /// otherwise how much it had itself.
    synced_at_heartbeats: VecDeque<u64>,
}

impl Group {
    pub fn tick(&mut self, slow: Vec<ServerId>, peers: &Peers, now: Moment, effects: &mut Effects) {
        let had_slow_leader = self.has_slow_leader();
        if std::mem::replace(&mut self.slow, slow) != self.slow {
            tracing::info!(group = %self.id, servers = ?self.slow, "the servers that are too slow to wait for");
        }
        let earlier = std::mem::take(&mut self.timers.slow_ticks);
        let count =
            |&server| (server, earlier.get(&server).map_or(1, |ticks| ticks.saturating_add(1)));
        self.timers.slow_ticks = self.slow.iter().map(count).collect();
        if self.has_slow_leader() && !had_slow_leader {
            self.campaign_in(1);
        } else if self.has_slow_leader() {
            // A server that was slow already may have won an election, which restarts the time-out.
            self.timers.campaign_in_ticks = self.timers.campaign_in_ticks.min(RETRY_TICKS);
        }
        self.timers.ignore_leader_ticks = self.timers.ignore_leader_ticks.saturating_sub(1);
        self.leases.expire(now);
        self.is_lease_steady = false;
        self.timers.asking.retain(|_, ticks| {
            *ticks -= 1;
            *ticks > 0
        });
        self.heartbeat_soon();
        let is_prolonged = self.prolongs_election(peers, effects);
        self.repeat_vote(effects);
        if self.node.raft.state == StateRole::Leader {
            self.timers.leader_silent_ticks = 0;
            self.note_leader_heartbeat();
            self.tick_leader(effects);
        } else if !is_prolonged {
            let timers = &mut self.timers;
            timers.leader_silent_ticks = timers.leader_silent_ticks.saturating_add(1);
            if timers.leader_silent_ticks >= SILENCE_TICKS {
                // Raft rejects vote requests while it has a leader, so the silent leader is
                // cleared.
                self.node.raft.leader_id = raft::INVALID_ID;
            }
            match timers.campaign_in_ticks.checked_sub(1) {
                Some(left) => timers.campaign_in_ticks = left,
                None => timers.stagger_ticks = timers.stagger_ticks.saturating_add(1),
            }
            self.retry_failed_election();
        }
        self.trim_tail();
        let raft = &self.node.raft;
        tracing::trace!(
            group = %self.id,
            me = ?self.me,
            role = ?raft.state,
            term = raft.term,
            last = self.last_index(),
            committed = raft.raft_log.committed,
            applied = self.applied(),
            settled = self.leadership.as_ref().map(|leadership| leadership.settlement.settled),
            voters = ?Vec::from_iter(self.membership.voters()),
            learners = ?Vec::from_iter(self.membership.learners()),
        );
    }

    fn campaign_in(&mut self, ticks: u32) {
        self.timers.campaign_in_ticks = ticks;
        self.timers.stagger_ticks = 0;
    }

    pub(super) fn is_heard(&self, member: MemberId) -> bool {
        self.timers.asking.contains_key(&member)
    }

    pub(super) fn is_leaderless(&self) -> bool {
        self.timers.leader_silent_ticks > 2 * SILENCE_TICKS
    }

    fn has_slow_leader(&self) -> bool {
        self.leader().is_some_and(|leader| self.slow.contains(&leader.server))
    }

    /// Called when an election begins. If the leader is slow, this clears it, since Raft rejects
    /// vote requests while it has a leader, and ignores its messages for a while.
    pub(super) fn ignore_leader_if_slow(&mut self) {
        if self.has_slow_leader() {
            self.timers.ignored_leader = self.leader();
            self.node.raft.leader_id = raft::INVALID_ID;
            self.timers.ignore_leader_ticks = IGNORE_LEADER_TICKS;
        }
    }

    /// Rejects a pre-vote if this replica follows a leader. Raft would say nothing, and a candidate
    /// that alone finds the leader slow would go on ignoring entries for which writes wait.
    pub(super) fn stand_by_leader(&self, candidate: MemberId, effects: &mut Effects) {
        let raft = &self.node.raft;
        if raft.state == StateRole::Follower && raft.leader_id != raft::INVALID_ID {
            let (msg_type, to) = (MessageType::MsgRequestPreVoteResponse, candidate.to_raft());
            let rejection =
                Message { msg_type, to, term: raft.term, reject: true, ..Message::new() };
            self.send_raft(rejection, effects);
        }
    }

    /// Stops ignoring the slow leader, if a voter that is not itself slow has rejected this
    /// replica's pre-vote. One that has given way to a rival goes on ignoring it, for that one's sake.
    pub(super) fn hear_rejection(&mut self, voter: MemberId) {
        if self.node.raft.state == StateRole::PreCandidate && !self.slow.contains(&voter.server) {
            self.timers.ignore_leader_ticks = 0;
        }
    }

    /// Whether this replica is the better of two candidates: the one for which the other can vote.
    fn outranks(&self, rival: MemberId, request: &Message) -> bool {
        (self.log_end(), self.me) > ((request.log_term, request.index), rival)
    }

    /// Stops asking for pre-votes if a better candidate asks too, and needs only this replica's.
    /// Otherwise each would grant the other's, and they would split the vote.
    pub(super) fn give_way_to(&mut self, rival: MemberId, request: &Message) {
        let raft = &self.node.raft;
        if raft.state == StateRole::PreCandidate
            && request.term > raft.term
            && !self.outranks(rival, request)
            && self.membership.majority_value(|id| id == self.me || id == rival)
        {
            self.step_down();
        }
    }

    /// Clears the leader if a voter has begun a later term, so that Raft answers its request for a
    /// vote. That term deposes the leader anyway, and a majority has agreed to it in the pre-vote.
    pub(super) fn leave_leader_for(&mut self, candidate: MemberId, request: &Message) {
        let raft = &mut self.node.raft;
        let is_later = request.term > raft.term && self.membership.is_voter(candidate);
        if is_later && raft.state == StateRole::Follower {
            raft.leader_id = raft::INVALID_ID;
        }
    }

    /// Notes a request for a vote that this replica must refuse as the better candidate: it stands
    /// in the same term, or has an entry that the rival lacks. A former leader usually has one, and
    /// its successor can win without it, so that is given time. It cannot if two voters have just led.
    pub(super) fn hear_rival(&mut self, rival: MemberId, request: &Message) {
        let raft = &self.node.raft;
        let is_split = raft.state == StateRole::Candidate && raft.term == request.term;
        let is_ahead = self.log_end() > (request.log_term, request.index);
        if request.term >= raft.term && (is_ahead || is_split && self.outranks(rival, request)) {
            self.timers.failing_term = Some(request.term);
            self.timers.failing_ticks = if self.has_led && !is_split { RETRY_TICKS - 1 } else { 0 };
        }
    }

    pub(super) fn is_election_failing(&self) -> bool {
        self.timers.failing_term == Some(self.node.raft.term)
    }

    /// Stands out of turn if such an election has not ended by this tick. The rival waits out its
    /// time-out.
    fn retry_failed_election(&mut self) {
        if self.timers.failing_ticks > 0 {
            self.timers.failing_ticks -= 1;
            return;
        }
        let raft = &self.node.raft;
        let backs_nobody = raft.leader_id == raft::INVALID_ID
            && [raft::INVALID_ID, self.me.to_raft()].contains(&raft.vote);
        if self.timers.failing_term.take() == Some(raft.term) && backs_nobody {
            self.campaign_in(0);
            self.timers.stagger_ticks = u32::MAX;
        }
    }

    pub(super) fn is_ignoring(&self, member: MemberId) -> bool {
        self.timers.ignore_leader_ticks > 0
            && (self.slow.contains(&member.server) || self.timers.ignored_leader == Some(member))
    }

    /// Notes a message from the leader, and restarts the election time-out unless the leader is
    /// slow. The election that a slow leader thus causes succeeds only if a majority finds it slow,
    /// so one bad link cannot depose a leader.
    pub(super) fn heard_leader(&mut self) {
        self.timers.leader_silent_ticks = 0;
        self.timers.last_leader = self.node.raft.leader_id;
        self.timers.leader_term = self.node.raft.term;
        if !self.has_slow_leader() {
            // The extra tick gives the other followers time to clear the silent leader too, so that
            // they will accept a vote request.
            self.campaign_in(SILENCE_TICKS + 1);
        }
    }

    /// Clears the leader and sets a short election time-out. This is for a replica that has just
    /// restarted, or has learned that its leader no longer leads.
    pub(super) fn expect_leader_soon(&mut self) {
        self.node.raft.leader_id = raft::INVALID_ID;
        self.campaign_in(if self.membership.voters().eq([self.me]) { 0 } else { 2 });
    }

    pub(super) fn expect_first_leader(&mut self) {
        self.campaign_in(if self.is_initial_leader() { 0 } else { INITIAL_LEADER_WAIT_TICKS });
    }

    /// Shortens a new group's wait for its preferred leader, if that server is down or slow.
    pub fn give_up_on_initial_leader(&mut self, incarnation_of: LiveIncarnation) {
        let is_unfit = |GroupMember { id, incarnation }| {
            id.serial == 1
                && (incarnation_of(id.server) != Some(incarnation)
                    || self.slow.contains(&id.server))
        };
        let is_new = self.node.raft.term == 1;
        if is_new && self.others().filter_map(|id| self.membership.get(id)).any(is_unfit) {
            self.timers.campaign_in_ticks = self.timers.campaign_in_ticks.min(RETRY_TICKS);
        }
    }

    fn is_initial_leader(&self) -> bool {
        self.me.serial == 1 && self.node.raft.term == 1
    }

    /// Returns whether the term or the vote has changed. If so, it restarts the election time-out,
    /// to give that election time to finish.
    pub(super) fn note_vote(&mut self) -> bool {
        let vote = (self.node.raft.term, self.node.raft.vote);
        let changed = std::mem::replace(&mut self.timers.last_vote, vote) != vote;
        if changed {
            // Without jitter, voters that disagree about the order of their turns could split the
            // vote for ever.
            let jitter = xxh3_64_with_seed(&vote.0.to_le_bytes(), self.boot_id.0) % 4;
            self.campaign_in(SILENCE_TICKS + 1 + jitter as u32);
        }
        changed
    }

    /// This voter's place in the queue of candidates. It varies by group, to spread the leaders.
    fn campaign_rank(&self) -> u32 {
        let rivals = self.membership.voters().filter(|id| id.to_raft() != self.timers.last_leader);
        let count = rivals.clone().count() as u32;
        match rivals.clone().position(|id| id == self.me) {
            _ if self.is_initial_leader() => 0,
            Some(place) => (place as u32 + self.id.0 % count) % count,
            None => count,
        }
    }

    /// Whether this replica may stand for election. Its log must be synced, because Raft requires
    /// that of a new leader, and a sole voter becomes leader as soon as it stands.
    pub(super) fn may_campaign(&self) -> bool {
        self.membership.is_voter(self.me) && self.node.raft.raft_log.persisted == self.last_index()
    }

    pub(super) fn campaign_if_due(&mut self) {
        let due = self.timers.campaign_in_ticks == 0
            && self.node.raft.state != StateRole::Leader
            && self.timers.stagger_ticks >= STAGGER_TICKS * self.campaign_rank();
        if due && self.may_campaign() {
            self.campaign_in(if self.is_initial_leader() { 1 } else { RETRY_TICKS });
            self.ignore_leader_if_slow();
            self.node.campaign().expect("standing for election cannot fail");
        }
    }

    pub fn set_wants_lease(&mut self, wants: bool) {
        if std::mem::replace(&mut self.wants_lease, wants) != wants {
            self.heartbeat_soon();
        }
    }

    pub fn heartbeat_soon(&mut self) {
        self.timers.heartbeat_due = true;
        self.needs_advance = true;
    }

    /// Asks for new grants, and to be answered at once.
    pub fn renew_lease(&mut self) {
        self.timers.is_renewal_urgent = true;
        self.heartbeat_soon();
    }

    /// Answers nothing until it has new grants.
    pub fn replace_lease(&mut self) {
        self.leases.drop_held();
        self.is_lease_steady = false;
        self.renew_lease();
    }

    pub(super) fn heartbeat_if_due(&mut self, now: Moment, effects: &mut Effects) {
        if !std::mem::take(&mut self.timers.heartbeat_due) {
            return;
        }
        let is_urgent = std::mem::take(&mut self.timers.is_renewal_urgent);
        let raft = &self.node.raft;
        // A replica that is far behind may follow a leader that its membership has yet to include.
        let leader = self.leader();
        let unknown_leader = leader.filter(|&id| self.membership.get(id).is_none());
        for to in self.others().chain(unknown_leader).chain(self.unknown_survivors()) {
            let sender_role = match &self.leadership {
                Some(leadership) => SenderRole::Leader(self.commit(), leadership.began),
                _ if leader == Some(to) => SenderRole::Follower,
                _ => SenderRole::Neither,
            };
            let asks = self.wants_lease
                && !self.is_lagging_leader()
                && !self.has_dropped_out
                && self.timers.asking.contains_key(&to);
            let heartbeat = GroupHeartbeat {
                incarnation: self.membership.get(to).map(|member| member.incarnation),
                term: raft.term,
                sender_role,
                log_end: self.log_end(),
                asked: asks.then_some(Stamp { boot_id: self.alias_for(to), at: now }),
                grant: self.grant_or_recall(to),
                report: self.leases.report(&self.membership),
                is_urgent,
            };
            self.send(to, GroupMessage::Heartbeat(heartbeat), effects);
        }
    }

    pub(super) fn commit(&self) -> Commit {
        let (index, term) = self.node.raft.raft_log.commit_info();
        Commit { index, term }
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        from: MemberId,
        heartbeat: GroupHeartbeat,
        now: Moment,
        effects: &mut Effects,
    ) {
        if self.membership.has_removed(from) {
            self.send(from, GroupMessage::Expelled, effects);
        }
        if !(1..MAX_COUNTER).contains(&heartbeat.term) {
            return;
        }
        let term = heartbeat.term;
        let message = |msg_type| Message { msg_type, from: from.to_raft(), term, ..Message::new() };
        let raft = &self.node.raft;
        match heartbeat.sender_role {
            SenderRole::Leader(..) if self.is_ignoring(from) => {}
            SenderRole::Leader(commit, began) => {
                self.step(message(MessageType::MsgHeartbeat));
                self.learn_commit(commit);
                self.hear_of_succession(term, commit, began, effects);
                self.note_leader_heartbeat();
                self.drop_out_if_behind(commit, now, effects);
            }
            SenderRole::Follower if term == raft.term => {
                self.heard_follower(from, term);
                self.match_applied(from, heartbeat.report.applied);
                self.step(message(MessageType::MsgHeartbeatResponse));
            }
            _ if term > raft.term && raft.state == StateRole::Leader => {
                self.step(message(MessageType::MsgHeartbeatResponse));
            }
            _ if term >= raft.term && raft.leader_id == from.to_raft() => {
                self.expect_leader_soon();
            }
            _ => {}
        }

        if self.timers.asking.insert(from, ASKING_TICKS).is_none() {
            self.heartbeat_soon();
        }
        if let Some(asked) = heartbeat.asked
            && self.membership.may_hold_lease(from)
            && self.keeps_up(heartbeat.report.applied)
            && !self.slow.contains(&from.server)
            && (self.leases.grant(from, asked, now) || heartbeat.is_urgent)
        {
            self.heartbeat_soon();
        }
        self.is_lease_steady = false;
        let alias = self.alias_for(from);
        match heartbeat.grant.filter(|grant| grant.asked.boot_id == alias) {
            Some(Grant { floor: RECALLED, .. }) => self.give_back(from, now, effects),
            Some(grant) if Some(grant.asked.at) > effects.clock_stopped_at => {
                self.leases.handle_grant(from, grant, alias)
            }
            _ => {}
        }
        self.leases.handle_report(from, heartbeat.report);
    }

    /// Gives the lease back if this replica has no room for an entry that is committed. Writes would
    /// otherwise wait for the lease to lapse.
    fn drop_out_if_behind(&mut self, commit: Commit, now: Moment, effects: &mut Effects) {
        let is_out = self.is_over_allowance
            && self.allowance_bytes.is_some()
            && commit.index > self.last_index();
        if !std::mem::replace(&mut self.has_dropped_out, is_out) && is_out {
            Vec::from_iter(self.others())
                .into_iter()
                .for_each(|id| self.give_back(id, now, effects));
        }
    }

    /// Gives up the lease for the rest of this boot, and tells the grantors.
    pub fn release_lease(&mut self, effects: &mut Effects) {
        self.publish_lease(Moment::ZERO, effects);
        for to in self.others() {
            self.send(to, GroupMessage::Release(self.alias_for(to)), effects);
        }
    }

    /// The grant that `holder` has from this replica, recalled if the holder has stayed slow. One
    /// that is slow only for a moment, as servers on a busy host are, keeps its lease.
    fn grant_or_recall(&self, holder: MemberId) -> Option<Grant> {
        let until = self.leases.granted_until(holder);
        let ends = until.map(|at| Stamp { boot_id: self.boot_id, at });
        let grant = Grant { ends, ..self.leases.grant_for(holder)? };
        let is_recalled = self.timers.slow_ticks.get(&holder.server) >= Some(&LAG_TICKS);
        Some(if is_recalled { Grant { floor: RECALLED, ..grant } } else { grant })
    }

    /// Gives a recalled grant back. It stops counting before the grantor is told.
    fn give_back(&mut self, grantor: MemberId, now: Moment, effects: &mut Effects) {
        let alias = self.alias_for(grantor);
        *self.timers.given_back.entry(grantor).or_default() += 1;
        self.leases.drop_held_from(grantor);
        let until = self.leases.lease_until(&self.membership).min(self.published_lease);
        self.revise_grantors(now);
        self.publish_lease(until, effects);
        self.send(grantor, GroupMessage::Release(alias), effects);
    }

    /// The boot id under which this replica asks `grantor` for grants. It changes whenever they are
    /// given back, so that no late grant counts, and no late release ends a later grant.
    fn alias_for(&self, grantor: MemberId) -> BootId {
        match self.timers.given_back.get(&grantor) {
            Some(count) => {
                BootId(xxh3_64_with_seed(&count.to_le_bytes(), self.boot_id.draw("alias")))
            }
            None => self.boot_id,
        }
    }

    fn note_leader_heartbeat(&mut self) {
        let synced = match self.leadership {
            Some(_) => self.membership.majority_value(|id| self.matched(id)),
            None => self.node.raft.raft_log.persisted,
        };
        let timers = &mut self.timers;
        timers.applied_at_heartbeats.push_back(self.leases.applied());
        timers.synced_at_heartbeats.push_back(synced);
        if timers.applied_at_heartbeats.len() > LAG_TICKS as usize {
            timers.applied_at_heartbeats.pop_front();
            timers.synced_at_heartbeats.pop_front();
        }
    }

    /// Whether this replica leads, and its disk lags behind a majority's. Nothing is committed
    /// without that disk, so the followers cannot see the lag in what has been applied.
    fn is_lagging_leader(&self) -> bool {
        let earlier = self.timers.synced_at_heartbeats.front();
        self.leadership.is_some() && earlier > Some(&self.node.raft.raft_log.persisted)
    }

    /// Whether a member that has applied this much is close enough behind to wait for.
    pub(super) fn keeps_up(&self, applied: u64) -> bool {
        let Timers { applied_at_heartbeats, synced_at_heartbeats, .. } = &self.timers;
        // An entry that some voter is slow to take is committed up to two ticks late. Those count.
        let held_up = synced_at_heartbeats.front().min(applied_at_heartbeats.get(2));
        Some(&applied) >= applied_at_heartbeats.front().max(held_up)
    }
}
