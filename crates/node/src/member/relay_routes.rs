//! Relays messages round a broken or lossy link.
//!
//! Two servers that cannot reach each other may both reach a third. Every partition then has its
//! majority, yet no write could pass between the leaders on those two. So every envelope lists the
//! servers that its sender does not hear, and messages for a broken link go through a server that
//! is linked to both ends. Search threads use the same relays for their batons.
//!
//! A link that loses packets is listed as if it were broken, for as long as the probes that are sent
//! over it keep arriving later than the relayed messages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_consensus::longest_heartbeat_period;
use trellis_types::timing::TICK;
use trellis_types::{Moment, ServerId};

/// How long a link is gone round once it is found lossy. Each late probe adds as much again, up to
/// `LONGEST_DETOUR` from then. So a false alarm is soon over, and a lucky spell in a long fault is not
/// mistaken for its end.
const AVOID_LOSSY_FOR: Duration = Duration::from_secs(6);
const LONGEST_DETOUR: Duration = Duration::from_secs(18);
/// A probe is sent at every tick. One is late once relayed messages have kept arriving for this long
/// without it, as they do when TCP waits out a retransmission. Jitter must not count, nor a pause of
/// either server, or a detour would never end on a busy host.
const PROBE_IS_LATE: Duration = TICK.saturating_mul(5).checked_div(2).unwrap();

/// A lossy link is better than a dead relay, so it is gone round only through a server that was
/// heard this lately. That is sooner than the link's two ends would take each other to have paused.
const RELAY_HEARD_WITHIN: Duration = TICK.saturating_mul(2);
/// A peer stops listing a lossy link within this time of finding that only slow servers could relay.
/// If it goes on, the link may be broken in that direction alone, and a slow relay is better than none.
const UNLISTED_WITHIN: Duration = TICK.saturating_mul(3);

/// How long a peer may be silent and still count as heard.
fn silence(peers: usize) -> Duration {
    2 * longest_heartbeat_period(peers)
}

#[derive(Default)]
pub struct RelayRoutes {
    me: ServerId,
    peers: BTreeMap<ServerId, PeerRoute>,
    /// The servers from which nothing has lately come directly, or whose links are lossy.
    unheard: Vec<ServerId>,
    relays: BTreeMap<ServerId, ServerId>,
    /// The servers whose messages are slow just now. Both ends of a link that one of them relayed
    /// would seem slower still, so it relays only for a broken link, and only if no other can.
    pub delayed: BTreeSet<ServerId>,
    /// When any peer was last heard.
    heard_at: Moment,
}

#[derive(Default)]
struct PeerRoute {
    /// Until when the peer counts as heard directly. `known_until` is the same, but also counts
    /// relayed messages.
    direct_until: Moment,
    known_until: Moment,
    heard_at: Moment,
    heard_directly_at: Moment,
    /// For how long relayed messages have kept arriving since the last direct one.
    only_relayed_for: Duration,
    /// Until then a silence of the link is not held against it, since one of its ends was away.
    excused_until: Moment,
    /// For how long its direct messages have kept listing this server, while that used no relay.
    listed_me_for: Duration,
    /// Until when this end finds the link lossy.
    lossy_until: Moment,
    /// The servers that the peer last reported that it does not hear.
    unheard: Vec<ServerId>,
}

impl RelayRoutes {
    pub fn new(me: ServerId) -> Self {
        Self { me, ..Self::default() }
    }

    pub fn unheard(&self) -> &[ServerId] {
        &self.unheard
    }

    /// The server through which to send to `to`, unless that is best done directly.
    pub fn relay_for(&self, to: ServerId) -> Option<ServerId> {
        self.relays.get(&to).copied()
    }

    /// The relay for each server that cannot be reached directly.
    pub fn relays(&self) -> &BTreeMap<ServerId, ServerId> {
        &self.relays
    }

    /// The peers that have lately said that they hear this server directly.
    pub fn reached(&self, now: Moment) -> impl Iterator<Item = ServerId> {
        let hears =
            move |peer: &PeerRoute| now < peer.known_until && !peer.unheard.contains(&self.me);
        self.peers.iter().filter(move |(_, peer)| hears(peer)).map(|(&server, _)| server)
    }

