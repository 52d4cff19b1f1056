//! Runs the trials that each collection's [`RecallWatch`] asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use trellis_search::{Answer, RecallWatch, Request, SearchError, View};
use trellis_types::{CollectionId, Moment};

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

    /// The recall that was last measured, and the effort that searches are given.
    pub fn reading(&self, collection: CollectionId) -> Option<(Option<f32>, f32)> {
        self.watches.lock().get(&collection).map(|watch| (watch.recall(), watch.effort()))
    }

    /// Tunes a search, and returns what to do with its answer.
    pub(super) fn tune(
        self: &Arc<Self>,
        request: &mut Request,
        reply: Reply,
        (view, now): (&View, Moment),
        searcher: &Searcher,
    ) -> Reply {
        let id = request.collection;
        let Some(collection) = view.collections.get(&id) else { return reply };
        let trial = self.watches.lock().entry(id).or_default().tune(request, collection, now);
        let Some(thorough) = trial else { return reply };
        let (watches, searcher) = (self.clone(), searcher.clone());
        Box::new(move |result| {
            if let Some(usual) = result.as_ref().ok().filter(|usual| !usual.partial).cloned() {
                searcher.submit(thorough, move |thorough| watches.record(id, &usual, thorough));
            }
            reply(result);
        })
    }

    fn record(&self, id: CollectionId, usual: &Answer, thorough: Result<Answer, SearchError>) {
        let view = self.view.load();
        let mut watches = self.watches.lock();
        watches.retain(|id, _| view.collections.contains_key(id));
        if let (Some(watch), Ok(thorough)) = (watches.get_mut(&id), thorough) {
            watch.record(usual, &thorough, &view.collections[&id]);
        }
    }
}
