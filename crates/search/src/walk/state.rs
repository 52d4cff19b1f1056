//! The part of a baton that walks keep: what they have found, and where they have yet to look.

use std::borrow::Cow;
use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use trellis_graph::SLAB_SLOTS;
use trellis_routing::{NearCell, RoutingLayout, SPREAD_NEAR_CELLS, add};
use trellis_store::VectorIndex;
use trellis_types::{Address, CellId, Moment, PartitionId};

use crate::baton::{Baton, Purpose};
use crate::effort::{Effort, FEWEST_JUDGED, MAX_BEAM};
use crate::request::Reason;
use crate::sifting::Sifting;
use crate::stopping::depth_for;
use crate::view::CollectionView;

/// The gain that is given to the partition of a query's second home. While cells are changing a
/// query has two homes, and the ranking of cells covers only the first. With this token gain, a
/// search that cannot begin anywhere names both partitions in its partial reply.
const SECOND_HOME_SHARE: f32 = 1e-3;
/// The most near cells that a search asks for. A shadow search has this many from the start.
pub(crate) const MOST_NEAR_CELLS: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WalkState {
    pub effort: Effort,
    /// The best live vertices so far, nearest first. Later holders do not expand them again. The
    /// baton needs no visited set, because a vertex that has fallen off the beam would only fall
    /// off again.
    pub beam: Vec<Scored>,
    /// The largest number of near duplicates that any one holder has kept out of the beam.
    pub copies: usize,
    /// The home cells that have yet to be checked for the query's own vector. The search is not
    /// complete without them. While cells are changing, the former home is checked before the new
    /// one. A reassigned vector is put in its new home before it leaves the old, so that order
    /// cannot miss it.
    pub homes: Vec<CellId>,
    /// The newest generation that `homes` allows for.
    pub generation: u32,
    /// The query's nearest cells, its homes first.
    pub near_cells: Vec<NearCell>,
    /// Whether the router has no more near cells to give.
    pub has_all_near_cells: bool,
    /// Under the dot product, the best-scoring of the collection's long vectors, in partitions of
    /// which no holder so far had a replica.
    pub long: Vec<Scored>,
    /// Under the dot product, the partitions, in order, of whose long vectors no holder so far
    /// had a leased list. The search is not complete without those vectors, so
    /// the baton goes to these partitions.
    pub unlisted: Vec<PartitionId>,
    /// Edges into partitions of which no holder so far had a replica.
    pub remote_candidates: Vec<RemoteCandidate>,
    /// For each partition that may still matter, the share of the results that it is expected to
    /// hold. Until the first walk these are only relative weights, from the router.
    pub gains: Vec<(PartitionId, f32)>,
    /// The partitions that count as searched: a holder has expanded a vertex there, scanned a cell
    /// that it had to, or followed a remote candidate into it. Merely having a replica on a
    /// holder's server is not enough.
    pub searched: Vec<PartitionId>,
    /// The partitions that a holder has scanned whole.
    pub scanned: Vec<PartitionId>,
    /// Present once a walk has found that codes cannot rank the results. No holder walks after that.
    pub sifting: Option<Sifting>,
    /// The revived partitions whose vectors may not be in their homes, each with whether a holder has
    /// looked through it. The search is not complete without them.
    pub misplaced: BTreeMap<PartitionId, bool>,
}

impl WalkState {
    /// Whether this could have come from another holder, in a search for `k` results.
    pub fn is_well_formed(&self, k: usize) -> bool {
        (k..=MAX_BEAM).contains(&self.effort.width)
            && self.beam.len() <= MAX_BEAM
            && !self.near_cells.is_empty()
            && self.sifting.as_ref().is_none_or(Sifting::is_well_formed)
    }
}

/// A vertex with the score that its code gave.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Scored {
    pub address: Address,
    pub score: f32,
}

/// A remote vertex. All that is known of it is the score of the vertex whose edge led to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RemoteCandidate {
    pub address: Address,
    pub parent_score: f32,
}

