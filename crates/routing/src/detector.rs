//! The failure detector of the search path. It notices a frozen or slow server within a few
//! searches, long before heartbeats do, and ejects that outlier from routing for a while.
//!
//! A server is ejected when its connection breaks, or when several requests in a row are overdue
//! there while most servers are on time. It is readmitted once its ejection has run out and it has
//! been heard from again. Ejection is only a preference: a search still goes to an ejected server
//! if no other will do.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use trellis_types::{Moment, ServerId};

use crate::server_gains::load_score;
use crate::{Paces, Stalls};

/// How many overdue requests in a row eject a server.
const MISSES_TO_EJECT: u32 = 3;
/// The length of a first ejection. It is short because every busy host stalls now and then, and the
/// other servers have to take an ejected server's share. Each relapse doubles it, because a server
/// that stays slow keeps sending messages, and so would be readmitted again and again.
const MIN_EJECTION: Duration = Duration::from_millis(25);
const MAX_EJECTION: Duration = MIN_EJECTION.saturating_mul(64);
/// An ejection is a relapse if it comes this soon after a readmission.
const RELAPSE_WITHIN: Duration = MIN_EJECTION.saturating_mul(20);
/// A server counts as late for this long after a request was overdue there.
const LATE_FOR: Duration = MIN_EJECTION.saturating_mul(4);

/// How much longer a coordinator avoids an ejected server if nothing is heard from it. It sends no probes, so it has
/// to retry the server with real requests. A single one that is overdue ejects the server again.
const RETRY_SILENT_AFTER: Duration = Duration::from_millis(250);

/// What one client, or one search thread, has seen of the servers.
pub struct FailureDetector {
    servers: BTreeMap<ServerId, ServerRecord>,
    /// How much longer an ejection lasts if nothing is heard from the server.
    silence_extends_by: Duration,
    /// No ejection lasts beyond this time. After it, checks for ejection can skip the records.
    calm_at: Moment,
    /// When any server was last heard from.
    heard: Moment,
    /// Only a client has these two, since a baton is not answered by the server that it is sent to.
    pub stalls: Stalls,
    pub paces: Paces,
}

#[derive(Default)]
struct ServerRecord {
    heard: Moment,
    /// How many searches the server had waiting when it was last heard from.
    backlog: u32,
    misses: u32,
    late_until: Moment,
    /// The length of the latest ejection, and its end.
    ejection: Duration,
    ejected_until: Moment,
    is_silent_since_ejection: bool,
}

/// Why a request is overdue, as far as the detector can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Diagnosis {
    /// The server has sent nothing since it was asked, so it is probably not doing the work.
    Silent,
    /// The server is running, but it is slower than most.
    Slow,
    /// Most servers are late, or the caller itself is. No server is to blame.
    Congested,
}

impl FailureDetector {
    /// `silence_extends_by` is how much longer an ejection lasts if nothing is heard from the
    /// server. A caller that probes ejected servers passes `Duration::MAX`. A caller that does not
    /// must pass a finite time, after which it retries the server with real requests.
    pub fn new(silence_extends_by: Duration) -> Self {
        let (servers, calm_at, heard, stalls, paces) = Default::default();
        Self { servers, silence_extends_by, calm_at, heard, stalls, paces }
    }

    pub fn of_coordinator() -> Self {
        Self::new(RETRY_SILENT_AFTER)
    }

    /// Records a message from a server, with the backlog that it reports. Every baton and every
    /// batch of answers carries one.
    pub fn hear(&mut self, server: ServerId, backlog: u32, now: Moment) {
        self.stalls.hear(server, now);
        let record = self.servers.entry(server).or_default();
        (record.heard, record.backlog, self.heard) = (now, backlog, now);
        if take(&mut record.is_silent_since_ejection) {
            record.ejected_until = record.ejected_until.max(now);
        }
    }

    pub fn record_on_time(&mut self, server: ServerId) {
        self.servers.entry(server).and_modify(|record| record.misses = 0);
    }

    pub fn last_heard(&self, server: ServerId) -> Option<Moment> {
        self.servers.get(&server).map(|record| record.heard)
    }

    /// Says why a request that was `sent` to one of `servers` servers is overdue.
    pub fn diagnose(
        &self,
        server: ServerId,
        sent: Moment,
        servers: usize,
        now: Moment,
    ) -> Diagnosis {
        let is_silent = self.last_heard(server).is_none_or(|heard| heard <= sent);
        let is_late = |&(&other, record): &(&ServerId, &ServerRecord)| {
            other != server && (now < record.late_until || self.keeps_out(record, now))
        };
        let are_most_late = 2 * (1 + self.servers.iter().filter(is_late).count()) > servers;
        // A server that is silent while another answers is to blame, however late the others are.
        let is_any_answering = self.heard > sent && now - self.heard < (now - sent) / 4;
        match (is_silent, are_most_late) {
            (true, false) => Diagnosis::Silent,
            (true, true) if is_any_answering => Diagnosis::Silent,
            (false, false) => Diagnosis::Slow,
            (_, true) => Diagnosis::Congested,
        }
    }

    /// Counts an overdue request against a server. Returns whether that has ejected it.
    pub fn record_overdue(&mut self, server: ServerId, diagnosis: Diagnosis, now: Moment) -> bool {
        let record = self.servers.entry(server).or_default();
        record.late_until = now + LATE_FOR;
        if diagnosis == Diagnosis::Congested {
            return false;
        }
        record.misses = record.misses.saturating_add(1);
        record.misses >= MISSES_TO_EJECT && self.eject(server, now)
    }

