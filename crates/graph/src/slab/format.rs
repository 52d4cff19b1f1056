//! A slab as bytes: a header, then the anchors, the dictionary and the columns as they lie in
//! memory. The store adds the version and the checksum.

use trellis_types::{CellId, MAX_DIM};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::edges::{DICTIONARY_ENTRIES, OLD_ENTRIES};
use super::{Aligned, DEGREE_LIMIT, LINE_BYTES, SLAB_SLOTS, STATE_AT, Slab, SlabId, SlotState};
use crate::radius::Radius;

const _: () = assert!(cfg!(target_endian = "little"), "columns are saved as they lie in memory");

/// In a header's `dictionary_entries`, marks a slab of format 7. The number of entries follows the
/// header as a `u32`, and the radii follow the last of the other columns.
const WITH_RADII: u16 = u16::MAX;

/// The error for bytes that do not encode a slab.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a slab is malformed: {0}")]
pub struct BadSlab(pub(super) &'static str);

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct SlabHeader {
    cell: u32,
    number: u32,
    dim: u16,
    max_degree: u8,
    /// How many anchors there are besides the main one.
    clumps: u8,
    slots: u16,
    dictionary_entries: u16,
}

impl Slab {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append_to(&mut bytes);
        bytes
    }

    /// As [`Self::to_bytes`], with no copy in between, since a slab can take 8 MiB.
    pub(super) fn append_to(&self, bytes: &mut Vec<u8>) {
        let header = SlabHeader {
            cell: self.id.cell.0,
            number: self.id.number,
            dim: self.dim() as u16,
            max_degree: self.max_degree as u8,
            clumps: (self.anchors().len() - 1) as u8,
            slots: self.slots() as u16,
            dictionary_entries: if self.has_radii {
                WITH_RADII
            } else {
                self.dictionary.len() as u16
            },
        };
        bytes.extend_from_slice(header.as_bytes());
        if self.has_radii {
            bytes.extend((self.dictionary.len() as u32).to_le_bytes());
        }
        bytes.extend_from_slice(self.anchors.as_bytes());
        bytes.extend_from_slice(self.dictionary_words().as_bytes());
        (0..self.slots()).for_each(|index| bytes.extend_from_slice(self.row(index).0));
        bytes.extend_from_slice(self.fingerprints.as_bytes());
        bytes.extend_from_slice(&self.all_lists());
        bytes.extend_from_slice(self.saved_radii().as_bytes());
    }

    /// The inverse of [`Slab::to_bytes`]. It validates the bytes, so that no input can make a
    /// method of the result index out of bounds.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadSlab> {
        let (header, mut rest) = SlabHeader::read_from_prefix(bytes).map_err(|_| CUT_SHORT)?;
        let (dim, slots) = (usize::from(header.dim), usize::from(header.slots));
        let (mut entries, mut most_entries) = (u32::from(header.dictionary_entries), OLD_ENTRIES);
        let has_radii = header.dictionary_entries == WITH_RADII;
        if has_radii {
            fill(entries.as_mut_bytes(), &mut rest)?;
            most_entries = DICTIONARY_ENTRIES.min(rest.len());
        }
        if !(1..=MAX_DIM).contains(&dim)
            || !(2..=DEGREE_LIMIT).contains(&header.max_degree.into())
            || slots > SLAB_SLOTS
            || entries as usize > most_entries
        {
            return Err(BadSlab("its header is out of range"));
        }
        let mut anchors = vec![0.0; dim * (1 + usize::from(header.clumps))];
        fill(anchors.as_mut_bytes(), &mut rest)?;
        let mut dictionary = vec![[0; 2]; entries as usize];
        fill(dictionary.as_mut_bytes(), &mut rest)?;

        let id = |&[cell, number]: &[u32; 2]| SlabId { cell: CellId(cell), number };
        let main_anchor = anchors[..dim].to_vec();
        let mut slab =
            Self::new(id(&[header.cell, header.number]), main_anchor, header.max_degree.into());
        slab.anchors = Aligned::from_slice(LINE_BYTES, &anchors);
        slab.set_dictionary(&dictionary.iter().map(id).collect::<Vec<_>>());
        slab.reserve(slots);
        slab.resize(slots);
        let row_bytes = slots * slab.row_bytes();
        fill(&mut slab.rows.as_mut_bytes()[..row_bytes], &mut rest)?;
        fill(slab.fingerprints.as_mut_bytes(), &mut rest)?;
        let list_bytes = slots * slab.list_bytes();
        fill(&mut slab.lists.as_mut_bytes()[..list_bytes], &mut rest)?;
        slab.has_radii = has_radii;
        if has_radii {
            fill(slab.radii.as_mut_bytes(), &mut rest)?;
        }
        if !rest.is_empty() {
            return Err(BadSlab("bytes follow its last column"));
        }
        for index in 0..slots {
            slab.check_slot(index)?;
            slab.enlist(index);
        }
        slab.pack_blanks();
        Ok(slab)
    }

    /// Hashes all that replicas must agree on, which is everything but the places of records.
    pub(crate) fn digest(&self, hasher: &mut Xxh3) {
        hasher.update([self.id.cell.0, self.id.number, self.slots() as u32].as_bytes());
        hasher.update(self.anchors.as_bytes());
        hasher.update(self.dictionary_words().as_bytes());
        for row in self.rows_of(0..self.slots()).chunks_exact(self.row_bytes()) {
            hasher.update(&row[STATE_AT..]);
        }
        hasher.update(self.fingerprints.as_bytes());
        hasher.update(&self.all_lists());
        hasher.update(self.saved_radii().as_bytes());
    }

    fn saved_radii(&self) -> Vec<Radius> {
        let slots = if self.has_radii { self.slots() } else { 0 };
        (0..slots).map(|index| self.radius(index)).collect()
    }

    fn dictionary_words(&self) -> Vec<[u32; 2]> {
        self.dictionary().map(|slab| [slab.cell.0, slab.number]).collect()
    }

    pub(super) fn check_slot(&self, index: usize) -> Result<(), BadSlab> {
        let (state, degree) = (self.row(index).0[STATE_AT], self.list(index)[0]);
        if state > SlotState::Tombstone as u8 || usize::from(degree) > self.max_degree {
            return Err(BadSlab("a state or a degree is out of range"));
        }
        if usize::from(self.anchor_number(index)) >= self.anchors().len() {
            return Err(BadSlab("a code's anchor is missing"));
        }
        if self.each_edge(index).any(|edge| edge.entry() >= self.dictionary.len()) {
            return Err(BadSlab("an edge is not in the dictionary"));
        }
        Ok(())
    }
}

pub(super) const CUT_SHORT: BadSlab = BadSlab("it is cut short");

pub(super) fn fill(column: &mut [u8], rest: &mut &[u8]) -> Result<(), BadSlab> {
    column.copy_from_slice(rest.split_off(..column.len()).ok_or(CUT_SHORT)?);
    Ok(())
}
