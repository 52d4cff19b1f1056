//! How the stand-in is generated: Gaussian clusters of heavy-tailed popularity in a latent space,
//! bent onto the unit sphere.
//!
//! Well-separated blobs would be too easy for a sharded graph, because no edge would cross between
//! them. These clusters overlap on one curved surface, so neighbourhoods straddle any partitioning.

use std::array;
use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;

use crate::bend::{Bend, LATENT, normalise};

/// How many components a row has, unless [`Standin::with_dim`] says otherwise.
pub const DIM: usize = 96;
/// How many regions there are. A region is the clusters around one random centre, its topic. Skewed
/// traffic favours some regions.
pub const REGIONS: usize = 64;

const CLUSTERS: usize = 4096;
const SPREAD: f32 = 0.75;
const NOISE: f32 = 0.06;

/// One of many independent, endless sequences of rows from the same distribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowStream(u64);

impl RowStream {
    /// The rows that are stored.
    pub const BASE: Self = Self(0);

    /// Rows that are held out of the base. Each `set` is a different sequence.
    pub const fn queries(set: u32) -> Self {
        Self(1 + set as u64)
    }
}

/// The data set of one seed. A row depends on nothing but the seed, its stream and its number, so
/// any range can be made on its own and a large set needs no file.
pub struct Standin {
    seed: u64,
    dim: usize,
    clusters: Vec<Gaussian>,
    everywhere: WeightedIndex<f64>,
    regions: Vec<Region>,
    bend: Bend,
}

struct Gaussian {
    region: usize,
    centre: [f32; LATENT],
    scale: [f32; LATENT],
}

struct Region {
    clusters: Vec<usize>,
    choice: WeightedIndex<f64>,
}

impl Standin {
    pub fn new(seed: u64) -> Self {
        Self::with_dim(seed, DIM)
    }

    /// The same clusters and latent points, bent into `dim` dimensions.
    pub fn with_dim(seed: u64, dim: usize) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        let topics: Vec<[f32; LATENT]> =
            (0..REGIONS).map(|_| array::from_fn(|_| normal(random))).collect();
        let clusters: Vec<_> = (0..CLUSTERS).map(|_| Gaussian::draw(&topics, random)).collect();
        let regions = (0..REGIONS)
            .map(|region| {
                let own: Vec<_> = (0..CLUSTERS).filter(|&c| clusters[c].region == region).collect();
                Region { choice: by_popularity(own.iter().copied()), clusters: own }
            })
            .collect();
        let bend = Bend::new(dim, || normal(random));
        Self { seed, dim, clusters, everywhere: by_popularity(0..CLUSTERS), regions, bend }
    }

    pub fn dim(&self) -> usize {
        self.dim
    }

    /// One row, drawn from everywhere or from one of the [`REGIONS`] alone.
    pub fn vector(&self, stream: RowStream, row: u64, region: Option<usize>) -> Vec<f32> {
        let mut vector = vec![0.0; self.dim];
        self.draw(stream, row, region, &mut vector);
        vector
    }

    /// [`Self::vector`] as an array, for a stand-in of [`DIM`] dimensions.
    pub fn row(&self, stream: RowStream, row: u64) -> [f32; DIM] {
        self.vector(stream, row, None).try_into().expect("rows of the usual length")
    }

    /// Which of the [`REGIONS`] [`Self::row`] draws a row from.
    pub fn region_of(&self, stream: RowStream, row: u64) -> usize {
        self.clusters[self.random_for(stream, row).sample(&self.everywhere)].region
    }

    /// Like [`Self::row`], but drawn from one of the [`REGIONS`] alone.
    pub fn row_in_region(&self, stream: RowStream, row: u64, region: usize) -> [f32; DIM] {
        self.vector(stream, row, Some(region)).try_into().expect("rows of the usual length")
    }

    /// Fills `out` with consecutive rows, on the calling thread.
    pub fn fill(&self, stream: RowStream, first_row: u64, out: &mut [f32]) {
        assert!(out.len().is_multiple_of(self.dim), "room for whole rows only");
        for (vector, row) in out.chunks_exact_mut(self.dim).zip(first_row..) {
            self.draw(stream, row, None, vector);
        }
    }

    /// A range of rows, one after another, made on all of rayon's threads.
    pub fn rows(&self, stream: RowStream, rows: Range<u64>) -> Vec<f32> {
        const TASK_ROWS: usize = 256;
        let mut out = vec![0.0; (rows.end - rows.start) as usize * self.dim];
        out.par_chunks_mut(TASK_ROWS * self.dim).enumerate().for_each(|(task, out)| {
            self.fill(stream, rows.start + (task * TASK_ROWS) as u64, out);
        });
        out
    }

    fn random_for(&self, stream: RowStream, row: u64) -> Random {
        Random::seed_from_u64(mix(mix(mix(self.seed) ^ stream.0) ^ row))
    }

    fn draw(&self, stream: RowStream, row: u64, region: Option<usize>, out: &mut [f32]) {
        let random = &mut self.random_for(stream, row);
        let cluster = match region.map(|region| &self.regions[region]) {
            Some(region) => region.clusters[random.sample(&region.choice)],
            None => random.sample(&self.everywhere),
        };
        let Gaussian { centre, scale, .. } = &self.clusters[cluster];
        let latent = array::from_fn(|axis| centre[axis] + scale[axis] * normal(random));
        self.bend.onto_sphere(&latent, out);
        let noise = NOISE / (self.dim as f32).sqrt();
        for component in &mut *out {
            *component += noise * normal(random);
        }
        normalise(out);
    }
}

