//! The queue of jobs that all of a server's search threads share, and the rule for waking them.
//!
//! A driver runs its own jobs while they are few, because waking a thread and warming its caches costs
//! about as much as a job. A *worker* is woken once work queues up, or for any long job, which a driver
//! never runs while it has workers. So no search waits behind a long one while a thread is idle.
//!
//! A worker that is one too many sleeps before the queue is empty. Otherwise all threads would run out
//! together after each batch of searches, and each would have to be woken for the next.

use std::collections::VecDeque;
use std::time::Duration;
#[cfg(not(test))]
use std::{sync::Mutex, thread};

#[cfg(test)]
use shuttle::{sync::Mutex, thread};
use trellis_search::Urgency::{self, Long, Usual};

/// The bounds of the *patience*: another worker is woken once so much work waits for each thread that is
/// taking it.
const LEAST_PATIENCE: Duration = Duration::from_micros(250);
const MOST_PATIENCE: Duration = Duration::from_micros(1000);
/// A worker sleeps once the work that waits for each other thread is under the patience divided by this.
const SLEEP_DIVISOR: usize = 3;

pub(super) struct Pool<J> {
    pub workers: usize,
    state: Mutex<State<J>>,
}

struct Queued<J> {
    job: J,
    urgency: Urgency,
    cost: Duration,
}

struct State<J> {
    /// Those of searches that have begun are first, so a search waits out the queue only once.
    jobs: VecDeque<Queued<J>>,
    /// The cost of those that are not long.
    backlog: Duration,
    /// The last to fall asleep is woken first, since its caches are the warmest.
    asleep: Vec<thread::Thread>,
    /// The long jobs that wait, or that workers are running.
    long: usize,
    /// Whether a driver has left jobs that are still here, and may have gone to sleep.
    is_left: bool,
    patience: Duration,
}

impl<J> State<J> {
    fn remove(&mut self, position: usize) -> Option<Queued<J>> {
        let queued = self.jobs.remove(position)?;
        self.backlog -= queued.cost;
        self.is_left &= !self.jobs.is_empty();
        Some(queued)
    }

    /// How many workers should be awake, if a thread may have so much work waiting.
    fn needed(&self, each: Duration) -> usize {
        let beside_drivers = self.jobs.len().saturating_sub(1);
        let for_backlog = beside_drivers.min(self.backlog.div_duration_f32(each) as usize);
        self.long + for_backlog.max(self.is_left.into())
    }
}

impl<J> Pool<J> {
    pub fn new(workers: usize) -> Self {
        let (jobs, backlog, asleep, long, is_left) = Default::default();
        let state = State { jobs, backlog, asleep, long, is_left, patience: LEAST_PATIENCE };
        Self { workers, state: Mutex::new(state) }
    }

    pub fn set_patience(&self, patience: Duration) {
        self.change(|state| state.patience = patience.clamp(LEAST_PATIENCE, MOST_PATIENCE));
    }

    /// Whether it needs more jobs to wake every worker, and to last while a driver serves its sockets.
    /// The rest wait in the engine, where the most urgent go first.
    pub fn has_room(&self) -> bool {
        self.change(|state| state.backlog < MOST_PATIENCE * (3 * self.workers as u32) / 2)
    }

    /// Queues a job that should take about `cost`. Before it sleeps, the driver must call [`Self::take`]
    /// until that gives none, or else [`Self::leave`].
    pub fn push(&self, job: J, urgency: Urgency, cost: Duration) {
        self.change(|state| {
            let is_behind = |other: &Queued<J>| urgency == Usual || other.urgency != Usual;
            let cost = if urgency == Long { Duration::ZERO } else { cost };
            state.jobs.insert(state.jobs.partition_point(is_behind), Queued { job, urgency, cost });
            state.backlog += cost;
            state.long += usize::from(urgency == Long);
        })
    }

    /// The next job that a driver may run. The caller takes over from any driver that has left.
    pub fn take(&self) -> Option<J> {
        self.change(|state| {
            state.is_left = false;
            let position = state.jobs.iter().position(|it| it.urgency != Long || self.workers == 0);
            Some(state.remove(position?)?.job)
        })
    }

