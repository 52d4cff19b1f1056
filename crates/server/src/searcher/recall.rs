//! Runs the trials that each collection's [`RecallWatch`] asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use trellis_search::{Answer, RecallWatch, Request, SearchError, View};
use trellis_types::{CollectionId, Moment, ServerId};

use super::{Callback, Searcher};

type Reply = Callback<Result<Answer, SearchError>>;

/// One server's watches, which its search threads share.
pub struct Watches {
    view: Arc<ArcSwap<View>>,
    watches: Mutex<BTreeMap<CollectionId, RecallWatch>>,
}

impl Watches {
    pub(super) fn new(view: Arc<ArcSwap<View>>) -> Self {
        Self { view, watches: Mutex::default() }
    }

    /// The recall that was last measured, and the strictness that searches are given.
    pub fn reading(&self, collection: CollectionId) -> Option<(Option<f32>, f32)> {
        self.watches.lock().get(&collection).map(|watch| (watch.recall(), watch.strictness()))
    }

    /// Sets a search's strictness, and returns what to do with its answer. `me` is this server.
    pub(super) fn watch(
        self: &Arc<Self>,
        request: &mut Request,
        reply: Reply,
        (view, me, now): (&View, ServerId, Moment),
        searcher: &Searcher,
    ) -> Reply {
        let id = request.collection;
        if !view.collections.contains_key(&id) {
            return reply;
        }
        let load = view.loads.get(&me).copied().unwrap_or(1.0);
        let trial = self.watches.lock().entry(id).or_default().watch(request, load, now);
        let Some(trial) = trial else { return reply };
        let (watches, searcher) = (self.clone(), searcher.clone());
        Box::new(move |result| {
            if let Some(usual) = result.as_ref().ok().filter(|usual| !usual.partial).cloned() {
                searcher.submit(trial, move |trial| watches.record(id, &usual, trial));
            }
            reply(result);
        })
    }

    fn record(&self, id: CollectionId, usual: &Answer, trial: Result<Answer, SearchError>) {
        let view = self.view.load();
        let mut watches = self.watches.lock();
        watches.retain(|id, _| view.collections.contains_key(id));
        if let (Some(watch), Ok(trial)) = (watches.get_mut(&id), trial) {
            let collection = &view.collections[&id];
            watch.record(usual, &trial, collection.layout.router.dim(), collection.target_recall);
        }
    }
}
