//! Changing who belongs to a group, one safe step at a time.
//!
//! A replica moves by joining as a learner, catching up and being promoted; only then is the old
//! one demoted, and later removed. A replica that has lost its state is swapped for a learner.
//! A reader comes and goes as a learner too. Closing a group is a change of membership as well.

use raft::StateRole;
use trellis_types::ServerId;
use trellis_types::format::{self, Format, Unreadable};

use super::Group;
use super::leader::Leadership;
use crate::config::{GRANT, TICK, TICKS_PER_SECOND};
use crate::effects::Effects;
use crate::membership::{Change, MemberId, Membership};
use crate::output::Urgency;
use crate::wire::Entry;
use crate::witness::Life;

/// A demoted member stays on as a learner until its grants have lapsed. Writes wait for it until
/// then, and would stall if it stopped getting them.
const LINGER_TICKS: u32 = (GRANT.as_millis() / TICK.as_millis()) as u32 + 3;

impl Group {
    /// Proposes the next step, if this replica leads. `life_of` knows the servers that are up.
    pub fn reconfigure(&mut self, life_of: impl Fn(ServerId) -> Option<Life>) {
        let Some(leadership) = self.leadership_free_to_change() else { return };
        let seated = |id: &MemberId| !self.membership.is_reader(*id);
        let seated = || self.membership.ids().filter(seated).map(|id| id.server).collect();
        let wanted = self.desired.clone().unwrap_or_else(seated);
        let is_wanted = |server| wanted.contains(&server);
        let is_kept = |server| is_wanted(server) || self.desired_readers.contains(&server);
        let newcomer = (wanted.iter().chain(&self.desired_readers))
            .filter(|&&server| self.membership.on(server).is_none())
            .find_map(|&server| Some((server, life_of(server)?)));
        let complete = !wanted.is_empty()
            && wanted.iter().all(|&server| self.membership.voters().any(|id| id.server == server));

        let change = (self.repair(leadership, is_kept))
            .or(newcomer.map(|(server, life)| Change::AddLearner(server, life)))
            .or_else(|| self.promotion(leadership, is_wanted))
            .or_else(|| self.dismissal(leadership, is_wanted, complete))
            .or_else(|| self.farewell(leadership, is_kept));
        match change {
            Some(change) => self.propose_change(change),
            None if complete && !is_wanted(self.me.server) => self.hand_over(is_wanted),
            None => {}
        }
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

    /// `None` unless this replica leads, and the last change of membership has settled.
    fn leadership_free_to_change(&self) -> Option<&Leadership> {
        let leadership = self.leading_term().and(self.leadership.as_ref())?;
        // Lease rule 6. A new leader's `pending_conf_index` covers all that it inherited.
        (leadership.settlement.settled >= self.node.raft.pending_conf_index).then_some(leadership)
    }

    fn repair(&self, leadership: &Leadership, wanted: impl Fn(ServerId) -> bool) -> Option<Change> {
        let (id, life) = self.others().find_map(|id| Some((id, *leadership.lost.get(&id)?)))?;
        Some(if wanted(id.server) { Change::Rebuild(id, life) } else { Change::Remove(id) })
    }

    fn promotion(
        &self,
        leadership: &Leadership,
        wanted: impl Fn(ServerId) -> bool,
    ) -> Option<Change> {
        let is_ready = |&id: &MemberId| {
            leadership.is_responsive(id) && self.keeps_up(self.leases.applied_by(id))
        };
        let ready = || self.membership.learners().filter(is_ready);
        let is_to_read = |&id: &MemberId| {
            self.desired_readers.contains(&id.server) && !self.membership.is_reader(id)
        };
        (ready().find(|id| wanted(id.server)).map(Change::Promote))
            .or_else(|| ready().find(is_to_read).map(Change::License))
    }

    /// Voters go only when every wanted server votes, and the dead go first.
    fn dismissal(
        &self,
        leadership: &Leadership,
        wanted: impl Fn(ServerId) -> bool,
        complete: bool,
    ) -> Option<Change> {
        let unwanted = self.others().filter(|id| !wanted(id.server));
        let voters = unwanted.filter(|&id| complete && self.membership.is_voter(id));
        let keeps_majority = |&id: &MemberId| {
            let after = self.membership.after(Change::Demote(id));
            after.majority_value(|id| id == self.me || leadership.is_responsive(id))
        };
        let voter = voters.filter(keeps_majority).min_by_key(|&id| leadership.is_responsive(id));
        voter.map(Change::Demote)
    }

    /// Sees out a reader or a learner that is wanted in no role.
    fn farewell(&self, leadership: &Leadership, kept: impl Fn(ServerId) -> bool) -> Option<Change> {
        let unwanted = || self.membership.learners().filter(|id| !kept(id.server));
        if let Some(reader) = unwanted().find(|&id| self.membership.is_reader(id)) {
            return Some(Change::Demote(reader));
        }
        let lingered = leadership.ticks_since_change >= LINGER_TICKS;
        unwanted().next().filter(|_| lingered).map(Change::Remove)
    }

    fn propose_change(&mut self, change: Change) {
        let next = self.membership.after(change);
        let data = format::encode(&next).into();
        let entry = Entry { term: 0, is_membership: true, data };
        // If the group is busy, the next tick tries again.
        if let Ok(index) = self.propose_entry(entry, Urgency::Prompt) {
            tracing::info!(group = %self.id, ?change, "changing the membership");
            self.node.raft.pending_conf_index = index;
        }
    }

    pub(super) fn apply_membership(
        &mut self,
        data: &[u8],
        effects: &mut Effects,
    ) -> Result<(), Unreadable> {
        let next: Membership = format::decode(data)?;
        if !next.is_valid() {
            return Err(Unreadable::new(Membership::NAME, "it breaks the rules of a membership"));
        }
        self.adopt_membership(next, effects);
        Ok(())
    }

    pub(super) fn adopt_membership(&mut self, next: Membership, effects: &mut Effects) {
        let raft = &mut self.node.raft;
        if raft.state != StateRole::Follower && !next.is_voter(self.me) {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        for step in self.membership.raft_steps_to(&next) {
            self.node.apply_conf_change(&step).expect("every step leaves a voter");
        }
        self.leases.forget_removed(&next);
        self.wiped.retain(|&id| !next.has_removed(id));
        self.membership = next;
        if let Some(leadership) = &mut self.leadership {
            leadership.ticks_since_change = 0;
        }
        // After a restart, the members that could say again that this is committed may be gone.
        effects.log.push(self.state_record());
        self.beat_soon();
    }

    /// Whether a member has just been added and waits for a snapshot. Were it left to the next
    /// second's offer, most of a small replica's move would be spent waiting. The checkpoint that it
    /// needs may first have to wait its turn.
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

    pub(super) fn handle_lost(&mut self, member: MemberId, life: Life) {
        self.note_lost(member, life);
        if let Some(leadership) = &mut self.leadership {
            leadership.lost.insert(member, life);
        } else if self.node.raft.leader_id == member.to_raft() {
            self.expect_leader_soon();
        }
    }
}
