//! The neighbours that a linking search has found, packed to travel in the baton. Each point is an
//! offset from the query, in one byte a dimension. All offsets lie in one buffer, so that a
//! hand-off only has to copy it.

use serde::{Deserialize, Serialize};
use trellis_types::Address;

use crate::request::LinkCandidate;

/// The byte that stands for an offset of zero.
const ZERO: f32 = 128.0;
/// Adding this to a small float leaves the rounded integer in the lowest bits of the sum. Unlike a
/// cast, the addition is vectorised.
const ROUNDER: f32 = (3 << 22) as f32;

/// Nearest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedNeighbours {
    labels: Vec<Label>,
    #[serde(with = "serde_bytes")]
    offsets: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Label {
    address: Address,
    epoch: u64,
    radius: f32,
    unit: f32,
}

impl PackedNeighbours {
    pub fn with_capacity(count: usize, dim: usize) -> Self {
        Self { labels: Vec::with_capacity(count), offsets: Vec::with_capacity(count * dim) }
    }

    pub fn push(
        &mut self,
        address: Address,
        epoch: u64,
        radius: f32,
        point: &[f32],
        query: &[f32],
    ) {
        let offsets = || point.iter().zip(query).map(|(p, q)| p - q);
        let largest = f32::from_bits(offsets().map(|x| x.abs().to_bits()).fold(0, u32::max));
        let unit = (largest / (ZERO - 1.0)).max(f32::MIN_POSITIVE);
        let scale = unit.recip();
        self.labels.push(Label { address, epoch, radius, unit });
        self.offsets.extend(offsets().map(|x| (x * scale + (ROUNDER + ZERO)).to_bits() as u8));
    }

    /// Copies the neighbour at `address` from an earlier holder's list, if it is in that list.
    pub fn carry(&mut self, address: Address, earlier: &Self, dim: usize) {
        if let Some((&label, offset)) = earlier.rows(dim).find(|row| row.0.address == address) {
            self.labels.push(label);
            self.offsets.extend(offset);
        }
    }

    pub fn unpack(&self, query: &[f32]) -> Vec<LinkCandidate> {
        let unpack = |(&Label { address, epoch, radius, unit }, offset): (_, &[u8])| {
            let component = |(&byte, q): (&u8, &f32)| q + unit * (f32::from(byte) - ZERO);
            LinkCandidate {
                address,
                epoch,
                radius,
                point: offset.iter().zip(query).map(component).collect(),
            }
        };
        self.rows(query.len()).map(unpack).collect()
    }

    fn rows(&self, dim: usize) -> impl Iterator<Item = (&Label, &[u8])> {
        self.labels.iter().zip(self.offsets.chunks_exact(dim))
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;

    #[test]
    fn a_carried_point_is_off_by_at_most_half_a_step() {
        let at = |slot| Address { cell: CellId(1), slot };
        let (query, point) = ([1.0, 2.0, 3.0, 4.0], [128.0, -125.0, 3.4, 3.4]);
        let (mut earlier, mut later) = (PackedNeighbours::default(), PackedNeighbours::default());
        earlier.push(at(0), 5, 0.0, &query, &query);
        earlier.push(at(1), 6, 0.5, &point, &query);
        [1, 2, 0].into_iter().for_each(|slot| later.carry(at(slot), &earlier, query.len()));
        let rounded = LinkCandidate {
            address: at(1),
            epoch: 6,
            radius: 0.5,
            point: vec![128.0, -125.0, 3.0, 3.0],
        };
        let same = LinkCandidate { address: at(0), epoch: 5, radius: 0.0, point: query.to_vec() };
        assert_eq!(later.unpack(&query), [rounded, same]);
    }
}
