//! A search's results so far. They travel in the baton, and go to the coordinator when the search
//! ends.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use trellis_routing::RoutingLayout;
use trellis_types::{CellId, Fence, PartitionId, PointKey};
use trellis_vector::Ranked;

use crate::consistency::lease_checks::CheckId;
use crate::request::{Answer, EngineHit, Reason, Trace};
use crate::rerank::payloads::CarriedPayload;
use crate::view::View;

/// How many hits are kept beyond `k`.
const SPARE_HITS: usize = 2;
const ID_WORDS: usize = 128;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResultSet {
    /// Nearest first, each put here by a replica of its own partition.
    pub hits: Vec<VersionedHit>,
    pub payloads: Vec<CarriedPayload>,
    /// The records whose exact distances the present holder has measured, and has yet to add to the
    /// hits.
    #[serde(skip)]
    pub ranked: Vec<VersionedHit>,
    /// The least and the greatest distance that the present holder has measured.
    #[serde(skip)]
    pub ranked_between: Option<(f64, f64)>,
    pub missing_partitions: Vec<PartitionId>,
    pub trace: Trace,
    /// That of the last replica read.
    pub fence: Option<Fence>,
    /// The checks of leases that were undecided when the baton left their holders.
    pub unconfirmed: Vec<CheckId>,
}

/// A hit, and which write of its id it comes from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VersionedHit {
    pub hit: EngineHit,
    pub version: u64,
    /// The distance in full, which orders hits whose distances are equal in f32.
    pub precise: f64,
}

impl VersionedHit {
    /// Integers, which order as the distances do.
    fn order(&self) -> (Ranked, i64, PointKey) {
        let bits = (self.precise + 0.0).to_bits() as i64;
        (Ranked::new(self.hit.distance, 0), bits ^ (bits >> 63 & i64::MAX), self.hit.id)
    }
}

impl ResultSet {
    /// The only way by which a reply becomes partial. The trace keeps the first reason.
    pub fn mark_partial(&mut self, reason: Reason) {
        self.trace.partial.get_or_insert(reason);
    }

    pub fn is_partial(&self) -> bool {
        self.trace.partial.is_some()
    }

    /// Records that the search needed `partition` and did not get all that it holds.
    pub fn miss(&mut self, partition: PartitionId) {
        self.mark_partial(Reason::Unreachable);
        if !self.missing_partitions.contains(&partition) {
            self.missing_partitions.push(partition);
        }
    }

    /// Whether a vector at this distance would be among the `k` results.
    pub fn has_room_at(&self, distance: f32, k: usize) -> bool {
        self.last_distance(k).is_none_or(|last| distance <= last)
    }

    /// That of the last result, if there are `k`. The hits must be in order.
    fn last_distance(&self, k: usize) -> Option<f32> {
        Some(self.hits.get(k - 1)?.hit.distance)
    }

    /// Whether a vector at this distance would add its id to the `k` results.
    pub fn would_gain(&self, id: PointKey, distance: f32, k: usize) -> bool {
        self.has_room_at(distance, k) && self.hits.iter().all(|found| found.hit.id != id)
    }

    /// Whether any server is up for a cell that the search cannot do without. If none is, this
    /// marks the results as partial.
    pub fn can_reach(&mut self, cell: CellId, layout: &RoutingLayout, view: &View) -> bool {
        // A server that is a generation behind may not know the cell.
        let Some(partition) = layout.partition_of(cell) else {
            self.mark_partial(Reason::Unreachable);
            return false;
        };
        let is_up = layout.servers_of(partition).iter().any(|s| view.loads.contains_key(s));
        if !is_up {
            self.miss(partition);
        }
        is_up
    }

    pub fn into_answer(mut self, k: usize) -> Answer {
        self.trim_payloads();
        let partial = self.is_partial();
        let Self { hits, payloads, missing_partitions, trace, fence, .. } = self;
        let hits = hits.iter().take(k).map(|found| found.hit).collect();
        Answer { hits, payloads, partial, missing_partitions, trace, fence, times: None }
    }

