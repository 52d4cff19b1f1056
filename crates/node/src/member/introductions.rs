//! Which servers are known to have saved the metadata since the last server joined. See
//! [`trellis_cluster::stale`].

use std::collections::BTreeSet;

use trellis_cluster::Metadata;
use trellis_cluster::planner::ClusterHealth;
use trellis_types::ServerId;

use super::MemberContext;
use crate::wire::{Condition, Header};

pub struct Introductions {
    /// The first version seen here that lists every present server.
    since_version: u64,
    informed: BTreeSet<ServerId>,
}

impl Introductions {
    pub fn new(me: ServerId, metadata: &Metadata) -> Self {
        Self { since_version: metadata.version, informed: BTreeSet::from([me]) }
    }

    pub fn have_reached(&self, server: ServerId) -> bool {
        self.informed.contains(&server)
    }
}

/// Begins again if the metadata in use has a server that the `former` lacked.
pub fn follow_metadata(cx: &mut MemberContext, former: &Metadata) {
    if cx.metadata.servers.keys().any(|server| !former.servers.contains_key(server)) {
        cx.introductions = Introductions::new(cx.me, &cx.metadata);
    }
}

/// A server uses a version only once it has saved it, unless its disk is full. It then says what it has saved.
pub fn hear(cx: &mut MemberContext, header: &Header) {
    let has_saved_all =
        |of: &Condition| of.last_saved_server.as_ref() >= cx.metadata.servers.keys().next_back();
    if cx.metadata.may_have_stale_servers()
        && header.metadata_version >= cx.introductions.since_version
        && (cx.has_room(header.from)
            || cx.liveness.condition(header.from).is_some_and(has_saved_all))
    {
        cx.introductions.informed.insert(header.from);
    }
}
