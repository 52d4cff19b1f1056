//! Counts searches and writes as they end, for the whole server and for each collection.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwap;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use trellis_api::proto::Usage;
use trellis_api::{Error, ErrorCode, Outcome, WriteResult};
use trellis_search::Answer;
use trellis_security::{Key, KeyCounts};
use trellis_types::CollectionId;

use super::latencies::LatencyHistogram;
use crate::gateway::call::Call;
use crate::service::Service;

const SEARCH_OUTCOMES: [&str; 3] = ["full", "partial", "error"];
/// In the order of [`Outcome`].
const WRITE_OUTCOMES: [&str; 3] = ["unknown", "saved", "refused"];

#[derive(Clone, Copy)]
pub enum Traffic {
    Searches,
    Writes,
}

/// Whether an error is the cluster's failure, and not the caller's mistake.
pub fn is_failure(error: &Error) -> bool {
    error.code == ErrorCode::Overloaded || error.code.http_status() >= 500
}

fn count_for_key(call: &Call, traffic: Traffic, items: usize) {
    let Some(KeyCounts { searches, writes, .. }) = call.key().map(Key::counts) else { return };
    match traffic {
        Traffic::Searches => searches.fetch_add(items as u64, Relaxed),
        Traffic::Writes => writes.fetch_add(items as u64, Relaxed),
    };
}

pub struct Metrics {
    /// These never fall, even when a collection is dropped.
    all: Counts,
    by_collection: ArcSwap<BTreeMap<CollectionId, Arc<Counts>>>,
    write_seconds: Histogram,
    handoffs: Counter,
}

#[derive(Default)]
struct Counts {
    searches: [Counter; 3],
    writes: [Counter; 3],
    search_seconds: LatencyHistogram,
}

impl Default for Metrics {
    fn default() -> Self {
        let (all, by_collection, handoffs) = Default::default();
        let write_seconds = Histogram::new(exponential_buckets(1e-3, 2.0, 14));
        Self { all, by_collection, write_seconds, handoffs }
    }
}

impl Metrics {
    pub fn time_write(&self, took: Duration) {
        self.write_seconds.observe(took.as_secs_f64());
    }

    /// The part of a server's usage that is counted here.
    pub fn usage(&self) -> Usage {
        let [full, partial, error] = self.all.searches.each_ref().map(Counter::get);
        Usage {
            searches: full + partial + error,
            incomplete_searches: partial + error,
            handoffs: self.handoffs.get(),
            latency_counts: self.all.search_seconds.counts(),
            saved_writes: self.all.writes[Outcome::Saved as usize].get(),
            ..Default::default()
        }
    }
}

impl Service {
    pub fn count_search(
        &self,
        call: &Call,
        of: CollectionId,
        answer: Option<&Answer>,
        took: Duration,
    ) {
        count_for_key(call, Traffic::Searches, 1);
        self.metrics.handoffs.inc_by(answer.map_or(0, |answer| answer.trace.handoffs() as u64));
        self.add_to_counts(of, |counts| {
            let [full, partial, error] = &counts.searches;
            answer.map_or(error, |answer| if answer.partial { partial } else { full }).inc();
            counts.search_seconds.record(took);
        });
    }

    pub fn count_writes(&self, call: &Call, of: CollectionId, results: &[WriteResult]) {
        // An item has a code only if it was refused for what it asked.
        let counted = || results.iter().filter(|result| result.code.is_none());
        count_for_key(call, Traffic::Writes, counted().count());
        self.add_to_counts(of, |counts| {
            counted().for_each(|result| _ = counts.writes[result.outcome as usize].inc())
        });
    }

    /// Counts the items of a call that failed as a whole, such as in the lookup of an alias. They
    /// are charged to what this server last knew by that name.
    pub fn count_failed(
        &self,
        call: &Call,
        name: &str,
        traffic: Traffic,
        items: usize,
        error: &Error,
    ) {
        if !is_failure(error) {
            return;
        }
        count_for_key(call, traffic, items);
        let add = |counts: &Counts| {
            let ([.., failed], [.., refused]) = (&counts.searches, &counts.writes);
            match traffic {
                Traffic::Searches => failed.inc_by(items as u64),
                Traffic::Writes => refused.inc_by(items as u64),
            };
        };
        match self.handle.metadata().ok().and_then(|known| Some(known.known_as(name)?.0)) {
            Some(id) => self.add_to_counts(id, add),
            None => add(&self.metrics.all),
        }
    }

    fn add_to_counts(&self, id: CollectionId, add: impl Fn(&Counts)) {
        let Metrics { all, by_collection, .. } = &self.metrics;
        add(all);
        if let Some(own) = by_collection.load().get(&id) {
            return add(own);
        }
        // This makes counts for every collection that there is, and forgets those that are gone.
        by_collection.rcu(|known| {
            let Ok(metadata) = self.handle.metadata() else { return known.clone() };
            let counts = |&id| (id, known.get(&id).cloned().unwrap_or_default());
            Arc::new(metadata.collections.keys().map(counts).collect::<BTreeMap<_, _>>())
        });
        by_collection.load().get(&id).inspect(|own| add(own));
    }

    pub fn register_counts(&self, registry: &mut Registry) {
        let Metrics { all, by_collection, write_seconds, handoffs } = &self.metrics;
        registry.register("write_seconds", "Time to answer a batch", write_seconds.clone());
        registry.register("handoffs", "Hand-offs in searches coordinated", handoffs.clone());
        register(registry, [(Labels::new(), all)]);
        let (metadata, known, none) =
            (self.handle.metadata(), by_collection.load_full(), Arc::default());
        let collections = metadata.iter().flat_map(|metadata| metadata.visible_collections());
        let labelled = collections.map(|(id, collection)| {
            (vec![("collection", collection.name.clone())], &**known.get(&id).unwrap_or(&none))
        });
        register(registry.sub_registry_with_prefix("collection"), labelled);
    }
}

type Labels = Vec<(&'static str, String)>;

fn register<'a>(registry: &mut Registry, all: impl IntoIterator<Item = (Labels, &'a Counts)>) {
    let [searches, writes] = [(); 2].map(|()| Family::<Labels, Counter>::default());
    let seconds = Family::<Labels, LatencyHistogram>::default();
    for (labels, counts) in all {
        for (family, names, counters) in [
            (&searches, SEARCH_OUTCOMES, &counts.searches),
            (&writes, WRITE_OUTCOMES, &counts.writes),
        ] {
            for (name, counter) in names.into_iter().zip(counters) {
                let labels = [&labels[..], &[("outcome", name.to_owned())]].concat();
                family.get_or_create(&labels).inc_by(counter.get());
            }
        }
        seconds.get_or_create(&labels).add(&counts.search_seconds);
    }
    registry.register("searches", "Searches coordinated", searches);
    registry.register("writes", "Items written through this server", writes);
    registry.register("search_seconds", "Time to answer", seconds);
}
