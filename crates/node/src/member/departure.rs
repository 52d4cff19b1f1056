//! Stopping in good order, so that no search fails and no write waits.
//!
//! A server that is leaving says so in its heartbeats, and takes no more writes. Its peers send
//! their batons elsewhere and tell their clients. It passes on its leads and finishes the writes
//! that it has taken, answering searches all the while. Last of all it gives its leases back.

use std::time::Duration;

use trellis_types::Moment;

use super::{Ending, Member};
use crate::{Error, Reply};

/// Clients ask for routes twice a second. One that had not heard might send a write just as the
/// connection closed, and could not tell what became of it.
const LINGER: Duration = Duration::from_millis(800);
/// After this long it goes, whatever is unfinished.
const LEAVE_WITHIN: Duration = Duration::from_secs(5);

impl Member {
    pub(super) fn leave_when_done(&mut self, is_handing_over: bool) {
        let Some(waited) = self.leaving_since.map(|since| self.cx.now - since) else { return };
        let others_stay = self.cx.roster.pulses().any(|(_, pulse)| !pulse.condition.leaving);
        let is_needed =
            is_handing_over || self.cx.partitions.has_requests() || others_stay && waited < LINGER;
        if !is_needed || waited >= LEAVE_WITHIN {
            self.ending = Some(Ending::Left);
        }
    }

    /// Gives up every lease, and ends every request.
    pub(super) fn close(&mut self) {
        if self.cx.metadata.has_removed(self.cx.me) {
            tracing::warn!(
                "this server has been drained and removed from its cluster, and is stopping; \
                 empty its data directory to have it join again"
            );
        }
        self.cx.groups.leave();
        for id in std::mem::take(&mut self.collections.open).into_keys() {
            self.cx.partitions.remove_collection(id);
        }
        self.fail_all_proposals();
        self.fail_drops(Moment::NEVER);
        self.fail_lookups(Moment::NEVER);
        for id in self.surveys.take_requests() {
            self.cx.reply(id, Reply::Failed(Error::not_a_member()));
        }
    }
}
