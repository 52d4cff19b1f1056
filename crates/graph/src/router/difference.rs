//! What a server that has one generation's router needs in order to make the next.

use serde::{Deserialize, Serialize};
use trellis_types::format::{Format, FormatVersion};

use super::Router;
use super::stored::Stored;

#[derive(Serialize, Deserialize)]
pub struct RouterDifference {
    /// The cells that are new or have moved, in ascending order.
    changed: Vec<u32>,
    /// The next router, with only those cells' centroids. The rest is a thirtieth of a whole one.
    next: Stored,
}

impl Format for RouterDifference {
    const NAME: &'static str = "router difference";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

impl Router {
    /// How `next`, which [`Self::with_cells`] made, differs from this router.
    pub fn difference_to(&self, next: &Self) -> RouterDifference {
        let Stored { dim, grouped_cells, ref frame, ref levels, ref owners, .. } = next.stored;
        let (mut known, mut changed, mut of_cells) =
            (self.stored.of_cells.chunks(dim), vec![], vec![]);
        for (cell, row) in (0..).zip(next.stored.of_cells.chunks(dim)) {
            let is_same =
                |old: &[f32]| old.iter().zip(row).all(|(a, b)| a.to_bits() == b.to_bits());
            if !known.next().is_some_and(is_same) {
                changed.push(cell);
                of_cells.extend(row);
            }
        }
        let (frame, levels, owners) = (frame.clone(), levels.clone(), owners.clone());
        let next =
            Stored { dim, of_cells, frame, levels, grouped_cells, owners, ..Stored::default() };
        RouterDifference { changed, next }
    }

    /// The next router, or `None` if the difference does not fit this one.
    pub fn with_difference(
        &self,
        RouterDifference { changed, next }: RouterDifference,
    ) -> Option<Self> {
        let dim = Some(self.dim()).filter(|&dim| dim == next.dim)?;
        let mut of_cells = [&self.stored.of_cells[..], &next.of_cells].concat();
        of_cells.truncate(dim * next.levels.first()?.group_of.len());
        for (cell, row) in changed.into_iter().zip(next.of_cells.chunks_exact(dim)) {
            of_cells.chunks_exact_mut(dim).nth(cell as usize)?.copy_from_slice(row);
        }
        Self::try_from(Stored { of_cells, ..next }).ok()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<super::RouterDifference>();
    }
}
