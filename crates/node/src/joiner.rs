//! A server whose disk names no cluster: a new one, or one that has lost its disk.
//!
//! The server cannot tell which it is, so it founds a cluster only if its disk has the
//! [mark](crate::founding) for that. Otherwise it waits to be taken in, for however long.
//!
//! It asks the servers of its `join` list. If they are silent it also asks its *callers*, the
//! servers that send heartbeats to its address, since their cluster may take it back under its old
//! id. But an address may have passed from one cluster to another. So a caller's cluster must also
//! have a server of the list, and if two clusters answer, the server joins neither.
//!
//! The list may name a server otherwise than it names itself. So a server that is to found a cluster
//! and has heard too few *probes* each name. Whichever server with no cluster is there says who it is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{ClusterId, Endpoint, Metadata};
use trellis_types::format::{FormatVersion, Unreadable};
use trellis_types::timing::{DISTANT_HEARTBEAT_TICKS, ticks};
use trellis_types::{Moment, ServerId};

use crate::enrolment::Enrolment;
use crate::migration::Incompatible;
use crate::old_envelope::{OldEnvelope, take_envelope};
use crate::wire::{Envelope, cookie_of};
use crate::{Config, Failure, Output};

const JOIN_REQUEST_EVERY: Duration = Duration::from_millis(50);
/// How long a server listens before it founds a cluster. This covers two heartbeats at the slowest
/// rate.
const LISTEN_BEFORE_FOUNDING: Duration = ticks(2 * DISTANT_HEARTBEAT_TICKS + 2);
/// How long the servers of the list have to answer, before the server goes by the others' word.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);
const MAX_CALLERS: usize = 16;
const MAX_OFFERS: usize = 16;

pub struct Joiner {
    config: Arc<Config>,
    /// The other servers of the `join` list.
    listed: BTreeSet<Endpoint>,
    /// Those of them that are known to have no cluster either, each with the address that it gives.
    joining_peers: BTreeMap<Endpoint, Endpoint>,
    /// The server has been due to found a cluster but had heard too few of the list, or has heard a
    /// possible rival that the list does not name.
    is_probing: bool,
    /// The answers to probes, until the next poll.
    answers: Vec<Output>,
    callers: Vec<(ClusterId, Endpoint)>,
    ask_callers_at: Moment,
    /// How many answers callers may yet send. An answer does not say who sent it, so it is known to
    /// be from the list only once these are accounted for.
    callers_owe: usize,
    /// The last callers' cluster that was found to have no server of the list.
    declined: Option<ClusterId>,
    /// The clusters that have answered of late, each by the cookie that it has for this server.
    offers: BTreeMap<u64, Offer>,
    join_request_at: Moment,
    found_at: Moment,
    complain_at: Moment,
    /// Why the server must stop.
    pub failure: Option<Failure>,
    /// The error from the last message that could not be decoded, which may have been the awaited
    /// `Welcome`.
    unreadable: Option<Unreadable>,
    /// Why a server has turned this one away since the last complaint.
    refusal: Option<String>,
    /// Whether the list may be silent because its builds are from before format 7. If not, it is never
    /// asked in their format, since a build of format 7 would take this server for one of them.
    may_face_old_cluster: bool,
    ask_old_cluster_at: Moment,
}

struct Offer {
    since: Moment,
    heard_at: Moment,
    /// This server's id and the cluster's metadata, once that lists it.
    welcome: Option<Enrolment>,
}

impl Joiner {
    pub fn new(config: Arc<Config>, may_found: bool, now: Moment) -> Self {
        let others = config.join.iter().filter(|&contact| *contact != config.server.endpoint);
        let listed: BTreeSet<_> = others.cloned().collect();
        let trusts_callers = listed.is_empty() || config.cluster.is_some();
        Self {
            listed,
            joining_peers: BTreeMap::new(),
            is_probing: false,
            answers: Vec::new(),
            callers: Vec::new(),
            ask_callers_at: if trusts_callers { now } else { now + ANSWER_WITHIN },
            callers_owe: 0,
            declined: None,
            offers: BTreeMap::new(),
            join_request_at: now,
            found_at: if may_found { now + LISTEN_BEFORE_FOUNDING } else { Moment::NEVER },
            complain_at: now + ANSWER_WITHIN,
            failure: None,
            unreadable: None,
            refusal: None,
            may_face_old_cluster: true,
            ask_old_cluster_at: now + ANSWER_WITHIN / 2,
            config,
        }
    }

