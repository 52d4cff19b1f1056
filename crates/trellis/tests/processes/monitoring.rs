//! What the metrics and the log do in health and in an outage.

use std::io::Write;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};

use serde_json::json;

use crate::harness::{Cluster, Http, PATIENT_MS, eventually, scratch_dir, trellis};

/// The searches that have failed or were partial, and the items that were not saved.
fn failures(http: &Http) -> [u64; 2] {
    let metrics = http.get("/metrics").text;
    [("searches", "full"), ("writes", "saved")].map(|(what, good)| {
        let name = format!("trellis_collection_{what}_total{{");
        let bad = metrics.lines().filter(|line| line.starts_with(&name) && !line.contains(good));
        bad.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    })
}

#[test]
fn failures_through_an_alias_are_counted_and_absent_ids_are_not() {
    let mut cluster = Cluster::up(3);
    let http = cluster.http(0);
    http.create("c", json!({"dim": 1})).ok();
    http.send("PUT", "/v1/aliases/live", r#"{"collection": "c"}"#).ok();
    http.save("live", [(1, &[1.0][..])]);
    let before = failures(&http);
    http.post("c", "search", json!({"id": 2, "deadline_ms": PATIENT_MS})).fails(404, "no point");
    http.post("c", "payload", json!({"points": [{"id": 2, "set": {"a": 1}}]})).ok();
    assert_eq!(failures(&http), before);

    [1, 2].into_iter().for_each(|server| cluster.kill(server).unwrap());
    http.post("live", "search", json!({"vector": [1]}));
    http.post("live", "upsert", json!({"points": [{"id": 1, "vector": [2]}]}));
    assert_eq!(failures(&http), before.map(|count| count + 1));
}

/// A server with an empty disk, which waits to be taken in.
struct Waiting(Child);

impl Waiting {
    fn start(data: &std::path::Path, log: Stdio) -> (Self, Http) {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let mut serve = trellis(["serve", "--listen", &address, "--threads", "1"]);
        serve.args(["--memory", "256MiB", "--data"]).arg(data).stderr(log);
        let server = Self(serve.spawn().unwrap());
        eventually("it listens", || std::net::TcpStream::connect(&address).is_ok());
        (server, Http::new(&format!("http://{address}")))
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_server_that_waits_to_join_reports_no_figure_of_the_cluster() {
    let dir = scratch_dir();
    let (_server, http) = Waiting::start(dir.path(), Stdio::null());
    let metrics = http.get("/metrics").text;
    assert!(metrics.contains("trellis_ready 0\n") && !metrics.contains("trellis_cluster_"));
}

#[test]
fn a_server_answers_while_nothing_takes_its_log() {
    let (dir, (mut log, _unread)) = (scratch_dir(), UnixStream::pair().unwrap());
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 512]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let (_server, http) = Waiting::start(dir.path(), OwnedFd::from(log).into());
    assert!(http.get("/metrics").text.contains("trellis_ready 0\n"));
}
