//! How a driver waits for its next turn's events.
//!
//! A search passes through several drivers in series: its own, its grantors', and any later holder's.
//! One that has slept is often woken onto a busy core, or onto one that the hypervisor has taken away.
//! So a busy server's driver polls for a while before it sleeps. See journal/waits-in-series.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use trellis_types::Moment;

use crate::host::clock::now;

/// The time between two looks at the sockets, in which any other thread may have the core.
const POLL_EVERY: Duration = Duration::from_micros(20);

/// For how long a server's idle drivers poll, and how long they have done so in all.
#[derive(Default)]
pub(in crate::search_threads) struct Polling {
    window_nanos: AtomicU64,
    total_nanos: AtomicU64,
}

impl Polling {
    pub fn set_window(&self, window: Duration) {
        self.window_nanos.store(window.as_nanos() as u64, Relaxed);
    }

    /// Whether the server is busy enough to poll.
    pub fn is_on(&self) -> bool {
        self.window_nanos.load(Relaxed) > 0
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.total_nanos.load(Relaxed))
    }

    /// Serves the thread's sockets until there is an event, a turn is `due`, or the window has passed.
    /// Returns whether the driver should now sleep.
    pub(super) async fn poll<T>(&self, inbox: &UnboundedReceiver<T>, due: Moment) -> bool {
        let mut time = now();
        let until = time + Duration::from_nanos(self.window_nanos.load(Relaxed));
        while time < until && inbox.is_empty() {
            tokio::task::yield_now().await;
            let paused = now();
            if paused >= due || !inbox.is_empty() {
                return false;
            }
            std::thread::yield_now();
            while time < paused + POLL_EVERY {
                (0..16).for_each(|_| std::hint::spin_loop());
                time = now();
            }
            self.total_nanos.fetch_add((time - paused).as_nanos() as u64, Relaxed);
        }
        true
    }
}

/// Lets the thread's sockets be served, and takes the next turn's events. An idle driver gives an
/// `alarm`, and waits for that or for an event.
pub(super) async fn take_events<T>(
    inbox: &mut UnboundedReceiver<T>,
    events: &mut Vec<T>,
    alarm: Option<impl Future<Output = ()>>,
) {
    // Waiting for an event that is already there would not yield, and a search that sifts sends
    // its baton to this thread in every turn.
    if let Some(alarm) = alarm.filter(|_| inbox.is_empty()) {
        tokio::select! {
            biased;
            _ = inbox.recv_many(events, usize::MAX) => {}
            () = alarm => {}
        }
    } else {
        tokio::task::yield_now().await;
        events.extend(std::iter::from_fn(|| inbox.try_recv().ok()));
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::io::Write;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn polling_ends_with_an_event_or_a_due_turn_or_else_in_sleep() {
        let (events, mut inbox) = tokio::sync::mpsc::unbounded_channel();
        let polling = Polling::default();
        assert!(polling.poll(&inbox, Moment::NEVER).await);
        assert!(polling.total().is_zero(), "an idle server has polled");

        polling.set_window(Duration::from_secs(60));
        tokio::spawn(async move { events.send(()) });
        assert!(!polling.poll(&inbox, Moment::NEVER).await);
        inbox.try_recv().unwrap();
        assert!(!polling.poll(&inbox, now() + 5 * POLL_EVERY).await);

        polling.set_window(5 * POLL_EVERY);
        assert!(polling.poll(&inbox, Moment::NEVER).await);
    }

    #[tokio::test]
    async fn sockets_are_served_while_a_driver_keeps_sending_itself_events() {
        let (mut client, socket) = std::os::unix::net::UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut socket = tokio::net::UnixStream::from_std(socket).unwrap();
        let server = tokio::spawn(async move { socket.read_u8().await });
        let driver = tokio::spawn(async move {
            let (to_self, mut inbox) = tokio::sync::mpsc::unbounded_channel();
            let mut events = Vec::new();
            client.write_all(b"?").unwrap();
            for turn in 0..4 {
                to_self.send(turn).unwrap();
                take_events(&mut inbox, &mut events, Some(pending())).await;
            }
            assert_eq!(events, [0, 1, 2, 3]);
            assert!(server.is_finished(), "a request has waited for four turns");
        });
        driver.await.unwrap();
    }
}