    pub fn hear(&mut self, from: ServerId, unheard: &[ServerId], is_direct: bool, now: Moment) {
        let until = now + silence(self.peers.len());
        // If nobody has been heard for a heartbeat period, this server was paused or cut off.
        if now - std::mem::replace(&mut self.heard_at, now) > silence(self.peers.len()) / 2 {
            self.peers.values_mut().for_each(|peer| peer.excused_until = until);
        }
        let Some(peer) = self.peers.get_mut(&from) else { return };
        peer.known_until = until;
        unheard.clone_into(&mut peer.unheard);
        let gap = now - std::mem::replace(&mut peer.heard_at, now);
        if is_direct {
            if !unheard.contains(&self.me) {
                peer.listed_me_for = Duration::ZERO;
            } else if !self.relays.contains_key(&from) {
                peer.listed_me_for += (now - peer.heard_directly_at).min(TICK);
            }
            (peer.direct_until, peer.heard_directly_at) = (until, now);
            peer.only_relayed_for = Duration::ZERO;
        } else if peer.only_relayed_for <= PROBE_IS_LATE {
            peer.only_relayed_for += gap.min(TICK);
            // A link that has fallen silent while the peer runs is not trusted at its first message.
            let fell_silent = now >= peer.direct_until.max(peer.excused_until);
            if peer.only_relayed_for > PROBE_IS_LATE || fell_silent {
                peer.only_relayed_for = Duration::MAX;
                let longer = peer.lossy_until.max(now) + AVOID_LOSSY_FOR;
                peer.lossy_until = longer.min(now + LONGEST_DETOUR);
            }
        }
    }

