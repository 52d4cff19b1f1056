//! Reviving a group that has lost the disks of a majority, when an operator asks for that.
//!
//! The surviving voters become the only voters. Whatever the others had committed without them is
//! lost. A replica does this only when it has just heard all of the following:
//!
//! 1. So many of its voters will never run again that no quorum is left.
//! 2. No server of the cluster has a later replica than it knows of, and the host is sure which servers
//!    those are. Otherwise it may have missed its own removal, and the group may live on elsewhere.
//! 3. No surviving replica has a later log. If one has, that one is asked to revive the group.
//!
//! Survivors with equal logs may all do so at once. They choose the same voters, and then hold an
//! ordinary election.

use std::collections::{BTreeMap, BTreeSet};

use raft::GetEntriesContext;
use trellis_types::ServerId;

use super::history::first_term_of_next_era;
use super::{Group, LiveIncarnation};
use crate::effects::Effects;
use crate::membership::{GroupMember, MemberId, Membership};
use crate::wire::{GroupHeartbeat, GroupMessage, LogEntry, SenderRole};
use crate::witness::Incarnation;

/// How long an answer, or another replica's request to revive, is relied on. Both are repeated at
/// every tick.
const FRESH_TICKS: u32 = 5;

/// The term and index of a log's last entry, which compare as logs do in an election.
type LogEnd = (u64, u64);

/// What the host and the other servers say about reviving a group.
pub(crate) struct RevivalTerms<'a> {
    /// An operator has asked this server to revive its groups.
    pub is_wanted: bool,
    pub leader: Option<ServerId>,
    /// The cluster's servers, but for those that are down and that an operator has said to do without.
    pub servers: &'a dyn Fn() -> BTreeSet<ServerId>,
    /// Why the host allows no revival yet.
    pub hold: Option<&'a str>,
    pub incarnation: Incarnation,
    /// Whether a server has left the cluster for good.
    pub is_removed: &'a dyn Fn(ServerId) -> bool,
    pub incarnation_of: LiveIncarnation<'a>,
}

/// What a server has said of one member.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    Running(LogEnd),
    /// The server has had neither this member nor a later one.
    Absent,
    /// The member will never run again on the server, which is in this incarnation.
    Lost(Incarnation),
}

#[derive(Default)]
pub(super) struct Revival {
    /// What has been heard while there is no leader, each with the ticks for which it still counts.
    answers: BTreeMap<MemberId, (Answer, u32)>,
    asked_ticks: u32,
    /// The last reason that was logged.
    declined: Option<Declined>,
    /// Where this replica's log ended when it revived the group. It is set until the log has the
    /// new membership.
    pub unlogged: Option<LogEnd>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
enum Declined {
    #[error("it has a leader, so it needs no revival")]
    HasLeader,
    #[error("this replica has stopped, as `trellis status` explains")]
    Stopped,
    #[error("this server does not know its placement")]
    Unplaced,
    #[error(
        "server {0} has not answered; start it, with an empty data directory if its disk is lost"
    )]
    Silent(ServerId),
    #[error(
        "server {0} may have a newer copy; start it, or if it is gone for good, run \
         `trellis revive --without {0}`"
    )]
    Awaited(ServerId),
    #[error("{0}")]
    Held(String),
    #[error("a majority of its voters still have their disks")]
    HasQuorum,
    #[error("server {0} has a later replica; give that server `trellis revive` too")]
    Later(ServerId),
}

impl Group {
    pub(super) fn log_end(&self) -> LogEnd {
        (self.node.raft.raft_log.last_term(), self.last_index())
    }

    pub(super) fn hear_answer(&mut self, from: MemberId, answer: Answer) {
        if self.is_leaderless() {
            self.revival.answers.insert(from, (answer, FRESH_TICKS));
        }
    }

    pub(super) fn handle_revive(&mut self) {
        self.revival.asked_ticks = FRESH_TICKS;
    }

