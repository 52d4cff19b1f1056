//! Which process is which server, now that addresses may have changed and disks may have been
//! copied. A member follows a peer to a new address only once the old one is silent, and looks for
//! silent peers at the addresses of its `join` list.

use std::time::Duration;

use trellis_cluster::Endpoint;
use trellis_consensus::{Groups, Incarnation};
use trellis_types::Moment;

use super::MemberContext;
use crate::Config;
use crate::enrolment::Enrolment;
use crate::mover::former_address;
use crate::wire::{Envelope, Header};

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

pub struct Addresses {
    /// The former address and the incarnation of a server that has moved with no operator's word.
    arrival: Option<(Endpoint, Incarnation)>,
    complain_of_rival_at: Moment,
    complain_of_silence_at: Moment,
}

impl Addresses {
    pub fn new(config: &Config, enrolment: &Enrolment, groups: &Groups, now: Moment) -> Self {
        let from = former_address(config, enrolment).filter(|_| !config.moved);
        Self {
            arrival: from.map(|from| (from, groups.incarnation())),
            complain_of_rival_at: now,
            complain_of_silence_at: now + COMPLAIN_EVERY,
        }
    }

    /// The former address, if this server has moved and has been told that its disk is old. Starting
    /// afresh would make its peers give up the replicas of the real server, which may only be down.
    pub fn is_old_copy(&mut self, cx: &MemberContext) -> Option<Endpoint> {
        let (from, incarnation) = self.arrival.as_ref()?;
        if *incarnation != cx.groups.incarnation() {
            return Some(from.clone());
        }
        if cx.groups.is_admitted()
            && cx.metadata.server_at(&cx.config.server.endpoint) == Some(cx.me)
        {
            self.arrival = None;
        }
        None
    }

    /// Whether to handle an envelope from this server's cluster.
    pub fn screen(&mut self, cx: &mut MemberContext, header: &Header) -> bool {
        let Header { from, to, ref endpoint, .. } = *header;
        if from == to || from == cx.me {
            let is_question = (from, to, header.sequence) == (cx.me, cx.me, 0);
            if is_question && *endpoint != cx.config.server.endpoint {
                let answer = Header::to_self(&cx.metadata, cx.me, &cx.config, 1);
                cx.outputs.push(Envelope::Messages(answer).send_to(endpoint.clone()));
            }
            return false;
        }
        if cx.messenger.is_from_rival(header, cx.now) {
            if cx.messenger.endpoint_of(from) == Some(endpoint) {
                // If the server has only restarted, its answer will show that.
                cx.messenger.greet(from);
            } else if cx.now >= self.complain_of_rival_at {
                self.complain_of_rival_at = cx.now + COMPLAIN_EVERY;
                tracing::error!(
                    "{endpoint} says that it is server {from}, which is running elsewhere; it is \
                     ignored, and should be stopped"
                );
            }
            return false;
        }
        if to != cx.me {
            cx.messenger.locate(header, cx.now);
        }
        to == cx.me
    }

    /// While any peer is silent, greets each address of the `join` list that no heartbeat goes to.
    pub fn seek_silent_peers(&mut self, cx: &mut MemberContext) {
        let unheard = cx.messenger.relay_routes.unheard();
        let Some(&silent) = unheard.first() else { return };
        let servers = || cx.metadata.servers.keys().copied().filter(|&server| server != cx.me);
        let known =
            Vec::from_iter(servers().filter_map(|id| cx.messenger.endpoint_of(id).cloned()));
        if unheard.len() == known.len() && cx.now >= self.complain_of_silence_at {
            self.complain_of_silence_at = cx.now + COMPLAIN_EVERY;
            tracing::warn!(
                at = ?known,
                "no other server of the cluster answers; if they have moved, name one with --join"
            );
        }
        for address in &cx.config.join {
            if *address != cx.config.server.endpoint && !known.contains(address) {
                cx.messenger.greet_at(silent, address.clone());
            }
        }
    }
}
