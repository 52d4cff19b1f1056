//! The baton: the whole state of a search between two servers. Whoever holds a copy can carry on.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_types::{Address, CellId, CollectionId, MAX_K, PartitionId, ServerId, Tuning};
use trellis_vector::Scoring;

use crate::admission::affordable_wait;
use crate::beam::{Unfamiliar, Width};
use crate::layout::{Layout, Nearest};
use crate::nearby::Nearby;
use crate::provisional::{Doubt, Inquiry};
use crate::request::{Answer, Hit, Request, SearchError, Trace, WiringRequest};
use crate::rerank::doubt_sigmas;
use crate::view::Collection;

/// The widest beam. One that is asked to be wider gets this.
pub const MAX_BEAM: u32 = 10_000;
/// However much a query's neighbours stand out, its beam narrows only to this.
const NARROWEST_SLACK_BEAM: usize = 24;
/// How an unfamiliar query's beam widens. Random directions, the hardest data, need about this much
/// slack (journal/other-data.md). Dot products vary more, for their size, than distances do.
const UNFAMILIAR_SLACK: f32 = 0.27;
const UNFAMILIAR_DOT_SLACK: f32 = 0.5;
const UNFAMILIAR_BEAM: usize = 2048;
/// Edges wired one vertex at a time follow Euclidean distance, and lead badly to the long vectors
/// that win by dot product. Nothing in a walk's scores shows that.
const UNCALIBRATED_DOT_FACTOR: usize = 4;
/// Wiring does not go to another server for just one of its hundred candidates, however
/// cautious the searches of a changing collection have to be.
const LEAST_WIRING_GAIN: f32 = 0.15;
const WIRING_TIME: Duration = Duration::from_secs(1);

/// One search thread of one server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Endpoint {
    pub server: ServerId,
    pub thread: u16,
}

/// Names a search at its coordinator.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ticket(pub(crate) u64);

/// What search threads send each other. Any of it may be lost, delayed or repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) body: Body,
    pub(crate) sender: ServerId,
    /// The searches that the sending thread had in hand.
    pub(crate) backlog: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Baton(Box<Baton>),
    News { ticket: Ticket, news: News },
}