impl Baton {
    /// Decides where a new search begins.
    pub fn plan_walk(&mut self, effort: Effort, collection: &CollectionView) {
        self.progress.walk.effort = effort;
        self.rank_cells(&collection.layout);
        if self.query.purpose == Purpose::Linking {
            return;
        }
        self.progress.walk.unlisted = collection.needed_lists();
        if self.query.is_shadow {
            self.scan_all_near_cells(&collection.layout);
        }
    }

    /// Asks the router where to begin.
    fn rank_cells(&mut self, layout: &RoutingLayout) {
        let point = self.point(layout);
        let ranking = layout.rank_cells(self.scoring(layout), &point);
        self.progress.walk.near_cells = ranking.near_cells;
        self.progress.walk.gains = ranking.shares;
        let nearest = self.progress.walk.near_cells[0];
        let first = match self.own_point(layout, &point) {
            Cow::Owned(own) if own != point => self.first_home(layout, &point),
            _ => (nearest.cell, nearest.score),
        };
        self.set_homes(layout, first, layout.version.searched_generation(), &point);
        let others = self.progress.walk.homes.iter().filter(|&&home| home != nearest.cell);
        for partition in others.filter_map(|&home| layout.partition_of(home)) {
            add(&mut self.progress.walk.gains, partition, SECOND_HOME_SHARE);
        }
    }

    /// Adds all of the nearest cells to the search, and marks them to be scanned. Scanning does not
    /// depend on edges, so it finds what an ordinary walk would miss.
    pub fn scan_all_near_cells(&mut self, layout: &RoutingLayout) {
        let (scoring, point) = (self.scoring(layout), self.point(layout));
        // While cells are changing, vectors may be in the cells of either router. The new router is
        // used only once its generation is searched, because until then its partitions may not be
        // running.
        let is_searched = layout.version.searched_generation() == layout.version.generation;
        let latest = is_searched.then_some(&layout.router);
        for router in [layout.starting_router()].into_iter().chain(latest) {
            self.append_near_cells(router.nearest_widely(scoring, &point, MOST_NEAR_CELLS));
        }
        self.progress.walk.near_cells.iter_mut().for_each(|near_cell| near_cell.must_scan = true);
        self.progress.walk.has_all_near_cells = true;
    }

    /// Scores the long vectors of the unlisted partitions for which this server has a leased list. Only a
    /// visit does so, because a visit is abandoned if its machine turns out to have been paused.
    pub fn score_newly_listed(&mut self, collection: &CollectionView, now: Moment) {
        let unlisted = &mut self.progress.walk.unlisted;
        let listed = Vec::from_iter(unlisted.extract_if(.., |id| collection.is_listed(*id, now)));
        if listed.is_empty() || collection.long.is_empty() {
            return;
        }
        let partition_of = |cell| collection.layout.partition_of(cell);
        let is_new = |cell| partition_of(cell).is_some_and(|id| listed.binary_search(&id).is_ok());
        let point = self.point(&collection.layout);
        let scores = collection.long.iter().flat_map(|list| list.scores(&point));
        let new = scores.filter(|(address, _)| is_new(address.cell));
        self.progress.walk.long.extend(new.map(|(address, score)| Scored { address, score }));
        let kept = depth_for(self.judged());
        if self.progress.walk.long.len() > kept {
            self.progress
                .walk
                .long
                .select_nth_unstable_by(kept, |a, b| a.score.total_cmp(&b.score));
            self.progress.walk.long.truncate(kept);
        }
    }

    /// Notes the partitions that a replica knows to have misplaced vectors. Returns whether any is new.
    pub fn note_misplaced(&mut self, index: &VectorIndex, layout: &RoutingLayout) -> bool {
        let known = self.progress.walk.misplaced.len();
        for (&partition, &since) in &index.misplaced {
            if since <= self.progress.walk.generation && layout.is_written(partition) {
                self.progress.walk.misplaced.entry(partition).or_default();
            }
        }
        self.progress.walk.misplaced.len() > known
    }

