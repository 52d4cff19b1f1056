//! Chooses each vertex's edges, a batch of adjacent cells at a time.
//!
//! The cells near a batch pass through memory in groups called *waves*. Each wave is fetched from
//! its builders while the previous one is scored against the vertices that visit it. Then the codes
//! of only the best candidates are fetched again, for pruning. Candidates are treated alike,
//! whichever partition they are in.

mod candidates;
mod halo;
mod numbering;
mod visit_plan;

use std::array::from_fn;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use trellis_graph::{DEFAULT_MAX_DEGREE, Radius, prune};
use trellis_types::{Address, CellId, ServerId};
use zerocopy::{FromBytes, Immutable, IntoBytes, LE, U32, Unalign, Unaligned};

use self::candidates::{Candidates, Visited};
use self::halo::{Halo, Members};
pub use self::numbering::VertexNumbering;
use self::visit_plan::{VisitPlan, cells_visited};
use crate::builder::{
    BackEdgeOffer, Builder, BuilderPeers, MESSAGE_BYTES, PartitionBuild, Payload, Wanted,
};
use crate::codes::code_bytes;
use crate::dense::Points;
use crate::error::{Result, expect};

/// The size of a wave. It is small enough to stay in the processor's cache while every cell of the
/// batch is compared with it.
const WAVE_BYTES: usize = 16 << 20;
/// How many of a vertex's best edges have a back-edge offered to their targets.
const EDGES_OFFERED: u8 = 16;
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
    /// Vertex numbers, most useful first. Unused entries are [`NO_EDGE`].
    pub targets: [U32<LE>; DEFAULT_MAX_DEGREE],
    pub radius: Unalign<Radius>,
}

pub(crate) const NO_EDGE: U32<LE> = U32::MAX_VALUE;

impl Builder {
    /// Chooses the edges of this builder's vertices. Call this once every builder has sealed, with
    /// the sizes of all cells.
    pub fn link(&self, sizes: &[u32], peers: &dyn BuilderPeers) -> Result<()> {
        expect(sizes.len() == self.positions.len(), "the cells' sizes")?;
        let is_first_call = self.numbering.set(VertexNumbering::new(sizes)?).is_ok();
        expect(is_first_call, "linking has begun already")?;
        let numbering = self.numbering.get().expect("it was just set");
        let linker = Linker { builder: self, numbering, peers };
        let builds: Vec<_> = self.builds.lock().values().cloned().collect();
        // Checks the directories now, so that a repeated id ends the import before its longest
        // stage rather than after.
        builds.iter().try_for_each(|build| self.directory(build).map(drop))?;

        let vertex_bytes =
            Candidates::BYTES_PER_VERTEX + linker.code_bytes() + 4 * cells_visited(sizes.len());
        for build in &builds {
            let vertices: usize = build.cells.iter().map(|&cell| numbering.of(cell).len()).sum();
            let batches = (vertices * vertex_bytes).div_ceil(self.memory_bytes * 2 / 5 + 1).max(1);
            for cells in build.cells.chunks(build.cells.len().div_ceil(batches).max(1)) {
                let sources = linker.find_candidates(cells)?;
                linker.choose_edges(build, &sources)?;
            }
        }
        Ok(())
    }
}

struct Linker<'a> {
    builder: &'a Builder,
    numbering: &'a VertexNumbering,
    peers: &'a dyn BuilderPeers,
}

/// A cell whose vertices are being linked.
struct SourceCell {
    cell: CellId,
    codes: Vec<u8>,
    /// The visits that have yet to be made.
    visit_plan: VisitPlan,
    candidates: Candidates,
}

