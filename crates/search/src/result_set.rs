//! A search's results so far. They travel in the baton, and go to the coordinator when the search
//! ends.

use serde::{Deserialize, Serialize};
use trellis_routing::RoutingLayout;
use trellis_types::format::{FormatVersion, Since};
use trellis_types::{CellId, PartitionId};

use crate::neighbours::PackedNeighbours;
use crate::request::{Answer, EngineHit, LinkCandidate, Trace};
use crate::view::View;

/// How many hits are kept beyond `k`, to replace any that turn out to have been overwritten.
const SPARE_HITS: usize = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResultSet {
    /// Nearest first, each put here by a replica of its own partition.
    pub hits: Vec<VersionedHit>,
    /// The records whose exact distances the present holder has measured, and has yet to add to the
    /// hits.
    #[serde(skip)]
    pub ranked: Vec<VersionedHit>,
    /// The least and the greatest distance that the present holder has measured.
    #[serde(skip)]
    pub ranked_between: Option<(f64, f64)>,
    /// What a linking search brings back instead of hits.
    pub neighbours: PackedNeighbours,
    pub partial: bool,
    pub missing_partitions: Vec<PartitionId>,
    pub trace: Trace,
    /// The shortest time for which a replica that the search visited had kept all forwarding
    /// pointers. A search that has taken longer may have lost an id that was overwritten meanwhile.
    #[serde(with = "Since::<4>")]
    pub pointers_go_back_ms: Option<u32>,
}

/// A hit, and which write of its id it comes from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VersionedHit {
    pub hit: EngineHit,
    pub version: u64,
    /// The distance in full, which orders hits whose distances are equal in f32. It is zero once it
    /// has been [left behind](ResultSet::lighten).
    #[serde(with = "Since::<4>")]
    pub precise: f64,
}

impl VersionedHit {
    /// The precise distance, or the most that it can have been if it was left behind.
    pub fn greatest_distance(&self) -> f64 {
        if self.precise == 0.0 { self.hit.distance.next_up().into() } else { self.precise }
    }

    fn order(&self) -> (f32, f64, u64) {
        let precise = if self.precise == 0.0 { self.hit.distance.into() } else { self.precise };
        (self.hit.distance, precise, self.hit.id)
    }
}

impl ResultSet {
    /// Records that the search needed `partition` and did not get all that it holds.
    pub fn miss(&mut self, partition: PartitionId) {
        self.partial = true;
        if !self.missing_partitions.contains(&partition) {
            self.missing_partitions.push(partition);
        }
    }

    /// Whether a vector at this distance would be among the `k` results.
    pub fn has_room_at(&self, distance: f32, k: usize) -> bool {
        self.hits.get(k - 1).is_none_or(|kth| distance <= kth.hit.distance)
    }

    /// Whether a vector at this distance would add its id to the `k` results.
    pub fn would_gain(&self, id: u64, distance: f32, k: usize) -> bool {
        self.has_room_at(distance, k) && self.hits.iter().all(|found| found.hit.id != id)
    }

    /// Whether any server is up for a cell that the search cannot do without. If none is, this
    /// marks the results as partial.
    pub fn can_reach(&mut self, cell: CellId, layout: &RoutingLayout, view: &View) -> bool {
        // A server that is a generation behind may not know the cell.
        let Some(partition) = layout.partition_of(cell) else {
            self.partial = true;
            return false;
        };
        let is_up = layout.servers_of(partition).iter().any(|s| view.loads.contains_key(s));
        if !is_up {
            self.miss(partition);
        }
        is_up
    }

    pub fn into_answer(self, k: usize) -> Answer {
        let Self { hits, partial, missing_partitions, trace, .. } = self;
        let hits = hits.iter().take(k).map(|found| found.hit).collect();
        Answer { hits, partial, missing_partitions, trace }
    }

    /// The result of a linking search for `point`. A search that is partial and found nothing has
    /// failed, and gives `None`.
    pub fn into_neighbours(self, point: &[f32]) -> Option<Vec<LinkCandidate>> {
        Some(self.neighbours.unpack(point)).filter(|found| !(self.partial && found.is_empty()))
    }

    /// Drops what the cluster's `format` has no room for, before the hits travel.
    pub fn lighten(&mut self, format: FormatVersion) {
        if format >= FormatVersion::SAFEGUARDS {
            return;
        }
        self.pointers_go_back_ms = None;
        // Without its precise distance, a hit this near cannot be compared with later ones.
        let is_lost = |found: &VersionedHit| found.precise != 0.0 && found.precise.abs() < 1e-41;
        self.partial |= self.hits.iter().any(is_lost);
        self.hits.iter_mut().for_each(|found| found.precise = 0.0);
    }

    pub fn add_ranked(&mut self, k: usize) {
        while let Some(found) = self.ranked.pop() {
            self.note_measured(found.precise);
            self.add_hit(found, k);
        }
    }

    pub fn note_measured(&mut self, distance: f64) {
        let (least, most) = self.ranked_between.unwrap_or((distance, distance));
        self.ranked_between = Some((least.min(distance), most.max(distance)));
    }

    /// Keeps `found` if it is among the `k` nearest.
    pub fn add_hit(&mut self, found: VersionedHit, k: usize) {
        // While an overwrite is under way, both of an id's vectors are stored.
        if let Some(duplicate) = self.hits.iter().position(|other| other.hit.id == found.hit.id) {
            if self.hits[duplicate].version >= found.version {
                return;
            }
            self.hits.remove(duplicate);
        }
        let rank = self.hits.partition_point(|other| other.order() < found.order());
        self.hits.insert(rank, found);
        self.hits.truncate(k + SPARE_HITS);
    }
}
