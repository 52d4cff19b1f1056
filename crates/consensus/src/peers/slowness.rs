//! Which peers are much slower than a majority, by their trips and their disks.
//!
//! The one rule is used twice. Beside the cluster's majority, it gives this server's word on each peer, from which
//! that peer judges its [pace](crate::pace). Beside a group's majority, it says whom the group does without. That
//! cannot wait for the verdict, which may have to cross the slow link twice.

use std::cmp::Reverse;
use std::time::Duration;

use trellis_types::timing::{LAG_TICKS, LONGEST_ELECTION, ticks};
use trellis_types::{Moment, ServerId};

use super::{Peer, Peers};
use crate::disk_waits::DiskWaits;
use crate::membership::{MemberId, Membership};
use crate::pace::Pace;
use crate::peer_latency::undue;

/// What a majority of some servers achieve.
struct Yardstick {
    trip: Duration,
    ordinary_wait: Duration,
    upper_quartile: Duration,
}

type Figure<'a> = &'a dyn Fn(ServerId) -> Duration;

impl Peers {
    /// A server's latest verdict on itself, even if it has since gone down.
    pub fn pace(&self, server: ServerId) -> Pace {
        let of_peer = || Some(self.peers.get(&server)?.heard.as_ref()?.1.pace.pace);
        if server == self.me { self.judge.pace() } else { of_peer().unwrap_or_default() }
    }

    /// Revises this server's word on each peer, and its verdict on itself. `disk_wait` is how long its own log
    /// has been waiting for its disk.
    pub fn judge_paces(&mut self, disk_wait: Duration, now: Moment) {
        let live = Vec::from_iter(self.listed().filter(|&server| self.is_up(server)));
        let usual = self.yardstick(disk_wait, |figure| {
            let mut all = Vec::from_iter(live.iter().copied().chain([self.me]).map(figure));
            *all.select_nth_unstable(live.len().div_ceil(2)).1
        });
        let is_slow = |(server, peer): (&ServerId, &Peer)| {
            // A full disk reports an endless wait, which says nothing of its speed.
            let has_room = peer.heard.as_ref().is_some_and(|it| it.1.disk_wait < Duration::MAX);
            has_room && self.lags(peer, &usual, now)
                || !self.is_unsteady && self.known_spiking_peers.contains(server)
        };
        let slow = Vec::from_iter(self.peers.iter().map(is_slow));
        for (peer, is_slow) in self.peers.values_mut().zip(slow) {
            peer.slow_ticks = if is_slow { peer.slow_ticks.saturating_add(1) } else { 0 };
        }

        let report = |server| Some(self.peers.get(server)?.live_heartbeat()?.pace);
        if self.judge.revise(&Vec::from_iter(live.iter().filter_map(report)), now) {
            let (pace, withheld_percent) = (self.judge.pace(), self.judge.withheld_percent);
            tracing::info!(?pace, withheld_percent, "how this server keeps pace with the others");
            self.spread_news();
        }
    }

    /// The voters and read replicas of a group that are too slow to wait for.
    pub fn slow_in(&self, members: &Membership, disk_wait: Duration, now: Moment) -> Vec<ServerId> {
        let usual = self.yardstick(disk_wait, |figure| {
            members.majority_value(|voter| Reverse(figure(voter.server))).0
        });
        let is_doubted = |server: &ServerId| {
            self.pace(*server).is_slow()
                || !self.is_unsteady && self.known_spiking_peers.contains(server)
        };
        // A server that is only doubted is done without if the others are a majority that keeps up.
        let is_sound = |MemberId { server, .. }| {
            let keeps_up = match server == self.me {
                true => disk_wait < ticks(LAG_TICKS),
                false => self.live_peer(server).is_some_and(|peer| !self.lags(peer, &usual, now)),
            };
            keeps_up && !is_doubted(&server)
        };
        let has_sound_majority = members.majority_value(is_sound);
        // A slow server still counts as slow while it is down. Otherwise each stall that is long
        // enough to make it look down would end with a new lease for it.
        let is_slow = |server: &_| {
            let peer = self.peers.get(server);
            peer.is_some_and(|peer| {
                has_sound_majority && is_doubted(server) || self.lags(peer, &usual, now)
            })
        };
        let holders = members.ids().filter(|&id| members.is_voter_or_read_replica(id));
        holders.map(|holder| holder.server).filter(is_slow).collect()
    }

    pub fn slow_disks(&self) -> impl Iterator<Item = ServerId> {
        let all = self.peers.iter().map(|(&id, peer)| (id, &peer.disk_waits));
        all.chain([(self.me, &self.own_disk_waits)])
            .filter(|it| it.1.has_been_slow())
            .map(|it| it.0)
    }

    pub fn is_any_disk_slow(&self) -> bool {
        self.slow_disks().any(|server| server == self.me || self.is_up(server))
    }

    /// The live servers whose disks drag beside most others, each with its median wait.
    pub fn dragging_disks(&self) -> Vec<(ServerId, Duration)> {
        let live = self.peers.iter().filter(|(_, peer)| peer.is_up());
        let live = live.map(|(&id, peer)| (id, &peer.disk_waits));
        let mut all = Vec::from_iter(live.chain([(self.me, &self.own_disk_waits)]));
        all.sort_by_key(|(_, waits)| waits.upper_quartile());
        let usual = all[all.len() / 2].1.upper_quartile();
        all.retain(|(_, waits)| waits.drags_beside(usual));
        all.into_iter().map(|(id, waits)| (id, waits.median())).collect()
    }

    fn live_peer(&self, server: ServerId) -> Option<&Peer> {
        self.peers.get(&server).filter(|peer| peer.is_up())
    }

    /// `of_majority` gives the least value of a figure that a majority do not exceed.
    fn yardstick(
        &self,
        disk_wait: Duration,
        of_majority: impl Fn(Figure) -> Duration,
    ) -> Yardstick {
        let trip = of_majority(&|server| match server == self.me {
            true => undue(disk_wait),
            false => (self.live_peer(server))
                .and_then(|peer| peer.latency.yardstick(self.is_unsteady))
                .unwrap_or(Duration::MAX),
        });
        let of_most_disks = |figure: fn(&DiskWaits) -> Duration| {
            of_majority(&|server| match server == self.me {
                true => figure(&self.own_disk_waits),
                false => self.live_peer(server).map_or(Duration::MAX, |it| figure(&it.disk_waits)),
            })
        };
        let [ordinary_wait, upper_quartile] =
            [DiskWaits::ordinary, DiskWaits::upper_quartile].map(of_most_disks);
        Yardstick { trip, ordinary_wait, upper_quartile }
    }

    fn lags(&self, peer: &Peer, usual: &Yardstick, now: Moment) -> bool {
        let has_hung =
            peer.heard.as_ref().is_some_and(|(_, last)| last.disk_wait >= LONGEST_ELECTION);
        let excused = if has_hung { Duration::ZERO } else { undue(usual.ordinary_wait) };
        peer.latency.is_slow_beside(usual.trip.max(excused), self.is_unsteady, now)
            || !self.is_unsteady && peer.disk_waits.drags_beside(usual.upper_quartile)
    }
}
