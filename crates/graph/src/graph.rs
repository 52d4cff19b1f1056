//! One partition's cells, and the life cycle of a slot: inserted, linked, deleted, freed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use smallvec::SmallVec;
use trellis_types::{Address, CellId};
use trellis_vector::squared_distance;
use xxhash_rust::xxh3::Xxh3;

use crate::anchor;
use crate::cell_refs::CellRefCounts;
use crate::cells::cards::Cards;
use crate::cells::{Cells, SlabMut};
use crate::journal::Journal;
use crate::radius::Radius;
use crate::slab::{AnchoredCode, DEGREE_LIMIT, Slab, SlabChanges, SlabId, SlotCounts, SlotState};

/// The part of a collection's graph that one partition holds.
///
/// A clone shares its slabs with the original until one of the two changes them.
#[derive(Clone, Debug)]
pub struct Graph {
    /// The partition's current round of reclaiming slots. The replica that owns the graph advances
    /// it.
    pub epoch: u64,
    dim: usize,
    max_degree: usize,
    cells: Cells,
    counts: SlotCounts,
    cell_refs: CellRefCounts,
    /// The changes since the journal was last turned, if one is kept. Every change to a slab is
    /// made in this file, so that none goes unrecorded.
    pub(crate) journal: Option<Journal>,
}

impl Graph {
    /// The allowed values of the maximum degree.
    pub const DEGREES: RangeInclusive<usize> = 2..=DEGREE_LIMIT;

    /// A graph with no cells.
    pub fn new(dim: usize, max_degree: usize) -> Self {
        assert!(Self::DEGREES.contains(&max_degree));
        Self {
            epoch: 0,
            dim,
            max_degree,
            cells: Cells::new(dim),
            counts: SlotCounts::default(),
            cell_refs: CellRefCounts::default(),
            journal: None,
        }
    }

    /// Adds a cell, which may have no slabs yet.
    pub fn put_cell(&mut self, cell: CellId, slabs: Vec<Arc<Slab>>) {
        for (number, slab) in (0..).zip(&slabs) {
            assert_eq!(slab.id(), SlabId { cell, number });
            assert_eq!((slab.dim(), slab.max_degree()), (self.dim, self.max_degree));
            self.cell_refs.add(slab.dictionary());
        }
        self.counts = slabs.iter().map(|slab| slab.counts()).chain([self.counts]).sum();
        assert!(!self.holds(cell), "cell {cell} is already here");
        self.cells.open(cell);
        slabs.into_iter().for_each(|slab| self.cells.push(slab));
        for number in 0..self.slabs(cell).len() as u32 {
            self.note(SlabId { cell, number }, SlabChanges::image);
        }
    }

    /// Adds an empty cell, whose first codes will be residuals from its centroid.
    pub fn open_cell(&mut self, cell: CellId, centroid: Vec<f32>) {
        let slab = Slab::new(SlabId { cell, number: 0 }, centroid, self.max_degree);
        self.put_cell(cell, vec![Arc::new(slab)]);
    }

    /// Gives back the memory of a cell, if all of its slots are free.
    pub fn release_if_empty(&mut self, cell: CellId) {
        if self.slabs(cell).iter().all(|slab| slab.counts().free == slab.slots()) {
            for slab in self.cells.take(cell) {
                self.counts.free -= slab.slots();
                self.cell_refs.remove(slab.dictionary());
            }
        }
    }

    pub fn dim(&self) -> usize {
        self.dim
    }

    pub fn max_degree(&self) -> usize {
        self.max_degree
    }

    pub fn counts(&self) -> SlotCounts {
        self.counts
    }

    /// The partition's cells, in ascending order.
    pub fn cells(&self) -> Vec<CellId> {
        let mut cells: Vec<CellId> = self.cells.ids().collect();
        cells.sort_unstable();
        cells
    }

    #[inline]
    pub fn holds(&self, cell: CellId) -> bool {
        self.cells.get(cell).is_some()
    }

    pub(crate) fn cards(&self) -> &Cards {
        self.cells.cards()
    }

    /// Whether any dictionary names a slab of `cell`. If none does, no edge leads there.
    pub fn refers_to(&self, cell: CellId) -> bool {
        self.cell_refs.has(cell)
    }

    /// A cell's slabs. The slice is empty for a cell of another partition.
    #[inline]
    pub fn slabs(&self, cell: CellId) -> &[Arc<Slab>] {
        self.cells.get(cell).unwrap_or_default()
    }

    /// Every slab, in order of address.
    pub fn all_slabs(&self) -> impl Iterator<Item = &Arc<Slab>> {
        self.cells().into_iter().flat_map(|cell| self.slabs(cell))
    }

    #[inline]
    pub fn slab(&self, id: SlabId) -> Option<&Slab> {
        self.slabs(id.cell).get(id.number as usize).map(Arc::as_ref)
    }

