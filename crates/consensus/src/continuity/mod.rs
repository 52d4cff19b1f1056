//! Noticing that this server may have gone back to a snapshot that includes its memory.
//!
//! Such a server keeps its boot id, its leadership and perhaps its connections, so only time gives it away:
//! either its own clock jumps, or every other server's does. It then **wakes**, which is a restart but for the
//! process: it takes a new boot id, gives up its roles, and waits for its witnesses.
//!
//! Until it notices, nothing that it says may count. So every packet carries a [`Pass`], which is the latest
//! reading of the addressee's clock that the sender trusts. A server trusts no reading after a jump, and none of
//! a clock that is new to it, until a round trip to a peer whose clock has not jumped shows that the change was
//! the other server's. If it has no such peer, it wakes. The addressee holds a packet with a stale pass back
//! until it is shown a fresh one, which a server that has gone back never does.
//!
//! A boot that trusts no clock yet has nothing to notice a jump by, so any number of runs can go on from a snapshot
//! of it. They are told apart by what they first hear. Passes name the **run**, so nothing that was prepared earlier counts.
//!
//! journal/bug-120-snapshot-with-memory.md has the argument.

mod held;
mod peer_clock;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::timing::{LEASE, ticks};
use trellis_types::{Moment, ServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::held::HeldBack;
use self::peer_clock::PeerClock;
use crate::lease::Stamp;
use crate::wire::ServerHeartbeat;
use crate::witness::BootId;

/// A clock has jumped if it gains this much at once.
const JUMP: Duration = ticks(15);
/// A pass is fresh for this long, and for as long again as the addressee takes to send its next heartbeat.
const FRESH_FOR: Duration = LEASE;
/// For how long a server remembers when it sent heartbeats. An echo or a pass of an earlier one is ignored.
const SENT_REMEMBERED_FOR: Duration = Duration::from_secs(30);

/// Shows how lately the sender of a message was sure that it had not gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The sender's [run](Continuity::run_of).
    pub(crate) sender: BootId,
    /// The last of the addressee's heartbeats that the sender trusts.
    pub(crate) reading: Option<Stamp>,
}

#[derive(Debug, Default)]
struct Link {
    trusted: Option<PeerClock>,
    /// A clock that has jumped or is new, and when that was noticed.
    doubted: Option<(Moment, PeerClock)>,
    /// The latest reading in the peer's passes, and the boot that showed it.
    shown: Option<(Moment, BootId)>,
}

#[derive(Debug, Default)]
pub(crate) struct Continuity {
    links: BTreeMap<ServerId, Link>,
    /// When this boot has sent heartbeats.
    sent: VecDeque<Moment>,
    last_event: Moment,
    /// A hash of the heartbeats that were heard, which differs between two runs from one snapshot.
    entropy: u64,
    /// The entropy when this boot, as it waited for its witnesses, first trusted a clock. Otherwise zero.
    first_heard: u64,
    /// The peers that are to be sent a heartbeat, and to answer it at once.
    pub asked: BTreeSet<ServerId>,
    pub must_wake: bool,
}

impl Continuity {
    /// Begins again under a new boot id, which is drawn from the seed that this returns.
    pub fn restart(&mut self, last: BootId) -> u64 {
        let seed = xxh3_64_with_seed(&self.last_event.as_nanos().to_le_bytes(), self.entropy);
        *self = Self { last_event: self.last_event, entropy: seed, ..Self::default() };
        seed ^ last.0
    }

    /// Call this before any event is acted on. A server that has never heard a peer has nobody to ask.
    pub fn read_own_clock(&mut self, now: Moment) {
        let has_jumped = now - std::mem::replace(&mut self.last_event, now) > JUMP;
        self.must_wake |= has_jumped && self.trusts_any();
    }

    /// Tells this run from any other that went on from a snapshot of a boot that trusted no clock.
    pub fn begin_run(&mut self) {
        self.first_heard = self.entropy;
    }

    pub fn run_of(&self, boot: BootId) -> BootId {
        BootId(boot.0 ^ self.first_heard)
    }

