//! Makes the connections of one API key take turns at being read.
//!
//! A thread serves its ready sockets in order. A key with hundreds of busy connections would have all
//! of them read, and their requests parsed, before another key's one. So only a few of a key's reads
//! are let through until the thread has run whatever else was ready.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use tokio::sync::{Semaphore, oneshot};

const READS_AT_ONCE: usize = 32;

/// One thread's turnstiles, by the numbers of the keys. There are none if there is only one key.
#[derive(Clone)]
pub struct Turnstiles(Arc<[Arc<Semaphore>]>);

/// One connection's place at its key's turnstile.
pub struct Turnstile {
    reads: Arc<Semaphore>,
    turn: Option<oneshot::Receiver<()>>,
}

impl Turnstiles {
    pub fn new(keys: usize) -> Self {
        let count = if keys > 1 { keys } else { 0 };
        Self((0..count).map(|_| Arc::new(Semaphore::new(READS_AT_ONCE))).collect())
    }

    pub(super) fn of(&self, key: usize) -> Option<Turnstile> {
        Some(Turnstile { reads: self.0.get(key)?.clone(), turn: None })
    }
}

impl Turnstile {
    /// Waits until the connection may be read once. A permit is held by a task of its own, which is
    /// behind all that are ready. So a connection that stops reading keeps no other waiting.
    pub(super) fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        if self.turn.is_none()
            && let Ok(permit) = self.reads.clone().try_acquire_owned()
        {
            tokio::spawn(async move { drop(permit) });
            return Poll::Ready(());
        }
        let turn = self.turn.get_or_insert_with(|| {
            let (reads, (mut give, turn)) = (self.reads.clone(), oneshot::channel());
            tokio::spawn(async move {
                let permit = tokio::select! {
                    permit = reads.acquire_owned() => permit,
                    () = give.closed() => return,
                };
                give.send(()).ok();
                tokio::spawn(async move { drop(permit) });
            });
            turn
        });
        ready!(turn.poll_unpin(context)).ok();
        self.turn = None;
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[tokio::test]
    async fn a_connection_waits_for_only_a_few_reads_of_another_key_that_has_a_thousand() {
        let (turnstiles, reads) = (Turnstiles::new(2), Arc::new(AtomicUsize::new(0)));
        let read = |key| {
            let (mut turnstile, reads) = (turnstiles.of(key).unwrap(), reads.clone());
            tokio::spawn(async move {
                poll_fn(|context| turnstile.poll_turn(context)).await;
                reads.fetch_add(1, Relaxed)
            })
        };
        let flood = Vec::from_iter((0..1000).map(|_| read(0)));
        assert_eq!(read(1).await.unwrap(), READS_AT_ONCE);
        futures::future::try_join_all(flood).await.unwrap();
    }

    #[tokio::test]
    #[should_panic(expected = "known issue S8")]
    async fn known_issue_s8_reads_that_each_end_a_batch_of_searches_do_not_all_pass_at_once() {
        use trellis_api::limits::MAX_BATCH;
        let turnstiles = Turnstiles::new(2);
        let passes = |_: &usize| {
            let mut turnstile = turnstiles.of(0).unwrap();
            poll_fn(|context| turnstile.poll_turn(context)).now_or_never().is_some()
        };
        let searches = MAX_BATCH * (0..READS_AT_ONCE).filter(passes).count();
        assert!(
            searches <= MAX_BATCH,
            "known issue S8: another key waits while {searches} are parsed"
        );
    }

    #[tokio::test]
    async fn connections_that_never_take_their_turns_hold_up_no_other() {
        let turnstiles = Turnstiles::new(2);
        let mut stalled = Vec::from_iter((0..100).filter_map(|_| turnstiles.of(0)));
        for turnstile in &mut stalled {
            poll_fn(|context| turnstile.poll_turn(context)).now_or_never();
        }
        let mut last = turnstiles.of(0).unwrap();
        poll_fn(|context| last.poll_turn(context)).await;
    }
}