    /// Has a server that has given up its id ask the one that it gave it to, as if that had called.
    pub fn with_caller(self, caller: Option<(ClusterId, Endpoint)>) -> Self {
        Self { callers: Vec::from_iter(caller), ..self }
    }

    pub fn handle_message(&mut self, mut bytes: &[u8], now: Moment) {
        let envelope = take_envelope(&mut bytes);
        self.may_face_old_cluster &= match &envelope {
            Ok(Envelope::JoinRequest { server, .. }) => {
                server.build.newest_format() != FormatVersion::PAYLOADS
            }
            Ok(Envelope::Probe { .. } | Envelope::Probed { .. }) | Err(_) => true,
            Ok(_) => false,
        };
        match envelope {
            Ok(Envelope::Messages(header)) => self.hear_caller(header.cluster, header.endpoint),
            Ok(Envelope::IdWanted(claim, _) | Envelope::IdTaken(claim)) => {
                self.hear_caller(claim.cluster, claim.endpoint)
            }
            Ok(Envelope::Welcome(metadata)) => self.hear_welcome(metadata, None, now),
            Ok(Envelope::WelcomeAs(server, metadata)) => {
                self.hear_welcome(metadata, Some(server), now)
            }
            Ok(Envelope::Cookie(cookie)) => self.hear_offer(cookie, None, now),
            Ok(Envelope::Incompatible(format)) => {
                let failure = Incompatible::new("the cluster is", &self.config, format);
                self.failure = Some(failure.into());
            }
            Ok(Envelope::Refused(reason)) => {
                self.found_at = Moment::NEVER;
                self.refusal = Some(reason);
            }
            // It could join no cluster that this server founds, so it counts for nothing.
            Ok(Envelope::JoinRequest { server, .. })
                if server.build.newest_format() < FormatVersion::FLOOR => {}
            Ok(Envelope::JoinRequest { server, .. }) if self.listed.contains(&server.endpoint) => {
                self.hear_joining_peer(server.endpoint.clone(), server.endpoint, now)
            }
            // It may be in the list under another name, and have its turn to found before this server.
            Ok(Envelope::JoinRequest { server, .. }) => {
                self.is_probing |= server.endpoint < self.config.server.endpoint
            }
            Ok(Envelope::Probe { from, name }) => {
                let answer = Envelope::Probed { from: self.config.server.endpoint.clone(), name };
                self.answers.push(answer.send_to(from));
            }
            Ok(Envelope::Probed { from, name }) => self.hear_probed(name, from, now),
            Ok(Envelope::Relay(..) | Envelope::Relayed | Envelope::OwnName(_)) => {}
            Err(error) => {
                // The message may come from this server's own cluster, in another build's format.
                // So the server must not found a new one.
                self.found_at = Moment::NEVER;
                self.unreadable = Some(error);
            }
        }
    }

    fn hear_probed(&mut self, name: Endpoint, peer: Endpoint, now: Moment) {
        if peer == self.config.server.endpoint {
            self.listed.remove(&name);
        } else if self.listed.contains(&name) && !self.joining_peers.contains_key(&name) {
            // The others may be about to answer, and one of them may be ahead of this server.
            self.found_at = self.found_at.max(now + LISTEN_BEFORE_FOUNDING);
            self.hear_joining_peer(name, peer, now);
        }
    }

    /// The peer may have been marked too, by mistake. So servers take turns to found, in the order of
    /// their addresses, and the later ones are taken in by the first.
    fn hear_joining_peer(&mut self, name: Endpoint, peer: Endpoint, now: Moment) {
        let is_new = self.joining_peers.insert(name, peer).is_none();
        let own = &self.config.server.endpoint;
        let ahead = self.joining_peers.values().filter(|&peer| peer < own).count();
        if is_new && ahead > 0 {
            let turn = now + LISTEN_BEFORE_FOUNDING + ANSWER_WITHIN * ahead as u32;
            self.found_at = self.found_at.max(turn);
        }
    }

