//! Makes sure of the leases that a visit has used, before its hits leave this server.
//!
//! A lease that looks good may have run out while the machine was paused with its clock. So the
//! holder *probes* a few of its [grantors](Grantors), which answer with readings of their clocks.
//! The records are read meanwhile. One round of probes serves all visits that began before it. No
//! reading serves a later holder, for the reason that [`crate::read_positions`] gives.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use trellis_routing::OWN_PAUSE;
use trellis_types::timing::{LEASE, TICK};
use trellis_types::{ClockReading, Grantors, Moment, Quorum, ServerId};

use crate::baton::Baton;
use crate::view::View;

/// How long a probe may take before all other grantors are asked too.
const PATIENCE: Duration = OWN_PAUSE;
/// For how long a server that owes an answer is asked only if no other will do.
const SHUNNED_FOR: Duration = Duration::from_secs(1);
/// A thread that has walks waiting leaves this long between two rounds, so that more share each.
const BUSY_GAP: Duration = Duration::from_millis(1);

/// One thread's checks.
pub(crate) struct LeaseChecks {
    me: ServerId,
    /// By number. A check is kept until its visit ends, or else until well after its deadline.
    checks: BTreeMap<u64, LeaseCheck>,
    /// The checks that are undecided, by when they next ask.
    alarms: BTreeSet<(Moment, u64)>,
    /// The batons whose visits are over but for their checks, each with when it began to wait.
    waiting: BTreeMap<u64, (Moment, Box<Baton>)>,
    decided: Vec<Checked>,
    next_check: u64,
    next_round: u64,
    last_round_at: Moment,
    /// When each server that owes an answer counts as late.
    late: BTreeMap<ServerId, Range<Moment>>,
}

struct LeaseCheck {
    /// The first round that was sent after the baton arrived. Earlier ones prove nothing.
    first_round: u64,
    unconfirmed: Vec<Arc<Grantors>>,
    readings: Vec<ClockReading>,
    asked: Vec<ServerId>,
    /// How often it has asked since it last had an answer or a new lease to check.
    tries: u32,
    has_failed: bool,
    alarm: Moment,
    deadline: Moment,
}

/// A baton whose visit is over.
pub(crate) enum Checked {
    Confirmed(Box<Baton>),
    /// Its hits may be stale, and must not be used.
    Unconfirmed(Box<Baton>),
}

impl LeaseChecks {
    /// `seed` should be random, so that an answer from before a restart matches no round.
    pub fn new(me: ServerId, seed: u64) -> Self {
        let (checks, alarms, waiting, decided, late) = Default::default();
        let (next_check, next_round, last_round_at) = (0, seed / 2, Moment::ZERO);
        Self { me, checks, alarms, waiting, decided, next_check, next_round, last_round_at, late }
    }

    /// Takes on the leases that a visit has used since the last call.
    pub fn add(&mut self, baton: &mut Baton, deadline: Moment, now: Moment) {
        let mut leases = std::mem::take(&mut baton.visit.leases_used);
        if leases.is_empty() {
            return;
        }
        let number = *baton.visit.lease_check.get_or_insert_with(|| {
            self.next_check += 1;
            let check = LeaseCheck {
                first_round: self.next_round,
                unconfirmed: Vec::new(),
                readings: Vec::new(),
                asked: Vec::new(),
                tries: 0,
                has_failed: false,
                alarm: Moment::NEVER,
                deadline,
            };
            self.checks.insert(self.next_check, check);
            self.next_check
        });
        let Some(check) = self.checks.get_mut(&number) else { return };
        leases.retain(|grantors| {
            !grantors.are_confirmed_by(&check.readings) && !check.unconfirmed.contains(grantors)
        });
        if !leases.is_empty() {
            check.unconfirmed.extend(leases);
            self.review(number, now);
        }
    }

