//! The rounds of probes by which all of a server's search threads [confirm their
//! leases](crate::consistency::lease_checks).
//!
//! A *probe* asks another server for a reading of its clock. Probes are sent in numbered rounds, and
//! a visit notes the number of the next round as it arrives. Any answer to that round or a later one
//! was read after the visit arrived, so it serves that visit, whichever thread asked for it.
//! A round is numbered by the nanosecond at which it leaves, or at which its last visit arrived if its thread
//! read the clock before that. So if a machine has gone back with its memory, no visit that has arrived since
//! is served by a number from its lost future, to which an answer may still be on its way.
//!
//! A round is sent only when a visit needs one. It waits for company only if the last round had some,
//! so an idle server sends none, a lone search's leaves at once, and a busy server's are milliseconds apart.
//! A busy server's rounds need nearly all of its leases anyway. So it counts visits as they arrive, and
//! the answers come while they queue and walk.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trellis_routing::{LatencyEstimate, OWN_PAUSE};
use trellis_store::{InlineGrantors, InlineQuorum};
use trellis_types::{ClockReading, CollectionId, Moment, ServerId, fewest_to_ask};

use crate::baton::message::SearchTicket;
use crate::view::View;

/// The longest that a round waits for more visits to share it, until the host [says](Probes::set_gap).
pub(crate) const GAP: Duration = Duration::from_millis(2);
/// Nor does it wait once this many need it, since each then pays little.
const CROWD: usize = 12;
/// A server is busy while its rounds serve this many visits.
const BUSY: usize = 4;
/// The least and the most of [`Rounds::patience`].
pub(crate) const PATIENCE: Duration = OWN_PAUSE;
const MOST_PATIENCE: Duration = Duration::from_millis(10);
/// For how long a server that owes an answer is asked only if no other will do.
const SHUNNED_FOR: Duration = Duration::from_secs(1);
/// How many rounds a server may still answer. It has been silent for long if it owes more.
const MOST_OWED: usize = 256;

/// What one server's search threads share.
pub struct Probes {
    /// The number of a round at the clock's zero.
    origin: u64,
    /// No later round has a lower number, and no earlier one so high a number.
    next_round: AtomicU64,
    /// Counts the answers, so that a thread can tell without the lock whether it has any news.
    answers: AtomicU64,
    rounds: Mutex<Rounds>,
}

#[derive(Default)]
pub(crate) struct Rounds {
    peers: FxHashMap<ServerId, Peer>,
    /// The leases that the next round is for.
    wanted: Vec<Claim>,
    /// The collections of which it is for every lease.
    foreseen: Vec<CollectionId>,
    /// How many searches want it, and the last of them.
    askers: usize,
    last_asker: SearchTicket,
    /// How many wanted the last round, and for how many the next one waits.
    served: usize,
    expected: usize,
    last_sent: Moment,
    last_arrival: Moment,
    pub gap: Duration,
    /// How long probes take to be answered.
    trips: LatencyEstimate,
    /// The threads that wait for answers.
    sleepers: Vec<u16>,
    last_cover: Cover,
}

/// A choice of servers to probe. A busy server's rounds nearly all pose the same problem, so the last is kept.
#[derive(Default)]
struct Cover {
    /// The servers that are asked in any case.
    given: Vec<ServerId>,
    /// How many answers each quorum needs, and who can give them.
    quorums: Vec<(usize, SmallVec<[ServerId; 4]>)>,
    added: Vec<ServerId>,
}

#[derive(Default)]
struct Peer {
    /// The first answer to the latest round that it has answered.
    answer: Option<(u64, ClockReading)>,
    /// The rounds in which it was asked since then, in order.
    owed: VecDeque<u64>,
    /// When it counts as late, if it owes an answer.
    late: Range<Moment>,
    /// The round whose trip is being timed, and when it was sent.
    timed: Option<(u64, Moment)>,
}

/// A lease on which a visit relies.
#[derive(Clone)]
pub(crate) struct Claim {
    pub grantors: InlineGrantors,
    /// The first round that was sent after the visit arrived. Earlier ones prove nothing.
    pub first_round: u64,
    /// Whether its answers are overdue, so that all grantors are asked and not just enough.
    pub is_overdue: bool,
}

/// What is known of one grant, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    /// Its grantor's clock has passed its end or begun again, or the grantor is overdue and down.
    Lapsed,
    Unasked,
    /// An answer is on its way.
    Asked,
    Confirmed,
}

