//! The coordinator's state: for each search that this thread has admitted, its deadline, the last
//! copy of its baton, and where that baton went. A search is removed only once, so it is answered
//! only once.
//!
//! A baton that is lost is replaced. One that is overdue is hedged with a second, if the [`Hedger`]
//! allows. Holders report their hand-offs only while the coordinator is *tracking*, which it does
//! for a while after any baton was overdue. Without those reports it cannot tell at which server a
//! baton stopped, so it counts the delay against none.

use std::time::Duration;

use rustc_hash::FxHashMap;
use trellis_routing::{Diagnosis, FailureDetector, Hedger, OWN_PAUSE};
use trellis_types::{Moment, ServerId};

use crate::baton::Baton;
use crate::message::SearchTicket;
use crate::request::{Reason, SearchError};
use crate::result_set::ResultSet;
use crate::route::Detours;
use crate::timers::{Timer, Timers};
use crate::view::View;

/// The shortest wait after which a baton is overdue, however quick other searches have been.
pub(crate) const MIN_HEDGE_DELAY: Duration = OWN_PAUSE.saturating_mul(2);
/// The longest wait after which a client's baton is overdue, however slow searches have become.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// When the baton of a linking search is overdue. No client waits for it.
const LINKING_HEDGE_DELAY: Duration = Duration::from_millis(250);
const HEDGE_BURST: u32 = 24;
/// How long the coordinator tracks hand-offs after a baton was overdue or a connection broke.
const TRACKING_FOR: Duration = Duration::from_secs(1);
/// How much longer an ejected server is avoided if nothing is heard from it. A coordinator sends no
/// probes, so it has to retry the server with real batons. It is still tracking by then, so a
/// single overdue baton ejects the server again.
const RETRY_SILENT_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Coordinator {
    me: ServerId,
    searches: FxHashMap<SearchTicket, CoordinatedSearch>,
    pub detector: FailureDetector,
    hedger: Hedger,
    tracking_until: Moment,
    /// A running mean of how long searches take, and their mean deviation from it, as in TCP's
    /// estimate of the round-trip time.
    mean_s: f32,
    deviation_s: f32,
}

struct CoordinatedSearch {
    /// The baton as it last left this thread, or as it began. A restart carries on from here.
    baton: Baton,
    /// The hits that another holder has reported, if they took more work than any before.
    found: Option<Box<ResultSet>>,
    holder: ServerId,
    /// When the newest baton was started.
    started: Moment,
    restarts: u32,
    /// How many of its batons may yet come back.
    batons_out: u32,
    /// How many servers were up when the newest baton was started.
    servers_up: usize,
    deadline: Moment,
}

/// What to do about a search whose baton has not come back.
pub(crate) enum Overdue {
    /// Send this baton as a hedge or a replacement. Whichever baton finishes first gives the
    /// answer.
    Restart(Baton),
    /// The deadline has passed. These are the search's best known results, if it has begun.
    Expired(Baton, Option<Box<ResultSet>>),
}

impl Coordinator {
    pub fn new(me: ServerId) -> Self {
        let (searches, tracking_until, mean_s, deviation_s) = Default::default();
        let (detector, hedger) =
            (FailureDetector::new(RETRY_SILENT_AFTER), Hedger::new(HEDGE_BURST));
        Self { me, searches, detector, hedger, tracking_until, mean_s, deviation_s }
    }

    pub fn len(&self) -> usize {
        self.searches.len()
    }

    pub fn tickets(&self) -> impl Iterator<Item = SearchTicket> {
        self.searches.keys().copied()
    }

    /// Whether a wait in one queue is so long that a search, which waits in several, would be
    /// overdue. The deviation is left out of the threshold, because a stall raises it within a few
    /// searches.
    pub fn is_long(&self, wait: Duration) -> bool {
        wait > MIN_HEDGE_DELAY / 2 && wait.as_secs_f32() > 1.5 * self.mean_s
    }

    pub fn admit(&mut self, baton: &mut Baton, view: &View, timers: &mut Timers, now: Moment) {
        self.hedger.record_request();
        baton.progress.report_hand_offs = now < self.tracking_until;
        let deadline = now + baton.progress.time_left;
        let alarm = deadline.min(now + self.hedge_delay(baton));
        timers.set(Timer::Search(baton.query.ticket), alarm);
        let search = CoordinatedSearch {
            baton: baton.clone(),
            found: None,
            holder: self.me,
            started: now,
            restarts: 0,
            batons_out: 1,
            servers_up: view.loads.len(),
            deadline,
        };
        self.searches.insert(baton.query.ticket, search);
    }

