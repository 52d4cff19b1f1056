//! The encoding of a slab's changes. It records the result of each operation and not the operation,
//! so a replay computes no distance and reads no other slab.
//!
//! A change begins with two bytes, which hold its kind and a vertex's index. The payload follows,
//! as described at each kind below. A back-edge that evicts another edge takes nine bytes in all.
//! An edge takes three bytes, or four while its slab's dictionary has over 4,096 entries.

use arrayvec::ArrayVec;
use trellis_types::CellId;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::edges::DICTIONARY_ENTRIES;
use super::format::{CUT_SHORT, fill};
use super::{
    ANCHOR_AT, BadSlab, CODE_AT, DEGREE_LIMIT, Edge, INDEX_BITS, SLAB_SLOTS, Slab, SlabId,
    SlotState,
};
use crate::radius::Radius;

/// A length, and the whole slab. An image supersedes all earlier changes.
const IMAGE: u16 = 0;
/// The fingerprint of a fresh vertex, the number of its anchor, and its code.
const INSERT: u16 = 1;
const SET_STATE: u16 = 2;
const SET_PLACE: u16 = 3;
/// A count, and all of the vertex's edges.
const SET_EDGES: u16 = 4;
/// A position among the vertex's edges.
const REMOVE_EDGE: u16 = 5;
/// A position, and the edge that goes there.
const ADD_EDGE: u16 = 6;
/// A cell and the number of one of its slabs.
const EXTEND_DICTIONARY: u16 = 7;
const COMPACT_DICTIONARY: u16 = 8;
/// The number of a clump's anchor, and its components.
const SET_ANCHOR: u16 = 9;
/// Erases the free slots. It is since format 4.
const PACK: u16 = 10;
/// The vertex's radius. It is since format 7.
const SET_RADIUS: u16 = 11;
/// The code that overwrites a deleted vertex's. It is since format 7.
const SET_CODE: u16 = 12;
/// The payloads of `SET_RADIUS`, `REMOVE_EDGE` and `ADD_EDGE`. It is since format 7.
const SPLICE: u16 = 13;
/// The number of the last anchor, all anchors, and for each slot that is not free the number of its
/// anchor and its code. It is since format 8.
const REANCHOR: u16 = 14;

/// If more edges than this are added or removed, the whole list is recorded, which is faster to
/// replay.
const MAX_SINGLE_EDITS: usize = 6;

const STATES: [SlotState; 4] =
    [SlotState::Free, SlotState::Fresh, SlotState::Linked, SlotState::Tombstone];
const OUT_OF_RANGE: BadSlab = BadSlab("a change is out of range");

/// Changes to one slab, oldest first. Two such lists are joined by joining their bytes.
#[derive(Clone, Debug, Default)]
pub struct SlabChanges(pub Vec<u8>);

impl SlabChanges {
    /// The number of bytes that [`Self::set_place`] appends.
    pub const PLACE_BYTES: usize = size_of::<u16>() + size_of::<u32>();

    pub fn image(&mut self, slab: &Slab) {
        let start = self.begin(IMAGE, 0).put(&0u32).0.len();
        slab.append_to(&mut self.0);
        let length = (self.0.len() - start) as u32;
        self.0[start - size_of::<u32>()..start].copy_from_slice(length.as_bytes());
    }

    pub fn set_place(&mut self, index: usize, place: u32) {
        self.begin(SET_PLACE, index).put(&place);
    }

    pub(crate) fn insert(&mut self, slab: &Slab, index: usize, is_new_anchor: bool) {
        if is_new_anchor {
            let number = slab.anchor_number(index);
            self.begin(SET_ANCHOR, 0).put(&number).put(slab.anchor(number));
        }
        self.begin(INSERT, index).put(&slab.fingerprints[index]);
        self.put(&slab.row(index).0[ANCHOR_AT..]);
    }

    pub(crate) fn set_state(&mut self, index: usize, state: SlotState) {
        self.begin(SET_STATE, index).put(&(state as u8));
    }

    pub(crate) fn set_radius(&mut self, index: usize, radius: Radius) {
        self.begin(SET_RADIUS, index).put(&radius);
    }