    /// Leaves all jobs to the workers.
    pub fn leave(&self) {
        self.change(|state| state.is_left = !state.jobs.is_empty());
    }

    /// Sleeps until a worker has a job, and says whether it is long. `was_long` is that of its last.
    pub fn next(&self, mut was_long: bool) -> (J, bool) {
        let me = thread::current();
        loop {
            let next = self.change(|state| {
                state.long -= usize::from(std::mem::take(&mut was_long));
                state.asleep.retain(|other| other.id() != me.id());
                let is_needed = self.workers - state.asleep.len()
                    <= state.needed(state.patience / SLEEP_DIVISOR as u32);
                let next = is_needed.then(|| state.remove(0)).flatten();
                state.asleep.extend(next.is_none().then(|| me.clone()));
                next
            });
            if let Some(Queued { job, urgency, .. }) = next {
                return (job, urgency == Long);
            }
            thread::park();
        }
    }

    /// Makes a change, and then wakes a worker if the jobs need more than are awake.
    fn change<T>(&self, change: impl FnOnce(&mut State<J>) -> T) -> T {
        let mut state = self.state.lock().expect("a panic ends the process");
        let result = change(&mut state);
        let awake = self.workers - state.asleep.len();
        let is_short = !state.jobs.is_empty() && awake < state.needed(state.patience);
        let sleeper = state.asleep.pop_if(|_| is_short);
        drop(state);
        sleeper.inspect(thread::Thread::unpark);
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shuttle::sync::mpsc::channel;

    use super::*;

    const COST: Duration = LEAST_PATIENCE.checked_div(3).unwrap();

    /// A job returns whether its worker goes on.
    type TestJob = Box<dyn FnOnce() -> bool + Send>;

    /// Tries many interleavings of a driver and two workers. A lost wake-up shows as a deadlock.
    fn check(driver: fn(&Pool<TestJob>)) {
        let run = move || {
            let pool = Arc::new(Pool::<TestJob>::new(2));
            let workers = [pool.clone(), pool.clone()].map(|pool| {
                thread::spawn(move || {
                    let (mut job, mut is_long) = pool.next(false);
                    while job() {
                        (job, is_long) = pool.next(is_long);
                    }
                })
            });
            driver(&pool);
            workers.iter().for_each(|_| pool.push(Box::new(|| false), Long, COST));
            workers.into_iter().for_each(|worker| worker.join().unwrap());
        };
        shuttle::check_random(run, 3000);
    }

    #[test]
    fn every_job_is_run_once_and_no_long_one_by_the_driver() {
        check(|pool| {
            let (report, reports) = channel();
            for (number, report) in (0..9).map(|number| (number, report.clone())) {
                let job = move || report.send((number, thread::current().id())).is_ok();
                pool.push(Box::new(job), [Long, Usual, Urgency::Urgent, Usual][number % 4], COST);
            }
            std::iter::from_fn(|| pool.take()).for_each(|job| _ = job());
            let mut done = Vec::from_iter(reports.iter().take(9));
            done.sort_by_key(|&(number, _)| number);
            assert!(done.iter().map(|done| done.0).eq(0..9));
            assert!(done.iter().step_by(4).all(|done| done.1 != thread::current().id()));
        });
    }

    #[test]
    fn later_slices_and_visits_go_ahead_of_new_searches() {
        let run = || {
            let pool = Pool::new(0);
            for (job, urgency) in [Usual, Long, Usual, Urgency::Urgent].into_iter().enumerate() {
                pool.push(job, urgency, COST);
            }
            assert!(std::iter::from_fn(|| pool.take()).eq([1, 3, 0, 2]));
        };
        shuttle::check_random(run, 1);
    }

    #[test]
    fn a_job_that_the_driver_leaves_does_not_wait_for_a_long_one() {
        check(|pool| {
            let ((end_long, ended), (report, reports)) = (channel(), channel());
            pool.push(Box::new(move || ended.recv().is_ok()), Long, COST);
            pool.push(Box::new(move || report.send(()).is_ok()), Usual, COST);
            pool.leave();
            reports.recv().unwrap();
            end_long.send(()).unwrap();
        });
    }
}
