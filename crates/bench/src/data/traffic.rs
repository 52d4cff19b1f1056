//! The queries of a run. Each is a function of its number and its time, so no query has to be
//! stored.

use std::sync::Arc;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use trellis_standin::{REGIONS, RowStream, Standin};

/// How long the same region stays hottest.
const HEAT_MOVES_EVERY: Duration = Duration::from_secs(30);
/// The share of hot-spot traffic that is aimed at the spot.
const HOT_SPOT_SHARE: f64 = 0.4;

/// Where searches are aimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum TrafficShape {
    /// Drawn like the data.
    Even,
    /// Zipf 1.0 over 64 regions, the hottest moving every 30 s.
    Skewed,
    /// 40% at one region, and the rest even.
    HotSpot,
}

pub enum Queries {
    /// Stand-in queries, which are generated as they are asked.
    Endless(Traffic),
    /// Vectors of `dim` components, each of which is asked once.
    Listed { dim: usize, vectors: Vec<f32> },
}

impl Queries {
    pub fn count(&self) -> u64 {
        match self {
            Self::Endless(_) => u64::MAX,
            Self::Listed { dim, vectors } => (vectors.len() / dim) as u64,
        }
    }

    /// The query with this number. `due` is its scheduled time, which decides the hot region of
    /// skewed traffic.
    pub fn get(&self, number: u64, due: Duration) -> Vec<f32> {
        match self {
            Self::Endless(traffic) => traffic.query(number, due),
            Self::Listed { dim, vectors } => vectors[number as usize * dim..][..*dim].to_vec(),
        }
    }
}

/// An endless sequence of stand-in queries. No query repeats, however skewed the traffic, because
/// repeats would inflate the cache's hit rate.
pub struct Traffic {
    standin: Arc<Standin>,
    pub set: u32,
    pub shape: TrafficShape,
    zipf: WeightedIndex<f64>,
}

impl Traffic {
    pub fn new(standin: Arc<Standin>, set: u32, shape: TrafficShape) -> Self {
        let zipf = WeightedIndex::new((1..=REGIONS).map(|rank| 1.0 / rank as f64));
        Self { standin, set, shape, zipf: zipf.expect("the weights are positive") }
    }

    fn query(&self, number: u64, due: Duration) -> Vec<f32> {
        self.standin.vector(RowStream::queries(self.set), number, self.region(number, due))
    }

    fn region(&self, number: u64, due: Duration) -> Option<usize> {
        let mut random = Random::seed_from_u64(number);
        match self.shape {
            TrafficShape::Even => None,
            TrafficShape::HotSpot => random.random_bool(HOT_SPOT_SHARE).then_some(0),
            TrafficShape::Skewed => {
                // How far the hottest region moves. The step is large enough that the next hottest
                // region was a cold one, and coprime to the number of regions so that each has a
                // turn. Each run also starts at a different region.
                const STEP: usize = 23;
                let moves = (due.as_secs() / HEAT_MOVES_EVERY.as_secs()) as usize;
                Some((random.sample(&self.zipf) + STEP * (self.set as usize + moves)) % REGIONS)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const DRAWS: u64 = 50_000;

    fn traffic(shape: TrafficShape) -> Traffic {
        Traffic::new(Arc::new(Standin::new(1)), 1, shape)
    }

    /// The regions with their shares of the traffic, hottest first.
    fn heat(traffic: &Traffic, second: u64) -> Vec<(usize, f64)> {
        let mut shares: Vec<_> = (0..REGIONS).map(|region| (region, 0.0)).collect();
        for region in (0..DRAWS).filter_map(|n| traffic.region(n, Duration::from_secs(second))) {
            shares[region].1 += 1.0 / DRAWS as f64;
        }
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        shares
    }

    #[test]
    fn skewed_traffic_follows_zipf_and_its_hottest_region_moves_every_30_seconds() {
        let traffic = traffic(TrafficShape::Skewed);
        let first = heat(&traffic, 0);
        for (rank, expected) in [(0, 0.211), (1, 0.105), (3, 0.053)] {
            assert!((first[rank].1 - expected).abs() < 0.01, "{:?}", first[rank]);
        }
        assert_eq!(heat(&traffic, 29)[0].0, first[0].0);
        assert_ne!(heat(&traffic, 30)[0].0, first[0].0);
    }

    #[test]
    fn a_hot_spot_takes_its_share_and_still_no_query_repeats() {
        let traffic = traffic(TrafficShape::HotSpot);
        assert!((heat(&traffic, 0)[0].1 - HOT_SPOT_SHARE).abs() < 0.01);
        let bits = |n| traffic.query(n, Duration::ZERO).iter().map(|x| x.to_bits()).collect();
        assert_eq!((0..5000).map(bits).collect::<BTreeSet<Vec<u32>>>().len(), 5000);
    }
}
