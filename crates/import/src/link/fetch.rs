//! Fetching cells' codes from all of their builders at once.

use std::collections::BTreeMap;

use bytes::Bytes;
use rayon::prelude::*;
use trellis_types::{CellId, ServerId};

use super::Linker;
use crate::builder::MESSAGE_BYTES;
use crate::error::{Result, expect};
use crate::peers::{Pending, Wanted};

/// Codes that have been asked for, request by request.
pub struct Fetch(Vec<(Vec<Piece>, Pending<Bytes>)>);

/// One cell's part of an answer.
#[derive(Clone, Copy)]
struct Piece {
    /// Its position among all that were wanted.
    position: usize,
    cell: CellId,
    bytes: usize,
}

impl Fetch {
    /// Asks for all of these cells' codes.
    pub fn whole(linker: &Linker, cells: &[CellId]) -> Self {
        Self::start(linker, cells.iter().map(|&cell| Wanted { cell, slots: None }).collect())
    }

    pub fn start(linker: &Linker, wanted: Vec<Wanted>) -> Self {
        let mut by_server = BTreeMap::<ServerId, (Vec<Piece>, Vec<Wanted>)>::new();
        for (position, wanted) in wanted.into_iter().enumerate() {
            let cell = wanted.cell;
            let slots = wanted.slots.as_ref().map_or(linker.numbering.size(cell), Vec::len);
            let (pieces, all) =
                by_server.entry(linker.builder.plan.builder_of_cell(cell)).or_default();
            pieces.push(Piece { position, cell, bytes: slots * linker.code_bytes() });
            all.push(wanted);
        }
        let mut requests = Vec::new();
        for (&server, (pieces, wanted)) in &by_server {
            let mut rest = &wanted[..];
            for pieces in split_by_size(pieces, MESSAGE_BYTES, |piece| piece.bytes) {
                let wanted = rest.split_off(..pieces.len()).expect("one for each piece");
                requests.push((server, pieces, wanted));
            }
        }
        // A builder's own codes are read before the call returns, so the threads share the calls.
        let requests = requests.into_par_iter();
        let ask =
            |(server, pieces, wanted)| (Vec::from(pieces), linker.peers.fetch(server, wanted));
        Self(requests.map(ask).collect())
    }

    /// Each cell's codes, in the order in which they were wanted.
    pub fn wait(self) -> Result<Vec<(CellId, Bytes)>> {
        let cells = self.0.iter().map(|(pieces, _)| pieces.len()).sum();
        let mut fetched = vec![(CellId(0), Bytes::new()); cells];
        for (pieces, answer) in self.0 {
            let (mut codes, len) = (answer.wait()?, pieces.iter().map(|piece| piece.bytes));
            expect(codes.len() == len.sum::<usize>(), "the codes' length")?;
            for Piece { position, cell, bytes } in pieces {
                fetched[position] = (cell, codes.split_to(bytes));
            }
        }
        Ok(fetched)
    }
}

/// Splits `items` into runs that each end with the item that takes their size past `limit`.
pub fn split_by_size<T>(
    items: &[T],
    limit: usize,
    size: impl Fn(&T) -> usize,
) -> impl Iterator<Item = &[T]> {
    let mut total = 0;
    items.split_inclusive(move |item| {
        total += size(item);
        let is_full = total > limit;
        if is_full {
            total = 0;
        }
        is_full
    })
}
