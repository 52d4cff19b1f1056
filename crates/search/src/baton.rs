//! The baton: the whole state of a search between two servers. Whoever holds a copy can carry on.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::{Address, CellId, CollectionId, MAX_K, PartitionId, ServerId, Tuning};
use trellis_vector::Scoring;

use crate::beam::Width;
use crate::effort::{Effort, MAX_BEAM, gain_for};
use crate::findings::Findings;
use crate::gain;
use crate::layout::{Layout, Nearest};
use crate::message::{Endpoint, Ticket};
use crate::provisional::{Doubt, Inquiry};
use crate::request::{Request, WiringRequest};
use crate::rerank::doubt_sigmas;
use crate::trail::Trails;
use crate::view::Collection;

/// The survey knows nothing of a second home. This keeps it in mind, should no search begin.
const SECOND_HOME_SHARE: f32 = 1e-3;
const WIRING_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Baton {
    pub ticket: Ticket,
    pub coordinator: Endpoint,
    /// The coordinator wants to hear of each hand-off.
    pub report_moves: bool,
    /// An earlier baton was lost with its holder. Its search was admitted, and is not turned away.
    pub replaces_lost: bool,
    /// An earlier baton may yet come back, and this one has not had a turn.
    pub is_spare: bool,
    /// It ended short of hits, and has [begun again](Self::begin_again).
    pub is_second_try: bool,
    /// A span and not a clock reading, so that skew between servers cannot stretch it.
    pub time_left: Duration,
    /// The longest that the search can run, by any server's clock.
    pub lifetime: Duration,

    pub collection: CollectionId,
    pub purpose: Purpose,
    /// The client's vector, or when wiring the vertex's point.
    pub query: Vec<f32>,
    /// How many results are wanted.
    pub k: usize,
    pub width: Width,
    /// How many results another server must be expected to improve, to be worth a hand-off.
    pub min_gain: f32,
    /// A vertex is read if its estimate is within this many deviations of the k-th distance.
    pub doubt_sigmas: f32,
    /// The vertex that is being wired, or that stands in for a query. Clients set none.
    pub ignore: Option<Address>,

    /// The best live vertices so far, nearest first, all of them expanded. No visited set travels:
    /// a vertex that fell off the beam would only fall off again.
    pub beam: Vec<Scored>,
    pub nearest: Nearest,
    /// The cells that may store the query itself and have yet to be looked in. The search is not
    /// complete without them. A vector that moves is put in its new home before it leaves the old,
    /// so they are taken in that order.
    pub homes: Vec<CellId>,
    /// The newest generation that `homes` allows for.
    pub generation: u32,
    /// The query's nearest cells that no holder has had yet, nearest first.
    pub seeds: Vec<Seed>,
    /// Edges into partitions that no holder has had yet.
    pub leads: Vec<Lead>,
    /// For each partition still worth a thought, how many results it is expected to improve.
    pub gains: Vec<(PartitionId, f32)>,
    /// The partitions that have been searched.
    pub drained: Vec<PartitionId>,
    /// Servers that have lost a baton of this search, or given one up.
    pub ruled_out: Vec<ServerId>,
    /// Servers that were sent the baton, each with a partition that it could do nothing about.
    pub fruitless: Vec<(ServerId, PartitionId)>,
    /// Servers to use only when no other will do.
    pub avoid: Vec<ServerId>,

    /// Hits that are set aside, because they are the new vectors of overwrites under way.
    pub doubts: Vec<Doubt>,
    /// Would-be results that were overwritten while the search ran, or just before.
    pub trails: Trails,
    /// Present while the walk is over, and the baton travels only for its doubts and trails.
    pub inquiry: Option<Inquiry>,

    pub findings: Findings,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    #[default]
    Hits,
    Wiring,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Seed {
    pub cell: CellId,
    /// It is home, or so nearly that a little noise could have told the two apart.
    pub is_close: bool,
}

/// A vertex with the score that its code gave.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Scored {
    pub address: Address,
    pub score: f32,
}

/// A remote vertex. All that is known of it is the score of the vertex whose edge led to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lead {
    pub address: Address,
    pub parent_score: f32,
}

impl Baton {
    pub fn for_hits(
        ticket: Ticket,
        coordinator: Endpoint,
        request: Request,
        collection: &Collection,
    ) -> Self {
        let Effort { width, min_gain, doubt_sigmas } = Effort::for_hits(&request, collection);
        let Request { vector, k, deadline, ignore, .. } = request;
        let mut baton = Self {
            ticket,
            coordinator,
            collection: request.collection,
            purpose: Purpose::Hits,
            query: vector,
            time_left: deadline,
            lifetime: deadline + deadline / 8,
            k,
            width,
            min_gain,
            doubt_sigmas,
            ignore,
            ..Self::default()
        };
        baton.survey(&collection.layout);
        baton
    }

