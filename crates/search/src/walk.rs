//! One holder's turn with the baton: seed the beam, expand every local candidate, and note the edges
//! that lead elsewhere. It works on codes in memory alone and never waits. A long walk is made in
//! [slices](crate::slices), so every loop here that has no small bound checks `Walk::check_slice`.

use trellis_graph::State;
use trellis_store::Located;
use trellis_types::{Address, CellId, Moment, PartitionId};
use trellis_vector::{Scorer, Scoring, Space, decode, fingerprint, prefetch};

use crate::baton::{Baton, Lead, Purpose, Scored};
use crate::beam::{Beam, Candidate, Origin};
use crate::layout::Layout;
use crate::nearby::Nearby;
use crate::rerank::Shortlist;
use crate::terrain::{Replicas, Scratch, Terrain, Vertex};
use crate::view::Collection;

/// A cell is scanned whole up to this size. Of a larger one, this many slots are sampled.
const SCAN_SLOTS: usize = 4096;
/// Scanning reads memory in order, so this many slots take about as long as following one edge.
const SLOTS_PER_EDGE: usize = 8;
/// How many vertices are expanded together. A walk is bound by the wait for memory, and their
/// cache misses overlap.
const STRIDE: usize = 16;
/// Only a neighbourhood made of little but tombstones takes this many.
const MAX_STEPS: u32 = 100_000;

/// What a suspended walk keeps from one slice to the next, besides its baton and its [`Scratch`].
pub(crate) struct Progress {
    beam: Beam,
    leads: Vec<(Vertex, f32)>,
    twins: Vec<Vertex>,
    shortlist: Shortlist,
    scoured: Option<(PartitionId, CellId)>,
}

/// How one slice of a walk ended.
pub(crate) enum Walked {
    /// The walk is over. These are the vertices whose exact distances may be wanted.
    Done(Shortlist),
    Suspended(Box<Progress>),
    /// A shelf that an earlier slice used has gone, or its replica has lost its lease.
    Invalidated,
}

/// The walk has done a slice's worth of work.
struct OutOfSlice;

/// Searches all that this server holds, or goes on from `progress`, for about `slice_edges` of work.
///
/// Replicas change between two slices. A vertex in the beam may then have been dropped, and its slot
/// even reused. So the beam only guides the walk: a vertex's state, record and epoch are all read
/// together, in the slice that puts it in the results.
pub(crate) fn walk(
    baton: &mut Baton,
    point: &[f32],
    collection: &Collection,
    scratch: &mut Scratch,
    progress: Option<Progress>,
    slice_edges: usize,
    now: Moment,
) -> Walked {
    let layout = &collection.layout;
    let scoring = baton.scoring(layout);
    let replicas = Replicas::leased(collection, now);
    let index_of = |partition| replicas.get(partition);
    if progress.is_none() {
        scratch.clear();
    }
    let Some(terrain) = Terrain::new(layout, &index_of, scoring, point, scratch) else {
        return Walked::Invalidated;
    };
    let mut walk = Walk::resume(baton, terrain, progress, slice_edges);

    walk.visit_homes(layout, point, scoring);
    if let Err(OutOfSlice) = walk.explore(layout, &replicas) {
        let Walk { beam, leads, twins, shortlist, scoured, .. } = walk;
        return Walked::Suspended(Box::new(Progress { beam, leads, twins, shortlist, scoured }));
    }

    if walk.beam.unfamiliar().is_some() {
        walk.baton.distrust_calibration();
    }

    match walk.baton.purpose {
        Purpose::Hits => walk.shortlist_beam(&layout.space),
        Purpose::Wiring => walk.gather_neighbours(point),
    }
    walk.pack();
    Walked::Done(walk.shortlist)
}

struct Walk<'a> {
    baton: &'a mut Baton,
    terrain: Terrain<'a>,
    beam: Beam,
    ignored: Option<Vertex>,
    /// The far ends of the edges being followed, with the scores of their near ends.
    edges: Vec<(Vertex, f32)>,
    /// Those that have been found to lead elsewhere.
    leads: Vec<(Vertex, f32)>,
    /// Those that are here and new, on their way from memory.
    codes: Vec<(usize, &'a [u8])>,
    scores: Vec<f32>,
    /// The vertices that may be the query itself. They are on the shortlist already.
    twins: Vec<Vertex>,
    shortlist: Shortlist,
    /// The last cell that [`Self::scour`] has scanned.
    scoured: Option<(PartitionId, CellId)>,
    /// The work that is left in this slice, in edges.
    slice_edges: usize,
}

