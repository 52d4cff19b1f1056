//! What the client knows of the cluster, how it keeps that current, and which server it picks.
//!
//! Routes are only hints. Any server answers any call, so stale ones cost a hand-off and no more.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::sync::Notify;
use trellis_api::{Error, ErrorCode, Result, proto};
use trellis_routing::{LoadBiases, favour_own_zone};
use trellis_types::timing::{ROUTES_PERIOD, ROUTES_TIMEOUT};
use trellis_types::{Moment, ServerId};

use crate::access::{Access, Dialer};
use crate::call::{Failure, MAX_TRIES};
use crate::health;
use crate::layouts::{Advice, Layouts};
use crate::members::{Members, ask_at, has_majority, up};
use crate::server::{Server, dial};

const DISCOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// A router can be hundreds of MB. The wait ends sooner if the server is gone.
const MAP_TIMEOUT: Duration = Duration::from_secs(300);
/// How long the other URLs have to say that they lead to another cluster than the first.
const COMPARE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Routes {
    /// The server that the client first connected to, and the URL by which it did.
    pub seed: (ServerId, String),
    /// Whether calls go only to URLs that the user gave, so that no routes are needed.
    pinned: bool,
    pub dialer: Dialer,
    members: Members,
    /// The biases, and when they last changed.
    biases: ArcSwap<(LoadBiases, Moment)>,
    zone: Option<String>,
    /// The servers of that zone.
    own_zone: ArcSwap<Vec<ServerId>>,
    round_robin: AtomicUsize,
    /// The highest format that the cluster has been seen to have.
    pub format: AtomicU32,
    pub layouts: Arc<Layouts>,
    refresh_now: Arc<Notify>,
}

impl Routes {
    /// Fetches the list of servers from the first URL that answers. Unless `pinned`, a background
    /// task then keeps the list current.
    pub async fn discover(
        access: Access,
        pinned: bool,
        layouts: Arc<Layouts>,
    ) -> Result<Arc<Self>> {
        let dialer = Dialer::new(&access)?;
        let mut failures = Vec::new();
        let urls: Vec<_> = access.url.split(',').map(str::trim).collect();
        for (index, &url) in urls.iter().enumerate() {
            match ask_at(&dialer, url, DISCOVER_TIMEOUT).await {
                Ok(reply) => {
                    if access.cluster.is_none() {
                        compare(&dialer, url, &reply.cluster, &urls[index + 1..]).await?;
                    }
                    dialer.keep_to(&reply.cluster)?;
                    let members = Members::new(dialer.clone(), &urls, url, &reply)?;
                    if access.behind_proxy && !pinned {
                        members.add_proxies();
                    }
                    let routes = Self {
                        seed: (ServerId(reply.answered_by), url.to_owned()),
                        pinned: pinned || access.behind_proxy,
                        dialer,
                        members,
                        biases: ArcSwap::default(),
                        zone: access.zone.clone(),
                        own_zone: ArcSwap::default(),
                        round_robin: 0.into(),
                        format: reply.format.into(),
                        layouts,
                        refresh_now: Arc::default(),
                    };
                    return Ok(routes.start(&reply).await);
                }
                Err(Failure::NotTaken(error)) if error.code.blames_request() => return Err(error),
                // Something took the connection, and gave no answer in gRPC.
                Err(Failure::InDoubt(error)) if error.code == ErrorCode::Unavailable => {
                    let advice = "this client uses gRPC, so any proxy must pass on HTTP/2";
                    failures.push(format!("{url} ({error}; {advice})"))
                }
                Err(failure) => failures.push(format!("{url} ({})", Error::from(failure))),
            }
        }
        Err(Error::unavailable(format!("no Trellis server answers at {}", failures.join(" or "))))
    }

    async fn start(self, reply: &proto::Routes) -> Arc<Self> {
        let routes = Arc::new(self);
        if !routes.pinned {
            routes.learn_servers(reply, &[routes.seed.0]);
            if !has_majority(reply) {
                routes.fetch(Default::default(), ROUTES_TIMEOUT).await.ok();
            }
            tokio::spawn(keep_current(Arc::downgrade(&routes), routes.refresh_now.clone()));
            tokio::spawn(keep_looking(Arc::downgrade(&routes)));
        }
        routes
    }

