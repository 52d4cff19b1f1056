//! A server logs every signal that it gets, including one that ends it.

use rustix::process::{Pid, Signal, kill_process};

use super::Target;
use crate::harness::eventually;

#[test]
fn a_hangup_is_logged_and_survived() {
    let mut target = Target::start(&[]);
    for (signal, name) in [(Signal::HUP, "SIGHUP"), (Signal::USR1, "SIGUSR1")] {
        kill_process(Pid::from_child(&target.process), signal).unwrap();
        eventually("the signal is logged", || {
            assert_eq!(target.process.try_wait().unwrap(), None);
            target.log().contains(name)
        });
    }
    target.serves_a_newcomer();
}

#[test]
fn a_signal_that_stops_a_server_is_named_in_its_log() {
    for (signal, name, is_orderly) in [
        (Signal::TERM, "SIGTERM", true),
        (Signal::QUIT, "SIGQUIT", true),
        (Signal::SEGV, "SIGSEGV", false),
    ] {
        let mut target = Target::start(&[]);
        kill_process(Pid::from_child(&target.process), signal).unwrap();
        eventually("it has stopped", || target.process.try_wait().unwrap().is_some());
        assert_eq!(target.process.wait().unwrap().success(), is_orderly);
        assert!(target.log().contains(name), "{name} is not in the log");
    }
}
