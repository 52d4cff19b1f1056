//! The gain rule: the baton moves on while the partitions that it has not been to are expected to
//! hold more of the results than the search allows itself to miss.

use trellis_types::{PartitionId, ServerId};

use crate::baton::Baton;
use crate::gain::add;
use crate::layout::Layout;

/// The baton moves if the gain that is left would still exceed the allowance with this share of the
/// next server's gain taken off. Searches then end around the allowance, and not always far below it.
const ROUNDING: f32 = 0.4;
/// A partition that cannot be reached makes the reply partial at this share of the allowance.
/// Were it healthy, a holder might have had it to hand and searched it for less than a trip is worth.
const MISSED_SHARE: f32 = 0.5;
/// Staying saves a trip, which is worth this share of the gain in sight.
const STAYING: f32 = 0.15;
/// More than any difference in gain or strain can make up for.
const AVOIDED: f32 = 10.0;

/// The server that should hold the baton next. If there is none the search is over, and it has
/// been marked partial if it needed a partition that is out of reach. A server that is down has no
/// [`strain`](crate::strain).
pub(crate) fn next_stop(
    baton: &mut Baton,
    layout: &Layout,
    strain: impl Fn(ServerId) -> Option<f32>,
    me: ServerId,
) -> Option<ServerId> {
    let appeal = |server: ServerId| {
        let strain = strain(server).filter(|_| !baton.ruled_out.contains(&server))?;
        let staying = if server == me { STAYING } else { 0.0 };
        let avoided = if baton.avoid.contains(&server) { AVOIDED } else { 0.0 };
        Some(appeal(strain) + staying - avoided)
    };
    // Before the first walk the gains are only guesses, and some server must take the baton.
    let allowance = if baton.has_begun() { baton.effort.for_handoffs() } else { 0.0 };
    let prospects = Prospects::new(layout, &baton.gains);
    let (mut missing, mut left) = (Vec::new(), prospects.total);
    for &(partition, gain) in &baton.gains {
        let holders = layout.servers_of(partition);
        let appeal =
            |server| appeal(server).filter(|_| !baton.fruitless.contains(&(server, partition)));
        if holders.iter().all(|&server| appeal(server).is_none()) {
            missing.extend((left > MISSED_SHARE * allowance).then_some(partition));
        } else if let Some(server) = prospects.best_of(holders, appeal)
            && left - ROUNDING * prospects.gain_at(server).min(left) > allowance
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
        if let Some(&server) = servers.find(|&&s| appeal(s).is_some() && is_untried(s)) {
            return Some(server);
        }
    }
    missing.into_iter().for_each(|partition| baton.findings.miss(partition));
    None
}

/// What there is to gain at each server: the sum over the partitions that it holds.
pub(crate) struct Prospects {
    gains: Vec<(ServerId, f32)>,
    total: f32,
}

impl Prospects {
    pub fn new(layout: &Layout, partitions: &[(PartitionId, f32)]) -> Self {
        let mut gains = Vec::with_capacity(3 * partitions.len());
        for &(partition, gain) in partitions {
            layout.servers_of(partition).iter().for_each(|&server| add(&mut gains, server, gain));
        }
        Self { gains, total: partitions.iter().map(|(_, gain)| gain).sum() }
    }

    fn gain_at(&self, server: ServerId) -> f32 {
        self.gains.iter().find(|&&(known, _)| known == server).map_or(0.0, |&(_, gain)| gain)
    }

    /// The server with the largest share of the gain, once its appeal is added. One that has no
    /// appeal is not usable.
    pub fn best_of(
        &self,
        servers: &[ServerId],
        appeal: impl Fn(ServerId) -> Option<f32>,
    ) -> Option<ServerId> {
        let merit = |&server| Some((server, self.gain_at(server) / self.total + appeal(server)?));
        // Often all replicas hold all that there is to gain. The total's last digits then draw lots.
        let (front, back) = servers.split_at(self.total.to_bits() as usize % servers.len().max(1));
        let best = back.iter().chain(front).filter_map(merit).max_by(|a, b| a.1.total_cmp(&b.1));
        best.map(|(server, _)| server)
    }
}

/// What a server's strain counts for, as a share of the gain in sight.
pub(crate) fn appeal(strain: f32) -> f32 {
    -0.3 * strain
}
