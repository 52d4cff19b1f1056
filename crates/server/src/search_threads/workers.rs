//! Running an engine's jobs: on a worker, which does nothing else, or on a driver between its turns.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use trellis_search::{FinishedJob, Job, View, Walker};

use super::gate::Pass;
use super::{Searcher, Shared};
use crate::host::clock::now;
use crate::host::panics::contain;

/// A job in the pool, the view that its baton was checked against, and the driver that lent it.
pub(super) struct Lent {
    pub job: Job,
    pub view: Arc<View>,
    pub driver: u16,
}

pub(super) struct Returned {
    pub job: FinishedJob,
    /// How long the gate kept it out, and the control thread's longest activity meanwhile.
    pub gated: (Duration, &'static str),
}

pub(super) fn run(job: Job, walker: &mut Walker, view: &View, pass: Pass) -> Returned {
    let gated = (pass.waited, pass.waited_for);
    let began = now();
    let lost = job.if_lost(began);
    let job = contain(|| job.run_with(pass, walker, view, began));
    let job = job.inspect_err(|_| walker.reset()).unwrap_or(lost);
    Returned { job: job.ended_at(now()), gated }
}

/// A worker's life.
pub(super) fn work(shared: Arc<Shared>, drivers: Vec<Searcher>) {
    let (handle, mut walker, mut was_long) = (&shared.handle, None, false);
    loop {
        let (Lent { job, view, driver }, is_long) = shared.pool.next(was_long);
        was_long = is_long;
        let walker = walker.get_or_insert_with(|| {
            let (_, server) = handle.identity().expect("only a member has an engine");
            Walker::new(server, Some(handle.memory.cache.clone()))
        });
        let pass = if is_long { shared.gate.enter_slowly() } else { shared.gate.enter() };
        let returned = run(job, walker, &view, pass);
        let [began, ended] = returned.job.times();
        shared.workers_busy_nanos.fetch_add((ended - began).as_nanos() as u64, Relaxed);
        drivers[usize::from(driver)].give_back(returned);
        // Offer the core between jobs. Otherwise the kernel would take it in the middle of one, and both
        // that search and the closing of the gate would wait.
        std::thread::yield_now();
    }
}
