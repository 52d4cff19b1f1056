//! Handles join requests, and messages from other clusters that list this server's address as a
//! member.

use std::time::Duration;

use trellis_cluster::{MetadataCommand, ServerMetadata};
use trellis_types::Moment;

use super::MemberContext;
use super::changes::MetadataChanges;
use crate::wire::{Envelope, Header, cookie_of};

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// Admits a server: under its old id if its endpoint is known, and otherwise under a new one.
/// Readmitting a known server needs no majority, since it does not change the metadata.
pub fn handle_join_request(
    cx: &mut MemberContext,
    changes: &mut MetadataChanges,
    server: ServerMetadata,
    cookie: Option<u64>,
) {
    let right_cookie = cookie_of(cx.metadata.cluster, &server.endpoint);
    let answer = match cx.metadata.server_at(&server.endpoint) {
        _ if !server.build.reads(cx.metadata.format) => Envelope::Incompatible(cx.metadata.format),
        // The server with this id has moved to another endpoint, and the metadata is about to say
        // so. The newcomer must not get its id.
        Some(id) if id == cx.me || cx.messenger.endpoint_of(id) != Some(&server.endpoint) => return,
        Some(_) => Envelope::Welcome(cx.metadata.clone()),
        None if cookie == Some(right_cookie) => {
            return changes.propose_unasked(cx, MetadataCommand::Admit(server));
        }
        None => Envelope::Cookie(right_cookie),
    };
    cx.outputs.push(answer.send_to(server.endpoint));
}

/// Handles messages from other clusters that list this server's address as a member.
#[derive(Default)]
pub struct Strangers {
    complain_at: Moment,
}

impl Strangers {
    /// Another cluster has sent a heartbeat to this address.
    pub fn handle_messages(&mut self, cx: &mut MemberContext, header: &Header) {
        if cx.now >= self.complain_at {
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
