//! Stopping in good order, so that no search fails and no write waits.
//!
//! A server that is leaving says so in its heartbeats, and takes no more writes. Its peers send
//! their batons elsewhere and tell their clients. It transfers its leaderships and finishes the
//! writes that it has taken, and goes on answering searches meanwhile. Last of all it gives its
//! leases back.

use std::time::Duration;

use trellis_types::Moment;
use trellis_types::timing::{ROUTES_PERIOD, ticks};

use super::MemberContext;

/// How long a leaving server stays at least, so that every client has refreshed its routes. A
/// client that had not might send a write just as the connection closed, and could not learn its
/// outcome.
const LINGER: Duration = ROUTES_PERIOD.saturating_add(ticks(3));
/// After this long the server stops, whatever is unfinished.
const LEAVE_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Departure {
    since: Option<Moment>,
}

impl Departure {
    pub fn begin(&mut self, cx: &mut MemberContext) {
        self.since.get_or_insert(cx.now);
        cx.is_stale = true;
    }

    pub fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    /// Whether the server is leaving, and may go now.
    pub fn is_over(&self, cx: &MemberContext, is_handing_over: bool) -> bool {
        let Some(waited) = self.since.map(|since| cx.now - since) else { return false };
        let others_stay =
            cx.liveness.heartbeats().any(|(_, heartbeat)| !heartbeat.condition.leaving);
        let is_needed =
            is_handing_over || cx.partitions.has_requests() || others_stay && waited < LINGER;
        !is_needed || waited >= LEAVE_WITHIN
    }
}
