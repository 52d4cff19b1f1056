//! Decides when a server's writes keep to the cluster's [`Beat`](trellis_node::Beat).
//!
//! The beat saves most of what writes cost the control thread, and makes each take about three beats. That
//! is a good trade while searches need the processors, and for a stream that comes at its own rate.
//! But it would starve clients that wait for one reply before they send again. So a steady stream is
//! paced on trial, and let go if it slackens. See journal/beat.md.
//!
//! A beat costs about the same however little it carries, so it is longer the busier the cluster is with
//! searches. See journal/long-beat.md.

use std::time::Duration;

use trellis_node::Beat;

/// How often [`Pacer::observe`] is to be called.
pub const WINDOW: Duration = Duration::from_millis(256);
/// Searches need the processors once they keep the search threads this busy.
const CROWDED_LOAD: f32 = 0.15;
/// The fewest writes a second, of those that a server sees, that are paced when it is crowded and
/// when it is not.
const LEAST_CROWDED_RATE: f32 = 20.0;
const LEAST_RATE: f32 = 300.0;
/// A stream has slackened if it falls to this share of its usual rate.
const SLACK_SHARE: f32 = 0.7;
/// For how many windows a stream must be steady before a trial. This doubles each time that it
/// slackens, at most [`MOST_SETBACKS`] times.
const STEADY_WINDOWS: u32 = 2;
const MOST_SETBACKS: u32 = 6;
/// Setbacks are forgotten after so many paced windows in a row.
const TRIAL_WINDOWS: u32 = 4;
/// The beat doubles at each of these mean loads of the cluster's servers.
const LOADS_TO_DOUBLE: [f32; 2] = [0.15, 0.3];
/// It does not double if a server would then see more writes than this in one beat. Searches would feel them as a
/// burst, and all the more if they have one thread, which probably shares its core.
const MOST_WRITES: f32 = 100.0;
const MOST_WRITES_BESIDE_ONE_THREAD: f32 = 75.0;
/// A beat that has doubled stays so until it misses either bound by this factor. So servers that go by about the
/// same figures keep the same beat.
const LEEWAY: f32 = 1.4;

#[derive(Default)]
pub struct Pacer {
    usual_rate: f32,
    steady_windows: u32,
    setbacks: u32,
}

/// The beat to keep after one of `last`, at this rate of writes and mean load, with so many search threads.
pub fn period_after(last: Duration, rate: f32, cluster_load: f32, threads: usize) -> Duration {
    let most_writes = if threads > 1 { MOST_WRITES } else { MOST_WRITES_BESIDE_ONE_THREAD };
    LOADS_TO_DOUBLE.into_iter().fold(Beat::SHORTEST, |period, least_load| {
        let leeway = if last >= 2 * period { LEEWAY } else { 1.0 };
        let doubles = cluster_load * leeway >= least_load
            && rate * (2 * period).as_secs_f32() <= most_writes * leeway;
        if doubles { 2 * period } else { period }
    })
}

impl Pacer {
    /// Takes the last window's writes a second, and the load from clients' searches. Returns whether
    /// to pace the next window.
    pub fn observe(&mut self, rate: f32, search_load: f32) -> bool {
        if rate < SLACK_SHARE * self.usual_rate {
            let setbacks = MOST_SETBACKS.min(self.setbacks + 1);
            *self = Self { setbacks, ..Self::default() };
        } else if rate < LEAST_RATE {
            *self = Self::default();
        } else {
            self.steady_windows = self.steady_windows.saturating_add(1);
            // A stream may have begun late in its first window, so the second replaces that.
            let weight = (self.steady_windows - 1).clamp(1, 8);
            self.usual_rate += (rate - self.usual_rate) / weight as f32;
        }
        if self.steady_windows >= (STEADY_WINDOWS << self.setbacks) + TRIAL_WINDOWS {
            self.setbacks = 0;
        }
        self.steady_windows >= STEADY_WINDOWS << self.setbacks
            || search_load >= CROWDED_LOAD && rate >= LEAST_CROWDED_RATE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 400 windows are paced, for clients whose rate depends on whether they are.
    fn paced_windows(pacer: &mut Pacer, [free, paced]: [f32; 2], search_load: f32) -> usize {
        let mut is_paced = false;
        let observe = |_: &_| {
            is_paced = pacer.observe(if is_paced { paced } else { free }, search_load);
            is_paced
        };
        (0..400).filter(observe).count()
    }

    #[test]
    fn a_stream_is_paced_unless_that_slows_it_and_the_processors_are_free() {
        let paced = |rates, load| paced_windows(&mut Pacer::default(), rates, load);
        assert_eq!(paced([2000.0, 1900.0], 0.0), 399);
        assert!(paced([2000.0, 500.0], 0.0) < 10);
        assert!(paced([400.0, 20.0], 0.0) < 10);
        assert_eq!(paced([2000.0, 500.0], 0.5), 400);
    }

    #[test]
    fn the_beat_lengthens_with_the_searches_unless_it_would_gather_too_many_writes() {
        let beats = |last: u32, rate, load| {
            period_after(Beat::SHORTEST * last, rate, load, 8).div_duration_f32(Beat::SHORTEST)
                as u32
        };
        assert_eq!([0.1, 0.2, 0.9].map(|load| beats(1, 1000.0, load)), [1, 2, 4]);
        let with_one_thread =
            [1400.0, 1600.0].map(|rate| period_after(Duration::ZERO, rate, 0.9, 1));
        assert_eq!(with_one_thread, [4 * Beat::SHORTEST, 2 * Beat::SHORTEST]);
        assert_eq!([2500.0, 9000.0].map(|rate| beats(1, rate, 0.9)), [2, 1]);
        assert_eq!(
            [beats(4, 2500.0, 0.25), beats(4, 3000.0, 0.9), beats(4, 100.0, 0.1)],
            [4, 2, 1]
        );
    }

    #[test]
    fn a_trickle_is_never_paced() {
        assert_eq!(paced_windows(&mut Pacer::default(), [100.0; 2], 0.0), 0);
        assert_eq!(paced_windows(&mut Pacer::default(), [4.0; 2], 1.0), 0);
    }

    #[test]
    fn a_stream_after_a_lull_is_not_judged_by_the_one_before() {
        let mut pacer = Pacer::default();
        paced_windows(&mut pacer, [2000.0, 500.0], 0.0);
        paced_windows(&mut pacer, [0.0; 2], 0.0);
        assert_eq!(paced_windows(&mut pacer, [500.0; 2], 0.0), 399);
    }
}