    /// The server to coordinate a search for `vector`, apart from those already tried, and the route to
    /// send it.
    pub fn first_server(
        &self,
        collection: &str,
        vector: &[f32],
        tried: &[ServerId],
    ) -> Option<(Arc<Server>, Vec<u8>)> {
        if !self.pinned {
            let (servers, now) = (self.members.servers.load(), health::now());
            let (biases, own_zone) = (&self.biases.load().0, self.own_zone.load());
            let load_score = |id| {
                let server = servers.get(&id).filter(|_| !tried.contains(&id))?;
                let score = favour_own_zone(server.health.load_score(now)?, own_zone.contains(&id));
                Some(score + biases.of(id))
            };
            match self.layouts.advise(collection, vector, load_score) {
                Advice::StartAt((id, route)) => {
                    return Some((servers.get(&id)?.clone(), route.to_bytes()));
                }
                Advice::Fetch => self.refresh_now.notify_one(),
                Advice::Anywhere => {}
            }
        }
        Some((self.any_server(tried)?, Vec::new()))
    }

    /// Picks an untried server, round robin. An unhealthy server is picked only if no healthy one
    /// is left, and one that is only said to be down before one that has failed this client.
    pub fn any_server(&self, tried: &[ServerId]) -> Option<Arc<Server>> {
        let servers = self.members.servers.load();
        let untried = servers.values().filter(|server| !tried.contains(&server.id));
        let mut choices: Vec<_> = untried.clone().filter(|s| s.health.is_usable()).collect();
        if choices.is_empty() {
            choices.extend(untried.clone().filter(|server| !server.health.has_failed()));
        }
        if choices.is_empty() {
            choices.extend(untried);
        }
        // Nothing tells whether a proxy's server is cut off, so later ones are only fallbacks.
        let step = usize::from(!self.pinned);
        let next = self.round_robin.fetch_add(step, Relaxed).checked_rem(choices.len())?;
        Some(choices[next].clone())
    }

    /// The servers whose ids are known, which those behind further proxies are not.
    pub fn servers(&self) -> Vec<Arc<Server>> {
        let servers = self.members.servers.load();
        servers.values().filter(|it| !self.pinned || it.id == self.seed.0).cloned().collect()
    }

    pub fn server_count(&self) -> usize {
        self.members.servers.load().len()
    }

    pub async fn connect_all(&self) {
        let servers = self.members.servers.load_full();
        let healthy = servers.values().filter(|server| server.health.is_usable());
        futures::future::join_all(healthy.map(Server::connect)).await;
    }

    /// Fetches the layout of a collection, and from then on keeps it current.
    pub async fn follow(&self, collection: &str) -> Result<()> {
        if !self.pinned && !self.update(collection, true, DISCOVER_TIMEOUT).await? {
            self.update(collection, false, MAP_TIMEOUT).await?;
        }
        Ok(())
    }

    /// Fetches a collection's routes. Returns false if its map was omitted, and is needed.
    async fn update(&self, collection: &str, omit_map: bool, timeout: Duration) -> Result<bool> {
        let fetched = self.fetch(self.layouts.request(collection, omit_map), timeout).await;
        if fetched.as_ref().is_err_and(|error| error.code.blames_request()) {
            self.layouts.forget(collection);
        }
        self.layouts.learn(collection, fetched?).await
    }

    /// Fetches the routes again. Errors are ignored, because if no server answers, the cached
    /// routes are still the best guess. A new map is downloaded by a task of its own, so that the
    /// client goes on learning which servers are up.
    async fn refresh(self: &Arc<Self>) {
        let mut has_servers = false;
        for collection in self.layouts.followed() {
            let updated = self.update(&collection, true, ROUTES_TIMEOUT).await;
            has_servers |= updated.is_ok();
            if updated == Ok(false)
                && let Ok(turn) = self.layouts.downloading.clone().try_lock_owned()
            {
                let routes = self.clone();
                tokio::spawn(async move {
                    if routes.update(&collection, false, MAP_TIMEOUT).await == Ok(true) {
                        drop(turn);
                        // Another collection's map may be waiting.
                        routes.refresh_now.notify_one();
                    }
                });
            }
        }
        if !has_servers {
            self.fetch(Default::default(), ROUTES_TIMEOUT).await.ok();
        }
    }

