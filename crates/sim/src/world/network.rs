//! The simulated network, which decides whether and when each message arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::Time;
use crate::rng::SeededRng;

/// How late a straggler can be: longer than a lease, an election or a restart.
const STRAGGLING: Duration = Duration::from_secs(3);
/// Linux's shortest retransmission timeout. It doubles with each try that fails.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The share of lost packets that TCP sends again as soon as the next packet reveals the gap.
const FAST_RETRANSMITS: f64 = 0.6;

/// The two TCP connections between a pair of servers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SimConnection {
    Control,
    Batons,
}

impl SimConnection {
    /// How long the real server lets data go unacknowledged before it closes the connection.
    fn user_timeout(self) -> Duration {
        match self {
            Self::Control => Duration::from_millis(1500),
            Self::Batons => Duration::from_secs(1),
        }
    }
}

/// What packet loss does to one message.
pub enum Retransmission {
    /// The message arrives, this much later than it otherwise would.
    Delays(Duration),
    /// The message is lost, and its sender closes the connection after this long.
    TimesOut(Duration),
    /// The message is lost, because it is queued behind one that times out.
    Discards,
}

/// One direction of a connection.
#[derive(Default)]
struct SimStream {
    last_sent: Time,
    /// Until this time a lost packet is waiting to be retransmitted, and holds up all that follows
    /// it.
    stalled_until: Time,
    /// Whether the stall ends with the connection being closed.
    times_out: bool,
}

pub struct SimNetwork {
    pub delay: Duration,
    /// Every message takes exactly this much longer.
    pub distance: Duration,
    /// The broken links. No message gets from the first machine of a pair to the second.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The probability that a message is lost. It is also the probability that one is repeated, and
    /// that one is very late.
    pub noise: f64,
    /// Search threads' messages take up to this much longer.
    pub baton_delay: Duration,
    /// A server whose messages, to it and from it, take this much longer.
    pub slow: Option<(usize, Duration)>,
    /// For a server, the share of TCP packets that are lost on their way to it or from it.
    pub packet_loss: BTreeMap<usize, f64>,
    /// The same for the packets from the first machine of a pair to the second.
    pub link_loss: BTreeMap<(usize, usize), f64>,
    streams: BTreeMap<(usize, usize, SimConnection), SimStream>,
}

impl SimNetwork {
    pub fn new(delay: Duration) -> Self {
        let (cuts, noise, baton_delay, packet_loss, link_loss, streams) = Default::default();
        let distance = Duration::ZERO;
        Self {
            delay,
            distance,
            cuts,
            noise,
            baton_delay,
            slow: None,
            packet_loss,
            link_loss,
            streams,
        }
    }

    /// The delay of each copy of a message that arrives. There may be none, one or two.
    pub fn carry(&self, from: usize, to: usize, rng: &mut SeededRng) -> [Option<Duration>; 2] {
        if self.cuts.contains(&(from, to)) {
            return [None; 2];
        }
        let slow = self.slow.filter(|&(server, _)| server == from || server == to);
        let least =
            self.distance + self.delay / 4 + slow.map_or(Duration::ZERO, |(_, delay)| delay);
        [!rng.chance(self.noise), rng.chance(self.noise)].map(|arrives| {
            arrives.then(|| match rng.chance(self.noise) {
                true => rng.up_to(STRAGGLING),
                false => least + rng.delay(self.delay),
            })
        })
    }

    /// Models TCP under packet loss: a lost packet stalls its connection until a retransmission
    /// and the acknowledgement of it both get through.
    pub fn retransmit(
        &mut self,
        (from, to, connection): (usize, usize, SimConnection),
        now: Time,
        rng: &mut SeededRng,
    ) -> Retransmission {
        let stream = self.streams.entry((from, to, connection)).or_default();
        let gap = now - std::mem::replace(&mut stream.last_sent, now);
        if now < stream.stalled_until {
            return match stream.times_out {
                true => Retransmission::Discards,
                false => Retransmission::Delays(stream.stalled_until - now),
            };
        }
        let ends = [from, to].into_iter().filter_map(|end| self.packet_loss.get(&end).copied());
        let loss = ends.chain(self.link_loss.get(&(from, to)).copied()).fold(0.0, f64::max);
        if !rng.chance(loss) {
            return Retransmission::Delays(Duration::ZERO);
        }
        let (mut wait, limit) = (RETRANSMISSION_TIMEOUT, connection.user_timeout());
        if rng.chance(FAST_RETRANSMITS) {
            // A fast retransmit waits for the next packet. The time until then is not known yet, so
            // the time since the previous packet stands in for it.
            wait = wait.min(gap);
        } else {
            while wait < limit && (rng.chance(loss) || rng.chance(loss)) {
                wait = (2 * wait + RETRANSMISSION_TIMEOUT).min(limit);
            }
        }
        (stream.stalled_until, stream.times_out) = (now + wait, wait == limit);
        if stream.times_out { Retransmission::TimesOut(wait) } else { Retransmission::Delays(wait) }
    }
}
