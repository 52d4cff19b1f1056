//! Makes the tasks that serve one API key take turns at their thread.
//!
//! A thread runs its ready tasks in order. A key with hundreds of busy connections or streams would
//! have all of their requests read, parsed and answered before another key's one. So a key's tasks
//! run one after another, and when they have had a turn they wait until the thread has looked at its
//! sockets and run whatever else was ready.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::ready;
use std::time::{Duration, Instant};

use futures::FutureExt;
use hyper::rt::Executor;
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::Connection;
use crate::gateway::key_ring::KeyCount;

const TURN: Duration = Duration::from_millis(1);
/// One poll is charged no more than this, since the thread may have been kept from running.
const LONGEST_POLL: Duration = Duration::from_millis(4);

/// How much of its turn a key has had. Its tasks queue for the lock.
type Spent = Arc<Mutex<Duration>>;

/// One thread's turnstiles, by the numbers of the keys. None is used while there is only one key.
#[derive(Clone)]
pub struct Turnstiles {
    count: KeyCount,
    by_key: Arc<parking_lot::Mutex<FxHashMap<usize, Spent>>>,
}

/// Runs one connection's tasks in the turns of its key, from when it has shown one.
#[derive(Clone)]
pub struct Turnstile {
    keys: Turnstiles,
    connection: Arc<Connection>,
}

impl Turnstiles {
    pub fn new(keys: impl Into<KeyCount>) -> Self {
        Self { count: keys.into(), by_key: Arc::default() }
    }

    fn are_used(&self) -> bool {
        self.count.get() > 1
    }

    pub fn of(self, connection: Arc<Connection>) -> Turnstile {
        Turnstile { keys: self, connection }
    }
}

impl Turnstile {
    /// Runs `task`. The caller must poll this whenever it is woken, or drop it, since the key's other
    /// tasks may be waiting behind it.
    pub async fn run<F: Future + Unpin>(&self, mut task: F) -> F::Output {
        let mut place = pin!(None);
        poll_fn(|context| {
            let Some(key) =
                self.connection.key().filter(|_| place.is_some() || self.keys.are_used())
            else {
                return task.poll_unpin(context);
            };
            if place.is_none() {
                let spent = self.keys.by_key.lock().entry(key).or_default().clone();
                place.set(Some(spent.lock_owned()));
            }
            let spent = ready!(place.as_mut().as_pin_mut().expect("it was set").poll(context));
            place.set(None);
            let began = Instant::now();
            let polled = task.poll_unpin(context);
            charge(spent, began.elapsed());
            polled
        })
        .await
    }
}

/// HTTP/2 starts a task for each stream.
impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Turnstile {
    fn execute(&self, task: F) {
        if !self.keys.are_used() {
            return drop(tokio::spawn(task));
        }
        let (turnstile, task) = (self.clone(), Box::pin(task));
        tokio::spawn(async move { turnstile.run(task).await });
    }
}

/// Lets the key's next task go on, after the thread's other work has had a round for each whole turn.
fn charge(mut spent: OwnedMutexGuard<Duration>, took: Duration) {
    *spent += took.min(LONGEST_POLL);
    if *spent >= TURN {
        tokio::spawn(async move {
            while let Some(rest) = spent.checked_sub(TURN) {
                *spent = rest;
                tokio::task::yield_now().await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::future::try_join_all;
    use tokio::task::JoinHandle;

    use super::*;
    use crate::gateway::connections::Budget;
    use crate::host::memory::Memory;

    fn spawn<T: Send + 'static>(
        turnstiles: &Turnstiles,
        key: usize,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        let budget = Arc::new(Budget::new(Arc::new(Memory::new(1 << 30)), 0));
        let connection = Connection::new(0, ([10, 0, 0, 1], 1).into(), budget);
        connection.key.set(key).unwrap();
        let turnstile = turnstiles.clone().of(Arc::new(connection));
        tokio::spawn(async move { turnstile.run(Box::pin(task)).await })
    }

    #[tokio::test]
    async fn a_task_waits_for_only_one_of_another_keys_many_costly_ones() {
        let (turnstiles, done) = (Turnstiles::new(2), Arc::new(AtomicUsize::new(0)));
        let parse = |key| {
            let done = done.clone();
            spawn(&turnstiles, key, async move {
                std::thread::sleep(TURN);
                done.fetch_add(1, Relaxed)
            })
        };
        let flood = Vec::from_iter((0..100).map(|_| parse(0)));
        assert_eq!(parse(1).await.unwrap(), 1);
        assert!(try_join_all(flood).await.unwrap().is_sorted());
    }

    #[tokio::test]
    async fn tasks_that_stall_or_are_dropped_hold_up_no_other_of_their_key() {
        let turnstiles = Turnstiles::new(2);
        let stall = |_| {
            spawn(&turnstiles, 0, async {
                std::thread::sleep(TURN);
                pending::<()>().await
            })
        };
        let stalled = Vec::from_iter((0..20).map(stall));
        tokio::task::yield_now().await;
        stalled.iter().step_by(2).for_each(JoinHandle::abort);
        spawn(&turnstiles, 0, async {}).await.unwrap();
    }
}
