//! Stopping in good order, so that no search fails and no write waits.
//!
//! A server that is leaving says so in its heartbeats, and takes no more writes. Its peers send
//! their batons elsewhere and tell their clients. It transfers its leaderships and finishes the
//! writes that it has taken, and goes on answering searches meanwhile. Last of all it gives its
//! leases back.

use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::ClusterHealth;
use trellis_types::Moment;
use trellis_types::timing::{ROUTES_PERIOD, ticks};

use super::gossip::Gossip;
use super::{MemberContext, MemberEnding};
use crate::{Operation, Request};

/// How long a leaving server stays at least, so that every client has refreshed its routes. A
/// client that had not might send a write just as the connection closed, and could not learn its
/// outcome.
const LINGER: Duration = ROUTES_PERIOD.saturating_add(ticks(3));
/// After this long the server gives up on handing its leaderships over.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(5);
/// After this long the server stops, whatever is unfinished. The largest write may take 25 s, and
/// supervisors kill a server after 30.
const LEAVE_WITHIN: Duration = Duration::from_secs(26);

pub struct Departure {
    since: Option<Moment>,
    /// See [`Input::Answering`](crate::Input::Answering).
    pub is_answering: bool,
    /// The server began with an empty disk, and has yet to see current metadata that lists it. A peer
    /// that was cut off may have welcomed it under an id that had been removed.
    may_have_stale_id: bool,
}

impl Departure {
    pub fn new(may_have_stale_id: bool) -> Self {
        Self { since: None, is_answering: false, may_have_stale_id }
    }

    pub fn confirm_id(&mut self, cx: &MemberContext, gossip: &Gossip) {
        self.may_have_stale_id &= !(cx.has_leader(METADATA_GROUP) && gossip.is_current(cx));
    }

    /// The cluster has removed this server's id. If that may have been before it got the id, nobody
    /// has asked it to leave, so it gives the id up and joins as a new server.
    pub fn handle_removal(&mut self, cx: &mut MemberContext) -> Option<MemberEnding> {
        if !self.may_have_stale_id {
            self.begin(cx);
            return None;
        }
        tracing::warn!(
            "this server was welcomed under an id that is no longer in use; it joins anew"
        );
        let peer = cx.metadata.servers.values().next()?.endpoint.clone();
        Some(MemberEnding::GaveWay(cx.metadata.cluster, peer))
    }

    pub fn begin(&mut self, cx: &mut MemberContext) {
        self.since.get_or_insert(cx.now);
        cx.is_stale = true;
    }

    pub fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    /// A leaving server takes reads only while an open write keeps it anyway, so that they cannot.
    pub fn refuses(&self, request: &Request) -> bool {
        let is_read = matches!(
            request,
            Request::Operate(_, Operation::Get(_) | Operation::Read { .. } | Operation::List(_), _)
                | Request::Lookup { .. }
                | Request::Status
        );
        self.has_begun() && !(is_read && self.is_answering)
    }

    /// Whether the server is leaving, and may go now.
    pub fn is_over(&self, cx: &MemberContext, is_handing_over: bool) -> bool {
        let Some(waited) = self.since.map(|since| cx.now - since) else { return false };
        let others_stay =
            cx.liveness.heartbeats().any(|(_, heartbeat)| !heartbeat.condition.leaving);
        let is_needed = is_handing_over && waited < HAND_OVER_WITHIN
            || self.is_answering
            || cx.partitions.has_requests()
            || others_stay && waited < LINGER;
        !is_needed || waited >= LEAVE_WITHIN
    }
}
