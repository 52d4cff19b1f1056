//! Read leases: when a replica may answer on its own, and when a write may be acknowledged.
//!
//! A replica answers while it holds grants from a majority of voters, itself included. Each voter
//! reports what it has applied and which replicas may hold its grants. An index is **settled**
//! once, for a majority of voters, the voter and all its holders have applied it.
//!
//! The majority that grants a lease and the majority that settles a write share a voter. Either
//! that voter reported the replica as a holder, and so the replica has applied the write. Or it
//! began granting to the replica later, with a floor (rule 2) that includes the write.
//!
//! No rule mentions terms or leaders, so an election disturbs no lease. Nor does any rule require
//! the holder to be a voter, so a **read replica** holds a lease in just the same way, only without
//! a grant of its own to count.
//!
//! The rules, each of which `tests::lease_model` shows to be needed:
//!
//! 1. A holder counts a grant from when it asked; the grantor from when it was asked, and longer.
//! 2. An unbroken series of grants has a **floor**, which the holder must have applied: all that
//!    the grantor had applied when the series began.
//! 3. A voter vouches for no more than the slowest holder of its grants has applied.
//! 4. A restarted replica has forgotten its holders, so until they expire it assumes all members, past
//!    and present.
//! 5. It has also forgotten how much it had applied, so it assumes its whole log.
//! 6. The membership changes one voter at a time or through a joint configuration, so that any two
//!    majorities before and after a change share a voter, and only when the last change has settled.
//! 7. A holder may give its grants back, but only those of its own boot. It does so when it stops,
//!    or when a grantor **recalls** them. It then asks that grantor as if it were a new boot.
//!
//! A replica whose disk has gone back may have lost entries that it had reported, so what is known of its
//! progress holds only for the boot that said it. `group::settle` has the rest of that case.
//!
//! Rule 1 trusts the holder's clock, which may stand still while its machine is paused. So a grant
//! also says when it ends by the grantor's clock, and the host has [`Grantors`] confirm it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::timing::{GRANT, LEASE};
use trellis_types::{ClockReading, Grantors, Moment, Quorum, ServerId};

use crate::membership::{MemberId, Membership};
use crate::witness::BootId;

/// A reading of the sender's clock, which means something only in the boot that took it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub boot_id: BootId,
    pub at: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub asked: Stamp,
    pub floor: u64,
    /// When it ends, by the grantor's clock. It is filled in as the grant is sent.
    pub ends: Option<Stamp>,
}

/// The floor of a grant that its grantor wants back. No holder reaches it, so the grant stops counting.
pub(crate) const RECALLED: u64 = u64::MAX;

/// A voter's statement that, of its grants, only those to `holders` can have a floor below
/// `applied`. Once true this stays true, so a report may safely be late, repeated or from another
/// term.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct LeaseReport {
    pub applied: u64,
    /// It is `None` while the sender, after a restart, cannot tell who holds its grants.
    pub holders: Option<Vec<Holder>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Holder {
    id: MemberId,
    /// The last of its boots that the grantor has heard, and what that is known to have applied.
    boot_id: Option<BootId>,
    applied: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Given {
    grant: Grant,
    until: Moment,
    /// Until this moment, a boot of the holder other than the one that last asked may still have a
    /// grant.
    others_until: Moment,
}

/// One replica's lease state, both as a grantor and as a holder.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Leases {
    me: MemberId,
    applied: u64,
    /// The end of the log at the last restart, unless those entries were overwritten since.
    inherited: u64,
    /// Until this moment, grants that this replica gave before its restart may still be in use.
    unsure_until: Option<Moment>,
    given: BTreeMap<MemberId, Given>,
    held: BTreeMap<MemberId, Grant>,
    reports: BTreeMap<MemberId, LeaseReport>,
    /// The boot in which each member was last heard.
    boots: BTreeMap<MemberId, BootId>,
}

