//! The queue of jobs that all of a server's search threads share, and the rule for waking them.
//!
//! A driver runs its own jobs while they are few, because waking a thread and warming its caches costs
//! about as much as a job. A *worker* is woken once jobs queue up, or for any long one, which a driver
//! never runs while it has workers. So no search waits behind a long one while a thread is idle.

use std::collections::VecDeque;
#[cfg(not(test))]
use std::{sync::Mutex, thread};

#[cfg(test)]
use shuttle::{sync::Mutex, thread};
use trellis_search::Urgency::{self, Long, Urgent};

/// Another worker is woken once so many jobs wait for each thread that is taking them.
const BACKLOG: usize = 3;

pub(super) struct Pool<J> {
    pub workers: usize,
    state: Mutex<State<J>>,
}

struct State<J> {
    /// The urgent ones are first.
    jobs: VecDeque<(J, Urgency)>,
    /// The last to fall asleep is woken first, since its caches are the warmest.
    asleep: Vec<thread::Thread>,
    /// The long jobs that wait, or that workers are running.
    long: usize,
}

impl<J> Pool<J> {
    pub fn new(workers: usize) -> Self {
        Self {
            workers,
            state: Mutex::new(State { jobs: VecDeque::new(), asleep: Vec::new(), long: 0 }),
        }
    }

    /// How many jobs wait that are not long.
    pub fn backlog(&self) -> usize {
        self.change(0, |state| state.jobs.iter().filter(|job| job.1 != Long).count())
    }

    /// Queues a job. Before it sleeps, the driver must call [`Self::take`]
    /// until that gives none, or else [`Self::leave`].
    pub fn push(&self, job: J, urgency: Urgency) {
        self.change(0, |state| {
            let is_behind = |job: &(J, Urgency)| urgency != Urgent || job.1 == Urgent;
            state.jobs.insert(state.jobs.partition_point(is_behind), (job, urgency));
            state.long += usize::from(urgency == Long);
        })
    }

    /// The next job that a driver may run.
    pub fn take(&self) -> Option<J> {
        self.change(0, |state| {
            let position = state.jobs.iter().position(|job| job.1 != Long || self.workers == 0)?;
            Some(state.jobs.remove(position)?.0)
        })
    }

    /// Leaves all jobs to the workers.
    pub fn leave(&self) {
        self.change(1, |_| ());
    }

    /// Sleeps until a worker has a job, and says whether it is long. `was_long` is that of its last.
    pub fn next(&self, mut was_long: bool) -> (J, bool) {
        let me = thread::current();
        loop {
            let next = self.change(0, |state| {
                state.long -= usize::from(std::mem::take(&mut was_long));
                state.asleep.retain(|other| other.id() != me.id());
                let next = state.jobs.pop_front();
                state.asleep.extend(next.is_none().then(|| me.clone()));
                next
            });
            match next {
                Some((job, urgency)) => return (job, urgency == Long),
                None => thread::park(),
            }
        }
    }

    /// Makes a change, and then wakes a worker if the jobs need more than are awake: one for each long
    /// job, and at least `least` for the others.
    fn change<T>(&self, least: usize, change: impl FnOnce(&mut State<J>) -> T) -> T {
        let mut state = self.state.lock().expect("a panic ends the process");
        let result = change(&mut state);
        let needed = state.long + least.max(state.jobs.len().saturating_sub(1) / BACKLOG);
        let is_short = !state.jobs.is_empty() && self.workers - state.asleep.len() < needed;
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
            workers.iter().for_each(|_| pool.push(Box::new(|| false), Long));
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
                pool.push(
                    Box::new(job),
                    [Long, Urgency::Usual, Urgent, Urgency::Usual][number % 4],
                );
            }
            std::iter::from_fn(|| pool.take()).for_each(|job| _ = job());
            let mut done = Vec::from_iter(reports.iter().take(9));
            done.sort_by_key(|&(number, _)| number);
            assert!(done.iter().map(|done| done.0).eq(0..9));
            assert!(done.iter().step_by(4).all(|done| done.1 != thread::current().id()));
        });
    }

    #[test]
    fn a_job_that_the_driver_leaves_does_not_wait_for_a_long_one() {
        check(|pool| {
            let ((end_long, ended), (report, reports)) = (channel(), channel());
            pool.push(Box::new(move || ended.recv().is_ok()), Long);
            pool.push(Box::new(move || report.send(()).is_ok()), Urgency::Usual);
            pool.leave();
            reports.recv().unwrap();
            end_long.send(()).unwrap();
        });
    }
}
