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
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use trellis_graph::{DEFAULT_MAX_DEGREE, Radius, prune};
use trellis_types::{Address, CellId, ServerId};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unalign, Unaligned};

use self::candidates::{Candidates, Visited};
use self::halo::{Halo, Members};
pub use self::numbering::{MAX_ROWS, PackedNumber, VertexNumbering};
use self::sources::Sources;
use self::visit_plan::cells_visited;
use crate::builder::{
    BackEdgeOffer, Builder, BuilderPeers, MESSAGE_BYTES, PartitionBuild, Payload, Wanted,
};
use crate::codes::code_bytes;
use crate::error::{Result, expect};
use crate::seal::{Sealed, SpooledDirectory};

/// The size of a wave. Each ends with a wait for its slowest task, so they should not be many.
const WAVE_BYTES: usize = 32 << 20;
const TASKS_PER_THREAD: usize = 3;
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

        let vertex_bytes = vertex_bytes(self.plan.router.dim(), sizes.len());
        self.discard_stale_edges(&builds, sealed);
        for build in &builds {
            let is_linked = |cell: &&CellId| build.edges.len(self.position(**cell)) > 0;
            let (linked, cells): (Vec<_>, Vec<_>) = build.cells.iter().partition(is_linked);
            linker.offer_again(build, &linked)?;
            let vertices: usize = cells.iter().map(|&cell| numbering.size(cell)).sum();
            let batches = (vertices * vertex_bytes).div_ceil(self.memory_bytes * 2 / 5 + 1).max(1);
            for cells in cells.chunks(cells.len().div_ceil(batches).max(1)) {
                let sources = linker.find_candidates(cells)?;
                linker.choose_edges(build, &sources)?;
            }
        }
        Ok(())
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
        let bytes = |&cell: &CellId| self.numbering.size(cell) * self.code_bytes();
        let wave_bytes = WAVE_BYTES.min(self.builder.memory_bytes / 16);
        let fetch = |wave: &[CellId]| {
            let wanted = wave.iter().map(|&cell| Wanted { cell, slots: None }).collect();
            self.fetch(wanted, |cell, codes| self.visited(cell, &codes))
        };

        let vertices: usize = cells.iter().map(|&cell| self.numbering.size(cell)).sum();
        let (mut arrived, mut passed, mut reported) = (Vec::new(), 0, 0);
        for wave in split_by_size(&targets, wave_bytes, bytes) {
            let (visited, next) =
                rayon::join(|| self.visit(&mut sources, &arrived), || fetch(wave));
            arrived = visited.and(next)?;
            passed += wave.len();
            let done = vertices * passed / targets.len();
            self.builder.advance(done - std::mem::replace(&mut reported, done))?;
        }
        self.visit(&mut sources, &arrived)?;
        self.builder.advance(vertices - reported)?;
        Ok(sources)
    }

    fn visit(&self, sources: &mut [Sources], wave: &[(CellId, Visited)]) -> Result<()> {
        sources.par_iter_mut().with_max_len(1).try_for_each(|sources| {
            wave.iter().try_for_each(|(cell, visited)| {
                sources.visit(*cell, visited);
                self.builder.carry_on()
            })
        })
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
            for runs in group.chunks(CELLS_PER_SEND) {
                let offers =
                    runs.par_iter().with_max_len(1).map(|run| self.prune(build, run, &halo));
                self.send(offers.collect::<Result<Vec<_>>>()?.concat())?;
            }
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
            self.send(cells.par_iter().map(offers).collect::<Result<Vec<_>>>()?.concat())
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

    fn send(&self, mut offers: Vec<(CellId, BackEdgeOffer)>) -> Result<()> {
        offers.par_sort_unstable_by_key(|&(cell, _)| cell);
        let offers = offers.iter().map(|(cell, offer)| (cell.0, offer.as_bytes()));
        self.builder.send(Payload::Offers, offers, self.peers)
    }

    /// Chooses and spools the edges of a cell's next vertices, and returns the offers of back-edges.
    fn prune(
        &self,
        build: &PartitionBuild,
        run: &Run,
        halo: &Halo,
    ) -> Result<Vec<(CellId, BackEdgeOffer)>> {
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
        build.edges.append(self.builder.position(run.cell), all_edges.as_bytes(), 0)?;
        self.builder.carry_on()?;
        Ok(self.offers(run.first, &all_edges))
    }

    /// Fetches codes from their builders, and applies `convert` to each cell's codes. The results
    /// are in the order of `wanted`.
    fn fetch<T: Send>(
        &self,
        wanted: Vec<Wanted>,
        convert: impl Fn(CellId, Bytes) -> T + Sync,
    ) -> Result<Vec<(CellId, T)>> {
        let bytes = |wanted: &Wanted| {
            let all = self.numbering.size(wanted.cell);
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
