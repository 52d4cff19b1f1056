//! Adding an edge to a vertex that may have no room for it.
//!
//! No edge stores its length, and a length can be computed only if the edge's target is at hand. The
//! other edges are *remote*. So a vertex keeps its edges roughly in order of length, and a remote
//! edge's length is inferred from its position among the others.
//!
//! A linking search plans each back-edge, with all of its server's partitions at hand. A replica
//! plans one again, from its own partition, if that plan no longer fits. So both sets of rules are
//! part of a format.

use aligned_vec::{AVec, ConstAlign};
use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_types::format::Since;
use trellis_vector::{Ranked, sort_ranked, squared_distances};

use crate::graph::Graph;
use crate::linking::{Neighbour, demoted};
use crate::radius::Radius;
use crate::slab::{DEGREE_LIMIT, Slab, SlabId};

/// An edge that a shorter one covers by this factor is evicted ahead of longer edges. "Covers" is
/// meant as in [`crate::prune`].
const COVER_FACTOR: f32 = 1.1;

/// A full vertex refuses a new edge that a shorter one covers by this factor, and evicts nothing.
const REFUSAL_FACTOR: f32 = 1.2;

const COMPARED_AT_ONCE: usize = 8;
/// No load should straddle two cache lines. An alignment of just one would ask for the slabs' heap.
const POINTS_ALIGN: usize = 128;

/// A list with room for all of a vertex's edges and one new edge.
type Overfull<T> = ArrayVec<T, { DEGREE_LIMIT + 1 }>;

/// Where a new edge goes among a vertex's edges, and which edge is evicted to make room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    position: u8,
    evicted: Option<Address>,
    /// The vertex's radius with its new edge.
    #[serde(with = "Since::<7>")]
    radius: Radius,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    OfFormat3,
    Present,
}

/// A vertex's slab, and its index there.
pub(crate) type Slot<'a> = (&'a Slab, usize);

/// Room for decoded points.
pub struct Points(AVec<f32, ConstAlign<POINTS_ALIGN>>);

impl Default for Points {
    fn default() -> Self {
        Self(AVec::new(POINTS_ALIGN))
    }
}

impl Points {
    pub(crate) fn room(&mut self, floats: usize) -> &mut [f32] {
        self.0.resize(self.0.len().max(floats), 0.0);
        &mut self.0[..floats]
    }
}

/// The vertex that a back-edge leads to.
#[derive(Clone, Copy)]
pub(crate) struct Newcomer<'a> {
    pub neighbour: Neighbour,
    /// Its point and radius, if they are not to be looked up as those of other targets are.
    pub given: Option<(&'a [f32], f32)>,
}

impl Splice {
    /// Works out where an edge from a live vertex goes, or returns `None` if it should not be added.
    /// Given a target and its position, `locate` finds it if it is at hand.
    pub(crate) fn plan<'a>(
        from: Slot,
        to: Newcomer,
        locate: impl Fn(usize, Address) -> Option<Slot<'a>>,
        points: &mut Points,
    ) -> Option<Self> {
        let Neighbour { address, distance } = to.neighbour;
        // A copy has its edge from the ring.
        if distance <= 0.0 || from.0.position_of_edge(from.1, address).is_some() {
            return None;
        }
        let measured = MeasuredEdges::new(from, to, locate, Rules::Present, points);
        let at_hand = Overfull::from_iter(measured.edges.iter().map(|edge| edge.target.packed()));
        measured.plan(|target| !at_hand.contains(&target.packed()))
    }
}

impl Graph {
    /// Offers one more edge to the vertex at `from`, if that vertex is live, by the rules of formats
    /// 3 to 6, which know nothing of radii and copies.
    pub fn add_back_edge(&mut self, from: Address, to: Neighbour) {
        let Some(slot) = self.slab_for_back_edge(from, to.address) else { return };
        let (new, points) = (Newcomer { neighbour: to, given: None }, &mut Points::default());
        let measured =
            MeasuredEdges::new(slot, new, |_, at| self.slot(at), Rules::OfFormat3, points);
        if let Some(splice) = measured.plan(|target| !self.holds(target.cell)) {
            self.place_back_edge(from, to, Some(splice));
        }
    }

