//! One partition's cells, and the life of a slot: inserted, wired, deleted, freed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrayvec::ArrayVec;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trellis_types::{Address, CellId};
use trellis_vector::squared_distance;
use xxhash_rust::xxh3::Xxh3;

use crate::anchor;
use crate::journal::Journal;
use crate::mentions::Mentions;
use crate::shelf::{Changes, Counts, DEGREE_LIMIT, Edge, Shelf, ShelfId, State};

/// The part of a collection's graph that one partition holds.
///
/// A clone shares its shelves with the original until one of the two changes them.
#[derive(Clone, Debug)]
pub struct Graph {
    /// The round of reclaiming that the partition is in. Its replica advances it.
    pub epoch: u64,
    dim: usize,
    max_degree: usize,
    cells: FxHashMap<CellId, SmallVec<[Arc<Shelf>; 2]>>,
    counts: Counts,
    mentions: Mentions,
    /// Every change of a shelf is made in this file, and noted here.
    pub(crate) journal: Option<Journal>,
}

impl Graph {
    /// What the maximum degree may be.
    pub const DEGREES: RangeInclusive<usize> = 2..=DEGREE_LIMIT;

    /// A graph with no cells.
    pub fn new(dim: usize, max_degree: usize) -> Self {
        assert!(Self::DEGREES.contains(&max_degree));
        Self {
            epoch: 0,
            dim,
            max_degree,
            cells: FxHashMap::default(),
            counts: Counts::default(),
            mentions: Mentions::default(),
            journal: None,
        }
    }

    /// Adds a cell, which may have no shelves yet.
    pub fn put_cell(&mut self, cell: CellId, shelves: Vec<Arc<Shelf>>) {
        for (number, shelf) in (0..).zip(&shelves) {
            assert_eq!(shelf.id(), ShelfId { cell, number });
            assert_eq!((shelf.dim(), shelf.max_degree()), (self.dim, self.max_degree));
            self.mentions.add(shelf.palette());
        }
        self.counts = shelves.iter().map(|shelf| shelf.counts()).chain([self.counts]).sum();
        assert!(self.cells.insert(cell, shelves.into()).is_none(), "cell {cell} is already here");
        for number in 0..self.shelves(cell).len() as u32 {
            self.note(ShelfId { cell, number }, Changes::image);
        }
    }

    /// Adds an empty cell, whose first codes will be residuals from its centroid.
    pub fn open_cell(&mut self, cell: CellId, centroid: Vec<f32>) {
        let shelf = Shelf::new(ShelfId { cell, number: 0 }, centroid, self.max_degree);
        self.put_cell(cell, vec![Arc::new(shelf)]);
    }

    /// Gives back the memory of a cell, if all of its slots are free.
    pub fn release_if_empty(&mut self, cell: CellId) {
        let Some(shelves) = self.cells.get_mut(&cell) else { return };
        if shelves.iter().all(|shelf| shelf.counts().free == shelf.slots()) {
            for shelf in shelves.drain(..) {
                self.counts.free -= shelf.slots();
                self.mentions.remove(shelf.palette());
            }
        }
    }

    pub fn dim(&self) -> usize {
        self.dim
    }