    pub(crate) fn set_code(&mut self, slab: &Slab, index: usize) {
        self.begin(SET_CODE, index).put(slab.code(index));
    }

    pub(crate) fn reanchor(&mut self, slab: &Slab) {
        self.begin(REANCHOR, 0).put(&((slab.anchors().len() - 1) as u8)).put(&slab.anchors[..]);
        for index in slab.taken() {
            self.put(&slab.row(index).0[ANCHOR_AT..]);
        }
    }

    pub(crate) fn extend_dictionary(&mut self, entries: impl Iterator<Item = SlabId>) {
        for entry in entries {
            self.begin(EXTEND_DICTIONARY, 0).put(&[entry.cell.0, entry.number]);
        }
    }

    pub(crate) fn compact_dictionary(&mut self) {
        self.begin(COMPACT_DICTIONARY, 0);
    }

    pub(crate) fn pack(&mut self) {
        self.begin(PACK, 0);
    }

    /// Records that a vertex's edges changed from `old`: as single edits if there are few,
    /// and otherwise as the whole list.
    pub(crate) fn set_edges(&mut self, slab: &Slab, index: usize, old: &[Edge]) {
        let new = slab.edges(index);
        let mut removed = ArrayVec::<u8, DEGREE_LIMIT>::new();
        let mut added = removed.clone();
        let (mut from, mut to) = (0, 0);
        while from < old.len() || to < new.len() {
            if old.get(from) == new.get(to) {
                (from, to) = (from + 1, to + 1);
            } else if old.get(from).is_some_and(|edge| !new[to..].contains(edge)) {
                removed.push(from as u8);
                from += 1;
            } else {
                added.push(to as u8);
                to += 1;
            }
        }
        if removed.len() + added.len() > MAX_SINGLE_EDITS {
            self.begin(SET_EDGES, index).put(&(new.len() as u8));
            new.iter().for_each(|&edge| self.put_edge(slab, edge));
            return;
        }
        for &position in removed.iter().rev() {
            self.remove_edge(index, position);
        }
        for position in added {
            self.add_edge(slab, index, position, new[usize::from(position)]);
        }
    }

    pub(crate) fn remove_edge(&mut self, index: usize, position: u8) {
        self.begin(REMOVE_EDGE, index).put(&position);
    }

    pub(crate) fn splice(
        &mut self,
        slab: &Slab,
        index: usize,
        evicted: Option<usize>,
        (position, edge): (usize, Edge),
        radius: Radius,
    ) {
        match (evicted, radius != Radius::UNKNOWN) {
            (Some(evicted), true) => {
                let positions = [evicted as u8, position as u8];
                return self.begin(SPLICE, index).put(&radius).put(&positions).put_edge(slab, edge);
            }
            (Some(evicted), false) => self.remove_edge(index, evicted as u8),
            (None, true) => self.set_radius(index, radius),
            (None, false) => {}
        }
        self.add_edge(slab, index, position as u8, edge);
    }

    fn add_edge(&mut self, slab: &Slab, index: usize, position: u8, edge: Edge) {
        self.begin(ADD_EDGE, index).put(&position).put_edge(slab, edge);
    }

    fn put_edge(&mut self, slab: &Slab, edge: Edge) {
        self.put(&edge.0.to_le_bytes()[..slab.edge_bytes()]);
    }

    fn begin(&mut self, kind: u16, index: usize) -> &mut Self {
        self.put(&(kind << INDEX_BITS | index as u16))
    }

    fn put(&mut self, value: &(impl IntoBytes + Immutable + ?Sized)) -> &mut Self {
        self.0.extend_from_slice(value.as_bytes());
        self
    }
}

impl Slab {
    /// Rebuilds a slab from its changes, which must begin with an image. Like [`Slab::from_bytes`],
    /// it is safe to call with any bytes.
    pub fn replay(mut changes: &[u8]) -> Result<Self, BadSlab> {
        let (rest, mut slab) = (&mut changes, None);
        while !rest.is_empty() {
            let head: u16 = take(rest)?;
            match (head >> INDEX_BITS, &mut slab) {
                (IMAGE, _) => {
                    let length: u32 = take(rest)?;
                    slab = Some(Self::from_bytes(take_bytes(rest, length as usize)?)?);
                }
                (kind, Some(slab)) => slab.redo(kind, usize::from(head) % SLAB_SLOTS, rest)?,
                (_, None) => break,
            }
        }
        slab.ok_or(BadSlab("its changes begin with no image"))
    }

