//! Which process is which server, now that addresses may have changed and disks may have been
//! copied. A member follows a peer to a new address only once the old one is silent, and looks for
//! silent peers at the addresses of its `join` list.
//!
//! An empty server is given the id that goes with its address, whose owner may only have moved. If
//! the owner then asks for its id and is needed, the server gives way, and joins again.

use std::time::Duration;

use trellis_cluster::Endpoint;
use trellis_cluster::planner::ClusterHealth;
use trellis_consensus::{Groups, Incarnation};
use trellis_types::Moment;

use super::MemberContext;
use super::refounding::groups_in_service;
use crate::enrolment::Enrolment;
use crate::mover::{ask_for_id, former_address};
use crate::wire::{Envelope, Header, IdClaim};
use crate::{Config, Output};

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

pub struct Addresses {
    /// The former address and the incarnation of a server that has moved with no operator's word.
    arrival: Option<(Endpoint, Incarnation)>,
    /// Whether the server started from a log. One that has just joined has no disk to claim an id with.
    has_restarted: bool,
    /// The address of the server that this one is to give its id up to.
    pub gives_way_to: Option<Endpoint>,
    complain_of_rival_at: Moment,
    complain_of_silence_at: Moment,
}

impl Addresses {
    pub fn new(config: &Config, enrolment: &Enrolment, groups: &Groups, now: Moment) -> Self {
        let from = former_address(config, enrolment).filter(|_| !config.moved);
        Self {
            arrival: from.map(|from| (from, groups.incarnation())),
            has_restarted: groups.has_restarted(),
            gives_way_to: None,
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

    /// Keeps asking for this server's id until its move is recorded. An empty server may have taken
    /// the id, and been out of reach when this one started.
    pub fn repeat_claim(&self, cx: &mut MemberContext) {
        if let Some((from, disk)) = self.arrival.as_ref().filter(|_| self.has_restarted) {
            let enrolment = Enrolment { server: cx.me, metadata: cx.metadata.clone() };
            ask_for_id(&cx.config, &enrolment, *disk, from, &mut cx.outputs);
        }
    }

    /// Answers another process that asks for this server's id, or gives way to it.
    pub fn handle_claim(&mut self, cx: &mut MemberContext, claim: IdClaim, disk: Incarnation) {
        let own = IdClaim::new(&cx.metadata, cx.me, &cx.config);
        if !claim.rivals(&own) {
            return;
        }
        let IdClaim { server, endpoint, .. } = claim;
        // A clone of this very disk has no replica that this server lacks and could still use.
        let is_clone = disk == cx.groups.incarnation();
        if self.gives_way_to.is_some()
            || !is_clone && lacks_a_needed_replica(cx) && can_be_spared(cx)
        {
            tracing::warn!(
                "{endpoint} has an earlier disk of server {server}, which is needed; this server \
                 gives up that id, and joins again"
            );
            self.gives_way_to = Some(endpoint);
        } else {
            cx.outputs.push(Envelope::IdTaken(own).send_to(endpoint));
        }
    }

    /// Whether to handle an envelope from this server's cluster.
    pub fn screen(&mut self, cx: &mut MemberContext, header: &Header) -> bool {
        let Header { from, to, ref endpoint, .. } = *header;
        if from == to || from == cx.me {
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
                cx.messenger.send_at(silent, address.clone(), &[]);
            }
        }
    }
}

/// Tells the host which of its connections are known to lead to the right server.
pub fn report_reached(cx: &mut MemberContext) {
    let reached = cx.messenger.relay_routes.reached(cx.now);
    let addresses = reached.filter_map(|server| cx.messenger.endpoint_of(server).cloned());
    cx.outputs.push(Output::Reached(addresses.collect()));
}

/// Whether a group waits for a replica that this server's id had on an earlier disk: it has none here,
/// and another of its servers does not serve either.
fn lacks_a_needed_replica(cx: &MemberContext) -> bool {
    groups_in_service(cx).any(|group| {
        let placement = cx.metadata.placement(group);
        placement.contains(&cx.me)
            && cx.groups.status(group).is_none()
            && placement.iter().any(|&other| other != cx.me && !cx.serves(other, group))
    })
}

/// Whether each of this server's groups has a majority that serves without it. Those replicas have
/// every saved write.
fn can_be_spared(cx: &MemberContext) -> bool {
    cx.groups.voter_sets().all(|(group, _, sets)| {
        let stays = |&&voter: &&_| voter != cx.me && cx.votes(voter, group);
        sets.iter().all(|voters| 2 * voters.iter().filter(stays).count() > voters.len())
    })
}
