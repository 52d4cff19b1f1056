//! What heartbeats tell about the other servers: who is up or slow, who leads, and who may answer.
//!
//! All of this is only a hint, apart from the list of servers. Nothing here decides what is committed, or that an answer is up
//! to date.

mod slowness;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use trellis_types::format::FormatVersion;
use trellis_types::timing::{LAG_TICKS, SILENCE_TICKS, TICK, despite_drift, net_of_drift};
use trellis_types::{ClockReading, Moment, ServerId};

use crate::GroupId;
use crate::config::{MAX_PROMPT_SERVERS, NEWS_TICKS, distant_heartbeat_ticks};
use crate::disk_waits::{DiskProgress, DiskWaits};
use crate::lease::Stamp;
use crate::membership::Membership;
use crate::pace::{PaceJudge, PaceReport};
use crate::peer_distance::{PeerDistance, is_distant};
use crate::peer_latency::{self, PeerLatency};
use crate::wire::{Echo, Roles, ServerHeartbeat};
use crate::witness::{DiskVerdict, Incarnation};

/// A peer is down after two of its heartbeat periods and this much more.
const SLACK_TICKS: u32 = SILENCE_TICKS - 2;
/// How many of a peer's links must be reported to keep spiking before it counts as slow. A single one
/// may be bad in itself, or because of its other end.
const BAD_LINKS: usize = 2;
/// In a large cluster every server has a few bad links at times, so it takes one in so many.
const PEERS_PER_BAD_LINK: usize = 16;
/// A neighbour that has been silent for this many ticks has missed two heartbeats.
const STALLING_TICKS: u32 = 3;
/// A link has stalled once the peer has echoed the same heartbeat in this many further ticks. Both
/// servers ran in each, so no pause of either can feign that.
const STALE_ECHOES: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerStatus<'a> {
    pub up: bool,
    pub silent_for: Duration,
    pub incarnation: Incarnation,
    pub payload: &'a Bytes,
}

#[derive(Debug, Default)]
struct Peer {
    /// The peer's incarnation and its latest heartbeat.
    heard: Option<(Incarnation, ServerHeartbeat)>,
    heard_at: Moment,
    /// By the latest echo: when this server sent a heartbeat, and when that arrived by the peer's clock.
    last_trip: Option<(Moment, Stamp)>,
    silent_ticks: u32,
    /// All neighbours have been silent since this one was last heard, so the fault was probably here.
    is_silence_excused: bool,
    /// When the peer's present boot was first heard to [have started](Peers::started_at).
    started_at: Option<Moment>,
    latency: PeerLatency,
    disk_waits: DiskWaits,
    disk_progress: DiskProgress,
    distance: PeerDistance,
    /// For how many ticks in a row it has been much slower than most of the cluster.
    slow_ticks: u32,
    /// In how many ticks the peer has repeated its latest echo.
    stale_echoes: u32,
    /// The link counts as having just stalled until then.
    stalled_until: Moment,
    suspected: bool,
    /// The peer has closed or refused the connection since the latest heartbeat.
    has_hung_up: bool,
    /// This server's verdict on whether the peer's disk is old.
    verdict: Option<DiskVerdict>,
    shares_group: bool,
    /// This server's roles or its pace have changed since its last heartbeat to the peer.
    is_owed_news: bool,
}

impl Peer {
    fn recent_heartbeat(&self) -> Option<&ServerHeartbeat> {
        let (_, heartbeat) = self.heard.as_ref()?;
        (self.silent_ticks < 2 * u32::from(heartbeat.period_ticks) + SLACK_TICKS)
            .then_some(heartbeat)
    }

    /// The peer's latest heartbeat, if the peer is up, which means that messages get through both
    /// ways.
    fn live_heartbeat(&self) -> Option<&ServerHeartbeat> {
        self.recent_heartbeat().filter(|heartbeat| heartbeat.echo.is_some() && !self.suspected)
    }

