//! Where fuzzing ends: peers and disks are trusted not to be Byzantine.
//!
//! Every frame and block has a checksum, so chance cannot make a well-formed message or file that
//! lies. The targets can. Decoders, consensus, the node and searches must survive even those. A
//! replica's state machine need not: when a committed command contradicts its state, by dropping a
//! vertex that does not exist for instance, it stops the server rather than serve wrong answers.

use std::cell::Cell;
use std::panic;
use std::sync::Once;

const STATE_MACHINE: [&str; 2] = ["replica/src/state/", "replica/src/layout.rs"];

thread_local! {
    /// While a target that tells lies is running: whether the state machine has caught one.
    static CAUGHT: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Runs a target, and passes it if the only panic is the state machine's.
pub fn may_stop(target: fn(&[u8]), input: &[u8]) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let file = panic.location().map_or("", |location| location.file());
            if CAUGHT.get().is_some() && STATE_MACHINE.iter().any(|part| file.contains(part)) {
                CAUGHT.set(Some(true));
            } else {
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
