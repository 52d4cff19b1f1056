//! The part of a baton that walks keep: what they have found, and where they have yet to look.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_routing::{Route, RoutingLayout, add};
use trellis_store::VectorIndex;
use trellis_types::{Address, CellId, Moment, PartitionId};
use trellis_vector::{Scoring, squared_distance};

use super::cell_queue::CellQueue;
use crate::baton::Baton;
use crate::baton::filtering::{Filtering, Plan};
use crate::graph::beam::Found;
use crate::ladder::effort::{Effort, FEWEST_JUDGED, MAX_BEAM};
use crate::request::Reason;
use crate::rerank::sifting::Sifting;
use crate::view::CollectionView;

/// The gain that is given to the partition of a query's second home. While cells are changing a
/// query has two homes, and the ranking of cells covers only the first. With this token gain, a
/// search that cannot begin anywhere names both partitions in its partial reply.
const SECOND_HOME_SHARE: f32 = 1e-3;
/// A squared distance that makes no difference to a ranking of cells, as a share of their spacing.
const SLIGHT_ROUNDING: f32 = 1e-5;
/// The most vertices that are kept beyond the leaders. Each costs time in every round and every hand-off.
const MOST_FOLLOWERS: usize = 140;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WalkState {
    pub effort: Effort,
    /// The best live vertices so far, nearest first.
    #[serde(with = "crate::baton::raw")]
    pub best: Vec<Found>,
    /// The far ends of edges that no holder so far could follow, each with a guess at its score.
    #[serde(with = "crate::baton::raw")]
    pub candidates: Vec<Candidate>,
    /// The vertices that have been expanded. Others that a later holder meets again are only scored
    /// again, and dropped again.
    #[serde(with = "crate::baton::raw")]
    pub expanded: Vec<Address>,
    pub cells: CellQueue,
    pub filtering: Filtering,
    /// The home cells that have yet to be checked for the query's own vector. The search is not
    /// complete without them. While cells are changing, the former home is checked before the new
    /// one. A reassigned vector is put in its new home before it leaves the old, so that order
    /// cannot miss it.
    pub homes: Vec<CellId>,
    /// The newest generation that `homes` allows for.
    pub generation: u32,
    /// Under the dot product, the best-scoring of the collection's long vectors, in partitions of
    /// which no holder so far had a replica.
    pub long: Vec<Candidate>,
    /// Every server gets a list of each partition's long vectors. These are the partitions whose
    /// lists had reached no holder so far. The search is not complete without those vectors, so
    /// the baton goes to these partitions.
    pub unlisted: Vec<PartitionId>,
    /// The [gain](crate::handoff::gain) of each partition that may still matter. Until the first walk these
    /// are only relative weights, from the router.
    pub gains: Vec<(PartitionId, f32)>,
    /// The partitions that count as searched: a holder has expanded a vertex there, entered or
    /// scanned a cell, or followed a candidate into it. Merely having a replica on a holder's
    /// server is not enough.
    pub searched: Vec<PartitionId>,
    /// Present once a walk has found that codes cannot rank the results. No holder walks after that.
    pub sifting: Option<Sifting>,
    /// The revived partitions whose vectors may not be in their homes, each with whether a holder has
    /// looked through it. The search is not complete without them.
    pub misplaced: BTreeMap<PartitionId, bool>,
}

impl WalkState {
    /// Whether this could have come from another holder, in a search for `k` results.
    pub fn is_well_formed(&self, k: usize) -> bool {
        self.effort.is_well_formed(k)
            && self.best.len() <= MAX_BEAM
            && self.filtering.is_well_formed()
            && self.sifting.as_ref().is_none_or(Sifting::is_well_formed)
    }

    #[inline]
    pub fn mark_searched(&mut self, partition: PartitionId) {
        // Where it is in the list is too random for the branch predictor.
        if self.searched.iter().fold(true, |is_new, &other| is_new & (other != partition)) {
            self.searched.push(partition);
        }
    }
}

/// A vertex on another server.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub address: Address,
    pub score: f32,
    /// How many edges had led to it when the baton left its last holder.
    pub sightings: u8,
}

