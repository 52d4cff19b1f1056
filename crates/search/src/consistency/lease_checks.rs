//! Makes sure of the leases that a visit has used, before its hits reach a client.
//!
//! A lease that looks good may have run out while the machine was paused with its clock. So the
//! holder [probes](crate::consistency::probes) a few of its [grantors](trellis_types::Grantors), which answer with
//! readings of their clocks. No reading serves a later holder, for the reason that
//! [`crate::consistency::read_positions`] gives.
//! The same readings must also come before the ends of the leases on lists of long vectors, so those
//! need no probes of their own.
//!
//! Nothing waits for that but the reply. The visit reads its records meanwhile, and its baton may go
//! on to other servers. The results then name the check, and the coordinator uses them only once the
//! holder has told it that the check has passed.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use trellis_types::timing::TICK;
use trellis_types::{CollectionId, Moment, PartitionId, ServerId};

use crate::baton::Baton;
use crate::baton::message::{SearchTicket, ThreadId};
use crate::consistency::probes::{Claim, Probes, Rounds, Standing};
use crate::schedule::timers::{Timer, Timers};
use crate::view::{CollectionView, View};

/// Names a check throughout the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckId {
    pub holder: ThreadId,
    number: u64,
}

/// What a baton has of its check, while it is on the check's thread.
#[derive(Clone, Debug)]
pub(crate) struct CheckHandle {
    number: u64,
    has_passed: Arc<OnceLock<bool>>,
}

/// Who waits for a check.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Waiter {
    /// Its baton, in the scheduler under this number.
    Baton(u64),
    /// Its coordinator, which has or will get results that name it.
    Coordinator,
    /// The host, which has read the replicas itself.
    Host,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Waiters {
    pub baton: Option<u64>,
    pub coordinator: Option<ThreadId>,
    pub host: bool,
}

pub(crate) struct Decided {
    pub id: CheckId,
    pub search: SearchTicket,
    pub waiters: Waiters,
    pub has_passed: bool,
}

/// One thread's undecided checks.
pub(crate) struct LeaseChecks {
    me: ThreadId,
    pub probes: Arc<Probes>,
    checks: BTreeMap<u64, Check>,
    last_number: u64,
    /// How many answers the server had had when the checks were last reviewed.
    answers_seen: u64,
}

struct Check {
    search: SearchTicket,
    unconfirmed: Vec<Claim>,
    has_passed: Arc<OnceLock<bool>>,
    waiters: Waiters,
    /// How often its answers have been overdue, and when they next are.
    tries: u32,
    overdue_at: Moment,
    deadline: Moment,
}

impl Baton {
    /// Notes that the visit relies on a partition's list of long vectors. That of a replica on this
    /// server is covered by its read lease.
    pub fn rely_on_list(
        &mut self,
        partition: PartitionId,
        collection: &CollectionView,
        now: Moment,
    ) {
        let visit = &mut self.visit;
        if let Some(ends) = collection.list_ends.get(&partition) {
            if !visit.list_ends.iter().any(|known| Arc::ptr_eq(known, ends)) {
                visit.list_ends.push(ends.clone());
            }
        } else if let Some(own) =
            collection.local.get(&partition).filter(|own| own.is_searchable(now))
        {
            let grantors = own.inline_grantors();
            if !visit.leases_used.contains(&grantors) {
                visit.leases_used.push(grantors);
            }
        }
    }

    /// Whether all the leases that it has used on this server were good, if that is known yet.
    pub fn are_leases_confirmed(&self) -> Option<bool> {
        self.visit.lease_check.as_ref().map_or(Some(true), |check| check.has_passed.get().copied())
    }
}

impl LeaseChecks {
    /// `seed` should be random, so that news of a check from before a restart matches none.
    pub fn new(me: ThreadId, seed: u64) -> Self {
        let probes = Arc::new(Probes::new(seed));
        Self { me, probes, checks: BTreeMap::new(), last_number: seed / 2, answers_seen: 0 }
    }

    /// Notes that a visit has arrived, and returns the first round that can serve it.
    pub fn arrive(&self, collection: CollectionId, timers: &mut Timers, now: Moment) -> u64 {
        let (first_round, due) = self.probes.arrive(collection, now);
        if due < Moment::NEVER {
            timers.hasten(Timer::Leases, due.max(now));
        }
        first_round
    }