    /// Records that a baton of one of this thread's own searches is leaving for `to`. If the baton
    /// has searched more partitions than the saved copy, or is sifting, it replaces that copy.
    pub fn record_departure(&mut self, baton: &Baton, to: ServerId) {
        if let Some(search) = self.searches.get_mut(&baton.query.ticket) {
            search.holder = to;
            if baton.progress.walk.searched.len() > search.baton.progress.walk.searched.len()
                || baton.progress.walk.sifting.is_some()
            {
                let Detours { avoid, ruled_out, .. } =
                    std::mem::replace(&mut search.baton, baton.clone()).progress.detours;
                let detours = &mut search.baton.progress.detours;
                (detours.avoid, detours.ruled_out) = (avoid, ruled_out);
            }
        }
    }

    /// Records a hand-off that another holder has reported.
    pub fn record_hand_off(&mut self, ticket: SearchTicket, to: ServerId) {
        if let Some(search) = self.searches.get_mut(&ticket) {
            search.holder = to;
        }
    }

    pub fn record_found(&mut self, ticket: SearchTicket, found: Box<ResultSet>) {
        let Some(search) = self.searches.get_mut(&ticket) else { return };
        if search.found.as_ref().is_none_or(|old| old.trace.steps <= found.trace.steps) {
            search.found = Some(found);
        }
    }

    /// Records that `holder` has done another piece of a long visit. The search is costly and not
    /// held up, so a hedge would only do all of that work again.
    pub fn record_progress(
        &mut self,
        ticket: SearchTicket,
        holder: ServerId,
        timers: &mut Timers,
        now: Moment,
    ) {
        let Some(search) = self.searches.get(&ticket) else { return };
        // A baton that is known to be lost is replaced at once, whatever another is doing.
        if search.baton.progress.detours.ruled_out.contains(&search.holder) {
            return;
        }
        let alarm = search.deadline.min(now + self.hedge_delay(&search.baton));
        let search = self.searches.get_mut(&ticket).expect("just seen");
        if search.restarts == 0 {
            search.holder = holder;
        }
        if timers.get(Timer::Search(ticket)) < Some(alarm) {
            timers.set(Timer::Search(ticket), alarm);
        }
    }

    pub fn is_waiting_for(&self, ticket: SearchTicket) -> bool {
        self.searches.contains_key(&ticket)
    }

    /// Ends a search, and returns its saved baton. Returns `None` if the search has ended already,
    /// or if this outcome is an error and another of its batons may still succeed.
    pub fn finish(
        &mut self,
        ticket: SearchTicket,
        outcome: &Result<ResultSet, SearchError>,
        timers: &mut Timers,
        now: Moment,
    ) -> Option<Baton> {
        let search = self.searches.get_mut(&ticket)?;
        // A server that rejected one baton does not decide the search: another baton may succeed.
        search.batons_out = search.batons_out.saturating_sub(1);
        if outcome.is_err() && search.batons_out > 0 {
            return None;
        }
        let search = self.searches.remove(&ticket)?;
        timers.stop(Timer::Search(ticket));
        if let (Ok(result_set), true) = (outcome, search.baton.is_for_client()) {
            const WEIGHT: f32 = 1.0 / 64.0;
            let error = (now - search.started).as_secs_f32() - self.mean_s;
            self.mean_s += WEIGHT * error;
            self.deviation_s += WEIGHT * (error.abs() - self.deviation_s);
            if search.restarts == 0 {
                result_set.trace.servers.iter().for_each(|&s| self.detector.record_on_time(s));
            }
        }
        Some(search.baton)
    }

    /// Makes a search overdue at once, and keeps its next baton away from `server`.
    pub fn record_abandoned(
        &mut self,
        ticket: SearchTicket,
        server: ServerId,
        timers: &mut Timers,
        now: Moment,
    ) {
        let Some(search) = self.searches.get_mut(&ticket) else { return };
        if !search.baton.progress.detours.ruled_out.contains(&server) {
            search.baton.progress.detours.ruled_out.push(server);
            search.holder = server;
            timers.set(Timer::Search(ticket), now);
        }
    }

