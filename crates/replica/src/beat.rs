//! The beat on which leaders propose their log entries, while a stream of writes is paced.
//!
//! An entry costs eight messages and a sync on three servers, whether it holds one command or fifty.
//! If all of a cluster's leaders propose at the same moment, their entries pass through each step
//! together, and share its packets, syncs and turns. What one beat's entries call for is ready for
//! the next, so an insert takes two beats. See journal/beat.md.
//!
//! In a long beat, all else that servers send each other for most writes leaves in one turn, the *exchange*.
//! See journal/one-exchange.md.

use std::time::Duration;

use trellis_types::Moment;
use trellis_types::timing::TICK;

/// Evenly spaced moments. Servers whose beats differ only share less.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beat {
    pub period: Duration,
    /// What to add to this server's clock, so that the beats fall on multiples of `period`.
    pub offset: Duration,
}

impl Beat {
    /// The shortest beat that is kept. An entry needs six turns to settle and be acked, which leaves two to
    /// spare. It divides a tick, as do twice and four times it, so that heartbeats can leave on a beat.
    pub const SHORTEST: Duration = TICK.checked_div(8).unwrap();

    /// The moments at which servers take their turns. A longer beat has more of them, and not longer ones.
    pub fn turns(self) -> Self {
        Self { period: self.period.min(Self::SHORTEST) / 8, ..self }
    }

    /// Whether it has turns to spare, so that most of what a write sends can wait for its exchange.
    pub fn is_long(self) -> bool {
        self.period >= 2 * Self::SHORTEST
    }

    /// The turn before each beat in which servers send what its entries should hold. Most then have a packet
    /// for most others, so whatever else can wait leaves with that.
    pub fn exchanges(self) -> Self {
        self.shifted(self.exchange_turn())
    }

    /// It leaves a directory the time to look up the ids that it is sent. A step that misses its beat gets an
    /// entry of its own, so a long beat leaves more.
    fn exchange_turn(self) -> i32 {
        -((self.period.as_nanos() / self.turns().period.as_nanos() / 4) as i32).max(4)
    }

    /// The first beat that is later than `now`.
    pub fn after(self, now: Moment) -> Moment {
        let past = (u128::from(now.as_nanos()) + self.offset.as_nanos()) % self.period.as_nanos();
        now + (self.period - Duration::from_nanos(past as u64))
    }

    /// The moments that are so many turns after each beat, or before it.
    fn shifted(self, turns: i32) -> Self {
        let span = self.turns().period * turns.unsigned_abs();
        Self { offset: self.offset + if turns < 0 { span } else { self.period - span }, ..self }
    }
}

/// The turn at which a beat's entries have committed.
const COMMITTED: i32 = 4;
/// The turn from which they have been acked, and there is little other work.
const ACKED: i32 = 6;
/// A long beat has the time to wait until this turn for those that are slow to settle.
const ALL_SETTLED: i32 = 8;

/// Lets a server's leaders propose in one poll of each beat.
#[derive(Default)]
pub(crate) struct EntryPace {
    pub beat: Option<Beat>,
    /// The period that this server would keep if it were paced, and so the one that leaders elsewhere probably keep.
    pub likely_period: Duration,
    admitted_at: Moment,
}

impl EntryPace {
    /// The next moment that is so many turns after a beat, or `now` if there are none.
    fn next(&self, turn: i32, now: Moment) -> Moment {
        self.beat.map_or(now, |beat| beat.shifted(turn).after(now))
    }

    fn exchange(&self) -> i32 {
        self.beat.map_or(0, Beat::exchange_turn)
    }

    fn if_in_this_beat(&self, turn: i32, now: Moment) -> Option<Moment> {
        Some(self.next(turn, now)).filter(|&moment| moment < self.next(0, now))
    }

    fn period(&self) -> Duration {
        self.beat.map_or(Duration::ZERO, |beat| beat.period)
    }

    fn is_long(&self) -> bool {
        self.beat.is_some_and(Beat::is_long)
    }

    /// How many times as long as on the shortest beat a write may take. A gateway must have that many times as many
    /// under way to keep its rate, or else the pacer would never see that a large batch is waiting.
    pub fn stretch(&self) -> usize {
        (self.period().max(self.likely_period).div_duration_f32(Beat::SHORTEST) as usize).max(1)
    }

    /// When to send a message that no client waits for.
    pub fn time_for_messages(&self, now: Moment) -> Moment {
        let exchange = self.next(self.exchange(), now);
        let is_under_way = self.next(self.exchange() + 1, now) < exchange;
        if is_under_way { now } else { exchange }
    }

    /// When to send a step that no entry can hold before the next beat anyway, or the ack that ends its write.
    pub fn time_for_plain_steps(&self, now: Moment) -> Moment {
        if self.is_long() { self.time_for_writes(now) } else { now }
    }

