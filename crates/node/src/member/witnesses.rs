//! Which servers must confirm that a restarted server's disk is not old, before it takes part.
//!
//! With the cluster setting `require_witness`, every other server must. It is not enough to ask the
//! servers that share a partition with this one, because an old disk has an outdated list of them.
//!
//! An old disk may also be from before the setting was turned on, or before a server joined. So
//! every envelope says whether its sender has the setting. A restarted server that sees this first
//! fetches metadata as new as the sender's, and takes its list of witnesses from that.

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
    /// Notes whether a peer requires witnesses. This must be called before the messages that follow
    /// `header` are handled, since one of them may vouch for the disk.
    pub fn hear(&mut self, cx: &mut MemberContext, header: &Header) {
        // Each peer's latest version counts, and not the highest ever heard. A peer may itself come
        // back with an old disk, and then no server may have the higher version.
        if header.requires_witness && !cx.groups.is_admitted() {
            self.versions.insert(header.from, header.metadata_version);
            self.require(cx);
        }
    }

    /// Tells Raft which witnesses to wait for. This has no effect once the server has been
    /// admitted.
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
