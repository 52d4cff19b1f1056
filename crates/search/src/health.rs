//! What one search thread has learnt from its own searches: how long they take, and which servers
//! have been sitting on batons. This notices a frozen server long before heartbeats do.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_types::{Moment, ServerId};

/// A baton is never overdue sooner than this, however quick the others have been.
const MIN_PATIENCE: Duration = Duration::from_millis(6);
/// A server is avoided once this many batons in a row have been overdue there.
const STRIKES: u32 = 3;
const SUSPECT_FOR: Duration = Duration::from_millis(250);
/// How long after an overdue baton the coordinator wants to hear of every hand-off.
const WARY_FOR: Duration = Duration::from_secs(1);
/// A slow cluster is not helped by more batons, so only this share of searches may have a second,
/// and a few more each second, and a burst of this many.
const RESTARTS_PER_SEARCH: f32 = 0.02;
const RESTARTS_PER_SECOND: f32 = 40.0;
const RESTART_BURST: f32 = 24.0;
const RESTART_BURST_WHEN_BEHIND: f32 = 2.0;

#[derive(Default)]
pub(crate) struct Health {
    /// A running mean of how long searches take, and their mean deviation from it, as TCP keeps.
    mean_s: f32,
    deviation_s: f32,
    records: BTreeMap<ServerId, Record>,
    wary_until: Moment,
    restarts_owed: f32,
    repaid_at: Moment,
}

#[derive(Default)]
struct Record {
    strikes: u32,
    suspect_until: Moment,
    /// When a baton last came back from the server, on time or not.
    heard: Moment,
}

impl Health {
    /// How long to wait for a baton before starting another.
    pub fn patience(&self) -> Duration {
        Duration::from_secs_f32(1.5 * self.mean_s + 5.0 * self.deviation_s).max(MIN_PATIENCE)
    }

    /// Whether one wait is long enough to make a search overdue, with the others that it will meet.
    /// This leaves out the deviation, which a stall raises within a few searches.
    pub fn is_long(&self, wait: Duration) -> bool {
        wait > MIN_PATIENCE / 2 && wait.as_secs_f32() > 1.5 * self.mean_s
    }

    pub fn record_latency(&mut self, took: Duration) {
        const WEIGHT: f32 = 1.0 / 64.0;
        self.restarts_owed = (self.restarts_owed - RESTARTS_PER_SEARCH).max(0.0);
        let error = took.as_secs_f32() - self.mean_s;
        self.mean_s += WEIGHT * error;
        self.deviation_s += WEIGHT * (error.abs() - self.deviation_s);
    }

    pub fn record_on_time(&mut self, server: ServerId) {
        let record = self.records.entry(server).or_default();
        record.strikes = 0;
        record.suspect_until = Moment::ZERO;
    }

    pub fn record_heard(&mut self, server: ServerId, now: Moment) {
        self.records.entry(server).or_default().heard = now;
    }

    pub fn is_silent_since(&self, server: ServerId, since: Moment) -> bool {
        self.records.get(&server).is_none_or(|record| record.heard <= since)
    }

    /// Takes one restart from the budget, if there is one.
    pub fn afford_restart(&mut self, is_behind: bool, now: Moment) -> bool {
        let idle = now - std::mem::replace(&mut self.repaid_at, now);
        self.restarts_owed =
            (self.restarts_owed - RESTARTS_PER_SECOND * idle.as_secs_f32()).max(0.0);
        let burst = if is_behind { RESTART_BURST_WHEN_BEHIND } else { RESTART_BURST };
        let affordable = self.restarts_owed < burst;
        self.restarts_owed += f32::from(u8::from(affordable));
        affordable
    }

    pub fn record_overdue(&mut self, server: ServerId, now: Moment) {
        self.strike(server, 1, now);
    }

    pub fn record_lost(&mut self, server: ServerId, now: Moment) {
        self.strike(server, STRIKES, now);
    }

    pub fn suspected(&self, now: Moment) -> impl Iterator<Item = ServerId> {
        // Suspicion never outlasts wariness, so in calm times there is nothing to look through.
        let records = self.is_wary(now).then_some(&self.records).into_iter().flatten();
        records.filter(move |(_, record)| now < record.suspect_until).map(|(&server, _)| server)
    }

    pub fn become_wary(&mut self, now: Moment) {
        self.wary_until = now + WARY_FOR;
    }

    pub fn is_wary(&self, now: Moment) -> bool {
        now < self.wary_until
    }

    fn strike(&mut self, server: ServerId, strikes: u32, now: Moment) {
        self.become_wary(now);
        let record = self.records.entry(server).or_default();
        record.strikes = record.strikes.saturating_add(strikes);
        if record.strikes >= STRIKES {
            record.suspect_until = now + SUSPECT_FOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spent_budget_comes_back_even_if_no_search_finishes() {
        let mut health = Health::default();
        let mut afforded = |now| (0..1000).filter(|_| health.afford_restart(false, now)).count();
        assert_eq!(afforded(Moment::ZERO), 24);
        assert_eq!(afforded(Moment::ZERO + Duration::from_millis(500)), 20);
    }
}
