//! The beat on which leaders propose their log entries, while a stream of writes is paced.
//!
//! An entry costs eight messages and a sync on three servers, whether it holds one command or fifty.
//! If all of a cluster's leaders propose at the same moment, their entries pass through each step
//! together, and share its packets, syncs and turns. What one beat's entries call for is ready for
//! the next, so an insert takes two beats. See journal/beat.md.

use std::time::Duration;

use trellis_types::Moment;

/// Evenly spaced moments. Servers whose beats differ only share less.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beat {
    pub period: Duration,
    /// What to add to this server's clock, so that the beats fall on multiples of `period`.
    pub offset: Duration,
}

impl Beat {
    /// The moments at which servers take their turns. An entry needs six to settle and be acked, which
    /// leaves two to spare before the next.
    pub fn turns(self) -> Self {
        Self { period: self.period / 8, ..self }
    }

    /// The first beat that is later than `now`.
    pub fn after(self, now: Moment) -> Moment {
        let past = (u128::from(now.as_nanos()) + self.offset.as_nanos()) % self.period.as_nanos();
        now + (self.period - Duration::from_nanos(past as u64))
    }
}

/// Lets a server's leaders propose in one poll of each beat.
#[derive(Default)]
pub(crate) struct EntryPace {
    pub beat: Option<Beat>,
    admitted_at: Moment,
}

impl EntryPace {
    /// The next beat, or `now` if there are none.
    pub fn beat_after(&self, now: Moment) -> Moment {
        self.beat.map_or(now, |beat| beat.after(now))
    }

    /// The next middle of a beat, or `now` if there are none. That is when entries commit, and so when
    /// most servers have a packet for most others.
    pub fn middle_after(&self, now: Moment) -> Moment {
        self.ahead_of_beat(2, now)
    }

    /// When to make the linking visits that wait now. The last quarter of a beat has the least other work.
    pub fn time_for_visits(&self, now: Moment) -> Moment {
        self.ahead_of_beat(4, now)
    }

    /// The next moment that is before a beat by its period over `divisor`.
    fn ahead_of_beat(&self, divisor: u32, now: Moment) -> Moment {
        let shifted = |beat: Beat| Beat { offset: beat.offset + beat.period / divisor, ..beat };
        self.beat.map_or(now, |beat| shifted(beat).after(now))
    }

    /// When a gateway should send new writes. In the first half of a beat they would only wait elsewhere.
    pub fn time_for_writes(&self, now: Moment) -> Moment {
        Some(self.middle_after(now)).filter(|&middle| middle < self.beat_after(now)).unwrap_or(now)
    }

    /// Whether the last beat's entries cannot have committed yet. What arrives then was meant for that beat.
    pub fn is_just_past(&self, now: Moment) -> bool {
        self.turn_after(now) < self.time_for_writes(now)
    }

    /// Counts an entry as proposed now, or says until when it must wait. One that `is_late` for its beat
    /// may also leave in the middle of it, so that a slow turn costs a write only half a beat.
    pub fn admit(&mut self, now: Moment, is_late: bool) -> Result<(), Moment> {
        let next = self.beat_after(self.admitted_at);
        if now == self.admitted_at || now >= next {
            self.admitted_at = now;
            return Ok(());
        }
        let middle = self.middle_after(self.admitted_at);
        match is_late && middle < next {
            true if now < middle => Err(middle),
            true => Ok(()),
            false => Err(next),
        }
    }

    /// The earliest time for the log's next sync. This server's own entries wait for those that other
    /// leaders have just sent it. They need their followers' syncs anyway, so that delays no commit.
    pub fn time_for_sync(&self) -> Moment {
        self.turn_after(self.admitted_at)
    }

    fn turn_after(&self, now: Moment) -> Moment {
        self.beat.map_or(now, |beat| beat.turns().after(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment::ZERO + Duration::from_millis(ms)
    }

    #[test]
    fn all_leaders_propose_once_in_a_beat_and_as_early_in_it_as_they_can() {
        let [period, offset] = [10, 1007].map(Duration::from_millis);
        let mut pace = EntryPace { beat: Some(Beat { period, offset }), ..EntryPace::default() };
        let mut admitted = Vec::new();
        for ms in (100..125).chain(208..215) {
            let first = pace.admit(at(ms), false);
            assert_eq!(pace.admit(at(ms), false), first, "a second leader fares alike");
            match first {
                Ok(()) => admitted.push(ms),
                Err(later) => assert_eq!(later, at((ms + 7).next_multiple_of(10) - 7)),
            }
        }
        assert_eq!(admitted, [100, 103, 113, 123, 208, 213]);

        pace.beat = None;
        assert_eq!(pace.admit(at(215), false), Ok(()));
    }

    #[test]
    fn late_steps_and_new_writes_leave_in_the_middle_of_a_beat() {
        let beat = Some(Beat { period: Duration::from_millis(10), offset: Duration::ZERO });
        let mut pace = EntryPace { beat, ..EntryPace::default() };
        let admitted = [100, 102, 104, 105].map(|ms| pace.admit(at(ms), true).is_ok());
        assert_eq!(
            [100, 103, 104, 109].map(|ms| pace.is_just_past(at(ms))),
            [true, true, false, false]
        );
        assert_eq!(admitted, [true, false, false, true]);
        let sent = [100, 104, 105, 109].map(|ms| pace.time_for_writes(at(ms)));
        assert_eq!(sent, [105, 105, 105, 109].map(at));
    }
}
