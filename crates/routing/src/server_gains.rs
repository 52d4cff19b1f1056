//! Chooses between the servers that hold a partition: by how much of what a search needs each one
//! holds, and by how busy it is.

use std::ops::Range;
use std::time::Duration;

use trellis_types::{PartitionId, ServerId};

use crate::RoutingLayout;

/// In a load score, a short backlog counts one part in this many for each search. A long one counts
/// by its logarithm, or in an overload chance would send searches to servers that must hand them off.
const SEARCHES_PER_LOAD: f32 = 15.0;
/// Backlogs are capped at this. A server with more is shedding searches, so the exact number does
/// not matter.
const MAX_BACKLOG: u32 = 200;
/// A reported backlog counts for half at this age. Reports must fade, because a server that is
/// avoided sends no new ones and would otherwise never be tried again.
const HALF_STALE: Duration = Duration::from_millis(50);

/// A server in the chooser's own zone is preferred, whatever others hold, up to the first of these load
/// scores. From the second on it is like any other, so that a zone with most of the clients is relieved.
const OWN_ZONE_SCORES: Range<f32> = 0.65..0.95;
/// How much a preference falls with the load score.
const WEIGHT_OF_LOAD: f32 = 0.3;

/// What there is to gain at each server: the sum over the partitions that it holds.
pub struct ServerGains<'a> {
    layout: &'a RoutingLayout,
    partitions: &'a [(PartitionId, f32)],
    total: f32,
}

impl<'a> ServerGains<'a> {
    pub fn new(layout: &'a RoutingLayout, partitions: &'a [(PartitionId, f32)]) -> Self {
        Self { layout, partitions, total: partitions.iter().map(|(_, gain)| gain).sum() }
    }

    pub fn total(&self) -> f32 {
        self.total
    }

    fn gain_at(&self, server: ServerId) -> f32 {
        // Which partitions a server holds is too random for the branch predictor.
        let held = |&(id, gain): &(_, f32)| {
            let servers = self.layout.servers_of(id).iter();
            [0.0, gain][usize::from(servers.fold(false, |any, &other| any | (other == server)))]
        };
        self.partitions.iter().map(held).sum()
    }

    /// Chooses the one of `servers` for which its share of the total gain plus its `preference` is
    /// largest. A server whose preference is `None` is ruled out.
    pub fn best_of(
        &self,
        servers: &[ServerId],
        preference: impl Fn(ServerId) -> Option<f32>,
    ) -> Option<ServerId> {
        let merit =
            |&server| Some((server, self.gain_at(server) / self.total + preference(server)?));
        // Ties are common, since often every replica holds all of the gain. To break them without a
        // random generator, the list is rotated by an amount taken from the total's bits.
        let (front, back) = servers.split_at(self.total.to_bits() as usize % servers.len().max(1));
        let best = back.iter().chain(front).filter_map(merit).max_by(|a, b| a.1.total_cmp(&b.1));
        best.map(|(server, _)| server)
    }
}

/// Turns a server's load score into a preference, whose unit is the share of the total gain.
pub fn preference(load_score: f32) -> f32 {
    -WEIGHT_OF_LOAD * load_score
}

/// Lowers the load score of a server that is in the zone of whoever chooses.
pub fn favour_own_zone(load_score: f32, is_in_own_zone: bool) -> f32 {
    let Range { start, end } = OWN_ZONE_SCORES;
    let favour = ((end - load_score) / (end - start)).clamp(0.0, 1.0);
    load_score - f32::from(is_in_own_zone) * favour / WEIGHT_OF_LOAD
}

/// A server's load from 0 to 1, raised by a backlog that it reported `age` ago.
pub(crate) fn load_score(load: f32, backlog: u32, age: Duration) -> f32 {
    let freshness = 1.0 / (1.0 + age.div_duration_f32(HALF_STALE));
    load.clamp(0.0, 1.0) + freshness * (backlog.min(MAX_BACKLOG) as f32 / SEARCHES_PER_LOAD).ln_1p()
}

/// Adds `gain` to the entry for `key` in a short list, and creates the entry if there is none.
pub fn add<K: PartialEq>(gains: &mut Vec<(K, f32)>, key: K, gain: f32) {
    match gains.iter_mut().find(|(known, _)| *known == key) {
        Some((_, sum)) => *sum += gain,
        None => gains.push((key, gain)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_own_zone_outweighs_all_gain_elsewhere_until_it_is_nearly_full() {
        let merit = |load, is_own| preference(favour_own_zone(load, is_own));
        assert!(merit(0.6, true) >= merit(0.6, false) + 0.999);
        assert!(merit(0.8, true) > merit(0.0, false));
        assert!(merit(1.0, true) < merit(0.9, false));
    }
}