impl Leases {
    /// The state of a member that has never run before.
    pub fn new(me: MemberId, applied: u64) -> Self {
        Self {
            me,
            applied,
            inherited: 0,
            unsure_until: None,
            given: BTreeMap::new(),
            held: BTreeMap::new(),
            reports: BTreeMap::new(),
            boots: BTreeMap::new(),
        }
    }

    pub fn after_restart(me: MemberId, applied: u64, last_index: u64, now: Moment) -> Self {
        Self { inherited: last_index, unsure_until: Some(now + GRANT), ..Self::new(me, applied) }
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    /// Entries up to `index` are applied. They must also be synced before the next report.
    pub fn set_applied(&mut self, index: u64) {
        assert!(index >= self.applied);
        self.applied = index;
    }

    /// Notes that the log after `index` was replaced, which shows that those entries were never
    /// applied.
    pub fn log_cut_after(&mut self, index: u64) {
        self.inherited = self.inherited.min(index);
    }

    /// The floor for a new series of grants: at least every index that this replica has ever
    /// reported as applied.
    fn floor(&self) -> u64 {
        self.applied.max(self.inherited)
    }

    /// Renews the grant to `holder`, and says whether that begins a new series.
    pub fn grant(&mut self, holder: MemberId, asked: Stamp, now: Moment) -> bool {
        // A renewal keeps the series' floor, so a holder that missed a dead leader's last entries
        // can go on answering. A holder that has restarted begins a new series, in case its disk
        // has lost entries.
        let (floor, others_until) = match self.given.get(&holder) {
            Some(last) if last.grant.asked.boot_id == asked.boot_id => {
                (Some(last.grant.floor), last.others_until)
            }
            last => (None, last.map_or(Moment::ZERO, |last| last.until)),
        };
        let grant = Grant { asked, floor: floor.unwrap_or(self.floor()), ends: None };
        self.given.insert(holder, Given { grant, until: now + GRANT, others_until });
        floor.is_none()
    }

    /// Ends the grant to a boot of `holder` that will never answer again, so that writes need not
    /// wait for it.
    pub fn handle_release(&mut self, holder: MemberId, boot_id: BootId, now: Moment) {
        if let Some(given) =
            self.given.get_mut(&holder).filter(|g| g.grant.asked.boot_id == boot_id)
        {
            given.until = given.others_until;
            self.expire(now);
        }
    }

    pub fn grant_for(&self, holder: MemberId) -> Option<Grant> {
        let grant = self.given.get(&holder)?.grant;
        // The floor is capped because it may come from inherited entries that have since been
        // replaced. The holder might then never reach it.
        Some(Grant { floor: grant.floor.min(self.floor()), ..grant })
    }

    pub fn granted_until(&self, holder: MemberId) -> Option<Moment> {
        Some(self.given.get(&holder)?.until)
    }

    pub fn handle_grant(&mut self, grantor: MemberId, grant: Grant, boot_id: BootId) {
        let newest = self.held.get(&grantor).is_none_or(|held| held.asked.at <= grant.asked.at);
        if grant.asked.boot_id == boot_id && newest {
            self.held.insert(grantor, grant);
        }
    }

    pub fn drop_held_from(&mut self, grantor: MemberId) {
        self.held.remove(&grantor);
    }

    /// Gives up the grants that this replica holds, which is always safe.
    pub fn drop_held(&mut self) {
        self.held.clear();
    }

    /// Forgets the grants that nobody can be using any more.
    pub fn expire(&mut self, now: Moment) {
        self.given.retain(|_, given| given.until > now);
        self.unsure_until.take_if(|until| *until <= now);
    }

    /// Until when this replica may answer, given the membership as of what it has applied.
    pub fn lease_until(&self, membership: &Membership) -> Moment {
        if !membership.may_hold_lease(self.me) || self.applied < self.inherited {
            return Moment::ZERO;
        }
        membership.majority_value(|voter| match self.held.get(&voter) {
            _ if voter == self.me => Moment::NEVER,
            Some(grant) if self.applied >= grant.floor => grant.asked.at + LEASE,
            _ => Moment::ZERO,
        })
    }

    /// Whether applying more entries could change the lease or its grantors.
    pub fn awaits_entries(&self) -> bool {
        self.applied < self.inherited || self.held.values().any(|grant| self.applied < grant.floor)
    }

    /// Who must confirm the lease: enough voters to make a majority.
    pub fn grantors(&self, membership: &Membership, now: Moment) -> Grantors {
        let quorum = |servers: BTreeSet<ServerId>| {
            let (mut needed, mut ends) = (servers.len() / 2 + 1, Vec::new());
            for voter in membership.voters().filter(|voter| servers.contains(&voter.server)) {
                let is_good = |g: &&Grant| self.applied >= g.floor && now < g.asked.at + LEASE;
                match self.held.get(&voter).filter(is_good).and_then(|grant| grant.ends) {
                    Some(Stamp { boot_id, at }) => {
                        ends.push(ClockReading { server: voter.server, boot: boot_id.0, at })
                    }
                    None if voter != self.me => {}
                    None => needed = needed.saturating_sub(1),
                }
            }
            (needed > 0).then_some(Quorum { needed, ends })
        };
        Grantors(membership.voter_sets().into_iter().filter_map(quorum).collect())
    }

    pub fn report(&self, membership: &Membership) -> LeaseReport {
        let with_progress =
            |id| Holder { id, boot_id: self.boots.get(&id).copied(), applied: self.applied_by(id) };
        let holders = match self.unsure_until {
            None => Some(self.given.keys().copied().map(with_progress).collect()),
            // Until the inherited log is applied again, the membership may be older than the one
            // under which this replica gave grants, so the holders are unknown.
            Some(_) if self.applied < self.inherited => None,
            // A member that was removed with its lost disk may have come back in time for a grant.
            Some(_) if membership.has_removed_any() => None,
            Some(_) => Some(membership.ids().map(with_progress).collect()),
        };
        LeaseReport { applied: self.applied, holders }
    }

    pub fn boot_of(&self, member: MemberId) -> Option<BootId> {
        self.boots.get(&member).copied()
    }

    /// Notes the boot from which a message comes, and forgets the report of any other.
    pub fn hear(&mut self, from: MemberId, boot_id: BootId) {
        if self.boots.insert(from, boot_id) != Some(boot_id) {
            self.reports.remove(&from);
        }
    }

    pub fn handle_report(&mut self, from: MemberId, report: LeaseReport) {
        if report.applied >= self.applied_by(from) {
            self.reports.insert(from, report);
        }
    }

    /// The most that `member` has told this replica that it has applied.
    pub fn applied_by(&self, member: MemberId) -> u64 {
        if member == self.me {
            return self.applied;
        }
        self.reports.get(&member).map_or(0, |report| report.applied)
    }

    /// Gives the index that a voter, and every holder of its grants, is known to have applied.
    pub fn vouched(&self, membership: &Membership) -> impl Fn(MemberId) -> u64 + use<'_> {
        let own = self.report(membership);
        move |voter| {
            let report = if voter == self.me { Some(&own) } else { self.reports.get(&voter) };
            let Some(LeaseReport { applied, holders: Some(holders) }) = report else { return 0 };
            let progress = |&Holder { id, boot_id, applied }: &Holder| {
                let is_same_boot = id == self.me || boot_id.as_ref() == self.boots.get(&id);
                if is_same_boot { applied.max(self.applied_by(id)) } else { applied }
            };
            holders.iter().map(progress).fold(*applied, u64::min).min(self.applied)
        }
    }

    /// Drops the grants and reports that came from former members. Grants given to them stay until
    /// they expire.
    pub fn forget_removed(&mut self, membership: &Membership) {
        self.held.retain(|&id, _| !membership.has_removed(id));
        self.boots.retain(|&id, _| !membership.has_removed(id));
        self.reports.retain(|&id, _| !membership.has_removed(id));
    }
}
