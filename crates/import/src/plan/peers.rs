//! A penalty for each peer that a server must ask to confirm its leases. Every busy server sends each of those a probe every few
//! milliseconds, and its replies wait for the slowest. journal/fewer-probes.md has what the penalty gains and costs.

use trellis_types::fewest_to_ask;

use super::neighbourhood::WHOLE;
use super::pairs::MAX_EXEMPT_SERVERS;
use super::place::{Placement, Schedule};

/// The penalty for one peer of one server, in the units of coverage.
pub fn cost_of_one(schedule: &Schedule, servers: usize) -> f32 {
    // One more peer on every server is worth the hand-offs for this share of all neighbourhoods.
    let share = match servers {
        // There are few peers to ask anyway.
        ..9 => 0.0,
        9..=MAX_EXEMPT_SERVERS => 0.02,
        // The penalty for pairs pulls the same way, and more of both would leave the servers' loads uneven.
        _ => 0.01,
    };
    share * WHOLE * schedule.queries as f32 / servers as f32
}

/// How many peers a server asks if it has replicas of these partitions.
pub fn asked_by<'a>(
    server: u32,
    partitions: impl Iterator<Item = &'a usize> + Clone,
    voters: &Placement,
) -> usize {
    let quorums = partitions.map(|&at| (voters[at].len() / 2 + 1, &voters[at][..]));
    fewest_to_ask(quorums, &[server], |peer| peer.wrapping_sub(server)).len()
}

/// How many peers these servers ask in all, as voters.
pub fn asked_by_all(servers: &[u32], voters: &Placement) -> usize {
    let asked = |&server: &u32| {
        let own = Vec::from_iter((0..voters.len()).filter(|&at| voters[at].contains(&server)));
        asked_by(server, own.iter(), voters)
    };
    servers.iter().map(asked).sum()
}
