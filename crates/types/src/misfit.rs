//! Keeps a committed entry that does not fit its replica's state from ending the process.
//!
//! Applying an entry relies on many things that only a bug or undetected damage can make false, and
//! each is an assertion or an index somewhere below. A server that crashed there would meet the same
//! entry at every start, and would take its other replicas down with it. So a panic in that code
//! unwinds to [`contain`], and the caller discards the one replica's state.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::format::Unreadable;

/// Whether [`contain_request`] catches panics. Only a server sets it, so that tests and the simulator fail at one.
pub static CONTAINS_REQUESTS: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Applies an entry, and turns a panic into an error. After an error, whatever `apply` could change
/// may be half changed, and must never be used again.
pub fn contain<T>(name: &'static str, apply: impl FnOnce() -> T) -> Result<T, Unreadable> {
    let outer = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(apply));
    IS_CONTAINED.set(outer);
    outcome.map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or_else(|| panic.downcast_ref::<&str>().copied());
        Unreadable::misfit(name, text.unwrap_or("an assertion failed"))
    })
}

/// Does work that changes nothing but one request's own state. `None` if it panicked.
pub fn contain_request<T>(work: impl FnOnce() -> T) -> Option<T> {
    if CONTAINS_REQUESTS.load(Relaxed) { contain("request", work).ok() } else { Some(work()) }
}

/// Whether a panic on this thread would be caught by [`contain`]. A panic hook must not abort then.
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}
