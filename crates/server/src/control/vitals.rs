//! The thread that tells the node what only its host can see: how strained the server is, and which
//! replicas' records have yet to reach the cache.
//!
//! It also tells the cache of new segments, so that they are preloaded before any search asks, and has
//! it filled when the server starts. The memory thread cannot, since it must not wait for a replica.

use std::f64::consts::GOLDEN_RATIO;
use std::time::{Duration, Instant};

use trellis_node::{Input, Vitals};
use trellis_search::View;

use super::strain::{Measured, StrainMeter};
use crate::Handle;
use crate::host::clock::now;
use crate::host::cpu_times::runnable_time;
use crate::writes::throttle::{self, Period};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOKS_PER_STRAIN: u64 = 3;
/// About how many looks the withheld time is averaged over, so that one pause counts for little.
const LOOKS_AVERAGED: f32 = 10.0;
/// The time between looks is slept in so many naps, each of which samples whether the server can run.
const NAPS_PER_LOOK: u64 = 3;
const LATE: Duration = Duration::from_millis(1);
/// Segments are preloaded unasked while all of a server's records fit in this share of the cache's budget.
const EXPECTED_SHARE: f64 = 0.5;

pub fn keep_watch(handle: &Handle) {
    let (mut meter, mut measured) = (StrainMeter::new(handle.threads()), Measured::default());
    let (mut lateness, mut crowding) = (0.0f32, 0.0);
    let (cache, mut were_cold) = (&handle.memory.cache, Vec::new());
    for look in 1u64.. {
        let late = (0..NAPS_PER_LOOK).filter(|nap| naps_late(look * NAPS_PER_LOOK + nap)).count();
        lateness += (late as f32 / NAPS_PER_LOOK as f32 - lateness) / LOOKS_AVERAGED;
        crowding += (measured.crowding - crowding) / LOOKS_AVERAGED;
        // This comes first, so that the view has all the replicas that are to be warmed.
        let is_asked_to_warm = handle.api_view().is_ok_and(|api_view| api_view.is_warming);
        let view = handle.view();
        let replicas = view.collections.values().flat_map(|collection| &collection.local);
        let (partitions, records): (Vec<_>, Vec<_>) =
            replicas.map(|(&id, replica)| (id, replica.read().records.clone())).unzip();
        cache.expect(&records, EXPECTED_SHARE);
        if is_asked_to_warm && !cache.fill_with(&records) {
            handle.inbox.input(Input::Warm);
        }

        let warming = partitions.into_iter().zip(&records).filter(|(_, of)| cache.is_warming(of));
        let cold = Vec::from_iter(warming.map(|(id, _)| id));
        let measures = look.is_multiple_of(LOOKS_PER_STRAIN);
        let load =
            handle.identity().and_then(|(_, me)| view.loads.get(&me).copied()).unwrap_or(0.0);
        handle.throttle.lock().notice(load);
        if measures {
            measured = meter.measure();
            let delays = handle.searchers().take_delays();
            let period = Period {
                delays,
                load,
                share: measured.writes_share,
                unlinked: throttle::unlinked(&fresh_counts(&view), handle.threads()),
            };
            handle.throttle.lock().revise(period, now());
        }
        if measures || cold != were_cold {
            were_cold.clone_from(&cold);
            let (strain, withheld) = (measured.strain, lateness.max(crowding));
            handle.inbox.input(Input::Vitals(Vitals {
                strain,
                withheld,
                cold,
                cache: cache.clone(),
            }));
        }
    }
}

/// Sleeps, and says whether it woke late. How often that happens is the share of the time that a hypervisor or a
/// quota withholds, which no thread's own statistics show. A wait for a core does not count here, since the
/// server's own threads may have had them all.
fn naps_late(nap: u64) -> bool {
    // The length varies, or the naps could keep step with a quota's period.
    let pause =
        LOOK_EVERY.mul_f64(0.5 + (nap as f64 * GOLDEN_RATIO).fract()) / NAPS_PER_LOOK as u32;
    let queued = || {
        let schedstat = std::fs::read_to_string("/proc/thread-self/schedstat").ok();
        schedstat.and_then(|text| runnable_time(&text)).unwrap_or_default()
    };
    let (queued_before, began) = (queued(), Instant::now());
    std::thread::sleep(pause);
    let slept = began.elapsed();
    slept > pause + LATE && slept > pause + LATE + queued().saturating_sub(queued_before)
}

fn fresh_counts(view: &View) -> Vec<usize> {
    let replicas = view.collections.values().flat_map(|collection| collection.local.values());
    replicas.map(|replica| replica.read().graph.counts().fresh).collect()
}
