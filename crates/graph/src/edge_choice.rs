//! The edges that a linking search has chosen so far.
//!
//! Each server that the search visits prunes its own candidates together with the earlier choice,
//! and plans the edges back from those that it holds, while their codes are still in its cache. So
//! only the survivors travel, and the control thread measures nothing.

use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_types::format::Since;
use trellis_vector::{Scoring, prefetch, widest};

use crate::back_edge::{Newcomer, Points, Slot, Splice};
use crate::graph::Graph;
use crate::linking::{LINKING_CANDIDATES, Neighbour, prune};
use crate::prefetch::FetchedSlabs;
use crate::radius::Radius;
use crate::slab::{Slab, SlabId};

/// How many candidates travel beside the chosen. A later server's may cover some of those.
const RESERVES: usize = 9;
/// Only this share of the chosen, the most useful, are offered an edge back. The rest are mostly covered.
const OFFERED_PERCENT: usize = 75;
/// The byte that stands for an offset of zero.
const ZERO: f32 = 128.0;
/// Adding this to a small float leaves the rounded integer in the lowest bits of the sum. Unlike a
/// cast, the addition is vectorised.
const ROUNDER: f32 = (3 << 22) as f32;

/// An edge to a vertex that was seen alive while its partition was in reclaim epoch `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkCandidate {
    pub neighbour: Neighbour,
    pub epoch: u64,
    /// What becomes of the edge back, if that has been planned.
    #[serde(with = "Since::<7>")]
    pub back_edge: Option<Option<Splice>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EdgeChoice {
    /// The most useful first. The first `degree` are chosen, and the rest are reserves.
    kept: Vec<Kept>,
    degree: usize,
    /// Their points, as offsets from the vertex in one byte a dimension.
    #[serde(with = "serde_bytes")]
    offsets: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Kept {
    edge: LinkCandidate,
    radius: f32,
    /// The length of one step of its offset.
    unit: f32,
}

/// The vertex whose edges are being chosen.
#[derive(Clone, Copy)]
pub struct Linked<'a> {
    pub vertex: Address,
    pub point: &'a [f32],
    pub scoring: Scoring,
    /// Whether another server may revise the choice.
    pub goes_on: bool,
}

impl EdgeChoice {
    /// Chooses again, with the `nearby` vertices as further
    /// candidates. None may have been given before. `graph_of` gives the graph that would have a vertex, if that is here, and `slab_of`
    /// its slab.
    pub fn revise<'a>(
        &mut self,
        Linked { vertex, point, scoring, goes_on }: Linked,
        nearby: impl IntoIterator<Item = Address>,
        graph_of: impl Fn(Address) -> Option<&'a Graph>,
        slab_of: impl Fn(Address) -> Option<&'a Slab>,
        points: &mut Points,
    ) {
        let nearby = locate_all(nearby.into_iter().filter(|&at| at != vertex), &slab_of);
        let mut new = Vec::with_capacity(nearby.len());
        new.extend(nearby.into_iter().flatten().filter(is_live));
        let Some((any, _)) = new.first() else { return };

        let dim = point.len();
        self.degree = any.max_degree();
        self.kept.truncate(self.offsets.len() / dim);
        let mut all = std::mem::take(&mut self.kept);
        let rows = points.room(dim * (all.len() + new.len()));
        let mut blank = rows.chunks_exact_mut(dim);
        for ((kept, offset), row) in all.iter().zip(self.offsets.chunks(dim)).zip(&mut blank) {
            unpack(offset, kept.unit, point, row);
        }
        all.extend(new.iter().zip(blank).map(|(&(slab, index), row)| {
            slab.decode(index, row);
            let address = slab.id().address(index);
            let graph = graph_of(address).expect("the vertex is here");
            let neighbour = Neighbour { address, distance: 0.0 };
            let edge = LinkCandidate { neighbour, epoch: graph.epoch, back_edge: None };
            let radius = slab.radius(index).get().unwrap_or_else(|| graph.radius(address));
            Kept { edge, radius, unit: 0.0 }
        }));

        let candidates = rows.chunks_exact(dim).zip(all.iter().map(|kept| kept.radius));
        let reserves = if goes_on { RESERVES } else { 0 };
        let chosen = prune(point, candidates, self.degree + reserves, scoring);
        self.kept.extend(chosen.iter().map(|chosen| {
            all[chosen.position].edge.neighbour.distance = chosen.distance;
            all[chosen.position]
        }));
        self.offsets.resize(if goes_on { chosen.len() * dim } else { 0 }, 0);
        for ((kept, chosen), offset) in
            self.kept.iter_mut().zip(chosen).zip(self.offsets.chunks_mut(dim))
        {
            kept.unit = pack(&rows[chosen.position * dim..][..dim], point, offset);
        }
        self.plan_back_edges((vertex, point), slab_of, points);
    }

    fn plan_back_edges<'a>(
        &mut self,
        (vertex, point): (Address, &[f32]),
        slab_of: impl Fn(Address) -> Option<&'a Slab>,
        points: &mut Points,
    ) {
        let lengths = self.kept.iter().take(self.degree).map(|kept| kept.edge.neighbour.distance);
        let given = Some((point, Radius::of(lengths).get().unwrap_or(0.0)));
        let edges = self
            .kept
            .iter_mut()
            .take(self.degree * OFFERED_PERCENT / 100)
            .map(|kept| &mut kept.edge);
        let unplanned = edges.filter(|edge| edge.back_edge.is_none());
        let live =
            |at| Some((slab_of(at)?, SlabId::of(at).1)).filter(|it| exists(it) && is_live(it));
        let sources = Vec::from_iter(
            unplanned.filter_map(|edge| Some((live(edge.neighbour.address)?, edge))),
        );
        // The walk has expanded each source, so the rows of its targets are in the cache.
        let targets = sources.iter().flat_map(|&((slab, index), _)| slab.neighbours(index));
        let targets = locate_all(targets, &slab_of);
        let mut targets = &targets[..];
        for (source @ (slab, index), edge) in sources {
            let own = targets.split_off(..slab.neighbours(index).len()).expect("they were listed");
            let to = Newcomer { neighbour: Neighbour { address: vertex, ..edge.neighbour }, given };
            edge.back_edge = Some(Splice::plan(source, to, |position, _| own[position], points));
        }
    }

    /// The chosen edges, nearest first.
    pub fn edges(&self) -> Vec<LinkCandidate> {
        let mut edges = Vec::from_iter(self.kept.iter().take(self.degree).map(|kept| kept.edge));
        for edge in edges.iter_mut().skip(self.degree.saturating_mul(OFFERED_PERCENT) / 100) {
            edge.back_edge.get_or_insert(None);
        }
        edges.sort_by(|a, b| a.neighbour.distance.total_cmp(&b.neighbour.distance));
        edges
    }
}

