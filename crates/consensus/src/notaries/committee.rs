//! A server's notaries as its log records them, and the quorums among them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::format::Since;

use crate::witness::Incarnation;

/// Any [write quorum](Self::write_quorum) of a committee shares a member with any
/// [read quorum](Self::read_quorum).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Committee {
    /// Each with the incarnation in which it was last heard. A later one has forgotten what it saved.
    pub members: BTreeMap<ServerId, Incarnation>,
    /// How many members must save a position.
    pub write_quorum: u8,
}

impl Committee {
    pub fn of(members: BTreeMap<ServerId, Incarnation>) -> Self {
        Self { write_quorum: members.len().div_ceil(2) as u8, members }
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> + Clone {
        self.members.keys().copied()
    }

    pub fn count(&self, test: impl Fn(ServerId) -> bool) -> usize {
        self.servers().filter(|&server| test(server)).count()
    }

    /// How many members must vouch for the disk after a restart.
    pub fn read_quorum(&self) -> usize {
        self.members.len().saturating_sub(self.write_quorum.into()) + 1
    }

    pub fn has_write_quorum(&self, has_saved: impl Fn(ServerId) -> bool) -> bool {
        self.count(has_saved) >= self.write_quorum.max(1).into()
    }

    /// Whether enough members have saved the record that names this committee's successor. If too few
    /// are left for a quorum, all of those must have.
    pub fn may_retire(
        &self,
        has_saved: impl Fn(ServerId) -> bool,
        is_gone: impl Fn(ServerId) -> bool,
    ) -> bool {
        self.servers().all(|server| has_saved(server) || is_gone(server))
            || self.has_write_quorum(has_saved)
    }

    /// Whether every write quorum of `next` is one of this committee too.
    pub fn covers(&self, next: &Self) -> bool {
        next.write_quorum >= self.write_quorum
            && next.servers().all(|server| self.members.contains_key(&server))
    }
}

/// The committee whose receipts count, and the one that is to replace it. A restart asks both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Committees {
    pub current: Committee,
    pub next: Option<Committee>,
    /// The current members that are down, if this server goes on without them.
    #[serde(with = "Since::<8>")]
    pub absent: BTreeSet<ServerId>,
}

impl Committees {
    pub fn new(current: Committee, next: Option<Committee>) -> Self {
        Self { current, next, absent: BTreeSet::new() }
    }

    pub fn both(&self) -> impl Iterator<Item = &Committee> + Clone {
        [&self.current].into_iter().chain(&self.next)
    }

    pub fn servers(&self) -> BTreeSet<ServerId> {
        self.both().flat_map(Committee::servers).collect()
    }
}
