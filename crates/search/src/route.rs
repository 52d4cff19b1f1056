//! The gain rule: where the baton goes next, if anywhere.

use trellis_types::{PartitionId, ServerId};

use crate::baton::Baton;
use crate::layout::Layout;
use crate::view::View;

/// A partition that cannot be reached makes the reply partial at this share of the usual threshold.
/// Were it healthy, a holder might have had it to hand and searched it for less than a trip is worth.
const MISSED_SHARE: f32 = 0.5;
/// Staying saves a trip, which is worth this share of the gain in sight.
const STAYING: f32 = 0.15;
/// More than any difference in gain or load can make up for.
const AVOIDED: f32 = 10.0;

/// The server that should hold the baton next. If there is none the search is over, and it has
/// been marked partial if it needed a partition that is out of reach.
pub(crate) fn next_stop(
    baton: &mut Baton,
    layout: &Layout,
    view: &View,
    me: ServerId,
) -> Option<ServerId> {
    let appeal = |server: ServerId| {
        let load = view.loads.get(&server).filter(|_| !baton.ruled_out.contains(&server))?;
        let staying = if server == me { STAYING } else { 0.0 };
        let avoided = if baton.avoid.contains(&server) { AVOIDED } else { 0.0 };
        Some(appeal(*load) + staying - avoided)
    };
    // Before the first walk the gains are only shares, and some server must take the baton.
    let min_gain = if baton.has_begun() { baton.min_gain } else { 0.0 };
    let mut missing = Vec::new();
    for &(partition, gain) in &baton.gains {
        match best_replica(layout, partition, &baton.gains, appeal) {
            Some(choice) if choice.best_gain > min_gain => return Some(choice.server),
            None if gain > MISSED_SHARE * min_gain => missing.push(partition),
            _ => {}
        }
    }
    if !baton.has_begun() {
        // Nothing near the query is left, but farther partitions still have something to offer.
        let mut servers = layout.partitions.iter().flat_map(|placement| &placement.servers);
        if let Some(&server) = servers.find(|&&server| appeal(server).is_some()) {
            return Some(server);
        }
    }
    missing.into_iter().for_each(|partition| baton.findings.miss(partition));
    None
}

pub(crate) struct Choice {
    pub server: ServerId,
    /// The most that any usable replica's server stands to gain, whichever was chosen.
    pub best_gain: f32,
}

/// Of the servers that hold `partition`, the one that holds the largest share of all the `gains`,
/// after adding its `appeal`. One that has no appeal is not usable.
pub(crate) fn best_replica(
    layout: &Layout,
    partition: PartitionId,
    gains: &[(PartitionId, f32)],
    appeal: impl Fn(ServerId) -> Option<f32>,
) -> Option<Choice> {
    let total: f32 = gains.iter().map(|(_, gain)| gain).sum();
    let (mut best, mut best_gain) = (None, 0.0_f32);
    for &server in layout.servers_of(partition) {
        let Some(appeal) = appeal(server) else { continue };
        let held = gains.iter().filter(|(other, _)| layout.servers_of(*other).contains(&server));
        let gain: f32 = held.map(|(_, gain)| gain).sum();
        let merit = gain / total + appeal;
        if best.is_none_or(|(_, best_merit)| merit > best_merit) {
            best = Some((server, merit));
        }
        best_gain = best_gain.max(gain);
    }
    best.map(|(server, _)| Choice { server, best_gain })
}

/// What a server's load counts for, as a share of the gain in sight. Like the wait in a queue, it
/// hardly matters until the server is nearly saturated.
pub(crate) fn appeal(load: f32) -> f32 {
    -0.1 / (1.1 - load.clamp(0.0, 1.0))
}