    /// Ends a visit. If its check is undecided, the baton comes from [`Self::poll_decided`] later.
    pub fn end_visit(&mut self, mut baton: Box<Baton>, now: Moment) -> Option<Checked> {
        let Some(number) = baton.visit.lease_check.take() else {
            return Some(Checked::Confirmed(baton));
        };
        if self.checks.get(&number).is_some_and(|check| check.alarm != Moment::NEVER) {
            self.waiting.insert(number, (now, baton));
            return None;
        }
        Some(self.conclude(number, baton))
    }

    pub fn handle_reading(&mut self, round: u64, reading: ClockReading, now: Moment) {
        if round >= self.next_round {
            return;
        }
        self.late.remove(&reading.server);
        for number in self.undecided() {
            let check = self.checks.get_mut(&number).expect("an alarm has a check");
            if check.first_round <= round && !check.has_answer_of(reading.server) {
                check.readings.push(reading);
                self.review(number, now);
            }
        }
    }

    /// The connection to `server` has broken, so others are asked in its place at once.
    pub fn handle_peer_lost(&mut self, server: ServerId, now: Moment) {
        if self.late.get(&server).is_some_and(|late| late.contains(&now)) {
            return;
        }
        self.late.insert(server, now..now + SHUNNED_FOR);
        for number in self.undecided() {
            if self.checks[&number].asked.contains(&server) {
                self.set_alarm(number, now);
            }
        }
    }

    pub fn next_alarm(&self) -> Moment {
        self.alarms.first().map_or(Moment::NEVER, |&(alarm, _)| alarm)
    }

    /// Returns the number of a new round, and the servers to probe in it. There may be none.
    pub fn poll_round(&mut self, view: &View, is_busy: bool, now: Moment) -> (u64, Vec<ServerId>) {
        let (round, mut probed) = (self.next_round, Vec::new());
        if is_busy && now < self.last_round_at + BUSY_GAP {
            return (round, probed);
        }
        while let Some(&(_, number)) = self.alarms.first().filter(|&&(alarm, _)| alarm <= now) {
            let check = self.checks.get_mut(&number).expect("an alarm has a check");
            let is_up = |server| view.loads.contains_key(&server);
            if now >= check.deadline || check.tries > 0 && !check.can_be_confirmed_by(is_up) {
                check.has_failed = true;
                self.review(number, now);
                continue;
            }
            // The second try only asks others. A probe is seldom lost, unless its connection breaks.
            if check.tries > 1 {
                check.asked.clear();
            }
            let is_prompt = |server| {
                is_up(server) && self.late.get(&server).is_none_or(|late| !late.contains(&now))
            };
            while let Some(server) = check.next_to_ask(is_prompt, &probed, self.me) {
                check.asked.push(server);
                probed.extend((!probed.contains(&server)).then_some(server));
            }
            let wait = (PATIENCE * (1 << check.tries.min(8))).min(TICK);
            check.tries += 1;
            let alarm = check.deadline.min(now + wait);
            self.set_alarm(number, alarm);
        }
        self.late.retain(|_, late| now < late.end);
        for &server in &probed {
            self.late.entry(server).or_insert(now + PATIENCE..now + SHUNNED_FOR);
        }
        // A baton may be dropped in the middle of its visit.
        while let Some(first) = self.checks.first_entry().filter(|c| c.get().deadline + LEASE < now)
        {
            first.remove();
        }
        if !probed.is_empty() {
            (self.next_round, self.last_round_at) = (round + 1, now);
        }
        (round, probed)
    }

    pub fn poll_decided(&mut self) -> Option<Checked> {
        self.decided.pop()
    }

    pub fn waiting(&self) -> impl ExactSizeIterator<Item = &Baton> {
        self.waiting.values().map(|(_, baton)| &**baton)
    }

    fn undecided(&self) -> Vec<u64> {
        self.alarms.iter().map(|&(_, number)| number).collect()
    }