    pub fn max_degree(&self) -> usize {
        self.max_degree
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// The partition's cells, in ascending order.
    pub fn cells(&self) -> Vec<CellId> {
        let mut cells: Vec<CellId> = self.cells.keys().copied().collect();
        cells.sort_unstable();
        cells
    }

    #[inline]
    pub fn holds(&self, cell: CellId) -> bool {
        self.cells.contains_key(&cell)
    }

    /// Whether any palette names a shelf of `cell`. If none does, no edge leads there.
    pub fn mentions(&self, cell: CellId) -> bool {
        self.mentions.has(cell)
    }

    /// A cell's shelves. One of another partition has none here.
    #[inline]
    pub fn shelves(&self, cell: CellId) -> &[Arc<Shelf>] {
        self.cells.get(&cell).map_or(&[], SmallVec::as_slice)
    }

    /// Every shelf, in order of address.
    pub fn all_shelves(&self) -> impl Iterator<Item = &Arc<Shelf>> {
        self.cells().into_iter().flat_map(|cell| self.shelves(cell))
    }

    #[inline]
    pub fn shelf(&self, id: ShelfId) -> Option<&Shelf> {
        self.shelves(id.cell).get(id.number as usize).map(Arc::as_ref)
    }

    /// The shelf and index of the vertex at `address`, unless there is none in this partition.
    #[inline]
    pub fn find(&self, address: Address) -> Option<(&Shelf, usize)> {
        let (id, index) = ShelfId::of(address);
        let shelf = self.shelf(id)?;
        (index < shelf.slots() && shelf.state(index) != State::Free).then_some((shelf, index))
    }

    /// The state of a slot. One that this partition does not have counts as free.
    pub fn state(&self, address: Address) -> State {
        self.find(address).map_or(State::Free, |(shelf, index)| shelf.state(index))
    }

    pub fn place(&self, address: Address) -> Option<u32> {
        self.find(address).map(|(shelf, index)| shelf.place(index))
    }

    /// The point that the vertex's code stands for.
    pub fn point(&self, address: Address) -> Option<Vec<f32>> {
        self.find(address).map(|(shelf, index)| shelf.point(index))
    }

    pub fn neighbours(&self, address: Address) -> impl Iterator<Item = Address> {
        let found = self.find(address).map(|(shelf, index)| (shelf.edges(index), shelf.palette()));
        let (edges, palette) = found.unwrap_or_default();
        edges.iter().map(|edge| edge.target(palette))
    }

    /// The addresses of all slots in `state`, in ascending order.
    pub fn addresses(&self, state: State) -> impl Iterator<Item = Address> {
        let shelves = self.all_shelves().filter(move |shelf| *shelf.counts().of(state) > 0);
        shelves.flat_map(move |shelf| {
            let indexes = (0..shelf.slots()).filter(move |&index| shelf.state(index) == state);
            indexes.map(|index| shelf.id().address(index))
        })
    }

    /// As [`Self::addresses`] of the tombstones, but it reads no row.
    pub fn tombstones(&self) -> impl Iterator<Item = Address> {
        self.all_shelves()
            .flat_map(|shelf| shelf.tombstones().map(|index| shelf.id().address(index)))
    }

    /// Stores a fresh vertex in `cell`, which must be the router's home for `point`.
    pub fn insert(&mut self, cell: CellId, point: &[f32], place: u32) -> Address {
        let id = self.shelf_for(cell, point);
        let shelf = self.shelf_mut(id);
        let reused = shelf.has_free_slot();
        let (index, is_new_anchor) = shelf.insert(point, place);
        self.counts.free -= usize::from(reused);
        self.counts.fresh += 1;
        self.note(id, |changes, shelf| changes.insert(shelf, index, is_new_anchor));
        self.journal.iter_mut().for_each(|journal| journal.inserted.push(id.address(index)));
        id.address(index)
    }

    /// Records that the store has moved a vertex's record.
    pub fn set_place(&mut self, address: Address, place: u32) {
        let (id, index) = ShelfId::of(address);
        self.shelf_mut(id).set_place(index, place);
    }

    /// Marks a vertex as deleted. Returns whether it was live.
    pub fn tombstone(&mut self, address: Address) -> bool {
        let live = self.state(address).is_live();
        if live {
            self.set_state(address, State::Tombstone);
        }
        live
    }

    /// Gives up a tombstone's slot for reuse. No edge, in any partition, may still point at it.
    #[track_caller]
    pub fn free(&mut self, address: Address) {
        assert_eq!(self.state(address), State::Tombstone, "{address:?} cannot be freed");
        self.set_neighbours(address, &[]);
        self.set_state(address, State::Free);
    }

    /// A hash of all that replicas must agree on. It reads the whole graph.
    pub fn digest(&self) -> u64 {
        let mut hasher = Xxh3::with_seed(self.epoch);
        self.all_shelves().for_each(|shelf| shelf.digest(&mut hasher));
        hasher.digest()
    }

    /// The bytes that the shelves have allocated.
    pub fn memory_bytes(&self) -> usize {
        self.cells.values().flatten().map(|shelf| shelf.memory_bytes()).sum()
    }

    pub(crate) fn set_state(&mut self, address: Address, state: State) {
        *self.counts.of(self.state(address)) -= 1;
        *self.counts.of(state) += 1;
        let (id, index) = ShelfId::of(address);
        self.shelf_mut(id).set_state(index, state);
        self.note(id, |changes, _| changes.set_state(index, state));
    }

    pub(crate) fn set_neighbours(&mut self, address: Address, targets: &[Address]) {
        let (id, index) = ShelfId::of(address);
        let shelf = self.shelf_mut(id);
        let old: ArrayVec<Edge, DEGREE_LIMIT> = shelf.edges(index).iter().copied().collect();
        let old_entries = shelf.palette().len();
        shelf.set_neighbours(index, targets);
        self.note_new_entries(id, old_entries);
        self.note(id, |changes, shelf| changes.set_edges(index, &old, shelf.edges(index)));
    }

    /// As [`Shelf::add_edge`]. Nearly all changes are these, so they skip the work of the general case.
    pub(crate) fn add_edge(
        &mut self,
        from: Address,
        to: Address,
        evicted: Option<usize>,
        position: usize,
    ) {
        let (id, index) = ShelfId::of(from);
        let shelf = self.shelf_mut(id);
        let old_entries = shelf.palette().len();
        let Some(position) = shelf.add_edge(index, to, evicted, position) else { return };
        if shelf.palette().len() > old_entries {
            self.note_new_entries(id, old_entries);
        }
        self.note(id, |changes, shelf| {
            evicted.into_iter().for_each(|evicted| changes.remove_edge(index, evicted as u8));
            changes.add_edge(index, position as u8, shelf.edges(index)[position]);
        });
    }

    pub(crate) fn compact_palette(&mut self, id: ShelfId) {
        self.mentions.remove(self.cells[&id.cell][id.number as usize].palette());
        self.shelf_mut(id).compact_palette();
        self.mentions.add(self.cells[&id.cell][id.number as usize].palette());
        self.note(id, |changes, _| changes.compact_palette());
    }

    fn note_new_entries(&mut self, id: ShelfId, old_entries: usize) {
        self.mentions.add(&self.cells[&id.cell][id.number as usize].palette()[old_entries..]);
        self.note(id, |changes, shelf| changes.extend_palette(&shelf.palette()[old_entries..]));
    }

    /// Adds to the journal, if one is kept. `write` is shown the shelf as it now is.
    fn note(&mut self, id: ShelfId, write: impl FnOnce(&mut Changes, &Shelf)) {
        if let Some(journal) = &mut self.journal {
            journal.note(id, |changes| write(changes, &self.cells[&id.cell][id.number as usize]));
        }
    }

    fn shelf_mut(&mut self, id: ShelfId) -> &mut Shelf {
        let shelves = self.cells.get_mut(&id.cell).expect("a cell of this partition");
        Arc::make_mut(&mut shelves[id.number as usize])
    }

    /// Chooses a shelf for a new point. Free slots go first, so that memory levels off under churn.
    fn shelf_for(&mut self, cell: CellId, point: &[f32]) -> ShelfId {
        let shelves = self.cells.entry(cell).or_default();
        let reusable = (shelves.iter().filter(|shelf| shelf.has_free_slot()))
            .map(|shelf| (squared_distance(point, shelf.main_anchor()), shelf))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, shelf)) = reusable {
            return shelf.id();
        }
        let anchor = match shelves.last() {
            Some(last) if !anchor::is_closed(last) => return last.id(),
            Some(last) => anchor::after(last),
            None => point.to_vec(),
        };
        let id = ShelfId { cell, number: shelves.len() as u32 };
        shelves.push(Arc::new(Shelf::new(id, anchor, self.max_degree)));
        self.note(id, Changes::image);
        id
    }
}
