//! Cuts the graph of cells into partitions of even size with little weight between them.
//!
//! It anneals: each cell in turn joins a partition at random, with higher odds for partitions that it
//! has heavy edges to, and lower odds for large ones. Single cells cannot reshape a partition of
//! thousands. So cells are first merged in pairs, again and again, and each graph begins from the cut
//! of the next smaller. The weighted edges between cells are called *ties* here.

use rand::RngExt;
use rand::rngs::SmallRng;
use rayon::prelude::*;

use super::neighbourhood::{Neighbourhoods, totals};

/// Cells are merged until there are at most this many for each partition.
const CELLS_PER_PARTITION: usize = 12;
/// A cell keeps only its heaviest ties.
const MOST_TIES: usize = 96;
/// The sweeps and the first temperature for the smallest graph, and for each of the others.
/// Temperatures are in units of the total weight of a typical cell's ties.
const FROM_SCRATCH: (usize, f32) = (100, 0.12);
const REFINING: (usize, f32) = (10, 0.04);
const LAST_TEMPERATURE: f32 = 0.004;
/// The weight of the penalty for uneven partitions. Joining a partition that is a tenth too large
/// costs a cell a tenth of this, in the units of temperature.
const STIFFNESS: f32 = 2.0;

struct CellGraph {
    ties: Vec<Vec<(u32, f32)>>,
    /// Each cell's size, where a partition's is one.
    sizes: Vec<f32>,
    partitions: usize,
}

/// The partition of each cell.
pub fn cut(neighbourhoods: &Neighbourhoods, partitions: usize, rng: &mut SmallRng) -> Vec<u32> {
    let scale = partitions as f32 / neighbourhoods.cells.len() as f32;
    let sizes = neighbourhoods.sizes.iter().map(|&size| size as f32 * scale).collect();
    CellGraph { ties: ties(neighbourhoods), sizes, partitions }.cut(rng)
}

impl CellGraph {
    fn cut(&self, rng: &mut SmallRng) -> Vec<u32> {
        let cells = self.ties.len();
        let (pairs, pair_of) = self.pair_up();
        // Cells that have few ties cannot be merged much further.
        if cells <= CELLS_PER_PARTITION * self.partitions || 4 * pairs.len() > 3 * cells {
            let dealt = (0..cells).map(|cell| (cell % self.partitions) as u32);
            return self.anneal(dealt.collect(), FROM_SCRATCH, rng);
        }
        let merged_ties = |pair: &Vec<usize>| {
            let ties = pair.iter().flat_map(|&cell| &self.ties[cell]);
            let ties = ties.map(|&(other, weight)| (pair_of[other as usize], weight));
            heaviest(ties.filter(|tie| tie.0 != pair_of[pair[0]]).collect())
        };
        let ties = pairs.par_iter().map(merged_ties).collect();
        let sizes =
            pairs.iter().map(|pair| pair.iter().map(|&cell| self.sizes[cell]).sum()).collect();
        let owners = Self { ties, sizes, partitions: self.partitions }.cut(rng);
        self.anneal(pair_of.iter().map(|&pair| owners[pair as usize]).collect(), REFINING, rng)
    }

    /// Pairs each cell with the free one that it is most tied to, if there is any. Returns the pairs,
    /// and each cell's position among them.
    fn pair_up(&self) -> (Vec<Vec<usize>>, Vec<u32>) {
        const FREE: u32 = u32::MAX;
        let (mut pairs, mut pair_of) = (Vec::new(), vec![FREE; self.ties.len()]);
        for (cell, ties) in self.ties.iter().enumerate() {
            if pair_of[cell] == FREE {
                let pull = |&&(other, weight): &&(u32, f32)| weight / self.sizes[other as usize];
                let free = ties.iter().filter(|tie| pair_of[tie.0 as usize] == FREE);
                let other =
                    free.max_by(|a, b| pull(a).total_cmp(&pull(b))).map(|tie| tie.0 as usize);
                let pair = Vec::from_iter([cell].into_iter().chain(other));
                pair.iter().for_each(|&cell| pair_of[cell] = pairs.len() as u32);
                pairs.push(pair);
            }
        }
        (pairs, pair_of)
    }