    /// Offers one more edge to the vertex at `from`, if that vertex is live. If its list is full, the
    /// least useful edge is dropped, which may be the new one. A `planned` splice is followed, unless
    /// the vertex is full and lacks the edge that was to make room. Returns the evicted edge's target.
    pub fn place_back_edge(
        &mut self,
        from: Address,
        to: Neighbour,
        planned: Option<Splice>,
    ) -> Option<Address> {
        let (slab, index) = self.slab_for_back_edge(from, to.address)?;
        let fitted = |splice: Splice| match slab.each_edge(index).len() == self.max_degree() {
            true => Some((splice, Some(slab.position_of_edge(index, splice.evicted?)?))),
            false => Some((splice, None)),
        };
        let plan = || {
            let new = Newcomer { neighbour: to, given: None };
            fitted(Splice::plan((slab, index), new, |_, at| self.slot(at), &mut Points::default())?)
        };
        let (splice, evicted) = planned.and_then(fitted).or_else(plan)?;
        self.add_edge(from, to.address, evicted, splice.position.into(), splice.radius);
        evicted.and(splice.evicted)
    }

    /// Follows a plan as formats 3 to 6 did: if the edge that was to make room is gone, the last goes.
    pub fn splice_or_evict_last(&mut self, from: Address, to: Neighbour, splice: Splice) {
        let planned = self.neighbours(from).find(|&target| Some(target) == splice.evicted);
        let evicted = planned.or_else(|| self.neighbours(from).last());
        self.place_back_edge(from, to, Some(Splice { evicted, ..splice }));
    }

    /// As [`Self::find`], but the slot may be free.
    fn slot(&self, address: Address) -> Option<Slot<'_>> {
        let (id, index) = SlabId::of(address);
        self.slab(id).filter(|slab| index < slab.slots()).map(|slab| (slab, index))
    }

    /// The slab and index of the vertex at `from`, if it is live, is not `to`, and has no edge to
    /// `to` yet.
    fn slab_for_back_edge(&self, from: Address, to: Address) -> Option<(&Slab, usize)> {
        self.find(from).filter(|&(slab, index)| {
            from != to && slab.state(index).is_live() && slab.position_of_edge(index, to).is_none()
        })
    }
}

/// A vertex's edges and a new one, with the lengths of those that are not remote.
struct MeasuredEdges<'p> {
    from: Address,
    to: Neighbour,
    /// The new edge is last.
    targets: Overfull<Address>,
    max_degree: usize,
    rules: Rules,
    /// In the order of the vertex's list, as are `lengths` and `points`.
    edges: Overfull<Measured>,
    lengths: Overfull<f32>,
    points: &'p [f32],
    dim: usize,
    /// The numbers of those that may cover or be evicted, the best first.
    ranked: Overfull<Ranked>,
    /// A bit for each of those that is live, and their points in the same order.
    live_ranks: u64,
    covering: Overfull<&'p [f32]>,
}

struct Measured {
    target: Address,
    /// Where it is in the vertex's list.
    position: usize,
    is_live: bool,
}

