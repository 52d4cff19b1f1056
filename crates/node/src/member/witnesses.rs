//! Which servers must confirm that a restarted server's disk is not old, before it takes part.
//!
//! With the cluster setting `require_witness`, every other server must. It is not enough to ask
//! those that share a partition with this one, because an old disk has an old list of them.
//!
//! An old disk may also be from before the setting was turned on, or before a server joined. So
//! every message says whether its sender has the setting. A restarted server that hears of it
//! first fetches metadata as new as the sender's, and goes by that.

use trellis_consensus::RequiredWitnesses;

use super::Member;
use crate::wire::Header;

impl Member {
    /// Must be called before the messages behind `header` are handled, since one may vouch for the disk.
    pub(super) fn hear_of_witness_setting(&mut self, header: &Header) {
        // The latest word of each peer counts, and not the highest version ever heard. A peer may
        // come back with an old disk itself, and then nobody may have that version.
        if header.requires_witness && !self.cx.groups.is_admitted() {
            self.witness_setting_versions.insert(header.from, header.metadata_version);
            self.require_witnesses();
        }
    }

    /// Tells Raft whom to wait for. It has no effect once the server takes part.
    pub(super) fn require_witnesses(&mut self) {
        let (cx, metadata) = (&self.cx, &self.cx.metadata);
        let others = metadata.servers.keys().copied().filter(|&server| server != cx.me);
        let required = RequiredWitnesses {
            servers: others.filter(|_| metadata.settings.require_witness).collect(),
            is_incomplete: self
                .witness_setting_versions
                .values()
                .any(|&of_peer| of_peer > metadata.version),
        };
        let excused = &self.cx.config.without_witnesses;
        let is_gone = |server| metadata.has_removed(server) || excused.contains(&server);
        self.cx.groups.require_witnesses(required, is_gone);
    }
}
