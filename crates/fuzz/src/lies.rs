//! The limit of fuzzing: peers and disks are trusted not to be Byzantine.
//!
//! Every frame and block has a checksum, so random corruption cannot produce a message or file that
//! is well-formed but false. The fuzz targets can. Decoders, consensus, the node and searches must
//! survive even such input. A replica's state machine need not: when a committed command
//! contradicts its state, for instance by dropping a vertex that does not exist, it panics, and
//! that replica halts rather than serve wrong answers.

use std::cell::Cell;
use std::panic;
use std::sync::Once;

const STATE_MACHINE: [&str; 2] = ["replica/src/state/", "replica/src/layout.rs"];

thread_local! {
    /// `Some` while [`may_stop`] is running a target, and `Some(true)` if the latest panic was
    /// the state machine's. A run goes on after a replica has halted, so it can panic again.
    static CAUGHT: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Runs a target, and tolerates a panic in the replica's state machine but no other.
pub fn may_stop(target: fn(&[u8]), input: &[u8]) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let file = panic.location().map_or("", |location| location.file());
            let is_state_machine = STATE_MACHINE.iter().any(|part| file.contains(part));
            CAUGHT.set(CAUGHT.get().map(|_| is_state_machine));
            if CAUGHT.get() != Some(true) {
                report(panic);
            }
        }));
    });
    CAUGHT.set(Some(false));
    let outcome = panic::catch_unwind(|| target(input));
    if let (Some(false), Err(panic)) = (CAUGHT.take(), outcome) {
        panic::resume_unwind(panic);
    }
}
