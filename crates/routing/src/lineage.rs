//! Which cells of two generations cover the same ground.

use std::collections::BTreeMap;

use trellis_graph::Router;
use trellis_types::CellId;

/// Two cells are *kin* if one has been opened, moved or retired, and the other is the home of its centroid
/// under the other router. Vectors are reassigned from a cell to its kin, or to their neighbours.
pub(crate) struct Lineage(BTreeMap<CellId, Vec<CellId>>);

impl Lineage {
    pub fn between(former: &Router, next: &Router) -> Self {
        let mut kin = BTreeMap::<CellId, Vec<CellId>>::new();
        for (own, other) in [(former, next), (next, former)] {
            for cell in (0..own.cell_count() as u32).map(CellId) {
                let Some(centroid) = centroid_in_use(own, cell) else { continue };
                if centroid_in_use(other, cell) != Some(centroid) {
                    let home = other.home(centroid);
                    kin.entry(cell).or_default().push(home);
                    kin.entry(home).or_default().push(cell);
                }
            }
        }
        Self(kin)
    }

    pub fn kin(&self, cell: CellId) -> &[CellId] {
        self.0.get(&cell).map_or(&[], Vec::as_slice)
    }
}

pub(crate) fn centroid_in_use(router: &Router, cell: CellId) -> Option<&[f32]> {
    let is_in_use = (cell.0 as usize) < router.cell_count() && !router.is_retired(cell);
    is_in_use.then(|| router.centroid(cell))
}