    fn is_up(&self) -> bool {
        self.live_heartbeat().is_some()
    }

    /// Whether the peer is up, and its disk is neither stuck nor nearly full.
    fn can_save(&self) -> bool {
        self.live_heartbeat().is_some_and(|last| peer_latency::undue(last.disk_wait).is_zero())
    }

    /// Whether the peer's heartbeats have stopped for a moment, while those of others still come.
    fn is_stalling(&self) -> bool {
        let is_due = self.live_heartbeat().is_some_and(|last| last.period_ticks == 1);
        let has_started = self.started_at.is_some();
        is_due && has_started && self.silent_ticks >= STALLING_TICKS && !self.is_silence_excused
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    me: ServerId,
    peers: BTreeMap<ServerId, Peer>,
    /// The cluster's servers, once the host has listed them.
    listed: Option<BTreeSet<ServerId>>,
    /// The zones of the servers that have one.
    pub zones: BTreeMap<ServerId, String>,
    pub own_disk_waits: DiskWaits,
    pub own_disk_progress: DiskProgress,
    pub judge: PaceJudge,
    heartbeats_due: BTreeSet<ServerId>,
    /// The first tick at which this server held leases in most of its groups, if it has any. Until then it replays
    /// its log in long turns, which say nothing about its links or its machine.
    started_at: Option<Moment>,
    roles: Roles,
    pub payload: Bytes,
    leaders: BTreeMap<GroupId, (u64, ServerId)>,
    version: u64,
    /// At the last tick, most of the peers that share a group kept spiking.
    pub is_unsteady: bool,
    /// The time of the last tick at which `is_unsteady` was set.
    unsteady_at: Moment,
    /// The peers that kept spiking at the last tick, unless most did, and those that have stalled
    /// and that another server reports. Heartbeats report them.
    spiking_peers: Vec<ServerId>,
    /// The peers that are to blame for the links that keep spiking.
    known_spiking_peers: BTreeSet<ServerId>,
}

impl Peers {
    pub fn new(me: ServerId) -> Self {
        Self { me, ..Self::default() }
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.peers.keys().copied()
    }

    /// The cluster's other servers, or every peer if the host has not listed them.
    pub fn listed(&self) -> impl Iterator<Item = ServerId> {
        self.servers().filter(|&server| self.is_listed(server))
    }

    pub fn are_few(&self) -> bool {
        self.peers.len() < MAX_PROMPT_SERVERS
    }

    pub fn is_listed(&self, server: ServerId) -> bool {
        self.listed.as_ref().is_none_or(|listed| listed.contains(&server))
    }

    pub fn is_up(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_some_and(Peer::is_up)
    }

    pub fn silent_ticks(&self, server: ServerId) -> u32 {
        self.peers.get(&server).map_or(0, |peer| peer.silent_ticks)
    }

    pub fn can_save(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_some_and(Peer::can_save)
    }

    /// Whether a server's heartbeats arrive, even if it does not get this one's.
    pub fn is_heard(&self, server: ServerId) -> bool {
        let peer = self.peers.get(&server);
        peer.is_some_and(|peer| peer.recent_heartbeat().is_some() && !peer.has_hung_up)
    }

    /// Whether a server has closed its connection since it was last heard, or it is no peer any more.
    pub fn has_hung_up(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_none_or(|peer| peer.has_hung_up)
    }

    pub fn add(&mut self, server: ServerId) {
        if server != self.me && !self.peers.contains_key(&server) {
            self.peers.insert(server, Peer::default());
            self.heartbeats_due.insert(server);
        }
    }

    pub fn set_listed(&mut self, servers: &[ServerId]) {
        servers.iter().for_each(|&server| self.add(server));
        self.listed = Some(servers.iter().copied().collect());
    }

