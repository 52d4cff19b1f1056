//! Who belongs to a group, and the next step towards the membership that the host wants.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::format::{self, Format, Since, Unreadable};

use crate::witness::Incarnation;

/// How many serials a revival skips. The lost voters may have given some out, and a member that has
/// one must count as removed.
const SERIALS_SKIPPED_BY_REVIVAL: u32 = 1 << 10;

/// How many serials lie between one founding of a group and the next, for the same reason.
const SERIALS_PER_FOUNDING: u32 = 1 << 20;

/// How many removed members a membership names.
const FORMER_MEMBERS: usize = 32;

/// One replica of a group. A replica that is rebuilt, even on the same server, gets a new serial,
/// so it inherits none of the votes, acknowledgements and grants that it has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct MemberId {
    pub serial: u32,
    pub server: ServerId,
}

impl MemberId {
    pub fn to_raft(self) -> u64 {
        u64::from(self.serial) << 32 | u64::from(self.server.0)
    }

    pub fn from_raft(id: u64) -> Self {
        Self { serial: (id >> 32) as u32, server: ServerId(id as u32) }
    }
}

/// A member, and the only incarnation of its server that may run it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupMember {
    pub id: MemberId,
    pub incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct MemberInfo {
    incarnation: Incarnation,
    role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Role {
    /// A member that only follows the log, because it is joining or leaving.
    Learner,
    /// A member that follows the log and may hold a lease, but counts towards no majority.
    ReadReplica,
    Voter,
    /// In a joint configuration, a member that is one of the new voters and not one of the old.
    Incoming,
    /// In a joint configuration, a member that is one of the old voters and not one of the new.
    Outgoing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    infos: BTreeMap<MemberId, MemberInfo>,
    last_serial: u32,
    /// The group has stopped serving for good: no member may hold a lease, and its leader takes no
    /// proposal or read from its host.
    is_closed: bool,
    /// The version of the host's placement that the last joint configuration was entered for.
    placement_version: u64,
    /// How often the group has been revived. It may have lost committed entries each time.
    #[serde(with = "Since::<4>")]
    revivals: u32,
    /// A number of the host's, which only rises. Whoever holds a lease knows the last one that has settled.
    #[serde(with = "Since::<7>")]
    pub fence: u64,
    /// The members that were removed last, the latest first.
    #[serde(with = "Since::<8>")]
    former: Vec<MemberId>,
}

impl Format for Membership {
    const NAME: &'static str = "group membership";
}

/// A change after which every quorum intersects every quorum before it. It either changes at most
/// one voter, or enters or leaves a joint configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum MembershipChange {
    AddLearner(ServerId, Incarnation),
    /// Makes a learner or a read replica a voter.
    Promote(MemberId),
    /// Makes a learner a read replica, which may hold a lease.
    License(MemberId),
    /// Makes a read replica a learner.
    Demote(MemberId),
    Remove(MemberId),
    /// Swaps a member that has lost its state for a learner on the same server.
    Rebuild(MemberId, Incarnation),
    /// Ends every member's right to hold a lease.
    Close,
    RaiseFence(u64),
    /// Enters a joint configuration whose new voters are the members on these servers. Until it is
    /// left, a quorum is a majority of the old voters together with a majority of the new.
    EnterJoint {
        voters: BTreeSet<ServerId>,
        placement_version: u64,
    },
    /// The incoming members become voters, and the outgoing become learners.
    LeaveJoint,
    /// Changes nothing. It puts the membership that a revival chose in the log.
    Record,
}

/// How a group that is founded again, after it has lost every replica, differs from a new one. The
/// default is a new group's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Refounded {
    /// Higher than at any earlier founding, so that no member is mistaken for a former one.
    pub number: u32,
    /// How many revivals the group begins with.
    pub revivals: u32,
}

impl Refounded {
    /// The count of revivals of a group that has lost all of its state. No later revival changes it.
    pub const FROM_NOTHING: u32 = u32::MAX;
}

