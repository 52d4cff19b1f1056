//! The coordinator's state: for each search that this thread has admitted, its deadline, its baton
//! as it began, and where that went. A search is removed only once, so it is answered
//! only once.
//!
//! A baton that is lost is replaced. One that is overdue is hedged with a second, if the [`Hedger`]
//! allows. Holders report their hand-offs only while the coordinator is [tracking](Tracking). Without those
//! reports it cannot tell at which server a baton stopped, so it counts the delay against none.

use std::time::Duration;

use rustc_hash::FxHashMap;
use trellis_routing::{
    Diagnosis, FailureDetector, Hedger, LatencyEstimate, MAX_HEDGE_DELAY, MIN_HEDGE_DELAY,
    usual_hedge_delay,
};
use trellis_types::{Moment, ServerId};

use crate::baton::Baton;
use crate::baton::message::SearchTicket;
use crate::baton::result_set::ResultSet;
use crate::consistency::findings::Findings;
use crate::request::SearchError;
use crate::schedule::timers::{Timer, Timers};
use crate::schedule::tracking::Tracking;
use crate::view::View;

pub(crate) struct Coordinator {
    me: ServerId,
    searches: FxHashMap<SearchTicket, CoordinatedSearch>,
    pub detector: FailureDetector,
    hedger: Hedger,
    pub may_hedge: bool,
    tracking: Tracking,
    /// How long searches take.
    latency: LatencyEstimate,
}

struct CoordinatedSearch {
    /// The baton as it began. A restart begins from here again, since a later one may rest on a lease
    /// that turns out to have lapsed.
    baton: Box<Baton>,
    findings: Findings,
    holder: ServerId,
    /// Whether `holder` has lost the baton or given it up, and no other has been started since.
    is_abandoned: bool,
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
#[allow(clippy::large_enum_variant, reason = "it is only returned, and seldom")]
pub(crate) enum Overdue {
    /// Send this baton as a hedge or a replacement. Whichever baton finishes first gives the
    /// answer.
    Restart(Box<Baton>),
    /// The deadline has passed. The outcome has the best known results.
    Expired(Ended),
}

/// A search's baton as it began, and its outcome.
pub(crate) type Ended = (Box<Baton>, Result<ResultSet, SearchError>);

impl Coordinator {
    pub fn new(me: ServerId) -> Self {
        let (searches, tracking, latency) = Default::default();
        let (detector, hedger) = (FailureDetector::of_coordinator(), Hedger::of_coordinator());
        Self { me, searches, detector, hedger, may_hedge: true, tracking, latency }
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
        wait > MIN_HEDGE_DELAY / 2 && wait > self.latency.bound(1.5, 0.0)
    }

    pub fn admit(&mut self, baton: &mut Baton, view: &View, timers: &mut Timers, now: Moment) {
        self.hedger.record_request();
        baton.progress.report_hand_offs = self.tracking.is_on(now);
        let deadline = now + baton.progress.time_left;
        let alarm = deadline.min(now + self.hedge_delay(baton));
        timers.set(Timer::Search(baton.query.ticket), alarm);
        let search = CoordinatedSearch {
            baton: Box::new(baton.clone()),
            findings: Findings::default(),
            holder: self.me,
            is_abandoned: false,
            started: now,
            restarts: 0,
            batons_out: 1,
            servers_up: view.loads.len(),
            deadline,
        };
        self.searches.insert(baton.query.ticket, search);
    }

    /// Records where a baton has gone, unless one is known to be lost and has yet to be replaced.
    pub fn record_hand_off(&mut self, ticket: SearchTicket, to: ServerId) {
        if let Some(search) = self.searches.get_mut(&ticket).filter(|search| !search.is_abandoned) {
            search.holder = to;
        }
    }

    /// Counts one of this thread's own batons that leaves for another server. While a server is ejected none
    /// counts, so that the first batons to try it again are tracked.
    pub fn record_departure(&mut self, view: &View, now: Moment) {
        if self.tracking.is_on(now) && self.detector.ejected(now).next().is_none() {
            self.tracking.count_baton(view.loads.len());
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
        if search.is_abandoned {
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

    /// Ends a search with an error, unless another of its batons may still succeed.
    pub fn record_error(
        &mut self,
        ticket: SearchTicket,
        error: SearchError,
        timers: &mut Timers,
    ) -> Option<Ended> {
        let search = self.searches.get_mut(&ticket)?;
        search.batons_out -= 1;
        if search.batons_out > 0 {
            return None;
        }
        timers.stop(Timer::Search(ticket));
        Some((self.searches.remove(&ticket)?.baton, Err(error)))
    }

    /// Adds to a search's findings, and ends it if they are then complete.
    pub fn record(
        &mut self,
        ticket: SearchTicket,
        add: impl FnOnce(&mut Findings),
        timers: &mut Timers,
        now: Moment,
    ) -> Option<Ended> {
        let search = self.searches.get_mut(&ticket)?;
        add(&mut search.findings);
        if !search.findings.is_complete() {
            // If the search becomes overdue now, that is not for its last holder's sake.
            if let Some(check) = search.findings.awaited().filter(|_| search.restarts == 0) {
                self.record_hand_off(ticket, check.holder.server);
            }
            return None;
        }
        let search = self.searches.remove(&ticket)?;
        timers.stop(Timer::Search(ticket));
        let result_set = search.findings.into_best()?;
        if search.baton.is_for_client() {
            self.latency.record(now - search.started);
            if search.restarts == 0 {
                result_set.trace.servers.iter().for_each(|&s| self.detector.record_on_time(s));
            }
        }
        Some((search.baton, Ok(result_set)))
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
            (search.holder, search.is_abandoned) = (server, true);
            timers.set(Timer::Search(ticket), now);
        }
    }

    /// Gives up every baton that was last seen on `server`.
    pub fn record_lost(&mut self, server: ServerId, timers: &mut Timers, now: Moment) {
        self.tracking.renew(now);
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
            let outcome = search.findings.into_best().ok_or(SearchError::DeadlineExceeded);
            return Some(Overdue::Expired((search.baton, outcome)));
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
    ) -> Option<Box<Baton>> {
        // A baton that reports no hand-offs may have been on any server that has gone down since it
        // left.
        let is_lost = search.is_abandoned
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
        // A server that ejected itself would hand off every search, and so add to whatever held it up.
        if search.baton.progress.report_hand_offs && search.holder != self.me {
            self.detector.record_overdue(search.holder, diagnosis, now);
        }
        if !self.hedger.try_hedge(diagnosis) {
            return None;
        }
        self.tracking.renew(now);
        search.baton.progress.replaces_lost = is_lost;
        search.baton.progress.is_spare = !is_lost;
        search.batons_out += u32::from(!is_lost);
        search.servers_up = view.loads.len();
        search.baton.progress.detours.avoid_server(search.holder);
        search.baton.progress.report_hand_offs = true;
        search.baton.progress.time_left = search.deadline - now;
        (search.holder, search.is_abandoned) = (self.me, false);
        search.started = now;
        search.restarts += 1;
        Some(search.baton.clone())
    }

    /// How long to wait for a baton before starting another.
    fn hedge_delay(&self, baton: &Baton) -> Duration {
        // A second baton's time would go uncounted.
        if baton.query.is_shadow || !self.may_hedge {
            return baton.deadline();
        }
        let usual = usual_hedge_delay(&self.latency);
        // A search with a wide beam takes longer than most, so it is given more time.
        (usual * (1 + baton.progress.walk.effort.width as u32 / 64)).min(MAX_HEDGE_DELAY)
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