    /// `neighbours` share a group with this server, and get a heartbeat at every tick.
    pub fn tick(&mut self, tick: u64, neighbours: &BTreeSet<ServerId>) {
        neighbours.iter().for_each(|&server| self.add(server));
        let mut changed = false;
        let period = distant_heartbeat_ticks(self.peers.len());
        for (&server, peer) in &mut self.peers {
            let was_heard = peer.recent_heartbeat().is_some();
            peer.silent_ticks = peer.silent_ticks.saturating_add(1);
            let fell_silent = was_heard && peer.recent_heartbeat().is_none();
            changed |= fell_silent;
            let was_neighbour =
                std::mem::replace(&mut peer.shares_group, neighbours.contains(&server));
            let period = if peer.is_owed_news { NEWS_TICKS } else { period };
            let its_turn = (tick + u64::from(server.0)).is_multiple_of(period.into());
            if peer.shares_group || was_neighbour || fell_silent || its_turn {
                peer.is_owed_news = false;
                self.heartbeats_due.insert(server);
            }
        }
        let is_silent = |peer: &Peer| !peer.shares_group || peer.silent_ticks >= LAG_TICKS - 1;
        if self.peers.values().all(is_silent) {
            self.peers.values_mut().for_each(|peer| peer.is_silence_excused = true);
        }
        if let Some(listed) = &self.listed {
            self.peers.retain(|server, peer| {
                listed.contains(server) || peer.shares_group || peer.recent_heartbeat().is_some()
            });
        }
        if changed {
            self.refresh();
        }
    }

    /// Notes which servers [have started](Self::started_at), going by this one's `groups`.
    pub fn note_starts<'a>(
        &mut self,
        groups: impl Iterator<Item = (GroupId, &'a Membership)> + Clone,
        now: Moment,
    ) {
        let has_started = |&server: &ServerId| {
            let shared = groups.clone().filter(|(_, members)| members.on(server).is_some());
            let leased = shared.clone().filter(|&(id, _)| self.holds_lease(server, id)).count();
            shared.count() < (2 * leased).max(1)
        };
        let starting = self.peers.iter().filter(|(_, it)| it.started_at.is_none() && it.is_up());
        let started = Vec::from_iter(starting.map(|(&server, _)| server).filter(has_started));
        if self.started_at.is_none() && has_started(&self.me) {
            self.started_at = Some(now);
        }
        for server in started {
            self.peers.entry(server).and_modify(|peer| peer.started_at = Some(now));
        }
    }

    /// Works out which peers keep spiking, from this server's own trips and its peers' reports. The
    /// reports are needed because one other voter's grant is enough to keep a lease, so the whole
    /// group must agree, and a link with little traffic may take seconds to show packet loss.
    pub fn judge_steadiness(&mut self, now: Moment) {
        // A zone has up to half of a server's neighbours, since no two replicas share a zone.
        let is_true_of_most = |test: &dyn Fn(&PeerLatency) -> bool| {
            let neighbours = self.peers.values().filter(|peer| peer.shares_group);
            let count = neighbours.clone().filter(|peer| test(&peer.latency)).count();
            let heard = neighbours.filter(|peer| peer.is_up() || test(&peer.latency)).count();
            count > 1 && 3 * count > 2 * heard
        };
        self.is_unsteady = is_true_of_most(&|latency| latency.keeps_spiking(now));
        // If most peers seem to have stalled, it was this server that did.
        let may_second = !is_true_of_most(&|latency| latency.has_stalled(now));
        if self.is_unsteady {
            self.unsteady_at = now;
        }
        // A peer is reported only if it was still spiking when the cluster became steady, or has
        // spiked since. When several servers recover together, one is the last to count as steady,
        // but is no worse than the others.
        let stands_out =
            |peer: &Peer| !self.is_unsteady && peer.latency.has_spiked_since(self.unsteady_at);
        let heartbeats = self.peers.iter().filter_map(|(&id, p)| Some((id, p.live_heartbeat()?)));
        // Each report, as its author and the server that it names.
        let mut reports = Vec::new();
        for (reporter, heartbeat) in heartbeats {
            reports.extend(heartbeat.spiking_peers.iter().map(|&id| (reporter, id)));
        }
        // One long stall is enough to second another server's report. Waiting for two spikes on a
        // second link too would often take so long that the peer's lease outlasted the grace period.
        // Servers in one zone may be behind one bad switch, so a report of either is reason enough.
        let is_suspect = |server| reports.iter().any(|&(_, id)| self.are_together(id, server));
        let is_named = |&(&server, peer): &(&ServerId, &Peer)| {
            let is_seconded = may_second && peer.latency.has_stalled(now) && is_suspect(server);
            // A trip is timed only when it ends, but a stall that is under way need not be waited out.
            let stalls_again = may_second
                && !self.is_unsteady
                && peer.is_stalling()
                && (is_suspect(server) || peer.latency.has_spiked_since(now));
            (peer.latency.keeps_spiking(now) || is_seconded) && stands_out(peer) || stalls_again
        };
        self.spiking_peers = self.peers.iter().filter(is_named).map(|(&id, _)| id).collect();
        reports.extend(self.spiking_peers.iter().map(|&id| (self.me, id)));
        self.known_spiking_peers = self.to_blame_for(&reports);
    }