impl<'a> Walk<'a> {
    fn resume(
        baton: &'a mut Baton,
        mut terrain: Terrain<'a>,
        progress: Option<Progress>,
        slice_edges: usize,
    ) -> Self {
        let Progress { beam, leads, twins, shortlist, scoured } =
            progress.unwrap_or_else(|| Progress {
                beam: Beam::new(baton.k, baton.width, baton.beam.iter().map(|old| old.score)),
                leads: Vec::with_capacity(1024),
                twins: Vec::new(),
                shortlist: Shortlist::default(),
                scoured: None,
            });
        Self {
            ignored: baton.ignore.and_then(|address| terrain.find(address)),
            edges: Vec::with_capacity(512),
            codes: Vec::with_capacity(512),
            scores: Vec::with_capacity(512),
            baton,
            terrain,
            beam,
            leads,
            twins,
            shortlist,
            scoured,
            slice_edges,
        }
    }

    /// Fills the beam and expands all of it. Every step uses up its own input, so a later slice
    /// starts again from the top, and passes quickly over what has been done.
    fn explore(&mut self, layout: &Layout, replicas: &Replicas) -> Result<(), OutOfSlice> {
        self.follow_leads()?;
        self.sow_seeds();
        self.drain()?;
        if layout.former.is_some() && self.beam.unfamiliar().is_some() {
            self.gather_movers(replicas)?;
        }
        if !self.beam.is_full() {
            self.scour(replicas)?;
        }
        Ok(())
    }

    /// Call this after a piece of work and not before, so that every slice makes progress.
    fn check_slice(&self) -> Result<(), OutOfSlice> {
        if self.slice_edges == 0 { Err(OutOfSlice) } else { Ok(()) }
    }

    /// Looks in those of the query's homes whose turn it is, if they are here. Shortlists the
    /// vertices that may be the query itself at once, since they may have moved by a later slice.
    ///
    /// A replica that has reached a later generation than the baton may have sent the vector to a
    /// home that the baton does not know of. Only a server that knows that generation can go on.
    fn visit_homes(&mut self, layout: &Layout, point: &[f32], scoring: Scoring) {
        let mut twins = Vec::new();
        while let Some(&home) = self.baton.homes.first()
            && let Some(reached) = self.terrain.generation_of(home)
            && reached <= layout.stage.generation
        {
            if reached > self.baton.generation {
                self.baton.renew_homes(layout, point);
                twins.clear();
                continue;
            }
            self.baton.homes.remove(0);
            if self.baton.purpose == Purpose::Hits && scoring != Scoring::Dot {
                self.find_twins(home, point, &mut twins);
            }
        }
        for twin in twins {
            let record = record_of(&self.terrain, twin);
            self.shortlist.add(self.baton, &layout.space, f32::NEG_INFINITY, 0.0, record);
            self.twins.push(twin);
        }
    }

    /// A vertex's fingerprint gives it away whatever the state of its edges and however coarse its code.
    fn find_twins(&mut self, home: CellId, point: &[f32], twins: &mut Vec<Vertex>) {
        let wanted = fingerprint(point);
        for shelf in self.terrain.shelves(home) {
            for index in shelf.with_fingerprint(wanted) {
                let site = self.terrain.open(shelf);
                let (scorer, code) = (self.terrain.scorer(site), shelf.code(index));
                let score = scorer.score(code);
                // One vertex in 65,536 shares the fingerprint by chance, and is not worth a read.
                let slack = 0.1 * scorer.anchor_score() + 8.0 * scorer.sigma(code, score);
                let vertex = Vertex::new(site, index);
                if score <= slack && Some(vertex) != self.ignored {
                    twins.push(vertex);
                }
                if twins.len() >= 2 * self.baton.k + 16 {
                    return;
                }
            }
        }
    }