fn exists(&(slab, index): &Slot) -> bool {
    slab.has(index)
}

fn is_live(&(slab, index): &Slot) -> bool {
    slab.state(index).is_live()
}

/// Finds the vertices that are here, and prefetches what measuring them reads. The walk has fetched only
/// their rows and their slabs' cards, and each loop needs what the one before has fetched.
fn locate_all<'a>(
    addresses: impl Iterator<Item = Address>,
    slab_of: impl Fn(Address) -> Option<&'a Slab>,
) -> Vec<Option<Slot<'a>>> {
    let mut slots = Vec::with_capacity(LINKING_CANDIDATES * 4);
    addresses.for_each(|at| {
        let slab = slab_of(at).inspect(|slab| slab.prefetch_for_measuring());
        slots.push(slab.map(|slab| (slab, SlabId::of(at).1)));
    });
    let mut fetched = FetchedSlabs::default();
    for slot in &mut slots {
        *slot = slot.filter(exists);
        let Some((slab, index)) = *slot else { continue };
        slab.prefetch_details(index);
        if fetched.is_new(slab) {
            prefetch(slab.main_anchor());
        }
    }
    slots
}

widest! {
    /// Writes the offset of `point` from `origin`, and returns its unit.
    fn pack(point: &[f32], origin: &[f32], offset: &mut [u8]) -> f32 {
        let gaps = || point.iter().zip(origin).map(|(p, q)| p - q);
        let largest = f32::from_bits(gaps().map(|x| x.abs().to_bits()).fold(0, u32::max));
        let unit = (largest / (ZERO - 1.0)).max(f32::MIN_POSITIVE);
        let scale = unit.recip();
        for (byte, gap) in offset.iter_mut().zip(gaps()) {
            *byte = (gap * scale + (ROUNDER + ZERO)).to_bits() as u8;
        }
        unit
    }
}

fn unpack(offset: &[u8], unit: f32, origin: &[f32], point: &mut [f32]) {
    for ((x, &byte), q) in point.iter_mut().zip(offset).zip(origin) {
        *x = q + unit * (f32::from(byte) - ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_carried_point_is_off_by_at_most_half_a_step_and_a_copy_stays_one() {
        let origin = [1.0, 2.0, 3.0, 4.0];
        let carried = |mut point: [f32; 4]| {
            let mut offset = [0; 4];
            let unit = pack(&point, &origin, &mut offset);
            unpack(&offset, unit, &origin, &mut point);
            point
        };
        assert_eq!(carried([128.0, -125.0, 3.4, 3.4]), [128.0, -125.0, 3.0, 3.0]);
        assert_eq!(carried(origin), origin);
    }
}