    /// Whether two servers are the same, or in one zone.
    pub fn are_together(&self, one: ServerId, other: ServerId) -> bool {
        let zone = self.zones.get(&one);
        one == other || zone.is_some() && self.zones.get(&other) == zone
    }

    /// The peers that these reports show to keep spiking. A server that loses packets finds sound
    /// ones to spike, so a report shows only that a link is bad. That counts against the end whose
    /// zone has more bad links, or else which has more itself, or else which more servers report.
    /// A zone counts only if it has an end of most bad links. Amid noise one zone always has the most,
    /// and a third of the cluster would be blamed, and then another third.
    fn to_blame_for(&self, reports: &[(ServerId, ServerId)]) -> BTreeSet<ServerId> {
        let mut links = BTreeMap::<ServerId, BTreeSet<ServerId>>::new();
        for (one, other) in reports.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            links.entry(one).or_default().insert(other);
        }
        let mut by_zone = BTreeMap::<_, usize>::new();
        for (one, other) in reports {
            let ends =
                BTreeSet::from_iter([one, other].into_iter().flat_map(|id| self.zones.get(id)));
            ends.into_iter().for_each(|zone| *by_zone.entry(zone).or_default() += 1);
        }
        by_zone.retain(|_, bad| 5 * *bad >= 4 * reports.len());
        let may_be_zone = !by_zone.is_empty();
        let are_together =
            |one, other| one == other || may_be_zone && self.are_together(one, other);
        let weigh = |&server: &ServerId| {
            let zone = links.iter().filter(|&(&id, _)| are_together(id, server));
            let against = reports.iter().filter(|&&(_, named)| named == server).count();
            (server, [zone.map(|(_, ends)| ends.len()).sum(), links[&server].len(), against])
        };
        let weights = BTreeMap::from_iter(links.keys().map(weigh));
        let blame = |server: &ServerId| {
            links[server].iter().filter(|other| weights[other] <= weights[server]).count()
        };
        let others = links.keys().copied().filter(|&server| server != self.me);
        let enough = BAD_LINKS.max(self.peers.len() / PEERS_PER_BAD_LINK);
        let agreed = Vec::from_iter(others.clone().filter(|server| blame(server) >= enough));
        // One link is enough against another server in such a server's zone.
        let is_known = |server: &ServerId| {
            blame(server) > 0 && agreed.iter().any(|&id| are_together(id, *server))
        };
        others.filter(is_known).collect()
    }

