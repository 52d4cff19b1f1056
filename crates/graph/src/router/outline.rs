//! A small stand-in for a large router, which tells a client where a search should begin.

use rayon::prelude::*;
use trellis_types::CellId;
use trellis_vector::kmeans;

use super::Router;

const KMEANS_ROUNDS: usize = 6;
/// An outline aims at this share of its limit, since its groups' sizes are not known beforehand.
const SHARE_USED: f64 = 0.97;

impl Router {
    /// A router of at most about `bytes`, each of whose cells stands for several of this one's that
    /// have the same one of these `owners`. It is `None` if this router is small enough.
    pub fn outline(&self, owners: &[u32], bytes: usize) -> Option<Self> {
        if self.memory_bytes() <= bytes {
            return None;
        }
        // Retired cells have centroids, but no codes.
        let retired_bytes = 4 * self.dim() * (self.cell_count() - self.cells_in_use);
        let in_use_bytes = self.memory_bytes() - retired_bytes;
        let share = SHARE_USED * bytes as f64 / in_use_bytes as f64;

        let mut cells = Vec::from_iter(
            (0..self.cell_count() as u32).filter(|&cell| !self.is_retired(CellId(cell))),
        );
        cells.sort_by_key(|&cell| owners[cell as usize]);
        let merge = |cells: &[u32]| {
            let (rows, count) =
                (self.stored.centroids(0, cells), (share * cells.len() as f64) as usize);
            let merged = match count < rows.len() {
                true => kmeans(&rows, count.max(1), KMEANS_ROUNDS).centroids,
                false => rows.concat(),
            };
            (vec![owners[cells[0] as usize]; merged.len() / self.dim()], merged)
        };
        let partitions = cells.par_chunk_by(|&a, &b| owners[a as usize] == owners[b as usize]);
        let (owners, centroids): (Vec<_>, Vec<_>) = partitions.map(merge).unzip();
        let outline = Self::of_cells(self.dim(), centroids.concat(), |_| false);
        Some(outline.in_frame(self.frame().clone()).with_owners(owners.concat()))
    }
}