impl Baton {
    /// Decides where a new search begins.
    pub fn plan_walk(&mut self, effort: Effort, route: &Route, collection: &CollectionView) {
        self.progress.walk.effort = effort;
        self.rank_cells(&collection.layout, route);
        self.progress.walk.unlisted = collection.needed_lists();
    }

    /// Asks the router where to begin, unless the client has.
    fn rank_cells(&mut self, layout: &RoutingLayout, route: &Route) {
        let (scoring, point) = (self.scoring(layout), self.point(layout));
        // The home is that of the query as it would be saved. One lookup serves for both, unless
        // rounding has moved the query far.
        let own = self.own_point(layout);
        let is_near = squared_distance(&own, &point) <= SLIGHT_ROUNDING * layout.router.spacing();
        let sought = if is_near { &*own } else { &point };
        let near = layout.starting_router().follow(scoring, sought, route);
        let ranking = layout.rank_near_cells(scoring, sought, &near);
        self.progress.walk.cells = CellQueue::new(&ranking.near_cells);
        self.progress.walk.gains = ranking.shares;
        let nearest = ranking.near_cells[0];
        let first =
            if is_near { (nearest.cell, nearest.score) } else { self.first_home(layout, &point) };
        self.set_homes(layout, first, layout.version.searched_generation(), &point);
        let WalkState { homes, gains, .. } = &mut self.progress.walk;
        let others = homes.iter().filter(|&&home| home != nearest.cell);
        for partition in others.filter_map(|&home| layout.partition_of(home)) {
            add(gains, partition, SECOND_HOME_SHARE);
        }
    }

