//! Load shedding: what a search thread refuses when it has more work than it can finish in time.
//!
//! A burst, or a pause of the machine, is ridden out, because a late answer is better than none. So
//! a new search is normally shed only if its wait is over twice the time that it has left. A search
//! that is under way is never shed for its wait.
//!
//! A thread whose queue stays long is overloaded. It then sheds enough to keep the queue short, so
//! that the searches it admits finish in good time. It refuses them as they arrive, by the length of the
//! queue, which costs next to nothing and lets their clients go elsewhere in time.
//!
//! All of this is decided for each API key by itself, from the waits of its own searches.

use std::time::Duration;

use trellis_types::Moment;

const PERIOD: Duration = Duration::from_millis(250);
/// A period counts as overloaded if most waits in it were unaffordable, or this share was shed.
const OVERLOADED_SHARE: f32 = 0.01;
/// After this many overloaded periods in a row, every search with an unaffordable wait is shed.
const PERIODS_TO_SHORTEN: u32 = 2;
/// Even an overloaded thread lets so many searches queue, however few it has lately served.
const SHORT_QUEUE: usize = 16;
/// This many admitted searches are added to each period's count, to damp the share that was shed.
const IMAGINED_SEARCHES: f32 = 100.0;

/// The longest that a search should wait in its first queue. It is only a part of the time left,
/// because the search will wait in several queues, though in the later ones it goes first.
pub fn affordable_wait(time_left: Duration) -> Duration {
    time_left / 2
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Shedder {
    period_ends: Moment,
    /// The searches that have ended in this period, and how many of them were shed.
    searches: u32,
    shed: u32,
    /// The unaffordable waits in this period, less the affordable ones.
    long_waits: i64,
    /// How many were not shed in the last period, and how many periods in a row have been overloaded.
    served: u32,
    streak: u32,
}

impl Shedder {
    /// Whether to begin a search that would wait for `wait` in the queues for the processor and the
    /// disk.
    pub(crate) fn admits(&mut self, wait: Duration, time_left: Duration, now: Moment) -> bool {
        let is_affordable = wait <= affordable_wait(time_left);
        self.long_waits += if is_affordable { -1 } else { 1 };
        is_affordable || !self.is_overloaded(now) && wait <= 2 * time_left
    }

    /// Whether a search may join a queue of so many.
    pub(crate) fn lets_in(&self, queued: usize, time_left: Duration, now: Moment) -> bool {
        queued < SHORT_QUEUE || !self.is_overloaded(now) || {
            let wait = PERIOD * queued as u32 / self.served.max(1);
            wait <= affordable_wait(time_left.saturating_sub(wait))
        }
    }

    pub(crate) fn is_overloaded(&self, now: Moment) -> bool {
        self.streak(now) >= PERIODS_TO_SHORTEN
    }

    /// Counts a client's search that has ended.
    pub(crate) fn record(&mut self, was_shed: bool, now: Moment) {
        if now >= self.period_ends {
            let share = self.shed as f32 / (self.searches as f32 + IMAGINED_SEARCHES);
            let was_overloaded = self.long_waits > 0 || share > OVERLOADED_SHARE;
            let streak = if was_overloaded { self.streak(now) + 1 } else { 0 };
            let served = self.searches - self.shed;
            *self = Self { period_ends: now + PERIOD, served, streak, ..Self::default() };
        }
        self.searches += 1;
        self.shed += u32::from(was_shed);
    }

    /// How many periods in a row have been overloaded. A whole period with no search resets the
    /// count.
    fn streak(&self, now: Moment) -> u32 {
        if now < self.period_ends + PERIOD { self.streak } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: (u32, u32) = (1000, 0);
    const OVERLOADED: (u32, u32) = (1000, 500);

    /// A shedder at the end of some periods, each with so many searches and so many of them shed.
    fn after(periods: &[(u32, u32)]) -> (Shedder, Moment) {
        let (mut shedder, mut now) = (Shedder::default(), Moment::ZERO);
        for &(searches, shed) in periods {
            (0..searches).for_each(|search| shedder.record(search < shed, now));
            now += PERIOD;
        }
        shedder.record(false, now);
        (shedder, now)
    }

    #[test]
    fn an_overload_ends_when_searches_stop_coming() {
        let (shedder, now) = after(&[OVERLOADED; 8]);
        assert!(shedder.is_overloaded(now + PERIOD));
        assert!(!shedder.is_overloaded(now + 2 * PERIOD));
    }

    #[test]
    fn an_overloaded_thread_queues_only_what_it_can_begin_in_good_time() {
        let longest_queue = |periods: &[_], ms| {
            let ((shedder, now), time_left) = (after(periods), Duration::from_millis(ms));
            (0..9999).find(|&queued| !shedder.lets_in(queued, time_left, now))
        };
        assert_eq!([40, 400].map(|ms| longest_queue(&[OVERLOADED; 2], ms)), [Some(27), Some(267)]);
        assert_eq!(longest_queue(&[(1000, 1000); 2], 40), Some(SHORT_QUEUE), "it has stalled");
        assert_eq!(longest_queue(&[CALM, OVERLOADED], 40), None);
    }

    #[test]
    fn a_burst_is_ridden_out_but_a_standing_queue_is_cut_short() {
        let admitted = |periods: &[_]| {
            let ((mut shedder, now), ms) = (after(periods), Duration::from_millis);
            [5, 25, 35].map(|wait| shedder.admits(ms(wait), ms(45 - wait), now))
        };
        assert_eq!(admitted(&[CALM, OVERLOADED]), [true, true, false]);
        assert_eq!(admitted(&[(1000, 5); 8]), [true, true, false], "a pause in every period");
        assert_eq!(admitted(&[OVERLOADED; 2]), [true, false, false]);
        assert_eq!(admitted(&[OVERLOADED, OVERLOADED, CALM]), [true, true, false], "it is over");
    }

    #[test]
    fn a_burst_is_shed_only_beyond_twice_the_time_that_is_left() {
        let ((mut shedder, now), ms) = (after(&[CALM]), Duration::from_millis);
        assert_eq!(
            [30, 31].map(|wait| shedder.admits(ms(wait), ms(45 - wait), now)),
            [true, false]
        );
    }

    #[test]
    fn a_standing_queue_is_an_overload_even_if_nothing_has_been_shed() {
        let admitted_at_last = |long_waits_in_ten| {
            let (mut shedder, ms) = (Shedder::default(), Duration::from_millis);
            for at in 0..1000 {
                let wait = if at % 10 < long_waits_in_ten { 20 } else { 1 };
                shedder.admits(ms(wait), ms(25), Moment::ZERO + ms(at));
                shedder.record(false, Moment::ZERO + ms(at));
            }
            shedder.admits(ms(20), ms(25), Moment::ZERO + ms(1000))
        };
        assert_eq!([4, 6].map(admitted_at_last), [true, false]);
    }
}
