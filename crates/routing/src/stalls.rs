//! Notices, within a few milliseconds, that one server has stopped answering while others go on.
//!
//! A busy caller hears from each server every millisecond or two, so a silence shows long before any
//! request is overdue. Most stalls are a thread that has lost its core for a moment. So unlike an
//! ejection, a stall is over with the server's next message, and is not held against it.
//!
//! A silence is timed by a clock that runs only while messages keep arriving. A pause of the caller,
//! or of a host with all the servers on it, therefore stalls none of them.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_types::{Moment, ServerId};

/// A stall is this many times the usual wait for a server's next message, and at least `MIN_STALL`.
const USUAL_WAITS: u32 = 3;
const MIN_STALL: Duration = Duration::from_millis(4);
/// Fewer unanswered requests may just be costly ones.
const MIN_REQUESTS: u32 = 3;
/// A stall takes at least this many messages from other servers.
const MIN_MESSAGES: u32 = 4;
/// The usual wait is a running mean of about this many.
const WAITS_IN_MEAN: u32 = 32;

#[derive(Default)]
pub struct Stalls {
    silences: BTreeMap<ServerId, Silence>,
    clock: Duration,
    heard: Moment,
    usual_wait: Option<Duration>,
}

#[derive(Default)]
struct Silence {
    /// How many requests the server has been sent since it was heard, and the clock at the first.
    requests: u32,
    began: Duration,
    is_stall: bool,
}

impl Stalls {
    pub fn record_request(&mut self, server: ServerId) {
        let silence = self.silences.entry(server).or_default();
        if silence.requests == 0 {
            silence.began = self.clock;
        }
        silence.requests = silence.requests.saturating_add(1);
    }

    pub(crate) fn hear(&mut self, server: ServerId, now: Moment) {
        let gap = now - std::mem::replace(&mut self.heard, now);
        self.clock += gap.min(self.patience() / MIN_MESSAGES);
        let ended = self.silences.get_mut(&server).map(std::mem::take);
        if let Some(silence) = ended.filter(|silence| silence.requests > 0) {
            let wait = (self.clock - silence.began).min(2 * self.patience());
            let usual = self.usual_wait.unwrap_or(wait);
            self.usual_wait = Some((usual * (WAITS_IN_MEAN - 1) + wait) / WAITS_IN_MEAN);
        }
    }

    /// Decides whether a server has stalled, and returns whether that is news. No more than a third
    /// of the servers can, since the others have to do their work.
    pub fn review(&mut self, server: ServerId) -> bool {
        let is_news = self.silences.get(&server).is_some_and(|silence| {
            !silence.is_stall
                && silence.requests >= MIN_REQUESTS
                && self.clock - silence.began >= self.patience()
                && 3 * self.silences.values().filter(|it| it.is_stall).count() < self.silences.len()
        });
        if is_news {
            self.silences.entry(server).or_default().is_stall = true;
        }
        is_news
    }

    pub fn has(&self, server: ServerId) -> bool {
        self.silences.get(&server).is_some_and(|silence| silence.is_stall)
    }

    pub(crate) fn forget(&mut self, server: ServerId) {
        self.silences.remove(&server);
    }

    fn patience(&self) -> Duration {
        (USUAL_WAITS * self.usual_wait.unwrap_or_default()).max(MIN_STALL)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Asks six servers in each of these milliseconds. Returns the stalls that begin, with their times.
    fn run(
        stalls: &mut Stalls,
        span: Range<u64>,
        answers: impl Fn(u32, u64) -> bool,
    ) -> Vec<(u32, u64)> {
        let mut begun = Vec::new();
        for (ms, server) in span.flat_map(|ms| (0..6).map(move |server| (ms, server))) {
            if answers(server, ms) {
                stalls.hear(ServerId(server), Moment::ZERO + Duration::from_millis(ms));
            }
            stalls.record_request(ServerId(server));
            begun.extend(stalls.review(ServerId(server)).then_some((server, ms)));
        }
        begun
    }

    #[test]
    fn a_silence_amid_answers_is_a_stall_after_4_ms_and_until_the_next_answer() {
        let mut stalls = Stalls::default();
        assert_eq!(run(&mut stalls, 0..900, |server, ms| server != 2 || ms <= 100), [(2, 104)]);
        assert!(stalls.has(ServerId(2)));
        assert_eq!(run(&mut stalls, 900..901, |_, _| true), []);
        assert!(!stalls.has(ServerId(2)));
    }

    #[test]
    fn a_pause_of_all_stalls_none_though_they_wake_in_turn() {
        let answers = |server, ms| !(100..150 + u64::from(server / 2)).contains(&ms);
        assert_eq!(run(&mut Stalls::default(), 0..200, answers), []);
    }

    #[test]
    fn servers_that_all_answer_seldom_are_given_longer() {
        let mut stalls = Stalls::default();
        let in_turn = |server: u32, ms: u64| (ms + 3 * u64::from(server)).is_multiple_of(18);
        run(&mut stalls, 0..500, in_turn);
        assert_eq!(run(&mut stalls, 500..1000, in_turn), []);
        let begun = run(&mut stalls, 1000..1100, |server, ms| server != 4 && in_turn(server, ms));
        assert!(matches!(begun[..], [(4, _)]), "{begun:?}");
    }

    #[test]
    fn at_most_a_third_of_the_servers_stall() {
        let begun = run(&mut Stalls::default(), 0..200, |server, ms| server == 0 || ms < 100);
        assert_eq!(begun.len(), 2);
    }

    #[test]
    fn a_costly_request_or_two_are_no_stall() {
        let (mut stalls, costly) = (Stalls::default(), ServerId(9));
        (0..2).for_each(|_| stalls.record_request(costly));
        run(&mut stalls, 0..100, |_, _| true);
        assert!(!stalls.review(costly));
    }
}
