//! Runs the shadow searches that each collection's [`RecallMonitor`] asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use trellis_search::{Answer, EngineRequest, RecallMonitor, SearchError, ShadowPace, View};
use trellis_types::{CollectionId, Moment};

use super::{Callback, Searcher};
use crate::Handle;

type AnswerCallback = Callback<Result<Answer, SearchError>>;

/// One server's recall monitors, which its search threads share.
#[derive(Default)]
pub struct RecallMonitors(Mutex<Monitors>);

#[derive(Default)]
struct Monitors {
    by_collection: BTreeMap<CollectionId, RecallMonitor>,
    pace: ShadowPace,
}

impl RecallMonitors {
    /// The recall that was last measured, and the strictness that searches are given.
    pub fn reading(&self, collection: CollectionId) -> Option<(Option<f32>, f32)> {
        let monitors = self.0.lock();
        monitors
            .by_collection
            .get(&collection)
            .map(|monitor| (monitor.recall(), monitor.strictness()))
    }

    fn record_error(&self, id: CollectionId) {
        let mut monitors = self.0.lock();
        monitors.pace.end(None);
        monitors.by_collection.entry(id).and_modify(RecallMonitor::record_error);
    }

    fn record(&self, view: &View, id: CollectionId, usual: &Answer, shadow: Option<Answer>) {
        let Monitors { by_collection, pace } = &mut *self.0.lock();
        pace.end(shadow.as_ref());
        by_collection.retain(|id, _| view.collections.contains_key(id));
        if let (Some(monitor), Some(shadow)) = (by_collection.get_mut(&id), shadow) {
            monitor.record(usual, &shadow, view.collections[&id].target_recall);
        }
    }
}

impl Handle {
    /// Sets a search's strictness, and returns the callback for its answer. If the monitor samples
    /// this search, the callback also starts the shadow search.
    pub(super) fn observe_recall(
        self: &Arc<Self>,
        request: &mut EngineRequest,
        reply: AnswerCallback,
        (view, now): (&View, Moment),
        searcher: &Searcher,
    ) -> AnswerCallback {
        let id = request.collection;
        if !view.collections.contains_key(&id) {
            return reply;
        }
        let shadow = {
            let Monitors { by_collection, pace } = &mut *self.recall_monitors.0.lock();
            by_collection.entry(id).or_default().prepare_search(request, pace, now)
        };
        let Some(shadow) = shadow else { return reply };
        let (handle, searcher) = (self.clone(), searcher.for_key(request.key));
        Box::new(move |result| {
            match result.clone() {
                Ok(usual) => searcher.submit(shadow, move |shadow| {
                    handle.recall_monitors.record(&handle.view.load(), id, &usual, shadow.ok())
                }),
                Err(_) => handle.recall_monitors.record_error(id),
            }
            reply(result);
        })
    }
}