    fn anneal(
        &self,
        mut owners: Vec<u32>,
        (sweeps, first_temperature): (usize, f32),
        rng: &mut SmallRng,
    ) -> Vec<u32> {
        let Self { ref ties, ref sizes, partitions } = *self;
        let total_tied =
            ties.iter().flatten().map(|tie| f64::from(tie.1)).sum::<f64>().max(1.0) as f32;
        let typical = total_tied / ties.len() as f32;
        let (mut fills, mut pulls) = (vec![0.0; partitions], vec![0.0; partitions]);
        owners.iter().zip(sizes).for_each(|(&owner, size)| fills[owner as usize] += size);
        let (mut choices, mut affinity) = (Vec::new(), Vec::new());
        for sweep in 0..sweeps {
            let cooled = sweep as f32 / (sweeps - 1) as f32;
            let temperature =
                typical * first_temperature * (LAST_TEMPERATURE / first_temperature).powf(cooled);
            for (cell, ties) in ties.iter().enumerate() {
                // A cell chooses among the partitions that it has ties to, its own, and any one other.
                let others = [owners[cell], rng.random_range(0..partitions as u32)];
                let tied = ties.iter().map(|&(other, weight)| (owners[other as usize], weight));
                choices.clear();
                for (partition, weight) in tied.chain(others.map(|at| (at, f32::MIN_POSITIVE))) {
                    choices
                        .extend((pulls[partition as usize] == 0.0).then_some(partition as usize));
                    pulls[partition as usize] += weight;
                }
                fills[owners[cell] as usize] -= sizes[cell];
                let repulsion = STIFFNESS * sizes[cell] * total_tied / partitions as f32;
                affinity.clear();
                affinity.extend(
                    choices
                        .iter()
                        .map(|&at| std::mem::take(&mut pulls[at]) - repulsion * fills[at]),
                );
                owners[cell] = choices[draw(&mut affinity, temperature, rng) as usize] as u32;
                fills[owners[cell] as usize] += sizes[cell];
            }
        }
        owners
    }
}

/// For each cell, its ties to other cells. A tie's weight is the share that each of the two cells
/// has in the neighbourhoods of queries whose home is the other.
fn ties(neighbourhoods: &Neighbourhoods) -> Vec<Vec<(u32, f32)>> {
    let by_home = neighbourhoods.cells.par_chunk_by(|a, b| a[0].0 == b[0].0).map(|queries| {
        let shares = queries.iter().flat_map(|near| &near[1..]).filter(|share| share.1 > 0);
        (queries[0][0].0, heaviest(shares.map(|&(cell, weight)| (cell, weight.into())).collect()))
    });
    let mut ties = vec![Vec::new(); neighbourhoods.sizes.len()];
    for (home, own) in by_home.collect::<Vec<_>>() {
        own.iter().for_each(|&(cell, weight)| ties[cell as usize].push((home, weight)));
        ties[home as usize].extend(own);
    }
    ties.into_par_iter().map(heaviest).collect()
}

/// Adds up the ties to each cell, and keeps the heaviest.
fn heaviest(ties: Vec<(u32, f32)>) -> Vec<(u32, f32)> {
    let mut ties = totals(ties);
    if ties.len() > MOST_TIES {
        ties.select_nth_unstable_by(MOST_TIES, |a, b| b.1.total_cmp(&a.1));
    }
    ties[..ties.len().min(MOST_TIES)].to_vec()
}

/// Picks an index with odds of `exp(affinity / temperature)`.
pub fn draw(affinity: &mut [f32], temperature: f32, rng: &mut SmallRng) -> u32 {
    const NEGLIGIBLE: f32 = -10.0;
    let best = affinity.iter().copied().fold(f32::MIN, f32::max);
    let mut total = 0.0;
    for affinity in affinity.iter_mut() {
        let exponent = (*affinity - best) / temperature;
        if exponent > NEGLIGIBLE {
            total += exponent.exp();
        }
        *affinity = total;
    }
    let ticket = rng.random::<f32>() * total;
    affinity.partition_point(|&below| below <= ticket).min(affinity.len() - 1) as u32
}
