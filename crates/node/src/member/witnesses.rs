//! Which servers must confirm that a restarted server's disk is not old, before it takes part.
//!
//! With the cluster setting `require_witness`, every other server must. It is not enough to ask
//! those that share a partition with this one, because an old disk has an old list of them.
//!
//! An old disk may also be from before the setting was turned on, or before a server joined. So
//! every message says whether its sender has the setting. A restarted server that hears of it
//! first fetches metadata as new as the sender's, and goes by that.

use std::collections::BTreeMap;

use trellis_consensus::RequiredWitnesses;
use trellis_types::ServerId;

use super::MemberContext;
use crate::wire::Header;

#[derive(Default)]
pub struct Witnesses {
    /// The version of the metadata at each peer that has `require_witness` set.
    versions: BTreeMap<ServerId, u64>,
}

impl Witnesses {
    /// Must be called before the messages behind `header` are handled, since one may vouch for the disk.
    pub fn hear(&mut self, cx: &mut MemberContext, header: &Header) {
        // The latest word of each peer counts, and not the highest version ever heard. A peer may
        // come back with an old disk itself, and then nobody may have that version.
        if header.requires_witness && !cx.groups.is_admitted() {
            self.versions.insert(header.from, header.metadata_version);
            self.require(cx);
        }
    }

    /// Tells Raft whom to wait for. It has no effect once the server takes part.
    pub fn require(&self, cx: &mut MemberContext) {
        let MemberContext { me, metadata, config, groups, .. } = cx;
        let others = metadata.servers.keys().copied().filter(|server| server != me);
        let required = RequiredWitnesses {
            servers: others.filter(|_| metadata.settings.require_witness).collect(),
            is_incomplete: self.versions.values().any(|&of_peer| of_peer > metadata.version),
        };
        let is_gone =
            |server| metadata.has_removed(server) || config.without_witnesses.contains(&server);
        groups.require_witnesses(required, is_gone);
    }
}
