//! A member's part in upgrades: it keeps to the cluster's format version, stops if it cannot read
//! that, and finalizes a newer one when it leads the metadata.

use trellis_cluster::{Command, METADATA_GROUP};
use trellis_types::format::FormatVersion;

use super::{Ending, Member};

impl Member {
    /// Stops the server, and returns `true`, if the cluster has reached a format that is too new for
    /// it. That happens when it was rolled back while the cluster finalized.
    pub(super) fn stop_if_outdated(&mut self, format: FormatVersion) -> bool {
        let is_outdated = format > self.cx.config.server.build.newest_format();
        if is_outdated {
            self.ending = Some(Ending::Incompatible(format));
        }
        is_outdated
    }

    /// Every member keeps the time, so that a change of leader does not restart the wait.
    pub(super) fn finalize_when_due(&mut self) {
        let now = self.cx.now;
        let since =
            |next| self.upgradable.filter(|&(known, _)| known == next).unwrap_or((next, now));
        self.upgradable = self.cx.metadata.next_format().map(since);
        let Some((next, since)) = self.upgradable else { return };

        // A server that is down may be in the middle of a roll-back.
        let confirming = self.cx.roster.pulses().filter(|(_, pulse)| pulse.newest_format >= next);
        if confirming.count() == self.cx.metadata.servers.len()
            && now - since >= self.cx.config.finalize_after
            && !self.cx.metadata.is_format_held
            && self.cx.leads(METADATA_GROUP)
        {
            self.propose_unasked(Command::Finalize(next));
        }
    }
}