impl Gaussian {
    fn draw(topics: &[[f32; LATENT]], random: &mut Random) -> Self {
        let region = random.random_range(0..topics.len());
        let log_size = 0.25 * normal(random);
        Self {
            region,
            centre: topics[region].map(|topic| 0.8 * topic + 0.6 * normal(random)),
            scale: array::from_fn(|_| SPREAD * (log_size + 0.5 * normal(random)).exp()),
        }
    }
}

fn by_popularity(clusters: impl Iterator<Item = usize>) -> WeightedIndex<f64> {
    WeightedIndex::new(clusters.map(|cluster| 1.0 / (cluster as f64 + 20.0)))
        .expect("with 64 clusters to a region on average, none is empty")
}

fn normal(random: &mut Random) -> f32 {
    random.sample(StandardNormal)
}

/// SplitMix64's finaliser: a bijection that sends neighbouring numbers far apart.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use trellis_types::Metric;

    use super::*;
    use crate::distance;

    #[test]
    fn a_row_is_the_same_in_whichever_range_it_is_made() {
        let whole = Standin::new(7).rows(RowStream::BASE, 0..1000);
        assert_eq!(Standin::new(7).rows(RowStream::BASE, 333..700), whole[333 * DIM..700 * DIM]);
    }

    #[test]
    fn rows_of_any_length_are_unit_vectors_that_use_every_axis() {
        for dim in [2, 47, 256] {
            let vector = Standin::with_dim(1, dim).vector(RowStream::BASE, 0, None);
            assert_eq!(vector.iter().filter(|&&component| component != 0.0).count(), dim);
            assert!((distance(Metric::Dot, &vector, &vector) + 1.0).abs() < 1e-5);
        }
    }

    #[test]
    fn seeds_streams_and_rows_all_give_different_unit_vectors() {
        let (one, two) = (Standin::new(1), Standin::new(2));
        let vectors = [
            one.row(RowStream::BASE, 0),
            one.row(RowStream::BASE, 1),
            one.row(RowStream::queries(0), 0),
            one.row(RowStream::queries(1), 0),
            two.row(RowStream::BASE, 0),
        ];
        for (index, vector) in vectors.iter().enumerate() {
            assert!((distance(Metric::Dot, vector, vector) + 1.0).abs() < 1e-5);
            assert!(!vectors[..index].contains(vector));
        }
    }

    #[test]
    fn rows_of_one_region_lie_closer_together_than_rows_at_large() {
        let standin = Standin::new(1);
        let spread = |row: &dyn Fn(u64) -> [f32; DIM]| -> f32 {
            (0..500).map(|pair| distance(Metric::L2, &row(2 * pair), &row(2 * pair + 1))).sum()
        };
        let regional = spread(&|row| standin.row_in_region(RowStream::BASE, row, 3));
        assert!(regional < 0.85 * spread(&|row| standin.row(RowStream::BASE, row)));
    }
}