    /// Only links that have just spiked are named. The host watches them itself from then on, and
    /// should not go round one for as long as its penalty lasts.
    pub fn lossy_links(&self, now: Moment) -> impl Iterator<Item = ServerId> {
        let is_mutual = |server: &ServerId| {
            let heartbeat = self.peers.get(server).and_then(Peer::recent_heartbeat);
            heartbeat.is_some_and(|last| last.spiking_peers.contains(&self.me))
        };
        let has_spiked = move |server: &ServerId| {
            self.peers.get(server).is_some_and(|peer| peer.latency.has_spiked_since(now))
        };
        let named = self.spiking_peers.iter().copied().filter(has_spiked);
        named.filter(|server| !self.known_spiking_peers.contains(server)).filter(is_mutual)
    }

    /// The peers that have just run for a while without getting this server's heartbeats. Such a
    /// stall is only one spike, and holds up the report that would make a link's spikes mutual.
    pub fn stalled_links(&self, now: Moment) -> impl Iterator<Item = ServerId> {
        let stalled = self.peers.iter().filter(move |(_, peer)| now < peer.stalled_until);
        let stalled = stalled.map(|(&server, _)| server);
        stalled.filter(|server| !self.is_unsteady && !self.known_spiking_peers.contains(server))
    }

    /// The peers whose messages take much longer just now than the quickest peer's do.
    pub fn delayed_links(&self) -> impl Iterator<Item = ServerId> {
        let best =
            LazyCell::new(|| self.peers.values().filter_map(|peer| peer.latency.best()).min());
        let is_delayed = move |Peer { latency, .. }: &Peer| {
            latency.is_delayed_beside(Duration::ZERO)
                && latency.is_delayed_beside(best.unwrap_or_default())
        };
        self.peers.iter().filter(move |(_, peer)| is_delayed(peer)).map(|(&server, _)| server)
    }

    pub fn distant_peers(&self) -> impl Iterator<Item = ServerId> {
        let up = self.peers.iter().filter(|(_, peer)| peer.is_up());
        let trips = up.filter_map(|(&server, peer)| Some((server, peer.distance.trip()?)));
        let nearest = trips.clone().map(|(_, trip)| trip).min().unwrap_or_default();
        trips.filter(move |&(_, trip)| is_distant(trip, nearest)).map(|it| it.0)
    }

    pub fn queueing_delay(&self) -> Duration {
        let neighbours = self.peers.values().filter(|peer| peer.shares_group && peer.is_up());
        let mut delays = Vec::from_iter(neighbours.map(|peer| peer.latency.queueing_delay()));
        delays.sort_unstable();
        delays.get(delays.len() / 2).copied().unwrap_or_default()
    }

    pub fn keeps_spiking(&self, server: ServerId) -> bool {
        self.known_spiking_peers.contains(&server)
    }

    /// How long each live peer's log had been waiting for its disk to finish any sync, at its latest heartbeat.
    pub fn disk_stalls(&self) -> impl Iterator<Item = (ServerId, Duration)> {
        self.peers.iter().filter_map(|(&id, peer)| {
            let last = peer.live_heartbeat()?;
            Some((id, peer.disk_progress.stall(last.sent.at, last.disk_wait)))
        })
    }

    /// For how many ticks each live peer that reports an outage of `server` has found it down.
    pub fn reported_outages(&self, server: ServerId) -> impl Iterator<Item = u32> {
        let heartbeats = self.peers.values().filter_map(Peer::live_heartbeat);
        let outages = heartbeats.flat_map(|heartbeat| &heartbeat.outages);
        outages.filter(move |(id, _)| *id == server).map(|&(_, ticks)| ticks)
    }

    pub fn suspect(&mut self, server: ServerId, has_hung_up: bool) {
        self.peers.entry(server).and_modify(|peer| peer.has_hung_up |= has_hung_up);
        if let Some(peer) = self.peers.get_mut(&server).filter(|peer| peer.is_up()) {
            peer.suspected = true;
            self.refresh();
        }
    }