impl Membership {
    pub fn founding(initial_members: &[(ServerId, Incarnation)]) -> Self {
        Self::refounding(initial_members, Refounded::default())
    }

    pub fn refounding(initial_members: &[(ServerId, Incarnation)], after: Refounded) -> Self {
        let mut membership = Self {
            infos: BTreeMap::new(),
            last_serial: after.number.min(u32::MAX / SERIALS_PER_FOUNDING) * SERIALS_PER_FOUNDING,
            is_closed: false,
            placement_version: 0,
            revivals: after.revivals,
            fence: 0,
            former: Vec::new(),
        };
        for &(server, incarnation) in initial_members {
            assert!(membership.on(server).is_none(), "two replicas on server {server}");
            membership.add_member(server, MemberInfo { incarnation, role: Role::Voter });
        }
        membership
    }

    fn add_member(&mut self, server: ServerId, info: MemberInfo) {
        self.last_serial += 1;
        self.infos.insert(MemberId { serial: self.last_serial, server }, info);
    }

    /// Whether Raft can run with this membership. Check any that comes from the network or the
    /// disk.
    pub fn is_valid(&self) -> bool {
        self.old_voters().next().is_some()
            && self.new_voters().next().is_some()
            && self.last_serial < u32::MAX
            && self.ids().all(|id| (1..=self.last_serial).contains(&id.serial))
    }

    /// Decodes the data of a log entry, and checks that it [is valid](Self::is_valid).
    pub fn decode(data: &[u8]) -> Result<Self, Unreadable> {
        let invalid = || Unreadable::new(Self::NAME, "it breaks the rules of a membership");
        Some(format::decode(data)?).filter(Self::is_valid).ok_or_else(invalid)
    }

    pub fn ids(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.infos.keys().copied()
    }

    /// Every member that counts towards a quorum.
    pub fn voters(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.in_roles(&[Role::Voter, Role::Incoming, Role::Outgoing])
    }

    /// The voters before a joint configuration, or else simply the voters.
    fn old_voters(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.in_roles(&[Role::Voter, Role::Outgoing])
    }

    /// The voters after a joint configuration, or else simply the voters.
    pub fn new_voters(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.in_roles(&[Role::Voter, Role::Incoming])
    }

    fn in_roles(&self, roles: &'static [Role]) -> impl Iterator<Item = MemberId> + Clone {
        self.infos.iter().filter(|(_, info)| roles.contains(&info.role)).map(|(&id, _)| id)
    }

    pub fn is_joint(&self) -> bool {
        self.in_roles(&[Role::Incoming, Role::Outgoing]).next().is_some()
    }

    pub fn placement_version(&self) -> u64 {
        self.placement_version
    }

    /// The servers of the old voters and, in a joint configuration, those of the new.
    pub fn voter_sets(&self) -> Vec<BTreeSet<ServerId>> {
        let mut sets = vec![self.old_voters().map(|id| id.server).collect()];
        sets.extend(self.is_joint().then(|| self.new_voters().map(|id| id.server).collect()));
        sets
    }

    /// The members that Raft treats as learners: all that do not vote, including read replicas.
    pub fn learners(&self) -> impl Iterator<Item = MemberId> {
        self.ids().filter(|&id| !self.is_voter(id))
    }

    pub fn servers(&self) -> BTreeSet<ServerId> {
        self.ids().map(|id| id.server).collect()
    }

    pub fn get(&self, id: MemberId) -> Option<GroupMember> {
        self.infos.get(&id).map(|info| GroupMember { id, incarnation: info.incarnation })
    }

    pub fn on(&self, server: ServerId) -> Option<GroupMember> {
        self.get(self.ids().find(|id| id.server == server)?)
    }

    pub fn is_voter(&self, id: MemberId) -> bool {
        matches!(self.role(id), Some(Role::Voter | Role::Incoming | Role::Outgoing))
    }

    /// Whether `id` is a voter, and is neither incoming nor outgoing in a joint configuration.
    pub fn is_full_voter(&self, id: MemberId) -> bool {
        self.role(id) == Some(Role::Voter)
    }

