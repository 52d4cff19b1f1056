//! The threads that scan for [searches by sparse vectors](super::by_terms).
//!
//! They are few and have a low priority, so that however many scans there are, searches of graphs keep their cores.
//! API keys take turns on them, and a turn is short while another key waits.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;
use trellis_api::{Error, Result};
use trellis_search::KeyTag;

use super::replica_scan::begin_slice;
use crate::host::panics::contain;
use crate::host::priority::Priority;

/// There is one thread for scans to so many that search.
const SEARCH_THREADS_PER_THREAD: usize = 4;
/// A scan needs several turns, which must all fit in a search's deadline.
const CONTESTED_SLICE: Duration = Duration::from_micros(500);

type Job = Box<dyn FnOnce() + Send>;

pub struct ScanThreads {
    pool: OnceLock<ThreadPool>,
    count: usize,
    /// The keys that have work waiting, in the order of their turns.
    queues: Mutex<VecDeque<(KeyTag, VecDeque<Job>)>>,
}

impl ScanThreads {
    pub fn new(search_threads: usize) -> Self {
        let (pool, queues) = Default::default();
        Self { pool, count: search_threads.div_ceil(SEARCH_THREADS_PER_THREAD), queues }
    }

    /// `work` is given a test of whether its turn is over. It is not begun if nobody waits for it any more.
    pub(super) async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        key: KeyTag,
        work: impl FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Result<T> {
        let ((reply, done), threads) = (oneshot::channel(), self.clone());
        let job = move || {
            let (began, is_long) = (Instant::now(), begin_slice());
            let is_contested = || threads.queues.lock().iter().any(|(other, _)| *other != key);
            let is_over = || began.elapsed() >= CONTESTED_SLICE && (is_long() || is_contested());
            if !reply.is_closed() {
                drop(reply.send(contain(|| work(&is_over))));
            }
        };
        self.enqueue(key, Box::new(job));
        let threads = self.clone();
        self.pool().spawn(move || threads.take_next()());
        done.await.map_err(Error::internal)?
    }

    fn enqueue(&self, key: KeyTag, job: Job) {
        let mut queues = self.queues.lock();
        match queues.iter_mut().find(|(own, _)| *own == key) {
            Some((_, jobs)) => jobs.push_back(job),
            None => queues.push_back((key, [job].into())),
        }
    }

    fn take_next(&self) -> Job {
        let mut queues = self.queues.lock();
        let (key, mut jobs) = queues.pop_front().expect("a thread is woken once for each job");
        let job = jobs.pop_front().expect("an empty queue is not kept");
        queues.extend((!jobs.is_empty()).then_some((key, jobs)));
        job
    }

    fn pool(&self) -> &ThreadPool {
        self.pool.get_or_init(|| {
            let builder =
                ThreadPoolBuilder::new().num_threads(self.count).thread_name(|_| "terms".into());
            builder
                .start_handler(|_| Priority::Background.assume())
                .build()
                .expect("a thread can be started")
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_scan_waits_for_one_turn_of_another_key_and_not_for_all_of_its_scans() {
        let (threads, order) = (Arc::new(ScanThreads::new(1)), Arc::new(Mutex::new(Vec::new())));
        let scan = |key| {
            let order = order.clone();
            threads.run(KeyTag(key), move |_| order.lock().push(key))
        };
        let mut scans = Box::pin(join_all([1; 16].into_iter().chain([2]).map(scan)));
        {
            // No scan can end before all have been queued.
            let _held = order.lock();
            assert!(futures::FutureExt::now_or_never(&mut scans).is_none());
        }
        scans.await.into_iter().for_each(Result::unwrap);
        assert!(order.lock()[..3].contains(&2), "{order:?}");
    }
}