    fn hear_caller(&mut self, cluster: ClusterId, endpoint: Endpoint) {
        if self.found_at != Moment::NEVER && self.listed.is_empty() {
            // Either the mark or the address is a mistake, and only the operator knows which.
            self.failure = Some(Failure::AddressTaken { cluster, caller: endpoint });
            return;
        }
        self.found_at = Moment::NEVER;
        let is_unwanted = self.declined == Some(cluster)
            || self.config.cluster.is_some_and(|wanted| wanted != cluster);
        let caller = (cluster, endpoint);
        if !is_unwanted && !self.listed.contains(&caller.1) && !self.callers.contains(&caller) {
            self.callers.insert(0, caller);
            self.callers.truncate(MAX_CALLERS);
        }
    }

    /// `given` is this server's id, if that is not the one that the metadata has for its address.
    fn hear_welcome(&mut self, metadata: Arc<Metadata>, given: Option<ServerId>, now: Moment) {
        let is_named = self.listed.is_empty()
            || self.config.cluster.is_some()
            || self.listed_members(&metadata) > 0;
        // The list may name a server otherwise than its cluster does, so an answer from the list
        // counts whatever its metadata says.
        if !is_named && self.callers_owe > 0 {
            self.callers_owe -= 1;
            self.declined = Some(metadata.cluster);
            self.callers.retain(|(cluster, _)| *cluster != metadata.cluster);
        } else if let Some(server) = given.or(metadata.server_at(&self.config.server.endpoint)) {
            let cookie = cookie_of(metadata.cluster, &self.config.server.endpoint);
            self.hear_offer(cookie, Some(Enrolment { server, metadata }), now);
        }
    }

    fn hear_offer(&mut self, cookie: u64, welcome: Option<Enrolment>, now: Moment) {
        self.found_at = Moment::NEVER;
        let endpoint = &self.config.server.endpoint;
        if self.config.cluster.is_some_and(|wanted| cookie_of(wanted, endpoint) != cookie) {
            return;
        }
        if !self.offers.contains_key(&cookie) {
            if self.offers.len() == MAX_OFFERS {
                return;
            }
            self.join_request_at = Moment::ZERO;
        }
        let new = Offer { since: now, heard_at: now, welcome: None };
        let offer = self.offers.entry(cookie).or_insert(new);
        offer.heard_at = now;
        offer.welcome = welcome.or(offer.welcome.take());
    }

    /// How many of the list's other servers a cluster has.
    fn listed_members(&self, metadata: &Metadata) -> usize {
        self.listed.iter().filter(|endpoint| metadata.server_at(endpoint).is_some()).count()
    }

    /// The offer of the cluster to join, once there is no doubt which that is.
    fn chosen(&self, now: Moment) -> Option<(u64, &Offer)> {
        let offers = || self.offers.iter().map(|(&cookie, offer)| (cookie, offer));
        let has_most =
            |welcome: &Enrolment| 2 * self.listed_members(&welcome.metadata) > self.listed.len();
        let nobody_else_can_answer =
            self.config.cluster.is_some() || self.listed.len() <= self.joining_peers.len() + 1;
        let is_due = |offer: &Offer| nobody_else_can_answer || now >= offer.since + ANSWER_WITHIN;
        only(offers().filter(|(_, offer)| offer.welcome.as_ref().is_some_and(has_most)))
            .or_else(|| only(offers()).filter(|(_, offer)| is_due(offer)))
    }