    /// Asks one server. A map comes on a connection of its own, where no answer waits behind it.
    async fn ask(
        &self,
        server: &Arc<Server>,
        request: proto::RoutesRequest,
        timeout: Duration,
    ) -> Result<proto::Routes, Failure> {
        if request.omit_map || request.collection.is_empty() {
            return server.routes(timeout, request).await;
        }
        let mut stub = dial(&self.dialer, &server.url).map_err(Failure::NotTaken)?;
        server.call(timeout, |_| async move { stub.get_routes(request).await }).await
    }

    /// Asks for routes, and updates the servers from them.
    ///
    /// A server that is cut off reports all the others as down. So if a reply shows no majority up,
    /// servers that it calls down are asked, and the reply that shows the most servers up is used.
    async fn fetch(
        &self,
        request: proto::RoutesRequest,
        timeout: Duration,
    ) -> Result<proto::Routes> {
        let mut best = Err(Error::unavailable("no server is known"));
        // `covered` has those that were tried, and those on the same side of a cut as any of them.
        let (mut tried, mut covered) = (Vec::new(), Vec::new());
        while let Some(server) = self.any_server(&covered).filter(|_| tried.len() < MAX_TRIES) {
            tried.push(server.id);
            let answer = self.ask(&server, request.clone(), timeout).await;
            covered.extend(answer.iter().flat_map(up).chain([server.id]));
            if let Ok(reply) = &answer
                && server.url == self.seed.1
            {
                // The seed may have been upgraded since it gave no id.
                self.dialer.keep_to(&reply.cluster)?;
            }
            match answer {
                Ok(reply) if has_majority(&reply) => {
                    best = Ok(reply);
                    break;
                }
                Ok(reply)
                    if best.as_ref().is_ok_and(|best| up(best).count() >= up(&reply).count()) => {}
                Ok(reply) => best = Ok(reply),
                Err(Failure::NotTaken(error)) if error.code.blames_request() => return Err(error),
                Err(failure) => best = best.map_err(|_| failure.into()),
            }
        }
        best.inspect(|reply| self.learn_servers(reply, &tried))
    }

    fn learn_servers(&self, reply: &proto::Routes, asked: &[ServerId]) {
        let (biases, now) = (self.biases.load(), health::now());
        if now >= biases.1 + ROUTES_PERIOD / 2 {
            let loads = reply.servers.iter().filter_map(|s| Some((ServerId(s.id), s.load?)));
            self.biases.store(Arc::new((biases.0.after(loads.collect()), now)));
        }
        let near = reply.servers.iter().filter(|it| Some(&it.zone) == self.zone.as_ref());
        self.own_zone.store(Arc::new(near.map(|server| ServerId(server.id)).collect()));
        self.format.fetch_max(reply.format, Relaxed);
        self.members.learn(reply, asked);
    }
}

/// Fails if any of `others` leads to another cluster than `first` does, because nothing says which
/// of the two is meant.
async fn compare(dialer: &Dialer, first: &str, cluster: &str, others: &[&str]) -> Result<()> {
    let differs = async |url: &str| {
        let other = ask_at(dialer, url, COMPARE_TIMEOUT).await.ok()?.cluster;
        (!other.is_empty() && !cluster.is_empty() && other != cluster).then(|| {
            Error::invalid(format!(
                "{first} belongs to cluster {cluster}, and {url} to cluster {other}; correct the \
                 URLs, or name the cluster with --cluster"
            ))
        })
    };
    let mut asked = Vec::new();
    for url in others {
        asked.push(differs(url));
    }
    futures::future::join_all(asked).await.into_iter().flatten().next().map_or(Ok(()), Err)
}

async fn keep_current(routes: Weak<Routes>, refresh_now: Arc<Notify>) {
    loop {
        tokio::time::timeout(ROUTES_PERIOD, refresh_now.notified()).await.ok();
        let Some(routes) = routes.upgrade() else { return };
        routes.refresh().await;
    }
}

/// Runs apart from [`keep_current`], so that a silent URL delays no routes.
async fn keep_looking(routes: Weak<Routes>) {
    loop {
        tokio::time::sleep(ROUTES_PERIOD).await;
        let Some(routes) = routes.upgrade() else { return };
        routes.members.look_for_failed().await;
    }
}
