//! Runs the shadow searches that each collection's [`RecallMonitor`] asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use trellis_search::{Answer, EngineRequest, RecallMonitor, SearchError, View};
use trellis_types::{CollectionId, Moment, ServerId};

use super::{Callback, Searcher};

type AnswerCallback = Callback<Result<Answer, SearchError>>;

/// One server's recall monitors, which its search threads share.
pub struct RecallMonitors {
    view: Arc<ArcSwap<View>>,
    monitors: Mutex<BTreeMap<CollectionId, RecallMonitor>>,
}

impl RecallMonitors {
    pub(super) fn new(view: Arc<ArcSwap<View>>) -> Self {
        Self { view, monitors: Mutex::default() }
    }

    /// The recall that was last measured, and the strictness that searches are given.
    pub fn reading(&self, collection: CollectionId) -> Option<(Option<f32>, f32)> {
        self.monitors
            .lock()
            .get(&collection)
            .map(|monitor| (monitor.recall(), monitor.strictness()))
    }

    /// Sets a search's strictness, and returns the callback for its answer. If the monitor samples
    /// this search, the callback also starts the shadow search. `me` is this server.
    pub(super) fn observe(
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
        let shadow = self.monitors.lock().entry(id).or_default().prepare_search(request, load, now);
        let Some(shadow) = shadow else { return reply };
        let (monitors, searcher) = (self.clone(), searcher.clone());
        Box::new(move |result| {
            if let Some(usual) = result.as_ref().ok().filter(|usual| !usual.partial).cloned() {
                searcher.submit(shadow, move |shadow| monitors.record(id, &usual, shadow));
            }
            reply(result);
        })
    }

    fn record(&self, id: CollectionId, usual: &Answer, shadow: Result<Answer, SearchError>) {
        let view = self.view.load();
        let mut monitors = self.monitors.lock();
        monitors.retain(|id, _| view.collections.contains_key(id));
        if let (Some(monitor), Ok(shadow)) = (monitors.get_mut(&id), shadow) {
            let collection = &view.collections[&id];
            monitor.record(
                usual,
                &shadow,
                collection.layout.router.dim(),
                collection.target_recall,
            );
        }
    }
}
