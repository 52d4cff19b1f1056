//! Keeps a replica's [summary](PartitionSummary) up to date: its longest vectors and its far groups.
//!
//! The summary is not replicated. Every replica works out its own, and revises it as it applies each
//! entry, so a replica with a read lease lists every long vector and outlier that has been saved.
//!
//! An entry that changes the longest vectors, or lists an outlier, is *held*: the leader acks neither it nor
//! a later one while another server may be using an older summary. Followers note the holds too, in case they lead.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_graph::{FarGroups, Graph, GroupSurvey, LongVectors, Longest, SlabId};
use trellis_types::timing::SUMMARY_GRANT;
use trellis_types::{Address, Metric, Moment};

use crate::context::WriteContext;
use crate::state::PartitionState;
use crate::upkeep::Chore;

/// One slice of a pass over the graph scores about this many vector components, which takes a
/// fraction of a millisecond.
const SLICE_COMPONENTS: usize = 2 << 20;
/// The same for the survey of groups, and what that costs.
const SURVEY_SLICE_COMPONENTS: usize = 1 << 18;
const SURVEY_SLICE_COST: Duration = Duration::from_micros(200);
/// The time between two passes over the groups. Most passes take less than a slice.
const SURVEY_INTERVAL: Duration = Duration::from_millis(400);

/// What every server is told of a partition, so that a search can tell whether to go there.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PartitionSummary {
    /// A log index that has settled. The list covers the inserts of every entry up to it.
    pub version: u64,
    pub list: Arc<LongVectors>,
}

pub(crate) struct LongVectorTracker {
    /// Under the dot product, the outcome of the last whole pass, and the pass that is under way.
    longest: Option<Longest>,
    pass: Option<Longest>,
    /// `None` until the first pass is over: for the longest vectors under the dot product, and otherwise
    /// for the groups.
    list: Option<Arc<LongVectors>>,
    /// The partition's count of inserts and deletes after the last entry.
    changes: u64,
    /// The indexes of the held entries, each with when its hold ends, which is known once it has settled.
    held: VecDeque<(u64, Moment)>,
    survey: GroupSurvey,
    /// The same count when the last such pass began.
    surveyed_at_changes: Option<u64>,
    next_survey: Moment,
    has_surveyed: bool,
    /// The generation of the router that the survey last used.
    surveyed_generation: u32,
}

impl LongVectorTracker {
    pub fn new(state: &PartitionState) -> Self {
        let is_dot = state.layout.space.schema().metric == Metric::Dot;
        // An entry that the checkpoint covers may still be held.
        let inherited = (is_dot && changes(state) > 0).then_some((state.applied, Moment::NEVER));
        Self {
            longest: None,
            pass: is_dot.then(|| Longest::new(&state.index.read().graph)),
            list: None,
            changes: changes(state),
            held: inherited.into_iter().collect(),
            survey: GroupSurvey::default(),
            surveyed_at_changes: None,
            next_survey: Moment::ZERO,
            has_surveyed: false,
            surveyed_generation: 0,
        }
    }

    pub fn is_by_dot(&self) -> bool {
        self.longest.is_some() || self.pass.is_some()
    }

    pub fn list(&self) -> Option<&Arc<LongVectors>> {
        self.list.as_ref()
    }

    pub fn summary(&self, state: &PartitionState) -> Option<PartitionSummary> {
        let version = state.index.settled().min(state.applied);
        Some(PartitionSummary { version, list: self.list.clone()? })
    }

    /// The last held entry that the summary's version covers.
    pub fn last_held(&self, state: &PartitionState) -> Option<u64> {
        let mut held = self.held.iter().map(|&(index, _)| index);
        held.rfind(|&index| index <= state.index.settled() && self.list.is_some())
    }

    /// The last held entry, unless it is known to have settled.
    pub fn unsettled(&self) -> Option<u64> {
        self.held.back().filter(|held| held.1 == Moment::NEVER).map(|held| held.0)
    }

    /// Entries up to this index may be acked.
    pub fn released_to(&self) -> u64 {
        self.held.front().map_or(u64::MAX, |&(index, _)| index.saturating_sub(1))
    }

    /// Ends the holds up to `index`, and returns whether there were any.
    pub fn release(&mut self, index: u64) -> bool {
        let count = self.held.partition_point(|held| held.0 <= index);
        self.held.drain(..count).len() > 0
    }

    pub fn handle_inserted(&mut self, state: &PartitionState, vertex: Address) {
        let graph = &state.index.read().graph;
        self.survey.look_at_vertex(graph, &state.layout.router, vertex);
        for longest in self.longest.iter_mut().chain(&mut self.pass) {
            longest.look_at_vertex(graph, vertex);
        }
    }