    /// Goes round the link to `to` from the next revision on.
    pub fn avoid(&mut self, to: ServerId, now: Moment) {
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.lossy_until = peer.lossy_until.max(now + AVOID_LOSSY_FOR);
        }
    }

    /// The same for twice as long, since a stall is seldom a false alarm.
    pub fn avoid_stalled(&mut self, to: ServerId, now: Moment) {
        self.avoid(to, now + AVOID_LOSSY_FOR);
    }

    /// Chooses the relays again, and says whether they have changed.
    pub fn revise(&mut self, servers: impl Iterator<Item = ServerId> + Clone, now: Moment) -> bool {
        let direct_until = now + silence(self.peers.len());
        let others = servers.filter(|&server| server != self.me);
        if !others.clone().eq(self.peers.keys().copied()) {
            // A new server counts as heard at first, to give its messages time to arrive.
            let new = || PeerRoute { direct_until, ..PeerRoute::default() };
            self.peers =
                others.map(|id| (id, self.peers.remove(&id).unwrap_or_else(new))).collect();
        }
        let silent = self
            .peers
            .iter()
            .filter(|(_, peer)| now >= peer.direct_until || now < peer.lossy_until);
        self.unheard = silent.map(|(&server, _)| server).collect();

        let is_known = |server| self.peers.get(&server).filter(|peer| now < peer.known_until);
        let cannot_hear = |server, other| match is_known(server) {
            Some(peer) => peer.unheard.contains(&other),
            None => server == self.me && self.unheard.contains(&other),
        };
        let are_linked = |a, b| !cannot_hear(a, b) && !cannot_hear(b, a);
        let is_fit = |relay, to| {
            is_known(relay).is_some() && are_linked(self.me, relay) && are_linked(relay, to)
        };
        // A link that is gone round may well have healed, so it is better than one that is broken.
        let last_resort = |to| {
            let is_in_vain = is_known(to).is_none() || cannot_hear(to, self.me);
            let heard = self.peers.iter().filter(|(_, peer)| now < peer.direct_until);
            let heard = heard.map(|(&relay, _)| relay).filter(|_| is_in_vain);
            heard
                .filter(|&relay| relay != to && is_known(relay).is_some() && are_linked(relay, to))
                .min_by_key(|&relay| cannot_hear(relay, self.me))
        };
        let relay_for = |to| {
            let fit = self.peers.keys().copied().filter(|&relay| is_fit(relay, to));
            let PeerRoute { lossy_until, direct_until, listed_me_for, .. } = self.peers[&to];
            let is_delayed = |relay: &_| self.delayed.contains(relay);
            let relay = if now < lossy_until.min(direct_until) {
                let is_heard =
                    |relay: &_| now < self.peers[relay].heard_directly_at + RELAY_HEARD_WITHIN;
                let is_of_use = |relay: &_| !is_delayed(relay) || listed_me_for >= UNLISTED_WITHIN;
                // The present relay is kept, or one that is heard rarely would come and go.
                fit.filter(|relay| is_heard(relay) && is_of_use(relay))
                    .min_by_key(|relay| (is_delayed(relay), self.relay_for(to) != Some(*relay)))
            } else {
                fit.min_by_key(is_delayed).or_else(|| last_resort(to))
            };
            relay.map(|relay| (to, relay))
        };
        let broken = self.peers.keys().copied().filter(|&to| !are_linked(self.me, to));
        let relays = broken.filter_map(relay_for).collect();
        // While only slow servers could relay, a lossy link is not listed, or its other end would
        // take it for a broken one.
        let is_best_direct = |&to: &ServerId| {
            let mut fit = self.peers.keys().filter(|&&relay| is_fit(relay, to)).peekable();
            now < self.peers[&to].direct_until
                && fit.peek().is_some()
                && fit.all(|relay| self.delayed.contains(relay))
        };
        let listed = self.unheard.iter().copied().filter(|to| !is_best_direct(to)).collect();
        // A lossy link with no way round is listed no longer, since a broken one may need it.
        let has_no_relay = |&to: &_| !self.peers.keys().any(|&relay| is_fit(relay, to));
        for to in Vec::from_iter(self.unheard.iter().copied().filter(has_no_relay)) {
            // If it is silent, the peer is probably away, and may send its first message by a relay.
            self.peers.entry(to).and_modify(|peer| {
                (peer.lossy_until, peer.excused_until) = (Moment::ZERO, direct_until)
            });
        }
        self.unheard = listed;
        std::mem::replace(&mut self.relays, relays) != self.relays
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_detour_outlasts_a_lucky_spell_of_a_link_that_has_long_been_lossy() {
        let [me, lossy, relay] = [0, 1, 2].map(ServerId);
        let mut routes = RelayRoutes::new(me);
        routes.revise([me, lossy, relay].into_iter(), Moment::ZERO);
        routes.avoid(lossy, Moment::ZERO);
        // Probes are late once a second, except between 30 s and 37 s.
        for tick in 1..600 {
            let (now, is_lucky) = (Moment::ZERO + tick * TICK, (300..370).contains(&tick));
            routes.hear(relay, &[], true, now);
            routes.hear(lossy, &[], is_lucky || tick % 10 < 7, now);
            routes.revise([me, lossy, relay].into_iter(), now);
            assert_eq!(routes.relay_for(lossy), Some(relay), "at {now:?}");
        }
    }

    const ME: ServerId = ServerId(0);
    const LOSSY: ServerId = ServerId(1);
    const RELAY: ServerId = ServerId(2);

    /// Finds a link lossy, and has `hear` deliver the messages of each of so many ticks.
    fn after(ticks: u32, hear: impl Fn(&mut RelayRoutes, u32, Moment)) -> RelayRoutes {
        let mut routes = RelayRoutes::new(ME);
        routes.revise([ME, LOSSY, RELAY].into_iter(), Moment::ZERO);
        routes.avoid(LOSSY, Moment::ZERO);
        for tick in 1..=ticks {
            let now = Moment::ZERO + tick * TICK;
            hear(&mut routes, tick, now);
            routes.revise([ME, LOSSY, RELAY].into_iter(), now);
        }
        routes
    }

    #[test]
    fn a_detour_ends_after_the_longest_fault() {
        let routes = after(600 + 180, |routes, tick, now| {
            routes.hear(RELAY, &[], true, now);
            routes.hear(LOSSY, &[], tick >= 600 || tick % 10 < 7, now);
        });
        assert_eq!(routes.relay_for(LOSSY), None);
    }

    #[test]
    fn an_end_that_was_lucky_finds_the_link_lossy_again_while_the_other_still_goes_round() {
        let routes = after(200, |routes, tick, now| {
            routes.hear(RELAY, &[], true, now);
            routes.hear(LOSSY, &[ME], tick < 100 || tick % 10 < 7, now);
        });
        assert_eq!(routes.unheard(), [LOSSY]);
    }

    #[test]
    fn pauses_that_delay_relayed_messages_too_do_not_prolong_a_detour() {
        let routes = after(70, |routes, tick, now| {
            routes.hear(RELAY, &[], true, now);
            if tick % 10 < 6 {
                routes.hear(LOSSY, &[], false, now);
                routes.hear(LOSSY, &[], true, now);
            }
        });
        assert_eq!(routes.relay_for(LOSSY), None);
    }

    #[test]
    fn a_link_that_fell_silent_is_gone_round_for_a_while_after_its_next_message() {
        let mut routes = RelayRoutes::new(ME);
        routes.revise([ME, LOSSY, RELAY].into_iter(), Moment::ZERO);
        for tick in 1..100 {
            let now = Moment::ZERO + tick * TICK;
            routes.hear(RELAY, &[], true, now);
            if !(6..18).contains(&tick) {
                routes.hear(LOSSY, &[], tick != 18, now);
            }
            routes.revise([ME, LOSSY, RELAY].into_iter(), now);
            assert_eq!(routes.relay_for(LOSSY).is_some(), (15..78).contains(&tick), "{tick}");
        }
    }

    #[test]
    fn no_link_is_gone_round_because_one_of_its_ends_was_paused() {
        for is_own_pause in [true, false] {
            let mut routes = RelayRoutes::new(ME);
            for tick in (0..40).filter(|tick| !is_own_pause || !(10..30).contains(tick)) {
                let (now, is_away) = (Moment::ZERO + tick * TICK, (10..30).contains(&tick));
                routes.hear(
                    RELAY,
                    if (20..30).contains(&tick) { &[LOSSY] } else { &[] },
                    true,
                    now,
                );
                if !is_away {
                    // What was relayed during the pause is read first.
                    routes.hear(LOSSY, &[], tick != 30, now);
                    routes.hear(LOSSY, &[], true, now);
                }
                routes.revise([ME, LOSSY, RELAY].into_iter(), now);
            }
            assert_eq!(routes.relay_for(LOSSY), None, "{is_own_pause}");
        }
    }

    #[test]
    fn a_slow_server_relays_only_for_a_broken_link_that_no_other_can_go_round() {
        let [quick, broken] = [3, 4].map(ServerId);
        for (unheard, expected) in
            [(&[][..], [Some(quick); 2]), (&[LOSSY, broken][..], [None, Some(RELAY)])]
        {
            let mut routes = RelayRoutes::new(ME);
            routes.delayed.insert(RELAY);
            for tick in 0..20 {
                let now = Moment::ZERO + tick * TICK;
                routes.avoid(LOSSY, now);
                [LOSSY, RELAY].into_iter().for_each(|from| routes.hear(from, &[], true, now));
                routes.hear(quick, unheard, true, now);
                routes.revise([ME, LOSSY, RELAY, quick, broken].into_iter(), now);
            }
            assert_eq!([LOSSY, broken].map(|to| routes.relay_for(to)), expected);
            assert_eq!(routes.unheard().contains(&LOSSY), expected[0].is_some());
        }
    }

    #[test]
    fn a_slow_server_relays_to_a_peer_that_is_heard_but_keeps_listing_this_one() {
        for (listed_ticks, ticks, expected) in [(2, 2, None), (20, 20, Some(RELAY)), (20, 21, None)]
        {
            let routes = after(ticks, |routes, tick, now| {
                routes.delayed.insert(RELAY);
                routes.hear(RELAY, &[], true, now);
                routes.hear(LOSSY, if tick <= listed_ticks { &[ME] } else { &[] }, true, now);
            });
            assert_eq!(routes.relay_for(LOSSY), expected, "after {ticks} ticks");
        }
    }

    #[test]
    fn a_link_that_is_gone_round_is_the_last_resort_for_a_broken_one() {
        let broken = ServerId(3);
        let mut routes = RelayRoutes::new(ME);
        for tick in 0..20 {
            let now = Moment::ZERO + tick * TICK;
            routes.avoid(LOSSY, now);
            routes.hear(LOSSY, &[], true, now);
            routes.hear(RELAY, &[broken], true, now);
            routes.revise([ME, LOSSY, RELAY, broken].into_iter(), now);
        }
        assert_eq!(routes.relay_for(LOSSY), Some(RELAY));
        assert_eq!(routes.relay_for(broken), Some(LOSSY));
    }

    #[test]
    fn the_last_resort_is_a_server_that_hears_this_one_if_there_is_any() {
        let [deaf, avoided, relay, broken] = [1, 2, 3, 4].map(ServerId);
        let mut routes = RelayRoutes::new(ME);
        for tick in 0..20 {
            let now = Moment::ZERO + tick * TICK;
            routes.avoid(avoided, now);
            routes.hear(deaf, &[ME], true, now);
            routes.hear(avoided, &[], true, now);
            routes.hear(relay, &[broken], true, now);
            routes.revise([ME, deaf, avoided, relay, broken].into_iter(), now);
        }
        assert_eq!(routes.relay_for(broken), Some(avoided));
    }

    #[test]
    fn a_link_that_was_lossy_is_used_to_go_round_a_broken_one() {
        let routes = after(15, |routes, _, now| routes.hear(LOSSY, &[], true, now));
        assert_eq!(routes.relay_for(RELAY), Some(LOSSY));
    }
}
