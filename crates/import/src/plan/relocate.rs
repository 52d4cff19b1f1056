//! Chooses which replicas move when servers come or go, so that adjacent partitions stay together.
//!
//! It is the import's annealing, with a toll on each replica that would have to be copied. Points
//! between centroids stand in for a sample of queries, so it needs nothing but the router.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use trellis_graph::Router;
use trellis_types::{CellId, ServerId};
use trellis_vector::Scoring;

use super::neighbourhood::Neighbourhoods;
use super::{Plan, place, zones};

/// A replica is copied only if that gains this much of its share of all neighbourhoods.
const TOLL: f32 = 0.1;
/// A real query is hardly nearer to its own centroid than to the next few. So a made-up one lies
/// this far along the way to one of that many.
const STRAY_SHARE: f32 = 0.4;
const STRAY_TOWARDS: usize = 16;

impl Plan {
    /// Improves on `dealt`, a placement on `servers` that is to follow this plan's. Each server
    /// keeps the number of replicas that it was dealt, and each partition its number of zones.
    ///
    /// `None` unless all partitions were dealt equally many of those servers.
    pub fn relocate(
        &self,
        dealt: &[Vec<ServerId>],
        servers: &[(ServerId, Option<&str>)],
    ) -> Option<Vec<Vec<ServerId>>> {
        let number = |id: &ServerId| Some(servers.iter().position(|(own, _)| own == id)? as u32);
        let numbers = |held: &Vec<ServerId>| {
            held.iter().map(number).collect::<Option<_>>().filter(|_| held.len() == dealt[0].len())
        };
        let mut placement: place::Placement = dealt.iter().map(numbers).collect::<Option<_>>()?;

        let mut rng = SmallRng::seed_from_u64(0);
        let points = made_up_queries(&self.router, &mut rng);
        let neighbourhoods = Neighbourhoods::of_points(&self.router, &points);
        let name = |server: u32| servers[server as usize].0;
        let toll =
            |partition: usize, server| match self.placement[partition].contains(&name(server)) {
                true => 0.0,
                false => TOLL,
            };
        let zones = zones(servers);
        place::anneal(&mut placement, &neighbourhoods, &self.owners, &zones, toll, &mut rng);
        Some(placement.into_iter().map(|held| held.into_iter().map(name).collect()).collect())
    }
}

/// One for each cell.
fn made_up_queries(router: &Router, rng: &mut SmallRng) -> Vec<f32> {
    let cells = (0..router.cell_count() as u32).map(CellId);
    let query = |cell| {
        let centroid = router.centroid(cell);
        let near = router.nearest(Scoring::L2, centroid, STRAY_TOWARDS);
        let other = router.centroid(near.choose(rng).map_or(cell, |&(other, _)| other));
        centroid.iter().zip(other).map(|(own, other)| own + STRAY_SHARE * (other - own))
    };
    cells.filter(|&cell| !router.is_retired(cell)).flat_map(query).collect()
}
