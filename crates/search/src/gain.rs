//! How much a partition that has not been searched is likely to improve the results.

use trellis_types::PartitionId;

use crate::baton::Baton;
use crate::layout::Layout;

/// The gain of a partition that a search cannot be complete without.
const CERTAIN: f32 = 1e4;
/// Leads count only from vertices ranked within this many times `k`.
const PARENT_REACH: usize = 4;

/// Sets the baton's gains, and drops the leads that do not count.
pub(crate) fn estimate(baton: &mut Baton, layout: &Layout, _point: &[f32]) {
    let k = baton.k.max(10);
    let parents = &baton.beam[..baton.beam.len().min(PARENT_REACH * k)];
    let mut gains: Vec<(PartitionId, f32)> = Vec::new();
    let drained = &baton.drained;
    let mut add = |partition: Option<PartitionId>, gain: f32| {
        let Some(partition) = partition.filter(|partition| !drained.contains(partition)) else {
            return false;
        };
        match gains.iter_mut().find(|(known, _)| *known == partition) {
            Some((_, sum)) => *sum += gain,
            None => gains.push((partition, gain)),
        }
        true
    };
    baton.leads.retain(|lead| {
        let rank = parents.partition_point(|parent| parent.score < lead.parent_score);
        let weight = 0.04 / (1.0 + rank as f32 / k as f32).powi(2);
        rank < parents.len() && add(layout.partition_of(lead.address.cell), weight)
    });
    for seed in baton.seeds.iter().filter(|seed| seed.is_home) {
        add(layout.partition_of(seed.cell), CERTAIN);
    }
    if baton.beam.len() < baton.k {
        for placement in &layout.partitions {
            add(Some(placement.id), CERTAIN);
        }
    }
    gains.sort_by(|a, b| b.1.total_cmp(&a.1));
    baton.gains = gains;
}

/// Adds to a partition's entry in a short list.
pub(crate) fn add(gains: &mut Vec<(PartitionId, f32)>, partition: PartitionId, gain: f32) {
    match gains.iter_mut().find(|(known, _)| *known == partition) {
        Some((_, sum)) => *sum += gain,
        None => gains.push((partition, gain)),
    }
}