    /// Decides a check if that can be done, and has it ask again if the answers that it awaits
    /// cannot be enough.
    fn review(&mut self, number: u64, now: Moment) {
        let check = self.checks.get_mut(&number).expect("the check is under way");
        check.unconfirmed.retain(|grantors| !grantors.are_confirmed_by(&check.readings));
        check.has_failed |= !check.can_be_confirmed_by(|_| true);
        if check.has_failed || check.unconfirmed.is_empty() {
            self.set_alarm(number, Moment::NEVER);
            if let Some((since, mut baton)) = self.waiting.remove(&number) {
                baton.progress.time_left = baton.progress.time_left.saturating_sub(now - since);
                let checked = self.conclude(number, baton);
                self.decided.push(checked);
            }
        } else if check.alarm == Moment::NEVER
            || !check.can_be_confirmed_by(|server| check.asked.contains(&server))
        {
            check.tries = 0;
            self.set_alarm(number, now);
        }
    }

    fn conclude(&mut self, number: u64, baton: Box<Baton>) -> Checked {
        match self.checks.remove(&number).filter(|check| !check.has_failed) {
            Some(_) => Checked::Confirmed(baton),
            None => Checked::Unconfirmed(baton),
        }
    }

    fn set_alarm(&mut self, number: u64, alarm: Moment) {
        let check = self.checks.get_mut(&number).expect("the check is under way");
        self.alarms.remove(&(std::mem::replace(&mut check.alarm, alarm), number));
        self.alarms.extend((alarm != Moment::NEVER).then_some((alarm, number)));
    }
}

impl LeaseCheck {
    fn has_answer_of(&self, server: ServerId) -> bool {
        self.readings.iter().any(|reading| reading.server == server)
    }

    fn quorums(&self) -> impl Iterator<Item = &Quorum> {
        self.unconfirmed.iter().flat_map(|grantors| &grantors.0)
    }

    /// The grantors whose answers may yet help a quorum.
    fn candidates(&self, quorum: &Quorum) -> impl Iterator<Item = ServerId> {
        quorum.unconfirmed(&self.readings).filter(|&server| !self.has_answer_of(server))
    }

    fn can_fill(&self, quorum: &Quorum, will_answer: impl Fn(ServerId) -> bool) -> bool {
        self.candidates(quorum).filter(|&server| will_answer(server)).count()
            >= quorum.shortfall(&self.readings)
    }

    fn can_be_confirmed_by(&self, will_answer: impl Fn(ServerId) -> bool) -> bool {
        self.quorums().all(|quorum| self.can_fill(quorum, &will_answer))
    }

    /// The first try asks few servers: prompt ones, if possible those that are `probed` anyway, and
    /// else those that help the most quorums. A later try asks all that can help.
    fn next_to_ask(
        &self,
        is_prompt: impl Fn(ServerId) -> bool,
        probed: &[ServerId],
        me: ServerId,
    ) -> Option<ServerId> {
        let will_answer =
            |server| self.tries == 0 && self.asked.contains(&server) && is_prompt(server);
        let candidates = || {
            let open = self.quorums().filter(|quorum| !self.can_fill(quorum, will_answer));
            open.flat_map(|quorum| self.candidates(quorum))
        };
        let unasked = Vec::from_iter(candidates().filter(|server| !self.asked.contains(server)));
        unasked.iter().copied().max_by_key(|&server| {
            let helped = unasked.iter().filter(|&&other| other == server).count();
            // Each server breaks ties in its own way, which spreads the probes.
            (is_prompt(server), probed.contains(&server), helped, server.0.wrapping_sub(me.0))
        })
    }
}

#[cfg(test)]
mod tests {
    use trellis_store::LogPosition;
    use trellis_types::PartitionId;

    use super::*;
    use crate::read_positions::ReplicaRead;

    const START: Moment = Moment::from_nanos(1 << 40);