    pub fn add_ranked(&mut self, k: usize) {
        if !self.ranked.is_empty() {
            // One bit for each id shows that nearly all are new, with no search of the hits.
            let mut bits = [0u64; ID_WORDS];
            let mut is_new = |id: PointKey| {
                let bit = FxBuildHasher.hash_one(id) as usize % (64 * ID_WORDS);
                let word = bits[bit / 64];
                bits[bit / 64] |= 1 << (bit % 64);
                bits[bit / 64] != word
            };
            self.hits.iter().for_each(|found| _ = is_new(found.hit.id));
            self.hits.reserve(self.ranked.len());
            let last = self.last_distance(k);
            for found in std::mem::take(&mut self.ranked) {
                self.note_measured(found.precise);
                if is_new(found.hit.id) { self.hits.push(found) } else { self.append(found, last) }
            }
            self.keep_nearest(k);
        }
        self.trim_payloads();
    }

    pub fn note_measured(&mut self, distance: f64) {
        let (least, most) = self.ranked_between.unwrap_or((distance, distance));
        self.ranked_between = Some((least.min(distance), most.max(distance)));
    }

    /// Keeps `found` if it is among the `k` nearest.
    pub fn add_hit(&mut self, found: VersionedHit, k: usize) {
        self.append(found, self.last_distance(k));
        self.keep_nearest(k);
    }

    /// Appends a hit, unless its id has a newer one.
    fn append(&mut self, found: VersionedHit, last: Option<f32>) {
        // While an overwrite is under way, both of an id's vectors are stored.
        if let Some(duplicate) = self.hits.iter().position(|other| other.hit.id == found.hit.id) {
            if self.hits[duplicate].version >= found.version {
                return;
            }
            // The last result must not recede, since others have been ruled out by it. The old vector
            // was live during the search, so it may stand.
            if last.is_some_and(|last| found.hit.distance > last) {
                return;
            }
            self.hits.remove(duplicate);
        }
        self.hits.push(found);
    }

    fn keep_nearest(&mut self, k: usize) {
        // A stable sort finds the run of earlier hits, and only merges that.
        self.hits.sort_by_key(VersionedHit::order);
        self.hits.truncate(k + SPARE_HITS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The results of a search for two, which meets vectors of these ids, versions and distances.
    fn after_meeting(vectors: &[(u64, u64, f32)]) -> Vec<(u64, u64, f32)> {
        after_batches(vectors, 1)
    }

    fn after_batches(vectors: &[(u64, u64, f32)], size: usize) -> Vec<(u64, u64, f32)> {
        let mut results = ResultSet::default();
        for batch in vectors.chunks(size) {
            for &(id, version, distance) in batch {
                let hit = EngineHit { id: PointKey::integer(id), distance, payload: None };
                results.ranked.push(VersionedHit { hit, version, precise: distance.into() });
            }
            results.add_ranked(2);
        }
        results
            .hits
            .iter()
            .map(|at| (at.hit.id.to_integer(), at.version, at.hit.distance))
            .collect()
    }

    #[test]
    fn an_overwrite_during_a_search_never_makes_its_last_result_recede() {
        let (first, last, beyond, within) = ((1, 1, 1.0), (2, 1, 5.0), (1, 2, 7.0), (1, 3, 3.0));
        assert_eq!(after_meeting(&[first, last, beyond]), [first, last]);
        assert_eq!(after_meeting(&[first, last, (2, 2, 7.0)]), [first, last]);
        assert_eq!(after_meeting(&[first, last, within, first]), [within, last]);
        assert_eq!(after_meeting(&[first, beyond, last]), [last, beyond]);
    }

    #[test]
    fn nor_do_two_overwrites_that_are_ranked_together() {
        let (first, last, within, beyond) = ((1, 1, 1.0), (2, 1, 5.0), (1, 2, 3.0), (2, 2, 7.0));
        let met = [first, last, (3, 1, 9.0), within, beyond];
        assert_eq!(after_batches(&met, 3)[..2], [within, last]);
    }
}
