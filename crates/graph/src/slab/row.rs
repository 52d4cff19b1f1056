//! A vertex's row: its record's place (a little-endian `u32`), its slot's state, the number of its
//! code's anchor, and then the code.

use trellis_vector::{ROW_PREFIX_BYTES, code_bytes, prefetch};

use super::SlotState;

pub(super) const STATE_AT: usize = 4;
pub(super) const ANCHOR_AT: usize = 5;
pub(super) const CODE_AT: usize = ROW_PREFIX_BYTES;

#[derive(Clone, Copy)]
pub(crate) struct Row<'a>(pub &'a [u8]);

impl<'a> Row<'a> {
    #[inline]
    pub fn bytes(dim: usize) -> usize {
        CODE_AT + code_bytes(dim)
    }

    #[inline]
    pub fn place(self) -> u32 {
        u32::from_le_bytes(*self.0.first_chunk().expect("a whole row"))
    }

    #[inline]
    pub fn state(self) -> SlotState {
        match self.0[STATE_AT] & 3 {
            0 => SlotState::Free,
            1 => SlotState::Fresh,
            2 => SlotState::Linked,
            _ => SlotState::Tombstone,
        }
    }

    #[inline]
    pub fn anchor_number(self) -> u8 {
        self.0[ANCHOR_AT]
    }

    #[inline]
    pub fn code(self) -> &'a [u8] {
        &self.0[CODE_AT..]
    }

    #[inline]
    pub fn prefetch(self) {
        prefetch(self.0);
    }
}