    fn reading(server: u32, ms: u64) -> ClockReading {
        ClockReading { server: ServerId(server), boot: 7, at: Moment::from_nanos(ms * 1_000_000) }
    }

    /// Ends a visit that has used a replica for each pair of grantors, whose grants end at 1,000 ms.
    fn visit(checks: &mut LeaseChecks, mut baton: Baton, pairs: &[[u32; 2]]) -> Option<Checked> {
        for (partition, pair) in (0..).map(PartitionId).zip(pairs) {
            let ends = pair.map(|server| reading(server, 1000)).into();
            let grantors = Arc::new(Grantors(vec![Quorum { needed: 1, ends }]));
            baton.rely_on(ReplicaRead { grantors, position: LogPosition { partition, index: 1 } });
        }
        checks.add(&mut baton, START + TICK, START);
        checks.end_visit(Box::new(baton), START)
    }

    fn waiting_for(pairs: &[[u32; 2]]) -> LeaseChecks {
        let mut checks = LeaseChecks::new(ServerId(0), 0);
        assert!(visit(&mut checks, Baton::default(), pairs).is_none());
        checks
    }

    fn probe(checks: &mut LeaseChecks, now: Moment) -> (u64, Vec<u32>) {
        let view =
            View { loads: (0..5).map(|id| (ServerId(id), 0.0)).collect(), ..View::default() };
        let (round, servers) = checks.poll_round(&view, false, now);
        (round, servers.iter().map(|server| server.0).collect())
    }

    #[test]
    fn an_answer_to_a_probe_from_before_the_visit_proves_nothing() {
        let mut checks = waiting_for(&[[1, 2]]);
        let (early, _) = probe(&mut checks, START);
        assert!(visit(&mut checks, Baton::default(), &[[1, 2]]).is_none());
        let (late, _) = probe(&mut checks, START);
        for useless in [late + 1, early] {
            checks.handle_reading(useless, reading(2, 1), START);
        }
        assert!(matches!(checks.poll_decided(), Some(Checked::Confirmed(_))));
        assert!(checks.poll_decided().is_none());

        checks.handle_reading(late, reading(2, 5000), START);
        let (last, servers) = probe(&mut checks, START);
        assert_eq!(servers, [1]);
        checks.handle_reading(last, reading(1, 5000), START);
        assert!(matches!(checks.poll_decided(), Some(Checked::Unconfirmed(_))));
    }

    #[test]
    fn few_servers_are_probed_and_a_holder_confirms_each_replica_only_once() {
        let pairs = [[1, 2], [1, 3], [1, 4]];
        let mut checks = waiting_for(&pairs);
        assert!(visit(&mut checks, Baton::default(), &pairs[..1]).is_none());
        let (round, servers) = probe(&mut checks, START);
        assert_eq!(servers, [1]);
        checks.handle_reading(round, reading(1, 1), START);
        assert!(matches!(checks.poll_decided(), Some(Checked::Confirmed(_))));
        let Some(Checked::Confirmed(baton)) = checks.poll_decided() else { panic!() };
        assert!(matches!(visit(&mut checks, *baton, &pairs), Some(Checked::Confirmed(_))));
        assert_eq!(checks.next_alarm(), Moment::NEVER);
    }

    #[test]
    fn a_silent_grantor_is_replaced_and_then_shunned() {
        let mut checks = waiting_for(&[[1, 2]]);
        assert_eq!(probe(&mut checks, START).1, [2]);
        assert_eq!(probe(&mut checks, START + PATIENCE).1, [1]);
        assert!(visit(&mut checks, Baton::default(), &[[1, 2]]).is_none());
        assert_eq!(probe(&mut checks, START + PATIENCE).1, [1]);

        probe(&mut checks, START + TICK);
        assert!(matches!(checks.poll_decided(), Some(Checked::Unconfirmed(_))));
        assert!(checks.checks.is_empty() && checks.waiting.is_empty());
    }
}
