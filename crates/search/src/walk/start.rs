//! The start of a holder's walk: the vertices that it scores before it expands any. The graph has
//! no entry point. A walk begins at the cells that the router gives, and at earlier holders' remote
//! candidates.

use trellis_types::{Address, CellId};
use trellis_vector::{Scoring, fingerprint, squared_distance};

use super::{OutOfSlice, Walk};
use crate::baton::Purpose;
use crate::local_graph::{LockedReplicas, WalkVertex};
use crate::stopping::{NearSlab, SAMPLES_PER_SLAB, SampleScores};
use crate::walk::state::RemoteCandidate;

/// When a cell must be scanned, its slabs are scanned until they add up to this many live vertices.
/// Any further slabs wait for [`Walk::search_later_slabs`]. A walk for linking or with a fixed beam
/// scans them only if they turn out to be promising.
const FIRST_SCAN_VERTICES: usize = 16_384;
/// Fresh vertices outside the query's nearest cells are skipped, as long as at most one in this
/// many of their partition's vertices is fresh.
const FRESH_OVERLOOKED: usize = 200;
/// How many of its nearest cells are scanned in a partition with misplaced vectors.
const MISPLACED_CELLS: usize = 16;

impl Walk<'_> {
    pub(super) fn start(&mut self, replicas: &LockedReplicas) -> Result<(), OutOfSlice> {
        self.look_in_homes();
        self.follow_remote_candidates()?;
        if !self.progress.has_begun {
            if self.baton.query.purpose == Purpose::Hits {
                self.reach_fresh_vertices(replicas);
                self.reach_long_vectors();
            }
            self.scan_or_sample_near_cells();
            if self.baton.query.purpose == Purpose::Hits {
                self.look_for_misplaced(replicas);
            }
            self.progress.has_begun = true;
        }
        Ok(())
    }

    /// Checks the query's homes for the query's own vector, in order, for as long as the next home
    /// is on this server. Matches are shortlisted at once, because they may have moved by a later
    /// slice.
    ///
    /// A replica that has reached a later generation than the baton may have sent the vector to a
    /// home that the baton does not list. The homes are then worked out again, which only a server
    /// that has loaded that generation can do.
    fn look_in_homes(&mut self) {
        let (layout, point) = (self.local_graph.layout(), self.local_graph.point());
        let mut duplicates = Vec::new();
        while let Some(&home) = self.baton.progress.walk.homes.first()
            && let Some(reached) = self.local_graph.generation_of(home)
            && reached <= layout.version.generation
        {
            if reached > self.baton.progress.walk.generation {
                self.baton.renew_homes(layout, point);
                duplicates.clear();
                continue;
            }
            self.baton.progress.walk.homes.remove(0);
            // Under the dot product a vector need not be its own best match.
            if self.baton.query.purpose == Purpose::Hits
                && self.local_graph.scoring() != Scoring::Dot
            {
                self.find_duplicates(home, point, &mut duplicates);
            }
        }
        self.shortlist_duplicates(duplicates);
    }

    /// Looks through the revived partitions on this server whose vectors may not be in their homes,
    /// and notes those that are elsewhere. No router leads to such vectors, and maybe no edge either.
    /// So every cell is checked for the query's own vector, and the nearest are scanned.
    fn look_for_misplaced(&mut self, replicas: &LockedReplicas) {
        let (layout, point) = (self.local_graph.layout(), self.local_graph.point());
        let scoring = self.local_graph.scoring();
        for index in replicas.partitions().filter_map(|partition| replicas.get(partition)) {
            self.baton.note_misplaced(index, layout);
        }
        for partition in replicas.partitions() {
            let Some(is_done @ false) = self.baton.progress.walk.misplaced.get_mut(&partition)
            else {
                continue;
            };
            let index = replicas.get(partition).expect("a leased replica");
            // This server cannot look through the cells of a generation that it has not loaded.
            if index.generation > layout.version.generation {
                continue;
            }
            *is_done = true;
            self.mark_searched(partition);
            let mut cells = index.graph.cells();
            cells.retain(|&cell| {
                self.local_graph.slabs(cell).iter().any(|slab| slab.counts().live() > 0)
            });
            if scoring != Scoring::Dot {
                let mut duplicates = Vec::new();
                for &cell in &cells {
                    if !self.progress.has_more_duplicates {
                        self.find_duplicates(cell, point, &mut duplicates);
                    }
                }
                duplicates.retain(|duplicate| !self.progress.duplicates.contains(duplicate));
                self.shortlist_duplicates(duplicates);
            }
            let score = |cell| (scoring.score(point, layout.router.centroid(cell)), cell);
            let mut nearest = Vec::from_iter(cells.into_iter().map(score));
            nearest.sort_by(|a, b| a.0.total_cmp(&b.0));
            nearest.truncate(MISPLACED_CELLS);
            nearest.into_iter().rev().for_each(|(_, cell)| self.list_for_scanning(cell));
        }
    }

    pub(super) fn shortlist_duplicates(&mut self, duplicates: Vec<WalkVertex>) {
        let layout = self.local_graph.layout();
        for duplicate in duplicates {
            let record = self.local_graph.record(duplicate);
            self.progress.shortlist.add(self.baton, &layout.space, f32::NEG_INFINITY, 0.0, record);
            self.progress.duplicates.push(duplicate);
        }
    }

    /// Finds the vertices in `home` that may be the query itself. It compares fingerprints, which
    /// works whatever the state of a vertex's edges and however coarse its code is.
    fn find_duplicates(&mut self, home: CellId, point: &[f32], duplicates: &mut Vec<WalkVertex>) {
        let own = self.baton.own_point(self.local_graph.layout(), point);
        let (wanted, rounding) = (fingerprint(&own), squared_distance(&own, point));
        let blur = self.local_graph.blur();
        for slab in self.local_graph.slabs(home) {
            for index in slab.with_fingerprint(wanted) {
                let vertex = WalkVertex::new(self.local_graph.number_of(slab), index);
                let (scorer, code) = (self.local_graph.scorer(vertex), slab.code(index));
                let score = scorer.score(code);
                // One vertex in 65,536 shares the fingerprint by chance. Its code usually shows
                // that it is far away, which saves reading it. The query's own code would score
                // zero but for its error, so the slack is a generous bound on that error.
                let slack =
                    0.1 * scorer.anchor_score() + 8.0 * scorer.blurred_sigma(code, score, blur);
                if score <= slack + 2.0 * rounding && Some(vertex) != self.ignored {
                    duplicates.push(vertex);
                }
                if duplicates.len() >= 2 * self.baton.query.k + 16 {
                    self.progress.has_more_duplicates = true;
                    return;
                }
            }
        }
    }

    /// Scores the baton's remote candidates that are on this server. The others stay remote
    /// candidates.
    fn follow_remote_candidates(&mut self) -> Result<(), OutOfSlice> {
        while !self.baton.progress.walk.remote_candidates.is_empty() {
            let batch = self.baton.progress.walk.remote_candidates.len().min(self.slice_edges);
            for RemoteCandidate { address, parent_score } in
                self.baton.progress.walk.remote_candidates.drain(..batch)
            {
                self.edges.push((self.local_graph.mention(address), parent_score));
            }
            self.local_graph.look_up();
            for position in 0..self.edges.len() {
                let (vertex, _) = self.edges[position];
                // The slab itself may be missing: a revived partition can lack slabs to which other
                // partitions have edges, and no other replica of it has them either.
                let cell = self.local_graph.address(vertex).cell;
                if let Some(partition) = self.local_graph.partition_here(cell) {
                    self.mark_searched(partition);
                }
            }
            // A candidate does not say whose edge led to it. It was one of the searched partitions'.
            let graph = &self.local_graph;
            for &from in
                self.baton.progress.walk.searched.iter().filter(|&&from| graph.has_revoked(from))
            {
                self.edges.retain(|&(to, _)| !graph.is_revoked(from, to));
            }
            self.follow_edges();
            self.check_slice()?;
        }
        Ok(())
    }

    /// Scans or samples each near cell on this server, unless a holder has done so. Those marked
    /// `must_scan` are scanned, and so is the nearest if the beam has nothing to expand. In the
    /// others, only the samples and the fresh vertices are scored. Edges alone would miss such
    /// cells' vertices, however near: none leads to a fresh vertex, and few lead from one cluster
    /// into the next.
    pub(super) fn scan_or_sample_near_cells(&mut self) {
        let (mut near_cells, known) =
            (std::mem::take(&mut self.baton.progress.walk.near_cells), self.progress.near.len());
        for near_cell in near_cells.iter().filter(|near_cell| near_cell.live.is_none()) {
            self.local_graph.mention(Address { cell: near_cell.cell, slot: 0 });
        }
        self.local_graph.look_up();
        let mut needs_a_start = !self.progress.has_begun
            && self.progress.beam.live().iter().all(|candidate| candidate.expanded);
        for near_cell in near_cells.iter_mut().filter(|near_cell| near_cell.live.is_none()) {
            let Some(partition) = self.local_graph.partition_here(near_cell.cell) else { continue };
            let is_scanned = std::mem::take(&mut needs_a_start) || near_cell.must_scan;
            if is_scanned {
                self.mark_searched(partition);
                self.list_for_scanning(near_cell.cell);
            }
            let mut total = 0;
            for slab in self.local_graph.slabs(near_cell.cell) {
                let (slab_number, live) =
                    (self.local_graph.number_of(slab), slab.counts().live() as u32);
                self.progress.near.push(NearSlab {
                    slab_number,
                    score: near_cell.score,
                    live,
                    samples: None,
                });
                total += live;
                let sampled = sampled(slab.slots()).into_iter().filter(|_| !is_scanned && live > 0);
                let indexes = sampled.chain(slab.fresh());
                self.edges.extend(indexes.map(|index| (WalkVertex::new(slab_number, index), 0.0)));
            }
            near_cell.live = Some(total);
        }
        self.baton.progress.walk.near_cells = near_cells;
        // Scan the nearest slab first. It sets a tight bound on the beam, which spares the work of
        // admitting most later vertices.
        self.progress.to_scan.reverse();
        if let Some(slab_number) = self.progress.to_scan.pop() {
            self.scan(slab_number);
        }
        self.local_graph.look_up();
        self.score_unseen();
        self.note_samples(known);
    }

    /// Records the scores of the samples of `progress.near[first..]`, for the stopping rule.
    fn note_samples(&mut self, first: usize) {
        let Self { local_graph, progress, edges, scores, .. } = self;
        let mut slabs = Vec::from_iter(progress.near[first..].iter_mut().filter(|s| s.live > 0));
        for &&mut NearSlab { slab_number, .. } in &slabs {
            edges.extend(
                sampled(local_graph.slots(slab_number))
                    .map(|at| (WalkVertex::new(slab_number, at), 0.0)),
            );
        }
        local_graph.score_each(edges, scores);
        edges.clear();
        for (slab, &scores) in slabs.iter_mut().zip(scores.as_chunks().0) {
            slab.samples = Some(scores);
        }
        progress.samples = SampleScores::of(&progress.near);
    }

    pub(super) fn list_for_scanning(&mut self, cell: CellId) {
        let mut live = 0;
        for slab in self.local_graph.slabs(cell) {
            if live < FIRST_SCAN_VERTICES
                || self.baton.query.is_shadow
                || self.progress.scans_all.is_some()
            {
                self.progress.to_scan.push(self.local_graph.number_of(slab));
                live += slab.counts().live();
            } else if self.baton.query.purpose == Purpose::Hits
                && !self.baton.progress.walk.effort.is_fixed
            {
                self.progress.later_slabs.push(self.local_graph.number_of(slab));
            }
        }
    }

    /// Searches the slabs that [`Self::list_for_scanning`] has put off, and returns whether there
    /// were any. They were filled last, so the others say nothing about them, and samples would miss
    /// a small group. Only equal vectors that cannot improve the results are passed over.
    pub(super) fn search_later_slabs(&mut self) -> Result<bool, OutOfSlice> {
        if self.progress.later_slabs.is_empty() {
            return Ok(false);
        }
        let mut last_listed = self.last_listed_score();
        while let Some(slab_number) = self.progress.later_slabs.pop() {
            if !self.local_graph.is_scanned(slab_number)
                && !self.score_all_but_equals(slab_number, last_listed)
            {
                self.scan(slab_number);
                last_listed = self.last_listed_score();
            }
            self.check_slice()?;
        }
        Ok(true)
    }

    /// Queues for scoring all fresh vertices of each partition that has too many of them to skip.
    /// That happens while a small collection is loaded or changes its cells. The work is bounded,
    /// because the backlog of linking is.
    fn reach_fresh_vertices(&mut self, replicas: &LockedReplicas) {
        for partition in
            replicas.partitions().filter(|found| !self.baton.progress.walk.searched.contains(found))
        {
            let graph = &replicas.get(partition).expect("a leased replica").graph;
            if graph.counts().fresh * FRESH_OVERLOOKED <= graph.counts().live() {
                continue;
            }
            for slab in graph.all_slabs().filter(|slab| slab.counts().fresh > 0) {
                // The replica may have cells of a generation that this server has yet to load.
                let Some(first) = self.local_graph.find(slab.id().address(0)) else { continue };
                let slab_number = first.slab_number();
                self.edges
                    .extend(slab.fresh().map(|index| (WalkVertex::new(slab_number, index), 0.0)));
            }
        }
    }

    /// Queues for scoring the baton's long vectors that are on this server, and takes them off its
    /// list.
    fn reach_long_vectors(&mut self) {
        self.baton.progress.walk.long.retain(|long| {
            let is_here = self.local_graph.partition_here(long.address.cell).is_some();
            if is_here {
                self.edges.push((self.local_graph.mention(long.address), 0.0));
            }
            !is_here
        });
    }
}

/// The indexes of a slab's samples.
pub(super) fn sampled(slots: usize) -> [usize; SAMPLES_PER_SLAB] {
    std::array::from_fn(|nth| nth * slots / SAMPLES_PER_SLAB)
}