    /// When to answer a write that such an ack has shown to be saved: in the exchange, or else with the next
    /// entries. An earlier answer would take other acks with it, which would bring more answers.
    pub fn time_for_answers(&self, now: Moment) -> Moment {
        if self.is_long() { self.next(self.exchange(), now).min(self.next(0, now)) } else { now }
    }

    /// How long a step and its ack may wait in all: for the exchange, and for the entry between them.
    pub fn round_trip(&self) -> Duration {
        self.period() * if self.is_long() { 2 } else { 1 }
    }

    /// When to send a step of a write that keeps the short beat. In a long beat, all such leave together.
    pub fn time_for_hurried_steps(&self, now: Moment) -> Moment {
        self.if_in_this_beat(ALL_SETTLED, now).filter(|_| self.is_long()).unwrap_or(now)
    }

    /// The next of the short beats that a long one is made of.
    pub fn next_short_beat(&self, now: Moment) -> Option<Moment> {
        let beat = self.beat.filter(|_| self.is_long())?;
        Some(Beat { period: Beat::SHORTEST, ..beat }.after(now))
    }

    /// When to do work that no client waits for, such as linking. The middle of a long beat is its quietest part.
    pub fn time_for_background(&self, now: Moment) -> Moment {
        match self.beat.filter(|beat| beat.is_long()) {
            Some(beat) => Beat { offset: beat.offset + beat.period / 2, ..beat }.after(now),
            None => self.next(ACKED, now),
        }
    }

    /// The last such moment that is at most `span` from now, which must be a beat or more.
    pub fn time_for_background_within(&self, span: Duration, now: Moment) -> Moment {
        self.time_for_background(now + span.saturating_sub(self.period()))
    }

    /// When a gateway should send new writes. Before that they would only wait elsewhere.
    pub fn time_for_writes(&self, now: Moment) -> Moment {
        self.if_in_this_beat(self.exchange(), now).unwrap_or(now)
    }

    /// Whether the last beat's entries cannot have committed yet. What arrives then was meant for that beat.
    pub fn is_just_past(&self, now: Moment) -> bool {
        self.if_in_this_beat(COMMITTED - 1, now).is_some()
    }

    /// Counts an entry as proposed now, or says until when it must wait. One that `is_late` for its beat
    /// may also leave once that beat's have committed, so that a slow turn costs a write only a few more.
    pub fn admit(&mut self, now: Moment, is_late: bool) -> Result<(), Moment> {
        let next = self.next(0, self.admitted_at);
        if now == self.admitted_at || now >= next {
            self.admitted_at = now;
            return Ok(());
        }
        let committed = self.next(COMMITTED, self.admitted_at);
        match is_late && committed < next {
            true if now < committed => Err(committed),
            true => Ok(()),
            false => Err(next),
        }
    }

    /// The earliest time for the log's next sync. This server's own entries wait for those that other
    /// leaders have just sent it. They need their followers' syncs anyway, so that delays no commit.
    pub fn time_for_sync(&self) -> Moment {
        self.beat.map_or(self.admitted_at, |beat| beat.turns().after(self.admitted_at))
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

    #[test]
    fn a_long_beat_sends_in_its_exchange_what_a_short_one_sends_at_once() {
        let turn = |number: u32| Moment::ZERO + Beat::SHORTEST / 8 * number;
        let sent = |beats: u32, time_for: fn(&EntryPace, Moment) -> Moment| {
            let beat = Some(Beat { period: Beat::SHORTEST * beats, offset: Duration::ZERO });
            let pace = EntryPace { beat, ..EntryPace::default() };
            [3, 5, 9, 24, 29].map(|now| time_for(&pace, turn(now)))
        };
        let at_once = [3, 5, 9, 24, 29].map(turn);
        assert_eq!(sent(1, EntryPace::time_for_plain_steps), at_once);
        assert_eq!(sent(1, EntryPace::time_for_hurried_steps), at_once);
        assert_eq!(sent(1, EntryPace::time_for_answers), at_once);
        assert_eq!(sent(1, EntryPace::time_for_messages), [4, 12, 12, 28, 36].map(turn));
        assert_eq!(sent(4, EntryPace::time_for_plain_steps), [24, 24, 24, 24, 29].map(turn));
        assert_eq!(sent(4, EntryPace::time_for_hurried_steps), [8, 8, 9, 24, 29].map(turn));
        assert_eq!(sent(4, EntryPace::time_for_answers), [24, 24, 24, 32, 32].map(turn));
        assert_eq!(sent(4, EntryPace::time_for_messages), [24, 24, 24, 24, 56].map(turn));
        assert_eq!(sent(4, EntryPace::time_for_writes), [24, 24, 24, 24, 29].map(turn));
        assert_eq!(sent(4, EntryPace::time_for_background), [16, 16, 16, 48, 48].map(turn));
    }
}
