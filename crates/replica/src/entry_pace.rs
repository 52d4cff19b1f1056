//! Paces the log entries of all of a server's leaders together.
//!
//! An entry costs eight messages and a sync on three servers, whether it holds one command or fifty.
//! Leaders that wait for the same poll put more commands in each entry, and their entries share a
//! sync, and a packet to each peer at every step. An insert waits like this only twice, whereas it
//! waits for about fifteen turns. See journal/write-cost.md.

use std::time::Duration;

use trellis_types::Moment;

/// After a lull, this many waits are waived. That is as many entries as any write needs, so a lone
/// write is not delayed even if one server leads all of its partitions.
const CREDIT: u32 = 6;

#[derive(Default)]
pub(crate) struct EntryPace {
    /// The least mean time between the polls in which entries are proposed.
    pub spacing: Duration,
    /// The time of the last such poll.
    admitted_at: Option<Moment>,
    /// When the next would be due, had they all been evenly spaced.
    paced_until: Moment,
}

impl EntryPace {
    /// Counts an entry as proposed now, or says until when it must wait.
    pub fn admit(&mut self, now: Moment) -> Result<(), Moment> {
        if self.admitted_at == Some(now) {
            return Ok(());
        }
        let credit_until = now + self.spacing * CREDIT;
        // The spacing may have become shorter.
        self.paced_until = self.paced_until.clamp(now, credit_until + self.spacing);
        if self.paced_until > credit_until {
            return Err(now + (self.paced_until - credit_until));
        }
        self.paced_until += self.spacing;
        self.admitted_at = Some(now);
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
    fn a_burst_goes_at_once_and_a_stream_is_spaced_out_with_all_leaders_together() {
        let mut pace = EntryPace { spacing: Duration::from_millis(10), ..EntryPace::default() };
        let mut admitted = Vec::new();
        for ms in (0..35).chain(200..209) {
            let first = pace.admit(at(ms));
            assert_eq!(pace.admit(at(ms)), first, "a second leader fares alike");
            match first {
                Ok(()) => admitted.push(ms),
                Err(later) => assert_eq!(later, at(ms.next_multiple_of(10))),
            }
        }
        assert_eq!(admitted, Vec::from_iter((0..7).chain([10, 20, 30]).chain(200..207)));

        pace.spacing = Duration::ZERO;
        assert_eq!(pace.admit(at(209)), Ok(()));
    }
}