impl<'p> MeasuredEdges<'p> {
    fn new<'a>(
        (own, own_index): Slot,
        Newcomer { neighbour: to, given }: Newcomer,
        locate: impl Fn(usize, Address) -> Option<Slot<'a>>,
        rules: Rules,
        points: &'p mut Points,
    ) -> Self {
        let targets: Overfull<Address> = own.neighbours(own_index).chain([to.address]).collect();
        let (dim, max_degree) = (own.dim(), own.max_degree());
        let (centre, ends) = points.room(dim * (targets.len() + 1)).split_at_mut(dim);
        own.decode(own_index, centre);
        let (mut edges, mut radii) = (Overfull::new(), Overfull::new());
        for (position, &target) in targets.iter().enumerate() {
            let end = &mut ends[edges.len() * dim..][..dim];
            let (is_live, radius) =
                if let Some((point, radius)) = given.filter(|_| target == to.address) {
                    end.copy_from_slice(point);
                    (true, radius)
                } else if let Some((slab, index)) = locate(position, target) {
                    slab.decode(index, end);
                    (slab.state(index).is_live(), slab.radius(index).get().unwrap_or(0.0))
                } else {
                    continue;
                };
            edges.push(Measured { target, position, is_live });
            radii.push(if rules == Rules::Present { radius } else { 0.0 });
        }
        let ends = &ends[..edges.len() * dim];
        let mut lengths = radii.clone();
        squared_distances(centre, &Overfull::from_iter(ends.chunks_exact(dim)), &mut lengths);
        let mut ranked = Overfull::from_iter(demoted(&lengths, &radii));
        if rules == Rules::Present {
            // An edge to a copy keeps their ring whole, and leads no nearer to anything else.
            ranked.retain(|edge| lengths[edge.number() as usize] > 0.0);
        }
        sort_ranked(&mut ranked);
        let from = own.id().address(own_index);
        let (mut live_ranks, mut covering) = (0, Overfull::new());
        for (rank, number) in ranked.iter().map(|edge| edge.number() as usize).enumerate() {
            if edges[number].is_live {
                live_ranks |= 1 << rank;
                covering.push(&ends[number * dim..][..dim]);
            }
        }
        Self {
            from,
            to,
            targets,
            max_degree,
            rules,
            edges,
            lengths,
            points: ends,
            dim,
            ranked,
            live_ranks,
            covering,
        }
    }

    fn plan(&self, is_remote: impl Fn(&Address) -> bool) -> Option<Splice> {
        let (from, to) = (self.from, self.to);
        let is_full = self.targets.len() > self.max_degree;
        if is_full && self.is_covered(to.address, REFUSAL_FACTOR) {
            return None;
        }
        let mut targets = self.targets.clone();
        let by_length =
            (0..).zip(&self.lengths).map(|(number, &length)| Ranked::new(length, number));
        let mut by_length = Overfull::from_iter(by_length);
        sort_ranked(&mut by_length);
        self.sort(&mut targets, &by_length, is_remote(&to.address).then_some(to.distance));
        let evicted = is_full.then(|| {
            // A pseudo-random draw among the edges decides whether a local or a remote edge is
            // evicted. Only local edges can be shown to be covered, so if only covered edges were
            // evicted, remote edges would slowly crowd out the local ones.
            let drawn = targets[(from.slot ^ to.address.slot) as usize % targets.len()];
            let evicted = match is_remote(&drawn) {
                true => targets.iter().copied().rfind(&is_remote),
                false => self.least_useful(),
            };
            evicted.unwrap_or(drawn)
        });
        targets.retain(|&mut target| Some(target) != evicted);
        let position = targets.iter().position(|&target| target == to.address)? as u8;
        let radius = match self.rules {
            Rules::Present => self.radius(&by_length, evicted, targets.len()),
            Rules::OfFormat3 => Radius::UNKNOWN,
        };
        Some(Splice { position, evicted, radius })
    }

    /// Sorts the measured edges by length, within the positions that they occupy in `targets`. If
    /// the new edge, which is last, is remote, `stated` is its squared length, and the edge is
    /// moved to the position that suits that length.
    fn sort(&self, targets: &mut [Address], by_length: &[Ranked], stated: Option<f32>) {
        for (edge, ranked) in self.edges.iter().zip(by_length) {
            targets[edge.position] = self.edges[ranked.number() as usize].target;
        }
        if let Some(distance) = stated {
            let shorter = by_length.partition_point(|edge| edge.score() <= distance);
            let earliest = self.edges[..shorter].last().map_or(0, |edge| edge.position + 1);
            let latest = self.edges.get(shorter).map_or(targets.len() - 1, |edge| edge.position);
            targets[earliest.midpoint(latest)..].rotate_right(1);
        }
    }

    /// The worst edge that a better one covers, or else simply the worst.
    fn least_useful(&self) -> Option<Address> {
        let mut worst_first = (0..self.ranked.len()).rev();
        let covered = worst_first.clone().find(|&rank| self.is_covered_at(rank, COVER_FACTOR));
        covered.or(worst_first.next()).map(|rank| self.edges[self.number(rank)].target)
    }

    /// Whether the edge to `target` was measured, and a better edge ends `factor` times nearer to
    /// `target` than the vertex is, in squared distance.
    fn is_covered(&self, target: Address, factor: f32) -> bool {
        let rank =
            (0..self.ranked.len()).find(|&rank| self.edges[self.number(rank)].target == target);
        rank.is_some_and(|rank| self.is_covered_at(rank, factor))
    }

    /// An edge to a tombstone covers nothing, because a tombstone is given no new edges. Otherwise,
    /// when a vector is overwritten with a nearly equal one, edges to the old vertex would cover
    /// every edge to the new vertex, and none would be added.
    fn is_covered_at(&self, rank: usize, factor: f32) -> bool {
        let own = self.number(rank);
        let better = (self.live_ranks & ((1 << rank) - 1)).count_ones() as usize;
        self.covering[..better].chunks(COMPARED_AT_ONCE).any(|some| {
            let mut gaps = [f32::INFINITY; COMPARED_AT_ONCE];
            squared_distances(self.point(own), some, &mut gaps[..some.len()]);
            gaps.iter().fold(false, |any, gap| any | (factor * gap <= self.lengths[own]))
        })
    }

    fn point(&self, number: usize) -> &'p [f32] {
        &self.points[number * self.dim..][..self.dim]
    }

    fn number(&self, rank: usize) -> usize {
        self.ranked[rank].number() as usize
    }

    fn radius(&self, by_length: &[Ranked], evicted: Option<Address>, degree: usize) -> Radius {
        let is_kept = |edge: &&Ranked| Some(self.edges[edge.number() as usize].target) != evicted;
        let kept = by_length.iter().filter(is_kept).map(|edge| edge.score());
        Radius::of_sample(&Overfull::from_iter(kept), degree)
    }
}
