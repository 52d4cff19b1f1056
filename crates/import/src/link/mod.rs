//! Chooses each vertex's edges, a batch of adjacent cells at a time.
//!
//! A builder takes its batches from its `backlog`, and then from those of slower builders. The cells
//! near a batch are compared with the vertices that visit them, in `waves`. Then the codes of only the
//! best candidates are fetched, for pruning. Candidates are treated alike, whichever partition they are in.

mod backlog;
mod candidates;
mod fetch;
mod halo;
mod numbering;
mod sent_visits;
mod sources;
mod visit_plan;
mod waves;

use std::array::from_fn;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use trellis_graph::{DEFAULT_MAX_DEGREE, Radius, prune};
use trellis_types::{Address, CellId};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unalign, Unaligned};

pub(crate) use self::backlog::Backlog;
use self::candidates::{Candidates, Visited};
use self::halo::{Halo, Members};
pub use self::numbering::{MAX_ROWS, PackedNumber, VertexNumbering};
use self::sources::Sources;
use self::visit_plan::cells_visited;
use crate::builder::{BackEdgeOffer, Builder, PartitionBuild};
use crate::codes::code_bytes;
use crate::error::{Result, expect};
use crate::peers::{BuilderPeers, Errand, Payload, Pending};
use crate::seal::{Sealed, SpooledDirectory};
use crate::spool::records;

/// How many of a vertex's best edges have a back-edge offered to their targets.
pub(crate) const EDGES_OFFERED: u32 = 16;
/// How many bridges, or edges out of its clump, a vertex in a clump gets. They are ranked high
/// among its edges so that assembling keeps them.
const BRIDGES: usize = 6;
const EDGES_BEFORE_BRIDGES: usize = 8;
/// How many cells are pruned before their offers of back-edges are sent.
const CELLS_PER_SEND: usize = 64;

/// The edges that a vertex chose, and the radius that they give it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct Edges {
    /// The most useful come first, and unused entries last.
    targets: [PackedNumber; DEFAULT_MAX_DEGREE],
    pub radius: Unalign<Radius>,
}

impl Edges {
    /// Fails unless all of these edges lead to vertices.
    pub fn check(bytes: &[u8], numbering: &VertexNumbering) -> Result<()> {
        let mut targets = records(bytes).iter().flat_map(Self::targets);
        expect(targets.all(|number| numbering.all().contains(&number)), "an edge")
    }

    pub fn targets(&self) -> impl Iterator<Item = u64> + Clone {
        self.targets.iter().take_while(|&&to| to != PackedNumber::default()).map(|to| to.get())
    }
}

impl Builder {
    /// Chooses the edges of this builder's vertices, but for those that it chose before it resumed.
    /// Call this once every builder has sealed, with their results merged.
    pub fn link(&self, sealed: &Sealed, peers: &dyn BuilderPeers) -> Result<()> {
        let sizes = &sealed.sizes;
        expect(sizes.len() == self.positions.len(), "the cells' sizes")?;
        let is_first_call = self.numbering.set(VertexNumbering::new(sizes)?).is_ok();
        expect(is_first_call, "linking has begun already")?;
        let numbering = self.numbering.get().expect("it was just set");
        let linker = Linker { builder: self, numbering, peers };
        let builds: Vec<_> = self.builds.lock().values().cloned().collect();
        // Checks the directories now, so that a repeated id ends the import before its longest
        // stage rather than after.
        builds.iter().try_for_each(|build| SpooledDirectory(build.clone()).read().map(drop))?;

        self.discard_stale_edges(&builds, sealed);
        let mut unlinked = Vec::new();
        for build in &builds {
            let is_linked = |cell: &&CellId| build.edges.len(self.position(**cell)) > 0;
            let (linked, cells): (Vec<_>, Vec<CellId>) = build.cells.iter().partition(is_linked);
            linker.offer_again(build, &linked)?;
            unlinked.extend(cells);
        }
        // A batch has two fifths of the memory, and what this builder's codes leave of their third.
        let (dim, own) = (self.plan.router.dim(), builds.iter().flat_map(|build| &build.cells));
        let codes_bytes = own.map(|&cell| numbering.size(cell)).sum::<usize>() * code_bytes(dim);
        let room = self.memory_bytes * 2 / 5 + (self.memory_bytes / 3).saturating_sub(codes_bytes);
        let room = room / vertex_bytes(dim, sizes.len());
        let batch = linker.begin_backlog(unlinked, room, builds.len());
        while let Some(cells) = linker.next_batch(batch)? {
            linker.choose_edges(&linker.find_candidates(&cells)?)?;
        }
        Ok(())
    }

