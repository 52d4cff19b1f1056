//! Visits that are made by the builder of the visited cell, which is sent the visitors and answers
//! with their hits. The candidates are the same as if the cell had been fetched.
//!
//! At 2B vectors a batch visits a quarter of all cells, and most of those with only a few vertices.
//! journal/two-billion.md has the figures.

use std::collections::BTreeMap;

use bytes::Bytes;
use rayon::prelude::*;
use trellis_types::{CellId, ServerId};
use zerocopy::{F32, FromBytes, Immutable, IntoBytes, KnownLayout, LE, U32, Unaligned};

use super::Linker;
use super::candidates::{Candidates, Visited};
use super::fetch::split_by_size;
use super::sources::Sources;
use super::waves::Target;
use crate::builder::{Builder, MESSAGE_BYTES};
use crate::codes::code_bytes;
use crate::dense::Party;
use crate::error::{Error, Result, expect};
use crate::peers::{Errand, Pending};

/// How many hits ahead a list is prefetched.
const HITS_AHEAD: usize = 8;

/// An errand's body has, for each cell in turn, its visitors and then their codes.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Visitor {
    home: U32<LE>,
    reach: F32<LE>,
    /// What a target must beat to join each of its lists.
    limits: [F32<LE>; 2],
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Hit {
    /// Its position among all of the errand's.
    visitor: U32<LE>,
    slot: U32<LE>,
    distance: F32<LE>,
    list: u8,
}

pub fn bytes_per_visitor(code_bytes: usize) -> usize {
    size_of::<Visitor>() + code_bytes
}

/// Errands that are under way, each with its visits.
pub struct SentVisits(Vec<(Vec<Visit>, Pending<Bytes>)>);

/// A visitor's task, its row there, and the cell that it visits.
type Visit = (u32, u32, CellId);

/// The hits of one task's rows: the row, the target's number, and the hit.
#[derive(Clone, Default)]
pub struct Hits(Vec<(usize, u64, Hit)>);

impl SentVisits {
    pub fn start(linker: &Linker, sources: &[Sources], targets: Vec<Target>) -> Self {
        let mut by_server = BTreeMap::<ServerId, Vec<Target>>::new();
        for target in targets {
            let server = linker.builder.plan.builder_of_cell(target.cell);
            by_server.entry(server).or_default().push(target);
        }
        let errands = Vec::from_iter(by_server.iter().flat_map(|(&server, targets)| {
            split_by_size(targets, MESSAGE_BYTES, |it| it.bytes).map(move |some| (server, some))
        }));
        let send = |(server, targets): (ServerId, &[Target])| {
            let mut body = Vec::with_capacity(targets.iter().map(|target| target.bytes).sum());
            let (mut visitors, mut counts) = (Vec::new(), Vec::new());
            for &Target { cell, .. } in targets {
                let first = visitors.len();
                for (task, sources) in (0..).zip(sources) {
                    visitors.extend(sources.visitors(cell).iter().map(|&row| (task, row, cell)));
                }
                counts.push((cell, (visitors.len() - first) as u32));
                let rows =
                    visitors[first..].iter().map(|it| (&sources[it.0 as usize], it.1 as usize));
                for (sources, row) in rows.clone() {
                    let (home, reach, code) = sources.row(row);
                    trellis_vector::prefetch(code);
                    let limits = sources.candidates.lists().map(|lists| lists.limit(row).into());
                    let visitor = Visitor { home: home.0.into(), reach: reach.into(), limits };
                    body.extend_from_slice(visitor.as_bytes());
                }
                rows.for_each(|(sources, row)| body.extend_from_slice(sources.row(row).2));
            }
            (visitors, linker.peers.send_errand(server, Errand::Visit(counts), body.into()))
        };
        Self(errands.into_par_iter().map(send).collect())
    }

    /// The hits of each of so many tasks.
    pub fn wait(self, linker: &Linker, tasks: usize) -> Result<Vec<Hits>> {
        let mut hits = vec![Hits::default(); tasks];
        for (visitors, answer) in self.0 {
            let (answer, malformed) = (answer.wait()?, || Error::Malformed("a hit"));
            for &hit in <[Hit]>::ref_from_bytes(&answer).map_err(|_| malformed())? {
                let visitor = visitors.get(hit.visitor.get() as usize);
                let &(task, row, cell) = visitor.filter(|_| hit.list < 2).ok_or_else(malformed)?;
                let number = linker.numbering.of(cell).nth(hit.slot.get() as usize);
                hits[task as usize].0.push((row as usize, number.ok_or_else(malformed)?, hit));
            }
        }
        Ok(hits)
    }
}

impl Hits {
    pub fn add_to(self, sources: &mut Sources) {
        let lists = sources.candidates.lists_mut();
        for (at, &(row, number, hit)) in self.0.iter().enumerate() {
            if let Some((row, _, hit)) = self.0.get(at + HITS_AHEAD) {
                lists[usize::from(hit.list)].prefetch(*row);
            }
            lists[usize::from(hit.list)].add(row, number, hit.distance.get());
        }
    }
}

impl Builder {
    /// Runs an [`Errand::Visit`].
    pub(super) fn host_visitors(
        &self,
        cells: &[(CellId, u32)],
        mut body: &[u8],
    ) -> Result<Vec<u8>> {
        let (router, spool) = (&self.plan.router, self.code_spool()?);
        let exists = |cell: u32| (cell as usize) < router.cell_count();
        let (mut hits, mut first) = (Vec::new(), 0);
        for &(cell, count) in cells {
            let (len, malformed) = (count as usize, || Error::Malformed("the visitors"));
            let (visitors, rest) =
                <[Visitor]>::ref_from_prefix_with_elems(body, len).map_err(|_| malformed())?;
            let codes;
            (codes, body) =
                rest.split_at_checked(len * code_bytes(router.dim())).ok_or_else(malformed)?;
            expect(exists(cell.0) && visitors.iter().all(|it| exists(it.home.get())), "a cell")?;

            let visited =
                spool.with(cell.0 as usize, |it| Visited::new(it, router.centroid(cell), 0))?;
            let mut candidates = Candidates::new(len);
            for (list, lists) in candidates.lists_mut().into_iter().enumerate() {
                (0..len).for_each(|row| _ = lists.bound(row, visitors[row].limits[list].get()));
            }
            let reaches = Vec::from_iter(visitors.iter().map(|visitor| visitor.reach.get()));
            let centroid_of = |row: u32| router.centroid(CellId(visitors[row as usize].home.get()));
            let rows = Vec::from_iter(0..count);
            Party::for_each(codes, &rows, centroid_of, visited.centroid(), |party| {
                candidates.visit(&visited, party, &reaches);
            });
            for (list, lists) in (0..).zip(candidates.lists()) {
                for (row, visitor) in (0..len).zip(first..) {
                    for (slot, distance) in lists.with_distances(row) {
                        let (slot, distance) = (slot.into(), distance.into());
                        let hit = Hit { visitor: U32::new(visitor), slot, distance, list };
                        hits.extend_from_slice(hit.as_bytes());
                    }
                }
            }
            first += count;
            self.carry_on()?;
        }
        Ok(hits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        let limits = [3.0.into(), 4.0.into()];
        let visitor = Visitor { home: 1.into(), reach: 2.0.into(), limits };
        let hit = Hit { visitor: 5.into(), slot: 6.into(), distance: 7.0.into(), list: 1 };
        let samples = [("visitor", visitor.as_bytes().to_vec()), ("hit", hit.as_bytes().to_vec())];
        trellis_golden::pin("import-visits", samples);
    }
}
