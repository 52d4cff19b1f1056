//! A server's notaries as its log records them, and the quorums among them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;
use trellis_types::format::Since;

use crate::witness::Incarnation;

/// With this many members, four of whom must save a position, writes and restarts both do without any two,
/// and a restart still has a witness to spare.
pub(super) const FULL_SIZE: usize = 6;

/// A write quorum is half of the members, or four of six, or else half of the members and deputies together.
/// A restart [hears from](Self::lacking) a server of every write quorum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Committee {
    /// Each with the incarnation in which it was last heard. A later one has forgotten what it saved.
    pub members: BTreeMap<ServerId, Incarnation>,
    /// How many members must save a position.
    pub write_quorum: u8,
    /// The other running servers, each with its incarnation likewise.
    #[serde(with = "Since::<8>")]
    pub deputies: BTreeMap<ServerId, Incarnation>,
    /// These are no write quorum by themselves, although they are half of all. They share a zone, which a
    /// restart must be able to do without.
    #[serde(with = "Since::<8>")]
    pub large_zone: BTreeSet<ServerId>,
    /// These are down, but may return. If there are any, a write quorum must have two servers that are not among
    /// them. So a restart has a witness to spare without them.
    #[serde(with = "Since::<10>")]
    pub absent: BTreeSet<ServerId>,
    /// Servers that were dropped, and get no receipts from this one. The log has all that it ever saved of each one's
    /// incarnation. An embargo with the default incarnation is void: it only withholds receipts.
    #[serde(with = "Since::<10>")]
    pub embargoed: BTreeMap<ServerId, Incarnation>,
}

impl Committee {
    pub fn of(members: BTreeMap<ServerId, Incarnation>) -> Self {
        let write_quorum =
            if members.len() == FULL_SIZE { 4 } else { members.len().div_ceil(2) as u8 };
        Self { write_quorum, members, ..Self::default() }
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> + Clone {
        self.members.keys().copied()
    }

    /// The members and the deputies.
    pub fn everyone(&self) -> impl Iterator<Item = ServerId> + Clone {
        self.servers().chain(self.deputies.keys().copied())
    }

    pub fn incarnation_of(&self, server: ServerId) -> Option<Incarnation> {
        self.members.get(&server).or(self.deputies.get(&server)).copied()
    }

    pub fn count(&self, test: impl Fn(ServerId) -> bool) -> usize {
        self.servers().filter(|&server| test(server)).count()
    }

    /// How many members must vouch for the disk after a restart.
    fn read_quorum(&self) -> usize {
        self.members.len().saturating_sub(self.write_quorum.into()) + 1
    }

    pub fn has_write_quorum(&self, has_saved: impl Fn(ServerId) -> bool) -> bool {
        self.has_quorum_of_members(&has_saved) || self.has_quorum_with_deputies(has_saved)
    }

    pub fn has_quorum_of_members(&self, has_saved: impl Fn(ServerId) -> bool) -> bool {
        self.has_enough_present(self.servers().filter(|&server| has_saved(server)))
            && self.count(has_saved) >= self.write_quorum.max(1).into()
    }

    fn has_enough_present(&self, savers: impl Iterator<Item = ServerId>) -> bool {
        self.absent.is_empty() || savers.filter(|id| !self.absent.contains(id)).count() >= 2
    }

    pub fn has_quorum_with_deputies(&self, has_saved: impl Fn(ServerId) -> bool) -> bool {
        let savers = || self.everyone().filter(|&server| has_saved(server));
        !self.deputies.is_empty()
            && 2 * savers().count() >= self.members.len() + self.deputies.len()
            && savers().any(|server| !self.large_zone.contains(&server))
            && self.has_enough_present(savers())
    }

    /// The servers of which more must vouch for the disk after a restart. If the excused ones leave too few,
    /// all of the rest must.
    pub fn lacking(
        &self,
        has_vouched: impl Fn(ServerId) -> bool,
        is_excused: impl Fn(ServerId) -> bool,
    ) -> Vec<ServerId> {
        let owes = |&server: &ServerId| !has_vouched(server) && !is_excused(server);
        if self.has_quorum_with_deputies(|server| !has_vouched(server)) {
            self.everyone().filter(owes).collect()
        } else if self.count(&has_vouched) < self.read_quorum()
            && self.has_enough_present(self.servers().filter(|&server| !has_vouched(server)))
        {
            self.servers().filter(owes).collect()
        } else {
            Vec::new()
        }
    }

    /// Whether enough members have saved the record that names this committee's successor. If the
    /// `waived` ones leave too few for a quorum, all of the rest must have.
    pub fn may_retire(
        &self,
        has_saved: impl Fn(ServerId) -> bool,
        waived: &BTreeSet<ServerId>,
    ) -> bool {
        self.servers().all(|server| has_saved(server) || waived.contains(&server))
            || self.has_write_quorum(has_saved)
    }

    /// Whether every write quorum of `next` is one of this committee too, and it lifts no embargo.
    pub fn covers(&self, next: &Self) -> bool {
        let has_same_deputies = next.deputies.keys().eq(self.deputies.keys())
            && next.members.len() == self.members.len()
            && next.large_zone == self.large_zone;
        next.write_quorum >= self.write_quorum
            && next.servers().all(|server| self.members.contains_key(&server))
            && (next.deputies.is_empty() || has_same_deputies)
            && next.absent == self.absent
            && self.embargoed.keys().all(|server| next.embargoed.contains_key(server))
    }
}

/// The committee whose receipts count, and the one that is to replace it. A restart asks both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Committees {
    pub current: Committee,
    pub next: Option<Committee>,
    /// No longer used. Format 8 listed the members that were down or could not save.
    #[serde(with = "Since::<8>")]
    absent: BTreeSet<ServerId>,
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

    /// The embargoes that are not void, and that no change is lifting.
    pub fn embargoes(&self) -> impl Iterator<Item = (ServerId, Incarnation)> {
        let embargoes = self.current.embargoed.iter().map(|(&server, &life)| (server, life));
        embargoes.filter(|(server, life)| {
            *life != Incarnation::default()
                && self.both().all(|of| of.embargoed.get(server) == Some(life))
        })
    }
}
