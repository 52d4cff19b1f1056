//! Noticing that this server may have gone back to a snapshot that includes its memory.
//!
//! Such a server keeps its boot id, its leadership and perhaps its connections, so only time gives it away:
//! either its own clock jumps, or every other server's does. It then **wakes**, which is a restart but for the
//! process: it takes a new boot id, gives up its roles, and waits for its witnesses.
//!
//! Until it notices, nothing that it says may count. So every packet carries a [`Pass`], which is the latest
//! reading of the addressee's clock that the sender trusts. A server trusts no reading after a jump, and none of
//! a clock that is new to it, until round trips to peers whose clocks have not jumped show that the change was
//! the other server's. One such peer may have gone back with it, so it asks two. It makes do with one only if no other is up,
//! and no clock has surely jumped. If it has too few, it wakes. The addressee holds a packet with a stale pass back
//! until it is shown a fresh one, which a server that has gone back never does.
//!
//! A boot that trusts no clock yet has nothing to notice a jump by, so any number of runs can go on from a snapshot
//! of it. They are told apart by what they first hear. Passes name the **run**, so nothing that was prepared earlier counts.
//!
//! journal/bug-120-snapshot-with-memory.md has the argument, and journal/bug-3601-3602-two-machines-go-back.md that for two machines.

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
    /// When the latest heartbeat was sent that the peer has echoed with its trusted clock.
    echoed: Option<Moment>,
    /// Whether the peer was up at the last tick, or has echoed a heartbeat since.
    is_up: bool,
}

impl Link {
    /// Whether the peer can show that this server has not gone back.
    fn is_sound(&self) -> bool {
        self.trusted.is_some() && self.doubted.is_none()
    }

    fn has_surely_jumped(&self) -> bool {
        self.trusted.zip(self.doubted).is_some_and(|(old, (_, new))| old.is_outrun_by(new))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Continuity {
    links: BTreeMap<ServerId, Link>,
    /// The clocks that this server trusted when it woke because it had gone back, or one of them had surely jumped.
    former: BTreeMap<ServerId, PeerClock>,
    /// When this boot has sent heartbeats.
    sent: VecDeque<Moment>,
    last_event: Moment,
    /// A hash of the heartbeats that were heard, which differs between two runs from one snapshot.
    entropy: u64,
    /// The entropy when this boot, as it waited for its witnesses, first trusted a clock. Otherwise zero.
    first_heard: u64,
    /// The peers that are to be sent a heartbeat, and to answer it at once.
    pub asked: BTreeSet<ServerId>,
    /// A peer has heard a heartbeat that this run did not send.
    has_gone_back: bool,
    pub must_wake: bool,
}

impl Continuity {
    /// Begins again under a new boot id, which is drawn from the seed that this returns.
    pub fn restart(&mut self, last: BootId) -> u64 {
        let seed = xxh3_64_with_seed(&self.last_event.as_nanos().to_le_bytes(), self.entropy);
        let mut former = std::mem::take(&mut self.former);
        if self.has_gone_back || self.has_any_surely_jumped() {
            former.extend(self.links.iter().filter_map(|(&id, link)| Some((id, link.trusted?))));
        }
        *self = Self { former, last_event: self.last_event, entropy: seed, ..Self::default() };
        seed ^ last.0
    }

    /// Whether a peer's clock has lost the time that this server's had when it woke, and the peer has not woken too.
    /// Its memory may then be as old as this server's.
    pub fn may_have_gone_back(&self, from: ServerId, beat: &ServerHeartbeat) -> bool {
        let present = PeerClock::of(beat, None, self.last_event);
        self.former.get(&from).zip(present).is_some_and(|(old, new)| old.keeps_step_with(new))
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
        if !is_own && Some(&at) > self.sent.front() {
            (self.has_gone_back, self.must_wake) = (true, true);
        }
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
        if beat.clock.is_none() {
            return Vec::new();
        }
        self.entropy = xxh3_64_with_seed(&beat.sent.at.as_nanos().to_le_bytes(), self.entropy);
        let echoed = self.recognise(beat.echo.map(|echo| echo.sent), me);
        let clock = PeerClock::of(beat, echoed, now).expect("it names its clock");
        let link = self.links.entry(from).or_default();
        if link.doubted.as_mut().is_some_and(|(_, doubted)| doubted.follow(clock)) {
            return Vec::new();
        }
        if link.trusted.as_mut().is_some_and(|trusted| trusted.follow(clock)) {
            // Any doubt came of a late heartbeat from before the peer's machine started.
            link.doubted = None;
            link.is_up |= echoed.is_some();
            link.echoed = link.echoed.max(echoed);
            return self.end_doubts();
        }
        if echoed.is_none() {
            return Vec::new();
        }
        (link.doubted, link.is_up) = (Some((now, clock)), true);
        // Nothing has been heard in this boot that could have become stale.
        if !self.trusts_any() {
            return self.trust_doubted_by(now);
        }
        let asked = Vec::from_iter(self.sound_links().map(|(server, _)| server).take(3));
        self.asked.extend(asked);
        Vec::new()
    }

    /// Trusts the clocks that were in doubt before the round trips of enough sound peers began.
    fn end_doubts(&mut self) -> Vec<ServerId> {
        if self.links.values().all(|link| link.doubted.is_none()) {
            return Vec::new();
        }
        let mut echoed = Vec::from_iter(self.sound_links().map(|(_, link)| link.echoed));
        echoed.sort_unstable();
        let needed = echoed.len().clamp(self.least_sound_peers(), 2);
        let proven = echoed.into_iter().nth_back(needed - 1).flatten();
        proven.map(|moment| self.trust_doubted_by(moment)).unwrap_or_default()
    }

    fn trust_doubted_by(&mut self, moment: Moment) -> Vec<ServerId> {
        let trust = |(&server, link): (&ServerId, &mut Link)| {
            link.trusted = Some(link.doubted.take_if(|(since, _)| *since <= moment)?.1);
            Some(server)
        };
        self.links.iter_mut().filter_map(trust).collect()
    }

    /// Those whose peers are up.
    fn sound_links(&self) -> impl Iterator<Item = (ServerId, &Link)> {
        self.links.iter().filter(|(_, it)| it.is_up && it.is_sound()).map(|(&id, it)| (id, it))
    }

    fn has_any_surely_jumped(&self) -> bool {
        self.links.values().any(Link::has_surely_jumped)
    }

    fn least_sound_peers(&self) -> usize {
        if self.has_any_surely_jumped() { 2 } else { 1 }
    }

    /// Decides to wake if a clock is in doubt, and too few peers are left to end the doubt. A peer that is down counts
    /// only if its clock has surely jumped.
    pub fn tick(&mut self, is_up: impl Fn(ServerId) -> bool) {
        self.links.iter_mut().for_each(|(&id, link)| link.is_up = is_up(id));
        let is_in_doubt = self.has_any_surely_jumped()
            || self.links.values().any(|link| link.doubted.is_some() && link.is_up);
        self.must_wake |= is_in_doubt && self.sound_links().count() < self.least_sound_peers();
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
