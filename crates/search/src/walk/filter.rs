//! A filtered search's plan, and its questions to the columns.
//!
//! Where many vertices match, the search walks as any other does, and the rest only guide it. Otherwise it
//! scans its [matches](super::matches).

use trellis_filter::Filter;
use trellis_graph::{Hit, Slab, SlabId};
use trellis_store::{Columns, SlotMask, Verdict};
use trellis_types::Address;

use super::Walk;
use crate::baton::filtering::Plan;
use crate::graph::local_graph::LocalGraph;
use crate::ladder::effort::FEWEST_JUDGED;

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
/// The filter is put to so many slabs at once.
const SLABS_AT_ONCE: usize = 8;

/// The slots that may match, of the last few slabs that the filter was put to.
#[derive(Default)]
pub(super) struct Selected {
    slabs: Vec<SlabId>,
    masks: Vec<SlotMask>,
}

impl LocalGraph<'_, '_> {
    #[inline(never)]
    pub fn may_match(&self, filter: &Filter, vertex: Address) -> bool {
        self.index_of(vertex.cell)
            .is_some_and(|at| at.columns.verdict(filter, vertex) != Verdict::No)
    }

    pub fn prefetch_verdicts(&self, filter: &Filter, vertices: &[Hit]) {
        let with_columns =
            |hit: &Hit| Some((&*self.index_of(hit.address.cell)?.columns, hit.address));
        Columns::prefetch_verdicts(filter, vertices.iter().filter_map(with_columns));
    }
}

impl Walk<'_, '_> {
    /// Chooses between walking and scanning, unless an earlier holder has.
    pub(super) fn plan_filter(&mut self) {
        self.notes.selected.slabs.clear();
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
        let slabs = near.filter_map(|near| self.graph.access.slabs(near.cell).first());
        let slabs = Vec::from_iter(slabs.take(SAMPLED_CELLS));
        self.select(&Vec::from_iter(slabs.iter().map(|slab| slab.id())));
        let live = slabs.iter().map(|slab| slab.counts().live());
        let matches =
            live.clone().zip(&self.notes.selected.masks).map(|(live, of)| of.len().min(live));
        matches.sum::<usize>() as f32 / live.sum::<usize>().max(1) as f32
    }

    fn select(&mut self, ids: &[SlabId]) {
        let (Some(filter), graph) = (&self.baton.query.filter, &self.graph) else { return };
        let with_columns = |id: &SlabId| {
            let index = graph.index_of(id.cell)?;
            Some((&*index.columns, index.graph.slab(*id)?))
        };
        let (found, Selected { slabs, masks }) =
            (Vec::from_iter(ids.iter().filter_map(with_columns)), &mut self.notes.selected);
        slabs.splice(.., found.iter().map(|(_, slab)| slab.id()));
        masks.clear();
        Columns::select_all(filter, &found, masks);
        self.slice_edges =
            self.slice_edges.saturating_sub(EDGES_PER_CONDITION * filter.tests().len() * ids.len());
    }

    /// The slots of a slab that may match, if there is a filter. The next slabs to scan are done with it.
    #[inline]
    pub(super) fn matching_slots(&mut self, slab: &Slab) -> Option<SlotMask> {
        self.baton.query.filter.as_ref()?;
        let known = self.notes.selected.slabs.iter().position(|&id| id == slab.id());
        if known.is_none() {
            let next = self.notes.to_scan.iter().rev().copied();
            self.select(&Vec::from_iter([slab.id()].into_iter().chain(next).take(SLABS_AT_ONCE)));
        }
        Some(self.notes.selected.masks[known.unwrap_or(0)].clone())
    }

    /// Readies the columns for the vertices that have just been scored, if there is a filter.
    #[inline]
    pub(super) fn prefetch_verdicts(&mut self) {
        if let Some(filter) = &self.baton.query.filter {
            let vertices = &self.notes.scored.live;
            self.slice_edges =
                self.slice_edges.saturating_sub(vertices.len() * filter.tests().len() / 2);
            self.graph.prefetch_verdicts(filter, vertices);
        }
    }
}
