//! The gain rule: the baton moves on while the partitions that it has not been to are expected to
//! hold more of the results than the search allows itself to miss.

use trellis_routing::{RoutingLayout, ServerGains, preference};
use trellis_types::ServerId;

use crate::baton::Baton;

/// The baton moves if the gain that is left would still exceed the allowance with this share of the
/// next server's gain taken off. Searches then end around the allowance, and not always far below it.
const ROUNDING: f32 = 0.4;
/// A partition that cannot be reached makes the reply partial at this share of the allowance.
/// Were it healthy, a holder might have had it to hand and searched it for less than a trip is worth.
const MISSED_SHARE: f32 = 0.5;
/// Staying saves a trip, which is worth this share of the gain in sight.
const STAYING: f32 = 0.15;
/// More than any difference in gain or load score can make up for.
const AVOIDED: f32 = 10.0;

/// The server that should hold the baton next. If there is none the search is over, and it has
/// been marked partial if it needed a partition that is out of reach. A server that is down has no
/// [load score](trellis_routing::FailureDetector::load_score).
pub(crate) fn next_stop(
    baton: &mut Baton,
    layout: &RoutingLayout,
    load_score: impl Fn(ServerId) -> Option<f32>,
    me: ServerId,
) -> Option<ServerId> {
    let preference = |server: ServerId| {
        let load_score = load_score(server).filter(|_| !baton.ruled_out.contains(&server))?;
        let staying = if server == me { STAYING } else { 0.0 };
        let avoided = if baton.avoid.contains(&server) { AVOIDED } else { 0.0 };
        Some(preference(load_score) + staying - avoided)
    };
    // Before the first walk the gains are only guesses, and some server must take the baton.
    let allowance = if baton.has_begun() { baton.effort.for_handoffs() } else { 0.0 };
    let server_gains = ServerGains::new(layout, &baton.gains);
    let (mut missing, mut left) = (Vec::new(), server_gains.total());
    for &(partition, gain) in &baton.gains {
        let holders = layout.servers_of(partition);
        let preference =
            |server| preference(server).filter(|_| !baton.fruitless.contains(&(server, partition)));
        if holders.iter().all(|&server| preference(server).is_none()) {
            missing.extend((left > MISSED_SHARE * allowance).then_some(partition));
        } else if let Some(server) = server_gains.best_of(holders, preference)
            && left - ROUNDING * server_gains.gain_at(server).min(left) > allowance
        {
            return Some(server);
        }
        left -= gain;
    }
    if !baton.has_begun() {
        // Nothing near the query is left, but farther partitions still have something to offer.
        let mut servers =
            layout.partitions_in_use().iter().flat_map(|placement| &placement.servers);
        let is_untried = |server| baton.fruitless.iter().all(|&(tried, _)| tried != server);
        if let Some(&server) = servers.find(|&&s| preference(s).is_some() && is_untried(s)) {
            return Some(server);
        }
    }
    missing.into_iter().for_each(|partition| baton.result_set.miss(partition));
    None
}
