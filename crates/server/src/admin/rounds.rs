//! Work that many requests need, done once for all that are waiting.
//!
//! A request shares only a *round* that began after it came, so the result is as fresh as one of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;
use trellis_api::{Error, Result};

/// After a round that this many requests shared, the next gathers them for a while.
const CROWD: usize = 4;
const GATHERING_TIME: Duration = Duration::from_millis(1);

type Waiters<T> = Vec<oneshot::Sender<Result<T>>>;

/// For each subject that has a round under way, the requests that wait for its next.
#[derive(Clone)]
pub struct Rounds<K, T>(Arc<Mutex<BTreeMap<K, Waiters<T>>>>);

impl<K, T> Default for Rounds<K, T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Ord + Clone + Send + 'static, T: Clone + Send + 'static> Rounds<K, T> {
    /// Waits for the next round. `work` must be the same for all that name one `subject`.
    pub async fn join<F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        subject: K,
        work: impl FnOnce() -> F + Clone + Send + 'static,
    ) -> Result<T> {
        let (waiter, answer) = oneshot::channel();
        {
            let mut all = self.0.lock();
            let waiters = all.entry(subject).or_insert_with_key(|subject| {
                tokio::spawn(self.clone().serve(subject.clone(), work));
                Vec::new()
            });
            // A round may be long, and those that have hung up are no longer charged for.
            if waiters.len() == waiters.capacity() {
                waiters.retain(|waiter| !waiter.is_closed());
            }
            waiters.push(waiter);
        }
        answer.await.map_err(|_| Error::unavailable("this server is stopping; try another"))?
    }

    async fn serve<F: Future<Output = Result<T>>>(
        self,
        subject: K,
        work: impl FnOnce() -> F + Clone,
    ) {
        while let Some(waiters) = self.take_waiters(&subject) {
            let (result, count) = (work.clone()().await, waiters.len());
            waiters.into_iter().for_each(|waiter| _ = waiter.send(result.clone()));
            if count >= CROWD {
                sleep(GATHERING_TIME).await;
            }
        }
    }

    fn take_waiters(&self, subject: &K) -> Option<Waiters<T>> {
        let mut all = self.0.lock();
        let (subject, waiters) =
            all.remove_entry(subject).filter(|(_, waiters)| !waiters.is_empty())?;
        all.insert(subject, Vec::new());
        Some(waiters)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::{join, try_join_all};
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn those_that_come_during_a_round_share_the_next() {
        static BEGUN: AtomicU32 = AtomicU32::new(0);
        let rounds = Rounds::default();
        let work = || async {
            let number = BEGUN.fetch_add(1, Relaxed);
            for _ in 0..10 {
                yield_now().await;
            }
            Ok(number)
        };
        let later = async {
            while BEGUN.load(Relaxed) == 0 {
                yield_now().await;
            }
            try_join_all((0..20).map(|_| rounds.join((), work))).await
        };
        let (first, later) = join(rounds.join((), work), later).await;
        assert_eq!((first.unwrap(), later.unwrap()), (0, vec![1; 20]));
    }
}
