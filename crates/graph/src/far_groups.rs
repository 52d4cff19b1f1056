//! A partition's tight groups that lie far from their cells' centroids.
//!
//! Such a group came after the cells were made, and is too small to get one of its own. The router
//! cannot rank it, and few edges lead into it. So every server is sent a code for each, and a search
//! takes that for a further centroid of the group's cell. A group is known by its
//! [anchor](crate::slab), or if it is too small to have one, by one of its vertices.
//!
//! A group that has got a cell of its own misleads the router too. Its vertices are about as near as
//! its centroid, while those of an ordinary cell are much farther. So *tight cells* are also listed.
//!
//! A single vertex that is only somewhat far cannot be told from the tail of ordinary data. The farthest
//! of those are listed as *strays*, which a search for an ordinary query need not score.

mod codes;
mod survey;

use serde::{Deserialize, Serialize};
use trellis_types::CellId;
use trellis_types::format::Since;
use trellis_vector::{Scoring, prefetch};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use self::codes::Codes;
pub use self::survey::GroupSurvey;
use crate::graph::Graph;
use crate::router::Router;
use crate::slab::SlabId;

/// The *weight* by which a group or vertex competes for room in the list, its slab and its point. The
/// weight is its squared distance from the centroid, once for each result that it could give.
type Far = (f32, SlabId, Vec<f32>);

/// The cells and codes of a partition's far groups, as they are sent to the other servers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct FarGroups {
    groups: Codes,
    /// The tight cells in order, each with its squared radius.
    tight: Vec<(CellId, f32)>,
    strays: Codes,
}

/// The layout of [`FarGroups`] in messages and files.
#[derive(Serialize, Deserialize)]
struct Encoded {
    cells: Vec<CellId>,
    anchor: Vec<f32>,
    #[serde(with = "serde_bytes")]
    codes: Vec<u8>,
    tight: Vec<(CellId, f32)>,
    #[serde(with = "Since::<8>")]
    strays: Codes,
}

impl From<FarGroups> for Encoded {
    fn from(
        FarGroups { groups: Codes { cells, anchor, codes }, tight, strays }: FarGroups,
    ) -> Self {
        Self { cells, anchor, codes, tight, strays }
    }
}

impl From<Encoded> for FarGroups {
    fn from(Encoded { cells, anchor, codes, tight, strays }: Encoded) -> Self {
        Self { groups: Codes { cells, anchor, codes }, tight, strays }
    }
}

impl FarGroups {
    /// Makes a whole survey at once.
    pub fn of(graph: &Graph, router: &Router) -> Self {
        GroupSurvey::default().advance(graph, router, usize::MAX).expect("there is no limit")
    }

    /// This list with only its groups.
    pub fn without_strays(self) -> Self {
        Self { strays: Codes::default(), ..self }
    }

    /// Whether two lists differ in nothing but their strays.
    pub fn has_same_groups(&self, other: &Self) -> bool {
        (&self.groups, &self.tight) == (&other.groups, &other.tight)
    }

    pub fn is_empty(&self) -> bool {
        self.any_cell().is_none()
    }

    #[inline]
    pub fn has_only_strays(&self) -> bool {
        self.groups.cells.is_empty() && !self.has_tight_cells()
    }

    #[inline]
    pub fn has_tight_cells(&self) -> bool {
        !self.tight.is_empty()
    }

    /// Prefetches what those two read.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(&self.groups.cells);
        prefetch(&self.tight);
    }

    pub(crate) fn any_cell(&self) -> Option<CellId> {
        let tight = self.tight.first().map(|tight| &tight.0);
        self.groups.cells.first().or(self.strays.cells.first()).or(tight).copied()
    }

    pub fn memory_bytes(&self) -> usize {
        self.groups.memory_bytes() + self.strays.memory_bytes() + size_of_val(&self.tight[..])
    }

    /// A cell's squared radius, if it is listed as tight.
    pub fn tight_radius(&self, cell: CellId) -> Option<f32> {
        Some(self.tight[self.tight.binary_search_by_key(&cell, |tight| tight.0).ok()?].1)
    }

    /// One of the partition's cells, if the list is full, so that nearer groups may have been left out.
    pub fn cell_if_full(&self) -> Option<CellId> {
        let Codes { cells, anchor, .. } = &self.groups;
        cells.first().copied().filter(|_| cells.len() >= most_listed(anchor.len()))
    }

    /// A hash that is zero for an empty list.
    pub(crate) fn digest(&self) -> u64 {
        if self.is_empty() {
            return 0;
        }
        let mut hasher = Xxh3::new();
        self.groups.add_to(&mut hasher);
        self.tight.iter().for_each(|at| hasher.update([at.0.0, at.1.to_bits()].as_bytes()));
        self.strays.add_to(&mut hasher);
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
        self.groups.better_than(scoring, query, (limit, sigmas))
    }

    /// The same for the strays.
    pub fn strays_better_than(
        &self,
        scoring: Scoring,
        query: &[f32],
        bound: (f32, f32),
    ) -> Vec<(CellId, f32)> {
        self.strays.better_than(scoring, query, bound)
    }
}

/// How many groups a partition lists. If it has more, it lists the weightiest of each kind.
fn most_listed(dim: usize) -> usize {
    ((1 << 16) / dim).clamp(64, 256)
}
