//! Shares linking out by the builders' speeds, so that a slow machine does not hold up the import.
//!
//! Any builder can link any cell, since it fetches the codes and delivers the edges. One that has finished
//! its own *borrows* cells from the builder with the most left. One that lags takes smaller batches, so
//! as to end with the others, and leaves them the rest.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use trellis_types::{CellId, ServerId};
use zerocopy::{F32, FromBytes, Immutable, IntoBytes, KnownLayout, LE, U32, U64, Unaligned};

use super::Linker;
use crate::builder::Builder;
use crate::error::{Error, Result, expect};
use crate::peers::{Errand, Pending};

/// A loan is this many times smaller than a batch, and so is the smallest batch of a builder that lags.
/// Smaller ones would end more evenly, but each has to reach nearly as many other cells.
const LOANS_PER_BATCH: usize = 4;

/// The cells of a builder that nobody has begun to link, with their sizes.
#[derive(Default)]
pub(crate) struct Backlog {
    cells: VecDeque<(CellId, usize)>,
    /// How many vertices it had at first, and the builder's count of work then.
    began: Option<(usize, u64)>,
    has_lent: bool,
}

/// The answer to an [`Errand::Lend`]. The numbers of the lent cells follow it.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Standing {
    /// The builder's work so far, as a share of its first backlog.
    progress: F32<LE>,
    vertices_left: U64<LE>,
}

impl Backlog {
    /// Removes cells until they have so many vertices.
    fn take(&mut self, vertices: usize) -> Vec<CellId> {
        let (mut cells, mut taken) = (Vec::new(), 0);
        while let Some((cell, size)) = self.cells.pop_front_if(|_| taken < vertices) {
            cells.push(cell);
            taken += size;
        }
        cells
    }

    fn progress(&self, work_done: u64) -> f32 {
        self.began.map_or(0.0, |(all, before)| (work_done - before + 1) as f32 / (all + 1) as f32)
    }
}

impl Builder {
    /// Runs an [`Errand::Lend`].
    pub(super) fn lend(&self, vertices: u64) -> Vec<u8> {
        let mut backlog = self.backlog.lock();
        let cells = backlog.take(vertices as usize);
        backlog.has_lent |= !cells.is_empty();
        let standing = Standing {
            progress: backlog.progress(self.work_done()).into(),
            vertices_left: backlog.cells.iter().map(|&(_, size)| size as u64).sum::<u64>().into(),
        };
        let cells = cells.iter().flat_map(|cell| cell.0.to_le_bytes());
        standing.as_bytes().iter().copied().chain(cells).collect()
    }
}

impl Linker<'_> {
    /// Returns how many vertices a batch is to have: at most `room`, and about a partition's.
    pub(super) fn begin_backlog(
        &self,
        cells: Vec<CellId>,
        room: usize,
        partitions: usize,
    ) -> usize {
        let sized = cells.into_iter().map(|cell| (cell, self.numbering.size(cell)));
        let cells = VecDeque::from_iter(sized.filter(|&(_, size)| size > 0));
        let vertices: usize = cells.iter().map(|&(_, size)| size).sum();
        let began = Some((vertices, self.builder.work_done()));
        *self.builder.backlog.lock() = Backlog { cells, began, has_lent: false };
        match vertices {
            0 => room.max(1),
            _ => vertices.div_ceil(vertices.div_ceil(room.max(1)).max(partitions)),
        }
    }

    /// The cells to link next, unless no builder has any left for this one.
    pub(super) fn next_batch(&self, batch: usize) -> Result<Option<Vec<CellId>>> {
        let loan = batch.div_ceil(LOANS_PER_BATCH);
        loop {
            let others = self.standings()?;
            let mut backlog = self.builder.backlog.lock();
            let (own, all) = (backlog.progress(self.builder.work_done()), backlog.began);
            let share = share_in_time(own, others.iter().map(|it| it.1).collect());
            let vertices = all.map_or(0.0, |(all, _)| share * all as f32) as usize;
            let cells = backlog.take(vertices.clamp(loan, batch));
            if !cells.is_empty() || backlog.has_lent {
                return Ok(Some(cells).filter(|cells| !cells.is_empty()));
            }
            drop(backlog);
            let lender = others.iter().filter(|it| it.2 > 0).max_by_key(|it| it.2);
            let Some(&(lender, ..)) = lender else { return Ok(None) };
            let answer = self.ask_to_lend(lender, loan).wait()?;
            let cells = Vec::from_iter(parse(&answer)?.1.iter().map(|cell| CellId(cell.get())));
            expect(
                cells.iter().all(|it| (it.0 as usize) < self.builder.positions.len()),
                "a cell",
            )?;
            if !cells.is_empty() {
                return Ok(Some(cells));
            }
        }
    }

    /// Each other builder, with its progress and the vertices that it has left.
    fn standings(&self) -> Result<Vec<(ServerId, f32, u64)>> {
        let builders = BTreeSet::from_iter(self.builder.plan.placement.iter().map(|it| it[0]));
        let is_asked = |&server: &ServerId| server != self.builder.me && self.peers.run_errands();
        let asked = builders.into_iter().filter(is_asked).map(|it| (it, self.ask_to_lend(it, 0)));
        let standing = |(server, answer): (ServerId, Pending<Bytes>)| {
            let answer = answer.wait()?;
            let (standing, _) = parse(&answer)?;
            Ok((server, standing.progress.get(), standing.vertices_left.get()))
        };
        Vec::from_iter(asked).into_iter().map(standing).collect()
    }

    fn ask_to_lend(&self, server: ServerId, vertices: usize) -> Pending<Bytes> {
        self.peers.send_errand(server, Errand::Lend(vertices as u64), Bytes::new())
    }
}

/// What share of its first backlog a builder with this `own` progress can link before the median of the
/// `others` has finished. One that has hardly begun cannot tell its speed, and is not held back.
fn share_in_time(own: f32, mut others: Vec<f32>) -> f32 {
    const TELLING: f32 = 0.05;
    others.sort_by(f32::total_cmp);
    match others.get(others.len() / 2) {
        Some(&usual) if own >= TELLING && usual > 1.5 * own => own * (1.0 - usual) / usual,
        _ => 1.0,
    }
}

fn parse(answer: &[u8]) -> Result<(&Standing, &[U32<LE>])> {
    let malformed = || Error::Malformed("a loan");
    let (standing, cells) = Standing::ref_from_prefix(answer).map_err(|_| malformed())?;
    Ok((standing, <[U32<LE>]>::ref_from_bytes(cells).map_err(|_| malformed())?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_builder_that_lags_takes_only_what_it_can_finish_with_the_others() {
        let share = |own, usual| share_in_time(own, vec![0.0, usual, 1.0]);
        assert_eq!([share(0.0, 0.5), share(0.5, 0.6), share(0.25, 0.5)], [1.0, 1.0, 0.25]);
        assert!(share(0.25, 1.0) <= 0.0);
    }

    #[test]
    fn golden_bytes_are_unchanged() {
        let standing = Standing { progress: 0.5.into(), vertices_left: 2.into() };
        trellis_golden::pin("import-loans", [("standing", standing.as_bytes().to_vec())]);
    }
}
