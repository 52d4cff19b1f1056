//! Chooses each vertex's edges, a batch of adjacent cells at a time.
//!
//! The cells near a batch pass through memory in groups called *waves*. Each wave is fetched from
//! its builders while the previous one is scored against the vertices that visit it. Then the codes
//! of only the best candidates are fetched again, for pruning. Candidates are treated alike,
//! whichever partition they are in.

mod candidates;
mod halo;
mod numbering;
mod sources;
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
use self::sources::Sources;
use self::visit_plan::cells_visited;
use crate::builder::{
    BackEdgeOffer, Builder, BuilderPeers, MESSAGE_BYTES, PartitionBuild, Payload, Wanted,
};
use crate::codes::code_bytes;
use crate::error::{Result, expect};

/// The size of a wave. Each ends with a wait for its slowest task, so they should not be many.
const WAVE_BYTES: usize = 32 << 20;
const TASKS_PER_THREAD: usize = 3;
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

/// Consecutive vertices of a cell: their rows in `candidates`, and the number of the first.
struct Run<'a> {
    cell: CellId,
    candidates: &'a Candidates,
    rows: Range<usize>,
    first: u32,
}

impl Linker<'_> {
    fn find_candidates(&self, cells: &[CellId]) -> Result<Vec<Sources<'_>>> {
        let tasks = TASKS_PER_THREAD * rayon::current_num_threads();
        let tasks = cells.par_chunks(cells.len().div_ceil(tasks).min(Sources::MOST_CELLS));
        let mut sources: Vec<Sources> = tasks
            .with_max_len(1)
            .map(|cells| Sources::start(self, cells))
            .collect::<Result<_>>()?;
        // The target cells are taken in hash order. That mixes cells with many visitors and cells
        // with few, from all builders, so every wave has a similar amount of scoring and of
        // fetching.
        let targets: FxHashSet<CellId> = sources.iter().flat_map(Sources::targets).collect();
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

    fn visit(&self, sources: &mut [Sources], wave: &[(CellId, Visited)]) {
        sources.par_iter_mut().with_max_len(1).for_each(|sources| {
            wave.iter().for_each(|(cell, visited)| sources.visit(*cell, visited));
        });
    }

    /// Prunes the cells' candidates into edges, in groups of vertices whose candidates' codes fit in
    /// memory. A group may end within a cell, since one cell's candidates can be most of the collection.
    fn choose_edges(&self, build: &PartitionBuild, sources: &[Sources]) -> Result<()> {
        let room = self.builder.memory_bytes / 5 / self.code_bytes();
        let cells = sources.iter().flat_map(|sources| {
            sources.cells.iter().map(|(cell, rows)| (*cell, &sources.candidates, rows.clone()))
        });
        let vertices = cells.flat_map(|(cell, candidates, rows)| {
            rows.zip(self.numbering.of(cell)).map(move |(row, own)| (cell, candidates, row, own))
        });
        let mut vertices = vertices.peekable();
        while vertices.peek().is_some() {
            let mut members = Members::new(self.numbering.total());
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
            for runs in group.chunks(CELLS_PER_SEND) {
                let offers =
                    runs.par_iter().with_max_len(1).map(|run| self.prune(build, run, &halo));
                let mut offers = offers.collect::<Result<Vec<_>>>()?.concat();
                offers.par_sort_unstable_by_key(|&(cell, _)| cell);
                let offers = offers.iter().map(|(cell, offer)| (cell.0, offer.as_bytes()));
                self.builder.send(Payload::Offers, offers, self.peers)?;
            }
        }
        Ok(())
    }

    /// Chooses and spools the edges of a cell's next vertices, and returns the offers of back-edges.
    fn prune(
        &self,
        build: &PartitionBuild,
        run: &Run,
        halo: &Halo,
    ) -> Result<Vec<(CellId, BackEdgeOffer)>> {
        let mut all_edges = Vec::<Edges>::new();
        let mut offers = Vec::new();
        let scoring = self.builder.space.scoring();
        let (mut point, mut points) = (Vec::new(), Vec::new());
        for (row, own) in run.rows.clone().zip(run.first..) {
            halo.decode(&[own], &mut point);
            let mut choose = |numbers: Vec<u32>, most: usize| -> Vec<(u32, f32)> {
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

            let targets = from_fn(|rank| chosen.get(rank).map_or(NO_EDGE, |&(to, _)| to.into()));
            all_edges.push(Edges { targets, radius });
            for (rank, &(to, _)) in (0..EDGES_OFFERED).zip(&chosen) {
                let Address { cell, slot } = self.numbering.address(to);
                offers.push((cell, BackEdgeOffer { slot: slot.into(), from: own.into(), rank }));
            }
        }
        let position = self.builder.positions[run.cell.0 as usize] as usize;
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