    /// Asks to join, and returns the server's enrolment once it has one.
    pub fn poll(&mut self, seed: u64, now: Moment, outputs: &mut Vec<Output>) -> Option<Enrolment> {
        outputs.append(&mut self.answers);
        self.offers.retain(|_, offer| now < offer.heard_at + 2 * ANSWER_WITHIN);
        let chosen = self.chosen(now);
        if let Some(Enrolment { server, metadata }) =
            chosen.and_then(|(_, offer)| offer.welcome.clone())
        {
            // An offer is taken once, so that its metadata is fresh if it has to be taken again.
            self.offers.values_mut().for_each(|offer| offer.welcome = None);
            tracing::info!(cluster = %metadata.cluster, id = %server, "joined");
            return Some(Enrolment { server, metadata });
        }
        let cookie = chosen.map(|(cookie, _)| cookie);
        let joining_peers = BTreeSet::from_iter(self.joining_peers.values()).len();
        let most_have_no_cluster = 2 * (joining_peers + 1) > self.listed.len() + 1;
        if now >= self.found_at && most_have_no_cluster {
            let (metadata, server) = Metadata::found(ClusterId(seed), self.config.server.clone());
            let cluster = metadata.cluster;
            tracing::info!(%cluster, "founding a cluster, as `trellis init` asked");
            return Some(Enrolment { server, metadata: Arc::new(metadata) });
        }
        if now >= self.join_request_at {
            self.join_request_at = now + JOIN_REQUEST_EVERY;
            let server = &self.config.server;
            let request = |cookie| Envelope::JoinRequest { server: server.clone(), cookie };
            let certificate = self.config.certificate.as_deref().unwrap_or_default();
            outputs.extend(
                self.listed.iter().map(|to| request(cookie).send_with(certificate, to.clone())),
            );
            self.is_probing |= now >= self.found_at;
            if self.is_probing && self.found_at != Moment::NEVER {
                let probe = |name: &Endpoint| {
                    Envelope::Probe { from: server.endpoint.clone(), name: name.clone() }
                        .send_to(name.clone())
                };
                outputs.extend(self.listed.iter().map(probe));
            }
            if now >= self.ask_callers_at && (self.offers.is_empty() || self.listed.is_empty()) {
                // Callers get no cookie, so they can only take the server back, never add it.
                self.callers_owe += self.callers.len();
                let callers = self.callers.iter().map(|(_, endpoint)| endpoint.clone());
                outputs.extend(callers.map(|to| request(None).send_to(to)));
            }
        }
        if now >= self.complain_at {
            self.complain_at = now + COMPLAIN_EVERY;
            self.complain();
        }
        self.ask_in_oldest_format(now, outputs);
        None
    }

    /// Gets a cluster from before format 7 to answer with its format.
    fn ask_in_oldest_format(&mut self, now: Moment, outputs: &mut Vec<Output>) {
        if self.may_face_old_cluster && now >= self.ask_old_cluster_at {
            self.ask_old_cluster_at = now + COMPLAIN_EVERY;
            let request =
                OldEnvelope::JoinRequest { server: self.config.server.clone(), cookie: None };
            let silent = self.listed.iter().filter(|&to| !self.joining_peers.contains_key(to));
            outputs.extend(silent.map(|to| request.send_to(to.clone())));
        }
    }

    fn complain(&mut self) {
        if let Some(error) = self.unreadable.take() {
            tracing::error!("this server could not read a message: {error}");
        }
        let (asking, endpoint) = (&self.listed, &self.config.server.endpoint);
        if let Some(reason) = self.refusal.take() {
            tracing::error!("this server cannot join, and keeps asking: {reason}");
        } else if self.offers.len() > 1 {
            tracing::error!(
                ?asking,
                "servers of different clusters answer, so this server joins none; correct --join, \
                 or give --cluster the id that `trellis status` shows"
            );
        } else if self.found_at != Moment::NEVER {
            tracing::warn!(
                ?asking,
                "this server founds a cluster once most of --join have started"
            );
        } else if let Some(cluster) = self.config.cluster {
            tracing::warn!(
                ?asking,
                "cluster {cluster} has not taken this server in yet; check --join and --cluster, \
                 and that others can reach {endpoint}"
            );
        } else if let Some(cluster) = self.declined {
            tracing::warn!(
                ?asking,
                "no server of --join has taken this one in yet; cluster {cluster} expects a server \
                 at {endpoint}, and to join that one instead, give --cluster {cluster}"
            );
        } else if self.offers.is_empty() {
            tracing::warn!(
                ?asking,
                "no cluster has taken this server in yet; check --join, and that others can reach \
                 {endpoint}. If this is the first server of a new cluster, stop it, run `trellis \
                 init --data DIR` once on its data directory, and start it again. Never do that \
                 for a server that has lost its disk"
            );
        } else {
            tracing::warn!(?asking, "a cluster has answered, and has yet to admit this server");
        }
    }

    pub fn next_timeout(&self) -> Moment {
        self.join_request_at
    }
}

/// The item of an iterator that has exactly one.
fn only<T>(mut items: impl Iterator<Item = T>) -> Option<T> {
    items.next().filter(|_| items.next().is_none())
}
