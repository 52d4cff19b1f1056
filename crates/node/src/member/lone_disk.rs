//! A server whose disk says that it is the only one of its cluster.
//!
//! The disk may have been rolled back to before the others joined, and then it names no witness. But
//! the `join` list is not on the disk. So after a restart the server waits until each other address of
//! the list has asked to join, and so has no data, or until it has the metadata of a larger cluster.
//!
//! With no such list it must go on alone. If servers that it has never known then call, it stops
//! rather than be rebuilt, unless it is sure to have no writes that they lack.

use std::time::Duration;

use trellis_cluster::{Endpoint, METADATA_GROUP};
use trellis_consensus::Incarnation;
use trellis_types::Moment;

use super::MemberContext;
use crate::wire::{self, Envelope, Header, cookie_of};
use crate::{Channel, Output};

const COMPLAIN_FIRST_AFTER: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LoneDisk {
    /// The incarnation of the lone disk, until the server admits another.
    incarnation: Option<Incarnation>,
    /// A server has called that this one did not admit.
    is_outgrown: bool,
    complain_at: Moment,
}

impl LoneDisk {
    pub fn new(cx: &mut MemberContext) -> Self {
        if cx.metadata.servers.len() > 1 {
            return Self::default();
        }
        let others = cx.config.join.iter().filter(|&other| *other != cx.config.server.endpoint);
        cx.awaited_addresses = others.filter(|_| cx.groups.has_restarted()).cloned().collect();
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

    pub fn complain_if_waiting(&mut self, cx: &MemberContext) {
        if cx.now >= self.complain_at
            && let Some(warning) = warning(cx)
        {
            self.complain_at = cx.now + COMPLAIN_EVERY;
            tracing::warn!("{warning}");
        }
    }
}

/// The list may have this server itself, under another name. So each awaited address is sent its
/// cookie, wrapped in a way that every other server ignores.
pub fn seek_own_names(cx: &mut MemberContext) {
    for to in cx.awaited_addresses.iter().cloned() {
        let cookie = Envelope::Cookie(cookie_of(cx.metadata.cluster, &to));
        let message = [Envelope::Relayed, cookie].map(|part| wire::encode(&part)).concat().into();
        cx.outputs.push(Output::Send { to, channel: Channel::Control, message, is_urgent: false });
    }
}

/// The awaited address at which such a cookie has reached this server.
pub fn own_name(cx: &MemberContext, cookie: u64) -> Option<Endpoint> {
    cx.awaited_addresses.iter().find(|name| cookie_of(cx.metadata.cluster, name) == cookie).cloned()
}

pub fn warning(cx: &MemberContext) -> Option<String> {
    let addresses = Vec::from_iter(cx.awaited_addresses.iter().map(Endpoint::to_string));
    (!addresses.is_empty()).then(|| {
        format!(
            "server {} takes no part until it hears from {}, since its disk may be from before they \
             joined; start them, or if they never joined, take them out of its --join; see \
             \"Requiring a witness\" in docs/operations.md",
            cx.me,
            addresses.join(", "),
        )
    })
}
