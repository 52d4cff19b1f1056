//! The rows with which an import is calibrated.

use trellis_build::{Probe, Truth};
use trellis_node::PROBES;
use trellis_types::CollectionId;

use super::importer::Sample;
use crate::Handle;
use crate::calibrate::{Case, Near, Pace, Trials};

/// Chooses rows to serve as queries. A large sample gives them up, because rows that helped to
/// place the centroids are a little easier to find than others.
pub fn take_probes(sample: &mut Sample, dim: usize) -> Vec<Probe> {
    let rows = sample.ids.len();
    let count = sample.ids.len().min(PROBES);
    let mut probes = Vec::with_capacity(count);
    for row in (0..count).rev().map(|nth| nth * rows / count) {
        probes.push(Probe {
            id: sample.ids[row],
            vector: sample.vectors[row * dim..][..dim].to_vec(),
        });
        if rows >= 10 * PROBES {
            sample.ids.swap_remove(row);
            let last = sample.ids.len() * dim;
            sample.vectors.copy_within(last.., row * dim);
            sample.vectors.truncate(last);
        }
    }
    probes
}

/// A probe that was in the sample and not among the rows is left out.
pub fn trials(
    handle: &Handle,
    collection: CollectionId,
    probes: Vec<Probe>,
    truths: Vec<Truth>,
) -> Trials<'_> {
    let case = |(Probe { id, vector }, Truth { address, distances })| {
        let probe = trellis_node::Probe { id, address: address?, vector };
        let truth = distances.into_iter().map(|distance| Near { distance, id: None }).collect();
        Some(Case { probe, truth })
    };
    let cases = probes.into_iter().zip(truths).filter_map(case).collect();
    Trials { handle, collection, pace: Pace::Urgent, cases }
}