/// What a holder tells a baton's coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum News {
    /// The baton has gone on to this server. Only a wary coordinator is told.
    Moved(ServerId),
    /// This server could not read a record, or is a generation behind, and has given the baton up.
    Dropped(ServerId),
    Finished(Result<Findings, SearchError>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Baton {
    pub ticket: Ticket,
    pub coordinator: Endpoint,
    /// The coordinator wants to hear of each hand-off.
    pub report_moves: bool,
    /// An earlier baton was lost with its holder. Its search was admitted, and is not turned away.
    pub replaces_lost: bool,
    pub is_second_try: bool,
    /// A span and not a clock reading, so that skew between servers cannot stretch it.
    pub time_left: Duration,

    pub collection: CollectionId,
    pub purpose: Purpose,
    /// The client's vector, or when wiring the vertex's point.
    pub query: Vec<f32>,
    /// How many results are wanted.
    pub k: usize,
    pub width: Width,
    pub min_gain: f32,
    /// A vertex is read if its estimate is within this many deviations of the k-th distance.
    pub doubt_sigmas: f32,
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
    /// Servers that were sent the baton and could do nothing for it.
    pub ruled_out: Vec<ServerId>,
    /// Servers to use only when no other will do.
    pub avoid: Vec<ServerId>,

    pub doubts: Vec<Doubt>,
    /// Present while the walk is over, and the baton travels only to resolve its doubts.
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

/// What a search has to show so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    /// Nearest first, each put here by a replica of its own partition.
    pub hits: Vec<Found>,
    /// What the present holder has measured, and has yet to add to the hits.
    #[serde(skip)]
    pub ranked: Vec<Found>,
    pub neighbours: Nearby,
    pub partial: bool,
    pub missing_partitions: Vec<PartitionId>,
    pub trace: Trace,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Found {
    pub hit: Hit,
    pub version: u64,
}

impl Message {
    /// How long this can afford to wait for a busy thread. `None` for news, which takes no time to
    /// handle. A search that is under way is more pressing than one that may yet be turned away.
    pub fn affordable_wait(&self) -> Option<Duration> {
        let Body::Baton(baton) = &self.body else { return None };
        let wait = affordable_wait(baton.time_left);
        Some(if baton.is_new_search() { wait } else { wait / 8 })
    }

    pub fn is_for_wiring(&self) -> bool {
        matches!(&self.body, Body::Baton(baton) if baton.purpose == Purpose::Wiring)
    }

    /// Charges a wait to the search's deadline.
    pub fn spend(&mut self, waited: Duration) {
        if let Body::Baton(baton) = &mut self.body {
            baton.time_left = baton.time_left.saturating_sub(waited);
        }
    }
}

impl Baton {
    pub fn for_hits(
        ticket: Ticket,
        coordinator: Endpoint,
        request: Request,
        collection: &Collection,
    ) -> Self {
        let Request { vector, k, deadline, beam, ignore, .. } = request;
        let tuning = request.tuning.unwrap_or(collection.tuning);
        let within_limits = |width: usize| width.clamp(k, MAX_BEAM as usize);
        let space = &collection.layout.space;
        let is_dot = space.scoring() == Scoring::Dot;
        let factor = if is_dot && !tuning.is_calibrated() { UNCALIBRATED_DOT_FACTOR } else { 1 };
        let usual = factor * (tuning.beam as usize + 3 * k.saturating_sub(10) / 2);
        let mut width = match (beam, tuning.slack) {
            (Some(beam), _) => Width::fixed(within_limits(beam as usize)),
            // Slack is calibrated for ten results, and means something else for any other number.
            (None, Some(slack)) if k == 10 => {
                let (least, most) = (
                    within_limits((usual / 4).max(NARROWEST_SLACK_BEAM).min(usual)),
                    within_limits(3 * usual),
                );
                Width { least, most, slack, unfamiliar: None }
            }
            (None, _) => Width::fixed(within_limits(usual)),
        };
        width.unfamiliar = beam.is_none().then(|| {
            let slack = if is_dot { UNFAMILIAR_DOT_SLACK } else { UNFAMILIAR_SLACK };
            // When the recall watch asks for more than the collection's beam, this must grow too.
            let effort = (tuning.beam as f32 / collection.tuning.beam as f32).max(1.0);
            Unfamiliar {
                beyond: space.to_score(tuning.familiar_distance),
                most: within_limits(UNFAMILIAR_BEAM + 4 * usual),
                // Scores lie closer together at higher ranks.
                slack: slack * effort.cbrt() * (10.0 / k.max(10) as f32).sqrt().sqrt(),
                sigma: 0.0,
            }
        });
        // Whoever asks for a wider beam wants recall, and should not lose it to the gain rule.
        let widened = beam.map_or(1.0, |beam| (beam as f32 / usual as f32).max(1.0));
        let min_gain = tuning.min_gain / (widened * widened);
        let mut baton = Self {
            ticket,
            coordinator,
            collection: request.collection,
            purpose: Purpose::Hits,
            query: vector,
            time_left: deadline,
            k,
            width,
            min_gain: min_gain * k.max(10) as f32 / 10.0,
            doubt_sigmas: doubt_sigmas(min_gain),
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
        let mut baton = Self {
            ticket,
            coordinator,
            collection: request.collection,
            purpose: Purpose::Wiring,
            query: point,
            time_left: WIRING_TIME,
            k: count,
            width: Width::fixed(count.max(collection.tuning.beam as usize)),
            min_gain: collection.tuning.min_gain.max(LEAST_WIRING_GAIN) * count as f32 / 10.0,
            ignore: Some(vertex),
            ..Self::default()
        };
        baton.survey(&collection.layout);
        baton
    }

    fn survey(&mut self, layout: &Layout) {
        let point = self.point(layout);
        let survey = layout.survey(self.scoring(layout), &point);
        (self.nearest, self.seeds, self.gains) = (survey.nearest, survey.seeds, survey.shares);
        self.set_homes(layout, self.seeds[0].cell, layout.stage.searched_generation(), &point);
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
    /// A search does so only once.
    pub fn begin_again(&mut self, layout: &Layout) -> Option<&mut Self> {
        if std::mem::replace(&mut self.is_second_try, true) {
            // If there are fewer vertices than that, all were read, and there are no more.
            self.findings.partial = self.beam.len() >= self.ranks_to_list();
            return None;
        }
        (self.beam, self.leads, self.drained) = Default::default();
        self.width.least = self.width.least.max(self.ranks_to_list());
        self.width.most = self.width.most.max(self.width.least);
        self.survey(layout);
        Some(self)
    }

    /// Gives up thresholds that were fitted to other queries, if they are less generous than those
    /// of a collection that was never calibrated.
    pub fn distrust_calibration(&mut self) {
        let Tuning { min_gain, .. } = Tuning::default();
        self.min_gain = self.min_gain.min(min_gain * self.k.max(10) as f32 / 10.0);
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
    pub fn progress(&self) -> (usize, u32, usize) {
        (self.drained.len(), self.generation, self.homes.len())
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

impl Findings {
    /// Records that the search needed `partition` and did not get all that it holds.
    pub fn miss(&mut self, partition: PartitionId) {
        self.partial = true;
        if !self.missing_partitions.contains(&partition) {
            self.missing_partitions.push(partition);
        }
    }

    pub fn into_answer(self, k: usize) -> Answer {
        let Self { hits, partial, missing_partitions, trace, .. } = self;
        let hits = hits.iter().take(k).map(|found| found.hit).collect();
        Answer { hits, partial, missing_partitions, trace }
    }

    pub fn add_ranked(&mut self, k: usize) {
        while let Some(found) = self.ranked.pop() {
            self.add_hit(found, k);
        }
    }

    /// Keeps `found` if it is among the `k` nearest.
    pub fn add_hit(&mut self, found: Found, k: usize) {
        // While an overwrite is under way, both of an id's vectors are stored.
        if let Some(twin) = self.hits.iter().position(|other| other.hit.id == found.hit.id) {
            if self.hits[twin].version >= found.version {
                return;
            }
            self.hits.remove(twin);
        }
        let key = |found: &Found| (found.hit.distance, found.hit.id);
        let rank = self.hits.partition_point(|other| key(other) < key(&found));
        self.hits.insert(rank, found);
        self.hits.truncate(k + SPARE_HITS);
    }
}

/// Hits kept beyond `k`, to stand in for one that turns out to have been overwritten.
const SPARE_HITS: usize = 2;