    /// Scores the vertices that earlier holders saw edges to.
    fn follow_leads(&mut self) -> Result<(), OutOfSlice> {
        while !self.baton.leads.is_empty() {
            let batch = self.baton.leads.len().min(self.slice_edges);
            for Lead { address, parent_score } in self.baton.leads.drain(..batch) {
                self.edges.push((self.terrain.mention(address), parent_score));
            }
            self.terrain.look_up();
            for position in 0..self.edges.len() {
                let (vertex, _) = self.edges[position];
                if self.terrain.is_here(vertex) {
                    self.mark_drained(self.terrain.site(vertex).partition);
                }
            }
            self.follow_edges();
            self.check_slice()?;
        }
        Ok(())
    }

    /// Takes up those of the query's nearest cells that are here. The nearest is scanned, so a
    /// search needs no entry point. In the rest only the fresh vertices are, which no edge leads to.
    fn sow_seeds(&mut self) {
        let mut seeds = std::mem::take(&mut self.baton.seeds);
        for seed in &seeds {
            self.terrain.mention(Address { cell: seed.cell, slot: 0 });
        }
        self.terrain.look_up();
        let mut needs_a_start = self.beam.live().iter().all(|candidate| candidate.expanded);
        seeds.retain(|seed| {
            let Some(partition) = self.terrain.partition_here(seed.cell) else { return true };
            let is_near =
                || self.terrain.is_mostly_within(seed.cell, self.kth_score(), self.baton.nearest);
            if std::mem::take(&mut needs_a_start) || seed.is_close || is_near() {
                self.mark_drained(partition);
                self.scan(seed.cell);
            }
            self.reach_fresh(seed.cell);
            false
        });
        self.baton.seeds = seeds;
        self.follow_edges();
    }

    fn scan(&mut self, cell: CellId) {
        let shelves = self.terrain.shelves(cell);
        let slots: usize = shelves.iter().map(|shelf| shelf.slots()).sum();
        for shelf in shelves {
            let site = self.terrain.open(shelf);
            let share = (shelf.slots() * SCAN_SLOTS).div_ceil(slots.max(SCAN_SLOTS));
            let scores = shelf.scan(self.terrain.scorer(site), share);

            // The best go first, and the bound that they set spares most of the rest.
            let cut = likely_cut(&scores, self.beam.width().least).min(self.beam.bound());
            self.admit_below(cut, site, &scores);
            if cut < self.beam.bound() {
                self.admit_below(self.beam.bound(), site, &scores);
            }
            self.terrain.see_first(site, share);
            self.slice_edges = self.slice_edges.saturating_sub(share.div_ceil(SLOTS_PER_EDGE));
        }
    }

    /// Admits those of a site's first vertices, which have these scores, that are new and below `cut`.
    fn admit_below(&mut self, cut: f32, site: usize, scores: &[f32]) {
        for (first, run) in (0..).step_by(32).zip(scores.chunks(32)) {
            let mut below = 0u32;
            for (at, &score) in run.iter().enumerate() {
                below |= u32::from(score < cut) << at;
            }
            while below != 0 {
                let index = first + below.trailing_zeros() as usize;
                below &= below - 1;
                if self.terrain.see(Vertex::new(site, index)) {
                    self.admit(Vertex::new(site, index), scores[index]);
                }
            }
        }
        self.settle();
    }

    /// Expands candidates, best first, until every local one in the beam has been.
    fn drain(&mut self) -> Result<(), OutOfSlice> {
        let mut stride = Vec::with_capacity(STRIDE);
        loop {
            stride.extend(std::iter::from_fn(|| self.beam.take_next()).take(STRIDE));
            if stride.is_empty() {
                return Ok(());
            }
            for &(vertex, _) in &stride {
                self.terrain.site(vertex).shelf.prefetch_edges(vertex.index());
            }
            for &(vertex, _) in &stride {
                let shelf = self.terrain.site(vertex).shelf;
                let palette = shelf.palette();
                shelf
                    .edges(vertex.index())
                    .iter()
                    .for_each(|edge| prefetch(&palette[edge.entry()]));
            }
            stride.drain(..).for_each(|(vertex, score)| self.expand(vertex, score));
            self.follow_edges();
            if self.baton.findings.trace.steps >= MAX_STEPS {
                self.baton.findings.partial = true;
                return Ok(());
            }
            self.check_slice()?;
        }
    }