    pub fn handle_reanchored(&mut self, slab: SlabId) {
        self.survey.forget_slab(slab);
    }

    /// Call this after each entry, once its inserts have been handled.
    pub fn handle_applied(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        if std::mem::replace(&mut self.changes, changes(state)) == self.changes {
            return;
        }
        let has_long_vectors = self.is_by_dot() && self.revise(&state.index.read().graph);
        if self.list_outliers(cx, state) || has_long_vectors {
            self.held.push_back((state.applied, Moment::NEVER));
        }
    }

    /// Lists the outliers that have just been inserted. Returns `false` if the list is sure to be as it was.
    fn list_outliers(&mut self, cx: &mut WriteContext, state: &PartitionState) -> bool {
        if !self.survey.has_new_outliers() {
            return false;
        }
        // The first pass, which is under way, will list them.
        if !self.has_surveyed {
            return true;
        }
        let groups = self.survey.list(&state.index.read().graph, &state.layout.router);
        self.set_groups(cx, groups)
    }

    pub fn poll(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        if let Some(pass) = &mut self.pass {
            let graph = &state.index.read().graph;
            if pass.advance(graph, SLICE_COMPONENTS / graph.dim()) {
                self.longest = self.pass.take();
                self.revise(graph);
            }
            cx.resume_soon();
        }
        let untimed = self.held.iter_mut().rev().take_while(|held| held.1 == Moment::NEVER);
        for (_, until) in untimed.filter(|held| held.0 <= state.index.settled()) {
            *until = cx.now + SUMMARY_GRANT;
        }
        while self.held.pop_front_if(|held| cx.due(held.1)).is_some() {}
        if self.list.is_some() || !self.is_by_dot() {
            self.survey_groups(cx, state);
        }
    }

    /// Brings the longest vectors up to date. Returns `false` if they are sure to be as they were.
    fn revise(&mut self, graph: &Graph) -> bool {
        let Some(longest) = &self.longest else { return true };
        if self.pass.is_none() && longest.is_stale(graph) {
            self.pass = Some(Longest::new(graph));
        }
        if self.list.as_ref().is_some_and(|list| list.digest_of_vertices() == longest.digest(graph))
        {
            return false;
        }
        let mut list = longest.list(graph);
        list.far_groups = self.list.take().map(|old| old.far_groups.clone()).unwrap_or_default();
        self.list = Some(Arc::new(list));
        true
    }

    fn survey_groups(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        let changes = Some(self.changes);
        let is_in_pass = self.survey.is_in_pass();
        if !is_in_pass && self.surveyed_at_changes == changes || !cx.due(self.next_survey) {
            return;
        }
        self.next_survey = cx.entry_pace.time_for_background_within(SURVEY_INTERVAL, cx.now);
        if !is_in_pass {
            self.surveyed_at_changes = changes;
        }
        let generation = state.layout.version.generation;
        if std::mem::replace(&mut self.surveyed_generation, generation) != generation {
            self.survey.forget_limits();
        }
        let (graph, router) = (&state.index.read().graph, &state.layout.router);
        let components = if self.has_surveyed { SURVEY_SLICE_COMPONENTS } else { SLICE_COMPONENTS };
        if let Some(groups) = self.survey.advance(graph, router, components) {
            self.set_groups(cx, groups);
            self.has_surveyed = true;
        } else if !self.has_surveyed {
            // Searches may have no list at all until the first pass is over.
            self.next_survey = cx.now;
            return cx.resume_soon();
        } else {
            cx.upkeep.charge(Chore::Survey, SURVEY_SLICE_COST, cx.now);
            self.next_survey = cx.upkeep.paid_until(Chore::Survey);
        }
        let has_more = self.survey.is_in_pass() || self.surveyed_at_changes != changes;
        if has_more && cx.due(self.next_survey) {
            cx.resume_soon();
        }
    }

    /// Returns whether they differ from the last.
    fn set_groups(&mut self, cx: &mut WriteContext, groups: FarGroups) -> bool {
        let differs = self.list.as_ref().is_none_or(|list| list.far_groups != groups);
        if differs {
            Arc::make_mut(self.list.get_or_insert_default()).far_groups = groups;
            cx.has_summary_news = true;
        }
        differs
    }
}

fn changes(state: &PartitionState) -> u64 {
    let totals = &state.protocol.totals;
    totals.inserts + totals.deletes + totals.reanchorings
}
