//! The recall monitor: it runs [trials](trellis_search::recall), and keeps what they show.
//!
//! Each server samples the searches that it coordinates, and tries them in batches (`trials`), with some
//! of its stored rows if the evidence is short of those (`wanted`, `rows`). Every partition is scanned for the
//! batch (`truth`), and every server is told the outcome (`calls`). So each has its own copy of the
//! evidence, which it saves and catches up (`keeper`). No search waits for any of this, and none of
//! it needs the metadata's group.

mod calls;
mod keeper;
mod rows;
mod trials;
mod truth;
mod wanted;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::runtime::{self, Builder, Runtime};
use trellis_search::recall::{MeasuredRecall, RecallMeter, Sampler, TrialBudget};
use trellis_search::{Answer, EngineRequest, SearchError, View};
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, Moment};

pub use self::calls::service;
use self::keeper::Keeper;
use self::trials::LiveSearch;
pub use self::trials::earn_evidence;
use crate::Handle;
use crate::host::priority::Priority;
use crate::reports::usage::UsageClients;
use crate::search_threads::Callback;

/// A collection's sample may take about this much memory, and all samples together the server's
/// memory divided by [`MEMORY_DIVISOR`].
const SAMPLE_BYTES: usize = 512 << 10;
const MEMORY_DIVISOR: u64 = 256;

type AnswerCallback = Callback<Result<Answer, SearchError>>;

#[derive(Default)]
pub struct RecallMonitor {
    pub keeper: Keeper,
    samples: Mutex<Samples>,
    meters: Mutex<BTreeMap<CollectionId, RecallMeter>>,
    budget: Mutex<TrialBudget>,
    /// Scans take turns at one thread, unless an import waits for them.
    scan_turn: tokio::sync::Mutex<()>,
    peers: UsageClients,
    runtime: OnceLock<runtime::Handle>,
}

#[derive(Default)]
struct Samples {
    by_collection: BTreeMap<CollectionId, Sampler<LiveSearch>>,
    hasher: RandomState,
    draws: u64,
    refreshed: Moment,
}

impl Samples {
    /// If this came every few seconds, one stall could fill a sample that stands for minutes of searches.
    fn refresh_if_old(&mut self, now: Moment) {
        if now >= self.refreshed + RecallMeter::SAMPLED_SPAN {
            self.refreshed = now;
            self.by_collection.values_mut().for_each(Sampler::refresh);
        }
    }
}

impl RecallMonitor {
    /// Reads the saved evidence, and starts the monitor's thread. Call it before there is any view.
    pub fn start(handle: Arc<Handle>) -> io::Result<()> {
        handle.recall.keeper.load(&handle.disk);
        let runtime = new_runtime(handle.threads())?;
        handle.recall.runtime.get_or_init(|| runtime.handle().clone());
        let run = move || {
            Priority::Background.assume();
            runtime.spawn(keeper::keep_evidence(handle.clone()));
            runtime.block_on(trials::keep_trying(&handle));
        };
        thread::Builder::new().name("recall".into()).spawn(run).map(drop)
    }

    /// The recall of a collection's recent searches, whichever servers coordinated them.
    pub fn measured(&self, collection: CollectionId) -> Option<MeasuredRecall> {
        self.meters.lock().get(&collection)?.read()
    }

    /// Returns the callback for a search's answer, which keeps both if the search is sampled.
    pub fn observe(
        handle: &Arc<Handle>,
        view: &View,
        request: &EngineRequest,
        reply: AnswerCallback,
    ) -> AnswerCallback {
        let id = request.collection;
        let is_usual = !request.is_shadow && !request.is_exact && request.beam.is_none();
        if !is_usual || view.format < FormatVersion::EVIDENCE || !view.collections.contains_key(&id)
        {
            return reply;
        }
        let share = (handle.server.memory_bytes / MEMORY_DIVISOR) as usize / view.collections.len();
        let bytes = LiveSearch::memory_bytes(request);
        let size = (share.min(SAMPLE_BYTES) / bytes)
            .min(RecallMeter::ENOUGH)
            .max((bytes <= SAMPLE_BYTES).into());
        let place = {
            let Samples { by_collection, hasher, draws, .. } = &mut *handle.recall.samples.lock();
            *draws += 1;
            by_collection.entry(id).or_default().choose(size, hasher.hash_one(*draws))
        };
        let Some(place) = place else { return reply };
        let (handle, mut search) = (handle.clone(), LiveSearch::of(request));
        Box::new(move |result| {
            result.iter().for_each(|answer| search.note(answer));
            reply(result);
            let mut samples = handle.recall.samples.lock();
            samples.by_collection.entry(id).or_default().put(place, search);
        })
    }

    /// Runs work on the monitor's thread, so that it and its scans have that thread's low priority.
    async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = trellis_api::Result<T>> + Send + 'static,
    ) -> trellis_api::Result<T> {
        let (work, outcome) = futures::FutureExt::remote_handle(work);
        self.runtime.wait().spawn(work);
        outcome.await
    }
}

/// Beside the scans, one thread saves the evidence, and one looks up peers' names.
fn new_runtime(scans: usize) -> io::Result<Runtime> {
    Builder::new_current_thread()
        .max_blocking_threads(scans + 2)
        // A thread that ended between two scans would take its CPU time out of the reports.
        .thread_keep_alive(Duration::MAX)
        .thread_name("recall")
        .enable_all()
        .build()
}

/// A number below `bound`, which must not be zero.
fn random_below(bound: usize) -> usize {
    RandomState::new().hash_one(()) as usize % bound
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::clock::thread_time;
    use crate::host::cpu_times::by_kind_of_thread;

    #[test]
    fn a_scan_still_counts_as_recall_when_the_next_is_long_in_coming() {
        let runtime = new_runtime(1).unwrap();
        let scan = || while thread_time() < Duration::from_millis(100) {};
        runtime.block_on(runtime.spawn_blocking(scan)).unwrap();
        // By default Tokio ends a thread that has been idle for ten seconds.
        thread::sleep(Duration::from_secs(11));
        let counted = by_kind_of_thread().remove("recall").unwrap_or_default();
        assert!(counted.user_seconds + counted.kernel_seconds >= 0.05, "{counted:?}");
    }
}