    pub fn heartbeat_soon(&mut self, server: ServerId) {
        self.heartbeats_due.insert(server);
    }

    /// How often a server is sent a heartbeat.
    pub fn heartbeat_period(&self, server: ServerId) -> Duration {
        let is_near = self.peers.get(&server).is_some_and(|peer| peer.shares_group);
        if is_near { TICK } else { TICK * distant_heartbeat_ticks(self.peers.len()).into() }
    }

    pub fn heartbeat_all_soon(&mut self) {
        self.heartbeats_due.extend(self.peers.keys());
    }

    /// Records this server's verdict on a peer's disk. A changed verdict is sent to the peer at
    /// once.
    pub fn set_verdict(&mut self, server: ServerId, verdict: DiskVerdict) {
        if self.peers.entry(server).or_default().verdict.replace(verdict) != Some(verdict) {
            self.heartbeats_due.insert(server);
        }
    }

    /// For each peer that has been heard, the least that its clock can read now.
    pub fn least_clocks(&self, now: Moment) -> impl Iterator<Item = ClockReading> {
        self.peers.iter().filter_map(move |(&server, peer)| {
            let Stamp { boot_id, at } = peer.heard.as_ref()?.1.sent;
            Some(ClockReading {
                server,
                boot: boot_id.0,
                at: at + net_of_drift(now - peer.heard_at),
            })
        })
    }

    /// Whether a heartbeat shows that this server's clock has stood still, after `since`. It does if
    /// far more time has passed for the peer since it got a message than has passed here since that was
    /// sent. Delays can only hide this, and never feign it.
    pub fn shows_clock_stopped(
        &self,
        from: ServerId,
        heartbeat: &ServerHeartbeat,
        now: Moment,
        since: Option<Moment>,
    ) -> bool {
        let trip = self.peers.get(&from).and_then(|peer| peer.last_trip);
        trip.is_some_and(|(sent, arrived)| {
            Some(sent) > since
                && arrived.boot_id == heartbeat.sent.boot_id
                && heartbeat.sent.at - arrived.at > despite_drift(now - sent) + TICK
        })
    }