    /// Ejects a server at once. Returns false if it was ejected already.
    pub fn eject(&mut self, server: ServerId, now: Moment) -> bool {
        if self.is_ejected(server, now) {
            return false;
        }
        let record = self.servers.entry(server).or_default();
        let is_relapse = now < record.ejected_until + RELAPSE_WITHIN;
        record.ejection =
            (record.ejection * 2 * is_relapse.into()).clamp(MIN_EJECTION, MAX_EJECTION);
        record.ejected_until = now + record.ejection;
        record.is_silent_since_ejection = true;
        self.calm_at = self.calm_at.max(record.ejected_until + self.silence_extends_by);
        true
    }

    /// Drops what is known of a server that has left the cluster or changed its address.
    pub fn forget(&mut self, server: ServerId) {
        self.servers.remove(&server);
        self.stalls.forget(server);
        self.paces.forget(server);
    }

    pub fn is_ejected(&self, server: ServerId, now: Moment) -> bool {
        now < self.calm_at && self.servers.get(&server).is_some_and(|r| self.keeps_out(r, now))
    }

    pub fn ejected(&self, now: Moment) -> impl Iterator<Item = ServerId> {
        let records = (now < self.calm_at).then_some(&self.servers).into_iter().flatten();
        records.filter(move |(_, record)| self.keeps_out(record, now)).map(|(&server, _)| server)
    }

    /// A server's `load` from 0 to 1, raised by the backlog that it last reported.
    ///
    /// The load alone is not enough, because it is a mean that arrives some tenths of a second
    /// late. Steering by it would send everything to one replica, and then everything to another.
    /// See journal/hot-regions.md.
    pub fn load_score(&self, server: ServerId, load: f32, now: Moment) -> f32 {
        let record = self.servers.get(&server);
        let (backlog, heard) = record.map_or((0, now), |record| (record.backlog, record.heard));
        load_score(load, backlog, now - heard)
    }

    fn keeps_out(&self, record: &ServerRecord, now: Moment) -> bool {
        now < record.ejected_until
            || record.is_silent_since_ejection
                && now < record.ejected_until + self.silence_extends_by
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: ServerId = ServerId(1);
    const B: ServerId = ServerId(2);
    const C: ServerId = ServerId(3);

    fn at(ms: u64) -> Moment {
        Moment::ZERO + Duration::from_millis(ms)
    }

    #[test]
    fn an_ejection_doubles_with_each_relapse_and_is_forgiven_in_time() {
        let (mut detector, mut now) = (FailureDetector::new(Duration::MAX), 0);
        let ejection_after = |behaved_ms| {
            now += behaved_ms;
            assert!(detector.eject(A, at(now)) && !detector.eject(A, at(now)));
            detector.hear(A, 0, at(now));
            let lasted = (0..).find(|ms| !detector.is_ejected(A, at(now + ms))).unwrap();
            now += lasted;
            lasted
        };
        let ejections = [0, 20, 20, 20, 20, 20, 20, 20, 600].map(ejection_after);
        assert_eq!(ejections, [25, 50, 100, 200, 400, 800, 1600, 1600, 25]);
    }

    #[test]
    fn a_silent_server_stays_out_until_it_is_heard_or_has_to_be_tried() {
        let mut probing = FailureDetector::new(Duration::MAX);
        probing.eject(A, at(0));
        assert!(probing.is_ejected(A, at(60_000)));
        probing.hear(A, 0, at(60_000));
        assert!(!probing.is_ejected(A, at(60_000)));

        let mut trying = FailureDetector::new(Duration::from_millis(250));
        trying.eject(A, at(0));
        assert_eq!([274, 275].map(|ms| trying.ejected(at(ms)).count()), [1, 0]);
    }

    #[test]
    fn a_timely_answer_wipes_out_earlier_misses() {
        let mut detector = FailureDetector::new(Duration::MAX);
        let miss =
            |detector: &mut FailureDetector| detector.record_overdue(A, Diagnosis::Slow, at(0));
        assert!((1..MISSES_TO_EJECT).all(|_| !miss(&mut detector)));
        detector.record_on_time(A);
        assert!((1..MISSES_TO_EJECT).all(|_| !miss(&mut detector)));
        assert!(miss(&mut detector));
    }

    #[test]
    fn while_most_servers_are_late_only_one_that_is_silent_as_others_answer_is_blamed() {
        let mut detector = FailureDetector::new(Duration::MAX);
        detector.hear(B, 0, at(11));
        let diagnoses = |d: &FailureDetector| [A, B].map(|s| d.diagnose(s, at(10), 3, at(30)));
        assert_eq!(diagnoses(&detector), [Diagnosis::Silent, Diagnosis::Slow]);

        assert!((0..100).all(|_| !detector.record_overdue(C, Diagnosis::Congested, at(29))));
        assert_eq!(diagnoses(&detector), [Diagnosis::Congested; 2]);
        detector.hear(B, 0, at(29));
        assert_eq!(diagnoses(&detector), [Diagnosis::Silent, Diagnosis::Congested]);
    }

    #[test]
    fn a_backlog_outweighs_any_load_at_first_and_then_fades() {
        let mut detector = FailureDetector::new(Duration::MAX);
        detector.hear(A, 30, at(0));
        assert!(detector.load_score(A, 0.0, at(0)) > 1.0);
        assert!(detector.load_score(A, 0.0, at(1000)) < 0.1);
    }
}
