//! A shelf as bytes: a header, then the anchors, the palette and the columns as they lie in memory.
//! The store adds the version and the checksum.

use trellis_types::{CellId, MAX_DIM};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::edges::PALETTE_ENTRIES;
use super::{Aligned, DEGREE_LIMIT, LINE_BYTES, SHELF_SLOTS, STATE_AT, Shelf, ShelfId, State};

const _: () = assert!(cfg!(target_endian = "little"), "columns are saved as they lie in memory");

/// Bytes that are not a shelf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a shelf is malformed: {0}")]
pub struct BadShelf(pub(super) &'static str);

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    cell: u32,
    number: u32,
    dim: u16,
    max_degree: u8,
    /// How many anchors there are besides the main one.
    clumps: u8,
    slots: u16,
    palette_entries: u16,
}

impl Shelf {
    pub fn to_bytes(&self) -> Vec<u8> {
        let header = Header {
            cell: self.id.cell.0,
            number: self.id.number,
            dim: self.dim() as u16,
            max_degree: self.max_degree as u8,
            clumps: (self.anchors().len() - 1) as u8,
            slots: self.slots() as u16,
            palette_entries: self.palette.len() as u16,
        };
        [
            header.as_bytes(),
            self.anchors.as_bytes(),
            self.palette_words().as_bytes(),
            self.all_rows(),
            self.fingerprints.as_bytes(),
            self.all_lists(),
        ]
        .concat()
    }

    /// The inverse of [`Shelf::to_bytes`]. No method of the result can be led out of bounds.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadShelf> {
        let (header, mut rest) = Header::read_from_prefix(bytes).map_err(|_| CUT_SHORT)?;
        let (dim, slots) = (usize::from(header.dim), usize::from(header.slots));
        if !(1..=MAX_DIM).contains(&dim)
            || !(2..=DEGREE_LIMIT).contains(&header.max_degree.into())
            || slots > SHELF_SLOTS
            || usize::from(header.palette_entries) > PALETTE_ENTRIES
        {
            return Err(BadShelf("its header is out of range"));
        }
        let mut anchors = vec![0.0; dim * (1 + usize::from(header.clumps))];
        fill(anchors.as_mut_bytes(), &mut rest)?;
        let mut palette = vec![[0; 2]; header.palette_entries.into()];
        fill(palette.as_mut_bytes(), &mut rest)?;

        let id = |&[cell, number]: &[u32; 2]| ShelfId { cell: CellId(cell), number };
        let main_anchor = anchors[..dim].to_vec();
        let mut shelf =
            Self::new(id(&[header.cell, header.number]), main_anchor, header.max_degree.into());
        shelf.anchors = Aligned::from_slice(LINE_BYTES, &anchors);
        shelf.set_palette(&palette.iter().map(id).collect::<Vec<_>>());
        shelf.reserve(slots);
        shelf.resize(slots);
        let row_bytes = slots * shelf.row_bytes();
        fill(&mut shelf.rows.as_mut_bytes()[..row_bytes], &mut rest)?;
        fill(shelf.fingerprints.as_mut_bytes(), &mut rest)?;
        let list_bytes = slots * shelf.list_bytes();
        fill(&mut shelf.lists.as_mut_bytes()[..list_bytes], &mut rest)?;
        if !rest.is_empty() {
            return Err(BadShelf("bytes follow its last column"));
        }
        for index in 0..slots {
            shelf.check_slot(index)?;
            shelf.enlist(index);
        }
        Ok(shelf)
    }

    /// Hashes all that replicas must agree on, which is everything but places.
    pub(crate) fn digest(&self, hasher: &mut Xxh3) {
        hasher.update([self.id.cell.0, self.id.number, self.slots() as u32].as_bytes());
        hasher.update(self.anchors.as_bytes());
        hasher.update(self.palette_words().as_bytes());
        for row in self.all_rows().chunks_exact(self.row_bytes()) {
            hasher.update(&row[STATE_AT..]);
        }
        hasher.update(self.fingerprints.as_bytes());
        hasher.update(self.all_lists());
    }

    fn palette_words(&self) -> Vec<[u32; 2]> {
        self.palette.iter().map(|shelf| [shelf.cell.0, shelf.number]).collect()
    }

    pub(super) fn check_slot(&self, index: usize) -> Result<(), BadShelf> {
        let (state, degree) = (self.row(index)[STATE_AT], self.list(index)[0]);
        if state > State::Tombstone as u8 || usize::from(degree) > self.max_degree {
            return Err(BadShelf("a state or a degree is out of range"));
        }
        if usize::from(self.anchor_number(index)) >= self.anchors().len() {
            return Err(BadShelf("a code's anchor is missing"));
        }
        if self.edges(index).iter().any(|edge| edge.entry() >= self.palette.len()) {
            return Err(BadShelf("an edge is not in the palette"));
        }
        Ok(())
    }
}

pub(super) const CUT_SHORT: BadShelf = BadShelf("it is cut short");

pub(super) fn fill(column: &mut [u8], rest: &mut &[u8]) -> Result<(), BadShelf> {
    column.copy_from_slice(rest.split_off(..column.len()).ok_or(CUT_SHORT)?);
    Ok(())
}
