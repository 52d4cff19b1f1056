//! The thread that tells the node what only its host can see: how strained the server is, and which
//! replicas' records have yet to reach the cache.
//!
//! It also tells the cache of new segments, so that they are preloaded before any search asks. The
//! memory thread cannot, since it must not wait for a replica.

use std::time::Duration;

use trellis_node::{Input, Vitals};
use trellis_search::View;

use super::strain::StrainMeter;
use crate::Handle;
use crate::host::clock::now;
use crate::writes::throttle::Period;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOKS_PER_STRAIN: u64 = 3;
/// Segments are preloaded unasked while all of a server's records fit in this share of the cache's budget.
const EXPECTED_SHARE: f64 = 0.5;

pub fn keep_watch(handle: &Handle) {
    let (mut meter, mut strain) = (StrainMeter::new(handle.threads()), 0.0);
    let (cache, mut were_cold) = (&handle.memory.cache, Vec::new());
    for look in 1u64.. {
        std::thread::sleep(LOOK_EVERY);
        let view = handle.view();
        let replicas = view.collections.values().flat_map(|collection| &collection.local);
        let (partitions, records): (Vec<_>, Vec<_>) =
            replicas.map(|(&id, replica)| (id, replica.read().records.clone())).unzip();
        cache.expect(&records, EXPECTED_SHARE);

        let warming = partitions.into_iter().zip(&records).filter(|(_, of)| cache.is_warming(of));
        let cold = Vec::from_iter(warming.map(|(id, _)| id));
        let measures = look.is_multiple_of(LOOKS_PER_STRAIN);
        let load =
            handle.identity().and_then(|(_, me)| view.loads.get(&me).copied()).unwrap_or(0.0);
        handle.throttle.lock().notice(load);
        if measures {
            let writes_share;
            (strain, writes_share) = meter.measure();
            let delays = handle.searchers().take_delays();
            let period =
                Period { delays, load, share: writes_share, unlinked: most_unlinked(&view) };
            handle.throttle.lock().revise(period, now());
        }
        if measures || cold != were_cold {
            were_cold.clone_from(&cold);
            handle.inbox.input(Input::Vitals(Vitals { strain, cold, cache: cache.clone() }));
        }
    }
}

fn most_unlinked(view: &View) -> usize {
    let replicas = view.collections.values().flat_map(|collection| collection.local.values());
    replicas.map(|replica| replica.read().graph.counts().fresh).max().unwrap_or(0)
}
