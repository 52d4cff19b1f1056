//! Notices that a thread which reads clients' sockets has been paused, so that no write from that time is made.
//!
//! A request waits in its socket while its server is stopped, swapped out or starved. Its sender may give up
//! meanwhile, send it elsewhere, and go on to delete the point. Nothing in the request says how old it is. So a
//! write is refused if its thread has paused since it began, or so shortly before that it may be from the backlog.
//! See journal/bug-351-writes-that-aged-in-a-socket.md.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use trellis_types::Moment;
use trellis_types::timing::LEASE;

use super::clock::now;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A look that is this late shows a pause. After a shorter one the server still has its leases.
const SHORTEST_PAUSE: Duration = LEASE;
/// How many punctual looks the backlog is given. They are counted, since a starved thread reads little in a second.
const LOOKS_FOR_BACKLOG: u32 = 3;

thread_local! {
    static WATCH: Arc<Mutex<Watch>> = Arc::default();
}

#[derive(Default)]
struct Watch {
    /// Absent on a thread that is not watched.
    looked_at: Option<Moment>,
    pauses: u64,
    looks_left_for_backlog: u32,
}

impl Watch {
    fn look(&mut self, now: Moment) {
        self.looks_left_for_backlog = self.looks_left_for_backlog.saturating_sub(1);
        if self.is_overdue(now) {
            self.pauses += 1;
            self.looks_left_for_backlog = LOOKS_FOR_BACKLOG;
        }
        self.looked_at = Some(now);
    }

    fn is_overdue(&self, now: Moment) -> bool {
        self.looked_at.is_some_and(|last| now >= last + LOOK_EVERY + SHORTEST_PAUSE)
    }

    /// The number of pauses so far, unless what is read now may be from the time of one.
    fn calm_period(&self, now: Moment) -> Option<u64> {
        (!self.is_overdue(now) && self.looks_left_for_backlog == 0).then_some(self.pauses)
    }
}

/// Watches the thread that runs this, for ever.
pub async fn keep_watch() {
    loop {
        WATCH.with(|watch| watch.lock().look(now()));
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// The earliest that a request can have arrived, also in relation to its thread's pauses.
#[derive(Clone)]
pub struct Arrival {
    since: Moment,
    watch: Arc<Mutex<Watch>>,
    period: Option<u64>,
}

impl Arrival {
    pub fn since(since: Moment) -> Self {
        let watch = WATCH.with(Arc::clone);
        let period = watch.lock().calm_period(since);
        Self { since, watch, period }
    }

    /// Whether a request that is only seen now may have waited through a pause, or for as long as one.
    pub fn is_late(&self, now: Moment) -> bool {
        now - self.since > SHORTEST_PAUSE || self.may_be_stale(now)
    }

    /// Whether the request may have waited through a pause. Any thread may ask.
    pub fn may_be_stale(&self, now: Moment) -> bool {
        self.period.is_none() || self.period != self.watch.lock().calm_period(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_stale_if_it_is_read_before_a_pause_or_with_the_backlog() {
        let (watch, mut now) = (Arc::<Mutex<Watch>>::default(), Moment::ZERO);
        let read = |now| Arrival {
            since: now,
            watch: watch.clone(),
            period: watch.lock().calm_period(now),
        };
        watch.lock().look(now);
        let before = read(now);
        now += SHORTEST_PAUSE;
        watch.lock().look(now);
        assert!(!before.may_be_stale(now));

        now += LOOK_EVERY + SHORTEST_PAUSE;
        assert!(before.may_be_stale(now), "the thread has yet to look");
        let mut stale = vec![before];
        for _ in 0..=LOOKS_FOR_BACKLOG {
            stale.push(read(now));
            watch.lock().look(now);
            now += LOOK_EVERY;
        }
        assert!(stale.iter().all(|request| request.may_be_stale(now)));
        assert!(!read(now).may_be_stale(now));
    }
}
