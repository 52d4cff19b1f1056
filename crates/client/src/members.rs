//! The servers that a client knows, and the URL at which it reaches each.
//!
//! A server can have two: one that the user gave, and the one that it advertises. Either may be the only
//! one that works, and that can change. So the client keeps to a URL while it answers, and otherwise
//! looks for the server at every URL that it has to spare.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::join_all;
use parking_lot::Mutex;
use trellis_api::{Result, proto};
use trellis_types::ServerId;
use trellis_types::timing::ROUTES_TIMEOUT;

use crate::access::Dialer;
use crate::call::Failure;
use crate::health::{self, SharedDetector};
use crate::server::Server;

type Servers = BTreeMap<ServerId, Arc<Server>>;

pub struct Members {
    /// Never empty.
    pub servers: ArcSwap<Servers>,
    given: Vec<String>,
    /// The URLs in the last routes. Whoever changes `servers` holds this lock.
    advertised: Mutex<Vec<String>>,
    dialer: Dialer,
    detector: SharedDetector,
}

impl Members {
    /// Knows only the server that gave `reply`, at `url`.
    pub fn new(dialer: Dialer, given: &[&str], url: &str, reply: &proto::Routes) -> Result<Self> {
        let given = given.iter().map(|&url| url.to_owned()).collect();
        let (servers, advertised) = Default::default();
        let members = Self { servers, given, advertised, dialer, detector: health::new_detector() };
        members.found_at(url, reply)?;
        Ok(members)
    }

    /// Takes each of the other given URLs for a server, to be preferred once it has answered a probe.
    /// A proxy may lead to any server, so it gets an id that none has.
    pub fn add_proxies(&self) {
        let mut servers = Servers::clone(&self.servers.load());
        let threads = servers.values().map(|first| first.streams.stubs.len() as u32).sum();
        let spare = self.spare_urls();
        let last_first = self.given.iter().rev().filter(|&url| spare.contains(url));
        for (id, url) in (0..u32::MAX).rev().zip(last_first) {
            if let Ok(proxy) = Server::new(&self.dialer, &self.detector, id, url, threads) {
                proxy.eject();
                servers.insert(proxy.id, proxy);
            }
        }
        self.replace(servers);
    }

    /// Adopts the best reply of the servers in `asked`. If it shows no majority it may be a cut-off
    /// zone's, so it then changes nothing about a server that has not been asked and has not failed.
    pub fn learn(&self, reply: &proto::Routes, asked: &[ServerId]) {
        let mut advertised = self.advertised.lock();
        *advertised = reply.servers.iter().map(|route| route.url.clone()).collect();
        let known = self.servers.load();
        let mut servers = if has_majority(reply) { Servers::new() } else { Servers::clone(&known) };
        servers.retain(|id, server| !asked.contains(id) && !server.health.has_failed());
        for proto::ServerRoute { id, url, load, threads, .. } in &reply.servers {
            let server = match known.get(&ServerId(*id)) {
                Some(server) if servers.contains_key(&server.id) => continue,
                Some(server) if server.url == *url || self.given.contains(&server.url) => {
                    Ok(server.clone())
                }
                _ => Server::new(&self.dialer, &self.detector, *id, url, *threads),
            };
            if let Ok(server) = server {
                server.health.hear_report(*load);
                servers.insert(server.id, server);
            }
        }
        if !servers.is_empty() {
            self.replace(servers);
        }
    }

    /// If any server has failed, asks who is at each spare URL.
    pub async fn look_for_failed(&self) {
        if self.servers.load().values().any(|server| server.health.has_failed()) {
            let look = |url: String| async move {
                let reply = ask_at(&self.dialer, &url, ROUTES_TIMEOUT).await.ok()?;
                self.found_at(&url, &reply).ok()
            };
            join_all(self.spare_urls().into_iter().map(look)).await;
        }
    }

    fn spare_urls(&self) -> BTreeSet<String> {
        let mut urls =
            BTreeSet::from_iter(self.advertised.lock().iter().chain(&self.given).cloned());
        self.servers.load().values().for_each(|server| _ = urls.remove(&server.url));
        urls
    }

    /// From now on reaches the server that gave `reply` at `url`, unless it answers where it is.
    fn found_at(&self, url: &str, reply: &proto::Routes) -> Result<()> {
        let _changing = self.advertised.lock();
        let (id, mut servers) = (reply.answered_by, Servers::clone(&self.servers.load()));
        if servers.get(&ServerId(id)).is_none_or(|known| known.health.has_failed()) {
            let threads = reply.servers.iter().find(|it| it.id == id).map_or(1, |it| it.threads);
            let server = Server::new(&self.dialer, &self.detector, id, url, threads)?;
            servers.insert(server.id, server);
            self.replace(servers);
        }
        Ok(())
    }

    fn replace(&self, servers: Servers) {
        for former in self.servers.load().values() {
            if servers.get(&former.id).is_none_or(|next| !Arc::ptr_eq(next, former)) {
                former.health.retire();
            }
        }
        self.servers.store(Arc::new(servers));
    }
}

/// Asks whoever is at `url` for the list of servers, on a connection of its own.
pub async fn ask_at(
    dialer: &Dialer,
    url: &str,
    timeout: Duration,
) -> Result<proto::Routes, Failure> {
    let server = Server::new(dialer, &health::new_detector(), 0, url, 1);
    server.map_err(Failure::NotTaken)?.routes(timeout, Default::default()).await
}

/// The servers that a reply shows as up.
pub fn up(reply: &proto::Routes) -> impl Iterator<Item = ServerId> {
    reply.servers.iter().filter(|route| route.load.is_some()).map(|route| ServerId(route.id))
}

pub fn has_majority(reply: &proto::Routes) -> bool {
    2 * up(reply).count() > reply.servers.len()
}
