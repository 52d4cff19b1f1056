//! A server whose disk names no cluster: a new one, or one that has lost its disk.
//!
//! The server cannot tell which it is. So it listens before it founds a cluster: if it already
//! belongs to one, that cluster is still sending heartbeats to its address, and takes it back under
//! its old id. If it has a list of servers to join, it also waits to hear that most of them have no
//! cluster either.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{ClusterId, Endpoint, Metadata};
use trellis_types::Moment;
use trellis_types::format::{self, FormatVersion, Unreadable};
use trellis_types::timing::{DISTANT_HEARTBEAT_TICKS, ticks};

use crate::enrolment::Enrolment;
use crate::wire::Envelope;
use crate::{Config, Output};

const JOIN_REQUEST_EVERY: Duration = Duration::from_millis(50);
/// How long a server listens before it founds a cluster. This covers two heartbeats at the slowest
/// rate.
const LISTEN_BEFORE_FOUNDING: Duration = ticks(2 * DISTANT_HEARTBEAT_TICKS + 2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);
const MAX_CONTACTS: usize = 16;

pub struct Joiner {
    config: Arc<Config>,
    /// Where to send join requests.
    contacts: Vec<Endpoint>,
    /// The other `join` servers that are known to have no cluster either.
    joining_peers: BTreeSet<Endpoint>,
    join_request_at: Moment,
    found_at: Moment,
    complain_at: Moment,
    cookie: Option<u64>,
    welcome: Option<Enrolment>,
    /// The format of a cluster that has refused this server, because its build cannot read that
    /// format.
    pub incompatible: Option<FormatVersion>,
    /// The error from the last message that could not be decoded, which may have been the awaited
    /// `Welcome`.
    unreadable: Option<Unreadable>,
}

impl Joiner {
    pub fn new(config: Arc<Config>, may_found: bool, now: Moment) -> Self {
        let others = config.join.iter().filter(|&contact| *contact != config.server.endpoint);
        Self {
            contacts: others.cloned().collect(),
            joining_peers: BTreeSet::new(),
            join_request_at: now,
            found_at: if may_found { now + LISTEN_BEFORE_FOUNDING } else { Moment::NEVER },
            complain_at: now + COMPLAIN_EVERY,
            cookie: None,
            welcome: None,
            incompatible: None,
            unreadable: None,
            config,
        }
    }

    pub fn handle_message(&mut self, mut bytes: &[u8]) {
        match format::take(&mut bytes) {
            Ok(Envelope::Messages(header)) => {
                self.found_at = Moment::NEVER;
                if !self.contacts.contains(&header.endpoint) {
                    self.contacts.insert(0, header.endpoint);
                    self.contacts.truncate(MAX_CONTACTS + self.config.join.len());
                }
            }
            Ok(Envelope::Welcome(metadata)) => {
                let server = metadata.server_at(&self.config.server.endpoint);
                self.welcome = server.map(|server| Enrolment { server, metadata });
            }
            Ok(Envelope::Incompatible(format)) => self.incompatible = Some(format),
            Ok(Envelope::Cookie(cookie)) if self.cookie.replace(cookie).is_none() => {
                self.join_request_at = Moment::ZERO
            }
            Ok(Envelope::JoinRequest { server, .. })
                if self.config.join.contains(&server.endpoint) =>
            {
                self.joining_peers.insert(server.endpoint);
            }
            Ok(_) => {}
            Err(error) => {
                // The message may come from this server's own cluster, in another build's format.
                // So the server must not found a new one.
                self.found_at = Moment::NEVER;
                self.unreadable = Some(error);
            }
        }
    }

    /// Asks to join, and returns the server's enrolment once it has one.
    pub fn poll(&mut self, seed: u64, now: Moment, outputs: &mut Vec<Output>) -> Option<Enrolment> {
        if let Some(enrolment) = self.welcome.take() {
            tracing::info!(cluster = %enrolment.metadata.cluster, id = %enrolment.server, "joined");
            return Some(enrolment);
        }
        let most_have_no_cluster = 2 * (self.joining_peers.len() + 1) > self.config.join.len();
        if now >= self.found_at && most_have_no_cluster {
            let (metadata, server) = Metadata::found(ClusterId(seed), self.config.server.clone());
            let cluster = metadata.cluster;
            tracing::info!(%cluster, "no cluster claims this server; founding one");
            return Some(Enrolment { server, metadata: Arc::new(metadata) });
        }
        if now >= self.join_request_at {
            self.join_request_at = now + JOIN_REQUEST_EVERY;
            let (server, cookie) = (self.config.server.clone(), self.cookie);
            let request = Envelope::JoinRequest { server, cookie };
            outputs.extend(self.contacts.iter().map(|contact| request.send_to(contact.clone())));
        }
        if now >= self.complain_at {
            self.complain_at = now + COMPLAIN_EVERY;
            if let Some(error) = self.unreadable.take() {
                tracing::error!("this server could not read a message: {error}");
            }
            tracing::warn!(
                asking = ?self.contacts,
                "no cluster has taken this server in yet; check --join, and that others can reach {}",
                self.config.server.endpoint,
            );
        }
        None
    }

    pub fn next_timeout(&self) -> Moment {
        self.join_request_at
    }
}
