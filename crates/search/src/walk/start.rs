//! The start of a holder's walk: the vertices that it can reach without following an edge of its own.
//! The graph has no entry point. A search enters it wherever the router and earlier holders point.

use trellis_types::{Address, CellId};
use trellis_vector::{Scoring, fingerprint};

use super::{OutOfSlice, Walk};
use crate::baton::{Purpose, RemoteCandidate};
use crate::local_graph::{LockedReplicas, WalkVertex};
use crate::stopping::{NearSlab, PROBES, Probes};

/// A cell that must be scanned is scanned up to this many live vertices. The rest of its slabs are
/// only if they turn out to be promising.
const FIRST_SCAN_VERTICES: usize = 16_384;
/// Fresh vertices outside the query's nearest cells are overlooked while they are fewer than one in
/// this many of their partition.
const FRESH_OVERLOOKED: usize = 200;

impl Walk<'_> {
    pub(super) fn start(&mut self, replicas: &LockedReplicas) -> Result<(), OutOfSlice> {
        self.visit_homes();
        self.follow_remote_candidates()?;
        if !self.progress.has_begun {
            if self.baton.purpose == Purpose::Hits {
                self.reach_backlog(replicas);
                self.reach_long_vectors();
            }
            self.take_up_near_cells();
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
        let (layout, point) = (self.local_graph.layout(), self.local_graph.point());
        let mut duplicates = Vec::new();
        while let Some(&home) = self.baton.homes.first()
            && let Some(reached) = self.local_graph.generation_of(home)
            && reached <= layout.stage.generation
        {
            if reached > self.baton.generation {
                self.baton.renew_homes(layout, point);
                duplicates.clear();
                continue;
            }
            self.baton.homes.remove(0);
            if self.baton.purpose == Purpose::Hits && self.local_graph.scoring() != Scoring::Dot {
                self.find_duplicates(home, point, &mut duplicates);
            }
        }
        for duplicate in duplicates {
            let record = self.local_graph.record(duplicate);
            self.progress.shortlist.add(self.baton, &layout.space, f32::NEG_INFINITY, 0.0, record);
            self.progress.duplicates.push(duplicate);
        }
    }

    /// A vertex's fingerprint gives it away whatever the state of its edges and however coarse its code.
    fn find_duplicates(&mut self, home: CellId, point: &[f32], duplicates: &mut Vec<WalkVertex>) {
        let wanted = fingerprint(point);
        for slab in self.local_graph.slabs(home) {
            for index in slab.with_fingerprint(wanted) {
                let vertex = WalkVertex::new(self.local_graph.open(slab), index);
                let (scorer, code) = (self.local_graph.scorer(vertex), slab.code(index));
                let score = scorer.score(code);
                // One vertex in 65,536 shares the fingerprint by chance, and is not worth a read.
                let slack = 0.1 * scorer.anchor_score() + 8.0 * scorer.sigma(code, score);
                if score <= slack && Some(vertex) != self.ignored {
                    duplicates.push(vertex);
                }
                if duplicates.len() >= 2 * self.baton.k + 16 {
                    return;
                }
            }
        }
    }

    /// Scores the vertices that earlier holders saw edges to.
    fn follow_remote_candidates(&mut self) -> Result<(), OutOfSlice> {
        while !self.baton.remote_candidates.is_empty() {
            let batch = self.baton.remote_candidates.len().min(self.slice_edges);
            for RemoteCandidate { address, parent_score } in
                self.baton.remote_candidates.drain(..batch)
            {
                self.edges.push((self.local_graph.mention(address), parent_score));
            }
            self.local_graph.look_up();
            for position in 0..self.edges.len() {
                let (vertex, _) = self.edges[position];
                if self.local_graph.is_here(vertex) {
                    self.mark_searched(self.local_graph.local_slab(vertex).partition);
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
    pub(super) fn take_up_near_cells(&mut self) {
        let (mut near_cells, known) =
            (std::mem::take(&mut self.baton.near_cells), self.progress.near.len());
        for near_cell in near_cells.iter().filter(|near_cell| near_cell.live.is_none()) {
            self.local_graph.mention(Address { cell: near_cell.cell, slot: 0 });
        }
        self.local_graph.look_up();
        let mut needs_a_start = !self.progress.has_begun
            && self.progress.beam.live().iter().all(|candidate| candidate.expanded);
        for near_cell in near_cells.iter_mut().filter(|near_cell| near_cell.live.is_none()) {
            let Some(partition) = self.local_graph.partition_here(near_cell.cell) else { continue };
            let is_scanned = std::mem::take(&mut needs_a_start) || near_cell.is_close;
            if is_scanned {
                self.mark_searched(partition);
                self.list_for_scanning(near_cell.cell);
            }
            let mut total = 0;
            for slab in self.local_graph.slabs(near_cell.cell) {
                let (local_slab, live) = (self.local_graph.open(slab), slab.counts().live() as u32);
                self.progress.near.push(NearSlab {
                    local_slab,
                    score: near_cell.score,
                    live,
                    probes: None,
                });
                total += live;
                let probed = probed(slab.slots()).into_iter().filter(|_| !is_scanned && live > 0);
                let indexes = probed.chain(slab.fresh());
                self.edges.extend(indexes.map(|index| (WalkVertex::new(local_slab, index), 0.0)));
            }
            near_cell.live = Some(total);
        }
        self.baton.near_cells = near_cells;
        // The nearest slab goes first, because the bound that it sets keeps most of the rest out.
        self.progress.to_scan.reverse();
        if let Some(local_slab) = self.progress.to_scan.pop() {
            self.scan(local_slab);
        }
        self.follow_edges();

        self.note_probes(known);
    }

    /// Keeps the scores of the probes of the near slabs from this position on, for the stopping
    /// rule.
    fn note_probes(&mut self, first: usize) {
        let Self { local_graph, progress, edges, scores, .. } = self;
        let mut slabs = Vec::from_iter(progress.near[first..].iter_mut().filter(|s| s.live > 0));
        for &&mut NearSlab { local_slab, .. } in &slabs {
            edges.extend(
                probed(local_graph.slots(local_slab))
                    .map(|at| (WalkVertex::new(local_slab, at), 0.0)),
            );
        }
        local_graph.score_each(edges, scores);
        edges.clear();
        for (slab, &scores) in slabs.iter_mut().zip(scores.as_chunks().0) {
            slab.probes = Some(scores);
        }
        progress.probes = Probes::of(&progress.near);
    }

    pub(super) fn list_for_scanning(&mut self, cell: CellId) {
        let mut live = 0;
        for slab in self.local_graph.slabs(cell) {
            if live < FIRST_SCAN_VERTICES || self.baton.is_shadow {
                self.progress.to_scan.push(self.local_graph.open(slab));
                live += slab.counts().live();
            }
        }
    }

    /// Reaches all fresh vertices of the partitions in which they are too many to overlook, as while
    /// a small collection is loaded or changes its cells. Linking's backlog is bounded, and so is
    /// this.
    fn reach_backlog(&mut self, replicas: &LockedReplicas) {
        for partition in replicas.partitions().filter(|found| !self.baton.searched.contains(found))
        {
            let graph = &replicas.get(partition).expect("a leased replica").graph;
            if graph.counts().fresh * FRESH_OVERLOOKED <= graph.counts().live() {
                continue;
            }
            for slab in graph.all_slabs().filter(|slab| slab.counts().fresh > 0) {
                // The replica may have cells of a generation that this server has yet to load.
                let Some(first) = self.local_graph.find(slab.id().address(0)) else { continue };
                let local_slab = first.local_slab();
                self.edges
                    .extend(slab.fresh().map(|index| (WalkVertex::new(local_slab, index), 0.0)));
            }
        }
    }

    fn reach_long_vectors(&mut self) {
        self.baton.long.retain(|long| {
            let is_here = self.local_graph.partition_here(long.address.cell).is_some();
            if is_here {
                self.edges.push((self.local_graph.mention(long.address), 0.0));
            }
            !is_here
        });
    }
}

/// The indexes of a slab's probes.
fn probed(slots: usize) -> [usize; PROBES] {
    std::array::from_fn(|nth| nth * slots / PROBES)
}
