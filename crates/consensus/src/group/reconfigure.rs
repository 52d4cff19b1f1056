//! Changing who belongs to a group, one safe step at a time.
//!
//! A new replica joins as a learner and catches up. If the group is short of voters, it is then
//! promoted. Otherwise it takes an old voter's place through a joint configuration, and the old one
//! becomes a learner and is later removed. Promoting one before demoting the other would make four
//! voters, two of which may share a zone, and losing that zone would then cost the majority.
//!
//! A replica that has lost its state is swapped for a learner. A read replica comes and goes as a
//! learner too. Closing a group is a change of membership as well.

use std::collections::BTreeSet;

use raft::StateRole;
use trellis_types::ServerId;
use trellis_types::format;
use trellis_types::timing::{LINGER_TICKS, TICKS_PER_SECOND};

use super::leader::Leadership;
use super::{Group, LiveIncarnation};
use crate::effects::Effects;
use crate::membership::{GroupMember, MemberId, Membership, MembershipChange as Change};
use crate::output::Urgency;
use crate::wire::LogEntry;
use crate::witness::Incarnation;

/// How long a change of voters may be put off for the sake of their spread over zones.
const SPREAD_PATIENCE_TICKS: u32 = 15 * TICKS_PER_SECOND as u32;

/// Whether two servers are the same, or in one zone.
type ShareZone<'a> = &'a dyn Fn(ServerId, ServerId) -> bool;

impl Group {
    /// Proposes the next change of membership, if this replica leads. It is called at every tick.
    pub fn reconfigure(&mut self, incarnation_of: LiveIncarnation, share_zone: ShareZone) {
        self.time_unwanted_voters();
        let Some(leadership) = self.leadership_free_to_change() else { return };
        if self.revival.unlogged.is_some() {
            return self.propose_change(Change::Record);
        }
        if self.membership.is_joint() {
            // An outgoing leader transfers the leadership first. If it left the joint configuration
            // itself it would have to step down, and writes would wait for an election.
            return match self.membership.is_outgoing(self.me) {
                true => self.hand_over(|_| true),
                false => self.propose_change(Change::LeaveJoint),
            };
        }
        let is_placed = |id: &MemberId| !self.membership.is_read_replica(*id);
        let current = || self.membership.ids().filter(is_placed).map(|id| id.server).collect();
        let wanted = self.desired.clone().unwrap_or_else(current);
        let is_kept =
            |server| wanted.contains(&server) || self.desired_read_replicas.contains(&server);
        let newcomer = (wanted.iter().chain(&self.desired_read_replicas))
            .filter(|&&server| self.membership.on(server).is_none())
            .find_map(|&server| Some((server, incarnation_of(server)?)));

        let lost = self.others().find_map(|id| Some((id, *leadership.lost.get(&id)?)));
        if let Some((id, incarnation)) = lost {
            // The repair waits until it can be committed at once. Otherwise the member's disk may turn
            // up and help to commit its own removal, when the group needs it most.
            let is_there = |voter| voter == self.me || leadership.is_heard_since_last_loss(voter);
            if self.membership.majority_value(is_there) {
                self.propose_change(match is_kept(id.server) {
                    true => Change::Rebuild(id, incarnation),
                    false => Change::Remove(id),
                });
            }
            return;
        }
        let change = (newcomer
            .map(|(server, incarnation)| Change::AddLearner(server, incarnation)))
        .or_else(|| self.promotion(leadership, &wanted, incarnation_of, share_zone))
        .or_else(|| self.replacement(leadership, &wanted, share_zone))
        .or_else(|| self.removal(leadership, is_kept));
        if let Some(change) = change {
            self.propose_change(change);
        }
    }

    fn unwanted_voters(&self) -> impl Iterator<Item = MemberId> {
        let is_unwanted = |id: &MemberId| self.desired.iter().any(|all| !all.contains(&id.server));
        self.membership.voters().filter(is_unwanted)
    }

    fn has_running_unwanted_voter(&self) -> bool {
        self.unwanted_voters().any(|id| id == self.me || self.is_heard(id))
    }

    fn time_unwanted_voters(&mut self) {
        let (is_any, is_running) =
            (self.unwanted_voters().next().is_some(), self.has_running_unwanted_voter());
        if let Some(Leadership { unwanted_voter_ticks: ticks, .. }) = &mut self.leadership {
            *ticks = if is_any { ticks.saturating_add(is_running.into()) } else { 0 };
        }
    }