impl Linker<'_> {
    fn find_candidates(&self, cells: &[CellId]) -> Result<Vec<SourceCell>> {
        let mut sources: Vec<SourceCell> =
            cells.par_iter().map(|&cell| self.start(cell)).collect::<Result<_>>()?;
        // The target cells are taken in hash order. That mixes cells with many visitors and cells
        // with few, from all builders, so every wave has a similar amount of scoring and of
        // fetching.
        let targets: FxHashSet<CellId> =
            sources.iter().flat_map(|source| source.visit_plan.keys().copied()).collect();
        let targets: Vec<CellId> = targets.into_iter().collect();
        let bytes = |&cell: &CellId| self.numbering.of(cell).len() * self.code_bytes();
        let wave_bytes = WAVE_BYTES.min(self.builder.memory_bytes / 16);
        let fetch = |wave: &[CellId]| {
            let wanted = wave.iter().map(|&cell| Wanted { cell, slots: None }).collect();
            self.fetch(wanted, |cell, codes| self.visited(cell, &codes))
        };

        let vertices: usize = cells.iter().map(|&cell| self.numbering.of(cell).len()).sum();
        let (mut arrived, mut passed, mut reported) = (Vec::new(), 0, 0);
        for wave in split_by_size(&targets, wave_bytes, bytes) {
            arrived = rayon::join(|| self.visit(&mut sources, &arrived), || fetch(wave)).1?;
            passed += wave.len();
            let done = vertices * passed / targets.len();
            self.builder.advance(done - std::mem::replace(&mut reported, done))?;
        }
        self.visit(&mut sources, &arrived);
        self.builder.advance(vertices - reported)?;
        Ok(sources)
    }

    /// Compares a cell's vertices with each other, and finds which other cells each must visit.
    fn start(&self, cell: CellId) -> Result<SourceCell> {
        self.builder.carry_on()?;
        let codes = self.builder.code_spool()?.read(cell.0 as usize)?;
        let slots: Vec<u32> = (0..self.numbering.of(cell).len() as u32).collect();
        expect(codes.len() == slots.len() * self.code_bytes(), "a cell's size")?;
        let points = Points { codes: &codes, centroid: self.centroid(cell) };
        let mut candidates = Candidates::new(slots.len());
        candidates.visit(&self.visited(cell, &codes), points, &slots);
        let visit_plan = self.plan_visits(cell, points, &slots);
        Ok(SourceCell { cell, codes, visit_plan, candidates })
    }

    fn visit(&self, sources: &mut [SourceCell], wave: &[(CellId, Visited)]) {
        sources.par_iter_mut().with_max_len(1).for_each(|source| {
            let points = Points { codes: &source.codes, centroid: self.centroid(source.cell) };
            for (cell, visited) in wave {
                if let Some(slots) = source.visit_plan.remove(cell) {
                    source.candidates.visit(visited, points, &slots);
                }
            }
        });
    }

    /// Prunes the cells' candidates into edges, in groups of vertices whose candidates' codes fit in
    /// memory. A group may end within a cell, since one cell's candidates can be most of the collection.
    fn choose_edges(&self, build: &PartitionBuild, sources: &[SourceCell]) -> Result<()> {
        let room = self.builder.memory_bytes / 5 / self.code_bytes();
        let vertices = sources.iter().flat_map(|source| {
            self.numbering.of(source.cell).enumerate().map(move |(slot, own)| (source, slot, own))
        });
        let mut vertices = vertices.peekable();
        while vertices.peek().is_some() {
            let mut members = Members::new(self.numbering.total());
            let mut group = Vec::<(&SourceCell, Range<usize>)>::new();
            while members.count() <= room
                && let Some((source, slot, own)) = vertices.next()
            {
                members.insert(own);
                source.candidates.near(slot).for_each(|number| members.insert(number));
                source.candidates.far(slot).for_each(|number| members.insert(number));
                match group.last_mut() {
                    Some((last, slots)) if last.cell == source.cell => slots.end += 1,
                    _ => group.push((source, slot..slot + 1)),
                }
            }
            let halo = Halo::fetch(self, members)?;
            for sources in group.chunks(CELLS_PER_SEND) {
                let prune = |(source, slots): &(&SourceCell, _)| {
                    self.prune_cell(build, source, slots, &halo)
                };
                let offers = sources.par_iter().with_max_len(1).map(prune);
                let mut offers = offers.collect::<Result<Vec<_>>>()?.concat();
                offers.par_sort_unstable_by_key(|&(cell, _)| cell);
                let offers = offers.iter().map(|(cell, offer)| (cell.0, offer.as_bytes()));
                self.builder.send(Payload::Offers, offers, self.peers)?;
            }
        }
        Ok(())
    }

    /// Chooses and spools the edges of a cell's next `slots`, and returns the offers of back-edges.
    fn prune_cell(
        &self,
        build: &PartitionBuild,
        source: &SourceCell,
        slots: &Range<usize>,
        halo: &Halo,
    ) -> Result<Vec<(CellId, BackEdgeOffer)>> {
        let mut all_edges = Vec::<Edges>::new();
        let mut offers = Vec::new();
        let scoring = self.builder.space.scoring();
        let (mut point, mut points) = (Vec::new(), Vec::new());
        for (slot, own) in slots.clone().zip(self.numbering.of(source.cell).skip(slots.start)) {
            halo.decode(&[own], &mut point);
            let mut choose = |numbers: Vec<u32>, most: usize| -> Vec<(u32, f32)> {
                halo.decode(&numbers, &mut points);
                // Hubs are not demoted here. Assembling does that, by how it merges back-edges.
                let candidates = points.chunks_exact(point.len()).map(|candidate| (candidate, 0.0));
                let chosen = prune(&point, candidates, most, scoring);
                chosen.iter().map(|edge| (numbers[edge.position], edge.distance)).collect()
            };
            let near = source.candidates.near(slot).filter(|&number| number != own);
            let mut chosen = choose(near.collect(), DEFAULT_MAX_DEGREE);
            let radius = Unalign::new(Radius::of(chosen.iter().map(|&(_, distance)| distance)));
            let at = chosen.len().min(EDGES_BEFORE_BRIDGES);
            chosen.splice(at..at, choose(source.candidates.far(slot).collect(), BRIDGES));

            let targets = from_fn(|rank| chosen.get(rank).map_or(NO_EDGE, |&(to, _)| to.into()));
            all_edges.push(Edges { targets, radius });
            for (rank, &(to, _)) in (0..EDGES_OFFERED).zip(&chosen) {
                let Address { cell, slot } = self.numbering.address(to);
                offers.push((cell, BackEdgeOffer { slot: slot.into(), from: own.into(), rank }));
            }
        }
        let position = self.builder.positions[source.cell.0 as usize] as usize;
        build.edges.append(position, all_edges.as_bytes(), 0)?;
        self.builder.carry_on()?;
        Ok(offers)
    }

    /// Fetches codes from their builders, and applies `convert` to each cell's codes. The results
    /// are in the order of `wanted`.
    fn fetch<T: Send>(
        &self,
        wanted: Vec<Wanted>,
        convert: impl Fn(CellId, Bytes) -> T + Sync,
    ) -> Result<Vec<(CellId, T)>> {
        let bytes = |wanted: &Wanted| {
            let all = self.numbering.of(wanted.cell).len();
            wanted.slots.as_ref().map_or(all, Vec::len) * self.code_bytes()
        };
        let order: FxHashMap<_, usize> = wanted.iter().map(|wanted| wanted.cell).zip(0..).collect();
        let mut by_server = BTreeMap::<ServerId, Vec<Wanted>>::new();
        for wanted in wanted {
            let server = self.builder.plan.builder_of_cell(wanted.cell);
            by_server.entry(server).or_default().push(wanted);
        }
        let requests = by_server.iter().flat_map(|(&server, wanted)| {
            split_by_size(wanted, MESSAGE_BYTES, bytes).map(move |wanted| (server, wanted))
        });
        let fetch = |(server, wanted): (ServerId, &[Wanted])| {
            let mut codes = self.peers.fetch(server, wanted)?;
            expect(codes.len() == wanted.iter().map(bytes).sum::<usize>(), "the codes' length")?;
            let pieces = wanted.iter().map(|wanted| (wanted.cell, codes.split_to(bytes(wanted))));
            Ok(pieces.map(|(cell, codes)| (cell, convert(cell, codes))).collect())
        };
        let replies = requests.collect::<Vec<_>>().into_par_iter().map(fetch);
        let replies: Vec<Vec<_>> = replies.collect::<Result<_>>()?;
        let mut converted: Vec<_> = replies.into_iter().flatten().collect();
        converted.sort_by_cached_key(|(cell, _)| order[cell]);
        Ok(converted)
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

/// Splits `items` into runs that each end with the item that takes their size past `limit`.
fn split_by_size<T>(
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