    /// The slab and index of the vertex at `address`, unless there is none in this partition.
    #[inline]
    pub fn find(&self, address: Address) -> Option<(&Slab, usize)> {
        let (id, index) = SlabId::of(address);
        let slab = self.slab(id)?;
        slab.has(index).then_some((slab, index))
    }

    /// The state of a slot. A slot that this partition does not have counts as free.
    pub fn state(&self, address: Address) -> SlotState {
        self.find(address).map_or(SlotState::Free, |(slab, index)| slab.state(index))
    }

    pub fn place(&self, address: Address) -> Option<u32> {
        self.find(address).map(|(slab, index)| slab.place(index))
    }

    /// The point that the vertex's code stands for.
    pub fn point(&self, address: Address) -> Option<Vec<f32>> {
        self.find(address).map(|(slab, index)| slab.point(index))
    }

    pub fn neighbours(&self, address: Address) -> impl Iterator<Item = Address> {
        self.find(address).into_iter().flat_map(|(slab, index)| slab.neighbours(index))
    }

    /// The addresses of all slots in `state`, in ascending order.
    pub fn addresses(&self, state: SlotState) -> impl Iterator<Item = Address> {
        let slabs = self.all_slabs().filter(move |slab| *slab.counts().of(state) > 0);
        slabs.flat_map(move |slab| {
            let indexes = (0..slab.slots()).filter(move |&index| slab.state(index) == state);
            indexes.map(|index| slab.id().address(index))
        })
    }

    /// The addresses of the tombstones, in ascending order. Unlike [`Self::addresses`], this reads
    /// no rows.
    pub fn tombstones(&self) -> impl Iterator<Item = Address> {
        self.all_slabs().flat_map(|slab| slab.tombstones().map(|index| slab.id().address(index)))
    }

    /// Stores a fresh vertex in `cell`, which must be the router's home for `point`.
    pub fn insert(&mut self, cell: CellId, point: &[f32], place: u32) -> Address {
        let id = self.slab_for(cell, point);
        let reused = self.cells.slab(id).has_free_slot();
        let (index, is_new_anchor) = self.slab_mut(id).insert(point, place);
        self.counts.free -= usize::from(reused);
        self.counts.fresh += 1;
        self.note(id, |changes, slab| changes.insert(slab, index, is_new_anchor));
        self.journal.iter_mut().for_each(|journal| journal.inserted.push(id.address(index)));
        id.address(index)
    }

    /// Records that the store has moved a vertex's record.
    pub fn set_place(&mut self, address: Address, place: u32) {
        let (id, index) = SlabId::of(address);
        self.slab_mut(id).set_place(index, place);
    }

    /// Gives a vertex its radius, if it is live and the radius is known.
    pub fn set_radius(&mut self, address: Address, radius: Radius) {
        if radius != Radius::UNKNOWN && self.state(address).is_live() {
            let (id, index) = SlabId::of(address);
            self.slab_mut(id).set_radius(index, radius);
            self.note(id, |changes, _| changes.set_radius(index, radius));
        }
    }

    /// Marks a vertex as deleted. Returns whether it was live.
    pub fn tombstone(&mut self, address: Address) -> bool {
        let live = self.state(address).is_live();
        if live {
            self.set_state(address, SlotState::Tombstone);
        }
        live
    }

    /// Gives up a tombstone's slot for reuse. No edge, in any partition, may still point at it.
    #[track_caller]
    pub fn free(&mut self, address: Address) {
        assert_eq!(self.state(address), SlotState::Tombstone, "{address:?} cannot be freed");
        self.set_neighbours(address, &[]);
        self.set_state(address, SlotState::Free);
    }

    /// As [`Self::free`], and overwrites the code too.
    #[track_caller]
    pub fn erase(&mut self, address: Address) {
        self.free(address);
        let (id, index) = SlabId::of(address);
        self.slab_mut(id).erase_code(index);
        self.note(id, |changes, slab| changes.set_code(slab, index));
    }

    /// Erases a slab's free slots, and gives back their memory. They can still be reused.
    pub fn pack(&mut self, id: SlabId) {
        if self.slab(id).is_some() {
            self.slab_mut(id).pack();
            self.note(id, |changes, _| changes.pack());
        }
    }

    /// Undoes a packing. The slab's bytes stay as they are, so each replica may decide for itself.
    pub fn unpack(&mut self, id: SlabId) {
        self.slab_mut(id).unpack();
    }

    /// Gives a slab other anchors. `live` gives each live vertex's code for them, by its index.
    pub fn reanchor(
        &mut self,
        id: SlabId,
        anchors: &[f32],
        live: impl FnMut(usize) -> AnchoredCode,
    ) {
        if self.slab(id).is_some() {
            self.pack(id);
            self.slab_mut(id).reanchor(anchors, live);
            self.cells.follow_anchor(id);
            self.note(id, SlabChanges::reanchor);
        }
    }

    /// A hash of all that replicas must agree on. It reads the whole graph.
    pub fn digest(&self) -> u64 {
        let mut hasher = Xxh3::with_seed(self.epoch);
        self.all_slabs().for_each(|slab| slab.digest(&mut hasher));
        hasher.digest()
    }

