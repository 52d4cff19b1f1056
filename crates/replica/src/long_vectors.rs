//! Keeps a replica's list of its longest vectors and its far groups up to date.
//!
//! The list is not replicated. Every replica works out its own, so a server that has just started
//! can get one from any of them, whether or not the partition has a leader.
//!
//! An entry that inserts a vector which belongs in the list is *held*: the leader acks neither it nor a
//! later one until the other servers have the new list, or `LONGEST_HOLD` has passed.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use trellis_graph::{FarGroups, GroupSurvey, LongVectors, Longest};
use trellis_types::format::FormatVersion;
use trellis_types::timing::LONGEST_HOLD;
use trellis_types::{Address, Metric, Moment};

use crate::context::WriteContext;
use crate::state::PartitionState;

/// One slice of a pass over the graph scores about this many vector components, which takes a
/// fraction of a millisecond.
const SLICE_COMPONENTS: usize = 2 << 20;
/// The longest vectors change at most this often, since every server fetches each version of the
/// list.
const REVISE_INTERVAL: Duration = Duration::from_millis(15);
/// The time between two slices of a pass over the groups. Most passes take one.
const SURVEY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct LongVectorTracker {
    /// `None` unless the collection ranks by dot product.
    longest: Option<Longest>,
    /// Under the dot product this is `None` until the first pass is over, and during a later pass it
    /// is still the previous list. Otherwise it is `None` until there is a far group.
    list: Option<Arc<LongVectors>>,
    /// The partition's count of inserts and deletes when the list was last found to be right.
    revised_at_changes: Option<u64>,
    next_revision: Moment,
    /// The list is right for the log up to this index.
    listed_to: u64,
    /// The squared length above which a new vertex changes that list.
    least_to_enter: f32,
    /// The indexes of the held entries, each with when its hold ends at the latest.
    held: VecDeque<(u64, Moment)>,
    survey: GroupSurvey,
    /// The same count when the last such pass began.
    surveyed_at_changes: Option<u64>,
    next_survey: Moment,
    has_surveyed: bool,
}

impl LongVectorTracker {
    pub fn new(state: &PartitionState) -> Self {
        let is_dot = state.layout.space.schema().metric == Metric::Dot;
        Self {
            longest: is_dot.then(|| Longest::new(&state.index.read().graph)),
            list: None,
            revised_at_changes: None,
            next_revision: Moment::ZERO,
            listed_to: 0,
            least_to_enter: 0.0,
            held: VecDeque::new(),
            survey: GroupSurvey::default(),
            surveyed_at_changes: None,
            next_survey: Moment::ZERO,
            has_surveyed: false,
        }
    }

    pub fn list(&self) -> Option<&Arc<LongVectors>> {
        self.list.as_ref()
    }

    pub fn listed_to(&self) -> u64 {
        self.listed_to
    }

    /// From the first held entry to the last one that the list covers.
    pub fn held_and_listed(&self) -> Option<RangeInclusive<u64>> {
        let last = self.held.iter().rfind(|held| held.0 <= self.listed_to)?;
        Some(self.held[0].0..=last.0)
    }

    /// Entries up to this index may be acked.
    pub fn released_to(&self) -> u64 {
        self.held.front().map_or(u64::MAX, |&(index, _)| index - 1)
    }

    /// Ends the holds up to `index`, and returns whether there were any.
    pub fn release(&mut self, index: u64) -> bool {
        let count = self.held.partition_point(|held| held.0 <= index);
        self.held.drain(..count).len() > 0
    }

    pub fn handle_inserted(&mut self, cx: &WriteContext, state: &PartitionState, vertex: Address) {
        let graph = &state.index.read().graph;
        self.survey.look_at_vertex(graph, vertex);
        if let Some(longest) = &mut self.longest {
            longest.look_at_vertex(graph, vertex);
            if cx.format >= FormatVersion::SAFEGUARDS
                && self.held.back().is_none_or(|&(index, _)| index < state.applied)
                && Longest::squared_length(graph, vertex) > Some(self.least_to_enter)
            {
                self.held.push_back((state.applied, cx.now + LONGEST_HOLD));
            }
        }
    }

    pub fn poll(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        let changes = Some(state.protocol.totals.inserts + state.protocol.totals.deletes);
        self.revise_longest(cx, state, changes);
        while self.held.pop_front_if(|held| cx.due(held.1)).is_some() {}
        let awaits_longest = self.longest.is_some() && self.list.is_none();
        if cx.format >= FormatVersion::SAFEGUARDS && !awaits_longest {
            self.survey_groups(cx, state, changes);
        }
    }

    fn revise_longest(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        changes: Option<u64>,
    ) {
        let Some(longest) = &mut self.longest else { return };
        if self.revised_at_changes == changes || !cx.due(self.next_revision) {
            return;
        }
        let graph = &state.index.read().graph;
        if !longest.advance(graph, SLICE_COMPONENTS / graph.dim()) {
            return cx.resume_soon();
        }
        if self.list.as_ref().is_none_or(|list| list.digest_of_vertices() != longest.digest(graph))
        {
            let mut list = longest.list(graph);
            list.far_groups =
                self.list.take().map(|old| old.far_groups.clone()).unwrap_or_default();
            self.list = Some(Arc::new(list));
        }
        self.next_revision = cx.now + REVISE_INTERVAL;
        self.revised_at_changes = changes;
        (self.listed_to, self.least_to_enter) = (state.applied, longest.least_to_enter(graph));
        if longest.is_stale(graph) {
            *longest = Longest::new(graph);
            self.revised_at_changes = None;
            cx.wake_at(self.next_revision);
        }
    }

    fn survey_groups(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        changes: Option<u64>,
    ) {
        let is_in_pass = self.survey.is_in_pass();
        if !is_in_pass && self.surveyed_at_changes == changes || !cx.due(self.next_survey) {
            return;
        }
        self.next_survey = cx.now + SURVEY_INTERVAL;
        if !is_in_pass {
            self.surveyed_at_changes = changes;
        }
        let (graph, router) = (&state.index.read().graph, &state.layout.router);
        if let Some(groups) = self.survey.advance(graph, router, SLICE_COMPONENTS) {
            self.set_groups(groups);
            self.has_surveyed = true;
        } else if !self.has_surveyed {
            // Searches may have no list at all until the first pass is over.
            self.next_survey = cx.now;
            return cx.resume_soon();
        }
        if self.survey.is_in_pass() || self.surveyed_at_changes != changes {
            cx.wake_at(self.next_survey);
        }
    }

    fn set_groups(&mut self, groups: FarGroups) {
        if self.list.as_ref().map_or(!groups.is_empty(), |list| list.far_groups != groups) {
            Arc::make_mut(self.list.get_or_insert_default()).far_groups = groups;
        }
    }
}