    pub fn for_wiring(
        ticket: Ticket,
        coordinator: Endpoint,
        request: WiringRequest,
        collection: &Collection,
    ) -> Self {
        let WiringRequest { vertex, point, count, .. } = request;
        let Effort { width, min_gain, .. } = Effort::for_wiring(count, collection.tuning);
        let mut baton = Self {
            ticket,
            coordinator,
            collection: request.collection,
            purpose: Purpose::Wiring,
            query: point,
            time_left: WIRING_TIME,
            k: count,
            width,
            min_gain,
            ignore: Some(vertex),
            ..Self::default()
        };
        baton.survey(&collection.layout);
        baton
    }

    /// Asks the router where to begin.
    fn survey(&mut self, layout: &Layout) {
        let point = self.point(layout);
        let survey = layout.survey(self.scoring(layout), &point);
        self.nearest = survey.nearest;
        self.seeds = survey.seeds;
        self.gains = survey.shares;
        self.set_homes(layout, self.seeds[0].cell, layout.stage.searched_generation(), &point);
        for partition in self.homes[1..].iter().filter_map(|&home| layout.partition_of(home)) {
            gain::add(&mut self.gains, partition, SECOND_HOME_SHARE);
        }
    }

    /// Starts again on the homes, with the newest generation that this server knows.
    pub fn renew_homes(&mut self, layout: &Layout, point: &[f32]) {
        let first = layout.starting_router().nearest(self.scoring(layout), point, 1)[0].0;
        self.set_homes(layout, first, layout.stage.generation, point);
    }

    fn set_homes(&mut self, layout: &Layout, first: CellId, generation: u32, point: &[f32]) {
        let next = layout.next_seeds(generation, self.scoring(layout), point, self.nearest.home);
        let second = next.first().map(|seed| seed.cell).filter(|&second| second != first);
        self.homes = [first].into_iter().chain(second).collect();
        self.generation = generation;
        // Wiring has no need of fresh vertices, which will find this one when their turn comes.
        for seed in next.into_iter().filter(|_| self.purpose == Purpose::Hits) {
            if self.seeds.iter().all(|known| known.cell != seed.cell) {
                self.seeds.push(seed);
            }
        }
        self.seeds.retain(|seed| !self.homes.contains(&seed.cell));
        self.seeds.splice(..0, self.homes.iter().map(|&cell| Seed { cell, is_close: true }));
    }

    /// Whether the walk found more vertices than there are hits to show. That happens when an id in
    /// the middle of an overwrite counted twice, and the next best lies unread on an earlier holder.
    pub fn is_short_of_hits(&self) -> bool {
        let expected = self.k.min(self.beam.len());
        self.purpose == Purpose::Hits
            && self.findings.hits.len() < expected
            && !self.findings.partial
    }

    /// How many of the best vertices may have to be read for `k` distinct ids, whatever their scores.
    pub fn ranks_to_list(&self) -> usize {
        if self.is_second_try { 2 * self.k + 8 } else { self.k + 4 }
    }

    /// Goes back to the start, keeping the hits, so that holders read further down their lists.
    /// A search does so only once, and so this says whether it has.
    pub fn begin_again(&mut self, layout: &Layout) -> bool {
        if std::mem::replace(&mut self.is_second_try, true) {
            // If there are fewer vertices than that, all were read, and there are no more.
            self.findings.partial = self.beam.len() >= self.ranks_to_list();
            return false;
        }
        self.beam.clear();
        self.leads.clear();
        self.drained.clear();
        self.width.least = self.width.least.max(self.ranks_to_list());
        self.width.most = self.width.most.max(self.width.least);
        self.survey(layout);
        true
    }

    /// Gives up thresholds that were fitted to other queries, if they are less generous than those
    /// of a collection that was never calibrated.
    pub fn distrust_calibration(&mut self) {
        let Tuning { min_gain, .. } = Tuning::default();
        self.min_gain = self.min_gain.min(gain_for(self.k, min_gain));
        self.doubt_sigmas = self.doubt_sigmas.max(doubt_sigmas(min_gain));
    }

    pub fn shun(&mut self, server: ServerId) {
        if !self.avoid.contains(&server) {
            self.avoid.push(server);
        }
    }

    /// Edges are chosen by Euclidean distance, whatever the collection's metric.
    pub fn scoring(&self, layout: &Layout) -> Scoring {
        match self.purpose {
            Purpose::Hits => layout.space.scoring(),
            Purpose::Wiring => Scoring::L2,
        }
    }

    pub fn point(&self, layout: &Layout) -> Vec<f32> {
        match self.purpose {
            Purpose::Hits => layout.space.point(&self.query),
            Purpose::Wiring => self.query.clone(),
        }
    }

    pub fn has_begun(&self) -> bool {
        !self.drained.is_empty()
    }

    /// What changes when a turn has done some good. It can change only so many times.
    pub fn progress(&self) -> (usize, u32, usize, usize) {
        (self.drained.len(), self.generation, self.homes.len(), self.seeds.len())
    }

    /// How much of its time the search has spent.
    pub fn age(&self) -> Duration {
        (self.lifetime - self.lifetime / 9).saturating_sub(self.time_left)
    }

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
            && [1, self.k, self.width.least, self.width.most].is_sorted()
            && self.width.widest() <= MAX_BEAM as usize
            && self.k <= MAX_K
            && self.beam.len() <= self.width.widest()
            && self.findings.trace.steps < u32::MAX / 2
    }
}