    fn redo(&mut self, kind: u16, index: usize, rest: &mut &[u8]) -> Result<(), BadSlab> {
        match kind {
            EXTEND_DICTIONARY if self.dictionary.len() < DICTIONARY_ENTRIES => {
                let [cell, number] = take(rest)?;
                self.extend_dictionary(SlabId { cell: CellId(cell), number });
            }
            COMPACT_DICTIONARY => self.compact_dictionary(),
            PACK => self.pack(),
            SET_ANCHOR => {
                let number: u8 = take(rest)?;
                let mut point = vec![0.0f32; self.dim()];
                fill(point.as_mut_bytes(), rest)?;
                if usize::from(number) > self.anchors().len() {
                    return Err(OUT_OF_RANGE);
                }
                self.set_anchor(number, &point);
            }
            REANCHOR => {
                let mut anchors = vec![0.0f32; (take_small(rest)? + 1) * self.dim()];
                fill(anchors.as_mut_bytes(), rest)?;
                self.set_anchors(&anchors);
                for index in self.taken() {
                    fill(&mut self.row_mut(index)[ANCHOR_AT..], rest)?;
                }
                (0..self.slots()).try_for_each(|index| self.check_slot(index))?;
            }
            INSERT if index == self.next_slot() => {
                self.take_slot(take(rest)?);
                fill(&mut self.row_mut(index)[ANCHOR_AT..], rest)?;
                self.check_slot(index)?;
            }
            _ if index >= self.slots() => return Err(OUT_OF_RANGE),
            SET_STATE => {
                let state = STATES.get(take_small(rest)?).ok_or(OUT_OF_RANGE)?;
                self.set_state(index, *state);
            }
            SET_PLACE => self.set_place(index, take(rest)?),
            SET_RADIUS => self.set_radius(index, take(rest)?),
            SET_CODE => fill(&mut self.row_mut(index)[CODE_AT..], rest)?,
            SPLICE => {
                let mut parts = [SET_RADIUS, REMOVE_EDGE, ADD_EDGE].into_iter();
                parts.try_for_each(|kind| self.redo(kind, index, rest))?
            }
            SET_EDGES | REMOVE_EDGE | ADD_EDGE => self.redo_edges(kind, index, rest)?,
            _ => return Err(OUT_OF_RANGE),
        }
        Ok(())
    }

    fn redo_edges(&mut self, kind: u16, index: usize, rest: &mut &[u8]) -> Result<(), BadSlab> {
        let mut edges = self.edges(index);
        let number = take_small(rest)?;
        let is_known = |edge: &Edge| edge.entry() < self.dictionary.len();
        let mut take_edge = || {
            let mut edge = Edge(0);
            fill(&mut edge.0.as_mut_bytes()[..self.edge_bytes()], rest)?;
            Some(edge).filter(is_known).ok_or(OUT_OF_RANGE)
        };
        match kind {
            SET_EDGES if number <= self.max_degree => {
                edges = (0..number).map(|_| take_edge()).collect::<Result<_, _>>()?;
            }
            REMOVE_EDGE if number < edges.len() => _ = edges.remove(number),
            ADD_EDGE if number <= edges.len() && edges.len() < self.max_degree => {
                edges.insert(number, take_edge()?);
            }
            _ => return Err(OUT_OF_RANGE),
        }
        self.set_edges(index, &edges);
        Ok(())
    }
}

fn take<T: FromBytes>(rest: &mut &[u8]) -> Result<T, BadSlab> {
    T::read_from_bytes(take_bytes(rest, size_of::<T>())?).map_err(|_| CUT_SHORT)
}

fn take_small(rest: &mut &[u8]) -> Result<usize, BadSlab> {
    take::<u8>(rest).map(usize::from)
}

fn take_bytes<'a>(rest: &mut &'a [u8], count: usize) -> Result<&'a [u8], BadSlab> {
    rest.split_off(..count).ok_or(CUT_SHORT)
}
