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
    /// The time between beats, which is zero if there are none.
    pub fn period(&self) -> Duration {
        self.beat.map_or(Duration::ZERO, |beat| beat.period)
    }

    /// Counts an entry as proposed now, or says until when it must wait.
    pub fn admit(&mut self, now: Moment) -> Result<(), Moment> {
        match self.beat.map(|beat| beat.after(self.admitted_at)) {
            Some(next) if self.admitted_at < now && now < next => return Err(next),
            _ => self.admitted_at = now,
        }
        Ok(())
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
            let first = pace.admit(at(ms));
            assert_eq!(pace.admit(at(ms)), first, "a second leader fares alike");
            match first {
                Ok(()) => admitted.push(ms),
                Err(later) => assert_eq!(later, at((ms + 7).next_multiple_of(10) - 7)),
            }
        }
        assert_eq!(admitted, [100, 103, 113, 123, 208, 213]);

        pace.beat = None;
        assert_eq!(pace.admit(at(215)), Ok(()));
    }
}
