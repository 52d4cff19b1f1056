//! The baton: the whole state of a search between two servers. Whoever holds a copy can carry on.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLockReadGuard;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use trellis_graph::SLAB_SLOTS;
use trellis_routing::{NearCell, RoutingLayout, SPREAD_NEAR_CELLS, add};
use trellis_store::{SharedIndex, VectorIndex};
use trellis_types::format::Since;
use trellis_types::{
    Address, CellId, ClockReading, CollectionId, Datatype, Grantors, MAX_K, PartitionId, ServerId,
};
use trellis_vector::Scoring;

use crate::effort::{Effort, FEWEST_JUDGED, MAX_BEAM};
use crate::forwarded_hit::ForwardedHits;
use crate::message::{SearchTicket, ThreadId};
use crate::provisional::{PendingHit, Resolution};
use crate::request::{EngineRequest, LinkingRequest};
use crate::result_set::ResultSet;
use crate::sifting::Sifting;
use crate::stopping::depth_for;
use crate::view::CollectionView;

/// The gain that is given to the partition of a query's second home. While cells are changing a
/// query has two homes, and the ranking of cells covers only the first. With this token gain, a
/// search that cannot begin anywhere names both partitions in its partial reply.
const SECOND_HOME_SHARE: f32 = 1e-3;
/// The most near cells that a search asks for. A shadow search has this many from the start.
pub(crate) const MOST_NEAR_CELLS: usize = 1024;
/// The deadline of a linking search.
const LINKING_TIME: Duration = Duration::from_secs(1);
/// Stands for every server in [`Baton::fruitless`]. No server has this id, so older builds ignore it.
const ANY_SERVER: ServerId = ServerId(u32::MAX - 1);
/// The same for the entries that name, in place of a partition, a server that has passed a visit on.
const BUSY_SERVER: ServerId = ServerId(u32::MAX - 2);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Baton {
    pub ticket: SearchTicket,
    pub coordinator: ThreadId,
    /// Whether holders must report each hand-off to the coordinator.
    pub report_hand_offs: bool,
    /// Whether this baton replaces one that was lost with its holder. The search has been admitted
    /// once, so it is not shed as a new search would be.
    pub replaces_lost: bool,
    /// Whether this baton is a hedge that has not visited a holder yet. The earlier baton may still
    /// finish.
    pub is_spare: bool,
    /// Whether the search ended with too few hits, and has [begun again](Self::begin_again).
    pub is_second_try: bool,
    /// The time until the deadline. It is a duration and not a clock reading, so that clock skew
    /// between servers cannot stretch it.
    pub time_left: Duration,
    /// The longest that the search can run by any server's clock: its whole deadline, plus an
    /// eighth as slack. A forwarding pointer that is older than this was left before the search
    /// began, so a second visit to a partition skips it.
    pub lifetime: Duration,

    pub collection: CollectionId,
    pub purpose: Purpose,
    /// The client's vector, or when linking the vertex's point.
    pub query: Vec<f32>,
    /// How many results are wanted.
    pub k: usize,
    pub effort: Effort,
    /// Whether this is a shadow search, which measures another search's recall and has no client.
    pub is_shadow: bool,
    /// The vertex that is being linked.
    pub ignore: Option<Address>,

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
    /// Every server gets a list of each partition's long vectors. These are the partitions whose
    /// lists had reached no holder so far. The search is not complete without those vectors, so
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
    /// Servers that have lost a baton of this search, or given one up.
    pub ruled_out: Vec<ServerId>,
    /// Servers on which a visit made no progress, each with a partition for which the baton was
    /// sent there. The partitions that [have been scanned](Self::has_scanned) are listed here too,
    /// and so are the servers that [were too busy](Self::was_diverted_by) for the next visit.
    pub fruitless: Vec<(ServerId, PartitionId)>,
    /// Servers to use only when no other will do.
    pub avoid: Vec<ServerId>,

    /// Hits that are set aside, because they are the new vectors of overwrites under way.
    pub pending_hits: Vec<PendingHit>,
    /// Would-be results that were overwritten while the search ran, or just before.
    pub forwarded_hits: ForwardedHits,
    /// Present once the walk is over, while the baton travels only to resolve its pending hits and
    /// forwarded hits.
    pub resolution: Option<Resolution>,

    pub result_set: ResultSet,

    /// Present once a walk has found that codes cannot rank the results. No holder walks after that.
    #[serde(with = "Since::<4>")]
    pub sifting: Option<Sifting>,
    /// The revived partitions whose vectors may not be in their homes, each with whether a holder has
    /// looked through it. The search is not complete without them.
    #[serde(with = "Since::<4>")]
    pub misplaced: BTreeMap<PartitionId, bool>,
    /// Readings of servers' clocks that were taken after the search began. They confirm leases.
    #[serde(with = "Since::<6>")]
    pub clock_readings: Vec<ClockReading>,
    /// The grantors of the replicas that the present holder has just read.
    #[serde(skip)]
    pub leases_used: Vec<Arc<Grantors>>,
    /// The number of the [check](crate::lease_checks) for which the present visit must wait.
    #[serde(skip)]
    pub lease_check: Option<u64>,
    /// Whether the present holder's replicas may have reassigned vectors before its view says so.
    #[serde(skip)]
    pub has_outrun_view: bool,
    /// The least [fine score](trellis_vector::Space::fine_score_of) of the records that the present
    /// holder has measured. It is kept only where scores may be tied by a large coordinate.
    #[serde(skip)]
    pub finest: Option<f32>,
    /// The last vector that went into `finest`.
    #[serde(skip)]
    pub last_examined: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    #[default]
    Hits,
    Linking,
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
    pub fn for_hits(
        ticket: SearchTicket,
        coordinator: ThreadId,
        request: EngineRequest,
        collection: &CollectionView,
    ) -> Self {
        let effort = Effort::for_hits(&request, collection.target_recall);
        let EngineRequest { vector, k, deadline, is_shadow, .. } = request;
        let mut baton = Self {
            ticket,
            coordinator,
            collection: request.collection,
            purpose: Purpose::Hits,
            query: vector,
            time_left: deadline,
            lifetime: deadline + deadline / 8,
            k,
            effort,
            is_shadow,
            ..Self::default()
        };
        baton.rank_cells(&collection.layout);
        baton.score_long_vectors(collection, |_| true);
        let is_written = |partition: &&PartitionId| collection.layout.is_written(**partition);
        baton.unlisted = collection.unlisted.iter().filter(is_written).copied().collect();
        if is_shadow {
            baton.scan_all_near_cells(&collection.layout);
        }
        baton
    }

    pub fn for_linking(
        ticket: SearchTicket,
        coordinator: ThreadId,
        request: LinkingRequest,
        collection: &CollectionView,
    ) -> Self {
        let LinkingRequest { vertex, point, count, .. } = request;
        let mut baton = Self {
            ticket,
            coordinator,
            collection: request.collection,
            purpose: Purpose::Linking,
            query: point,
            time_left: LINKING_TIME,
            k: count,
            effort: Effort::for_linking(count),
            ignore: Some(vertex),
            ..Self::default()
        };
        baton.rank_cells(&collection.layout);
        baton
    }

    /// Asks the router where to begin.
    fn rank_cells(&mut self, layout: &RoutingLayout) {
        let point = self.point(layout);
        let ranking = layout.rank_cells(self.scoring(layout), &point);
        self.near_cells = ranking.near_cells;
        self.gains = ranking.shares;
        let nearest = self.near_cells[0];
        let first = match self.own_point(layout, &point) {
            Cow::Owned(own) if own != point => self.first_home(layout, &point),
            _ => (nearest.cell, nearest.score),
        };
        self.set_homes(layout, first, layout.version.searched_generation(), &point);
        let others = self.homes.iter().filter(|&&home| home != nearest.cell);
        for partition in others.filter_map(|&home| layout.partition_of(home)) {
            add(&mut self.gains, partition, SECOND_HOME_SHARE);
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
        self.near_cells.iter_mut().for_each(|near_cell| near_cell.must_scan = true);
        self.has_all_near_cells = true;
    }

    /// Scores the long vectors of the unlisted partitions for which this server does have a list.
    pub fn score_newly_listed(&mut self, collection: &CollectionView) {
        let listed = self.unlisted.extract_if(.., |id| !collection.unlisted.contains(id));
        let listed = Vec::from_iter(listed);
        if !listed.is_empty() {
            let partition_of = |cell| collection.layout.partition_of(cell);
            self.score_long_vectors(collection, |cell| {
                partition_of(cell).is_some_and(|partition| listed.contains(&partition))
            });
        }
    }

    fn score_long_vectors(&mut self, collection: &CollectionView, is_new: impl Fn(CellId) -> bool) {
        if collection.long.is_empty() {
            return;
        }
        let point = self.point(&collection.layout);
        let scores = collection.long.iter().flat_map(|list| list.scores(&point));
        let new = scores.filter(|(address, _)| is_new(address.cell));
        self.long.extend(new.map(|(address, score)| Scored { address, score }));
        let kept = depth_for(self.judged());
        if self.long.len() > kept {
            self.long.select_nth_unstable_by(kept, |a, b| a.score.total_cmp(&b.score));
            self.long.truncate(kept);
        }
    }

    /// Notes the partitions that a replica knows to have misplaced vectors. Returns whether any is new.
    pub fn note_misplaced(&mut self, index: &VectorIndex, layout: &RoutingLayout) -> bool {
        let known = self.misplaced.len();
        for (&partition, &since) in &index.misplaced {
            if since <= self.generation && layout.is_written(partition) {
                self.misplaced.entry(partition).or_default();
            }
        }
        self.misplaced.len() > known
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
        self.homes = homes.clone().map(|(cell, _)| cell).collect();
        self.generation = generation;
        // The new router's near cells are added so that vectors which have just been reassigned,
        // and are fresh, are found. A linking search can skip those: each will find this vertex
        // when it is linked itself.
        for near_cell in next.into_iter().filter(|_| self.purpose == Purpose::Hits) {
            if self.near_cells.iter().all(|known| known.cell != near_cell.cell) {
                self.near_cells.push(near_cell);
            }
        }
        self.near_cells.retain(|near_cell| !self.homes.contains(&near_cell.cell));
        let near_cell = |(cell, score)| NearCell { cell, score, live: None, must_scan: true };
        self.near_cells.splice(..0, homes.map(near_cell));
    }

    /// Asks the router for more of the nearest cells. Returns false if it has no more to give.
    pub fn add_near_cells(&mut self, layout: &RoutingLayout, point: &[f32]) -> bool {
        if self.has_all_near_cells {
            return false;
        }
        let (scoring, wanted) = (self.scoring(layout), 3 * self.near_cells.len());
        let mut nearest = layout.nearest_cells(scoring, point, wanted);
        // The router's usual search looks in only a few groups of cells. When that comes up short,
        // or many cells are wanted, one last wide search gets them all.
        self.has_all_near_cells = nearest.len() < wanted || 2 * wanted > MOST_NEAR_CELLS;
        if self.has_all_near_cells {
            nearest = layout.starting_router().nearest_widely(scoring, point, MOST_NEAR_CELLS);
        }
        self.append_near_cells(nearest);
        true
    }

    fn append_near_cells(&mut self, cells: Vec<(CellId, f32)>) {
        let known: FxHashSet<CellId> =
            self.near_cells.iter().map(|near_cell| near_cell.cell).collect();
        let new = cells.into_iter().filter(|(cell, _)| !known.contains(cell));
        self.near_cells.extend(new.map(|(cell, score)| NearCell {
            cell,
            score,
            live: None,
            must_scan: false,
        }));
    }

    /// How much worse the sixteenth nearest centroid scores than the nearest.
    pub fn near_cell_spread(&self) -> f32 {
        (self.near_cells[self.near_cells.len().min(SPREAD_NEAR_CELLS) - 1].score
            - self.home_score())
        .max(0.0)
    }

    /// The score of the nearest centroid.
    pub fn home_score(&self) -> f32 {
        self.near_cells.iter().map(|near_cell| near_cell.score).fold(f32::INFINITY, f32::min)
    }

    /// How many of the best vertices the stopping rule and the gain rule treat as the results.
    pub fn judged(&self) -> usize {
        match self.purpose {
            Purpose::Hits => self.k.max(FEWEST_JUDGED),
            // Most edges go to the nearest third of the candidates.
            Purpose::Linking => (self.k / 3).max(FEWEST_JUDGED),
        }
    }

    /// Whether a linking search should stop looking for vertices that are not copies of each other.
    /// Among equal vectors there may be none, and every insert would scan the whole collection.
    pub fn settles_for_copies(&self, copies_here: usize) -> bool {
        self.purpose == Purpose::Linking
            && self.copies.max(copies_here) >= self.k
            && self.result_set.trace.scanned as usize >= SLAB_SLOTS
    }

    /// Whether the search has too few hits although its walk found enough vertices. That happens
    /// when an id that is being overwritten was counted twice, so that an earlier holder left the
    /// next best vertex unread.
    pub fn is_short_of_hits(&self) -> bool {
        let expected = self.k.min(self.vertices_found());
        self.purpose == Purpose::Hits
            && self.result_set.hits.len() < expected
            && !self.result_set.partial
    }

    /// Whether the search has found so few vertices that any other may be a result. If it ends so, a
    /// short reply claims to hold the whole collection.
    pub fn needs_every_vector(&self) -> bool {
        self.vertices_found() < if self.is_second_try { self.ranks_to_list() } else { self.k }
    }

    fn vertices_found(&self) -> usize {
        self.beam.len().saturating_add(self.copies)
    }

    /// How many of the best vertices go on the shortlist whatever their scores. It is more than `k`
    /// because an id can have two vertices, and the search needs `k` distinct ids.
    pub fn ranks_to_list(&self) -> usize {
        if self.is_second_try { 2 * self.k + 8 } else { self.k + 4 }
    }

    /// Restarts the walk but keeps the hits, so that holders read further down their shortlists. A
    /// search restarts only once: a second call returns false.
    pub fn begin_again(&mut self, layout: &RoutingLayout) -> bool {
        if std::mem::replace(&mut self.is_second_try, true) {
            // With fewer vertices than the shortlist takes, every vertex has been read, and the
            // short answer is complete. Otherwise it is partial.
            self.result_set.partial = self.vertices_found() >= self.ranks_to_list();
            return false;
        }
        self.sifting = None;
        self.beam.clear();
        self.copies = 0;
        self.remote_candidates.clear();
        self.searched.clear();
        self.misplaced.values_mut().for_each(|is_done| *is_done = false);
        self.effort.width = self.effort.width.max(self.ranks_to_list());
        self.has_all_near_cells = false;
        self.rank_cells(layout);
        true
    }

    /// Whether a holder has scanned all of a partition, so that no other need scan its own replica.
    /// A second try wants vertices that the first has dropped.
    pub fn has_scanned(&self, partition: PartitionId) -> bool {
        !self.is_second_try && self.fruitless.contains(&(ANY_SERVER, partition))
    }

    pub fn mark_scanned(&mut self, partition: PartitionId) {
        if !self.fruitless.contains(&(ANY_SERVER, partition)) {
            self.fruitless.push((ANY_SERVER, partition));
        }
    }

    /// Locks a replica whose lease has been checked, and notes that the visit relies on that lease.
    pub fn read<'a>(&mut self, replica: &'a SharedIndex) -> RwLockReadGuard<'a, VectorIndex> {
        self.rely_on(replica.grantors());
        replica.read()
    }

    /// A linking search need not be up to date.
    pub fn rely_on(&mut self, grantors: Arc<Grantors>) {
        if self.purpose == Purpose::Hits && !self.leases_used.contains(&grantors) {
            self.leases_used.push(grantors);
        }
    }

    pub fn avoid_server(&mut self, server: ServerId) {
        if !self.avoid.contains(&server) {
            self.avoid.push(server);
        }
    }

    /// Whether `server` has [passed on](crate::route::divert) the visit that the baton is to make next.
    pub fn was_diverted_by(&self, server: ServerId) -> bool {
        self.fruitless.contains(&(BUSY_SERVER, PartitionId(server.0)))
    }

    pub fn mark_diverted_by(&mut self, server: ServerId) {
        self.fruitless.push((BUSY_SERVER, PartitionId(server.0)));
    }

    pub fn forget_diversions(&mut self) {
        self.fruitless.retain(|&(server, _)| server != BUSY_SERVER);
    }

    /// How the search scores points. Linking uses Euclidean distance whatever the collection's
    /// metric, because edges are always chosen by that distance.
    pub fn scoring(&self, layout: &RoutingLayout) -> Scoring {
        match self.purpose {
            Purpose::Hits => layout.space.scoring(),
            Purpose::Linking => Scoring::L2,
        }
    }

    pub fn point(&self, layout: &RoutingLayout) -> Vec<f32> {
        match self.purpose {
            Purpose::Hits => layout.space.query_point(&self.query),
            Purpose::Linking => self.query.clone(),
        }
    }

    /// The point that the query would have if it were saved, given its [`Self::point`]. The two
    /// differ if saving would round the query.
    pub fn own_point<'a>(&self, layout: &RoutingLayout, point: &'a [f32]) -> Cow<'a, [f32]> {
        let is_rounded = layout.space.schema().datatype == Datatype::F16;
        match self.purpose == Purpose::Hits && self.scoring(layout) == Scoring::L2 && is_rounded {
            true => layout.space.point(&self.query).into(),
            false => point.into(),
        }
    }

    pub fn is_for_client(&self) -> bool {
        self.purpose == Purpose::Hits && !self.is_shadow
    }

    pub fn has_begun(&self) -> bool {
        !self.searched.is_empty()
    }

    /// A summary that changes whenever a visit makes progress. It can change only finitely often.
    pub fn progress(&self) -> (usize, u32, usize, usize) {
        let unsampled = self.near_cells.iter().filter(|near_cell| near_cell.live.is_none()).count();
        let looked_through = self.misplaced.values().filter(|&&is_done| is_done).count();
        (
            self.searched.len() + looked_through,
            self.generation,
            self.homes.len(),
            unsampled + self.long.len(),
        )
    }

    /// All the time that a search for hits was given. `lifetime` is nine eighths of it.
    pub fn deadline(&self) -> Duration {
        self.lifetime - self.lifetime / 9
    }

    /// How much of its deadline the search has used.
    pub fn age(&self) -> Duration {
        self.deadline().saturating_sub(self.time_left)
    }

    /// Whether this is a search that no holder has begun, and so one that may be shed.
    pub fn is_new_search(&self) -> bool {
        self.purpose == Purpose::Hits
            && !self.has_begun()
            && !self.replaces_lost
            && !self.is_second_try
    }

    /// Whether this could have come from a coordinator, for a collection of `dim` dimensions.
    pub fn is_well_formed(&self, dim: usize) -> bool {
        self.query.len() == dim
            && self.query.iter().all(|x| x.is_finite())
            && [1, self.k, self.effort.width, MAX_BEAM].is_sorted()
            && self.k <= MAX_K
            && self.beam.len() <= MAX_BEAM
            && !self.near_cells.is_empty()
            && self.sifting.as_ref().is_none_or(Sifting::is_well_formed)
            && self.result_set.trace.steps < u32::MAX / 2
    }
}