impl Probes {
    /// `seed` should be random, so that an answer from before a restart matches no round.
    pub fn new(seed: u64) -> Self {
        let rounds = Mutex::new(Rounds { gap: GAP, ..Rounds::default() });
        Self { origin: seed / 2, next_round: (seed / 2).into(), answers: 0.into(), rounds }
    }

    /// Sets how long a round may wait for company.
    pub fn set_gap(&self, gap: Duration) {
        self.lock().gap = gap;
    }

    pub(crate) fn next_round(&self) -> u64 {
        self.next_round.load(SeqCst)
    }

    /// Notes that a visit has arrived. Returns the first round that can serve it, and when that is due.
    pub(crate) fn arrive(&self, collection: CollectionId, now: Moment) -> (u64, Moment) {
        let mut rounds = self.lock();
        if rounds.served >= BUSY {
            rounds.askers += 1;
            if !rounds.foreseen.contains(&collection) {
                rounds.foreseen.push(collection);
            }
        }
        (self.first_round(&mut rounds, now), rounds.next_due())
    }

    /// The first round that can serve a visit. The clock must have been read after that arrived.
    pub(crate) fn first_round(&self, rounds: &mut Rounds, now: Moment) -> u64 {
        rounds.last_arrival = rounds.last_arrival.max(now);
        self.next_round()
    }

    pub(crate) fn answers(&self) -> u64 {
        self.answers.load(SeqCst)
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Rounds> {
        self.rounds.lock()
    }

    /// Begins a round if one is due, and returns its number and the servers to probe.
    pub(crate) fn poll_round(
        &self,
        me: ServerId,
        view: &View,
        now: Moment,
    ) -> Option<(u64, Vec<ServerId>)> {
        let mut rounds = self.lock();
        if now < rounds.next_due() {
            return None;
        }
        let round = self.next_round().max(self.origin + now.max(rounds.last_arrival).as_nanos());
        self.next_round.store(round + 1, SeqCst);
        while let Some(id) = rounds.foreseen.pop() {
            let replicas = view.collections.get(&id).into_iter().flat_map(|it| it.local.values());
            for replica in replicas.filter(|replica| replica.is_searchable(now)) {
                rounds.want(&Claim {
                    grantors: replica.inline_grantors(),
                    first_round: round,
                    is_overdue: false,
                });
            }
        }
        let (servers, patience) = (rounds.cover(me, view, now), rounds.patience());
        for &server in &servers {
            let peer = rounds.peers.entry(server).or_default();
            if peer.owed.len() == MOST_OWED {
                peer.owed.pop_front();
            }
            peer.owed.push_back(round);
            peer.timed.get_or_insert((round, now));
            if now >= peer.late.end {
                peer.late = now + patience..now + SHUNNED_FOR;
            }
        }
        rounds.wanted.clear();
        (rounds.served, rounds.askers) = (rounds.askers, 0);
        (rounds.expected, rounds.last_sent) = (CROWD, now);
        Some((round, servers))
    }

    /// Keeps an answer. If that completes its round, returns the threads that should look at their checks.
    pub fn handle_reading(&self, round: u64, reading: ClockReading, now: Moment) -> Vec<u16> {
        let mut rounds = self.lock();
        let peer = rounds.peers.get_mut(&reading.server);
        let Some(peer) = peer.filter(|peer| peer.owed.contains(&round)) else { return Vec::new() };
        (peer.answer, peer.late) = (Some((round, reading)), now..now);
        peer.owed.retain(|&owed| owed > round);
        if let Some((_, sent)) = peer.timed.take_if(|(timed, _)| *timed <= round) {
            rounds.trips.record((now - sent).min(MOST_PATIENCE));
        }
        self.answers.fetch_add(1, SeqCst);
        let is_awaited = |peer: &Peer| {
            peer.owed.front().is_some_and(|&owed| owed <= round)
                && (now < peer.late.start || peer.late.is_empty())
        };
        if rounds.peers.values().any(is_awaited) {
            return Vec::new();
        }
        rounds.expected = CROWD.min(rounds.served + rounds.askers);
        std::mem::take(&mut rounds.sleepers)
    }
}

impl Rounds {
    /// How long a probe may take before all other grantors are asked too. It follows the usual trip, or
    /// servers that are all behind would send each other several times the probes.
    pub fn patience(&self) -> Duration {
        self.trips.bound(1.0, 4.0).clamp(PATIENCE, MOST_PATIENCE)
    }

