//! The one judgement of whether a server keeps pace with its cluster, in CPU, disk and link.
//!
//! Each server makes it of itself, and announces it in its heartbeats. So all servers agree, even those that share
//! no group with it or have just restarted. The evidence is the share of its time that is withheld, and its peers'
//! word on its trips and its disk (see `peers::slowness`). Both are relative, so servers that are all slow alike
//! all keep pace. And it is slow to forgive, since a server often looks well only because it has been spared.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::Moment;

/// A server is starved once this much of its time is withheld, and `MARGIN_PERCENT` more than of most others'.
const LEAST_PERCENT: u8 = 50;
const MARGIN_PERCENT: u8 = 35;
/// For how long a server must have run before its withheld time is a yardstick for others.
const MEASURED_AFTER: Duration = Duration::from_secs(3);

/// How long a server counts as starved after the last sign of it. Under a quota the signs go with the
/// work, and come back with it at once. Only such a relapse lengthens the wait, which costs the cluster a server.
const TO_SERVE: Terms = Terms {
    first: Duration::from_secs(4),
    longest: Duration::from_secs(24),
    relapse_within: Duration::from_secs(10),
};
/// How long it is given no leadership after any sign. Each return delays writes, and waiting costs little.
const TO_LEAD: Terms = Terms {
    first: Duration::from_secs(5),
    longest: Duration::from_secs(320),
    relapse_within: Duration::from_secs(320),
};

/// From the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    #[default]
    Normal,
    /// It keeps pace now, but lately did not.
    Recovering,
    /// Most of its peers find that its link or its disk is much slower than the others', or that it keeps stalling.
    Lagging,
    /// It gets far less of its CPU than most servers do, though it may answer heartbeats in time.
    Starved,
}

impl Pace {
    pub fn is_slow(self) -> bool {
        self >= Self::Lagging
    }
}

/// What a heartbeat carries for this judgement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PaceReport {
    pub pace: Pace,
    /// The share of the sender's time that is withheld, once it has been measured.
    pub withheld_percent: Option<u8>,
    /// The sender finds the addressee much slower than most servers.
    pub finds_slow: bool,
}

#[derive(Debug, Default)]
pub(crate) struct PaceJudge {
    pub withheld_percent: u8,
    pace: Pace,
    began: Option<Moment>,
    is_measured: bool,
    to_serve: Backoff,
    to_lead: Backoff,
}

impl PaceJudge {
    pub fn pace(&self) -> Pace {
        self.pace
    }

    pub fn report(&self, finds_slow: bool) -> PaceReport {
        let withheld_percent = self.is_measured.then_some(self.withheld_percent);
        PaceReport { pace: self.pace, withheld_percent, finds_slow }
    }

    /// Whether this server counts as starved only because of its relapses.
    pub fn is_starved_on_suspicion(&self, now: Moment) -> bool {
        self.pace == Pace::Starved && now >= self.to_serve.last_sign + TO_SERVE.first
    }

    /// Judges this server by the reports of the peers that are up. Returns whether the verdict has changed.
    pub fn revise(&mut self, peers: &[PaceReport], now: Moment) -> bool {
        self.is_measured = now >= *self.began.get_or_insert(now) + MEASURED_AFTER;
        // Those that are starved count as the worst, so that they never come to be a majority.
        let percent_of = |peer: &PaceReport| {
            peer.withheld_percent.filter(|_| peer.pace != Pace::Starved).unwrap_or(u8::MAX)
        };
        let mut others = Vec::from_iter(peers.iter().map(percent_of));
        others.sort_unstable();
        let usual = others.get(others.len() / 2).copied().unwrap_or(u8::MAX);
        let starves =
            self.withheld_percent >= LEAST_PERCENT.max(usual.saturating_add(MARGIN_PERCENT));
        let lags = 2 * peers.iter().filter(|peer| peer.finds_slow).count() > peers.len();
        if starves {
            self.to_serve.note_sign(&TO_SERVE, now);
        }
        if starves || lags {
            self.to_lead.note_sign(&TO_LEAD, now);
        }
        if starves {
            // It must serve for a while before it leads, since serving may be what starves it.
            self.to_lead.wait = self.to_lead.wait.max(self.to_serve.wait * 5 / 4);
        }
        let pace = if now < self.to_serve.until() {
            Pace::Starved
        } else if lags {
            Pace::Lagging
        } else if now < self.to_lead.until() {
            Pace::Recovering
        } else {
            Pace::Normal
        };
        std::mem::replace(&mut self.pace, pace) != pace
    }
}

struct Terms {
    first: Duration,
    longest: Duration,
    /// A sign this soon after the wait has ended doubles the next wait.
    relapse_within: Duration,
}

/// A wait that runs from the last sign of trouble.
#[derive(Debug, Default)]
struct Backoff {
    last_sign: Moment,
    wait: Duration,
}

impl Backoff {
    fn until(&self) -> Moment {
        self.last_sign + self.wait
    }

    fn note_sign(&mut self, terms: &Terms, now: Moment) {
        if now >= self.until() {
            let is_relapse = now < self.until() + terms.relapse_within;
            let doubled = if is_relapse { 2 * self.wait } else { Duration::ZERO };
            self.wait = doubled.clamp(terms.first, terms.longest);
        }
        self.last_sign = now;
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::timing::TICK;

    use super::*;

    /// Bug 5151.
    #[test]
    fn a_server_that_starves_whenever_it_serves_never_gets_to_lead() {
        let peers = [PaceReport { withheld_percent: Some(0), ..PaceReport::default() }; 2];
        let mut judge = PaceJudge::default();
        for tick in 0..2000 {
            judge.withheld_percent = if judge.pace() == Pace::Starved { 30 } else { 90 };
            judge.revise(&peers, Moment::ZERO + TICK * tick);
            assert_ne!(judge.pace(), Pace::Normal, "at tick {tick}");
        }
    }
}