    fn expand(&mut self, vertex: Vertex, score: f32) {
        self.mark_drained(self.terrain.site(vertex).partition);
        self.baton.findings.trace.steps += 1;
        self.terrain.mention_neighbours(vertex, score, &mut self.edges);
    }

    /// Scores the far ends that are here and new. Those that are elsewhere become leads. Every load
    /// is asked for before the first is waited for.
    fn follow_edges(&mut self) {
        self.slice_edges = self.slice_edges.saturating_sub(self.edges.len());
        let Self { terrain, edges, leads, codes, scores, .. } = self;
        terrain.look_up();
        terrain.sort_out(edges, leads);
        codes.clear();
        codes.extend(edges.iter().map(|&(vertex, _)| {
            let code = terrain.site(vertex).shelf.code(vertex.index());
            prefetch(code);
            (vertex.site(), code)
        }));
        terrain.prepare();
        Scorer::score_each(terrain.scorers(), codes, scores);

        let mut scored = std::mem::take(edges);
        let (bound, mut kept) = (self.beam.bound(), 0);
        let all = &mut scored[..];
        for (position, &score) in scores.iter().enumerate() {
            all[kept] = (all[position].0, score);
            kept += usize::from(score < bound);
        }
        scored.truncate(kept);
        scored.drain(..).for_each(|(vertex, score)| self.admit(vertex, score));
        self.settle();
        self.edges = scored;
    }

    /// While a collection changes its cells, much of a small one can be fresh in cells that are no
    /// search's seeds yet. Wiring's backlog is bounded, and so is this.
    fn gather_movers(&mut self, replicas: &Replicas) -> Result<(), OutOfSlice> {
        for partition in replicas.partitions() {
            let graph = &replicas.get(partition).expect("a leased replica").graph;
            if graph.counts().fresh > 0 {
                for cell in graph.cells() {
                    self.reach_fresh(cell);
                }
            }
        }
        self.follow_edges();
        self.drain()
    }

    fn reach_fresh(&mut self, cell: CellId) {
        for shelf in self.terrain.shelves(cell) {
            for index in shelf.fresh() {
                let site = self.terrain.open(shelf);
                self.edges.push((Vertex::new(site, index), 0.0));
            }
        }
    }

    /// A beam that is not full has run out of edges, in a collection that is tiny or nearly all
    /// deleted. Scanning cell after cell then finds what there is.
    fn scour(&mut self, replicas: &Replicas) -> Result<(), OutOfSlice> {
        for partition in replicas.partitions() {
            self.mark_drained(partition);
            let cells = replicas.get(partition).expect("a leased replica").graph.cells();
            for cell in cells {
                if !self.beam.is_full() && self.scoured < Some((partition, cell)) {
                    self.scoured = Some((partition, cell));
                    self.scan(cell);
                    self.check_slice()?;
                }
            }
        }
        self.drain()
    }

    #[inline]
    fn admit(&mut self, vertex: Vertex, score: f32) {
        let shelf = self.terrain.site(vertex).shelf;
        let state = shelf.state(vertex.index());
        if state == State::Free || Some(vertex) == self.ignored || self.is_carried(vertex, score) {
            return;
        }
        if state.is_live() {
            self.beam.insert(vertex, score);
        } else {
            self.beam.insert_tombstone(vertex, score);
        }
    }

    fn settle(&mut self) {
        self.beam.settle(|vertex, score| self.terrain.sigma(vertex, score));
    }

    /// Whether an earlier holder, with a replica of the same partition, has had this vertex.
    /// Replicas hold the same codes, so it gave the vertex the very same score.
    fn is_carried(&self, vertex: Vertex, score: f32) -> bool {
        let carried = &self.baton.beam;
        let equals = carried[carried.partition_point(|other| other.score < score)..].iter();
        let mut equals = equals.take_while(|other| other.score == score);
        equals.any(|other| other.address == self.terrain.address(vertex))
    }

    #[inline]
    fn mark_drained(&mut self, partition: PartitionId) {
        if !self.baton.drained.contains(&partition) {
            self.baton.drained.push(partition);
        }
    }