    /// Gives up every baton that was last seen on `server`.
    pub fn record_lost(&mut self, server: ServerId, timers: &mut Timers, now: Moment) {
        self.tracking_until = now + TRACKING_FOR;
        self.detector.eject(server, now);
        let held = self.searches.iter().filter(|(_, search)| search.holder == server);
        for ticket in held.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
            self.record_abandoned(ticket, server, timers, now);
        }
    }

    /// Decides what to do about a search whose timer has run out. `is_behind` says that this thread
    /// is itself behind. A late baton is then put down to general congestion, and not to its holder.
    pub fn overdue(
        &mut self,
        ticket: SearchTicket,
        view: &View,
        is_behind: bool,
        timers: &mut Timers,
        now: Moment,
    ) -> Option<Overdue> {
        let mut search = self.searches.remove(&ticket).expect("a timer has a search");
        if now >= search.deadline {
            let own = std::mem::take(&mut search.baton.progress.results);
            let own = search.baton.has_begun().then(|| Box::new(own));
            let mut best = own.into_iter().chain(search.found).max_by_key(|set| set.trace.steps);
            best.iter_mut().for_each(|best| best.mark_partial(Reason::Deadline));
            return Some(Overdue::Expired(search.baton, best));
        }
        let restart = self.restart_if_worthwhile(&mut search, view, is_behind, now);
        // From the third baton on the wait doubles, so that a long search is not hedged many times.
        let backoff = 1 << search.restarts.saturating_sub(1).min(16);
        let alarm = search.deadline.min(now + self.hedge_delay(&search.baton) * backoff);
        timers.set(Timer::Search(ticket), alarm);
        self.searches.insert(ticket, search);
        restart.map(Overdue::Restart)
    }

    fn restart_if_worthwhile(
        &mut self,
        search: &mut CoordinatedSearch,
        view: &View,
        is_behind: bool,
        now: Moment,
    ) -> Option<Baton> {
        // A baton that reports no hand-offs may have been on any server that has gone down since it
        // left.
        let is_lost = search.baton.progress.detours.ruled_out.contains(&search.holder)
            || !view.loads.contains_key(&search.holder)
            || !search.baton.progress.report_hand_offs && view.loads.len() < search.servers_up;
        let diagnosis = if is_lost {
            Diagnosis::Silent
        } else if is_behind {
            Diagnosis::Congested
        } else if search.holder == self.me {
            Diagnosis::Slow
        } else {
            self.detector.diagnose(search.holder, search.started, view.loads.len(), now)
        };
        if search.baton.progress.report_hand_offs {
            self.detector.record_overdue(search.holder, diagnosis, now);
        }
        if !self.hedger.try_hedge(diagnosis) {
            return None;
        }
        self.tracking_until = now + TRACKING_FOR;
        search.baton.progress.replaces_lost = is_lost;
        search.baton.progress.is_spare = !is_lost;
        search.batons_out += u32::from(!is_lost);
        search.servers_up = view.loads.len();
        search.baton.progress.detours.avoid_server(search.holder);
        search.baton.progress.report_hand_offs = true;
        // Restart any resolution. Its reserve of time was set earlier, and if no more than that is
        // left now it would give up at once.
        search.baton.progress.resolution = None;
        search.baton.progress.time_left = search.deadline - now;
        search.holder = self.me;
        search.started = now;
        search.restarts += 1;
        Some(search.baton.clone())
    }

    /// How long to wait for a baton before starting another.
    fn hedge_delay(&self, baton: &Baton) -> Duration {
        // A second baton's time would go uncounted.
        if baton.query.is_shadow {
            return baton.deadline();
        }
        if !baton.is_for_client() {
            return LINKING_HEDGE_DELAY;
        }
        let usual = Duration::from_secs_f32(1.5 * self.mean_s + 5.0 * self.deviation_s);
        // A search with a wide beam takes longer than most, so it is given more time.
        (usual.max(MIN_HEDGE_DELAY) * (1 + baton.progress.walk.effort.width as u32 / 64))
            .min(MAX_HEDGE_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_refill_the_budget_for_hedges() {
        let mut coordinator = Coordinator::new(ServerId(1));
        while coordinator.hedger.try_hedge(Diagnosis::Slow) {}
        for _ in 0..20 {
            coordinator.admit(
                &mut Baton::default(),
                &View::default(),
                &mut Timers::default(),
                Moment::ZERO,
            );
        }
        assert!(coordinator.hedger.try_hedge(Diagnosis::Slow));
    }
}