    /// Scores the long vectors of the unlisted partitions for which this server has a leased list. Only a
    /// visit does so, because a visit is abandoned if its machine turns out to have been paused.
    pub fn score_newly_listed(&mut self, collection: &CollectionView, now: Moment) {
        let unlisted = &mut self.progress.walk.unlisted;
        let listed = Vec::from_iter(unlisted.extract_if(.., |id| collection.is_listed(*id, now)));
        listed.iter().for_each(|&partition| self.rely_on_list(partition, collection, now));
        if listed.is_empty() || collection.long.is_empty() {
            return;
        }
        let partition_of = |cell| collection.layout.partition_of(cell);
        let is_new = |cell| partition_of(cell).is_some_and(|id| listed.binary_search(&id).is_ok());
        let point = self.point(&collection.layout);
        let scores = collection.long.iter().flat_map(|list| list.scores(&point));
        let new = scores.filter(|(address, _)| is_new(address.cell));
        let (kept, long) = (self.depth(), &mut self.progress.walk.long);
        long.extend(new.map(|(address, score)| Candidate { address, score, sightings: 0 }));
        if long.len() > kept {
            long.select_nth_unstable_by(kept, |a, b| a.score.total_cmp(&b.score));
            long.truncate(kept);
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
        let (home, _) = router.nearest(scoring, &self.own_point(layout), 1)[0];
        (home, scoring.score(point, router.centroid(home)))
    }

    /// Sets the homes for `generation`. `first` is the home under the starting router, with its score.
    fn set_homes(
        &mut self,
        layout: &RoutingLayout,
        first: (CellId, f32),
        generation: u32,
        point: &[f32],
    ) {
        let (own, scoring) = (self.own_point(layout), self.scoring(layout));
        let mut next = layout.next_near_cells(generation, scoring, &own, first.1);
        for near_cell in &mut next {
            near_cell.score = scoring.score(point, layout.router.centroid(near_cell.cell));
        }
        let second = next.first().map(|near_cell| near_cell.cell).filter(|&cell| cell != first.0);
        let walk = &mut self.progress.walk;
        (walk.homes, walk.generation) = ([first.0].into_iter().chain(second).collect(), generation);
        // In a plain search, the trigger decides whether the home is scanned.
        let is_nearest = walk.cells.near.first().is_some_and(|near| near.cell == first.0);
        if walk.effort.is_fixed || scoring == Scoring::Dot || layout.former.is_some() || !is_nearest
        {
            walk.homes.iter().for_each(|&home| _ = walk.cells.require(home));
            walk.cells.require_homes();
        }
        // The new router's near cells are added so that vectors which have just been reassigned,
        // and are fresh, are found.
        walk.cells.add_near(&next);
    }

    /// How many of the best vertices may become hits.
    pub fn wanted(&self) -> usize {
        self.query.k + self.progress.walk.filtering.spare
    }

    /// How many of the best vertices a walk treats as the results.
    pub fn judged(&self) -> usize {
        self.query.k.max(FEWEST_JUDGED) + self.progress.walk.filtering.spare
    }

    /// How many of the best vertices the search keeps.
    pub fn depth(&self) -> usize {
        let leaders = self.judged() * 8 / 5;
        (3 * self.judged()).min(leaders + MOST_FOLLOWERS).max(self.progress.walk.effort.width)
    }

    /// Whether the search has too few hits although its walk found enough vertices. That happens
    /// when an id that is being overwritten was counted twice, so that an earlier holder left the
    /// next best vertex unread.
    pub fn is_short_of_hits(&self, layout: &RoutingLayout) -> bool {
        let expected = self.query.k.min(self.progress.walk.best.len());
        self.progress.results.hits.len() < expected
            || self.has_used_up_its_spares(&layout.space) && !self.progress.results.is_partial()
    }

    /// How many of the best vertices go on the shortlist whatever their scores. It is more than `k`
    /// because an id can have two vertices, and the search needs `k` distinct ids.
    pub fn ranks_to_list(&self) -> usize {
        let usual =
            if self.progress.is_second_try { 2 * self.query.k + 8 } else { self.query.k + 4 };
        usual + self.progress.walk.filtering.spare
    }

    /// Restarts the walk but keeps the hits, so that holders read further down their shortlists. A
    /// search restarts only once, unless its filter [needs more](crate::baton::filtering): a second call returns false.
    pub fn begin_again(&mut self, layout: &RoutingLayout) -> bool {
        // With fewer vertices than the shortlist takes, every vertex has been read, and a second try's
        // short answer is complete. Otherwise it is partial.
        let has_unread = self.progress.walk.best.len() >= self.ranks_to_list();
        let is_wider = has_unread && self.widen();
        if std::mem::replace(&mut self.progress.is_second_try, true) && !is_wider {
            if has_unread {
                self.mark_partial(Reason::Limit);
            }
            return false;
        }
        self.visit.pointer_cursors.clear();
        let (listed, walk) = (self.ranks_to_list(), &mut self.progress.walk);
        (walk.best, walk.candidates, walk.expanded, walk.searched, walk.sifting) =
            Default::default();
        walk.filtering.plan = Plan::None;
        walk.misplaced.values_mut().for_each(|is_done| *is_done = false);
        walk.effort.width = walk.effort.width.max(listed);
        self.rank_cells(layout, &Route::default());
        true
    }

    /// Whether the results are nearer than any centroid, and every vector is in its nearest cell. The leaders then
    /// show which cells their cluster reaches into. That is not so while cells change, or after a revival.
    pub fn is_within_cluster(&self, layout: &RoutingLayout) -> bool {
        let walk = &self.progress.walk;
        self.scoring(layout) == Scoring::L2
            && layout.former.is_none()
            && walk.misplaced.is_empty()
            && walk
                .best
                .get(self.judged() - 1)
                .is_some_and(|last| last.score < walk.cells.home_score)
    }

    pub fn has_begun(&self) -> bool {
        !self.progress.walk.searched.is_empty()
    }

    /// A summary that changes whenever a visit makes progress. It can change only finitely often.
    pub fn milestone(&self) -> [usize; 5] {
        let walk = &self.progress.walk;
        let looked_through = walk.misplaced.values().filter(|&&is_done| is_done).count();
        let done = walk.searched.len() + looked_through + walk.cells.done();
        let done = done.wrapping_add(walk.filtering.advances());
        [done, walk.generation as usize, walk.homes.len(), walk.long.len(), walk.unlisted.len()]
    }
}
