//! Who belongs to a group, and the next step towards the membership that the host wants.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::{ConfChange, ConfChangeType, ConfState};
use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::format::Format;

use crate::witness::Life;

/// One replica of a group. A replica that is rebuilt, even on the same server, gets a new serial,
/// so it inherits none of the votes, acknowledgements and grants that it has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct MemberId {
    pub serial: u32,
    pub server: ServerId,
}

impl MemberId {
    /// Stands for a server that has no seat in the group. No member has its serial.
    pub fn bystander(server: ServerId) -> Self {
        Self { serial: 0, server }
    }

    pub fn to_raft(self) -> u64 {
        u64::from(self.serial) << 32 | u64::from(self.server.0)
    }

    pub fn from_raft(id: u64) -> Self {
        Self { serial: (id >> 32) as u32, server: ServerId(id as u32) }
    }
}

/// A member, and the only life of its server that may play it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub id: MemberId,
    pub life: Life,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Seat {
    life: Life,
    role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Role {
    /// It only follows the log, on its way in or out.
    Learner,
    /// It follows the log and may hold a lease, but counts towards no majority.
    Reader,
    Voter,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    seats: BTreeMap<MemberId, Seat>,
    last_serial: u32,
    /// The group has stopped serving for good: no member may hold a lease, and its leader takes no
    /// proposal or read from its host.
    is_closed: bool,
}

impl Format for Membership {
    const NAME: &'static str = "group membership";
}

/// A change of at most one voter, so that the majorities before and after it intersect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    AddLearner(ServerId, Life),
    /// To a voter.
    Promote(MemberId),
    /// From a learner to a reader.
    License(MemberId),
    /// To a learner.
    Demote(MemberId),
    Remove(MemberId),
    /// Swaps a member that has lost its state for a learner on the same server.
    Rebuild(MemberId, Life),
    /// Ends every member's right to hold a lease.
    Close,
}

impl Membership {
    pub fn founding(founders: &[(ServerId, Life)]) -> Self {
        let mut membership = Self { seats: BTreeMap::new(), last_serial: 0, is_closed: false };
        for &(server, life) in founders {
            assert!(membership.on(server).is_none(), "two replicas on server {server}");
            membership.seat(server, Seat { life, role: Role::Voter });
        }
        membership
    }

    fn seat(&mut self, server: ServerId, seat: Seat) {
        self.last_serial += 1;
        self.seats.insert(MemberId { serial: self.last_serial, server }, seat);
    }

    /// Whether Raft can run with it. To be asked of any that comes from the network or the disk.
    pub fn is_valid(&self) -> bool {
        self.voters().next().is_some()
            && self.last_serial < u32::MAX
            && self.ids().all(|id| (1..=self.last_serial).contains(&id.serial))
    }

    pub fn ids(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.seats.keys().copied()
    }

    pub fn voters(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.seats.iter().filter(|(_, seat)| seat.role == Role::Voter).map(|(&id, _)| id)
    }

    /// Those that do not vote, readers included, as Raft sees it.
    pub fn learners(&self) -> impl Iterator<Item = MemberId> {
        self.ids().filter(|&id| !self.is_voter(id))
    }

    pub fn servers(&self) -> BTreeSet<ServerId> {
        self.ids().map(|id| id.server).collect()
    }

    pub fn get(&self, id: MemberId) -> Option<Member> {
        self.seats.get(&id).map(|seat| Member { id, life: seat.life })
    }

    pub fn on(&self, server: ServerId) -> Option<Member> {
        self.get(self.ids().find(|id| id.server == server)?)
    }

    pub fn is_voter(&self, id: MemberId) -> bool {
        self.role(id) == Some(Role::Voter)
    }

    pub fn is_reader(&self, id: MemberId) -> bool {
        self.role(id) == Some(Role::Reader)
    }

    pub fn may_hold_lease(&self, id: MemberId) -> bool {
        !self.is_closed && (self.is_voter(id) || self.is_reader(id))
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    fn role(&self, id: MemberId) -> Option<Role> {
        self.seats.get(&id).map(|seat| seat.role)
    }

    fn set_role(&mut self, id: MemberId, role: Role) {
        self.seats.get_mut(&id).expect("only a member changes its role").role = role;
    }

    /// Whether `id` was once a member and is no more, as opposed to not yet.
    pub fn has_removed(&self, id: MemberId) -> bool {
        id.serial <= self.last_serial && !self.seats.contains_key(&id)
    }

    /// The highest value that a majority of the voters reach.
    pub fn majority_value<T: Ord + Copy>(&self, value: impl Fn(MemberId) -> T) -> T {
        let values = self.voters().map(&value);
        let majority = self.voters().count() / 2 + 1;
        let reached = |low: &T| values.clone().filter(|value| value >= low).count() >= majority;
        values.clone().filter(reached).max().expect("a group has a voter")
    }

    pub fn after(&self, change: Change) -> Self {
        let mut next = self.clone();
        match change {
            Change::AddLearner(server, life) => {
                next.seat(server, Seat { life, role: Role::Learner })
            }
            Change::Promote(id) => next.set_role(id, Role::Voter),
            Change::License(id) => next.set_role(id, Role::Reader),
            Change::Demote(id) => next.set_role(id, Role::Learner),
            Change::Remove(id) => {
                next.seats.remove(&id);
            }
            Change::Rebuild(id, life) => {
                next.seats.remove(&id);
                next.seat(id.server, Seat { life, role: Role::Learner });
            }
            Change::Close => next.is_closed = true,
        }
        next
    }

    pub fn to_raft(&self) -> ConfState {
        let voters = self.voters().map(MemberId::to_raft);
        ConfState::from((voters, self.learners().map(MemberId::to_raft)))
    }

    /// What to tell Raft so that it goes from this membership to `next`. The steps are separate
    /// because Raft takes several at once as a request for joint consensus.
    pub fn raft_steps_to(&self, next: &Self) -> impl Iterator<Item = ConfChange> {
        let removed = self.ids().filter(|id| !next.seats.contains_key(id));
        (next.voters().map(|id| (id, ConfChangeType::AddNode)))
            .chain(next.learners().map(|id| (id, ConfChangeType::AddLearnerNode)))
            .chain(removed.map(|id| (id, ConfChangeType::RemoveNode)))
            .map(|(id, change_type)| ConfChange {
                change_type,
                node_id: id.to_raft(),
                ..Default::default()
            })
    }
}
