//! Counts and logs the connections that this server refuses, or on which it is refused.
//!
//! At most one is logged each second, because a refused caller retries at once, and may be hostile.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static COUNT: AtomicU64 = AtomicU64::new(0);
static LOGGED_IN_SECOND: AtomicU64 = AtomicU64::new(u64::MAX);

pub fn report(other_end: Option<SocketAddr>, why: impl Display) {
    let total = COUNT.fetch_add(1, Relaxed) + 1;
    let second = crate::host::clock::now().as_nanos() / 1_000_000_000;
    if LOGGED_IN_SECOND.swap(second, Relaxed) != second {
        let other_end = other_end.map(tracing::field::display);
        tracing::warn!(other_end, total, "a connection was refused: {why}");
    }
}

pub fn count() -> u64 {
    COUNT.load(Relaxed)
}
