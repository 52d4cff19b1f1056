//! What a filter changes in a search, apart from the [scan of its matches](crate::walk).
//!
//! **Every hit matches.** A record becomes a hit in one of two ways. Either its replica's columns said
//! that it matches, under the lock that found the record. Or its payload was read with it, and the
//! filter was put to that.
//!
//! Columns cannot judge ids or undeclared fields. The walk takes a vertex in doubt for a match, and lists
//! some *spare* vertices to make up for those that turn out not to be. If they do not suffice, the search
//! begins again with more, and in the end as an exact search.

use serde::{Deserialize, Serialize};
use trellis_filter::{COST_PER_TURN, Filter};
use trellis_routing::RoutingLayout;
use trellis_store::{Located, PayloadWish, Record, VectorIndex, Verdict};
use trellis_types::{Address, CellId, PartitionId};
use trellis_vector::Space;

use crate::baton::Baton;
use crate::handoff::gain::CERTAIN;

/// Each new try has this many times as many spare vertices, up to the most.
const WIDENING: usize = 6;
const MOST_SPARE: usize = 2000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Filtering {
    pub plan: Plan,
    pub spare: usize,
    pub order: CellOrder,
    /// Whether a vertex in doubt has been listed.
    has_doubts: bool,
}

/// The order in which a scan takes cells. It travels, since making it reads up to 2,048 centroids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CellOrder {
    /// The nearest cells on any server, best first.
    #[serde(with = "crate::baton::raw")]
    pub ranked: Vec<(CellId, f32)>,
    /// How many each router was asked for.
    pub asked: usize,
    /// The generation of the newest of those routers, and whether the former one was asked too.
    pub routers: (u32, bool),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Plan {
    /// There is no filter, or no holder has looked at it yet.
    #[default]
    None,
    /// Around the query, this share of the vertices match.
    Walk(f32),
    /// For each partition so far, the score of a centroid below which its cells have been scanned.
    Scan { covered: Vec<(PartitionId, f32)>, advances: usize },
}

impl Filtering {
    pub fn is_well_formed(&self) -> bool {
        self.spare <= MOST_SPARE
    }

    /// The score of a centroid below which the partition's cells have been scanned.
    pub fn covered(&self, partition: PartitionId) -> f32 {
        let Plan::Scan { covered, .. } = &self.plan else { return f32::NEG_INFINITY };
        covered.iter().find(|known| known.0 == partition).map_or(f32::NEG_INFINITY, |known| known.1)
    }

    /// How often a holder has taken the scan further.
    pub fn advances(&self) -> usize {
        if let Plan::Scan { advances, .. } = self.plan { advances } else { 0 }
    }
}

impl Baton {
    #[inline]
    pub fn scans_matches(&self) -> bool {
        matches!(self.progress.walk.filtering.plan, Plan::Scan { .. })
    }

    /// Whether a scan has more forwarding pointers than it can follow. It then has no horizon, and so
    /// finds their vertices itself. Only a narrow filter lets so many be near, so it has few matches to score.
    pub fn scans_every_cell(&self) -> bool {
        self.scans_matches()
            && self.progress.walk.filtering.spare == 0
            && self.progress.forwarded_hits.is_crowded(self.query.k)
    }

    /// Whether the search has scored the matches in a cell of `partition`, or is sure to.
    pub fn scans_cell(&self, cell: CellId, partition: PartitionId) -> bool {
        let filtering = &self.progress.walk.filtering;
        let covered = filtering.covered(partition);
        let mut scanned = filtering.order.ranked.iter().take_while(|at| at.1 < covered);
        self.query.is_exact
            || self.scans_every_cell()
            || covered == f32::INFINITY
            || scanned.any(|at| at.0 == cell)
    }

    /// The partitions that a scan may need, each with how far it has been covered.
    pub fn coverage(&self, layout: &RoutingLayout) -> impl Iterator<Item = (PartitionId, f32)> {
        let walk = &self.progress.walk;
        let former = layout.former.as_ref().filter(|_| walk.generation < layout.version.generation);
        let all = layout.partitions.iter().take(former.map_or(usize::MAX, |it| it.partitions));
        all.map(|at| (at.id, walk.filtering.covered(at.id)))
    }

