//! Reading a record together with its payload. They lie in different blocks, and the record says where
//! the payload is. So the cache and the reader gather their bytes one *part* after another.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::record::PayloadAt;
use super::{Record, RecordHandle};
use crate::{Pages, Result};

/// Which payloads are read with their records. A number is the binary logarithm of their greatest size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PayloadWish {
    #[default]
    None,
    /// Those that hold the text of their ids.
    OfHashedIds(u8),
    All(u8),
}

impl PayloadWish {
    pub const ANY_SIZE: Self = Self::All(u8::MAX);

    #[inline]
    pub fn covers(self, record: &Record<'_>) -> bool {
        let fits = |log: u8| record.payload_len() <= 1 << log.min(31);
        match self {
            Self::None => false,
            Self::OfHashedIds(log) => record.id.is_hashed() && fits(log),
            Self::All(log) => fits(log),
        }
    }
}

impl RecordHandle {
    #[inline]
    pub fn with_payload(self, wish: PayloadWish) -> Self {
        Self { wish, ..self }
    }

    /// The block, and the bytes of it, that follow those `gathered` so far. `None` if they are all.
    #[inline]
    pub(crate) fn next_part(&self, gathered: &[u8]) -> Option<(u32, Range<usize>)> {
        let record_bytes = self.segment.layout.record_bytes;
        let Some((record, payload)) = gathered.split_at_checked(record_bytes) else {
            let start = usize::from(self.index) * record_bytes;
            return Some((self.block, start + gathered.len()..start + record_bytes));
        };
        let record = Some(self.segment.parse(record)).filter(|record| self.wish.covers(record))?;
        let PayloadAt::Disk { offset, len, .. } = record.payload else { return None };
        let at = self.segment.payloads_start() + offset + payload.len() as u64;
        let (left, block_bytes) = (len as usize - payload.len(), self.blob().payload_bytes());
        let (block, start) = (at / block_bytes as u64, (at % block_bytes as u64) as usize);
        (left > 0).then_some((block as u32, start..block_bytes.min(start + left)))
    }

    /// The record whose parts have all been gathered.
    #[inline]
    pub(crate) fn assemble<'a>(&self, gathered: &'a [u8]) -> Record<'a> {
        let record = match gathered.split_at(self.segment.layout.record_bytes) {
            (record, []) => self.segment.parse(record),
            (record, payload) => {
                Record { payload: PayloadAt::Memory(payload), ..self.segment.parse(record) }
            }
        };
        record.with_mark(self.mark)
    }

    /// Reads the record and any payload that is wished for, blocking and bypassing the cache.
    pub fn read_into<'a>(&self, gathered: &'a mut Vec<u8>) -> Result<Record<'a>> {
        let mut pages = Pages::default();
        gathered.clear();
        while let Some((block, part)) = self.next_part(gathered) {
            gathered.extend(&Self { block, ..self.clone() }.read_block(&mut pages)?[part]);
        }
        Ok(self.assemble(gathered))
    }
}
