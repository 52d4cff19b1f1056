//! How long each server has lately taken over a client's searches, which says whether a hedge could do better.
//!
//! After a stall of the whole cluster every search is late, until the backlog has drained. Hedges would then
//! use up the spare CPU that drains it. A server is compared with the others, so one that is slow by itself has
//! no excuse. See journal/recovery-from-stalls.md.

use std::collections::BTreeMap;

use trellis_types::ServerId;

/// The weight of each new search in a server's mean. A backlog forms within a few milliseconds.
const WEIGHT: f32 = 1.0 / 8.0;
/// A wait is unusual once it is this many times what another server would take.
const UNUSUAL: f32 = 1.75;

/// All times are shares of each search's deadline, so that costly searches with long ones excuse no others.
#[derive(Default)]
pub struct Paces(BTreeMap<ServerId, f32>);

impl Paces {
    pub fn record(&mut self, server: ServerId, took: f32) {
        let mean = self.0.entry(server).or_default();
        *mean += WEIGHT * (took - *mean);
    }

    /// Whether most of the other servers take nearly as long as a search has `waited` for this one.
    pub fn is_usual(&self, server: ServerId, waited: f32) -> bool {
        let others = self.0.iter().filter(|(other, _)| **other != server);
        let as_slow = others.clone().filter(|(_, mean)| waited < UNUSUAL * **mean);
        2 * as_slow.count() > others.count()
    }

    pub(crate) fn forget(&mut self, server: ServerId) {
        self.0.remove(&server);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_usual_only_while_most_other_servers_are_slow_too() {
        let mut paces = Paces::default();
        let mut usual_after = |took: [f32; 3]| {
            for (server, took) in (0..3).map(ServerId).zip(took) {
                (0..20).for_each(|_| paces.record(server, took));
            }
            [0, 1, 2].map(|server| paces.is_usual(ServerId(server), 0.4))
        };
        assert_eq!(usual_after([0.9, 0.1, 0.1]), [false; 3]);
        assert_eq!(usual_after([0.3, 0.3, 0.3]), [true; 3]);
        assert_eq!(usual_after([0.3, 0.3, 0.1]), [false, false, true]);
        assert_eq!(usual_after([0.1, 0.1, 0.1]), [false; 3]);
    }
}
