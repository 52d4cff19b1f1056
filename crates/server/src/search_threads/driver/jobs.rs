//! How a driver keeps the pool supplied, and runs jobs itself while its sockets can wait.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use trellis_search::{Part, Urgency, View};
use trellis_types::Moment;

use super::{Driver, TURN};
use crate::host::clock::now;
use crate::search_threads::workers::{self, Lent, Returned};

/// The longest that sockets wait so that a key's walks need not.
const LONGEST_TURN: Duration = Duration::from_millis(4);
/// A job counts as taking this long at least, which bounds the pool, and at most, so that a lone one
/// wakes no worker.
pub(super) const USUAL_JOBS: RangeInclusive<Duration> =
    Duration::from_micros(50)..=Duration::from_micros(500);

impl Driver {
    /// Runs jobs until the sockets must be served again, or a search that lags has something to send.
    /// Returns whether it has done anything.
    pub(super) fn work(&mut self, view: &Arc<View>) -> bool {
        let (began, shared) = (now(), self.shared.clone());
        let (mut time, away, mut has_worked) = (began, began - self.turn_ended, false);
        let has_laggard = self.searcher.has_laggard.clone();
        // The sockets may have taken so long for one key's flood. So while several keys wait, their
        // walks get as long.
        let limit = |keys, has_worked| match keys {
            2.. => away.clamp(TURN, LONGEST_TURN),
            _ if has_worked && has_laggard.load(Relaxed) => Duration::ZERO,
            _ => TURN,
        };
        while self
            .joined
            .as_ref()
            .is_some_and(|it| time - began < limit(it.0.waiting_keys(), has_worked))
        {
            // With no worker, what is ready leaves before a long job.
            if has_worked
                && shared.pool.workers == 0
                && self.joined.as_ref().is_some_and(|it| it.0.is_next_long())
            {
                break;
            }
            if has_worked {
                shared.handle.answer_probes(self.thread);
            }
            has_worked |= self.lend(view, time);
            if !self.may_have_jobs {
                break;
            }
            // While the gate is closed, a driver with workers goes on serving its sockets.
            let pass = match shared.gate.try_enter() {
                Some(pass) => pass,
                None if shared.pool.workers == 0 && self.lent > 0 => shared.gate.enter(),
                None => {
                    shared.pool.leave();
                    self.may_have_jobs = false;
                    break;
                }
            };
            let Some(Lent { job, view: its_view, driver }) = shared.pool.take() else {
                self.may_have_jobs = false;
                break;
            };
            if job.urgency() == Urgency::Long {
                self.reader.submit_ahead();
            }
            let (engine, ..) = self.joined.as_mut().expect("it has joined");
            let returned = workers::run(job, engine.walker(), &its_view, pass);
            (time, has_worked) = (returned.job.times()[1], true);
            if driver == self.thread {
                has_laggard.fetch_or(returned.job.is_lagging(), Relaxed);
                self.take_back(view, returned, time);
                self.carry_out(view);
            } else {
                shared.handle.searchers().drivers[usize::from(driver)].give_back(returned);
            }
        }
        has_worked
    }

    /// Has the engine take up work until the pool is full, and returns whether it had any. One job is
    /// always lent, so that other drivers cannot keep this one out, and its return wakes this one.
    pub(super) fn lend(&mut self, view: &Arc<View>, now: Moment) -> bool {
        let mut has_begun = false;
        while let Some((engine, ..)) = &mut self.joined
            && engine.has_work()
            && (self.lent == 0 || self.shared.pool.has_room())
        {
            engine.run_next(view, now);
            self.carry_out(view);
            has_begun = true;
        }
        has_begun
    }

    pub(super) fn take_back(&mut self, view: &View, returned: Returned, now: Moment) {
        let (engine, _, spans) = self.joined.as_mut().expect("an engine lent it");
        let Returned { job, gated } = returned;
        let [began, ended] = job.times();
        let took = (ended - began).clamp(*USUAL_JOBS.start(), *USUAL_JOBS.end());
        self.usual_job = (self.usual_job * 15 + took) / 16;
        self.lent -= 1;
        self.may_have_jobs |= self.lent > 0;
        self.stalls.record_gated(gated, began);
        spans.switch(job.ticket(), Part::Walk, || self.stalls.mark(began));
        spans.switch(job.ticket(), Part::Queue, || self.stalls.mark(ended));
        engine.finish_job(view, job, now);
    }
}
