//! How many of the results a partition that has not been searched is expected to improve.
//!
//! Nothing is stored about a remote vertex but its address. Two things still say a good deal: how
//! well the vertex that points at it ranks, and how near its cell's centroid is to the query. The
//! formula is a Poisson regression on those (journal/remote-scoring.md). Its scale need not be
//! right for other data, because the threshold that it is compared with is calibrated.

use rustc_hash::FxHashMap;
use trellis_types::{CellId, PartitionId};
use trellis_vector::{Scoring, prefetch};

use crate::baton::{Baton, Lead};
use crate::layout::Layout;

/// The gain of a partition that a search cannot be complete without.
const CERTAIN: f32 = 1e4;
/// The gain of an edge from the best vertex into a cell that is as near as home.
const BEST_LEAD: f32 = 0.115;
/// How fast that falls as the cell gets farther.
const FALL: f32 = 6.2;
/// A lead that is worth less than this is not worth its bytes in the baton.
const NEGLIGIBLE: f32 = 5e-4;

/// Sets the baton's gains, best first, and drops the leads that no longer matter.
pub(crate) fn estimate(baton: &mut Baton, layout: &Layout, point: &[f32]) {
    let scoring = baton.scoring(layout);
    // A search that came up short has counted some vertices that gave no hit.
    let fewest = if baton.is_second_try { baton.ranks_to_list() } else { baton.k };
    let Baton { beam, leads, drained, nearest, .. } = baton;
    let k = baton.k.max(10);
    let scale = match scoring {
        Scoring::L2 => nearest.home + beam.get(k - 1).or(beam.last()).map_or(0.0, |kth| kth.score),
        // A collection that is leaving its first and only cell has no spread to go by.
        Scoring::Dot if nearest.farthest == nearest.home => f32::INFINITY,
        // Dot products have no natural zero, so the spread of the nearest cells stands in.
        Scoring::Dot => 4.5 * (nearest.farthest - nearest.home),
    };
    let weigh = |cell: CellId| {
        let excess = scoring.score(point, layout.router.centroid(cell)) - nearest.home;
        (-FALL * excess.max(0.0) / scale.max(f32::MIN_POSITIVE)).exp()
    };

    // Each cell that leads go into is weighed once, when all of their centroids are on their way.
    let mut cells: Vec<(CellId, PartitionId)> = Vec::with_capacity(leads.len());
    let mut numbers = FxHashMap::with_capacity_and_hasher(leads.len(), Default::default());
    let number_cell = |lead: &Lead| {
        *numbers.entry(lead.address.cell).or_insert_with_key(|&cell| {
            cells.push((cell, layout.partition_of(cell)?));
            prefetch(layout.router.centroid(cell));
            Some(cells.len() as u32 - 1)
        })
    };
    let mut cell_of_lead = leads.iter().map(number_cell).collect::<Vec<_>>().into_iter();
    let weights: Vec<f32> = cells.iter().map(|&(cell, _)| weigh(cell)).collect();

    let mut sums = vec![0.0; cells.len()];
    let mut parent = (f32::NAN, 0.0);
    leads.retain(|lead| {
        // A vertex's leads are adjacent.
        if parent.0 != lead.parent_score {
            let rank = beam.partition_point(|parent| parent.score < lead.parent_score);
            parent = (lead.parent_score, BEST_LEAD / (1.0 + rank as f32 / k as f32));
        }
        cell_of_lead.next().flatten().is_some_and(|cell| {
            let gain = parent.1 * weights[cell as usize];
            sums[cell as usize] += gain;
            gain >= NEGLIGIBLE
        })
    });

    // A lead into a drained partition draws the baton nowhere, but a later holder that has the
    // partition anyway follows it.
    let mut gains = Vec::with_capacity(32);
    cells.iter().zip(sums).for_each(|(&(_, partition), sum)| add(&mut gains, partition, sum));
    if beam.len() < fewest {
        layout.partitions_in_use().iter().for_each(|used| add(&mut gains, used.id, CERTAIN));
    }
    gains.retain(|(partition, _)| !drained.contains(partition));
    let home = baton.homes.first().map(|home| (home, CERTAIN));
    let close = baton.seeds.iter().filter(|seed| seed.is_close);
    for (&cell, gain) in home.into_iter().chain(close.map(|seed| (&seed.cell, 4.0 * BEST_LEAD))) {
        if let Some(partition) = layout.partition_of(cell) {
            add(&mut gains, partition, gain);
        }
    }
    let kth = beam.get(baton.k - 1).map_or(f32::INFINITY, |kth| kth.score);
    for seed in &baton.seeds {
        if let Some(partition) = layout.partition_of(seed.cell)
            && nearest.is_mostly_within(scoring, point, layout.router.centroid(seed.cell), kth)
        {
            add(&mut gains, partition, k as f32);
        }
    }
    gains.sort_by(|a, b| b.1.total_cmp(&a.1));
    baton.gains = gains;
}

/// Adds to an entry in a short list.
pub(crate) fn add<K: PartialEq>(gains: &mut Vec<(K, f32)>, key: K, gain: f32) {
    match gains.iter_mut().find(|(known, _)| *known == key) {
        Some((_, sum)) => *sum += gain,
        None => gains.push((key, gain)),
    }
}
