//! Lets the servers of a large cluster read their heartbeats many at a time.
//!
//! Such a server gets some 300 a second, and waking for each costs more than handling it. So each server
//! ticks at one of a few *slots*, which are set by the date, and none reads until a slot's heartbeats have
//! all been sent. Dates that differ only share less. See journal/many-peers.md.

use std::time::Duration;

use trellis_node::Beat;
use trellis_types::timing::TICK;
use trellis_types::{Moment, ServerId};

/// With one slot, servers that share a host would all want its cores at once.
const SLOTS: u32 = 4;
/// How long a slot's heartbeats take to arrive.
const GATHER_FOR: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub struct TickSlots {
    /// What to add to this server's clock to get the date.
    pub offset: Duration,
}

impl TickSlots {
    pub fn ticks_of(self, server: ServerId) -> Beat {
        Beat { period: TICK, offset: self.offset + TICK / SLOTS * (server.0 % SLOTS) }
    }

    /// How long a thread that has just woken should wait before it reads.
    pub fn pause(self, now: Moment) -> Duration {
        let slots = Beat { period: TICK / SLOTS, offset: self.offset };
        (slots.after(now) - now + GATHER_FOR).saturating_sub(slots.period)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_heartbeats_of_200_servers_are_read_at_four_moments_and_other_messages_do_not_wait() {
        let slots = TickSlots { offset: Duration::from_micros(1_234_567) };
        let tick = |id| slots.ticks_of(ServerId(id)).after(Moment::ZERO);
        let arrivals = (0..200).map(|id| tick(id) + Duration::from_micros(15) * id);
        assert_eq!(BTreeSet::from_iter(arrivals.map(|at| at + slots.pause(at))).len(), 4);
        assert!((4..25).all(|ms| slots.pause(tick(0) + Duration::from_millis(ms)).is_zero()));
    }
}
