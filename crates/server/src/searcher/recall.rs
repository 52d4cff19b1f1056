//! Runs the shadow searches that each collection's [`RecallMonitor`] asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use trellis_search::{Answer, EngineRequest, RecallMonitor, SearchError, View};
use trellis_types::{CollectionId, Moment, ServerId};

use super::{Callback, Searcher};
use crate::Handle;

type AnswerCallback = Callback<Result<Answer, SearchError>>;

/// One server's recall monitors, which its search threads share.
#[derive(Default)]
pub struct RecallMonitors(Mutex<BTreeMap<CollectionId, RecallMonitor>>);

impl RecallMonitors {
    /// The recall that was last measured, and the strictness that searches are given.
    pub fn reading(&self, collection: CollectionId) -> Option<(Option<f32>, f32)> {
        self.0.lock().get(&collection).map(|monitor| (monitor.recall(), monitor.strictness()))
    }

    fn record_error(&self, id: CollectionId) {
        self.0.lock().entry(id).and_modify(RecallMonitor::record_error);
    }

    fn record(&self, view: &View, id: CollectionId, usual: &Answer, shadow: Option<Answer>) {
        let mut monitors = self.0.lock();
        monitors.retain(|id, _| view.collections.contains_key(id));
        if let (Some(monitor), Some(shadow)) = (monitors.get_mut(&id), shadow) {
            let collection = &view.collections[&id];
            let dim = collection.layout.router.dim();
            monitor.record(usual, &shadow, dim, collection.target_recall);
        }
    }
}

impl Handle {
    /// Sets a search's strictness, and returns the callback for its answer. If the monitor samples
    /// this search, the callback also starts the shadow search. `me` is this server.
    pub(super) fn observe_recall(
        self: &Arc<Self>,
        request: &mut EngineRequest,
        reply: AnswerCallback,
        (view, me, now): (&View, ServerId, Moment),
        searcher: &Searcher,
    ) -> AnswerCallback {
        let id = request.collection;
        if !view.collections.contains_key(&id) {
            return reply;
        }
        let load = view.loads.get(&me).copied().unwrap_or(1.0);
        let monitors = &self.recall_monitors.0;
        let shadow = monitors.lock().entry(id).or_default().prepare_search(request, load, now);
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