    /// Works out the homes again, for the newest generation that this server has loaded.
    pub fn renew_homes(&mut self, layout: &RoutingLayout, point: &[f32]) {
        self.set_homes(layout, self.first_home(layout, point), layout.version.generation, point);
    }

    /// The home under the starting router, with its score.
    fn first_home(&self, layout: &RoutingLayout, point: &[f32]) -> (CellId, f32) {
        let (router, scoring) = (layout.starting_router(), self.scoring(layout));
        let (home, _) = router.nearest(scoring, &self.own_point(layout, point), 1)[0];
        (home, scoring.score(point, router.centroid(home)))
    }

    /// Sets the homes for `generation`, and moves them to the front of the near cells. `first` is
    /// the home under the starting router, with its score.
    fn set_homes(
        &mut self,
        layout: &RoutingLayout,
        first: (CellId, f32),
        generation: u32,
        point: &[f32],
    ) {
        let (own, scoring) = (self.own_point(layout, point), self.scoring(layout));
        let mut next = layout.next_near_cells(generation, scoring, &own, first.1);
        for near_cell in &mut next {
            near_cell.score = scoring.score(point, layout.router.centroid(near_cell.cell));
        }
        let second = next.first().map(|near_cell| (near_cell.cell, near_cell.score));
        let homes = [first].into_iter().chain(second.filter(|second| second.0 != first.0));
        self.progress.walk.homes = homes.clone().map(|(cell, _)| cell).collect();
        self.progress.walk.generation = generation;
        // The new router's near cells are added so that vectors which have just been reassigned,
        // and are fresh, are found. A linking search can skip those: each will find this vertex
        // when it is linked itself.
        for near_cell in next.into_iter().filter(|_| self.query.purpose == Purpose::Hits) {
            if self.progress.walk.near_cells.iter().all(|known| known.cell != near_cell.cell) {
                self.progress.walk.near_cells.push(near_cell);
            }
        }
        self.progress
            .walk
            .near_cells
            .retain(|near_cell| !self.progress.walk.homes.contains(&near_cell.cell));
        let near_cell = |(cell, score)| NearCell { cell, score, live: None, must_scan: true };
        self.progress.walk.near_cells.splice(..0, homes.map(near_cell));
    }

    /// Asks the router for more of the nearest cells. Returns false if it has no more to give.
    pub fn add_near_cells(&mut self, layout: &RoutingLayout, point: &[f32]) -> bool {
        if self.progress.walk.has_all_near_cells {
            return false;
        }
        let (scoring, wanted) = (self.scoring(layout), 3 * self.progress.walk.near_cells.len());
        let mut nearest = layout.nearest_cells(scoring, point, wanted);
        // The router's usual search looks in only a few groups of cells. When that comes up short,
        // or many cells are wanted, one last wide search gets them all.
        self.progress.walk.has_all_near_cells =
            nearest.len() < wanted || 2 * wanted > MOST_NEAR_CELLS;
        if self.progress.walk.has_all_near_cells {
            nearest = layout.starting_router().nearest_widely(scoring, point, MOST_NEAR_CELLS);
        }
        self.append_near_cells(nearest);
        true
    }

    fn append_near_cells(&mut self, cells: Vec<(CellId, f32)>) {
        let known: FxHashSet<CellId> =
            self.progress.walk.near_cells.iter().map(|near_cell| near_cell.cell).collect();
        let new = cells.into_iter().filter(|(cell, _)| !known.contains(cell));
        self.progress.walk.near_cells.extend(new.map(|(cell, score)| NearCell {
            cell,
            score,
            live: None,
            must_scan: false,
        }));
    }

    /// How much worse the sixteenth nearest centroid scores than the nearest.
    pub fn near_cell_spread(&self) -> f32 {
        (self.progress.walk.near_cells
            [self.progress.walk.near_cells.len().min(SPREAD_NEAR_CELLS) - 1]
            .score
            - self.home_score())
        .max(0.0)
    }

    /// The score of the nearest centroid.
    pub fn home_score(&self) -> f32 {
        self.progress
            .walk
            .near_cells
            .iter()
            .map(|near_cell| near_cell.score)
            .fold(f32::INFINITY, f32::min)
    }

