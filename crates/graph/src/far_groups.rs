//! A partition's tight groups that lie far from their cells' centroids.
//!
//! Such a group came after the cells were made, and is too small to get one of its own. The router
//! cannot rank it, and few edges lead into it. So every server is sent a code for each, and a search
//! takes that for a further centroid of the group's cell. A group is known by its
//! [anchor](crate::slab), or if it is too small to have one, by one of its vertices.
//!
//! A group that has got a cell of its own misleads the router too. Its vertices are about as near as
//! its centroid, while those of an ordinary cell are much farther. So *tight cells* are also listed.

mod survey;

use serde::{Deserialize, Serialize};
use trellis_types::CellId;
use trellis_vector::{Scorer, Scoring, code_bytes};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

pub use self::survey::GroupSurvey;
use crate::graph::Graph;
use crate::router::Router;

/// The cells and codes of a partition's far groups, as they are sent to the other servers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FarGroups {
    cells: Vec<CellId>,
    anchor: Vec<f32>,
    #[serde(with = "serde_bytes")]
    codes: Vec<u8>,
    /// The tight cells in order, each with its squared radius.
    tight: Vec<(CellId, f32)>,
}

impl FarGroups {
    /// Makes a whole survey at once.
    pub fn of(graph: &Graph, router: &Router) -> Self {
        GroupSurvey::default().advance(graph, router, usize::MAX).expect("there is no limit")
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.tight.is_empty()
    }

    pub(crate) fn any_cell(&self) -> Option<CellId> {
        self.cells.first().or(self.tight.first().map(|tight| &tight.0)).copied()
    }

    pub fn memory_bytes(&self) -> usize {
        let Self { cells, anchor, codes, tight } = self;
        size_of_val(&cells[..]) + size_of_val(&anchor[..]) + codes.len() + size_of_val(&tight[..])
    }

    /// A cell's squared radius, if it is listed as tight.
    pub fn tight_radius(&self, cell: CellId) -> Option<f32> {
        Some(self.tight[self.tight.binary_search_by_key(&cell, |tight| tight.0).ok()?].1)
    }

    /// One of the partition's cells, if the list is full, so that nearer groups may have been left out.
    pub fn cell_if_full(&self) -> Option<CellId> {
        self.cells.first().copied().filter(|_| self.cells.len() >= most_listed(self.anchor.len()))
    }

    /// A hash that is zero for an empty list.
    pub(crate) fn digest(&self) -> u64 {
        if self.is_empty() {
            return 0;
        }
        let mut hasher = Xxh3::new();
        self.cells.iter().for_each(|cell| hasher.update(cell.0.as_bytes()));
        hasher.update(self.anchor.as_bytes());
        hasher.update(&self.codes);
        self.tight.iter().for_each(|at| hasher.update([at.0.0, at.1.to_bits()].as_bytes()));
        hasher.digest()
    }

    /// The cells of the groups that may score under `limit`, each with the best score that is
    /// within `sigmas` standard deviations of its estimate.
    pub fn better_than(
        &self,
        scoring: Scoring,
        query: &[f32],
        (limit, sigmas): (f32, f32),
    ) -> Vec<(CellId, f32)> {
        if self.anchor.len() != query.len() {
            return Vec::new();
        }
        let (scorer, bytes) = (Scorer::new(scoring, query, &self.anchor), code_bytes(query.len()));
        let mut scores = Vec::new();
        scorer.scan(&self.codes, bytes, &mut scores);
        let codes = self.codes.chunks_exact(bytes);
        let best =
            codes.zip(scores).map(|(code, score)| score - sigmas * scorer.sigma(code, score));
        self.cells.iter().copied().zip(best).filter(|&(_, best)| best < limit).collect()
    }
}

/// How many groups a partition lists. If it has more, it lists the farthest of each kind.
fn most_listed(dim: usize) -> usize {
    ((1 << 16) / dim).clamp(64, 256)
}