    /// Sends a scan that has lost its horizon to every partition that has cells left.
    pub fn extend_scan_if_crowded(&mut self, layout: &RoutingLayout) {
        if self.scans_every_cell() && !self.is_sifting() {
            let open = self.coverage(layout).filter(|at| at.1 < f32::INFINITY);
            let open = Vec::from_iter(open.map(|at| (at.0, CERTAIN)));
            let gains = &mut self.progress.walk.gains;
            gains.retain(|known| open.iter().all(|at| at.0 != known.0));
            gains.splice(..0, open);
        }
    }

    /// What the columns say of a live vertex that is about to be listed.
    #[inline]
    pub fn judge(&mut self, index: &VectorIndex, vertex: Address) -> Verdict {
        self.judge_by(vertex, |filter| index.columns.verdict(filter, vertex))
    }

    /// The same, for a caller that has a quicker way to `ask` them.
    #[inline]
    pub fn judge_by(&mut self, vertex: Address, ask: impl FnOnce(&Filter) -> Verdict) -> Verdict {
        if self.hidden == Some(vertex) {
            return Verdict::No;
        }
        let Some(filter) = &self.query.filter else { return Verdict::Yes };
        let verdict = ask(filter);
        self.progress.walk.filtering.has_doubts |= verdict == Verdict::Maybe;
        verdict
    }

    /// Has a record's payload read with it, if the reply or the filter needs that.
    #[inline]
    pub fn with_payload<'a>(&self, record: Located<'a>, verdict: Verdict) -> Located<'a> {
        let Located::Disk(handle) = record else { return record };
        let is_in_doubt = self.query.filter.is_some() && verdict != Verdict::Yes;
        Located::Disk(handle.with_payload(if is_in_doubt {
            PayloadWish::ANY_SIZE
        } else {
            self.query.payloads
        }))
    }

    /// Whether a record that has been read fails the filter.
    #[inline]
    pub fn rejects(&mut self, record: &Record<'_>) -> bool {
        let Some(filter) = &self.query.filter else { return false };
        self.visit.filter_cost += record.payload().map_or(0, |stored| filter.cost(stored));
        let fails = record.payload().is_some_and(|stored| !filter.matches(record.id, stored));
        if fails {
            self.visit.rejected.push(record.id);
        }
        fails
    }

    /// Whether the filter has used up this turn at the thread.
    #[inline]
    pub fn has_filtered_enough(&self) -> bool {
        self.visit.filter_cost >= COST_PER_TURN
    }

    pub fn begin_filter_turn(&mut self) {
        self.visit.filter_turns += u32::from(self.has_filtered_enough());
        self.visit.filter_cost = 0;
    }

    /// Whether so many listed vertices have failed the filter that an unlisted one may be a result.
    pub fn has_used_up_its_spares(&self, space: &Space) -> bool {
        let (walk, hits) = (&self.progress.walk, &self.progress.results.hits);
        walk.filtering.has_doubts
            && (hits.get(self.query.k - 1).zip(walk.best.get(self.ranks_to_list() - 1)))
                .is_some_and(|(kth, last)| space.to_score(kth.hit.distance) > last.score)
    }

    /// Makes a filtered search's next try list more vertices. Returns false if it cannot.
    pub fn widen(&mut self) -> bool {
        if self.query.filter.is_none() || self.query.is_exact {
            return false;
        }
        let spare = &mut self.progress.walk.filtering.spare;
        self.query.is_exact = *spare == MOST_SPARE;
        *spare = (WIDENING * *spare).max(2 * self.query.k + 16).min(MOST_SPARE);
        if self.query.is_exact {
            self.progress.forwarded_hits.forget_left_out();
        }
        self.progress.walk.effort.width = self.progress.walk.effort.width.max(self.ranks_to_list());
        true
    }
}
