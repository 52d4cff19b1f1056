//! Chooses which replicas move when servers come or go, so that adjacent partitions stay together.
//!
//! This is the import's annealing, with a cost for each replica that would have to be copied.
//! Points between centroids stand in for a sample of queries, so it needs nothing but the router.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use trellis_graph::Router;
use trellis_types::{CellId, ServerId};
use trellis_vector::Scoring;

use super::neighbourhood::Neighbourhoods;
use super::{Plan, place, zones};

/// The cost of copying a replica. A copy is made only if it gains this much of the replica's share
/// of all neighbourhoods.
pub(super) const COPY_COST: f32 = 0.1;
/// A real query is hardly nearer to its own centroid than to the next few. So a synthetic query
/// lies `SHIFT_SHARE` of the way from its centroid to one of the `SHIFT_TOWARDS` nearest.
const SHIFT_SHARE: f32 = 0.4;
const SHIFT_TOWARDS: usize = 16;

impl Plan {
    /// Improves on `dealt`, a placement on `servers` that is to replace this plan's. Each server
    /// keeps the number of replicas that it has in `dealt`, and each partition its number of zones.
    /// Only the `takers` are sent replicas that `dealt` does not send them.
    ///
    /// Returns `None` unless every partition has the same number of replicas in `dealt`, all of
    /// them on `servers`.
    pub fn relocate(
        &self,
        dealt: &[Vec<ServerId>],
        servers: &[(ServerId, Option<&str>)],
        takers: &[ServerId],
    ) -> Option<Vec<Vec<ServerId>>> {
        let number = |id: &ServerId| Some(servers.iter().position(|(own, _)| own == id)? as u32);
        let numbers = |held: &Vec<ServerId>| {
            held.iter().map(number).collect::<Option<_>>().filter(|_| held.len() == dealt[0].len())
        };
        let mut placement: place::Placement = dealt.iter().map(numbers).collect::<Option<_>>()?;

        let mut rng = SmallRng::seed_from_u64(0);
        let points = synthetic_queries(&self.router, dealt.len(), &mut rng);
        let neighbourhoods = Neighbourhoods::of_points(&self.router, &points);
        let name = |server: u32| servers[server as usize].0;
        let takes = Vec::from_iter(servers.iter().map(|(server, _)| takers.contains(server)));
        let cost = |partition: usize, server| {
            if self.placement[partition].contains(&name(server)) {
                0.0
            } else if takes[server as usize] || dealt[partition].contains(&name(server)) {
                COPY_COST
            } else {
                f32::INFINITY
            }
        };
        let zones = zones(servers);
        place::anneal(&mut placement, &neighbourhoods, &self.owners, &zones, cost, &mut rng);
        Some(place::named(placement, name))
    }
}

/// As many synthetic queries as the annealing of so many `partitions` uses, spread evenly over the cells in use.
pub(super) fn synthetic_queries(
    router: &Router,
    partitions: usize,
    rng: &mut SmallRng,
) -> Vec<f32> {
    let cells = (0..router.cell_count() as u32).map(CellId);
    let cells = Vec::from_iter(cells.filter(|&cell| !router.is_retired(cell)));
    let count = place::QUERIES_PER_PARTITION * partitions;
    let query = |nth: usize| {
        let cell = cells[nth * cells.len() / count];
        let centroid = router.centroid(cell);
        let near = router.nearest(Scoring::L2, centroid, SHIFT_TOWARDS);
        let other = router.centroid(near.choose(rng).map_or(cell, |&(other, _)| other));
        centroid.iter().zip(other).map(|(own, other)| own + SHIFT_SHARE * (other - own))
    };
    (0..count).flat_map(query).collect()
}
