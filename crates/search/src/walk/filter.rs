//! A filtered search's plan, and its questions to the columns.
//!
//! Where many vertices match, the search walks as any other does, and the rest only guide it. Otherwise it
//! scans its [matches](super::matches).

use std::cell::OnceCell;

use trellis_filter::Filter;
use trellis_graph::{Hit, Slab};
use trellis_routing::RoutingLayout;
use trellis_store::{Matcher, SlotMask, Verdict};
use trellis_types::{Address, CellId, PartitionId};

use super::Walk;
use crate::baton::filtering::Plan;
use crate::graph::local_graph::LocalGraph;
use crate::ladder::effort::FEWEST_JUDGED;
use crate::recall::BROAD_SHARE;

/// So many of the nearest cells show what share of the vertices match.
const SAMPLED_CELLS: usize = 4;
/// A search for few results walks if at least this share match. A walk's cost grows faster with their number
/// than a scan's, so the share grows by this power of it.
const WALKED_SHARE: f32 = 0.07;
const WALKED_BY_SIZE: f32 = 0.25;
/// A walk's slack shrinks by this power of that share, since it passes many vertices for each result.
const SLACK_POWER: f32 = 0.55;
/// Putting a filter to a slab takes as long as following this many edges, for each of its conditions.
const EDGES_PER_CONDITION: usize = 12;

/// The filter, as each replica that a slice has reached sees it.
#[derive(Default)]
pub(crate) struct Matchers<'a> {
    filter: Option<&'a Filter>,
    /// By the partition's position in the layout. It is empty without a filter.
    made: Vec<OnceCell<Option<Box<Matcher<'a>>>>>,
}

impl<'a> Matchers<'a> {
    #[inline]
    pub fn new(filter: Option<&'a Filter>, layout: &RoutingLayout) -> Self {
        let count = if filter.is_some() { layout.partitions.len() } else { 0 };
        Self { filter, made: std::iter::repeat_with(OnceCell::new).take(count).collect() }
    }
}

impl<'a> LocalGraph<'a, '_> {
    /// That of a cell's replica, if it is here and there is a filter.
    #[inline]
    pub fn matcher(&self, cell: CellId) -> Option<&Matcher<'a>> {
        self.matcher_at(*self.layout.cells.get(cell.0 as usize)? as usize)
    }

    pub fn matcher_of(&self, partition: PartitionId) -> Option<&Matcher<'a>> {
        self.matcher_at(self.layout.position_of(partition)?)
    }

    #[inline]
    fn matcher_at(&self, position: usize) -> Option<&Matcher<'a>> {
        let make = || {
            let index = self.replicas.get(self.layout.partitions[position].id)?;
            Some(Box::new(index.columns.matcher(self.matchers.filter?)))
        };
        self.matchers.made.get(position)?.get_or_init(make).as_deref()
    }

    /// What the columns say of a live vertex, if there is a filter.
    #[inline(never)]
    pub fn verdict(&self, vertex: Address) -> Verdict {
        self.matcher(vertex.cell).map_or(Verdict::No, |matcher| matcher.verdict(vertex))
    }

    #[inline]
    pub fn may_match(&self, vertex: Address) -> bool {
        self.verdict(vertex) != Verdict::No
    }

    pub fn prefetch_verdicts(&self, vertices: &[Hit]) {
        for &Hit { address, .. } in vertices {
            self.matcher(address.cell).inspect(|matcher| matcher.prefetch(address));
        }
    }
}

impl Walk<'_, '_> {
    /// Chooses between walking and scanning, unless an earlier holder has.
    pub(super) fn plan_filter(&mut self) {
        if let Plan::None = self.baton.progress.walk.filtering.plan {
            self.baton.progress.walk.filtering.plan = Plan::Walk(self.matching_share());
        }
        let size = self.baton.judged() as f32 / FEWEST_JUDGED as f32;
        let least = WALKED_SHARE * size.powf(WALKED_BY_SIZE);
        match self.baton.progress.walk.filtering.plan {
            Plan::Walk(share) if share >= least => {
                let (rules, factor) = (&mut self.notes.counts.rules, share.powf(SLACK_POWER));
                rules.slack *= factor;
                rules.scattered_slack *= factor;
            }
            _ => self.begin_scan(),
        }
    }

    /// Has spare vertices listed from the start, if the columns here cannot decide the filter.
    pub(super) fn expect_doubts(&mut self) {
        let (walk, filter) = (&self.baton.progress.walk, self.baton.query.filter.as_ref());
        let index = || walk.cells.near.iter().find_map(|near| self.graph.index_of(near.cell));
        if walk.filtering.spare == 0
            && filter.is_some_and(|filter| index().is_some_and(|at| !at.columns.can_decide(filter)))
            && !self.baton.has_begun()
        {
            self.baton.widen();
        }
    }

    /// Begins the scan if a filtered walk has found too few matches, or has taken long. Returns whether it has.
    pub(super) fn scan_if_matches_are_few(&mut self) -> bool {
        let Plan::Walk(_) = self.baton.progress.walk.filtering.plan else { return false };
        let is_long = self.steps() >= self.notes.counts.rules.most_steps
            && !self.baton.climb.is_falling_back();
        let gives_up = self.is_short_of_matches() || is_long;
        if gives_up {
            self.begin_scan();
        }
        gives_up
    }

    fn matching_share(&mut self) -> f32 {
        let near = self.baton.progress.walk.cells.near.iter();
        let slabs = near.filter_map(|near| {
            Some((self.graph.matcher(near.cell)?, self.graph.access.slabs_met(near.cell).next()?))
        });
        let (slabs, mut masks) = (Vec::from_iter(slabs.take(SAMPLED_CELLS)), Vec::new());
        let asked = slabs.iter().map(|&(matcher, slab)| (matcher, slab.id(), slab.slots()));
        Matcher::select_roughly(&Vec::from_iter(asked), &mut masks);
        let live = slabs.iter().map(|(_, slab)| slab.counts().live());
        let matches = live.clone().zip(&masks).map(|(live, of)| of.len().min(live));
        matches.sum::<usize>() as f32 / live.sum::<usize>().max(1) as f32
    }

    /// The slots of a slab that may match, if there is a filter.
    #[inline]
    pub(super) fn matching_slots(&mut self, slab: &Slab) -> Option<SlotMask> {
        let conditions = self.baton.query.filter.as_ref()?.tests().len();
        self.slice_edges = self.slice_edges.saturating_sub(EDGES_PER_CONDITION * conditions);
        let matcher = self.graph.matcher(slab.id().cell);
        Some(matcher.map_or(SlotMask::EMPTY, |matcher| matcher.select(slab.id(), slab.slots())))
    }

    /// Whether so many of the vertices around the query may be results that the walk is an ordinary one.
    pub(super) fn is_broad(&self) -> bool {
        match self.baton.progress.walk.filtering.plan {
            Plan::None => true,
            Plan::Walk(share) => share >= BROAD_SHARE,
            Plan::Scan { .. } => false,
        }
    }

    /// Readies the columns for the vertices that have just been scored, if there is a filter.
    #[inline]
    pub(super) fn prefetch_verdicts(&mut self) {
        if let Some(filter) = &self.baton.query.filter {
            let vertices = &self.notes.scored.live;
            self.slice_edges =
                self.slice_edges.saturating_sub(vertices.len() * filter.tests().len() / 2);
            self.graph.prefetch_verdicts(vertices);
        }
    }
}
