//! When this server's leases on summaries end, by the other servers' clocks.
//!
//! A machine that is paused with its clock wakes with leases that look good. But every visit of a search
//! reads some other clocks, to confirm its read leases. A leader waits for `SUMMARY_LEASE` by any clock, so
//! a reading from before these ends confirms a lease on a summary too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_types::timing::{SUMMARY_LEASE, net_of_drift};
use trellis_types::{ClockReading, Moment};

use crate::member::MemberContext;

/// Searches use a lease for only this long. The other clocks are underestimated, so in its last moments
/// it could not be confirmed.
pub const USED_FOR: Duration = net_of_drift(SUMMARY_LEASE);

/// By the time of each recent request, in the order of the servers.
#[derive(Default)]
pub struct LeaseEnds(BTreeMap<Moment, Arc<[ClockReading]>>);

impl LeaseEnds {
    pub fn note_request(&mut self, cx: &MemberContext) {
        self.0.retain(|&asked, _| cx.now < asked + USED_FOR);
        self.0.entry(cx.now).or_insert_with(|| {
            let mut ends = Vec::from_iter(cx.groups.least_clocks(cx.now));
            ends.iter_mut().for_each(|end| end.at += SUMMARY_LEASE);
            ends.sort_unstable_by_key(|end| end.server);
            ends.into()
        });
    }

    /// The ends of a lease that was asked for at this time, unless it is known to be over.
    pub fn of(&self, asked: Moment) -> Option<&Arc<[ClockReading]>> {
        self.0.get(&asked)
    }
}
