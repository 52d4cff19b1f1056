//! Tells when a search began by this server's clock, from a reading of its coordinator's.
//!
//! A coordinator that is paused with its clock takes its searches to be younger than they are. But
//! heartbeats say what its clock read when an earlier one from here arrived. Whatever it reads later
//! happened after that heartbeat was sent, and a pause in between only makes a search seem older.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::RwLock;
use trellis_types::{ClockReading, Moment, ServerId};

/// How many trips are kept for each peer. At one for each tick, that is a minute.
const KEPT_TRIPS: usize = 600;
/// How many trips an estimate uses. One that was delayed would make a search seem older.
const USED_TRIPS: usize = 4;

/// The control thread adds to this, and all search threads read it.
#[derive(Default)]
pub struct PeerClocks(RwLock<BTreeMap<ServerId, PeerClock>>);

#[derive(Default)]
struct PeerClock {
    boot: u64,
    /// Oldest first.
    trips: VecDeque<Trip>,
}

/// A heartbeat's way from this server to a peer.
struct Trip {
    /// By this server's clock.
    sent: Moment,
    /// By the peer's clock.
    arrived: Moment,
}

impl PeerClocks {
    /// Records when a heartbeat was sent, and what its receiver's clock read when it arrived.
    pub fn record_trip(&self, sent: Moment, arrived: ClockReading) {
        let mut clocks = self.0.write();
        let PeerClock { boot, trips } = clocks.entry(arrived.server).or_default();
        if std::mem::replace(boot, arrived.boot) != arrived.boot {
            trips.clear();
        }
        if trips.back().is_none_or(|last| last.arrived < arrived.at) {
            if trips.len() == KEPT_TRIPS {
                trips.pop_front();
            }
            trips.push_back(Trip { sent, arrived: arrived.at });
        }
    }

    pub fn retain(&self, is_peer: impl Fn(ServerId) -> bool) {
        self.0.write().retain(|&server, _| is_peer(server));
    }

    /// The earliest that a peer can have taken this reading, by this server's clock and apart from
    /// drift. Returns `None` if no earlier trip is known.
    pub(crate) fn earliest(&self, reading: &ClockReading) -> Option<Moment> {
        let clocks = self.0.read();
        let trips = &clocks.get(&reading.server).filter(|clock| clock.boot == reading.boot)?.trips;
        let earlier = trips.range(..trips.partition_point(|trip| trip.arrived < reading.at));
        earlier.rev().take(USED_TRIPS).map(|trip| trip.sent + (reading.at - trip.arrived)).max()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(ms: u64) -> Moment {
        Moment::ZERO + Duration::from_millis(ms)
    }

    fn reading(boot: u64, ms: u64) -> ClockReading {
        ClockReading { server: ServerId(1), boot, at: at(ms) }
    }

    /// Each trip is when it began here and when it ended there.
    fn after(trips: &[(u64, u64)]) -> PeerClocks {
        let clocks = PeerClocks::default();
        trips.iter().for_each(|&(sent, arrived)| clocks.record_trip(at(sent), reading(7, arrived)));
        clocks
    }

    #[test]
    fn neither_silence_nor_a_late_heartbeat_makes_a_reading_seem_older() {
        let clocks = after(&[(0, 5000), (100, 5100), (200, 6100)]);
        assert_eq!(clocks.earliest(&reading(7, 9000)), Some(at(4000)));
    }

    #[test]
    fn a_reading_from_before_a_pause_is_not_dated_by_a_trip_from_after_it() {
        let clocks = after(&[(0, 5000), (4050, 5050), (4150, 5150)]);
        assert_eq!(clocks.earliest(&reading(7, 5050)), Some(at(50)));
        assert_eq!(clocks.earliest(&reading(7, 5060)), Some(at(4060)));
    }

    #[test]
    fn trips_say_nothing_of_another_boot() {
        let clocks = after(&[(0, 5000)]);
        assert_eq!(clocks.earliest(&reading(8, 6000)), None);
        clocks.record_trip(at(100), reading(8, 10));
        assert_eq!(clocks.earliest(&reading(8, 6000)), Some(at(6090)));
    }
}