    pub fn trusts_any(&self) -> bool {
        self.links.values().any(|link| link.trusted.is_some())
    }

    pub fn note_heartbeats(&mut self, now: Moment) {
        if self.sent.back() < Some(&now) {
            self.sent.push_back(now);
        }
        while self.sent.pop_front_if(|sent| now - *sent > SENT_REMEMBERED_FOR).is_some() {}
    }

    /// When this boot sent a heartbeat that a peer says it has heard. If it sent none then, it has gone back.
    fn recognise(&mut self, heard: Option<Stamp>, me: BootId) -> Option<Moment> {
        let at = heard.filter(|stamp| stamp.boot_id == me)?.at;
        let is_own = self.sent.binary_search(&at).is_ok();
        self.must_wake |= !is_own && Some(&at) > self.sent.front();
        is_own.then_some(at)
    }

    /// Notes a peer's heartbeat, and returns the peers whose clocks are trusted from now on.
    pub fn hear(
        &mut self,
        from: ServerId,
        beat: &ServerHeartbeat,
        me: BootId,
        now: Moment,
    ) -> Vec<ServerId> {
        let Some(clock) = PeerClock::of(beat, now) else { return Vec::new() };
        self.entropy = xxh3_64_with_seed(&beat.sent.at.as_nanos().to_le_bytes(), self.entropy);
        let echoed = self.recognise(beat.echo.map(|echo| echo.sent), me);
        let link = self.links.entry(from).or_default();
        if link.doubted.as_mut().is_some_and(|(_, doubted)| doubted.follow(clock)) {
            return Vec::new();
        }
        if link.trusted.as_mut().is_some_and(|trusted| trusted.follow(clock)) {
            // Any doubt came of a late heartbeat from before the peer's machine started.
            link.doubted = None;
            return echoed.map(|sent| self.trust_doubted_by(sent)).unwrap_or_default();
        }
        if echoed.is_none() {
            return Vec::new();
        }
        link.doubted = Some((now, clock));
        // Nothing has been heard in this boot that could have become stale.
        if !self.trusts_any() {
            return self.trust_doubted_by(now);
        }
        self.asked.extend(Vec::from_iter(self.sound_links().take(3)));
        Vec::new()
    }

    fn trust_doubted_by(&mut self, moment: Moment) -> Vec<ServerId> {
        let trust = |(&server, link): (&ServerId, &mut Link)| {
            link.trusted = Some(link.doubted.take_if(|(since, _)| *since <= moment)?.1);
            Some(server)
        };
        self.links.iter_mut().filter_map(trust).collect()
    }

    fn sound_links(&self) -> impl Iterator<Item = ServerId> {
        let sound =
            self.links.iter().filter(|(_, it)| it.trusted.is_some() && it.doubted.is_none());
        sound.map(|(&server, _)| server)
    }

    /// Decides to wake if a running peer's clock is in doubt, and no other peer is left to end the doubt.
    pub fn tick(&mut self, is_up: impl Fn(ServerId) -> bool) {
        let is_in_doubt = self.links.iter().any(|(&id, link)| link.doubted.is_some() && is_up(id));
        self.must_wake |= is_in_doubt && !self.sound_links().any(is_up);
    }

    pub fn pass_for(&self, to: ServerId, me: BootId) -> Pass {
        let trusted = self.links.get(&to).and_then(|link| link.trusted);
        Pass { sender: self.run_of(me), reading: trusted.map(|clock| clock.reading) }
    }

    /// Notes a peer's pass, and says whether it is fresh. The peer is sent a heartbeat every `period`.
    pub fn check(&mut self, from: ServerId, pass: Pass, me: BootId, period: Duration) -> bool {
        let Some(at) = self.recognise(pass.reading, me) else { return false };
        let shown = &mut self.links.entry(from).or_default().shown;
        if shown.is_none_or(|(last, _)| last <= at) {
            *shown = Some((at, pass.sender));
        }
        self.last_event - at <= FRESH_FOR + period
    }

    fn shown_by(&self, server: ServerId) -> Option<(Moment, BootId)> {
        self.links.get(&server)?.shown
    }
}