    /// How a claim stands: as the worst grant that some quorum of it cannot do without.
    pub fn standing(&self, claim: &Claim, view: &View) -> Standing {
        let of_quorum = |quorum: &InlineQuorum| {
            let mut counts = [0; Standing::Confirmed as usize + 1];
            for end in &quorum.ends {
                counts[self.standing_of(end, claim, view) as usize] += 1;
            }
            let reaches =
                |&level: &Standing| counts[level as usize..].iter().sum::<usize>() >= quorum.needed;
            let levels = [Standing::Confirmed, Standing::Asked, Standing::Unasked];
            levels.into_iter().find(reaches).unwrap_or(Standing::Lapsed)
        };
        claim.grantors.0.iter().map(of_quorum).min().unwrap_or(Standing::Confirmed)
    }

    fn standing_of(&self, end: &ClockReading, claim: &Claim, view: &View) -> Standing {
        let peer = self.peers.get(&end.server);
        match peer.and_then(|peer| peer.answer).filter(|&(round, _)| round >= claim.first_round) {
            Some((_, reading)) if reading.is_before(end) => Standing::Confirmed,
            Some(_) => Standing::Lapsed,
            None if claim.is_overdue && !view.loads.contains_key(&end.server) => Standing::Lapsed,
            None if peer.is_some_and(|peer| peer.owed.back() >= Some(&claim.first_round)) => {
                Standing::Asked
            }
            None => Standing::Unasked,
        }
    }

    /// Counts a search that has begun to wait for the next round, unless it was counted as it arrived.
    pub fn enrol(&mut self, search: SearchTicket) {
        let is_new = std::mem::replace(&mut self.last_asker, search) != search;
        self.askers += usize::from(is_new && self.served < BUSY);
    }

    /// Whether the next round asks for all of a collection's leases anyway.
    pub fn foresees(&self, collection: CollectionId) -> bool {
        self.foreseen.contains(&collection)
    }

    /// Has the next round ask for a claim.
    pub fn want(&mut self, claim: &Claim) {
        match self.wanted.iter_mut().find(|known| known.grantors == claim.grantors) {
            Some(known) => {
                known.first_round = known.first_round.min(claim.first_round);
                known.is_overdue |= claim.is_overdue;
            }
            None => self.wanted.push(claim.clone()),
        }
    }

    pub fn wake_when_answered(&mut self, thread: u16) {
        if !self.sleepers.contains(&thread) {
            self.sleepers.push(thread);
        }
    }

    /// Returns whether this is news.
    pub fn shun(&mut self, server: ServerId, now: Moment) -> bool {
        let late = &mut self.peers.entry(server).or_default().late;
        !std::mem::replace(late, now..now + SHUNNED_FOR).contains(&now)
    }

    pub fn next_due(&self) -> Moment {
        match self.askers.max(1) >= self.expected {
            _ if self.wanted.is_empty() && self.foreseen.is_empty() => Moment::NEVER,
            true => Moment::ZERO,
            false => self.last_sent + self.gap,
        }
    }

    /// Chooses few servers whose answers can confirm all that is wanted: prompt ones if possible, and
    /// of those the ones that help the most quorums.
    fn cover(&mut self, me: ServerId, view: &View, now: Moment) -> Vec<ServerId> {
        let is_prompt = |server| {
            view.loads.contains_key(&server)
                && view.avoided().all(|avoided| avoided != server)
                && self.peers.get(&server).is_none_or(|peer| !peer.late.contains(&now))
        };
        let (mut chosen, mut quorums) = (Vec::new(), Vec::with_capacity(self.wanted.len()));
        for claim in &self.wanted {
            for quorum in &claim.grantors.0 {
                let is_useful = |end: &_| self.standing_of(end, claim, view) >= Standing::Unasked;
                let useful = quorum.ends.iter().filter(|end| is_useful(end)).map(|end| end.server);
                let prompt: SmallVec<[_; 4]> = useful.clone().filter(|&it| is_prompt(it)).collect();
                match claim.is_overdue || prompt.len() < quorum.needed {
                    true => chosen.extend(useful),
                    false => quorums.push((quorum.needed, prompt)),
                }
            }
        }
        chosen.sort_unstable();
        chosen.dedup();
        if (&chosen, &quorums) != (&self.last_cover.given, &self.last_cover.quorums) {
            let each = quorums.iter().map(|(needed, prompt)| (*needed, &prompt[..]));
            // Each server breaks ties in its own way, which spreads the probes.
            let added = fewest_to_ask(each, &chosen, |server| server.0.wrapping_sub(me.0));
            self.last_cover = Cover { given: chosen.clone(), quorums, added };
        }
        chosen.extend(&self.last_cover.added);
        chosen
    }
}
