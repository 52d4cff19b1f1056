//! What a client believes about one server: how busy it is, and whether to avoid it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// So many overdue searches in a row mean a slow server, not bad luck.
const MAX_STRIKES: u32 = 8;
const MIN_PENALTY: Duration = Duration::from_millis(25);
const MAX_PENALTY: Duration = Duration::from_millis(1600);
/// A server that behaves for this long after its acquittal starts again from the shortest penalty.
/// Every busy host stalls now and then, and shunning it for long would only crowd the others.
const FORGIVEN_AFTER: Duration = Duration::from_millis(500);
/// A server counts as late for this long after a search was overdue there.
const LATE_FOR: Duration = Duration::from_millis(100);
/// A server counts as answering for this long after its last answer.
const ANSWERING_FOR: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Health {
    suspect: AtomicBool,
    /// The other servers have stopped hearing from it, so its leases are running out.
    reported_down: AtomicBool,
    strikes: AtomicU32,
    /// The bits of an `f32`.
    load: AtomicU32,
    /// The backlog that came with its last answers, and when.
    backlog: Mutex<Option<(u32, Instant)>>,
    last_overdue: Mutex<Option<Instant>>,
    /// When it was last acquitted, and what its penalty had been.
    last_acquittal: Mutex<Option<(Instant, Duration)>>,
}

impl Health {
    /// The server's load from 0 to 1, or `None` if it should be avoided.
    pub fn load(&self) -> Option<f32> {
        let avoided = self.suspect.load(Relaxed) || self.reported_down.load(Relaxed);
        (!avoided).then(|| f32::from_bits(self.load.load(Relaxed)))
    }

    /// Its load, raised by its backlog.
    pub fn strain(&self, now: Instant) -> Option<f32> {
        let (backlog, heard) = self.backlog.lock().unwrap_or((0, now));
        Some(trellis_routing::strain(self.load()?, backlog, now - heard))
    }

    pub fn set_backlog(&self, backlog: u32, now: Instant) {
        *self.backlog.lock() = Some((backlog, now));
    }

    pub fn set_load(&self, load: f32) {
        self.load.store(load.to_bits(), Relaxed);
    }

    /// Takes in what another server says of this one.
    pub fn hear_report(&self, load: Option<f32>) {
        self.reported_down.store(load.is_none(), Relaxed);
        self.set_load(load.unwrap_or_default());
    }

    pub fn is_reported_down(&self) -> bool {
        self.reported_down.load(Relaxed)
    }

    pub fn answered_in_time(&self) {
        self.strikes.store(0, Relaxed);
    }

    pub fn note_overdue(&self, now: Instant) {
        *self.last_overdue.lock() = Some(now);
    }

    pub fn is_late(&self, now: Instant) -> bool {
        self.last_overdue.lock().is_some_and(|at| now - at < LATE_FOR)
    }

    pub fn is_answering(&self, now: Instant) -> bool {
        self.backlog.lock().is_some_and(|(_, heard)| now - heard < ANSWERING_FOR)
    }

    /// Counts an overdue search, and says whether that is one too many.
    pub fn strike(&self) -> bool {
        self.strikes.fetch_add(1, Relaxed) + 1 >= MAX_STRIKES
    }

    /// Starts avoiding the server. Returns how long to wait before probing it, or `None` if it was
    /// already a suspect. The wait doubles with each relapse, because a slow server passes probes.
    pub fn suspect(&self, now: Instant) -> Option<Duration> {
        if self.suspect.swap(true, Relaxed) {
            return None;
        }
        Some(match *self.last_acquittal.lock() {
            Some((at, penalty)) if now < at + FORGIVEN_AFTER => (penalty * 2).min(MAX_PENALTY),
            _ => MIN_PENALTY,
        })
    }

    pub fn acquit(&self, penalty: Duration, now: Instant) {
        *self.last_acquittal.lock() = Some((now, penalty));
        self.strikes.store(0, Relaxed);
        self.suspect.store(false, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_penalty_doubles_with_each_relapse_and_is_forgiven_in_time() {
        let (health, mut now) = (Health::default(), Instant::now());
        let penalty_after = |behaved_ms| {
            now += Duration::from_millis(behaved_ms);
            let penalty = health.suspect(now).unwrap();
            now += penalty;
            health.acquit(penalty, now);
            penalty.as_millis()
        };
        let penalties = [0, 20, 20, 20, 20, 20, 20, 20, 600].map(penalty_after);
        assert_eq!(penalties, [25, 50, 100, 200, 400, 800, 1600, 1600, 25]);
    }

    #[test]
    fn a_backlog_outweighs_any_load_at_first_and_then_fades() {
        let (health, now) = (Health::default(), Instant::now());
        health.set_backlog(30, now);
        assert!(health.strain(now) > Some(1.0));
        assert!(health.strain(now + Duration::from_secs(1)) < Some(0.1));
    }

    #[test]
    fn a_timely_answer_wipes_out_earlier_strikes() {
        let health = Health::default();
        assert!((1..MAX_STRIKES).all(|_| !health.strike()));
        health.answered_in_time();
        assert!((1..MAX_STRIKES).all(|_| !health.strike()));
        assert!(health.strike());
    }
}