    pub fn is_outgoing(&self, id: MemberId) -> bool {
        self.role(id) == Some(Role::Outgoing)
    }

    pub fn is_read_replica(&self, id: MemberId) -> bool {
        self.role(id) == Some(Role::ReadReplica)
    }

    pub fn may_hold_lease(&self, id: MemberId) -> bool {
        !self.is_closed && self.is_voter_or_read_replica(id)
    }

    pub fn is_voter_or_read_replica(&self, id: MemberId) -> bool {
        self.is_voter(id) || self.is_read_replica(id)
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    fn role(&self, id: MemberId) -> Option<Role> {
        self.infos.get(&id).map(|info| info.role)
    }

    fn set_role(&mut self, id: MemberId, role: Role) {
        self.infos.get_mut(&id).expect("only a member changes its role").role = role;
    }

    /// Whether `id` has been removed. It is `false` for a member that was added after this
    /// membership.
    pub fn has_removed(&self, id: MemberId) -> bool {
        id.serial <= self.last_serial && !self.infos.contains_key(&id)
    }

    /// Remembers the members of the `last` membership that this one lacks.
    pub fn note_removals(&mut self, last: &Self) {
        self.former.splice(..0, last.ids().filter(|id| !self.infos.contains_key(id)));
        self.former.truncate(FORMER_MEMBERS);
    }

    /// Whether `id` was added in another history, since this one gave its serial to another server. That does
    /// not count once a revival has chosen this history.
    pub fn is_of_another_history(&self, id: MemberId) -> bool {
        let mut known = self.ids().chain(self.former.iter().copied());
        known.any(|own| own.serial == id.serial && own != id)
            && self.last_serial.saturating_sub(id.serial) < SERIALS_SKIPPED_BY_REVIVAL / 2
    }

    pub fn has_removed_any(&self) -> bool {
        (self.last_serial % SERIALS_PER_FOUNDING) as usize > self.infos.len()
    }

    /// The highest value that a majority of the voters reach. In a joint configuration, a majority
    /// of the old voters and a majority of the new must both reach it.
    pub fn majority_value<T: Ord + Copy>(&self, value: impl Fn(MemberId) -> T) -> T {
        let of_new = reached_by_majority(self.new_voters().map(&value));
        match self.is_joint() {
            true => of_new.min(reached_by_majority(self.old_voters().map(&value))),
            false => of_new,
        }
    }

    /// The [number](Refounded::number) of the founding that this membership descends from.
    pub fn founding_number(&self) -> u32 {
        self.last_serial / SERIALS_PER_FOUNDING
    }

    pub fn revivals(&self) -> u32 {
        self.revivals
    }

    /// The member that would be added to this membership on `server`.
    pub fn next_member_on(&self, server: ServerId) -> MemberId {
        MemberId { serial: self.last_serial + 1, server }
    }

    /// The membership that has only the members that `survive`. Those that are not to `vote` keep
    /// their roles. The `reviver` votes even if it is not a member here: its log may end before it
    /// was added, or with its removal.
    pub fn revived(
        &self,
        reviver: GroupMember,
        survives: impl Fn(MemberId) -> bool,
        votes: impl Fn(MemberId) -> bool,
    ) -> Self {
        let mut next = self.clone();
        next.infos.retain(|&id, _| survives(id));
        let voters = self.ids().filter(|&id| survives(id) && votes(id));
        voters.for_each(|id| next.set_role(id, Role::Voter));
        let GroupMember { id, incarnation } = reviver;
        next.infos.insert(id, MemberInfo { incarnation, role: Role::Voter });
        next.last_serial =
            self.last_serial.max(id.serial).saturating_add(SERIALS_SKIPPED_BY_REVIVAL);
        next.revivals = self.revivals.saturating_add(1);
        next
    }

    pub fn after(&self, change: MembershipChange) -> Self {
        let mut next = self.clone();
        match change {
            MembershipChange::AddLearner(server, incarnation) => {
                next.add_member(server, MemberInfo { incarnation, role: Role::Learner })
            }
            MembershipChange::Promote(id) => next.set_role(id, Role::Voter),
            MembershipChange::License(id) => next.set_role(id, Role::ReadReplica),
            MembershipChange::Demote(id) => next.set_role(id, Role::Learner),
            MembershipChange::Remove(id) => _ = next.infos.remove(&id),
            MembershipChange::Rebuild(id, incarnation) => {
                next.infos.remove(&id);
                next.add_member(id.server, MemberInfo { incarnation, role: Role::Learner });
            }
            MembershipChange::Record => {}
            MembershipChange::Close => next.is_closed = true,
            MembershipChange::RaiseFence(fence) => next.fence = fence,
            MembershipChange::EnterJoint { voters, placement_version } => {
                next.placement_version = placement_version;
                for id in self.ids() {
                    match (self.is_voter(id), voters.contains(&id.server)) {
                        (false, true) => next.set_role(id, Role::Incoming),
                        (true, false) => next.set_role(id, Role::Outgoing),
                        _ => {}
                    }
                }
            }
            MembershipChange::LeaveJoint => {
                self.in_roles(&[Role::Incoming]).for_each(|id| next.set_role(id, Role::Voter));
                self.in_roles(&[Role::Outgoing]).for_each(|id| next.set_role(id, Role::Learner));
            }
        }
        next
    }

    pub fn to_raft(&self) -> ConfState {
        let voters = self.new_voters().map(MemberId::to_raft);
        let mut state = ConfState::from((voters, self.learners().map(MemberId::to_raft)));
        if self.is_joint() {
            state.voters_outgoing = self.old_voters().map(MemberId::to_raft).collect();
            state.learners_next = self.in_roles(&[Role::Outgoing]).map(MemberId::to_raft).collect();
        }
        state
    }

    /// The configuration changes that take Raft from this membership to `next`. They leave the
    /// current joint configuration, if any, change members one at a time, and then enter the joint
    /// configuration of `next`, if any.
    pub fn raft_steps_to(&self, next: &Self) -> Vec<ConfChangeV2> {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        // If no role changes, as when the group is closed, there must be no steps. Raft may commit
        // after each one, so leaving a joint configuration and entering it again could commit
        // entries with a majority of the new voters alone.
        if self.infos == next.infos {
            return Vec::new();
        }
        let step = |transition, changes: &[(MemberId, ConfChangeType)]| {
            let single = |&(id, change_type): &(MemberId, _)| ConfChangeSingle {
                change_type,
                node_id: id.to_raft(),
                ..Default::default()
            };
            let changes = changes.iter().map(single).collect();
            ConfChangeV2 { transition, changes, ..Default::default() }
        };
        // Raft takes a step with no changes as the request to leave.
        let leave = self.is_joint().then(|| step(ConfChangeTransition::Auto, &[]));

        let incoming = || next.in_roles(&[Role::Incoming]);
        let removed = self.ids().filter(|id| !next.infos.contains_key(id));
        let singles = (next.old_voters().map(|id| (id, AddNode)))
            .chain(next.learners().chain(incoming()).map(|id| (id, AddLearnerNode)))
            .chain(removed.map(|id| (id, RemoveNode)))
            .map(|change| step(ConfChangeTransition::Auto, &[change]));

        let outgoing = next.in_roles(&[Role::Outgoing]).map(|id| (id, AddLearnerNode));
        let joint: Vec<_> = incoming().map(|id| (id, AddNode)).chain(outgoing).collect();
        let enter = next.is_joint().then(|| step(ConfChangeTransition::Explicit, &joint));
        leave.into_iter().chain(singles).chain(enter).collect()
    }
}

fn reached_by_majority<T: Ord + Copy>(values: impl Iterator<Item = T>) -> T {
    let mut values = smallvec::SmallVec::<[T; 8]>::from_iter(values);
    values.sort_unstable();
    values[(values.len() - 1) / 2]
}
