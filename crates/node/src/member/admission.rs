//! Handles join requests, and messages from other clusters that list this server's address as a
//! member.

use std::time::Duration;

use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::{Endpoint, MetadataCommand, ServerMetadata};
use trellis_types::format::FormatVersion;
use trellis_types::{Moment, ServerId};

use super::changes::MetadataChanges;
use super::{MemberContext, lone_disk};
use crate::old_envelope::OldEnvelope;
use crate::wire::{Envelope, Header, cookie_of};

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// While some servers have moved, a silent one may be about to turn up elsewhere too, for this long.
const MOVES_SHOW_WITHIN: Duration = Duration::from_secs(3);
/// A move that the metadata has not recorded is forgotten after this much silence. It may have been an
/// old copy's, which has stopped.
const FORGET_MOVE_AFTER: Duration = Duration::from_secs(10);

/// Admits a server: under its old id if its endpoint is known, and otherwise under a new one.
/// Readmitting a known server needs no majority, since it does not change the metadata.
pub fn handle_join_request(
    cx: &mut MemberContext,
    changes: &mut MetadataChanges,
    server: ServerMetadata,
    cookie: Option<u64>,
) {
    if let Some(reason) = lone_disk::refusal(cx) {
        return cx.outputs.push(Envelope::Refused(reason).send_to(server.endpoint));
    }
    if !server.build.reads(cx.metadata.format()) {
        let format = cx.metadata.format();
        return cx.outputs.push(match server.build.newest_format() < FormatVersion::PAYLOADS {
            true => OldEnvelope::Incompatible(format).send_to(server.endpoint),
            false => Envelope::Incompatible(format).send_to(server.endpoint),
        });
    }
    let right_cookie = cookie_of(cx.metadata.cluster, &server.endpoint);
    let answer = match cx.metadata.server_at(&server.endpoint) {
        Some(listed) => match vacant_id(cx, listed, &server.endpoint) {
            Some(id) if id == listed => Envelope::Welcome(cx.metadata.clone()),
            Some(id) => Envelope::WelcomeAs(id, cx.metadata.clone()),
            None => return,
        },
        None if let Some(holder) = holder_of_key(cx, &server) => Envelope::Refused(format!(
            "it has the private key of {holder}, so no drain could revoke that; give it its own, by `trellis certs`"
        )),
        None if cookie == Some(right_cookie) => {
            return changes.propose_unasked(cx, MetadataCommand::Admit(server));
        }
        None => Envelope::Cookie(right_cookie),
    };
    cx.outputs.push(answer.send_to(server.endpoint));
}

/// The address of a member that has the joiner's key. This server may not have recorded its own yet.
fn holder_of_key(cx: &MemberContext, joiner: &ServerMetadata) -> Option<Endpoint> {
    let own =
        ServerMetadata { certificate: cx.config.certificate.clone(), ..cx.config.server.clone() };
    let mut members = cx.metadata.servers.values().chain([&own]);
    members
        .find(|member| (cx.config.share_a_key)(member, joiner))
        .map(|member| member.endpoint.clone())
}

/// The id for an empty server at the address that the metadata has for `listed`. If that server has
/// moved to the address of another, it is the other that is missing, and so on. If it has moved to a new
/// address, there is none, and the newcomer is added once the metadata says so.
fn vacant_id(cx: &MemberContext, listed: ServerId, address: &Endpoint) -> Option<ServerId> {
    let servers = &cx.metadata.servers;
    let moved_to = |id: ServerId| {
        let heard_at = match id == cx.me {
            true => Some(&cx.config.server.endpoint),
            false => cx.messenger.recent_endpoint_of(id, FORGET_MOVE_AFTER, cx.now),
        };
        heard_at.filter(|&at| servers.get(&id).is_some_and(|server| server.endpoint != *at))
    };
    let next = |&id: &ServerId| cx.metadata.server_at(moved_to(id)?);
    let mut chain = std::iter::successors(Some(listed), next).take(servers.len());
    let id = chain.find(|&id| moved_to(id).is_none_or(|to| to == address))?;
    let may_turn_up = servers.keys().any(|&other| moved_to(other).is_some())
        && cx.down_for(id).is_none_or(|silence| silence < MOVES_SHOW_WITHIN);
    (id != cx.me && !may_turn_up).then_some(id)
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