    /// Takes on the leases that a visit has used since the last call.
    pub fn add(&mut self, baton: &mut Baton, view: &View, timers: &mut Timers, now: Moment) {
        if baton.visit.leases_used.is_empty() || baton.are_leases_confirmed() == Some(false) {
            return;
        }
        let (mut rounds, search) = (self.probes.lock(), baton.query.ticket);
        let first_round = *baton
            .visit
            .first_round
            .get_or_insert_with(|| self.probes.first_round(&mut rounds, now));
        let (is_foreseen, mut worst) =
            (rounds.foresees(baton.query.collection), Standing::Confirmed);
        let mut claims = Vec::with_capacity(baton.visit.leases_used.len());
        let list_ends = std::mem::take(&mut baton.visit.list_ends);
        for mut grantors in baton.visit.leases_used.drain(..) {
            list_ends.iter().for_each(|ends| grantors.end_by(ends));
            let claim = Claim { grantors, first_round, is_overdue: false };
            let standing = rounds.standing(&claim, view);
            if standing == Standing::Unasked && !is_foreseen {
                rounds.want(&claim);
            }
            if standing != Standing::Confirmed {
                worst = worst.min(standing);
                claims.push(claim);
            }
        }
        if worst == Standing::Confirmed {
            return;
        }
        if worst == Standing::Unasked {
            rounds.enrol(search);
        }
        baton.visit.lease_check.take_if(|check| check.has_passed.get() == Some(&true));
        let handle = baton.visit.lease_check.get_or_insert_with(|| {
            self.last_number += 1;
            CheckHandle { number: self.last_number, has_passed: Arc::default() }
        });
        let check = self.checks.entry(handle.number).or_insert_with(|| Check {
            search,
            unconfirmed: Vec::new(),
            has_passed: handle.has_passed.clone(),
            waiters: Waiters::default(),
            tries: 0,
            overdue_at: rounds.next_due().clamp(now, now + rounds.gap) + rounds.patience(),
            deadline: now + baton.progress.time_left,
        });
        claims.append(&mut check.unconfirmed);
        check.unconfirmed = claims;
        if worst == Standing::Lapsed {
            check.deadline = now;
            timers.hasten(Timer::Leases, now);
        }
        rounds.wake_when_answered(self.me.thread);
        timers.hasten(Timer::Leases, check.overdue_at.min(rounds.next_due().max(now)));
    }

    /// Has `waiter` wait for a baton's check, and returns the check, if it is undecided.
    pub fn await_check(&mut self, baton: &Baton, waiter: Waiter) -> Option<CheckId> {
        let number = baton.visit.lease_check.as_ref()?.number;
        let waiters = &mut self.checks.get_mut(&number)?.waiters;
        match waiter {
            Waiter::Baton(visit) => waiters.baton = Some(visit),
            Waiter::Host => waiters.host = true,
            Waiter::Coordinator => waiters.coordinator = Some(baton.query.coordinator),
        }
        Some(CheckId { holder: self.me, number })
    }

    /// The connection to `server` has broken, so others are asked in its place at once.
    pub fn handle_peer_lost(&mut self, server: ServerId, timers: &mut Timers, now: Moment) {
        if self.probes.lock().shun(server, now) {
            self.checks.values_mut().for_each(|check| check.overdue_at = now);
            timers.hasten(Timer::Leases, now);
        }
    }

    /// Whether any of the server's threads has had an answer that the checks have not seen.
    pub fn has_news(&self) -> bool {
        !self.checks.is_empty() && self.probes.answers() != self.answers_seen
    }

    /// Decides the checks that can be, and has the next round ask for what the others lack.
    pub fn review(&mut self, view: &View, now: Moment) -> Vec<Decided> {
        let (mut rounds, mut decided) = (self.probes.lock(), Vec::new());
        self.answers_seen = self.probes.answers();
        self.checks.retain(|&number, check| {
            if check.waits_as_usual(&rounds, self.probes.next_round(), view, now) {
                return true;
            }
            let Some(has_passed) = check.review(&mut rounds, view, now) else { return true };
            check.has_passed.set(has_passed).expect("a check is decided once");
            let (id, search) = (CheckId { holder: self.me, number }, check.search);
            decided.push(Decided { id, search, waiters: check.waiters, has_passed });
            false
        });
        if !self.checks.is_empty() {
            rounds.wake_when_answered(self.me.thread);
        }
        decided
    }

    /// Sets the timer for the next review or round.
    pub fn set_timer(&self, timers: &mut Timers, now: Moment) {
        match self.checks.values().map(|check| check.overdue_at).min() {
            Some(at) => timers.set(Timer::Leases, at.min(self.probes.lock().next_due().max(now))),
            None => timers.stop(Timer::Leases),
        }
    }
}

impl Check {
    /// Whether its round has yet to leave, or an answer that it needs is on its way in good time. Nearly
    /// every review finds that, so this stops at the first claim that shows it.
    fn waits_as_usual(
        &mut self,
        rounds: &Rounds,
        next_round: u64,
        view: &View,
        now: Moment,
    ) -> bool {
        let is_on_time = self.tries == 0 && now < self.overdue_at.min(self.deadline);
        while let Some(claim) = self.unconfirmed.last().filter(|_| is_on_time) {
            if claim.first_round == next_round {
                return true;
            }
            match rounds.standing(claim, view) {
                Standing::Confirmed => self.unconfirmed.pop(),
                standing => return standing == Standing::Asked,
            };
        }
        false
    }

    /// Returns whether it has passed, if that is known.
    fn review(&mut self, rounds: &mut Rounds, view: &View, now: Moment) -> Option<bool> {
        let (is_overdue, mut has_failed) = (now >= self.overdue_at, now >= self.deadline);
        self.unconfirmed.retain_mut(|claim| {
            claim.is_overdue |= is_overdue;
            match rounds.standing(claim, view) {
                Standing::Confirmed => return false,
                Standing::Lapsed => has_failed = true,
                Standing::Asked if !is_overdue => {}
                Standing::Asked | Standing::Unasked => rounds.want(claim),
            }
            true
        });
        if is_overdue {
            self.tries += 1;
            self.overdue_at =
                self.deadline.min(now + (rounds.patience() * (1 << self.tries.min(8))).min(TICK));
        }
        (self.unconfirmed.is_empty() || has_failed).then_some(self.unconfirmed.is_empty())
    }
}

#[cfg(test)]
mod tests;
