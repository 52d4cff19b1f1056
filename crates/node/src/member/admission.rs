//! A member's dealings with servers that are not in its cluster, or do not know that they are.

use std::time::Duration;

use trellis_cluster::{Metadata, MetadataCommand, ServerMetadata};
use trellis_types::Moment;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::MemberContext;
use super::changes::MetadataChanges;
use crate::wire::{Envelope, Header};

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// Takes a server in: under its old id if its endpoint is known, and otherwise under a new one.
/// The first needs no majority, since it changes nothing.
pub fn handle_join_request(
    cx: &mut MemberContext,
    changes: &mut MetadataChanges,
    server: ServerMetadata,
    cookie: Option<u64>,
) {
    let right_cookie = xxh3_64_with_seed(server.endpoint.as_bytes(), cx.metadata.cluster.0);
    let answer = match cx.metadata.server_at(&server.endpoint) {
        _ if !server.build.reads(cx.metadata.format) => Envelope::Incompatible(cx.metadata.format),
        // The id's owner has moved, and the metadata is about to say so.
        Some(id) if id == cx.me || cx.messenger.endpoint_of(id) != Some(&server.endpoint) => return,
        Some(_) => Envelope::Welcome(cx.metadata.clone()),
        None if cookie == Some(right_cookie) => {
            return changes.propose_unasked(cx, MetadataCommand::Admit(server));
        }
        None => Envelope::Cookie(right_cookie),
    };
    cx.outputs.push(answer.send_to(server.endpoint));
}

/// Deals with other clusters that take this server for one of their own.
#[derive(Default)]
pub struct Strangers {
    complain_at: Moment,
}

impl Strangers {
    /// Another cluster has sent a heartbeat to this address.
    pub fn handle_messages(&mut self, cx: &mut MemberContext, header: &Header) {
        if is_unused(&cx.metadata) {
            let join_request =
                Envelope::JoinRequest { server: cx.config.server.clone(), cookie: None };
            cx.outputs.push(join_request.send_to(header.endpoint.clone()));
        } else if cx.now >= self.complain_at {
            self.complain_at = cx.now + COMPLAIN_EVERY;
            tracing::error!(
                "{} of cluster {} expects one of its own here, but this data directory belongs to \
                 cluster {}; empty the directory to rejoin that cluster, or use another address",
                header.endpoint,
                header.cluster,
                cx.metadata.cluster,
            );
        }
    }
}

/// A bootstrap server that lost its disk while its peers could not be heard has founded a second
/// cluster. It goes back to the first, whose metadata is `other`, as long as nothing is in the
/// second.
pub fn is_claimed_by(cx: &MemberContext, other: &Metadata) -> bool {
    let is_listed = other.server_at(&cx.config.server.endpoint).is_some();
    is_listed && other.cluster != cx.metadata.cluster && is_unused(&cx.metadata)
}

fn is_unused(cluster: &Metadata) -> bool {
    cluster.servers.len() == 1 && cluster.collections.is_empty()
}