    /// Does what another builder has asked, and returns the answer.
    pub fn run_errand(&self, errand: &Errand, body: &[u8]) -> Result<Vec<u8>> {
        match errand {
            Errand::Visit(cells) => self.host_visitors(cells, body),
            Errand::Lend(vertices) => Ok(self.lend(*vertices)),
        }
    }

    /// Keeps only the edges of whole cells, and only if every vertex still has the number that it had.
    fn discard_stale_edges(&self, builds: &[Arc<PartitionBuild>], sealed: &Sealed) {
        let mut digest = self.edges_digest.lock();
        let is_same = digest.replace(sealed.digest) == Some(sealed.digest);
        for build in builds {
            for (position, cell) in build.cells.iter().enumerate() {
                let whole = sealed.sizes[cell.0 as usize] as usize * size_of::<Edges>();
                if !is_same || build.edges.len(position) != whole {
                    build.edges.clear(position);
                }
            }
        }
    }
}

/// What each vertex of a batch takes, in a collection of so many cells.
fn vertex_bytes(dim: usize, cells: usize) -> usize {
    Candidates::BYTES_PER_VERTEX + code_bytes(dim) + 4 * cells_visited(cells)
}

/// With this much for each of its rows, a builder keeps all of its codes in memory, and links even a sole
/// partition in one batch.
pub(crate) fn useful_bytes_per_row(dim: usize, cells: usize) -> usize {
    (vertex_bytes(dim, cells) * 5 / 2).max(5 * code_bytes(dim))
}

struct Linker<'a> {
    builder: &'a Builder,
    numbering: &'a VertexNumbering,
    peers: &'a dyn BuilderPeers,
}

/// Consecutive vertices of a cell: their rows in `candidates`, and the number of the first.
struct Run<'a> {
    cell: CellId,
    candidates: &'a Candidates,
    rows: Range<usize>,
    first: u64,
}