    pub fn handle_heartbeat(
        &mut self,
        from: ServerId,
        incarnation: Incarnation,
        heartbeat: ServerHeartbeat,
        now: Stamp,
    ) {
        let distant_ticks = distant_heartbeat_ticks(self.peers.len());
        let peer = self.peers.entry(from).or_default();
        let overtaken = |(_, last): &(Incarnation, ServerHeartbeat)| {
            last.sent.boot_id == heartbeat.sent.boot_id && last.sent.at > heartbeat.sent.at
        };
        if peer.heard.as_ref().is_some_and(overtaken) {
            return;
        }
        peer.disk_progress.record(heartbeat.sent.at, heartbeat.disk_wait);
        if peer.recent_heartbeat().is_none() {
            self.heartbeats_due.insert(from);
        }
        if peer.heard.as_ref().is_some_and(|(_, last)| last.sent.boot_id != heartbeat.sent.boot_id)
        {
            peer.started_at = None;
        }
        // A restart does not clear the name of a peer that keeps spiking.
        let counts_from = match peer.latency.keeps_spiking(now.at) {
            true => Moment::ZERO,
            false => self.started_at.zip(peer.started_at).map_or(Moment::NEVER, |(a, b)| a.max(b)),
        };
        let echo = heartbeat.echo.filter(|echo| echo.sent.boot_id == now.boot_id);
        if let Some(echo) = echo {
            let held_since =
                heartbeat.sent.at.as_nanos().saturating_sub(echo.held.as_nanos() as u64);
            let arrived = Stamp { at: Moment::from_nanos(held_since), ..heartbeat.sent };
            let last = peer.last_trip.replace((echo.sent.at, arrived));
            if !peer.shares_group || last.is_none_or(|(sent, _)| sent != echo.sent.at) {
                peer.stale_echoes = 0;
            } else if peer.silent_ticks > 0 {
                peer.stale_echoes += 1;
                if peer.stale_echoes == STALE_ECHOES {
                    peer.stalled_until = now.at + 2 * TICK;
                }
            }
            // At most one period of the holding time is subtracted. The next heartbeat was sent
            // then, so if the peer was still echoing this one after that, the next one was delayed.
            let period = if peer.shares_group { TICK } else { TICK * distant_ticks.into() };
            let trip = (now.at - echo.sent.at).saturating_sub(echo.held.min(period));
            if echo.sent.at >= counts_from {
                peer.latency.watch_for_spike(trip, now.at);
            }
            peer.latency.record(trip, heartbeat.disk_wait, now.at);
            if let Some((_, last)) = &peer.heard
                && last.sent.boot_id == heartbeat.sent.boot_id
            {
                let gaps = [now.at - peer.heard_at, heartbeat.sent.at - last.sent.at];
                peer.distance.record(now.at - echo.sent.at, echo.held, gaps);
            }
        }
        let was_due = |(_, last): &(Incarnation, ServerHeartbeat)| {
            last.sent.boot_id == heartbeat.sent.boot_id
                && (last.period_ticks, heartbeat.period_ticks) == (1, 1)
        };
        if !std::mem::take(&mut peer.is_silence_excused)
            && peer.heard_at >= counts_from
            && peer.heard.as_ref().is_some_and(was_due)
        {
            peer.latency.record_silence(peer.silent_ticks, now.at);
        }
        peer.heard_at = now.at;
        if peer.silent_ticks > 0 {
            peer.disk_waits.record(heartbeat.disk_wait);
        }
        let unchanged = peer.live_heartbeat().map(|last| &last.roles)
            == heartbeat.echo.map(|_| &heartbeat.roles)
            && (peer.heard.as_ref()).is_some_and(|(life, last)| {
                (*life, last.pace.pace) == (incarnation, heartbeat.pace.pace)
            });
        peer.heard = Some((incarnation, heartbeat));
        peer.silent_ticks = 0;
        peer.suspected = false;
        peer.has_hung_up = false;
        if !unchanged {
            self.refresh();
        }
    }

    /// Sets the groups that this server leads and holds leases for, and schedules heartbeats to
    /// tell every peer of a change.
    pub fn set_roles(&mut self, roles: Roles) {
        if roles != self.roles {
            self.roles = roles;
            self.spread_news();
        }
    }

    fn spread_news(&mut self) {
        let is_small = self.are_few();
        for (&server, peer) in &mut self.peers {
            if is_small || peer.shares_group {
                self.heartbeats_due.insert(server);
            } else {
                peer.is_owed_news = true;
            }
        }
        self.refresh();
    }

    fn refresh(&mut self) {
        self.version += 1;
        self.leaders.clear();
        let others =
            self.peers.iter().filter_map(|(&id, peer)| Some((id, &peer.live_heartbeat()?.roles)));
        for (server, roles) in others.chain([(self.me, &self.roles)]) {
            for &(group, term) in &roles.leads {
                let leader = self.leaders.entry(group).or_insert((term, server));
                *leader = (term, server).max(*leader);
            }
        }
    }

    pub fn take_heartbeats(
        &mut self,
        sent: Stamp,
        disk_wait: Duration,
        format: FormatVersion,
    ) -> BTreeMap<ServerId, ServerHeartbeat> {
        let distant_ticks = distant_heartbeat_ticks(self.peers.len());
        let heartbeat = |server| {
            let peer = self.peers.get(&server)?;
            let held = sent.at - peer.heard_at;
            let heartbeat = ServerHeartbeat {
                sent,
                period_ticks: if peer.shares_group { 1 } else { distant_ticks },
                echo: peer.recent_heartbeat().map(|last| Echo { sent: last.sent, held }),
                disk_wait,
                spiking_peers: self.spiking_peers.clone(),
                verdict: peer.verdict,
                hearsay: None,
                outages: Vec::new(),
                clock: None,
                wants_answer: false,
                digest: None,
                is_firsthand: false,
                pace: match format >= FormatVersion::WHOLE_WRITES {
                    true => self.judge.report(peer.slow_ticks >= LAG_TICKS),
                    false => PaceReport::default(),
                },
                roles: self.roles.clone(),
                payload: self.payload.clone(),
            };
            Some((server, heartbeat))
        };
        std::mem::take(&mut self.heartbeats_due).into_iter().filter_map(heartbeat).collect()
    }

