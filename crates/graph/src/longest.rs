//! A partition's longest vectors, for collections that rank by dot product.
//!
//! Under the dot product a long vector can be the best result for a query that is far from it,
//! where no edge and no centroid leads to it. So every server is sent the codes of each partition's
//! longest few, and every search scores them. The codes are only hints: a vertex is put in the
//! results only by a replica of its own partition.

use serde::{Deserialize, Serialize};
use trellis_types::format::Since;
use trellis_types::{Address, CellId};
use trellis_vector::{Scorer, Scoring, code_bytes, encode, mean};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use crate::far_groups::FarGroups;
use crate::graph::Graph;
use crate::slab::{Slab, SlabId};

/// How many vectors a partition lists.
const LISTED: usize = 64;
/// How many vectors a partition tracks. The spares replace listed vectors that are deleted.
const TRACKED: usize = 2 * LISTED;
/// A vector is listed only if its squared length is this many times the partition's mean.
const LONGER: f32 = 1.25;
/// The mean is out of date once this share of the vectors that it was taken over have been deleted.
const STALE_SHARE: f64 = 0.2;

/// The addresses and codes of a partition's longest vectors, as they are sent to the other servers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LongVectors {
    digest: u64,
    addresses: Vec<Address>,
    anchor: Vec<f32>,
    #[serde(with = "serde_bytes")]
    codes: Vec<u8>,
    /// These travel with the list. Under any metric but the dot product they are all that it has.
    #[serde(with = "Since::<4>")]
    pub far_groups: FarGroups,
}

impl LongVectors {
    /// A hash that is equal for two lists of the same vertices and groups.
    pub fn digest(&self) -> u64 {
        self.digest ^ self.far_groups.digest()
    }

    /// The same for the vertices alone.
    pub fn digest_of_vertices(&self) -> u64 {
        self.digest
    }

    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty() && self.far_groups.is_empty()
    }

    /// One of its partition's cells, unless it is empty.
    pub fn any_cell(&self) -> Option<CellId> {
        self.addresses.first().map(|address| address.cell).or_else(|| self.far_groups.any_cell())
    }

    pub fn memory_bytes(&self) -> usize {
        let of_vertices = size_of_val(&self.addresses[..]) + self.codes.len();
        of_vertices + size_of_val(&self.anchor[..]) + self.far_groups.memory_bytes()
    }

    /// Each vector's address and estimated score. There are none if the query's dimension is not
    /// the list's.
    pub fn scores(&self, query: &[f32]) -> impl Iterator<Item = (Address, f32)> {
        let mut scores = Vec::new();
        if self.anchor.len() == query.len() {
            let scorer = Scorer::new(Scoring::Dot, query, &self.anchor);
            scorer.scan(&self.codes, code_bytes(query.len()), &mut scores);
        }
        self.addresses.iter().copied().zip(scores)
    }
}

/// Keeps track of a graph's longest vectors. It makes one incremental pass over the slabs. From its
/// creation on, [`Self::look_at_vertex`] must be called for every insert.
pub struct Longest {
    /// The slabs that the pass has yet to look at.
    unseen: Vec<SlabId>,
    /// The tracked vertices and their squared lengths, longest first. Some may have been deleted
    /// since.
    best: Vec<(f32, Address)>,
    /// No vertex outside `best` has a greater squared length than this.
    longest_untracked: f32,
    squared_lengths: f64,
    vectors: u64,
}

impl Longest {
    /// Begins a pass.
    pub fn new(graph: &Graph) -> Self {
        let unseen = graph.all_slabs().map(|slab| slab.id()).collect();
        Self { unseen, best: Vec::new(), longest_untracked: 0.0, squared_lengths: 0.0, vectors: 0 }
    }

    /// Makes the whole pass at once.
    pub fn of(graph: &Graph) -> Self {
        let mut longest = Self::new(graph);
        longest.advance(graph, usize::MAX);
        longest
    }

    /// Continues the pass for about `slots` more slots. Returns whether the pass is over.
    pub fn advance(&mut self, graph: &Graph, mut slots: usize) -> bool {
        while slots > 0
            && let Some(id) = self.unseen.pop()
        {
            let Some(slab) = graph.slab(id) else { continue };
            self.look_at_slots(slab, 0..slab.slots());
            slots = slots.saturating_sub(slab.slots());
        }
        self.unseen.is_empty()
    }