    /// How many of the best vertices the stopping rule and the gain rule treat as the results.
    pub fn judged(&self) -> usize {
        match self.query.purpose {
            Purpose::Hits => self.query.k.max(FEWEST_JUDGED),
            // Most edges go to the nearest third of the candidates.
            Purpose::Linking => (self.query.k / 3).max(FEWEST_JUDGED),
        }
    }

    /// Whether a linking search should stop looking for vertices that are not copies of each other.
    /// Among equal vectors there may be none, and every insert would scan the whole collection.
    pub fn settles_for_copies(&self, copies_here: usize) -> bool {
        self.query.purpose == Purpose::Linking
            && self.progress.walk.copies.max(copies_here) >= self.query.k
            && self.progress.results.trace.scanned as usize >= SLAB_SLOTS
    }

    /// Whether the search has too few hits although its walk found enough vertices. That happens
    /// when an id that is being overwritten was counted twice, so that an earlier holder left the
    /// next best vertex unread.
    pub fn is_short_of_hits(&self) -> bool {
        let expected = self.query.k.min(self.vertices_found());
        self.query.purpose == Purpose::Hits
            && self.progress.results.hits.len() < expected
            && !self.progress.results.is_partial()
    }

    fn vertices_found(&self) -> usize {
        self.progress.walk.beam.len().saturating_add(self.progress.walk.copies)
    }

    /// How many of the best vertices go on the shortlist whatever their scores. It is more than `k`
    /// because an id can have two vertices, and the search needs `k` distinct ids.
    pub fn ranks_to_list(&self) -> usize {
        if self.progress.is_second_try { 2 * self.query.k + 8 } else { self.query.k + 4 }
    }

    /// Restarts the walk but keeps the hits, so that holders read further down their shortlists. A
    /// search restarts only once: a second call returns false.
    pub fn begin_again(&mut self, layout: &RoutingLayout) -> bool {
        if std::mem::replace(&mut self.progress.is_second_try, true) {
            // With fewer vertices than the shortlist takes, every vertex has been read, and the
            // short answer is complete. Otherwise it is partial.
            if self.vertices_found() >= self.ranks_to_list() {
                self.mark_partial(Reason::Limit);
            }
            return false;
        }
        self.progress.walk.sifting = None;
        self.progress.walk.beam.clear();
        self.progress.walk.copies = 0;
        self.progress.walk.remote_candidates.clear();
        self.progress.walk.searched.clear();
        self.progress.walk.misplaced.values_mut().for_each(|is_done| *is_done = false);
        self.progress.walk.effort.width = self.progress.walk.effort.width.max(self.ranks_to_list());
        self.progress.walk.has_all_near_cells = false;
        self.rank_cells(layout);
        true
    }

    /// Whether a holder has scanned all of a partition, so that no other need scan its own replica.
    /// A second try wants vertices that the first has dropped.
    pub fn has_scanned(&self, partition: PartitionId) -> bool {
        !self.progress.is_second_try && self.progress.walk.scanned.contains(&partition)
    }

    pub fn mark_scanned(&mut self, partition: PartitionId) {
        if !self.progress.walk.scanned.contains(&partition) {
            self.progress.walk.scanned.push(partition);
        }
    }

    pub fn has_begun(&self) -> bool {
        !self.progress.walk.searched.is_empty()
    }

    /// A summary that changes whenever a visit makes progress. It can change only finitely often.
    pub fn milestone(&self) -> (usize, u32, usize, usize) {
        let unsampled = self
            .progress
            .walk
            .near_cells
            .iter()
            .filter(|near_cell| near_cell.live.is_none())
            .count();
        let looked_through =
            self.progress.walk.misplaced.values().filter(|&&is_done| is_done).count();
        (
            self.progress.walk.searched.len() + looked_through,
            self.progress.walk.generation,
            self.progress.walk.homes.len(),
            unsampled + self.progress.walk.long.len(),
        )
    }
}