    /// The members that are running, and that this replica is too far behind to know of. They are
    /// sent heartbeats too, since they cannot revive the group without hearing from this one.
    pub(super) fn unknown_survivors(&self) -> impl Iterator<Item = MemberId> {
        let running = self.survivors().map(|(id, _)| id);
        running.filter(|&id| self.membership.get(id).is_none() && !self.membership.has_removed(id))
    }

    /// Whether a change of membership was in the log before this replica revived the group. The
    /// revival took it into account, so applying it would only bring the lost voters back.
    pub(super) fn precedes_revival(&self, term: u64, index: u64) -> bool {
        self.revival.unlogged.is_some_and(|end| (term, index) <= end)
    }

    /// Revives the group if that is wanted and safe. If it is only wanted, logs why not.
    pub fn tick_revival(&mut self, terms: RevivalTerms, effects: &mut Effects) {
        let Revival { answers, asked_ticks, .. } = &mut self.revival;
        answers.retain(|_, (_, ticks)| {
            *ticks -= 1;
            *ticks > 0
        });
        *asked_ticks = asked_ticks.saturating_sub(1);
        if !terms.is_wanted && *asked_ticks == 0 {
            self.revival.declined = None;
            return;
        }
        let outcome = if self.is_forked || self.is_halted {
            Err(Declined::Stopped)
        } else if terms.leader.is_some() {
            Err(Declined::HasLeader)
        } else if self.is_leaderless() {
            self.revived_membership(&terms, effects)
        } else {
            return;
        };
        match outcome {
            Ok(next) => {
                let voters = Vec::from_iter(next.voters().map(|id| id.server));
                tracing::warn!(group = %self.id, ?voters, "reviving the group from its survivors");
                self.revival = Revival { unlogged: Some(self.log_end()), ..Revival::default() };
                let term = first_term_of_next_era(self.node.raft.term);
                self.node.raft.become_follower(term, raft::INVALID_ID);
                self.adopt_membership(next, effects);
                self.expect_leader_soon();
            }
            Err(ref why) if self.revival.declined.replace(why.clone()).as_ref() == Some(why) => {}
            Err(why @ Declined::HasLeader) => {
                tracing::info!(group = %self.id, "not reviving the group: {why}")
            }
            Err(why) => tracing::warn!(group = %self.id, "not reviving the group: {why}"),
        }
    }

    fn revived_membership(
        &self,
        terms: &RevivalTerms,
        effects: &mut Effects,
    ) -> Result<Membership, Declined> {
        let latest = self.latest_membership();
        let placed = self.desired.as_ref().ok_or(Declined::Unplaced)?;
        let mut servers = placed | &self.desired_read_replicas;
        servers.extend(self.membership.servers().into_iter().chain(latest.servers()));
        servers.retain(|&server| server != self.me.server && !(terms.is_removed)(server));
        // A placement says where replicas should be. One may be left anywhere.
        let mut others = &(terms.servers)() - &servers;
        others.retain(|&server| server != self.me.server && !(terms.is_removed)(server));
        self.inquire(&(&servers | &others), &latest, terms, effects);

        let was_voter = |id| self.membership.is_voter(id) || latest.is_voter(id);
        // Voters with equal logs rank equally. A replica with no vote is not among the voters that
        // the others would choose, so it must rank above them all.
        let rank = |id, end| (end, was_voter(id), (!was_voter(id)).then_some(id));
        let best = self.survivors().max_by_key(|&(id, end)| rank(id, end));
        if let Some((id, end)) = best
            && rank(id, end) > rank(self.me, self.log_end())
        {
            if terms.is_wanted {
                self.send(id, GroupMessage::Revive, effects);
            }
            return Err(Declined::Later(id.server));
        }

        let is_running = |id| id == self.me || matches!(self.answer(id), Some(Answer::Running(_)));
        for &server in &servers {
            match self.answer(latest.next_member_on(server)) {
                _ if self.has_survivor_on(server) => {}
                Some(Answer::Absent) => {}
                Some(_) => return Err(Declined::Later(server)),
                None => return Err(Declined::Silent(server)),
            }
        }
        let is_lost = |id: MemberId| match self.answer(id) {
            Some(Answer::Lost(life)) => (terms.incarnation_of)(id.server) == Some(life),
            _ => (terms.is_removed)(id.server),
        };
        let is_silent =
            |&id: &MemberId| !is_running(id) && !is_lost(id) && self.answer(id).is_none();
        if let Some(id) = latest.ids().find(is_silent) {
            return Err(Declined::Silent(id.server));
        }
        if self.membership.majority_value(|id| !is_lost(id)) {
            return Err(Declined::HasQuorum);
        }
        let is_unheard = |&server: &ServerId| {
            !self.has_survivor_on(server) && self.answer(latest.next_member_on(server)).is_none()
        };
        if let Some(server) = others.into_iter().find(is_unheard) {
            return Err(Declined::Awaited(server));
        }
        if let Some(why) = terms.hold {
            return Err(Declined::Held(why.into()));
        }
        let me = GroupMember { id: self.me, incarnation: terms.incarnation };
        Ok(latest.revived(me, is_running, was_voter))
    }

