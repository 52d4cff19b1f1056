//! Keeps a replica's list of its longest vectors up to date, under the dot product.
//!
//! The list is not replicated. Every replica works out its own, so a server that has just started
//! can get one from any of them, whether or not the partition has a leader.

use std::sync::Arc;
use std::time::Duration;

use trellis_graph::{LongVectors, Longest};
use trellis_types::{Address, Metric, Moment};

use crate::context::WriteContext;
use crate::state::PartitionState;

/// One slice of a pass over the graph scores about this many vector components, which takes a
/// fraction of a millisecond.
const SLICE_COMPONENTS: usize = 2 << 20;
/// The list changes at most this often, since every server fetches each version of it.
const REVISE_INTERVAL: Duration = Duration::from_millis(15);

pub(crate) struct LongVectorTracker {
    longest: Longest,
    /// `None` until the first pass is over. During a later pass, this is still the previous list.
    list: Option<Arc<LongVectors>>,
    /// The partition's count of inserts and deletes when the list was last found to be right.
    revised_at_changes: Option<u64>,
    next_revision: Moment,
}

impl LongVectorTracker {
    /// `None` unless the collection ranks by dot product.
    pub fn new(state: &PartitionState) -> Option<Self> {
        (state.layout.space.schema().metric == Metric::Dot).then(|| Self {
            longest: Longest::new(&state.index.read().graph),
            list: None,
            revised_at_changes: None,
            next_revision: Moment::ZERO,
        })
    }

    pub fn list(&self) -> Option<&Arc<LongVectors>> {
        self.list.as_ref()
    }

    pub fn handle_inserted(&mut self, state: &PartitionState, vertex: Address) {
        self.longest.look_at_vertex(&state.index.read().graph, vertex);
    }

    pub fn poll(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        let changes = Some(state.protocol.totals.inserts + state.protocol.totals.deletes);
        if self.revised_at_changes == changes || !cx.due(self.next_revision) {
            return;
        }
        let graph = &state.index.read().graph;
        if !self.longest.advance(graph, SLICE_COMPONENTS / graph.dim()) {
            return cx.resume_soon();
        }
        if self.list.as_ref().is_none_or(|list| list.digest() != self.longest.digest(graph)) {
            self.list = Some(Arc::new(self.longest.list(graph)));
        }
        self.next_revision = cx.now + REVISE_INTERVAL;
        self.revised_at_changes = changes;
        if self.longest.is_stale(graph) {
            self.longest = Longest::new(graph);
            self.revised_at_changes = None;
            cx.wake_at(self.next_revision);
        }
    }
}