    /// Finds the records now, under the same locks as the walk, so that the answer reflects one
    /// state of each replica however long the reads take.
    fn shortlist_beam(&mut self, space: &Space) {
        // The lowest estimates are those that err the most on the low side.
        let kth = self.kth_score() + self.beam.unfamiliar().map_or(0.0, |rule| 2.0 * rule.sigma);
        for (rank, candidate) in still_live(&self.beam, &self.terrain).enumerate() {
            let Origin::Here(vertex) = candidate.origin else { continue };
            let sigma = self.terrain.sigma(vertex, candidate.score);
            if Shortlist::may_want(self.baton, rank, candidate.score, sigma, kth)
                && !self.twins.contains(&vertex)
            {
                let record = record_of(&self.terrain, vertex);
                self.shortlist.add(self.baton, space, candidate.score, sigma, record);
            }
        }
    }

    /// The score of the last result, or of the tenth if fewer are wanted.
    fn kth_score(&self) -> f32 {
        self.beam.live().get(self.baton.k.max(10) - 1).map_or(f32::INFINITY, |kth| kth.score)
    }

    /// Keeps the decoded points of the best `k` vertices, wherever they were found.
    fn gather_neighbours(&mut self, point: &[f32]) {
        let mut nearby = Nearby::with_capacity(self.baton.k, point.len());
        let mut decoded = vec![0.0; point.len()];
        for candidate in still_live(&self.beam, &self.terrain).take(self.baton.k) {
            let address = self.address(candidate);
            match candidate.origin {
                Origin::Here(vertex) => {
                    let site = self.terrain.site(vertex);
                    decode(site.shelf.code(vertex.index()), site.shelf.anchor(), &mut decoded);
                    nearby.push(address, site.index.graph.epoch, &decoded, point);
                }
                Origin::Carried(_) => {
                    nearby.carry(address, &self.baton.findings.neighbours, point.len());
                }
            }
        }
        self.baton.findings.neighbours = nearby;
    }

    /// Puts the beam back into the baton.
    fn pack(&mut self) {
        let scored = |candidate: &Candidate| Scored {
            address: self.address(candidate),
            score: candidate.score,
        };
        self.baton.beam = self.beam.live().iter().map(scored).collect();
        // A lead from a vertex that has fallen off the beam no longer matters.
        let worst = self.beam.live().last().map_or(f32::INFINITY, |last| last.score);
        let leads = self.leads.iter().filter(|&&(_, parent_score)| parent_score <= worst);
        let lead =
            |&(vertex, parent_score)| Lead { address: self.terrain.address(vertex), parent_score };
        self.baton.leads.reserve(self.leads.len());
        self.baton.leads.extend(leads.map(lead));
        self.baton.width = self.beam.width();
    }

    fn address(&self, candidate: &Candidate) -> Address {
        match candidate.origin {
            Origin::Here(vertex) => self.terrain.address(vertex),
            Origin::Carried(position) => self.baton.beam[position as usize].address,
        }
    }
}

/// The beam's candidates, less those that were dropped after an earlier slice had admitted them.
/// They stay in the beam, so that a search that they leave short of hits notices and begins again.
fn still_live<'b>(beam: &'b Beam, terrain: &Terrain) -> impl Iterator<Item = &'b Candidate> {
    beam.live().iter().filter(|candidate| match candidate.origin {
        Origin::Here(vertex) => terrain.site(vertex).shelf.state(vertex.index()).is_live(),
        Origin::Carried(_) => true,
    })
}

fn record_of<'a>(terrain: &Terrain<'a>, vertex: Vertex) -> (PartitionId, Located<'a>) {
    let site = terrain.site(vertex);
    let place = site.shelf.place(vertex.index());
    (site.partition, site.index.records.locate(place).expect("a live vertex has a record"))
}

/// A score that at least `count` of `scores` are below, ties apart, and not many more.
///
/// The scores are dealt into groups, and only the lowest of each is looked at again.
fn likely_cut(scores: &[f32], count: usize) -> f32 {
    let Some((first, rest)) = scores.split_at_checked(2 * count) else { return f32::INFINITY };
    let mut lowest = first.to_vec();
    for run in rest.chunks(lowest.len()) {
        for (lowest, &score) in lowest.iter_mut().zip(run) {
            *lowest = if score < *lowest { score } else { *lowest };
        }
    }
    *lowest.select_nth_unstable_by(count, f32::total_cmp).1
}