    /// Sends heartbeats to the members that the usual ones miss. On a server where no member is
    /// known to run, it addresses the next member that the group would have put there. The answer
    /// is `Absent` only if the group has put none.
    fn inquire(
        &self,
        servers: &BTreeSet<ServerId>,
        latest: &Membership,
        terms: &RevivalTerms,
        effects: &mut Effects,
    ) {
        let unapplied = latest.ids().filter(|&id| self.membership.get(id).is_none());
        let unapplied = unapplied.map(|id| (id, latest.get(id).map(|member| member.incarnation)));
        let next = |&server| (latest.next_member_on(server), (terms.incarnation_of)(server));
        let unheard = servers.iter().filter(|&&server| !self.has_survivor_on(server));
        for (to, incarnation) in unapplied.chain(unheard.map(next)) {
            self.introduce(to, incarnation, effects);
        }
    }

    /// Sends a heartbeat that says only that this replica runs, and how far its log has got.
    pub fn introduce(&self, to: MemberId, incarnation: Option<Incarnation>, effects: &mut Effects) {
        let heartbeat = GroupHeartbeat {
            incarnation,
            term: self.node.raft.term,
            sender_role: SenderRole::Neither,
            log_end: self.log_end(),
            asked: None,
            grant: None,
            report: self.leases.report(&self.membership),
            is_urgent: false,
        };
        self.send(to, GroupMessage::Heartbeat(heartbeat), effects);
    }

    /// Whether only the host keeps this replica from reviving the group.
    pub fn is_revival_held(&self) -> bool {
        matches!(self.revival.declined, Some(Declined::Held(_)))
    }

    /// The last membership in the log, whether or not it is known to be committed. The lost voters
    /// may have committed it, and a revival will.
    pub(super) fn latest_membership(&self) -> Membership {
        let log = &self.node.raft.raft_log;
        let unapplied = log.entries(self.applied() + 1, None, GetEntriesContext::empty(false));
        let mut changes = (unapplied.into_iter().flatten().rev())
            .filter(|entry| !self.precedes_revival(entry.term, entry.index))
            .map(LogEntry::from_raft)
            .filter(|entry| entry.is_membership);
        let last = changes.next().and_then(|entry| Membership::decode(&entry.data).ok());
        last.unwrap_or_else(|| self.membership.clone())
    }

    fn answer(&self, id: MemberId) -> Option<Answer> {
        self.revival.answers.get(&id).map(|&(answer, _)| answer)
    }

    fn has_survivor_on(&self, server: ServerId) -> bool {
        self.survivors().any(|(id, _)| id.server == server)
    }

    /// The other replicas that are running, with the ends of their logs.
    fn survivors(&self) -> impl Iterator<Item = (MemberId, LogEnd)> {
        self.revival.answers.iter().filter_map(|(&id, &(answer, _))| match answer {
            Answer::Running(end) if !self.membership.has_removed(id) => Some((id, end)),
            _ => None,
        })
    }
}