    /// Whether this replica is the only voter, or will be once it has applied its log.
    pub fn may_have_only_vote(&self) -> bool {
        self.membership.voters().eq([self.me])
            || self.has_unapplied_membership() && self.latest_membership().voters().eq([self.me])
    }

    pub(super) fn has_unapplied_membership(&self) -> bool {
        self.node.store().after(self.applied()).any(|entry| entry.is_membership)
    }

    /// Proposes to close the group, if this replica leads. Returns whether that has settled.
    pub fn close(&mut self) -> bool {
        if self.leadership_free_to_change().is_none() {
            return false;
        }
        if !self.membership.is_closed() {
            self.propose_change(Change::Close);
        }
        self.membership.is_closed()
    }

    /// Proposes to raise the fence to `least`, if this replica leads. Returns whether that has settled.
    pub fn raise_fence(&mut self, least: u64) -> bool {
        let (is_free, is_raised) =
            (self.leadership_free_to_change().is_some(), self.membership.fence >= least);
        if is_free && !is_raised {
            self.propose_change(Change::RaiseFence(least));
        }
        is_free && is_raised
    }

    /// `None` unless this replica leads, and the last change of membership has settled.
    fn leadership_free_to_change(&self) -> Option<&Leadership> {
        let leadership = self.leading_term().and(self.leadership.as_ref())?;
        // This is rule 6 of `lease`. A new leader's `pending_conf_index` is at the end of the log
        // that it inherited, so it covers any change that an earlier leader proposed.
        (leadership.settlement.settled >= self.node.raft.pending_conf_index).then_some(leadership)
    }

    fn has_caught_up(&self, leadership: &Leadership, id: MemberId) -> bool {
        leadership.is_responsive(id) && self.keeps_up(self.leases.applied_by(id))
    }

    /// Makes a learner that has caught up a voter, if the group has too few voters, or else a read
    /// replica, if the host wants it as one.
    fn promotion(
        &self,
        leadership: &Leadership,
        wanted: &BTreeSet<ServerId>,
        incarnation_of: LiveIncarnation,
        share_zone: ShareZone,
    ) -> Option<Change> {
        // Old and new voters together are a set that nobody chose, in which two may share a zone. So a
        // move that can finish does so in one step, unless the group has no redundancy meanwhile.
        // A server may be up and yet never catch up, so the wait has an end.
        let awaits_replacement = self.membership.voters().count() > 1
            && leadership.unwanted_voter_ticks < SPREAD_PATIENCE_TICKS
            && self.has_running_unwanted_voter()
            && wanted
                .iter()
                .all(|&server| server == self.me.server || incarnation_of(server).is_some());
        // While the move itself is put off, a learner in a zone of its own can only make the group safer.
        let is_put_off = self.awaits_host(leadership, wanted, share_zone);
        let may_go_first = |id: &MemberId| {
            !awaits_replacement
                || is_put_off
                    && !self.membership.voters().any(|it| share_zone(it.server, id.server))
        };
        let ready = || self.membership.learners().filter(|&id| self.has_caught_up(leadership, id));
        let is_short = self.membership.voters().count() < wanted.len();
        let is_to_read = |&id: &MemberId| {
            self.desired_read_replicas.contains(&id.server) && !self.membership.is_read_replica(id)
        };
        (ready()
            .find(|id| is_short && may_go_first(id) && wanted.contains(&id.server))
            .map(Change::Promote))
        .or_else(|| ready().find(is_to_read).map(Change::License))
    }

    /// Replaces all unwanted voters at once, when every wanted server is ready to vote. The group
    /// therefore passes through no set of voters that the host did not choose.
    fn replacement(
        &self,
        leadership: &Leadership,
        wanted: &BTreeSet<ServerId>,
        share_zone: ShareZone,
    ) -> Option<Change> {
        let is_ready = |&server: &ServerId| {
            self.membership.on(server).is_some_and(|GroupMember { id, .. }| {
                self.membership.is_voter(id) || self.has_caught_up(leadership, id)
            })
        };
        // The versions are compared because a new leader may have an older placement than the one
        // that its predecessor moved the group to, and must not move the group back.
        let placement_version = self.desired_version;
        let is_due = placement_version >= self.membership.placement_version()
            && self.membership.voters().any(|id| !wanted.contains(&id.server))
            && !wanted.is_empty()
            && wanted.iter().all(is_ready);
        let keeps_quorum = |change: &Change| {
            let after = self.membership.after(change.clone());
            after.majority_value(|id| id == self.me || leadership.is_responsive(id))
        };
        (is_due && !self.awaits_host(leadership, wanted, share_zone))
            .then(|| Change::EnterJoint { voters: wanted.clone(), placement_version })
            .filter(keeps_quorum)
    }

