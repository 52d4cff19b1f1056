//! The coordinator's books: for each search that this thread has taken, its deadline, the last
//! copy of its baton, and where that baton went. A search leaves them once, so it is answered once.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use trellis_types::{Moment, ServerId};

use crate::baton::Baton;
use crate::findings::Findings;
use crate::health::Health;
use crate::message::Ticket;
use crate::request::SearchError;
use crate::view::View;

/// However slow searches have become, a lost baton is noticed this soon.
const MAX_PATIENCE: Duration = Duration::from_millis(400);

pub(crate) struct Coordinator {
    me: ServerId,
    searches: FxHashMap<Ticket, Search>,
    alarms: BTreeSet<(Moment, Ticket)>,
    health: Health,
}

struct Search {
    /// The baton as it last left this thread, or as it began. A restart carries on from here.
    baton: Baton,
    holder: ServerId,
    /// When the newest baton was started.
    started: Moment,
    restarts: u32,
    /// How many of its batons may yet come back.
    batons_out: u32,
    /// How many servers were up when the newest baton was started.
    servers_up: usize,
    deadline: Moment,
    alarm: Moment,
}

/// What to do about a search whose baton has not come back.
pub(crate) enum Overdue {
    /// Send this one after it. Whichever finishes first is the answer.
    Restart(Baton),
    /// Time is up, and this is as far as the search is known to have got.
    Expired(Baton),
}

impl Coordinator {
    pub fn new(me: ServerId) -> Self {
        let (searches, alarms, health) = Default::default();
        Self { me, searches, alarms, health }
    }

    pub fn len(&self) -> usize {
        self.searches.len()
    }

    pub fn health(&self) -> &Health {
        &self.health
    }

    pub fn admit(&mut self, baton: &mut Baton, view: &View, now: Moment) {
        baton.report_moves = self.health.is_wary(now);
        let deadline = now + baton.time_left;
        let alarm = deadline.min(now + self.patience(baton));
        self.alarms.insert((alarm, baton.ticket));
        let search = Search {
            baton: baton.clone(),
            holder: self.me,
            started: now,
            restarts: 0,
            batons_out: 1,
            servers_up: view.loads.len(),
            deadline,
            alarm,
        };
        self.searches.insert(baton.ticket, search);
    }

    /// Notes that one of this coordinator's own batons is leaving it.
    pub fn record_departure(&mut self, baton: &Baton, to: ServerId) {
        if let Some(search) = self.searches.get_mut(&baton.ticket) {
            search.holder = to;
            if baton.drained.len() > search.baton.drained.len() {
                let Baton { avoid, ruled_out, .. } = std::mem::take(&mut search.baton);
                search.baton = Baton { avoid, ruled_out, ..baton.clone() };
            }
        }
    }

    pub fn record_move(&mut self, ticket: Ticket, to: ServerId) {
        if let Some(search) = self.searches.get_mut(&ticket) {
            search.holder = to;
        }
    }

    /// Closes a search with this outcome, unless it is closed already or can still do better.
    pub fn finish(
        &mut self,
        ticket: Ticket,
        outcome: &Result<Findings, SearchError>,
        now: Moment,
    ) -> Option<Baton> {
        for &server in outcome.iter().flat_map(|findings| &findings.trace.servers) {
            self.health.record_heard(server, now);
        }
        let search = self.searches.get_mut(&ticket)?;
        // One baton that was turned away says nothing about another.
        search.batons_out = search.batons_out.saturating_sub(1);
        if outcome.is_err() && search.batons_out > 0 {
            return None;
        }
        let search = self.searches.remove(&ticket)?;
        self.alarms.remove(&(search.alarm, ticket));
        if let (Ok(findings), true) = (outcome, search.baton.is_for_client()) {
            self.health.record_latency(now - search.started);
            if search.restarts == 0 {
                findings
                    .trace
                    .servers
                    .iter()
                    .for_each(|&server| self.health.record_on_time(server));
            }
        }
        Some(search.baton)
    }