    pub fn status(&self, server: ServerId) -> Option<PeerStatus<'_>> {
        let peer = self.peers.get(&server)?;
        let (incarnation, heartbeat) = peer.heard.as_ref()?;
        Some(PeerStatus {
            up: peer.is_up(),
            silent_for: TICK * peer.silent_ticks,
            incarnation: *incarnation,
            payload: &heartbeat.payload,
        })
    }

    pub fn leader(&self, group: GroupId) -> Option<ServerId> {
        self.leaders.get(&group).map(|&(_, server)| server)
    }

    pub fn holds_lease(&self, server: ServerId, group: GroupId) -> bool {
        self.leases_of(server).binary_search(&group).is_ok()
    }

    pub fn leases_of(&self, server: ServerId) -> &[GroupId] {
        let of_peer =
            || self.peers.get(&server)?.live_heartbeat().map(|heartbeat| &heartbeat.roles);
        let roles = if server == self.me { Some(&self.roles) } else { of_peer() };
        roles.map_or(&[], |roles| &roles.leases)
    }

    pub fn version(&self) -> u64 {
        self.version
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_is_blamed_for_its_own_bad_links_and_not_for_having_the_most_amid_noise() {
        let (mut peers, servers) = (Peers::new(ServerId(0)), (0..144).map(ServerId));
        peers.set_listed(&Vec::from_iter(servers.clone()));
        peers.zones = servers.map(|id| (id, (id.0 % 3).to_string())).collect();
        let blamed = |reports: Vec<(u32, u32)>| {
            let reports = reports.into_iter().map(|(by, of)| (ServerId(by), ServerId(of)));
            Vec::from_iter(peers.to_blame_for(&Vec::from_iter(reports)).iter().map(|id| id.0))
        };
        let noise = || (1..142).flat_map(|id| [(id, id + 1), (id, (id * 7 + 2) % 144)]);
        let against = |id| (1..40).filter(move |by| by % 3 != id % 3).map(move |by| (by, id));
        assert_eq!(blamed(noise().collect()), [0; 0]);
        assert_eq!(blamed(noise().chain(against(100)).collect()), [100]);
        assert_eq!(blamed(against(100).chain([(50, 103)]).collect()), [100, 103]);
    }

    #[test]
    fn in_a_large_cluster_neighbours_hear_of_each_change_at_once_and_others_of_all_together() {
        let mut peers = Peers::new(ServerId(0));
        let neighbours = BTreeSet::from([ServerId(1)]);
        peers.set_listed(&Vec::from_iter((0..200).map(ServerId)));
        peers.tick(0, &neighbours);
        peers.heartbeats_due.clear();
        for group in 1..10 {
            peers.set_roles(Roles {
                leads: Vec::new(),
                leases: vec![trellis_types::PartitionId(group)],
            });
            assert_eq!(std::mem::take(&mut peers.heartbeats_due), neighbours);
        }
        (1..=NEWS_TICKS).for_each(|tick| peers.tick(tick.into(), &neighbours));
        assert_eq!(std::mem::take(&mut peers.heartbeats_due).len(), 199);
        peers.tick(u64::from(NEWS_TICKS) + 1, &neighbours);
        assert!(peers.heartbeats_due.len() < 15);
    }
}
