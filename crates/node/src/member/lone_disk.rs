//! A server whose disk says that it is the only one of its cluster.
//!
//! The disk may have been rolled back to before the others joined. It then names no notary, and has the
//! same bytes as the disk of a cluster that never grew. So after a restart the settings decide. The server
//! waits until it has the metadata of a larger cluster, unless:
//!
//! - it has `--alone`. It then admits nobody, so a cluster that has grown is not left with that flag; or
//! - its `join` list names other servers, and each has asked to join, and so has no data.
//!
//! The settings may be false. If servers that it has never known then call, it stops rather than be
//! rebuilt, unless it is sure to have no writes that they lack.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_cluster::{ClusterId, Endpoint, METADATA_GROUP};
use trellis_consensus::Incarnation;
use trellis_types::Moment;

use super::MemberContext;
use crate::wire::{Envelope, Header, cookie_of};

const COMPLAIN_FIRST_AFTER: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// What keeps a restarted server from going on with a lone disk.
#[derive(Default)]
pub struct LoneWait {
    /// The addresses of the `join` list that have yet to be heard from.
    addresses: BTreeSet<Endpoint>,
    /// Neither `--alone` nor any server of the list has shown that the cluster never grew.
    may_have_grown: bool,
}

impl LoneWait {
    pub fn is_over(&self) -> bool {
        self.addresses.is_empty() && !self.may_have_grown
    }

    /// Notes that the server at this address has no data. Returns whether it was awaited.
    pub fn hear_joiner(&mut self, address: &Endpoint) -> bool {
        let was_awaited = self.addresses.remove(address);
        self.may_have_grown &= !was_awaited;
        was_awaited
    }

    /// Notes a cookie from [`resolve_names`], whose address has turned out to be this server's.
    pub fn hear_own_cookie(&mut self, cluster: ClusterId, cookie: u64) {
        self.addresses.retain(|name| cookie_of(cluster, name) != cookie);
    }

    fn needs_other_settings(&self) -> bool {
        self.addresses.is_empty() && self.may_have_grown
    }
}

#[derive(Default)]
pub struct LoneDisk {
    /// The incarnation of the lone disk, until the server admits another.
    incarnation: Option<Incarnation>,
    /// A server has called that this one did not admit.
    is_outgrown: bool,
    complain_at: Moment,
}

impl LoneDisk {
    /// `was_only_server` says that this very process was serving alone, and has only read its disk again.
    pub fn new(cx: &mut MemberContext, was_only_server: bool) -> Self {
        if cx.metadata.servers.len() > 1 {
            return Self::default();
        }
        if cx.groups.has_restarted() && !was_only_server {
            let others = cx.config.join.iter().filter(|&other| *other != cx.config.server.endpoint);
            cx.lone_wait =
                LoneWait { addresses: others.cloned().collect(), may_have_grown: !cx.config.alone };
        }
        Self {
            incarnation: Some(cx.groups.incarnation()),
            is_outgrown: false,
            complain_at: cx.now + COMPLAIN_FIRST_AFTER,
        }
    }

    /// Whether the server began alone, and has yet to hear from one that it has admitted.
    pub fn is_alone(&self, cx: &MemberContext) -> bool {
        self.incarnation == Some(cx.groups.incarnation())
    }

    /// Whether the cluster is known to have no other server.
    pub fn is_only_server(&self, cx: &MemberContext) -> bool {
        cx.metadata.servers.len() == 1 && cx.lone_wait.is_over() && !self.is_outgrown
    }

    /// Notes an envelope from this cluster, before it is acted on. Returns whether the server must stop.
    pub fn is_forked_from(&mut self, cx: &MemberContext, header: &Header) -> bool {
        if !self.is_alone(cx) {
            return false;
        }
        if !self.is_outgrown && cx.metadata.servers.contains_key(&header.from) {
            self.incarnation = None;
            return false;
        }
        self.is_outgrown = true;
        cx.groups.may_have_entry_of_a_later_boot(|group, entry| {
            group == METADATA_GROUP || trellis_replica::may_begin_a_write(entry)
        })
    }

    /// Whether the disk is being given up after [`Self::is_forked_from`] has found nothing new on it.
    pub fn is_given_up_unforked(&self, cx: &MemberContext) -> bool {
        self.is_outgrown && !cx.groups.is_admitted()
    }

    pub fn complain_if_waiting(&mut self, cx: &MemberContext) {
        if cx.now >= self.complain_at
            && let Some(warning) = warning(cx)
        {
            self.complain_at = cx.now + COMPLAIN_EVERY;
            tracing::warn!("{warning}");
        }
    }
}

/// The list may name a server otherwise than it names itself. So each awaited address is sent a probe,
/// which only a server with no data answers, and its cookie, which only this server itself heeds.
pub fn resolve_names(cx: &mut MemberContext) {
    for to in cx.lone_wait.addresses.iter().cloned() {
        let probe = Envelope::Probe { from: cx.config.server.endpoint.clone(), name: to.clone() };
        cx.outputs.push(probe.send_to(to.clone()));
        cx.outputs.push(Envelope::OwnName(cookie_of(cx.metadata.cluster, &to)).send_to(to));
    }
}

/// Why this server admits no other, if that is so until its settings change.
pub fn refusal(cx: &MemberContext) -> Option<String> {
    let (state, remedy) = if cx.config.alone {
        ("runs with --alone", "without --alone, and ")
    } else if cx.lone_wait.needs_other_settings() {
        ("has restarted, and its disk may be from before other servers joined", "")
    } else {
        return None;
    };
    Some(format!(
        "the server at {} {state}, so it admits nobody; to add servers, restart it {remedy}with \
         their addresses in its --join",
        cx.config.server.endpoint,
    ))
}

pub fn warning(cx: &MemberContext) -> Option<String> {
    if cx.lone_wait.is_over() {
        return None;
    }
    let addresses = Vec::from_iter(cx.lone_wait.addresses.iter().map(Endpoint::to_string));
    let why = match cx.lone_wait.needs_other_settings() {
        true => {
            "because its disk may be from before other servers joined; if any did, start them. If \
                 it is the only server, restart it with --alone, or to add servers, with their \
                 addresses in its --join"
                .into()
        }
        false => format!(
            "until it hears from {}, since its disk may be from before they joined; start them, or \
             if they never joined, take them out of its --join, and give it --alone if none is left",
            addresses.join(", "),
        ),
    };
    Some(format!("server {} takes no part {why}; see \"One server\" in docs/operations.md", cx.me))
}