    /// A zone is given a majority only to replace a dead server. If that is back, the host may be
    /// about to change its mind.
    fn awaits_host(
        &self,
        leadership: &Leadership,
        wanted: &BTreeSet<ServerId>,
        share_zone: ShareZone,
    ) -> bool {
        let voters = BTreeSet::from_iter(self.membership.voters().map(|id| id.server));
        let against_half = |server, all: &BTreeSet<ServerId>| {
            (2 * all.iter().filter(|&&other| share_zone(server, other)).count()).cmp(&all.len())
        };
        let gains_majority = |&new: &ServerId| {
            against_half(new, wanted).is_gt() && against_half(new, &voters).is_lt()
        };
        leadership.unwanted_voter_ticks < SPREAD_PATIENCE_TICKS
            && self.has_running_unwanted_voter()
            && wanted.len() > 2
            && wanted.iter().any(gains_majority)
    }

    /// The next step in removing a non-voter that the host no longer wants. A read replica is
    /// demoted to a learner, and a learner is removed once its grants have lapsed.
    fn removal(&self, leadership: &Leadership, kept: impl Fn(ServerId) -> bool) -> Option<Change> {
        let unwanted = || self.membership.learners().filter(|id| !kept(id.server));
        if let Some(read_replica) = unwanted().find(|&id| self.membership.is_read_replica(id)) {
            return Some(Change::Demote(read_replica));
        }
        let lingered = leadership.ticks_since_change >= LINGER_TICKS;
        unwanted().next().filter(|_| lingered).map(Change::Remove)
    }

    fn propose_change(&mut self, change: Change) {
        let mut next = self.membership.after(change.clone());
        next.note_removals(&self.membership);
        let data = format::encode(&next).into();
        let entry = LogEntry { term: 0, is_membership: true, data };
        // If the group is busy, the next tick tries again.
        if let Ok(index) = self.add_entry(entry, Urgency::Prompt) {
            tracing::info!(group = %self.id, ?change, "changing the membership");
            self.node.raft.pending_conf_index = index;
        }
    }

    pub(super) fn adopt_membership(&mut self, next: Membership, effects: &mut Effects) {
        if self.node.raft.state != StateRole::Follower && !next.is_voter(self.me) {
            self.step_down();
        }
        for step in self.membership.raft_steps_to(&next) {
            self.node.apply_conf_change(&step).expect("every step leaves a voter");
        }
        self.leases.forget_removed(&next);
        self.wiped.retain(|&id| !next.has_removed(id));
        // Removing one learner does not make another linger for longer.
        let is_removal = next.ids().count() < self.membership.ids().count();
        if next.fence != self.membership.fence {
            // Searches must see the new fence before this replica reports that it has applied it.
            self.publish_lease(self.published_lease, effects);
        }
        let had_only_vote = self.membership.voters().eq([self.me]);
        self.membership = next;
        self.is_lease_steady = false;
        if let Some(leadership) = self.leadership.as_mut().filter(|_| !is_removal) {
            leadership.ticks_since_change = 0;
        }
        // Save the commit index. After a restart, the members that could confirm again that this
        // change is committed may be gone.
        let batch = effects.log.push(self.state_record());
        if had_only_vote {
            // Later entries wait for that sync. So whoever has one can tell that a disk is old if it
            // still has the only vote.
            self.vote_batch = Some(batch);
        }
        self.heartbeat_soon();
    }

    /// Whether a member has just been added and is waiting for a snapshot. If so, the snapshot is
    /// offered at every tick and not once a second, since that delay would be most of a small
    /// replica's move. This lasts several seconds, because the checkpoint may be queued behind
    /// others.
    pub fn has_fresh_learner(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| {
            !leadership.absent.is_empty()
                && u64::from(leadership.ticks_since_change) < 5 * TICKS_PER_SECOND
        })
    }

    pub(super) fn handle_absent(&mut self, member: MemberId) {
        if let Some(leadership) = &mut self.leadership {
            leadership.absent.insert(member);
        }
    }

    pub(super) fn handle_lost(&mut self, member: MemberId, incarnation: Incarnation) {
        self.note_lost(member, incarnation);
        if let Some(leadership) = &mut self.leadership {
            leadership.note_lost(member, incarnation);
        } else if self.node.raft.leader_id == member.to_raft() {
            self.expect_leader_soon();
        }
    }
}
