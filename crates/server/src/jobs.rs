//! The threads that run the node's blocking jobs. Each lane has its own, so that a log sync or a
//! directory lookup never waits behind a checkpoint.

use std::collections::BTreeMap;
use std::io;
use std::thread;

use crossbeam_channel::Sender;
use trellis_node::{Input, Job, Lane};

use crate::inbox::{Event, Inbox};

/// Background work gets about a third of a search thread's share of a busy core. Any less, and a
/// checkpoint might never end under overload.
const BACKGROUND_NICENESS: i32 = 5;

/// The queues have no bound of their own, because the node bounds the jobs that it has out.
pub struct Jobs {
    queues: BTreeMap<Lane, Sender<Job>>,
}

impl Jobs {
    pub fn spawn(inbox: &Inbox, search_threads: usize) -> io::Result<Self> {
        let mut jobs = Self { queues: BTreeMap::new() };
        for (lane, name, threads) in [
            (Lane::Log, "log", 1),
            (Lane::Quick, "lookup", 4),
            (Lane::Transfer, "transfer", 2),
            (Lane::Slow, "background", search_threads.clamp(2, 4)),
        ] {
            let (sender, receiver) = crossbeam_channel::unbounded::<Job>();
            jobs.queues.insert(lane, sender);
            for _ in 0..threads {
                let (receiver, inbox) = (receiver.clone(), inbox.clone());
                thread::Builder::new().name(name.into()).spawn(move || {
                    if matches!(lane, Lane::Transfer | Lane::Slow) {
                        // On Linux this concerns the calling thread alone. A refusal does no harm.
                        let _ = rustix::process::nice(BACKGROUND_NICENESS);
                    }
                    if lane == Lane::Slow {
                        trellis_store::RealDisk::write_in_background();
                    }
                    for job in receiver {
                        inbox.push(Event::Input(Input::Done(job.run())));
                    }
                })?;
            }
        }
        Ok(jobs)
    }

    pub fn run(&self, job: Job) {
        self.queues[&job.lane()].send(job).expect("the threads last as long as the process");
    }
}
