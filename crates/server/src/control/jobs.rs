//! The threads that run the node's blocking jobs. Each lane has its own threads, so that a log sync
//! or a directory lookup never waits behind a checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex};
use trellis_node::{Done, Input, Job, Lane};

use super::inbox::{ControlInbox, InboxEvent};
use crate::host::priority::Priority;

/// A job queue for each lane. The queues need no bound, because the node limits how many jobs it
/// has outstanding.
pub struct Jobs {
    queues: BTreeMap<Lane, Arc<JobQueue>>,
}

/// A queue on a condition variable, so that a thread that finds it empty sleeps at once. A
/// channel's receiver would first yield its core several times, which wastes CPU after every log
/// sync.
#[derive(Default)]
struct JobQueue {
    jobs: Mutex<VecDeque<Job>>,
    posted: Condvar,
}

impl JobQueue {
    fn take(&self) -> Job {
        let mut jobs = self.jobs.lock();
        self.posted.wait_while(&mut jobs, |jobs| jobs.is_empty());
        jobs.pop_front().expect("it is not empty")
    }
}

impl Jobs {
    pub fn spawn(inbox: &ControlInbox, search_threads: usize) -> io::Result<Self> {
        let mut jobs = Self { queues: BTreeMap::new() };
        for (lane, name, threads) in [
            (Lane::Log, "log", 1),
            (Lane::Quick, "lookup", 4),
            (Lane::Link, "link", search_threads),
            (Lane::Transfer, "transfer", 2),
            (Lane::Slow, "background", search_threads.clamp(2, 4)),
            (Lane::Plan, "plan", 1),
        ] {
            let queue = jobs.queues.entry(lane).or_default();
            for _ in 0..threads {
                let (queue, inbox) = (queue.clone(), inbox.clone());
                thread::Builder::new().name(name.into()).spawn(move || {
                    match lane {
                        Lane::Transfer | Lane::Slow => Priority::Background,
                        Lane::Link => Priority::Search,
                        _ => Priority::Prompt,
                    }
                    .assume();
                    if lane == Lane::Link {
                        crate::host::cores::keep_to_own();
                        trellis_allocator::keep_spares();
                    }
                    if lane == Lane::Slow {
                        trellis_store::RealDisk::write_in_background();
                    }
                    loop {
                        let done = run(queue.take(), search_threads);
                        match lane {
                            Lane::Link => inbox.push(InboxEvent::Visited(done)),
                            _ => inbox.input(Input::Done(done)),
                        }
                    }
                })?;
            }
        }
        Ok(jobs)
    }

    pub fn run(&self, job: Job) {
        let queue = &self.queues[&job.lane()];
        queue.jobs.lock().push_back(job);
        queue.posted.notify_one();
    }
}

/// Runs one job. A planning job runs in parallel, on a temporary pool of low-priority threads.
fn run(job: Job, search_threads: usize) -> Done {
    match (job.lane() == Lane::Plan).then(|| crate::import::pool(2 * search_threads + 2)) {
        Some(Ok(pool)) => pool.install(|| job.run()),
        _ => job.run(),
    }
}
