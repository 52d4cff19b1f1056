//! Where fuzzing ends: peers and disks are trusted not to be Byzantine.
//!
//! Every frame and block has a checksum, so chance cannot make a well-formed message or file that
//! lies. The targets can. Decoders, consensus, the node and searches must survive even those. A
//! replica's state machine need not: when a committed command contradicts its state, by dropping a
//! vertex that does not exist for instance, it stops the server rather than serve wrong answers.

use std::cell::Cell;
use std::panic;
use std::sync::Once;

pub const STATE_MACHINE: &[&str] = &["replica/src/state/", "replica/src/layout.rs"];
/// The Parquet library panics on some damaged pages. That ends the importing command and no server.
pub const PARQUET_LIBRARY: &[&str] = &["/parquet-"];

thread_local! {
    /// The source files in which the running target may panic, and whether it has.
    static EXCUSED: Cell<&'static [&'static str]> = const { Cell::new(&[]) };
    static HAS_STOPPED: Cell<bool> = const { Cell::new(false) };
}

/// Runs a target, and passes it if it panics only in the `excused` source files.
pub fn may_stop(excused: &'static [&str], target: fn(&[u8]), input: &[u8]) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let file = panic.location().map_or("", |location| location.file());
            if EXCUSED.get().iter().any(|part| file.contains(part)) {
                HAS_STOPPED.set(true);
            } else {
                report(panic);
            }
        }));
    });
    EXCUSED.set(excused);
    let outcome = panic::catch_unwind(|| target(input));
    EXCUSED.take();
    if let (false, Err(panic)) = (HAS_STOPPED.take(), outcome) {
        panic::resume_unwind(panic);
    }
}