    /// Makes a search overdue at once, and keeps its next baton away from `server`.
    pub fn record_drop(&mut self, ticket: Ticket, server: ServerId, now: Moment) {
        let Some(search) = self.searches.get_mut(&ticket) else { return };
        if !search.baton.ruled_out.contains(&server) {
            search.baton.ruled_out.push(server);
            search.holder = server;
            self.alarms.remove(&(search.alarm, ticket));
            search.alarm = now;
            self.alarms.insert((now, ticket));
        }
    }

    /// Gives up every baton that was last seen on `server`.
    pub fn record_lost(&mut self, server: ServerId, now: Moment) {
        self.health.record_lost(server, now);
        let held = self.searches.iter().filter(|(_, search)| search.holder == server);
        for ticket in held.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
            self.record_drop(ticket, server, now);
        }
    }

    pub fn next_alarm(&self) -> Moment {
        self.alarms.first().map_or(Moment::NEVER, |&(alarm, _)| alarm)
    }

    /// A thread that `is_behind` has a likelier reason for a late baton than a frozen holder: that
    /// everybody is behind.
    pub fn poll_overdue(&mut self, view: &View, is_behind: bool, now: Moment) -> Option<Overdue> {
        while now >= self.next_alarm() {
            let (_, ticket) = self.alarms.pop_first()?;
            let mut search = self.searches.remove(&ticket).expect("an alarm has a search");
            if now >= search.deadline {
                return Some(Overdue::Expired(search.baton));
            }
            let restart = self.restart_if_worthwhile(&mut search, view, is_behind, now);
            // From the third baton on the wait doubles, so that a long search does not make many.
            let backoff = 1 << search.restarts.saturating_sub(1).min(4);
            search.alarm = search.deadline.min(now + self.patience(&search.baton) * backoff);
            self.alarms.insert((search.alarm, ticket));
            self.searches.insert(ticket, search);
            if restart.is_some() {
                return restart.map(Overdue::Restart);
            }
        }
        None
    }

    fn restart_if_worthwhile(
        &mut self,
        search: &mut Search,
        view: &View,
        is_behind: bool,
        now: Moment,
    ) -> Option<Baton> {
        // A quiet baton may have been on any server that has gone down since it left.
        let is_lost = search.baton.ruled_out.contains(&search.holder)
            || !view.loads.contains_key(&search.holder)
            || !search.baton.report_moves && view.loads.len() < search.servers_up;
        let is_silent = !is_behind
            && search.holder != self.me
            && self.health.is_silent_since(search.holder, search.started);
        // To replace a baton that is gone adds no work. To race a slow one does.
        if !(is_lost || is_silent || self.health.afford_restart(is_behind, now)) {
            return None;
        }
        // A quiet baton may have gone on from where it was last seen, so nobody is blamed for it.
        if search.baton.report_moves && (is_lost || !is_behind) {
            self.health.record_overdue(search.holder, now);
        } else {
            self.health.become_wary(now);
        }
        search.baton.replaces_lost = is_lost;
        search.baton.is_spare = !is_lost;
        search.batons_out += u32::from(!is_lost);
        search.servers_up = view.loads.len();
        Some(self.restart(search, now))
    }

    fn restart(&self, search: &mut Search, now: Moment) -> Baton {
        search.baton.shun(search.holder);
        search.baton.report_moves = true;
        // An inquiry would give up at once, if its reserve were now all the time that is left.
        search.baton.inquiry = None;
        search.baton.time_left = search.deadline - now;
        search.holder = self.me;
        search.started = now;
        search.restarts += 1;
        search.baton.clone()
    }

    fn patience(&self, baton: &Baton) -> Duration {
        if baton.is_for_client() {
            // A wide search takes longer than the usual ones, and is not overdue for it.
            (self.health.patience() * (1 + baton.effort.width as u32 / 64)).min(MAX_PATIENCE)
        } else {
            // Nobody waits for wiring or for a trial, so they add no second batons to a busy cluster.
            Duration::from_millis(250)
        }
    }
}
