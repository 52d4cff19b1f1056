//! Judges whether this server is *starved*: it gets far less of its CPU than most servers do, as beside a busy
//! neighbour. Such a server still answers heartbeats in time, but cannot keep up with a leader's work. So it
//! says so in its heartbeats, and the others then take its leaderships and its share of linking.
//!
//! The judgement is relative, so servers that are all short of CPU go on as they are. And it is slow to forgive,
//! since each return of leaderships delays writes.

use std::time::Duration;

use trellis_types::Moment;

use crate::wire::HeartbeatPayload;

/// A server is starved once this much of its time is withheld, and `MARGIN_PERCENT` more than of most others'.
const LEAST_PERCENT: u8 = 50;
const MARGIN_PERCENT: u8 = 35;
/// How long it stays so after the last sign of it. That doubles with each relapse.
const FIRST_QUIET: Duration = Duration::from_secs(5);
const LONGEST_QUIET: Duration = Duration::from_secs(320);

#[derive(Default)]
pub struct Starvation {
    until: Moment,
    quiet: Duration,
}

impl Starvation {
    /// Returns whether this server is starved, given the heartbeats of the others that are up.
    pub fn judge<'a>(
        &mut self,
        withheld_percent: u8,
        peers: impl Iterator<Item = &'a HeartbeatPayload>,
        now: Moment,
    ) -> bool {
        // Those that are starved count as the worst, so that they never come to be a majority.
        let percent_of = |peer: &HeartbeatPayload| match peer.condition.is_starved {
            true => u8::MAX,
            false => peer.withheld_percent,
        };
        let mut others = Vec::from_iter(peers.map(percent_of));
        others.sort_unstable();
        let usual = others.get(others.len() / 2).copied().unwrap_or(u8::MAX);
        if withheld_percent >= LEAST_PERCENT.max(usual.saturating_add(MARGIN_PERCENT)) {
            if now >= self.until {
                let is_relapse = now < self.until + LONGEST_QUIET;
                let doubled = if is_relapse { 2 * self.quiet } else { Duration::ZERO };
                self.quiet = doubled.clamp(FIRST_QUIET, LONGEST_QUIET);
            }
            self.until = now + self.quiet;
        }
        now < self.until
    }
}