impl Linker<'_> {
    /// Prunes the cells' candidates into edges, in groups of vertices whose candidates' codes fit in
    /// memory. A group may end within a cell, since one cell's candidates can be most of the collection.
    fn choose_edges(&self, sources: &[Sources]) -> Result<()> {
        let room = self.builder.memory_bytes / 5 / self.code_bytes();
        let cells = sources.iter().flat_map(|sources| {
            sources.cells.iter().map(|(cell, rows)| (*cell, &sources.candidates, rows.clone()))
        });
        let vertices = cells.flat_map(|(cell, candidates, rows)| {
            rows.zip(self.numbering.of(cell)).map(move |(row, own)| (cell, candidates, row, own))
        });
        let mut vertices = vertices.peekable();
        while vertices.peek().is_some() {
            let mut members = Members::new(self.numbering.all());
            let mut group = Vec::<Run>::new();
            while members.count() <= room
                && let Some((cell, candidates, row, own)) = vertices.next()
            {
                members.insert(own);
                candidates.near(row).for_each(|number| members.insert(number));
                candidates.far(row).for_each(|number| members.insert(number));
                match group.last_mut() {
                    Some(last) if last.cell == cell => last.rows.end += 1,
                    _ => group.push(Run { cell, candidates, rows: row..row + 1, first: own }),
                }
            }
            let halo = Halo::fetch(self, members)?;
            let mut sent = Pending::from(Ok(()));
            for runs in group.chunks(CELLS_PER_SEND) {
                let edges = runs.par_iter().with_max_len(1).map(|run| self.prune(run, &halo));
                let edges = edges.collect::<Result<Vec<_>>>()?;
                let offers =
                    runs.par_iter().zip(&edges).map(|(run, it)| self.offers(run.first, it));
                let offers = offers.collect::<Vec<_>>().concat();
                let edges = runs.iter().zip(&edges).map(|(run, it)| (run.cell.0, it.as_bytes()));
                sent.wait()?;
                let edges = self.builder.send(Payload::Edges, edges, self.peers);
                sent = Pending::from_iter([edges, self.send(offers)]);
            }
            sent.wait()?;
        }
        Ok(())
    }

    /// Offers back-edges for cells that were linked before the build resumed.
    fn offer_again(&self, build: &PartitionBuild, cells: &[CellId]) -> Result<()> {
        let offers = |&cell: &CellId| {
            let edges: Vec<Edges> = build.edges.read(self.builder.position(cell))?;
            self.builder.advance(edges.len())?;
            Ok(self.offers(self.numbering.of(cell).start, &edges))
        };
        cells.chunks(CELLS_PER_SEND).try_for_each(|cells| {
            self.send(cells.par_iter().map(offers).collect::<Result<Vec<_>>>()?.concat()).wait()
        })
    }

    /// The offers that follow from the edges of consecutive vertices.
    fn offers(&self, first: u64, edges: &[Edges]) -> Vec<(CellId, BackEdgeOffer)> {
        let mut offers = Vec::with_capacity(edges.len() * EDGES_OFFERED as usize);
        for (from, edges) in (first..).zip(edges) {
            for (rank, to) in (0..EDGES_OFFERED).zip(edges.targets()) {
                let Address { cell, slot } = self.numbering.address(to);
                offers.push((cell, BackEdgeOffer::new(slot, rank, from)));
            }
        }
        offers
    }

    fn send(&self, mut offers: Vec<(CellId, BackEdgeOffer)>) -> Pending<()> {
        offers.par_sort_unstable_by_key(|&(cell, _)| cell);
        let offers = offers.iter().map(|(cell, offer)| (cell.0, offer.as_bytes()));
        self.builder.send(Payload::Offers, offers, self.peers)
    }

    /// Chooses the edges of a cell's next vertices.
    fn prune(&self, run: &Run, halo: &Halo) -> Result<Vec<Edges>> {
        let mut all_edges = Vec::<Edges>::new();
        let scoring = self.builder.space.scoring();
        let (mut point, mut points) = (Vec::new(), Vec::new());
        for (row, own) in run.rows.clone().zip(run.first..) {
            halo.decode(&[own], &mut point);
            let mut choose = |numbers: Vec<u64>, most: usize| -> Vec<(u64, f32)> {
                halo.decode(&numbers, &mut points);
                // Hubs are not demoted here. Assembling does that, by how it merges back-edges.
                let candidates = points.chunks_exact(point.len()).map(|candidate| (candidate, 0.0));
                let chosen = prune(&point, candidates, most, scoring);
                chosen.iter().map(|edge| (numbers[edge.position], edge.distance)).collect()
            };
            let near = run.candidates.near(row).filter(|&number| number != own);
            let mut chosen = choose(near.collect(), DEFAULT_MAX_DEGREE);
            let radius = Unalign::new(Radius::of(chosen.iter().map(|&(_, distance)| distance)));
            let at = chosen.len().min(EDGES_BEFORE_BRIDGES);
            chosen.splice(at..at, choose(run.candidates.far(row).collect(), BRIDGES));

            let targets =
                from_fn(|rank| chosen.get(rank).map(|&(to, _)| to.into()).unwrap_or_default());
            all_edges.push(Edges { targets, radius });
        }
        self.builder.carry_on()?;
        Ok(all_edges)
    }

    fn visited(&self, cell: CellId, codes: &[u8]) -> Visited<'_> {
        Visited::new(codes, self.centroid(cell), self.numbering.of(cell).start)
    }

    fn centroid(&self, cell: CellId) -> &[f32] {
        self.builder.plan.router.centroid(cell)
    }

    fn code_bytes(&self) -> usize {
        code_bytes(self.builder.plan.router.dim())
    }
}