    /// The bytes that the slabs have allocated.
    pub fn memory_bytes(&self) -> usize {
        self.cells.memory_bytes()
    }

    pub(crate) fn set_state(&mut self, address: Address, state: SlotState) {
        *self.counts.of(self.state(address)) -= 1;
        *self.counts.of(state) += 1;
        let (id, index) = SlabId::of(address);
        self.slab_mut(id).set_state(index, state);
        self.note(id, |changes, _| changes.set_state(index, state));
    }

    pub(crate) fn set_neighbours(&mut self, address: Address, targets: &[Address]) {
        let (id, index) = SlabId::of(address);
        let mut slab = self.slab_for_edges(id);
        let old = slab.edges(index);
        let old_entries = slab.dictionary().len();
        slab.set_neighbours(index, targets);
        drop(slab);
        self.note_new_entries(id, old_entries);
        self.note(id, |changes, slab| changes.set_edges(slab, index, &old));
    }

    /// Adds one edge to a live vertex, as [`Slab::add_edge`] does, and sets its radius if that is known.
    /// Nearly all changes are of this kind, so it avoids the work of [`Self::set_neighbours`].
    pub(crate) fn add_edge(
        &mut self,
        from: Address,
        to: Address,
        evicted: Option<usize>,
        position: usize,
        radius: Radius,
    ) {
        let (id, index) = SlabId::of(from);
        let mut slab = self.slab_for_edges(id);
        let old_entries = slab.dictionary().len();
        if radius != Radius::UNKNOWN {
            slab.set_radius(index, radius);
        }
        let Some((edge, position)) = slab.add_edge(index, to, evicted, position) else { return };
        let has_new_entry = slab.dictionary().len() > old_entries;
        drop(slab);
        if has_new_entry {
            self.note_new_entries(id, old_entries);
        }
        self.note(id, |changes, slab| {
            changes.splice(slab, index, evicted, (position, edge), radius)
        });
    }

    /// Removes a vertex's edges to these targets, and returns how many it has left.
    pub(crate) fn remove_edges_of(
        &mut self,
        from: Address,
        targets: impl DoubleEndedIterator<Item = Address>,
    ) -> usize {
        let (id, index) = SlabId::of(from);
        let mut slab = self.slab_for_edges(id);
        let removed: SmallVec<[_; 8]> =
            targets.rev().filter_map(|to| slab.remove_edge(index, to)).collect();
        let kept = slab.each_edge(index).len();
        drop(slab);
        self.note(id, |changes, _| removed.iter().for_each(|&at| changes.remove_edge(index, at)));
        kept
    }

    pub(crate) fn compact_dictionary(&mut self, id: SlabId) {
        self.cell_refs.remove(self.cells.slab(id).dictionary());
        self.slab_mut(id).compact_dictionary();
        self.cell_refs.add(self.cells.slab(id).dictionary());
        self.note(id, |changes, _| changes.compact_dictionary());
    }

    fn note_new_entries(&mut self, id: SlabId, old_entries: usize) {
        self.cell_refs.add(self.cells.slab(id).dictionary_from(old_entries));
        self.note(id, |changes, slab| changes.extend_dictionary(slab.dictionary_from(old_entries)));
    }

    /// Records a change in the journal, if one is kept. `write` receives the slab as it is after
    /// the change.
    fn note(&mut self, id: SlabId, write: impl FnOnce(&mut SlabChanges, &Slab)) {
        if let Some(journal) = &mut self.journal {
            journal.note(id, |changes| write(changes, self.cells.slab(id)));
        }
    }

    /// A slab, with room in its dictionary for one vertex's edges.
    fn slab_for_edges(&mut self, id: SlabId) -> SlabMut<'_> {
        if self.slab(id).is_some_and(Slab::is_dictionary_full) {
            self.compact_dictionary(id);
        }
        self.slab_mut(id)
    }

    fn slab_mut(&mut self, id: SlabId) -> SlabMut<'_> {
        self.cells.slab_mut(id)
    }

    /// Chooses a slab for a new point. Free slots are reused first, so that memory levels off under
    /// churn.
    fn slab_for(&mut self, cell: CellId, point: &[f32]) -> SlabId {
        let slabs = self.cells.open(cell);
        let reusable = (slabs.iter().filter(|slab| slab.has_free_slot()))
            .map(|slab| (squared_distance(point, slab.main_anchor()), slab))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, slab)) = reusable {
            return slab.id();
        }
        let anchor = match slabs.last() {
            Some(last) if !anchor::is_closed(last) => return last.id(),
            Some(last) => anchor::after(last),
            None => point.to_vec(),
        };
        let id = SlabId { cell, number: slabs.len() as u32 };
        self.cells.push(Arc::new(Slab::new(id, anchor, self.max_degree)));
        self.note(id, SlabChanges::image);
        id
    }
}
