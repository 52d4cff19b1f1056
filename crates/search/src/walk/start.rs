//! The start of a holder's walk: the vertices that it can reach without following an edge of its own.
//! The graph has no entry point. A search enters it wherever the router and earlier holders point.

use trellis_types::{Address, CellId};
use trellis_vector::{Scoring, fingerprint};

use super::{OutOfSlice, Walk};
use crate::baton::{Lead, Purpose};
use crate::stopping::{NearShelf, PROBES, Probes};
use crate::terrain::{Replicas, Vertex};

/// A cell that must be scanned is scanned up to this many live vertices. The rest of its shelves are only if
/// they turn out to be promising.
const FIRST_SCAN_VERTICES: usize = 16_384;
/// Fresh vertices outside the query's nearest cells are overlooked while they are fewer than one in
/// this many of their partition.
const FRESH_OVERLOOKED: usize = 200;

impl Walk<'_> {
    pub(super) fn start(&mut self, replicas: &Replicas) -> Result<(), OutOfSlice> {
        self.visit_homes();
        self.follow_leads()?;
        if !self.progress.has_begun {
            if self.baton.purpose == Purpose::Hits {
                self.reach_backlog(replicas);
                self.reach_long_vectors();
            }
            self.take_up_seeds();
            self.progress.has_begun = true;
        }
        Ok(())
    }

    /// Looks in those of the query's homes whose turn it is, if they are here. Shortlists the
    /// vertices that may be the query itself at once, since they may have moved by a later slice.
    ///
    /// A replica that has reached a later generation than the baton may have sent the vector to a
    /// home that the baton does not know of. Only a server that knows that generation can go on.
    fn visit_homes(&mut self) {
        let (layout, point) = (self.terrain.layout(), self.terrain.point());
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
            if self.baton.purpose == Purpose::Hits && self.terrain.scoring() != Scoring::Dot {
                self.find_twins(home, point, &mut twins);
            }
        }
        for twin in twins {
            let record = self.terrain.record(twin);
            self.progress.shortlist.add(self.baton, &layout.space, f32::NEG_INFINITY, 0.0, record);
            self.progress.twins.push(twin);
        }
    }

    /// A vertex's fingerprint gives it away whatever the state of its edges and however coarse its code.
    fn find_twins(&mut self, home: CellId, point: &[f32], twins: &mut Vec<Vertex>) {
        let wanted = fingerprint(point);
        for shelf in self.terrain.shelves(home) {
            for index in shelf.with_fingerprint(wanted) {
                let vertex = Vertex::new(self.terrain.open(shelf), index);
                let (scorer, code) = (self.terrain.scorer(vertex), shelf.code(index));
                let score = scorer.score(code);
                // One vertex in 65,536 shares the fingerprint by chance, and is not worth a read.
                let slack = 0.1 * scorer.anchor_score() + 8.0 * scorer.sigma(code, score);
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

    /// Takes up those of the query's nearest cells that are here and new. The close ones are scanned,
    /// and so is the nearest if the walk has nowhere else to begin. Of the rest, the probes and the
    /// fresh vertices are scored. No edge leads to a fresh vertex, and few from one cluster into the
    /// next, although all of that may be nearer than anything that the walk has found.
    pub(super) fn take_up_seeds(&mut self) {
        let (mut seeds, known) = (std::mem::take(&mut self.baton.seeds), self.progress.near.len());
        for seed in seeds.iter().filter(|seed| seed.live.is_none()) {
            self.terrain.mention(Address { cell: seed.cell, slot: 0 });
        }
        self.terrain.look_up();
        let mut needs_a_start = !self.progress.has_begun
            && self.progress.beam.live().iter().all(|candidate| candidate.expanded);
        for seed in seeds.iter_mut().filter(|seed| seed.live.is_none()) {
            let Some(partition) = self.terrain.partition_here(seed.cell) else { continue };
            let is_scanned = std::mem::take(&mut needs_a_start) || seed.is_close;
            if is_scanned {
                self.mark_drained(partition);
                self.list_for_scanning(seed.cell);
            }
            let mut total = 0;
            for shelf in self.terrain.shelves(seed.cell) {
                let (site, live) = (self.terrain.open(shelf), shelf.counts().live() as u32);
                self.progress.near.push(NearShelf { site, score: seed.score, live, probes: None });
                total += live;
                let probed = probed(shelf.slots()).into_iter().filter(|_| !is_scanned && live > 0);
                let indexes = probed.chain(shelf.fresh());
                self.edges.extend(indexes.map(|index| (Vertex::new(site, index), 0.0)));
            }
            seed.live = Some(total);
        }
        self.baton.seeds = seeds;
        // The nearest shelf goes first, because the bound that it sets keeps most of the rest out.
        self.progress.to_scan.reverse();
        if let Some(site) = self.progress.to_scan.pop() {
            self.scan(site);
        }
        self.follow_edges();

        self.note_probes(known);
    }

    /// Keeps the scores of the probes of the near shelves from this position on, for the stopping rule.
    fn note_probes(&mut self, first: usize) {
        let Self { terrain, progress, edges, scores, .. } = self;
        let mut shelves = Vec::from_iter(progress.near[first..].iter_mut().filter(|s| s.live > 0));
        for &&mut NearShelf { site, .. } in &shelves {
            edges.extend(probed(terrain.slots(site)).map(|at| (Vertex::new(site, at), 0.0)));
        }
        terrain.score_each(edges, scores);
        edges.clear();
        for (shelf, &scores) in shelves.iter_mut().zip(scores.as_chunks().0) {
            shelf.probes = Some(scores);
        }
        progress.probes = Probes::of(&progress.near);
    }

    pub(super) fn list_for_scanning(&mut self, cell: CellId) {
        let mut live = 0;
        for shelf in self.terrain.shelves(cell) {
            if live < FIRST_SCAN_VERTICES || self.baton.is_trial {
                self.progress.to_scan.push(self.terrain.open(shelf));
                live += shelf.counts().live();
            }
        }
    }

    /// Reaches all fresh vertices of the partitions in which they are too many to overlook, as while
    /// a small collection is loaded or changes its cells. Wiring's backlog is bounded, and so is this.
    fn reach_backlog(&mut self, replicas: &Replicas) {
        for partition in replicas.partitions().filter(|found| !self.baton.drained.contains(found)) {
            let graph = &replicas.get(partition).expect("a leased replica").graph;
            if graph.counts().fresh * FRESH_OVERLOOKED <= graph.counts().live() {
                continue;
            }
            for shelf in graph.all_shelves().filter(|shelf| shelf.counts().fresh > 0) {
                // The replica may have cells of a generation that this server has yet to load.
                let Some(first) = self.terrain.find(shelf.id().address(0)) else { continue };
                let site = first.site();
                self.edges.extend(shelf.fresh().map(|index| (Vertex::new(site, index), 0.0)));
            }
        }
    }

    fn reach_long_vectors(&mut self) {
        self.baton.long.retain(|long| {
            let is_here = self.terrain.partition_here(long.address.cell).is_some();
            if is_here {
                self.edges.push((self.terrain.mention(long.address), 0.0));
            }
            !is_here
        });
    }
}

/// The indexes of a shelf's probes.
fn probed(slots: usize) -> [usize; PROBES] {
    std::array::from_fn(|nth| nth * slots / PROBES)
}