    /// Records a newly inserted vertex, which may have reused the slot of a tracked one.
    pub fn look_at_vertex(&mut self, graph: &Graph, address: Address) {
        self.best.retain(|&(_, tracked)| tracked != address);
        // A vertex on a slab that the pass has yet to reach is left for the pass to count. `unseen`
        // is in order of address.
        let is_ahead = self.unseen.binary_search(&SlabId::of(address).0).is_ok();
        if let Some((slab, index)) = graph.find(address).filter(|_| !is_ahead) {
            self.look_at_slots(slab, index..index + 1);
        }
    }

    fn look_at_slots(&mut self, slab: &Slab, slots: std::ops::Range<usize>) {
        let from_origin = squared_lengths(slab, slots.clone());
        for (index, length) in slots.zip(from_origin).filter(|&(at, _)| slab.state(at).is_live()) {
            self.squared_lengths += f64::from(length);
            self.vectors += 1;
            if length > self.longest_untracked {
                let rank = self.best.partition_point(|other| other.0 >= length);
                self.best.insert(rank, (length, slab.id().address(index)));
                if let Some((dropped, _)) = self.best.drain(TRACKED.min(self.best.len())..).next() {
                    self.longest_untracked = dropped;
                }
            }
        }
    }

    /// Whether a new pass is needed, because deletes have used up the spares or may have moved the mean.
    pub fn is_stale(&self, graph: &Graph) -> bool {
        let deleted = self.vectors.saturating_sub(graph.counts().live() as u64);
        deleted as f64 > STALE_SHARE * self.vectors as f64
            || self.longest_untracked > self.threshold() && self.listed(graph).count() < LISTED
    }

    /// The digest that [`Self::list`] would have, at a small part of its cost.
    pub fn digest(&self, graph: &Graph) -> u64 {
        let mut hasher = Xxh3::new();
        for (length, Address { cell, slot }) in self.listed(graph) {
            hasher.update([length.to_bits(), cell.0, slot].as_bytes());
        }
        hasher.digest()
    }

    pub fn list(&self, graph: &Graph) -> LongVectors {
        let digest = self.digest(graph);
        let addresses: Vec<_> = self.listed(graph).map(|(_, address)| address).collect();
        if addresses.is_empty() {
            return LongVectors { digest, ..LongVectors::default() };
        }
        let points: Vec<_> = addresses.iter().filter_map(|&address| graph.point(address)).collect();
        let anchor = mean(graph.dim(), points.iter().map(Vec::as_slice));
        let mut codes = vec![0; points.len() * code_bytes(graph.dim())];
        for (point, code) in points.iter().zip(codes.chunks_mut(code_bytes(graph.dim()))) {
            encode(point, &anchor, code);
        }
        LongVectors { digest, addresses, anchor, codes, far_groups: FarGroups::default() }
    }

    /// A vertex's squared length, as it is measured for the list.
    pub fn squared_length(graph: &Graph, address: Address) -> Option<f32> {
        let (slab, index) = graph.find(address)?;
        squared_lengths(slab, index..index + 1).pop()
    }

    /// With only a few vectors the mean is no guide, because all of them may be long.
    fn least_listed(&self, graph: &Graph) -> f32 {
        if graph.counts().live() <= 2 * LISTED { 0.0 } else { self.threshold() }
    }

    /// The squared length that a vector must exceed to be listed.
    fn threshold(&self) -> f32 {
        LONGER * (self.squared_lengths / self.vectors.max(1) as f64) as f32
    }

    /// The vertices to list and their squared lengths, the longest first.
    fn listed(&self, graph: &Graph) -> impl Iterator<Item = (f32, Address)> {
        let threshold = self.least_listed(graph);
        let long = self.best.iter().copied().take_while(move |&(length, _)| length > threshold);
        long.filter(|&(_, address)| graph.state(address).is_live()).take(LISTED)
    }
}

fn squared_lengths(slab: &Slab, slots: std::ops::Range<usize>) -> Vec<f32> {
    slab.scan(Scoring::L2, &vec![0.0; slab.dim()], slots)
}
