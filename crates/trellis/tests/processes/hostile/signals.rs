//! A server logs every signal that it gets, including one that ends it.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{Target, status_of};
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

#[test]
fn a_stopping_server_answers_gets_while_it_waits_for_a_stalled_upload() {
    let mut target = Target::start(&[]);
    let head =
        "POST /v1/collections/c/upsert HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9";
    let stalled = target.send(format!("{head}\r\n\r\n").as_bytes());
    assert_eq!(status_of(&stalled), 100);
    kill_process(Pid::from_child(&target.process), Signal::TERM).unwrap();
    eventually("it is stopping", || target.http().get("/readyz").status == 503);
    assert_eq!(target.http().post("c", "get", json!({"ids": [1]})).ok()["points"][0]["id"], 1);
    assert_eq!(target.http().post("c", "count", json!({})).ok()["count"], 1);
    assert_eq!(target.http().post("c", "delete", json!({"ids": [1]})).status, 503);
    drop(stalled);
    assert!(target.process.wait().unwrap().success());
}
